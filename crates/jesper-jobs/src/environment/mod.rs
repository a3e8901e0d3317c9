//! Makes a local environment work at `/env` on another machine. A path that resolves only on the submitter's
//! machine would make `PATH` and Python silently fall back to the worker's own programs and packages.

mod bytecode;
mod interpreter;
mod programs;
mod python;
mod task_paths;
mod worker_check;

use std::{
    collections::BTreeMap,
    io::{self, BufWriter, Read, Write},
    path::{Path, PathBuf},
};

use tar::EntryType;
use tempfile::NamedTempFile;

pub(crate) use bytecode::restore_bytecode;
pub(crate) use worker_check::check_programs;

use self::{
    programs::{HeaderChanges, relocate_programs},
    task_paths::{MOUNT_PATH, format_mounted_path, is_task_path, normalize_path},
};
use crate::{
    archive::{get_relative_path, is_directory, measure_archive, pack_directory, visit_entries},
    sandbox::{DEFAULT_PATH, is_system_path},
};

pub(crate) struct PreparedEnvironment {
    /// `None` if the source is an archive that needs no change.
    pub archive: Option<NamedTempFile>,
    pub unpacked_bytes: u64,
    /// The variables that activate the environment.
    pub variables: Vec<(String, String)>,
    /// Whether workers may call [`restore_bytecode`].
    pub has_current_bytecode: bool,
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
    let had_current_bytecode = bytecode::has_current_bytecode(source);
    let mut archive = source.is_dir().then(NamedTempFile::new).transpose()?;
    archive
        .iter()
        .try_for_each(|archive| pack_directory(source, archive.as_file(), bytecode::is_revived_by_packing))?;
    let get_path =
        |archive: &Option<NamedTempFile>| archive.as_ref().map_or(source, |file| file.path()).to_owned();
    let (index, hard_links) = read_index(&get_path(&archive))?;
    let mut replacements = Index::new();
    let python_prefix = python::relocate_installation(&index, &mut replacements)?;
    let prefix = python_prefix.or_else(|| find_sole_directory(&index)).unwrap_or(Path::new(""));
    let mut variables =
        Vec::from_iter(python_prefix.is_none().then(|| python::select_packages(&index)).flatten());
    if prefix != Path::new("") {
        variables
            .push(("PATH".into(), format!("{}:{DEFAULT_PATH}", format_mounted_path(&prefix.join("bin")))));
    }
    for (path, entry) in &index {
        if let Entry::Link(target) = entry
            && !replacements.contains_key(path)
        {
            replacements.extend(relocate_link(source, path, target)?.map(|link| (path.clone(), link)));
        }
    }
    // A hard link to a replaced entry becomes a copy of the original, as it would be in a directory.
    for (path, target) in &hard_links {
        if let Some(replacement) = replacements.get(target) {
            let copy =
                index.get(path).filter(|entry| !matches!(entry, Entry::Other)).unwrap_or(replacement).clone();
            replacements.entry(path.clone()).or_insert(copy);
        }
    }
    let header_changes =
        relocate_programs(&get_path(&archive), prefix, (&index, &hard_links), &replacements)?;
    if !replacements.is_empty() || !header_changes.is_empty() {
        archive = Some(rewrite_archive(&get_path(&archive), &replacements, &header_changes)?);
    }
    // A source or a cache can change during the packing.
    let has_current_bytecode = had_current_bytecode && bytecode::has_current_bytecode(source);
    Ok(PreparedEnvironment {
        unpacked_bytes: measure_archive(&get_path(&archive))?,
        archive,
        variables,
        has_current_bytecode,
    })
}

/// Returns the directory that holds all files, as in an archive of `tar c DIRECTORY`, if it has a `bin`.
fn find_sole_directory(index: &Index) -> Option<&Path> {
    let directory = Path::new(index.keys().next()?.iter().next()?);
    let has_programs = index.keys().any(|path| path.starts_with(directory.join("bin")));
    (has_programs && index.keys().all(|path| path.starts_with(directory))).then_some(directory)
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

fn rewrite_archive(
    archive_path: &Path,
    replacements: &Index,
    header_changes: &HeaderChanges,
) -> io::Result<NamedTempFile> {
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
        let (mut size, mut start) = (entry.size(), Vec::new());
        if let Some((old_lines, new_lines)) = header_changes.get(&path) {
            entry.by_ref().take(old_lines.len() as u64).read_to_end(&mut start)?;
            // An earlier entry of the same path can have other contents.
            if start == *old_lines {
                (size, start) =
                    (size - start.len() as u64 + new_lines.len() as u64, new_lines.clone().into());
            }
        }
        let mut header = create_header(EntryType::Regular, size);
        header.set_mode(entry.header().mode()?);
        header.set_mtime(entry.header().mtime()?);
        builder.append_data(&mut header, path, start.as_slice().chain(entry))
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
