//! Owner-signed heads that left this node's logs or could not enter them. Each may be one side of a fork.
//! They are stored in the ledger's metadata; `core::head_exchange` passes them on and removes them.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_store::Ledger;
use jesper_types::*;

use crate::{SECOND, context::Context};

const MAX_HEADS_PER_SHARE: usize = 1024;
/// A full share refuses new heads rather than evict one that is younger than this.
const MIN_RETENTION: u64 = 30 * SECOND;
const METADATA_PREFIX: &[u8] = b"head/";

/// A head's counter and hash. Heads that can contradict each other are adjacent in this order.
pub(crate) type HeadKey = (Counter, Hash);

#[derive(Default)]
pub(crate) struct UnloggedHeads {
    entries: BTreeMap<HeadKey, UnloggedHead>,
    /// The keys of each share, oldest first.
    shares: BTreeMap<Share, BTreeSet<(Timestamp, HeadKey)>>,
    /// The heads of which this node may be the only honest holder.
    pub urgent_keys: BTreeSet<HeadKey>,
}

pub(crate) struct UnloggedHead {
    pub head: Signed<Head>,
    share: Share,
    pub added_at: Timestamp,
    pub reviewed_at: Timestamp,
    /// The ledger position from which a restart finds the head; `None` if the disk was full.
    pub position: Option<u64>,
    /// The replicas that have confirmed that they hold the head.
    pub holders: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum HeadSource {
    /// The head left this node's log.
    Log,
    /// A writer or client of this lab sent it.
    Direct(LabId),
    /// A node of this lab holds it too, and forwards it to all replicas.
    Forwarded(LabId),
}

/// Each share has its own limit, so that no lab can displace the heads of another owner or source.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Share {
    /// `None` if the signer is unknown, because anyone can then have signed the head.
    owner: Option<LabId>,
    source: HeadSource,
}

impl UnloggedHeads {
    pub fn load(ledger: &Ledger, now: Timestamp) -> Self {
        let mut heads = Self::default();
        for (_, value) in ledger.list_metadata(METADATA_PREFIX) {
            let (head, share) = decode(&value).expect("the ledger returns the metadata that was stored");
            heads.insert_head(head, share, now, Some(0));
        }
        heads
    }

    pub fn iter(&self) -> impl Iterator<Item = (&HeadKey, &UnloggedHead)> {
        self.entries.iter()
    }

    pub fn get_entry(&mut self, key: &HeadKey) -> Option<&mut UnloggedHead> {
        self.entries.get_mut(key)
    }

    pub fn list_heads_at(&self, counter: Counter) -> impl Iterator<Item = &Signed<Head>> {
        self.entries.range((counter, [0; 32])..=(counter, [u8::MAX; 32])).map(|(_, entry)| &entry.head)
    }

    /// Returns whether a further head of `owner` that leaves a log would evict a recent one.
    pub fn is_log_share_full(&self, owner: LabId, now: Timestamp) -> bool {
        self.is_full(&Share { owner: Some(owner), source: HeadSource::Log }, now)
    }

    fn is_full(&self, share: &Share, now: Timestamp) -> bool {
        self.find_excess(share).is_some_and(|(added_at, _)| now.abs_diff(added_at) < MIN_RETENTION)
    }

    /// Returns the oldest head of `share` if that has reached its limit.
    fn find_excess(&self, share: &Share) -> Option<(Timestamp, HeadKey)> {
        self.shares.get(share).filter(|keys| keys.len() >= MAX_HEADS_PER_SHARE)?.first().copied()
    }

    fn insert_head(&mut self, head: Signed<Head>, share: Share, now: Timestamp, position: Option<u64>) {
        let key = compute_head_key(&head);
        self.shares.entry(share).or_default().insert((now, key));
        let holders = BTreeSet::new();
        self.entries
            .insert(key, UnloggedHead { head, share, added_at: now, reviewed_at: now, position, holders });
    }
}

