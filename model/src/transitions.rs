//! The initial state, and the effect of each action.

use crate::actions::Action;
use crate::config::{Config, Mutation};
use crate::state::{
    Commit, HONEST_REPLICA_COUNT, Head, MAX_TERMS, Member, OWNER_NODE_COUNT, PARENT, Promise, Shard, State,
};

impl Config {
    pub(crate) fn build_initial_state(&self) -> State {
        let mut state = State::default();
        state.shards[PARENT] = Shard::new(Head::default(), 0);
        let first_learner = OWNER_NODE_COUNT + HONEST_REPLICA_COUNT;
        let replaced = OWNER_NODE_COUNT..OWNER_NODE_COUNT + self.count_learners();
        for (index, node) in state.nodes[..first_learner + self.count_learners()].iter_mut().enumerate() {
            if index < first_learner || self.has_mutation(Mutation::LearnersJoinQuorums) {
                node.members[PARENT].is_named = true;
                node.members[PARENT].activate_at(Head::default(), true);
            }
            for member in &mut node.members[1..=self.count_successors()] {
                member.is_named = !replaced.contains(&index);
            }
        }
        state
    }

    pub(crate) fn apply_action(&self, state: &mut State, action: Action) {
        match action {
            Action::Sign { shard, head, commit } => {
                state.shards[shard].sign_head(head, commit);
                state.put_count += u8::from(matches!(commit, Commit::Put { .. }));
            }
            Action::Receipt { node, shard, head } => self.send_receipt(state, node, shard, head),
            Action::Prepare { node, shard, term } => {
                state.failover_count += 1;
                state.shards[shard].term_writers[term] = Some(node as u8);
                send_promise(&mut state.nodes[node].members[shard], term);
            }
            Action::Promise { node, shard, term } => {
                send_promise(&mut state.nodes[node].members[shard], term)
            }
            Action::Transfer { node, shard, head } => {
                let member = &mut state.nodes[node].members[shard];
                if self.has_mutation(Mutation::TransferResetsPromises) {
                    member.promised_terms = 0;
                }
                member.has_data = true;
                advance_member(member, head);
            }
            Action::ActivateSuccessors { node, seal } => self.activate_successors(state, node, seal),
            Action::DeleteParent { node } => state.nodes[node].members[PARENT].has_data = false,
            Action::ReactivateParent { node } => {
                state.nodes[node].members[PARENT].activate_at(Head::default(), false)
            }
            Action::LoseDisk { node } => {
                // The node copies the sealed data again, but not its receipts and promises.
                state.has_lost_disk = true;
                for (member, shard) in state.nodes[node].members.iter_mut().zip(&state.shards) {
                    if member.is_active {
                        member.activate_at(shard.base, true);
                    }
                }
            }
        }
        self.discard_obsolete_messages(state);
    }

    fn send_receipt(&self, state: &mut State, node: usize, shard: usize, head: Head) {
        advance_member(&mut state.nodes[node].members[shard], head);
        let log = state.shards[shard];
        for covered in log.list_log(head) {
            if covered.get_term() == head.get_term() || self.has_mutation(Mutation::CountReceiptsAcrossTerms)
            {
                state.nodes[node].members[shard].receipts.insert(covered);
                if state.has_certificate(shard, covered) {
                    state.shards[shard].certified.insert(covered);
                }
            }
        }
    }

    fn activate_successors(&self, state: &mut State, node: usize, seal: Head) {
        let parent = state.shards[PARENT];
        if state.activated_seal.replace(seal).is_none() {
            state.shards[1..=self.count_successors()].fill(Shard::new(seal, parent.get_signer(seal)));
        }
        state.nodes[node].knows_seal = true;
        let [old_member, successors @ ..] = &mut state.nodes[node].members;
        let has_data = old_member.has_data && parent.is_in_log(seal, old_member.last_head);
        for member in successors.iter_mut().filter(|member| member.is_named) {
            // A writer fetches its index before it signs, which is no separate step here.
            member.activate_at(seal, has_data || node < OWNER_NODE_COUNT);
        }
        *old_member = Member {
            is_active: false,
            has_data: has_data && !successors[0].is_named,
            last_head: seal,
            promised_terms: 0,
            ..*old_member
        };
    }

    /// Merges equivalent states: drops receipts of certified heads, and promises that no candidate can use.
    fn discard_obsolete_messages(&self, state: &mut State) {
        for shard in 0..=self.count_successors() {
            let is_collecting: [bool; MAX_TERMS] =
                std::array::from_fn(|term| state.is_collecting_promises(shard, term));
            let certified = state.shards[shard].certified;
            for member in state.nodes.iter_mut().map(|node| &mut node.members[shard]) {
                member.receipts.remove_all(certified);
                member.promises =
                    std::array::from_fn(|term| member.promises[term].filter(|_| is_collecting[term]));
            }
        }
    }
}

fn send_promise(member: &mut Member, term: usize) {
    member.promises[term] =
        Some(Promise { last_head: member.last_head, earlier_terms: member.promised_terms });
    member.promised_terms |= 1 << term;
}

fn advance_member(member: &mut Member, head: Head) {
    member.last_head = head;
    member.promised_terms |= 1 << head.get_term();
}
