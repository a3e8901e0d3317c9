//! Selects one of several processes that have this node's key: the one that receives the connections to its address.
//!
//! Peers keep one link per node, so two active processes would take each other's links and supersede each other's
//! incarnations without end. A clone that finds the other process at the address does not start. If it cannot reach
//! that address, both processes become *passive* in turn, and only a new incoming connection ends that.

use std::time::{Duration, Instant};

use jesper_net::{Endpoint, Identity, Lane, PeerId, Target};
use jesper_types::wire::Request;
use jesper_types::{Member, NodeId};

use crate::inbox::Event;

/// The name of the service that a starting process calls at its own address.
const CLONE_CHECK_SERVICE: &str = "clone-check";
/// Delays a start only where packets to the node's own address are dropped.
const CLONE_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Input within this time after the links were closed may still be from those links.
const LINK_CLOSE_DELAY: Duration = Duration::from_millis(100);
/// The status reports a clone for this long after its last sign. That is longer than a supervisor's restart delay.
const CLONE_REPORT_DURATION: Duration = Duration::from_secs(30);

/// Returns whether a process with the key of `node` answers at `address`. Call it before listening.
pub async fn is_node_running(identity: Identity, node: NodeId, address: &str) -> bool {
    let endpoint = Endpoint::new_client(identity);
    let target = Target { peer: PeerId { lab: node.lab.0, key: node.key.0 }, address };
    let request = Request::Service { name: CLONE_CHECK_SERVICE.into(), payload: Default::default() };
    let response = endpoint.send_request(target, Lane::Control, &request);
    matches!(tokio::time::timeout(CLONE_CHECK_TIMEOUT, response).await, Ok(Ok(_)))
}

pub struct CloneDetector {
    member: Member,
    has_changed_incarnation: bool,
    passive_since: Option<Instant>,
    detected_at: Option<Instant>,
}

impl CloneDetector {
    pub fn new(member: Member) -> Self {
        Self { member, has_changed_incarnation: false, passive_since: None, detected_at: None }
    }

    /// A passive process has no links and sends nothing.
    pub fn is_passive(&self) -> bool {
        self.passive_since.is_some()
    }

    pub fn has_recent_clone(&self) -> bool {
        self.detected_at.is_some_and(|time| time.elapsed() < CLONE_REPORT_DURATION)
    }

    /// Returns whether the process has just become passive. An old disk explains only its first new incarnation.
    pub fn record_incarnation(&mut self, incarnation: u64) -> bool {
        let is_contested = std::mem::replace(&mut self.member.incarnation, incarnation) != incarnation
            && std::mem::replace(&mut self.has_changed_incarnation, true);
        if is_contested {
            tracing::error!(
                "another process uses this node's key; waiting for a connection to the node's address"
            );
            (self.passive_since, self.detected_at) = (Some(Instant::now()), Some(Instant::now()));
        }
        is_contested
    }

    pub fn record_event(&mut self, event: &Event) {
        match event {
            // These prove nothing about the address, because a host name can resolve to each clone's own machine.
            Event::Request { principal, request, .. } if principal.key() == self.member.node.key => {
                if matches!(request, Request::Service { name, .. } if name == CLONE_CHECK_SERVICE) {
                    self.detected_at = Some(Instant::now());
                }
            }
            Event::Request { .. } | Event::Message { .. } => {
                self.passive_since.take_if(|since| since.elapsed() >= LINK_CLOSE_DELAY);
            }
            _ => {}
        }
    }
}
