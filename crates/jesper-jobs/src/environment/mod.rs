//! Makes a local environment work at `/env` on another machine. A path that resolves only on the submitter's
//! machine would make `PATH` and Python silently fall back to the worker's own programs and packages.

mod python;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, BufWriter, Read, Write},
    path::{Component, Path, PathBuf},
};

use tar::EntryType;
use tempfile::NamedTempFile;

use crate::{
    JobError, Result,
    archive::{get_relative_path, is_directory, measure_archive, pack_directory, visit_entries},
    sandbox::is_system_path,
};

const MOUNT_PATH: &str = "/env";
/// With the system paths, these hold all files that exist when a task starts.
const TASK_PATHS: [&str; 6] = [MOUNT_PATH, "/job", "/input", "/task", "/dev", "/proc"];

pub(crate) struct PreparedEnvironment {
    /// `None` if the source is an archive that needs no change.
    pub archive: Option<NamedTempFile>,
    pub unpacked_bytes: u64,
    /// The variables that activate the environment.
    pub variables: Vec<(String, String)>,
}

/// The entries of an archive by relative path, without its directories.
type Index = BTreeMap<PathBuf, Entry>;

/// The target of each hard link of an archive, by the link's path.
type HardLinks = BTreeMap<PathBuf, PathBuf>;

#[derive(Clone)]
enum Entry {
    Link(PathBuf),
    /// A file that may hold a path of the submitter's machine.
    Text(String),
    Other,
}

/// Returns the directory or archive `source` in the form that workers unpack.
pub(crate) fn prepare_environment(source: &Path) -> io::Result<PreparedEnvironment> {
    let mut archive = source.is_dir().then(NamedTempFile::new).transpose()?;
    archive.iter().try_for_each(|archive| pack_directory(source, archive.as_file()))?;
    let get_path =
        |archive: &Option<NamedTempFile>| archive.as_ref().map_or(source, |file| file.path()).to_owned();
    let (index, hard_links) = read_index(&get_path(&archive))?;
    let mut replacements = Index::new();
    let variables = python::relocate_python(&index, &mut replacements)?;
    for (path, entry) in &index {
        if let Entry::Link(target) = entry
            && !replacements.contains_key(path)
        {
            replacements.extend(relocate_link(source, path, target)?.map(|link| (path.clone(), link)));
        }
    }
    // A hard link to a replaced entry becomes a copy of the original, as it would be in a directory.
    for (path, target) in hard_links {
        if let Some(replacement) = replacements.get(&target) {
            let copy = index
                .get(&path)
                .filter(|entry| !matches!(entry, Entry::Other))
                .unwrap_or(replacement)
                .clone();
            replacements.entry(path).or_insert(copy);
        }
    }
    if !replacements.is_empty() {
        archive = Some(rewrite_archive(&get_path(&archive), &replacements)?);
    }
    Ok(PreparedEnvironment { unpacked_bytes: measure_archive(&get_path(&archive))?, archive, variables })
}

/// Runs on a worker. Checks that each link to a system program resolves, in the directories of the job's
/// `PATH` that lie in the environment at `host_path`.
pub(crate) fn check_linked_programs(host_path: &Path, variables: &[(String, String)]) -> Result<()> {
    let host_path = host_path.canonicalize()?;
    let search_path =
        variables.iter().rfind(|(name, _)| name == "PATH").map_or("/env/bin", |(_, value)| value);
    // A link or `..` could lead out of the environment, and would reveal which paths the host has.
    let directories = std::env::split_paths(search_path)
        .filter_map(|directory| Some(host_path.join(directory.strip_prefix(MOUNT_PATH).ok()?)))
        .filter(|directory| directory.canonicalize().is_ok_and(|path| path == *directory && path.is_dir()));
    for directory in BTreeSet::from_iter(directories) {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if let Ok(target) = entry.path().read_link().map(|target| normalize_path(&target))
                && target.is_absolute()
                && !is_task_path(&target)
                && !(is_system_path(&target) && target.canonicalize().is_ok_and(|path| is_system_path(&path)))
            {
                return Err(JobError::Unavailable(format!(
                    "the environment's {} is a link to {}, which this node does not offer",
                    entry.file_name().display(),
                    target.display()
                )));
            }
        }
    }
    Ok(())
}

