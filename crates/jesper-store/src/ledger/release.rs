//! The release queue: walks version chains in the background and frees what is no longer retained.
//!
//! Progress is not logged. A checkpoint stores the queue, and recovery repeats the later work, which
//! is harmless. Work runs in queue order, so nothing walks a chain that has already been freed. Only work that
//! frees no record passes a release whose next link is unreadable.
//!
//! A trim's work frees the links below its point, so all later work stops there. No purge finds the value of a freed link,
//! so that value is always erased.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_tree::{KeyRange, Root};
use jesper_types::{RecordHeader, ShardId};

use super::chain_index::ChainIndex;
use super::{Ledger, RecordLocation, StoredRecord};
use crate::StoreError;
use crate::log::subtract_extents;

const MAX_READS_PER_STEP: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Release {
    pub shard_id: ShardId,
    /// The work waits for the shard's exports that pin a sequence below this one.
    pub sequence: u64,
    pub work: ReleaseWork,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum ReleaseWork {
    /// The values that the purge or expiry at this location removed, or the links that the trim there did.
    Removal(RecordLocation),
    /// The values of `versions` in the chain from `next`.
    Values { next: RecordLocation, versions: RemovedVersions, is_purge: bool },
    /// All records and values of the chains from these locations.
    Chains(Vec<RecordLocation>),
    /// All chains of a tree.
    Tree {
        #[borsh(skip)]
        root: Root,
    },
    /// All values of the chains from these locations, which are erased as by a purge.
    ChainValues(Vec<RecordLocation>),
    /// The records and values of `versions`, with their amendments, in the chain from `next`.
    Links { next: RecordLocation, versions: Range<u64> },
}

enum Progress {
    Finished,
    Unfinished,
    /// The work has handed one chain to this other work, which runs first.
    Delegated(ReleaseWork),
}

/// Sorted, disjoint ranges of one key's versions.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct RemovedVersions(Vec<Range<u64>>);

impl RemovedVersions {
    /// Returns the versions that `later` lists as removed and `earlier` does not.
    pub fn from_difference(earlier: &RecordHeader, later: &RecordHeader) -> Self {
        Self(subtract_extents(&Self::from_header(later).0, &Self::from_header(earlier).0))
    }

    fn new_full() -> Self {
        Self(std::iter::once(1..u64::MAX).collect())
    }

    pub fn from_header(header: &RecordHeader) -> Self {
        Self(header.removed.iter().map(|range| range.first.max(1)..range.last.saturating_add(1)).collect())
    }

    /// Omits the versions that `header` has trimmed.
    pub fn omit_trimmed(&mut self, header: &RecordHeader) {
        if let Some(first_version) = header.get_trimmed_before() {
            self.0.retain(|range| range.end > first_version);
            self.0.iter_mut().for_each(|range| range.start = range.start.max(first_version));
        }
    }

    /// Returns whether `link` stored the value of one of the versions.
    pub fn contains_link(&self, link: &RecordHeader) -> bool {
        !link.is_amendment && self.0.iter().any(|range| range.contains(&link.version))
    }

    /// Returns whether no link older than `link` has one of the versions.
    pub fn is_last_link(&self, link: &RecordHeader) -> bool {
        self.0.first().is_none_or(|oldest| !link.is_amendment && link.version <= oldest.start)
    }

    /// Returns where the search for these versions continues after `link`. `index` must describe that link's chain.
    pub fn find_next_location(
        &self,
        index: Option<&ChainIndex>,
        link: &StoredRecord,
    ) -> Option<RecordLocation> {
        if self.is_last_link(&link.header) {
            return None;
        }
        let version = link.header.version;
        let next_range =
            self.0.iter().rfind(|range| range.start < version + u64::from(link.header.is_amendment))?;
        match index.filter(|_| next_range.end < version) {
            Some(index) => index.find_next_location(link, |indexed| indexed.version >= next_range.end - 1),
            None => link.previous,
        }
    }
}

impl Progress {
    fn from_is_finished(is_finished: bool) -> Self {
        if is_finished { Self::Finished } else { Self::Unfinished }
    }
}

impl ReleaseWork {
    /// Returns the work that frees the chain from `location`. It erases the values, which no purge would find later.
    pub fn discard_chain(location: RecordLocation) -> [Self; 2] {
        [Self::erase_values(location), Self::Chains(vec![location])]
    }

    /// Returns the work that frees what `later` has trimmed in the chain of `earlier`, which is at `location`.
    pub fn from_trim(location: RecordLocation, earlier: &RecordHeader, later: &RecordHeader) -> Option<Self> {
        let versions = earlier.get_first_version()..later.get_first_version();
        (!versions.is_empty()).then_some(Self::Links { next: location, versions })
    }

    /// Returns the work that erases all values of the chain from `location`.
    fn erase_values(location: RecordLocation) -> Self {
        Self::Values { next: location, versions: RemovedVersions::new_full(), is_purge: true }
    }

    fn get_next_location(&self) -> Option<RecordLocation> {
        match self {
            Self::Removal(next) | Self::Values { next, .. } | Self::Links { next, .. } => Some(*next),
            Self::Chains(locations) | Self::ChainValues(locations) => locations.last().copied(),
            Self::Tree { .. } => None,
        }
    }

    /// Moves the next chain behind the others, which do not depend on it.
    fn postpone_next_chain(&mut self) {
        if let Self::Chains(locations) | Self::ChainValues(locations) = self
            && !locations.is_empty()
        {
            locations.rotate_right(1);
        }
    }

    fn frees_records(&self) -> bool {
        matches!(self, Self::Chains(_) | Self::Tree { .. } | Self::Links { .. })
    }
}

impl Ledger {
    /// Does a bounded amount of work. Returns whether more is ready.
    pub(super) fn run_release_step(&mut self) -> Result<bool, StoreError> {
        let (mut index, mut follows_failure) = (0, false);
        for _ in 0..MAX_READS_PER_STEP {
            let is_postponed = |release: &&Release| {
                let has_failed = self.has_failed(release);
                follows_failure |= has_failed;
                has_failed || follows_failure && release.work.frees_records() || self.is_pinned(release)
            };
            index += self.state.releases.range(index..).take_while(is_postponed).count();
            let Some(mut release) = self.state.releases.remove(index) else {
                self.background.failed_release_locations.clear();
                return Ok(false);
            };
            match release.work {
                ReleaseWork::Values { is_purge: true, .. } => self.background.needs_checkpoint = true,
                ReleaseWork::Values { .. } | ReleaseWork::Removal(_) | ReleaseWork::Links { .. } => {
                    self.record_expired_garbage()
                }
                _ => {}
            }
            let chains = self.split_off_chains(&mut release.work);
            let (shard_id, sequence) = (release.shard_id, release.sequence);
            let progress = match self.advance_release(&shard_id, &mut release.work) {
                // The link's repair releases the other values.
                Err(StoreError::Damaged(_)) => Ok(Progress::Finished),
                result => result,
            };
            if let Err(StoreError::Io(_)) = progress {
                // The next pass continues with another chain, so later releases wait for only one failed read.
                release.work.postpone_next_chain();
                self.background.failed_release_locations.extend(release.work.get_next_location());
            }
            if !matches!(progress, Ok(Progress::Finished)) {
                self.state.releases.insert(index, release);
            }
            if let Some(work) = chains {
                self.state.releases.insert(index, Release { shard_id, sequence, work });
            }
            if let Progress::Delegated(work) = progress? {
                self.state.releases.insert(index, Release { shard_id, sequence, work });
            }
        }
        Ok(true)
    }

    fn has_failed(&self, release: &Release) -> bool {
        let location = release.work.get_next_location();
        location.is_some_and(|location| self.background.failed_release_locations.contains(&location))
    }

    fn is_pinned(&self, release: &Release) -> bool {
        self.exports
            .values()
            .any(|&(shard_id, sequence)| shard_id == release.shard_id && sequence < release.sequence)
    }

    /// Returns the shard's index if it has `link`. The shard may have been replaced since the work was queued.
    fn find_chain_index(&self, shard_id: &ShardId, link: &StoredRecord) -> Option<&ChainIndex> {
        let shard = (link.header.count_skip_levels() > 0).then(|| self.get_shard(shard_id))??;
        Some(&shard.chain_index).filter(|index| index.contains_link(link))
    }

    /// Removes the first leaves from a tree that is being released, and returns their chains.
    fn split_off_chains(&mut self, work: &mut ReleaseWork) -> Option<ReleaseWork> {
        let ReleaseWork::Tree { root } = work else { return None };
        let mut leaves = self.forest.iter_from(*root, &[], None);
        let locations = leaves.by_ref().take(MAX_READS_PER_STEP).map(|(_, leaf)| leaf.location).collect();
        let remaining = leaves.next().map(|(key, _)| KeyRange { start: key.to_vec(), end: None });
        let remaining = remaining.map_or(Root::EMPTY, |range| self.forest.restrict(*root, &range));
        self.forest.release(std::mem::replace(root, remaining));
        Some(ReleaseWork::Chains(locations))
    }

    /// Handles one link. After an error, `work` is unchanged.
    fn advance_release(
        &mut self,
        shard_id: &ShardId,
        work: &mut ReleaseWork,
    ) -> Result<Progress, StoreError> {
        match work {
            ReleaseWork::Removal(location) => {
                let removal = self.load_record(*location)?;
                let Some(next) = removal.previous else { return Ok(Progress::Finished) };
                if !removal.header.is_amendment {
                    // An expiry only frees a value, so a purge must erase the expired values too.
                    let versions = RemovedVersions::from_header(&removal.header);
                    *work = ReleaseWork::Values { next, versions, is_purge: true };
                    return Ok(Progress::Unfinished);
                }
                let (earlier, later) = (&self.load_record(next)?.header, &removal.header);
                *work = match ReleaseWork::from_trim(next, earlier, later) {
                    Some(work) => {
                        self.forget_trimmed_links(shard_id, later);
                        work
                    }
                    None => ReleaseWork::Values {
                        next,
                        versions: RemovedVersions::from_difference(earlier, later),
                        is_purge: false,
                    },
                };
                Ok(Progress::Unfinished)
            }
            ReleaseWork::Values { next, versions, is_purge } => {
                let link = self.load_record(*next)?;
                versions.omit_trimmed(&link.header);
                match link.get_value_extent().filter(|_| versions.contains_link(&link.header)) {
                    Some(extent) if *is_purge => self.log.erase_extent(extent),
                    Some(extent) => self.log.free_extent(extent),
                    None => {}
                }
                let following = versions.find_next_location(self.find_chain_index(shard_id, &link), &link);
                *next = following.unwrap_or(*next);
                // The release of an earlier purge erases all values before it.
                Ok(Progress::from_is_finished(following.is_none() || link.header.is_purge()))
            }
            ReleaseWork::Links { next, versions } => {
                let link = self.load_record(*next)?;
                let following = if link.header.version >= versions.end {
                    let index = self.find_chain_index(shard_id, &link);
                    index.map_or(link.previous, |index| {
                        index.find_next_location(&link, |indexed| indexed.version >= versions.end)
                    })
                } else {
                    self.free_link(*next, &link, versions.end == u64::MAX);
                    link.previous.filter(|_| link.header.is_amendment || link.header.version > versions.start)
                };
                *next = following.unwrap_or(*next);
                Ok(Progress::from_is_finished(following.is_none()))
            }
            ReleaseWork::Chains(locations) => {
                let Some((location, link)) = self.pop_link(locations)? else {
                    return Ok(Progress::from_is_finished(locations.is_empty()));
                };
                if let Some(first_version) = link.header.get_trimmed_before() {
                    return Ok(Progress::Delegated(ReleaseWork::Links {
                        next: location,
                        versions: first_version..u64::MAX,
                    }));
                }
                self.free_link(location, &link, true);
                locations.extend(link.previous);
                Ok(Progress::from_is_finished(locations.is_empty()))
            }
            ReleaseWork::ChainValues(locations) => {
                let Some((location, link)) = self.pop_link(locations)? else {
                    return Ok(Progress::from_is_finished(locations.is_empty()));
                };
                if link.header.trim_point.is_some() {
                    return Ok(Progress::Delegated(ReleaseWork::erase_values(location)));
                }
                self.log.erase_extent(link.get_value_extent().unwrap_or_default());
                locations.extend(link.previous.filter(|_| !link.header.is_purge()));
                Ok(Progress::from_is_finished(locations.is_empty()))
            }
            ReleaseWork::Tree { root } => Ok(Progress::from_is_finished(*root == Root::EMPTY)),
        }
    }

    /// Removes the last of `locations`, and returns it with its link. The rest of a corrupt link's chain is
    /// unreachable, and stays on the disk.
    fn pop_link(
        &self,
        locations: &mut Vec<RecordLocation>,
    ) -> Result<Option<(RecordLocation, StoredRecord)>, StoreError> {
        let Some(&location) = locations.last() else { return Ok(None) };
        let link = match self.load_record(location) {
            Err(StoreError::Damaged(_)) => None,
            result => Some((location, result?)),
        };
        locations.pop();
        Ok(link)
    }

    /// A later purge causes a checkpoint only if this node still has the key, so `is_chain_dropped` causes one now.
    fn free_link(&mut self, location: RecordLocation, link: &StoredRecord, is_chain_dropped: bool) {
        let value = link.get_value_extent().unwrap_or_default();
        if is_chain_dropped {
            self.log.erase_extent(value)
        } else {
            self.log.erase_extent_lazily(value)
        }
        self.log.free_extent(link.extent.clone());
        self.state.deferred_links.remove(&location);
        self.scrubber.forget_link(location);
    }

    fn forget_trimmed_links(&mut self, shard_id: &ShardId, header: &RecordHeader) {
        self.damage_search.forget_key(&header.key);
        if let Some(shard) = self.state.shards.get_mut(shard_id) {
            shard.chain_index.trim_chain(&header.key, header.get_first_version());
        }
    }
}
