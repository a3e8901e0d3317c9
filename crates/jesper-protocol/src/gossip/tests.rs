//! Runs the gossip of a whole pool over an in-memory network.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jesper_store::{Ledger, MemoryDisk, StoreConfig};
use jesper_tree::{Forest, Leaf, Root};
use jesper_types::*;

use super::evidence_set::MAX_EVIDENCE_PER_SHARD;
use super::{Gossip, GossipMessage, ShardSize};
use crate::context::Context;
use crate::gossip_message::ForkTime;
use crate::test_values::build_counter;
use crate::{Output, PeerMessage, SECOND};

/// Both the tick interval and the one-way message delay.
const STEP: u64 = SECOND / 10;

struct Network {
    pool: GeneratedPool,
    nodes: BTreeMap<NodeId, (Gossip, Context)>,
    /// These nodes neither send nor receive.
    isolated: BTreeSet<NodeId>,
    message_count: usize,
    succession_count: usize,
}

impl Network {
    fn new(node_counts: &[usize]) -> Self {
        Self::from_pool(GeneratedPool::new(1, node_counts, PoolSettings::default()))
    }

    fn from_pool(pool: GeneratedPool) -> Self {
        let mut network = Self {
            pool,
            nodes: BTreeMap::new(),
            isolated: BTreeSet::new(),
            message_count: 0,
            succession_count: 0,
        };
        for node in network.pool.membership.clone().list_nodes() {
            network.start_node(
                node,
                Ledger::format(Arc::new(MemoryDisk::new(1)), StoreConfig::default(), 0).unwrap(),
            );
        }
        network
    }

    fn start_node(&mut self, node: NodeId, ledger: Ledger) {
        let (key, membership) =
            (self.pool.get_node_key(&node).clone(), Arc::new(self.pool.membership.clone()));
        let mut context = Context::new(node, key, membership, ledger, [0; 32], 0);
        context.spill_directory = Some(std::env::temp_dir());
        let gossip = Gossip::new(&mut context);
        context.load_successions();
        self.nodes.insert(node, (gossip, context));
    }

    fn run_for(&mut self, duration: u64) {
        for _ in 0..duration / STEP {
            let mut messages = Vec::new();
            for (&from, (gossip, context)) in &mut self.nodes {
                context.now += STEP;
                gossip.handle_tick(context);
                messages.extend(context.outbox.outputs.drain(..).map(|output| (from, output)));
            }
            self.message_count += messages.len();
            for (from, output) in messages {
                let (to, message) = match output {
                    Output::Send(to, PeerMessage::Gossip(message)) => (to, message),
                    // The node core answers this request. Gossip must converge without the answer.
                    Output::Send(_, PeerMessage::RequestLineage(_)) => continue,
                    _ => panic!("unexpected {output:?}"),
                };
                if !self.isolated.contains(&from) && !self.isolated.contains(&to) {
                    self.deliver_message(from, to, message);
                }
            }
        }
    }

    fn deliver_message(&mut self, from: NodeId, to: NodeId, message: GossipMessage) {
        if let GossipMessage::Successions(successions) = &message {
            self.succession_count += successions.len();
        }
        let (gossip, context) = self.nodes.get_mut(&to).unwrap();
        gossip.handle_message(context, from, message);
    }

    /// Delivers `message` to the first directory node of lab 0.
    fn inject_message(&mut self, message: GossipMessage) {
        let node = self.pool.labs[0].get_node(0);
        self.deliver_message(node, node, message);
    }

    fn count_nodes(&self, predicate: impl Fn(&Gossip, &Context) -> bool) -> usize {
        self.nodes.values().filter(|(gossip, context)| predicate(gossip, context)).count()
    }

    fn get_first_descriptor(&self) -> Descriptor {
        self.pool.membership.get_lab(&self.pool.labs[0].id).unwrap().first_descriptor.clone()
    }

