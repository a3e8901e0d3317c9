//! Replaces the plain vote of another lab's writer, which an owner with one accomplice could falsify, by a read barrier.

use jesper_types::{
    BarrierNonce, BarrierProof, REPLICA_COUNT,
    fault_injection::{Rule, is_enforced},
    wire::{Freshness, Request},
};

use super::Fetch;
use crate::{Environment, NodeOutcome, Violation, records::exchange::Exchange};

impl<E: Environment> Fetch<'_, E> {
    pub(super) fn needs_barrier(&self, voter_index: usize) -> bool {
        let Exchange { client, route, .. } = self.exchange;
        voter_index >= REPLICA_COUNT
            && route.shard.descriptor.owner != client.lab()
            && is_enforced(Rule::ReadBarrier)
    }

    /// All requests of one fetch share a nonce, because it is still younger than the read.
    pub(super) fn build_barrier_request(&mut self) -> Request {
        let environment = self.exchange.client.environment();
        let generate_nonce = || BarrierNonce([environment.generate_random(), environment.generate_random()]);
        Request::ReadBarrier {
            shard: self.exchange.route.shard.id,
            range: self.request.query.range.clone(),
            nonce: *self.barrier_nonce.get_or_insert_with(generate_nonce),
        }
    }

    /// Returns the vote that `proof` proves.
    pub(super) async fn verify_barrier(
        &mut self,
        voter_index: usize,
        proof: &BarrierProof,
    ) -> Result<Freshness, NodeOutcome> {
        let Exchange { client, route, .. } = self.exchange;
        let nonce = self.barrier_nonce.ok_or(Violation::UnexpectedResponse)?;
        if is_enforced(Rule::VerifyBarrierNonce) {
            proof.verify_nonce(&nonce)?;
        }
        client.verify_head(route, &proof.certificate.certified).await?;
        let counter = proof.verify_last_change(&self.request.query.range)?;
        let incarnation = self.voters[voter_index].member.incarnation;
        Ok(Freshness { incarnation, counter, promised_term: counter.term, is_busy: false })
    }
}
