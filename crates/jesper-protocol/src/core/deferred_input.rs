//! Holds the input that exceeds its lab's work share or waits for the disk until a later flush, and divides lists of
//! signed items into parts that each take a bounded time.

use std::collections::{BTreeMap, VecDeque};

use borsh::BorshSerialize;
use jesper_store::ReadTicket;
use jesper_types::{
    wire::{Refusal, Response},
    *,
};

use super::Core;
use crate::{
    MILLISECOND,
    gossip::GossipMessage,
    message::{MembershipCheckMessage, PeerMessage},
    work_shares::{Account, WorkClass, get_encoded_length},
};

/// A further message is dropped, which every protocol tolerates.
const MAX_QUEUE_BYTES: u64 = 32 << 20;
/// The memory of a message beyond its encoding.
const MESSAGE_OVERHEAD_BYTES: u64 = 512;
const MAX_PART_US: u64 = 8 * MILLISECOND;
/// Verifying an item takes this long, plus its size over [`VERIFIED_BYTES_PER_US`].
const SIGNED_ITEM_US: u64 = 50;
const VERIFIED_BYTES_PER_US: u64 = 25;
const MAX_PUBLICATIONS_PER_LAB: usize = 4;

#[derive(Default)]
pub(super) struct DeferredInput {
    /// No queue is empty.
    queues: BTreeMap<Account, MessageQueue>,
    publications: Vec<Publication>,
    /// Each reply with its token, after the ledger position that must be durable first.
    replies: VecDeque<(u64, u64, Response)>,
}

#[derive(Default)]
struct MessageQueue {
    /// Each message with its sender, its size and the reads that it waits for.
    messages: VecDeque<(NodeId, QueuedMessage, u64, Option<ReadTicket>)>,
    byte_count: u64,
}

enum QueuedMessage {
    Decoded(PeerMessage),
    /// Decoded updates can take 17 times their encoded size, so they wait as bytes.
    Updates(Vec<u8>),
}

/// A client's request to publish membership updates.
struct Publication {
    token: u64,
    lab: LabId,
    /// Encoded, as in [`QueuedMessage::Updates`].
    remaining_parts: VecDeque<Vec<u8>>,
    first_error: Option<MembershipError>,
}

impl DeferredInput {
    pub fn has_ready_input(&self) -> bool {
        self.queues.values().any(MessageQueue::has_ready_message) || !self.publications.is_empty()
    }
}

impl MessageQueue {
    fn has_ready_message(&self) -> bool {
        self.messages.front().is_some_and(|(.., ticket)| !ReadTicket::is_pending(ticket))
    }
}

impl Core {
    /// Returns the estimated microseconds of all work so far. Only differences are meaningful.
    pub fn get_total_work_us(&self) -> u64 {
        self.context.get_total_work_us()
    }

    /// Processes as much of `message` as the share of its sender's lab allows, and defers the rest.
    pub(super) fn schedule_message(&mut self, from: NodeId, message: PeerMessage) {
        use GossipMessage::*;
        use PeerMessage::{Gossip, Lineage};
        match message {
            Lineage(items) => self.schedule_list(from, items, Lineage),
            Gossip(Membership(items)) => self.schedule_list(from, items, |part| Gossip(Membership(part))),
            // The time for one item grows with the offender's shards.
            Gossip(Evidence(items)) => {
                items.into_iter().for_each(|item| self.schedule_part(from, Gossip(Evidence(vec![item]))))
            }
            Gossip(Successions(items)) => self.schedule_list(from, items, |part| Gossip(Successions(part))),
            Gossip(Sizes(items)) => self.schedule_list(from, items, |part| Gossip(Sizes(part))),
            PeerMessage::MembershipCheck(MembershipCheckMessage::Answer { id, updates })
                if !updates.is_empty() =>
            {
                self.schedule_list(from, updates, |part| Gossip(Membership(part)));
                // It follows them in their queue, and a queue that has dropped one of them drops it too.
                let answer = MembershipCheckMessage::Answer { id, updates: Vec::new() };
                self.schedule_in_class(from, PeerMessage::MembershipCheck(answer), WorkClass::Gossip)
            }
            message => self.schedule_part(from, message),
        }
    }

    /// Applies `updates` over as many flushes as they need, and then answers `token`.
    pub(super) fn schedule_publication(
        &mut self,
        token: u64,
        lab: LabId,
        updates: Vec<MembershipUpdate>,
    ) -> Result<(), Refusal> {
        let pending = self.deferred_input.publications.iter().filter(|publication| publication.lab == lab);
        if pending.count() >= MAX_PUBLICATIONS_PER_LAB {
            return Err(Refusal::Overloaded { retry_after_ms: 100 });
        }
        self.advance_publication(Publication {
            token,
            lab,
            remaining_parts: split_list(updates).iter().map(encode).collect(),
            first_error: None,
        });
        Ok(())
    }

    /// Answers `token` once everything that the ledger holds now is durable.
    pub(super) fn reply_when_durable(&mut self, token: u64, response: Response) {
        self.deferred_input.replies.push_back((self.context.ledger.appended_position(), token, response));
    }

