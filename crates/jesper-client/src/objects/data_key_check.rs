//! Compares a first data key that has no checksum with the copies in the lab's nodes, before it encrypts a value.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use jesper_types::{DataKeys, decode, encode};

use super::Client;
use crate::{Environment, Error, RecordClient, Result};

/// The `name` of the `Request::Service` that [`compare_data_key`] answers.
pub const DATA_KEY_SERVICE_NAME: &str = "data-key";
const RETRY_INTERVAL_US: u64 = 100_000;

/// The namespaces whose first key a node has confirmed.
pub(super) type ConfirmedNamespaces = tokio::sync::Mutex<HashSet<String>>;

/// Returns the encoded `bool` that says whether `keys` give the fingerprint in `request`.
pub fn compare_data_key(keys: &DataKeys, request: &[u8]) -> Bytes {
    let expected = decode::<(String, [u8; 32])>(request)
        .ok()
        .and_then(|(namespace, _)| encode_request(keys, &namespace));
    encode(&(expected.as_deref() == Some(request))).into()
}

fn encode_request(keys: &DataKeys, namespace: &str) -> Option<Bytes> {
    let fingerprint = keys.get_namespace_key(namespace)?.derive_child("fingerprint", &[]);
    Some(encode(&(namespace, fingerprint.as_bytes())).into())
}

impl Client {
    /// Fails unless a node of the lab confirms the first key of `namespace`.
    pub(super) async fn check_first_data_key(&self, namespace: &str) -> Result<()> {
        let Some(request) = encode_request(&self.data_keys, namespace) else { return Ok(()) };
        let (environment, deadline) = (self.records.environment(), self.records.compute_deadline());
        let create_client = || {
            let timeout_us = deadline.saturating_sub(environment.get_time());
            self.records.clone().with_timeout(Duration::from_micros(timeout_us))
        };
        let mut confirmed = self.confirmed_namespaces.lock().await;
        if confirmed.contains(namespace) {
            return Ok(());
        }
        // All nodes that an old config knows can be retired. An outage also fails the comparison.
        let _ = create_client().refresh_membership().await;
        loop {
            let result = compare_at_nodes(&create_client(), &request).await;
            let retry_time = environment.get_time() + RETRY_INTERVAL_US;
            if retry_time >= deadline || !matches!(result, Err(Error::Unavailable(_))) {
                result?;
                confirmed.insert(namespace.into());
                return Ok(());
            }
            environment.sleep_until(retry_time).await;
        }
    }
}

/// One equal copy suffices, because a node's own can be the damaged one.
async fn compare_at_nodes(client: &RecordClient, request: &Bytes) -> Result<()> {
    let nodes = client.get_membership().list_lab_nodes(&client.lab()).into_iter();
    let mut calls = FuturesUnordered::from_iter(
        nodes.map(|node| client.call_service(node, DATA_KEY_SERVICE_NAME, request.clone())),
    );
    let mut error = None;
    while let Some(result) = calls.next().await {
        match result {
            Ok(reply) if reply == encode(&true) => return Ok(()),
            Ok(_) => {
                let reason = "data_keys in this config differs from that of the lab's nodes, so one of them is damaged; restore the file, or run `jesper user rotate`";
                error = Some(Error::PermissionDenied(reason.into()));
            }
            Err(cause) => error = error.or(Some(cause)),
        }
    }
    Err(error.unwrap_or(Error::Unavailable(Default::default())))
}
