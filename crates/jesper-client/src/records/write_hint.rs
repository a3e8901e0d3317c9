//! An unproved question to the lab's own writer, for callers that then write with a condition.

use jesper_types::{
    Counter, Key, KeyRange,
    wire::{Request, Response},
};

use super::{Environment, RecordClient};

impl<E: Environment> RecordClient<E> {
    /// Returns whether the node that saved this client's last write to the shard of `key` reports that `key`
    /// was never written. The answer costs no proof or signature, so it is only a hint.
    pub async fn is_probably_unwritten(&self, key: &Key) -> bool {
        let Some(route) = self.view().find_route(&self.lab(), key.as_bytes()) else { return false };
        let Some((writer, _)) = *route.last_writer.lock() else { return false };
        let request = Request::Freshness { shard: route.shard.id, range: KeyRange::point(key.as_bytes()) };
        let response = self.call_node(writer, request).await;
        matches!(response, Ok(Response::Freshness(vote)) if vote.counter == Counter::default())
    }
}
