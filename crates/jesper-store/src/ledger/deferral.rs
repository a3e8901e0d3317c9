//! Deferred reads: between `begin_deferral` and `end_deferral`, a read that needs the disk fails with
//! [`StoreError::Deferred`]. The driver executes it on another thread, and the caller retries once its ticket is ready.
//!
//! Work that cannot be retried prefetches its records first.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use jesper_types::{RecordHeader, ShardId};

use super::read_queue::ReadQueue;
use super::{Ledger, ReadAccount, RecordLocation};
use crate::StoreError;
use crate::log::{DiskRead, EntryKind, FinishedRead};

/// A prefetch yields after this many cached links.
const MAX_PREFETCH_LINKS: usize = 64;

/// Stands for the reads of one deferral. Dropping its last clone cancels those that have not started.
#[derive(Clone)]
pub struct ReadTicket(Arc<Option<ShardId>>);

/// What a prefetch does after a link.
#[derive(Clone, Copy)]
pub enum PrefetchStep {
    ReadPredecessor,
    ReadValue,
    Stop,
}

type LinkVisitor = Box<dyn FnMut(&RecordHeader) -> PrefetchStep + Send>;

#[derive(Default)]
pub(super) struct DeferredReads {
    pub queue: ReadQueue<(DiskRead, Waiter)>,
    pub started_count: u64,
    in_flight: BTreeMap<u64, (ReadAccount, Waiter)>,
    /// The prefetches of the current deferral, with the index of the miss after which each one continues.
    visitors: Vec<(usize, LinkVisitor)>,
}

pub(super) struct Waiter {
    ticket: Weak<Option<ShardId>>,
    visitors: Vec<LinkVisitor>,
}

impl ReadTicket {
    /// Returns whether `ticket` has unfinished reads.
    pub fn is_pending(ticket: &Option<Self>) -> bool {
        ticket.as_ref().is_some_and(|ticket| Arc::weak_count(&ticket.0) > 0)
    }
}

impl Ledger {
    /// Returns whether a read has missed the page cache in about the last 10 s.
    pub fn is_cache_cold(&self) -> bool {
        self.log.misses.is_cold()
    }

    pub fn begin_deferral(&mut self) {
        self.log.misses.is_deferring = true;
    }

    /// Queues the reads that missed the page cache, if there were any. Every result since [`Self::begin_deferral`] may
    /// then be incomplete. [`Self::finish_disk_read`] returns `waiting_shard` when the ticket becomes ready.
    pub fn end_deferral(
        &mut self,
        account: ReadAccount,
        waiting_shard: Option<ShardId>,
    ) -> Option<ReadTicket> {
        self.log.misses.is_deferring = false;
        (!self.log.misses.reads.get_mut().is_empty()).then(|| {
            let ticket = Arc::new(waiting_shard);
            self.queue_misses(account, &ticket);
            ReadTicket(ticket)
        })
    }

    /// Ends the deferral and drops its reads. Returns whether it had any.
    pub fn cancel_deferral(&mut self) -> bool {
        self.log.misses.is_deferring = false;
        self.deferred_reads.visitors.clear();
        !self.log.misses.reads.take().is_empty()
    }

    /// Returns the number of reads of `account` that have not started.
    pub fn count_queued_reads(&self, account: ReadAccount) -> usize {
        self.deferred_reads.queue.count_reads(account)
    }

    /// As [`Self::prefetch_chain`], from the latest record of `key` if the shard is held and has one.
    pub fn prefetch_key(
        &mut self,
        shard_id: &ShardId,
        key: &[u8],
        visit_link: impl FnMut(&RecordHeader) -> PrefetchStep + Send + 'static,
    ) {
        if let Some(leaf) =
            self.get_shard(shard_id).and_then(|shard| self.forest.get(shard.get_last_root(), key))
        {
            self.prefetch_chain(leaf.location, visit_link);
        }
    }

    /// Makes the current deferral load the chain from `location` into the page cache, as far as `visit_link` asks.
    /// The chain may be freed meanwhile, so an invalid entry only ends the prefetch.
    pub fn prefetch_chain(
        &mut self,
        location: RecordLocation,
        visit_link: impl FnMut(&RecordHeader) -> PrefetchStep + Send + 'static,
    ) {
        self.continue_prefetch(location, Box::new(visit_link));
    }

    /// Returns the next read to execute, unless enough are in flight.
    pub fn take_disk_read(&mut self) -> Option<DiskRead> {
        let deferred = &mut self.deferred_reads;
        deferred.queue.is_log_writing = self.log.is_append_in_flight();
        let (account, (mut read, waiter)) =
            deferred.queue.start_read(|(_, waiter)| waiter.ticket.strong_count() > 0)?;
        deferred.started_count += 1;
        read.id = deferred.started_count;
        deferred.in_flight.insert(read.id, (account, waiter));
        Some(read)
    }

    /// Completes a read that took `latency`. Returns the shard that can now continue, if there is one.
    pub fn finish_disk_read(&mut self, read: FinishedRead, latency: Duration) -> Option<ShardId> {
        let (account, Waiter { ticket, visitors }) = self.deferred_reads.in_flight.remove(&read.id)?;
        self.deferred_reads.queue.finish_read(account, read.has_used_disk.then_some(latency));
        if read.has_used_disk {
            self.log.misses.record_load(read.position);
        }
        let upgraded = ticket.upgrade()?;
        drop(ticket);
        self.begin_deferral();
        visitors.into_iter().for_each(|visitor| self.continue_prefetch(read.position, visitor));
        self.log.misses.is_deferring = false;
        self.queue_misses(account, &upgraded);
        upgraded.filter(|_| Arc::weak_count(&upgraded) == 0)
    }

    fn queue_misses(&mut self, account: ReadAccount, ticket: &Arc<Option<ShardId>>) {
        let DeferredReads { queue, visitors, .. } = &mut self.deferred_reads;
        queue.remove_newest_reads(account, |(_, waiter)| waiter.ticket.strong_count() == 0);
        let mut visitors = visitors.drain(..).peekable();
        for (index, read) in self.log.misses.reads.take().into_iter().enumerate() {
            let own =
                std::iter::from_fn(|| Some(visitors.next_if(|(miss_index, _)| *miss_index == index)?.1));
            queue.push_read(
                account,
                (read, Waiter { ticket: Arc::downgrade(ticket), visitors: own.collect() }),
            );
        }
    }

    fn continue_prefetch(&mut self, mut location: RecordLocation, mut visit_link: LinkVisitor) {
        for link_count in 1.. {
            let link = match self.read_record_entry(location) {
                Ok(link) => link,
                Err(StoreError::Deferred { .. }) => break,
                Err(_) => return,
            };
            match (visit_link(&link.header), link.previous, link.value_location) {
                (PrefetchStep::ReadPredecessor, Some(previous), _) => location = previous,
                (PrefetchStep::ReadValue, _, Some(value_location)) => {
                    let value_size = link.header.value_size as usize;
                    self.work_meter.add_read(value_size);
                    return drop(self.log.read_entry(value_location, EntryKind::Value, value_size));
                }
                _ => return,
            }
            if link_count == MAX_PREFETCH_LINKS {
                self.log.misses.reads.get_mut().push(DiskRead::new_yield(location));
                break;
            }
        }
        self.deferred_reads.visitors.push((self.log.misses.reads.get_mut().len() - 1, visit_link));
    }
}
