//! Runs jobs, and tallies with maintenance, on two runtimes of their own, whose threads have a lower priority than the core's.
//! They reach the pool like any client, with the node's key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use jesper_admin::{NodeConfig, RootKeyFile};
use jesper_client::{
    Client, DATA_KEY_SERVICE_NAME, NetEnvironment, RecordClient, compare_data_key, run_maintenance_service,
};
use jesper_event_loop::Input;
use jesper_jobs::{JobService, SERVICE_NAME, ServiceContext};
use jesper_net::{Endpoint, Responder};
use jesper_protocol::Core;
use jesper_types::wire::{Refusal, Request, Response};
use jesper_types::{DataKeys, LabId, Membership, Principal};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

use crate::inbox::Inbox;

/// The subdirectory of the data directory that the job service owns.
pub const JOBS_DIRECTORY: &str = "jobs";
/// An open call takes one permit of its lab, and one more per [`BYTES_PER_PERMIT`] of payload.
const CALL_PERMITS_PER_LAB: usize = 8192;
const BYTES_PER_PERMIT: usize = 4096;
const OVERLOAD_RETRY_MS: u32 = 100;
/// The time that a stopping node waits for tasks on blocking threads.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);
/// Added to the node's nice value. On a contended core, such threads get a half and a tenth of the core thread's time.
const JOBS_NICE_INCREMENT: i32 = 3;
const SCANS_NICE_INCREMENT: i32 = 10;

#[derive(Clone)]
pub struct Services {
    pub runtime: Handle,
    pub client: RecordClient,
    jobs: JobService,
    data_keys: Arc<DataKeys>,
    root_key_file: Arc<RootKeyFile>,
    call_permits: Arc<Mutex<BTreeMap<LabId, Arc<Semaphore>>>>,
}

/// Dropping it stops the services.
pub struct ServicesRuntime {
    handle: Handle,
    /// The thread returns when the sender is dropped.
    thread: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl Services {
    pub fn start(
        config: &NodeConfig,
        node_directory: PathBuf,
        opened_directory: &Path,
        core: &Core,
        inbox: Arc<Inbox>,
        endpoint: Endpoint,
    ) -> io::Result<(Self, [ServicesRuntime; 2])> {
        let runtime = ServicesRuntime::start(JOBS_NICE_INCREMENT)?;
        let scan_runtime = ServicesRuntime::start(SCANS_NICE_INCREMENT)?;
        let handle = runtime.handle.clone();
        let _context = handle.enter();
        let membership = Membership::clone(core.membership());
        let environment = NetEnvironment::from_endpoint(endpoint, config.secret_key.public_key());
        let records =
            RecordClient::from_environment(environment, membership, config.lab, core.verifier().clone())
                .with_spill_directory(opened_directory);
        let client =
            Client::new(records.clone(), config.data_keys.clone()).with_secret_key(&config.secret_key);
        let jobs = JobService::new(ServiceContext {
            client: client.clone(),
            key: config.secret_key.clone(),
            state_directory: opened_directory.join(JOBS_DIRECTORY),
            disk_limit_bytes: config.disk_limit_bytes,
            settings: config.jobs.clone(),
            protected_paths: vec![node_directory, config.data_directory.clone()],
            has_new_disk: core.member().incarnation > 0
                || !core.membership().is_first_node(&core.member().node),
            on_tiers: Box::new(move |tiers, is_own_tier_unknown| {
                inbox.push_input(Input::Tiers { tiers, is_own_tier_unknown })
            }),
            scan_runtime: scan_runtime.handle.clone(),
        })?;
        handle.spawn(jobs.clone().run());
        scan_runtime.handle.spawn(run_maintenance_service(client, config.get_node_id()));
        let services = Self {
            runtime: handle.clone(),
            client: records,
            jobs,
            data_keys: Arc::new(config.data_keys.clone()),
            root_key_file: Arc::new(RootKeyFile::new(config)),
            call_permits: Arc::default(),
        };
        // The data directory can hold changes that `pool.updates` lacks.
        services.set_membership(core.membership().clone());
        Ok((services, [runtime, scan_runtime]))
    }

    /// Answers a request that arrived on the service lane.
    pub fn handle_call(&self, principal: Principal, request: Request, responder: Responder) {
        let payload = match request {
            Request::Service { name, payload } if name == SERVICE_NAME => payload,
            Request::Service { name, payload }
                if name == DATA_KEY_SERVICE_NAME && principal.lab() == self.client.lab() =>
            {
                return responder
                    .send_response(&Response::Service(compare_data_key(&self.data_keys, &payload)));
            }
            _ => {
                let message = format!("the service lane accepts only calls of the service {SERVICE_NAME:?}");
                return responder.send_response(&Response::Refused(Refusal::Invalid(message)));
            }
        };
        let create_permits = || Semaphore::new(CALL_PERMITS_PER_LAB).into();
        let permits = self.call_permits.lock().entry(principal.lab()).or_insert_with(create_permits).clone();
        let Ok(permit) = permits.try_acquire_many_owned(1 + (payload.len() / BYTES_PER_PERMIT) as u32) else {
            return responder.send_response(&Response::Refused(Refusal::Overloaded {
                retry_after_ms: OVERLOAD_RETRY_MS,
            }));
        };
        let jobs = self.jobs.clone();
        self.runtime.spawn(async move {
            let result = jobs.handle_call(principal, payload).await;
            responder.send_response(&result.map_or_else(Response::Refused, Response::Service));
            drop(permit);
        });
    }

    pub fn handle_possible_loss(&self) {
        let jobs = self.jobs.clone();
        self.runtime.spawn(async move { jobs.handle_possible_loss() });
    }

    pub fn set_membership(&self, membership: Arc<Membership>) {
        let (file, saved_membership) = (self.root_key_file.clone(), membership.clone());
        self.runtime.spawn_blocking(move || {
            if let Err(error) = file.save_changes(&saved_membership) {
                tracing::warn!(%error, "cannot save the membership changes in pool.updates");
            }
        });
        let client = self.client.clone();
        self.runtime.spawn(async move {
            client.apply_membership_updates(
                &membership.list_missing_updates(&client.get_membership().compute_digest()),
            );
        });
    }
}

impl ServicesRuntime {
    fn start(nice_increment: i32) -> io::Result<Self> {
        // This scheduler runs tasks in FIFO order, so the requests of a batch leave in one system call.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_name("services-pool")
            .enable_all()
            .build()?;
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new().name("services".into()).spawn(move || {
            // On Linux the value belongs to this thread. The blocking threads and child processes inherit it.
            // SAFETY: `nice` accesses no memory. Lowering a priority needs no privilege.
            unsafe { libc::nice(nice_increment) };
            let _ = runtime.block_on(stop_receiver);
            runtime.shutdown_timeout(STOP_TIMEOUT);
        })?;
        Ok(Self { handle, thread: Some((stop_sender, thread)) })
    }
}

impl Drop for ServicesRuntime {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}
