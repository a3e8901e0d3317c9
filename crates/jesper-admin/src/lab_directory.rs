//! A lab's administration directory, which can stay on an offline machine.
//!
//! | Path | Contents |
//! |---|---|
//! | `root.toml` | secret: the root key and the lab data key |
//! | `lab.toml` | public: the signed node list and key ring |
//! | `client.toml`, `users/NAME/` | secret: client configs |
//! | `nodes/NAME/` | secret: everything that one node needs |
//! | `pool.toml`, `pool.updates` | public: the pool config and the last membership that the pool confirmed |
//!
//! Changes to the node list stay in memory until [`LabDirectory::save_list`] signs and writes them. Until their
//! publication only `lab.toml` holds them, because clients apply `pool.updates` and nodes spread it.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use jesper_types::{
    DataKey, DataKeys, FileMode, Generation, Hash, Lab, LabId, Membership, NO_POOL, NodeList,
    OFFLINE_VERSION_STEP, PoolConfig, PublicKey, Scope, SecretKey, Verifier, compute_next_version,
    get_parent_directory, get_updates_path, read_toml, write_toml,
};
use serde::{Deserialize, Serialize};

use crate::key_rotation::list_user_keys;
use crate::pending_files::PendingFiles;
use crate::public_files::{compute_list_hash, select_lab_file_version};
use crate::{AdminError, CLIENT_FILE_NAME, CertificateFile, LabFile, POOL_FILE_NAME};

/// The unrestricted user whose config is `client.toml`.
pub const ADMIN_USER_NAME: &str = "admin";
const LOCK_FILE_NAME: &str = "lab.lock";
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOCK_WARNING_DELAY: Duration = Duration::from_secs(2);
/// A script can queue many commands, each of which waits for an unreachable node.
const LOCK_TIMEOUT: Duration = Duration::from_secs(600);
pub const ROOT_FILE_NAME: &str = "root.toml";
const LAB_FILE_NAME: &str = "lab.toml";

pub struct LabDirectory {
    pub(crate) path: PathBuf,
    pub(crate) list: NodeList,
    secrets: RootSecrets,
    /// It holds no unpublished change.
    pub(crate) membership: Option<Membership>,
    /// The contents of `lab.toml`, unless that is lost.
    pub(crate) file: Option<LabFile>,
    /// The published list that has replaced the one in an outdated or lost `file`.
    adopted_list: Option<NodeList>,
    /// The user keys of every list that this value has held. Those that `list` omits are revoked.
    pub(crate) issued_user_keys: BTreeMap<PublicKey, String>,
    /// The users that [`Self::revoke_user`] has removed since `file` was written.
    pub(crate) revoked_user_names: Vec<String>,
    pub(crate) recovered_generations: Vec<Generation>,
    /// The nodes whose directories have no pool files yet.
    pub(crate) added_node_names: Vec<String>,
    /// Declared before `_lock`, so that its files are removed before the next command starts.
    pub(crate) pending_files: PendingFiles,
    /// Excludes other commands, which would sign a second list with the same version.
    _lock: File,
}

impl LabDirectory {
    /// Creates a lab with an admin user and no nodes. It never replaces an existing key.
    pub fn create(
        path: &Path,
        name: &str,
        root_key: SecretKey,
        admin_key: SecretKey,
    ) -> Result<Self, AdminError> {
        let list = NodeList::new(name.into(), root_key.public_key());
        list.validate()?;
        fs::create_dir_all(path).map_err(AdminError::wrap_io("create", path))?;
        let lock = lock_directory(path)?;
        for file_name in [ROOT_FILE_NAME, LAB_FILE_NAME, CLIENT_FILE_NAME] {
            AdminError::require_absent(&path.join(file_name))?;
        }
        let data_keys = RootDataKeys { lab: DataKey::derive_from_root(root_key.seed()) };
        let secrets = RootSecrets {
            lab: list.compute_lab_id(),
            root_keys: vec![RootKey(root_key)],
            application_hashes: Vec::new(),
            data_keys,
        };
        let mut lab = Self::new(path, list, secrets, lock);
        lab.save_secrets()?;
        lab.issue_user(ADMIN_USER_NAME, Scope::new_unrestricted(), admin_key)?;
        lab.save_list()?;
        Ok(lab)
    }

