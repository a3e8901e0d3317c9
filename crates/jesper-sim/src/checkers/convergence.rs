//! The last phase of a run: after healing, the pool must serve every call and restore five copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use jesper_client::ReadOptions;
use jesper_types::{
    Key, KeyRange, LabId, Member, Shard, ShardRegistry, Succession,
    wire::{Request, ResumePolicy},
};

use super::{
    CheckResult,
    durability::{has_required_value, list_stored_links},
    ensure,
    history::{Chains, check_history},
};
use crate::{
    client::{Action, Read},
    config::Threat,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

const RETRY_INTERVAL: u64 = 300 * MILLISECOND;
const CONVERGENCE_TIMEOUT: u64 = 60 * SECOND;

impl Simulation {
    /// Heals all faults, requires convergence, and checks the whole history.
    pub fn finish_run(&mut self) -> CheckResult {
        self.check_convictions()?;
        self.check_stored_forks()?;
        self.heal_faults()?;
        let directory = self.merge_directories()?;
        if matches!(self.config.threat, Threat::LyingLab(_))
            && self.nodes.iter().all(|node| !node.has_lost_data)
        {
            // Four honest replicas are up, so the liar cannot prevent progress.
            self.write_to_each_shard(0, &directory)?;
            self.read_final_chains()?;
        }
        self.nodes.iter_mut().for_each(|node| node.liar = None);
        for index in 0..self.history.len() {
            if self
                .clients
                .iter()
                .flat_map(|client| &client.pending_calls)
                .any(|(pending, _)| *pending == index)
            {
                self.wait_for_call(index)?;
            }
        }
        let directory = self.merge_directories()?;
        for lab in 0..self.config.owner_count {
            self.write_to_each_shard(lab, &directory)?;
            if self.config.has_mass_loss {
                self.probe_keys(lab)?;
            }
        }
        let chains = self.read_final_chains()?;
        if self.config.has_mass_loss {
            self.check_reported_losses(&self.merge_directories()?, &chains)?;
        }
        check_history(&self.history, &chains, self.config.threat, &self.membership, &self.verifier)?;
        self.wait_until(RETRY_INTERVAL, self.get_convergence_timeout(), |simulation| {
            simulation.resume_forked_shards(true);
            simulation.accept_total_losses();
            simulation.find_incomplete_copy(&chains)
        })?;
        self.count_final_state()?;
        self.check_convictions()
    }

    /// Returns the union of the running nodes' directories, which must agree on every seal.
    pub fn merge_directories(&self) -> CheckResult<ShardRegistry> {
        let mut directory = ShardRegistry::new(&self.membership);
        for (_, core) in self.list_cores() {
            for succession in self.list_successions(core.directory()) {
                let result = directory.add_succession(&succession, core.membership(), &self.verifier);
                ensure!(
                    result.is_ok(),
                    Durability,
                    "nodes disagree on the seal of {:?}: {result:?}",
                    succession.parent()
                );
            }
        }
        Ok(directory)
    }

    /// Lists the successions in `directory`, parents first.
    pub fn list_successions(&self, directory: &ShardRegistry) -> Vec<Arc<Succession>> {
        let first_ids = self.membership.list_first_descriptors().map(|descriptor| descriptor.compute_id());
        first_ids.flat_map(|id| directory.list_descendants(&id, &KeyRange::full(), usize::MAX)).collect()
    }

    /// Makes one call per key, concurrently, and repeats each until it succeeds. Returns their history indexes.
    pub fn retry_calls(
        &mut self,
        client: usize,
        owner: LabId,
        keys: &[Key],
        create_action: fn(&mut Self, Key) -> Action,
    ) -> CheckResult<BTreeMap<Key, usize>> {
        let mut succeeded = BTreeMap::new();
        self.wait_until(RETRY_INTERVAL, self.get_convergence_timeout(), |simulation| {
            simulation.resume_forked_shards(true);
            simulation.accept_total_losses();
            let mut calls = Vec::new();
            for key in keys.iter().filter(|key| !succeeded.contains_key(*key)) {
                let action = create_action(simulation, key.clone());
                calls.push((key, simulation.start_call(client, owner, action)?));
            }
            let mut failure = None;
            for (key, index) in calls {
                let call = simulation.wait_for_call(index)?;
                match call.get_error() {
                    Some(error) => failure = Some(format!("call {index} still fails: {error}")),
                    None if call.is_labelled_stale() => {
                        failure = Some(format!("call {index} is still stale"))
                    }
                    None => drop(succeeded.insert(key.clone(), index)),
                }
                simulation.accept_reported_loss(index);
            }
            Ok(failure)
        })?;
        Ok(succeeded)
    }

    pub fn create_put_action(&mut self, key: Key) -> Action {
        Action::Write(self.create_put(key))
    }

    /// Adds the time for which a forced seal waits after two retirements.
    fn get_convergence_timeout(&self) -> u64 {
        let retired_count = self.nodes.iter().filter(|node| self.membership.is_retired(&node.id)).count();
        CONVERGENCE_TIMEOUT + if retired_count >= 2 { self.membership.get_lease_wait_us() } else { 0 }
    }

    /// Does what an operator does for a shard that lost three replicas or its base, and of which no replica holds any head.
    fn accept_total_losses(&mut self) {
        let mut requests = Vec::new();
        for (index, core) in self.list_cores() {
            for shard in core.directory().list_shards(&self.nodes[index].id.lab, &KeyRange::full()) {
                let replicas = shard.descriptor.replicas.map(|replica| self.node_indexes[&replica.node]);
                let get_head = |replica: &Member| {
                    let ledger = self.get_core(self.node_indexes[&replica.node])?.ledger();
                    let state = ledger.get_shard(&shard.id)?;
                    // Only a replica that counts in quorums can have an uncertified head adopted.
                    state
                        .last_head()
                        .filter(|_| ledger.incarnation() == replica.incarnation || state.settled().is_some())
                };
                let lost_count = replicas
                    .iter()
                    .filter(|&&replica| self.nodes[replica].has_lost_data || self.nodes[replica].has_lied)
                    .count();
                if (lost_count >= 3 || self.config.has_mass_loss && shard.base().is_some())
                    && shard.descriptor.replicas.iter().all(|replica| get_head(replica).is_none())
                    && self.membership.list_writers(&shard.descriptor)[0] == self.nodes[index].id
                {
                    requests.push((index, shard.id));
                }
            }
        }
        for (index, shard) in requests {
            self.submit_request(
                index,
                Request::Resume { shard, policy: ResumePolicy::Forced { saved_head: None } },
            );
        }
    }

    pub(super) fn write_to_each_shard(&mut self, lab: usize, directory: &ShardRegistry) -> CheckResult {
        let (client, owner) = (self.add_client(lab), self.pool.labs[lab].id);
        let mut keys = Vec::from_iter((0..self.config.key_count).map(create_key));
        keys.dedup_by_key(|key| directory.find_shard(&owner, key.as_bytes()).map(|shard| shard.id));
        self.retry_calls(client, owner, &keys, Self::create_put_action).map(drop)
    }

    fn read_final_chains(&mut self) -> CheckResult<Chains> {
        let mut chains = Chains::new();
        for owner in BTreeSet::from_iter(self.history.iter().map(|call| call.owner)) {
            chains.extend(self.read_chains(owner)?);
        }
        Ok(chains)
    }

    /// Reads the history of every key of `owner` that a client tried to write, through a client without state.
    pub(super) fn read_chains(&mut self, owner: LabId) -> CheckResult<Chains> {
        let calls = self.history.iter().filter(|call| call.owner == owner);
        let keys = BTreeSet::from_iter(calls.filter_map(|call| Some(call.get_write()?.key.clone())));
        let client = self.add_client(self.pool.labs.len() - 1);
        let create_read = |_: &mut Self, key| Action::Read(Read::History(key), ReadOptions::default());
        let mut chains = Chains::new();
        for (key, index) in self.retry_calls(client, owner, &Vec::from_iter(keys), create_read)? {
            let records = &self.history[index].get_page().expect("the read succeeded").records;
            chains.insert((owner, key), records.iter().rev().map(|record| record.header.clone()).collect());
        }
        Ok(chains)
    }

    fn find_incomplete_copy(&self, chains: &Chains) -> CheckResult<Option<String>> {
        let directory = self.merge_directories()?;
        let mut shards =
            self.pool.labs.iter().flat_map(|lab| directory.list_shards(&lab.id, &KeyRange::full()));
        Ok(shards.find_map(|shard| {
            shard.descriptor.replicas.iter().find_map(|replica| {
                let problem = self.check_copy(&shard, replica, chains).err()?;
                Some(format!(
                    "a replica {problem}: Node({}) in {:?}",
                    self.node_indexes[&replica.node], shard.id
                ))
            })
        }))
    }

    fn check_copy(&self, shard: &Shard, replica: &Member, chains: &Chains) -> Result<(), &'static str> {
        let get_core = |member: &Member| self.get_core(self.node_indexes[&member.node]);
        let get_last_head =
            |member| Some(&get_core(member)?.ledger().get_shard(&shard.id)?.last_head()?.payload);
        let require = |condition: bool, problem| condition.then_some(()).ok_or(problem);
        let core = get_core(replica).ok_or("is not running")?;
        let ledger = core.ledger();
        require(self.membership.is_active(&replica.node), "is not drained")?;
        require(ledger.incarnation() == replica.incarnation, "has another incarnation")?;
        let status = core
            .get_status()
            .shards
            .into_iter()
            .find(|status| status.id == shard.id)
            .ok_or("lacks the shard")?;
        require(!status.is_catching_up, "is catching up")?;
        require(!status.is_divergent, "reports divergent heads")?;
        require(
            status.certified_counter.is_some()
                && status.certified_counter == get_last_head(replica).map(|head| head.counter),
            "has an uncertified head",
        )?;
        require(
            get_last_head(replica) == get_last_head(&shard.descriptor.replicas[0]),
            "has another last head",
        )?;
        for ((owner, key), chain) in chains {
            if *owner == shard.descriptor.owner && shard.descriptor.range.contains(key.as_bytes()) {
                let links = Vec::from_iter(list_stored_links(ledger, &shard.id, key));
                require(
                    links.iter().rev().map(|link| &link.header).take(chain.len()).eq(chain),
                    "lacks a version",
                )?;
                require(
                    links.iter().all(|link| has_required_value(ledger, link, &links[0].header)),
                    "lacks a value",
                )?;
            }
        }
        Ok(())
    }

    fn count_final_state(&mut self) -> CheckResult {
        let directory = self.merge_directories()?;
        for succession in self.list_successions(&directory) {
            let base =
                directory.get_shard(&succession.parent()).and_then(|shard| Some(shard.base()?.counter));
            self.statistics.increment(match (&succession.seal.forced, succession.seal.successors.len()) {
                (Some(forced), _) if forced.get_adopted_counter() < base => "forced seals below a lost base",
                (Some(_), _) => "forced seals",
                (None, 1) => "moves",
                (None, _) => "splits",
            });
        }
        for process in self.nodes.iter().filter_map(|node| node.process.as_ref()) {
            self.statistics.add_node_counters(process.core.get_status().counters);
        }
        self.statistics.add_count("events", self.scheduler.event_count);
        Ok(())
    }
}
