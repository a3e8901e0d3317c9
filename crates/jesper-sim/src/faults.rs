//! Random faults, and the healing that ends them.
//!
//! Crashes, pauses and network faults are unlimited. Faults that destroy synced data stay within the
//! trust model: together with the lying lab they affect at most [`MAX_FAULTY_LABS`] labs, except with mass loss.

use std::{collections::BTreeSet, sync::Arc};

use jesper_net::QueueLimits;
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_store::MemoryDisk;
use jesper_types::{NodeEntry, NodeList, NodeState, SecretKey, wire::Request};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    checkers::CheckResult,
    client::Call,
    config::{Threat, choose_value},
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

/// A saved value is on three replicas, so one copy survives this many faulty labs.
const MAX_FAULTY_LABS: usize = 2;
const MAX_ADDED_NODES: usize = 3;
/// On a slow link, the traffic of a run fills these queues.
const SMALL_QUEUE_LIMITS: QueueLimits =
    QueueLimits { link_bytes: 2 << 10, endpoint_bytes: 8 << 10, reserved_link_bytes: 512 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray, strum::IntoStaticStr)]
#[strum(prefix = "fault: ")]
pub enum Fault {
    Crash,
    PowerLoss,
    PowerLossAfterSend,
    PoolPowerLoss,
    Shutdown,
    Pause,
    ClockJump,
    Partition,
    OneWayPartition,
    IsolatedNode,
    LossyNetwork,
    DroppedMessageType,
    StalledDisk,
    FailingDisk,
    FullDisk,
    BitFlip,
    EmptyDisk,
    RetiredNode,
    DrainedNode,
    AddedNode,
    Split,
    GroupChange,
    ForgedCommit,
    Reboot,
    StalledMachine,
    SlowMachine,
    SlowLink,
}

#[derive(Default)]
pub struct FaultState {
    /// The labs that have lost synced data.
    damaged_labs: BTreeSet<usize>,
    added_node_count: usize,
}

impl Simulation {
    pub fn inject_random_fault(&mut self) -> CheckResult {
        if self.rng.random_bool(0.3) {
            self.heal_network();
        }
        if !self.config.faults.is_empty() {
            self.vary_node_load();
        }
        if self.config.replays_statements {
            self.deliver_old_commit();
        }
        match self.config.threat {
            Threat::OldDisks(lab) if self.rng.random_bool(0.4) => {
                let index = self.choose_node(|node_lab| node_lab == lab);
                self.restore_or_create_backup(index);
            }
            Threat::LyingLab(_) if self.rng.random_bool(0.2) => {
                self.nodes
                    .iter_mut()
                    .filter_map(|node| node.liar.as_mut())
                    .for_each(|liar| liar.discards_commits ^= true);
            }
            Threat::LyingLab(_) if self.config.has_colluding_owner && self.rng.random_bool(0.2) => {
                self.choose_target().map_or(Ok(()), |target| self.inject_forged_opening(&target))?
            }
            Threat::LyingOwner => self.inject_owner_fault()?,
            _ if self.config.has_mass_loss && self.rng.random_bool(0.1) => self.destroy_latest_holders()?,
            _ => {}
        }
        let Some(&fault) = self.config.faults.choose(&mut self.rng) else { return Ok(()) };
        let lab_limit = if self.rng.random_bool(0.3) { self.config.owner_count } else { usize::MAX };
        let index = self.choose_node(|lab| lab < lab_limit);
        if !self.reserve_fault(fault, index) {
            return Ok(());
        }
        let duration = choose_value(&mut self.rng, [20, 300, 1500, 5000]) * MILLISECOND;
        self.inject_fault(fault, index, duration)
    }

