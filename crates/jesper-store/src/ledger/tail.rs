//! A shard's tail: appending, reading back, truncating and settling commits.

use std::sync::Arc;

use jesper_tree::log::MerkleLog;
use jesper_types::{CertifiedHead, Commit, CommitBody, Head, Mutation, Operation, RecordHeader, ShardId};

use super::event::Event;
use super::record::{MAX_ADJACENT_VALUE_BYTES, append_record, append_value};
use super::release::{Release, ReleaseWork};
use super::shard::{StoredBody, TailCommit};
use super::stage::{CommitOrigin, PerMutation, Predecessor, SkipRule, run_all_steps};
use super::{ExpiryWalks, Ledger, StagedCommit, StoredRecord};
use crate::{CommitError, ReadError, StoreError};

/// The tree nodes that one mutation of a large commit copies.
const TREE_PATH_BYTES: usize = 768;

/// The records of one commit.
pub struct AppliedBatch {
    pub headers: Vec<RecordHeader>,
    /// The Merkle log of the headers' hashes.
    pub log: MerkleLog,
}

impl Ledger {
    /// Appends `commit`, which has the head and the body of `staged`.
    pub fn append_staged(&mut self, staged: StagedCommit, commit: &Commit) -> AppliedBatch {
        let StagedCommit { head, root, batch, predecessors, .. } = staged;
        assert_eq!(head, *commit.head, "the commit has the staged head");
        let shard = &self.state.shards[&head.shard];
        assert_eq!(head.counter.sequence, shard.next_sequence(), "the shard is unchanged");
        let keeps_values = shard.keeps_values;

        // Values that come first are freed as one extent on a writer, and need not be read with the records.
        let mutations = commit.body.mutations();
        let value_bytes: usize = mutations.iter().map(|mutation| mutation.value().len()).sum();
        let is_interleaved = keeps_values && value_bytes <= mutations.len() * MAX_ADJACENT_VALUE_BYTES;
        let leading = if is_interleaved { &[] } else { mutations };
        let values_start = self.log.prepare_entry();
        let value_locations: PerMutation<_> =
            leading.iter().map(|mutation| append_value(&mut self.log, mutation.value())).collect();
        let records_start = self.appended_position();
        let mut locations = PerMutation::<(&[u8], u64)>::with_capacity(mutations.len());
        let mut removal_locations = Vec::new();
        for (index, header) in batch.headers.iter().enumerate() {
            let previous = match predecessors[index] {
                Predecessor::Stored(location) => location,
                Predecessor::Staged(earlier) => Some(locations[earlier].1),
            };
            let value_location = value_locations.get(index).copied();
            let value_location =
                value_location.unwrap_or_else(|| append_value(&mut self.log, mutations[index].value()));
            let location = append_record(&mut self.log, header, previous, value_location);
            shard.chain_index.add_link(header, location);
            locations.push((mutations[index].key.as_bytes(), location));
            if matches!(
                mutations[index].operation,
                Operation::Purge | Operation::Expire { .. } | Operation::Trim(_)
            ) {
                removal_locations.push(location);
            }
        }
        self.forest.set_locations(root, &locations);
        let records = records_start..self.appended_position();
        let values = values_start..if is_interleaved { records.end } else { records.start };

        let body = match &commit.body {
            CommitBody::Write(mutations) => {
                let others = (0..)
                    .zip(mutations)
                    .filter(|(_, mutation)| !matches!(mutation.operation, Operation::Put { .. }));
                StoredBody::Write(others.map(|(index, mutation)| (index, mutation.clone())).collect())
            }
            control => StoredBody::Control(Box::new(control.clone())),
        };
        let head = commit.head.clone();
        let memory_bytes = commit.count_bytes() - value_bytes + mutations.len() * TREE_PATH_BYTES;
        let byte_count = records.end - values.start + memory_bytes as u64;
        let only_record = (locations.len() == 1).then(|| locations[0].1);
        self.record_commit(
            TailCommit { head, body, values, records, removal_locations, byte_count, root },
            only_record,
        );
        batch
    }

    /// Replays `commit` and appends it if that yields its head, however long that takes.
    pub fn append_commit(&mut self, commit: &Commit) -> Result<(), CommitError> {
        run_all_steps(|walks| self.append_commit_stepwise(commit, walks))
    }

    /// Does one bounded step of [`Self::append_commit`]. See [`CommitError::is_unfinished`].
    pub fn append_commit_stepwise(
        &mut self,
        commit: &Commit,
        walks: &mut ExpiryWalks,
    ) -> Result<(), CommitError> {
        let head = &commit.head;
        let mut stage = |ledger: &mut Self, skip_rule| {
            let Head { shard, counter, signer, timestamp, .. } = **head;
            let origin = CommitOrigin { term: counter.term, signer, timestamp, skip_rule };
            ledger.stage_body(&shard, origin, &commit.body, walks)
        };
        let mut staged = stage(self, SkipRule::Start)?;
        if staged.head != **head && staged.starts_skip_hashes {
            self.discard_staged(staged);
            staged = stage(self, SkipRule::Continue)?;
        }
        if staged.head != **head {
            let field = find_differing_field(&staged.head, head);
            self.discard_staged(staged);
            return Err(CommitError::Mismatch(field));
        }
        self.append_staged(staged, commit);
        Ok(())
    }