impl Context {
    /// Stores `head`, whose signature is verified. Returns false if its share is full.
    ///
    /// A head from the log has a receipt, so it is never refused. Its owner's next commits are refused instead.
    pub fn keep_head(&mut self, head: &Signed<Head>, source: HeadSource) -> bool {
        let (key, signer) = (compute_head_key(head), head.signer.node);
        if !self.unlogged_heads.entries.contains_key(&key) {
            let share = Share { owner: self.membership.is_known_node(&signer).then_some(signer.lab), source };
            while let Some((added_at, oldest)) = self.unlogged_heads.find_excess(&share)
                && self.has_elapsed(added_at, MIN_RETENTION)
            {
                self.remove_head(&oldest);
            }
            if source != HeadSource::Log && self.unlogged_heads.is_full(&share, self.now) {
                return false;
            }
            let value = encode(&(head, share));
            let position = self.ledger.has_space(value.len() as u64).then(|| {
                self.ledger.put_metadata(&get_metadata_key(&key), value);
                self.ledger.appended_position()
            });
            self.unlogged_heads.insert_head(head.clone(), share, self.now, position);
        }
        if !matches!(source, HeadSource::Forwarded(_)) {
            self.unlogged_heads.urgent_keys.insert(key);
        }
        true
    }

    pub fn remove_head(&mut self, key: &HeadKey) {
        let heads = &mut self.unlogged_heads;
        let Some(UnloggedHead { share, added_at, .. }) = heads.entries.remove(key) else { return };
        let keys = heads.shares.get_mut(&share).expect("every entry is listed in its share");
        keys.remove(&(added_at, *key));
        if keys.is_empty() {
            heads.shares.remove(&share);
        }
        self.ledger.delete_metadata(&get_metadata_key(key));
    }
}

pub(crate) fn compute_head_key(head: &Head) -> HeadKey {
    (head.counter, head.compute_hash())
}

fn get_metadata_key((_, hash): &HeadKey) -> Vec<u8> {
    [METADATA_PREFIX, hash].concat()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use jesper_store::{MemoryDisk, StoreConfig};

    use super::*;

    #[test]
    fn full_share_refuses_only_heads_without_a_receipt_and_evicts_only_old_ones() {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let (node, key) = (pool.labs[0].get_node(0), &pool.labs[0].node_keys[0]);
        let ledger = Ledger::format(Arc::new(MemoryDisk::new(1)), StoreConfig::default(), 0).unwrap();
        let mut context =
            Context::new(node, key.clone(), Arc::new(pool.membership.clone()), ledger, [0; 32], 0);
        let head = Head {
            shard: ShardId([0; 32]),
            counter: Counter::default(),
            kind: HeadKind::Write,
            signer: context.me,
            timestamp: 0,
            tree_root: [0; 32],
            batch_root: [0; 32],
            log_root: [0; 32],
        };
        let mut head = key.sign(&pool.config.id, head);
        let mut count_kept = |context: &mut Context, source, head_count| {
            let keep_next = |_: &usize| {
                head.payload.counter.sequence += 1;
                context.keep_head(&head, source)
            };
            (0..head_count).filter(keep_next).count()
        };
        let (writer, excess_count) = (HeadSource::Direct(node.lab), MAX_HEADS_PER_SHARE + 5);
        assert_eq!(count_kept(&mut context, writer, excess_count), MAX_HEADS_PER_SHARE);
        assert!(!context.unlogged_heads.is_log_share_full(node.lab, 0));
        assert_eq!(count_kept(&mut context, HeadSource::Log, excess_count), excess_count);
        assert!(context.unlogged_heads.is_log_share_full(node.lab, 0));

        context.now = MIN_RETENTION;
        assert!(!context.unlogged_heads.is_log_share_full(node.lab, context.now));
        assert_eq!([writer, HeadSource::Log].map(|source| count_kept(&mut context, source, 1)), [1, 1]);
        assert_eq!(UnloggedHeads::load(&context.ledger, 0).iter().count(), 2 * MAX_HEADS_PER_SHARE);
    }
}