    /// Applies `fault` to node `index` or to the network. `duration` bounds a node's downtime.
    pub fn inject_fault(&mut self, fault: Fault, index: usize, duration: u64) -> CheckResult {
        self.trace_event(|| format!("fault {fault:?} on Node({index})"));
        self.statistics.increment(fault.into());
        let (now, node, rng) = (self.scheduler.now, &mut self.nodes[index], &mut self.rng);
        match fault {
            Fault::Crash | Fault::PowerLoss => self.restart_node(index, fault == Fault::PowerLoss, duration),
            Fault::PowerLossAfterSend => node.sends_until_power_loss = Some(rng.random_range(0..12)),
            Fault::PoolPowerLoss => {
                (0..self.nodes.len()).for_each(|index| self.restart_node(index, true, duration.min(SECOND)))
            }
            Fault::Shutdown => self.shut_down_node(index, duration),
            Fault::Pause => node.paused_until = now + duration,
            Fault::Reboot => self.reboot_machine(index, duration),
            Fault::StalledMachine => self.stall_machine(index, duration),
            Fault::SlowMachine => self.machines[node.machine].slowdown = choose_value(rng, [1, 10, 100]),
            Fault::SlowLink => {
                let machine = &mut self.machines[node.machine];
                let line = if rng.random_bool(0.75) { &mut machine.uplink } else { &mut machine.downlink };
                line.bytes_per_second = Some(choose_value(rng, [25_000, 250_000]));
                machine.queue_limits = choose_value(rng, [QueueLimits::DEFAULT, SMALL_QUEUE_LIMITS]);
            }
            Fault::ClockJump => {
                node.clock_offset = choose_value(rng, [-3600, -20, -1, 0, 1, 20, 3600]) * SECOND as i64;
                self.wake_node(index, now);
            }
            Fault::Partition | Fault::OneWayPartition | Fault::IsolatedNode => {
                self.partition_network(fault, index)
            }
            Fault::LossyNetwork => self.network.fault_probability = choose_value(rng, [0.02, 0.2]),
            Fault::DroppedMessageType => self.drop_message_type(),
            Fault::StalledDisk => node.disk_stalled_until = now + duration,
            Fault::FailingDisk => {
                node.has_failing_disk = true;
                node.disk.fail_after(rng.random_range(0..20));
            }
            Fault::FullDisk => {
                node.disk.set_capacity(node.disk.get_used_bytes() + choose_value(rng, [0, 20_000, 1 << 40]))
            }
            Fault::BitFlip => {
                (node.has_flipped_bits, node.has_lost_data) = (true, true);
                node.disk.flip_random_bit();
            }
            Fault::EmptyDisk => {
                let disk = MemoryDisk::new(rng.random());
                self.replace_disk(index, disk, duration);
            }
            Fault::RetiredNode => self.replace_node(index, NodeState::Retired)?,
            Fault::DrainedNode => self.replace_node(index, NodeState::Draining)?,
            Fault::AddedNode => self.grow_lab(self.nodes[index].lab)?,
            Fault::GroupChange => self.change_random_group()?,
            Fault::Split => self.request_random_split(),
            Fault::ForgedCommit => self.inject_forged_commit()?,
        }
        Ok(())
    }

    /// Ends every fault except lying.
    pub fn heal_faults(&mut self) -> CheckResult {
        self.heal_network();
        self.machines.iter_mut().for_each(|machine| machine.heal_faults(&self.config));
        for index in 0..self.nodes.len() {
            let node = &self.nodes[index];
            let is_stopping =
                node.process.as_ref().is_some_and(|process| process.max_restart_delay.is_some());
            if node.has_failing_disk || is_stopping {
                self.crash_node(index, node.has_failing_disk);
            }
            let node = &mut self.nodes[index];
            node.sends_until_power_loss = None;
            (node.clock_offset, node.paused_until, node.disk_stalled_until) = (0, 0, 0);
            node.disk.set_capacity(u64::MAX);
            self.start_node(index)?;
            self.wake_node(index, self.scheduler.now);
        }
        let index = self.choose_node(|_| true);
        self.publish_membership(index);
        Ok(())
    }

    /// Destroys or drains node `index`, and adds a node to its lab.
    pub fn replace_node(&mut self, index: usize, state: NodeState) -> CheckResult {
        if state == NodeState::Retired {
            self.crash_node(index, true);
            (self.nodes[index].is_destroyed, self.nodes[index].has_lost_data) = (true, true);
        }
        let (lab, key) = (self.nodes[index].lab, self.nodes[index].id.key);
        self.update_node_list(lab, |list| {
            list.nodes.iter_mut().filter(|entry| entry.key == key).for_each(|entry| entry.state = state)
        });
        self.grow_lab(lab)
    }

