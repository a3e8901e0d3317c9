//! What a client concludes from a lineage.

use super::{Config, Head, Mutation, QUORUM_SIZE, REPLICA_COUNT, Report, Seal, State};

impl Config {
    /// Returns whether `reports` leave fewer than four possible holders for every write other than `adopted`.
    pub(super) fn excludes_other_certificates(&self, reports: &[Report], adopted: Head) -> bool {
        let credible_count = if self.has_mutation(Mutation::TrustOneForkReport) { 1 } else { 2 };
        let is_forked = reports.iter().filter(|report| report.is_forked).count() >= credible_count;
        let is_unused = reports.iter().all(|report| {
            report.last_head == Head::Base
                && (!report.has_earlier_term || self.has_mutation(Mutation::IgnoreEarlierTerms))
        });
        let lying_replica_count =
            usize::from(!is_forked && !is_unused && !self.has_mutation(Mutation::IgnoreLiar));
        let removed_count =
            if self.has_mutation(Mutation::IgnoreRemovedHolders) { 0 } else { REPLICA_COUNT - reports.len() };
        // A seal cites no report of the writer, so it is always a possible holder.
        let writer_count = usize::from(
            reports.len() != QUORUM_SIZE - 1 || !self.has_mutation(Mutation::IgnoreOverdueWriter),
        );
        [Head::Write, Head::ForkedWrite].into_iter().filter(|&head| head != adopted).all(|head| {
            let reported_count = reports.iter().filter(|report| report.last_head == head).count();
            writer_count + reported_count + removed_count + lying_replica_count < QUORUM_SIZE
        })
    }

    /// Returns whether a client without a watermark accepts the key's current version.
    pub(super) fn serves_key(&self, state: &State) -> bool {
        let mut loss_index = None;
        for (index, seal) in state.lineage.iter().enumerate() {
            loss_index = match seal {
                Seal::PossibleLoss if self.has_mutation(Mutation::ExemptSinceFirstLoss) => {
                    loss_index.or(Some(index))
                }
                Seal::PossibleLoss => Some(index),
                Seal::Acceptance if self.has_mutation(Mutation::AcceptLaterLosses) => return true,
                Seal::Acceptance => None,
                Seal::GroupChange if self.has_mutation(Mutation::AcceptOnGroupChange) => None,
                _ => loss_index.filter(|_| !self.has_mutation(Mutation::CheckOnlyLastSeal)),
            };
        }
        loss_index.is_none_or(|index| state.written_after_seal_count > index)
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}
