//! Extends a user's revocation to a key that another copy of the lab directory has issued without knowing of it.
//!
//! This applies only to the lists of releases before 0.5.0, whose revocation could lose to an unconfirmed list.

use std::collections::{BTreeMap, BTreeSet};

use super::{Grant, KeyRing};
use crate::{Lab, OFFLINE_VERSION_STEP, PublicKey};

impl Lab {
    /// Returns the key and name of each listed user whom one of two divergent key rings has removed: that ring
    /// revokes a key of the name, and grants the data keys to no other key that is known under it.
    pub(crate) fn find_removed_users(&self) -> BTreeMap<PublicKey, String> {
        if self.get_current_list().version >= OFFLINE_VERSION_STEP {
            return BTreeMap::new();
        }
        let is_divergent = |ring: &KeyRing| {
            let mut others = self.key_rings.iter().filter(|other| !std::ptr::eq(&other.payload, ring));
            others.any(|other| !other.supersedes(ring) && !ring.supersedes(other))
        };
        let list_users =
            || self.list_tied_lists().flat_map(|list| &list.users).map(|user| (&user.key, &user.name));
        let is_user = |(key, _): &(&PublicKey, &String)| self.get_node(key).is_none();
        let mut removed_users = BTreeMap::new();
        for ring in self.key_rings.iter().filter(|ring| is_divergent(ring)) {
            let recipients = BTreeSet::from_iter(ring.grants.iter().flat_map(Grant::list_recipients));
            let mut names =
                BTreeSet::from_iter(ring.revoked_keys.iter().filter(is_user).map(|(_, name)| name));
            let revoked_users = self.key_rings.iter().flat_map(|ring| &ring.revoked_keys).filter(is_user);
            for (_, name) in list_users().chain(revoked_users).filter(|(key, _)| recipients.contains(key)) {
                names.remove(name);
            }
            let users = list_users().filter(|(_, name)| names.contains(name));
            removed_users.extend(users.map(|(key, name)| (*key, name.clone())));
        }
        removed_users
    }
}
