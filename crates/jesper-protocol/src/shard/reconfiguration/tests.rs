use SuspicionReason::{FailedAudit, Unreachable};

use super::*;
use crate::shard::test_values::*;

const GROUP: ReplicaGroupId = ReplicaGroupId { id: 3, depth: 0 };

fn build_plan(is_split: bool) -> SealPlan {
    SealPlan { shard: ShardId::default(), is_split, replicas: build_members(), excluded: Vec::new() }
}

/// Proposes `plan` and adds valid approvals of `member_indexes`.
fn approve_plan(state: &mut Reconfiguration, plan: SealPlan, member_indexes: &[u8]) -> Option<ApprovedPlan> {
    state.set_proposal(Some(plan));
    for &member_index in member_indexes {
        state.add_approval(Receipt { member_index, signature: SIGNATURE }, |_, _| true);
    }
    state.take_approved_plan(&build_members())
}

#[test]
fn plan_needs_valid_approvals_of_three_distinct_replicas() {
    let mut state = Reconfiguration::default();
    assert!(approve_plan(&mut state, build_plan(false), &[4, 1, 4]).is_none());
    state.add_approval(Receipt { member_index: 0, signature: SIGNATURE }, |_, _| false);
    let approved = approve_plan(&mut state, build_plan(false), &[2, 3]).unwrap();
    assert_eq!(Vec::from_iter(approved.approvals.iter().map(|approval| approval.member_index)), [1, 2, 4]);
}

#[test]
fn changed_plan_loses_its_approvals() {
    let mut state = Reconfiguration::default();
    assert!(approve_plan(&mut state, build_plan(false), &[0, 1]).is_none());
    assert!(approve_plan(&mut state, build_plan(true), &[2]).is_none());
}

#[test]
fn group_changes_only_in_a_seal_without_a_split_move_or_acceptance() {
    let mut move_plan = build_plan(false);
    move_plan.replicas[0].incarnation += 1;
    let mut state = Reconfiguration::default();
    state.request_group(GROUP);
    let get_changes = |state: &mut Reconfiguration, plan| {
        state.request_split(vec![1]);
        let approved = approve_plan(state, plan, &[0, 1, 2]).unwrap();
        (approved.split_key, approved.group)
    };
    assert_eq!(get_changes(&mut state, build_plan(true)), (Some(vec![1]), None));
    assert_eq!(get_changes(&mut state, move_plan), (None, None));
    assert_eq!(get_changes(&mut state, build_plan(false)), (None, Some(GROUP)));
    state.request_acceptance();
    assert_eq!(get_changes(&mut state, build_plan(false)), (None, None));
}

#[test]
fn suspect_needs_three_labs_and_a_failed_audit_needs_two() {
    let [suspect, first, second, third] = build_members().map(|member| member.node);
    let mut state = Reconfiguration::default();
    for (reporter, reason, expected) in [
        (first, FailedAudit, None),
        (first, FailedAudit, None),
        (second, Unreachable, None),
        (third, Unreachable, Some(Unreachable)),
        (third, FailedAudit, Some(FailedAudit)),
    ] {
        state.add_suspicion_report(START_TIME, reporter.lab, suspect, reason);
        assert_eq!(state.collect_suspects(START_TIME, |_| false).remove(&suspect), expected);
    }
}

#[test]
fn suspicion_reports_expire_unless_the_node_is_down() {
    let [suspect, reporters @ ..] = build_members::<4>().map(|member| member.node);
    let mut state = Reconfiguration::default();
    for reporter in reporters {
        state.add_suspicion_report(START_TIME, reporter.lab, suspect, Unreachable);
    }
    let expiry_time = START_TIME + SUSPICION_REPORT_LIFETIME;
    assert_eq!(state.collect_suspects(expiry_time - 1, |_| false).len(), 1);
    assert_eq!(state.collect_suspects(expiry_time, |_| true).len(), 1);
    assert_eq!(state.collect_suspects(expiry_time, |_| false).len(), 0);
}

#[test]
fn review_is_immediate_after_a_request_and_frequent_during_a_proposal() {
    let mut state = Reconfiguration::default();
    assert!(state.poll_review(START_TIME));
    assert!(!state.poll_review(START_TIME));
    state.request_split(vec![1]);
    assert!(state.poll_review(START_TIME));
    assert!(!state.poll_review(START_TIME + ACTIVE_REVIEW_INTERVAL));
    state.set_proposal(Some(build_plan(true)));
    assert!(state.poll_review(START_TIME + ACTIVE_REVIEW_INTERVAL));
}

#[test]
fn learner_timeout_restarts_only_when_the_labs_change() {
    let [learner, other] = build_members();
    let deadline = START_TIME + LEARNER_TIMEOUT;
    let mut state = Reconfiguration::default();
    state.set_learners(START_TIME, vec![learner]);
    state.set_learners(deadline, vec![Member { incarnation: 1, ..learner }]);
    assert!(state.have_learners_timed_out(deadline));
    state.set_learners(deadline, vec![other]);
    assert!(!state.have_learners_timed_out(deadline));
}

#[test]
fn automatic_split_waits_for_reachable_learners_until_their_timeout() {
    let mut state = Reconfiguration::default();
    state.set_learners(START_TIME, build_members::<1>().to_vec());
    let find_key = || Some(vec![1]);
    assert!(!state.poll_split(START_TIME, false, find_key, |_| true));
    assert!(!state.poll_split(START_TIME, true, find_key, |_| false));
    assert!(state.poll_split(START_TIME, true, find_key, |_| true));
    assert!(state.poll_split(START_TIME + LEARNER_TIMEOUT, true, find_key, |_| false));
}

#[test]
fn substitute_changes_once_per_learner_timeout_and_is_dropped_when_down() {
    let [first, second] = build_members().map(|member| Some(member.node));
    let deadline = START_TIME + LEARNER_TIMEOUT;
    let mut state = Reconfiguration::default();
    assert_eq!(state.select_requested_node(START_TIME, first, |_| false), first);
    assert_eq!(state.select_requested_node(deadline - 1, second, |_| false), first);
    assert_eq!(state.select_requested_node(deadline, second, |_| false), second);
    assert_eq!(state.select_requested_node(deadline, None, |_| true), None);
}

#[test]
fn standby_refreshes_when_it_is_new_or_far_behind() {
    let [first, second] = build_members().map(|member| member.node);
    let mut state = Reconfiguration::default();
    assert!(state.poll_standby_refresh(first, 0));
    assert!(!state.poll_standby_refresh(first, STANDBY_UPDATE_COUNT - 1));
    assert!(state.poll_standby_refresh(first, STANDBY_UPDATE_COUNT));
    assert!(state.poll_standby_refresh(second, STANDBY_UPDATE_COUNT));
}
