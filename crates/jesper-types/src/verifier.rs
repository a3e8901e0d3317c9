//! Signature verification under the ZIP 215 rules, which give single and batch verification the
//! same result, so evidence transfers. Decompressed keys and verified batch roots are cached.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use sha2::{Digest, Sha512};

use crate::{Hash, MAX_SIGNATURE_PATH_LENGTH, PoolId, PublicKey, Signable, Signature, Signed, VerifyError};

const ROOT_CACHE_SIZE: usize = 1 << 15;
/// A simulation creates a verifier for every client and every restart of a node.
const SIMULATED_ROOT_CACHE_SIZE: usize = 1 << 10;
const MAX_CACHED_KEYS: usize = 8192;

/// Verifies signatures for one pool. It is shared between threads.
pub struct Verifier {
    pool: PoolId,
    /// A direct-mapped cache of the fingerprints of valid claims.
    verified: Box<[Mutex<Hash>]>,
    points: RwLock<HashMap<PublicKey, EdwardsPoint>>,
}

/// The statement that `key` signed a batch root.
#[derive(Clone, Copy)]
pub struct Claim {
    key: PublicKey,
    root: Hash,
    bytes: [u8; 64],
    fingerprint: Hash,
}

impl PublicKey {
    /// Returns false for encodings that are no curve point and for small-order keys, which accept forgeries.
    pub fn is_valid(&self) -> bool {
        self.decompress().is_some()
    }

    fn decompress(&self) -> Option<EdwardsPoint> {
        CompressedEdwardsY(self.0).decompress().filter(|point| !point.is_small_order())
    }
}

impl Verifier {
    pub fn new(pool: PoolId) -> Self {
        let cache_size =
            if crate::sabotage::is_simulated() { SIMULATED_ROOT_CACHE_SIZE } else { ROOT_CACHE_SIZE };
        let verified = (0..cache_size).map(|_| Mutex::new([0; 32])).collect();
        Self { pool, verified, points: RwLock::default() }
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
        let root = signature.compute_root(payload.compute_digest(&self.pool));
        let fingerprint =
            blake3::Hasher::new().update(&key.0).update(&root).update(&signature.bytes).finalize().into();
        Claim { key: *key, root, bytes: signature.bytes, fingerprint }
    }

    /// Returns whether all claims hold, and if so caches them. Calling this first makes the
    /// individual `verify` calls cheap; those calls then identify an invalid signature.
    pub fn verify_batch(&self, mut claims: Vec<Claim>) -> bool {
        #[cfg(feature = "simulation")]
        claims.retain(|claim| {
            crate::sabotage::simulate_signature(&claim.key, &claim.root) != Some(claim.bytes)
        });
        claims.retain(|claim| !self.is_cached(claim));
        if claims.is_empty() {
            return true;
        }
        claims.sort_unstable_by_key(|claim| (claim.key, claim.fingerprint));
        claims.dedup_by_key(|claim| claim.fingerprint);
        let is_valid = self.compute_residual(&claims).is_some_and(|sum| sum.mul_by_cofactor().is_identity());
        if is_valid {
            claims.iter().for_each(|claim| *self.get_cache_entry(claim).lock() = claim.fingerprint);
        }
        is_valid
    }

    /// Returns whether an earlier verification has shown that `claim` holds.
    pub fn is_cached(&self, claim: &Claim) -> bool {
        *self.get_cache_entry(claim).lock() == claim.fingerprint
    }

    fn get_cache_entry(&self, claim: &Claim) -> &Mutex<Hash> {
        let index = u16::from_le_bytes([claim.fingerprint[0], claim.fingerprint[1]]);
        &self.verified[usize::from(index) % self.verified.len()]
    }

    fn get_point(&self, key: &PublicKey) -> Option<EdwardsPoint> {
        if let Some(point) = self.points.read().get(key) {
            return Some(*point);
        }
        let point = key.decompress()?;
        let mut points = self.points.write();
        if points.len() >= MAX_CACHED_KEYS {
            points.clear();
        }
        points.insert(*key, point);
        Some(point)
    }

    /// Returns the sum of `weight * (R + k * A - s * B)` over `claims`, which are sorted by key.
    fn compute_residual(&self, claims: &[Claim]) -> Option<EdwardsPoint> {
        if let [claim] = claims {
            let (commitment, challenge, response) = claim.parse_signature()?;
            let key = self.get_point(&claim.key)?;
            return Some(
                commitment + EdwardsPoint::vartime_double_scalar_mul_basepoint(&challenge, &key, &-response),
            );
        }
        let mut scalars = vec![Scalar::ZERO];
        let mut points = vec![ED25519_BASEPOINT_POINT];
        for group in claims.chunk_by(|first, second| first.key == second.key) {
            let mut key_scalar = Scalar::ZERO;
            for claim in group {
                let (commitment, challenge, response) = claim.parse_signature()?;
                let weight = Scalar::from(rand::random::<u128>());
                scalars[0] -= weight * response;
                key_scalar += weight * challenge;
                scalars.push(weight);
                points.push(commitment);
            }
            scalars.push(key_scalar);
            points.push(self.get_point(&group[0].key)?);
        }
        Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
    }
}

impl Claim {
    fn parse_signature(&self) -> Option<(EdwardsPoint, Scalar, Scalar)> {
        let commitment = *self.bytes.first_chunk::<32>()?;
        let response = Option::from(Scalar::from_canonical_bytes(*self.bytes.last_chunk()?))?;
        let hash = Sha512::new().chain_update(commitment).chain_update(self.key.0).chain_update(self.root);
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        Some((CompressedEdwardsY(commitment).decompress()?, challenge, response))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    impl Signable for u32 {
        const DOMAIN: &'static str = "test";
    }

    #[test]
    fn single_and_batch_verification_agree_with_zebra_on_every_bit_flip() {
        let pool = PoolId([1; 32]);
        let secret = SecretKey::from_seed([2; 32]);
        let key = secret.public_key();
        let reference_key = ed25519_zebra::VerificationKey::try_from(key.0).unwrap();
        let other = secret.sign(&pool, 8u32);
        for bit in 0..=512 {
            let mut signed = secret.sign(&pool, 7u32);
            if bit < 512 {
                signed.signature.bytes[bit / 8] ^= 1 << (bit % 8);
            }
            let expected =
                reference_key.verify(&signed.signature.bytes.into(), &7u32.compute_digest(&pool)).is_ok();
            assert_eq!(expected, bit == 512);
            assert_eq!(Verifier::new(pool).verify(&key, &signed).is_ok(), expected);
            let verifier = Verifier::new(pool);
            let claims =
                [&signed, &other].map(|item| verifier.create_claim(&key, &item.payload, &item.signature));
            assert_eq!(verifier.verify_batch(claims.to_vec()), expected);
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
