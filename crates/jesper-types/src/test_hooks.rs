//! Hooks with which process-level tests control a command. They have no effect in a release build.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::fault_injection::HAS_SWITCHES;
use crate::{Hash, hash_object};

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
