//! The effects that the state machines have produced and the core has not yet handed on.

mod deferred_commits;

use std::collections::VecDeque;

use jesper_types::{Counter, Hash, NodeId, Promise, ShardId, wire::Response};

use self::deferred_commits::DeferredCommits;
use crate::message::PeerMessage;

/// An effect that the driver performs.
#[derive(Debug)]
pub enum Output {
    Send(NodeId, PeerMessage),
    Reply(u64, Response),
}

/// A statement that may be signed only after the ledger entries before it are durable.
pub(crate) enum Statement {
    Receipt { shard: ShardId, counter: Counter, head_hash: Hash },
    Promise(Box<Promise>),
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub outputs: VecDeque<Output>,
    pub deferred: DeferredCommits,
    /// Statements with the ledger position that each one waits for.
    pub statements: VecDeque<(u64, Statement)>,
}
