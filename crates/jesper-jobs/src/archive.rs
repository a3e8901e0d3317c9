//! Environment archives: tar files, optionally compressed with gzip.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    path::Path,
};

use flate2::bufread::MultiGzDecoder;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// Each entry is charged one disk block in addition to its size.
const ENTRY_OVERHEAD_BYTES: u64 = 4096;

/// Writes an archive that depends only on the names, contents and executable bits in `directory`.
pub(crate) fn pack_directory(directory: &Path, archive: &File) -> io::Result<()> {
    let mut builder = tar::Builder::new(BufWriter::new(archive));
    builder.mode(tar::HeaderMode::Deterministic);
    builder.follow_symlinks(false);
    builder.sparse(false);
    for entry in walkdir::WalkDir::new(directory).min_depth(1).sort_by_file_name() {
        let entry = entry?;
        builder.append_path_with_name(
            entry.path(),
            entry.path().strip_prefix(directory).map_err(io::Error::other)?,
        )?;
    }
    builder.into_inner()?.flush()
}

/// Returns the disk space that the archive at `path` needs once it is unpacked.
pub(crate) fn measure_archive(path: &Path) -> io::Result<u64> {
    read_archive(path, None, u64::MAX)
}

/// Unpacks at most `max_bytes`. An entry that would leave `destination` is an error.
pub(crate) fn unpack_archive(path: &Path, destination: &Path, max_bytes: u64) -> io::Result<()> {
    read_archive(path, Some(destination), max_bytes).map(drop)
}

/// Opens the first `max_bytes` of the decompressed archive.
pub(crate) fn open_archive(path: &Path, max_bytes: u64) -> io::Result<tar::Archive<impl Read + use<>>> {
    let mut file = BufReader::new(File::open(path)?);
    let is_compressed = file.fill_buf()?.starts_with(&GZIP_MAGIC);
    let reader: Box<dyn Read> =
        if is_compressed { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) };
    Ok(tar::Archive::new(reader.take(max_bytes)))
}

fn read_archive(path: &Path, destination: Option<&Path>, max_bytes: u64) -> io::Result<u64> {
    let mut byte_count = 0u64;
    for entry in open_archive(path, max_bytes)?.entries()? {
        let mut entry = entry?;
        byte_count = byte_count.saturating_add(entry.size()).saturating_add(ENTRY_OVERHEAD_BYTES);
        if byte_count > max_bytes {
            return Err(io::Error::other(format!("the archive exceeds its declared {max_bytes} bytes")));
        }
        // Directories are created as parents, so their modes cannot prevent the later removal.
        if let Some(destination) = destination
            && !entry.header().entry_type().is_dir()
            && !entry.unpack_in(destination)?
        {
            return Err(io::Error::other("the archive has a path with a `..` component"));
        }
    }
    Ok(byte_count)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::{NamedTempFile, tempdir};

    use super::*;

    #[test]
    fn archive_unpacks_only_within_its_declared_size() {
        let (source, destination, archive) =
            (tempdir().unwrap(), tempdir().unwrap(), NamedTempFile::new().unwrap());
        fs::create_dir(source.path().join("bin")).unwrap();
        fs::write(source.path().join("bin/tool"), [7; 10_000]).unwrap();
        pack_directory(source.path(), archive.as_file()).unwrap();
        let byte_count = measure_archive(archive.path()).unwrap();
        assert!(unpack_archive(archive.path(), destination.path(), byte_count - 1).is_err());
        unpack_archive(archive.path(), destination.path(), byte_count).unwrap();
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
        assert!(unpack_archive(archive.path(), destination.path(), 1 << 20).is_err());
        assert!(destination.path().join("link").is_symlink());
        assert!(!outside.path().join("file").exists());
    }
}
