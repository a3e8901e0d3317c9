//! The verified lineages of shards. A descriptor enters only as a lab's first shard or through a
//! certified seal of a known parent, so holding a [`Shard`] proves its lineage.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, CertifiedHead, Claim, Descriptor, ForcedStart, Hash, Head, HeadKind, KeyRange, LabId,
    MAX_TREE_KEY_BYTES, Member, Membership, QUORUM_SIZE, SavedRecord, Seal, ShardId, Signed, Verifier,
    VerifyError, WRITER_INDEX, Witness,
    sabotage::{Rule, is_enforced},
};

/// A certified seal: the link from a shard to its successors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    pub seal: Seal,
    pub certificate: Certificate,
    /// Empty unless the certificate has fewer receipts than a quorum.
    pub witnesses: Vec<Signed<Witness>>,
}

/// A descriptor with a verified lineage.
#[derive(Debug)]
#[non_exhaustive]
pub struct Shard {
    pub id: ShardId,
    pub descriptor: Descriptor,
    /// The succession that created this shard; `None` for a lab's first shard.
    pub creation: Option<Arc<Succession>>,
}

#[derive(Clone, Default)]
pub struct Directory {
    shards: foldhash::HashMap<ShardId, Arc<Shard>>,
    /// Indexed by the sealed shard.
    successions: foldhash::HashMap<ShardId, Arc<Succession>>,
    /// Per owner, the shards without a known successor by range start. They tile the key space.
    routes: BTreeMap<LabId, BTreeMap<Vec<u8>, Arc<Shard>>>,
    route_hashes: foldhash::HashMap<LabId, u64>,
}

impl Succession {
    /// Returns the id of the sealed shard.
    pub fn parent(&self) -> ShardId {
        self.certificate.certified.head.shard
    }
}

impl Seal {
    /// Verifies that the successors start at `head` and tile the range of `parent` with the derived slots.
    pub fn verify_successors(&self, parent: &Descriptor, head: &Head) -> Result<(), VerifyError> {
        let tiles_parent = match self.successors.as_slice() {
            [only] => only.range == parent.range && only.slot == parent.slot,
            [left, right] => {
                left.range.start == parent.range.start
                    && left.range.end.as_ref() == Some(&right.range.start)
                    && right.range.end == parent.range.end
                    && [left.slot, right.slot] == parent.slot.split()
                    && [left, right]
                        .iter()
                        .all(|half| !half.range.is_empty() && half.replicas == parent.replicas)
            }
            _ => false,
        };
        let is_valid = |successor: &Descriptor| {
            successor.owner == parent.owner
                && successor.has_distinct_labs()
                && successor
                    .origin
                    .is_some_and(|origin| (origin.parent, origin.counter) == (head.shard, head.counter))
        };
        if !tiles_parent {
            return Err(VerifyError::InvalidSeal("the successors do not tile the parent"));
        }
        if self.successors.iter().any(|successor| successor.range.start.len() > MAX_TREE_KEY_BYTES) {
            return Err(VerifyError::InvalidSeal("the split key is longer than any tree key"));
        }
        if !self.successors.iter().all(is_valid) {
            return Err(VerifyError::InvalidSeal("a successor has a wrong owner, origin or replica set"));
        }
        Ok(())
    }
}

impl ForcedStart {
    /// Returns whether `member` provably never votes again.
    pub fn is_gone(&self, member: &Member, membership: &Membership, verifier: &Verifier) -> bool {
        membership.is_retired(&member.node)
            || membership.get_member(&member.node).incarnation > member.incarnation
            || self.incarnations.iter().any(|notice| {
                notice.member.node == member.node
                    && notice.member.incarnation > member.incarnation
                    && verifier.verify(&member.node.key, notice).is_ok()
            })
    }

    /// Returns the member indexes that must all receipt a forced seal.
    pub fn list_remaining(
        &self,
        descriptor: &Descriptor,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Vec<u8> {
        let is_remaining =
            |index: &u8| !self.is_gone(&descriptor.replicas[usize::from(*index)], membership, verifier);
        (0..WRITER_INDEX).filter(is_remaining).chain([WRITER_INDEX]).collect()
    }
}

impl Shard {
    /// Returns the seal head from which this shard starts.
    pub fn base(&self) -> Option<&Signed<Head>> {
        self.creation.as_ref().map(|succession| succession.certificate.head())
    }

