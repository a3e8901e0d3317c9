//! No call may depend on the absence of a lost write before the owner has accepted the loss. The checker compares
//! calls with the writes that were in fact lost, so it does not rely on the clients' rule for possible losses.

use jesper_client::{Error, ReadOptions};
use jesper_types::{
    Counter, KeyRange, ShardId, awaits_acceptance,
    wire::{Condition, Request},
};

use super::{CheckResult, ensure, history::Chains};
use crate::{
    client::{Action, Read, Write},
    simulation::Simulation,
    workload::create_key,
};

/// The operator's request to accept the losses in one shard's lineage.
pub struct AcceptanceRequest {
    lineage_ids: Vec<ShardId>,
    range: KeyRange,
    /// The calls that had ended before the request, by their index in the history.
    ended_calls: Vec<bool>,
}

impl Simulation {
    /// Does what an operator does if the call at `call_index` was refused for a possible loss.
    pub fn accept_reported_loss(&mut self, call_index: usize) {
        let call = &self.history[call_index];
        let Some(&Error::PossibleLoss { loss_id, .. }) = call.get_error() else { return };
        let mut requests = Vec::new();
        for (index, core) in self.list_cores().filter(|(index, _)| self.nodes[*index].id.lab == call.owner) {
            let directory = core.directory();
            for shard in directory.list_shards(&call.owner, &KeyRange::full()) {
                if awaits_acceptance(&directory.get_lineage(&shard.id), loss_id) {
                    requests.push((index, Vec::from_iter(directory.list_lineage_ids(shard.id)), shard));
                }
            }
        }
        for (index, lineage_ids, shard) in requests {
            self.submit_request(index, Request::AcceptLoss { shard: shard.id });
            if self.acceptance_requests.iter().all(|request| request.lineage_ids != lineage_ids) {
                let ended_calls = self.history.iter().map(|call| call.outcome.is_some()).collect();
                let range = shard.descriptor.range.clone();
                self.acceptance_requests.push(AcceptanceRequest { lineage_ids, range, ended_calls });
                self.statistics.increment("requested acceptances of a loss");
            }
        }
    }

    /// Makes each kind of call that depends on a key's state once per key, through a client without watermarks.
    pub(super) fn probe_keys(&mut self, lab: usize) -> CheckResult {
        let (client, owner) = (self.add_client(lab), self.pool.labs[lab].id);
        for key in (0..self.config.key_count).map(create_key) {
            let range = KeyRange { start: key.as_bytes().to_vec(), end: None };
            for read in [Read::Get(key.clone()), Read::Range { range, limit: 2 }] {
                self.run_call(client, owner, Action::Read(read, ReadOptions::default()))?;
            }
            let write = Write { condition: Condition::Live, ..self.create_put(key) };
            self.run_call(client, owner, Action::Write(write))?;
        }
        Ok(())
    }

    /// Checks the call at `later_index`, which saw the state after the seal of shard `sealed_id` at `seal_counter`,
    /// against the call at `lost_index`, whose result that seal abandoned.
    pub(super) fn check_loss_is_not_silent(
        &self,
        [lost_index, later_index]: [usize; 2],
        (sealed_id, seal_counter): (ShardId, Counter),
        chains: &Chains,
    ) -> CheckResult {
        let (lost, later) = (&self.history[lost_index], &self.history[later_index]);
        let Some(key) = lost.get_saved_write().map(|saved| &saved.header.key) else { return Ok(()) };
        let links = chains.get(&(lost.owner, key.clone())).into_iter().flatten();
        // `chains` lacks a rewrite that a later loss has abandoned in turn.
        let saved_writes = self
            .history
            .iter()
            .filter(|call| call.owner == lost.owner)
            .filter_map(|call| call.get_saved_write());
        let rewrite = saved_writes
            .filter(|saved| saved.header.key == *key)
            .map(|saved| (saved.header.counter, saved.header.is_amendment))
            .chain(links.map(|link| (link.counter, link.is_amendment)))
            .filter_map(|(counter, is_amendment)| {
                (!is_amendment && counter.commit > seal_counter).then_some(counter)
            })
            .min();
        let misses_write = match (later.get_page(), later.get_write().zip(later.get_saved_write())) {
            (Some(page), _) => {
                let is_history = matches!(later.action, Action::Read(Read::History(_), _));
                !page.is_stale
                    && page.covered.contains(key.as_bytes())
                    && (is_history || rewrite.is_none_or(|counter| counter.commit > page.head.head.counter))
            }
            (_, Some((write, saved))) => {
                write.key == *key
                    && write.condition != Condition::Always
                    && rewrite.is_none_or(|counter| counter >= saved.header.counter)
            }
            _ => false,
        };
        let is_accepted = self.acceptance_requests.iter().any(|request| {
            request.lineage_ids[1..].contains(&sealed_id)
                && request.range.contains(key.as_bytes())
                && request.ended_calls.get(later_index) != Some(&true)
        });
        ensure!(
            !misses_write || is_accepted,
            Linearizability,
            "call {later_index} missed the lost write of call {lost_index} before the owner accepted the loss"
        );
        Ok(())
    }
}
