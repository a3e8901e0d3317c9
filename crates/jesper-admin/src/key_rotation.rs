//! Derives a lab's revoked keys and its next key ring from a change to its node list.

use jesper_types::{Generation, KeyRing, MembershipUpdate, NodeList, NodeState, PublicKey, Verifier};

use crate::{AdminError, LabDirectory};

impl LabDirectory {
    /// Adds `generations`, which saved values can use, to the next key ring.
    pub fn recover_generations(&mut self, generations: Vec<Generation>) {
        self.recovered_generations.extend(generations);
    }

    /// Applies the confirmed `updates` of other labs, whose users the next key ring's grants then follow.
    pub fn apply_grantee_updates(&mut self, updates: &[MembershipUpdate]) {
        if let Some(membership) = &mut self.membership {
            // A lying node can add invalid updates.
            let _ = membership.apply_confirmed_updates(updates, &Verifier::new(membership.pool_id()));
        }
    }

    /// Returns whether the key ring in `lab.toml` lacks a generation from [`Self::recover_generations`].
    pub fn lacks_recovered_generation(&self) -> bool {
        let ring = self.file.as_ref().and_then(|file| file.key_ring.as_ref());
        let generations = ring.map_or(&[][..], |ring| ring.generations());
        !self
            .recovered_generations
            .iter()
            .all(|recovered| generations.iter().any(|known| known.id == recovered.id))
    }

    /// Applies every known revocation to the node list, and returns the key ring for that list.
    pub(crate) fn build_key_ring(&mut self) -> Result<Option<KeyRing>, AdminError> {
        let root_keys = Vec::from_iter(self.list_root_keys().cloned());
        let first_keys = self.get_data_keys();
        let entry = self.membership.as_ref().and_then(|membership| membership.get_lab(&self.id()));
        let published_rings = entry.iter().flat_map(|entry| entry.key_rings.iter());
        let rings = self.file.iter().flat_map(|file| &file.key_ring).chain(published_rings);
        let previous = Vec::from_iter(rings.map(|ring| &ring.payload));

        let list = &mut self.list;
        self.issued_user_keys.extend(list_user_keys(list));
        let mut revoked_keys = self.issued_user_keys.clone();
        revoked_keys.retain(|key, _| list.users.iter().all(|user| user.key != *key));
        let nodes = list.nodes.iter().chain(entry.iter().flat_map(|entry| &entry.nodes));
        revoked_keys.extend(nodes.filter(|node| node.is_retired()).map(|node| {
            // An unpublished entry can be discarded, after which only the name distinguishes its key from a user's.
            let is_published = entry.is_some_and(|entry| entry.get_node(&node.key).is_some());
            (node.key, if is_published { node.name.clone() } else { format!("{}.{}", list.name, node.name) })
        }));
        revoked_keys.extend(previous.iter().flat_map(|ring| ring.revoked_keys.clone()));
        revoked_keys.extend(entry.iter().flat_map(|entry| entry.removed_users.clone()));

        list.users.retain(|user| !revoked_keys.contains_key(&user.key));
        for node in list.nodes.iter_mut().filter(|node| revoked_keys.contains_key(&node.key)) {
            node.state = NodeState::Retired;
        }
        // A second ring can have gone to keys that only a replaced list holds.
        let starts_generation = !self.revoked_user_names.is_empty()
            || entry.is_some_and(|entry| entry.key_rings.iter().count() > 1)
            || self.membership.as_ref().is_some_and(|membership| {
                previous.iter().any(|ring| ring.has_former_recipient(list, membership))
            });
        let recovered = &self.recovered_generations;
        let mut ring =
            KeyRing::build(list, revoked_keys, &previous, recovered, &root_keys, starts_generation)?;
        if let (Some(ring), Some(membership)) = (&mut ring, &self.membership) {
            ring.add_namespace_grants(list, membership, &first_keys, &root_keys)?;
        }
        Ok(ring)
    }
}

/// Returns the key and name of each user of `list`.
pub(crate) fn list_user_keys(list: &NodeList) -> impl Iterator<Item = (PublicKey, String)> {
    list.users.iter().map(|user| (user.key, user.name.clone()))
}