    /// Opens and locks the directory. If `lab.toml` is lost, the node list comes from the pool.
    pub fn open(path: &Path) -> Result<Self, AdminError> {
        let lab = Self::open_unchecked(path)?;
        lab.require_list().map(|()| lab)
    }

    /// As [`Self::open`], but also if the lab's admission must still be fetched. Until [`Self::require_list`] succeeds,
    /// the node list is an empty placeholder, which cannot be saved.
    pub fn open_unchecked(path: &Path) -> Result<Self, AdminError> {
        // A mistyped path must not get a lock file.
        let root_path = path.join(ROOT_FILE_NAME);
        fs::metadata(&root_path).map_err(AdminError::wrap_io("read", &root_path))?;
        let lock = lock_directory(path)?;
        let secrets: RootSecrets = read_toml(&root_path)?;
        let lab_path = path.join(LAB_FILE_NAME);
        let file = lab_path.exists().then(|| LabFile::load(&lab_path)).transpose()?;
        let has_joined = file.as_ref().is_none_or(|file| file.pool != NO_POOL);
        let membership = has_joined.then(|| Membership::load(&path.join(POOL_FILE_NAME))).transpose()?;
        if let (Some(file), Some(membership)) = (&file, &membership)
            && file.pool != membership.pool_id()
        {
            return Err(AdminError::JoinedOtherPool(file.lab.name.clone()));
        }
        let create_placeholder = || NodeList::new(secrets.lab.to_string(), PublicKey::default());
        let list = file.as_ref().map_or_else(create_placeholder, |file| file.lab.clone());
        let mut lab = Self { membership, file, ..Self::new(path, list, secrets, lock) };
        if let (Some(revocations), Some(file)) = (lab.infer_user_revocations(), &mut lab.file) {
            file.user_revocations = revocations.user_revocations;
        }
        lab.adopt_published_list();
        Ok(lab)
    }

    /// Fails if `lab.toml` is lost and the last known membership lacks the lab.
    pub fn require_list(&self) -> Result<(), AdminError> {
        let has_list = self.file.is_some() || self.find_published_lab().is_some();
        has_list.then_some(()).ok_or_else(|| AdminError::NotMember(self.id().to_string()))
    }

    pub fn id(&self) -> LabId {
        self.secrets.lab
    }

    pub fn list(&self) -> &NodeList {
        &self.list
    }

    pub fn get_lab_file_path(&self) -> PathBuf {
        self.path.join(LAB_FILE_NAME)
    }

    /// Returns the last known membership, or an error if the lab has not joined a pool.
    pub fn get_membership(&self) -> Result<&Membership, AdminError> {
        self.membership.as_ref().ok_or_else(|| AdminError::NotJoined(self.list.name.clone()))
    }

    /// Returns the pool config beside a `lab.toml` from before `lab join`, as in a restored early backup.
    pub fn load_unjoined_pool(&self) -> Result<Option<Membership>, AdminError> {
        let path = self.path.join(POOL_FILE_NAME);
        Ok((self.membership.is_none() && path.exists()).then(|| Membership::load(&path)).transpose()?)
    }

    /// Returns the lab's entry in the last known membership.
    pub fn find_published_lab(&self) -> Option<&Lab> {
        self.membership.as_ref()?.get_lab(&self.id())
    }

    /// Returns the contents of `lab.toml`, unless that is lost.
    pub fn file(&self) -> Option<&LabFile> {
        self.file.as_ref()
    }

    /// Returns the root keys, newest first. The pool accepts an older one until a rotation is published.
    pub fn list_root_keys(&self) -> impl Iterator<Item = &SecretKey> {
        self.secrets.root_keys.iter().rev().map(|key| &key.0)
    }

