//! What honest replicas and the reader accept. Each count is that of honest replicas: the liars add to every quorum.

use super::{
    Config, Mutation,
    state::{BASE, Head, HeadIndex, HeadSet, Kind, Replica, State, Store},
};

/// Four of six members.
const RECEIPT_COUNT: usize = 2;
/// Four of five replicas.
const REPLICA_QUORUM: usize = 3;

impl Config {
    pub(super) fn can_follow(&self, state: &State, parent: Head, kind: Kind) -> bool {
        !state.is_sealed(parent) || kind == Kind::Barrier && self.has_mutation(Mutation::BarrierAfterSeal)
    }

    /// Returns whether honest replicas accept a start of `term` on `adopted`. If only three remain, those suffice.
    pub(super) fn can_adopt(&self, state: &State, adopted: Head, term: u8) -> bool {
        let is_support = |reported: HeadIndex| {
            adopted.log >> reported & 1 == 1 || state.get_head(reported).counter.0 < adopted.counter.0
        };
        let has_supported = |replica: &Replica| replica.promises[usize::from(term)].is_some_and(is_support);
        let removed_count = state.count_replicas(|replica| replica.is_removed);
        let is_quorum_lowered = self.has_mutation(Mutation::ThreePromises)
            || removed_count == 1 && self.has_mutation(Mutation::ThreePromisesAfterOneRemoval);
        state.count_replicas(has_supported) >= REPLICA_QUORUM - usize::from(is_quorum_lowered)
            || removed_count == 2
                && state.replicas.iter().all(|replica| replica.is_removed || has_supported(replica))
    }

    /// Within a term a replica only extends its log. A later term can replace its tail.
    pub(super) fn can_accept(&self, state: &State, store: Store, head: Head) -> bool {
        let last = state.get_head(store.last_head);
        let is_exempt = head.kind == Kind::Barrier && self.has_mutation(Mutation::BarrierIgnoresPromise);
        (head.counter.0 >= store.promised_term || is_exempt)
            && head.counter > last.counter
            && (head.counter.0 > last.counter.0 || head.log >> store.last_head & 1 == 1)
    }

    pub(super) fn can_serve_stale_head(&self, state: &State) -> bool {
        // No rule can keep a write whose honest holders are all permanently removed.
        let holds_receipt =
            |replica: &Replica, index: HeadIndex| !replica.is_removed && replica.receipts >> index & 1 == 1;
        let kept = list_certified_heads(state)
            .filter(|(index, _)| state.count_replicas(|replica| holds_receipt(replica, *index)) > 0)
            .fold(0, |heads, (_, head)| heads | head.log);
        let required = state.saved_before_read.unwrap_or(0) & kept;
        let is_stale = |head: Head| {
            required & !head.log != 0 || required & state.select_heads(|kind| kind == Kind::Seal) != 0
        };
        list_pages(state)
            .any(|page| is_stale(page) && (self.has_votes(state, page) || self.has_barrier(state, page)))
    }

    /// Returns whether a barrier lets the reader accept a page of the last term, although two honest replicas have not
    /// receipted anything.
    pub(super) fn can_read_with_three_replicas(&self, state: &State) -> bool {
        state.count_replicas(|replica| replica.store.last_head == BASE) == 2
            && list_pages(state)
                .any(|page| page.counter.0 == self.failover_count && self.has_barrier(state, page))
    }

    fn has_votes(&self, state: &State, page: Head) -> bool {
        let count = state.count_replicas(|replica| replica.vote.is_some_and(|vote| vote <= page.counter));
        count >= REPLICA_QUORUM - usize::from(self.has_mutation(Mutation::CountOwnerVote))
    }

    /// The page must be of the barrier's term or a later one, and reach the last write that the barrier's tree proves.
    /// The client also takes three replicas' votes, which this model shows to be unnecessary for freshness.
    fn has_barrier(&self, state: &State, page: Head) -> bool {
        let holds_nonce = |head: Head| head.log & state.select_heads(|kind| kind == Kind::Barrier) != 0;
        state.list_heads().filter(|(_, head)| holds_nonce(*head) && can_serve(state, *head)).any(
            |(index, barrier)| {
                let changes =
                    state.list_heads().filter(|(change, _)| state.select_changes(barrier) >> change & 1 == 1);
                let last_change = changes.map(|(_, head)| head.counter.1).max().unwrap_or(0);
                (is_certified(state, index) || self.has_mutation(Mutation::UncertifiedBarrier))
                    && (page.counter >= (barrier.counter.0, last_change)
                        || self.has_mutation(Mutation::UnprovedLastChange))
            },
        )
    }
}

pub(super) fn select_saved_changes(state: &State) -> HeadSet {
    list_certified_heads(state).fold(0, |changes, (_, head)| changes | state.select_changes(head))
}

/// During the read, lets the reader keep each replica's lowest vote: the counter of the last change in its log.
pub(super) fn collect_votes(state: &mut State) {
    for index in (0..state.replicas.len()).filter(|_| state.saved_before_read.is_some()) {
        let changes = state.select_changes(state.get_head(state.replicas[index].store.last_head));
        let counters =
            state.list_heads().filter(|(head, _)| changes >> head & 1 == 1).map(|(_, head)| head.counter);
        let vote = counters.max().unwrap_or_default();
        let replica = &mut state.replicas[index];
        if !replica.is_removed {
            replica.vote = Some(replica.vote.map_or(vote, |earlier| earlier.min(vote)));
        }
    }
}

fn is_certified(state: &State, index: HeadIndex) -> bool {
    state.count_replicas(|replica| replica.receipts >> index & 1 == 1) >= RECEIPT_COUNT
}

fn list_certified_heads(state: &State) -> impl Iterator<Item = (HeadIndex, Head)> {
    state.list_heads().filter(|(index, _)| is_certified(state, *index))
}

/// A seal, and a term start after it, serve no reads. The reader cannot tell that a barrier follows a seal.
fn can_serve(state: &State, head: Head) -> bool {
    head.kind == Kind::Barrier || !state.is_sealed(head)
}

/// Lists the heads from which the accomplice can prove a page.
fn list_pages(state: &State) -> impl Iterator<Item = Head> {
    list_certified_heads(state).map(|(_, head)| head).filter(|head| can_serve(state, *head))
}
