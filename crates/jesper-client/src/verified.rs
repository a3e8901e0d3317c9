//! The wrapper that marks a value as the output of a verifier.

use std::ops::Deref;

/// A value whose signatures and proofs were checked. It has no public constructor, deserializer or
/// mutable access, so code that requires one cannot skip the check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }

    pub(crate) fn new(value: T) -> Self {
        Self(value)
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
