//! Keeps the membership changes that a node learns in the `pool.updates` beside its config. After the loss of its data
//! directory, the node would otherwise know only replaced peers, and accept a node list under a replaced root key.

use std::path::PathBuf;
use std::sync::Mutex;

use jesper_types::{Membership, MembershipDigest, MembershipUpdate, Verifier, get_updates_path};

use crate::{AdminError, NodeConfig};

pub struct RootKeyFile {
    pool_path: PathBuf,
    saved_digest: Mutex<MembershipDigest>,
}

impl RootKeyFile {
    pub fn new(config: &NodeConfig) -> Self {
        Self { pool_path: config.pool.clone(), saved_digest: Mutex::default() }
    }

    /// Updates the file if `membership` has a change other than an incarnation. It blocks until that is durable.
    pub fn save_changes(&self, membership: &Membership) -> Result<(), AdminError> {
        let list_changes = |digest: &MembershipDigest| {
            let mut updates = membership.list_missing_updates(digest);
            updates.retain(|update| !matches!(update, MembershipUpdate::Incarnation(_)));
            updates
        };
        let mut saved_digest = self.saved_digest.lock().expect("no holder of the lock panics");
        if !list_changes(&saved_digest).is_empty() {
            let mut saved = Membership::load(&self.pool_path)?;
            let (generation, updates) = (saved.generation(), list_changes(&saved.compute_digest()));
            saved.apply_updates(&updates, &Verifier::new(saved.pool_id()))?;
            if saved.generation() != generation {
                saved.save_updates(&get_updates_path(&self.pool_path))?;
            }
            *saved_digest = membership.compute_digest();
        }
        Ok(())
    }
}
