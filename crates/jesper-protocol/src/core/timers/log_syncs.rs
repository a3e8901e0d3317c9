//! Starts the syncs of the log, as [`crate::sync_schedule`] decides.

use jesper_store::WriteBatch;
use jesper_types::Timestamp;

use crate::core::Core;

impl Core {
    /// Returns the log's next write and sync, unless it is deferred or one is in flight. Call it after every flush.
    pub fn take_write_batch(&mut self) -> Option<WriteBatch> {
        let context = &mut self.context;
        let (now, ledger) = (context.now, &context.ledger);
        context.sync_schedule.record_progress(now, ledger.durable_position(), ledger.is_writing());
        if self.get_sync_deferral_end().is_some() {
            return None;
        }
        let batch = self.context.ledger.take_write_batch()?;
        self.context.sync_schedule.record_sync_start(now);
        Some(batch)
    }

    /// Returns the time at which [`Self::flush`] must run for a deferred sync.
    pub fn get_sync_deferral_end(&self) -> Option<Timestamp> {
        let (context, ledger) = (&self.context, &self.context.ledger);
        let schedule = (!context.is_stopping && !ledger.is_writing()).then_some(&context.sync_schedule)?;
        schedule.get_deferral_end(context.now, ledger.durable_position(), ledger.appended_position())
    }
}
