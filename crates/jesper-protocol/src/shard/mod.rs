//! One node's part in one shard. The ledger owns the log and the trees; a [`LocalShard`] owns the
//! rest, of which only its [`PromiseState`] and the mark of an unverified log are durable.
//! Each submodule adds one protocol.

mod abandoned;
mod ancestor_state;
mod anti_entropy;
mod catch_up;
mod commit_pipeline;
mod delegation;
mod donors;
mod election;
mod export;
mod failover;
mod fetch;
mod forced_seal;
mod fork_set;
mod forks;
mod former_writers;
mod full_disk;
mod full_learner;
mod handover;
mod leadership;
mod log;
mod lost_values;
mod minimal_repair;
mod move_backoff;
mod other_copies;
mod page_records;
mod placement;
mod promise_state;
mod quota;
mod read_barriers;
mod reads;
mod receipt_confirmation;
mod receipt_set;
mod reconfiguration;
mod recovery;
mod rejoin;
mod replica;
mod replica_certificate;
mod report_table;
mod resume_requests;
mod resumption;
mod retries;
mod role;
mod seal_plans;
mod surplus_index;
mod sync_delays;
mod term_opening;
mod unfinished_replays;
mod validation;
mod witnesses;
mod write_load;
mod write_queue;
mod writer;

use std::sync::Arc;

use jesper_types::{
    status::{ShardRole, ShardStatus},
    wire::Refusal,
    *,
};
use rand::Rng;

use self::{
    anti_entropy::AntiEntropy, catch_up::CatchUp, donors::DonorSearch, export::Exports, fork_set::ForkSet,
    leadership::Leadership, promise_state::PromiseState, reads::WaitingReads,
    receipt_confirmation::ComparisonNonces, recovery::Recovery, replica::Tail, report_table::ReportTable,
    resume_requests::ResumeRequests, role::Role, unfinished_replays::UnfinishedReplays,
    write_queue::WriteQueue,
};
pub(crate) use self::{
    donors::has_lost_replica_majority, forks::compare_with_unlogged_heads, placement::is_permanently_removed,
    read_barriers::BarrierRequest, witnesses::send_witness, write_queue::MAX_COMMIT_MUTATIONS,
};
#[cfg(test)]
use crate::test_values;
use crate::{context::Context, gossip::Gossip, message::ShardMessage};

pub(crate) struct LocalShard {
    pub shard: Arc<Shard>,
    /// The ledger position from which a restart finds this shard, and its base if it has that.
    base_position: u64,
    /// Timers consult these, and the parent's descriptor is in a spill file.
    base_holders: Option<Vec<Member>>,
    opened_at: Timestamp,
    /// Per lab, the moves in the lineage that delay the next one.
    move_counts: std::cell::OnceCell<std::collections::BTreeMap<LabId, usize>>,
    promise_state: PromiseState,
    pub recovery: Recovery,
    comparison_nonces: ComparisonNonces,
    tail: Tail,
    anti_entropy: AntiEntropy,
    reports: ReportTable,
    donor_search: DonorSearch,
    catch_up: CatchUp,
    unfinished_replays: UnfinishedReplays,
    disk_space: full_disk::DiskSpace,
    exports: Exports,
    waiting_reads: WaitingReads,
    forks: ForkSet,
    index_use: surplus_index::IndexUse,
    leadership: Leadership,
    pub delegation: Option<delegation::Delegation>,
    write_load: write_load::WriteLoad,
    resume_requests: ResumeRequests,
    queue: WriteQueue,
    role: Role,
    /// The witnesses that this node collected before its latest term.
    witnesses: Vec<Signed<Witness>>,
}

