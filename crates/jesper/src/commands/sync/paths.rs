//! Maps local files to key suffixes and back. Key names come from another lab and are not trusted.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use jesper_types::{get_parent_directory, sync_directory};

use super::attributes::FileStatus;
use super::exclusions::Exclusions;
use crate::output_file::PARTIAL_FILE_PREFIX;

/// A regular file below a source directory.
pub struct SourceFile {
    pub path: PathBuf,
    /// The path relative to the source directory.
    pub key_suffix: Vec<u8>,
    pub status: FileStatus,
}

/// The result of [`scan_directory`].
#[derive(Default)]
pub struct Scan {
    /// The canonical path of the source directory, with which all other paths start.
    pub root: PathBuf,
    /// Sorted by `key_suffix`.
    pub files: Vec<SourceFile>,
    pub directories: Vec<(PathBuf, fs::Metadata)>,
    /// Each followed link to a directory, with its canonical target.
    pub links: Vec<(PathBuf, PathBuf)>,
    /// Each entry that is not copied, with the reason.
    pub ignored: Vec<(PathBuf, &'static str)>,
    pub errors: Vec<anyhow::Error>,
}

impl Scan {
    pub fn find_file(&self, key_suffix: &[u8]) -> Option<&SourceFile> {
        let index = self.files.binary_search_by_key(&key_suffix, |file| &file.key_suffix).ok()?;
        Some(&self.files[index])
    }
}

/// Lists the regular files below `root`. A symbolic link that leaves `root` could publish unrelated
/// files, so it is followed only if `follows_external_links` is set.
pub fn scan_directory(root: &Path, follows_external_links: bool, exclusions: &Exclusions) -> Result<Scan> {
    let root = root.canonicalize().with_context(|| format!("cannot open {}", root.display()))?;
    ensure!(root.is_dir(), "{} is not a directory; use `jesper put` for one file", root.display());
    let mut scan = Scan { root: root.clone(), ..Scan::default() };
    let mut entries = walkdir::WalkDir::new(&root).follow_links(true).into_iter();
    let is_excluded = |path: &Path, is_directory: bool| {
        let suffix = path.strip_prefix(&root).unwrap_or(path).as_os_str().as_bytes();
        !suffix.is_empty()
            && if is_directory { exclusions.contains_directory(suffix) } else { exclusions.contains(suffix) }
    };
    while let Some(entry) = entries.next() {
        let entry = match entry {
            Ok(entry) if is_excluded(entry.path(), entry.file_type().is_dir()) => {
                if entry.file_type().is_dir() {
                    entries.skip_current_dir();
                }
                continue;
            }
            Ok(entry) => entry,
            Err(error) if error.path().is_some_and(|path| is_excluded(path, path.is_dir())) => continue,
            Err(error) => {
                match error.path().filter(|path| path.is_symlink() && !path.exists()) {
                    Some(path) => scan.ignored.push((path.into(), "the symbolic link is broken")),
                    None if error.loop_ancestor().is_some() => {
                        scan.ignored
                            .extend(error.path().map(|path| (path.into(), "the symbolic link forms a loop")));
                    }
                    None => scan.errors.push(anyhow::anyhow!("{error}")),
                }
                continue;
            }
        };
        let target = entry.path_is_symlink().then(|| entry.path().canonicalize()).transpose()?;
        let is_external = target.as_ref().is_some_and(|target| !target.starts_with(&root));
        let ignored_reason = if is_external && !follows_external_links {
            Some("the symbolic link leaves the source directory; pass --follow-symlinks to copy it")
        } else if entry.depth() > 0
            && entry.file_name().as_bytes().starts_with(PARTIAL_FILE_PREFIX.as_bytes())
        {
            Some("it is an unfinished download")
        } else {
            None
        };
        if let Some(reason) = ignored_reason {
            if entry.file_type().is_dir() {
                entries.skip_current_dir();
            }
            scan.ignored.push((entry.into_path(), reason));
        } else if entry.file_type().is_dir() {
            scan.links.extend(target.map(|target| (entry.path().into(), target)));
            match entry.metadata() {
                Ok(metadata) => scan.directories.push((entry.into_path(), metadata)),
                Err(error) => scan.errors.push(anyhow::anyhow!("{error}")),
            }
        } else if !entry.file_type().is_file() {
            scan.ignored.push((entry.into_path(), "it is not a regular file"));
        } else {
            let key_suffix = entry.path().strip_prefix(&root)?.as_os_str().as_bytes().to_vec();
            match entry.metadata().as_ref().map(FileStatus::from) {
                Ok(status) => scan.files.push(SourceFile { path: entry.into_path(), key_suffix, status }),
                Err(error) => scan.errors.push(anyhow::anyhow!("{error}")),
            }
        }
    }
    scan.files.sort_unstable_by(|left, right| left.key_suffix.cmp(&right.key_suffix));
    Ok(scan)
}

/// Returns the path below `root` from which `key_suffix` is uploaded.
pub fn build_source_path(root: &Path, key_suffix: &[u8]) -> PathBuf {
    // `join` would discard the root if `key_suffix` starts with a slash.
    OsString::from_vec([root.as_os_str().as_bytes(), b"/", key_suffix].concat()).into()
}

/// Returns the path of `key_suffix` below `root` and creates its parent directories. Fails if the path
/// could leave `root`, through its segments or through a symbolic link.
pub fn prepare_destination(root: &Path, key_suffix: &[u8]) -> Result<PathBuf> {
    validate_key_suffix(key_suffix)?;
    let mut path = root.to_owned();
    for (index, segment) in key_suffix.split(|&byte| byte == b'/').enumerate() {
        if index > 0 {
            create_directory(&path)?;
        }
        path.push(OsStr::from_bytes(segment));
    }
    Ok(path)
}

/// Returns the entry of `key_suffix` below `root`, or else its first ancestor that is not a directory.
/// It follows no symbolic link.
pub fn find_existing_entry(root: &Path, key_suffix: &[u8]) -> Result<Option<(PathBuf, fs::Metadata)>> {
    validate_key_suffix(key_suffix)?;
    let mut path = root.to_owned();
    let mut segments = key_suffix.split(|&byte| byte == b'/').peekable();
    while let Some(segment) = segments.next() {
        path.push(OsStr::from_bytes(segment));
        match path.symlink_metadata() {
            Ok(metadata) if metadata.is_dir() && segments.peek().is_some() => {}
            Err(error) if error.kind() == ErrorKind::NotFound => break,
            result => return Ok(Some((path, result?))),
        }
    }
    Ok(None)
}

/// Returns the name of the directory that an object of `size` bytes marks. S3 clients store a directory
/// as an empty object whose key ends in `/`.
pub fn parse_directory_marker(key_suffix: &[u8], size: u64) -> Option<&[u8]> {
    if key_suffix.is_empty() { Some(key_suffix) } else { key_suffix.strip_suffix(b"/") }.filter(|_| size == 0)
}

/// Fails unless `key_suffix` is a relative path without special segments.
pub fn validate_key_suffix(key_suffix: &[u8]) -> Result<()> {
    for segment in key_suffix.split(|&byte| byte == b'/') {
        let is_reserved = segment.starts_with(PARTIAL_FILE_PREFIX.as_bytes());
        if matches!(segment, b"" | b"." | b"..") || segment.contains(&0) || is_reserved {
            bail!("the key has the unsafe path segment \"{}\"", segment.escape_ascii());
        }
    }
    Ok(())
}

/// Durably creates the directory `path` unless it exists. A symbolic link is not accepted as a directory.
pub fn create_directory(path: &Path) -> Result<()> {
    let is_directory = || path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
    if is_directory() {
        return Ok(());
    }
    match fs::create_dir(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && is_directory() => Ok(()),
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            Err(io::Error::other("a file or symbolic link has that name"))
        }
        result => result.and_then(|()| sync_directory(get_parent_directory(path))),
    }
    .with_context(|| format!("cannot create the directory {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn unsafe_keys_create_nothing() {
        let root = tempfile::tempdir().unwrap();
        for key in ["", "../x", "a/../../x", "/x", "a//b", "a/./b", "a/", "a/b\0c", "a/.jesper-partial-1"] {
            assert!(prepare_destination(root.path(), key.as_bytes()).is_err(), "{key:?}");
        }
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
        assert_eq!(prepare_destination(root.path(), b"a/..b").unwrap(), root.path().join("a/..b"));
    }

    #[test]
    fn destination_does_not_follow_a_symbolic_link() {
        let (root, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        symlink(outside.path(), root.path().join("link")).unwrap();
        assert!(prepare_destination(root.path(), b"link/a/b").is_err());
        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 0);
    }

    #[test]
    fn scan_ignores_every_path_that_a_download_refuses() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join(".jesper-partial-a")).unwrap();
        for name in [".jesper-partial-a/0.out", ".jesper-partial-b", "0.out"] {
            fs::write(root.path().join(name), "").unwrap();
        }
        let scan = scan_directory(root.path(), false, &Exclusions::parse(&[]).unwrap()).unwrap();
        assert_eq!((scan.files.len(), scan.ignored.len()), (1, 2));
    }

    #[test]
    fn scan_follows_external_links_only_on_request() {
        let (root, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        fs::write(root.path().join("file"), "").unwrap();
        fs::write(outside.path().join("secret"), "").unwrap();
        for (target, name) in [(Path::new("file"), "alias"), (outside.path(), "external")] {
            symlink(target, root.path().join(name)).unwrap();
        }
        symlink("missing", root.path().join("broken")).unwrap();
        symlink(".", root.path().join("loop")).unwrap();
        let list_keys = |follows_external_links, ignored_count| {
            let scan = scan_directory(root.path(), follows_external_links, &Exclusions::parse(&[]).unwrap())
                .unwrap();
            assert_eq!((scan.ignored.len(), scan.errors.len()), (ignored_count, 0));
            Vec::from_iter(scan.files.into_iter().map(|file| String::from_utf8(file.key_suffix).unwrap()))
        };
        assert_eq!(list_keys(false, 3), ["alias", "file"]);
        assert_eq!(list_keys(true, 2), ["alias", "external/secret", "file"]);
    }
}
