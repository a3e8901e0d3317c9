//! Scenarios in which an owner exceeds its quota, or a lying one tries to exhaust its replicas' memory and disks.

use std::sync::Arc;

use jesper_protocol::{
    DistributionMessage, PeerMessage, ShardMessage, ValueReference,
    message::{CertificateNotice, FetchRequest},
};
use jesper_types::*;

use super::{Roles, forged_terms::ScriptedOwner};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    config::Config,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    exceed_quota_with_tombstones after set_small_quota,
    exceed_quota_with_upload_markers after set_small_quota,
    hide_size_with_invalid_certificates after set_small_quota,
    fill_memory_without_splitting after set_small_quota,
    send_empty_commit,
    send_too_many_mutations,
    refer_to_more_than_one_frame,
    certify_only_oldest_commits,
    pad_uncertified_term_starts,
    start_terms_without_end after set_small_quota,
    send_barriers_past_reserve after set_small_quota,
    send_barriers_to_full_replica,
    pin_purged_values_with_slow_transfer after set_small_quota,
    remove_records_far_above_quota after set_small_quota,
];

const QUOTA_BYTES: u64 = 1 << 20;
const SPLIT_BYTE_COUNT: u64 = 2 << 20;
/// A commit of this many long keys adds about 0.1 MB to the owner's usage.
const KEYS_PER_COMMIT: usize = 32;
/// No replica may accept this many commits in any of the scenarios.
const MAX_COMMIT_COUNT: usize = 100;
const MAX_BARRIER_COUNT: usize = 1000;
const PADDING_BYTES: usize = 16 << 20;

/// Signs any commit that extends the replicas' log.
struct LyingWriter {
    owner: ScriptedOwner,
    roles: Roles,
    /// The receipts for `owner.last_head`.
    receipts: Vec<Receipt>,
    /// Whether each value precedes its commit as one piece.
    sends_pieces: bool,
}

pub fn set_small_quota(config: &mut Config) {
    config.tier_table.tiers[0].quota_bytes = QUOTA_BYTES;
    config.limits.split_byte_count = SPLIT_BYTE_COUNT;
}

pub fn exceed_quota_with_tombstones(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    write_new_keys(simulation, roles, "data", &Operation::Purge)
}

pub fn exceed_quota_with_upload_markers(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let marker = Operation::Put { value: Default::default(), metadata: vec![0; 1000] };
    write_new_keys(simulation, roles, UPLOADS_NAMESPACE, &marker)
}

/// Each valid certificate is followed by an invalid one for a later head, whose size no directory node accepts.
pub fn hide_size_with_invalid_certificates(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let put = Operation::Put { value: vec![0; 1000].into(), metadata: Vec::new() };
    require_refusal(simulation, roles, |simulation, writer| {
        let body = create_write(simulation, "data", &put, KEYS_PER_COMMIT);
        let is_accepted = writer.append_certified(simulation, body)?;
        let body = create_write(simulation, "data", &put, 1);
        writer.append_commit(simulation, body)?;
        writer.send_certificate(simulation, Vec::new());
        simulation.run_for(SECOND / 2).map(|()| is_accepted)
    })
}

/// The quota admits about 4,000 short tombstones, but one node has memory for 1,200 keys of this owner.
pub fn fill_memory_without_splitting(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut key_count = 0;
    require_refusal(simulation, roles, |simulation, writer| {
        simulation.run_for(SECOND / 2)?;
        let body = create_short_tombstones(simulation, key_count, 64);
        key_count += 64;
        writer.append_certified(simulation, body)
    })?;
    ensure!((1000..2000).contains(&key_count), Robustness, "a replica refused key {key_count}");
    Ok(())
}

/// No key's charge would cover it.
pub fn send_empty_commit(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    require_invalid_key_count(simulation, roles, 0)
}

/// Its headers could be 200 times as large as the commit.
pub fn send_too_many_mutations(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    require_invalid_key_count(simulation, roles, 2000)
}

/// No replica could send the restored commit to another one.
pub fn refer_to_more_than_one_frame(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let put = Operation::Put { value: vec![0; MAX_VALUE_BYTES].into(), metadata: Vec::new() };
    let mut writer = LyingWriter { sends_pieces: true, ..LyingWriter::new(simulation, roles) };
    for (key_count, is_valid) in [(1, true), (jesper_net::MAX_FRAME_BYTES / MAX_VALUE_BYTES + 1, false)] {
        let body = create_write(simulation, "data", &put, key_count);
        let is_accepted = writer.send_commit(simulation, body, 1)?;
        ensure!(is_accepted == is_valid, Isolation, "{key_count} values: is_accepted is {is_accepted}");
    }
    Ok(())
}