    /// Signs and receipts a head of a shard of lab 0, after `edit` has set its fields.
    fn certify_head(
        &self,
        descriptor: &Descriptor,
        sequence: u64,
        edit: impl FnOnce(&mut Head),
    ) -> CertifiedHead {
        let signer = Member { node: self.pool.labs[0].get_node(0), incarnation: 0 };
        let mut head = Head {
            shard: descriptor.compute_id(),
            counter: Counter { term: Term::default(), sequence },
            kind: HeadKind::Write,
            signer,
            timestamp: 0,
            tree_root: [0; 32],
            batch_root: [0; 32],
            log_root: [0; 32],
        };
        edit(&mut head);
        let sign_receipt = |member_index: u8| {
            let member = descriptor.replicas[usize::from(member_index)];
            let payload = ReceiptPayload { head_hash: head.compute_hash(), member };
            Receipt {
                member_index,
                signature: self.pool.get_node_key(&member.node).sign(&self.pool.config.id, payload).signature,
            }
        };
        let receipts = (0..QUORUM_SIZE as u8).map(sign_receipt).collect();
        CertifiedHead {
            head: self.pool.get_node_key(&signer.node).sign(&self.pool.config.id, head),
            receipts,
        }
    }

    fn create_fork(&self, sequence: u64, root_bytes: [u8; 2]) -> Evidence {
        self.create_fork_at(Counter { term: Term::default(), sequence }, root_bytes)
    }

    fn create_fork_at(&self, counter: Counter, root_bytes: [u8; 2]) -> Evidence {
        let descriptor = self.get_first_descriptor();
        let branches = root_bytes.map(|byte| Branch {
            head: self
                .certify_head(&descriptor, 0, |head| (head.counter, head.tree_root) = (counter, [byte; 32]))
                .head,
            descriptor: descriptor.clone(),
        });
        Evidence::new_fork(branches, Conflict::SameCounter)
    }

    fn create_split(&self, parent: &Descriptor, sequence: u64, key: u8) -> Arc<Succession> {
        let origin = Origin {
            parent: parent.compute_id(),
            counter: Counter { term: Term::default(), sequence },
            tree_root: [0; 32],
        };
        let ranges = [
            KeyRange { end: Some(vec![key]), ..parent.range.clone() },
            KeyRange { start: vec![key], ..parent.range.clone() },
        ];
        let halves = ranges.into_iter().zip(parent.slot.split());
        let successors =
            halves.map(|(range, slot)| Descriptor { range, slot, origin: Some(origin), ..parent.clone() });
        let seal = Seal {
            successors: successors.collect(),
            forced: None,
            approvals: Vec::new(),
            excluded: Vec::new(),
        };
        let certified = self.certify_head(parent, sequence, |head| {
            (head.kind, head.batch_root) = (HeadKind::Seal, seal.compute_hash())
        });
        Arc::new(Succession {
            seal,
            certificate: Certificate { certified, ancestor: None },
            witnesses: Vec::new(),
        })
    }

    fn create_size(&self, descriptor: &Descriptor, sequence: u64, byte_count: u64) -> ShardSize {
        let mut forest = Forest::new();
        let root = forest
            .update(
                Root::EMPTY,
                &[(b"key", Leaf { digest: [0; 32], is_live: true, byte_count, sequence, ..Leaf::default() })],
            )
            .unwrap();
        let head =
            self.certify_head(descriptor, sequence, |head| head.tree_root = forest.get_root_hash(root));
        ShardSize {
            shard: descriptor.compute_id(),
            head: head.into(),
            proof: forest.prove(root, &Query::for_summary()),
        }
    }
}

#[test]
fn evidence_and_membership_reach_running_nodes_at_once_and_isolated_nodes_after_healing() {
    let mut network = Network::new(&[5; 20]);
    network.isolated =
        network.pool.labs[14..].iter().flat_map(|lab| (0..5).map(|index| lab.get_node(index))).collect();
    let drained_node = network.pool.labs[1].get_node(4);
    let update = network.pool.labs[1]
        .update_list(&network.pool.config.id, |list| list.nodes[4].state = NodeState::Draining);
    network.inject_message(GossipMessage::Membership(vec![update]));
    network.inject_message(GossipMessage::Evidence(vec![network.create_fork(1, [1, 2])]));
    let has_both = |gossip: &Gossip, context: &Context| {
        gossip.list_evidence().count() == 1 && !context.membership.is_active(&drained_node)
    };
    network.run_for(SECOND * 9 / 10);
    assert_eq!(network.count_nodes(has_both), 70);

    network.run_for(5 * SECOND);
    network.isolated.clear();
    network.run_for(3 * SECOND);
    assert_eq!(network.count_nodes(has_both), 100);

    let (_, context) = network.nodes.remove(&drained_node).unwrap();
    network.start_node(drained_node, context.ledger);
    assert_eq!(network.count_nodes(has_both), 100);
}

