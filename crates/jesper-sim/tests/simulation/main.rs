//! Quick seeded runs. `docs/internals/testing.md` describes the long ones.

mod traffic;

use jesper_sim::{OPEN_BUG_SCENARIOS, Options, Property, SCENARIOS, Statistics, Violation, run_seed};
use jesper_types::fault_injection::Rule;
use rayon::prelude::*;
use strum::VariantArray;

const SEED_COUNT: u64 = 60;
/// Bounds the search for a seed that exposes a disabled rule. The search ends at the first one.
const MAX_SEARCH_SEEDS: u64 = 500;

#[test]
fn random_faults_violate_no_property() {
    let totals = run_seeds(SEED_COUNT, Options::default());
    for name in [
        "saved writes",
        "proved reads",
        "proved conflicts",
        "refused calls",
        "splits",
        "moves",
        "deferred reads",
    ] {
        assert!(totals.get_count(name) > 0, "the runs had no {name}");
    }
}

#[test]
fn mass_loss_is_repaired_and_reported() {
    let totals = run_seeds(SEED_COUNT / 3, Options { has_mass_loss: true, ..Options::default() });
    assert!(totals.get_count("forced seals") > 0);
    assert!(totals.get_count("requested acceptances of a loss") > 0);
}

#[test]
fn mass_loss_without_refusals_violates_linearizability() {
    let options =
        Options { has_mass_loss: true, disabled_rule: Some(Rule::RefuseAfterLoss), ..Options::default() };
    let violation = (0..MAX_SEARCH_SEEDS).find_map(|seed| run_seed(seed, options).err()).unwrap();
    assert!(violation.description.contains("before the owner accepted the loss"), "{violation}");
}

#[test]
fn scenarios_violate_no_property() {
    SCENARIOS.par_iter().for_each(|scenario| {
        assert_eq!(scenario.run(0, Options::default()).err(), None, "{}", scenario.name);
    });
}

#[test]
fn scenarios_of_open_bugs_fail() {
    for scenario in &*OPEN_BUG_SCENARIOS {
        let expected = match scenario.name {
            "replace_lying_learner" | "resume_two_settled_branches" => Property::Convergence,
            name => panic!("{name} has no expected violation"),
        };
        let mut violations = (0..SEED_COUNT).filter_map(|seed| scenario.run(seed, Options::default()).err());
        assert!(
            violations.any(|violation| violation.property == expected),
            "{} caused no {expected:?} violation",
            scenario.name
        );
    }
}

#[test]
fn large_group_gets_its_own_node_in_every_seed() {
    (1..16).into_par_iter().for_each(|seed| {
        assert_eq!(
            find_violation(Some("balance_replicas_by_bytes"), seed, Options::default()),
            None,
            "seed {seed}"
        );
    });
}

#[test]
fn collectors_keep_every_retained_value_under_random_faults() {
    let scenario = SCENARIOS.iter().find(|scenario| scenario.name == "collect_under_random_faults").unwrap();
    let run_scenario = |seed| {
        scenario.run(seed, Options::default()).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    };
    let runs: Vec<_> = (1..=SEED_COUNT / 6).into_par_iter().map(run_scenario).collect();
    for name in [
        "saved objects",
        "expired objects",
        "snapshots",
        "saved appends",
        "saved repetitions of interrupted puts",
    ] {
        assert!(runs.iter().any(|statistics| statistics.get_count(name) > 0), "the runs had no {name}");
    }
    // Few seeds abort an upload, and every change of the protocol selects others.
    let has_abort = |statistics: &Statistics| statistics.get_count("aborted uploads") > 0;
    // Whole batches run, so the set of seeds does not depend on the threads' timing.
    let further_seeds = Vec::from_iter(SEED_COUNT / 6 + 1..=5 * SEED_COUNT);
    let run_batch = |seeds: &[u64]| seeds.par_iter().copied().map(run_scenario).collect::<Vec<_>>();
    let mut further_runs = further_seeds.chunks(10).flat_map(run_batch);
    assert!(
        runs.iter().any(has_abort) || further_runs.any(|run| has_abort(&run)),
        "the runs had no aborted uploads"
    );
    assert_eq!(run_scenario(1), runs[0], "the seed does not determine the run");
}

