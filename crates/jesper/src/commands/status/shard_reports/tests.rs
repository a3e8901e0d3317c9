use jesper_types::status::{Counters, Suspicion};
use jesper_types::{GeneratedPool, KeyRange, PoolSettings, ShardRegistry};

use super::*;

/// The first shard of a pool with two nodes per lab.
pub struct Fixture {
    pub membership: Arc<Membership>,
    pub shard: Arc<Shard>,
    pub replicas: Vec<Member>,
    pub owner_nodes: Vec<Member>,
    /// The nodes of other labs than the owner's that are no replicas.
    pub learners: Vec<Member>,
}

impl Fixture {
    pub fn generate() -> Self {
        let membership = Arc::new(GeneratedPool::new(1, &[2; 6], PoolSettings::default()).membership);
        let descriptor = membership.list_first_descriptors().next().unwrap().clone();
        let others = membership.list_nodes().filter(|node| !descriptor.has_replica_node(node));
        let (owner_nodes, learners) = others
            .map(|node| membership.get_member(&node))
            .partition(|member| member.node.lab == descriptor.owner);
        let shard = ShardRegistry::new(&membership).get_shard(&descriptor.compute_id()).unwrap();
        Self { membership, shard, replicas: descriptor.replicas.to_vec(), owner_nodes, learners }
    }

    /// Returns the status of a node that holds the shard up to `sequence`. A node of the owner is a standby.
    pub fn create_status(&self, member: Member, sequence: u64) -> NodeStatus {
        let counter = Some(Counter { sequence, ..Counter::default() });
        let role = match (self.owner_nodes.contains(&member), self.replicas.contains(&member)) {
            (true, _) => ShardRole::Standby,
            (_, true) => ShardRole::Replica,
            _ => ShardRole::Learner,
        };
        let copy = ShardStatus {
            id: self.shard.id,
            owner: self.shard.descriptor.owner,
            range: KeyRange::full(),
            role,
            last_counter: counter,
            certified_counter: counter,
            live_count: 0,
            byte_count: 100,
            is_catching_up: false,
            is_forked: false,
            is_divergent: false,
            learners: Vec::new(),
            full_learners: Vec::new(),
        };
        NodeStatus {
            member,
            wall_time: MIN_UNREACHABLE_US,
            disk_bytes: 0,
            free_bytes: 0,
            is_disk_full: false,
            labs_past_limit: Vec::new(),
            quarantine: Vec::new(),
            has_clone: false,
            shards: vec![copy],
            usage: Vec::new(),
            evidence: Vec::new(),
            suspicions: Vec::new(),
            penalized_labs: Vec::new(),
            counters: Counters::default(),
            version: String::new(),
            level: jesper_types::RELEASE_LEVEL,
            peers: Vec::new(),
            slow_nodes: Vec::new(),
            receipt_latencies: Vec::new(),
        }
    }

    pub fn create_statuses(&self, members: &[Member], sequence: u64) -> Vec<NodeStatus> {
        members.iter().map(|member| self.create_status(*member, sequence)).collect()
    }

    pub fn create_writer_status(&self, member: Member, sequence: u64) -> NodeStatus {
        let mut status = self.create_status(member, sequence);
        status.shards[0].role = ShardRole::Writer;
        status
    }

    pub fn add_suspicion(&self, status: &mut NodeStatus, member: Member) {
        let (node, shard, reason) = (member.node, self.shard.id, SuspicionReason::Unreachable);
        status.suspicions.push(Suspicion { node, shard, reason, since: 0 });
    }

    fn collect_reports(&self, statuses: &[NodeStatus]) -> ShardReports {
        let mut reports = ShardReports::new(self.membership.clone());
        for status in statuses {
            reports.add_status(status.member.node, status, status.shards.clone());
        }
        reports
    }

    /// Counts the replicas that can store, vote and receipt.
    fn count_replicas(&self, statuses: &[NodeStatus]) -> [usize; 3] {
        let reports = self.collect_reports(statuses);
        [Capability::Store, Capability::Vote, Capability::Receipt].map(|capability| {
            reports.list_usable_members(&self.shard, self.replicas.clone(), capability, |_, _| true).len()
        })
    }
}

