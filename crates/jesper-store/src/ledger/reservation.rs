//! Keeps the space that a shard's erasure frees for that shard's next import.
//!
//! Other shards see as much free space as before the erasure, so a reservation counts only as far as it has been freed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{Descriptor, ShardId, encode};

use super::Ledger;
use super::space::add_parity_bytes;
use crate::StoreError;

const RESERVATION_PREFIX: &[u8] = b"reservation/";

pub(super) type Reservations = BTreeMap<ShardId, Reservation>;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Reservation {
    byte_count: u64,
    /// The value of [`Ledger::count_freed_bytes`] from which all of `byte_count` is free.
    freed_bytes_target: i64,
    /// The shard's share is `byte_count` divided by this. Each split doubles it.
    divisor: u64,
}

impl Ledger {
    /// Returns the shard's reserved space, if it has any, to all shards.
    pub fn release_reservation(&mut self, shard_id: &ShardId) {
        if self.reservations.remove(shard_id).is_some() {
            self.delete_metadata(&get_metadata_key(shard_id));
        }
    }

    /// Reserves the shard's charge. Must run before its erasure.
    pub(super) fn reserve_shard_space(&mut self, shard_id: &ShardId) {
        let byte_count = add_parity_bytes(self.get_summary(shard_id).byte_count);
        let log_bytes = byte_count.saturating_sub(self.count_shard_removal_bytes(shard_id));
        let freed_bytes_target = self.count_freed_bytes().saturating_add_unsigned(log_bytes);
        self.store_reservation(*shard_id, Reservation { byte_count, freed_bytes_target, divisor: 1 });
    }

    /// Divides the reservation of the replaced shard `parent_id` equally among its `successors`.
    pub(super) fn divide_reservation(&mut self, parent_id: &ShardId, successors: &[Descriptor]) {
        let Some(&parent) = self.reservations.get(parent_id) else { return };
        for successor in successors {
            let divisor = parent.divisor.saturating_mul(successors.len() as u64);
            self.store_reservation(successor.compute_id(), Reservation { divisor, ..parent });
        }
        self.release_reservation(parent_id);
    }

    pub(super) fn load_reservations(&mut self) -> Result<(), StoreError> {
        let entries = self.iterate_metadata(RESERVATION_PREFIX).map(|(_, value)| borsh::from_slice(value));
        self.reservations = entries
            .collect::<Result<_, _>>()
            .map_err(|_| StoreError::Undecodable("a metadata entry reservation/SHARD".into()))?;
        Ok(())
    }

    /// A crash can separate the removal of a shard from that of its reservation.
    pub(super) fn release_orphaned_reservations(&mut self) {
        let mut shard_ids = Vec::from_iter(self.reservations.keys().copied());
        shard_ids.retain(|shard_id| self.get_shard(shard_id).is_none());
        shard_ids.iter().for_each(|shard_id| self.release_reservation(shard_id));
    }

    pub(super) fn sum_unused_reservations(&self) -> u64 {
        self.reservations.keys().map(|shard_id| self.count_unused_reservation(shard_id)).sum()
    }

    /// Returns the bytes of the shard's reservation that are free, and that neither its copy nor its import has taken.
    pub(super) fn count_unused_reservation(&self, shard_id: &ShardId) -> u64 {
        let Some(reservation) = self.reservations.get(shard_id) else { return 0 };
        let unfreed_bytes = reservation.freed_bytes_target.saturating_sub(self.count_freed_bytes()).max(0);
        let held_bytes = self.get_shard(shard_id).map_or(0, |_| self.get_summary(shard_id).byte_count);
        let extents = self.state.import_extents.get(shard_id).into_iter().flatten();
        let imported_bytes: u64 = extents.map(|extent| extent.end - extent.start).sum();
        let freed_bytes = reservation.byte_count.saturating_sub(unfreed_bytes as u64);
        (freed_bytes / reservation.divisor).saturating_sub(held_bytes + imported_bytes)
    }

    /// Appends leave this number about unchanged, and compactions and hole punches raise it.
    fn count_freed_bytes(&self) -> i64 {
        self.appended_position() as i64 - self.log.get_used_bytes() as i64
    }

    fn store_reservation(&mut self, shard_id: ShardId, reservation: Reservation) {
        self.put_metadata(&get_metadata_key(&shard_id), encode(&(shard_id, reservation)));
        self.reservations.insert(shard_id, reservation);
    }
}

fn get_metadata_key(shard_id: &ShardId) -> Vec<u8> {
    [RESERVATION_PREFIX, &shard_id.0].concat()
}
