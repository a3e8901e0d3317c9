//! Environment archives: tar files, optionally compressed with gzip.

use std::{
    cell::Cell,
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
    rc::Rc,
};

use flate2::bufread::GzDecoder;
use tar::EntryType;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const TAR_BLOCK_BYTES: usize = 512;
/// Each entry is charged one disk block, or its headers if they are larger, in addition to its size.
pub(crate) const ENTRY_OVERHEAD_BYTES: u64 = 4096;
/// Limits the headers of one entry, which the `tar` crate holds in memory, and the padding after the last entry.
const MAX_HEADER_BYTES: u64 = 4 << 20;

pub(crate) type ArchiveEntry<'a> = tar::Entry<'a, LimitedReader>;

/// The decompressed archive. Unlike [`io::Take`], it fails at its limit, which must not look like the archive's end.
pub(crate) struct LimitedReader {
    source: Box<dyn Read>,
    remaining_bytes: Rc<Cell<u64>>,
}

/// Decodes consecutive gzip members. Unlike `MultiGzDecoder`, it accepts the padding that bsdtar appends.
struct GzipMembers(Option<GzDecoder<BufReader<File>>>);

/// Writes an archive that depends only on the names, contents and executable bits in `directory`.
/// `is_omitted` is called for regular files.
pub(crate) fn pack_directory(
    directory: &Path,
    archive: &File,
    is_omitted: fn(&Path) -> bool,
) -> io::Result<()> {
    let mut builder = tar::Builder::new(BufWriter::new(archive));
    builder.mode(tar::HeaderMode::Deterministic);
    builder.follow_symlinks(false);
    builder.sparse(false);
    for entry in walkdir::WalkDir::new(directory).min_depth(1).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() && is_omitted(entry.path()) {
            continue;
        }
        builder.append_path_with_name(
            entry.path(),
            entry.path().strip_prefix(directory).map_err(io::Error::other)?,
        )?;
    }
    builder.into_inner()?.flush()
}

/// Returns the disk space that the archive at `path` needs once it is unpacked.
pub(crate) fn measure_archive(path: &Path) -> io::Result<u64> {
    visit_entries(path, u64::MAX, |_, _| Ok(()))
}

/// Unpacks entries of at most `max_bytes`. An entry that would leave `destination` is an error.
/// `reserve_directory` precedes the creation of each parent directory, which `max_bytes` does not cover.
pub(crate) fn unpack_archive(
    path: &Path,
    destination: &Path,
    max_bytes: u64,
    reserve_directory: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let destination = destination.canonicalize()?;
    let unpack_entry = |path: PathBuf, entry: &mut ArchiveEntry| {
        create_directory_in(&destination, path.parent().unwrap_or(&path), &reserve_directory)?;
        // Directories do not get their modes, which could prevent the later removal.
        if is_directory(entry) {
            return create_directory_in(&destination, &path, || Ok(()));
        }
        // The `tar` crate replaces an earlier entry of the same path only with a file or a symbolic link.
        let path = destination.join(path);
        if entry.header().entry_type().is_hard_link()
            && let Some(file_id) = get_file_id(&path)
        {
            // Through a symbolic link, `path` can be the link's own target.
            let target = entry.link_name()?.and_then(|target| get_relative_path(&target).ok());
            if target.and_then(|target| get_file_id(&destination.join(target))) == Some(file_id) {
                return Ok(());
            }
            fs::remove_file(path)?;
        }
        entry.unpack_in(&destination).map(drop)
    };
    visit_entries(path, max_bytes, unpack_entry).map(drop)
}

fn get_file_id(path: &Path) -> Option<(u64, u64)> {
    path.symlink_metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()))
}

/// Calls `visit` with each file, link and directory and its relative path, and returns their unpacked size.
/// It fails unless the archive has its end marker and, if it is compressed, valid checksums.
pub(crate) fn visit_entries(
    path: &Path,
    max_bytes: u64,
    visit: impl FnMut(PathBuf, &mut ArchiveEntry) -> io::Result<()>,
) -> io::Result<u64> {
    let mut file = BufReader::new(File::open(path)?);
    let is_compressed = file.fill_buf()?.starts_with(&GZIP_MAGIC);
    let source: Box<dyn Read> =
        if is_compressed { Box::new(GzipMembers(Some(GzDecoder::new(file)))) } else { Box::new(file) };
    visit_uncompressed_entries(source, max_bytes, visit)
}