#[test]
fn trims_under_random_faults_violate_no_property() {
    let scenario = SCENARIOS.iter().find(|scenario| scenario.name == "trim_under_random_faults").unwrap();
    let run_scenario = |seed| {
        scenario.run(seed, Options::default()).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    };
    let runs: Vec<_> = (1..=SEED_COUNT / 20).into_par_iter().map(run_scenario).collect();
    assert!(runs.iter().any(|statistics| statistics.get_count("versions trimmed during faults") > 0));
}

#[test]
fn fork_below_trim_point_needs_the_comparison_of_heads() {
    let options = Options { disabled_rule: Some(Rule::CompareHeads), ..Options::default() };
    let violation = find_violation(Some("fork_below_trim_point"), 0, options);
    assert_eq!(violation.map(|violation| violation.property), Some(Property::ForkEvidence));
}

#[test]
fn seed_determines_the_run() {
    for seed in 0..5 {
        assert_eq!(run_seed(seed, Options::default()), run_seed(seed, Options::default()), "seed {seed}");
    }
}

#[test]
fn disabling_each_rule_violates_its_property() {
    Rule::VARIANTS.par_iter().for_each(|&rule| {
        let (scenario_name, expected) = get_expected_violation(rule);
        let options = Options { disabled_rule: Some(rule), ..Options::default() };
        let mut violations =
            (0..MAX_SEARCH_SEEDS).filter_map(|seed| find_violation(scenario_name, seed, options));
        assert!(
            violations.any(|violation| violation.property == expected),
            "{rule:?} caused no {expected:?} violation"
        );
    });
}

