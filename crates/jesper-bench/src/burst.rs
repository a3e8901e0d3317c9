//! One lab's burst beside the measured load, and its effect on the other labs.
//!
//! The burst has its own threads and connections, as if it came from another process, so that the other labs'
//! operations do not queue behind it inside the generator.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;

use crate::executor::PoolExecutor;
use crate::pool::{Pool, PoolOptions};
use crate::report::Distribution;
use crate::scheduler::run_open_loop;
use crate::threads::ThreadAssignment;
use crate::trace::HistoryLine;
use crate::workload::{Workload, WorkloadKind};

/// `--owners 1` selects this lab.
const BURST_LAB: usize = 0;

/// Uniform updates of the first lab during the second half of a workload.
pub struct Burst {
    executor: Arc<PoolExecutor>,
    assignment: ThreadAssignment,
    workload: Workload,
}

impl Burst {
    pub fn new(pool: &Pool, options: &PoolOptions, base: &Workload, rate: f64) -> Result<Self> {
        let workload = Workload {
            kind: WorkloadKind::Uniform,
            seed: base.seed ^ (1 << 62),
            owners: Some(std::num::NonZeroUsize::MIN),
            rate: Some(rate),
            duration: base.duration / 2,
            reads_per_update: Some(0.0),
            tasks_per_update: Some(0.0),
            forks: 0,
            fault: None,
            ..base.clone()
        };
        workload.validate_options()?;
        let pool = Arc::new(Pool::open(pool.directory(), options)?);
        let assignment = ThreadAssignment::from_trace(workload.generate_trace(), pool.thread_counts);
        Ok(Self { executor: PoolExecutor::new(pool), assignment, workload })
    }

    /// `start_us` is the start of the base workload.
    pub async fn run(&self, start_us: u64) -> Vec<HistoryLine> {
        // A failure here shows again in the burst's own operations.
        let _ = self.executor.create_namespaces([(BURST_LAB, &*self.workload.namespace)].into()).await;
        self.executor.pool.fetch_routes().await;
        let start_us = start_us + self.workload.duration.as_micros() as u64;
        run_open_loop(&self.executor, &self.assignment, self.workload.generate_trace(), start_us).await
    }
}

/// Returns the latencies of the `burst`, and of the `base` operations that do not involve its lab.
pub fn summarize_burst(
    base: &[HistoryLine],
    burst: &[HistoryLine],
    timeout_us: u64,
) -> BTreeMap<String, Distribution> {
    let Some(started_us) = burst.first().map(|entry| entry.trace.at_us) else { return BTreeMap::new() };
    let mut rows = BTreeMap::from([("burst".into(), Distribution::from_entries(burst.iter(), timeout_us))]);
    for (kind, is_update) in [("updates", true), ("reads", false)] {
        for (period, is_during) in [("before", false), ("in", true)] {
            let entries = base.iter().filter(|HistoryLine { trace, .. }| {
                ![trace.lab, trace.get_owner()].contains(&BURST_LAB)
                    && trace.get_namespace().is_some()
                    && (trace.is_update(), trace.at_us >= started_us) == (is_update, is_during)
            });
            rows.insert(format!("{kind} {period} burst"), Distribution::from_entries(entries, timeout_us));
        }
    }
    rows
}