/// As [`visit_entries`], for the bytes of a plain tar archive.
pub(crate) fn visit_uncompressed_entries(
    source: Box<dyn Read>,
    max_bytes: u64,
    mut visit: impl FnMut(PathBuf, &mut ArchiveEntry) -> io::Result<()>,
) -> io::Result<u64> {
    let remaining_bytes = Rc::new(Cell::new(MAX_HEADER_BYTES));
    let mut archive = tar::Archive::new(LimitedReader { source, remaining_bytes: remaining_bytes.clone() });
    let mut byte_count = 0u64;
    for entry in archive.entries()? {
        let mut entry = entry?;
        let header_bytes = MAX_HEADER_BYTES - remaining_bytes.replace(u64::MAX);
        byte_count =
            byte_count.saturating_add(entry.size()).saturating_add(header_bytes.max(ENTRY_OVERHEAD_BYTES));
        if byte_count > max_bytes {
            return Err(io::Error::other(format!("the archive exceeds its declared {max_bytes} bytes")));
        }
        if !entry.header().entry_type().is_pax_global_extensions() {
            check_entry_type(&mut entry)?;
            let path = get_relative_path(&entry.path()?)?;
            // GNU tar stores a repeated file as a hard link to its own path.
            let is_repetition = entry.header().entry_type().is_hard_link()
                && entry
                    .link_name()?
                    .is_some_and(|target| get_relative_path(&target).is_ok_and(|target| target == path));
            if !is_repetition {
                visit(path, &mut entry)?;
            }
        }
        io::copy(&mut entry, &mut io::sink())?;
        remaining_bytes.set(MAX_HEADER_BYTES);
    }
    // The iteration also ends at the end of the file, and at the first of the marker's two zero blocks.
    let mut trailer = Vec::new();
    archive.into_inner().read_to_end(&mut trailer)?;
    match trailer.starts_with(&[0; TAR_BLOCK_BYTES]) {
        true => Ok(byte_count),
        false => Err(io::Error::other("the archive is truncated or corrupt: it has no end marker")),
    }
}

pub(crate) fn is_directory(entry: &ArchiveEntry) -> bool {
    let entry_type = entry.header().entry_type();
    // Before POSIX, only a final `/` marked a directory.
    entry_type.is_dir()
        || (!entry_type.is_symlink() && !entry_type.is_hard_link() && entry.path_bytes().ends_with(b"/"))
}

pub(crate) fn get_relative_path(path: &Path) -> io::Result<PathBuf> {
    if path.components().any(|part| part == Component::ParentDir) {
        return Err(io::Error::other(format!("the path {} has a `..` component", path.display())));
    }
    Ok(path.components().filter(|part| matches!(part, Component::Normal(_))).collect())
}

/// Refuses an entry that the `tar` crate would unpack as a regular file with other contents.
fn check_entry_type(entry: &mut ArchiveEntry) -> io::Result<()> {
    use EntryType::{Continuous, Directory, GNUSparse, Link, Regular, Symlink};
    let cause = if !matches!(
        entry.header().entry_type(),
        Regular | Continuous | GNUSparse | Directory | Link | Symlink
    ) {
        "is not a regular file, a link or a directory; remove it"
    } else if let Some(records) = entry.pax_extensions()?
        && records.flatten().any(|record| record.key_bytes().starts_with(b"GNU.sparse."))
    {
        "is a sparse file in the pax format; submit the unpacked directory, or create the archive with --format=gnu"
    } else {
        return Ok(());
    };
    Err(io::Error::other(format!("{} {cause}", entry.path()?.display())))
}

