//! Paths as a task sees them.

use std::path::{Component, Path, PathBuf};

pub(super) const MOUNT_PATH: &str = "/env";
pub(super) const SYSTEM_PROGRAM_DIRECTORIES: [&str; 4] = ["/usr/bin", "/bin", "/usr/sbin", "/sbin"];
/// With the system paths, these hold all files that exist when a task starts.
const TASK_PATHS: [&str; 6] = [MOUNT_PATH, "/job", "/input", "/task", "/dev", "/proc"];
const MAX_LINK_COUNT: usize = 40;

/// Follows the links of `path` until it has none or leaves the environment. Returns `None` for a loop.
/// `read_link` gets paths that are relative to the environment, and whose parents are not links.
pub(super) fn resolve_links(path: &Path, read_link: impl Fn(&Path) -> Option<PathBuf>) -> Option<PathBuf> {
    let mut path = normalize_path(path);
    for _ in 0..MAX_LINK_COUNT {
        let Ok(relative_path) = path.strip_prefix(MOUNT_PATH) else { return Some(path) };
        let mut prefixes = Vec::from_iter(relative_path.ancestors()).into_iter().rev().skip(1);
        let Some((link, target)) = prefixes.find_map(|prefix| Some((prefix, read_link(prefix)?))) else {
            return Some(path);
        };
        let target = Path::new(MOUNT_PATH).join(link.parent()?).join(target);
        path = normalize_path(&target.join(relative_path.strip_prefix(link).ok()?));
    }
    None
}

/// Resolves `..` components without following links.
pub(super) fn normalize_path(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for part in path.components() {
        match part {
            Component::ParentDir => _ = normalized.pop(),
            _ => normalized.push(part),
        }
    }
    normalized
}

pub(super) fn is_task_path(path: &Path) -> bool {
    TASK_PATHS.iter().any(|task_path| path.starts_with(task_path))
}

pub(super) fn format_mounted_path(path: &Path) -> String {
    Path::new(MOUNT_PATH).join(path).display().to_string()
}