#[test]
fn empty_disk_does_not_restart_an_ended_penalty() {
    let mut network = Network::new(&[2; 6]);
    let forks = Vec::from_iter((0..6).map(|sequence| network.create_fork(sequence, [1, 2])));
    network.inject_message(GossipMessage::Evidence(forks));
    network.run_for(2 * SECOND);
    let is_penalized = |gossip: &Gossip, context: &Context| !gossip.list_penalized_labs(context).is_empty();
    assert_eq!(network.count_nodes(is_penalized), 12);

    let node = network.pool.labs[3].get_node(1);
    network
        .start_node(node, Ledger::format(Arc::new(MemoryDisk::new(1)), StoreConfig::default(), 9).unwrap());
    let now = network.pool.membership.limits().fork_penalty_ms * crate::MILLISECOND + 10 * SECOND;
    network.nodes.values_mut().for_each(|(_, context)| context.now = now);
    network.run_for(5 * SECOND);
    assert_eq!(network.count_nodes(|gossip, _| gossip.list_evidence().count() == 6), 12);
    assert_eq!(network.count_nodes(is_penalized), 0);

    let (_, mut context) = network.nodes.remove(&node).unwrap();
    assert!(!is_penalized(&Gossip::new(&mut context), &context));
}

#[test]
fn pages_of_evidence_are_bounded_and_start_with_the_unpadded_items() {
    let mut network = Network::new(&[1; 6]);
    let create_padded_fork = |index: u8| {
        let range = KeyRange { start: vec![index], end: Some(vec![index; 30_000]) };
        let descriptor = Descriptor { range, ..network.get_first_descriptor() };
        let branches = [1, 2].map(|byte| Branch {
            head: network.certify_head(&descriptor, 0, |head| head.tree_root = [byte; 32]).head,
            descriptor: descriptor.clone(),
        });
        Evidence::new_fork(branches, Conflict::SameCounter)
    };
    let (padded_forks, fork) =
        (Vec::from_iter((0..40).map(create_padded_fork)), network.create_fork(1, [1, 2]));
    let (gossip, context) = network.nodes.values_mut().next().unwrap();
    for evidence in padded_forks.into_iter().chain([fork.clone()]) {
        gossip.publish_evidence(context, evidence).unwrap();
    }
    let (mut ids, mut page_lengths) = (Vec::new(), Vec::new());
    while ids.len() < 41 {
        let page = gossip.list_evidence_page(context, &ids, wire::EVIDENCE_PAGE_BYTES);
        assert_eq!(page[0].compute_id() == fork.compute_id(), ids.is_empty());
        ids.extend(page.iter().map(Evidence::compute_id));
        ids.sort();
        page_lengths.push(page.len());
    }
    assert_eq!(page_lengths, [19, 18, 4]);
    assert_eq!(ids, gossip.evidence.list_ids());
}

/// The node learns of the shard late, as a new replica does. Of its neighbours, only directory nodes hold the excess fork.
#[test]
fn late_excess_fork_does_not_restart_an_ended_penalty() {
    let mut network = Network::new(&[1, 1, 1, 1, 1, 1, 40]);
    let split = network.create_split(&network.get_first_descriptor(), 1, 100);
    network.inject_message(GossipMessage::Successions(vec![split.clone()]));
    network.run_for(4 * SECOND);
    let create_common_fork = |sequence| network.create_fork_at(build_counter(9, sequence), [1, 2]);
    let mut forks = Vec::from_iter((0..MAX_EVIDENCE_PER_SHARD as u64).map(create_common_fork));
    let excess_fork = network.create_fork(0, [1, 2]);
    forks.push(excess_fork.clone());
    network.inject_message(GossipMessage::Evidence(forks));
    network.run_for(20 * SECOND);
    let now = network.pool.membership.limits().fork_penalty_ms * crate::MILLISECOND + 100 * SECOND;
    network.nodes.values_mut().for_each(|(_, context)| context.now = now);

    let is_penalized = |gossip: &Gossip, context: &Context| !gossip.list_penalized_labs(context).is_empty();
    let node = network.pool.labs[6].get_node(39);
    let (gossip, context) = network.nodes.get_mut(&node).unwrap();
    context.add_succession(&split).unwrap();
    gossip.publish_evidence(context, excess_fork.clone()).unwrap();
    assert!(gossip.evidence.is_excess(&excess_fork));
    assert_eq!(network.count_nodes(is_penalized), 1);
    network.run_for(10 * SECOND);
    assert_eq!(network.count_nodes(is_penalized), 0);
}

