//! Puts signed statements, and the ids of open requests, into arbitrary messages.

use std::sync::Arc;

use jesper_protocol::{
    LinkMessage, PeerMessage, ShardMessage,
    gossip::{GossipMessage, ShardSize},
    message::{AuditAnswer, AuditMessage, FetchReply, LogPosition},
};
use jesper_types::{wire::Request, *};
use rand::{Rng, seq::IndexedRandom};

use super::Generator;
use crate::workload::create_key;

impl Generator<'_> {
    pub fn generate_message(&mut self) -> PeerMessage {
        let id = self.shard.id;
        match (self.peer_request.take(), self.simulation.rng.random_range(0..10)) {
            (Some(PeerMessage::Shard(_, ShardMessage::Fetch(request))), _) => PeerMessage::Shard(
                id,
                ShardMessage::Fetched { id: request.id, reply: self.generate_fetch_reply() },
            ),
            (Some(PeerMessage::Audit(_, AuditMessage::Challenge { nonce, records })), _) => {
                let answers = records.iter().map(|_| match self.lab.changes_membership {
                    true => self.generate_variant(),
                    false => AuditAnswer::NotHeld,
                });
                PeerMessage::Audit(id, AuditMessage::Answer { nonce, answers: answers.collect() })
            }
            (_, 0..5) => PeerMessage::Shard(id, self.generate_shard_message()),
            (_, 5 | 6) => PeerMessage::Gossip(self.generate_gossip_message()),
            (_, 7) => PeerMessage::Audit(id, self.generate_variant()),
            _ => match self.generate_variant() {
                PeerMessage::Lineage(_) => {
                    PeerMessage::Lineage(self.generate_list(Self::generate_succession))
                }
                PeerMessage::CompareHeads(_) => {
                    PeerMessage::CompareHeads(self.generate_list(Self::generate_head))
                }
                PeerMessage::Link(_, LinkMessage::Request { hash, with_values, .. }) => {
                    PeerMessage::Link(id, LinkMessage::Request { key: create_key(0), hash, with_values })
                }
                PeerMessage::Link(_, links) => PeerMessage::Link(id, links),
                mut message => {
                    if let PeerMessage::Position { own, .. } = &mut message {
                        *own = Arc::new(
                            self.sign_payload(LogPosition { member: self.get_member(), ..own.payload }),
                        );
                    }
                    message
                }
            },
        }
    }

    pub fn generate_request(&mut self) -> Request {
        match self.generate_variant() {
            Request::Read(mut read) if self.is_selected(0.8) => {
                (read.shard, read.min_counter) = (self.shard.id, Counter::default());
                match self.is_selected(0.5) {
                    true => read.query = Query::point(create_key(0).as_bytes()),
                    false => read.query.range = self.shard.descriptor.range.clone(),
                }
                Request::Read(read)
            }
            Request::PublishMembership(_) => {
                Request::PublishMembership(self.generate_list(Self::generate_update))
            }
            Request::ReportHead(_) => Request::ReportHead(Box::new(self.generate_head())),
            Request::ReportEvidence(_) => Request::ReportEvidence(self.generate_evidence()),
            Request::Deliver(_) => Request::Deliver(self.generate_commit()),
            request => request,
        }
    }

    fn generate_shard_message(&mut self) -> ShardMessage {
        if self.is_selected(0.1) {
            return ShardMessage::Append {
                commit: self.generate_commit(),
                certificate: self.generate_value(),
                sync_delays: self.generate_value(),
            };
        }
        let mut message = self.generate_variant();
        match &mut message {
            _ if self.is_selected(0.1) => {}
            ShardMessage::Append { commit, .. } => *commit = self.generate_commit(),
            ShardMessage::Receipt { counter, receipt, .. } => {
                let head = self.generate_head();
                (*counter, *receipt) = (head.counter, self.sign_receipt(&head));
            }
            ShardMessage::Certificate(notice) => {
                *notice = self.generate_certified_head().as_ref().into();
            }
            ShardMessage::Probe(report) | ShardMessage::Report(report) => {
                let (report, head) = (Arc::make_mut(report), self.generate_head());
                report.incarnation = self.get_member().incarnation;
                report.last_receipt = Some(self.sign_receipt(&head));
                report.last_head = Some(head);
                report.certified = report.certified.is_some().then(|| self.generate_certified_head());
            }
            ShardMessage::Promise(promise) => **promise = self.generate_promise(),
            ShardMessage::Propose(plan) => {
                plan.shard = self.shard.id;
                let kept_count = self.simulation.rng.random_range(3..=REPLICA_COUNT);
                plan.replicas[..kept_count].copy_from_slice(&self.shard.descriptor.replicas[..kept_count]);
            }
            ShardMessage::Approve(approval) => {
                let (shard, replicas) = (self.shard.id, self.shard.descriptor.replicas);
                let plan = SealPlan { shard, replicas, ..self.generate_value() };
                *approval = Receipt {
                    member_index: self.get_member_index(),
                    signature: self.sign_payload(plan).signature,
                };
            }
            ShardMessage::Witness(witness) => {
                let (node, shard) = (self.get_member().node, self.shard.id);
                let payload = Witness { node, shard, ..self.generate_value() };
                **witness = self.sign_payload(payload);
            }
            _ => {}
        }
        message
    }

    fn generate_fetch_reply(&mut self) -> FetchReply {
        let replies = self.simulation.statements.fetch_replies.get(&self.shard.id);
        let observed = replies.and_then(|replies| replies.choose(&mut self.simulation.rng)).cloned();
        let mut reply = observed.filter(|_| self.is_selected(0.5)).unwrap_or_else(|| self.generate_variant());
        match &mut reply {
            FetchReply::Page { index, target, page } => {
                (*index, page.is_last) = (0, true);
                target.certified = self.generate_certified_head();
            }
            FetchReply::Tail { commits, anchor, certified, .. } => {
                commits.extend(self.generate_list(|generator| (generator.generate_commit(), Vec::new())));
                commits.rotate_right(usize::from(self.is_selected(0.5)));
                *anchor = anchor.is_some().then(|| self.generate_commit());
                *certified = Some(self.generate_certified_head());
            }
            _ => {}
        }
        reply
    }

    fn generate_gossip_message(&mut self) -> GossipMessage {
        let mut message = self.generate_variant();
        match &mut message {
            GossipMessage::Membership(updates) => *updates = self.generate_list(Self::generate_update),
            GossipMessage::Evidence(items) => *items = self.generate_list(Self::generate_evidence),
            GossipMessage::ExcessEvidence(evidence, _) => *evidence = self.generate_evidence(),
            GossipMessage::Successions(successions) => {
                *successions = self.generate_list(Self::generate_succession)
            }
            GossipMessage::Sizes(sizes) | GossipMessage::FirstSizes(sizes) => {
                *sizes = self.generate_list(|generator| {
                    let (shard, head) = (generator.shard.id, generator.generate_certified_head());
                    Arc::new(ShardSize { shard, head, proof: generator.generate_value() })
                });
            }
            _ => {}
        }
        message
    }
}
