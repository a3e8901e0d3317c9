//! Countersigns results in batches. The receipts of a batch share one signature, and their writes start
//! together, so they also share a commit and its six fsyncs.

use std::{sync::Arc, time::Duration};

use jesper_client::RecordClient;
use jesper_types::{
    Acceptance, NodeId, SecretKey, Signable, Signature, SignatureChain, Signed, WorkReceipt, WorkResult,
};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{JobError, Result};

/// The least time between two batches. The first result after a longer pause does not wait.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Countersigner {
    client: RecordClient,
    key: SecretKey,
    open_batch: Mutex<Batch>,
    chain: Mutex<SignatureChain>,
}

struct Batch {
    acceptances: Vec<(Acceptance, oneshot::Sender<Signature>)>,
    due_at: Instant,
}

impl Countersigner {
    pub fn new(client: RecordClient, key: SecretKey) -> Arc<Self> {
        let open_batch = Mutex::new(Batch { acceptances: Vec::new(), due_at: Instant::now() });
        Arc::new(Self { client, key, open_batch, chain: Mutex::default() })
    }

    pub async fn countersign_result(
        self: &Arc<Self>,
        result: Signed<WorkResult>,
        is_confirmed: bool,
    ) -> Result<WorkReceipt> {
        let acceptor = NodeId { lab: self.client.lab(), key: self.key.public_key() };
        let payload = Acceptance { result: result.payload, acceptor, is_confirmed };
        let signature = self.enqueue_acceptance(payload).await;
        let signature = signature.map_err(|_| JobError::Unavailable("the node is stopping".into()))?;
        Ok(WorkReceipt { acceptance: Signed { payload, signature }, worker_signature: result.signature })
    }

    fn enqueue_acceptance(self: &Arc<Self>, acceptance: Acceptance) -> oneshot::Receiver<Signature> {
        let (sender, receiver) = oneshot::channel();
        let mut batch = self.open_batch.lock();
        if batch.acceptances.is_empty() {
            tokio::spawn(self.clone().sign_batch(batch.due_at));
        }
        batch.acceptances.push((acceptance, sender));
        receiver
    }

    async fn sign_batch(self: Arc<Self>, due_at: Instant) {
        if due_at > Instant::now() {
            tokio::time::sleep_until(due_at).await;
        }
        let next_batch = Batch { acceptances: Vec::new(), due_at: Instant::now() + BATCH_INTERVAL };
        let Batch { acceptances, .. } = std::mem::replace(&mut *self.open_batch.lock(), next_batch);
        let verifier = self.client.verifier();
        let digests = Vec::from_iter(
            acceptances.iter().map(|(acceptance, _)| acceptance.compute_digest(verifier.pool())),
        );
        let signatures = self.chain.lock().sign_digests(verifier, &self.key, &digests);
        for ((_, sender), signature) in acceptances.into_iter().zip(signatures) {
            // The receiver is gone only while the node stops.
            let _ = sender.send(signature);
        }
    }
}
