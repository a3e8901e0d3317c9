//! The verified lineages of shards. A descriptor enters only as a lab's first shard or through a certified seal of
//! a known parent.
//!
//! With a spill file, memory holds only the shards' ids, links and range starts, and each use reads a succession back.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    path::Path,
    sync::Arc,
};

use indexmap::IndexMap;

use crate::{
    Descriptor, KeyRange, LabId, Membership, Shard, ShardId, SpillFile, Spillable, Succession, Verifier,
    VerifyError,
};

#[derive(Default)]
pub struct ShardRegistry {
    /// A parent precedes its successors, which are adjacent.
    shards: IndexMap<ShardId, ShardEntry, foldhash::fast::RandomState>,
    /// Per owner, the indexes of the shards without a known successor by range start. They tile the key space.
    routes: BTreeMap<LabId, BTreeMap<Box<[u8]>, u32>>,
    route_hashes: foldhash::HashMap<LabId, u64>,
    /// Per shard with a second seal, the indexes of the replaced seals' descendants. Only clients replace a seal.
    abandoned: foldhash::HashMap<ShardId, BTreeSet<usize>>,
    spill_file: SpillFile,
}

struct ShardEntry {
    /// `None` if the succession that created the shard is spilled.
    shard: Option<Arc<Shard>>,
    /// The succession that sealed the shard.
    succession: Option<Spillable<Succession>>,
    /// For a lab's first shard, its own index.
    parent_index: u32,
    first_successor_index: u32,
    /// See [`ShardRegistry::find_placement_origin`].
    placement_origin_index: u32,
}

impl ShardRegistry {
    pub fn new(membership: &Membership) -> Self {
        let mut directory = Self::default();
        directory.add_first_shards(membership);
        directory
    }

    /// Returns a directory that keeps its successions in a temporary file in `spill_directory`.
    pub fn with_spill_file(membership: &Membership, spill_directory: &Path) -> Self {
        Self { spill_file: SpillFile::new(spill_directory), ..Self::new(membership) }
    }

    /// Adds the first shard of each lab that is new in `membership`.
    pub fn add_first_shards(&mut self, membership: &Membership) {
        for descriptor in membership.list_first_descriptors() {
            if !self.routes.contains_key(&descriptor.owner) {
                self.insert_shard(descriptor, self.shards.len(), None, false);
            }
        }
    }

