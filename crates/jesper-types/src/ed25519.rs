//! Ed25519 verification by ed25519-zebra. Its ZIP 215 rules give single and batch verification the same result, so
//! evidence transfers. Keys of small order are also rejected.

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKey, batch};

use crate::{Hash, PublicKey};

impl PublicKey {
    /// Returns false for encodings that are no curve point and for small-order keys, which accept forgeries.
    pub fn is_valid(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }

    /// Returns `None` unless the key is valid.
    pub(crate) fn decompress(&self) -> Option<VerificationKey> {
        VerificationKey::try_from(self.0).ok().filter(|_| self.is_valid())
    }
}

/// Returns whether each key in `items` signed its message. `decompress_key` is a cached [`PublicKey::decompress`].
pub(crate) fn verify_signatures(
    mut items: impl ExactSizeIterator<Item = (PublicKey, Hash, [u8; 64])>,
    decompress_key: impl Fn(&PublicKey) -> Option<VerificationKey>,
) -> bool {
    if items.len() <= 1 {
        return items.all(|(key, message, signature)| {
            decompress_key(&key).is_some_and(|key| key.verify(&signature.into(), &message).is_ok())
        });
    }
    let mut verifier = batch::Verifier::new();
    for (key, message, signature) in items {
        let Some(key) = decompress_key(&key) else { return false };
        verifier.queue((key.into(), signature.into(), &message));
    }
    verifier.verify(rand_0_10::rng()).is_ok()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{
        EdwardsPoint, Scalar,
        constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
    };
    use sha2::{Digest, Sha512};

    use super::*;

    const MESSAGE: Hash = [7; 32];
    /// Single verification, and batches that are summed by Straus's and by Pippenger's method.
    const BATCH_SIZES: [usize; 4] = [1, 2, 64, 190];

    type Case = (PublicKey, [u8; 64]);

    /// Signs with the key `secret * B + torsion`. `commitment` is `nonce * B` plus any torsion point.
    fn sign_message(secret: u64, torsion: EdwardsPoint, nonce: Scalar, commitment: [u8; 32]) -> Case {
        let secret = Scalar::from(secret).invert();
        let key = PublicKey((EdwardsPoint::mul_base(&secret) + torsion).compress().0);
        let hash = Sha512::digest([commitment, key.0, MESSAGE].as_flattened());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        (key, [commitment, response.to_bytes()].as_flattened().try_into().unwrap())
    }

    fn create_valid_case(secret: u64) -> Case {
        sign_message(secret, EIGHT_TORSION[0], Scalar::ONE, ED25519_BASEPOINT_POINT.compress().0)
    }

    fn add_to_response((key, mut signature): Case, offset: Scalar) -> Case {
        let response = signature.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + offset).to_bytes();
        (key, signature)
    }

    fn verify_cases(cases: &[Case]) -> bool {
        verify_signatures(
            cases.iter().map(|&(key, signature)| (key, MESSAGE, signature)),
            PublicKey::decompress,
        )
    }

    /// Verifies `case` as the first and the last of each of `batch_sizes`.
    fn assert_result(case: Case, expected: bool, batch_sizes: &[usize]) {
        for &batch_size in batch_sizes {
            let mut cases: Vec<_> =
                (2..=batch_size as u64).map(|index| create_valid_case(index / 2)).collect();
            cases.push(case);
            assert_eq!(verify_cases(&cases), expected, "last of batch_size {batch_size}");
            cases.reverse();
            assert_eq!(verify_cases(&cases), expected, "first of batch_size {batch_size}");
        }
    }

    #[test]
    fn every_bit_flip_is_rejected() {
        assert_result(create_valid_case(1), true, &BATCH_SIZES);
        for bit in 0..768 {
            let (mut key, mut signature) = create_valid_case(1);
            *key.0.iter_mut().chain(&mut signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert_result((key, signature), false, &BATCH_SIZES[..if bit % 128 == 0 { 4 } else { 2 }]);
        }
    }

    #[test]
    fn torsion_in_the_key_and_commitment_is_accepted() {
        for key_torsion in EIGHT_TORSION {
            for commitment_torsion in EIGHT_TORSION {
                let commitment = (ED25519_BASEPOINT_POINT + commitment_torsion).compress().0;
                let case = sign_message(3, key_torsion, Scalar::ONE, commitment);
                let batch_sizes = &BATCH_SIZES[..if key_torsion == commitment_torsion { 4 } else { 2 }];
                assert_result(case, true, batch_sizes);
                assert_result(add_to_response(case, Scalar::ONE), false, batch_sizes);
            }
        }
    }

    #[test]
    fn small_order_and_non_canonical_commitments_are_accepted() {
        let create_encoding = |first_byte, middle_byte, last_byte| {
            let mut encoding = [middle_byte; 32];
            (encoding[0], encoding[31]) = (first_byte, last_byte);
            encoding
        };
        // y = p, y = p + 1, and the identity with a negative zero as x.
        let non_canonical = [
            create_encoding(0xed, 0xff, 0x7f),
            create_encoding(0xee, 0xff, 0x7f),
            create_encoding(1, 0, 0x80),
        ];
        for commitment in EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(non_canonical) {
            assert_result(
                sign_message(3, EIGHT_TORSION[0], Scalar::ZERO, commitment),
                true,
                &BATCH_SIZES[..2],
            );
        }
    }

    #[test]
    fn non_canonical_response_is_rejected() {
        let (key, mut signature) = create_valid_case(1);
        // Adds the group order, which is one more than the scalar -1.
        let mut carry = true;
        for (byte, addend) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
        assert_result((key, signature), false, &BATCH_SIZES[..2]);
        assert_result(add_to_response((key, signature), Scalar::ZERO), true, &BATCH_SIZES[..2]);
    }

    #[test]
    fn opposite_errors_do_not_cancel_in_a_batch() {
        let [first, second] =
            [Scalar::ONE, -Scalar::ONE].map(|error| add_to_response(create_valid_case(1), error));
        assert!(!verify_cases(&[first, second]));
        assert!(!verify_cases(&[create_valid_case(2), first, second]));
    }

    #[test]
    fn small_order_keys_are_rejected() {
        let forgery = [ED25519_BASEPOINT_POINT.compress().0, Scalar::ONE.to_bytes()];
        for point in EIGHT_TORSION {
            let case = (PublicKey(point.compress().0), forgery.as_flattened().try_into().unwrap());
            assert!(!verify_cases(&[case]) && !verify_cases(&[case, create_valid_case(1)]));
        }
    }
}
