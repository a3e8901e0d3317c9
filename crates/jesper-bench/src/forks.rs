//! An equivocating owner, and the measurement of when nodes hold the evidence against it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use jesper_client::{Consistency, Environment, ReadOptions, RecordClient};
use jesper_tree::log::MerkleLog;
use jesper_types::wire::{Refusal, Request, Response};
use jesper_types::{
    Commit, CommitBody, Descriptor, Evidence, Hash, Head, HeadKind, Key, LabId, Mutation, NodeId, Operation,
    RecordCounter, RecordHeader, SecretKey, Shard, Term, Timestamp,
};
use parking_lot::Mutex;

use crate::check::MAX_EVIDENCE_DELAY_US;
use crate::pool::Pool;
use crate::scheduler::get_time_us;
use crate::trace::{Action, EvidenceTimes, HistoryLine, Put, TraceLine};
use crate::value::ValueReader;

/// A writer that runs as `jesper-bench lie forked-heads` forks the commit that puts a key of this name.
pub const WRITER_FORK_KEY: &str = "forked-by-writer";
/// A fork of a key of this name is delivered while a split of its shard is in progress.
const SPLIT_FORK_KEY: &str = "forked-in-split";
/// About the duration of a split on one machine.
const MAX_SPLIT_LEAD_US: u64 = 3000;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that does not answer within this time counts as not running.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The real writer does not reach a sequence this far ahead during a run.
const FRESH_SEQUENCE_OFFSET: u64 = 1 << 32;
const MAX_FORKED_VALUE_BYTES: u64 = 1 << 20;

pub struct ForkInjector {
    pool: Arc<Pool>,
    forks: Mutex<Vec<InjectedFork>>,
    verified_evidence: Mutex<BTreeMap<Hash, Evidence>>,
}

struct InjectedFork {
    line: TraceLine,
    shard: Arc<Shard>,
    term: Term,
    deadline_us: Timestamp,
    /// Labs that have been running ever since the fork and have not shown its evidence yet.
    waiting_labs: BTreeSet<LabId>,
    /// When each other lab first held the evidence, by its own clock.
    evidence_times: Vec<Timestamp>,
}

/// Returns a commit at the counter of `template` that puts `value` over `current`, signed with `signer`.
/// Its `tree_root` is the template's, so a replica can compare it with its log but can never apply it.
fn forge_commit(
    client: &RecordClient,
    signer: &SecretKey,
    template: &Head,
    (key, current): (&Key, Option<&RecordHeader>),
    value: bytes::Bytes,
) -> Result<Commit> {
    let (operation, request_id) =
        (Operation::Put { value, metadata: Vec::new() }, client.create_request_id());
    let mutation = Mutation { key: key.clone(), operation, author: signer.public_key(), request_id };
    let timestamp = template.timestamp.max(request_id.created_at);
    let counter = RecordCounter { commit: template.counter, index: 0 };
    let header =
        mutation.derive_header(current.map(|header| (header, header.compute_hash())), counter, timestamp)?;
    let batch_root = MerkleLog::from_iter([header.compute_hash()]).get_root();
    let head = Head { kind: HeadKind::Write, timestamp, batch_root, ..template.clone() };
    Ok(Commit { head: signer.sign(client.verifier().pool(), head), body: CommitBody::Write(vec![mutation]) })
}

impl ForkInjector {
    pub fn new(pool: Arc<Pool>) -> Self {
        Self { pool, forks: Mutex::default(), verified_evidence: Mutex::default() }
    }

    /// Signs two values with one counter and delivers them to two running replicas. No log holds that counter, so
    /// only an exchange of heads reveals the fork. An odd seed instead uses the counter of the key's current version.
    pub async fn inject_fork(&self, client: &RecordClient, line: &TraceLine, put: &Put) -> Result<()> {
        let key = Key::new(&put.namespace, &put.key)?;
        let options = ReadOptions {
            consistency: Consistency::AllowStale,
            headers_only: true,
            ..ReadOptions::default()
        };
        let page = client.get(client.lab(), &key, options).await?;
        let current = page.get_latest().map(|record| &record.header);
        let descriptor = &page.shard.descriptor;
        let mut template = Head { shard: page.shard.id, ..page.head.head.payload.clone() };
        let first_sequence = descriptor.origin.map_or(0, |origin| origin.counter.sequence + 1);
        let old_counter = current
            .map(|header| header.counter.commit)
            .filter(|counter| put.seed % 2 == 1 && counter.term == template.counter.term);
        template.counter.sequence = match old_counter {
            Some(counter) => counter.sequence.max(first_sequence),
            None => template.counter.sequence + FRESH_SEQUENCE_OFFSET,
        };

        let term = template.counter.term;
        let delivery = self.deliver_fork(client, descriptor, template, (&key, current), put);
        match put.key.as_str() {
            // The evidence can stop the shard before this put or the split completes.
            WRITER_FORK_KEY => drop(client.put(key.clone(), "forked").await),
            SPLIT_FORK_KEY => {
                let split = tokio::time::timeout(
                    DELIVERY_TIMEOUT,
                    client.split_shard(&page.shard, Some(key.as_bytes())),
                );
                let lead_time =
                    tokio::time::sleep(Duration::from_micros(rand::random_range(0..MAX_SPLIT_LEAD_US)));
                let fork = async {
                    lead_time.await;
                    delivery.await
                };
                tokio::join!(split, fork).1?;
            }
            _ => delivery.await?,
        }
        self.forks.lock().push(InjectedFork {
            line: line.clone(),
            shard: page.shard.clone(),
            term,
            deadline_us: get_time_us() + MAX_EVIDENCE_DELAY_US,
            waiting_labs: client.get_membership().list_labs().map(|lab| lab.id).collect(),
            evidence_times: Vec::new(),
        });
        Ok(())
    }

