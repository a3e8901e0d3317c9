//! The patterns of `--exclude`. As in rsync, one with a `/` before its end starts at the synced directory, any other
//! matches a name at any depth, and a final `/` selects only directories.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use globset::{GlobBuilder, GlobSet};

use crate::exit::ExitCode;

#[derive(Clone, Default)]
pub struct Exclusions {
    /// Matches the excluded directories themselves.
    directories: GlobSet,
    /// Matches the excluded files, and everything below an excluded directory.
    files: GlobSet,
}

impl Exclusions {
    pub fn parse(patterns: &[String]) -> Result<Self> {
        let (mut directories, mut files) = (GlobSet::builder(), GlobSet::builder());
        for pattern in patterns {
            let create_error = |cause: &dyn std::fmt::Display| {
                ExitCode::Usage.with_message(format!("invalid --exclude {pattern:?}: {cause}"))
            };
            let compile = |text: &str| {
                GlobBuilder::new(text)
                    .literal_separator(true)
                    .build()
                    .map_err(|error| create_error(error.kind()))
            };
            let path = pattern.trim_end_matches('/');
            if path.is_empty() {
                return Err(create_error(&"it names no file"));
            }
            let glob = match path.contains('/') {
                true => path.strip_prefix("./").unwrap_or(path).trim_start_matches('/').into(),
                false => format!("**/{path}"),
            };
            directories.add(compile(&glob)?);
            files.add(compile(&format!("{glob}/**"))?);
            if path == pattern {
                files.add(compile(&glob)?);
            }
        }
        Ok(Self { directories: directories.build()?, files: files.build()? })
    }

    /// `key_suffix` is relative to the synced directory.
    pub fn contains(&self, key_suffix: &[u8]) -> bool {
        self.files.is_match(OsStr::from_bytes(key_suffix))
    }

    pub fn contains_directory(&self, key_suffix: &[u8]) -> bool {
        self.directories.is_match(OsStr::from_bytes(key_suffix))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_follow_rsync() {
        let exclusions =
            Exclusions::parse(&["*.tmp", "cache/", "/top", "logs/*.txt"].map(String::from)).unwrap();
        for path in
            ["a.tmp", "d/.tmp", "a.tmp/b", "cache/a", "d/cache/", "d/cache/e/f", "top", "top/a", "logs/a.txt"]
        {
            assert!(exclusions.contains(path.as_bytes()), "{path}");
        }
        for path in ["a.tmpl", "cache", "caches/a", "d/top", "logs/d/a.txt", "d/logs/a.txt"] {
            assert!(!exclusions.contains(path.as_bytes()), "{path}");
        }
        for pattern in ["", "/", "[a"] {
            assert!(Exclusions::parse(&[pattern.into()]).is_err(), "{pattern}");
        }
    }
}
