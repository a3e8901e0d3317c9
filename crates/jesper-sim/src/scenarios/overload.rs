//! Scenarios in which answers are late because the machines are busy.

use std::{cell::Cell, ops::Range, rc::Rc};

use jesper_client::DEFAULT_TIMEOUT;
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{Key, REPLICA_COUNT, Timestamp};

use super::{Roles, create_get_action, machines::create_one_core_machines};
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    load::Load,
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] =
    list_scenarios![recover_with_delayed_input, overload_replicas_with_reads after create_one_core_machines];

const STEP_DURATION: u64 = 10 * MILLISECOND;

/// A restarted replica whose input is delayed does not keep repeating its probes.
pub fn recover_with_delayed_input(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let (restarted, probe_count) = (Endpoint::Node(replicas[0]), Rc::new(Cell::new(0)));
    let counter = probe_count.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        let is_probe = matches!(packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Probe(_))));
        counter.set(counter.get() + usize::from(is_probe && packet.source == restarted));
        false
    }));
    simulation.network.buffers_blocked_packets = true;
    simulation.block_links(&simulation.list_endpoints(), &[restarted]);
    simulation.restart_immediately(replicas[0])?;
    simulation.run_for(10 * SECOND)?;
    let count = probe_count.get();
    let shard_count = simulation.get_core(replicas[0]).expect("the replica runs").get_status().shards.len();
    ensure!(
        (1..=shard_count * REPLICA_COUNT).contains(&count),
        Robustness,
        "the node sent {count} probes for {shard_count} shards"
    );
    simulation.finish_run()
}

/// Another lab's client is offered five times the reads that the replicas can answer. It gets nine tenths of that
/// capacity, the owner has no refusal, and half the capacity is served as before within 5 s.
fn overload_replicas_with_reads(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    const CLOSED_LOOP_READ_COUNT: usize = 250;
    simulation.network.has_exact_timing = true;
    let key = create_key(simulation.config.key_count);
    let put = Action::Write(simulation.create_sized_put(key.clone(), 16 << 10));
    simulation.run_call(0, simulation.pool.labs[0].id, put)?;
    replicas.iter().for_each(|&index| simulation.slow_down_machine(index, 40));
    let client = simulation.add_client(simulation.pool.labs.len() - 1);
    simulation.clients[client].handle =
        simulation.clients[client].handle.clone().with_timeout(DEFAULT_TIMEOUT);
    let mut reader = Reader { owner_load: Load::new(simulation, 10), client, key, calls: Vec::new() };

    let period = reader.run_for(simulation, 4 * SECOND, |open_count| CLOSED_LOOP_READ_COUNT - open_count)?;
    let capacity = reader.compute_answer_rate(simulation, period);
    let reads_per_step = (capacity * STEP_DURATION) as f64 / SECOND as f64;
    let period = reader.run_for(simulation, 12 * SECOND, |_| (5.0 * reads_per_step).ceil() as usize)?;
    let rate = reader.compute_answer_rate(simulation, period);
    ensure!(10 * rate >= 9 * capacity, Robustness, "{rate} of {capacity} reads/s were answered");

    let half_count = (reads_per_step / 2.0).round() as usize;
    reader.run_for(simulation, 5 * SECOND, |_| half_count)?;
    reader.calls.clear();
    reader.run_for(simulation, 2 * SECOND, |_| half_count)?;
    let report = reader.owner_load.take_report(simulation)?;
    simulation.run_for(SECOND / 2)?;
    let is_answered = |&&(index, started_at): &&(usize, Timestamp)| {
        simulation.history[index].get_page().is_some()
            && simulation.call_end_times[&index] < started_at + SECOND / 2
    };
    let (answered_count, count) = (reader.calls.iter().filter(is_answered).count(), reader.calls.len());
    ensure!(
        count > 0 && answered_count == count,
        Robustness,
        "{answered_count} of {count} later reads were in time"
    );
    ensure!(report.puts.count_refusals() + report.gets.count_refusals() == 0, Robustness, "{report}");
    simulation.finish_run()
}

/// A client that reads one key of lab 0, beside that lab's own calls.
struct Reader {
    owner_load: Load,
    client: usize,
    key: Key,
    /// The history index and start time of each read.
    calls: Vec<(usize, Timestamp)>,
}

impl Reader {
    /// `count_reads` gets the number of open reads, and returns how many start in this step.
    fn run_for(
        &mut self,
        simulation: &mut Simulation,
        duration: u64,
        count_reads: impl Fn(usize) -> usize,
    ) -> CheckResult<Range<Timestamp>> {
        let (owner, started_at) = (simulation.pool.labs[0].id, simulation.scheduler.now);
        for step_index in 0..duration / STEP_DURATION {
            for _ in 0..count_reads(simulation.clients[self.client].pending_calls.len()) {
                let index = simulation.start_call(self.client, owner, create_get_action(self.key.clone()))?;
                self.calls.push((index, simulation.scheduler.now));
            }
            // The load starts a call whenever it is run.
            match step_index % 10 {
                0 => self.owner_load.run_for(simulation, STEP_DURATION)?,
                _ => simulation.run_for(STEP_DURATION)?,
            }
        }
        Ok(started_at..simulation.scheduler.now)
    }

    fn compute_answer_rate(&self, simulation: &Simulation, period: Range<Timestamp>) -> u64 {
        let answered = self.calls.iter().filter(|(index, _)| {
            simulation.history[*index].get_page().is_some()
                && period.contains(&simulation.call_end_times[index])
        });
        answered.count() as u64 * SECOND / (period.end - period.start)
    }
}
