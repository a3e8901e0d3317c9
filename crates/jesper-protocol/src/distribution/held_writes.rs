//! A writer's large writes, from their arrival to their replies, and the credit that it grants for further ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use jesper_types::{
    Commit, CommitBody, NodeId, Operation, Principal, QUORUM_SIZE, ShardId, Timestamp,
    wire::{Refusal, UploadStatus, WriteRequest},
};

use super::{
    ReplicaMask, Replicas, ValueReference, build_mask,
    piece_sender::{Destination, FinishedPiece, PieceSender},
    window::MAX_DIRECT_BYTES,
};
use crate::{SECOND, timer::has_elapsed};

/// All uploaders together get this credit plus [`CREDIT_WINDOWS`] windows, up to [`MAX_TOTAL_CREDIT_BYTES`].
const BASE_CREDIT_BYTES: usize = 12 << 20;
const CREDIT_WINDOWS: usize = 3;
/// It fits in one connection's queue of requests.
const MAX_TOTAL_CREDIT_BYTES: usize = 96 << 20;
/// An uploader may send one value beyond its credit. Above this total, such a value is refused.
const MAX_HELD_BYTES: usize = 120 << 20;
const MAX_UPLOADER_COUNT: usize = 4096;
const UPLOADER_TIMEOUT: u64 = SECOND;
/// The large values in one shard's queue and pipeline. They leave room in the pipeline for small writes.
const MAX_RELEASED_BYTES: usize = (4 << 20) + (256 << 10);
/// Replaces that limit for a value whose replicas have ample space.
const MAX_AMPLE_RELEASED_BYTES: usize = 40 << 20;

pub(crate) struct HeldWrites {
    pub sender: PieceSender,
    /// By token, which is their order of arrival.
    writes: BTreeMap<u64, HeldWrite>,
    held_bytes: usize,
    /// The writes without a piece so far, by token and by size. The oldest and the smallest take turns.
    waiting: BTreeSet<u64>,
    waiting_by_size: BTreeSet<(usize, u64)>,
    is_smallest_next: bool,
    /// The write that is being cut into pieces, and the rest of its value.
    current: Option<(u64, Bytes)>,
    first_ids: BTreeSet<u64>,
    /// The distributed writes that wait for room in their shards.
    ready: BTreeMap<ShardId, VecDeque<u64>>,
    released_bytes: BTreeMap<ShardId, usize>,
    /// The tokens of the released writes, by the address of their values.
    released_tokens: foldhash::HashMap<usize, u64>,
    /// Set from a reply until the next [`Self::advance_writes`], which must not wait for other input.
    has_room_for_ready_write: bool,
    reply_count: u64,
    uploaders: BTreeMap<u64, Timestamp>,
}

struct HeldWrite {
    /// `None` once the write is released to its shard.
    request: Option<(Principal, WriteRequest)>,
    shard: ShardId,
    replicas: Replicas,
    /// It arrived nearly alone, so its latency matters more than the number of copies.
    is_urgent: bool,
    value: Bytes,
    first_id: Option<u64>,
    open_piece_count: usize,
    /// The replicas that hold all finished pieces.
    holders: ReplicaMask,
    has_ample_space: bool,
}

/// A write that must now enter its shard, with its token.
pub(crate) type ReleasedWrite = (u64, Principal, WriteRequest);

impl HeldWrites {
    /// `first_id` must differ between the processes of one node.
    pub fn new(me: NodeId, first_id: u64) -> Self {
        let (writes, held_bytes, waiting, waiting_by_size, is_smallest_next, current) = Default::default();
        let (first_ids, ready, released_bytes, released_tokens, reply_count, uploaders) = Default::default();
        Self {
            sender: PieceSender::new(me, first_id),
            writes,
            held_bytes,
            waiting,
            waiting_by_size,
            is_smallest_next,
            current,
            first_ids,
            ready,
            released_bytes,
            released_tokens,
            has_room_for_ready_write: false,
            reply_count,
            uploaders,
        }
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// Returns when [`Self::advance_writes`] has work without any further input.
    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let send_time = self.sender.window.get_send_time().filter(|_| self.sender.has_backlog);
        if self.has_room_for_ready_write { Some(now) } else { send_time }
    }

