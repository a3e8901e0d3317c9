//! Learns all new seals of an owner once a few of its shards have redirected this client. A replica group's shards are
//! sealed together, and each would otherwise cost a round trip and four refusals.
//!
//! No operation waits for a refresh. Later operations collect the response, and each verifies a few of its seals.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::FutureExt;
use jesper_types::{
    LabId, Shard, ShardId, Succession, Timestamp,
    wire::{MAX_ROUTE_SUCCESSIONS, Request, Response},
};
use parking_lot::Mutex;

use super::{Environment, RecordClient};

/// A short-lived process, or a tally, uses too few of an owner's shards to gain from a refresh.
const MIN_REDIRECTING_SHARDS: usize = 3;
const REDIRECT_LIFETIME_US: u64 = 10_000_000;
const MIN_REFRESH_INTERVAL_US: u64 = 500_000;
const RESPONSE_TIMEOUT_US: u64 = 5_000_000;
/// About 2 ms of signature checks.
const SUCCESSIONS_PER_OPERATION: usize = 16;

pub(super) struct RouteRefresh<E: Environment> {
    /// Whether `state` has requests or successions.
    is_active: AtomicBool,
    state: Mutex<State<E>>,
}

struct State<E: Environment> {
    owners: BTreeMap<LabId, OwnerState>,
    /// Each with its deadline.
    replies: Vec<(E::Reply, Timestamp)>,
    /// The rest of each response, parents first.
    unverified: VecDeque<std::vec::IntoIter<Arc<Succession>>>,
}

#[derive(Default)]
struct OwnerState {
    /// The recent ones since the last refresh.
    redirects: Vec<(ShardId, Timestamp)>,
    next_refresh_at: Timestamp,
}

impl<E: Environment> RouteRefresh<E> {
    pub fn new() -> Self {
        let (owners, replies, unverified) = Default::default();
        Self { is_active: AtomicBool::new(false), state: Mutex::new(State { owners, replies, unverified }) }
    }
}

impl<E: Environment> RecordClient<E> {
    /// Records that an operation has found `shard` sealed, and starts a refresh if one is due.
    pub(super) fn record_redirect(&self, shard: &Shard, now: Timestamp) {
        let (refresh, owner) = (&self.shared.route_refresh, shard.descriptor.owner);
        // While the lock is taken, a refresh is usually under way.
        let Some(mut state) = refresh.state.try_lock().filter(|state| state.unverified.is_empty()) else {
            return;
        };
        let OwnerState { redirects, next_refresh_at } = state.owners.entry(owner).or_default();
        redirects.retain(|&(id, time)| id != shard.id && now < time + REDIRECT_LIFETIME_US);
        redirects.truncate(MIN_REDIRECTING_SHARDS - 1);
        redirects.insert(0, (shard.id, now));
        if redirects.len() < MIN_REDIRECTING_SHARDS || now < *next_refresh_at {
            return;
        }
        (*redirects, *next_refresh_at) = (Vec::new(), now + MIN_REFRESH_INTERVAL_US);
        let membership = self.get_membership();
        for node in self.select_random_nodes(membership.list_directory_nodes(&owner), 1) {
            let request = Request::NewRoutes(self.list_neighbour_ids(shard));
            let reply = self.environment().send_request(&membership, node, request);
            state.replies.push((reply, now + RESPONSE_TIMEOUT_US));
            refresh.is_active.store(true, Relaxed);
        }
    }

    /// Does one operation's share of the refreshes in progress.
    pub(super) fn advance_route_refresh(&self) {
        let refresh = &self.shared.route_refresh;
        let Some(mut state) = refresh.is_active.load(Relaxed).then(|| refresh.state.try_lock()).flatten()
        else {
            return;
        };
        let (State { replies, unverified, .. }, now) = (&mut *state, self.environment().get_time());
        replies.retain_mut(|(reply, deadline)| {
            let Some(result) = reply.now_or_never() else { return now < *deadline };
            if let Ok(Response::Routes(mut successions)) = result {
                successions.truncate(MAX_ROUTE_SUCCESSIONS);
                unverified.push_back(successions.into_iter());
            }
            false
        });
        if let Some(successions) = unverified.front_mut() {
            let part = Vec::from_iter(successions.take(SUCCESSIONS_PER_OPERATION));
            // A seal that needs a later membership is left to a redirect.
            if self.view().add_successions(&part).is_err() || successions.len() == 0 {
                unverified.pop_front();
            }
        }
        refresh.is_active.store(!replies.is_empty() || !unverified.is_empty(), Relaxed);
    }

    /// Returns the newest known shards of the owner of `shard`, or as many around its keys as a request holds.
    fn list_neighbour_ids(&self, shard: &Shard) -> Vec<ShardId> {
        let (owner, start) = (&shard.descriptor.owner, &shard.descriptor.range.start);
        let (ids, successor) = self.view().read_directory(|registry| {
            (Vec::from_iter(registry.list_shard_ids(owner)), registry.find_shard_id(owner, start))
        });
        let index = ids.iter().position(|&id| Some(id) == successor).unwrap_or(0);
        let end = ids.len().min(MAX_ROUTE_SUCCESSIONS.max(index + MAX_ROUTE_SUCCESSIONS / 2));
        ids[end.saturating_sub(MAX_ROUTE_SUCCESSIONS)..end].to_vec()
    }
}