    /// Restarts node `index` from its backup if it has one, and otherwise creates one.
    pub fn restore_or_create_backup(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Some(backup) = node.backup.take() else { return node.backup = Some(node.disk.copy_disk()) };
        self.trace_event(|| format!("fault OldDisk on Node({index})"));
        self.statistics.increment("fault: OldDisk");
        self.nodes[index].has_old_disk = true;
        self.replace_disk(index, backup, SECOND / 2);
    }

    /// Returns a random node that is not destroyed, from the labs that `is_eligible` accepts.
    pub fn choose_node(&mut self, is_eligible: impl Fn(usize) -> bool) -> usize {
        let indexes = (0..self.nodes.len())
            .filter(|&index| !self.nodes[index].is_destroyed && is_eligible(self.nodes[index].lab));
        *Vec::from_iter(indexes).choose(&mut self.rng).expect("a destroyed node is replaced in its lab")
    }

    /// Returns whether `fault` on node `index` stays within the limits, and if so counts it against them.
    fn reserve_fault(&mut self, fault: Fault, index: usize) -> bool {
        if matches!(fault, Fault::RetiredNode | Fault::DrainedNode | Fault::AddedNode)
            && self.faults.added_node_count >= MAX_ADDED_NODES
        {
            return false;
        }
        if !matches!(fault, Fault::BitFlip | Fault::EmptyDisk | Fault::RetiredNode) {
            return true;
        }
        let (labs, lab) = (&mut self.faults.damaged_labs, self.nodes[index].lab);
        if let Threat::LyingLab(lying_lab) | Threat::OldDisks(lying_lab) = self.config.threat {
            labs.insert(lying_lab);
        }
        if labs.len() < MAX_FAULTY_LABS || self.config.has_mass_loss {
            labs.insert(lab);
        }
        // The only owner holds no values, so it can be a third permanently removed member, which leads to forced seals.
        labs.contains(&lab) || (lab, self.config.owner_count) == (0, 1)
    }

    /// Destroys the members whose receipts certify the last saved write, or the base of its newest known shard.
    fn destroy_latest_holders(&mut self) -> CheckResult {
        let Some(saved) = self.history.iter().rev().find_map(Call::get_saved_write) else { return Ok(()) };
        let (directory, key) = (self.merge_directories()?, saved.header.key.as_bytes());
        let creation =
            directory.find_shard(&saved.shard.descriptor.owner, key).and_then(|shard| shard.creation.clone());
        let creation = creation.filter(|_| self.rng.random());
        let certified = creation
            .as_ref()
            .map_or(saved.get_certified_head(), |creation| &creation.certificate.certified)
            .clone();
        let Some(shard) = directory.get_shard(&certified.head.shard) else { return Ok(()) };
        for receipt in &certified.receipts {
            let member =
                receipt.find_member(&shard.descriptor, &certified.head).expect("the receipt was verified");
            let index = self.node_indexes[&member.node];
            let fault = choose_value(&mut self.rng, [Fault::EmptyDisk, Fault::EmptyDisk, Fault::RetiredNode]);
            let is_spared =
                self.nodes[index].is_destroyed || member == certified.head.signer && self.rng.random();
            if !is_spared && self.reserve_fault(fault, index) {
                self.inject_fault(fault, index, SECOND)?;
            }
        }
        Ok(())
    }

    /// Makes a node of lab 0 busy or idle. A busy one delegates its writers.
    fn vary_node_load(&mut self) {
        let index = self.choose_node(|lab| lab == 0);
        let Some(process) = &mut self.nodes[index].process else { return };
        process.core.set_cpu_percent(choose_value(&mut self.rng, [0, 0, 100]));
    }

    fn restart_node(&mut self, index: usize, is_power_loss: bool, max_delay: u64) {
        self.crash_node(index, is_power_loss);
        self.schedule_restart(index, max_delay);
    }

