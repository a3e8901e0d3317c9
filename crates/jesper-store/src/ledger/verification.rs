//! The mark of a store that may lack entries which were once durable, although nothing proves that.

use std::io;

use super::Ledger;

impl Ledger {
    /// Returns whether recovery has cut off a torn entry, or the store was marked, since [`Self::remove_unverified_mark`].
    pub fn is_unverified(&self) -> bool {
        self.log.is_unverified
    }

    pub fn mark_unverified(&mut self) -> io::Result<()> {
        self.log.set_unverified(true)
    }

    pub fn remove_unverified_mark(&mut self) -> io::Result<()> {
        self.log.set_unverified(false)
    }
}
