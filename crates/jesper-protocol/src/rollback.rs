//! Detects an old disk. A node signs its durable log position; peers keep the highest one and
//! return it with their own. The signature stops a liar from faking a rollback. A recovering shard counts a peer's
//! report only after that comparison.

use std::{collections::BTreeMap, sync::Arc};

use jesper_types::*;
use rand::Rng;

use crate::{
    SECOND,
    context::Context,
    message::{LogPosition, PeerMessage},
};

const POSITION_PREFIX: &[u8] = b"position/";
const ANNOUNCEMENT_INTERVAL: u64 = SECOND;
const PERSISTENCE_INTERVAL: u64 = 10 * SECOND;

pub(crate) struct RollbackDetector {
    own: Arc<Signed<LogPosition>>,
    signed_at: Timestamp,
    announced_at: foldhash::HashMap<NodeId, Timestamp>,
    /// Positions that are newer than the ledger's copy.
    unsaved: BTreeMap<NodeId, Arc<Signed<LogPosition>>>,
    saved_at: Timestamp,
}

impl RollbackDetector {
    pub fn new(context: &mut Context) -> Self {
        let process_nonce = context.rng.random();
        let own = sign_position(context, process_nonce, context.ledger.durable_position());
        Self {
            own,
            signed_at: context.now,
            announced_at: Default::default(),
            unsaved: BTreeMap::new(),
            saved_at: context.now,
        }
    }

    /// Returns this node's position if `peer` has not received it recently.
    pub fn poll_announcement(&mut self, context: &Context, peer: NodeId) -> Option<PeerMessage> {
        if !context.poll_interval(self.announced_at.entry(peer).or_default(), ANNOUNCEMENT_INTERVAL) {
            return None;
        }
        if context.poll_interval(&mut self.signed_at, ANNOUNCEMENT_INTERVAL / 4) {
            self.own = sign_position(context, self.own.process_nonce, self.own.start_position);
        }
        Some(PeerMessage::Position { own: self.own.clone(), remembered: self.find_position(context, &peer) })
    }

    /// Keeps the position of `from`, unless the known one proves that its process started from an old disk.
    pub fn remember_position(&mut self, context: &Context, from: NodeId, position: Arc<Signed<LogPosition>>) {
        if position.member.node != from || !position.signature.path.is_empty() {
            return;
        }
        let known = self.find_position(context, &from);
        if known.as_ref().is_none_or(|known| known.process_nonce != position.process_nonce) {
            // The new process waits for an announcement.
            self.announced_at.remove(&from);
        }
        if known.is_none_or(|known| position.supersedes(&known)) {
            self.unsaved.insert(from, position);
        }
    }

    /// If the position that `from` remembers proves that this node started from an old disk, returns its incarnation.
    pub fn check_own_position(
        &self,
        context: &mut Context,
        from: NodeId,
        remembered: Option<&Signed<LogPosition>>,
    ) -> Option<u64> {
        context.peers.compared_nodes.insert(from);
        let position = remembered.filter(|position| position.member.node == context.me.node)?;
        let is_proof = (position.member > context.me
            || position.member == context.me && self.own.is_rollback_of(position))
            && context.verifier.verify(&context.me.node.key, position).is_ok()
            && fault_injection::is_enforced(fault_injection::Rule::DetectRollback);
        is_proof.then_some(position.member.incarnation)
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        if context.poll_interval(&mut self.saved_at, PERSISTENCE_INTERVAL) || context.is_stopping {
            for (node, position) in std::mem::take(&mut self.unsaved) {
                context.ledger.put_metadata(&get_metadata_key(&node), encode(&position));
            }
        }
    }

    fn find_position(&self, context: &Context, node: &NodeId) -> Option<Arc<Signed<LogPosition>>> {
        let load_saved = || decode(context.ledger.get_metadata(&get_metadata_key(node))?).ok();
        self.unsaved.get(node).cloned().or_else(load_saved)
    }
}

impl LogPosition {
    /// Returns whether this position's process started below the position that another process had reached.
    fn is_rollback_of(&self, other: &Self) -> bool {
        self.process_nonce != other.process_nonce && self.start_position < other.position
    }

    fn supersedes(&self, known: &Self) -> bool {
        self.member > known.member
            || self.member == known.member
                && self.position >= known.position
                && self != known
                && !self.is_rollback_of(known)
    }
}

fn sign_position(context: &Context, process_nonce: u64, start_position: u64) -> Arc<Signed<LogPosition>> {
    let position = LogPosition {
        member: context.me,
        process_nonce,
        start_position,
        position: context.ledger.durable_position(),
    };
    Arc::new(context.key.sign(context.verifier.pool(), position))
}

pub(crate) fn get_metadata_key(node: &NodeId) -> Vec<u8> {
    [POSITION_PREFIX, &encode(node)].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_node_cannot_replace_the_proof_of_its_rollback_by_writing_more() {
        let node = GeneratedPool::new(1, &[1; 6], PoolSettings::default()).labs[0].get_node(0);
        let create_position = |incarnation, process_nonce, start_position, position| LogPosition {
            member: Member { node, incarnation },
            process_nonce,
            start_position,
            position,
        };
        let known = create_position(0, 1, 0, 100);
        assert!(create_position(0, 1, 0, 200).supersedes(&known));
        assert!(create_position(0, 2, 100, 100).supersedes(&known));
        assert!(!create_position(0, 2, 99, 200).supersedes(&known));
        assert!(create_position(1, 2, 99, 99).supersedes(&known));
    }
}