fn require_invalid_key_count(simulation: &mut Simulation, roles: Roles, key_count: usize) -> CheckResult {
    let mut writer = LyingWriter::new(simulation, roles);
    for (key_count, is_valid) in [(1, true), (key_count, false)] {
        let body = create_write(simulation, "data", &Operation::Delete, key_count);
        let is_accepted = writer.append_commit(simulation, body)?;
        ensure!(is_accepted == is_valid, Robustness, "{key_count} mutations: is_accepted is {is_accepted}");
    }
    Ok(())
}

/// A certificate for the oldest commit of the tail must not reset the count of the tail's bytes.
pub fn certify_only_oldest_commits(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let put = Operation::Put { value: vec![0; MAX_VALUE_BYTES].into(), metadata: Vec::new() };
    let mut writer = LyingWriter::new(simulation, roles);
    let mut notices = Vec::new();
    for _ in 0..12 {
        let body = create_write(simulation, "data", &Operation::Delete, 1);
        writer.append_commit(simulation, body)?;
        let (counter, receipts) = (writer.owner.last_head.counter, Arc::new(writer.receipts.clone()));
        notices.push(CertificateNotice { counter, receipts });
    }
    for notice in notices {
        writer.owner.send_message(simulation, roles.replicas[0], ShardMessage::Certificate(notice));
        let body = create_write(simulation, "data", &put, PADDING_BYTES / MAX_VALUE_BYTES);
        if !writer.send_commit(simulation, body, 1)? {
            return Ok(());
        }
    }
    ensure!(false, Robustness, "a replica holds 192 MiB without a certificate");
    Ok(())
}

pub fn pad_uncertified_term_starts(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut writer = LyingWriter::new(simulation, roles);
    let body = writer.create_term_start(simulation, PADDING_BYTES)?;
    ensure!(
        !writer.send_commit(simulation, body, 1)?,
        Isolation,
        "a replica accepted a term start of 16 MiB"
    );
    writer.adopt_replica_head(simulation);
    for _ in 0..14 * 16 {
        let body = writer.create_term_start(simulation, PADDING_BYTES / 16)?;
        if !writer.send_commit(simulation, body, 1)? {
            return Ok(());
        }
    }
    ensure!(false, Robustness, "a replica holds 224 MiB of term starts without a certificate");
    Ok(())
}

/// A replica keeps the last head of every term in memory. It must slow new terms down, but not block failover.
pub fn start_terms_without_end(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let start_term = |simulation: &mut Simulation, writer: &mut LyingWriter| {
        let body = writer.create_term_start(simulation, 0)?;
        writer.append_certified(simulation, body)
    };
    require_refusal(simulation, roles, |simulation, writer| {
        for _ in 0..10 {
            if !start_term(simulation, writer)? {
                simulation.run_for(15 * SECOND)?;
                writer.adopt_replica_head(simulation);
                ensure!(start_term(simulation, writer)?, Convergence, "the owner can start no further term");
                return Ok(false);
            }
        }
        Ok(true)
    })
}

/// No quota counts read barriers. An owner past its limit of 1,200 keys gets them only until it has used its reserve.
pub fn send_barriers_past_reserve(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut writer = LyingWriter::new(simulation, roles);
    for first_index in [0, 700] {
        let body = create_short_tombstones(simulation, first_index, 700);
        ensure!(writer.append_certified(simulation, body)?, Convergence, "a replica refused 700 keys");
        simulation.run_for(2 * SECOND)?;
    }
    // About 130 uncertified barriers occupy the reserve, and the tail has room for 1,024.
    let count = writer.append_barriers(simulation, 1)?;
    ensure!((50..500).contains(&count), Isolation, "a replica accepted {count} barriers");
    Ok(())
}

