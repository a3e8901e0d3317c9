//! `jesper pool amend` and `pool settings`: builds an amendment, and describes settings and their changes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, ensure};
use jesper_types::{Amendment, Decision, Membership};
use serde_json::json;

use super::pool_settings::AmendableArguments;
use crate::context::Context;
use crate::exit::ExitCode;

#[derive(clap::Args)]
pub struct AmendArguments {
    #[command(flatten)]
    settings: AmendableArguments,
    /// The highest total weight of one lab's nodes, such as ada=4000; repeatable
    #[arg(long = "weight-cap", value_name = "LAB=WEIGHT", value_parser = parse_weight_cap)]
    weight_caps: Vec<(String, u64)>,
}

impl AmendArguments {
    pub fn create_decision(&self, membership: &Membership) -> Result<Decision> {
        let mut amendment = membership.settings().clone();
        amendment.number = amendment.number.saturating_add(1);
        self.settings.apply_flags(&mut amendment.limits, &mut amendment.tier_table)?;
        for (name, weight_cap) in &self.weight_caps {
            let create_error = || ExitCode::Usage.with_message(format!("the pool has no lab named {name:?}"));
            amendment.weight_caps.insert(membership.find_lab(name).ok_or_else(create_error)?.id, *weight_cap);
        }
        Ok(Decision::Amend(amendment.into()))
    }
}

/// Checks that a sponsor should sign `amendment` in the present pool, and returns a line for each change.
pub fn describe_amendment(amendment: &Amendment, membership: &Membership) -> Result<String> {
    membership.check_next_amendment(amendment)?;
    let [old, new] = [membership.settings(), amendment].map(|settings| list_settings(settings, membership));
    let get_value =
        |values: &BTreeMap<String, String>, name| values.get(name).cloned().unwrap_or("none".into());
    let names = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let changed_names = names.into_iter().filter(|name| old.get(*name) != new.get(*name));
    let lines = Vec::from_iter(
        changed_names
            .map(|name| format!("  {name}: {} -> {}\n", get_value(&old, name), get_value(&new, name))),
    );
    ensure!(
        !lines.is_empty(),
        ExitCode::Usage
            .with_message("the amendment changes nothing; `jesper pool settings` shows the present values")
    );
    Ok(format!("amendment {} (\n{})", amendment.number, lines.concat()))
}

pub async fn print_settings(context: &Context) -> Result<()> {
    let client = context.connect()?.records().clone();
    client.refresh_membership().await?;
    let membership = client.get_membership();
    let (settings, sponsor_count) = (membership.settings(), membership.sponsor_count());
    let lines =
        list_settings(settings, &membership).into_iter().map(|(name, value)| format!("\n{name}: {value}"));
    let result = json!({
        "amendment": settings.number,
        "sponsor_count": sponsor_count,
        "limits": settings.limits,
        "tier_table": settings.tier_table,
        "weight_caps": BTreeMap::from_iter(membership.list_labs().map(|lab| (&lab.name, lab.weight_cap))),
    });
    context.print_result(
        &result,
        format!("amendment: {}\nsponsor_count: {sponsor_count}{}", settings.number, String::from_iter(lines)),
    )
}

/// Returns each setting's exact value by its name.
fn list_settings(settings: &Amendment, membership: &Membership) -> BTreeMap<String, String> {
    let limits = json!(settings.limits);
    let limits =
        limits.as_object().into_iter().flatten().map(|(name, value)| (name.clone(), value.to_string()));
    let tiers = settings.tier_table.tiers.iter().enumerate().map(|(index, tier)| {
        let text = format!(
            "{} results, {} bytes, {} tasks per job",
            tier.threshold, tier.quota_bytes, tier.max_job_tasks
        );
        (format!("tier {index}"), text)
    });
    let weight_caps = membership.list_all_labs().map(|lab| {
        let weight_cap = settings.weight_caps.get(&lab.id).copied().unwrap_or(lab.first_weight_cap);
        (format!("weight_cap of {} (id {})", lab.name, lab.id), weight_cap.to_string())
    });
    let min_requesters = ("min_requesters".to_owned(), settings.tier_table.min_requesters.to_string());
    limits.chain(tiers).chain(weight_caps).chain([min_requesters]).collect()
}

fn parse_weight_cap(text: &str) -> Result<(String, u64)> {
    let (lab, weight) = text.split_once('=').context("expected LAB=WEIGHT")?;
    Ok((lab.into(), weight.parse()?))
}
