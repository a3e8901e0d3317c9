//! Earning a tier, its enforcement, and tier claims.

use jesper_client::{ProofClaim, ProofFile};
use jesper_jobs::{
    Attempt, Tiers, fetch_tiers,
    protocol::{ServiceRequest, call_node},
    run_attempt,
};
use jesper_types::{
    CertifiedHead, LabId, Proof, ShardId, Succession, Tier, TierTable, decode, encode, wire::Record,
};

use super::JobPool;
use crate::harness::wait_until;

/// The payload of a tier claim.
type ClaimPayload = (LabId, Vec<(ShardId, Vec<Succession>)>, Vec<ReceiptGroup>);
type ReceiptGroup = (ShardId, CertifiedHead, Vec<(Record, Proof)>);

/// Tier 1 needs 12 results, at most 4 from one requester.
fn start_pool() -> JobPool {
    start_pool_with_labs(6)
}

fn start_pool_with_labs(lab_count: usize) -> JobPool {
    let tiers = vec![
        Tier { threshold: 0, quota_bytes: 200_000, max_job_tasks: 5 },
        Tier { threshold: 12, quota_bytes: 100_000_000, max_job_tasks: 50 },
    ];
    JobPool::start(|layout| {
        layout.node_counts = vec![1; lab_count];
        layout.settings.tier_table = TierTable { min_requesters: 3, tiers };
    })
}

pub fn accept_tasks(pool: &JobPool, requester_index: usize, worker_index: usize, task_count: usize) {
    for index in 0..task_count {
        let attempt =
            Attempt::new_trivial(format!("{worker_index}-{index}"), pool.clients[worker_index].lab());
        pool.runtime.block_on(run_attempt(&pool.clients[requester_index], attempt)).unwrap();
    }
}

#[test]
fn lab_at_its_limits_earns_the_next_tier_and_then_succeeds() {
    let pool = start_pool();
    pool.run_line("namespace create raw").assert_success();
    pool.write_file("value", [1; 60_000]);
    let (put, submit) = ("put value lab-00:raw/key", "job submit --wrap true -a 0-19 --wait");
    wait_until("the quota is enforced", || pool.run_line(put).exit_code != Some(0));
    pool.run_line(put).assert_failure(8, "quota");
    pool.run_line(submit)
        .assert_failure(8, "the job has 20 tasks, but the job limit of lab-00 in tier 0 is 5 tasks");

    (1..=3).for_each(|requester_index| accept_tasks(&pool, requester_index, 0, 4));
    let earned_at = std::time::Instant::now();
    wait_until("the higher quota applies", || pool.run_line(put).exit_code == Some(0));
    pool.run_line(submit).assert_success();
    println!("both succeeded {:.1?} after the last receipt", earned_at.elapsed());
    assert_eq!(pool.run(4, &["tier", "lab-00", "--json"]).parse_json()["tier"], 1);
}

#[test]
fn new_disk_learns_tiers_from_its_lab_while_receipts_are_unreadable() {
    let pool = JobPool::start(|layout| {
        layout.node_counts[0] = 2;
        let table = &mut layout.settings.tier_table;
        (table.min_requesters, table.tiers[1].threshold) = (1, 2);
    });
    let nodes = Vec::from_iter(pool.list_lab_nodes(0));
    let has_tier = |index: usize| {
        let call =
            call_node::<(Tiers, u64)>(&pool.clients[0], nodes[index].id, &ServiceRequest::GetEarnedTiers);
        pool.runtime.block_on(call).is_ok_and(|(tiers, _)| tiers.get(&pool.clients[0].lab()) == Some(&1))
    };
    accept_tasks(&pool, 1, 0, 2);
    wait_until("the first node has tier 1", || has_tier(0));
    pool.nodes().iter().filter(|node| node.id != nodes[0].id).for_each(|node| node.kill().unwrap());
    // The second node then answers its own polls.
    wait_until("the first node passes polls on", || {
        let call = call_node::<Tiers>(&pool.clients[0], nodes[0].id, &ServiceRequest::GetTiers);
        pool.runtime.block_on(call).is_err()
    });
    nodes[1].wipe().unwrap();
    pool.start_nodes([nodes[1]]).unwrap();
    wait_until("the node with the new disk has tier 1", || has_tier(1));
}

#[test]
fn fork_lowers_the_tier_and_keeps_the_saved_receipts() {
    let pool = start_pool();
    (1..=3).for_each(|requester_index| accept_tasks(&pool, requester_index, 0, 4));
    accept_tasks(&pool, 0, 1, 3);
    assert_eq!(pool.run_line("tier lab-00 --json").parse_json()["tier"], 1);
    pool.runtime.block_on(crate::proofs::report_fork(&pool));
    wait_until("the penalty applies", || pool.run_line("tier lab-00 --json").parse_json()["tier"] == 0);
    assert_eq!(pool.get_accepted_counts(), [12, 3, 0, 0, 0, 0]);
    pool.run_line("job submit --wrap true -a 0-19").assert_failure(8, "in tier 0");
}

