//! Finds the pool again through one current node, after every address that the client knows has changed.

use std::time::Duration;

use jesper_net::{ANY_LAB, Lane, PeerId, Target};
use jesper_types::wire::{Request, Response};
use jesper_types::{Membership, MembershipUpdate, decode, parse_address};

use super::RecordClient;
use super::membership::{MIN_CONFIRMING_LAB_COUNT, is_truncated};
use crate::{Error, LinkError, NodeOutcome, NodeOutcomes, Result};

impl RecordClient {
    /// As [`Self::refresh_membership`], starting from the node at `address`, a `HOST:PORT`. That node needs no trust:
    /// its answer only supplies addresses, at which several labs must confirm the updates.
    pub async fn refresh_membership_from(&self, address: &str) -> Result<()> {
        parse_address(address).map_err(|error| Error::InvalidArgument(error.to_string()))?;
        let known = self.get_membership();
        let hint = limit_duration(self.timeout, self.fetch_hint(address, (*known).clone())).await;
        let hint = hint.map_err(|cause| {
            let outcome = NodeOutcome::Unreachable(LinkError { cause, is_unsent: false });
            Error::Unavailable(NodeOutcomes(vec![(address.into(), outcome)]))
        })?;
        let apply_updates = |_: &Membership, updates: &[MembershipUpdate]| self.extend_membership(updates);
        let (_, _, answers) = self.with_other_membership(hint).fetch_updates(known, apply_updates).await?;
        let lab_count = answers.iter().filter(|(_, answer)| matches!(answer, NodeOutcome::Voted)).count();
        if lab_count < MIN_CONFIRMING_LAB_COUNT { Err(self.create_error(answers)) } else { Ok(()) }
    }

    /// Returns `membership` with the validly signed updates of the node at `address`.
    async fn fetch_hint(&self, address: &str, mut membership: Membership) -> Result<Membership, String> {
        let endpoint = self.environment().endpoint();
        let key = endpoint.fetch_node_key(address).await.map_err(|error| error.to_string())?;
        let target = Target { peer: PeerId { lab: ANY_LAB, key }, address };
        loop {
            let request = Request::Membership(membership.compute_digest());
            let bytes = endpoint
                .send_request(target, Lane::Control, &request)
                .await
                .map_err(|error| error.to_string())?;
            let updates = match decode(&bytes) {
                Ok(Response::Membership(updates)) => updates,
                Ok(Response::Refused(refusal)) => return Err(refusal.to_string()),
                _ => return Err("it sent an invalid response".into()),
            };
            let generation = membership.generation();
            // A lying node can add invalid updates.
            let _ = membership.apply_confirmed_updates(&updates, self.verifier());
            if !is_truncated(&updates) || membership.generation() == generation {
                return Ok(membership);
            }
        }
    }
}

async fn limit_duration<T>(
    timeout: Duration,
    future: impl Future<Output = Result<T, String>>,
) -> Result<T, String> {
    tokio::time::timeout(timeout, future).await.unwrap_or_else(|_| Err("no reply before the timeout".into()))
}
