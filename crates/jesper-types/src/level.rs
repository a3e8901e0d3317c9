//! Levels number the releases' messages and formats, so that adjacent releases work together.
//!
//! A level only adds to the one before it. Two processes exchange the messages of the lower of their levels. Nothing
//! writes or accepts a stored or signed format before the pool's sponsors have activated its level, so a node can
//! return to the previous release until then. `CONTRIBUTING.md` says how to add a message or a format.

use std::ops::RangeInclusive;

use crate::test_hooks::is_next_level_enabled;

pub type Level = u16;

/// The level of this release.
pub const RELEASE_LEVEL: Level = 6;
/// The lowest level of a process with which this release works.
pub const MIN_LEVEL: Level = 5;
/// The level of a pool config or a store that states none. No release may change it.
pub const FOUNDING_LEVEL: Level = 5;

/// Returns the highest level of this process. Only a test can make it differ from [`RELEASE_LEVEL`].
pub fn get_own_level() -> Level {
    RELEASE_LEVEL + Level::from(is_next_level_enabled())
}

/// Returns the levels at which this process can use a connection.
pub fn get_supported_levels() -> RangeInclusive<Level> {
    MIN_LEVEL..=get_own_level()
}
