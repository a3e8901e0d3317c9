//! Output files that replace their destination only when they are complete.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use jesper_client::{ProofClaim, RecordClient};

/// The file name prefix of unfinished downloads. Uploads ignore such files and downloads refuse such keys.
pub const PARTIAL_FILE_PREFIX: &str = ".jesper-partial-";

/// A temporary file that [`Self::commit`] renames, and that is deleted if it is dropped first.
pub struct OutputFile {
    pub file: File,
    rename: Option<(tempfile::TempPath, PathBuf)>,
}

impl OutputFile {
    /// For a `path` that the user named: follows a symbolic link, writes a device or pipe directly, and
    /// gives a file no more permissions than it has now or than `mode`.
    pub fn create(path: &Path, mode: u32) -> io::Result<Self> {
        match path.metadata() {
            Ok(existing) if !existing.is_file() => Ok(Self { file: File::create(path)?, rename: None }),
            Ok(existing) => {
                Self::create_replacement(path.canonicalize()?, existing.permissions().mode() & (mode | 0o111))
            }
            Err(_) => Self::create_replacement(std::path::absolute(path)?, mode),
        }
    }

    /// Replaces the directory entry `path` itself with a file that has `mode`, less the umask.
    pub fn create_replacement(path: PathBuf, mode: u32) -> io::Result<Self> {
        let (file, temporary_path) = tempfile::Builder::new()
            .prefix(PARTIAL_FILE_PREFIX)
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(path.parent().unwrap_or(&path))?
            .into_parts();
        Ok(Self { file, rename: Some((temporary_path, path)) })
    }

    pub fn commit(self) -> io::Result<()> {
        self.rename.map_or(Ok(()), |(temporary_path, path)| Ok(temporary_path.persist(path)?))
    }
}

/// Writes `claim` to `path` in the format that `jesper verify` reads.
pub fn write_proof_file(path: &Path, records: &RecordClient, claim: ProofClaim) -> anyhow::Result<()> {
    let write_file = |mut output: OutputFile| {
        output.file.write_all(&records.create_proof_file(claim).to_bytes())?;
        output.commit()
    };
    OutputFile::create(path, 0o666)
        .and_then(write_file)
        .with_context(|| format!("cannot write {}", path.display()))
}
