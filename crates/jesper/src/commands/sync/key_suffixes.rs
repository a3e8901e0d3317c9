//! The key suffixes of a download. Where a file system ignores case or normalization, several names select one file.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use jesper_types::get_parent_directory;
use parking_lot::Mutex;

/// The device and the inode of a directory entry's parent, and of the entry.
type EntryId = [(u64, u64); 2];

pub struct KeySuffixes {
    directory: PathBuf,
    read_metadata: fn(PathBuf) -> io::Result<fs::Metadata>,
    suffixes: HashSet<Arc<[u8]>>,
    /// The suffixes that exist in `directory`, sorted by their entries.
    entries: Vec<(EntryId, Arc<[u8]>)>,
    /// The stored names in each directory that has been listed.
    listings: Mutex<HashMap<PathBuf, HashSet<OsString>>>,
}

impl KeySuffixes {
    /// Looks up each of `suffixes`, which must be validated, in `directory`.
    pub fn new(directory: PathBuf, suffixes: &[Arc<[u8]>]) -> Self {
        Self::with_lookup(directory, suffixes, fs::symlink_metadata)
    }

    fn with_lookup(
        directory: PathBuf,
        suffixes: &[Arc<[u8]>],
        read_metadata: fn(PathBuf) -> io::Result<fs::Metadata>,
    ) -> Self {
        let suffix_set = suffixes.iter().cloned().collect();
        let mut result = Self {
            directory,
            read_metadata,
            suffixes: suffix_set,
            entries: Vec::new(),
            listings: Mutex::default(),
        };
        result.entries =
            suffixes.iter().filter_map(|name| Some((result.get_entry_id(name)?, name.clone()))).collect();
        // Among hard links, the paths with one file name become adjacent.
        result.entries.sort_unstable_by(|left, right| {
            left.0.cmp(&right.0).then_with(|| left.1.iter().rev().cmp(right.1.iter().rev()))
        });
        result
    }

    /// Returns whether `name` is a key suffix, or another name of the same directory entry.
    pub fn contains(&self, name: &[u8]) -> bool {
        self.suffixes.contains(name)
            || self.get_entry_id(name).is_some_and(|id| {
                let start_index = self.entries.partition_point(|entry| entry.0 < id);
                let mut entries = self.entries[start_index..].iter().take_while(|entry| entry.0 == id);
                entries.any(|(_, suffix)| !self.are_distinct_links(suffix, name))
            })
    }

    /// Returns two suffixes whose files have replaced each other.
    pub fn find_collision(&self) -> Option<[&[u8]; 2]> {
        let pairs = self.entries.windows(2).filter(|pair| pair[0].0 == pair[1].0);
        (pairs.map(|pair| [&*pair[0].1, &*pair[1].1]))
            .find(|[first, second]| !first.ends_with(b"/") && !self.are_distinct_links(first, second))
    }

    /// Returns whether two names with one [`EntryId`] are both stored, as hard links are. If only another form of
    /// one is stored, that can be the other name.
    fn are_distinct_links(&self, first: &[u8], second: &[u8]) -> bool {
        let paths = [first, second].map(|name| self.build_path(name));
        if paths[0].file_name() == paths[1].file_name()
            || (self.read_metadata)(paths[0].clone()).is_ok_and(|metadata| metadata.nlink() == 1)
        {
            return false;
        }
        let mut listings = self.listings.lock();
        let stored_names =
            listings.entry(get_parent_directory(&paths[0]).into()).or_insert_with_key(|parent| {
                fs::read_dir(parent).into_iter().flatten().flatten().map(|entry| entry.file_name()).collect()
            });
        paths.iter().all(|path| path.file_name().is_some_and(|name| stored_names.contains(name)))
    }

    /// Returns `None` unless `name` is a regular file, or a directory marker whose directory exists.
    fn get_entry_id(&self, name: &[u8]) -> Option<EntryId> {
        let path = self.build_path(name);
        let parent = get_parent_directory(&path).metadata().ok()?;
        let entry =
            (self.read_metadata)(path).ok().filter(|entry| entry.is_file() || name.ends_with(b"/"))?;
        Some([parent, entry].map(|metadata| (metadata.dev(), metadata.ino())))
    }

    fn build_path(&self, name: &[u8]) -> PathBuf {
        self.directory.join(OsStr::from_bytes(name))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;
    use std::path::Path;

    use super::*;

    /// A link resolves as its name would on a file system that treats it as equal to the target's.
    fn build_suffixes(directory: &Path, names: &[&str]) -> KeySuffixes {
        let suffixes = Vec::from_iter(names.iter().map(|name| name.as_bytes().into()));
        KeySuffixes::with_lookup(directory.into(), &suffixes, fs::metadata)
    }

    #[test]
    fn case_variants_are_equal_only_if_they_select_one_entry() {
        let directory = tempfile::tempdir().unwrap();
        for name in ["É", "B", "b"] {
            fs::write(directory.path().join(name), name).unwrap();
        }
        symlink("É", directory.path().join("é")).unwrap();
        let build_suffixes = |names: &[&str]| build_suffixes(directory.path(), names);
        let suffixes = build_suffixes(&["é", "b"]);
        assert!(suffixes.contains("É".as_bytes()) && suffixes.contains(b"b") && !suffixes.contains(b"B"));
        assert_eq!(build_suffixes(&["é", "B", "b"]).find_collision(), None);
        assert_eq!(build_suffixes(&["é", "b", "É"]).find_collision(), Some(["É", "é"].map(str::as_bytes)));
    }

    #[test]
    fn any_equivalent_name_is_found_and_hard_links_stay_distinct() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        fs::create_dir(root.join("SS")).unwrap();
        symlink("SS", root.join("ß")).unwrap();
        fs::write(root.join("SS/a"), "").unwrap();
        for name in ["SS/b", "a"] {
            fs::hard_link(root.join("SS/a"), root.join(name)).unwrap();
        }
        let suffixes = build_suffixes(root, &["ß/a"]);
        assert!(suffixes.contains(b"SS/a") && !suffixes.contains(b"SS/b") && !suffixes.contains(b"a"));
        assert_eq!(build_suffixes(root, &["ß/a", "ß/b", "a"]).find_collision(), None);
        assert!(build_suffixes(root, &["ß/a", "SS/a", "SS/b"]).find_collision().is_some());
    }
}
