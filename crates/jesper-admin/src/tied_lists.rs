//! Merges the node lists that copies of a lab directory have published with one version.
//!
//! The membership lock prevents a tie, unless the two commands reach different nodes.
//! If two lists change one user or node, the pool's current list decides. The key rings hold the removals.

use jesper_types::{NodeList, UserEntry};

use crate::LabDirectory;
use crate::key_rotation::list_user_keys;

impl LabDirectory {
    /// Applies the changes that the tied lists have made to `base`. Returns whether a next version must end a tie.
    pub fn merge_tied_lists(&mut self, base: &NodeList) -> bool {
        self.merge_tied_users();
        let lists = self.list_tied_lists();
        for node in lists.iter().flat_map(|list| &list.nodes).filter(|node| !base.nodes.contains(node)) {
            match self.list.nodes.iter_mut().find(|other| other.name == node.name || other.key == node.key) {
                Some(other) if other.key == node.key && !other.is_retired() && base.nodes.contains(other) => {
                    other.clone_from(node)
                }
                Some(_) => {}
                None => self.list.nodes.push(node.clone()),
            }
        }
        !lists.is_empty()
    }

    /// Adds the users that have lost a tie. That needs no common base, so it can finish an interrupted merge.
    /// It must precede an unsaved change to the users, which it would undo.
    pub fn merge_tied_users(&mut self) {
        let lists = self.list_tied_lists();
        let (Some(published), [current, others @ ..]) = (self.find_published_lab(), &lists[..]) else {
            return;
        };
        let is_valid = |user: &UserEntry| !published.is_revoked(&user.key) && !self.is_revoked_by_name(user);
        let mut users = self.list.users.clone();
        users.retain(is_valid);
        for user in others.iter().flat_map(|list| &list.users) {
            if is_valid(user)
                && !current.users.contains(user)
                && users.iter().all(|other| other.name != user.name)
            {
                users.push(user.clone());
            }
        }
        self.list.users = users;
        self.issued_user_keys.extend(list_user_keys(&self.list));
    }

    /// Returns the lists of a tie that includes the one in `lab.toml`. A file of version 1 can revoke without a ring.
    fn list_tied_lists(&self) -> Vec<NodeList> {
        let lists = Vec::from_iter(
            self.find_published_lab().into_iter().flat_map(|lab| lab.list_tied_lists().cloned()),
        );
        let has_own_list =
            self.file.as_ref().is_some_and(|file| file.format_version.is_some() && lists.contains(&file.lab));
        if lists.len() > 1 && has_own_list { lists } else { Vec::new() }
    }
}
