//! Extends a revocation to the keys that other copies of the lab directory have issued to the same user.
//!
//! `lab.toml` records the user's name and the generation that the revocation has started. A published list whose key
//! ring lacks that generation was signed without knowledge of the revocation, so the next list omits the name.

use std::collections::BTreeMap;

use jesper_types::{GenerationId, KeyRing, UserEntry};

use crate::public_files::select_lab_file_version;
use crate::{AdminError, LabDirectory, LabFile};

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

    /// Derives `user_revocations` for a file of version 2 from the revoked users that `pool.updates` still lists.
    pub(crate) fn infer_user_revocations(&mut self) {
        let (Some(file), Some(published)) = (&self.file, self.find_published_lab()) else { return };
        let Some(ring) = file.key_ring.as_ref().filter(|_| file.user_revocations.is_empty()) else { return };
        // While the oldest of these generations is unpublished, so are all the revocations.
        let mut ids = ring.generations().iter().map(|generation| generation.id);
        let Some(id) = ids.find(|id| !published.key_rings.has_generation(*id)) else { return };
        let users = published.get_current_list().users.iter();
        let revoked_users = users
            .filter(|user| ring.revoked_keys.contains_key(&user.key) && self.has_revoked_user(&user.name));
        let user_revocations = revoked_users.map(|user| (user.name.clone(), id)).collect();
        self.file = Some(LabFile { user_revocations, ..file.clone() });
    }

    /// Saves the result of [`Self::infer_user_revocations`], which a newer `pool.updates` cannot reproduce.
    pub(crate) fn save_inferred_revocations(&mut self) -> Result<(), AdminError> {
        let path = self.get_lab_file_path();
        if let Some(file) = self.file.as_mut().filter(|file| !file.user_revocations.is_empty()) {
            let format_version = Some(select_lab_file_version(&file.user_revocations));
            if file.format_version != format_version {
                LabFile { format_version, ..file.clone() }.save(&path)?;
                file.format_version = format_version;
            }
        }
        Ok(())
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
