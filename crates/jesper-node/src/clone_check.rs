//! Keeps a second process with this node's key from starting.

use std::time::Duration;

use jesper_event_loop::CLONE_CHECK_SERVICE;
use jesper_net::{Endpoint, Lane, PeerId, Target};
use jesper_types::NodeId;
use jesper_types::wire::Request;

/// Delays a start only where packets to the node's own address are dropped.
const CLONE_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns whether a process with the key of `node` answers at `address`. Call it before listening.
pub async fn is_node_running(endpoint: Endpoint, node: NodeId, address: &str) -> bool {
    let target = Target { peer: PeerId { lab: node.lab.0, key: node.key.0 }, address };
    let request = Request::Service { name: CLONE_CHECK_SERVICE.into(), payload: Default::default() };
    let response = endpoint.send_request(target, Lane::Control, &request);
    matches!(tokio::time::timeout(CLONE_CHECK_TIMEOUT, response).await, Ok(Ok(_)))
}
