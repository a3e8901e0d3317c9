//! A forced seal can abandon saved writes that a node outside the quorums still holds, such as one with an old disk.
//! Those may be the last copies, so the node quarantines them before it follows the seal.

use jesper_types::{Commit, CommitBody, Seal};

use super::{LocalShard, validation::REPLICA_MAJORITY};
use crate::context::Context;

impl LocalShard {
    /// Call it before `seal`, which this log lacks, replaces the commits from `first_sequence` on. `is_lossless` states
    /// that its promises exclude a certificate outside the sealed log.
    pub(super) fn quarantine_abandoned_records(
        &self,
        context: &mut Context,
        seal: &Seal,
        is_lossless: bool,
        first_sequence: u64,
    ) {
        let Some(forced) = &seal.forced else { return };
        // Otherwise the promises show that this tail holds no saved write.
        let may_have_saved_tail =
            forced.promises.len() < REPLICA_MAJORITY && self.get_replica_index(context).is_none();
        let settled = self.get_state(context).settled();
        if self.is_owner(context)
            || !may_have_saved_tail && settled.is_none_or(|settled| !seal.may_abandon(settled.head.counter))
        {
            return;
        }
        // `may_abandon` holds for every counter of a forked term, also on the adopted branch.
        let adopted = forced.adopted.as_ref().map(|adopted| &adopted.head);
        let shared_length =
            adopted.filter(|head| self.has_head(context, head)).map(|head| head.counter.sequence + 1);
        let has_only_adopted_certificates =
            is_lossless && settled.map(|settled| settled.head.counter) <= forced.get_adopted_counter();
        if has_only_adopted_certificates {
            return;
        }
        let first_sequence = first_sequence.max(shared_length.unwrap_or(0));
        let owner = context.membership.get_lab_name(&self.descriptor().owner);
        let cause = format!("a forced seal abandoned these writes of {owner}");
        context.ledger.quarantine_records(&self.shard.id, &cause, |counter| {
            counter.sequence >= first_sequence && seal.may_abandon(counter)
        });
    }

    /// The same for the seal among `commits`, if there is one.
    pub(super) fn quarantine_replaced_records<'a>(
        &self,
        context: &mut Context,
        commits: impl IntoIterator<Item = &'a Commit>,
        first_sequence: u64,
    ) {
        for commit in commits {
            if let CommitBody::Seal(seal) = &commit.body
                && let Some(forced) = &seal.forced
            {
                let is_lossless = forced.excludes_other_certificates(&commit.head)
                    && !self.get_log(context).is_below_base(forced.get_adopted_counter());
                return self.quarantine_abandoned_records(context, seal, is_lossless, first_sequence);
            }
        }
    }
}