/// The writer ignores the replica's report. The replica must refuse barriers while it can still store a purge.
pub fn send_barriers_to_full_replica(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut writer = LyingWriter::new(simulation, roles);
    let disk = &simulation.nodes[roles.replicas[0]].disk;
    disk.set_capacity(disk.get_used_bytes() + 150_000);
    let put = Operation::Put { value: vec![0; 4000].into(), metadata: Vec::new() };
    while simulation.get_core(roles.replicas[0]).expect("the replica runs").ledger().has_space(10_000) {
        let body = create_write(simulation, "data", &put, 1);
        ensure!(
            writer.append_certified(simulation, body)?,
            Convergence,
            "a replica with space refused a put"
        );
    }
    let count = writer.append_barriers(simulation, REPLICA_COUNT)?;
    let ledger = simulation.get_core(roles.replicas[0]).expect("the replica runs").ledger();
    ensure!(ledger.can_become_durable(1000), Isolation, "{count} barriers took the space for removals");
    ensure!((1..MAX_BARRIER_COUNT).contains(&count), Robustness, "a replica accepted {count} barriers");
    Ok(())
}

/// A transfer keeps purged values on the source's disk, where no quota counts them.
pub fn pin_purged_values_with_slow_transfer(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let put = Operation::Put { value: vec![0; 400_000].into(), metadata: Vec::new() };
    let mut writer = LyingWriter::new(simulation, roles);
    let body = create_write(simulation, "data", &Operation::Delete, 100);
    let template = body.mutations()[0].clone();
    writer.append_certified(simulation, body)?;
    simulation.run_for(11 * SECOND)?;
    let request = FetchRequest::default();
    writer.owner.send_message(simulation, roles.replicas[0], ShardMessage::Fetch(request));
    let mut max_disk_bytes = 0;
    for round in 0..80 {
        // Nodes measure loads at whole seconds, and one uncertified commit alone would exceed this small limit.
        simulation.run_for(SECOND - (simulation.scheduler.now + SECOND / 2) % SECOND)?;
        let message = ShardMessage::FetchMore { id: 0, page_index: round / 8 };
        writer.owner.send_message(simulation, roles.replicas[0], message);
        let mutations = [put.clone(), Operation::Purge].map(|operation| Mutation {
            key: create_key(1),
            operation,
            ..template.clone()
        });
        let is_accepted = writer.append_certified(simulation, CommitBody::Write(mutations.into()))?;
        ensure!(is_accepted, Convergence, "a slow transfer blocks the owner's writes");
        simulation.run_for(SECOND * 3 / 4)?;
        let ledger = simulation.get_core(roles.replicas[0]).expect("the replica runs").ledger();
        max_disk_bytes = max_disk_bytes.max(ledger.disk_bytes());
    }
    // The owner's limit is 20 MB, and it has written 32 MB.
    ensure!(
        (5_000_000..25_000_000).contains(&max_disk_bytes),
        Robustness,
        "a replica used {max_disk_bytes} bytes"
    );
    Ok(())
}

/// An honest lab far above its quota, as after the loss of a tier, can free everything and then write again.
pub fn remove_records_far_above_quota(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let create_put = |length| Operation::Put { value: vec![0; length].into(), metadata: vec![0; 100] };
    let (key, marker) = (create_key(1), Key::new(UPLOADS_NAMESPACE, "to/data/1").expect("the key is short"));
    set_tier(simulation, 1)?;
    require_outcome(simulation, &marker, create_put(0), true)?;
    for _ in 0..4 {
        require_outcome(simulation, &key, create_put(1_500_000), true)?;
    }
    set_tier(simulation, 0)?;
    simulation.restart_immediately(roles.writers[0])?;
    simulation.run_for(10 * SECOND)?;
    let versions = vec![VersionRange { first: 1, last: 1 }];
    for (key, operation, is_saved) in [
        (&create_key(2), create_put(0), false),
        (&create_key(2), Operation::Purge, false),
        (&marker, create_put(0), true),
        (&marker, create_put(0), false),
        (&marker, Operation::Purge, true),
        (&marker, Operation::Purge, false),
        (&key, Operation::Expire { versions, byte_count: 1_500_000 }, true),
        (&key, Operation::Delete, true),
        (&key, Operation::Delete, false),
        (&key, Operation::Purge, true),
    ] {
        require_outcome(simulation, key, operation, is_saved)?;
    }
    simulation.run_for(10 * SECOND)?;
    require_outcome(simulation, &key, create_put(1), true)
}

/// Sets the tier of lab 0 on every running node, and waits until they know its usage.
pub(super) fn set_tier(simulation: &mut Simulation, tier: usize) -> CheckResult {
    let owner = simulation.pool.labs[0].id;
    let processes = simulation.nodes.iter_mut().filter_map(|node| node.process.as_mut());
    processes.for_each(|process| process.core.set_tiers([(owner, tier)].into()));
    simulation.run_for(10 * SECOND)
}