    /// Drops the tail commits from `next_sequence` on. Settled commits always stay.
    pub fn truncate_tail(&mut self, shard_id: &ShardId, next_sequence: u64) {
        if next_sequence < self.state.shards[shard_id].next_sequence() {
            self.record_event(Event::TruncateTail { shard_id: *shard_id, next_sequence });
        }
    }

    /// Makes the tail up to `certified` permanent. Does nothing if that head is already settled.
    ///
    /// It causes no sync of its own: it is logged with the next change other than a commit, or within a second.
    pub fn settle(&mut self, shard_id: &ShardId, certified: Arc<CertifiedHead>) {
        let shard = &self.state.shards[shard_id];
        let sequence = certified.head.counter.sequence;
        if sequence < shard.get_tail_start() {
            return;
        }
        let logged_head = shard.get_tail_head(sequence).map(|head| &head.payload);
        assert_eq!(logged_head, Some(&certified.head.payload), "the certified head is in the log");
        self.abort_import(shard_id);
        self.apply_settle(shard_id, certified);
        self.unlogged_settles.insert(*shard_id);
    }

    /// Rebuilds a tail commit from the log. Returns `None` outside the tail or if a read fails.
    pub fn read_commit(&self, shard_id: &ShardId, sequence: u64) -> Option<Arc<Commit>> {
        self.rebuild_commit(shard_id, self.get_shard(shard_id)?.get_tail_commit(sequence)?).ok()
    }

    /// Returns whether [`Self::read_commit`] fails for a tail commit by confirmed damage, and not by an error that may end.
    pub fn is_commit_corrupt(&self, shard_id: &ShardId, sequence: u64) -> bool {
        let commit = self.get_shard(shard_id).and_then(|shard| shard.get_tail_commit(sequence));
        commit.and_then(|commit| self.rebuild_commit(shard_id, commit).err()).is_some_and(|error| {
            !matches!(error, ReadError::Store(StoreError::Io(_) | StoreError::Deferred { .. }))
        })
    }

    fn rebuild_commit(&self, shard_id: &ShardId, commit: &TailCommit) -> Result<Arc<Commit>, ReadError> {
        let body = match &commit.body {
            StoredBody::Control(body) => CommitBody::clone(body),
            StoredBody::Write(stored) => {
                let mutations = (0..).zip(self.load_records(&commit.records)?);
                let mutations = mutations.map(|(index, record)| match stored.get(&index) {
                    Some(mutation) => Ok(mutation.clone()),
                    None => self.rebuild_put(shard_id, record),
                });
                CommitBody::Write(mutations.collect::<Result<_, _>>()?)
            }
        };
        Ok(Arc::new(Commit { head: commit.head.clone(), body }))
    }

    pub(super) fn apply_truncation(&mut self, shard_id: &ShardId, next_sequence: u64) {
        for commit in self.state.get_shard_mut(shard_id).split_tail(next_sequence) {
            self.forest.release(commit.root);
            // A retry may store the same values again, and a purge would not find this copy.
            self.log.erase_extent(commit.values);
            self.log.free_extent(commit.records);
        }
    }

    pub(super) fn apply_settle(&mut self, shard_id: &ShardId, certified: Arc<CertifiedHead>) {
        let shard = self.state.shards.get_mut(shard_id).expect("the shard is held");
        let sequence = certified.head.counter.sequence;
        for commit in shard.tail.drain(..=(sequence - shard.get_tail_start()) as usize) {
            self.forest.release(std::mem::replace(&mut shard.settled_root, commit.root));
            shard.tail_bytes -= commit.byte_count;
            if !shard.keeps_values {
                // Of the owner's nodes, only a commit's signer is asked to apply a later purge.
                if self.log.config().node.is_some_and(|node| node != commit.head.signer.node) {
                    self.log.erase_extent(commit.values);
                } else {
                    self.log.free_extent(commit.values);
                }
            }
            for location in commit.removal_locations {
                let work = ReleaseWork::Removal(location);
                self.state.releases.push_back(Release { shard_id: *shard_id, sequence, work });
            }
        }
        shard.settled = Some(certified);
    }

    fn rebuild_put(&self, shard_id: &ShardId, record: StoredRecord) -> Result<Mutation, ReadError> {
        let value = self.read_retained_value(shard_id, &record)?;
        let RecordHeader { key, metadata, author, request_id, .. } = record.header;
        Ok(Mutation { key, operation: Operation::Put { value, metadata }, author, request_id })
    }
}

fn find_differing_field(derived: &Head, claimed: &Head) -> &'static str {
    let comparisons = [
        ("sequence", derived.counter != claimed.counter),
        ("log_root", derived.log_root != claimed.log_root),
        ("batch_root", derived.batch_root != claimed.batch_root),
        ("tree_root", derived.tree_root != claimed.tree_root),
    ];
    comparisons.into_iter().find(|(_, is_different)| *is_different).map_or("kind", |(field, _)| field)
}