#[test]
fn repeated_reports_of_one_node_count_once() {
    let fixture = Fixture::generate();
    let mut statuses = fixture.create_statuses(&fixture.replicas[..3], 5);
    let lie = ShardStatus { is_forked: true, byte_count: u64::MAX, ..statuses[0].shards[0].clone() };
    statuses[0].shards = vec![lie; 7];
    assert_eq!(fixture.count_replicas(&statuses), [3; 3]);
    let reports = fixture.collect_reports(&statuses);
    assert!(!reports.is_forked(&fixture.shard));
    assert_eq!(reports.get_median_size(&fixture.shard), 100);
}

#[test]
fn several_nodes_of_one_lab_count_once() {
    let fixture = Fixture::generate();
    let mut statuses = fixture.create_statuses(&fixture.replicas[..2], 5);
    for member in &fixture.owner_nodes {
        let mut status = fixture.create_writer_status(*member, 5);
        (status.shards[0].is_forked, status.shards[0].byte_count) = (true, u64::MAX);
        statuses.push(status);
    }
    let reports = fixture.collect_reports(&statuses);
    assert!(!reports.is_forked(&fixture.shard));
    assert_eq!(reports.get_median_size(&fixture.shard), 100);
    let candidates = fixture.owner_nodes.clone();
    assert_eq!(
        reports.list_usable_members(&fixture.shard, candidates, Capability::Store, |_, _| true).len(),
        1
    );
}

#[test]
fn full_replicas_vote_but_sign_no_receipts() {
    let fixture = Fixture::generate();
    let mut statuses = fixture.create_statuses(&fixture.replicas, 5);
    statuses[0].is_disk_full = true;
    statuses[1].labs_past_limit = vec![fixture.shard.descriptor.owner];
    statuses[2].labs_past_limit = vec![fixture.replicas[0].node.lab];
    assert_eq!(fixture.count_replicas(&statuses), [5, 5, 3]);
}

#[test]
fn a_replica_is_cut_off_if_its_writer_or_two_labs_cannot_reach_it() {
    let fixture = Fixture::generate();
    let mut statuses = fixture.create_statuses(&fixture.replicas, 5);
    fixture.add_suspicion(&mut statuses[1], fixture.replicas[0]);
    fixture.add_suspicion(&mut statuses[1], fixture.replicas[0]);
    assert_eq!(fixture.count_replicas(&statuses), [5; 3]);
    fixture.add_suspicion(&mut statuses[2], fixture.replicas[0]);
    assert_eq!(fixture.count_replicas(&statuses), [5, 4, 4]);
    statuses.push(fixture.create_writer_status(fixture.owner_nodes[0], 5));
    fixture.add_suspicion(&mut statuses[5], fixture.replicas[4]);
    assert_eq!(fixture.count_replicas(&statuses), [5, 3, 3]);
    statuses.push(fixture.create_status(fixture.replicas[2], 5));
    assert_eq!(fixture.count_replicas(&statuses), [5, 4, 4]);
}

#[test]
fn recovering_replicas_and_later_incarnations_hold_no_copy() {
    let fixture = Fixture::generate();
    let mut statuses = fixture.create_statuses(&fixture.replicas, 5);
    statuses[0].shards[0].is_catching_up = true;
    statuses[1].member.incarnation += 1;
    statuses[2].shards.clear();
    assert_eq!(fixture.count_replicas(&statuses), [2; 3]);
}

#[test]
fn one_report_sets_the_saved_counter_only_among_three_replicas() {
    let fixture = Fixture::generate();
    let mut statuses = fixture.create_statuses(&fixture.replicas[..4], 5);
    statuses[0] = fixture.create_status(fixture.replicas[0], 9);
    let find_sequence =
        |statuses| fixture.collect_reports(statuses).find_saved_counter(&fixture.shard).unwrap().sequence;
    assert_eq!(find_sequence(&statuses), 5);
    assert_eq!(find_sequence(&statuses[..3]), 9);
}
