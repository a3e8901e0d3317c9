//! The behaviour of the [test level](NextLevelValue), which follows the steps in `CONTRIBUTING.md`.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::ShardId;
use jesper_types::test_hooks::NextLevelValue;

use crate::{context::Context, message::PeerMessage, shard::LocalShard};

/// The message is optional, so it needs no activation. A peer of an earlier level does not get it, or drops it.
pub(super) fn send_next_level_messages(context: &mut Context, shards: &BTreeMap<ShardId, LocalShard>) {
    let Some(value) = NextLevelValue::new() else { return };
    for node in BTreeSet::from_iter(shards.values().flat_map(|local| local.list_peers(context))) {
        context.send_message(node, PeerMessage::NextLevel(value));
    }
}

pub(super) fn handle_next_level_message(context: &mut Context, value: NextLevelValue) {
    if context.membership.get_active_level() >= NextLevelValue::LEVEL {
        context.ledger.log_next_level_event(value);
    }
}
