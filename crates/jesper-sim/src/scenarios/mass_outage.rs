//! A random tenth of the nodes are down for 30 s of the main job, while one owner forks and resumes its shards.
//! Unlike in `main_job_faults`, some shards lose their quorum, and other labs read some only through barriers.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use jesper_types::{
    KeyRange, QUORUM_SIZE, ShardId, ShardRegistry, Timestamp,
    status::ShardRole,
    wire::{Request, ResumePolicy},
};
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Roles, capacity::require_latency};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Call, Read},
    config::{Config, Threat, use_production_store},
    load::Load,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] =
    list_scenarios![kill_random_tenth_while_owner_forks after create_pool];

const OWNER_COUNT: usize = 5;
const UPDATES_PER_SECOND: u64 = 200;
/// As many per update and node as 60 forks at 50,000 updates/s on 3,000 nodes.
const FORK_COUNT: u64 = 10;
const ROUND_TRIP: u64 = 80 * MILLISECOND;
const FAILOVER_DURATION: u64 = 5 * SECOND;
const FORK_INTERVAL: u64 = 25 * SECOND / FORK_COUNT;
const RETURN_DURATION: u64 = 10 * SECOND;
/// The CPU time, fsyncs and waits within a site that a read can meet besides its round trips.
const MAX_LOCAL_DELAY: u64 = 30 * MILLISECOND;

fn create_pool(config: &mut Config) {
    use_production_store(config);
    (config.node_counts, config.nodes_per_machine, config.core_count) = (vec![6; 12], 3, Some(1));
    (config.site_count, config.has_declared_sites, config.network_latency) = (Some(4), true, ROUND_TRIP / 2);
    (config.owner_count, config.key_count) = (OWNER_COUNT, 8);
}

/// The nodes that are down, and what that means for each shard.
struct Outage {
    victims: BTreeSet<usize>,
    directory: ShardRegistry,
    without_quorum: BTreeSet<ShardId>,
    with_three_replicas: BTreeSet<ShardId>,
    lost_writer_count: u64,
}

/// The counters of the running nodes at one time. A request to another node fails without a packet between its dials.
struct Totals {
    time: Timestamp,
    packet_count: u64,
    term_count: u64,
    seal_count: u64,
}

/// Lab 0 has the least load, and is the one that forks. The checks cover the other owners.
fn kill_random_tenth_while_owner_forks(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.network.has_exact_timing = true;
    let mut load = Load::new(simulation, UPDATES_PER_SECOND);
    load.updates_per_second.reverse();
    load.preload_keys(simulation)?;
    simulation.split_shards()?;
    simulation.wait_for_last_seal(45 * SECOND, 600 * SECOND)?;
    load.run_for(simulation, 3 * SECOND)?;
    let start = Totals::read(simulation)?;
    load.run_for(simulation, 5 * SECOND)?;

    let (outage, usual_rate) =
        (Outage::select(simulation)?, Totals::read(simulation)?.compute_packet_rate(&start));
    outage.victims.iter().for_each(|&index| simulation.crash_node(index, false));
    let kill = Totals::read(simulation)?;
    load.run_for(simulation, FAILOVER_DURATION)?;
    simulation.config.threat = Threat::LyingOwner;
    (0..FORK_COUNT).try_for_each(|_| fork_and_resume(simulation, &mut load))?;
    let restart = Totals::read(simulation)?;
    outage.victims.iter().try_for_each(|&index| simulation.start_node(index))?;
    load.run_for(simulation, RETURN_DURATION + 10 * SECOND)?;
    load.wait_for_calls(simulation)?;
    let end = Totals::read(simulation)?;

    let rate = restart.compute_packet_rate(&kill);
    ensure!(4 * rate <= 5 * usual_rate, Robustness, "{rate} packets/s instead of {usual_rate}");
    let (term_count, seal_count) = (end.term_count - kill.term_count, end.seal_count - kill.seal_count);
    // When a quorum returns with the first writer, that node and its successor can both start a term.
    ensure!(
        term_count <= outage.lost_writer_count + outage.without_quorum.len() as u64 && seal_count == 0,
        Robustness,
        "{term_count} terms and {seal_count} seals for {} shards without their writer",
        outage.lost_writer_count
    );
    outage.check_calls(simulation, &load, kill.time..restart.time)?;
    simulation.finish_run()
}

/// Forks a random shard of lab 0, requires its evidence on every running node within [`FORK_INTERVAL`], and asks to resume.
fn fork_and_resume(simulation: &mut Simulation, load: &mut Load) -> CheckResult {
    let list_counts = |simulation: &Simulation| {
        Vec::from_iter(simulation.list_cores().map(|(_, core)| core.list_evidence().count()))
    };
    let (earlier_counts, targets) = (list_counts(simulation), simulation.list_targets());
    let target = targets.choose(&mut simulation.rng).expect("a replica of lab 0 runs");
    let is_forked =
        simulation.get_core(target.node).expect("it runs").list_evidence().any(|(evidence, _)| {
            evidence.as_fork().is_some_and(|fork| fork.term() == target.last_head.counter.term)
        });
    for _ in 0..2 {
        let commit = simulation.create_future_commit(target, 0);
        simulation.submit_request(target.node, Request::Deliver(commit));
    }
    load.run_for(simulation, FORK_INTERVAL)?;
    let counts = list_counts(simulation);
    let has_spread =
        counts.iter().all(|count| *count == counts[0]) && (is_forked || counts[0] > earlier_counts[0]);
    ensure!(has_spread, ForkEvidence, "the nodes hold {counts:?} items of evidence");
    let (index, _) = simulation.list_cores().next().expect("a node of lab 0 runs");
    simulation.submit_request(index, Request::Resume { shard: target.shard, policy: ResumePolicy::Lossless });
    Ok(())
}

