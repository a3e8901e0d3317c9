//! `jesper node ok-to-stop`: checks what stopping some nodes would leave of their shards.

use std::collections::BTreeSet;

use anyhow::Result;
use jesper_types::status::ShardRole;
use jesper_types::{LabId, NodeId, QUORUM_SIZE, Shard};
use serde_json::json;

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
    let remaining_nodes =
        survey.nodes.iter().filter(|(node, result)| result.is_ok() && !stopping_nodes.contains(node));
    let running_labs = BTreeSet::from_iter(remaining_nodes.map(|(node, _)| node.lab));
    let (mut shard_count, mut blocking_shard_count, mut missing_members) = (0, 0, BTreeSet::new());
    for shard in
        survey.shards.iter().filter(|shard| is_affected(&survey, shard, &stopping_nodes, &running_labs))
    {
        let descriptor = &shard.descriptor;
        let missing_replicas = survey.list_missing_replicas(shard);
        let is_remaining = |node: &NodeId| !missing_replicas.contains(node) && !stopping_nodes.contains(node);
        let has_owner = running_labs.contains(&descriptor.owner);
        let replica_count = descriptor.replicas.iter().filter(|replica| is_remaining(&replica.node)).count();
        shard_count += 1;
        if replica_count + usize::from(has_owner) < MIN_REMAINING_MEMBER_COUNT {
            blocking_shard_count += 1;
            let others = missing_replicas.iter().filter(|node| !stopping_nodes.contains(node));
            missing_members.extend(others.map(|node| membership.get_node_name(node)));
            missing_members.extend(
                (!has_owner).then(|| format!("a node of {}", membership.get_lab_name(&descriptor.owner))),
            );
        }
    }
    let result = json!({
        "ok": blocking_shard_count == 0,
        "shard_count": shard_count,
        "blocking_shard_count": blocking_shard_count,
        "missing_members": missing_members,
    });
    let text = format!(
        "{} of the {shard_count} shards of these nodes keep five members.",
        shard_count - blocking_shard_count
    );
    context.print_result(&result, text).or_else(ignore_closed_stdout)?;
    if blocking_shard_count == 0 {
        return Ok(());
    }
    let next_step = match missing_members.is_empty() {
        true => "stop fewer nodes at once".to_owned(),
        false => format!("they also lack {}", Vec::from_iter(missing_members).join(", ")),
    };
    Err(ExitCode::Unavailable.with_message(format!(
        "{blocking_shard_count} shards would have fewer than five members; {next_step}"
    )))
}

/// Returns whether `shard` loses a replica, its writer or the last node of its owner.
fn is_affected(
    survey: &Survey,
    shard: &Shard,
    stopping_nodes: &BTreeSet<NodeId>,
    running_labs: &BTreeSet<LabId>,
) -> bool {
    let owner = shard.descriptor.owner;
    let mut writers =
        survey.list_member_reports(shard).filter(|(_, report)| report.role == ShardRole::Writer);
    writers.any(|(writer, _)| stopping_nodes.contains(&writer.node))
        || stopping_nodes.iter().any(|node| {
            shard.descriptor.has_replica_node(node) || node.lab == owner && !running_labs.contains(&owner)
        })
}
