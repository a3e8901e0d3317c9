//! Extends a revocation to the keys that other copies of the lab directory have issued to the same user.
//!
//! A revocation starts a generation, which `lab.toml` records with the user's name. A published list whose key
//! ring lacks that generation was signed without knowledge of the revocation, so the next list omits the name.

use std::collections::BTreeMap;

use jesper_types::{GenerationId, KeyRing, PublicKey, UserEntry};

use crate::public_files::{MIN_EXPLICIT_LAB_FILE_VERSION, select_lab_file_version};
use crate::{AdminError, LabDirectory, LabFile};

/// What one membership shows about a `lab.toml` of version 2.
pub(crate) struct InferredRevocations {
    /// The file's generations that the membership lacks.
    unpublished_ids: Vec<GenerationId>,
    pub(crate) user_revocations: BTreeMap<String, GenerationId>,
}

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

    /// Derives `user_revocations` for a file of version 2: the names whose revocation can be unpublished. Returns
    /// `None` if the membership has all the file's generations, as release 0.2.0 also saves it before their publication.
    pub(crate) fn infer_user_revocations(&self) -> Option<InferredRevocations> {
        let file =
            self.file.as_ref().filter(|file| file.format_version == Some(MIN_EXPLICIT_LAB_FILE_VERSION))?;
        let (ring, published) = (file.key_ring.as_ref()?, self.find_published_lab()?);
        let ids = ring.generations().iter().map(|generation| generation.id);
        let unpublished_ids = Vec::from_iter(ids.filter(|id| !published.key_rings.has_generation(*id)));
        let newest_id = *unpublished_ids.last()?;
        // Each revocation and root key rotation has started a generation. Any further one is from the revocation of a
        // key that another copy has revoked too, and nothing shows which key that is.
        let is_unpublished = |key: &PublicKey| !published.key_rings.is_revoked(key);
        let key_count = ring.revoked_keys.keys().filter(|key| is_unpublished(key)).count();
        let rotation_count =
            file.lab.rotations.len().saturating_sub(published.get_current_list().rotations.len());
        let is_ambiguous = unpublished_ids.len() > key_count + rotation_count;
        let revoked_users = ring.revoked_keys.iter().filter(|(key, name)| {
            (is_ambiguous || is_unpublished(key))
                && file.lab.nodes.iter().all(|node| node.key != **key)
                && file.lab.users.iter().all(|user| user.name != **name)
        });
        let user_revocations = revoked_users.map(|(_, name)| (name.clone(), newest_id)).collect();
        Some(InferredRevocations { unpublished_ids, user_revocations })
    }

    /// Saves the result of [`Self::infer_user_revocations`], without the names that `earlier_revocations`, its result
    /// for the previous membership, excludes. That result stays valid while none of its generations is published.
    pub(crate) fn save_inferred_revocations(
        &mut self,
        earlier_revocations: Option<InferredRevocations>,
    ) -> Result<(), AdminError> {
        let path = self.get_lab_file_path();
        match (self.infer_user_revocations(), &mut self.file) {
            (Some(InferredRevocations { unpublished_ids, mut user_revocations }), Some(file)) => {
                if let Some(earlier) = earlier_revocations {
                    if earlier.unpublished_ids == unpublished_ids {
                        user_revocations = earlier.user_revocations;
                    } else {
                        user_revocations.retain(|name, _| earlier.user_revocations.contains_key(name));
                    }
                }
                let format_version = Some(select_lab_file_version(file.key_ring.is_some()));
                let upgraded_file = LabFile { format_version, user_revocations, ..file.clone() };
                upgraded_file.save(&path)?;
                *file = upgraded_file;
            }
            (None, Some(file)) if earlier_revocations.is_some() => file.user_revocations.clear(),
            _ => {}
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