    /// Joins the pool of `config` after checking that `membership`, which starts from `config`, holds
    /// a node list that this lab signed.
    pub fn join_pool(&mut self, config: &PoolConfig, mut membership: Membership) -> Result<(), AdminError> {
        self.check_entry(&membership)?;
        // A repeated join must not forget revocations, because the grants of its key ring follow the membership.
        if let Some(known) = self.membership.as_ref().filter(|known| known.pool_id() == config.id) {
            let mut updates = known.list_missing_updates(&membership.compute_digest());
            updates.retain(|update| update.get_signing_lab() != Some(self.id()));
            // An update fails only if it contradicts one in `membership`, which then prevails.
            let _ = membership.apply_confirmed_updates(&updates, &Verifier::new(config.id));
        }
        config.save(&self.path.join(POOL_FILE_NAME))?;
        let is_first_join = self.membership.is_none();
        self.set_membership(membership)?;
        self.save_list()?;
        // A founder joins before any node runs, so its nodes publish the list.
        let publication = self.build_publication()?;
        for directory in self.list_node_directories() {
            let pool_path = directory.join(POOL_FILE_NAME);
            // The first join can have been interrupted.
            if is_first_join || !pool_path.exists() || !get_updates_path(&pool_path).exists() {
                self.write_pool_files(&directory, &publication)?;
            }
        }
        Ok(())
    }

    /// Stores a membership that the pool has confirmed. Adopts the lab's published node list if `lab.toml` is outdated.
    pub fn set_membership(&mut self, membership: Membership) -> Result<(), AdminError> {
        // Only the list with which the lab entered has no signature.
        if self.membership.is_none()
            && membership.get_lab(&self.id()).is_none_or(|lab| lab.get_current_list() == lab.get_first_list())
        {
            self.check_entry(&membership)?;
        }
        let earlier_revocations = self.infer_user_revocations();
        self.membership = Some(membership);
        self.save_inferred_revocations(earlier_revocations)?;
        self.adopt_published_list();
        Ok(self.get_membership()?.save_updates(&get_updates_path(&self.path.join(POOL_FILE_NAME)))?)
    }

    /// Returns whether `lab.toml` has a change that the last known membership lacks.
    pub fn has_unpublished_change(&self) -> bool {
        self.find_published_lab().is_some_and(|lab| *lab.get_current_list() != self.list)
    }

    /// Returns whether `lab.toml` lacks a published change. Of its own unpublished changes, the next list then
    /// keeps only revocations and retirements.
    pub fn has_outdated_file(&self) -> bool {
        self.file.is_some() && self.adopted_list.is_some()
    }

    /// Returns the last known membership with everything that `lab.toml` adds to it.
    pub fn build_publication(&self) -> Result<Membership, AdminError> {
        let mut membership = self.get_membership()?.clone();
        if let Some(file) =
            self.file.as_ref().filter(|file| file.pool != NO_POOL && !self.has_outdated_file())
        {
            membership.apply_updates(&file.list_updates(), &Verifier::new(file.pool))?;
        }
        Ok(membership)
    }

    /// Signs the node list without a reservation, with its key ring, and writes `lab.toml`.
    pub fn save_list(&mut self) -> Result<(), AdminError> {
        let parent = self.adopted_list.as_ref().or(self.file.as_ref().map(|file| &file.lab));
        let is_minor = self.membership.is_none() || parent.is_some_and(|list| self.list.only_revokes(list));
        self.save_list_as(compute_next_version(
            self.list.version,
            if is_minor { 1 } else { OFFLINE_VERSION_STEP },
        ))
    }

    /// Signs the node list with `version`, and its key ring, and writes `lab.toml`.
    pub fn save_list_as(&mut self, version: u64) -> Result<(), AdminError> {
        self.list.version = version;
        self.write_lab_file()?;
        if self.membership.is_some() {
            self.prepare_new_directories()?;
        }
        Ok(())
    }

    /// Makes `next` the root key. Node keys, user keys and the lab id do not change.
    pub fn rotate_root_key(&mut self, next: SecretKey) -> Result<(), AdminError> {
        let current = self.get_root_key()?.clone();
        self.list.rotate_root_key(&current, next.public_key());
        self.list.validate()?;
        self.secrets.root_keys.push(RootKey(next));
        self.save_secrets()
    }

    /// Gives the list the root keys `reserved_keys` of an interrupted rotation, followed by its own unpublished ones.
    /// Returns false, and changes nothing, unless `root.toml` has their secrets.
    pub fn resume_rotation(&mut self, reserved_keys: &[PublicKey]) -> bool {
        let Some(published) = self.find_published_lab().map(Lab::get_current_list) else { return false };
        let own_keys = self.list.list_root_keys().filter(|key| !reserved_keys.contains(key));
        let find_secret = |key| self.list_root_keys().find(|secret| secret.public_key() == key).cloned();
        let keys = reserved_keys.iter().copied().chain(own_keys).skip(published.rotations.len());
        let Some(secrets) = keys.map(find_secret).collect::<Option<Vec<_>>>() else { return false };
        if !reserved_keys.starts_with(&Vec::from_iter(published.list_root_keys())) {
            return false;
        }
        self.list.rotations = published.rotations.clone();
        secrets.windows(2).for_each(|pair| self.list.rotate_root_key(&pair[0], pair[1].public_key()));
        true
    }

