//! Reads and atomically replaces config files.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write {}: {error}", path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("invalid file {}: {reason}", path.display())]
    Invalid { path: PathBuf, reason: String },
}

/// Who can read a file.
#[derive(Clone, Copy, Debug)]
pub enum FileMode {
    Public = 0o644,
    Secret = 0o600,
}

impl ConfigError {
    pub fn new_invalid(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.into(), reason: reason.to_string() }
    }
}

/// Parses the TOML file at `path`. An error names the line but does not quote it, because it may hold a secret.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    parse_toml(&read_text(path)?, path)
}

pub(super) fn read_text(path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path).map_err(|error| ConfigError::Read { path: path.into(), error })
}

pub(super) fn parse_toml<T: DeserializeOwned>(text: &str, path: &Path) -> Result<T, ConfigError> {
    toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        ConfigError::new_invalid(path, format!("line {line_number}: {}", error.message()))
    })
}

/// Replaces `path` with a `comment` line followed by `value`.
pub fn write_toml(
    path: &Path,
    comment: &str,
    value: &impl Serialize,
    mode: FileMode,
) -> Result<(), ConfigError> {
    let text = toml::to_string_pretty(value).map_err(|error| ConfigError::new_invalid(path, error))?;
    write_file(path, format!("# {comment}\n{text}").as_bytes(), mode)
}

/// Durably and atomically replaces `path`. The file has `mode` from its creation.
pub fn write_file(path: &Path, contents: &[u8], mode: FileMode) -> Result<(), ConfigError> {
    let replace_file = || {
        let directory = get_parent_directory(path);
        create_directory(directory)?;
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode as u32))
            .tempfile_in(directory)?;
        file.write_all(contents)?;
        let (file, temporary_path) = file.into_parts();
        sync_and_close(file)?;
        temporary_path.persist(path)?;
        sync_directory(directory)
    };
    replace_file().map_err(|error| ConfigError::Write { path: path.into(), error })
}

/// Durably creates the directory `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// Makes `file` durable and closes it. Network and FUSE file systems can report a write error only on `close`.
pub fn sync_and_close(file: File) -> io::Result<()> {
    sync_if_supported(&file)?;
    // SAFETY: `into_raw_fd` releases the ownership of the descriptor, so it is closed only here.
    match unsafe { libc::close(file.into_raw_fd()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Makes the entries of the directory `path` durable, unless it is write-only and so cannot be opened.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        directory => sync_if_supported(&directory?),
    }
}

/// Pipes, terminals and the directories of some network file systems have no `fsync`.
fn sync_if_supported(file: &File) -> io::Result<()> {
    match file.sync_all() {
        Err(error) if error.kind() == ErrorKind::InvalidInput && !file.metadata()?.is_file() => Ok(()),
        result => result,
    }
}

/// Returns the directory against which the relative paths in the file at `path` resolve.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// For `#[serde(with)]`: stores a field as the hexadecimal form of its canonical encoding.
pub mod hex_encoding {
    use super::*;

    pub fn serialize<T: BorshSerialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(crate::encode(value)))
    }

    pub fn deserialize<'de, T: BorshDeserialize, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let bytes =
            hex::decode(<String as Deserialize>::deserialize(deserializer)?).map_err(D::Error::custom)?;
        crate::decode(&bytes).map_err(D::Error::custom)
    }
}

/// For `#[serde(with)]`: stores a secret key as its hexadecimal seed.
pub mod secret_key_encoding {
    use super::*;
    use crate::SecretKey;

    pub fn serialize<S: Serializer>(key: &SecretKey, serializer: S) -> Result<S::Ok, S::Error> {
        hex_encoding::serialize(key.seed(), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SecretKey, D::Error> {
        let seed = hex_encoding::deserialize(deserializer);
        seed.map(SecretKey::from_seed)
            .map_err(|_| D::Error::custom("a secret key must be 64 hexadecimal digits"))
    }
}
