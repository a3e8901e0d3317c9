//! Migrates a `lab.toml` of version 1 or 2, which does not record all its unpublished changes.
//!
//! What the file and the pool prove is written once, as a file of the present version. Any other difference from the
//! pool is refused until the administrator decides.

use std::collections::BTreeMap;

use jesper_types::{GenerationId, Lab, PublicKey};

use crate::public_files::{MIN_EXPLICIT_LAB_FILE_VERSION, select_lab_file_version};
use crate::{AdminError, LabDirectory, LabFile};

/// What one membership shows about a `lab.toml` of version 2.
pub(crate) struct InferredRevocations {
    /// The file's generations that the membership lacks.
    unpublished_ids: Vec<GenerationId>,
    pub(crate) user_revocations: BTreeMap<String, GenerationId>,
    /// False if more than one revoked key can have started a generation.
    is_certain: bool,
}

impl LabDirectory {
    /// Fails if `lab.toml` is of version 2, and can but need not have revoked a published user.
    pub fn check_inferred_revocations(&self) -> Result<(), AdminError> {
        let Some(names) =
            self.infer_user_revocations().and_then(|inferred| self.find_uncertain_users(&inferred))
        else {
            return Ok(());
        };
        Err(AdminError::AmbiguousLabFile(format!(
            "lab.toml has an unpublished revocation or retirement from release 0.2.0 or 0.3.0, and does not show whether it covers these users: {names}; move lab.toml away, and repeat its unpublished commands"
        )))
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
        let is_certain = !is_ambiguous || ring.revoked_keys.len() == 1;
        Some(InferredRevocations { unpublished_ids, user_revocations, is_certain })
    }

    /// Saves the result of [`Self::infer_user_revocations`], without the names that `earlier_revocations`, its result
    /// for the previous membership, excludes. That result stays valid while none of its generations is published.
    pub(crate) fn save_inferred_revocations(
        &mut self,
        earlier_revocations: Option<InferredRevocations>,
    ) -> Result<(), AdminError> {
        let path = self.get_lab_file_path();
        let inferred = self.infer_user_revocations();
        if earlier_revocations.as_ref().is_none_or(|earlier| !earlier.is_certain)
            && inferred.as_ref().is_some_and(|inferred| self.find_uncertain_users(inferred).is_some())
        {
            return Ok(());
        }
        match (inferred, &mut self.file) {
            (Some(InferredRevocations { unpublished_ids, mut user_revocations, .. }), Some(file)) => {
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

    /// Returns the names of the published users whose revocation is only a guess.
    fn find_uncertain_users(&self, inferred: &InferredRevocations) -> Option<String> {
        let names = self.find_published_lab()?.get_current_list().users.iter().map(|user| user.name.as_str());
        let names = Vec::from_iter(names.filter(|name| inferred.user_revocations.contains_key(*name)));
        (!inferred.is_certain && !names.is_empty()).then(|| names.join(", "))
    }
}

impl LabFile {
    /// Fails if this file can undo a revocation by release 0.1.0 or a change to a node, or omits a user or node that its signer
    /// may never have known.
    pub fn check_unrecorded_changes(&self, published: &Lab) -> Result<(), AdminError> {
        if !self.has_unknown_ancestry(published) {
            return Ok(());
        }
        let (own_users, published_users) = (&self.lab.users, &published.get_current_list().users);
        let is_revoked = |key| self.key_ring.as_ref().is_some_and(|ring| ring.revoked_keys.contains_key(key));
        let added_users = own_users.iter().filter(|user| !published_users.contains(user));
        let omitted_users =
            published_users.iter().filter(|user| !own_users.contains(user) && !is_revoked(&user.key));
        let added_names = Vec::from_iter(added_users.map(|user| user.name.as_str())).join(", ");
        let omitted_names = Vec::from_iter(omitted_users.map(|user| user.name.as_str())).join(", ");
        // `--force` confirms all differences, so one error names them all.
        let mut errors = Vec::new();
        if !added_names.is_empty() {
            errors.push(format!(
            "lab.toml lists users that the pool does not, and release 0.1.0 can have revoked them: {added_names}; remove each revoked one with `jesper user revoke NAME --offline`, then confirm the others with `jesper pool publish lab.toml --force`"
        ));
        }
        if !omitted_names.is_empty() {
            errors.push(format!(
            "lab.toml lacks users that the pool lists, and another copy of the lab directory can have added them: {omitted_names}; confirm their removal with `jesper pool publish lab.toml --force`, or move lab.toml away to discard its unpublished changes"
        ));
        }
        // No command deletes a node's entry, so a successor has them all.
        let nodes = published.get_current_list().nodes.iter();
        let omitted_nodes = nodes.filter(|node| self.lab.nodes.iter().all(|own| own.key != node.key));
        let node_names = Vec::from_iter(omitted_nodes.map(|node| node.name.as_str())).join(", ");
        if !node_names.is_empty() {
            errors.push(format!(
            "lab.toml lacks nodes that another copy of the lab directory has added: {node_names}; move lab.toml away to discard its unpublished changes, or drain those nodes with `jesper pool publish lab.toml --force`"
        ));
        }
        // A retirement is irreversible, so it neither undoes a change nor is undone.
        let changed_nodes = published.get_current_list().nodes.iter().filter(|node| {
            !node.is_retired()
                && self.lab.nodes.iter().any(|own| own.key == node.key && own != *node && !own.is_retired())
        });
        let changed_names = Vec::from_iter(changed_nodes.map(|node| node.name.as_str())).join(", ");
        if !changed_names.is_empty() {
            errors.push(format!(
            "lab.toml differs from the pool in the address, weight or state of nodes that another copy of the lab directory can have changed: {changed_names}; confirm its values with `jesper pool publish lab.toml --force`, or move lab.toml away to discard its unpublished changes"
        ));
        }
        if errors.is_empty() { Ok(()) } else { Err(AdminError::AmbiguousLabFile(errors.join("\n"))) }
    }

    /// Returns whether this file only resembles a successor of `published`, as an old copy with unpublished changes
    /// does if release 0.1.0 wrote it, without key rings and ancestors.
    fn has_unknown_ancestry(&self, published: &Lab) -> bool {
        let list = published.get_current_list();
        list.version < self.get_oldest_version()
            && list != published.get_first_list()
            && published.key_rings.iter().next().is_none()
            && !self.is_outdated(published)
    }
}
