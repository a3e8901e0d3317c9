//! Event counts, which show what a set of runs has exercised.

use std::{collections::BTreeMap, fmt};

use jesper_types::status::Counters;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics(BTreeMap<&'static str, u64>);

impl Statistics {
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn merge_counts(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, count)| self.add_count(name, *count));
    }

    pub(crate) fn increment(&mut self, name: &'static str) {
        self.add_count(name, 1);
    }

    pub(crate) fn add_count(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    pub(crate) fn add_node_counters(&mut self, counters: Counters) {
        self.add_count("started terms", counters.started_terms);
        self.add_count("rejected commits", counters.rejected_commits);
        self.add_count("transferred bytes", counters.transferred_bytes);
        self.add_count("passed audits", counters.passed_audits);
        self.add_count("failed audits", counters.failed_audits);
        self.add_count("repaired values", counters.repaired_values);
    }
}

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(name, count)| writeln!(formatter, "{count:>14} {name}"))
    }
}
