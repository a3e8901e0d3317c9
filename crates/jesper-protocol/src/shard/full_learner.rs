//! Decides which state transfers a node has space for.
//!
//! An aborted transfer frees its pages, so the node would have space again and start the next one. A full replica
//! gets a purge only by a transfer, so one that shrinks the shard needs no free space. If even that one does not fit, the
//! replica erases its copy first.

use jesper_store::{Ledger, TransferPage};
use jesper_tree::{Summary, verify_proof};
use jesper_types::{Counter, Hash, Member, NodeId, Query, ShardId, Timestamp};

use super::{
    LocalShard, full_disk::DiskSpace, placement::is_permanently_removed, quota::measure_tree_load,
    report_table::ReportTable,
};
use crate::{SECOND, context::Context, unlogged_heads::HeadSource};

/// Doubles with each failure, so that transfers which fit only one at a time stop colliding.
const MIN_RETRY_DELAY: u64 = SECOND;
/// After this long a node tries again even without more space, because the shard may have shrunk.
const MAX_RETRY_DELAY: u64 = 3600 * SECOND;
/// A replica compares the shard's size this often. That is less than the store's `reclaim_delay`, so it applies a
/// purge before the other replicas have space for new values.
const SIZE_POLL_INTERVAL: u64 = SECOND;
/// A full candidate leaves the shard to the owner's other nodes for this long, because it could only save removals.
const FULL_CANDIDATE_DELAY: u64 = 15 * SECOND;
/// A replica erases its copy only this long after a failed transfer.
const ERASURE_DELAY: u64 = 5 * SECOND;
/// An older report does not justify an erasure, because the shard may have grown since.
const MAX_ERASURE_REPORT_AGE: u64 = SECOND;

/// The state of the node that would import.
#[derive(Clone, Copy)]
pub(super) struct Importer {
    is_candidate: bool,
    is_replica: bool,
    is_importing: bool,
}

#[derive(Default)]
pub(super) struct ImportSpace {
    /// The space that the pages of the current state transfer take.
    imported_bytes: u64,
    /// The proved summary of that transfer's target.
    target_summary: Option<Summary>,
    target_counter: Option<Counter>,
    started_at: Timestamp,
    /// Only a smaller target has permitted that transfer.
    is_early_retry: bool,
    /// The start of this node's uninterrupted attempts as a candidate.
    candidate_since: Option<Timestamp>,
    pub failed_import: Option<FailedImport>,
}

/// The last state transfer that this node aborted for lack of space.
pub(super) struct FailedImport {
    /// The space that a retry needs: at least the size of its pages, the refused one included.
    pub byte_count: u64,
    /// The size of its target. A smaller one justifies a retry at once.
    target_bytes: u64,
    /// It would have shrunk the shard, so it may fit once other transfers' garbage is freed.
    is_shrinking: bool,
    failed_at: Timestamp,
    retry_delay: u64,
}

impl FailedImport {
    fn has_space(&self, context: &Context, shard_id: &ShardId) -> bool {
        context.ledger.has_shard_space(shard_id, self.byte_count)
            || self.is_shrinking && context.ledger.has_shrinking_import_space(self.byte_count)
    }
}

impl ImportSpace {
    fn get_target_bytes(&self) -> u64 {
        self.target_summary.map_or(u64::MAX, |summary| summary.byte_count)
    }

    fn record_failure(&mut self, now: Timestamp, is_shrinking: bool) {
        let (retry_delay, min_byte_count) = match &self.failed_import {
            None => (MIN_RETRY_DELAY, 0),
            Some(failed) if self.is_early_retry => (failed.retry_delay, 0),
            // Stored pages are larger than transferred ones, so each repeated failure raises the estimate.
            Some(failed) => {
                (MAX_RETRY_DELAY.min(2 * failed.retry_delay), failed.byte_count + failed.byte_count / 8)
            }
        };
        let byte_count = min_byte_count.clamp(self.imported_bytes, 2 * self.imported_bytes);
        let target_bytes = self.get_target_bytes();
        self.failed_import =
            Some(FailedImport { byte_count, target_bytes, is_shrinking, failed_at: now, retry_delay });
    }
}

