//! Confirms a published revocation only once no node of the lab can still act on the revoked key, and keeps
//! another lab's revoked keys out of grants.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, ensure};
use jesper_admin::LabFile;
use jesper_client::Publisher;
use jesper_types::{MEMBERSHIP_CHECK_LEVEL, Membership, NodeId, Verifier};

use crate::exit::ExitCode;

/// Confirms the revocations of the published `file`, which `holders` have stored. `known` is the membership from before
/// its publication. With `is_repetition`, those that `known` already has are confirmed again.
///
/// A retirement only warns, as it does without a quorum, so that a pool can recover from the loss of many nodes.
pub async fn confirm_revocations(
    publisher: &Publisher,
    file: &LabFile,
    known: &Membership,
    holders: BTreeSet<NodeId>,
    is_repetition: bool,
) -> Result<()> {
    let (Some(ring), Some(lab)) = (&file.key_ring, known.get_lab(&file.lab.compute_lab_id())) else {
        return Ok(());
    };
    let has_generation = ring.generations().last().is_some_and(|last| lab.key_rings.has_generation(last.id));
    let is_first_grant = ring.revoked_keys.is_empty() && lab.key_rings.iter().next().is_none();
    let new_keys = Vec::from_iter(ring.revoked_keys.keys().filter(|key| !lab.key_rings.is_revoked(key)));
    if is_first_grant || has_generation && new_keys.is_empty() && !is_repetition {
        return Ok(());
    }
    let is_uninformed = |node: &NodeId| !holders.contains(node) && !ring.revoked_keys.contains_key(&node.key);
    let own_nodes = BTreeSet::from_iter(lab.list_nodes().filter(is_uninformed));
    if own_nodes.is_empty() {
        return Ok(());
    }
    let result = bind_uninformed_nodes(publisher, file, known, holders).await.with_context(|| {
        format!(
            "the change applies where it has arrived, but is not confirmed, because these nodes of the lab may still accept the revoked keys: {}",
            join_node_names(known, &own_nodes)
        )
    });
    let is_node = |key: &&_| file.lab.nodes.iter().any(|node| node.key == **key);
    match result {
        Err(error) if !is_repetition && !new_keys.is_empty() && new_keys.iter().all(is_node) => {
            eprintln!("warning: {error:#}; `jesper lab publish` confirms it later");
            Ok(())
        }
        result => result,
    }
}

/// Fails if the unpublished key ring of `file` gives a namespace to a key that the other lab no longer lists.
pub async fn check_grant_recipients(publisher: &Publisher, file: &LabFile, known: &Membership) -> Result<()> {
    let (Some(ring), Some(lab)) = (&file.key_ring, known.get_lab(&file.lab.compute_lab_id())) else {
        return Ok(());
    };
    if lab.key_rings.iter().any(|published| published == ring) {
        return Ok(());
    }
    let (updates, mut membership) = (publisher.fetch_grantee_updates(known, &file.lab).await, known.clone());
    // A lying node can add invalid updates.
    let _ = membership.apply_confirmed_updates(&updates, &Verifier::new(file.pool));
    ensure!(
        !ring.has_former_recipient(&file.lab, &membership),
        "the file grants a namespace to a key that the other lab has revoked, so nothing was published; run `jesper lab publish` in the directory of lab {}, with --offline only after copying a current pool.updates into it",
        file.lab.name
    );
    Ok(())
}

async fn bind_uninformed_nodes(
    publisher: &Publisher,
    file: &LabFile,
    known: &Membership,
    holders: BTreeSet<NodeId>,
) -> Result<()> {
    if known.get_active_level() < MEMBERSHIP_CHECK_LEVEL {
        return Err(ExitCode::Unavailable.with_message(format!(
            "repeat it once they respond, or once level {MEMBERSHIP_CHECK_LEVEL} is active"
        )));
    }
    let replicas = publisher.inform_replicas(file.list_updates(), holders).await?;
    if !replicas.is_empty() {
        return Err(ExitCode::Unavailable.with_message(format!(
            "repeat it once they respond, or four replicas of each shard of the lab do; these replicas do not: {}",
            join_node_names(known, &replicas)
        )));
    }
    Ok(())
}

fn join_node_names(membership: &Membership, nodes: &BTreeSet<NodeId>) -> String {
    Vec::from_iter(nodes.iter().map(|node| membership.get_node_name(node))).join(", ")
}
