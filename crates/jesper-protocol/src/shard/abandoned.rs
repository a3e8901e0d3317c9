//! A forced seal can abandon saved writes that a node outside the quorums still holds, such as one with an old disk.
//! Those may be the last copies, so the node quarantines them before it follows the seal.

use jesper_types::{Commit, CommitBody, Seal};

use super::{LocalShard, validation::REPLICA_MAJORITY};
use crate::context::Context;

impl LocalShard {
    /// Call it before `seal`, which this log lacks, replaces the log or its tail.
    pub(super) fn quarantine_abandoned_records(&self, context: &mut Context, seal: &Seal) {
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
        let owner = context.membership.get_lab_name(&self.descriptor().owner);
        let cause = format!("a forced seal abandoned these writes of {owner}");
        context.ledger.quarantine_records(&self.shard.id, &cause, |counter| seal.may_abandon(counter));
    }

    /// The same for the seal among `commits`, if there is one.
    pub(super) fn quarantine_replaced_records<'a>(
        &self,
        context: &mut Context,
        commits: impl IntoIterator<Item = &'a Commit>,
    ) {
        for commit in commits {
            if let CommitBody::Seal(seal) = &commit.body
                && seal.forced.is_some()
            {
                return self.quarantine_abandoned_records(context, seal);
            }
        }
    }
}