    /// Verifies and adds `succession`. Returns whether it is new.
    pub fn add_succession(
        &mut self,
        succession: &Arc<Succession>,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<bool, VerifyError> {
        let parent = succession.parent();
        if let Some(known) = self.get_succession(&parent) {
            let conflict = VerifyError::InvalidSeal("the parent already has other successors");
            return if known.seal == succession.seal { Ok(false) } else { Err(conflict) };
        }
        self.get_shard(&parent)
            .ok_or(VerifyError::UnknownShard(parent))?
            .verify_succession(succession, membership, verifier)?;
        self.add_trusted_succession(succession);
        Ok(true)
    }

    /// Adds a succession that this process verified before and read back from its own storage.
    /// Does nothing if its parent is unknown or already sealed.
    pub fn add_trusted_succession(&mut self, succession: &Arc<Succession>) {
        let parent = succession.parent();
        let Some(parent_index) = self.shards.get_index_of(&parent).filter(|_| !self.is_sealed(&parent))
        else {
            return;
        };
        *self.route_hashes.entry(succession.seal.successors[0].owner).or_default() ^=
            u64::from_le_bytes(succession.certificate.head().batch_root.as_chunks().0[0]);
        let stored = self.spill_file.store_value(succession);
        self.shards[parent_index].first_successor_index = self.shards.len() as u32;
        let Descriptor { slot, replicas, .. } = self.load_shard(parent_index).descriptor;
        for descriptor in &succession.seal.successors {
            let keeps_placement = (descriptor.slot.id, descriptor.replicas) == (slot.id, replicas);
            self.insert_shard(descriptor, parent_index, Some(&stored), keeps_placement);
        }
        self.shards[parent_index].succession = Some(stored);
    }

    /// Returns whether `succession` is the first seal of its parent, or has precedence over the known one.
    pub fn is_preferred(&self, succession: &Succession) -> bool {
        let id = succession.parent();
        if self
            .abandoned
            .values()
            .any(|indexes| self.shards.get_index_of(&id).is_some_and(|index| indexes.contains(&index)))
        {
            return false;
        }
        let mut successors = succession.seal.successors.iter();
        !self.is_sealed(&id)
            || successors.all(|successor| !self.has_shard(&successor.compute_id()))
                && self.get_succession(&id).zip(self.get_shard(&id)).is_some_and(|(known, parent)| {
                    succession.get_precedence(&parent) > known.get_precedence(&parent)
                })
    }

    /// Adds the verified `succession` if it is preferred. The descendants of a replaced seal keep their lineages, but
    /// no key is routed to them.
    pub fn follow_succession(&mut self, succession: &Arc<Succession>) {
        let id = succession.parent();
        if !self.is_preferred(succession) {
            return;
        }
        for replaced in self.list_descendants(&id, &KeyRange::full(), usize::MAX) {
            let earlier = self.abandoned.get(&replaced.parent()).cloned().unwrap_or_default();
            self.abandoned.entry(id).or_default().extend(earlier);
            for successor in &replaced.seal.successors {
                let index = self.shards.get_index_of(&successor.compute_id()).expect("a successor is known");
                self.shards[index].shard = Some(self.load_shard(index));
                self.abandoned.entry(id).or_default().insert(index);
                self.routes.entry(successor.owner).or_default().remove(&*successor.range.start);
            }
        }
        if let Some(parent) = self.shards.get_mut(&id) {
            parent.succession = None;
        }
        self.add_trusted_succession(succession);
    }

    /// Returns the shards that overlap `range` and descend from a replaced seal of shard `id`, newest first.
    pub fn list_abandoned_ids(&self, id: &ShardId, range: &KeyRange) -> impl Iterator<Item = ShardId> {
        let shards = self.abandoned.get(id).into_iter().flatten().rev().map(|&index| self.load_shard(index));
        shards.filter(|shard| shard.descriptor.range.overlaps(range)).map(|shard| shard.id)
    }

    /// Returns a checksum of the set of known successions of `owner`.
    pub fn get_route_hash(&self, owner: &LabId) -> u64 {
        self.route_hashes.get(owner).copied().unwrap_or(0)
    }

    /// Returns the number of shards of `owner` without a known successor.
    pub fn count_shards(&self, owner: &LabId) -> usize {
        self.routes.get(owner).map_or(0, BTreeMap::len)
    }

    pub fn has_shard(&self, id: &ShardId) -> bool {
        self.shards.contains_key(id)
    }

    pub fn is_sealed(&self, id: &ShardId) -> bool {
        self.shards.get(id).is_some_and(|entry| entry.succession.is_some())
    }

    pub fn get_shard(&self, id: &ShardId) -> Option<Arc<Shard>> {
        self.shards.get_index_of(id).map(|index| self.load_shard(index))
    }

    /// Returns the succession that sealed shard `id`.
    pub fn get_succession(&self, id: &ShardId) -> Option<Arc<Succession>> {
        self.load_succession(self.shards.get(id)?)
    }

    /// Returns the newest known shard of `owner` that holds `key`.
    pub fn find_shard(&self, owner: &LabId, key: &[u8]) -> Option<Arc<Shard>> {
        self.find_route(owner, key).map(|index| self.load_shard(index))
    }

    pub fn find_shard_id(&self, owner: &LabId, key: &[u8]) -> Option<ShardId> {
        self.find_route(owner, key).map(|index| self.shards.keys()[index])
    }

    /// Returns the newest known shards of `owner` that overlap `range`, in key order.
    pub fn list_shards(&self, owner: &LabId, range: &KeyRange) -> Vec<Arc<Shard>> {
        let Some(first_index) = self.find_route(owner, &range.start) else { return Vec::new() };
        let later = self.routes[owner].range::<[u8], _>((Bound::Excluded(&*range.start), Bound::Unbounded));
        let indexes = [first_index].into_iter().chain(later.map(|(_, &index)| index as usize));
        indexes
            .map(|index| self.load_shard(index))
            .take_while(|shard| shard.descriptor.range.overlaps(range))
            .collect()
    }

    /// Returns the ids of all newest known shards of `owner`, in key order.
    pub fn list_shard_ids(&self, owner: &LabId) -> impl Iterator<Item = ShardId> {
        let indexes = self.routes.get(owner).into_iter().flat_map(BTreeMap::values);
        indexes.map(|&index| self.shards.keys()[index as usize])
    }

    /// Returns the sealed and the newest shards of all owners, in the order of their addition from `start_index` on.
    pub fn list_all_shards(&self, start_index: usize) -> impl Iterator<Item = Arc<Shard>> {
        (start_index..self.shards.len()).map(|index| self.load_shard(index))
    }

    /// Returns `id` and then the ids of its ancestors, nearest first.
    pub fn list_lineage_ids(&self, id: ShardId) -> impl Iterator<Item = ShardId> {
        std::iter::successors(Some(id), |id| {
            Some(self.shards.keys()[self.shards.get(id)?.parent_index as usize]).filter(|parent| parent != id)
        })
    }

    /// Returns the oldest shard from which the lineage of shard `id` has kept its slot id and its replicas.
    pub fn find_placement_origin(&self, id: &ShardId) -> Option<Arc<Shard>> {
        Some(self.load_shard(self.shards.get(id)?.placement_origin_index as usize))
    }

    /// Returns the successions from the owner's first shard to shard `id`, oldest first.
    pub fn get_lineage(&self, id: &ShardId) -> Vec<Arc<Succession>> {
        let shards = self.list_lineage_ids(*id).filter_map(|id| self.get_shard(&id));
        let mut lineage = Vec::from_iter(shards.filter_map(|shard| shard.creation.clone()));
        lineage.reverse();
        lineage
    }

    /// Returns up to `limit` successions of shard `id` and of its descendants that overlap `range`, parents first.
    pub fn list_descendants(&self, id: &ShardId, range: &KeyRange, limit: usize) -> Vec<Arc<Succession>> {
        let mut successions = Vec::new();
        let mut pending = Vec::from_iter(self.shards.get(id));
        while let Some(entry) = pending.pop().filter(|_| successions.len() < limit) {
            let Some(succession) = self.load_succession(entry) else { continue };
            let successors = succession.seal.successors.iter().enumerate().rev();
            let overlapping = successors.filter(|(_, successor)| successor.range.overlaps(range));
            pending.extend(
                overlapping.map(|(offset, _)| &self.shards[entry.first_successor_index as usize + offset]),
            );
            successions.push(succession);
        }
        successions
    }

    fn find_route(&self, owner: &LabId, key: &[u8]) -> Option<usize> {
        let mut routes = self.routes.get(owner)?.range::<[u8], _>((Bound::Unbounded, Bound::Included(key)));
        routes.next_back().map(|(_, &index)| index as usize)
    }

    fn load_succession(&self, entry: &ShardEntry) -> Option<Arc<Succession>> {
        entry.succession.as_ref().map(|stored| self.spill_file.load_value(stored))
    }

    fn load_shard(&self, index: usize) -> Arc<Shard> {
        self.shards[index].shard.clone().unwrap_or_else(|| {
            let parent = &self.shards[self.shards[index].parent_index as usize];
            let creation = self.load_succession(parent).expect("a successor's parent is sealed");
            let descriptor = creation.seal.successors[index - parent.first_successor_index as usize].clone();
            Arc::new(Shard { id: self.shards.keys()[index], descriptor, creation: Some(creation) })
        })
    }

    /// A left or only successor has its parent's range start, so it replaces the parent's route.
    fn insert_shard(
        &mut self,
        descriptor: &Descriptor,
        parent_index: usize,
        creation: Option<&Spillable<Succession>>,
        keeps_placement: bool,
    ) {
        let id = descriptor.compute_id();
        let create_shard = |creation| Some(Arc::new(Shard { id, descriptor: descriptor.clone(), creation }));
        let shard = match creation {
            None => create_shard(None),
            Some(Spillable::Resident(succession)) => create_shard(Some(succession.clone())),
            Some(Spillable::Spilled { .. }) => None,
        };
        let entry = ShardEntry {
            shard,
            succession: None,
            parent_index: parent_index as u32,
            first_successor_index: 0,
            placement_origin_index: match keeps_placement {
                true => self.shards[parent_index].placement_origin_index,
                false => self.shards.len() as u32,
            },
        };
        let (index, _) = self.shards.insert_full(id, entry);
        self.routes
            .entry(descriptor.owner)
            .or_default()
            .insert(descriptor.range.start.as_slice().into(), index as u32);
    }
}
