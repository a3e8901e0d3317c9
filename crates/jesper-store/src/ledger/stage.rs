//! Staging: deriving a commit's records, tree version and head without changing the shard.

use foldhash::{HashMap, HashMapExt, HashSet};
use jesper_tree::log::MerkleLog;
use jesper_tree::{KeyRange, Leaf, MAX_DEPTH, Root};
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{
    CommitBody, Counter, Head, Member, Mutation, MutationError, Operation, RecordCounter, RecordHeader,
    ShardId, Term, Timestamp, TrimPoint, hash_values,
};
use smallvec::SmallVec;

use super::record::create_leaf;
use super::release::RemovedVersions;
use super::{AppliedBatch, ExpiryWalks, Ledger, RecordLocation, ShardState};
use crate::{CommitError, ReadError, StoreError};

/// The greatest height of one namespace's keys. The other levels are left for the branches between namespaces.
const MAX_SCOPE_HEIGHT: usize = MAX_DEPTH - 160;

/// Must be passed to [`Ledger::append_staged`] before any other change to its shard.
#[must_use]
pub struct StagedCommit {
    pub head: Head,
    pub(super) root: Root,
    pub(super) batch: AppliedBatch,
    pub(super) predecessors: PerMutation<Predecessor>,
    /// [`SkipRule::Continue`] would derive other headers.
    pub(super) starts_skip_hashes: bool,
}

/// Selects the chains whose new links get skip hashes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SkipRule {
    Start,
    /// Only those that already have them, as in a stored commit of an earlier release.
    Continue,
}

/// What determines a commit's records and head, besides its body and its shard's state.
#[derive(Clone, Copy)]
pub(super) struct CommitOrigin {
    pub term: Term,
    pub signer: Member,
    pub timestamp: Timestamp,
    pub skip_rule: SkipRule,
}

/// One item per mutation. Most commits are small enough to need no allocation.
pub(super) type PerMutation<T> = SmallVec<[T; 4]>;

#[derive(Clone, Copy)]
pub(super) enum Predecessor {
    Stored(Option<RecordLocation>),
    /// The index of an earlier mutation in the same commit.
    Staged(usize),
}

struct DerivedRecords {
    headers: Vec<RecordHeader>,
    predecessors: PerMutation<Predecessor>,
    starts_skip_hashes: bool,
}

impl Ledger {
    /// Derives the commit that applies `body` at the shard's next sequence, however long that takes.
    pub fn stage_commit(
        &mut self,
        shard_id: &ShardId,
        term: Term,
        signer: Member,
        timestamp: Timestamp,
        body: &CommitBody,
    ) -> Result<StagedCommit, CommitError> {
        run_all_steps(|walks| self.stage_commit_stepwise(shard_id, term, signer, timestamp, body, walks))
    }

    /// Does one bounded step of [`Self::stage_commit`]. See [`CommitError::is_unfinished`].
    pub fn stage_commit_stepwise(
        &mut self,
        shard_id: &ShardId,
        term: Term,
        signer: Member,
        timestamp: Timestamp,
        body: &CommitBody,
        walks: &mut ExpiryWalks,
    ) -> Result<StagedCommit, CommitError> {
        self.stage_body(
            shard_id,
            CommitOrigin { term, signer, timestamp, skip_rule: SkipRule::Start },
            body,
            walks,
        )
    }