    pub fn contains_token(&self, token: u64) -> bool {
        self.writes.contains_key(&token)
    }

    pub fn has_ample_space(&self, token: u64) -> bool {
        self.writes.get(&token).is_some_and(|write| write.has_ample_space)
    }

    /// Keeps `request`, which puts `value`. Returns it instead if its commit is to carry the value.
    pub fn hold_write(
        &mut self,
        now: Timestamp,
        (token, principal, request): ReleasedWrite,
        value: Bytes,
        replicas: Replicas,
    ) -> Result<Option<WriteRequest>, Refusal> {
        let (shard, byte_count) = (request.shard, value.len());
        if self.held_bytes + byte_count > MAX_HELD_BYTES {
            return Err(Refusal::Overloaded { retry_after_ms: 100 });
        }
        self.sender.window.record_use(now);
        self.held_bytes += byte_count;
        let request = Some((principal, request));
        let write = HeldWrite {
            request,
            shard,
            replicas,
            is_urgent: self.held_bytes <= MAX_DIRECT_BYTES,
            value,
            first_id: None,
            open_piece_count: 0,
            holders: 0,
            has_ample_space: false,
        };
        self.writes.insert(token, write);
        if self.held_bytes <= self.sender.window.get_direct_limit() {
            return Ok(self.release_write(token).map(|(.., request)| request));
        }
        self.waiting.insert(token);
        self.waiting_by_size.insert((byte_count, token));
        Ok(None)
    }

    /// Sends the pieces that fit in the window, and returns the writes that are distributed and fit in their shards.
    pub fn advance_writes(
        &mut self,
        now: Timestamp,
        is_down: impl Fn(&NodeId) -> bool,
    ) -> Vec<ReleasedWrite> {
        while self.sender.window.get_send_time().is_some_and(|time| time <= now)
            && let Some((token, mut rest)) = self.current.take().or_else(|| self.start_next_write())
        {
            let bytes = rest.split_to(self.sender.window.select_piece_size(rest.len()));
            self.current = (!rest.is_empty()).then_some((token, rest));
            let oldest_ids = self.first_ids.first().copied().into_iter().chain(self.sender.get_oldest_id());
            let oldest_id = oldest_ids.fold(self.sender.next_id, u64::min);
            let write = self.writes.get_mut(&token).expect("a released write is not current");
            write.open_piece_count += 1;
            let destination =
                Destination { shard: write.shard, replicas: write.replicas, is_urgent: write.is_urgent };
            self.sender.send_piece(now, token, destination, bytes, oldest_id, &is_down);
        }
        self.sender.has_backlog = self.current.is_some() || !self.waiting.is_empty();
        for FinishedPiece { token, holders, has_ample_space } in std::mem::take(&mut self.sender.finished) {
            let Some(write) = self.writes.get_mut(&token).filter(|write| write.request.is_some()) else {
                continue;
            };
            (write.holders, write.open_piece_count) = (write.holders & holders, write.open_piece_count - 1);
            write.has_ample_space = has_ample_space;
            if write.open_piece_count == 0
                && self.current.as_ref().is_none_or(|(current, _)| *current != token)
            {
                self.ready.entry(write.shard).or_default().push_back(token);
            }
        }
        let mut released = Vec::new();
        self.has_room_for_ready_write = false;
        for (shard, mut tokens) in std::mem::take(&mut self.ready) {
            while let Some(token) = tokens.pop_front_if(|token| {
                let write = &self.writes[token];
                let limit = if write.has_ample_space { MAX_AMPLE_RELEASED_BYTES } else { MAX_RELEASED_BYTES };
                self.released_bytes.get(&shard).is_none_or(|bytes| bytes + write.value.len() <= limit)
            }) {
                released.extend(self.release_write(token));
            }
            self.ready.extend((!tokens.is_empty()).then_some((shard, tokens)));
        }
        released
    }