impl LocalShard {
    /// Opens the ledger's copy of `shard`, or creates an empty one.
    pub fn open(context: &mut Context, gossip: &Gossip, shard: Arc<Shard>) -> Self {
        let recovery = Recovery::load(&mut context.ledger, &shard, &context.me.node);
        if context.ledger.get_shard(&shard.id).is_none() {
            context.ledger.create_shard(&shard.descriptor, shard.descriptor.owner != context.me.node.lab);
        }
        let mut local = Self {
            base_position: context.ledger.appended_position(),
            base_holders: ancestor_state::list_base_holders(context, &shard),
            opened_at: context.now,
            move_counts: Default::default(),
            promise_state: PromiseState::load(context, &shard),
            recovery,
            comparison_nonces: ComparisonNonces { own: context.rng.random(), replicas: Default::default() },
            tail: Tail::default(),
            anti_entropy: AntiEntropy::new(context.now),
            reports: ReportTable::default(),
            donor_search: DonorSearch::default(),
            catch_up: CatchUp::default(),
            unfinished_replays: UnfinishedReplays::default(),
            disk_space: full_disk::DiskSpace::new(&shard),
            exports: Exports::default(),
            waiting_reads: WaitingReads::default(),
            forks: ForkSet::default(),
            index_use: surplus_index::IndexUse::new(context.now),
            leadership: Leadership::default(),
            delegation: None,
            write_load: Default::default(),
            resume_requests: ResumeRequests::default(),
            queue: WriteQueue::default(),
            role: Role::Follower,
            witnesses: Vec::new(),
            shard,
        };
        gossip.list_evidence().for_each(|(evidence, _)| local.add_evidence(context, evidence));
        local
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        from: NodeId,
        message: ShardMessage,
    ) {
        let is_from_owner = from.lab == self.descriptor().owner;
        if is_from_owner
            && matches!(
                message,
                ShardMessage::Learn | ShardMessage::Prepare { .. } | ShardMessage::RequestTakeover(_)
            )
        {
            self.index_use.used_at = context.now;
        }
        match message {
            ShardMessage::Append { commit, certificate, sync_delays } if is_from_owner => {
                self.accept_sync_delay(context, sync_delays);
                if let Some(notice) = certificate {
                    self.handle_certificate_notice(context, from, notice);
                }
                if let Err(error) = self.handle_commit(context, gossip, from.lab, commit) {
                    tracing::debug!(shard = ?self.shard.id, %error, "rejected a commit");
                    context.counters.rejected_commits += 1;
                    self.send_report(context, from);
                }
            }
            ShardMessage::Certificate(notice) => self.handle_certificate_notice(context, from, notice),
            ShardMessage::Receipt { counter, receipt, comparison_nonce } => {
                context.peers.latencies.record_receipt(from, self.shard.id, counter.sequence, context.now);
                self.record_comparison_nonce(from, comparison_nonce);
                self.handle_receipt(from, counter, receipt, Some(comparison_nonce));
            }
            ShardMessage::RequestReceiptConfirmation(request) => {
                self.handle_confirmation_request(context, from, request)
            }
            ShardMessage::ConfirmReceipt(confirmation) => {
                self.handle_receipt_confirmation(context, from, confirmation)
            }
            ShardMessage::RequestCertificate { sequence } => {
                self.handle_certificate_request(context, from, sequence)
            }
            ShardMessage::Probe(report) => {
                if is_from_owner && report.is_writer {
                    self.handle_writer_probe(context);
                }
                self.answer_probe(context, gossip, from, report);
            }
            ShardMessage::Report(report) => self.handle_report(context, gossip, from, report),
            ShardMessage::Prepare { term, incarnation } if is_from_owner => {
                self.handle_or_defer_prepare(context, Member { node: from, incarnation }, term);
            }
            ShardMessage::Promise(promise) => self.handle_promise(context, gossip, *promise),
            ShardMessage::Fetch(request) => self.handle_fetch(context, from, request),
            ShardMessage::FetchMore { id, page_index } => {
                self.exports.handle_fetch_more(context, &self.shard, from, id, page_index)
            }
            ShardMessage::Fetched { id, reply } => self.handle_fetched(context, gossip, from, id, reply),
            ShardMessage::Learn => self.handle_learn(context),
            ShardMessage::Propose(plan) if is_from_owner => self.handle_proposal(context, from, &plan),
            ShardMessage::Approve(approval) => self.handle_approval(context, approval),
            ShardMessage::SuspicionReport { node, reason } if self.is_member_node(&from) => {
                self.handle_suspicion_report(context, from, node, reason);
            }
            ShardMessage::Delegate(node) if is_from_owner => self.handle_delegate_message(context, node),
            ShardMessage::RequestTakeover(request) if is_from_owner && self.is_owner(context) => {
                self.handle_takeover_request(context, from, request)
            }
            ShardMessage::RetirementAges(ages) => self.handle_retirement_ages(from, ages),
            ShardMessage::Witness(witness) => self.handle_witness(context, from, *witness),
            ShardMessage::RequestMove(node) => self.handle_move_request(context, from, node),
            ShardMessage::RequestLogState(request_id) => self.send_log_state(context, from, request_id),
            ShardMessage::LogState(state) => self.handle_log_state(context, gossip, from, *state),
            _ => {}
        }
    }

    /// Runs whatever the input since the last flush has made possible.
    pub fn advance_protocols(&mut self, context: &mut Context) {
        if !self.queue.is_empty() {
            self.index_use.used_at = context.now;
        }
        self.advance_recovery(context);
        self.start_fetch(context);
        self.advance_handover(context);
        self.route_writes(context);
        self.serve_waiting_reads(context);
        self.exports.advance(context, &self.shard);
    }