impl DiskSpace {
    /// Returns whether `page` may be imported. `target` is the target's tree root and counter, for a transfer's first page.
    pub fn admit_page(
        &mut self,
        context: &Context,
        importer: Importer,
        reports: &ReportTable,
        page: &TransferPage,
        target: Option<(&Hash, Counter)>,
    ) -> bool {
        let is_delayed = !importer.is_candidate && self.is_import_delayed(context);
        let space = &mut self.import;
        if let Some((tree_root, counter)) = target {
            let proved = verify_proof(tree_root, &Query::for_summary(), &page.summary_proof);
            space
                .candidate_since
                .take_if(|_| context.has_elapsed(space.started_at, FULL_CANDIDATE_DELAY / 2));
            space.candidate_since =
                space.candidate_since.or(Some(context.now)).filter(|_| importer.is_candidate);
            space.target_summary = proved.ok().map(|proved| proved.summary());
            space.target_counter = space.target_summary.map(|_| counter);
            (space.imported_bytes, space.started_at, space.is_early_retry) = (0, context.now, is_delayed);
            let target_bytes = space.get_target_bytes();
            if is_delayed
                && space.failed_import.as_ref().is_some_and(|failed| failed.target_bytes <= target_bytes)
            {
                return false;
            }
        }
        let byte_count = page.byte_count() as u64;
        let needed_bytes = byte_count + page.count_reserved_bytes();
        space.imported_bytes += needed_bytes;
        // No purge applies without a writer.
        let is_last_candidate =
            space.candidate_since.is_some_and(|time| context.has_elapsed(time, FULL_CANDIDATE_DELAY))
                && !has_reachable_writer(context, reports);
        let is_shrinking = self.is_shrinking_import(context, importer);
        if self.has_space(context, needed_bytes)
            || (is_last_candidate || is_shrinking) && context.ledger.has_shrinking_import_space(byte_count)
        {
            return true;
        }
        if !context.ledger.has_shard_space(&self.shard_id, needed_bytes) {
            self.import.record_failure(context.now, is_shrinking);
        }
        false
    }

    /// Returns whether a transfer has failed, and its target does not fit although no garbage remains to be freed.
    fn exceeds_reclaimed_space(&self, context: &Context) -> bool {
        let space = &self.import;
        let (Some(failed), Some(target)) = (&space.failed_import, space.target_summary) else { return false };
        !context.ledger.may_reclaim_space()
            && !context.ledger.has_shard_space(&self.shard_id, failed.byte_count.max(target.byte_count))
    }

    /// Returns whether the last state transfer did not fit, and another one of that size must wait.
    pub fn lacks_import_space(&self, context: &Context, importer: Importer) -> bool {
        self.is_import_delayed(context) && !importer.is_importing
    }

    /// Returns whether this node fetches nothing for lack of space. A candidate's and a replica's attempts continue.
    pub fn has_stopped_fetching(&self, context: &Context, importer: Importer) -> bool {
        self.lacks_import_space(context, importer) && !importer.is_candidate && !importer.is_replica
    }

    pub fn awaits_size_poll(&self, context: &Context, importer: Importer) -> bool {
        self.lacks_import_space(context, importer)
            && !importer.is_candidate
            && !context.has_elapsed(self.import.started_at, SIZE_POLL_INTERVAL)
    }

    /// Returns the size below which a fetch's target must be, if neither [`Self::admit_page`] nor
    /// [`LocalShard::erase_obsolete_copy`] could use any other.
    pub fn start_size_poll(
        &mut self,
        context: &Context,
        importer: Importer,
        reports: &ReportTable,
    ) -> Option<u64> {
        if importer.is_candidate || !self.is_import_delayed(context) {
            return None;
        }
        self.import.started_at = context.now;
        let space = &self.import;
        let retry_limit = space.failed_import.as_ref()?.target_bytes;
        if reports.iter().all(|(_, report)| report.get_last_counter() <= space.target_counter) {
            return Some(retry_limit);
        }
        // An erasure needs the summary of the current head.
        Some(retry_limit.max(context.ledger.get_summary(&self.shard_id).byte_count.saturating_add(1)))
    }

    fn is_import_delayed(&self, context: &Context) -> bool {
        self.import.failed_import.as_ref().is_some_and(|failed| {
            let delay =
                if failed.has_space(context, &self.shard_id) { failed.retry_delay } else { MAX_RETRY_DELAY };
            !context.has_elapsed(failed.failed_at, delay)
        })
    }

