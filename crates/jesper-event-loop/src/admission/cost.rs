//! Estimates what input costs the core's thread. Only the ratios matter for fairness; the scale sets the length of
//! a busy iteration.

use jesper_net::MAX_FRAME_BYTES;
use jesper_protocol::gossip::GossipMessage;
use jesper_protocol::message::FetchReply;
use jesper_protocol::{DistributionMessage, PeerMessage, ShardMessage};
use jesper_types::RECEIPTS_NAMESPACE;
use jesper_types::wire::{LockAction, Request, Response};

use super::{Class, Cost};
use crate::Input;

const FRAME_US: u64 = 4;
const BYTES_PER_US: u64 = 400;
const RELAYED_BYTES_PER_US: u64 = 1600;
/// The memory of a decoded certificate beyond its encoding, which can have as few as 8 bytes.
const UPDATE_OVERHEAD_BYTES: usize = 1536;
/// A signature check and the update of a whole tree path.
const COMMIT_US: u64 = 30;
const MUTATION_US: u64 = 8;
/// Two signatures in a batch.
const WORK_RECEIPT_US: u64 = 30;
/// A report, promise or other message that can need a few signature checks.
const SIGNED_MESSAGE_US: u64 = 20;
const PROOF_US: u64 = 10;
const SERVED_RECORD_US: u64 = 2;
const IMPORTED_RECORD_US: u64 = 3;
/// Routes, status, evidence and the other requests that scan state or check signatures.
const CONTROL_REQUEST_US: u64 = 100;

/// Returns `None` for input that no lab caused.
pub fn estimate_input_cost<R>(input: &Input<R>) -> Option<Cost> {
    let (lab, byte_count, (class, work_us, is_commit)) = match input {
        Input::Message { from, message, byte_count } => {
            (from.lab, *byte_count as u64 + count_referenced_bytes(message), classify_message(message))
        }
        Input::Request { principal, request, byte_count, .. } => {
            (principal.lab(), *byte_count as u64, (Class::Request, estimate_request_cost(request), false))
        }
        _ => return None,
    };
    // The queues are bounded by this estimate, so it must cover the memory too.
    let overhead_bytes = (count_updates(input) * UPDATE_OVERHEAD_BYTES) as u64;
    let cpu_us = FRAME_US + work_us + (byte_count + overhead_bytes) / BYTES_PER_US;
    Some(Cost { lab, class, cpu_us, disk_bytes: if is_commit { byte_count } else { 0 } })
}

/// Returns the microseconds that `response` took beyond the estimate for its request.
pub fn estimate_response_cost(response: &Response) -> u64 {
    let Response::Page(page) = response else { return 0 };
    let values = page.records.iter().filter_map(|record| record.value.as_ref());
    let byte_count: usize = values.map(|value| value.len()).sum();
    page.records.len() as u64 * SERVED_RECORD_US + byte_count as u64 / BYTES_PER_US
}

fn count_updates<R>(input: &Input<R>) -> usize {
    match input {
        Input::Message { message: PeerMessage::Gossip(GossipMessage::Membership(updates)), .. }
        | Input::Request {
            request:
                Request::PublishMembership(updates)
                | Request::LockMembership { action: LockAction::Publish(updates), .. },
            ..
        } => updates.len(),
        _ => 0,
    }
}

fn estimate_request_cost(request: &Request) -> u64 {
    match request {
        Request::Write(_) => MUTATION_US,
        Request::Read(_) | Request::WaitForChange { .. } => PROOF_US,
        Request::ReadBarrier { .. } => 2 * PROOF_US,
        // Services have their own thread and their own limits per lab.
        Request::Freshness { .. }
        | Request::SavedFreshness { .. }
        | Request::PageFreshness { .. }
        | Request::UploadStatus { .. }
        | Request::Service { .. } => 0,
        _ => CONTROL_REQUEST_US,
    }
}

/// Returns the size of the values that reached this node ahead of the commit in `message`.
fn count_referenced_bytes(message: &PeerMessage) -> u64 {
    let PeerMessage::Distribution(DistributionMessage::Append { references, .. }) = message else { return 0 };
    references
        .iter()
        .map(|reference| u64::from(reference.byte_count))
        .sum::<u64>()
        .min(MAX_FRAME_BYTES as u64)
}

/// Returns the class, the microseconds of work, and whether the message is a commit.
fn classify_message(message: &PeerMessage) -> (Class, u64, bool) {
    match message {
        PeerMessage::Distribution(DistributionMessage::Piece { bytes, relay_mask, .. }) => {
            let relayed_bytes = u64::from(relay_mask.count_ones()) * bytes.len() as u64;
            (Class::Replication, relayed_bytes / RELAYED_BYTES_PER_US, false)
        }
        PeerMessage::Shard(_, ShardMessage::Append { commit, .. })
        | PeerMessage::Distribution(DistributionMessage::Append { commit, .. }) => {
            let mutations = commit.body.mutations();
            let receipts =
                mutations.iter().filter(|mutation| mutation.key.is_in_namespace(RECEIPTS_NAMESPACE));
            let work_us =
                COMMIT_US + MUTATION_US * mutations.len() as u64 + WORK_RECEIPT_US * receipts.count() as u64;
            (Class::Replication, work_us, true)
        }
        PeerMessage::Shard(_, ShardMessage::Fetched { reply: FetchReply::Page { page, .. }, .. }) => {
            (Class::Replication, IMPORTED_RECORD_US * page.items.len() as u64, false)
        }
        _ if message.may_overtake_commits() => (Class::Control, 0, false),
        _ => (Class::Replication, SIGNED_MESSAGE_US, false),
    }
}
