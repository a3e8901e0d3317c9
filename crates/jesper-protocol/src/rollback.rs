//! Detects an old disk. A node signs its durable log position; peers keep the highest one and
//! return it to any other process of that node. The signature stops a liar from faking a rollback.

use std::{collections::BTreeMap, sync::Arc};

use jesper_types::*;
use rand::Rng;

use crate::{
    SECOND,
    context::Context,
    message::{LogPosition, PeerMessage},
};

const POSITION_PREFIX: &[u8] = b"position/";
/// Without a limit, two processes with one node key would supersede each other's incarnations forever.
const MAX_NEW_INCARNATIONS: u64 = 4;
const ANNOUNCEMENT_INTERVAL: u64 = SECOND;
const PERSISTENCE_INTERVAL: u64 = 10 * SECOND;

pub(crate) struct RollbackDetector {
    start_position: u64,
    new_incarnation_count: u64,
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
        let own = sign_position(context, process_nonce);
        Self {
            start_position: own.position,
            new_incarnation_count: 0,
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
            self.own = sign_position(context, self.own.process_nonce);
        }
        Some(PeerMessage::Position(self.own.clone()))
    }

    /// Returns whether `position` proves that this node started from an old disk.
    pub fn handle_position(
        &mut self,
        context: &mut Context,
        from: NodeId,
        position: Arc<Signed<LogPosition>>,
    ) -> bool {
        if position.member.node != from {
            return position.member == context.me
                && position.process_nonce != self.own.process_nonce
                && position.position > self.start_position
                && context.verifier.verify(&context.me.node.key, &position).is_ok();
        }
        if position.signature.path.is_empty() {
            let load_saved = || decode(context.ledger.get_metadata(&get_metadata_key(&from))?).ok();
            let get_rank = |entry: &LogPosition| (entry.member.incarnation, entry.position);
            match self.unsaved.get(&from).cloned().or_else(load_saved) {
                Some(known) if get_rank(&known) > get_rank(&position) => {
                    context.send(from, PeerMessage::Position(known))
                }
                Some(known) if known == position => {}
                _ => drop(self.unsaved.insert(from, position)),
            }
        }
        false
    }

    /// Returns whether this process may take another incarnation.
    pub fn admit_new_incarnation(&mut self) -> bool {
        self.new_incarnation_count += 1;
        self.new_incarnation_count <= MAX_NEW_INCARNATIONS
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        if context.poll_interval(&mut self.saved_at, PERSISTENCE_INTERVAL) || context.is_stopping {
            for (node, position) in std::mem::take(&mut self.unsaved) {
                context.ledger.put_metadata(&get_metadata_key(&node), encode(&position));
            }
        }
    }
}

fn sign_position(context: &Context, process_nonce: u64) -> Arc<Signed<LogPosition>> {
    let position =
        LogPosition { member: context.me, process_nonce, position: context.ledger.durable_position() };
    Arc::new(context.key.sign(context.verifier.pool(), position))
}

fn get_metadata_key(node: &NodeId) -> Vec<u8> {
    [POSITION_PREFIX, &encode(node)].concat()
}
