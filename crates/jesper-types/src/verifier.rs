//! Verification of signed payloads, singly and in batches. Decompressed keys and valid signatures are cached.

use ed25519_zebra::VerificationKey;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use sha2::{Digest, Sha256};

use crate::{
    Hash, MAX_PAYLOADS_PER_SIGNATURE, MAX_SIGNATURE_PATH_LENGTH, PoolId, PublicKey, SecretKey, Signable,
    Signature, Signed, VerifyError, ed25519::verify_signatures,
};

const ROOT_CACHE_SIZE: usize = 1 << 15;
/// A simulation creates a verifier for every client and every restart of a node.
const SIMULATED_ROOT_CACHE_SIZE: usize = 1 << 10;
const CACHE_PAGE_LENGTH: usize = 128;
const MAX_CACHED_KEYS: usize = 8192;

/// Verifies signatures for one pool. It is shared between threads.
pub struct Verifier {
    pool: PoolId,
    /// A direct-mapped cache of the fingerprints of valid claims, in pages that are empty until their first use.
    verified: Box<[Mutex<Vec<Hash>>]>,
    keys: RwLock<HashMap<PublicKey, VerificationKey>>,
}

/// The statement that `key` signed a batch root.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    key: PublicKey,
    root: Hash,
    bytes: [u8; 64],
    fingerprint: Hash,
}

impl Verifier {
    pub fn new(pool: PoolId) -> Self {
        let cache_size =
            if crate::fault_injection::is_simulated() { SIMULATED_ROOT_CACHE_SIZE } else { ROOT_CACHE_SIZE };
        let verified = (0..cache_size / CACHE_PAGE_LENGTH).map(|_| Mutex::default()).collect();
        Self { pool, verified, keys: RwLock::default() }
    }

    pub fn pool(&self) -> &PoolId {
        &self.pool
    }

    pub fn verify<T: Signable>(&self, key: &PublicKey, signed: &Signed<T>) -> Result<(), VerifyError> {
        self.verify_detached(key, &signed.payload, &signed.signature)
    }

    pub fn verify_detached<T: Signable>(
        &self,
        key: &PublicKey,
        payload: &T,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        let is_valid = signature.path.len() <= MAX_SIGNATURE_PATH_LENGTH
            && self.verify_batch(vec![self.create_claim(key, payload, signature)]);
        if is_valid { Ok(()) } else { Err(VerifyError::InvalidSignature(T::DOMAIN)) }
    }

    pub fn create_claim<T: Signable>(&self, key: &PublicKey, payload: &T, signature: &Signature) -> Claim {
        Claim::new(*key, signature.compute_root(payload.compute_digest(&self.pool)), signature.bytes)
    }

    /// Returns whether all claims hold, and if so caches them. Calling this first makes the
    /// individual `verify` calls cheap; those calls then identify an invalid signature.
    pub fn verify_batch(&self, mut claims: Vec<Claim>) -> bool {
        claims.retain(|claim| !self.is_cached(claim));
        if claims.is_empty() {
            return true;
        }
        claims.sort_unstable();
        claims.dedup();
        #[cfg(feature = "simulation")]
        claims.retain(|claim| !self.accept_simulated_claim(claim));
        let items = claims.iter().map(|claim| (claim.key, claim.root, claim.bytes));
        let is_valid = verify_signatures(items, |key| self.decompress_key(key));
        if is_valid {
            claims.iter().for_each(|claim| self.cache_claim(claim));
        }
        is_valid
    }

    /// Returns whether an earlier verification has shown that `claim` holds.
    pub fn is_cached(&self, claim: &Claim) -> bool {
        let (page, index) = self.get_cache_entry(claim);
        page.lock().get(index) == Some(&claim.fingerprint)
    }

    /// Frees the memory of both caches.
    pub fn clear_caches(&self) {
        self.verified.iter().for_each(|page| *page.lock() = Vec::new());
        *self.keys.write() = HashMap::default();
    }

    /// Like [`SecretKey::sign_digests`], and caches the signatures, which peers return in certificates.
    pub fn sign_digests(&self, secret: &SecretKey, digests: &[Hash]) -> Vec<Signature> {
        let signatures = secret.sign_digests(digests);
        for (digest, signature) in digests.iter().zip(&signatures).step_by(MAX_PAYLOADS_PER_SIGNATURE) {
            self.cache_claim(&Claim::new(
                secret.public_key(),
                signature.compute_root(*digest),
                signature.bytes,
            ));
        }
        signatures
    }

