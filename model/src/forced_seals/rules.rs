//! The rules for the head that a term adopts, and for its certificate.

use super::state::{Head, Opening, REPLICA_COUNT, REPLICA_MAJORITY, Replica, State};
use super::{Config, Mutation};

impl Config {
    /// Returns whether the heads that `get_promise` reports permit `opening`.
    pub(super) fn permits_opening(
        &self,
        state: &State,
        Opening { adopted, is_forced }: Opening,
        get_promise: impl Fn(&Replica) -> Option<Head>,
    ) -> bool {
        let is_support = |head: &&Head| state.is_support(**head, adopted);
        if !is_forced {
            let reported = Vec::from_iter(state.replicas.iter().filter_map(get_promise));
            return adopted != Head::Ancestor
                && (reported.iter().filter(is_support).count() >= REPLICA_MAJORITY
                    || reported.len() == REPLICA_COUNT && self.can_resume(state, adopted, &reported));
        }
        let reported = Vec::from_iter(state.list_remaining().filter_map(get_promise));
        let has_all_promises = reported.len() == state.list_remaining().count();
        let extends_all = reported.iter().all(|head| is_support(&head)) && reported.len() <= REPLICA_MAJORITY;
        let resumes_fork = reported.len() < REPLICA_COUNT
            && self.can_resume(state, adopted, &reported)
            && !self.has_mutation(Mutation::ResumeOnlyWithFive);
        (has_all_promises || self.has_mutation(Mutation::SkipRemainingPromise))
            && (adopted != Head::Ancestor || !self.has_mutation(Mutation::RequireBase))
            && (extends_all || resumes_fork)
    }

    /// Returns whether `replica` holds a forced seal, none of whose replicas supports the later opening `head`.
    pub(super) fn is_superseded_opening(&self, state: &State, replica: &Replica, head: Head) -> bool {
        let supporters = state.replicas.iter().filter(|other| other.supports & head.get_bit() != 0);
        let citations = supporters.fold(0, |bits, other| bits | other.citations);
        !self.has_mutation(Mutation::AcceptTermOfRemovedReplicas)
            && state
                .list_log(replica.last_head)
                .any(|own| state.is_forced_seal(own) && citations & own.get_bit() == 0)
    }

    pub(super) fn has_certificate(&self, state: &State, head: Head) -> bool {
        let has_receipt = |replica: &&Replica| replica.receipts & head.get_bit() != 0;
        let tolerated_count = usize::from(self.has_mutation(Mutation::SkipRemainingReceipt));
        let cited = state.replicas.iter().filter(|replica| replica.citations & head.get_bit() != 0);
        let missing_count = cited.filter(|replica| !has_receipt(replica)).count();
        state.replicas.iter().filter(has_receipt).count() >= REPLICA_MAJORITY
            || state.is_forced_seal(head) && missing_count <= tolerated_count
    }

    /// Returns whether `adopted` is the last head of a branch that may be saved. A permanently removed replica may have held any.
    fn can_resume(&self, state: &State, adopted: Head, reported: &[Head]) -> bool {
        let removed_count = if self.has_mutation(Mutation::IgnoreRemovedHolders) {
            0
        } else {
            REPLICA_COUNT - reported.len()
        };
        let may_be_saved = |head: &Head| {
            let holder_count = reported.iter().filter(|last| state.is_in_log(*head, **last)).count();
            holder_count > 0 && holder_count + removed_count >= REPLICA_MAJORITY
        };
        let accepts_loss = self.accepts_loss || self.has_mutation(Mutation::GuessBranch);
        let is_kept =
            |head| state.is_in_log(head, adopted) || accepts_loss && !state.is_in_log(adopted, head);
        self.has_fork
            && reported.iter().all(|head| head.get_term() <= adopted.get_term())
            && may_be_saved(&adopted)
            && self.list_signed_heads(state).filter(may_be_saved).all(is_kept)
    }
}
