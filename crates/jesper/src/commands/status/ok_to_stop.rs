//! `jesper node ok-to-stop`: checks what stopping some nodes would leave of their shards.

use std::collections::BTreeSet;

use anyhow::Result;
use jesper_types::{Lab, NodeId, QUORUM_SIZE, Shard};
use serde_json::json;

use super::shard_reports::Capability;
use super::survey::Survey;
use crate::context::Context;
use crate::exit::ExitCode;
use crate::rows::ignore_closed_stdout;

/// A quorum, and one more member, which a restarted node needs to compare its log with.
const MIN_REMAINING_MEMBER_COUNT: usize = QUORUM_SIZE + 1;

pub async fn check_stop(names: &[String], context: &Context) -> Result<()> {
    let survey = Survey::collect(context, None).await?;
    let membership = &survey.membership;
    let find_node = |name: &String| {
        let full_name =
            if name.contains('.') { name.clone() } else { format!("{}.{name}", survey.quota.lab) };
        let create_error =
            || ExitCode::Usage.with_message(format!("the pool has no node named {full_name:?}"));
        membership.find_node(&full_name).ok_or_else(create_error)
    };
    let stopping_nodes = names.iter().map(find_node).collect::<Result<BTreeSet<_>>>()?;
    let (mut shard_count, mut blocking_shard_count, mut missing_members) = (0, 0, BTreeSet::new());
    for shard in survey.shards.iter().filter(|shard| is_affected(&survey, shard, &stopping_nodes)) {
        shard_count += 1;
        if let Some(capability) = find_lacking_capability(&survey, shard, &stopping_nodes) {
            blocking_shard_count += 1;
            missing_members.extend(name_missing_members(&survey, shard, capability, &stopping_nodes));
        }
    }
    let keeps_leases = keeps_directory_majority(&survey, &stopping_nodes);
    let result = json!({
        "ok": blocking_shard_count == 0 && keeps_leases,
        "shard_count": shard_count,
        "blocking_shard_count": blocking_shard_count,
        "missing_members": missing_members,
    });
    let text = format!(
        "{} of the {shard_count} shards of these nodes keep five members.",
        shard_count - blocking_shard_count
    );
    context.print_result(&result, text).or_else(ignore_closed_stdout)?;
    if blocking_shard_count == 0 && keeps_leases {
        return Ok(());
    }
    if blocking_shard_count == 0 {
        return Err(ExitCode::Unavailable.with_message(
            "at most half of the pool's directory nodes would remain, so no replica could renew its lease; `jesper status` names the missing nodes".to_owned(),
        ));
    }
    let next_step = match missing_members.is_empty() {
        true => "stop fewer nodes at once".to_owned(),
        false => format!("they also lack {}", Vec::from_iter(missing_members).join(", ")),
    };
    Err(ExitCode::Unavailable.with_message(format!(
        "{blocking_shard_count} shards would have fewer than five members; {next_step}"
    )))
}

/// Returns whether `shard` loses a replica, its writer or the last usable node of its owner.
fn is_affected(survey: &Survey, shard: &Shard, stopping_nodes: &BTreeSet<NodeId>) -> bool {
    stopping_nodes.iter().any(|node| {
        shard.descriptor.has_replica_node(node)
            || survey.shard_reports.is_writer(shard, node)
            || node.lab == shard.descriptor.owner
                && !has_owner_node(survey, shard, Capability::Receipt, stopping_nodes)
    })
}

/// Returns what too few members of `shard` could do after the stop. The stop of a full member costs no receipt, and its
/// lab must be able to restart it with a higher limit.
fn find_lacking_capability(
    survey: &Survey,
    shard: &Shard,
    stopping_nodes: &BTreeSet<NodeId>,
) -> Option<Capability> {
    let count_members = |capability, excluded_nodes: &BTreeSet<NodeId>| {
        survey.list_usable_replicas(shard, capability).difference(excluded_nodes).count()
            + usize::from(has_owner_node(survey, shard, capability, excluded_nodes))
    };
    if count_members(Capability::Vote, stopping_nodes) < MIN_REMAINING_MEMBER_COUNT {
        return Some(Capability::Vote);
    }
    let required_count = count_members(Capability::Receipt, &BTreeSet::new()).min(MIN_REMAINING_MEMBER_COUNT);
    (count_members(Capability::Receipt, stopping_nodes) < required_count).then_some(Capability::Receipt)
}

fn has_owner_node(
    survey: &Survey,
    shard: &Shard,
    capability: Capability,
    excluded_nodes: &BTreeSet<NodeId>,
) -> bool {
    let mut nodes = survey.membership.get_lab(&shard.descriptor.owner).into_iter().flat_map(Lab::list_nodes);
    nodes.any(|node| {
        !excluded_nodes.contains(&node) && survey.shard_reports.has_capability(shard, &node, capability)
    })
}

/// Names the members of `shard` that lack `capability`, apart from the stopping replicas.
fn name_missing_members(
    survey: &Survey,
    shard: &Shard,
    capability: Capability,
    stopping_nodes: &BTreeSet<NodeId>,
) -> Vec<String> {
    let (membership, descriptor) = (&survey.membership, &shard.descriptor);
    let usable_replicas = survey.list_usable_replicas(shard, capability);
    let replicas = descriptor.replicas.iter().map(|replica| replica.node);
    let replicas = replicas.filter(|node| !usable_replicas.contains(node) && !stopping_nodes.contains(node));
    let owner = (!has_owner_node(survey, shard, capability, stopping_nodes))
        .then(|| format!("a node of {}", membership.get_lab_name(&descriptor.owner)));
    replicas.map(|node| membership.get_node_name(&node)).chain(owner).collect()
}

/// Returns false if the stop leaves too few directory nodes to renew the replicas' leases.
fn keeps_directory_majority(survey: &Survey, stopping_nodes: &BTreeSet<NodeId>) -> bool {
    let nodes = Vec::from_iter(survey.membership.list_labs().flat_map(Lab::list_directory_nodes));
    let is_up = |node: &&NodeId| {
        survey.nodes.get(node).is_some_and(Result::is_ok) && !survey.shard_reports.is_isolated(node)
    };
    let (stopping, remaining): (Vec<&NodeId>, Vec<_>) =
        nodes.iter().filter(is_up).partition(|node| stopping_nodes.contains(node));
    stopping.is_empty() || 2 * remaining.len() > nodes.len()
}