/// Creates `path` and its parents in the canonical directory `root`, which no symbolic link may leave.
fn create_directory_in(
    root: &Path,
    path: &Path,
    reserve_directory: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let mut directory = root.to_owned();
    for name in path {
        directory.push(name);
        if directory.is_symlink() {
            directory = directory.canonicalize()?;
        }
        if !directory.starts_with(root) {
            return Err(io::Error::other(format!("the directory {} is outside the archive", path.display())));
        }
        if !directory.is_dir() {
            reserve_directory()?;
            fs::create_dir(&directory)?;
        }
    }
    Ok(())
}

impl Read for LimitedReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.source.read(buffer)?;
        let remaining_bytes = self.remaining_bytes.get().checked_sub(byte_count as u64).ok_or_else(|| {
            io::Error::other(format!("a header or the final padding exceeds {MAX_HEADER_BYTES} bytes"))
        })?;
        self.remaining_bytes.set(remaining_bytes);
        Ok(byte_count)
    }
}

impl Read for GzipMembers {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let byte_count = member.read(buffer)?;
            if byte_count > 0 || buffer.is_empty() {
                return Ok(byte_count);
            }
            let has_next_member = member.get_mut().fill_buf()?.first() == GZIP_MAGIC.first();
            self.0 =
                self.0.take().filter(|_| has_next_member).map(|member| GzDecoder::new(member.into_inner()));
        }
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use tempfile::{NamedTempFile, tempdir};

    use super::*;

    #[test]
    fn archive_unpacks_only_within_its_declared_size() {
        let (source, destination, archive) =
            (tempdir().unwrap(), tempdir().unwrap(), NamedTempFile::new().unwrap());
        fs::create_dir(source.path().join("bin")).unwrap();
        fs::write(source.path().join("bin/tool"), [7; 10_000]).unwrap();
        pack_directory(source.path(), archive.as_file(), |_| false).unwrap();
        let byte_count = measure_archive(archive.path()).unwrap();
        assert!(unpack_archive(archive.path(), destination.path(), byte_count - 1, || Ok(())).is_err());
        unpack_archive(archive.path(), destination.path(), byte_count, || Ok(())).unwrap();
        assert_eq!(fs::read(destination.path().join("bin/tool")).unwrap(), [7; 10_000]);
    }

    #[test]
    fn entry_behind_a_symbolic_link_is_rejected() {
        let (outside, destination, archive) =
            (tempdir().unwrap(), tempdir().unwrap(), NamedTempFile::new().unwrap());
        let mut builder = tar::Builder::new(archive.as_file());
        let mut header = tar::Header::new_gnu();
        header.set_size(0);
        let mut link_header = header.clone();
        link_header.set_entry_type(tar::EntryType::Symlink);
        builder.append_link(&mut link_header, "link", outside.path()).unwrap();
        builder.append_data(&mut header, "link/file", io::empty()).unwrap();
        builder.finish().unwrap();
        assert!(unpack_archive(archive.path(), destination.path(), 1 << 20, || Ok(())).is_err());
        assert!(destination.path().join("link").is_symlink());
        assert!(!outside.path().join("file").exists());
    }

    #[test]
    fn directory_behind_a_symbolic_link_is_rejected() {
        let (outside, root) = (tempdir().unwrap(), tempdir().unwrap());
        let root = root.path().canonicalize().unwrap();
        std::os::unix::fs::symlink(outside.path(), root.join("link")).unwrap();
        assert!(create_directory_in(&root, Path::new("link/directory"), || Ok(())).is_err());
        assert!(!outside.path().join("directory").exists());
    }

    /// A submitter that runs other code skips the checks of the submission.
    #[test]
    fn unpacking_rejects_an_oversized_header() {
        let (destination, archive) = (tempdir().unwrap(), NamedTempFile::new().unwrap());
        let mut builder = tar::Builder::new(archive.as_file());
        builder.append_pax_extensions([("comment", &vec![b'a'; MAX_HEADER_BYTES as usize][..])]).unwrap();
        let mut header = tar::Header::new_ustar();
        header.set_size(0);
        builder.append_data(&mut header, "file", io::empty()).unwrap();
        builder.finish().unwrap();
        let error = unpack_archive(archive.path(), destination.path(), u64::MAX, || Ok(())).unwrap_err();
        assert!(error.to_string().contains("a header"), "{error}");
    }
}
