//! Copies `pool.toml` and `pool.updates` into a lab's node and user directories, so that each can be moved alone.

use std::fs;
use std::path::{Path, PathBuf};

use jesper_types::{
    ClientConfig, FileMode, Membership, MembershipUpdate, Verifier, get_updates_path, write_file,
};

use crate::{AdminError, CLIENT_FILE_NAME, LabDirectory, POOL_FILE_NAME};

impl LabDirectory {
    /// Replaces the pool files of all nodes and users by the membership that the pool has just confirmed.
    pub fn distribute_pool_files(&self) -> Result<(), AdminError> {
        let membership = self.get_membership()?;
        for directory in self.list_node_directories().chain(self.list_user_directories()) {
            self.write_pool_files(&directory, membership)?;
        }
        // Release 0.2.0 let clients copy unpublished changes into their state directories.
        for directory in self.list_user_directories() {
            if let Ok(config) = ClientConfig::load(&directory.join(CLIENT_FILE_NAME))
                && config.state_directory.as_ref().is_some_and(|path| path.exists())
            {
                // The directory can belong to another account, and the file is only a cache.
                let _ = config.save_membership(membership);
            }
        }
        Ok(())
    }

    /// Writes the pool files of new users and nodes.
    pub(crate) fn prepare_new_directories(&mut self) -> Result<(), AdminError> {
        let mut membership = self.get_membership()?.clone();
        for directory in
            self.list_user_directories().filter(|directory| !directory.join(POOL_FILE_NAME).exists())
        {
            self.write_pool_files(&directory, &membership)?;
        }
        // A node starts only if it is listed. Peers reject it until then, so it cannot spread the list.
        if let Some(file) = self.file.as_ref().filter(|_| !self.added_node_names.is_empty()) {
            let list = MembershipUpdate::NodeList(file.to_signed_list().into());
            membership.apply_update(&list, &Verifier::new(file.pool))?;
        }
        for name in std::mem::take(&mut self.added_node_names) {
            self.write_pool_files(&self.get_node_directory(&name), &membership)?;
        }
        Ok(())
    }

    pub(crate) fn write_pool_files(
        &self,
        directory: &Path,
        membership: &Membership,
    ) -> Result<(), AdminError> {
        let (pool_path, copy_path) = (self.path.join(POOL_FILE_NAME), directory.join(POOL_FILE_NAME));
        if !copy_path.exists() {
            let pool_text = fs::read(&pool_path).map_err(AdminError::wrap_io("read", &pool_path))?;
            write_file(&copy_path, &pool_text, FileMode::Public)?;
        }
        Ok(membership.save_updates(&get_updates_path(&copy_path))?)
    }

    /// Returns the node directories that have not been moved to their machines.
    pub(crate) fn list_node_directories(&self) -> impl Iterator<Item = PathBuf> {
        let directories = self.list.nodes.iter().map(|node| self.get_node_directory(&node.name));
        directories.filter(|directory| directory.exists())
    }

    fn list_user_directories(&self) -> impl Iterator<Item = PathBuf> {
        let directories = self.list.users.iter().map(|user| self.get_user_directory(&user.name));
        directories.filter(|directory| directory.exists())
    }
}