    /// Returns the undistributed writes of the shards that fail `is_writer`, which then refuse or commit them.
    pub fn release_orphaned_writes(&mut self, is_writer: impl Fn(&ShardId) -> bool) -> Vec<ReleasedWrite> {
        let orphans =
            self.writes.iter().filter(|(_, write)| write.request.is_some() && !is_writer(&write.shard));
        let orphans = Vec::from_iter(orphans.map(|(&token, write)| (token, write.shard, write.value.len())));
        for &(token, shard, byte_count) in &orphans {
            self.waiting.remove(&token);
            self.waiting_by_size.remove(&(byte_count, token));
            self.current.take_if(|(current, _)| *current == token);
            self.ready.remove(&shard);
            self.writes.entry(token).and_modify(|write| write.holders = 0);
        }
        orphans.into_iter().filter_map(|(token, ..)| self.release_write(token)).collect()
    }

    /// Forgets the write `token`, if it is a large one.
    pub fn record_reply(&mut self, token: u64) {
        let Some(write) = self.writes.remove(&token) else { return };
        self.held_bytes -= write.value.len();
        self.reply_count += 1;
        self.released_tokens.remove(&write.value.as_ptr().addr());
        write.first_id.inspect(|id| _ = self.first_ids.remove(id));
        if let Some(byte_count) =
            self.released_bytes.remove(&write.shard).filter(|&bytes| bytes > write.value.len())
        {
            self.released_bytes.insert(write.shard, byte_count - write.value.len());
        }
        self.has_room_for_ready_write |= self.ready.contains_key(&write.shard);
    }

    /// Returns `commit` without the values that `node` does not get with it, unless there are none.
    pub fn remove_values(&self, node: NodeId, commit: &Commit) -> Option<(Commit, Vec<ValueReference>)> {
        let mutations = commit.body.mutations();
        let references =
            Vec::from_iter(mutations.iter().zip(0..).filter_map(|(mutation, mutation_index)| {
                let write = &self.writes[self.released_tokens.get(&mutation.value().as_ptr().addr())?];
                // A fifth replica fetches what it lacks from the others, so it cannot make the owner send a second copy.
                let recipients =
                    if write.holders.count_ones() >= QUORUM_SIZE as u32 { !0 } else { write.holders };
                let is_omitted = build_mask(&write.replicas, |replica| *replica == node) & recipients != 0;
                let (first_id, byte_count) = (write.first_id?, write.value.len() as u32);
                is_omitted.then_some(ValueReference { mutation_index, first_id, byte_count })
            }));
        let mut mutations = (!references.is_empty()).then(|| mutations.to_vec())?;
        for reference in &references {
            if let Operation::Put { value, .. } = &mut mutations[reference.mutation_index as usize].operation
            {
                *value = Bytes::new();
            }
        }
        Some((Commit { head: commit.head.clone(), body: CommitBody::Write(mutations) }, references))
    }

    pub fn poll_upload_status(&mut self, now: Timestamp, uploader_id: u64) -> UploadStatus {
        self.uploaders.retain(|_, polled_at| !has_elapsed(now, *polled_at, UPLOADER_TIMEOUT));
        if self.uploaders.len() < MAX_UPLOADER_COUNT {
            self.uploaders.insert(uploader_id, now);
        }
        let total_bytes = BASE_CREDIT_BYTES + CREDIT_WINDOWS * self.sender.window.limit_bytes();
        let share_bytes = total_bytes.min(MAX_TOTAL_CREDIT_BYTES) / self.uploaders.len();
        UploadStatus {
            credit_bytes: share_bytes as u64,
            progress_count: self.sender.progress_count + self.reply_count,
        }
    }

    fn start_next_write(&mut self) -> Option<(u64, Bytes)> {
        let token =
            if self.is_smallest_next { self.waiting_by_size.first()?.1 } else { *self.waiting.first()? };
        let write = self.writes.get_mut(&token).expect("a waiting write is held");
        self.is_smallest_next = !self.is_smallest_next;
        self.waiting.remove(&token);
        self.waiting_by_size.remove(&(write.value.len(), token));
        self.first_ids.insert(self.sender.next_id);
        (write.first_id, write.holders) = (Some(self.sender.next_id), !0);
        Some((token, write.value.clone()))
    }

    fn release_write(&mut self, token: u64) -> Option<ReleasedWrite> {
        let write = self.writes.get_mut(&token)?;
        let (principal, request) = write.request.take()?;
        *self.released_bytes.entry(write.shard).or_default() += write.value.len();
        self.released_tokens.insert(write.value.as_ptr().addr(), token);
        Some((token, principal, request))
    }
}
