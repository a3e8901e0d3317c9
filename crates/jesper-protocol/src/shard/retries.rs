//! Finds out whether a request has already been applied. The version chains are the durable record of that; the
//! state here only saves reading them.

use foldhash::{HashMap, HashSet};
use jesper_store::{ReadError, StoredRecord};
use jesper_types::{
    Key, RecordCounter, RecordHeader, RequestId, ShardId, Timestamp, TrimPoint,
    fault_injection::{Rule, is_enforced},
    wire::Response,
};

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
    /// The timestamp and counter of the oldest link that was read, if this index omits its predecessors. If those
    /// are trimmed, the timestamp is that of the newest one.
    truncated_at: Option<(Timestamp, RecordCounter)>,
    /// A later trim frees links that the cursor refers to.
    trim_point: Option<TrimPoint>,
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
        let header = latest.header.clone();
        let RecordHeader { counter: latest_counter, version, trim_point, .. } = header;
        if self.0.get(&header.key).is_some_and(|cursor| cursor.trim_point != trim_point) {
            self.0.remove(&header.key);
        }
        let cursor = self.0.entry(header.key.clone()).or_insert_with(|| ChainCursor {
            versions: HashMap::default(),
            latest_counter,
            next: Some(latest.clone()),
            truncated_at: None,
            trim_point,
            is_used: true,
        });
        let read_previous = |stored: &StoredRecord| {
            stored.get_previous(&header).map(|location| context.ledger.read_record(location)).transpose()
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
            if let Some(point) = trim_point.filter(|_| header.is_first_link(&stored.header)) {
                cursor.truncated_at = Some((point.timestamp, stored.header.counter))
                    .filter(|_| is_enforced(Rule::ReportTrimmedLinks));
            } else if stored.previous.is_none() && stored.header.previous.is_some() {
                cursor.truncated_at = Some((stored.header.timestamp, stored.header.counter));
            }
            cursor.next = read_previous(stored)?;
        }
        if let Some(&version) = cursor.versions.get(&id) {
            return Ok(Some(Response::AlreadyApplied { version }));
        }
        // The client checks a conflict against the replicas' chains, and may then repeat the request.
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
    let links = stored.into_iter().flat_map(|stored| context.ledger.iterate_links(stored));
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
