//! The event trace of a replayed run: one line per event on standard output.

use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{FetchReply, Report},
};
use jesper_types::{
    Counter,
    wire::{Request, Response},
};

use crate::{
    network::{Packet, Payload},
    scheduler::{SECOND, START_TIME},
    simulation::Simulation,
};

const MAX_PAYLOAD_CHARACTERS: usize = 240;

impl Simulation {
    pub fn trace_event(&self, describe_event: impl FnOnce() -> String) {
        if self.is_tracing {
            println!("{:9.4} {}", (self.scheduler.now - START_TIME) as f64 / SECOND as f64, describe_event());
        }
    }

    pub fn trace_packet(&self, verb: &str, packet: &Packet) {
        let Packet { source, destination, payload } = packet;
        self.trace_event(|| {
            format!(
                "  {verb} {source:?} -> {destination:?} {:.MAX_PAYLOAD_CHARACTERS$}",
                format_payload(payload)
            )
        });
    }

    /// Traces every running node's view of its shards.
    pub fn trace_shards(&self) {
        for (index, core) in self.list_cores().filter(|_| self.is_tracing) {
            let status = core.get_status();
            self.trace_event(|| {
                format!(
                    "state Node({index}) incarnation {} evidence {} suspects {:?}",
                    status.member.incarnation,
                    status.evidence.len(),
                    status.suspicions
                )
            });
            for shard in status.shards {
                let members = core
                    .directory()
                    .get_shard(&shard.id)
                    .into_iter()
                    .flat_map(|shard| shard.descriptor.replicas);
                let replicas = Vec::from_iter(
                    members.map(|member| (self.node_indexes[&member.node], member.incarnation)),
                );
                let [last, certified] = [shard.last_counter, shard.certified_counter].map(format_counter);
                let flags = [
                    (shard.is_catching_up, " catching-up"),
                    (shard.is_forked, " forked"),
                    (shard.is_divergent, " divergent"),
                ];
                let flags: String =
                    flags.into_iter().filter_map(|(is_set, name)| is_set.then_some(name)).collect();
                let (id, owner, role) = (shard.id, shard.owner, shard.role);
                self.trace_event(|| format!("state Node({index}) {id:?} of {owner:?} {role:?} last {last} certified {certified}{flags} {replicas:?}"));
            }
        }
    }
}

/// Formats a counter as `TERM_NUMBER:NONCE_PREFIX.SEQUENCE`.
pub fn format_counter(counter: impl Into<Option<Counter>>) -> String {
    counter.into().map_or("none".into(), |Counter { term, sequence }| {
        format!("{}:{:02x}.{sequence}", term.number, term.nonce >> 56)
    })
}

fn format_payload(payload: &Payload) -> String {
    match payload {
        Payload::Peer(PeerMessage::Shard(shard, message)) => {
            format!("{shard:?} {}", format_shard_message(message))
        }
        Payload::Peer(PeerMessage::Lineage(successions)) => {
            format!("Lineage {:?}", Vec::from_iter(successions.iter().map(|succession| succession.parent())))
        }
        Payload::Peer(message) => format!("{message:?}"),
        Payload::Request(token, Request::Read(read)) => {
            format!("#{token} {:?} Read from {}", read.shard, format_counter(read.min_counter))
        }
        Payload::Request(token, Request::Freshness { shard, .. }) => format!("#{token} {shard:?} Freshness"),
        Payload::Request(token, request) => format!("#{token} {request:?}"),
        Payload::Response(token, Ok(Response::Saved(saved))) => {
            format!("#{token} Saved {}", saved.record.header.counter)
        }
        Payload::Response(token, Ok(Response::Page(page))) => {
            format!(
                "#{token} Page {} {:?}",
                format_counter(page.head.as_ref().map(|certified| certified.head.counter)),
                page.freshness
            )
        }
        Payload::Response(token, Ok(Response::Refused(refusal))) => format!("#{token} Refused: {refusal}"),
        Payload::Response(token, result) => format!("#{token} {result:?}"),
        Payload::LinkDown => "LinkDown".into(),
    }
}

fn format_shard_message(message: &ShardMessage) -> String {
    match message {
        ShardMessage::Append { commit, .. } => {
            format!("Append {:?} {}", commit.head.kind, format_counter(commit.head.counter))
        }
        ShardMessage::Receipt { counter, .. } => format!("Receipt {}", format_counter(*counter)),
        ShardMessage::Certificate(notice) => format!("Certificate {}", format_counter(notice.counter)),
        ShardMessage::Probe(report) => format!("Probe {}", format_report(report)),
        ShardMessage::Report(report) => format!("Report {}", format_report(report)),
        ShardMessage::Promise(promise) => format!(
            "Promise {} last {}",
            promise.term.number,
            format_counter(promise.last_head.as_ref().map(|head| head.counter))
        ),
        ShardMessage::Fetched { reply: FetchReply::Page { index, target, .. }, .. } => {
            format!("Fetched page {index} of {}", format_counter(target.certified.head.counter))
        }
        ShardMessage::Fetched { reply: FetchReply::Tail { commits, .. }, .. } => {
            format!(
                "Fetched tail {:?}",
                Vec::from_iter(commits.iter().map(|(commit, _)| format_counter(commit.head.counter)))
            )
        }
        _ => format!("{message:?}"),
    }
}

fn format_report(report: &Report) -> String {
    let last = format_counter(report.last_head.as_ref().map(|head| head.counter));
    let certified = format_counter(report.certified.as_ref().map(|certified| certified.head.counter));
    format!("last {last} certified {certified} promised {}", report.promised_term.number)
}
