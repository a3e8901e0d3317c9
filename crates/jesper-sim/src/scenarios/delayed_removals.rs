//! A removal is planned, and its process is suspended until the owner has accepted a possible loss.

use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
};

use futures::{FutureExt, TryFutureExt};
use jesper_client::{Client, Environment, ObjectResult};
use jesper_types::{
    Key, Operation, ShardId,
    wire::{Request, WriteRequest},
};
use tokio::task::JoinHandle;

use super::{
    Roles,
    chunk_losses::{OLD_VALUE, destroy_holders, remove_timeout, separate_key_from_markers, set_many_labs},
    purged_values::set_short_lease_period,
};
use crate::{
    checkers::{CheckResult, ensure},
    network::Payload,
    objects::{NAMESPACE, create_object_key, get_time},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    deliver_expiry_after_key_loss after set_short_lease_period,
    purge_chunks_after_undone_purge after set_many_labs,
    purge_chunks_after_unrelated_loss after set_many_labs,
];

struct SuspendedTask {
    is_suspended: Arc<AtomicBool>,
    handle: JoinHandle<ObjectResult<()>>,
}

/// The loss removes both versions of a key. Their numbers are used again, and a snapshot pins the new version 1.
/// All that takes less than the time for which writers accept the request id of the expiry.
pub fn deliver_expiry_after_key_loss(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let key = create_object_key(0);
    simulation.start_retention(0)?;
    simulation.run_for(SECOND)?;
    let (shard, replicas) = simulation.locate_replicas(key.as_bytes())?;
    simulation.hide_shard(shard, [replicas[0], replicas[1]]);
    simulation.put_object(&key, b"o1")?;
    simulation.put_object(&key, b"o2")?;
    let is_expiry = |request: &Request| {
        matches!(request, Request::Write(WriteRequest { operation: Operation::Expire { .. }, .. }))
    };
    let pass = simulation.spawn_suspended_task(is_expiry, async |client| {
        client.apply_retention(&client.get_namespace(client.lab(), NAMESPACE).await?).await.map(drop)
    })?;
    destroy_holders(simulation, roles, &replicas[2..])?;
    simulation.accept_all_losses()?;
    let version = simulation.put_object(&key, b"n1")?;
    ensure!(version == 1, Convergence, "the first version after the loss is {version}");
    simulation.retry_task(async |client| client.create_snapshot("paper", Some(NAMESPACE)).await)?;
    simulation.put_object(&key, b"n2")?;
    // The pass has seen a lost head, so it can wait until its timeout.
    pass.is_suspended.store(false, Relaxed);
    simulation.run_for(30 * SECOND)?;
    pass.handle.abort();
    let read = simulation.spawn_task(async move |client| {
        client.open_snapshot(client.lab(), "paper").await?.get(&key).await?.read_all().await
    })?;
    let result = simulation.join_task(read)?;
    let is_intact = result.as_ref().is_ok_and(|value| value[..] == *b"n1");
    ensure!(is_intact, Retention, "expected the snapshot's value; got {result:?}");
    Ok(())
}

/// The loss undoes the purge of the key, so its value is current again and keeps its chunk.
pub fn purge_chunks_after_undone_purge(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let key = suspend_purge_during_loss(simulation, roles, true)?;
    simulation.require_value(&key, OLD_VALUE)
}

/// The purge of the key survives the loss, so it must still remove the chunk.
pub fn purge_chunks_after_unrelated_loss(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    suspend_purge_during_loss(simulation, roles, false)?;
    let byte_count = simulation.retry_task(async |client| client.finish_purges().await)?;
    ensure!(byte_count == 0, Convergence, "the purge has left {byte_count} bytes of chunks");
    Ok(())
}

/// Returns the key, whose shard has a possible loss while the purge lists the chunks.
fn suspend_purge_during_loss(simulation: &mut Simulation, roles: Roles, is_undone: bool) -> CheckResult<Key> {
    let key = separate_key_from_markers(simulation)?;
    let (shard, mut replicas) = simulation.locate_replicas(key.as_bytes())?;
    let (chunk_shard, chunk_replicas) = simulation.locate_replicas(b"_c")?;
    replicas.sort_by_key(|index| !chunk_replicas.contains(index));
    simulation.put_object(&key, OLD_VALUE)?;
    simulation.run_for(SECOND)?;
    if is_undone {
        simulation.hide_shard(shard, [replicas[0], replicas[1]]);
    }
    let is_listing =
        move |request: &Request| matches!(request, Request::Read(read) if read.shard == chunk_shard);
    let purged_key = key.clone();
    let purge = simulation
        .spawn_suspended_task(is_listing, async move |client| client.purge(&purged_key).map_ok(drop).await)?;
    destroy_holders(simulation, roles, &replicas[2..])?;
    let loss_count = simulation.accept_all_losses()?;
    ensure!(loss_count > 0, Convergence, "no possible loss is reported");
    let result = simulation.resume_task(purge)?;
    ensure!(result.is_ok(), Convergence, "the purge has failed: {result:?}");
    // A lagging replica still serves a purged chunk.
    simulation.run_for(10 * SECOND).map(|()| key)
}

impl Simulation {
    /// Returns the version.
    fn put_object(&mut self, key: &Key, value: &'static [u8]) -> CheckResult<u64> {
        self.retry_task(|client| {
            let key = key.clone();
            async move { Ok(client.put(&key, value).await?.header.version) }
        })
    }

    /// Runs the task until it sends a selected request. If that is a write, it reaches no shard.
    fn spawn_suspended_task<F>(
        &mut self,
        is_selected: impl Fn(&Request) -> bool + 'static,
        create_task: impl FnOnce(Client) -> F,
    ) -> CheckResult<SuspendedTask>
    where
        F: Future<Output = ObjectResult<()>> + Send + 'static,
    {
        let is_suspended = Arc::new(AtomicBool::new(false));
        let (network_flag, task_flag) = (is_suspended.clone(), is_suspended.clone());
        self.network.rewrite = Some(Box::new(move |packet| {
            if let Payload::Request(_, request) = &mut packet.payload
                && is_selected(request)
            {
                network_flag.store(true, Relaxed);
                if let Request::Write(write) = request {
                    write.shard = ShardId::default();
                }
            }
        }));
        let handle = self.spawn_task(|client| {
            let client = remove_timeout(client);
            let mut task = create_task(client.clone()).boxed();
            async move {
                let poll_until_suspended = poll_fn(|context| match task_flag.load(Relaxed) {
                    false => task.poll_unpin(context).map(Some),
                    true => Poll::Ready(None),
                });
                assert!(
                    poll_until_suspended.await.is_none(),
                    "the task has ended before the selected request"
                );
                while task_flag.load(Relaxed) {
                    client.records().environment().sleep_until(get_time(&client) + 100 * MILLISECOND).await;
                }
                task.await
            }
        })?;
        self.wait_until(MILLISECOND, 60 * SECOND, |_| {
            Ok((!is_suspended.load(Relaxed)).then_some("the task has not sent the selected request"))
        })?;
        self.run_for(SECOND)?;
        self.network.rewrite = None;
        Ok(SuspendedTask { is_suspended, handle })
    }

    fn resume_task(&mut self, task: SuspendedTask) -> CheckResult<ObjectResult<()>> {
        task.is_suspended.store(false, Relaxed);
        self.join_task(task.handle)
    }
}
