//! A session's watermarks: per shard, the highest head that it has read or written.
//!
//! A shard without its own watermark uses its nearest ancestor's. Heads of one term come from one
//! process, so their sequences order them. A head replaces a watermark of another term only after a
//! log inclusion proof has linked the two.

use std::sync::Arc;

use foldhash::HashMap;
use jesper_types::{
    CertifiedHead, Head, Query, ShardId, Succession, Timestamp,
    fault_injection::{Rule, is_enforced},
    wire::{Content, Request, Response},
};
use parking_lot::Mutex;

use super::{
    Environment, RecordClient,
    exchange::{Event, Exchange},
    fetch::PageRequest,
    state_directory::StateDirectory,
    view::Route,
};
use crate::{Error, Result, Violation};

/// After this long without a log path from a head's signer, a replica is asked.
const SIGNER_TIMEOUT_US: u64 = 250_000;

/// A saved head. Its receipts are unused and can be missing.
pub(super) type Watermark = Arc<CertifiedHead>;

pub(super) enum Watermarks {
    Volatile(Mutex<HashMap<ShardId, Watermark>>),
    Durable(Arc<StateDirectory>),
}

/// What a newly seen head means for a watermark.
#[derive(PartialEq)]
pub(super) enum Comparison {
    Newer,
    Covered,
    /// Nothing shows yet that both lie on one log.
    Unlinked,
}

impl<E: Environment> RecordClient<E> {
    /// Removes the in-memory watermarks of this lab's shards.
    pub(crate) fn clear_own_watermarks(&self) {
        if let Watermarks::Volatile(watermarks) = &*self.watermarks {
            watermarks.lock().retain(|_, watermark| watermark.head.signer.node.lab != self.lab());
        }
    }

    /// Records that the session has seen `head`, which extends `linked`, its earlier watermark.
    /// `key` is a key of the shard that the caller may read.
    pub(super) async fn advance_watermark(
        &self,
        route: &Route,
        key: &[u8],
        head: &Watermark,
        mut linked: Option<Watermark>,
        deadline: Timestamp,
    ) -> Result<()> {
        if !is_enforced(Rule::Watermark) || linked.as_ref().is_some_and(|linked| Arc::ptr_eq(linked, head)) {
            return Ok(());
        }
        while let Some(unlinked) = self.try_advance_watermark(route, head, linked).await? {
            Box::pin(self.link_heads(route, key, [unlinked.clone(), head.clone()], deadline)).await?;
            linked = Some(unlinked);
        }
        Ok(())
    }

    /// Returns the current watermark if it must first be linked with `head`.
    async fn try_advance_watermark(
        &self,
        route: &Route,
        head: &Watermark,
        linked: Option<Watermark>,
    ) -> Result<Option<Watermark>> {
        let mut watermarks = match &*self.watermarks {
            Watermarks::Volatile(watermarks) => watermarks.lock(),
            Watermarks::Durable(directory) => {
                return directory
                    .advance_watermark(
                        &route.watermark_ids,
                        || self.get_lineage(&route.shard.id),
                        head.clone(),
                        linked,
                        self.timeout,
                    )
                    .await;
            }
        };
        let current = route.watermark_ids.iter().find_map(|id| watermarks.get(id));
        match compare_heads(current, head, linked.as_ref()) {
            Comparison::Unlinked => return Ok(current.cloned()),
            Comparison::Newer => drop(watermarks.insert(route.shard.id, head.clone())),
            Comparison::Covered => {}
        }
        Ok(None)
    }