    pub(super) fn stage_body(
        &mut self,
        shard_id: &ShardId,
        origin @ CommitOrigin { term, signer, timestamp, .. }: CommitOrigin,
        body: &CommitBody,
        walks: &mut ExpiryWalks,
    ) -> Result<StagedCommit, CommitError> {
        walks.budget_bytes = self.get_walk_budget();
        self.work_meter.add_mutations(body.mutations().len());
        let shard = &self.state.shards[shard_id];
        let counter = Counter { term, sequence: shard.next_sequence() };
        let DerivedRecords { headers, predecessors, starts_skip_hashes } =
            self.derive_records(shard_id, body.mutations(), counter, origin, walks)?;
        let digests = RecordHeader::compute_hashes(headers.iter());

        // The locations are set when the records are appended.
        let updates = headers.iter().zip(&digests);
        let updates: PerMutation<_> = updates
            .map(|(header, digest)| (header.key.as_bytes(), create_leaf(header, *digest, 0)))
            .collect();
        let root = self.forest.update(shard.get_last_root(), &updates).map_err(|error| {
            match updates.iter().position(|(key, _)| error.key() == Some(key)) {
                Some(index) => reject_mutation(index, error),
                None => CommitError::Tree(error),
            }
        })?;
        if self.has_too_deep_namespace(root, &headers) {
            self.forest.release(root);
            let index =
                self.find_too_deep_key(self.state.shards[shard_id].get_last_root(), &updates, &headers);
            let reason = format!("its namespace would exceed the tree depth limit of {MAX_SCOPE_HEIGHT}");
            return Err(reject_mutation(index, reason));
        }
        drop(updates);
        let log: MerkleLog = digests.into_iter().collect();
        let head = Head {
            shard: *shard_id,
            counter,
            kind: body.kind(),
            signer,
            timestamp,
            tree_root: self.forest.get_root_hash(root),
            batch_root: body.compute_control_root().unwrap_or_else(|| log.get_root()),
            log_root: self.state.shards[shard_id].head_log.compute_root(),
        };
        Ok(StagedCommit {
            head,
            root,
            batch: AppliedBatch { headers, log },
            predecessors,
            starts_skip_hashes,
        })
    }

    /// Abandons a staged commit instead of appending it.
    pub fn discard_staged(&mut self, staged: StagedCommit) {
        self.forest.release(staged.root);
    }

    /// Returns the index of the first of `updates` after which a namespace of the tree `base` is too high.
    fn find_too_deep_key(
        &mut self,
        base: Root,
        updates: &[(&[u8], Leaf)],
        headers: &[RecordHeader],
    ) -> usize {
        Vec::from_iter(1..updates.len()).partition_point(|&count| {
            self.work_meter.add_mutations(count);
            let Ok(root) = self.forest.update(base, &updates[..count]) else { return false };
            let is_valid = !self.has_too_deep_namespace(root, &headers[..count]);
            self.forest.release(root);
            is_valid
        })
    }

    /// Returns whether a new key among `headers` is in a namespace that is too high in the tree `root`.
    fn has_too_deep_namespace(&mut self, root: Root, headers: &[RecordHeader]) -> bool {
        if self.forest.get_height(root) <= MAX_SCOPE_HEIGHT {
            return false;
        }
        let mut checked_prefixes = HashSet::default();
        headers.iter().any(|header| {
            let prefix = header.key.get_scope_prefix();
            if header.previous.is_some() || !checked_prefixes.insert(prefix) {
                return false;
            }
            let subtree = self.forest.restrict(root, &KeyRange::prefix(prefix));
            let height = self.forest.get_height(subtree);
            self.forest.release(subtree);
            height > MAX_SCOPE_HEIGHT
        })
    }

