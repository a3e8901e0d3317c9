//! Removes damaged data, which no purge reaches, once the pool has enough other copies of all that it may contain.
//!
//! A store with a file that stays unreadable moves to the quarantine, and the node copies its shards again. A quarantine
//! cannot show which shards it holds, so a directory node of the lab searches the pool's lineages for them.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};
use rand::seq::IndexedRandom;

use crate::{
    MILLISECOND, SECOND,
    context::Context,
    gossip::Gossip,
    message::{PeerMessage, RepairScanMessage},
    shard::{LocalShard, has_lost_replica_majority, is_permanently_removed},
};

const ROUNDS_PER_LEASE_PERIOD: u64 = 8;
/// The co-replicas' reports count for this long after the start of a round.
const REPORT_LIFETIME: u64 = 2 * SECOND;
const SHARDS_PER_SCAN_STEP: usize = 256;
const ERASED_FILES_PER_TICK: usize = 4;

#[derive(Default)]
pub(crate) struct DamagedStore {
    round_started_at: Timestamp,
    /// The co-replicas have been asked for reports in this round, and nothing has been decided from those.
    awaits_reports: bool,
    unreadable_file: Option<(String, Timestamp)>,
    scan: Option<Scan>,
    pub removed_labs: RemovedLabs,
}

/// Connects the scans to the erasure of removed labs' data.
#[derive(Default)]
pub(crate) struct RemovedLabs {
    /// A scan has kept a quarantine for their shards.
    pub quarantined: BTreeSet<LabId>,
    /// A quorum of labs has approved the erasure of their data.
    pub erased: BTreeSet<LabId>,
}

struct Scan {
    directory_node: NodeId,
    next_index: u64,
    requested_at: Timestamp,
}

impl DamagedStore {
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        gossip: &Gossip,
        shards: &mut BTreeMap<ShardId, LocalShard>,
    ) {
        log_erasure_error(context.ledger.continue_quarantine_erasure(ERASED_FILES_PER_TICK));
        let interval = context.membership.get_lease_period_us() / ROUNDS_PER_LEASE_PERIOD;
        if context.poll_interval(&mut self.round_started_at, interval) {
            self.start_round(context, shards);
        }
        if let Some(scan) = self.scan.as_ref().filter(|scan| scan.directory_node == context.me.node) {
            let answer = scan_shards(context, gossip, &mut self.removed_labs, context.me, scan.next_index);
            self.handle_message(context, gossip, context.me.node, answer);
        }
        self.awaits_reports &= !context.has_elapsed(self.round_started_at, REPORT_LIFETIME);
        if !self.awaits_reports {
            return;
        }
        let time = self.round_started_at;
        if let Some(name) = self.find_overdue_file(context)
            && (shards.values().all(|local| local.has_other_copies(context, time))
                || !is_enforced(Rule::AwaitOtherCopies))
        {
            context.ledger.report_damage(format!("no block of {name} has been readable for repair_grace_ms"));
            self.awaits_reports = false;
        } else if self.may_erase(context)
            && shards.values().all(|local| local.is_quarantine_redundant(context, time))
            && let Some(&directory_node) =
                context.membership.list_directory_nodes(&context.me.node.lab).choose(&mut context.rng)
        {
            self.awaits_reports = self.find_overdue_file(context).is_some();
            self.request_scan(context, directory_node, 0);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        gossip: &Gossip,
        from: NodeId,
        message: RepairScanMessage,
    ) {
        let is_awaited = |scan: &mut Scan, index| (scan.directory_node, scan.next_index) == (from, index);
        match message {
            RepairScanMessage::Request { incarnation, index } if from.lab == context.me.node.lab => {
                let answer = scan_shards(
                    context,
                    gossip,
                    &mut self.removed_labs,
                    Member { node: from, incarnation },
                    index,
                );
                context.send_message(from, PeerMessage::RepairScan(answer));
            }
            RepairScanMessage::Repaired { index, next_index }
                if self.scan.take_if(|scan| is_awaited(scan, index)).is_some() =>
            {
                match next_index {
                    Some(next_index) => self.request_scan(context, from, next_index),
                    None => {
                        tracing::info!(
                            "the shards have enough copies again; erasing the damaged data in the quarantine"
                        );
                        log_erasure_error(context.ledger.start_quarantine_erasure());
                    }
                }
            }
            RepairScanMessage::Unrepaired => drop(self.scan.take_if(|scan| scan.directory_node == from)),
            _ => {}
        }
    }

    fn start_round(&mut self, context: &mut Context, shards: &mut BTreeMap<ShardId, LocalShard>) {
        self.scan.take_if(|scan| context.has_elapsed(scan.requested_at, REPORT_LIFETIME));
        let since = self.unreadable_file.take().map_or(context.now, |(_, since)| since);
        self.unreadable_file = context.ledger.find_unreadable_file().map(|name| (name, since));
        context.has_unreadable_file = self.unreadable_file.is_some();
        self.awaits_reports = self.may_erase(context) || self.find_overdue_file(context).is_some();
        if self.awaits_reports {
            shards.values_mut().for_each(|local| local.request_copy_reports(context));
        }
    }

    fn may_erase(&self, context: &Context) -> bool {
        // By then the members of each shard that names this node have contacted it, unless all of them are down.
        self.scan.is_none() && context.ledger.has_erasable_quarantine() && context.has_run_with_lease()
    }

    /// Returns the file for which the store must be replaced, unless the lab has no space for the second copies.
    fn find_overdue_file(&self, context: &Context) -> Option<&str> {
        let (name, since) = self.unreadable_file.as_ref()?;
        let (limits, me) = (context.membership.limits(), context.me.node);
        let timeout = context.membership.get_lease_period_us().max(limits.repair_grace_ms * MILLISECOND);
        let is_substitute = |node: &NodeId| *node != me && context.membership.is_active(node);
        let has_space = context.ledger.has_space(context.ledger.disk_bytes())
            || context.membership.list_lab_nodes(&me.lab).iter().any(is_substitute);
        (self.round_started_at >= since + timeout && has_space).then_some(name)
    }

    fn request_scan(&mut self, context: &mut Context, directory_node: NodeId, index: u64) {
        self.scan = Some(Scan { directory_node, next_index: index, requested_at: context.now });
        let request = RepairScanMessage::Request { incarnation: context.me.incarnation, index };
        context.send_message(directory_node, PeerMessage::RepairScan(request));
    }
}