#[test]
fn two_labs_cannot_shorten_a_penalty() {
    let mut network = Network::new(&[2; 6]);
    let now = network.pool.membership.limits().fork_penalty_ms * crate::MILLISECOND;
    network.nodes.values_mut().for_each(|(_, context)| context.now = now);
    let (fork, target) = (network.create_fork(1, [1, 2]), network.pool.labs[5].get_node(0));
    network.inject_message(GossipMessage::Evidence(vec![fork.clone()]));
    network.run_for(3 * SECOND);
    let false_time = ForkTime { id: fork.compute_id(), first_held_at: 0 };
    let (gossip, context) = &network.nodes[&target];
    let checksums = gossip.compute_checksums(context, &target);
    let summary =
        GossipMessage::Summary { checksums, sent_at: now, is_reply: true, fork_time: Some(false_time) };
    for (lab_index, node_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let liar = network.pool.labs[lab_index].get_node(node_index);
        network.deliver_message(liar, target, summary.clone());
        network.deliver_message(liar, target, GossipMessage::ExcessEvidence(fork.clone(), 0));
        network.deliver_message(liar, target, GossipMessage::ForkTimes(vec![false_time]));
    }
    let is_query = |output: &Output| {
        matches!(output, Output::Send(_, PeerMessage::Gossip(GossipMessage::ForkTimeRequest(_))))
    };
    assert_eq!(network.nodes[&target].1.outbox.outputs.iter().filter(|output| is_query(output)).count(), 5);
    network.run_for(5 * SECOND);
    assert_eq!(network.count_nodes(|gossip, context| !gossip.list_penalized_labs(context).is_empty()), 12);
}

#[test]
fn node_whose_neighbours_are_in_its_own_lab_keeps_clock_samples() {
    let mut network = Network::new(&[40, 1, 1, 1, 1, 1]);
    network.run_for(20 * SECOND);
    for _ in 0..8 {
        network.run_for(10 * SECOND);
        let rejects_id_despite_local_clock = |_: &Gossip, context: &Context| {
            let future = context.now + 3600 * SECOND;
            let id = RequestId { created_at: future, ..RequestId::default() };
            context.peers.clocks.check_request_id(id, future, 0).is_err()
        };
        assert_eq!(network.count_nodes(rejects_id_despite_local_clock), 45);
    }
}

#[test]
fn node_with_an_empty_disk_announces_its_incarnation() {
    let mut network = Network::new(&[2; 6]);
    let node = network.pool.labs[3].get_node(1);
    network
        .start_node(node, Ledger::format(Arc::new(MemoryDisk::new(1)), StoreConfig::default(), 9).unwrap());
    network.run_for(SECOND);
    assert_eq!(network.count_nodes(|_, context| context.membership.get_member(&node).incarnation == 9), 12);
}

#[test]
fn evidence_is_verified_and_converges_on_the_newest_forks_at_the_bound() {
    let mut network = Network::new(&[1; 6]);
    let forks: Vec<_> = (0..100).map(|sequence| network.create_fork(sequence, [1, 2])).collect();
    let other_node = network.pool.labs[5].get_node(0);
    network.inject_message(GossipMessage::Evidence(vec![network.create_fork(1000, [1, 1])]));
    network.inject_message(GossipMessage::Evidence(forks[..70].to_vec()));
    network.deliver_message(other_node, other_node, GossipMessage::Evidence(forks[70..].to_vec()));
    network.run_for(2 * SECOND);
    let mut expected: Vec<_> =
        forks[100 - MAX_EVIDENCE_PER_SHARD..].iter().map(Evidence::compute_id).collect();
    expected.sort_unstable();
    assert_eq!(network.count_nodes(|gossip, _| gossip.evidence.list_ids() == expected), 6);
}

