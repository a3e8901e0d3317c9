//! Extends a revocation to the keys that other copies of the lab directory have issued to the same user.
//!
//! A revocation starts a generation, which `lab.toml` records with the user's name. A published list whose key
//! ring lacks that generation was signed without knowledge of the revocation, so the next list omits the name.

use std::collections::BTreeMap;

use jesper_types::{GenerationId, KeyRing, UserEntry};

use crate::LabDirectory;

impl LabDirectory {
    /// Returns whether the next list must omit the published `user`.
    pub(crate) fn is_revoked_by_name(&self, user: &UserEntry) -> bool {
        self.file.as_ref().is_some_and(|file| {
            file.user_revocations.get(&user.name).is_some_and(|id| !self.is_published_generation(*id))
                && !file.lab.users.contains(user)
        })
    }

    /// Returns the `user_revocations` of the next `lab.toml`, whose key ring is `ring`.
    pub(crate) fn build_user_revocations(&self, ring: &KeyRing) -> BTreeMap<String, GenerationId> {
        let current_id = ring.generations().last().expect("a valid key ring has a generation").id;
        let recorded = self.file.iter().flat_map(|file| &file.user_revocations);
        let unpublished = recorded.filter(|(_, id)| !self.is_published_generation(**id));
        // `ring` lacks the generations of a discarded root key rotation.
        let retained = unpublished
            .map(|(name, id)| (name.clone(), if has_generation(ring, *id) { *id } else { current_id }));
        // `user rotate` lists the name again.
        let names = self
            .revoked_user_names
            .iter()
            .filter(|name| self.list.users.iter().all(|user| user.name != **name));
        retained.chain(names.map(|name| (name.clone(), current_id))).collect()
    }

    /// Returns whether the ring of the current list, and of each list tied with it, has generation `id`. Other rings
    /// do not count, because the signer of that list need not have known them.
    fn is_published_generation(&self, id: GenerationId) -> bool {
        let mut rings = self.find_published_lab().into_iter().flat_map(|lab| lab.key_rings.iter()).peekable();
        let Some(precedence) = rings.peek().map(|ring| ring.precedence) else { return false };
        rings.filter(|ring| ring.precedence == precedence).all(|ring| has_generation(ring, id))
    }
}

fn has_generation(ring: &KeyRing, id: GenerationId) -> bool {
    ring.generations().iter().any(|generation| generation.id == id)
}
