//! The key suffixes of a download. On a file system that ignores case, several names select one file.

use std::ffi::OsStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

pub struct KeySuffixes {
    directory: PathBuf,
    /// Each suffix after the hash of its lowercase form, sorted.
    entries: Vec<(u64, Arc<[u8]>)>,
}

impl KeySuffixes {
    pub fn new(directory: PathBuf, suffixes: Vec<Arc<[u8]>>) -> Self {
        let mut entries =
            Vec::from_iter(suffixes.into_iter().map(|suffix| (hash_lowercase(&suffix), suffix)));
        entries.sort_unstable();
        Self { directory, entries }
    }

    /// Returns whether `name` is a key suffix, or another name of the same directory entry.
    pub fn contains(&self, name: &[u8]) -> bool {
        self.list_case_variants(hash_lowercase(name))
            .any(|suffix| suffix == name || self.is_same_entry(suffix, name))
    }

    /// Returns two suffixes whose files have replaced each other.
    pub fn find_collision(&self) -> Option<[&[u8]; 2]> {
        let groups = self.entries.chunk_by(|first, second| first.0 == second.0);
        groups.filter(|group| group.len() > 1).find_map(|group| {
            let mut files = Vec::from_iter(
                group.iter().filter_map(|(_, name)| Some((self.get_entry_id(name)?, &**name))),
            );
            files.sort_unstable();
            files.windows(2).find(|pair| pair[0].0 == pair[1].0).map(|pair| [pair[0].1, pair[1].1])
        })
    }

    fn list_case_variants(&self, hash: u64) -> impl Iterator<Item = &[u8]> {
        let start_index = self.entries.partition_point(|entry| entry.0 < hash);
        self.entries[start_index..].iter().take_while(move |entry| entry.0 == hash).map(|entry| &*entry.1)
    }

    fn is_same_entry(&self, first: &[u8], second: &[u8]) -> bool {
        self.get_entry_id(first).is_some_and(|id| Some(id) == self.get_entry_id(second))
    }

    /// An inode identifies a directory entry only if it has one link.
    fn get_entry_id(&self, name: &[u8]) -> Option<(u64, u64)> {
        let metadata = self.directory.join(OsStr::from_bytes(name)).metadata().ok()?;
        (metadata.is_file() && metadata.nlink() == 1).then(|| (metadata.dev(), metadata.ino()))
    }
}

fn hash_lowercase(name: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(String::from_utf8_lossy(name).to_lowercase())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_variants_are_equal_only_if_they_select_one_entry() {
        let directory = tempfile::tempdir().unwrap();
        for name in ["É", "B", "b"] {
            std::fs::write(directory.path().join(name), name).unwrap();
        }
        // The link resolves as the name would on a file system that ignores case.
        std::os::unix::fs::symlink("É", directory.path().join("é")).unwrap();
        let build_suffixes = |names: &[&str]| {
            KeySuffixes::new(
                directory.path().into(),
                names.iter().map(|name| name.as_bytes().into()).collect(),
            )
        };
        let suffixes = build_suffixes(&["é", "b"]);
        assert!(suffixes.contains("É".as_bytes()) && suffixes.contains(b"b") && !suffixes.contains(b"B"));
        assert_eq!(build_suffixes(&["é", "B", "b"]).find_collision(), None);
        assert_eq!(build_suffixes(&["é", "b", "É"]).find_collision(), Some(["É", "é"].map(str::as_bytes)));
    }
}