    /// Resumes the shard that holds `key`. A fork stops all successors of the forked shard, not only that one.
    pub async fn resume_shard(&self, client: &RecordClient, key: &Key) -> Result<()> {
        let is_match = |fork: &&InjectedFork| {
            fork.shard.descriptor.owner == client.lab()
                && fork.shard.descriptor.range.contains(key.as_bytes())
        };
        let forked_shard = self.forks.lock().iter().rfind(is_match).map(|fork| fork.shard.clone());
        let current_shard = client.locate(client.lab(), key.as_bytes()).await?.shard;
        let range = &forked_shard.as_ref().unwrap_or(&current_shard).descriptor.range;
        if *range == current_shard.descriptor.range {
            return Ok(client.resume_shard(&current_shard).await?);
        }
        for shard in client.list_shards(client.lab(), range).await? {
            client.resume_shard(&shard).await?;
        }
        Ok(())
    }

    /// Runs `load` while polling the labs for evidence, waits for outstanding evidence, and adds the times to the
    /// history. Polling only asks; it never gives a node any evidence.
    pub async fn measure_evidence(&self, load: impl Future<Output = Vec<HistoryLine>>) -> Vec<HistoryLine> {
        let poll_forever = async {
            loop {
                tokio::time::sleep(POLL_INTERVAL).await;
                self.poll_labs().await;
            }
        };
        let mut history = tokio::select! { history = load => history, history = poll_forever => history };
        while self.poll_labs().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let forks = self.forks.lock();
        for entry in history.iter_mut().filter(|entry| matches!(entry.trace.action, Action::Equivocate(_))) {
            entry.outcome.evidence = forks.iter().find(|fork| fork.line == entry.trace).map(|fork| {
                let times = fork.evidence_times.iter().map(|&time| time.max(entry.started_us));
                let all_labs_us = times.clone().max().filter(|_| fork.waiting_labs.is_empty());
                Box::new(EvidenceTimes { first_node_us: times.min(), all_labs_us })
            });
        }
        history
    }

    async fn deliver_fork(
        &self,
        client: &RecordClient,
        descriptor: &Descriptor,
        mut template: Head,
        record: (&Key, Option<&RecordHeader>),
        put: &Put,
    ) -> Result<()> {
        let signer = self.pool.load_node_key(&template.signer.node)?;
        template.signer.node.key = signer.public_key();
        let membership = client.get_membership();
        let mut replicas = descriptor.replicas.iter();
        for seed in [put.seed, !put.seed] {
            let value = ValueReader::new(put.size.max(8), seed).read_bytes(MAX_FORKED_VALUE_BYTES);
            let commit = Arc::new(forge_commit(client, &signer, &template, record, value)?);
            loop {
                let replica = replicas.next().context("fewer than two replicas are running")?;
                let reply = client.environment().send_request(
                    &membership,
                    replica.node,
                    Request::Deliver(commit.clone()),
                );
                if let Ok(Ok(response)) = tokio::time::timeout(DELIVERY_TIMEOUT, reply).await
                    && !matches!(
                        response,
                        Response::Refused(Refusal::Overloaded { .. } | Refusal::UnknownShard)
                    )
                {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns whether some evidence is still outstanding.
    async fn poll_labs(&self) -> bool {
        let poll_lab = async |lab| {
            let nodes = self.pool.get_observer().get_membership().list_directory_nodes(&lab);
            let answers = join_all(nodes.into_iter().map(|node| self.fetch_evidence_times(node))).await;
            let is_running = answers.iter().any(Result::is_ok);
            let evidence = self.verified_evidence.lock();
            for fork in self.forks.lock().iter_mut() {
                let is_match = |id| {
                    evidence
                        .get(id)
                        .and_then(Evidence::as_fork)
                        .is_some_and(|proved| proved.stops_shard(&fork.shard.descriptor, fork.term))
                };
                let time = answers
                    .iter()
                    .flatten()
                    .flatten()
                    .filter(|(id, _)| is_match(id))
                    .map(|&(_, time)| time)
                    .min();
                // Until some lab has shown the evidence, a failed poll may be the fault of this observer.
                let is_down = !is_running && !fork.evidence_times.is_empty();
                if (time.is_some() || is_down) && fork.waiting_labs.remove(&lab) {
                    fork.evidence_times.extend(time);
                }
            }
        };
        join_all(self.list_waiting_labs().into_iter().map(poll_lab)).await;
        !self.list_waiting_labs().is_empty()
    }

    fn list_waiting_labs(&self) -> BTreeSet<LabId> {
        let (forks, now) = (self.forks.lock(), get_time_us());
        forks
            .iter()
            .filter(|fork| now < fork.deadline_us)
            .flat_map(|fork| fork.waiting_labs.clone())
            .collect()
    }

    /// Returns the node's evidence ids with their times, after verifying any evidence that is new here.
    async fn fetch_evidence_times(&self, node: NodeId) -> Result<Vec<(Hash, Timestamp)>> {
        let client = self.pool.get_observer();
        let times = client.get_node_status(node).await?.evidence;
        if times.iter().any(|(id, _)| !self.verified_evidence.lock().contains_key(id))
            && let Response::Evidence(list) = client.call_node(node, Request::ListEvidence).await?
        {
            let valid = list
                .into_iter()
                .filter(|evidence| evidence.verify(&client.get_membership(), client.verifier()).is_ok());
            self.verified_evidence.lock().extend(valid.map(|evidence| (evidence.compute_id(), evidence)));
        }
        Ok(times)
    }
}
