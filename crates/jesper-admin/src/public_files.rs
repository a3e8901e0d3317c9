//! The public files that labs exchange: a lab's signed node list, or a [`CertificateFile`].

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use jesper_types::{
    ConfigError, FileMode, GenerationId, Hash, KeyRing, Lab, LabSites, MembershipError, MembershipUpdate,
    NO_POOL, NodeList, PoolConfig, PoolId, PoolSettings, Signable, Signature, Signed, Verifier, read_toml,
    write_toml,
};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::{AdminError, CertificateFile};

pub(crate) const MIN_EXPLICIT_LAB_FILE_VERSION: u8 = 2;
const LAB_FILE_VERSION: u8 = 3;

/// The contents of `lab.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LabFile {
    /// Version 1 lacks this field, `ancestors` and `key_ring`.
    pub format_version: Option<u8>,
    /// [`NO_POOL`] until the lab has joined a pool.
    pub pool: PoolId,
    #[serde(with = "jesper_types::hex_encoding")]
    pub signature: Signature,
    /// The version and hash of each list from which `lab` was derived, oldest first. They start at a file of
    /// version 1, or at a list that was adopted from the pool.
    #[serde(default, with = "jesper_types::hex_encoding")]
    pub ancestors: Vec<(u64, Hash)>,
    /// The generation that each user's revocation has started, by name, until it is known to be published. Since version 3.
    #[serde(default, with = "jesper_types::hex_encoding", skip_serializing_if = "BTreeMap::is_empty")]
    pub user_revocations: BTreeMap<String, GenerationId>,
    #[serde(default, with = "jesper_types::hex_encoding", skip_serializing_if = "Option::is_none")]
    pub key_ring: Option<Arc<Signed<KeyRing>>>,
    pub lab: NodeList,
}

/// A file that `jesper pool publish` accepts.
pub enum PublicFile {
    Lab(Box<LabFile>),
    Certificate(Box<CertificateFile>),
}

/// Founds a pool from the `lab.toml` files at `lab_paths`.
pub fn found_pool(
    lab_paths: &[PathBuf],
    lab_sites: LabSites,
    settings: PoolSettings,
) -> Result<PoolConfig, AdminError> {
    let lists: Result<_, _> = lab_paths.iter().map(|path| LabFile::load(path).map(|file| file.lab)).collect();
    Ok(PoolConfig::found(lists?, lab_sites, settings)?)
}

impl PublicFile {
    /// Reads `path`, which must be signed for `pool`.
    pub fn load(path: &Path, pool: PoolId) -> Result<Self, ConfigError> {
        #[derive(Deserialize)]
        struct FileHeader {
            pool: PoolId,
            certificate: Option<IgnoredAny>,
        }
        let header: FileHeader = read_toml(path)?;
        check_pool(path, header.pool, pool)?;
        Ok(match header.certificate {
            Some(_) => Self::Certificate(CertificateFile::load(path, pool)?.into()),
            None => Self::Lab(LabFile::load(path)?.into()),
        })
    }
}

impl LabFile {
    /// Reads `path` and verifies the lab's signature.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let file: Self = read_toml(path)?;
        let versions = MIN_EXPLICIT_LAB_FILE_VERSION..=LAB_FILE_VERSION;
        if let Some(version) = file.format_version.filter(|version| !versions.contains(version)) {
            let reason = format!(
                "it has format version {version}; expected {MIN_EXPLICIT_LAB_FILE_VERSION} to {LAB_FILE_VERSION}"
            );
            return Err(ConfigError::new_invalid(path, reason));
        }
        file.verify_signatures().map_err(|error| {
            ConfigError::new_invalid(path, format!("{error}; only jesper commands may edit this file"))
        })?;
        Ok(file)
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_toml(path, "Jesper lab file. Public. Do not edit: it is signed.", self, FileMode::Public)
    }

    /// Returns the node list and then the key ring.
    pub fn list_updates(&self) -> Vec<MembershipUpdate> {
        let ring = self.key_ring.clone().map(MembershipUpdate::KeyRing);
        [self.to_list_update()].into_iter().chain(ring).collect()
    }

    pub fn to_list_update(&self) -> MembershipUpdate {
        MembershipUpdate::NodeList(self.to_signed_list().into())
    }

    /// Returns whether the signer of this file did not know a change in `published`, which the file would undo.
    pub fn is_outdated(&self, published: &Lab) -> bool {
        let list = published.get_current_list();
        let is_ancestor = list.get_precedence() < self.lab.get_precedence()
            && self.lab.continues_root_keys(list)
            && (list.version < self.get_oldest_version()
                || self.ancestors.contains(&(list.version, compute_list_hash(list))));
        let has_ring =
            |ring: &Arc<Signed<KeyRing>>| self.key_ring.as_ref().is_some_and(|own| own.supersedes(ring));
        !((*list == self.lab || is_ancestor) && published.key_rings.iter().all(has_ring))
    }

    pub fn to_signed_list(&self) -> Signed<NodeList> {
        Signed { payload: self.lab.clone(), signature: self.signature.clone() }
    }

    pub(crate) fn get_oldest_version(&self) -> u64 {
        self.ancestors.first().map_or(self.lab.version, |(version, _)| *version)
    }

    fn verify_signatures(&self) -> Result<(), MembershipError> {
        let verifier = Verifier::new(self.pool);
        self.to_signed_list().verify(&verifier)?;
        match &self.key_ring {
            Some(ring) if ring.precedence != self.lab.get_precedence() => {
                Err(MembershipError::InvalidKeyRing("it belongs to another node list"))
            }
            Some(ring) => Ok(verifier.verify(&self.lab.get_root_key(), ring)?),
            None => Ok(()),
        }
    }
}

/// Only version 3 shows that a key ring has no unpublished revocation that `user_revocations` omits.
pub(crate) fn select_lab_file_version(has_key_ring: bool) -> u8 {
    if has_key_ring { LAB_FILE_VERSION } else { MIN_EXPLICIT_LAB_FILE_VERSION }
}

pub(crate) fn compute_list_hash(list: &NodeList) -> Hash {
    list.compute_digest(&NO_POOL)
}

pub(crate) fn check_pool(path: &Path, actual: PoolId, expected: PoolId) -> Result<(), ConfigError> {
    if actual == expected {
        return Ok(());
    }
    Err(ConfigError::new_invalid(path, format!("it is signed for pool {actual}, not {expected}")))
}