    /// Returns the root of this shard's tree at `head`, which is its base or one of its own heads.
    pub fn get_tree_root(&self, head: &Head) -> Hash {
        self.descriptor
            .origin
            .filter(|_| head.shard != self.id)
            .map_or(head.tree_root, |origin| origin.tree_root)
    }

    /// Verifies that `certified` is this shard's base or one of its certified heads, and returns
    /// the tree root against which proofs verify.
    pub fn verify_head(
        &self,
        certified: &CertifiedHead,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<Hash, VerifyError> {
        if certified.head.shard == self.id {
            if certified.head.is_sealed() {
                return Err(VerifyError::InvalidSeal("a head at or after a seal serves no reads"));
            }
            certified.verify_quorum(&self.descriptor, membership, verifier)?;
        } else if self.base() != Some(&certified.head) || !certified.receipts.is_empty() {
            return Err(VerifyError::WrongShard);
        }
        Ok(self.get_tree_root(&certified.head))
    }

    /// Returns claims such that [`Self::verify_head`] succeeds if all of them hold, for verification in a
    /// larger batch. Returns `None` for the base and for a head that is invalid whatever its signatures.
    pub fn list_head_claims(
        &self,
        certified: &CertifiedHead,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Option<Vec<Claim>> {
        let can_serve = certified.head.shard == self.id
            && !certified.head.is_sealed()
            && certified.receipts.len() >= QUORUM_SIZE;
        can_serve.then(|| certified.list_claims(&self.descriptor, membership, verifier))?
    }

    /// Verifies that `saved.record` was saved in this shard.
    pub fn verify_saved(
        &self,
        saved: &SavedRecord,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        let certificate = &saved.certificate;
        if certificate.certified.head.shard != self.id
            || !self.descriptor.range.contains(saved.record.header.key.as_bytes())
        {
            return Err(VerifyError::WrongShard);
        }
        certificate.certified.verify_quorum(&self.descriptor, membership, verifier)?;
        certificate.verify_ancestry(&self.descriptor, membership, verifier)?;
        certificate.head().verify_record(&saved.record)
    }

    /// Verifies that `succession`, whose parent is this shard, is a valid and certified seal.
    pub fn verify_succession(
        &self,
        succession: &Succession,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        let Succession { seal, certificate, witnesses } = succession;
        let head = certificate.head();
        if head.shard != self.id {
            return Err(VerifyError::WrongShard);
        }
        if head.kind != HeadKind::Seal || head.batch_root != seal.compute_hash() {
            return Err(VerifyError::RootMismatch("seal"));
        }
        seal.verify_successors(&self.descriptor, head)?;
        certificate.verify_ancestry(&self.descriptor, membership, verifier)?;
        let certified = &certificate.certified;
        // Only a forced seal can follow a seal in one shard. The membership then shows who is gone.
        let is_forced = seal.forced.is_some()
            || (certified.head.kind == HeadKind::Seal && certified.head.counter > head.counter);
        if !is_forced || certified.receipts.len() >= QUORUM_SIZE {
            if !witnesses.is_empty() {
                return Err(VerifyError::InvalidSeal("a seal with a quorum must have no witnesses"));
            }
            return certified.verify_quorum(&self.descriptor, membership, verifier);
        }
        let forced = seal.forced.clone().unwrap_or_default();
        let remaining = forced.list_remaining(&self.descriptor, membership, verifier);
        let has_receipt =
            |index: &u8| certified.receipts.iter().any(|receipt| receipt.member_index == *index);
        if remaining.len() > QUORUM_SIZE || !remaining.iter().all(has_receipt) {
            return Err(VerifyError::InvalidSeal(
                "a forced seal needs two gone replicas and all remaining members",
            ));
        }
        if is_enforced(Rule::WitnessForcedSeal) {
            self.verify_witnesses(witnesses, certified.receipts.len() - 1, membership, verifier)?;
        }
        // Once all replicas are gone, no replica keeps the owner from naming its own keys.
        let mut nodes = seal.successors[0].replicas.iter().map(|replica| replica.node);
        if let Some(node) =
            nodes.find(|node| !self.descriptor.has_replica_node(node) && !membership.is_known_node(node))
        {
            return Err(VerifyError::UnknownSigner(node));
        }
        certified.verify_signatures(&self.descriptor, membership, verifier)
    }
}

impl Directory {
    pub fn new(membership: &Membership) -> Self {
        let mut directory = Self::default();
        directory.add_first_shards(membership);
        directory
    }

    /// Adds the first shard of each lab that is new in `membership`.
    pub fn add_first_shards(&mut self, membership: &Membership) {
        for descriptor in membership.list_first_descriptors() {
            if !self.routes.contains_key(&descriptor.owner) {
                self.insert_shard(descriptor.clone(), None);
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
        if let Some(known) = self.successions.get(&parent) {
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
    /// Parents must be added before their successors.
    pub fn add_trusted_succession(&mut self, succession: &Arc<Succession>) {
        if self.successions.insert(succession.parent(), succession.clone()).is_none() {
            if let Some(parent) = self.shards.get(&succession.parent()) {
                *self.route_hashes.entry(parent.descriptor.owner).or_default() ^=
                    u64::from_le_bytes(parent.id.0.as_chunks().0[0]);
            }
            for descriptor in &succession.seal.successors {
                self.insert_shard(descriptor.clone(), Some(succession.clone()));
            }
        }
    }

    /// Returns a checksum of the set of known successions of `owner`.
    pub fn get_route_hash(&self, owner: &LabId) -> u64 {
        self.route_hashes.get(owner).copied().unwrap_or(0)
    }

    /// Returns the number of shards of `owner` without a known successor.
    pub fn count_shards(&self, owner: &LabId) -> usize {
        self.routes.get(owner).map_or(0, BTreeMap::len)
    }

    pub fn get_shard(&self, id: &ShardId) -> Option<&Arc<Shard>> {
        self.shards.get(id)
    }

    /// Returns the succession that sealed shard `id`.
    pub fn get_succession(&self, id: &ShardId) -> Option<&Arc<Succession>> {
        self.successions.get(id)
    }

    /// Returns the newest known shard of `owner` that holds `key`.
    pub fn find_shard(&self, owner: &LabId, key: &[u8]) -> Option<&Arc<Shard>> {
        use std::ops::Bound::{Included, Unbounded};
        self.routes
            .get(owner)?
            .range::<[u8], _>((Unbounded, Included(key)))
            .next_back()
            .map(|(_, shard)| shard)
    }

    /// Returns the newest known shards of `owner` that overlap `range`, in key order.
    pub fn list_shards(&self, owner: &LabId, range: &KeyRange) -> Vec<Arc<Shard>> {
        let Some(first) = self.find_shard(owner, &range.start) else { return Vec::new() };
        let shards = self.routes[owner].range(first.descriptor.range.start.clone()..).map(|(_, shard)| shard);
        shards.take_while(|shard| shard.descriptor.range.overlaps(range)).cloned().collect()
    }

    /// Returns the successions from the owner's first shard to shard `id`, oldest first.
    pub fn get_lineage(&self, id: &ShardId) -> Vec<Arc<Succession>> {
        let get_creation = |id: &ShardId| self.shards.get(id)?.creation.clone();
        let mut lineage: Vec<_> =
            std::iter::successors(get_creation(id), |link| get_creation(&link.parent())).collect();
        lineage.reverse();
        lineage
    }

    /// Returns up to `limit` successions of shard `id` and of its descendants that overlap `range`, parents first.
    pub fn list_descendants(&self, id: &ShardId, range: &KeyRange, limit: usize) -> Vec<Arc<Succession>> {
        let mut successions = Vec::new();
        let mut pending = vec![*id];
        while let Some(id) = pending.pop().filter(|_| successions.len() < limit) {
            let Some(succession) = self.successions.get(&id) else { continue };
            let successors = succession.seal.successors.iter().rev();
            pending.extend(
                successors.filter(|successor| successor.range.overlaps(range)).map(Descriptor::compute_id),
            );
            successions.push(succession.clone());
        }
        successions
    }

    /// A left or only successor has its parent's range start, so it replaces the parent's route.
    fn insert_shard(&mut self, descriptor: Descriptor, creation: Option<Arc<Succession>>) {
        let shard = Arc::new(Shard { id: descriptor.compute_id(), descriptor, creation });
        self.routes
            .entry(shard.descriptor.owner)
            .or_default()
            .insert(shard.descriptor.range.start.clone(), shard.clone());
        self.shards.insert(shard.id, shard);
    }
}
