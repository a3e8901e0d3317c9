//! The files of new users and nodes, until `lab.toml` lists their keys.

use std::fs;
use std::path::{Path, PathBuf};

use jesper_types::{ClientConfig, get_parent_directory, sync_directory};

use crate::AdminError;

/// Dropping it removes the files that [`Self::commit`] has not kept, so a failed command leaves the earlier ones intact.
#[derive(Default)]
pub(crate) struct PendingFiles {
    created_directories: Vec<PathBuf>,
    /// The temporary and the final path of each client config.
    config_paths: Vec<(PathBuf, PathBuf)>,
}

impl PendingFiles {
    /// Records that the caller creates the directory `path`, unless that exists.
    pub fn add_directory(&mut self, path: &Path) {
        if path.symlink_metadata().is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound) {
            self.created_directories.push(path.into());
        }
    }

    /// Writes `config` durably beside `path`, without replacing that file.
    pub fn stage_config(&mut self, config: &ClientConfig, path: &Path) -> Result<(), AdminError> {
        self.add_directory(get_parent_directory(path));
        let temporary_path = path.with_extension(format!("{}.toml", config.secret_key.public_key()));
        self.config_paths.push((temporary_path.clone(), path.into()));
        Ok(config.save(&temporary_path)?)
    }

    /// Keeps all files, and moves each config to its final path. One that cannot be moved stays at its temporary path.
    pub fn commit(&mut self) -> Result<(), AdminError> {
        self.created_directories.clear();
        for (temporary_path, path) in std::mem::take(&mut self.config_paths) {
            if let Err(error) = fs::rename(&temporary_path, &path) {
                return Err(AdminError::ConfigNotReplaced { temporary_path, path, error });
            }
            sync_directory(get_parent_directory(&path)).map_err(AdminError::wrap_io("sync", &path))?;
        }
        Ok(())
    }
}

impl Drop for PendingFiles {
    fn drop(&mut self) {
        // No list holds these keys, so a file that remains grants no access to the pool.
        for (temporary_path, _) in &self.config_paths {
            let _ = fs::remove_file(temporary_path);
        }
        for directory in &self.created_directories {
            let _ = fs::remove_dir_all(directory);
        }
    }
}
