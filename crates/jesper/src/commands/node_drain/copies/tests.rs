use jesper_types::Member;

use super::*;
use crate::commands::status::shard_reports::tests::Fixture;

fn create_departure(fixture: &Fixture, leaving: Member, statuses: &[&[NodeStatus]]) -> Departure {
    let mut departure = Departure::new(fixture.membership.clone(), BTreeSet::from([leaving.node]));
    for status in statuses.concat() {
        departure.add_status(status.member.node, status);
    }
    departure
}

/// `member` holds sequence 5, each of `holders` holds `sequence`, and the first `forked_count` report a fork.
fn can_retire(
    fixture: &Fixture,
    member: Member,
    holders: &[Member],
    sequence: u64,
    forked_count: usize,
) -> bool {
    let mut statuses = fixture.create_statuses(holders, sequence);
    statuses[..forked_count].iter_mut().for_each(|status| status.shards[0].is_forked = true);
    create_departure(fixture, member, &[&[fixture.create_status(member, 5)], &statuses])
        .has_enough_copies(&fixture.shard)
}

#[test]
fn a_copy_is_needed_until_four_replicas_hold_all_of_it() {
    let fixture = &Fixture::generate();
    let (learner, mut replicas) = (fixture.learners[0], fixture.shard.descriptor.replicas);
    assert!(can_retire(fixture, learner, &replicas[..4], 5, 0));
    assert!(!can_retire(fixture, learner, &replicas[..3], 5, 0));
    assert!(!can_retire(fixture, learner, &replicas, 4, 0));
    assert!(!can_retire(fixture, learner, &fixture.learners[1..], 5, 0));
    assert!(!can_retire(fixture, replicas[0], &replicas[1..], 5, 0));
    replicas[0].incarnation += 1;
    assert!(!can_retire(fixture, learner, &replicas[..4], 5, 0));
}

#[test]
fn learners_count_once_two_labs_report_a_fork() {
    let fixture = &Fixture::generate();
    let replica = fixture.shard.descriptor.replicas[0];
    assert!(can_retire(fixture, replica, &fixture.learners[..4], 5, 2));
    assert!(!can_retire(fixture, replica, &fixture.learners[..4], 5, 1));
    assert!(!can_retire(fixture, replica, &fixture.learners[..4], 4, 2));
    assert!(!can_retire(fixture, replica, &fixture.learners[..3], 5, 2));
}

#[test]
fn a_writer_is_needed_until_four_replicas_and_another_node_can_start_a_term() {
    let fixture = &Fixture::generate();
    let (writer, successor) = (fixture.owner_nodes[0], [fixture.create_status(fixture.owner_nodes[1], 5)]);
    let leaves_writer = |statuses: &[&[NodeStatus]]| {
        create_departure(fixture, writer, statuses)
            .leaves_writer(&fixture.shard, &mut RequiredCounters::new())
    };
    let (mut own, replicas) =
        ([fixture.create_writer_status(writer, 5)], fixture.create_statuses(&fixture.replicas, 5));
    let lagging = fixture.create_statuses(&fixture.replicas[3..], 4);
    assert!(leaves_writer(&[&own, &successor, &replicas[..4]]));
    assert!(!leaves_writer(&[&own, &successor, &replicas[..3]]));
    assert!(!leaves_writer(&[&own, &successor, &replicas[..3], &lagging]));
    assert!(!leaves_writer(&[&own, &replicas]));
    // The node is silent, or has restarted.
    assert!(leaves_writer(&[&successor, &replicas[..4]]));
    assert!(!leaves_writer(&[&successor, &replicas[..3]]));
    assert!(!leaves_writer(&[&[fixture.create_status(writer, 5)], &successor, &replicas[..3]]));
    fixture.add_suspicion(&mut own[0], fixture.replicas[0]);
    assert!(!leaves_writer(&[&own, &successor, &replicas[..4]]));
}

#[test]
fn a_standby_is_not_needed_beside_a_current_writer() {
    let fixture = &Fixture::generate();
    let (standby, replicas) = (fixture.owner_nodes[0], fixture.create_statuses(&fixture.replicas[..3], 5));
    let leaves_writer = |sequence| {
        let owners = [
            fixture.create_status(standby, 4),
            fixture.create_writer_status(fixture.owner_nodes[1], sequence),
        ];
        create_departure(fixture, standby, &[&owners, &replicas])
            .leaves_writer(&fixture.shard, &mut RequiredCounters::new())
    };
    assert!(leaves_writer(5));
    assert!(!leaves_writer(4));
}

#[test]
fn replicas_that_missed_a_write_do_not_replace_a_silent_one() {
    let fixture = &Fixture::generate();
    let leaves_three_copies = |sequence| {
        let holder = [fixture.create_status(fixture.replicas[1], 5)];
        let others = fixture.create_statuses(&fixture.replicas[3..], sequence);
        create_departure(fixture, fixture.replicas[0], &[&holder, &others])
            .leaves_three_copies(&fixture.shard, &mut RequiredCounters::new())
    };
    assert!(leaves_three_copies(5));
    assert!(!leaves_three_copies(4));
}
