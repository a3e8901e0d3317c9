//! Batch jobs, work receipts and tiers on running pools. The ignored tests are the full-size
//! measurements. Native tasks need `bwrap` and `/usr/bin/python3`.

mod commands;
mod deletion;
mod dishonest_labs;
mod environments;
mod failover;
mod forced_seal;
mod host_differences;
mod outages;
mod pipelines;
mod recount;
mod result_identity;
mod retry_storm;
mod scripts;
mod tiers;
mod unread_shards;
mod wasi_sandbox;

use std::ops::Deref;

use jesper_admin::{DevLayout, NodeConfig};
use jesper_client::RecordClient;
use jesper_types::{ClientConfig, JobId, PoolId, TaskId, WorkReceipt, WorkResult};
use serde_json::Value;

use crate::harness::{Output, TestPool};

/// A running pool with a runtime for library calls.
struct JobPool {
    runtime: tokio::runtime::Runtime,
    pool: TestPool,
    /// Each lab's admin, without persistent state.
    clients: Vec<RecordClient>,
    /// Each lab's first node.
    node_configs: Vec<NodeConfig>,
}

impl JobPool {
    /// Starts six one-node labs that run native commands, after `customize` has changed that layout.
    fn start(customize: impl FnOnce(&mut DevLayout)) -> Self {
        let mut layout = DevLayout::new(6, 1);
        layout.node_options.jobs.allow_native = true;
        customize(&mut layout);
        let pool = TestPool::start_with(&layout);

        let load_config =
            |lab_index| NodeConfig::load(&pool.list_lab_nodes(lab_index).next().unwrap().directory).unwrap();
        let clients =
            (0..layout.node_counts.len()).map(|lab_index| create_client(&pool, lab_index)).collect();
        let node_configs = (0..layout.node_counts.len()).map(load_config).collect();
        Self { runtime: tokio::runtime::Runtime::new().unwrap(), pool, clients, node_configs }
    }

    fn get_pool_id(&self) -> &PoolId {
        self.clients[0].verifier().pool()
    }

    fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        let path = self.get_path(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }

    /// Runs `command_line`, split at spaces, as lab 0.
    fn run_line(&self, command_line: &str) -> Output {
        self.run(0, &Vec::from_iter(command_line.split(' ')))
    }

    /// Submits a job with `arguments`, waits for it to complete, and returns its outputs.
    fn run_job(&self, arguments: &str) -> String {
        let id = self.run_line(&format!("job submit {arguments} --wait")).into_text();
        self.run_line(&format!("job results {}", id.trim())).into_text()
    }

    fn get_job_status(&self, job: &str) -> Value {
        self.run_line(&format!("job status {job} --json")).parse_json()
    }

    /// Returns every lab's accepted count, after checking that lab 0's tally and a recount agree.
    fn get_accepted_counts(&self) -> Vec<u64> {
        let rows = self.run_line("tier --json").parse_json_lines();
        assert_eq!(rows, self.run_line("tier --recount --json").parse_json_lines());
        rows.iter().map(|row| row["accepted_count"].as_u64().unwrap()).collect()
    }

    /// Signs a receipt with the node keys of two labs, without running a task.
    fn sign_receipt(&self, requester_index: usize, worker_index: usize, task_index: u32) -> WorkReceipt {
        let (requester, worker) = (&self.node_configs[requester_index], &self.node_configs[worker_index]);
        let task = TaskId { requester: requester.lab, job: JobId([7; 32]), index: task_index };
        let result =
            WorkResult { task, worker: worker.get_node_id(), output_digest: [0; 32], output_size: 0 };
        WorkReceipt::countersign(
            worker.secret_key.sign(self.get_pool_id(), result),
            false,
            &requester.secret_key,
            self.get_pool_id(),
        )
    }
}

impl Deref for JobPool {
    type Target = TestPool;

    fn deref(&self) -> &TestPool {
        &self.pool
    }
}

fn create_client(pool: &TestPool, lab_index: usize) -> RecordClient {
    let config = ClientConfig::load(&pool.get_client_config_path(lab_index)).unwrap();
    RecordClient::new(config.load_membership().unwrap(), config.lab, &config.secret_key)
}

/// Returns the size of a measurement from the environment variable `name`.
fn read_size(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}
