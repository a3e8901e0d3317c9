//! Authenticates connections against the current membership, and decodes their frames into events.

use std::sync::Arc;

use borsh::BorshDeserialize;
use jesper_net::{Handler, KeyBytes, NetError, Rejection, Responder, Session};
use jesper_types::{Membership, Principal, PublicKey, decode};
use tokio::sync::watch;

use crate::inbox::{Event, Inbox};

#[derive(Clone)]
pub struct Authenticator {
    membership: watch::Sender<Arc<Membership>>,
    inbox: Arc<Inbox>,
}

impl Authenticator {
    pub fn new(membership: Arc<Membership>, inbox: Arc<Inbox>) -> Self {
        Self { membership: watch::Sender::new(membership), inbox }
    }

    /// A connection whose key `membership` revokes is closed at its next frame.
    pub fn set_membership(&self, membership: Arc<Membership>) {
        self.membership.send_replace(membership);
    }
}

impl Handler for Authenticator {
    fn authorize(&self, key: &KeyBytes, credential: &[u8]) -> Result<Box<dyn Session>, Rejection> {
        let membership = self.membership.subscribe();
        let principal = authenticate_key(&membership.borrow(), PublicKey(*key), credential)?;
        Ok(Box::new(MemberSession { principal, membership, inbox: self.inbox.clone() }))
    }

    fn handle_link_down(&self, key: &KeyBytes, error: &NetError) {
        tracing::debug!(key = ?PublicKey(*key), %error, "link down");
        self.inbox.push_event(Event::LinkDown(PublicKey(*key)));
    }
}

struct MemberSession {
    principal: Principal,
    membership: watch::Receiver<Arc<Membership>>,
    inbox: Arc<Inbox>,
}

impl MemberSession {
    fn decode_authenticated<T: BorshDeserialize>(&mut self, payload: &[u8]) -> Result<T, Rejection> {
        if self.membership.has_changed().unwrap_or(false) {
            let credential = self.principal.lab().to_credential();
            self.principal =
                authenticate_key(&self.membership.borrow_and_update(), self.principal.key(), &credential)?;
        }
        decode(payload).map_err(|error| Rejection::Malformed(error.to_string()))
    }
}

impl Session for MemberSession {
    fn handle_message(&mut self, payload: &[u8]) -> Result<(), Rejection> {
        let message = self.decode_authenticated(payload)?;
        let node = self
            .principal
            .node()
            .ok_or_else(|| Rejection::Malformed("a user key sent a peer message".into()))?;
        self.inbox.push_event(Event::Message { from: node, message, byte_count: payload.len() });
        Ok(())
    }

    fn handle_request(&mut self, payload: &[u8], responder: Responder) -> Result<(), Rejection> {
        let request = self.decode_authenticated(payload)?;
        let (principal, byte_count) = (self.principal, payload.len());
        self.inbox.push_event(Event::Request { principal, request, responder, byte_count });
        Ok(())
    }
}

fn authenticate_key(
    membership: &Membership,
    key: PublicKey,
    credential: &[u8],
) -> Result<Principal, Rejection> {
    membership.authenticate(&key, credential).map_err(|error| Rejection::NotMember(error.to_string()))
}