impl LyingWriter {
    fn new(simulation: &mut Simulation, roles: Roles) -> Self {
        let owner = ScriptedOwner::replace_writers(simulation, roles);
        Self { owner, roles, receipts: Vec::new(), sends_pieces: false }
    }

    fn append_certified(&mut self, simulation: &mut Simulation, body: CommitBody) -> CheckResult<bool> {
        let is_accepted = self.append_commit(simulation, body)?;
        self.send_certificate(simulation, self.receipts.clone());
        Ok(is_accepted)
    }

    /// Sends barriers to the first `replica_count` replicas, with their certificates if there are enough receipts.
    /// Returns how many the first replica stored before its first refusal, at most [`MAX_BARRIER_COUNT`].
    fn append_barriers(&mut self, simulation: &mut Simulation, replica_count: usize) -> CheckResult<usize> {
        let mut count = 0;
        while count < MAX_BARRIER_COUNT
            && self.send_commit(simulation, CommitBody::ReadBarrier([0; 32]), replica_count)?
        {
            if self.receipts.len() >= QUORUM_SIZE {
                self.send_certificate(simulation, self.receipts.clone());
            }
            count += 1;
        }
        Ok(count)
    }

    fn append_commit(&mut self, simulation: &mut Simulation, body: CommitBody) -> CheckResult<bool> {
        self.send_commit(simulation, body, REPLICA_COUNT)
    }

    /// Sends `body` to the first `replica_count` replicas, and isolates those from the others.
    /// Returns whether the first replica stored it.
    fn send_commit(
        &mut self,
        simulation: &mut Simulation,
        body: CommitBody,
        replica_count: usize,
    ) -> CheckResult<bool> {
        let endpoints = self.roles.replicas.map(crate::network::Endpoint::Node);
        simulation.block_links(&endpoints[..replica_count], &endpoints[replica_count..]);
        let last = &self.owner.last_head;
        let term = body.get_term_opening().map_or(last.counter.term, |(_, cited)| cited[0].promise.term);
        let process = simulation.nodes[self.roles.replicas[0]].process.as_mut().expect("the replica runs");
        let ledger = process.core.ledger_mut();
        let staged =
            ledger.stage_commit(&last.shard, term, last.signer, last.timestamp, &body).expect("a valid body");
        let head = staged.head.clone();
        ledger.discard_staged(staged);
        let head = simulation.nodes[self.roles.writers[0]].key.sign(simulation.verifier.pool(), head);
        let commit = Arc::new(Commit { head: head.clone(), body });
        for &to in &self.roles.replicas[..replica_count] {
            if self.sends_pieces {
                self.send_commit_in_pieces(simulation, to, Commit::clone(&commit))?;
            } else {
                let message = ShardMessage::Append {
                    commit: commit.clone(),
                    certificate: None,
                    sync_delays: Default::default(),
                };
                self.owner.send_message(simulation, to, message);
            }
        }
        simulation.run_for(10 * MILLISECOND)?;
        let receipts = self.owner.inbox.take().into_iter().filter_map(|(_, message)| match message {
            ShardMessage::Receipt { counter, receipt, .. } if counter == head.counter => Some(receipt),
            _ => None,
        });
        self.receipts = receipts.collect();
        self.receipts.sort_by_key(|receipt| receipt.member_index);
        self.adopt_replica_head(simulation);
        Ok(self.owner.last_head == head)
    }

    fn send_commit_in_pieces(
        &self,
        simulation: &mut Simulation,
        to: usize,
        mut commit: Commit,
    ) -> CheckResult {
        let (from, shard, mut references) = (self.roles.writers[0], commit.head.shard, Vec::new());
        let origin = simulation.nodes[from].id;
        let mut send = |message| {
            simulation.send_peer_message(from, to, PeerMessage::Distribution(message));
            simulation.run_for(10 * MILLISECOND)
        };
        let CommitBody::Write(mutations) = &mut commit.body else { unreachable!("only writes have values") };
        for (mutation, mutation_index) in mutations.iter_mut().zip(0..) {
            let Operation::Put { value, .. } = &mut mutation.operation else { continue };
            let (id, bytes) = (u64::from(mutation_index), std::mem::take(value));
            let (hash, byte_count) = (hash_value(&bytes), bytes.len() as u32);
            send(DistributionMessage::Announce { shard, id, hash, byte_count, oldest_id: 0 })?;
            send(DistributionMessage::Piece { origin, id, bytes, relay_mask: 0 })?;
            references.push(ValueReference { mutation_index, first_id: id, byte_count });
        }
        send(DistributionMessage::Append { shard, commit: commit.into(), certificate: None, references })
    }

