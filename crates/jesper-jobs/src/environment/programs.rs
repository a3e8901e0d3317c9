//! Makes the programs on an environment's `PATH` name interpreters that tasks have.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
};

use super::{
    Entry, HardLinks, Index,
    interpreter::{Interpreter, read_interpreter},
    python::is_interpreter,
    task_paths::{
        MOUNT_PATH, SYSTEM_PROGRAM_DIRECTORIES, format_mounted_path, is_task_path, normalize_path,
        resolve_links,
    },
};
use crate::{archive::visit_entries, sandbox::is_system_path};

/// The current and the new first lines of scripts, by relative path.
pub(super) type HeaderChanges = BTreeMap<PathBuf, (Vec<u8>, String)>;

/// Returns the changes that the programs in `bin` and in `prefix`'s `bin` need. Those in `replacements` need none.
pub(super) fn relocate_programs(
    archive_path: &Path,
    prefix: &Path,
    (index, hard_links): (&Index, &HardLinks),
    replacements: &Index,
) -> io::Result<HeaderChanges> {
    let find_entry = |path: &Path| {
        let read_link = |link: &Path| match replacements.get(link).or(index.get(link))? {
            Entry::Link(target) => Some(target.clone()),
            _ => None,
        };
        let target = resolve_links(&Path::new(MOUNT_PATH).join(path), read_link)?;
        Some(target.strip_prefix(MOUNT_PATH).ok()?.to_owned())
    };
    let directories = [Path::new(""), prefix].map(|directory| find_entry(&directory.join("bin")));
    let programs = index.keys().filter(|path| directories.contains(&path.parent().map(Path::to_owned)));
    let files = programs.filter_map(|path| find_entry(path)).filter(|path| !replacements.contains_key(path));
    let files = BTreeSet::from_iter(files.map(|path| hard_links.get(&path).cloned().unwrap_or(path)));
    let mut interpreters = BTreeMap::new();
    visit_entries(archive_path, u64::MAX, |path, entry| {
        if files.contains(&path) && entry.header().entry_type().is_file() {
            let is_executable = entry.header().mode()? & 0o111 != 0;
            interpreters.insert(path, if is_executable { read_interpreter(entry)? } else { None });
        }
        Ok(())
    })?;

    let has_file = |path: &Path| {
        index.contains_key(path) || find_entry(path).is_some_and(|target| index.contains_key(&target))
    };
    let mut changes = HeaderChanges::new();
    for (path, Interpreter { path: interpreter, script }) in
        interpreters.into_iter().filter_map(|(path, interpreter)| Some((path, interpreter?)))
    {
        let interpreter = normalize_path(&interpreter);
        let local_copy = find_local_copy(&interpreter, prefix, has_file);
        let is_available = match interpreter.strip_prefix(MOUNT_PATH) {
            Ok(relative_path) => has_file(relative_path),
            Err(_) => is_task_path(&interpreter) || is_system_path(&interpreter),
        } && !interpreter.as_os_str().as_encoded_bytes().ends_with(b"\r");
        let (header, command) = match (script, local_copy) {
            (Some(header), Some(copy)) => (header, format_mounted_path(&copy)),
            _ if is_available => continue,
            // `pip install --target` names the submitter's interpreter, and tasks use the one on their `PATH`.
            (Some(header), None) if is_interpreter(&interpreter) => {
                (header, "/usr/bin/env -S python3".into())
            }
            _ => {
                return Err(io::Error::other(format!(
                    "{} needs the interpreter {interpreter:?}, which tasks cannot see; \
                     include that interpreter, correct the program's first line, or remove the program",
                    path.display()
                )));
            }
        };
        if command.starts_with(MOUNT_PATH) && command.contains(char::is_whitespace) {
            return Err(io::Error::other(format!(
                "{} needs the interpreter {command:?}, but a #! line cannot hold a space; rename that directory",
                path.display()
            )));
        }
        changes.insert(path, (header.bytes, format!("#!{command}{}\n", header.argument)));
    }
    Ok(changes)
}

/// Returns the environment's file for an `interpreter` that names the environment's original directory, which an archive
/// does not record. It is the longest end of that path that exists below `prefix`, with at least one directory.
fn find_local_copy(interpreter: &Path, prefix: &Path, has_file: impl Fn(&Path) -> bool) -> Option<PathBuf> {
    let directory = interpreter.parent()?;
    if SYSTEM_PROGRAM_DIRECTORIES.iter().any(|path| directory == Path::new(path))
        || interpreter.strip_prefix(MOUNT_PATH).is_ok_and(&has_file)
    {
        return None;
    }
    let parts = Vec::from_iter(interpreter.strip_prefix("/").ok()?);
    let mut paths = (1..parts.len() - 1).map(|start| prefix.join(PathBuf::from_iter(&parts[start..])));
    paths.find(|path| has_file(path))
}
