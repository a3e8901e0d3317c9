//! Names the keys that wrote versions. The owner signs both the author's key and its name, so they are its statement.

use std::collections::HashMap;

use jesper_types::{Lab, LabId, PublicKey};

use crate::{Environment, RecordClient};

/// The names of one lab's present and former keys.
#[derive(Clone, Debug, Default)]
pub struct AuthorNames(HashMap<PublicKey, String>);

impl AuthorNames {
    /// Returns a user's name, `LAB.NODE` for a node, `LAB:root` for a root key, or else `key` in hexadecimal.
    pub fn get_name(&self, key: &PublicKey) -> String {
        self.0.get(key).cloned().unwrap_or_else(|| key.to_string())
    }
}

impl<E: Environment> RecordClient<E> {
    /// Returns the names of `keys`, from the `author` of headers of `owner`. An unknown key refreshes the membership.
    pub async fn resolve_authors(
        &self,
        owner: LabId,
        keys: impl IntoIterator<Item = PublicKey>,
    ) -> AuthorNames {
        let mut names = AuthorNames::default();
        self.extend_authors(&mut names, owner, keys.into_iter().collect()).await;
        names
    }

    /// As [`Self::resolve_authors`] for the `keys` that `names` lacks, so that each causes at most one refresh.
    pub async fn extend_authors(&self, names: &mut AuthorNames, owner: LabId, keys: Vec<PublicKey>) {
        let find_name = |key| find_key_name(self.get_membership().get_lab(&owner)?, key);
        let mut is_refreshed = false;
        for key in keys {
            if names.0.contains_key(&key) {
                continue;
            }
            if find_name(key).is_none() && !std::mem::replace(&mut is_refreshed, true) {
                // The key still identifies the author if the refresh fails.
                let _ = self.refresh_membership().await;
            }
            names.0.insert(key, find_name(key).unwrap_or_else(|| key.to_string()));
        }
    }
}

fn find_key_name(lab: &Lab, key: PublicKey) -> Option<String> {
    let mut users = lab.get_current_list().users.iter().chain(&lab.get_first_list().users);
    let is_root_key = || lab.get_current_list().list_root_keys().any(|root_key| root_key == key);
    (lab.get_node(&key).map(|node| format!("{}.{}", lab.name, node.name)))
        .or_else(|| users.find(|user| user.key == key).map(|user| user.name.clone()))
        .or_else(|| lab.key_rings.iter().find_map(|ring| ring.revoked_keys.get(&key).cloned()))
        .or_else(|| is_root_key().then(|| format!("{}:root", lab.name)))
}