    /// Counts and caches `claim` if it has a valid simulated signature.
    #[cfg(feature = "simulation")]
    fn accept_simulated_claim(&self, claim: &Claim) -> bool {
        use crate::fault_injection::{SIGNATURE_COUNTS, simulate_signature};
        let is_valid = simulate_signature(&claim.key, &claim.root) == Some(claim.bytes);
        if is_valid {
            SIGNATURE_COUNTS.with(|counts| counts.update(|(signed, verified)| (signed, verified + 1)));
            self.cache_claim(claim);
        }
        is_valid
    }

    fn cache_claim(&self, claim: &Claim) {
        let (page, index) = self.get_cache_entry(claim);
        let mut page = page.lock();
        page.resize(CACHE_PAGE_LENGTH, [0; 32]);
        page[index] = claim.fingerprint;
    }

    fn get_cache_entry(&self, claim: &Claim) -> (&Mutex<Vec<Hash>>, usize) {
        let index = usize::from(u16::from_le_bytes([claim.fingerprint[0], claim.fingerprint[1]]));
        (&self.verified[index / CACHE_PAGE_LENGTH % self.verified.len()], index % CACHE_PAGE_LENGTH)
    }

    fn decompress_key(&self, key: &PublicKey) -> Option<VerificationKey> {
        if let Some(decompressed) = self.keys.read().get(key) {
            return Some(*decompressed);
        }
        let decompressed = key.decompress()?;
        let mut keys = self.keys.write();
        if keys.len() >= MAX_CACHED_KEYS {
            keys.clear();
        }
        keys.insert(*key, decompressed);
        Some(decompressed)
    }
}

impl Claim {
    pub(crate) fn new(key: PublicKey, root: Hash, bytes: [u8; 64]) -> Self {
        let hasher = Sha256::new().chain_update(key.0).chain_update(root).chain_update(bytes);
        Self { key, root, bytes, fingerprint: hasher.finalize().into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Signable for u32 {
        const DOMAIN: &'static str = "test";
    }

    #[test]
    fn cache_accepts_only_the_exact_key_payload_and_signature() {
        let (verifier, secret) = (Verifier::new(PoolId([1; 32])), SecretKey::from_seed([2; 32]));
        let (key, other_key) = (secret.public_key(), SecretKey::from_seed([3; 32]).public_key());
        let digests: Vec<_> = (0..300u32).map(|payload| payload.compute_digest(verifier.pool())).collect();
        for (payload, mut signature) in (0u32..).zip(verifier.sign_digests(&secret, &digests)) {
            assert!(verifier.is_cached(&verifier.create_claim(&key, &payload, &signature)));
            assert!(verifier.verify_detached(&other_key, &payload, &signature).is_err());
            assert!(verifier.verify_detached(&key, &300, &signature).is_err());
            signature.bytes[payload as usize % 64] ^= 1;
            assert!(verifier.verify_detached(&key, &payload, &signature).is_err());
        }
    }

    #[test]
    fn cleared_cache_holds_no_memory_and_fills_again() {
        let (verifier, secret) = (Verifier::new(PoolId([1; 32])), SecretKey::from_seed([2; 32]));
        let count_pages = || verifier.verified.iter().filter(|page| page.lock().capacity() > 0).count();
        for _ in 0..2 {
            verifier.verify(&secret.public_key(), &secret.sign(verifier.pool(), 7u32)).unwrap();
            assert_eq!(count_pages(), 1);
            verifier.clear_caches();
            assert_eq!(count_pages(), 0);
        }
    }

    #[test]
    fn batch_signature_covers_only_its_payloads_in_its_pool() {
        let pool = PoolId([1; 32]);
        let secret = SecretKey::from_seed([2; 32]);
        let (verifier, foreign) = (Verifier::new(pool), Verifier::new(PoolId([3; 32])));
        for count in [1u32, 2, 5, 300] {
            let digests: Vec<_> = (0..count).map(|payload| payload.compute_digest(&pool)).collect();
            for (payload, signature) in (0..count).zip(secret.sign_digests(&digests)) {
                assert!(verifier.verify_detached(&secret.public_key(), &payload, &signature).is_ok());
                assert!(verifier.verify_detached(&secret.public_key(), &count, &signature).is_err());
                assert!(foreign.verify_detached(&secret.public_key(), &payload, &signature).is_err());
            }
        }
    }
}
