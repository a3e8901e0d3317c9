//! Removes what tasks have written, whatever its depth, path lengths and modes are. It follows no link.

use std::{fs, io, os::unix::fs::PermissionsExt, path::Path};

use cap_std::{
    ambient_authority,
    fs::{Dir, DirEntry, Permissions},
};

/// Bounds the open descriptors and the stack. A deeper directory moves to the top, and is removed by the next pass.
const MAX_OPEN_DEPTH: usize = 32;

/// Empties the directory `path`. An error leaves only the entries that caused it.
pub(crate) fn clear_directory(path: &Path) -> io::Result<()> {
    let root = Dir::open_ambient_dir(path, ambient_authority())?;
    loop {
        let mut has_moved = false;
        let result = remove_entries(&root, &root, 0, &mut has_moved);
        if !has_moved {
            return result;
        }
    }
}

fn remove_entries(root: &Dir, directory: &Dir, depth: usize, has_moved: &mut bool) -> io::Result<()> {
    let mut remove_entry = |entry: DirEntry| {
        if !entry.metadata()?.is_dir() {
            return entry.remove_file();
        }
        let name = entry.file_name();
        directory.set_permissions(&name, Permissions::from_std(fs::Permissions::from_mode(0o700)))?;
        if depth == MAX_OPEN_DEPTH {
            directory.rename(&name, root, format!("{:032x}", rand::random::<u128>()))?;
            *has_moved = true;
            return Ok(());
        }
        remove_entries(root, &entry.open_dir()?, depth + 1, has_moved)?;
        entry.remove_dir()
    };
    let mut result = Ok(());
    for entry in directory.entries()? {
        result = result.and(remove_entry(entry?));
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deep_trees_with_long_names_are_removed_and_link_targets_stay() {
        let [root, outside] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        fs::write(outside.path().join("file"), "kept").unwrap();
        std::os::unix::fs::symlink(outside.path(), root.path().join("link")).unwrap();
        let (mut directory, name) =
            (Dir::open_ambient_dir(root.path(), ambient_authority()).unwrap(), "d".repeat(250));
        for _ in 0..2000 {
            directory.write("file", "removed").unwrap();
            directory.create_dir(&name).unwrap();
            let child = directory.open_dir(&name).unwrap();
            directory.create_dir("closed").unwrap();
            directory
                .set_permissions("closed", Permissions::from_std(fs::Permissions::from_mode(0o000)))
                .unwrap();
            directory = child;
        }
        clear_directory(root.path()).unwrap();
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
        assert_eq!(fs::read(outside.path().join("file")).unwrap(), b"kept");
    }
}