    pub fn handle_tick(&mut self, context: &mut Context, gossip: &mut Gossip) {
        self.tick_anti_entropy(context);
        self.tick_catch_up(context);
        self.tick_forks(context);
        self.tick_tail(context, gossip);
        self.tick_reads(context);
        self.tick_queue(context);
        self.tick_resume_requests(context);
        self.tick_candidate(context);
        self.tick_writer(context);
        self.tick_former_writers(context);
        self.tick_index_use(context);
        self.tick_write_load(context);
        self.tick_delegation(context);
        self.tick_takeover(context);
    }

    /// Answers every waiting request and releases the ledger's resources.
    pub fn close(mut self, context: &mut Context, refusal: &Refusal) {
        self.stop_writer(context, "the shard was closed");
        self.refuse_waiting_requests(context, refusal);
        self.close_resume_requests(context, refusal);
        self.cancel_fetch(context);
        self.exports.cancel_all(context);
    }

    pub fn delete_metadata(context: &mut Context, id: &ShardId) {
        ancestor_state::delete_ancestor_states(context, id);
        context.ledger.delete_metadata(&promise_state::get_metadata_key(id));
        Recovery::delete_metadata(&mut context.ledger, id);
    }

    /// `awaits_sync` says that a receipt for this shard waits for the disk.
    pub fn get_status(&self, context: &Context, awaits_sync: bool) -> ShardStatus {
        let summary = context.ledger.get_summary(&self.shard.id);
        let role = match (self.is_owner(context), self.role.is_writer(), self.get_replica_index(context)) {
            (true, true, _) => ShardRole::Writer,
            (true, false, _) => ShardRole::Standby,
            (false, _, Some(_)) => ShardRole::Replica,
            (false, _, None) => ShardRole::Learner,
        };
        let mut last_counter = self.get_last_counter(context);
        // A replica's copy counts only as far as it is durable.
        if awaits_sync && role == ShardRole::Replica {
            let base = self.shard.base().filter(|_| self.is_base_durable(context)).map(|base| base.counter);
            last_counter =
                last_counter.min(self.tail.last_receipt.as_ref().map(|(counter, _)| *counter).max(base));
        }
        let certified_counter = self.get_certified_counter(context);
        let certified_counter =
            if awaits_sync { certified_counter.min(last_counter) } else { certified_counter };
        ShardStatus {
            id: self.shard.id,
            owner: self.descriptor().owner,
            range: self.descriptor().range.clone(),
            role,
            last_counter,
            // A drain ends on this report.
            certified_counter: certified_counter.filter(|_| self.is_base_durable(context)),
            live_count: summary.live_count,
            byte_count: summary.byte_count,
            is_catching_up: role != ShardRole::Standby
                && (self.is_recovering()
                    || role == ShardRole::Replica && !self.get_replica_status(context).can_receipt()
                    || self.catch_up.is_importing()
                    || !self.has_base(context)),
            is_forked: self.find_stopping_fork(context).is_some(),
            is_divergent: context.is_divergent(self.shard.id),
            learners: self.list_learners(),
            full_learners: self.list_full_learners(),
        }
    }

    pub fn descriptor(&self) -> &Descriptor {
        &self.shard.descriptor
    }

    pub fn get_replica_index(&self, context: &Context) -> Option<u8> {
        self.descriptor().find_replica_index(&context.me)
    }

    /// Returns the replicas other than this node.
    pub fn list_peers(&self, context: &Context) -> Vec<NodeId> {
        self.descriptor()
            .replicas
            .iter()
            .map(|replica| replica.node)
            .filter(|node| *node != context.me.node)
            .collect()
    }

    fn refuse_waiting_requests(&mut self, context: &mut Context, refusal: &Refusal) {
        self.queue.refuse_all(context, refusal);
        self.waiting_reads.refuse_all(context, refusal);
    }

    fn is_base_durable(&self, context: &Context) -> bool {
        context.ledger.durable_position() >= self.base_position
    }

    fn is_owner(&self, context: &Context) -> bool {
        self.descriptor().owner == context.me.node.lab
    }

    /// Returns the index of the replica on `node`, whatever its incarnation.
    fn find_node_index(&self, node: &NodeId) -> Option<usize> {
        self.descriptor().replicas.iter().position(|replica| replica.node == *node)
    }

    fn is_member_node(&self, node: &NodeId) -> bool {
        node.lab == self.descriptor().owner || self.descriptor().has_replica_node(node)
    }

    fn send_message(&self, context: &mut Context, to: NodeId, message: ShardMessage) {
        context.send_shard_message(to, self.shard.id, message);
    }

    fn send_to_peers(&self, context: &mut Context, message: &ShardMessage) {
        for replica in &self.descriptor().replicas {
            self.send_message(context, replica.node, message.clone());
        }
    }
}
