//! Converts the histories of several machines to one reference clock.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use crate::trace::HistoryLine;

/// The bounds of the reference clock minus one machine's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockOffset {
    min_us: i64,
    max_us: i64,
}

impl FromStr for ClockOffset {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (min, max) = text.split_once(':').context("expected MIN:MAX")?;
        let (min_us, max_us) = (min.parse()?, max.parse()?);
        ensure!(min_us <= max_us, "MIN {min_us} is above MAX {max_us}");
        Ok(Self { min_us, max_us })
    }
}

impl ClockOffset {
    /// Returns `entry` with an interval that contains the operation at any offset within the bounds.
    pub fn convert_times(self, mut entry: HistoryLine) -> HistoryLine {
        entry.started_us = entry.started_us.saturating_add_signed(self.min_us);
        let evidence = entry.outcome.evidence.iter_mut();
        let evidence_times = evidence.flat_map(|times| [&mut times.first_node_us, &mut times.all_labs_us]);
        for time_us in evidence_times.flatten().chain([&mut entry.finished_us]) {
            *time_us = time_us.saturating_add_signed(self.max_us);
        }
        entry
    }
}