    fn derive_records(
        &self,
        shard_id: &ShardId,
        mutations: &[Mutation],
        commit: Counter,
        CommitOrigin { timestamp, skip_rule, .. }: CommitOrigin,
        walks: &mut ExpiryWalks,
    ) -> Result<DerivedRecords, CommitError> {
        let shard = &self.state.shards[shard_id];
        let mut derived = DerivedRecords {
            headers: Vec::with_capacity(mutations.len()),
            predecessors: PerMutation::with_capacity(mutations.len()),
            starts_skip_hashes: false,
        };
        let keys: PerMutation<_> = mutations.iter().map(|mutation| mutation.key.as_bytes()).collect();
        let leaves = self.forest.get_many(shard.get_last_root(), &keys);
        let value_hashes = hash_values(&mutations.iter().map(Mutation::value).collect::<PerMutation<_>>());
        let previous_timestamp = shard.last_head().map_or(0, |head| head.timestamp);
        let mut latest_indexes = (mutations.len() > 1).then(|| HashMap::with_capacity(mutations.len()));
        for (index, mutation) in mutations.iter().enumerate() {
            let key = keys[index];
            if !shard.descriptor.range.contains(key) {
                return Err(reject_mutation(index, "its key is outside the shard's range"));
            }
            let stored;
            let earlier = latest_indexes.as_mut().and_then(|indexes| indexes.insert(key, index));
            let (predecessor, current) = if let Some(earlier) = earlier {
                let header: &RecordHeader = &derived.headers[earlier];
                (Predecessor::Staged(earlier), Some((header, header.compute_hash())))
            } else if let Some(leaf) = leaves[index] {
                stored = self.read_leaf_header(shard_id, &mutation.key, &leaf)?;
                (Predecessor::Stored(Some(leaf.location)), Some((&stored, leaf.digest)))
            } else {
                (Predecessor::Stored(None), None)
            };
            let counter = RecordCounter { commit, index: index as u32 };
            let timestamp = mutation.select_timestamp(previous_timestamp, timestamp);
            let mut header = mutation
                .derive_header_with_hash(value_hashes[index], current, counter, timestamp)
                .map_err(|error| reject_mutation(index, error))?;
            let starts_skip_hashes = !header.skip_hashes.is_empty()
                && current.is_some_and(|(current, _)| current.skip_hashes.is_empty());
            if starts_skip_hashes && skip_rule == SkipRule::Continue {
                header.skip_hashes.clear();
            }
            if let (Operation::Expire { byte_count, .. }, Some((current, _))) = (&mutation.operation, current)
            {
                let expired = RemovedVersions::from_difference(current, &header);
                let sum = match self.sum_value_sizes(shard, &derived, predecessor, &expired, walks) {
                    // An index may lack these links anyway, and the replicas check `byte_count`.
                    Err(ReadError::Store(StoreError::Io(_))) if !shard.keeps_values => None,
                    result => result?,
                };
                if sum.is_some_and(|sum| sum != *byte_count) {
                    return Err(reject_mutation(index, MutationError::InvalidExpiry));
                }
            }
            if let Operation::Trim(point) = mutation.operation {
                let stored_point =
                    match self.find_trim_point(shard_id, &derived, predecessor, point.first_version) {
                        Err(ReadError::Store(StoreError::Io(_))) if !shard.keeps_values => None,
                        result => result?,
                    };
                if stored_point.is_some_and(|stored| stored != point) && is_enforced(Rule::VerifyTrimPoint) {
                    return Err(reject_mutation(index, MutationError::InvalidTrim));
                }
            }
            derived.starts_skip_hashes |= starts_skip_hashes;
            derived.headers.push(header);
            derived.predecessors.push(predecessor);
        }
        Ok(derived)
    }

    /// Returns the true point for `first_version`, or `None` if an index-only shard lacks the link before it.
    fn find_trim_point(
        &self,
        shard_id: &ShardId,
        derived: &DerivedRecords,
        mut predecessor: Predecessor,
        first_version: u64,
    ) -> Result<Option<TrimPoint>, ReadError> {
        loop {
            match predecessor {
                Predecessor::Staged(index) if derived.headers[index].version < first_version => {
                    return Ok(Some(TrimPoint::from_last_link(&derived.headers[index])));
                }
                Predecessor::Staged(index) => predecessor = derived.predecessors[index],
                Predecessor::Stored(None) => return Ok(None),
                Predecessor::Stored(Some(location)) => {
                    let link = self.seek_link(shard_id, &self.read_record(location)?, |link| {
                        link.version >= first_version
                    })?;
                    return Ok(link.map(|link| TrimPoint::from_last_link(&link.header)));
                }
            }
        }
    }

    /// Returns the total size of `versions`, or `None` if an index-only shard lacks some of their links.
    fn sum_value_sizes(
        &self,
        shard: &ShardState,
        derived: &DerivedRecords,
        mut predecessor: Predecessor,
        versions: &RemovedVersions,
        walks: &mut ExpiryWalks,
    ) -> Result<Option<u64>, ReadError> {
        let mut byte_count = 0;
        loop {
            match predecessor {
                Predecessor::Staged(index) => {
                    let link = &derived.headers[index];
                    byte_count += if versions.contains_link(link) { u64::from(link.value_size) } else { 0 };
                    if versions.is_last_link(link) {
                        return Ok(Some(byte_count));
                    }
                    predecessor = derived.predecessors[index];
                }
                Predecessor::Stored(None) => return Ok(None),
                Predecessor::Stored(Some(location)) => {
                    return Ok(self
                        .sum_stored_value_sizes(&shard.chain_index, location, versions, walks)?
                        .map(|sum| sum + byte_count));
                }
            }
        }
    }
}

pub(super) fn run_all_steps<T>(
    mut run_step: impl FnMut(&mut ExpiryWalks) -> Result<T, CommitError>,
) -> Result<T, CommitError> {
    let mut walks = ExpiryWalks::default();
    loop {
        match run_step(&mut walks) {
            Err(error) if error.is_unfinished() => {}
            result => return result,
        }
    }
}

fn reject_mutation(index: usize, reason: impl ToString) -> CommitError {
    CommitError::Mutation { index, reason: reason.to_string() }
}