/// A hard link has the entry of its target.
fn read_index(archive_path: &Path) -> io::Result<(Index, HardLinks)> {
    let (mut index, mut hard_links) = (Index::new(), HardLinks::new());
    visit_entries(archive_path, u64::MAX, |path, entry| {
        let entry_type = entry.header().entry_type();
        let value = match entry.link_name()? {
            _ if is_directory(entry) => return Ok(()),
            Some(target) if entry_type.is_symlink() => Entry::Link(target.into_owned()),
            Some(target) if entry_type.is_hard_link() => {
                hard_links.insert(path.clone(), get_relative_path(&target)?);
                Entry::Other
            }
            _ if python::may_hold_local_path(&path, entry.size()) => read_text(entry)?,
            _ => Entry::Other,
        };
        index.insert(path, value);
        Ok(())
    })?;
    // Only the path of a later link shows that these targets can be scripts.
    let script_links = hard_links.iter().filter(|(path, _)| python::may_hold_local_path(path, 0));
    let links_by_target = BTreeMap::from_iter(script_links.map(|(path, target)| (target, path)));
    if !links_by_target.is_empty() {
        visit_entries(archive_path, u64::MAX, |path, entry| {
            if entry.header().entry_type().is_file()
                && links_by_target
                    .get(&path)
                    .is_some_and(|link| python::may_hold_local_path(link, entry.size()))
            {
                index.insert(path, read_text(entry)?);
            }
            Ok(())
        })?;
    }
    for (path, target) in &hard_links {
        index.extend(index.get(target).cloned().map(|entry| (path.clone(), entry)));
    }
    Ok((index, hard_links))
}

fn read_text(mut file: impl Read) -> io::Result<Entry> {
    let mut contents = Vec::new();
    file.read_to_end(&mut contents)?;
    Ok(String::from_utf8(contents).map_or(Entry::Other, Entry::Text))
}

/// Returns a relative replacement for the link at `path` if a task could not follow it to `target`.
fn relocate_link(source: &Path, path: &Path, target: &Path) -> io::Result<Option<Entry>> {
    let directory = path.parent().unwrap_or(path);
    let mounted_target = normalize_path(&Path::new(MOUNT_PATH).join(directory).join(target));
    if target.is_relative() && mounted_target.starts_with(MOUNT_PATH) {
        return Ok(None);
    }
    if let Ok(local_target) = source.join(path).canonicalize()
        && let Ok(relative_target) = local_target.strip_prefix(source.canonicalize()?)
    {
        let root = PathBuf::from_iter(["."].into_iter().chain(directory.iter().map(|_| "..")));
        return Ok(Some(Entry::Link(root.join(relative_target))));
    }
    if is_task_path(&mounted_target) || is_system_path(&mounted_target) {
        return Ok(None);
    }
    Err(io::Error::other(format!(
        "{} is a symbolic link to {}, which tasks cannot see; replace it with a copy or remove it",
        path.display(),
        target.display()
    )))
}

fn rewrite_archive(archive_path: &Path, replacements: &Index) -> io::Result<NamedTempFile> {
    let rewritten = NamedTempFile::new()?;
    let mut builder = tar::Builder::new(BufWriter::new(rewritten.as_file()));
    visit_entries(archive_path, u64::MAX, |path, entry| {
        if path == Path::new("") || replacements.contains_key(&path) {
            return Ok(());
        }
        if is_directory(entry) {
            return builder.append_data(&mut create_header(EntryType::Directory, 0), path, io::empty());
        }
        if let Some(target) = entry.link_name()? {
            return builder.append_link(&mut create_header(entry.header().entry_type(), 0), path, target);
        }
        let mut header = create_header(EntryType::Regular, entry.size());
        header.set_mode(entry.header().mode()?);
        header.set_mtime(entry.header().mtime()?);
        builder.append_data(&mut header, path, entry)
    })?;
    for (path, entry) in replacements {
        match entry {
            Entry::Link(target) => {
                builder.append_link(&mut create_header(EntryType::Symlink, 0), path, target)?
            }
            Entry::Text(text) => builder.append_data(
                &mut create_header(EntryType::Regular, text.len() as u64),
                path,
                text.as_bytes(),
            )?,
            Entry::Other => {}
        }
    }
    builder.into_inner()?.flush()?;
    Ok(rewritten)
}

fn create_header(entry_type: EntryType, size: u64) -> tar::Header {
    let mut header = tar::Header::new_gnu();
    header.set_entry_type(entry_type);
    header.set_size(size);
    header.set_mode(0o755);
    header
}

/// Resolves `..` components without following links.
fn normalize_path(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for part in path.components() {
        match part {
            Component::ParentDir => _ = normalized.pop(),
            _ => normalized.push(part),
        }
    }
    normalized
}

fn is_task_path(path: &Path) -> bool {
    TASK_PATHS.iter().any(|task_path| path.starts_with(task_path))
}
