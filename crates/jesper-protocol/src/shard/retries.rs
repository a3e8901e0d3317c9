//! Finds out whether a request has already been applied. The version chains are the durable record of that; the
//! state here only saves reading them.

use foldhash::{HashMap, HashSet};
use jesper_store::{ReadError, StoredRecord};
use jesper_types::{Key, RecordCounter, RecordHeader, RequestId, ShardId, Timestamp, wire::Response};

use crate::{SECOND, context::Context};

const RECENT_REQUEST_INTERVAL: u64 = 5 * SECOND;
const MAX_CURSOR_LINKS: usize = 1 << 20;

/// The ids that a writer applied recently. They save a walk of the version chain for new requests.
pub(super) struct RecentRequests {
    /// The current and the previous interval's ids.
    generations: [HashSet<RequestId>; 2],
    /// Every applied request that is not in `generations` was created at or before this time.
    horizon: Timestamp,
    rotated_at: Timestamp,
    pub chain_search: ChainSearch,
}

/// The request ids in the version chains that were read recently. A backlog of writes to one key reads each link once.
#[derive(Default)]
pub(super) struct ChainSearch(HashMap<Key, ChainCursor>);

struct ChainCursor {
    /// The versions that the links from `latest_counter` back to, but not including, `next` wrote.
    versions: HashMap<RequestId, u64>,
    latest_counter: RecordCounter,
    next: Option<StoredRecord>,
    /// The timestamp and counter of the oldest link that was read, if this index omits its predecessors.
    truncated_at: Option<(Timestamp, RecordCounter)>,
    is_used: bool,
}

impl RecentRequests {
    pub fn new(horizon: Timestamp) -> Self {
        Self { generations: Default::default(), horizon, rotated_at: 0, chain_search: ChainSearch::default() }
    }

    pub fn handle_tick(&mut self, context: &Context) {
        if context.poll_interval(&mut self.rotated_at, RECENT_REQUEST_INTERVAL) {
            let expired = std::mem::take(&mut self.generations[1]);
            self.horizon = expired.iter().map(|id| id.created_at).fold(self.horizon, u64::max);
            self.generations.swap(0, 1);
            self.chain_search.0.retain(|_, cursor| {
                std::mem::take(&mut cursor.is_used) && cursor.versions.len() < MAX_CURSOR_LINKS
            });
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
    /// Returns `None` if request `id` is not in the chain that starts at `latest`. A link's timestamp is at least
    /// the creation time of every request up to it, which bounds the walk whatever the clocks say.
    pub fn answer_retry(
        &mut self,
        context: &Context,
        latest: StoredRecord,
        id: RequestId,
        searched_counter: Option<RecordCounter>,
    ) -> Result<Option<Response>, ReadError> {
        let (latest_counter, version) = (latest.header.counter, latest.header.version);
        let cursor = self.0.entry(latest.header.key.clone()).or_insert_with(|| ChainCursor {
            versions: HashMap::default(),
            latest_counter,
            next: Some(latest.clone()),
            truncated_at: None,
            is_used: true,
        });
        let read_previous = |stored: &StoredRecord| {
            stored.previous.map(|location| context.ledger.read_record(location)).transpose()
        };
        let mut link = Some(latest);
        while let Some(stored) = link.filter(|stored| stored.header.counter > cursor.latest_counter) {
            cursor.versions.insert(stored.header.request_id, stored.header.version);
            link = read_previous(&stored)?;
        }
        (cursor.latest_counter, cursor.is_used) = (latest_counter, true);
        while let Some(stored) =
            cursor.next.as_ref().filter(|stored| stored.header.timestamp >= id.created_at)
        {
            cursor.versions.entry(stored.header.request_id).or_insert(stored.header.version);
            if stored.previous.is_none() && stored.header.previous.is_some() {
                cursor.truncated_at = Some((stored.header.timestamp, stored.header.counter));
            }
            cursor.next = read_previous(stored)?;
        }
        if let Some(&version) = cursor.versions.get(&id) {
            return Ok(Some(Response::AlreadyApplied { version }));
        }
        // The client checks a conflict against the replicas' complete chains, and then repeats the request.
        let may_be_omitted = cursor.truncated_at.is_some_and(|(timestamp, counter)| {
            timestamp >= id.created_at && Some(counter) > searched_counter
        });
        Ok(may_be_omitted.then_some(Response::Conflict { version }))
    }
}

/// As [`ChainSearch::answer_retry`], if a link is unreadable. The conflict makes the client search the replicas' chains,
/// after which only the links above its `searched_counter` are needed.
pub(super) fn answer_retry_after_read_error(
    context: &Context,
    shard_id: &ShardId,
    latest: &RecordHeader,
    id: RequestId,
    searched_counter: Option<RecordCounter>,
) -> Option<Response> {
    let conflict = Some(Response::Conflict { version: latest.version });
    let Some(searched_counter) = searched_counter else { return conflict };
    let stored = context.ledger.find_record(shard_id, &latest.key).ok().flatten();
    let links = std::iter::successors(stored, |link| context.ledger.read_record(link.previous?).ok());
    for header in std::iter::once(latest.clone()).chain(links.skip(1).map(|link| link.header)) {
        if header.request_id == id {
            return Some(Response::AlreadyApplied { version: header.version });
        }
        if header.counter <= searched_counter || header.timestamp < id.created_at {
            return None;
        }
    }
    conflict
}
