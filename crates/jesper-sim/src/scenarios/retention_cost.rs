//! What a retention pass costs the puts of its shard, and how fast it is, with near and with distant replicas.

use std::{cell::Cell, rc::Rc};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, ObjectResult};
use jesper_types::{Operation, wire::Request};

use super::{Roles, capacity::require_latency};
use crate::{
    checkers::{CheckResult, ensure},
    config::{Config, use_production_store},
    load::Load,
    network::Payload,
    objects::{NAMESPACE, create_object_key, get_time},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    expire_beside_puts_in_one_site after create_one_site,
    expire_beside_puts_in_four_sites after create_four_sites,
    extend_period_during_pass after create_one_site,
];

const KEY_COUNT: u64 = 4096;
const UPDATES_PER_SECOND: u64 = 500;
const RETENTION: u64 = SECOND;

fn create_one_site(config: &mut Config) {
    use_production_store(config);
    (config.core_count, config.key_count, config.network_latency) = (Some(1), 256, 100);
}

fn create_four_sites(config: &mut Config) {
    create_one_site(config);
    (config.site_count, config.has_declared_sites, config.network_latency) =
        (Some(4), true, 40 * MILLISECOND);
}

fn expire_beside_puts_in_one_site(simulation: &mut Simulation, _: Roles) -> CheckResult {
    expire_beside_puts(simulation, 10 * MILLISECOND, 1500)
}

fn expire_beside_puts_in_four_sites(simulation: &mut Simulation, _: Roles) -> CheckResult {
    expire_beside_puts(simulation, 20 * MILLISECOND, 350)
}

/// Once the extension is saved, the pass may still finish only the removals that it has started.
fn extend_period_during_pass(simulation: &mut Simulation, _: Roles) -> CheckResult {
    const MAX_EXPIRIES_IN_FLIGHT: u64 = 128;
    create_old_versions(simulation)?;
    let expiry_count = Rc::new(Cell::new(0));
    let counted = expiry_count.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        let is_expiry = matches!(&packet.payload, Payload::Request(_, Request::Write(write))
            if matches!(write.operation, Operation::Expire { .. }));
        counted.update(|count| count + u64::from(is_expiry));
        false
    }));
    let task = simulation.spawn_task(run_pass)?;
    simulation.wait_until(MILLISECOND, 10 * SECOND, |_| {
        Ok((expiry_count.get() == 0).then_some("the pass expires nothing"))
    })?;
    simulation.retry_task(async |client| client.set_retention(NAMESPACE, None).await)?;
    let max_count = expiry_count.get() + MAX_EXPIRIES_IN_FLIGHT;
    let result = simulation.join_task(task)?;
    ensure!(
        matches!(result, Ok((count, _)) if count <= max_count && max_count < KEY_COUNT),
        Retention,
        "expected at most {max_count} versions; got the count and duration {result:?}"
    );
    Ok(())
}

/// Gives each key one old version, which has the highest cost per version.
fn create_old_versions(simulation: &mut Simulation) -> CheckResult {
    simulation.start_retention(RETENTION)?;
    simulation.retry_task(async |client| {
        let put_twice = async |index| {
            client.put(&create_object_key(index), "old").await?;
            client.put(&create_object_key(index), "new").await.map(drop)
        };
        stream::iter(0..KEY_COUNT).map(put_twice).buffer_unordered(256).try_collect::<()>().await
    })?;
    simulation.wait_for_last_seal(10 * SECOND, 600 * SECOND)
}

/// Returns the number of expired versions, and the pass's duration.
async fn run_pass(client: Client) -> ObjectResult<(u64, u64)> {
    let (namespace, started_at) = (&client.list_retention_namespaces().await?[0], get_time(&client));
    let report = client.apply_retention(namespace).await?;
    Ok((report.version_count, get_time(&client) - started_at))
}

fn expire_beside_puts(
    simulation: &mut Simulation,
    max_p99_increase: u64,
    min_keys_per_second: u64,
) -> CheckResult {
    simulation.network.has_exact_timing = true;
    let mut load = Load::new(simulation, UPDATES_PER_SECOND);
    create_old_versions(simulation)?;
    load.run_for(simulation, SECOND)?;
    load.take_report(simulation)?;
    load.run_for(simulation, 2 * SECOND)?;
    let usual = load.take_report(simulation)?;

    let task = simulation.spawn_task(run_pass)?;
    while !task.is_finished() {
        load.run_for(simulation, 10 * MILLISECOND)?;
    }
    let report = load.take_report(simulation)?;
    let result = simulation.join_task(task)?;
    ensure!(
        matches!(result, Ok((KEY_COUNT, duration)) if KEY_COUNT * SECOND / duration >= min_keys_per_second),
        Convergence,
        "expected {KEY_COUNT} versions at {min_keys_per_second} a second; got the count and duration {result:?}"
    );
    simulation.trace_event(|| {
        format!("the pass returned {result:?}; puts before: {}; during: {}", usual.puts, report.puts)
    });
    let max_latency = usual.puts.get_percentile(99) + max_p99_increase;
    require_latency("the puts during the pass", &report.puts, 99, max_latency)?;
    simulation.finish_run()
}
