//! For runs that can destroy every copy of a write: a loss must be unavoidable and reported by a forced
//! seal, and no call may silently mix the abandoned state with the one that replaced it.

use jesper_client::{Error, SavedWrite};
use jesper_types::{CommitBody, Counter, KeyRange, Shard, ShardId, ShardRegistry, Succession};

use super::{CheckResult, ensure, history::Chains};
use crate::{client::Call, simulation::Simulation};

impl Simulation {
    /// Checks the calls whose results forced seals abandoned, and then makes their outcomes unknown.
    pub(super) fn check_reported_losses(
        &mut self,
        directory: &ShardRegistry,
        chains: &Chains,
    ) -> CheckResult {
        let mut abandoned = Vec::new();
        for succession in
            self.list_successions(directory).iter().filter(|succession| succession.seal.forced.is_some())
        {
            let shard =
                directory.get_shard(&succession.parent()).expect("a directory holds each sealed shard");
            abandoned.extend(self.check_forced_seal(directory, &shard, succession, chains)?);
        }
        for index in abandoned {
            self.statistics.add_count(
                "saved writes reported as lost",
                self.history[index].get_saved_write().iter().len() as u64,
            );
            (self.history[index].outcome, self.history[index].end_index) = (None, usize::MAX);
        }
        Ok(())
    }

    /// Returns the indexes of the calls whose results the forced seal of `shard` may have abandoned.
    fn check_forced_seal(
        &self,
        directory: &ShardRegistry,
        shard: &Shard,
        succession: &Succession,
        chains: &Chains,
    ) -> CheckResult<Vec<usize>> {
        let adopted = succession.seal.forced.as_ref().and_then(|forced| forced.get_adopted_counter());
        let sealed = Some(succession.certificate.head().counter);
        let calls = self.history.iter().enumerate().filter(|(_, call)| {
            call.owner == shard.descriptor.owner
                && get_range(call).is_some_and(|range| range.overlaps(&shard.descriptor.range))
        });
        // A conflict does not name its head.
        let conflicts =
            calls.clone().filter(|(_, call)| matches!(call.get_error(), Some(Error::Conflict { .. })));
        let mut abandoned = Vec::from_iter(conflicts.map(|(index, _)| index));
        // If every node forgets a seal, a forced seal replaces it, and only clients know its successors.
        let is_abandoned = |call: &Call| {
            let served =
                call.get_saved_write().map(|saved| &saved.shard).or(call.get_page().map(|page| &page.shard));
            let is_forgotten = served
                .is_some_and(|served| self.find_resealed_ancestor(directory, served.id) == Some(shard.id));
            adopted < get_counter(call) && (get_counter(call) < sealed || is_forgotten)
        };
        for (index, call) in calls.clone().filter(|(_, call)| is_abandoned(call)) {
            for (new_index, new) in
                calls.clone().filter(|(_, new)| get_counter(new) >= sealed && !is_abandoned(new))
            {
                ensure!(
                    new.end_index > index || call.is_labelled_stale(),
                    Linearizability,
                    "call {index} returned an abandoned state after call {new_index} had seen its replacement"
                );
                ensure!(
                    new.session != call.session || (new.end_index > index && call.end_index > new_index),
                    MonotonicReads,
                    "one session saw an abandoned state in call {index} and its replacement {sealed:?} in call {new_index}"
                );
                let seal = (shard.id, succession.certificate.head().counter);
                self.check_loss_is_not_silent([index, new_index], seal, chains)?;
            }
            call.get_saved_write().map_or(Ok(()), |saved| self.check_holders_lost(shard, saved))?;
            abandoned.push(index);
        }
        Ok(abandoned)
    }

    /// If `directory` lacks shard `id`, returns the nearest ancestor that it holds.
    fn find_resealed_ancestor(&self, directory: &ShardRegistry, id: ShardId) -> Option<ShardId> {
        if directory.has_shard(&id) {
            return None;
        }
        let seal = self.statements.commits.values().find(|commit| {
            matches!(&commit.body, CommitBody::Seal(seal) if seal.successors.iter().any(|successor| successor.compute_id() == id))
        })?;
        self.find_resealed_ancestor(directory, seal.head.shard).or(Some(seal.head.shard))
    }

    /// Checks that no intact replica kept `saved`. One that missed the parent's seal keeps the commits of that term.
    fn check_holders_lost(&self, shard: &Shard, saved: &SavedWrite) -> CheckResult {
        let counter = saved.header.counter;
        let origin = shard.descriptor.origin.map(|origin| (origin.parent, origin.counter.term));
        let is_kept = saved.shard.id == shard.id || origin == Some((saved.shard.id, counter.commit.term));
        for index in saved.list_receipt_replicas().iter().map(|holder| self.node_indexes[&holder.node]) {
            ensure!(
                !is_kept || self.nodes[index].has_lost_data || self.nodes[index].has_lied,
                Durability,
                "{counter} is lost, although Node({index}) held it"
            );
        }
        Ok(())
    }
}

fn get_range(call: &Call) -> Option<KeyRange> {
    let written = call.get_write().map(|write| KeyRange::point(write.key.as_bytes()));
    written.or_else(|| Some(call.get_page()?.covered.clone()))
}

/// Returns the counter of the commit that the call saved, or of the head at which it read.
fn get_counter(call: &Call) -> Option<Counter> {
    let saved = call.get_saved_write().map(|saved| saved.header.counter.commit);
    saved.or_else(|| Some(call.get_page()?.head.head.counter))
}
