//! Generates a value of any wire type by decoding it from a random source. The source selects its bytes by the size of
//! each read, so ids, keys and counters are mostly ones that the pool knows. A new variant needs no generator.

use std::io;

use borsh::BorshDeserialize;
use jesper_types::{Hash, NodeId};
use rand::{Rng, RngCore, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{config::choose_value, workload::create_key};

const MAX_DECODING_ATTEMPTS: usize = 500;
/// Exceeds the variant count of every wire enum.
const VARIANT_LIMIT: u8 = 32;

/// Values from the pool's state. No list is empty.
pub struct Dictionary {
    pub nodes: Vec<NodeId>,
    pub hashes: Vec<Hash>,
    pub integers: Vec<u64>,
}

struct ByteSource<'a> {
    rng: &'a mut ChaCha8Rng,
    dictionary: &'a Dictionary,
    /// The node whose lab id the previous read returned.
    node: Option<NodeId>,
}

impl Dictionary {
    pub fn generate_value<T: BorshDeserialize>(&self, rng: &mut ChaCha8Rng) -> T {
        std::iter::repeat_with(|| self.decode_after(rng, &[]))
            .flatten()
            .next()
            .expect("the iterator is infinite")
    }

    /// As [`Self::generate_value`] for an enum, whose variants are then equally likely.
    pub fn generate_variant<T: BorshDeserialize>(&self, rng: &mut ChaCha8Rng) -> T {
        loop {
            let tag = rng.random_range(0..VARIANT_LIMIT);
            if is_variant_tag::<T>(tag)
                && let Some(value) = (0..MAX_DECODING_ATTEMPTS).find_map(|_| self.decode_after(rng, &[tag]))
            {
                return value;
            }
        }
    }

    fn decode_after<T: BorshDeserialize>(&self, rng: &mut ChaCha8Rng, prefix: &[u8]) -> Option<T> {
        T::deserialize_reader(&mut io::Read::chain(prefix, ByteSource { rng, dictionary: self, node: None }))
            .ok()
    }
}

impl io::Read for ByteSource<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self { rng, dictionary, node } = self;
        let (previous_node, key) = (node.take(), create_key(rng.random_range(0..4)));
        match buffer.len() {
            1 => buffer[0] = choose_value(rng, [0, 0, 0, 0, 1, 1, 1, 1, 2, 3, 5, u8::MAX]),
            4 => {
                let length = choose_value(rng, [0, 0, 1, 1, 2, key.as_bytes().len() as u32]);
                buffer.copy_from_slice(&length.to_le_bytes());
            }
            8 => {
                let (known, small) = (choose_item(rng, &dictionary.integers), rng.random_range(0..8));
                let integers =
                    [known, known, known.wrapping_add(1), small, small, 1 << 48, u64::MAX - 1, u64::MAX];
                buffer.copy_from_slice(&choose_value(rng, integers).to_le_bytes());
            }
            16 => buffer.copy_from_slice(&node.insert(choose_item(rng, &dictionary.nodes)).lab.0),
            32 => match previous_node.filter(|_| rng.random_bool(0.9)) {
                Some(node) => buffer.copy_from_slice(&node.key.0),
                None if rng.random_bool(0.9) => buffer.copy_from_slice(&choose_item(rng, &dictionary.hashes)),
                None => rng.fill_bytes(buffer),
            },
            length if length == key.as_bytes().len() => buffer.copy_from_slice(key.as_bytes()),
            _ => rng.fill_bytes(buffer),
        }
        Ok(buffer.len())
    }
}

/// The decoder stops at an invalid tag. After a valid one it succeeds, or reads on.
fn is_variant_tag<T: BorshDeserialize>(tag: u8) -> bool {
    let mut unread: &[u8] = &[tag, 0];
    T::deserialize_reader(&mut unread).is_ok() || unread.is_empty()
}

pub fn choose_item<T: Clone>(rng: &mut impl Rng, items: &[T]) -> T {
    items.choose(rng).expect("items is not empty").clone()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use jesper_protocol::{PeerMessage, ShardMessage, gossip::GossipMessage, message::AuditMessage};
    use jesper_types::{LabId, encode, wire::Request};
    use rand::SeedableRng;

    use super::*;

    fn assert_all_variants<T: BorshDeserialize + borsh::BorshSerialize>() {
        let nodes = vec![NodeId { lab: LabId([1; 16]), key: Default::default() }];
        let dictionary = Dictionary { nodes, hashes: vec![[2; 32]], integers: vec![3] };
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let tags = BTreeSet::from_iter((0..500).map(|_| encode(&dictionary.generate_variant::<T>(rng))[0]));
        assert!(tags.len() > 5);
        assert_eq!(tags, (0..=u8::MAX).filter(|tag| is_variant_tag::<T>(*tag)).collect());
    }

    #[test]
    fn every_message_and_request_type_is_generated() {
        assert_all_variants::<PeerMessage>();
        assert_all_variants::<ShardMessage>();
        assert_all_variants::<GossipMessage>();
        assert_all_variants::<AuditMessage>();
        assert_all_variants::<Request>();
    }
}
