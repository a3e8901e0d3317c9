//! Tries a call on several nodes in turn, without waiting for the timeout of a silent one.

use futures::{StreamExt, stream::FuturesUnordered};
use jesper_client::RecordClient;
use jesper_types::NodeId;

/// Returns the first success or final error, or else the last error. Returns `None` if `nodes` is empty.
///
/// The next node is called when the current one fails or becomes silent. A call to a silent node stays open, so a
/// node that is only slow loses no work.
pub(crate) async fn call_with_failover<T, E, F: Future<Output = Result<T, E>>>(
    client: &RecordClient,
    nodes: Vec<NodeId>,
    start_call: impl Fn(NodeId) -> F,
    is_final: fn(&E) -> bool,
) -> Option<Result<T, E>> {
    let (mut calls, mut last_error) = (FuturesUnordered::new(), None);
    for (index, &node) in nodes.iter().enumerate() {
        let (call, has_next_node) = (start_call(node), index + 1 < nodes.len());
        calls.push(async move { (node, call.await) });
        loop {
            let finished = tokio::select! {
                biased;
                finished = calls.next() => finished,
                () = client.wait_for_service_silence(node), if has_next_node => break,
            };
            match finished {
                Some((failed_node, Err(error))) if !is_final(&error) => {
                    last_error = Some(error);
                    if failed_node == node && has_next_node {
                        break;
                    }
                }
                Some((_, result)) => return Some(result),
                None => break,
            }
        }
    }
    last_error.map(Err)
}