#[test]
fn receipts_of_a_removed_lab_leave_counts_enforced_tiers_and_claims() {
    let pool = start_pool_with_labs(7);
    (4..=6).for_each(|requester_index| accept_tasks(&pool, requester_index, 0, 4));
    pool.run_line("tier --export claim").assert_success();
    let has_enforced_tier = |lab_index: usize| {
        let tiers = pool.runtime.block_on(fetch_tiers(&pool.clients[lab_index]));
        tiers.ok().map(|tiers| tiers.contains_key(&pool.clients[0].lab()))
    };
    wait_until("the tier applies", || {
        has_enforced_tier(0) == Some(true) && has_enforced_tier(1) == Some(true)
    });

    pool.run_line("pool remove lab-06 -o removal.toml --lab-dir pool/lab-00").assert_success();
    for sponsor_index in 1..4 {
        pool.run_line(&format!("pool sign removal.toml --lab-dir pool/lab-0{sponsor_index}"))
            .assert_success();
    }
    wait_until("the tier falls", || {
        has_enforced_tier(0) == Some(false) && has_enforced_tier(1) == Some(false)
    });
    assert_eq!(pool.get_accepted_counts(), [8, 0, 0, 0, 0, 0]);
    let verified = pool.run_line("verify claim --pool pool/lab-03/pool.toml --json").parse_json();
    assert_eq!((&verified["tier"], &verified["accepted_count"]), (&0.into(), &8.into()));
}

#[test]
fn two_labs_that_accept_each_other_earn_no_tier() {
    let pool = start_pool();
    accept_tasks(&pool, 0, 1, 30);
    accept_tasks(&pool, 1, 0, 30);
    let row = pool.run_line("tier lab-00 --json").parse_json();
    assert_eq!((&row["accepted_count"], &row["tier"]), (&30.into(), &0.into()));
    assert_eq!(
        row["next_tier"],
        serde_json::json!({ "missing_count": 8, "requester_cap": 4, "capped_requesters": ["lab-01"] })
    );
}

#[test]
fn tier_claim_verifies_offline_unless_it_is_altered() {
    let pool = start_pool();
    // The fourth requester's receipts exceed the threshold, so the claim omits them.
    for requester_index in 1..=4 {
        accept_tasks(&pool, requester_index, 5, 2);
        accept_tasks(&pool, requester_index, 0, 5);
    }
    pool.run_line("tier --export claim").assert_success();
    assert_eq!(pool.run_line("verify claim --json").parse_json()["has_fork_penalty"], false);
    pool.kill_all().unwrap();
    let verify = "verify claim --pool pool/pool.toml --json";
    let verified = pool.run_line(verify).parse_json();
    assert_eq!(
        (&verified["lab"], &verified["tier"], &verified["accepted_count"]),
        (&"lab-00".into(), &1.into(), &12.into())
    );

    let original = ProofFile::from_bytes(&std::fs::read(pool.get_path("claim")).unwrap()).unwrap();
    let assert_rejected = |alter: &dyn Fn(&mut ClaimPayload), expected_error| {
        let mut file = original.clone();
        let ProofClaim::Extension { payload, .. } = &mut file.claim else {
            panic!("the file holds no tier claim")
        };
        let mut claim = decode(payload).unwrap();
        alter(&mut claim);
        *payload = encode(&claim);
        pool.write_file("claim", file.to_bytes());
        pool.run_line(verify).assert_failure(6, expected_error);
    };
    assert_rejected(&|claim| claim.0 = pool.clients[5].lab(), "credits another lab");
    assert_rejected(&|claim| claim.2.push(claim.2[0].clone()), "repeated");
    assert_rejected(&|claim| claim.2[0].1.receipts.truncate(2), "receipts");

    assert_eq!(verified.get("has_fork_penalty"), Some(&serde_json::Value::Null));
    let membership = jesper_types::Membership::load(&pool.get_pool_path()).unwrap();
    let verifier = jesper_client::ProofVerifier::for_file(membership, &original).unwrap();
    let ProofClaim::Extension { payload, .. } = &original.claim else { unreachable!() };
    let expected = jesper_jobs::verify_tier_claim(&verifier, payload).unwrap();
    // The fields of the first receipts are those of all later ones.
    for index in 0..payload.len().min(2500) {
        let mut mutated = payload.clone();
        mutated[index] ^= 1;
        let result = jesper_jobs::verify_tier_claim(&verifier, &mutated);
        assert!(result.ok().is_none_or(|claim| claim == expected), "byte {index}");
    }
}
