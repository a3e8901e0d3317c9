//! Selects one of several processes that have this node's key: the one that receives the connections to its address.
//!
//! Peers keep one link per node, so two active processes would take each other's links and supersede each other's
//! incarnations without end. A clone that finds the other process at the address does not start. If it cannot reach
//! that address, both processes become *passive* in turn, and only a new incoming connection ends that.

use jesper_types::wire::Request;
use jesper_types::{Member, Timestamp};

use crate::{Input, MILLISECOND, SECOND};

/// The name of the service that a starting process calls at its own address.
pub const CLONE_CHECK_SERVICE: &str = "clone-check";
/// Input within this time after the links were closed may still be from those links.
const LINK_CLOSE_DELAY: u64 = 100 * MILLISECOND;
/// The status reports a clone for this long after its last sign. That is longer than a supervisor's restart delay.
const CLONE_REPORT_DURATION: u64 = 30 * SECOND;

pub struct CloneDetector {
    member: Member,
    has_changed_incarnation: bool,
    passive_since: Option<Timestamp>,
    detected_at: Option<Timestamp>,
}

impl CloneDetector {
    pub fn new(member: Member) -> Self {
        Self { member, has_changed_incarnation: false, passive_since: None, detected_at: None }
    }

    /// A passive process has no links and sends nothing.
    pub fn is_passive(&self) -> bool {
        self.passive_since.is_some()
    }

    pub fn has_recent_clone(&self, now: Timestamp) -> bool {
        self.detected_at.is_some_and(|time| now - time < CLONE_REPORT_DURATION)
    }

    /// Returns whether the process has just become passive. An old disk explains only its first new incarnation.
    pub fn record_incarnation(&mut self, now: Timestamp, incarnation: u64) -> bool {
        let is_contested = std::mem::replace(&mut self.member.incarnation, incarnation) != incarnation
            && std::mem::replace(&mut self.has_changed_incarnation, true);
        if is_contested {
            tracing::error!(
                "another process uses this node's key; waiting for a connection to the node's address"
            );
            (self.passive_since, self.detected_at) = (Some(now), Some(now));
        }
        is_contested
    }

    pub fn record_input<R>(&mut self, now: Timestamp, input: &Input<R>) {
        match input {
            // These prove nothing about the address, because a host name can resolve to each clone's own machine.
            Input::Request { principal, request, .. } if principal.key() == self.member.node.key => {
                if matches!(request, Request::Service { name, .. } if name == CLONE_CHECK_SERVICE) {
                    self.detected_at = Some(now);
                }
            }
            Input::Request { .. } | Input::Message { .. } => {
                self.passive_since.take_if(|since| now - *since >= LINK_CLOSE_DELAY);
            }
            _ => {}
        }
    }
}