fn log_erasure_error(result: std::io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot erase the quarantine");
    }
}

/// Checks the directory's shards from `index` on for one of which the quarantine of `member` may hold a needed copy.
fn scan_shards(
    context: &mut Context,
    gossip: &Gossip,
    removed_labs: &mut RemovedLabs,
    member: Member,
    index: u64,
) -> RepairScanMessage {
    let shards =
        Vec::from_iter(context.shard_registry.list_all_shards(index as usize).take(SHARDS_PER_SCAN_STEP));
    if !gossip.has_whole_directory()
        || !context.has_run_with_lease()
        || shards.iter().any(|shard| may_need_quarantine(context, removed_labs, shard, member))
            && is_enforced(Rule::KeepNeededQuarantine)
    {
        return RepairScanMessage::Unrepaired;
    }
    let next_index = (shards.len() == SHARDS_PER_SCAN_STEP).then(|| index + SHARDS_PER_SCAN_STEP as u64);
    RepairScanMessage::Repaired { index, next_index }
}

fn may_need_quarantine(
    context: &mut Context,
    removed_labs: &mut RemovedLabs,
    shard: &Shard,
    member: Member,
) -> bool {
    let owner = shard.descriptor.owner;
    let is_lab_removed = context.membership.get_lab(&owner).is_some_and(|lab| lab.is_removed());
    let is_needed =
        !removed_labs.erased.contains(&owner) && may_have_needed_copy(context, shard, member, is_lab_removed);
    removed_labs.quarantined.extend((is_needed && is_lab_removed).then_some(owner));
    is_needed
}

/// No descriptor names a learner, so a shard that has lost most replicas counts even if it never named `member`.
fn may_have_needed_copy(context: &mut Context, shard: &Shard, member: Member, is_lab_removed: bool) -> bool {
    let has_named_node = |context: &Context| {
        let parent =
            shard.descriptor.origin.and_then(|origin| context.shard_registry.get_shard(&origin.parent));
        parent
            .as_deref()
            .into_iter()
            .chain([shard])
            .any(|shard| shard.descriptor.has_replica_node(&member.node))
    };
    if let Some(succession) = context.shard_registry.get_succession(&shard.id) {
        // An incarnation is the time of the damage. An acceptance changes nothing: the operator may still want the writes.
        return succession.may_lose_writes(shard.creation.as_deref())
            && (succession.certificate.head().timestamp >= member.incarnation || has_named_node(context));
    }
    let is_quarantined = |replica: &Member| replica.node == member.node && *replica != member;
    let (lost, remaining): (Vec<_>, Vec<_>) = (shard.descriptor.replicas.into_iter())
        .partition(|replica| is_permanently_removed(context, replica) || is_quarantined(replica));
    if is_lab_removed {
        // No seal replaces its replicas or continues from a learner's copy, so waiting for one would never end.
        return has_named_node(context)
            && !lost.is_empty()
            && (remaining.len() <= REPLICA_COUNT / 2 || !probe_replicas(context, &remaining));
    }
    match &lost[..] {
        // The owner can be offline for long, and only its seal replaces the earlier incarnation.
        [only] if is_quarantined(only) => !probe_replicas(context, &remaining),
        _ => {
            has_lost_replica_majority(context, &shard.descriptor)
                || !lost.is_empty() && has_named_node(context)
        }
    }
}

/// Returns whether all `replicas` are up. They have then contacted each node that their shard names, which checks their reports.
fn probe_replicas(context: &mut Context, replicas: &[Member]) -> bool {
    let others =
        Vec::from_iter(replicas.iter().map(|replica| replica.node).filter(|node| *node != context.me.node));
    others.iter().for_each(|node| context.probe_node(*node));
    let max_silence = context.membership.get_lease_period_us() / 2;
    others.iter().all(|node| {
        let contact = context.peers.liveness.get_last_contact(node);
        !context.is_down(node) && contact.is_some_and(|time| !context.has_elapsed(time, max_silence))
    })
}
