//! The checksums of an unfinished download whose object has none. A later run keeps only the bytes that they confirm.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// An entry is the length of a prefix of the file as a little-endian `u64`, and the checksum of that prefix.
const ENTRY_BYTES: usize = 8 + blake3::OUT_LEN;

pub struct PieceLog {
    file: File,
    path: PathBuf,
}

impl PieceLog {
    /// Opens the log of the file at `partial_path`, whose lock the caller holds.
    pub fn open(partial_path: &Path) -> io::Result<Self> {
        let path = partial_path.with_added_extension("checksums");
        let mut options = File::options();
        options.read(true).append(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        Ok(Self { file: options.open(&path)?, path })
    }

    /// Returns a hasher of the longest prefix of `contents` that the log confirms, and removes the later entries.
    pub fn verify_prefix(&self, mut contents: impl Read) -> io::Result<blake3::Hasher> {
        let (mut verified, mut log_length) = (blake3::Hasher::new(), 0);
        let (mut log, mut entry) = (BufReader::new(&self.file), [0; ENTRY_BYTES]);
        while log.read_exact(&mut entry).is_ok() {
            let length = u64::from_le_bytes(entry.as_chunks().0[0]);
            let mut hasher = verified.clone();
            hasher.update_reader(contents.by_ref().take(length.saturating_sub(verified.count())))?;
            if encode_entry(&hasher) != entry {
                break;
            }
            (verified, log_length) = (hasher, log_length + ENTRY_BYTES as u64);
        }
        self.file.set_len(log_length)?;
        Ok(verified)
    }

    /// Records the bytes that `hasher` has received, which must be verified.
    pub fn append_entry(&mut self, hasher: &blake3::Hasher) -> io::Result<()> {
        self.file.write_all(&encode_entry(hasher))
    }

    pub fn remove_file(&self) -> io::Result<()> {
        fs::remove_file(&self.path)
    }
}

fn encode_entry(hasher: &blake3::Hasher) -> Vec<u8> {
    [&hasher.count().to_le_bytes()[..], hasher.finalize().as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_prefix_is_confirmed() {
        let directory = tempfile::tempdir().unwrap();
        let open_log = || PieceLog::open(&directory.path().join("partial")).unwrap();
        let (mut log, mut hasher) = (open_log(), blake3::Hasher::new());
        for piece in ["ab", "cd", "ef"] {
            log.append_entry(hasher.update(piece.as_bytes())).unwrap();
        }
        for (contents, expected_length) in
            [("abcdefg", 6), ("abcde", 4), ("abXdef", 2), ("abcdef", 2), ("", 0)]
        {
            assert_eq!(open_log().verify_prefix(contents.as_bytes()).unwrap().count(), expected_length);
        }
    }
}
