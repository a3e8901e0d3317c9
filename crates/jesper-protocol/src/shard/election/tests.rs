use super::*;
use crate::shard::test_values::*;

const TERM_NUMBER: u64 = 10;

fn start_election() -> Election {
    Election::start_for_term(START_TIME, build_term(TERM_NUMBER))
}

fn build_promise(member: Member, earlier_terms: &[(Member, u64)]) -> Signed<Promise> {
    let payload = Promise {
        shard: ShardId::default(),
        term: build_term(TERM_NUMBER),
        candidate: member,
        member,
        last_head: None,
        earlier_terms: earlier_terms.iter().map(|&(writer, number)| (writer, build_term(number))).collect(),
        branch: Vec::new(),
    };
    Signed { payload, signature: SIGNATURE }
}

#[test]
fn expects_one_promise_per_member_and_only_for_its_term() {
    let [member] = build_members();
    let promise = build_promise(member, &[]);
    assert!(!Election::start_quorum_check(START_TIME).expects_promise(&promise));
    assert!(!Election::start_for_term(START_TIME, build_term(TERM_NUMBER + 1)).expects_promise(&promise));
    let mut election = start_election();
    assert!(election.expects_promise(&promise));
    election.add_promise(START_TIME, promise.clone());
    assert!(!election.expects_promise(&promise));
}

#[test]
fn resends_prepares_only_to_nodes_without_a_promise() {
    let [responsive, silent] = build_members();
    assert_eq!(Election::start_quorum_check(START_TIME).poll_prepare(silent.node), None);
    let mut election = start_election();
    let poll_prepares = |election: &mut Election| {
        [responsive, silent].map(|member| election.poll_prepare(member.node).is_some())
    };
    assert_eq!(poll_prepares(&mut election), [true, true]);
    election.add_promise(START_TIME, build_promise(responsive, &[]));
    assert_eq!(election.poll_resend(START_TIME + RESEND_INTERVAL - 1), None);
    assert_eq!(poll_prepares(&mut election), [false, false]);
    assert_eq!(election.poll_resend(START_TIME + RESEND_INTERVAL), Some(vec![silent.node]));
    assert_eq!(poll_prepares(&mut election), [false, true]);
}

#[test]
fn timeout_restarts_with_a_promise_and_is_longer_while_a_reachable_node_has_not_promised() {
    let [fast, slow] = build_members();
    let mut election = start_election();
    let promised_at = START_TIME + SECOND;
    election.add_promise(promised_at, build_promise(fast, &[]));
    for (reachable, timeout) in [(fast, CAMPAIGN_TIMEOUT), (slow, PROMISE_TIMEOUT)] {
        assert!(!election.has_timed_out(promised_at + timeout - 1, [reachable.node].into_iter()));
        assert!(election.has_timed_out(promised_at + timeout, [reachable.node].into_iter()));
    }
}

#[test]
fn single_claim_of_a_higher_term_ends_only_a_campaign_that_cannot_win() {
    let replicas: [Member; REPLICA_COUNT] = build_members();
    let is_superseded = |election: &Election, claim_count: usize, duration, has_other_quorum| {
        let claims = replicas
            .iter()
            .rev()
            .take(claim_count)
            .map(|replica| (replica.node, build_term(TERM_NUMBER + 1)));
        election.is_superseded(START_TIME + duration, &replicas, claims, |_| has_other_quorum)
    };
    let mut election = start_election();
    assert!(is_superseded(&election, 2, 0, true));
    assert!(!is_superseded(&election, 1, MIN_CAMPAIGN_DURATION - 1, false));
    assert!(is_superseded(&election, 1, MIN_CAMPAIGN_DURATION, false));
    assert!(!is_superseded(&election, 1, CAMPAIGN_TIMEOUT, true));
    for replica in &replicas[..QUORUM_SIZE - 1] {
        election.add_promise(START_TIME + SECOND, build_promise(*replica, &[]));
    }
    assert!(!is_superseded(&election, 1, OVERDUE_PROMISE_FACTOR * SECOND - 1, true));
    assert!(is_superseded(&election, 1, OVERDUE_PROMISE_FACTOR * SECOND, true));
}

#[test]
fn index_target_does_not_follow_a_running_writer() {
    let mut election = Election::start_quorum_check(START_TIME);
    assert!(election.lacks_index(build_counter(1, 5), None));
    assert!(!election.lacks_index(build_counter(1, 9), Some(build_counter(1, 5))));
}

#[test]
fn fetch_repeats_at_once_only_after_progress() {
    let mut election = start_election();
    election.record_fetch(START_TIME, None);
    assert!(!election.is_fetch_due(START_TIME + FETCH_INTERVAL - 1, None));
    assert!(election.is_fetch_due(START_TIME + FETCH_INTERVAL, None));
    assert!(election.is_fetch_due(START_TIME, Some(build_counter(1, 0))));
}

#[test]
fn one_replica_raises_the_term_number_by_a_bounded_step() {
    let select_number = |reported: &[u64], own_number, may_have_lost_values| {
        select_term_number(reported.to_vec(), own_number, may_have_lost_values, |number| number)
    };
    assert_eq!(select_number(&[7, 9, 7], 3, false), 10);
    assert_eq!(select_number(&[7, 7], 20, false), 21);
    assert_eq!(select_number(&[7, u64::MAX, 7], 3, false), 7 + MAX_TERM_STEP + 1);
    assert_eq!(select_number(&[], 3, true), 3 + MAX_TERM_STEP);
}

#[test]
fn promise_names_its_heads_signer_and_the_writers_of_later_terms() {
    let [replica, earlier, signer, later] = build_members();
    let mut promise = build_promise(replica, &[(earlier, 4), (later, 6)]);
    promise.payload.last_head = Some(build_head(signer, build_counter(5, 0)));
    assert_eq!(list_named_writers(&promise), [later.node, signer.node]);
}

#[test]
fn contested_promises_are_removed_transitively() {
    let [first, second, third, absent] = build_members();
    let promises = [
        build_promise(first, &[]),
        build_promise(second, &[(third, 7)]),
        build_promise(third, &[(absent, 6)]),
    ];
    let count_uncontested = |adopted_number, is_absent_excused| {
        let mut remaining = Vec::from_iter(&promises);
        let is_exempt_from_promise = |member: &Member| is_absent_excused && *member == absent;
        remove_contested_promises(&mut remaining, Some(build_term(adopted_number)), is_exempt_from_promise);
        remaining.len()
    };
    assert_eq!(count_uncontested(5, false), 1);
    assert_eq!(count_uncontested(5, true), 3);
    assert_eq!(count_uncontested(6, false), 3);
}