    fn replace_disk(&mut self, index: usize, disk: MemoryDisk, max_delay: u64) {
        self.restart_node(index, true, max_delay);
        (self.nodes[index].disk, self.nodes[index].has_lost_data) = (disk, true);
    }

    fn partition_network(&mut self, fault: Fault, index: usize) {
        let share = if fault == Fault::IsolatedNode { 0.0 } else { choose_value(&mut self.rng, [0.15, 0.5]) };
        let (inside, outside): (Vec<_>, Vec<_>) = self
            .list_endpoints()
            .into_iter()
            .partition(|&endpoint| endpoint == Endpoint::Node(index) || self.rng.random_bool(share));
        // A liar that reaches both sides can join the quorums of both.
        let is_honest = |endpoint: &Endpoint| !matches!(endpoint, Endpoint::Node(index) if self.config.threat == Threat::LyingLab(self.nodes[*index].lab));
        let mut sides = [inside, outside].map(|side| Vec::from_iter(side.into_iter().filter(is_honest)));
        sides.rotate_left(self.rng.random_range(0..2));
        self.network.buffers_blocked_packets = self.rng.random();
        self.block_links(&sides[0], &sides[1]);
        if fault != Fault::OneWayPartition {
            self.block_links(&sides[1], &sides[0]);
        }
    }

    /// Drops one step of the protocol on its way to about half of the nodes.
    fn drop_message_type(&mut self) {
        let (step, destinations) = (self.rng.random_range(0..6), self.rng.random::<u64>());
        self.network.filter = Some(Box::new(move |packet| {
            let (Endpoint::Node(destination), Payload::Peer(message)) = (packet.destination, &packet.payload)
            else {
                return false;
            };
            let message_step = match message {
                PeerMessage::Shard(_, ShardMessage::Append { .. }) => 0,
                PeerMessage::Shard(_, ShardMessage::Receipt { .. } | ShardMessage::Report(_)) => 1,
                PeerMessage::Shard(_, ShardMessage::Certificate(_)) => 2,
                PeerMessage::Shard(_, ShardMessage::Prepare { .. } | ShardMessage::Promise(_)) => 3,
                PeerMessage::Shard(_, ShardMessage::Fetched { .. }) => 4,
                PeerMessage::Lineage(_) | PeerMessage::Gossip(_) => 5,
                _ => return false,
            };
            message_step == step && destinations.rotate_right(destination as u32) & 1 == 1
        }));
    }

    fn request_random_split(&mut self) {
        let key = create_key(self.rng.random_range(0..self.config.key_count)).as_bytes().to_vec();
        let owner_count = self.config.owner_count;
        let index = self.choose_node(|lab| lab < owner_count);
        if let Some(shard) =
            self.get_core(index).and_then(|core| core.directory().find_shard(&self.nodes[index].id.lab, &key))
        {
            self.submit_request(index, Request::Split { shard: shard.id, key: Some(key) });
        }
    }

    pub fn grow_lab(&mut self, lab: usize) -> CheckResult {
        let (key, key_index) = (SecretKey::from_seed(self.rng.random()), self.pool.labs[lab].node_keys.len());
        self.update_node_list(lab, |list| {
            let name = format!("n{key_index:02}");
            let address = format!("{name}.{}.invalid:7400", list.name);
            list.nodes.push(NodeEntry {
                name,
                key: key.public_key(),
                address,
                weight: list.nodes[0].weight,
                state: NodeState::Active,
            });
        });
        self.pool.labs[lab].node_keys.push(key);
        self.faults.added_node_count += 1;
        self.add_node(lab, key_index)?;
        let index = self.choose_node(|_| true);
        self.publish_membership(index);
        Ok(())
    }

    fn update_node_list(&mut self, lab: usize, edit: impl FnOnce(&mut NodeList)) {
        let update = self.pool.labs[lab].update_list(self.verifier.pool(), edit);
        Arc::make_mut(&mut self.membership)
            .apply_updates(&[update], &self.verifier)
            .expect("the edited node list is valid");
    }

    pub fn publish_membership(&mut self, index: usize) {
        self.submit_request(
            index,
            Request::PublishMembership(self.membership.list_missing_updates(&Default::default())),
        );
    }
}
