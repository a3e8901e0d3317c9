//! The output of a task that saves files: a tar archive that depends only on their names and contents.
//!
//! A worker of another lab writes it, so the requester checks it completely before it accepts the result.

use std::{
    fs::File,
    io::{self, Cursor, Read, SeekFrom},
    ops::Range,
};

use jesper_types::{Hash, Key};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncSeekExt};

use super::{DigestCheck, get_file_key};
use crate::{
    archive::{ArchiveEntry, visit_uncompressed_entries},
    dispatch::Output,
    run_blocking,
    sandbox::MAX_OUTPUT_FILES,
};

pub(crate) struct ArchivedFile {
    /// A relative path without `.` or `..`.
    pub name: String,
    pub key: Key,
    pub hash: Hash,
    /// The position of the contents in the archive.
    pub bytes: Range<u64>,
}

/// Lists the files of `output`, with their keys in `directory`. The inner error says why the output is invalid,
/// and the outer one is a failure of this node.
pub(crate) async fn list_archived_files(
    output: &Output,
    directory: &Key,
) -> io::Result<Result<Vec<ArchivedFile>, String>> {
    let (source, directory) = (open_blocking_reader(output)?, directory.clone());
    match run_blocking(move || parse_archive(source, &directory)).await {
        Ok(files) => Ok(Ok(files)),
        Err(error) if error.raw_os_error().is_some() => Err(error),
        Err(error) => {
            // The worker is at fault only if this node still has the bytes that it returned.
            let mut source = open_blocking_reader(output)?;
            run_blocking(move || io::copy(&mut source, &mut io::sink())).await?;
            Ok(Err(format!("the files of /output cannot be saved: {error}")))
        }
    }
}

fn open_blocking_reader(output: &Output) -> io::Result<Box<dyn Read + Send>> {
    Ok(match output {
        Output::Memory(bytes) => Box::new(Cursor::new(bytes.clone())),
        Output::File(entry, check) => {
            Box::new(io::BufReader::new(check.clone().wrap_reader(File::open(entry.get_path())?)))
        }
        Output::Discarded => return Err(io::ErrorKind::NotFound.into()),
    })
}

impl ArchivedFile {
    pub fn get_size(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    pub async fn open_reader(&self, output: &Output) -> io::Result<Box<dyn AsyncRead + Send + Unpin>> {
        let Range { start, end } = self.bytes;
        Ok(match output {
            Output::Memory(bytes) => Box::new(Cursor::new(bytes.slice(start as usize..end as usize))),
            Output::File(entry, _) => {
                let mut file = tokio::fs::File::open(entry.get_path()).await?;
                file.seek(SeekFrom::Start(start)).await?;
                Box::new(DigestCheck::for_file(self.hash).wrap_reader(file.take(end - start)))
            }
            Output::Discarded => return Err(io::ErrorKind::NotFound.into()),
        })
    }
}

fn parse_archive(source: Box<dyn Read>, directory: &Key) -> io::Result<Vec<ArchivedFile>> {
    let mut files = Vec::<ArchivedFile>::new();
    let add_file = |path: std::path::PathBuf, entry: &mut ArchiveEntry| {
        let create_error = |cause: &str| io::Error::other(format!("{:.200} {cause}", format!("{path:?}")));
        let name = path.to_str().filter(|name| !name.is_empty() && name.as_bytes() == &*entry.path_bytes());
        let name = name
            .filter(|name| !name.contains('\0'))
            .ok_or_else(|| create_error("is not a relative UTF-8 path"))?;
        if !entry.header().entry_type().is_file() {
            return Err(create_error("is not a regular file"));
        }
        if files.len() == MAX_OUTPUT_FILES {
            return Err(io::Error::other(format!("they exceed the limit of {MAX_OUTPUT_FILES} files")));
        }
        if files.last().is_some_and(|previous| {
            path <= std::path::Path::new(&previous.name) || path.starts_with(&previous.name)
        }) {
            return Err(create_error("is repeated, out of order or inside a file"));
        }
        let key = get_file_key(directory, name)
            .map_err(|error| create_error(&format!("has no valid key: {error}")))?;
        let (start, mut hasher) = (entry.raw_file_position(), blake3::Hasher::new());
        let size = io::copy(entry, &mut hasher)?;
        files.push(ArchivedFile {
            name: name.into(),
            key,
            hash: hasher.finalize().into(),
            bytes: start..start + size,
        });
        Ok(())
    };
    visit_uncompressed_entries(source, u64::MAX, add_file)?;
    Ok(files)
}

#[cfg(test)]
mod tests {
    use tar::EntryType;

    use super::*;

    /// Writes each name into its header unchanged, as a dishonest worker can.
    fn build_archive(names: &[&str], entry_type: EntryType) -> Vec<u8> {
        let mut builder = tar::Builder::new(Vec::new());
        for name in names {
            let mut header = tar::Header::new_gnu();
            header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
            header.set_entry_type(entry_type);
            header.set_size(name.len() as u64);
            header.set_cksum();
            builder.append(&header, name.as_bytes()).unwrap();
        }
        builder.into_inner().unwrap()
    }

    fn parse_bytes(archive: &[u8], directory: &str) -> io::Result<Vec<ArchivedFile>> {
        parse_archive(Box::new(Cursor::new(archive.to_vec())), &Key::new("out", directory).unwrap())
    }

    #[test]
    fn files_get_keys_in_the_directory_and_their_positions() {
        let archive = build_archive(&["a/b", "a.csv"], EntryType::Regular);
        let files = parse_bytes(&archive, "7/").unwrap();
        assert_eq!(Vec::from_iter(files.iter().map(|file| file.key.name())), [&b"7/a/b"[..], b"7/a.csv"]);
        assert_eq!(&archive[files[1].bytes.start as usize..files[1].bytes.end as usize], b"a.csv");
    }

    #[test]
    fn invalid_archives_are_refused() {
        for names in [
            &["../a"][..],
            &["/a"],
            &["./a"],
            &["a//b"],
            &["a/"],
            &["."],
            &["a", "a"],
            &["b", "a"],
            &["a", "a/b"],
        ] {
            assert!(parse_bytes(&build_archive(names, EntryType::Regular), "7/").is_err(), "{names:?}");
        }
        assert!(parse_bytes(&build_archive(&["a"], EntryType::Symlink), "7/").is_err());
        let archive = build_archive(&["name"], EntryType::Regular);
        assert!(parse_bytes(&archive[..514], "7/").is_err());
        assert!(parse_bytes(&archive, &"d".repeat(1021)).is_err());
        let names = Vec::from_iter((0..=MAX_OUTPUT_FILES).map(|index| format!("{index:05}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        assert!(parse_bytes(&build_archive(&names[1..], EntryType::Regular), "7/").is_ok());
        assert!(parse_bytes(&build_archive(&names, EntryType::Regular), "7/").is_err());
    }
}
