//! Hooks with which process-level tests control a command. They have no effect in a release build.

use std::io;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::fault_injection::HAS_SWITCHES;
use crate::{Hash, Level, RELEASE_LEVEL, hash_object};

/// Stops this process with SIGSTOP if the variable `JESPER_TEST_PAUSE_POINT` is `name`.
#[inline]
pub fn reach_pause_point(name: &str) {
    static SELECTED_NAME: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("JESPER_TEST_PAUSE_POINT").ok());
    if HAS_SWITCHES && SELECTED_NAME.as_deref() == Some(name) {
        // SAFETY: `raise` has no preconditions.
        unsafe { libc::raise(libc::SIGSTOP) };
    }
}

/// Derives the seed of this process's next secret key from the variable `JESPER_TEST_KEY_SEED`, if that is set.
pub(crate) fn derive_key_seed() -> Option<Hash> {
    static KEY_COUNT: AtomicU64 = AtomicU64::new(0);
    if !HAS_SWITCHES {
        return None;
    }
    let seed = std::env::var("JESPER_TEST_KEY_SEED").ok()?;
    Some(hash_object("jesper.test-key", &(seed, KEY_COUNT.fetch_add(1, Ordering::Relaxed))))
}

/// Returns whether the variable `JESPER_TEST_NEXT_LEVEL` is set, which makes this process act as the next release.
#[inline]
pub(crate) fn is_next_level_enabled() -> bool {
    static IS_SET: LazyLock<bool> = LazyLock::new(|| std::env::var_os("JESPER_TEST_NEXT_LEVEL").is_some());
    HAS_SWITCHES && *IS_SET
}

/// The payload of the message and of the log entry that the test level adds. Any other process fails to decode it,
/// as it would a later release's variant, and cannot create it.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct NextLevelValue(());

impl NextLevelValue {
    pub const LEVEL: Level = RELEASE_LEVEL + 1;

    pub fn new() -> Option<Self> {
        is_next_level_enabled().then_some(Self(()))
    }
}

impl BorshDeserialize for NextLevelValue {
    fn deserialize_reader<R: io::Read>(_: &mut R) -> io::Result<Self> {
        Self::new().ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "unknown variant"))
    }
}
