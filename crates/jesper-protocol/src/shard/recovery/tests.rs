use std::sync::Arc;

use super::*;
use crate::shard::test_values::*;

const TERM_NUMBER: u64 = 2;

/// Returns a started first replica whose log ends at sequence 5.
fn start_replica() -> (Recovery, OwnLog) {
    let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
    let shard = ShardRegistry::new(&pool.membership).find_shard(&pool.labs[0].id, &[]).unwrap();
    let writer = Member { node: pool.labs[0].get_node(0), incarnation: 0 };
    let log = OwnLog {
        me: shard.descriptor.replicas[0],
        kind: MemberKind::Replica,
        is_writer_or_candidate: false,
        membership: Arc::new(pool.membership.clone()),
        remaining_peers: shard.descriptor.replicas[1..].to_vec(),
        last_counter: Some(build_counter(TERM_NUMBER, 5)),
        last_signer: Some(writer),
        is_sealed: false,
        promises: vec![(writer, build_term(TERM_NUMBER))],
        has_early_promise: false,
        lacks_space: false,
        shard,
    };
    (Recovery::new(&log.shard, &log.me.node), log)
}

fn add_state(recovery: &mut Recovery, log: &OwnLog, member: Member, sequence: u64, is_unverified: bool) {
    let state = LogState {
        request_id: 0,
        incarnation: member.incarnation,
        is_unverified,
        last_counter: Some(build_counter(TERM_NUMBER, sequence)),
        promised_terms: log.promises.clone(),
        comparison_nonce: 0,
    };
    assert!(recovery.add_log_state(log, member.node, state));
}

#[test]
fn three_verified_members_or_any_four_verify_a_log() {
    for has_unverified_member in [false, true] {
        let (mut recovery, log) = start_replica();
        for (index, &member) in log.remaining_peers[..3].iter().enumerate() {
            assert!(!recovery.holds_saved_writes(&log));
            add_state(&mut recovery, &log, member, 5, has_unverified_member && index == 0);
        }
        assert_eq!(recovery.holds_saved_writes(&log), !has_unverified_member);
        add_state(&mut recovery, &log, log.last_signer.unwrap(), 5, true);
        assert!(recovery.holds_saved_writes(&log));
    }
}

#[test]
fn member_with_a_later_log_counts_once_this_log_reaches_it() {
    let (mut recovery, mut log) = start_replica();
    for (index, sequence) in [5, 5, 6].into_iter().enumerate() {
        add_state(&mut recovery, &log, log.remaining_peers[index], sequence, false);
    }
    assert!(!recovery.holds_saved_writes(&log));
    log.last_counter = Some(build_counter(TERM_NUMBER, 6));
    assert!(recovery.holds_saved_writes(&log));
}

#[test]
fn catching_up_needs_three_labs_their_counters_and_no_rollback() {
    let (mut recovery, log) = start_replica();
    let reported_counter = Some(build_counter(TERM_NUMBER, 7));
    for member in &log.remaining_peers[..3] {
        assert!(!recovery.finish_catching_up(&log, reported_counter, false));
        recovery.add_report(member.node, reported_counter);
    }
    assert!(!recovery.finish_catching_up(&log, log.last_counter, false));
    recovery.record_rollback_proof();
    assert!(!recovery.finish_catching_up(&log, reported_counter, false));
    assert!(recovery.take_rollback_proof());
    assert!(recovery.finish_catching_up(&log, reported_counter, false));
}

#[test]
fn only_a_replica_needs_a_lease_and_a_verified_log() {
    let (mut recovery, _) = start_replica();
    let list_statuses = |recovery: &Recovery, lacks_lease| {
        [MemberKind::Replica, MemberKind::Owner, MemberKind::NonMember]
            .map(|kind| recovery.get_status(kind, lacks_lease, || start_replica().1))
    };
    use ReplicaStatus::*;
    assert_eq!(list_statuses(&recovery, false), [CatchingUp, CatchingUp, NonMember]);
    recovery.first_reports = None;
    assert_eq!(list_statuses(&recovery, false), [CatchingUp, Active, NonMember]);
    recovery.verification = Verification::MayLackSeal;
    assert_eq!(list_statuses(&recovery, false), [Active, Active, NonMember]);
    assert_eq!(list_statuses(&recovery, true), [AwaitingLease, Active, NonMember]);
}

#[test]
fn full_replica_votes_and_promises_as_if_it_had_caught_up() {
    let (mut recovery, mut log) = start_replica();
    (recovery.first_reports, log.lacks_space) = (None, true);
    for (index, sequence) in [6, 7, 8, 1000].into_iter().enumerate() {
        add_state(&mut recovery, &log, log.remaining_peers[index], sequence, false);
    }
    let status = recovery.get_status(MemberKind::Replica, false, || log);
    assert_eq!(status.get_min_vote(), Some((build_counter(TERM_NUMBER, 8), build_term(TERM_NUMBER))));
    assert!(!status.can_receipt());
    assert!(status.can_promise(build_term(TERM_NUMBER + 1)));
    assert!(!status.can_promise(build_term(TERM_NUMBER - 1)));
}
