//! Authenticates connections against the current membership, and decodes their frames into input.
//! Calls of services bypass the core, so that they do not wait for its iterations.

use std::sync::Arc;

use borsh::BorshDeserialize;
use jesper_event_loop::Input;
use jesper_net::{Handler, Lane, NetError, PeerId, Rejection, Responder, Session};
use jesper_types::wire::{Refusal, Response};
use jesper_types::{LabId, Level, Membership, NodeId, Principal, PublicKey, decode, get_own_level};
use prometheus_client::metrics::counter::Counter;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::inbox::Inbox;
use crate::services::Services;

#[derive(Clone)]
pub struct Authenticator {
    membership: watch::Sender<Arc<Membership>>,
    inbox: Arc<Inbox>,
    services: Arc<Services>,
    /// The messages and requests of later levels that did not decode.
    pub unknown_messages: Counter,
}

impl Authenticator {
    pub fn new(membership: Arc<Membership>, inbox: Arc<Inbox>, services: Services) -> Self {
        Self {
            membership: watch::Sender::new(membership),
            inbox,
            services: Arc::new(services),
            unknown_messages: Counter::default(),
        }
    }

    /// A connection whose key `membership` revokes is closed at its next frame.
    pub fn set_membership(&self, membership: Arc<Membership>) {
        self.membership.send_replace(membership);
    }
}

impl Handler for Authenticator {
    fn authorize(&self, peer: &PeerId) -> Result<Box<dyn Session>, Rejection> {
        let membership = self.membership.subscribe();
        let node = NodeId { lab: LabId(peer.lab), key: PublicKey(peer.key) };
        if membership.borrow().is_retired(&node) {
            self.inbox.push_input(Input::RetiredNodeRejected(node));
        }
        let principal = authenticate_key(&membership.borrow(), node.lab, node.key)?;
        let (inbox, services) = (self.inbox.clone(), self.services.clone());
        let unknown_messages = self.unknown_messages.clone();
        Ok(Box::new(MemberSession {
            principal,
            membership,
            inbox,
            services,
            unknown_messages,
            has_later_level: false,
            is_service_lane: false,
        }))
    }

    fn handle_link_down(&self, peer: &PeerId, error: &NetError) {
        let node = NodeId { lab: LabId(peer.lab), key: PublicKey(peer.key) };
        tracing::debug!(?node, %error, "link down");
        self.inbox.push_input(Input::LinkDown(node));
    }
}

struct MemberSession {
    principal: Principal,
    membership: watch::Receiver<Arc<Membership>>,
    inbox: Arc<Inbox>,
    services: Arc<Services>,
    unknown_messages: Counter,
    /// From any other sender, a payload that does not decode is malformed.
    has_later_level: bool,
    /// Such a connection runs on another thread, so nothing would bound what it adds to `inbox`.
    is_service_lane: bool,
}

impl MemberSession {
    /// Returns `None` for an unknown message of a later level.
    fn decode_authenticated<T: BorshDeserialize>(&mut self, payload: &[u8]) -> Result<Option<T>, Rejection> {
        if self.membership.has_changed().unwrap_or(false) {
            self.principal = authenticate_key(
                &self.membership.borrow_and_update(),
                self.principal.lab(),
                self.principal.key(),
            )?;
        }
        match decode(payload) {
            Ok(value) => Ok(Some(value)),
            Err(_) if self.has_later_level => {
                self.unknown_messages.inc();
                Ok(None)
            }
            Err(error) => Err(Rejection::Malformed(error.to_string())),
        }
    }
}

impl Session for MemberSession {
    fn set_remote_level(&mut self, level: Level) {
        self.has_later_level = level > get_own_level();
    }

    fn bind_lane(&mut self, lane: Lane) -> Option<Handle> {
        self.is_service_lane = lane == Lane::Service;
        self.is_service_lane.then(|| self.services.runtime.clone())
    }

    fn handle_message(&mut self, payload: &[u8]) -> Result<(), Rejection> {
        if self.is_service_lane {
            return Err(Rejection::Malformed("a peer message arrived on the service lane".into()));
        }
        let Some(message) = self.decode_authenticated(payload)? else { return Ok(()) };
        let node = self
            .principal
            .node()
            .ok_or_else(|| Rejection::Malformed("a user key sent a peer message".into()))?;
        self.inbox.push_input(Input::Message { from: node, message, byte_count: payload.len() });
        Ok(())
    }

    fn handle_request(&mut self, payload: &[u8], responder: Responder) -> Result<(), Rejection> {
        let Some(request) = self.decode_authenticated(payload)? else {
            responder.send_response(&Response::Refused(Refusal::UnknownRequest { level: get_own_level() }));
            return Ok(());
        };
        let (principal, byte_count) = (self.principal, payload.len());
        if self.is_service_lane {
            self.services.handle_call(principal, request, responder);
        } else {
            self.inbox.push_input(Input::Request { principal, request, responder, byte_count });
        }
        Ok(())
    }
}

fn authenticate_key(membership: &Membership, lab: LabId, key: PublicKey) -> Result<Principal, Rejection> {
    membership.authenticate(lab, key).map_err(|error| Rejection::NotMember(error.to_string()))
}
