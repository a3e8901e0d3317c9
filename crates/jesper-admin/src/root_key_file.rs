//! Keeps the root key rotations that a node learns in the `pool.updates` beside its config. After the loss of its
//! data directory, the node would otherwise accept a node list under a replaced root key from any peer.

use std::path::PathBuf;
use std::sync::Mutex;

use jesper_types::{Membership, MembershipUpdate, Verifier, get_updates_path};

use crate::{AdminError, NodeConfig};

pub struct RootKeyFile {
    pool_path: PathBuf,
    saved_rotation_count: Mutex<usize>,
}

impl RootKeyFile {
    pub fn new(config: &NodeConfig) -> Self {
        Self { pool_path: config.pool.clone(), saved_rotation_count: Mutex::new(0) }
    }

    /// Updates the file if `membership` has a new rotation. It blocks until that is durable.
    pub fn save_rotations(&self, membership: &Membership) -> Result<(), AdminError> {
        let rotation_count =
            membership.list_all_labs().map(|lab| lab.get_current_list().rotations.len()).sum();
        let mut saved_count = self.saved_rotation_count.lock().expect("no holder of the lock panics");
        if rotation_count > *saved_count {
            let mut saved = Membership::load(&self.pool_path)?;
            let mut updates = membership.list_missing_updates(&saved.compute_digest());
            updates.retain(|update| !matches!(update, MembershipUpdate::Incarnation(_)));
            saved.apply_updates(&updates, &Verifier::new(saved.pool_id()))?;
            saved.save_updates(&get_updates_path(&self.pool_path))?;
            *saved_count = rotation_count;
        }
        Ok(())
    }
}