#[test]
fn successions_reach_exactly_the_owner_and_directory_nodes() {
    let mut network = Network::new(&[6; 8]);
    let owner = network.pool.labs[0].id;
    network.isolated = [network.pool.labs[0].get_node(5), network.pool.labs[4].get_node(1)].into();
    let first = network.create_split(&network.get_first_descriptor(), 1, 100);
    let second = network.create_split(&first.seal.successors[1], 2, 200);
    network.inject_message(GossipMessage::Successions(vec![first, second]));
    let knows_all = |_: &Gossip, context: &Context| context.shard_registry.count_shards(&owner) == 3;
    network.run_for(2 * SECOND);
    assert_eq!(network.count_nodes(knows_all), 6 + 7 * DIRECTORY_NODE_COUNT - 2);
    network.isolated.clear();
    network.run_for(15 * SECOND);
    assert_eq!(network.count_nodes(knows_all), 6 + 7 * DIRECTORY_NODE_COUNT);
}

/// The ticks of this network coincide, so more neighbours announce a seal at once than in a real pool.
#[test]
fn directory_nodes_receive_a_succession_less_than_twice_on_average() {
    let mut network = Network::new(&[3; 20]);
    let (owner, split) =
        (network.pool.labs[0].id, network.create_split(&network.get_first_descriptor(), 1, 100));
    network.run_for(10 * SECOND);
    network.inject_message(GossipMessage::Successions(vec![split]));
    network.run_for(3 * SECOND);
    assert_eq!(network.count_nodes(|_, context| context.shard_registry.count_shards(&owner) == 2), 60);
    assert!(network.succession_count < 2 * 60, "{} copies", network.succession_count);
}

