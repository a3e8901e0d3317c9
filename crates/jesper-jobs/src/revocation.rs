//! Stops the work that a key has begun, once this node learns that the key is revoked.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use jesper_client::RecordClient;
use jesper_types::{Membership, NodeId, PublicKey};

/// A future that nothing else wakes is dropped at most this long after the revocation.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) const REVOKED_SUBMITTER_ERROR: &str =
    "the key that submitted the job is revoked; submit the job again with a valid key to continue it";

/// Runs `work` on behalf of `submitters`, keys of this client's lab. Returns `None` once one of them is revoked.
pub(crate) async fn run_for_submitters<T>(
    client: &RecordClient,
    submitters: &[PublicKey],
    work: impl Future<Output = T>,
) -> Option<T> {
    let is_revoked = |membership: &Membership| {
        membership.get_lab(&client.lab()).is_some_and(|lab| submitters.iter().any(|key| lab.is_revoked(key)))
    };
    run_until_revoked(client, is_revoked, work).await
}

/// Runs `work`, which relies on `worker`. Returns `None` once that node is retired or its lab is removed.
pub(crate) async fn run_with_worker<T>(
    client: &RecordClient,
    worker: NodeId,
    work: impl Future<Output = T>,
) -> Option<T> {
    run_until_revoked(client, |membership| membership.is_retired(&worker), work).await
}

/// The check precedes each poll of `work`, so `work` neither sends nor repeats a request after the revocation.
async fn run_until_revoked<T>(
    client: &RecordClient,
    is_revoked: impl Fn(&Membership) -> bool,
    work: impl Future<Output = T>,
) -> Option<T> {
    let (mut work, mut timer) = (Box::pin(work), pin!(tokio::time::sleep(CHECK_INTERVAL)));
    poll_fn(|context| {
        if is_revoked(&client.get_membership()) {
            return Poll::Ready(None);
        }
        while timer.as_mut().poll(context).is_ready() {
            timer.as_mut().reset(tokio::time::Instant::now() + CHECK_INTERVAL);
        }
        work.as_mut().poll(context).map(Some)
    })
    .await
}
