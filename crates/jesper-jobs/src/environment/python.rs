//! Python in an environment: a virtualenv, a whole installation such as conda's, or a `pip --target` directory.
//! An archive often holds one of them in a subdirectory.

use std::{collections::BTreeSet, ffi::OsStr, io, path::Path};

use super::{
    Entry, Index,
    task_paths::{MOUNT_PATH, format_mounted_path},
};

const CONFIG_FILE_NAME: &str = "pyvenv.cfg";
const SYSTEM_PROGRAM_DIRECTORY: &str = "/usr/bin";
const MAX_SCRIPT_BYTES: u64 = 1 << 20;

pub(super) fn may_hold_local_path(path: &Path, size: u64) -> bool {
    size <= MAX_SCRIPT_BYTES
        && (path.ends_with(CONFIG_FILE_NAME)
            || path.parent().is_some_and(|directory| directory.ends_with("bin")))
}

/// Returns the directory of the environment's virtualenv or Python installation, and adds the `replacements` that it needs.
pub(super) fn relocate_installation<'a>(
    index: &'a Index,
    replacements: &mut Index,
) -> io::Result<Option<&'a Path>> {
    let prefixes = index.keys().filter_map(|path| match path.ends_with(CONFIG_FILE_NAME) {
        true => path.parent(),
        false => path.ancestors().nth(2).filter(|_| path.ends_with("bin/python3")),
    });
    let Some(prefix) = select_directory(prefixes)? else { return Ok(None) };
    if let Some(Entry::Text(config)) = index.get(&prefix.join(CONFIG_FILE_NAME)) {
        relocate_virtualenv(index, prefix, config, replacements)?;
    }
    Ok(Some(prefix))
}

/// Returns the variable that selects a `pip --target` directory below the environment's root.
pub(super) fn select_packages(index: &Index) -> Option<(String, String)> {
    let metadata_directories = index.keys().filter_map(|path| path.parent());
    let targets = metadata_directories.filter(|path| path.extension() == Some(OsStr::new("dist-info")));
    // With several such directories, the program must select one itself.
    let target = select_directory(targets.filter_map(Path::parent)).ok()??;
    (target != Path::new(""))
        .then(|| ("PYTHONPATH".into(), format!("{MOUNT_PATH}:{}", format_mounted_path(target))))
}

/// Returns the root if it is among `directories`, or else the only one of them directly below it.
fn select_directory<'a>(directories: impl Iterator<Item = &'a Path>) -> io::Result<Option<&'a Path>> {
    let mut directories =
        BTreeSet::from_iter(directories.filter(|path| path.iter().count() <= 1)).into_iter();
    match (directories.next(), directories.next()) {
        (Some(first), Some(second)) if first != Path::new("") => Err(io::Error::other(format!(
            "it holds two Python installations, {} and {}; include only one",
            first.display(),
            second.display()
        ))),
        (first, _) => Ok(first),
    }
}

/// Bases the virtualenv at `prefix` on the worker's interpreter of the same minor version.
fn relocate_virtualenv(
    index: &Index,
    prefix: &Path,
    config: &str,
    replacements: &mut Index,
) -> io::Result<()> {
    let get_setting = |expected: &str| {
        let mut settings = config.lines().filter_map(|line| line.split_once('='));
        settings.find(|(name, _)| name.trim() == expected).map(|(_, value)| value.trim())
    };
    let program_directory = prefix.join("bin");
    if !index.contains_key(&program_directory.join("python")) {
        return Err(io::Error::other("the virtualenv has no bin/python; create it on Linux"));
    }
    let home = get_setting("home").unwrap_or_default();
    let uses_system_packages =
        get_setting("include-system-site-packages").is_some_and(|value| value.eq_ignore_ascii_case("true"));
    if uses_system_packages && ![SYSTEM_PROGRAM_DIRECTORY, "/bin"].contains(&home) {
        return Err(io::Error::other(format!(
            "the virtualenv includes the packages of the interpreter in {home}, which workers lack; \
             create it without --system-site-packages"
        )));
    }
    let version = get_setting("version_info").or(get_setting("version"));
    let interpreter = find_library_name(index, prefix)
        .or_else(|| Some(format!("python{}", Vec::from_iter(version?.split('.').take(2)).join("."))))
        .ok_or_else(|| {
            io::Error::other(format!("the virtualenv's {CONFIG_FILE_NAME} has no Python version"))
        })?;

    let config =
        format!("home = {SYSTEM_PROGRAM_DIRECTORY}\ninclude-system-site-packages = {uses_system_packages}\n");
    replacements.insert(prefix.join(CONFIG_FILE_NAME), Entry::Text(config));
    let mounted_interpreter = format_mounted_path(&program_directory.join("python"));
    for (path, entry) in index.iter().filter(|(path, _)| path.parent() == Some(&program_directory)) {
        if is_interpreter(path) {
            replacements
                .insert(path.clone(), Entry::Link(Path::new(SYSTEM_PROGRAM_DIRECTORY).join(&interpreter)));
        } else if let Entry::Text(script) = entry
            && let Some(body) = strip_python_shebang(script)
        {
            replacements.insert(path.clone(), Entry::Text(format!("#!{mounted_interpreter}\n{body}")));
        }
    }
    Ok(())
}

/// Returns NAME from `lib/NAME/site-packages`, which is also the name of the interpreter, such as `python3.13t`.
fn find_library_name(index: &Index, prefix: &Path) -> Option<String> {
    let library_directory = prefix.join("lib");
    index.keys().find_map(|path| {
        let mut parts = path.strip_prefix(&library_directory).ok()?.iter();
        let name = parts.next()?.to_str()?;
        (parts.next()? == "site-packages").then(|| name.into())
    })
}

/// Returns a script that pip has installed, without the lines that name its interpreter by an absolute path.
fn strip_python_shebang(script: &str) -> Option<&str> {
    // This is the form for a long path, or one with a space.
    if let Some(rest) = script.strip_prefix("#!/bin/sh\n'''exec' ") {
        return Some(rest.split_once("\n' '''\n")?.1);
    }
    let (interpreter, body) = script.strip_prefix("#!")?.split_once('\n')?;
    is_interpreter(Path::new(interpreter.trim())).then_some(body)
}

pub(super) fn is_interpreter(path: &Path) -> bool {
    let name = path.file_name().and_then(OsStr::to_str).unwrap_or_default();
    let version = name.strip_prefix("python").or(name.strip_prefix("pypy"));
    version.is_some_and(|version| version.chars().all(|character| matches!(character, '0'..='9' | '.' | 't')))
}