#[test]
fn directory_nodes_forward_whole_successions_until_level_6_is_active() {
    let mut network = Network::from_pool(GeneratedPool::new(1, &[1; 8], PoolSettings::default()).at_level(5));
    let split = network.create_split(&network.get_first_descriptor(), 1, 100);
    network.run_for(SECOND);
    network.inject_message(GossipMessage::Successions(vec![split]));
    let (gossip, context) = network.nodes.get_mut(&network.pool.labs[0].get_node(0)).unwrap();
    gossip.handle_tick(context);
    let levels = context.outbox.outputs.iter().filter_map(|output| match output {
        Output::Send(
            _,
            message @ PeerMessage::Gossip(GossipMessage::Seals(_) | GossipMessage::Successions(_)),
        ) => Some(message.get_level()),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(levels), [5].into());
}

#[test]
fn announcer_that_withholds_a_succession_does_not_delay_it() {
    let mut network = Network::new(&[3; 20]);
    let (owner, split) =
        (network.pool.labs[0].id, network.create_split(&network.get_first_descriptor(), 1, 100));
    network.run_for(10 * SECOND);
    let announcer = network.pool.labs[7].get_node(0);
    network.isolated = [announcer].into();
    let seals = vec![[split.parent(), split.seal.successors[0].compute_id()]];
    for node in Vec::from_iter(network.nodes.keys().copied()) {
        network.deliver_message(announcer, node, GossipMessage::Seals(seals.clone()));
    }
    network.inject_message(GossipMessage::Successions(vec![split]));
    network.run_for(3 * SECOND);
    assert_eq!(network.count_nodes(|_, context| context.shard_registry.count_shards(&owner) == 2), 59);
}

#[test]
fn directory_node_announces_the_successions_of_one_tick_together() {
    let mut network = Network::new(&[1; 8]);
    let first = network.create_split(&network.get_first_descriptor(), 1, 100);
    let second = network.create_split(&first.seal.successors[1], 2, 200);
    network.run_for(SECOND);
    [first, second]
        .into_iter()
        .for_each(|split| network.inject_message(GossipMessage::Successions(vec![split])));
    let (gossip, context) = network.nodes.get_mut(&network.pool.labs[0].get_node(0)).unwrap();
    gossip.handle_tick(context);
    let batch_lengths = context.outbox.outputs.iter().filter_map(|output| match output {
        Output::Send(_, PeerMessage::Gossip(GossipMessage::Seals(batch))) => Some(batch.len()),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(batch_lengths), [2].into());
}

#[test]
fn directory_with_a_spill_file_holds_no_succession_and_gives_the_same_answers() {
    let network = Network::new(&[1; 6]);
    let (membership, owner) = (&network.pool.membership, network.pool.labs[0].id);
    let first = network.create_split(&network.get_first_descriptor(), 1, 100);
    let splits = [first.clone(), network.create_split(&first.seal.successors[1], 2, 200)];
    let expected = [&first.seal.successors[0], &splits[1].seal.successors[0]];
    let spilling = ShardRegistry::with_spill_file(membership, &std::env::temp_dir());
    for (mut directory, is_spilling) in [(spilling, true), (ShardRegistry::new(membership), false)] {
        splits.iter().for_each(|split| directory.add_trusted_succession(split));
        assert_eq!(Arc::strong_count(&splits[1]) == 1, is_spilling);
        let shards = directory.list_shards(&owner, &KeyRange { start: vec![50], end: Some(vec![200]) });
        assert!(
            shards
                .iter()
                .map(|shard| (shard.id, &shard.descriptor))
                .eq(expected.map(|half| (half.compute_id(), half)))
        );
        assert_eq!(directory.get_lineage(&shards[1].id), splits);
        assert_eq!(directory.list_descendants(&first.parent(), &KeyRange::full(), 9), splits);
        assert_eq!(directory.list_descendants(&first.parent(), &KeyRange::point([50]), 9), splits[..1]);
    }
}

#[test]
fn usage_counts_only_the_newest_certified_sizes_of_current_shards() {
    let mut network = Network::new(&[5; 6]);
    let parent = network.get_first_descriptor();
    let assert_usage_after = |network: &mut Network, sizes: Vec<ShardSize>, expected: u64| {
        sizes.into_iter().for_each(|size| network.inject_message(GossipMessage::Sizes(vec![size.into()])));
        network.run_for(4 * SECOND);
        assert_eq!(network.count_nodes(|gossip, _| gossip.get_usage(&parent.owner) == expected), 30);
    };
    let (older, newer) = (network.create_size(&parent, 1, 50), network.create_size(&parent, 2, 1000));
    let wrong_proof = ShardSize { proof: older.proof.clone(), ..network.create_size(&parent, 3, 1000) };
    let mut uncertified = network.create_size(&parent, 4, 1);
    Arc::make_mut(&mut uncertified.head).receipts.pop();
    assert_usage_after(&mut network, vec![newer, older, wrong_proof, uncertified], 1000);

    let split = network.create_split(&parent, 5, 100);
    let early_sizes = split.seal.successors.iter().map(|half| network.create_size(half, 6, 600)).collect();
    assert_usage_after(&mut network, early_sizes, 1000);
    network.inject_message(GossipMessage::Successions(vec![split]));
    assert_usage_after(&mut network, Vec::new(), 1200);
}

#[test]
fn a_first_report_spreads_only_if_the_size_is_unknown_or_has_changed_much() {
    let mut network = Network::new(&[2; 6]);
    let descriptor = network.get_first_descriptor();
    for (sequence, byte_count, expected) in [(1, 1000, 1000), (2, 2000, 1000), (3, 1 << 40, 1 << 40)] {
        let size = network.create_size(&descriptor, sequence, byte_count);
        network.inject_message(GossipMessage::FirstSizes(vec![size.into()]));
        network.run_for(4 * SECOND);
        assert_eq!(network.count_nodes(|gossip, _| gossip.get_usage(&descriptor.owner) == expected), 12);
    }
}

#[test]
fn a_restarted_directory_node_does_not_forward_the_sizes_that_it_copies() {
    let mut network = Network::new(&[2; 6]);
    let (descriptor, node) = (network.get_first_descriptor(), network.pool.labs[0].get_node(0));
    let size = Arc::new(network.create_size(&descriptor, 1, 1000));
    network.run_for(3 * SECOND);
    for expected_count in [1, 0] {
        network.inject_message(GossipMessage::Sizes(vec![size.clone()]));
        let (gossip, context) = network.nodes.remove(&node).unwrap();
        assert_eq!(gossip.changed_sizes.len(), expected_count);
        assert_eq!(gossip.get_usage(&descriptor.owner), 1000);
        network.start_node(node, context.ledger);
    }
}

#[test]
fn idle_node_sends_a_message_every_few_seconds_at_any_pool_size() {
    for node_counts in [[2; 6].as_slice(), &[2; 30], &[40; 6]] {
        let mut network = Network::new(node_counts);
        network.run_for(20 * SECOND);
        network.message_count = 0;
        network.run_for(60 * SECOND);
        let message_count = network.message_count / network.nodes.len();
        assert!((6..=24).contains(&message_count), "{message_count} messages per node of {node_counts:?}");
    }
}

#[test]
fn burst_of_forks_reaches_every_node_with_few_messages() {
    const FORK_COUNT: usize = 50;
    let mut network = Network::new(&[20; 10]);
    network.run_for(18 * SECOND);
    network.isolated = [network.pool.labs[3].get_node(0), network.pool.labs[4].get_node(1)].into();
    network.message_count = 0;
    for index in 0..FORK_COUNT {
        let evidence = network.create_fork(index as u64, [1, 2]);
        let (gossip, context) = network.nodes.get_mut(&network.pool.labs[index % 10].get_node(9)).unwrap();
        gossip.publish_evidence(context, evidence).unwrap();
        network.run_for(SECOND / 5);
    }
    // A flood of each item would take five messages per node.
    assert!(
        network.message_count < 2 * FORK_COUNT * network.nodes.len(),
        "{} messages",
        network.message_count
    );
    let has_all = |gossip: &Gossip| gossip.list_evidence().count() == FORK_COUNT;
    network.run_for(SECOND / 2);
    assert_eq!(network.count_nodes(|gossip, _| gossip.is_directory_node && has_all(gossip)), 28);
    network.run_for(4 * SECOND);
    assert_eq!(network.count_nodes(|gossip, _| has_all(gossip)), 198);
}

/// The forks follow each other so closely that only the first is flooded.
#[test]
fn burst_of_forks_spreads_while_every_directory_node_is_silent() {
    const FORK_COUNT: usize = 10;
    let mut network = Network::new(&[20; 10]);
    network.run_for(18 * SECOND);
    let directory_nodes = network.nodes.iter().filter(|(_, (gossip, _))| gossip.is_directory_node);
    network.isolated = directory_nodes.map(|(node, _)| *node).collect();
    for index in 0..FORK_COUNT {
        let evidence = network.create_fork(index as u64, [1, 2]);
        let (gossip, context) = network.nodes.get_mut(&network.pool.labs[index % 10].get_node(9)).unwrap();
        gossip.publish_evidence(context, evidence).unwrap();
        network.run_for(SECOND);
    }
    network.run_for(15 * SECOND);
    assert_eq!(network.count_nodes(|gossip, _| gossip.list_evidence().count() == FORK_COUNT), 170);
}

#[test]
fn node_that_has_missed_a_flood_catches_up_long_before_the_next_keepalive() {
    let mut network = Network::new(&[4; 8]);
    network.run_for(18 * SECOND);
    for fork_count in 1..=4 {
        network.isolated = [network.pool.labs[fork_count].get_node(3)].into();
        network.inject_message(GossipMessage::Evidence(vec![network.create_fork(fork_count as u64, [1, 2])]));
        network.run_for(SECOND);
        assert_eq!(network.count_nodes(|gossip, _| gossip.list_evidence().count() == fork_count), 31);
        network.isolated.clear();
        network.run_for(4 * SECOND);
        assert_eq!(network.count_nodes(|gossip, _| gossip.list_evidence().count() == fork_count), 32);
    }
}

#[test]
fn large_lab_follows_the_usage_closely_only_near_the_quota() {
    let mut network = Network::new(&[40, 1, 1, 1, 1, 1]);
    let (descriptor, quota) = (network.get_first_descriptor(), network.pool.membership.get_storage_quota(0));
    network.run_for(4 * SECOND);
    for (sequence, byte_count, prompt_count) in [(1, 1000, 8), (2, quota - 1000, 8), (3, quota, 45)] {
        let size = network.create_size(&descriptor, sequence, byte_count);
        network.inject_message(GossipMessage::Sizes(vec![size.into()]));
        let has_usage = |gossip: &Gossip, _: &Context| gossip.get_usage(&descriptor.owner) == byte_count;
        network.run_for(4 * SECOND);
        assert_eq!(network.count_nodes(has_usage), prompt_count);
        network.run_for(16 * SECOND);
        assert_eq!(network.count_nodes(has_usage), 45);
    }
}

#[test]
fn usage_survives_a_restart_of_all_nodes_and_changes_only_with_newer_sizes() {
    let mut network = Network::new(&[5; 6]);
    let parent = network.get_first_descriptor();
    let split = network.create_split(&parent, 5, 100);
    let report_size = |network: &mut Network, descriptor, sequence, byte_count| {
        let size = network.create_size(descriptor, sequence, byte_count);
        network.inject_message(GossipMessage::Sizes(vec![size.into()]));
        network.run_for(20 * SECOND);
    };
    let assert_usage = |network: &Network, expected: u64| {
        assert_eq!(network.count_nodes(|gossip, _| gossip.get_usage(&parent.owner) == expected), 30);
    };
    report_size(&mut network, &parent, 1, 500);
    network.inject_message(GossipMessage::Successions(vec![split.clone()]));
    split.seal.successors.iter().for_each(|half| report_size(&mut network, half, 7, 600));
    let mut usage = 1200;
    for (sequence, byte_count, expected) in [(6, 1, 1200), (8, 1 << 44, 600 + (1 << 44)), (9, 100, 700)] {
        for (node, (_, context)) in std::mem::take(&mut network.nodes) {
            network.start_node(node, context.ledger);
        }
        assert_usage(&network, usage);
        report_size(&mut network, &split.seal.successors[0], sequence, byte_count);
        assert_usage(&network, expected);
        usage = expected;
    }
}

#[test]
fn totals_of_a_refilling_directory_node_only_raise_the_usage() {
    let mut network = Network::new(&[5; 6]);
    let [directory_node, node] = [0, 4].map(|index| network.pool.labs[0].get_node(index));
    for (byte_count, is_complete, expected) in [(500, false, 500), (100, false, 500), (100, true, 100)] {
        let message = GossipMessage::Usage { totals: vec![(node.lab, byte_count)], is_complete };
        network.deliver_message(directory_node, node, message);
        assert_eq!(network.nodes[&node].0.get_usage(&node.lab), expected);
    }
}

/// Returns a key ring of `lab` with a generation of its own, which revokes a key with a name of `name_bytes`.
fn sign_key_ring(pool: &GeneratedPool, lab: &GeneratedLab, name_bytes: usize) -> MembershipUpdate {
    let revoked_keys = [(SecretKey::generate().public_key(), "x".repeat(name_bytes))].into();
    let ring = KeyRing::build(&lab.list, revoked_keys, &[], &[], std::slice::from_ref(&lab.root_key), true);
    MembershipUpdate::KeyRing(lab.root_key.sign(&pool.config.id, ring.unwrap().unwrap()).into())
}

#[test]
fn padded_key_rings_hide_no_other_labs_revocation() {
    let mut network = Network::new(&[1; 6]);
    let pool = network.pool.clone();
    // The liar's updates are the first ones that a node lists.
    let first_id = pool.membership.list_all_labs().next().unwrap().id;
    let (liars, honest_labs): (Vec<_>, Vec<_>) = pool.labs.iter().partition(|lab| lab.id == first_id);
    let MembershipUpdate::KeyRing(empty_ring) = sign_key_ring(&pool, liars[0], 0) else { unreachable!() };
    let padding_bytes = MAX_KEY_RING_BYTES - encode(&empty_ring.payload).len();
    let (late_node, revocation) = (honest_labs[0].get_node(0), sign_key_ring(&pool, honest_labs[1], 3));
    for (node, (gossip, context)) in &mut network.nodes {
        let mut updates = Vec::from_iter((0..4).map(|_| sign_key_ring(&pool, liars[0], padding_bytes)));
        updates.extend((*node != late_node).then(|| revocation.clone()));
        gossip.publish_membership(context, updates).unwrap();
        // The flood is lost, as for a node that is down.
        gossip.handle_tick(context);
        context.outbox.outputs.clear();
    }
    let digest = network.nodes[&late_node].1.membership.compute_digest();
    let (gossip, context) = &network.nodes[&honest_labs[1].get_node(0)];
    assert!(gossip.list_missing_updates(context, &digest).first() == Some(&revocation));

    network.run_for(3 * SECOND);
    let count_revoked_keys =
        |context: &Context| context.membership.get_lab(&honest_labs[1].id).unwrap().count_revoked_keys();
    assert_eq!(network.count_nodes(|_, context| count_revoked_keys(context) == 1), 6);
    // The next request to a peer that has sent the padded rings does not select them again.
    let (gossip, context) = &network.nodes[&late_node];
    let digest = context.membership.compute_digest();
    let is_restricted = |lab: &GeneratedLab| gossip.divergent_labs.restrict_digest(lab.id, &digest) != digest;
    assert!(pool.labs.iter().any(is_restricted));
}
