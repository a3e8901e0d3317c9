//! Continues the replays that did not fit in one flush: commits whose expiries reach far back in their version
//! chains, and the buffered commits after a gap.

use std::{collections::BTreeMap, sync::Arc};

use jesper_store::ExpiryWalks;
use jesper_types::*;

use super::{LocalShard, validation::Rejection};
use crate::{
    context::Context,
    gossip::Gossip,
    work_shares::{Account, WorkClass},
};

/// Exceeds every commit of an honest writer.
const MAX_UNFINISHED_COMMIT_BYTES: usize = 8 << 20;

/// Only a finished replay checks a body against its head, so each member's lab has its own entry.
#[derive(Default)]
pub(super) struct UnfinishedReplays(BTreeMap<LabId, UnfinishedReplay>);

struct UnfinishedReplay {
    commit: Arc<Commit>,
    anchor_term: Option<Term>,
    is_from_replica_tail: bool,
    walks: ExpiryWalks,
}

impl Rejection {
    /// Returns whether the commit is neither appended nor found invalid yet.
    pub(super) fn is_unfinished(&self) -> bool {
        matches!(self, Self::Replay(error) if error.is_unfinished())
    }
}

impl LocalShard {
    /// Returns whether the next flush can make progress without further input.
    pub fn has_unfinished_work(&self, context: &Context) -> bool {
        !self.unfinished_replays.0.is_empty()
            || self.has_replayable_commit(context)
            || self.waiting_reads.has_ready_read()
    }

    pub fn continue_replays(&mut self, context: &mut Context, gossip: &mut Gossip) {
        for lab in Vec::from_iter(self.unfinished_replays.0.keys().copied()) {
            let account = Account { lab, class: WorkClass::Replication };
            let replay = &self.unfinished_replays.0[&lab];
            let (commit, anchor_term) = (replay.commit.clone(), replay.anchor_term);
            let mut is_unfinished = commit.head.counter.sequence == self.get_state(context).next_sequence()
                && !self.role.is_writer()
                && self.has_usable_log(context);
            if is_unfinished && context.has_work_share(account) {
                let previous = context.switch_account(Some(account));
                self.catch_up.is_replaying_replica_tail = replay.is_from_replica_tail;
                let result = self.replay_commit(context, gossip, &commit, anchor_term, &[]);
                self.catch_up.is_replaying_replica_tail = false;
                context.switch_account(previous);
                is_unfinished = result.as_ref().is_err_and(Rejection::is_unfinished);
                context.counters.rejected_commits += u64::from(result.is_err() && !is_unfinished);
            }
            if !is_unfinished {
                self.unfinished_replays.0.remove(&lab);
            }
        }
        self.replay_buffered_commits(context, gossip);
    }

    /// Does one step of appending the validated `commit`, and keeps the progress if it needs more.
    pub(super) fn append_commit(
        &mut self,
        context: &mut Context,
        commit: &Arc<Commit>,
        anchor_term: Option<Term>,
    ) -> Result<(), Rejection> {
        let descriptor = &self.shard.descriptor;
        let lab = context.budgets.work_shares.get_charged_lab().unwrap_or(descriptor.owner);
        let replays = &mut self.unfinished_replays.0;
        let earlier = replays.get_mut(&lab).filter(|replay| replay.commit == *commit);
        let mut walks = earlier.map(|replay| std::mem::take(&mut replay.walks)).unwrap_or_default();
        let result = context.ledger.append_commit_stepwise(commit, &mut walks).map_err(Rejection::from);
        if result.as_ref().is_err_and(Rejection::is_unfinished)
            && commit.count_bytes() <= MAX_UNFINISHED_COMMIT_BYTES
            && (lab == descriptor.owner || descriptor.replicas.iter().any(|replica| replica.node.lab == lab))
        {
            let is_from_replica_tail = self.catch_up.is_replaying_replica_tail;
            replays.insert(
                lab,
                UnfinishedReplay { commit: commit.clone(), anchor_term, is_from_replica_tail, walks },
            );
        }
        result
    }
}