    /// Call it before any new message is scheduled.
    pub(super) fn process_deferred_input(&mut self) {
        let durable_position = self.context.ledger.durable_position();
        while let Some((_, token, response)) =
            self.deferred_input.replies.pop_front_if(|(position, ..)| *position <= durable_position)
        {
            self.context.send_reply(token, response);
        }
        for (account, mut queue) in std::mem::take(&mut self.deferred_input.queues) {
            while self.context.has_work_share(account)
                && queue.has_ready_message()
                && let Some((from, message, byte_count, _)) = queue.messages.pop_front()
            {
                queue.byte_count -= byte_count;
                let message = match message {
                    QueuedMessage::Decoded(message) => message,
                    QueuedMessage::Updates(bytes) => {
                        PeerMessage::Gossip(GossipMessage::Membership(decode_part(&bytes)))
                    }
                };
                self.process_charged_message(Some(account), from, message);
            }
            if !queue.messages.is_empty() {
                self.deferred_input.queues.insert(account, queue);
            }
        }
        let get_account = |lab| Account { lab, class: WorkClass::Replication };
        while let Some((from, message)) =
            self.take_ready_audit(|core, lab| core.context.has_work_share(get_account(lab)))
        {
            let previous = self.context.switch_account(Some(get_account(from.lab)));
            self.process_message(from, message);
            self.context.switch_account(previous);
        }
        for publication in std::mem::take(&mut self.deferred_input.publications) {
            self.advance_publication(publication);
        }
        for id in &self.dirty {
            if let Some(local) = self.shards.get_mut(id) {
                local.continue_replays(&mut self.context, &mut self.gossip);
            }
        }
    }

    fn schedule_list<T: BorshSerialize>(
        &mut self,
        from: NodeId,
        items: Vec<T>,
        create_message: fn(Vec<T>) -> PeerMessage,
    ) {
        split_list(items).into_iter().for_each(|part| self.schedule_part(from, create_message(part)));
    }

    fn schedule_part(&mut self, from: NodeId, message: PeerMessage) {
        let class = match message {
            PeerMessage::Gossip(_) => WorkClass::Gossip,
            PeerMessage::MembershipCheck(MembershipCheckMessage::Request { revision, .. })
                if !self.context.has_lab_revision(&from, &revision) =>
            {
                WorkClass::Gossip
            }
            // Receipts and pings take constant time, so the admission control's estimate is exact.
            _ if message.may_overtake_commits() => return self.process_charged_message(None, from, message),
            _ => WorkClass::Replication,
        };
        self.schedule_in_class(from, message, class);
    }

    fn schedule_in_class(&mut self, from: NodeId, message: PeerMessage, class: WorkClass) {
        let account = Account { lab: from.lab, class };
        let ticket = self.prefetch_commit(from, &message);
        if ticket.is_none()
            && self.context.has_work_share(account)
            && !self.deferred_input.queues.contains_key(&account)
        {
            return self.process_charged_message(Some(account), from, message);
        }
        let queue = self.deferred_input.queues.entry(account).or_default();
        if queue.byte_count < MAX_QUEUE_BYTES {
            let byte_count = MESSAGE_OVERHEAD_BYTES + get_encoded_length(&message);
            queue.byte_count += byte_count;
            let message = match message {
                PeerMessage::Gossip(GossipMessage::Membership(updates)) => {
                    QueuedMessage::Updates(encode(&updates))
                }
                message => QueuedMessage::Decoded(message),
            };
            queue.messages.push_back((from, message, byte_count, ticket));
        }
    }

    fn process_charged_message(&mut self, account: Option<Account>, from: NodeId, message: PeerMessage) {
        let previous = self.context.switch_account(account);
        self.context.budgets.work_shares.add_work(match &message {
            PeerMessage::Lineage(items) | PeerMessage::Gossip(GossipMessage::Successions(items)) => {
                estimate_verification_us(items)
            }
            PeerMessage::CompareHeads(items) => estimate_verification_us(items),
            PeerMessage::Gossip(GossipMessage::Membership(items)) => estimate_verification_us(items),
            PeerMessage::Gossip(GossipMessage::Evidence(items)) => estimate_verification_us(items),
            PeerMessage::Gossip(GossipMessage::Sizes(items)) => estimate_verification_us(items),
            _ => 0,
        });
        if let Some(message) = self.defer_audit(from, message) {
            self.process_message(from, message);
        }
        self.activate_successions();
        self.context.switch_account(previous);
    }

    fn advance_publication(&mut self, mut publication: Publication) {
        let (context, account) =
            (&mut self.context, Account { lab: publication.lab, class: WorkClass::Request });
        let previous = context.switch_account(Some(account));
        while context.has_work_share(account)
            && let Some(bytes) = publication.remaining_parts.pop_front()
        {
            let updates = decode_part(&bytes);
            context.budgets.work_shares.add_work(estimate_verification_us(&updates));
            let error = self.gossip.publish_membership(context, updates).err();
            publication.first_error = publication.first_error.or(error);
        }
        context.switch_account(previous);
        match &publication.first_error {
            _ if !publication.remaining_parts.is_empty() => {
                self.deferred_input.publications.push(publication)
            }
            Some(error) => context.send_refusal(publication.token, Refusal::Invalid(error.to_string())),
            None => context.send_reply(publication.token, Response::Done),
        }
    }
}

pub(super) fn estimate_verification_us<T: BorshSerialize>(items: &[T]) -> u64 {
    SIGNED_ITEM_US * items.len() as u64 + get_encoded_length(&items) / VERIFIED_BYTES_PER_US
}

/// Only an update that no frame can deliver exceeds a decoding bound.
fn decode_part(bytes: &[u8]) -> Vec<MembershipUpdate> {
    decode(bytes).unwrap_or_default()
}

/// Each part ends at the first item past [`MAX_PART_US`].
fn split_list<T: BorshSerialize>(items: Vec<T>) -> VecDeque<Vec<T>> {
    let (mut parts, mut part, mut part_us) = (VecDeque::new(), Vec::new(), 0);
    for item in items {
        part_us += estimate_verification_us(std::slice::from_ref(&item));
        part.push(item);
        if part_us >= MAX_PART_US {
            parts.push_back(std::mem::take(&mut part));
            part_us = 0;
        }
    }
    parts.extend(Some(part).filter(|part| !part.is_empty()));
    parts
}
