//! Assigns the parts of a load to sites, so that each lab's clients run in the lab's own site.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use super::Workload;

/// One element of `--sites`. A site ends where the next one starts.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SiteStart {
    part: u64,
    lab: usize,
}

/// The parts that act for a range of labs.
pub(super) struct Site {
    pub labs: Range<usize>,
    pub part_count: u64,
    /// The workload's part, counted from the site's first.
    pub part_index: u64,
}

impl FromStr for SiteStart {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (part, lab) = text.split_once(':').context("expected FIRST_PART:FIRST_LAB")?;
        Ok(Self { part: part.parse()?, lab: lab.parse()? })
    }
}

impl Workload {
    pub(super) fn validate_sites(&self) -> Result<()> {
        let bounds = self.list_site_bounds();
        ensure!(
            bounds[0] == SiteStart::default()
                && bounds.is_sorted_by(|left, right| left.part < right.part && left.lab < right.lab),
            "--sites must start at 0:0, increase in both numbers, and stay below {} parts and {} labs",
            self.parts,
            self.get_lab_count()
        );
        Ok(())
    }

    /// Returns the site of this part. Without `--sites`, one site has all parts and labs.
    pub(super) fn get_site(&self) -> Site {
        let bounds = self.list_site_bounds();
        let index = bounds.partition_point(|bound| bound.part <= self.part);
        let (start, end) = (bounds[index - 1], bounds[index]);
        Site {
            labs: start.lab..end.lab,
            part_count: end.part - start.part,
            part_index: self.part - start.part,
        }
    }

    /// Returns the owners whose key spaces this part splits. Each owner belongs to exactly one part.
    pub fn list_split_owners(&self) -> impl Iterator<Item = usize> {
        let Site { labs, part_count, part_index } = self.get_site();
        (labs.start..labs.end.min(self.get_owner_count()))
            .skip(part_index as usize)
            .step_by(part_count as usize)
    }

    fn list_site_bounds(&self) -> Vec<SiteStart> {
        let starts = if self.sites.is_empty() { &[SiteStart::default()] } else { &self.sites[..] };
        [starts, &[SiteStart { part: self.parts, lab: self.get_lab_count() }]].concat()
    }
}
