//! P1: when a client is told that a write is saved, three replicas can recover it from their disks.

use jesper_protocol::Core;
use jesper_store::{Ledger, ReadError, StoredRecord};
use jesper_types::{CertifiedHead, Key, LabId, RecordHeader, ShardId};

use super::{CheckResult, ensure};
use crate::{client::Call, config::Threat, node::open_ledger, simulation::Simulation};

const REQUIRED_COPY_COUNT: usize = 3;
/// Recovering three disks costs far more than a write, so only one call in this many is checked.
const SAMPLING_INTERVAL: usize = 16;

impl Simulation {
    /// Checks that no version that the call returned differs from one that an earlier call returned.
    /// With mass loss only the final check can tell that, because it knows which calls a forced seal abandoned.
    pub fn check_version_uniqueness(&mut self, call_index: usize) -> CheckResult {
        let call = &self.history[call_index];
        let read = call.get_page().into_iter().flat_map(|page| &page.records).map(|record| &record.header);
        for header in read
            .chain(call.get_saved_write().map(|saved| &saved.header))
            .filter(|header| !header.is_amendment)
        {
            let RecordHeader { key, version, counter, .. } = header;
            let first = self.version_counters.entry((call.owner, key.clone(), *version)).or_insert(*counter);
            ensure!(
                first == counter || self.config.has_mass_loss,
                Durability,
                "version {version} of {key:?} was saved at {first}, and again at {counter}"
            );
        }
        Ok(())
    }

    /// Checks that no intact replica of `shard` has dropped a head that a client saw certified with its receipt.
    pub fn check_receipted_heads(&self, shard: &ShardId) -> CheckResult {
        for saved in self.history.iter().filter_map(Call::get_saved_write) {
            let CertifiedHead { head, receipts } = saved.get_certified_head();
            let signers = receipts
                .iter()
                .filter_map(|receipt| saved.shard.descriptor.replicas.get(usize::from(receipt.member_index)));
            for index in
                signers.filter(|_| head.shard == *shard).map(|signer| self.node_indexes[&signer.node])
            {
                let ledger =
                    self.get_core(index).map(Core::ledger).filter(|ledger| ledger.get_shard(shard).is_some());
                let has_head = ledger.is_none_or(|ledger| {
                    ledger.get_head_hash(shard, head.counter.sequence) == Some(head.compute_hash())
                });
                ensure!(
                    self.nodes[index].has_lost_data || self.nodes[index].has_lied || has_head,
                    Durability,
                    "Node({index}) dropped the saved head {:?}",
                    head.counter
                );
            }
        }
        Ok(())
    }

    pub fn check_durability(&mut self, call_index: usize) -> CheckResult {
        let Some(saved) = self.history[call_index].get_saved_write() else { return Ok(()) };
        if !call_index.is_multiple_of(SAMPLING_INTERVAL) {
            return Ok(());
        }
        // The shard may have moved since the write was certified, so other nodes count too.
        let descriptor = &saved.shard.descriptor;
        let mut nodes = Vec::from_iter(self.nodes.iter().filter(|node| node.id.lab != descriptor.owner));
        nodes.sort_by_key(|node| !descriptor.has_replica_node(&node.id));
        let holders = nodes.into_iter().filter(|node| {
            // A batch reaches the disk only when its fsync ends, so a copy holds only synced data.
            node.has_lost_data
                || self.config.threat == Threat::LyingLab(node.lab)
                || open_ledger(node.disk.copy_disk())
                    .is_ok_and(|ledger| holds_record(&ledger, descriptor.owner, &saved.header))
        });
        let copy_count = holders.take(REQUIRED_COPY_COUNT).count();
        ensure!(
            copy_count == REQUIRED_COPY_COUNT,
            Durability,
            "call {call_index} was saved with {copy_count} durable copies"
        );
        self.statistics.increment("writes recovered from three disks");
        Ok(())
    }
}

/// Lists the stored links of `key`, newest first.
pub(super) fn list_stored_links(
    ledger: &Ledger,
    shard: &ShardId,
    key: &Key,
) -> impl Iterator<Item = StoredRecord> {
    ledger.find_record(shard, key).ok().flatten().into_iter().flat_map(|latest| ledger.iterate_links(latest))
}

/// Returns whether `link` has its value, or needs none because of the key's `latest` header.
pub(super) fn has_required_value(ledger: &Ledger, link: &StoredRecord, latest: &RecordHeader) -> bool {
    let header = &link.header;
    !header.is_live || latest.is_removed(header.version) || can_read_value(ledger, link, header)
}

/// Returns whether `link`, or the older link that it amends, has the value of `header`.
fn can_read_value(ledger: &Ledger, link: &StoredRecord, header: &RecordHeader) -> bool {
    match ledger.read_value(link) {
        Err(ReadError::Unfinished { next }) => {
            ledger.read_record(next).is_ok_and(|older| can_read_value(ledger, &older, header))
        }
        result => result.is_ok_and(|value| header.matches_value(&value)),
    }
}

fn holds_record(ledger: &Ledger, owner: LabId, header: &RecordHeader) -> bool {
    let is_owned =
        |shard: &ShardId| ledger.get_shard(shard).is_some_and(|state| state.descriptor().owner == owner);
    ledger.list_shards().into_iter().filter(is_owned).any(|shard| {
        let links = Vec::from_iter(list_stored_links(ledger, &shard, &header.key));
        links.iter().any(|link| link.header == *header && has_required_value(ledger, link, &links[0].header))
    })
}
