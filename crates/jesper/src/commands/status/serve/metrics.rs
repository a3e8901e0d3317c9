//! The Prometheus metrics of a survey. `docs/operations/monitoring.md` lists them.

use std::sync::atomic::AtomicU64;

use jesper_types::{REPLICA_COUNT, Timestamp};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use strum::VariantArray;

use super::super::labs::LabSummary;
use super::super::problems::ProblemKind;
use super::super::report::Report;

type Labels = Vec<(&'static str, String)>;

/// `report` is `None` if the survey at `time` failed.
pub fn encode_metrics(report: Option<&Report>, time: Timestamp) -> String {
    let mut registry = Registry::with_prefix("jesper");
    registry.register(
        "survey_succeeded",
        "1 if the latest survey reached the pool",
        ConstGauge::new(i64::from(report.is_some())),
    );
    registry.register(
        "survey_timestamp_seconds",
        "When the latest survey ended",
        ConstGauge::new(time as f64 / 1e6),
    );
    if let Some(report) = report {
        register_report(&mut registry, report);
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    text
}

fn register_report(registry: &mut Registry, report: &Report) {
    let mut register = |name: &str, help: &str, samples: Vec<(Labels, u64)>| {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        samples
            .into_iter()
            .for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value as f64));
        registry.register(name, help, family);
    };
    let own_lab = &report.quota.lab;
    let label_problem = |kind: ProblemKind, is_own: bool| {
        vec![
            ("kind", <&str>::from(kind).to_owned()),
            ("scope", if is_own { "own_lab" } else { "other_labs" }.to_owned()),
        ]
    };
    let zeros = ProblemKind::VARIANTS
        .iter()
        .flat_map(|&kind| [true, false].map(|is_own| (label_problem(kind, is_own), 0)));
    let problems = report
        .problems
        .iter()
        .map(|problem| (label_problem(problem.kind, problem.get_lab_name() == own_lab), 1));
    register("problems", "The problems that `jesper status` lists", zeros.chain(problems).collect());
    let count_shards = |copy_count| report.copy_counts.get(&copy_count).map_or(0, |&count| count as u64);
    let shards = (0..=REPLICA_COUNT)
        .map(|copy_count| (vec![("copies", copy_count.to_string())], count_shards(copy_count)));
    register("shards", "Shards by their current copies", shards.collect());
    let quota = [
        ("quota_used_bytes", "The lab's usage", Some(report.quota.used_bytes)),
        ("quota_limit_bytes", "The quota of the lab's tier", report.quota.limit_bytes),
        ("tier", "The lab's tier", report.quota.tier.map(|tier| tier as u64)),
    ];
    for (name, help, value) in quota {
        register(name, help, Vec::from_iter(value.map(|value| (vec![("lab", own_lab.clone())], value))));
    }
    let mut register_per_lab = |name, help, get_value: fn(&LabSummary) -> u64| {
        register(
            name,
            help,
            report.labs.iter().map(|lab| (vec![("lab", lab.lab.clone())], get_value(lab))).collect(),
        );
    };
    register_per_lab("lab_nodes", "Surveyed nodes", |lab| lab.node_count as u64);
    register_per_lab("lab_reachable_nodes", "Nodes that answered", |lab| lab.reachable_node_count as u64);
    register_per_lab("lab_disk_bytes", "Size of the reachable nodes' stores", |lab| lab.disk_bytes);
    register_per_lab("lab_disk_free_bytes", "Free space of the reachable nodes", |lab| lab.free_bytes);
    let versions = report.labs.iter().flat_map(|lab| lab.versions.iter().map(move |version| (lab, version)));
    let samples = versions
        .map(|(lab, version)| (vec![("lab", lab.lab.clone()), ("version", sanitize_version(version))], 1));
    register("lab_version", "Positive for each version that a lab runs", samples.collect());
}

/// A node chooses this text, and the encoder writes label values as they are.
fn sanitize_version(version: &str) -> String {
    version.replace(|character: char| !character.is_ascii_alphanumeric() && !".+-".contains(character), "_")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_version_cannot_end_its_label() {
        assert_eq!(super::sanitize_version("0.5.0-rc+1\"} 1\nforged{"), "0.5.0-rc+1___1_forged_");
    }
}
