//! Output files that replace their destination only when they are complete and durable.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use jesper_client::{ProofClaim, RecordClient};
use jesper_types::{get_parent_directory, sync_and_close, sync_directory};
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, lgetxattr};
use rustix::io::Errno;

/// The file name prefix of unfinished downloads. Uploads ignore such files and downloads refuse such keys.
pub const PARTIAL_FILE_PREFIX: &str = ".jesper-partial-";
/// Concurrent fsyncs share one commit of the file system's journal (journal/file-transfers.md).
pub const MAX_CONCURRENT_FSYNCS: usize = 64;
const ACL_ATTRIBUTE_NAME: &str = "system.posix_acl_access";
const MAX_ACL_BYTES: usize = 1 << 16;

/// A temporary file that [`Self::commit`] renames, and that is deleted if it is dropped first.
pub struct OutputFile {
    pub file: File,
    mode: u32,
    rename: Option<(tempfile::TempPath, PathBuf)>,
}

/// A closed temporary file whose contents are durable.
pub struct DurableFile {
    pub temporary_path: tempfile::TempPath,
    pub destination: PathBuf,
}

impl OutputFile {
    /// As [`Self::create_replacement`], for a `path` that the user named: follows a symbolic link, and
    /// writes a device, a pipe, or a link to this process's stdout or stderr directly.
    pub fn create(path: &Path, mode: u32) -> io::Result<Self> {
        match path.metadata() {
            Ok(existing) if !existing.is_file() => Ok(Self { file: File::create(path)?, mode, rename: None }),
            Ok(existing) => match find_standard_stream(&existing).filter(|_| path.is_symlink()) {
                Some(file) => Ok(Self { file, mode, rename: None }),
                None => Self::create_replacement(path.canonicalize()?, mode),
            },
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            Err(_) => match path.read_link() {
                Ok(target) => Self::create(&get_parent_directory(path).join(target), mode),
                Err(_) => Self::create_replacement(std::path::absolute(path)?, mode),
            },
        }
    }

    /// Replaces the directory entry `path` itself. A new file gets `mode`, less the umask. An existing file
    /// keeps its permissions, less the read and write permissions that `mode` lacks.
    pub fn create_replacement(path: PathBuf, mode: u32) -> io::Result<Self> {
        let (file, temporary_path) = tempfile::Builder::new()
            .prefix(PARTIAL_FILE_PREFIX)
            .permissions(Permissions::from_mode(select_initial_mode(&path, mode)))
            .tempfile_in(get_parent_directory(&path))?
            .into_parts();
        Ok(Self { file, mode, rename: Some((temporary_path, path)) })
    }

    /// Makes the contents and the name durable. After an error of `fsync` or `close`, the destination is unchanged.
    pub fn commit(self) -> io::Result<()> {
        let Some(DurableFile { temporary_path, destination }) = self.sync_contents()? else { return Ok(()) };
        temporary_path.persist(&destination)?;
        sync_directory(get_parent_directory(&destination))
    }

    /// The first half of [`Self::commit`]. Returns `None` for a device or pipe, which needs no rename.
    pub fn sync_contents(self) -> io::Result<Option<DurableFile>> {
        if let Some((_, destination)) = &self.rename {
            inherit_permissions(&self.file, destination, |mode| mode & (self.mode | 0o111))?;
        }
        sync_and_close(self.file)?;
        Ok(self.rename.map(|(temporary_path, destination)| DurableFile { temporary_path, destination }))
    }
}

/// Returns a duplicate of stdout or stderr if it is redirected to the file `target`. It shares the stream's offset.
fn find_standard_stream(target: &Metadata) -> Option<File> {
    let streams = [io::stdout().as_fd().try_clone_to_owned(), io::stderr().as_fd().try_clone_to_owned()];
    streams.into_iter().flatten().map(File::from).find(|stream| {
        stream.metadata().is_ok_and(|status| (status.dev(), status.ino()) == (target.dev(), target.ino()))
    })
}

/// Makes the entries of the directories at `paths` durable.
pub fn sync_directories(paths: impl IntoIterator<Item = PathBuf>) -> anyhow::Result<()> {
    paths.into_iter().try_for_each(|path| {
        sync_directory(&path).with_context(|| format!("cannot write the directory {}", path.display()))
    })
}

/// Returns the mode with which to create the replacement of `path`. That of an existing file is
/// accessible only to its owner until [`inherit_permissions`].
pub fn select_initial_mode(path: &Path, mode: u32) -> u32 {
    if path.symlink_metadata().is_ok_and(|existing| existing.is_file()) { mode & 0o700 } else { mode }
}

/// Gives `file` the owner, group, ACL and adjusted mode of the regular file at `replaced_path`, if one exists.
pub fn inherit_permissions(
    file: &File,
    replaced_path: &Path,
    adjust_mode: impl FnOnce(u32) -> u32,
) -> io::Result<()> {
    let Some(replaced) = replaced_path.symlink_metadata().ok().filter(Metadata::is_file) else {
        return Ok(());
    };
    let mut mode = adjust_mode(replaced.mode() & 0o777);
    // Only root can set the owner, and only a member can set the group.
    let _ = fchown(file, Some(replaced.uid()), Some(replaced.gid()))
        .or_else(|_| fchown(file, None, Some(replaced.gid())));
    if file.metadata()?.gid() == replaced.gid() {
        match copy_acl(replaced_path, file) {
            // `replaced_path` has been removed since its metadata was read, so `file` replaces nothing.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        }
    } else {
        // Another group gets only the permissions that every user had.
        mode &= 0o700 | ((mode & (mode >> 3) & 0o7) * 0o11);
    }
    match file.set_permissions(Permissions::from_mode(mode)) {
        // A file system such as FAT gives every file the same mode.
        Err(_) if file.metadata()?.mode() & 0o666 == mode & 0o666 => Ok(()),
        result => result,
    }
}

/// Writes `contents` to the `path` that the user named.
pub fn write_output_file(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    let write_file = |mut output: OutputFile| {
        output.file.write_all(contents)?;
        output.commit()
    };
    OutputFile::create(path, 0o666)
        .and_then(write_file)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Writes `claim` to `path` in the format that `jesper verify` reads.
pub fn write_proof_file(path: &Path, records: &RecordClient, claim: ProofClaim) -> anyhow::Result<()> {
    write_output_file(path, &records.create_proof_file(claim).to_bytes())
}

/// With an ACL, the group bits of a mode are its mask, so the mode alone would grant them to the group.
fn copy_acl(source_path: &Path, file: &File) -> io::Result<()> {
    let mut acl = Vec::with_capacity(MAX_ACL_BYTES);
    match lgetxattr(source_path, ACL_ATTRIBUTE_NAME, rustix::buffer::spare_capacity(&mut acl)) {
        Ok(_) => Ok(fsetxattr(file, ACL_ATTRIBUTE_NAME, &acl, XattrFlags::empty())?),
        Err(Errno::NOTSUP) => Ok(()),
        // `file` may have the default ACL of its directory.
        Err(Errno::NODATA) => match fremovexattr(file, ACL_ATTRIBUTE_NAME) {
            Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
            result => Ok(result?),
        },
        Err(error) => Err(error.into()),
    }
}
