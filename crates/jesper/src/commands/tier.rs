//! `jesper tier`: each lab's accepted work, its tier and what the next tier needs.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use jesper_jobs::{
    TallyReport, VerifiedTierClaim, export_tier_claim, fetch_penalized_labs, fetch_tally, recount_receipts,
};
use jesper_types::{LabId, Membership};
use serde::Serialize;

use crate::{
    context::{Context, block_on},
    exit::ExitCode,
    output::format_bytes,
    output_file::write_output_file,
    rows::ignore_closed_stdout,
};

/// The lab's node scans all new receipts before it answers.
const DEFAULT_TALLY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args, Debug)]
pub struct Arguments {
    /// Show only this lab
    lab: Option<String>,
    /// Read and verify every receipt here, instead of asking this lab's tally
    #[arg(long)]
    recount: bool,
    /// Write a tier claim for `jesper verify`, by default for this client's lab
    #[arg(long, value_name = "FILE", visible_alias = "proof", value_parser = crate::output::create_secondary_path_parser())]
    export: Option<PathBuf>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        let client = context.connect()?.records().clone();
        let selected_lab = match &arguments.lab {
            Some(name) => Some(client.resolve_lab(name).await?),
            None => None,
        };
        let report = if arguments.recount {
            recount_receipts(&client).await?
        } else {
            client.refresh_membership().await?;
            fetch_tally(&client.clone().with_timeout(context.timeout.unwrap_or(DEFAULT_TALLY_TIMEOUT)))
                .await?
        };
        let penalized_labs = fetch_penalized_labs(&client).await.unwrap_or_else(|error| {
            eprintln!("warning: fork penalties are not shown: {error}");
            Default::default()
        });
        let membership = client.get_membership();
        let labs =
            selected_lab.map_or_else(|| membership.list_labs().map(|lab| lab.id).collect(), |lab| vec![lab]);
        let rows: Vec<_> = labs
            .into_iter()
            .map(|lab| create_row(&membership, &report, lab, penalized_labs.contains(&lab)))
            .collect();
        context
            .print_list(&rows, ["LAB", "ACCEPTED", "TIER", "QUOTA", "JOB LIMIT", "NEXT TIER"], format_row)
            .or_else(ignore_closed_stdout)?;
        if let Some(path) = &arguments.export {
            let claim = export_tier_claim(&client, &report, selected_lab.unwrap_or(client.lab())).await?;
            write_output_file(path, &claim.to_bytes())?;
        }
        require_complete(&membership, &report)
    })
}

/// Returns whether `lab` has a fork penalty, or `None` if the client's lab cannot be asked.
pub fn fetch_fork_penalty(context: &Context, lab: LabId) -> Option<bool> {
    let labs = block_on(async { Ok(fetch_penalized_labs(context.connect()?.records()).await?) });
    labs.inspect_err(|error| eprintln!("warning: cannot read the fork penalties: {error}"))
        .ok()
        .map(|labs| labs.contains(&lab))
}

/// No file can prove that no evidence exists, so only `has_fork_penalty` shows whether the tier applies.
pub fn describe_claim(
    claim: &VerifiedTierClaim,
    has_fork_penalty: Option<bool>,
    membership: &Membership,
) -> super::verify::Statement {
    let (lab, tier, accepted_count) = (membership.get_lab_name(&claim.lab), claim.tier, claim.accepted_count);
    let value = serde_json::json!({
        "kind": "tier_claim", "lab": lab, "tier": tier, "accepted_count": accepted_count,
        "has_fork_penalty": has_fork_penalty,
    });
    let penalty_text = match has_fork_penalty {
        Some(true) => "It has a fork penalty, so its current tier is 0",
        Some(false) => "It has no fork penalty now",
        None => "A fork penalty would put it in tier 0. The file cannot exclude one; `jesper tier` shows it",
    };
    (
        value,
        format!(
            "{lab} has earned at least tier {tier}, with {accepted_count} saved work receipts in this claim\n{penalty_text}"
        ),
    )
}

#[derive(Serialize)]
struct TierRow {
    lab: String,
    accepted_count: u64,
    /// False if a shard was unread, so that `accepted_count` is a lower bound.
    is_complete: bool,
    tier: usize,
    has_fork_penalty: bool,
    quota_bytes: u64,
    max_job_tasks: u64,
    next_tier: Option<NextTier>,
}

#[derive(Serialize)]
struct NextTier {
    missing_count: u64,
    /// The number of one requester's results that count.
    requester_cap: u64,
    /// The requesters whose further results do not count.
    capped_requesters: Vec<String>,
}

fn create_row(membership: &Membership, report: &TallyReport, lab: LabId, has_fork_penalty: bool) -> TierRow {
    let (table, counts) = (membership.tier_table(), report.list_requester_counts(lab));
    let earned_tier = table.compute_tier(&counts);
    let next_tier = (earned_tier + 1 < table.tiers.len()).then(|| {
        let requester_cap = table.get_requester_cap(earned_tier + 1);
        let capped =
            report.counts.get(&lab).into_iter().flatten().filter(|&(_, &count)| count >= requester_cap);
        let capped_requesters = capped.map(|(requester, _)| membership.get_lab_name(requester)).collect();
        NextTier {
            missing_count: table.count_missing_results(earned_tier + 1, &counts),
            requester_cap,
            capped_requesters,
        }
    });
    let tier = if has_fork_penalty { 0 } else { earned_tier };
    TierRow {
        lab: membership.get_lab_name(&lab),
        accepted_count: report.get_accepted_count(lab),
        is_complete: report.unread_shards.is_empty(),
        tier,
        has_fork_penalty,
        quota_bytes: table.get_tier(tier).quota_bytes,
        max_job_tasks: table.get_tier(tier).max_job_tasks,
        next_tier,
    }
}

fn format_row(row: &TierRow) -> [String; 6] {
    let next_tier = row.next_tier.as_ref().map_or("none".into(), |next| {
        let capped = if next.capped_requesters.is_empty() {
            String::new()
        } else {
            format!(" (reached by {})", next.capped_requesters.join(", "))
        };
        format!("{} more results, at most {} per requester{capped}", next.missing_count, next.requester_cap)
    });
    [
        row.lab.clone(),
        format!("{}{}", if row.is_complete { "" } else { ">=" }, row.accepted_count),
        format!("{}{}", row.tier, if row.has_fork_penalty { " (fork penalty)" } else { "" }),
        format_bytes(row.quota_bytes),
        format!("{} tasks", row.max_job_tasks),
        next_tier,
    ]
}

fn require_complete(membership: &Membership, report: &TallyReport) -> Result<()> {
    if report.invalid_count > 0 {
        eprintln!("warning: {} stored receipts failed verification and count nothing", report.invalid_count);
    }
    if report.unread_shards.is_empty() {
        return Ok(());
    }
    let mut message = String::from("the counts are lower bounds, because these shards could not be read:");
    for unread in &report.unread_shards {
        let shard = unread.shard.map_or("remaining shards".into(), |shard| format!("shard {shard:?}"));
        message += &format!("\n  {} {shard}: {}", membership.get_lab_name(&unread.owner), unread.cause);
    }
    Err(ExitCode::Unavailable.with_message(message))
}