    /// Proves that a head of the newer one's term, at or after it, extends the older one.
    async fn link_heads(
        &self,
        route: &Route,
        key: &[u8],
        mut heads: [Watermark; 2],
        mut deadline: Timestamp,
    ) -> Result<()> {
        heads.sort_by_key(|certified| certified.head.counter);
        let [mut older, mut newer] = heads;
        if older.head.counter == newer.head.counter {
            self.check_for_fork(route, [&older.head, &newer.head]).await?;
            return Err(Violation::DivergentHead { sequence: older.head.counter.sequence }.into());
        }
        if self.link_heads_at_signer(route, &older.head, &newer.head, SIGNER_TIMEOUT_US, deadline).await {
            return Ok(());
        }
        let query = Query::point(key);
        loop {
            let route = self.find_route(route.shard.descriptor.owner, key).await?;
            let (min_counter, watermark) = (newer.head.counter, Some(&older.head));
            let request = PageRequest {
                query: &query,
                content: Content::Headers,
                needs_quorum: false,
                ignores_fork: false,
                min_counter,
                watermark,
            };
            let result = self.fetch_page(&route, request, &mut deadline).await;
            // Only the signer answers a user without `read`, however long that takes.
            if matches!(result, Err(Error::PermissionDenied(_)))
                && self.link_heads_at_signer(&route, &older.head, &newer.head, u64::MAX, deadline).await
            {
                return Ok(());
            }
            match result? {
                Some(page) if page.head.head.counter.term == min_counter.term => return Ok(()),
                // A third term has started, so its head must extend `newer` too.
                Some(page) => older = std::mem::replace(&mut newer, page.head),
                None => {}
            }
        }
    }

    /// Returns whether the signer of `newer` is a node of this lab and proves that it extends `older`. After a write,
    /// that node is connected and usually near, while a replica can be four wide-area round trips away.
    async fn link_heads_at_signer(
        &self,
        route: &Route,
        older: &Head,
        newer: &Head,
        timeout_us: u64,
        deadline: Timestamp,
    ) -> bool {
        if newer.signer.node.lab != self.lab() {
            return false;
        }
        let (shard, sequence, later_sequence) =
            (route.shard.id, older.counter.sequence, newer.counter.sequence);
        let mut exchange = Exchange::new(self, route, &route.shard.descriptor.range.start, deadline);
        exchange.send_request(newer.signer.node, Request::LogPath { shard, sequence, later_sequence }, ());
        let event = exchange.wait_for_event(exchange.now.saturating_add(timeout_us)).await;
        matches!(event, Event::Reply(_, Ok(Response::LogPath(path))) if newer.verify_ancestor(older, &path).is_ok())
    }
}

impl Watermarks {
    pub fn get_watermark(&self, route: &Route) -> Result<Option<Watermark>> {
        match self {
            Self::Volatile(watermarks) => {
                let watermarks = watermarks.lock();
                Ok(route.watermark_ids.iter().find_map(|id| watermarks.get(id)).cloned())
            }
            Self::Durable(directory) => directory.load_watermark(&route.watermark_ids),
        }
    }

    /// Returns the seal of the route's shard if another process of this session has stored it.
    pub fn load_succession(&self, route: &Route) -> Result<Option<Arc<Succession>>> {
        match self {
            Self::Volatile(_) => Ok(None),
            Self::Durable(directory) => directory.load_succession(&route.shard.id),
        }
    }
}

impl Default for Watermarks {
    fn default() -> Self {
        Self::Volatile(Mutex::default())
    }
}

/// Compares `head` with the `current` watermark. `linked` is known to lie on one log with `head`.
pub(super) fn compare_heads(
    current: Option<&Watermark>,
    head: &Watermark,
    linked: Option<&Watermark>,
) -> Comparison {
    let Some(current) = current else { return Comparison::Newer };
    let (current, head): (&Head, &Head) = (&current.head, &head.head);
    let covers_current = |linked: &Watermark| {
        linked.head.counter.term == current.counter.term && linked.head.counter >= current.counter
    };
    if current.counter == head.counter {
        if current == head { Comparison::Covered } else { Comparison::Unlinked }
    } else if current.counter.term != head.counter.term && !linked.is_some_and(covers_current) {
        Comparison::Unlinked
    } else if current.counter < head.counter {
        Comparison::Newer
    } else {
        Comparison::Covered
    }
}
