//! Keeps Python's bytecode caches valid in an environment that was packed from a directory.
//!
//! A cache records its source's time, which the archive replaces by a fixed one. Python would then compile every
//! imported module in every task. Only the submitter can tell that the caches match their sources, so a worker
//! corrects the recorded times only if the submitter has confirmed that. The archive and the job's id do not change.

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

/// The header is a magic number, flags, the source's time and the source's size, each a little-endian `u32`.
const TIME_OFFSET: u64 = 8;

/// A cache that is validated by time, and that has recorded the size of its source.
struct CacheFile {
    path: PathBuf,
    recorded_time: u32,
    source: Metadata,
}

/// Returns whether `directory` has caches, and none whose only sign of a changed source is the time.
pub(super) fn has_current_bytecode(directory: &Path) -> bool {
    let mut caches = list_caches(directory).peekable();
    caches.peek().is_some() && caches.all(|cache| cache.recorded_time == cache.source.mtime() as u32)
}

/// Returns whether `path` is a stale cache that would become valid because the archive gives its source a fixed time.
/// That happens to a tree that was unpacked from such an archive, run and then edited.
pub(super) fn is_revived_by_packing(path: &Path) -> bool {
    read_cache_with(path.into(), Path::metadata).is_some_and(|cache| {
        u64::from(cache.recorded_time) == tar::DETERMINISTIC_TIMESTAMP
            && cache.recorded_time != cache.source.mtime() as u32
    })
}

/// Makes the caches in the unpacked `directory` valid again. A source that the submission has rewritten has another time.
pub(crate) fn restore_bytecode(directory: &Path) -> io::Result<()> {
    for cache in
        list_caches(directory).filter(|cache| cache.source.mtime() as u64 == tar::DETERMINISTIC_TIMESTAMP)
    {
        // A read-only cache stays stale, which costs only time.
        let Ok(file) = File::options().write(true).open(&cache.path) else { continue };
        let modified = file.metadata()?.modified()?;
        file.write_all_at(&(tar::DETERMINISTIC_TIMESTAMP as u32).to_le_bytes(), TIME_OFFSET)?;
        file.set_modified(modified)?;
    }
    Ok(())
}

/// It follows no symbolic link below `directory`.
fn list_caches(directory: &Path) -> impl Iterator<Item = CacheFile> {
    let entries = walkdir::WalkDir::new(directory).min_depth(2).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).filter_map(|entry| read_cache(entry.into_path()))
}

fn read_cache(path: PathBuf) -> Option<CacheFile> {
    read_cache_with(path, Path::symlink_metadata)
}

/// `path` is `__pycache__/MODULE.TAG.pyc`, next to `MODULE.py`.
fn read_cache_with(path: PathBuf, read_metadata: fn(&Path) -> io::Result<Metadata>) -> Option<CacheFile> {
    let cache_directory = path.parent().filter(|parent| parent.ends_with("__pycache__"))?;
    let (module, _) = path.file_name()?.to_str()?.strip_suffix(".pyc")?.split_once('.')?;
    let source = read_metadata(&cache_directory.with_file_name(format!("{module}.py"))).ok()?;
    let mut header = [[0; 4]; 4];
    File::open(&path).ok()?.read_exact_at(header.as_flattened_mut(), 0).ok()?;
    let [_, flags, recorded_time, recorded_size] = header.map(u32::from_le_bytes);
    let is_candidate = flags == 0 && source.is_file() && recorded_size == source.len() as u32;
    is_candidate.then_some(CacheFile { path, recorded_time, source })
}
