//! The status page. It has no script and no outside resource, and the templates escape every value.

use std::time::Duration;

use jesper_types::{TierTable, Timestamp};
use maud::{DOCTYPE, Html, html};

use super::super::report::{MAX_PRINTED_PROBLEMS_PER_KIND, Report};
use super::activity::ActivityHistory;
use super::plot::render_plot;
use crate::commands::evidence::format_timestamp;
use crate::output::format_bytes;

pub fn render_report(
    report: &Report,
    tier_table: &TierTable,
    history: &ActivityHistory,
    time: Timestamp,
    interval: Duration,
) -> String {
    let content = html! {
        (render_figures(report))
        (render_problems(report))
        h2 { "Activity" }
        div.plots {
            (render_plot("Operations a second", &history.samples, &[
                ("saved updates", |sample| Some(sample.updates_per_second)),
                ("reads", |sample| Some(sample.reads_per_second)),
            ]))
            (render_plot("Commit to receipt, ms", &history.samples, &[
                ("p50", |sample| sample.receipt_p50_ms),
                ("p99", |sample| sample.receipt_p99_ms),
            ]))
        }
        (render_labs(report))
        (render_tiers(report, tier_table))
    };
    render_document(report.health, content, time, interval)
}

pub fn render_failure(message: &str, time: Timestamp, interval: Duration) -> String {
    let content = html! {
        section.problem.critical {
            p { (message) }
            p { b { "Next step: " } "Start this lab's nodes, or check this machine's route to them." }
        }
    };
    render_document("unknown", content, time, interval)
}

fn render_document(health: &str, content: Html, time: Timestamp, interval: Duration) -> String {
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content=(interval.as_secs());
                title { "Jesper: " (health) }
                style { (Html::from_already_escaped_const(include_str!("page.css"))) }
            }
            body {
                header {
                    h1 { "Jesper " span.health.(health) { (health) } }
                    p.note { "Checked at " (format_timestamp(time)) ". Nodes report their own figures, without a proof." }
                }
                main { (content) }
            }
        }
    };
    document.into_string()
}

fn render_figures(report: &Report) -> Html {
    let quota = report.quota;
    let copy_counts =
        report.copy_counts.iter().rev().map(|(copies, shards)| format!("{shards} with {copies} copies"));
    html! {
        dl.figures {
            div { dt { "Nodes" } dd { (report.reachable_node_count) " of " (report.node_count) } dd.note { "reachable" } }
            div { dt { "Shards" } dd { (report.shard_count) } @for text in copy_counts { dd.note { (text) } } }
            div { dt { "Disks" } dd { (format_bytes(report.disk_bytes)) } dd.note { (format_bytes(report.free_bytes)) " free" } }
            div {
                dt { "Quota of " (quota.lab) }
                dd { (format_bytes(quota.used_bytes)) }
                dd.note {
                    @match quota.tier.zip(quota.limit_bytes) {
                        Some((tier, limit_bytes)) => { "of " (format_bytes(limit_bytes)) ", tier " (tier) }
                        None => "the tier could not be read",
                    }
                }
            }
            div { dt { "Repair" } dd { (report.learner_count) } dd.note { "copies in progress" } }
        }
    }
}

fn render_problems(report: &Report) -> Html {
    html! {
        @if !report.problems.is_empty() { h2 { "Problems" } }
        @for group in report.problems.chunk_by(|first, second| first.kind == second.kind) {
            section.problem.(format!("{:?}", group[0].severity).to_lowercase()) {
                h3 { (format!("{:?}", group[0].severity)) ": " (<&str>::from(group[0].kind).replace('_', " ")) " (" (group.len()) ")" }
                ul {
                    @for problem in group.iter().take(MAX_PRINTED_PROBLEMS_PER_KIND) { li { (problem.description) } }
                    @if group.len() > MAX_PRINTED_PROBLEMS_PER_KIND { li.note { code { "jesper status --json" } " lists the others." } }
                }
                p {
                    b { "Next step: " }
                    @for (index, part) in group[0].next_step.split('`').enumerate() {
                        @if index % 2 == 1 { code { (part) } } @else { (part) }
                    }
                }
            }
        }
    }
}

fn render_labs(report: &Report) -> Html {
    html! {
        h2 { "Labs" }
        div.table { table {
            thead { tr { @for name in ["Lab", "Reachable nodes", "Versions", "Disk used", "Disk free", "Own data", "Own shards", "Without a quorum"] { th { (name) } } } }
            tbody {
                @for lab in &report.labs {
                    tr.current[lab.lab == report.quota.lab] {
                        th { (lab.lab) }
                        td.degraded[lab.reachable_node_count < lab.node_count] { (lab.reachable_node_count) " of " (lab.node_count) }
                        td { (Vec::from_iter(lab.versions.iter().map(String::as_str)).join(", ")) }
                        td { (format_bytes(lab.disk_bytes)) }
                        td { (format_bytes(lab.free_bytes)) }
                        td { (format_bytes(lab.data_bytes)) }
                        td { (lab.shard_count) }
                        td.critical[lab.no_quorum_shard_count > 0] { (lab.no_quorum_shard_count) }
                    }
                }
            }
        } }
    }
}

fn render_tiers(report: &Report, tier_table: &TierTable) -> Html {
    html! {
        h2 { "Tiers" }
        div.table { table {
            thead { tr { @for name in ["Tier", "Accepted results", "Quota", "Tasks per job"] { th { (name) } } } }
            tbody {
                @for (index, tier) in tier_table.tiers.iter().enumerate() {
                    tr.current[report.quota.tier == Some(index)] {
                        th { (index) }
                        td { (tier.threshold) }
                        td { (format_bytes(tier.quota_bytes)) }
                        td { (tier.max_job_tasks) }
                    }
                }
            }
        } }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_message_stays_text() {
        let page = super::render_failure("<img src=x>", 0, std::time::Duration::ZERO);
        assert!(page.contains("&lt;img src=x&gt;") && !page.contains("<img"), "{page}");
    }
}
