//! Finds out whether a request has already been applied. The version chains are the durable record of that; the
//! state here only saves reading them.

use foldhash::{HashMap, HashSet};
use jesper_store::{ReadError, StoredRecord};
use jesper_types::{Key, RequestId, Timestamp};

use crate::{SECOND, context::Context};

const RECENT_REQUEST_INTERVAL: u64 = 5 * SECOND;

/// The ids that a writer applied recently. They save a walk of the version chain for new requests.
pub(super) struct RecentRequests {
    /// The current and the previous interval's ids.
    generations: [HashSet<RequestId>; 2],
    /// Every applied request that is not in `generations` was created at or before this time.
    horizon: Timestamp,
    rotated_at: Timestamp,
}

/// The chain links that were read for one commit. A backlog of writes to one key reads each link once.
#[derive(Default)]
pub(super) struct ChainSearch(HashMap<Key, ChainCursor>);

struct ChainCursor {
    versions: HashMap<RequestId, u64>,
    next: Option<StoredRecord>,
}

impl RecentRequests {
    pub fn new(horizon: Timestamp) -> Self {
        Self { generations: Default::default(), horizon, rotated_at: 0 }
    }

    pub fn handle_tick(&mut self, context: &Context) {
        if context.poll_interval(&mut self.rotated_at, RECENT_REQUEST_INTERVAL) {
            let expired = std::mem::take(&mut self.generations[1]);
            self.horizon = expired.iter().map(|id| id.created_at).fold(self.horizon, u64::max);
            self.generations.swap(0, 1);
        }
    }

    pub fn insert(&mut self, id: RequestId) {
        self.generations[0].insert(id);
    }

    pub fn may_contain(&self, id: &RequestId) -> bool {
        id.created_at <= self.horizon || self.generations.iter().any(|generation| generation.contains(id))
    }
}

impl ChainSearch {
    /// Returns the version that request `id` wrote in the chain that starts at `latest`. A link's timestamp is at
    /// least the creation time of every request up to it, which bounds the walk whatever the clocks say.
    pub fn find_request(
        &mut self,
        context: &Context,
        latest: Option<StoredRecord>,
        id: RequestId,
    ) -> Result<Option<u64>, ReadError> {
        let Some(latest) = latest else { return Ok(None) };
        let entry = self.0.entry(latest.header.key.clone());
        let cursor = entry.or_insert(ChainCursor { versions: HashMap::default(), next: Some(latest) });
        while let Some(stored) =
            cursor.next.as_ref().filter(|stored| stored.header.timestamp >= id.created_at)
        {
            cursor.versions.entry(stored.header.request_id).or_insert(stored.header.version);
            cursor.next = stored.previous.map(|location| context.ledger.read_record(location)).transpose()?;
        }
        Ok(cursor.versions.get(&id).copied())
    }
}
