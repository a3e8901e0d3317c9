//! `jesper pool activate`: lets the nodes write the formats of a level, after which no earlier release can run a node.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use jesper_types::{Level, Membership, get_own_level};

use super::status::NodeQueries;
use crate::context::Context;
use crate::exit::ExitCode;

/// A message names at most this many nodes.
const MAX_NAMED_NODES: usize = 10;

/// Checks that a sponsor should sign the activation of `level` in the present pool, and returns its description.
pub fn describe_activation(level: Level, membership: &Membership) -> Result<String> {
    let active_level = membership.get_active_level();
    ensure!(
        level > active_level,
        ExitCode::Usage.with_message(format!("the pool's level is already {active_level}"))
    );
    require_own_level(level)?;
    Ok(format!("activation of level {level}, after which no node can run an earlier release"))
}

/// Unless `is_forced`, fails if the activation of `level` would stop a node.
pub async fn check_activation(
    context: &Context,
    known: &Membership,
    level: Level,
    is_forced: bool,
) -> Result<()> {
    require_own_level(level)?;
    if is_forced || level <= known.get_active_level() {
        return Ok(());
    }
    check_node_levels(context, &Arc::new(known.clone()), level).await
}

/// A mistyped level would stop every node for good.
fn require_own_level(level: Level) -> Result<()> {
    let own_level = get_own_level();
    ensure!(
        level <= own_level,
        ExitCode::Usage.with_message(format!(
            "this program has level {own_level}, so it cannot activate level {level}; upgrade it first"
        ))
    );
    Ok(())
}

async fn check_node_levels(context: &Context, membership: &Arc<Membership>, level: Level) -> Result<()> {
    let nodes = BTreeSet::from_iter(membership.list_nodes());
    let statuses = NodeQueries::new(context, membership.clone())?.query_nodes(nodes).await?;
    let (mut outdated_names, mut unreachable_names) = (Vec::new(), Vec::new());
    for (node, result) in &statuses {
        match result {
            Ok(status) if status.level >= level => {}
            Ok(_) => outdated_names.push(membership.get_node_name(node)),
            Err(_) => unreachable_names.push(membership.get_node_name(node)),
        }
    }
    ensure!(
        outdated_names.is_empty(),
        "nothing was published, because these nodes lack level {level} and would stop: {}; upgrade them, or use `jesper pool publish --force`",
        format_names(outdated_names)
    );
    // A large pool always has some unreachable nodes, but a client that reaches few has checked nothing.
    ensure!(
        10 * unreachable_names.len() <= statuses.len(),
        ExitCode::Unavailable.with_message(format!(
            "nothing was published, because over a tenth of the nodes do not report their level: {}; start them, or use `jesper pool publish --force`",
            format_names(unreachable_names)
        ))
    );
    if !unreachable_names.is_empty() {
        eprintln!(
            "warning: these nodes do not respond, and will run only with level {level}: {}",
            format_names(unreachable_names)
        );
    }
    Ok(())
}

fn format_names(mut names: Vec<String>) -> String {
    names.sort();
    match names.split_at_checked(MAX_NAMED_NODES) {
        Some((named, others @ [_, ..])) => format!("{} and {} more", named.join(", "), others.len()),
        _ => names.join(", "),
    }
}
