//! The random calls that clients make while faults are injected.

use jesper_client::{ChangeCursor, Consistency, ReadOptions};
use jesper_types::{
    Key, KeyRange, LabId, Operation, RequestId, VersionRange,
    wire::Condition,
    work::{JobId, TaskId, WorkReceipt, WorkResult},
};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    checkers::CheckResult,
    client::{Action, Call, Read, Write},
    config::{Threat, choose_value},
    simulation::Simulation,
};

const NAMESPACE: &str = "data";
/// Bulk commits, then bulk requests, then requests that a client can cancel in its send queue.
const LARGE_VALUE_SIZES: [usize; 3] = [70_000, 140_000, 270_000];
const TASK_COUNT: u32 = 2;
const MAX_CALLS_PER_CLIENT: usize = 4;

pub fn create_key(index: usize) -> Key {
    Key::new(NAMESPACE, format!("k{index:03}")).expect("the key is short")
}

impl Simulation {
    pub fn start_random_call(&mut self) -> CheckResult {
        let client = self.rng.random_range(0..self.clients.len());
        if self.clients[client].pending_calls.len() >= MAX_CALLS_PER_CLIENT {
            return Ok(());
        }
        if self.rng.random_bool(self.config.client_reset_probability) {
            self.reset_client(client);
        }
        let lab = self.clients[client].principal.lab();
        let owners = &self.pool.labs[..self.config.owner_count];
        let (owner, action) = if owners.iter().any(|owner| owner.id == lab) && self.rng.random_bool(0.75) {
            (lab, Action::Write(self.generate_write(lab)))
        } else {
            let owner = owners.choose(&mut self.rng).expect("owner_count is positive").id;
            (owner, self.generate_read(owner))
        };
        self.start_call(client, owner, action).map(drop)
    }

    /// Returns an unconditional put of a unique value.
    pub fn create_put(&mut self, key: Key) -> Write {
        let request_id = RequestId { created_at: self.scheduler.now, nonce: self.rng.random() };
        let value = format!("value-{:016x}", request_id.nonce).into();
        let operation = Operation::Put { value, metadata: Vec::new() };
        Write { key, operation, condition: Condition::Always, request_id, is_retry: false }
    }

    /// As [`Self::create_put`], with a value of `byte_count` bytes, or at least those that make it unique.
    pub fn create_sized_put(&mut self, key: Key, byte_count: usize) -> Write {
        let mut write = self.create_put(key);
        if let Operation::Put { value, .. } = &mut write.operation {
            let mut bytes = value.to_vec();
            bytes.resize(byte_count.max(bytes.len()), b'.');
            *value = bytes.into();
        }
        write
    }

    fn generate_key(&mut self) -> Key {
        create_key(self.rng.random_range(0..self.config.key_count))
    }

    fn generate_write(&mut self, owner: LabId) -> Write {
        let key = self.generate_key();
        let probability = self.config.large_value_probability;
        let is_large = probability > 0.0 && self.rng.random_bool(probability);
        let byte_count = if is_large { choose_value(&mut self.rng, LARGE_VALUE_SIZES) } else { 0 };
        let put = self.create_sized_put(key, byte_count);
        match self.rng.random_range(0..20) {
            0 | 1 => Write { operation: Operation::Delete, ..put },
            2 => Write { operation: Operation::Purge, ..put },
            3 => {
                let versions = vec![VersionRange { first: 1, last: self.rng.random_range(1..4) }];
                Write { operation: Operation::Expire { versions, byte_count: 0 }, ..put }
            }
            4 => Write { condition: Condition::Live, ..put },
            5 => Write { condition: Condition::NotLive, ..put },
            6..=8 => {
                let mut saved = self.list_recent_calls(owner).filter_map(Call::get_saved_write);
                let version =
                    saved.find(|saved| saved.header.key == put.key).map_or(0, |saved| saved.header.version);
                Write { condition: Condition::Version(version), ..put }
            }
            9 | 10 => {
                let age = self.rng.random_range(0..8);
                let earlier = self.list_recent_calls(owner).filter_map(Call::get_write).nth(age);
                earlier.map_or(put, |write| Write { is_retry: true, ..write.clone() })
            }
            11 => self.generate_work_receipt(owner),
            _ => put,
        }
    }

    /// Returns a put of a work receipt for one of a few tasks. Half have a forged worker signature.
    fn generate_work_receipt(&mut self, requester: LabId) -> Write {
        let task = TaskId { requester, job: JobId([7; 32]), index: self.rng.random_range(0..TASK_COUNT) };
        let put = self.create_put(task.get_receipt_key());
        let pool_id = self.pool.membership.pool_id();
        let worker = self.nodes.choose(&mut self.rng).expect("the pool has nodes").id;
        let acceptor_key = self.pool.get_node_key(&self.pool.membership.list_lab_nodes(&requester)[0]);
        let worker_key = if self.rng.random() { self.pool.get_node_key(&worker) } else { acceptor_key };
        let result = worker_key
            .sign(&pool_id, WorkResult { task, worker, output_digest: self.rng.random(), output_size: 1 });
        let receipt = WorkReceipt::countersign(result, false, acceptor_key, &pool_id);
        Write { operation: receipt.create_put(&self.pool.membership), ..put }
    }

    fn generate_read(&mut self, owner: LabId) -> Action {
        let consistency = match self.rng.random_range(0..5) {
            0 => Consistency::AllowStale,
            // It differs from `Fresh` only on a forked shard.
            1 if self.config.threat == Threat::LyingOwner => Consistency::Saved,
            _ => Consistency::Fresh,
        };
        let options = ReadOptions {
            consistency,
            headers_only: self.rng.random_bool(0.2),
            include_deleted: self.rng.random(),
        };
        let key = self.generate_key();
        let range = if self.rng.random() {
            KeyRange::full()
        } else {
            KeyRange { start: key.as_bytes().to_vec(), end: None }
        };
        let read = match self.rng.random_range(0..8) {
            0 => Read::History(key),
            1 => Read::Range { range, limit: 2 },
            2 | 3 => Read::Range { range, limit: 100 },
            4 => {
                let mut cursor = ChangeCursor::default();
                let mut pages = self.list_recent_calls(owner).filter_map(Call::get_page);
                let Some(page) =
                    pages.find(|page| page.query.changed_since.is_none() && page.query.limit > 1)
                else {
                    return Action::Read(Read::Changes { range, cursor }, options);
                };
                cursor.advance(page);
                Read::Changes { range: page.covered.clone(), cursor }
            }
            _ => Read::Get(key),
        };
        Action::Read(read, options)
    }

    /// Lists the calls on the records of `owner`, newest first.
    fn list_recent_calls(&self, owner: LabId) -> impl Iterator<Item = &Call> {
        self.history.iter().rev().filter(move |call| call.owner == owner)
    }
}