    /// Verifies the signatures that `certificate` has and adds this lab's.
    pub fn sign_certificate(&self, certificate: &mut CertificateFile) -> Result<(), AdminError> {
        certificate.verify_sponsors(self.get_membership()?)?;
        // The pool does not know the root key of an unpublished rotation.
        let list = self.find_published_lab().map_or(&self.list, Lab::get_current_list);
        certificate.add_signature(self.id(), self.find_root_key(list)?);
        Ok(())
    }

    /// As [`Self::join_pool`] for a founder whose pool config is `../pool.toml`. It links to that file, because
    /// a copy per node would make a pool's size on disk quadratic.
    pub(crate) fn join_parent_pool(&mut self, membership: &Membership) -> Result<(), AdminError> {
        self.check_entry(membership)?;
        let node_links = self.list_node_directories().map(|directory| (directory, "../.."));
        for (directory, parent) in node_links.chain([(self.path.clone(), "..")]) {
            let link = directory.join(POOL_FILE_NAME);
            std::os::unix::fs::symlink(Path::new(parent).join(POOL_FILE_NAME), &link)
                .map_err(AdminError::wrap_io("create", &link))?;
        }
        self.membership = Some(membership.clone());
        self.write_lab_file()
    }

    /// Derives the keys again, because nothing shows damage to the stored ones. The lab id shows that of a seed.
    pub(crate) fn get_data_keys(&self) -> DataKeys {
        match self.list_root_keys().find(|key| key.public_key() == self.list.first_root_key) {
            Some(first_key) => DataKeys::derive_from_root(first_key.seed()),
            None => DataKeys::from_lab_key(self.secrets.data_keys.lab.clone()),
        }
    }

    fn new(path: &Path, list: NodeList, secrets: RootSecrets, lock: File) -> Self {
        let issued_user_keys = list_user_keys(&list).collect();
        let (membership, file, adopted_list, recovered_generations, added_node_names) = Default::default();
        Self {
            path: path.into(),
            list,
            secrets,
            membership,
            file,
            adopted_list,
            issued_user_keys,
            revoked_user_names: Vec::new(),
            recovered_generations,
            added_node_names,
            pending_files: PendingFiles::default(),
            _lock: lock,
        }
    }

    fn adopt_published_list(&mut self) {
        if let Some(published) =
            self.membership.as_ref().and_then(|membership| membership.get_lab(&self.id()))
            && self.file.as_ref().is_none_or(|file| file.is_outdated(published))
        {
            self.list = published.get_current_list().clone();
            self.issued_user_keys.extend(list_user_keys(&self.list));
            self.adopted_list = Some(self.list.clone());
            let users = self
                .list
                .users
                .iter()
                .filter(|user| !published.is_revoked(&user.key) && !self.is_revoked_by_name(user));
            self.list.users = users.cloned().collect();
        }
    }

    fn check_entry(&self, membership: &Membership) -> Result<(), AdminError> {
        let name = self.list.name.clone();
        let Some(entry) = membership.get_lab(&self.id()) else { return Err(AdminError::NotMember(name)) };
        let is_own_list =
            self.secrets.application_hashes.contains(&compute_list_hash(entry.get_first_list()));
        match &self.membership {
            Some(joined) if joined.pool_id() != membership.pool_id() => {
                Err(AdminError::JoinedOtherPool(name))
            }
            None if !is_own_list => Err(AdminError::ListMismatch(name)),
            _ => Ok(()),
        }
    }