    /// Returns whether the current transfer raises neither the shard's charge nor a load that is past its limit.
    fn is_shrinking_import(&self, context: &Context, importer: Importer) -> bool {
        let held = context.ledger.get_summary(&self.shard_id);
        self.import.target_summary.is_some_and(|target| {
            // A full learner must not become the replica of an empty shard.
            (target.byte_count < held.byte_count
                || target.byte_count == held.byte_count && importer.is_replica)
                && self.owner != context.me.node.lab
                && (!context.budgets.owner_loads.is_past_limit(&self.owner)
                    || measure_tree_load(target) <= measure_tree_load(held))
        })
    }
}

impl LocalShard {
    pub(super) fn describe_importer(&self, context: &Context) -> Importer {
        Importer {
            is_candidate: self.role.is_candidate(),
            is_replica: self.get_replica_index(context).is_some(),
            is_importing: self.catch_up.is_importing(),
        }
    }

    /// Erases this replica's copy if a smaller state does not fit beside it. A transfer frees space only when it is
    /// complete, so the copy would keep purged values and stay outdated permanently.
    ///
    /// All four other replicas must hold that certified state, which is one more than a saved write needs. None may
    /// hold a later head: its size is unknown, and a replica that cannot fetch it would stay empty and sign no promise.
    /// For the same reason, the freed space stays reserved until the log is verified or the shard proves too large.
    pub(super) fn erase_obsolete_copy(&mut self, context: &mut Context) {
        if !self.recovery.is_log_unverified()
            || self.get_replica_index(context).is_none()
            || self.disk_space.exceeds_reclaimed_space(context)
        {
            context.ledger.release_reservation(&self.shard.id);
        }
        let space = &self.disk_space.import;
        let (Some(failed), Some(target)) = (&space.failed_import, space.target_counter) else { return };
        let is_blocked = self.disk_space.is_shrinking_import(context, self.describe_importer(context))
            && context.has_elapsed(failed.failed_at, ERASURE_DELAY)
            && !context.ledger.may_reclaim_space()
            && !failed.has_space(context, &self.shard.id)
            && context.ledger.has_space_after_erasure(&self.shard.id, space.get_target_bytes());
        // A fork's branch and a forced seal's abandoned writes are not part of the later state.
        let is_obsolete = self.get_last_counter(context).is_some_and(|last| last < target)
            && self.forks.is_empty()
            && !context.is_divergent(self.shard.id)
            && !self.may_hold_abandoned_ancestor(context, target.term);
        // A promise of a later term would verify the empty log.
        if !is_blocked
            || !is_obsolete
            || self.promise_state.term() > target.term
            || self.get_replica_index(context).is_none()
        {
            return;
        }
        let holds_target = |replica: &Member| {
            let report = self.reports.get_since(replica, context.now.saturating_sub(MAX_ERASURE_REPORT_AGE));
            report.is_some_and(|report| {
                report.get_certified_counter() == Some(target) && report.get_last_counter() == Some(target)
            }) && !context.is_down(&replica.node)
                && !is_permanently_removed(context, replica)
        };
        if self.descriptor().replicas.iter().all(|replica| *replica == context.me || holds_target(replica)) {
            tracing::warn!(shard = ?self.shard.id, "erasing an outdated copy, because the current state does not fit beside it");
            // The settled head may be one side of a fork.
            if let Some(settled) = self.get_state(context).settled().cloned() {
                context.keep_head(&settled.head, HeadSource::Log);
            }
            self.recovery.mark_copy_erased(&mut context.ledger);
            self.reset_copy(context, Ledger::erase_shard);
        } else if !self.has_probed_within(context, ERASURE_DELAY) {
            self.probe_members(context);
        }
    }

    /// Returns the other node that placement allows in the lab of the first full one among `learners`.
    pub(super) fn find_substitute_learner(&self, context: &Context, learners: &[Member]) -> Option<NodeId> {
        let mut full_learners = learners.iter().filter(|learner| self.reports.has_full_disk(learner));
        full_learners.find_map(|learner| self.find_other_candidate(context, learner.node))
    }
}

/// Returns whether the latest reported head is from another node that is up.
fn has_reachable_writer(context: &Context, reports: &ReportTable) -> bool {
    let writer = reports.find_highest_head().map(|head| head.signer.node);
    writer.is_some_and(|node| node != context.me.node && !context.is_down(&node))
}
