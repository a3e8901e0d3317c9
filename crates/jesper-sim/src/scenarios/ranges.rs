//! Scenarios with range reads beside writes.

use jesper_client::ReadOptions;
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::KeyRange;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Read},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![read_page_beside_pending_write];

/// A page of two records waits for an uncertified write to one of its keys or to the next key, but not to a later one.
pub fn read_page_beside_pending_write(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    let owner = simulation.pool.labs[0].id;
    let mut keys = Vec::from_iter((0..simulation.config.key_count).map(create_key));
    keys.sort();
    simulation.retry_calls(0, owner, &keys, Simulation::create_put_action)?;
    for (key_index, key) in keys.into_iter().enumerate() {
        simulation.run_for(2 * SECOND)?;
        simulation.drop_messages_to(&writers, |message| {
            matches!(message, PeerMessage::Shard(_, ShardMessage::Receipt { .. }))
        });
        let put = simulation.create_put_action(key);
        let put_index = simulation.start_call(0, owner, put)?;
        simulation.run_for(20 * MILLISECOND)?;
        let started_at = simulation.scheduler.now;
        let read = Read::Range { range: KeyRange::full(), limit: 2 };
        simulation.run_call(1, owner, Action::Read(read, ReadOptions::default()))?;
        let duration = simulation.scheduler.now - started_at;
        ensure!(
            (duration > 100 * MILLISECOND) == (key_index <= 2),
            Robustness,
            "with a pending write to key {key_index}, the page took {duration} µs of simulated time"
        );
        simulation.heal_network();
        simulation.wait_for_call(put_index)?;
    }
    simulation.finish_run()
}