/// Returns the scenario that exposes `rule`, or `None` for random faults, and the property that then fails.
fn get_expected_violation(rule: Rule) -> (Option<&'static str>, Property) {
    match rule {
        Rule::FourReceipts => (Some("save_with_three_members"), Property::Durability),
        Rule::FsyncBeforeReceipt => (None, Property::Durability),
        Rule::FsyncBeforePromise => (Some("lose_power_before_promise_is_durable"), Property::PromiseKeeping),
        Rule::HonorPromise => (None, Property::PromiseKeeping),
        Rule::FourPromises | Rule::AdoptHighestHead => {
            (Some("hide_write_from_three_replicas"), Property::Durability)
        }
        Rule::FourSupporters => (Some("hide_write_with_new_term"), Property::Linearizability),
        Rule::OwnerPromise => (Some("hide_write_from_remaining_replicas"), Property::Durability),
        Rule::ReadBarrier => (Some("hide_write_with_uncertified_barrier"), Property::Linearizability),
        Rule::VerifyBarrierNonce => (Some("hide_write_with_old_barrier"), Property::Linearizability),
        Rule::LimitBarriers => (Some("flood_with_barrier_requests"), Property::Isolation),
        Rule::OwnerReadVote => (Some("use_deposed_writer"), Property::Linearizability),
        Rule::ValidateTermStart | Rule::DeduplicateRequests | Rule::VerifyHeadSignature => {
            (None, Property::Authenticity)
        }
        Rule::FreshTermNonce => (Some("restore_writer_from_backup"), Property::NoFalseConviction),
        Rule::CompareHeads => (None, Property::ForkEvidence),
        Rule::ReadQuorum => (None, Property::Linearizability),
        Rule::Watermark => (None, Property::MonotonicReads),
        Rule::MatchProvedEntries => (None, Property::CompleteRanges),
        Rule::VerifyWorkReceipts => (None, Property::Authenticity),
        Rule::SealCoversKeys => (Some("read_from_replaced_replicas"), Property::Durability),
        Rule::NewIncarnation => (Some("return_with_empty_disk"), Property::Durability),
        Rule::RecoverBeforeJoiningQuorums | Rule::DetectRollback => {
            (Some("read_from_old_disk_and_liar"), Property::Linearizability)
        }
        Rule::VerifyOldLog => (Some("restore_two_replicas"), Property::Durability),
        Rule::ConfirmLateReceipts => (Some("restore_replica_before_last_receipt"), Property::Durability),
        Rule::ExcludeRetirement => (Some("restart_retired_replicas_beside_owner"), Property::Linearizability),
        Rule::ExpireLease | Rule::AwaitLeaseExpiry => {
            (Some("retire_running_replicas"), Property::Linearizability)
        }
        Rule::AwaitOtherCopies => (Some("keep_store_while_replica_is_down"), Property::Durability),
        Rule::KeepNeededQuarantine => (Some("keep_quarantine_with_last_copies"), Property::Durability),
        Rule::WithholdValues => (Some("fetch_audited_value_as_client"), Property::Convergence),
        Rule::ResumeWithoutLoss => (Some("fork_evenly_and_retire_fifth_replica"), Property::Durability),
        Rule::RefuseLostRange => (Some("destroy_every_copy"), Property::Linearizability),
        Rule::RefuseAfterLoss => {
            (Some("refuse_after_loss_through_split_and_move"), Property::Linearizability)
        }
        Rule::CountLiarAsHolder => (Some("hide_write_of_three_removed_members"), Property::Linearizability),
        Rule::StopDivergentRange => (Some("find_second_seal_after_partition"), Property::Linearizability),
        Rule::WitnessForcedSeal => (Some("seal_old_shard_again"), Property::Authenticity),
        Rule::ValidateTransfer => (Some("serve_invented_ancestor_state"), Property::Isolation),
        Rule::VerifyInvitation => (Some("send_arbitrary_messages"), Property::Isolation),
        Rule::WorkShares => (Some("flood_with_expensive_reads"), Property::Isolation),
        Rule::ReserveGossipRequests => (Some("exhaust_gossip_requests"), Property::Isolation),
        Rule::AttestAge => (Some("collect_under_random_faults"), Property::Retention),
        Rule::HonorVersionReservation => (Some("publish_after_later_reservation"), Property::Convergence),
        Rule::RecoverReservations => (Some("publish_after_disk_replacements"), Property::Convergence),
        Rule::RequireUpdateReports => (Some("spread_rotation_by_reports"), Property::Convergence),
        Rule::VerifyProposalVotes => (Some("publish_competing_removals"), Property::Authenticity),
        Rule::ApproveErasure => (Some("extend_period_without_replicas"), Property::Retention),
        Rule::AgeQuorum => (Some("report_false_ages"), Property::Retention),
        Rule::AdoptAges => (Some("replace_all_nodes_within_retention_period"), Property::Convergence),
        Rule::RereadRetention => (Some("extend_period_during_pass"), Property::Retention),
        Rule::SpareAppends => (Some("append_during_removals"), Property::Retention),
        Rule::CancelManifest => (Some("deliver_manifest_after_collection"), Property::Retention),
        Rule::TrimOnlyRemovedVersions => (Some("trim_retained_versions"), Property::Retention),
        Rule::VerifyTrimPoint => (Some("trim_with_false_point"), Property::Authenticity),
        Rule::KeepReservedHistory => (Some("trim_history_of_job_file"), Property::Authenticity),
        Rule::ReportTrimmedLinks | Rule::RefuseTrimmedRetry => {
            (Some("retry_trimmed_request"), Property::Authenticity)
        }
        Rule::ReachTrimPoint => (Some("read_trimmed_history"), Property::CompleteRanges),
        Rule::ReportTrimmedVersion => (Some("read_trimmed_history"), Property::Linearizability),
        Rule::RefuseTrimmedRestoration => (Some("restore_to_trimmed_time"), Property::Retention),
        Rule::KeepManifestLinks => (Some("repeat_completion_after_trim"), Property::Retention),
        Rule::PurgeChunksBeforeTrim => (Some("trim_after_interrupted_expiry"), Property::Convergence),
        Rule::ValidateBranch => (None, Property::Durability),
        Rule::ApproveSeal => (None, Property::Authenticity),
        Rule::PlaceForcedSeal => (Some("force_seal_with_three_own_keys"), Property::Authenticity),
        Rule::SignerContinuesTerm => (Some("certify_seal_in_two_terms"), Property::NoFalseConviction),
    }
}

fn run_seeds(seed_count: u64, options: Options) -> Statistics {
    let run = |seed| run_seed(seed, options).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let mut totals = Statistics::default();
    (0..seed_count)
        .into_par_iter()
        .map(run)
        .collect::<Vec<_>>()
        .iter()
        .for_each(|statistics| totals.merge_counts(statistics));
    totals
}

fn find_violation(scenario_name: Option<&str>, seed: u64, options: Options) -> Option<Violation> {
    let Some(name) = scenario_name else { return run_seed(seed, options).err() };
    SCENARIOS
        .iter()
        .find(|scenario| scenario.name == name)
        .expect("the scenario exists")
        .run(seed, options)
        .err()
}
