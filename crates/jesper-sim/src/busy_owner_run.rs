//! A run that offers one owner a series of rates of the workload `peak`. Other owners' work is only a background load
//! on every machine, so the run has the busiest lab of 3,000 nodes at its full size.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    num::{NonZeroU64, NonZeroUsize},
    ops::Range,
    sync::Arc,
};

use jesper_types::{KeyRange, Limits, Shard, Timestamp, status::Counters, wire::Request};
use rand::Rng;

use crate::{
    Options, Statistics,
    checkers::CheckResult,
    config::{Config, use_production_store},
    key_mix::KeyMix,
    load::Load,
    run_simulation,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

const LAB_COUNT: usize = 24;
/// Each has a machine of its own.
const NODES_PER_OTHER_LAB: usize = 12;
const NODES_PER_MACHINE: usize = 6;
const KEYS_PER_SHARD: usize = 80;
const APPEND_STREAM_COUNT: usize = 48;
/// Keeps the history and the disks in memory. The cost per byte is a small part at 2 KiB.
const VALUE_BYTES: usize = 64;
const LIGHT_UPDATES_PER_SECOND: f64 = 4.0;
const REPORT_INTERVAL: u64 = 5 * SECOND;

#[derive(Clone, Debug, clap::Args)]
pub struct BusyOwnerRun {
    /// The owner's updates per second in each phase. Half as many reads come on top.
    #[arg(long, value_delimiter = ',', default_value = "3000,6000,12500,6000")]
    pub rates: Vec<NonZeroU64>,
    /// The duration of each phase.
    #[arg(long, default_value = "20")]
    pub seconds: NonZeroU64,
    /// The owner's one-core machines, with six nodes each.
    #[arg(long, default_value = "13")]
    pub machines: NonZeroUsize,
    /// The owner's client processes.
    #[arg(long, default_value = "30")]
    pub clients: NonZeroUsize,
    /// The owner's preloaded keys, in shards of 80.
    #[arg(long, default_value = "16000")]
    pub keys: NonZeroUsize,
    /// The owner's groups before the first phase.
    #[arg(long, default_value = "17")]
    pub groups: usize,
    /// The pool's `split_updates_per_second`.
    #[arg(long, default_value = "300")]
    pub split_rate: NonZeroU64,
    /// Multiplies every CPU time, including `--packet-us`.
    #[arg(long, default_value = "2")]
    pub slowdown: NonZeroU64,
    /// The CPU time of each packet outside the nodes, in µs.
    #[arg(long, default_value = "36")]
    pub packet_us: u64,
    /// The mean share of a machine's time that other owners' work takes.
    #[arg(long, default_value = "40", value_parser = clap::value_parser!(u64).range(0..75))]
    pub background_percent: u64,
}

/// Totals over the running nodes.
struct Sample {
    time: Timestamp,
    counters: Counters,
    /// Per machine.
    busy_times: Vec<u64>,
}

impl BusyOwnerRun {
    /// Prints the latencies and the load of the machines every 5 s, and then checks every answer.
    pub fn run(&self, seed: u64, options: Options) -> CheckResult<Statistics> {
        run_simulation(self.create_config(seed), options, |simulation| {
            let mut load = self.prepare_load(simulation)?;
            for rate in &self.rates {
                load.updates_per_second[0] = rate.get() as f64;
                let end = simulation.scheduler.now + self.seconds.get() * SECOND;
                while simulation.scheduler.now < end {
                    let first = Sample::read(simulation);
                    load.run_for(simulation, REPORT_INTERVAL.min(end - first.time))?;
                    print_report(simulation, &load, &first)?;
                }
            }
            load.wait_for_calls(simulation)?;
            simulation.finish_run()
        })
    }

    fn create_config(&self, seed: u64) -> Config {
        let mut node_counts = vec![NODES_PER_OTHER_LAB; LAB_COUNT];
        node_counts[0] = self.machines.get() * NODES_PER_MACHINE;
        let mut config = Config {
            node_counts,
            owner_count: LAB_COUNT,
            key_count: self.keys.get(),
            limits: Limits { split_updates_per_second: self.split_rate.get(), ..Limits::default() },
            site_count: Some(4),
            has_declared_sites: true,
            nodes_per_machine: NODES_PER_MACHINE,
            core_count: Some(1),
            network_latency: 40 * MILLISECOND,
            ..Config::new_fault_free(seed)
        };
        use_production_store(&mut config);
        config
    }

    fn prepare_load(&self, simulation: &mut Simulation) -> CheckResult<Load> {
        simulation.network.has_exact_timing = true;
        for index in simulation.config.node_counts[0]..simulation.nodes.len() {
            simulation.nodes[index].machine = simulation.add_machine();
        }
        let mut load = Load::new(simulation, 1);
        (1..self.clients.get()).for_each(|_| load.add_client(simulation, 0));
        preload_shards(simulation, self.groups)?;
        load.updates_per_second.fill(LIGHT_UPDATES_PER_SECOND);
        (load.key_mix, load.value_bytes) =
            (KeyMix::new_peak(self.keys.get(), APPEND_STREAM_COUNT), VALUE_BYTES);
        for machine in &mut simulation.machines {
            (machine.slowdown, machine.packet_us) = (self.slowdown.get(), self.packet_us);
            let percent = self.background_percent * simulation.rng.random_range(70..=130) / 100;
            machine.set_background_percent(simulation.scheduler.now, percent);
        }
        Ok(load)
    }
}

impl Sample {
    fn read(simulation: &Simulation) -> Self {
        let mut counters = Counters::default();
        for added in simulation.list_cores().map(|(_, core)| core.get_status().counters) {
            counters.started_terms += added.started_terms;
            counters.certified_seals += added.certified_seals;
        }
        let time = simulation.scheduler.now;
        let busy_times = simulation.machines.iter().map(|machine| machine.get_busy_time(time).unwrap_or(0));
        Self { time, counters, busy_times: busy_times.collect() }
    }
}

/// Writes each key of lab 0 once, and splits them into equal shards in `group_count` groups.
fn preload_shards(simulation: &mut Simulation, group_count: usize) -> CheckResult {
    let mut keys = Vec::from_iter((0..simulation.config.key_count).map(create_key));
    keys.sort();
    for index in 1..LAB_COUNT {
        let (client, owner) = (simulation.add_client(index), simulation.pool.labs[index].id);
        simulation.retry_calls(client, owner, &keys[..1], Simulation::create_put_action)?;
    }
    // A lab that seems to be the only owner would create a group on each of its nodes.
    simulation.run_for(15 * SECOND)?;
    let owner = simulation.pool.labs[0].id;
    for batch in keys.chunks(1000) {
        simulation.retry_calls(0, owner, batch, Simulation::create_put_action)?;
    }
    let boundaries = Vec::from_iter(keys.iter().step_by(KEYS_PER_SHARD).map(|key| key.as_bytes()));
    simulation.wait_until(SECOND, 600 * SECOND, |simulation| {
        let shards = simulation.merge_directories()?.list_shards(&owner, &KeyRange::full());
        for shard in &shards {
            let inner_keys =
                Vec::from_iter(boundaries.iter().filter(|key| shard.descriptor.range.contains(key)));
            if inner_keys.len() > 1 {
                let key = Some(inner_keys[inner_keys.len() / 2].to_vec());
                submit_to_writer(simulation, shard, Request::Split { shard: shard.id, key });
            }
        }
        Ok((shards.len() < boundaries.len()).then_some("the shards have not split"))
    })?;
    simulation.wait_until(3 * SECOND, 600 * SECOND, |simulation| {
        let mut groups = list_groups(simulation)?;
        groups.sort_by_key(|shards| Reverse(shards.len()));
        let missing_count = group_count.saturating_sub(groups.len());
        for shard in groups.iter().take(missing_count).map(|shards| &shards[0]) {
            submit_to_writer(simulation, shard, Request::DivideGroup { shard: shard.id });
        }
        Ok((missing_count > 0).then_some("the groups have not divided"))
    })?;
    simulation.wait_for_last_seal(3 * SECOND, 600 * SECOND)
}

fn submit_to_writer(simulation: &mut Simulation, shard: &Shard, request: Request) {
    let writer = simulation.membership.list_writers(&shard.descriptor)[0];
    simulation.submit_request(simulation.node_indexes[&writer], request);
}

/// Returns the shards of lab 0 by group.
fn list_groups(simulation: &Simulation) -> CheckResult<Vec<Vec<Arc<Shard>>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for shard in simulation.merge_directories()?.list_shards(&simulation.pool.labs[0].id, &KeyRange::full()) {
        groups.entry(shard.descriptor.slot.id).or_default().push(shard);
    }
    Ok(groups.into_values().collect())
}

