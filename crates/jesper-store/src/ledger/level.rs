//! Records the highest level whose formats the store may hold, so that an earlier release refuses it.

use jesper_types::test_hooks::NextLevelValue;
use jesper_types::{FOUNDING_LEVEL, Level, decode, encode, get_own_level};

use super::Ledger;
use super::event::Event;
use crate::StoreError;

const METADATA_KEY: &[u8] = b"level";

impl Ledger {
    /// Call it before the first write in a format of `level`. Recovery yields a prefix of the calls, so no such write
    /// survives without this entry.
    pub fn raise_level(&mut self, level: Level) {
        if self.read_level().is_ok_and(|stored| stored < level) {
            self.put_metadata(METADATA_KEY, encode(&level));
        }
    }

    /// Logs the event that only the [test level](NextLevelValue) can decode.
    pub fn log_next_level_event(&mut self, value: NextLevelValue) {
        self.record_event(Event::NextLevel(value));
    }

    pub(super) fn check_level(&self) -> Result<(), StoreError> {
        let (found, supported) = (self.read_level()?.into(), get_own_level().into());
        if found > supported { Err(StoreError::UnsupportedVersion { found, supported }) } else { Ok(()) }
    }

    fn read_level(&self) -> Result<Level, StoreError> {
        let result = self.get_metadata(METADATA_KEY).map_or(Ok(FOUNDING_LEVEL), decode);
        result.map_err(|_| StoreError::Undecodable("the metadata entry level".into()))
    }
}