impl Outage {
    /// Selects two replicas of a shard of the busiest owner, a writer of the next one, and then any nodes.
    fn select(simulation: &mut Simulation) -> CheckResult<Self> {
        let (directory, mut writers) = (simulation.merge_directories()?, BTreeMap::new());
        for (index, core) in simulation.list_cores() {
            let written =
                core.get_status().shards.into_iter().filter(|shard| shard.role == ShardRole::Writer);
            writers.extend(written.map(|shard| (shard.id, index)));
        }
        let list_shards =
            |lab: usize| directory.list_shards(&simulation.pool.labs[lab].id, &KeyRange::full());
        let list_members = |id: &ShardId| {
            let replicas = directory.get_shard(id).expect("the shard is listed").descriptor.replicas;
            (replicas.map(|replica| simulation.node_indexes[&replica.node]), writers[id])
        };
        let (replicas, writer) = list_members(&list_shards(OWNER_COUNT - 1)[0].id);
        let second_writer = list_members(&list_shards(OWNER_COUNT - 2)[0].id).1;
        let mut candidates = Vec::from_iter(0..simulation.nodes.len());
        candidates.shuffle(&mut simulation.rng);
        let mut victims = BTreeSet::from_iter(replicas[..2].iter().copied());
        for index in [second_writer].into_iter().chain(candidates) {
            if victims.len() * 10 < simulation.nodes.len() && index != writer && !replicas.contains(&index) {
                victims.insert(index);
            }
        }
        let (mut without_quorum, mut with_three_replicas, mut lost_writer_count) = Default::default();
        for shard in (1..OWNER_COUNT).flat_map(list_shards) {
            let (replicas, writer) = list_members(&shard.id);
            let running_count = replicas.iter().filter(|index| !victims.contains(index)).count();
            lost_writer_count += u64::from(victims.contains(&writer));
            if running_count + usize::from(!victims.contains(&writer)) < QUORUM_SIZE {
                BTreeSet::insert(&mut without_quorum, shard.id);
            } else if running_count < QUORUM_SIZE {
                BTreeSet::insert(&mut with_three_replicas, shard.id);
            }
        }
        Ok(Self { victims, directory, without_quorum, with_three_replicas, lost_writer_count })
    }

    fn find_shard(&self, call: &Call) -> ShardId {
        let key = match &call.action {
            Action::Write(write) => &write.key,
            Action::Read(Read::Get(key), _) => key,
            Action::Read(..) => unreachable!("the load reads single keys"),
        };
        self.directory.find_shard_id(&call.owner, key.as_bytes()).expect("the shards cover every key")
    }

    /// `period` lasts from the kill to the restart.
    fn check_calls(&self, simulation: &Simulation, load: &Load, period: Range<Timestamp>) -> CheckResult {
        let list_latencies = |starts: Range<Timestamp>, is_selected: &dyn Fn(&Call) -> bool| {
            load.list_latencies(simulation, |call, times| {
                call.owner != simulation.pool.labs[0].id && starts.contains(&times.start) && is_selected(call)
            })
        };
        let has_quorum = |call: &Call| !self.without_quorum.contains(&self.find_shard(call));
        require_latency(
            "the calls with a quorum",
            &list_latencies(0..Timestamp::MAX, &has_quorum),
            100,
            3 * SECOND,
        )?;
        let settled = period.start + FAILOVER_DURATION..period.end;
        let puts = list_latencies(settled.clone(), &|call| has_quorum(call) && call.get_write().is_some());
        require_latency("the puts with a quorum", &puts, 99, 400 * MILLISECOND)?;
        let needs_barrier = |call: &Call| {
            let reader = simulation.clients.iter().find(|client| client.session == call.session);
            reader.is_some_and(|client| client.principal.lab() != call.owner)
                && self.with_three_replicas.contains(&self.find_shard(call))
        };
        let reads = list_latencies(settled, &needs_barrier);
        require_latency("the reads with a barrier", &reads, 95, 3 * ROUND_TRIP + MAX_LOCAL_DELAY)?;
        require_latency("the reads with a barrier", &reads, 99, 4 * ROUND_TRIP + MAX_LOCAL_DELAY)?;
        // A single read can also need two round trips to connect, and one to find a replica down.
        require_latency("the reads with a barrier", &reads, 100, 6 * ROUND_TRIP + MAX_LOCAL_DELAY)?;
        for lab in &simulation.pool.labs[1..OWNER_COUNT] {
            let is_put = |call: &Call| call.owner == lab.id && call.get_write().is_some();
            let puts = list_latencies(period.end + RETURN_DURATION..Timestamp::MAX, &is_put);
            require_latency("an owner's puts after the return", &puts, 99, 250 * MILLISECOND)?;
        }
        Ok(())
    }
}

impl Totals {
    /// Counts the terms that the running processes have started, except those of the lab that forks.
    fn read(simulation: &Simulation) -> CheckResult<Self> {
        let owners = simulation
            .list_cores()
            .filter(|(index, _)| (1..OWNER_COUNT).contains(&simulation.nodes[*index].lab));
        Ok(Self {
            time: simulation.scheduler.now,
            packet_count: simulation
                .list_cores()
                .map(|(index, _)| simulation.nodes[index].usage.packets)
                .sum(),
            term_count: owners.map(|(_, core)| core.get_status().counters.started_terms).sum(),
            seal_count: simulation.list_successions(&simulation.merge_directories()?).len() as u64,
        })
    }

    fn compute_packet_rate(&self, earlier: &Self) -> u64 {
        (self.packet_count - earlier.packet_count) * SECOND / (self.time - earlier.time)
    }
}
