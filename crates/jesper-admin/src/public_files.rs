//! The public files that labs exchange: a lab's signed node list, and a certificate that sponsors sign in turn.

use std::path::{Path, PathBuf};

use jesper_types::{
    ConfigError, FileMode, MembershipUpdate, NodeList, PoolConfig, PoolId, PoolSettings, Signature, Signed,
    SponsorCertificate, Verifier, read_toml, write_toml,
};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::AdminError;

/// The contents of `lab.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LabFile {
    /// [`jesper_types::NO_POOL`] until the lab has joined a pool.
    pub pool: PoolId,
    #[serde(with = "jesper_types::hex_encoding")]
    pub signature: Signature,
    pub lab: NodeList,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFile {
    pub pool: PoolId,
    pub certificate: SponsorCertificate,
}

/// Founds a pool from the `lab.toml` files at `lab_paths`.
pub fn found_pool(lab_paths: &[PathBuf], settings: PoolSettings) -> Result<PoolConfig, AdminError> {
    let lists: Result<_, _> = lab_paths.iter().map(|path| LabFile::load(path).map(|file| file.lab)).collect();
    Ok(PoolConfig::found(lists?, settings)?)
}

/// Reads the lab file or certificate file at `path` as an update for `pool`.
pub fn load_update(path: &Path, pool: PoolId) -> Result<MembershipUpdate, ConfigError> {
    #[derive(Deserialize)]
    struct FileHeader {
        pool: PoolId,
        certificate: Option<IgnoredAny>,
    }
    let header: FileHeader = read_toml(path)?;
    check_pool(path, header.pool, pool)?;
    Ok(match header.certificate {
        Some(_) => MembershipUpdate::Certificate(CertificateFile::load(path, pool)?.certificate.into()),
        None => MembershipUpdate::NodeList(LabFile::load(path)?.to_signed_list().into()),
    })
}

impl LabFile {
    /// Reads `path` and verifies the lab's signature.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let file: Self = read_toml(path)?;
        match file.to_signed_list().verify(&Verifier::new(file.pool)) {
            Ok(()) => Ok(file),
            Err(error) => Err(ConfigError::new_invalid(
                path,
                format!("{error}; only jesper commands may edit this file"),
            )),
        }
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_toml(path, "Jesper lab file. Public. Do not edit: it is signed.", self, FileMode::Public)
    }

    pub fn to_signed_list(&self) -> Signed<NodeList> {
        Signed { payload: self.lab.clone(), signature: self.signature.clone() }
    }
}

impl CertificateFile {
    /// Reads `path`, which must hold a certificate for `pool`.
    pub fn load(path: &Path, pool: PoolId) -> Result<Self, ConfigError> {
        let file: Self = read_toml(path)?;
        check_pool(path, file.pool, pool)?;
        Ok(file)
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_toml(
            path,
            "Jesper sponsor certificate. Public. Sign it with `jesper pool sign`.",
            self,
            FileMode::Public,
        )
    }
}

fn check_pool(path: &Path, actual: PoolId, expected: PoolId) -> Result<(), ConfigError> {
    if actual == expected {
        return Ok(());
    }
    Err(ConfigError::new_invalid(path, format!("it is signed for pool {actual}, not {expected}")))
}
