//! An open loop of reads and writes against a pool whose nodes share one capacity, in virtual time.

use std::{collections::VecDeque, ops::Range, time::Duration};

use jesper_client::*;
use jesper_types::wire::Request;

use crate::{driver::*, fake_pool::*};

const STEP_US: u64 = 20_000;
const STEPS_PER_SECOND: usize = 50;
/// With one write, they make 201 requests.
const READS_PER_STEP: usize = 50;

struct OpenLoop {
    pool: FakePool,
    client: TestClient,
    /// Each returns whether it was a write, unless it was refused.
    operations: Vec<PendingOperation<Option<bool>>>,
    /// With their send times.
    unanswered: VecDeque<(u64, u64, Request)>,
    /// The steps of every second in which the process does not run.
    pauses: Vec<Range<usize>>,
}

impl OpenLoop {
    fn new() -> Self {
        let pool = FakePool::new();
        let client = create_client(&pool).with_timeout(Duration::from_secs(2));
        Self { pool, client, operations: Vec::new(), unanswered: VecDeque::new(), pauses: Vec::new() }
    }

    /// The pool answers up to `capacity` requests per step. Returns the percentages of answered reads and writes.
    fn run_seconds(&mut self, seconds: usize, capacity: usize, round_trip_us: u64) -> [usize; 2] {
        let (environment, step_count) = (self.client.environment(), seconds * STEPS_PER_SECOND);
        let mut counts = [0; 2];
        for step_index in 0..step_count {
            let now = environment.get_time() + STEP_US;
            environment.set_time(now);
            let write_index = environment.generate_random() as usize % (READS_PER_STEP + 1);
            for (index, client) in std::iter::repeat_n(self.client.clone(), READS_PER_STEP + 1).enumerate() {
                self.operations.push(PendingOperation::new(async move {
                    if index == write_index {
                        return client.put(create_key("a"), "value").await.is_ok().then_some(true);
                    }
                    client
                        .get(client.lab(), &create_key("b"), ReadOptions::default())
                        .await
                        .is_ok()
                        .then_some(false)
                }));
            }
            self.operations.retain_mut(|operation| {
                if self.pauses.iter().any(|steps| steps.contains(&(step_index % STEPS_PER_SECOND))) {
                    return true;
                }
                let result = operation.poll_result();
                result.flatten().inspect(|&is_write| counts[usize::from(is_write)] += 1);
                result.is_none()
            });
            while let Some((token, _, request)) = environment.poll_request() {
                self.unanswered.push_back((now, token, request));
            }
            let due_count = self.unanswered.partition_point(|entry| entry.0 + round_trip_us <= now);
            for (_, token, request) in self.unanswered.drain(..capacity.min(due_count)) {
                environment.handle_response(token, Ok(self.pool.respond(&request)));
            }
        }
        [counts[0] / READS_PER_STEP, counts[1]].map(|count| count * 100 / step_count)
    }
}

#[test]
fn twice_the_capacity_answers_half_of_the_reads_and_half_of_the_writes() {
    let mut load = OpenLoop::new();
    load.run_seconds(6, 100, 100_000);
    let [reads, writes] = load.run_seconds(4, 100, 100_000);
    assert!(reads >= 45 && (35..65).contains(&writes), "{reads}% of reads, {writes}% of writes");
    load.run_seconds(2, 1000, 100_000);
    assert!(load.run_seconds(1, 1000, 100_000).iter().all(|&percentage| percentage >= 100));
}

#[test]
fn a_longer_network_path_does_not_limit_the_rate_for_long() {
    let mut load = OpenLoop::new();
    load.run_seconds(1, usize::MAX, 0);
    load.run_seconds(12, usize::MAX, 300_000);
    let percentages = load.run_seconds(1, usize::MAX, 300_000);
    assert!(percentages.iter().all(|&percentage| percentage >= 100), "{percentages:?}");
}

#[test]
fn a_process_that_gets_no_cpu_for_most_of_the_time_refuses_nothing() {
    let mut load = OpenLoop::new();
    load.run_seconds(1, usize::MAX, 100_000);
    load.pauses = vec![0..19, 25..44];
    load.run_seconds(6, usize::MAX, 100_000);
    let percentages = load.run_seconds(2, usize::MAX, 100_000);
    assert!(percentages.iter().all(|&percentage| percentage >= 100), "{percentages:?}");
}
