//! The steps that the rules allow in a state.

use crate::config::{Config, Mutation};
use crate::state::{Commit, HONEST_REPLICA_COUNT, Head, MAX_TERMS, OWNER_NODE_COUNT, PARENT, State};

/// Shard 0 is the parent. Nodes 0 and 1 belong to the owner, 2 to 5 are replicas, and the rest are learners.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Sign { shard: usize, head: Head, commit: Commit },
    Receipt { node: usize, shard: usize, head: Head },
    Prepare { node: usize, shard: usize, term: usize },
    Promise { node: usize, shard: usize, term: usize },
    Transfer { node: usize, shard: usize, head: Head },
    ActivateSuccessors { node: usize, seal: Head },
    DeleteParent { node: usize },
    ReactivateParent { node: usize },
    LoseDisk { node: usize },
}

impl Config {
    pub(crate) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in 0..OWNER_NODE_COUNT + HONEST_REPLICA_COUNT + self.count_learners() {
            for shard in
                (0..=self.count_successors()).filter(|&shard| state.nodes[node].members[shard].is_active)
            {
                self.list_member_actions(state, node, shard, actions);
                if node < OWNER_NODE_COUNT {
                    self.list_writer_actions(state, node, shard, actions);
                }
            }
            self.list_reconfiguration_actions(state, node, actions);
        }
    }

    fn list_member_actions(&self, state: &State, node: usize, shard: usize, actions: &mut Vec<Action>) {
        let (log, member) = (&state.shards[shard], &state.nodes[node].members[shard]);
        // A promise that no candidate uses only restricts the member, so it is left out.
        for term in member.get_promised_term() + 1..MAX_TERMS {
            if state.is_collecting_promises(shard, term) {
                actions.push(Action::Promise { node, shard, term });
            }
        }
        for head in log.list_signed_heads() {
            let can_receipt = head > member.last_head
                && head.get_term() >= member.get_promised_term()
                && (node >= OWNER_NODE_COUNT || node == log.get_signer(head))
                && (member.has_data || self.has_mutation(Mutation::ReceiptWithoutData));
            let is_behind = head > member.last_head || !member.has_data && head == member.last_head;
            // A transfer to a head that the member could receipt equals a receipt that is never delivered.
            if can_receipt {
                actions.push(Action::Receipt { node, shard, head });
            } else if node >= OWNER_NODE_COUNT
                && log.certified.contains(head)
                && (is_behind || self.has_mutation(Mutation::TransferDropsTail))
            {
                actions.push(Action::Transfer { node, shard, head });
            }
        }
    }

    fn list_writer_actions(&self, state: &State, node: usize, shard: usize, actions: &mut Vec<Action>) {
        let (log, member) = (&state.shards[shard], &state.nodes[node].members[shard]);
        let term = member.get_promised_term();
        // A candidate may leave lower terms unused for the remaining failovers, so terms start in any order.
        let unused_terms = (term + 1..MAX_TERMS).filter(|&term| log.get_writer(term).is_none());
        let highest_used = (0..MAX_TERMS).rfind(|&term| log.get_writer(term).is_some()).unwrap_or(0);
        let remaining = usize::from(self.failovers - state.failover_count);
        for term in unused_terms.filter(|&term| remaining > 0 && term <= highest_used + remaining) {
            actions.push(Action::Prepare { node, shard, term });
        }
        if log.get_writer(term) != Some(node) {
            return;
        }
        let Some(last_head) = log.list_signed_heads().filter(|head| head.get_term() == term).last() else {
            for adopted in log.list_signed_heads().filter(|head| head.get_term() < term) {
                if self.can_adopt(state, shard, term, adopted) {
                    actions.push(Action::Sign {
                        shard,
                        head: Head::new(term, 0),
                        commit: Commit::TermStart { adopted },
                    });
                }
            }
            return;
        };
        let Some(head) = last_head.get_next_in_term() else { return };
        let is_sealed = log.find_last_commit(last_head, Commit::Seal).is_some();
        if shard == PARENT && !is_sealed {
            actions.push(Action::Sign { shard, head, commit: Commit::Seal });
        }
        if state.put_count < self.puts && (!is_sealed || self.has_mutation(Mutation::PutAfterSeal)) {
            for key in (0..self.count_successors()).filter(|key| shard == PARENT || shard == key + 1) {
                actions.push(Action::Sign { shard, head, commit: Commit::Put { key: key as u8 } });
            }
        }
    }

    fn list_reconfiguration_actions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let parent = &state.shards[PARENT];
        let is_handed_over = (1..=self.count_successors())
            .all(|shard| state.count_replicas(shard, |member| member.has_data) == HONEST_REPLICA_COUNT);
        if !state.nodes[node].knows_seal {
            // Under the rules a replaced replica is only silent until the handover, which needs no action.
            let can_delete_early = self.has_mutation(Mutation::DeleteBeforeHandover);
            if !state.nodes[node].members[1].is_named && !is_handed_over && !can_delete_early {
                return;
            }
            for seal in
                parent.list_signed_heads().filter(|&head| parent.get_commit(head) == Some(Commit::Seal))
            {
                let is_certified = parent.certified.iter().any(|head| parent.is_in_log(seal, head));
                // A second certified seal is a violation by itself, so it needs no successors of its own.
                if (is_certified || self.has_mutation(Mutation::ActivateUncertifiedSeal))
                    && state.activated_seal.is_none_or(|activated| activated == seal)
                {
                    actions.push(Action::ActivateSuccessors { node, seal });
                }
            }
            return;
        }
        let member = &state.nodes[node].members[PARENT];
        if member.has_data && (is_handed_over || self.has_mutation(Mutation::DeleteBeforeHandover)) {
            actions.push(Action::DeleteParent { node });
        }
        if member.is_named && !member.has_data && self.has_mutation(Mutation::ReactivateDeletedParent) {
            actions.push(Action::ReactivateParent { node });
        }
        // Under the rules a node that lost its disk is silent, which needs no action.
        let mutation = if node < OWNER_NODE_COUNT {
            Mutation::IgnoreSignerIncarnation
        } else {
            Mutation::IgnoreReplicaIncarnation
        };
        if !state.has_lost_disk && self.has_mutation(mutation) {
            actions.push(Action::LoseDisk { node });
        }
    }
}