    fn adopt_replica_head(&mut self, simulation: &Simulation) {
        let target =
            simulation.list_targets().into_iter().find(|target| target.node == self.roles.replicas[0]);
        self.owner.last_head = target.expect("the replica has a head").last_head;
    }

    fn send_certificate(&self, simulation: &mut Simulation, receipts: Vec<Receipt>) {
        let notice =
            CertificateNotice { counter: self.owner.last_head.counter, receipts: Arc::new(receipts) };
        for to in self.roles.replicas {
            self.owner.send_message(simulation, to, ShardMessage::Certificate(notice.clone()));
        }
    }

    fn create_term_start(
        &mut self,
        simulation: &mut Simulation,
        padding_bytes: usize,
    ) -> CheckResult<CommitBody> {
        self.owner.term.number += 1;
        let promises = self.owner.collect_promises(simulation, &self.roles.replicas)?;
        let last = &self.owner.last_head;
        let ledger = simulation.get_core(self.roles.replicas[0]).expect("the replica runs").ledger();
        let path = ledger.prove_head(&last.shard, last.counter.sequence, last.counter.sequence + 1);
        Ok(CommitBody::TermStart(TermStart {
            promises: promises
                .into_iter()
                .map(|promise| CitedPromise { promise, path: path.clone() })
                .collect(),
            adopted: Some(Box::new(Ancestor { head: last.clone(), path })),
            cited_evidence: vec![[0; 32]; padding_bytes / size_of::<Hash>()],
            follows_seal: false,
        }))
    }
}

fn write_new_keys(
    simulation: &mut Simulation,
    roles: Roles,
    namespace: &str,
    operation: &Operation,
) -> CheckResult {
    require_refusal(simulation, roles, |simulation, writer| {
        simulation.run_for(SECOND / 2)?;
        let body = create_write(simulation, namespace, operation, KEYS_PER_COMMIT);
        writer.append_certified(simulation, body)
    })
}

/// Repeats `send_commits` until it returns false, which must happen after the first call and before the limit.
fn require_refusal(
    simulation: &mut Simulation,
    roles: Roles,
    mut send_commits: impl FnMut(&mut Simulation, &mut LyingWriter) -> CheckResult<bool>,
) -> CheckResult {
    let mut writer = LyingWriter::new(simulation, roles);
    let mut count = 0;
    while count < MAX_COMMIT_COUNT && send_commits(simulation, &mut writer)? {
        count += 1;
    }
    ensure!(
        (1..MAX_COMMIT_COUNT).contains(&count),
        Robustness,
        "a replica accepted {count} rounds of commits"
    );
    Ok(())
}

/// Returns a commit that applies `operation` to `key_count` new keys of the greatest length.
fn create_write(
    simulation: &mut Simulation,
    namespace: &str,
    operation: &Operation,
    key_count: usize,
) -> CommitBody {
    let author = simulation.pool.labs[0].user_key.public_key();
    let create_mutation = |_| {
        let request_id = simulation.create_put(create_key(0)).request_id;
        let name = format!("{:<MAX_KEY_BYTES$}", request_id.nonce);
        let key = Key::new(namespace, name).expect("the key has the greatest length");
        Mutation { key, operation: operation.clone(), author, request_id }
    };
    CommitBody::Write((0..key_count).map(create_mutation).collect())
}

/// Returns a commit that deletes the `key_count` short keys after `first_index`.
fn create_short_tombstones(simulation: &mut Simulation, first_index: usize, key_count: usize) -> CommitBody {
    let mut mutations = create_write(simulation, "data", &Operation::Delete, key_count).mutations().to_vec();
    for (index, mutation) in (first_index + 1..).zip(&mut mutations) {
        mutation.key = create_key(index);
    }
    CommitBody::Write(mutations)
}

/// Requires that the write is saved, or else refused because of the quota.
fn require_outcome(
    simulation: &mut Simulation,
    key: &Key,
    operation: Operation,
    is_saved: bool,
) -> CheckResult {
    let action = Action::Write(Write { operation, ..simulation.create_put(key.clone()) });
    let error = simulation.run_call(0, simulation.pool.labs[0].id, action)?.get_error();
    let is_expected = match error {
        None => is_saved,
        Some(error) => !is_saved && error.to_string().contains("quota exceeded"),
    };
    ensure!(is_expected, Robustness, "a write of {key:?} returned {error:?}; is_saved must be {is_saved}");
    Ok(())
}
