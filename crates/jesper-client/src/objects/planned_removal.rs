//! Binds a removal to the history from which it was planned.
//!
//! After a possible loss, a version number can name another record, and a removed version can be retained again. Each
//! write names its shard, and that determines the losses before it. A removal therefore goes only to a shard with the
//! losses of the shard that served its plan, however long its process or its packets are delayed.

use jesper_types::{Hash, Key, Operation, Shard, ShardId, Timestamp};
use tokio::sync::Mutex;

use super::{Client, Saved};
use crate::{Environment, Error, WriteOptions};

/// A removal of chunks asks the shard of their key for possible losses at this interval.
const LOSS_CHECK_INTERVAL_US: u64 = 2_000_000;

/// The history of one key, on which a removal depends.
pub(crate) struct PlannedRemoval<'a> {
    client: &'a Client,
    key: &'a Key,
    /// The last possible loss before that history was read.
    planned_loss: Option<Hash>,
    /// The time of the last check by a quorum of the key's shard.
    checked_at: Mutex<Option<Timestamp>>,
}

impl<'a> PlannedRemoval<'a> {
    /// Shard `source_shard` has served the first page of the history of `key`.
    pub fn new(client: &'a Client, key: &'a Key, source_shard: &ShardId) -> Self {
        Self {
            client,
            key,
            planned_loss: client.records.find_last_loss(source_shard),
            checked_at: Mutex::default(),
        }
    }

    /// Saves the expiry or trim `operation` of the key. Returns `None` after a later possible loss.
    pub async fn amend_key(&self, operation: Operation) -> Result<Option<Saved>, Error> {
        let has_planned_loss =
            |shard: &Shard| self.client.records.find_last_loss(&shard.id) == self.planned_loss;
        self.write_record(self.key, operation, has_planned_loss).await
    }

    /// Purges one of the key's chunks. Returns `None` after a later possible loss of the key's shard. If the chunk is in
    /// another shard, that cannot stop a write in flight.
    pub async fn purge_chunk(&self, chunk_key: &Key) -> Result<Option<Saved>, Error> {
        let records = &self.client.records;
        let mut checked_at = self.checked_at.lock().await;
        if checked_at.is_none_or(|time| records.environment().get_time() >= time + LOSS_CHECK_INTERVAL_US) {
            Box::pin(records.confirm_current_shard(self.key)).await?;
            *checked_at = Some(records.environment().get_time());
        }
        drop(checked_at);
        self.write_record(chunk_key, Operation::Purge, |_| !self.is_outdated()).await
    }

    /// Returns whether this client knows a possible loss of the key's shard that follows the plan.
    pub fn is_outdated(&self) -> bool {
        self.client.records.find_known_loss(self.key) != self.planned_loss
    }

    async fn write_record(
        &self,
        key: &Key,
        operation: Operation,
        is_permitted: impl Fn(&Shard) -> bool,
    ) -> Result<Option<Saved>, Error> {
        let records = self.client.select_session(key);
        let mut write = records.prepare_write(key.clone(), operation, WriteOptions::default())?;
        records.continue_write(&mut write, is_permitted).await
    }
}
