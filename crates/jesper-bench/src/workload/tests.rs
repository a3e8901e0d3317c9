//! Tests of the generated traces.

use std::collections::{BTreeMap, BTreeSet};

use clap::Parser;

use super::*;
use crate::trace::{Action, TRANSIENT_CLIENTS};

fn parse_workload(arguments: &str) -> Workload {
    Workload::parse_from(format!("generate {arguments}").split(' '))
}

#[test]
fn the_parts_of_peak_together_have_the_specified_mix() {
    let generate_part = |part| {
        parse_workload(&format!("peak --labs 60 --rate 5000 --parts 7 --part {part}")).generate_trace()
    };
    let trace: Vec<_> = (0..7).flat_map(generate_part).collect();
    let count_lines = |name| trace.iter().filter(|line| line.get_operation_name() == name).count() as f64;
    let busiest_count = trace.iter().filter(|line| line.is_update() && line.lab == 0).count() as f64;
    let sizes =
        trace.iter().map(|line| if let Action::Put(put) = &line.action { put.size as f64 } else { 0.0 });
    for (actual, expected) in [
        (count_lines("put") + count_lines("delete"), 50_000.0),
        (count_lines("get") + count_lines("range"), 25_000.0),
        (count_lines("range"), 1250.0),
        (count_lines("task"), 2000.0),
        (busiest_count, 12_500.0),
        (sizes.sum::<f64>() / count_lines("put"), 2048.0),
    ] {
        assert!((actual / expected - 1.0).abs() < 0.08, "{actual} is not near {expected}");
    }
}

#[test]
fn a_trace_is_sorted_reproducible_and_survives_json() {
    let workload = parse_workload("peak --rate 100 --forks 3 --resubmissions 10 --fault wipe");
    let trace: Vec<_> = workload.generate_trace().collect();
    assert!(trace.is_sorted_by_key(|line| line.at_us));
    let decoded: Vec<TraceLine> = serde_json::from_str(&serde_json::to_string(&trace).unwrap()).unwrap();
    assert!(workload.generate_trace().eq(decoded));
    assert!(Workload { seed: 1, ..workload }.generate_trace().ne(trace));
}

#[test]
fn the_parts_preload_each_key_once() {
    let generate_part =
        |part| parse_workload(&format!("peak --preload 1001 --parts 3 --part {part}")).generate_preload(40);
    let mut keys = std::collections::BTreeSet::new();
    for line in (0..3).flat_map(generate_part) {
        assert!(matches!(line.action, Action::Put(put) if keys.insert((line.lab, put.key.clone()))));
    }
    assert_eq!(keys.len(), 1001);
}

#[test]
fn the_warmup_ramps_up_to_the_full_rate() {
    let workload = parse_workload("uniform --rate 20000 --reads-per-update 0 --tasks-per-update 0");
    let times = Vec::from_iter(workload.generate_warmup(Duration::from_secs(4)).map(|line| line.at_us));
    assert!(times.is_sorted());
    for (second, expected) in [5000, 15_000, 20_000, 20_000, 0].into_iter().enumerate() {
        let actual = times.iter().filter(|&at_us| at_us / 1_000_000 == second as u64).count();
        assert!(actual.abs_diff(expected) <= expected / 20, "second {second} has {actual} lines");
    }
}

#[test]
fn sites_keep_each_labs_load_and_confine_it_to_the_sites_parts() {
    let count_lines = |options: &str, lab_ranges: [std::ops::Range<usize>; 5]| {
        let (mut counts, mut split_owners) = (BTreeMap::<_, f64>::new(), Vec::new());
        for (part, labs) in lab_ranges.into_iter().enumerate() {
            let workload = parse_workload(&format!(
                "peak --labs 8 --rate 10000 --preload 1001 --forks 16 --parts 5 --part {part}{options}"
            ));
            workload.validate_options().unwrap();
            split_owners.extend(workload.list_split_owners());
            assert!(
                workload
                    .list_split_owners()
                    .chain(workload.list_writing_labs())
                    .all(|lab| labs.contains(&lab))
            );
            for line in workload.generate_preload(40).chain(workload.generate_trace()) {
                assert!(labs.contains(&line.lab), "part {part} acts for lab {}", line.lab);
                *counts.entry((line.lab, line.get_operation_name())).or_default() += 1.0;
            }
        }
        split_owners.sort_unstable();
        assert_eq!(split_owners, Vec::from_iter(0..8));
        counts
    };
    let actual_counts = count_lines(" --sites 0:0,3:2,4:3", [0..2, 0..2, 0..2, 2..3, 3..8]);
    for (key, expected) in count_lines("", std::array::from_fn(|_| 0..8)) {
        let actual = actual_counts.get(&key).copied().unwrap_or(0.0);
        assert!(
            (actual - expected).abs() < 6.0 * expected.sqrt(),
            "{key:?}: {actual} is not near {expected}"
        );
    }
    for sites in ["1:0", "0:0,1:0", "0:0,2:3", "0:0,1:8"] {
        assert!(parse_workload(&format!("peak --parts 2 --sites {sites}")).validate_options().is_err());
    }
}

#[test]
fn growth_has_the_mean_rate_with_surges_contended_keys_and_transient_clients() {
    let generate_part = |part| {
        let options = "growth --labs 60 --rate 2000 --duration 40s --seed 7 --parts 3 --sites 0:0,2:10";
        parse_workload(&format!("{options} --part {part}")).generate_trace()
    };
    let trace = Vec::from_iter((0..3).flat_map(generate_part));
    let updates = Vec::from_iter(trace.iter().filter(|line| line.is_update()));
    assert!(updates.len().abs_diff(80_000) < 1600, "{} updates", updates.len());

    let mut busiest_rates = [0; 40];
    for line in updates.iter().filter(|line| line.lab == 0) {
        busiest_rates[line.at_us as usize / 1_000_000] += 1;
    }
    busiest_rates.sort_unstable();
    assert!(
        busiest_rates[0] > 350 && busiest_rates[20] < 480 && busiest_rates[34] > 670,
        "{busiest_rates:?}"
    );

    let sizes = updates
        .iter()
        .filter_map(|line| if let Action::Put(put) = &line.action { Some(put.size) } else { None });
    let sizes = Vec::from_iter(sizes);
    assert!((sizes.iter().sum::<u64>() / sizes.len() as u64).abs_diff(2048) < 150);
    assert!(sizes.iter().any(|&size| size > 200_000));

    let mut key_counts = BTreeMap::<_, u64>::new();
    updates.iter().for_each(|line| *key_counts.entry(line.get_key()).or_default() += 1);
    assert!(key_counts.len() > 60_000 && key_counts.keys().all(|key| key.unwrap().1.len() > 80));
    let (&contended_key, _) = key_counts.iter().max_by_key(|&(_, count)| count).unwrap();
    for name in ["put", "delete", "get", "range"] {
        assert!(
            trace.iter().any(|line| line.get_key() == contended_key && line.get_operation_name() == name)
        );
    }
    let clients = updates.iter().filter(|line| line.lab == 20).map(|line| line.client);
    let transient_count = BTreeSet::from_iter(clients).range(TRANSIENT_CLIENTS).count();
    assert!((2..=3).contains(&transient_count), "{transient_count} transient clients");
}
