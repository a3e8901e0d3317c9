//! Secret keys and signed payloads. One Ed25519 signature covers a Merkle tree of payloads, so a
//! node signs all heads and receipts of one event loop iteration at once.

use std::{fmt, ops::Deref, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, PoolId, PublicKey, hash_statement};

/// The longest Merkle path that a signature may have.
pub const MAX_SIGNATURE_PATH_LENGTH: usize = 8;
pub(crate) const MAX_PAYLOADS_PER_SIGNATURE: usize = 1 << MAX_SIGNATURE_PATH_LENGTH;

/// A payload with its own signature domain.
pub trait Signable: BorshSerialize {
    const DOMAIN: &'static str;

    /// Returns the digest that a signature on this payload covers in `pool`.
    fn compute_digest(&self, pool: &PoolId) -> Hash {
        hash_statement(Self::DOMAIN, &(pool, self))
    }
}

/// An Ed25519 signature on the root of a batch, with one payload's path to that root.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signature {
    #[borsh(deserialize_with = "crate::decode_bounded_list::<MAX_SIGNATURE_PATH_LENGTH, Hash, _>")]
    pub path: Vec<Hash>,
    pub bytes: [u8; 64],
}

/// A payload with a signature that has not necessarily been verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub payload: T,
    pub signature: Signature,
}

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    public_key: PublicKey,
    key_pair: Arc<Ed25519KeyPair>,
}

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(crate::test_hooks::derive_key_seed().unwrap_or_else(rand::random))
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("every 32-byte seed is valid");
        let public_key = PublicKey(key_pair.public_key().as_ref().try_into().expect("keys have 32 bytes"));
        Self { seed, public_key, key_pair: Arc::new(key_pair) }
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub fn sign<T: Signable>(&self, pool: &PoolId, payload: T) -> Signed<T> {
        let bytes = self.sign_root(&payload.compute_digest(pool));
        Signed { payload, signature: Signature { path: Vec::new(), bytes } }
    }

    /// Returns one signature per digest from [`Signable::compute_digest`].
    pub fn sign_digests(&self, digests: &[Hash]) -> Vec<Signature> {
        digests.chunks(MAX_PAYLOADS_PER_SIGNATURE).flat_map(|batch| self.sign_batch(batch)).collect()
    }

    fn sign_batch(&self, digests: &[Hash]) -> impl Iterator<Item = Signature> {
        let mut paths = vec![Vec::new(); digests.len()];
        let mut level = digests.to_vec();
        let mut height = 0;
        while level.len() > 1 {
            for (index, path) in paths.iter_mut().enumerate() {
                path.extend(level.get((index >> height) ^ 1));
            }
            level = level.chunks(2).map(|pair| pair[1..].iter().fold(pair[0], hash_pair)).collect();
            height += 1;
        }
        let bytes = self.sign_root(&level[0]);
        paths.into_iter().map(move |path| Signature { path, bytes })
    }

    fn sign_root(&self, root: &Hash) -> [u8; 64] {
        #[cfg(feature = "simulation")]
        if let Some(bytes) = crate::fault_injection::simulate_signature(&self.public_key, root) {
            crate::fault_injection::SIGNATURE_COUNTS
                .with(|counts| counts.update(|(signed, verified)| (signed + 1, verified)));
            return bytes;
        }
        self.key_pair.sign(root).as_ref().try_into().expect("signatures have 64 bytes")
    }
}

impl Signature {
    /// Returns the batch root, which is the Ed25519 message.
    pub fn compute_root(&self, digest: Hash) -> Hash {
        self.path.iter().fold(digest, hash_pair)
    }
}

impl<T> Deref for Signed<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.payload
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.bytes[..4]))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "SecretKey({:?})", self.public_key)
    }
}

/// Sorting the pair makes directions unnecessary: a payload's index in a batch has no meaning.
fn hash_pair(first: Hash, second: &Hash) -> Hash {
    hash_statement("jesper.signature-batch", &(first.min(*second), first.max(*second)))
}