/// Covers the calls that have ended since `first`.
fn print_report(simulation: &Simulation, load: &Load, first: &Sample) -> CheckResult {
    let (last, owner) = (Sample::read(simulation), simulation.pool.labs[0].id);
    let period: Range<Timestamp> = first.time..last.time;
    let groups = list_groups(simulation)?;
    println!(
        "{:.0} updates/s: {} shards in {} groups, {} terms, {} seals",
        load.updates_per_second[0],
        groups.iter().map(Vec::len).sum::<usize>(),
        groups.len(),
        last.counters.started_terms - first.counters.started_terms,
        last.counters.certified_seals - first.counters.certified_seals,
    );
    for (name, is_busy, is_put) in
        [("Puts", true, true), ("Reads", true, false), ("Others' puts", false, true)]
    {
        let latencies = load.list_latencies(simulation, |call, times| {
            period.contains(&times.end)
                && (call.owner == owner) == is_busy
                && call.get_write().is_some() == is_put
        });
        println!("  {name}: {latencies}");
    }
    for (name, is_owner) in [("The owner's", true), ("Other", false)] {
        let nodes = simulation.nodes.iter().filter(|node| (node.lab == 0) == is_owner);
        let compute_percent = |index: usize| {
            100 * (last.busy_times[index] - first.busy_times[index]) / (period.end - period.start)
        };
        let by_machine = BTreeMap::from_iter(nodes.map(|node| (node.machine, compute_percent(node.machine))));
        let mut percents = Vec::from_iter(by_machine.into_values());
        percents.sort_unstable_by(|first, second| second.cmp(first));
        percents.truncate(if is_owner { usize::MAX } else { 12 });
        println!("  {name} machines, CPU %: {percents:?}");
    }
    Ok(())
}
