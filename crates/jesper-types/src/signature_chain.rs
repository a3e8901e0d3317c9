//! Signatures that also cover their signer's earlier ones (journal/task-cost.md).
//!
//! A signer adds its previous root to each batch as one more leaf. Every signature is still an ordinary one that
//! verifies alone, but whoever holds a run of them needs the curve arithmetic only for the last.

use foldhash::HashMap;

use crate::{Claim, Hash, MAX_PAYLOADS_PER_SIGNATURE, PublicKey, SecretKey, Signature, Verifier};

/// One key's signatures for one audience. It is soft state: a restart only starts a new chain.
#[derive(Default)]
pub struct SignatureChain {
    last_root: Option<Hash>,
}

/// A signature on the payload with `digest`, which is from [`crate::Signable::compute_digest`].
pub struct SignedDigest<'a> {
    pub key: &'a PublicKey,
    pub digest: Hash,
    pub signature: &'a Signature,
}

impl SignatureChain {
    /// Like [`Verifier::sign_digests`]. All calls must pass the same `secret`.
    pub fn sign_digests(
        &mut self,
        verifier: &Verifier,
        secret: &SecretKey,
        digests: &[Hash],
    ) -> Vec<Signature> {
        let sign_batch = |batch: &[Hash]| {
            let mut signatures = verifier.sign_digests(secret, &[batch, self.last_root.as_slice()].concat());
            signatures.truncate(batch.len());
            self.last_root = Some(signatures[0].compute_root(batch[0]));
            signatures
        };
        digests.chunks(MAX_PAYLOADS_PER_SIGNATURE - 1).flat_map(sign_batch).collect()
    }
}

impl SignedDigest<'_> {
    pub fn create_claim(&self) -> Claim {
        Claim::new(*self.key, self.signature.compute_root(self.digest), self.signature.bytes)
    }
}

impl Verifier {
    /// Returns whether each key has signed its digest. A root on the path of another item of the same key is
    /// covered by that item, so its own signature bytes are neither checked nor cached. Covering has no
    /// cycles, because a root is a hash of its path.
    pub fn verify_chained(&self, items: &[SignedDigest]) -> bool {
        let mut covering_keys = HashMap::with_capacity_and_hasher(items.len(), Default::default());
        for item in items {
            covering_keys.extend(item.signature.path.iter().map(|hash| (hash, item.key)));
        }
        let claims = items.iter().filter_map(|&SignedDigest { key, digest, signature }| {
            let root = signature.compute_root(digest);
            (covering_keys.get(&root) != Some(&key)).then(|| Claim::new(*key, root, signature.bytes))
        });
        self.verify_batch(claims.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_SIGNATURE_PATH_LENGTH, PoolId};

    type Item = (PublicKey, Hash, Signature);

    fn create_verifier() -> Verifier {
        Verifier::new(PoolId([1; 32]))
    }

    fn sign_batches(seed: u8, batch_sizes: &[usize]) -> Vec<Item> {
        let (secret, mut chain) = (SecretKey::from_seed([seed; 32]), SignatureChain::default());
        let sign_batch = |&batch_size| {
            let digests = Vec::from_iter((0..batch_size).map(|_| rand::random()));
            let signatures = chain.sign_digests(&create_verifier(), &secret, &digests);
            digests
                .into_iter()
                .zip(signatures)
                .map(|(digest, signature)| (secret.public_key(), digest, signature))
        };
        batch_sizes.iter().flat_map(sign_batch).collect()
    }

    /// Returns the number of items whose own signature was checked, or `None` if the items are rejected.
    fn count_checked_items(items: &[Item]) -> Option<usize> {
        let verifier = create_verifier();
        let items = Vec::from_iter(items.iter().map(|(key, digest, signature)| SignedDigest {
            key,
            digest: *digest,
            signature,
        }));
        let is_valid = verifier.verify_chained(&items);
        is_valid.then(|| items.iter().filter(|item| verifier.is_cached(&item.create_claim())).count())
    }

    #[test]
    fn each_run_needs_one_check_and_each_signature_verifies_alone() {
        let mut items = sign_batches(2, &[1, 1, 1, 2, 3, 256, 1]);
        assert_eq!(count_checked_items(&items), Some(1));
        assert!(items.iter().all(|(_, _, signature)| signature.path.len() <= MAX_SIGNATURE_PATH_LENGTH));
        assert!(items.chunks(1).all(|item| count_checked_items(item) == Some(1)));
        items.remove(2);
        assert_eq!(count_checked_items(&items), Some(2));
    }

    #[test]
    fn changed_digest_or_path_is_rejected_anywhere_in_a_run() {
        let items = sign_batches(2, &[1, 1, 3, 1]);
        for index in 0..items.len() {
            let [mut changed_digest, mut changed_path] = [items.clone(), items.clone()];
            changed_digest[index].1[0] ^= 1;
            changed_path[index].2.path.push([0; 32]);
            assert_eq!([changed_digest, changed_path].map(|items| count_checked_items(&items)), [None; 2]);
        }
    }

    #[test]
    fn only_a_valid_signature_of_the_same_key_covers_a_root() {
        let victim = SecretKey::from_seed([2; 32]).public_key();
        let mut items = sign_batches(3, &[1, 1]);
        for index in 0..items.len() {
            items[index].0 = victim;
            assert_eq!(count_checked_items(&items), None);
        }
    }
}
