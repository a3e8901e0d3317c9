//! Checks that a root key rotation knows every change of its lab.
//!
//! Nodes drop the node lists and key rings of a replaced root key. Two labs suffice for a retirement, and can also be
//! the only holders of a generation under which values are saved, so the responses of a quorum do not show them all.

use anyhow::{Result, ensure};
use jesper_client::{LabSurvey, Publisher};
use jesper_types::{Lab, Membership, NodeId, NodeList};

use super::publication::require_lab_count;
use crate::exit::ExitCode;

/// A message names at most this many nodes.
const MAX_NAMED_NODES: usize = 10;

/// If `list` has an unpublished root key, fails unless [`survey_for_rotation`] shows no retirement that both it and
/// `known` lack.
pub async fn check_rotation(
    publisher: &Publisher,
    known: &Membership,
    list: &NodeList,
    is_forced: bool,
) -> Result<()> {
    let published = known.get_lab(&list.compute_lab_id()).map(Lab::get_current_list);
    if published.is_none_or(|published| published.get_root_key() == list.get_root_key()) {
        return Ok(());
    }
    let survey = survey_for_rotation(publisher, known, list, is_forced).await?;
    let Some(lab) = survey.get_lab() else { return Ok(()) };
    for entry in lab.nodes.iter().filter(|entry| entry.is_retired()) {
        let node = NodeId { lab: lab.id, key: entry.key };
        ensure!(
            known.is_retired(&node) || is_retired_by(list, &node),
            ExitCode::Unavailable
                .with_message(format!("node {} was retired meanwhile; repeat the command", entry.name))
        );
    }
    Ok(())
}

/// Fails unless every node of the lab responds, apart from those that `list` retires, and every directory node of the
/// other labs. With `is_forced`, a quorum of those labs suffices.
pub async fn survey_for_rotation(
    publisher: &Publisher,
    known: &Membership,
    list: &NodeList,
    is_forced: bool,
) -> Result<LabSurvey> {
    let survey =
        publisher.clone().with_all_nodes_awaited(!is_forced).query_lab_membership(known, true).await?;
    require_lab_count(survey.count_responding_labs(), known.compute_lab_quorum(), "respond")?;
    let format_names = |nodes: &[NodeId]| {
        let names = nodes.iter().take(MAX_NAMED_NODES).map(|node| survey.membership.get_node_name(node));
        Vec::from_iter(names.chain((nodes.len() > MAX_NAMED_NODES).then(|| "...".into()))).join(", ")
    };
    let own_nodes =
        Vec::from_iter(survey.list_unresponsive_nodes().filter(|node| !is_retired_by(list, node)));
    ensure!(
        own_nodes.is_empty(),
        ExitCode::Unavailable.with_message(format!(
            "a root key rotation needs all nodes of the lab, and these do not respond: {}; start them, or run `jesper node retire NAME --force`",
            format_names(&own_nodes)
        ))
    );
    let other_nodes = Vec::from_iter(survey.list_unresponsive_foreign_nodes());
    ensure!(
        is_forced || other_nodes.is_empty(),
        ExitCode::Unavailable.with_message(format!(
            "a root key rotation needs every lab, and these nodes do not respond: {}; wait for them, or add --force to `lab rotate-key`, `lab publish` or `pool publish`, which undoes any retirement by another copy of the lab directory that only they hold",
            format_names(&other_nodes)
        ))
    );
    Ok(survey)
}

fn is_retired_by(list: &NodeList, node: &NodeId) -> bool {
    list.nodes.iter().any(|entry| entry.key == node.key && entry.is_retired())
}