    fn write_lab_file(&mut self) -> Result<(), AdminError> {
        self.list.validate()?;
        self.get_root_key()?;
        let key_ring = self.build_key_ring()?;
        let identify_list = |list: &NodeList| (list.version, compute_list_hash(list));
        let mut ancestors = match (&self.adopted_list, &self.file) {
            (None, Some(file)) => [&file.ancestors[..], &[identify_list(&file.lab)]].concat(),
            (adopted_list, _) => adopted_list.iter().map(identify_list).collect(),
        };
        ancestors.dedup();
        let (pool, root_key) =
            (self.membership.as_ref().map_or(NO_POOL, Membership::pool_id), self.get_root_key()?);
        let user_revocations =
            key_ring.as_ref().map(|ring| self.build_user_revocations(ring)).unwrap_or_default();
        let file = LabFile {
            format_version: Some(select_lab_file_version(key_ring.is_some())),
            pool,
            signature: root_key.sign(&pool, self.list.clone()).signature,
            ancestors,
            user_revocations,
            key_ring: key_ring.map(|ring| Arc::new(root_key.sign(&pool, ring))),
            lab: self.list.clone(),
        };
        if self.membership.is_none() {
            self.secrets.application_hashes.push(compute_list_hash(&self.list));
            self.save_secrets()?;
        }
        let path = self.get_lab_file_path();
        let result = file.save(&path);
        // The sync of the directory can fail after the replacement.
        if result.is_ok() || LabFile::load(&path).is_ok_and(|saved| saved.lab == file.lab) {
            self.pending_files.commit()?;
        }
        result?;
        (self.file, self.adopted_list) = (Some(file), None);
        self.revoked_user_names.clear();
        Ok(())
    }

    fn get_root_key(&self) -> Result<&SecretKey, AdminError> {
        self.find_root_key(&self.list)
    }

    fn find_root_key(&self, list: &NodeList) -> Result<&SecretKey, AdminError> {
        let key = self.list_root_keys().find(|key| key.public_key() == list.get_root_key());
        key.ok_or_else(|| AdminError::WrongRootKey(list.name.clone()))
    }

    /// Writes the target of a symbolic link, which would otherwise lack the current root key.
    fn save_secrets(&self) -> Result<(), AdminError> {
        let resolve_path = |path: &Path| fs::canonicalize(path).map_err(AdminError::wrap_io("resolve", path));
        let (mut path, mut _target_lock) = (self.path.join(ROOT_FILE_NAME), None);
        if path.is_symlink() {
            path = resolve_path(&path)?;
            // Other lab directories can link to the same file, and this directory's lock does not exclude them.
            let target_directory = get_parent_directory(&path);
            if target_directory != resolve_path(&self.path)? {
                _target_lock = Some(lock_directory(target_directory)?);
            }
            let saved: RootSecrets = read_toml(&path)?;
            let is_known = |key: &RootKey| self.list_root_keys().any(|own| own.seed() == key.0.seed());
            if !saved.root_keys.iter().all(is_known) {
                return Err(AdminError::RootFileChanged(path));
            }
        }
        let comment = "Jesper lab root key. Secret. Keep a backup: it alone recovers the lab's data.";
        Ok(write_toml(&path, comment, &self.secrets, FileMode::Secret)?)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RootSecrets {
    lab: LabId,
    /// Oldest first.
    root_keys: Vec<RootKey>,
    /// The node lists that the lab signed before it joined. The pool must have admitted one of them.
    #[serde(with = "jesper_types::hex_encoding")]
    application_hashes: Vec<Hash>,
    data_keys: RootDataKeys,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RootDataKeys {
    lab: DataKey,
}

#[derive(Serialize, Deserialize)]
struct RootKey(#[serde(with = "jesper_types::secret_key_encoding")] SecretKey);

fn lock_directory(path: &Path) -> Result<File, AdminError> {
    let wrap_error = || AdminError::wrap_io("open lab directory", path);
    let file = jesper_store::open_lock_file(&path.join(LOCK_FILE_NAME)).map_err(wrap_error())?;
    let (start, mut has_warned) = (Instant::now(), false);
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(wrap_error()(error)),
            Err(TryLockError::WouldBlock) if start.elapsed() >= LOCK_TIMEOUT => {
                let reason = format!("other commands have held {LOCK_FILE_NAME} for {LOCK_TIMEOUT:?}");
                return Err(wrap_error()(io::Error::new(io::ErrorKind::TimedOut, reason)));
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL_INTERVAL),
        }
        if start.elapsed() >= LOCK_WARNING_DELAY && !std::mem::replace(&mut has_warned, true) {
            eprintln!("waiting for another command to release {}", path.join(LOCK_FILE_NAME).display());
        }
    }
}
