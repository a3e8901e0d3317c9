//! Erases this node's copies of a removed lab's shards, after the period that the sponsors have signed.
//!
//! The period counts this node's uptime since it learned of it. No wall clock and no other node can therefore shorten
//! it, and a crash or an old disk only lengthens it. An erasure is final: the node never opens that lab's shards again.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{LabId, decode, encode, wire::Refusal};

use super::Core;
use crate::{SECOND, context::Context, shard::LocalShard};

#[derive(BorshSerialize, BorshDeserialize)]
enum Erasure {
    Pending {
        since_uptime: i64,
    },
    /// Only a crash leaves a shard, which the next tick erases.
    Due,
}

impl Core {
    pub(super) fn erase_removed_labs(&mut self) {
        let labs = self.context.membership.list_all_labs();
        for (lab, period_seconds) in
            Vec::from_iter(labs.filter_map(|lab| Some((lab.id, lab.get_erasure_period()?))))
        {
            let uptime = self.ages.get_uptime();
            match read_erasure(&self.context, &lab) {
                None => write_erasure(&mut self.context, &lab, Erasure::Pending { since_uptime: uptime }),
                Some(Erasure::Pending { since_uptime })
                    if u64::try_from(uptime - since_uptime)
                        .is_ok_and(|age| age / SECOND >= period_seconds) =>
                {
                    // This precedes the erasure in the log. A replica that opened an erased shard would take its own
                    // receipts for proof of an old disk.
                    write_erasure(&mut self.context, &lab, Erasure::Due);
                    self.erase_shards(&lab);
                }
                Some(Erasure::Pending { .. }) => {}
                Some(Erasure::Due) => self.erase_shards(&lab),
            }
        }
    }

    fn erase_shards(&mut self, lab: &LabId) {
        let (context, mut shard_count) = (&mut self.context, 0);
        for (id, local) in self.shards.extract_if(.., |_, local| local.descriptor().owner == *lab) {
            local.close(context, &Refusal::UnknownShard);
            if context.ledger.get_shard(&id).is_some() {
                context.ledger.erase_shard(&id);
                context.ledger.release_reservation(&id);
                shard_count += 1;
            }
            LocalShard::delete_metadata(context, &id);
            self.ages.replace_shard(&mut context.ledger, &id, &[]);
        }
        if shard_count > 0 {
            tracing::info!(
                lab = context.membership.get_lab_name(lab),
                shard_count,
                "erased the data of a removed lab"
            );
        }
    }
}

/// Returns whether this node has begun to erase the shards of `owner`. Opening one would copy it from a later replica.
pub(super) fn is_erased(context: &Context, owner: &LabId) -> bool {
    context.membership.get_lab(owner).is_some_and(|lab| lab.is_removed())
        && matches!(read_erasure(context, owner), Some(Erasure::Due))
}

fn read_erasure(context: &Context, lab: &LabId) -> Option<Erasure> {
    let bytes = context.ledger.get_metadata(&get_metadata_key(lab))?;
    Some(decode(bytes).expect("the ledger returns the metadata that was stored"))
}

fn write_erasure(context: &mut Context, lab: &LabId, erasure: Erasure) {
    context.ledger.put_metadata(&get_metadata_key(lab), encode(&erasure));
}

fn get_metadata_key(lab: &LabId) -> Vec<u8> {
    [b"erasure/".as_slice(), &lab.0].concat()
}
