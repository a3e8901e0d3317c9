//! The flags that set a pool's limits and tier table, shared by `pool found`, `pool amend` and `dev up`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use jesper_types::{Limits, PoolSettings, Tier, TierTable, read_toml};

use crate::exit::ExitCode;

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Pool settings")]
pub struct SettingsArguments {
    /// TOML file with pool settings; the other flags override it
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    #[command(flatten)]
    amendable: AmendableArguments,
    /// Signatures needed to admit or remove a lab, or to amend the settings [default: a majority of the founders]
    #[arg(long, value_name = "N")]
    sponsor_count: Option<u32>,
}

#[derive(clap::Args, Default, PartialEq)]
pub struct AmendableArguments {
    /// Set one limit, such as split_record_count=1000; repeatable
    #[arg(long = "limit", value_name = "NAME=VALUE", value_parser = parse_limit)]
    limits: Vec<(String, u64)>,
    /// One row of the tier table, such as 0,10TB,10000; repeat it for each tier
    #[arg(long = "tier", value_name = "THRESHOLD,QUOTA,JOB_TASKS", value_parser = parse_tier)]
    tiers: Vec<Tier>,
    /// One requester supplies at most THRESHOLD/N of a tier's results [at the founding: 5]
    #[arg(long, value_name = "N")]
    min_requesters: Option<u64>,
}

impl SettingsArguments {
    pub fn build_settings(&self) -> Result<PoolSettings> {
        let mut settings: PoolSettings =
            self.settings.as_deref().map(read_toml).transpose()?.unwrap_or_default();
        self.amendable.apply_flags(&mut settings.limits, &mut settings.tier_table)?;
        settings.sponsor_count = self.sponsor_count.or(settings.sponsor_count);
        Ok(settings)
    }
}

impl AmendableArguments {
    pub fn apply_flags(&self, limits: &mut Limits, tier_table: &mut TierTable) -> Result<()> {
        let mut fields = serde_json::to_value(&*limits)?;
        for (name, value) in &self.limits {
            fields[name] = (*value).into();
        }
        *limits = serde_json::from_value(fields)
            .map_err(|error| ExitCode::Usage.with_message(format!("invalid --limit: {error}")))?;
        if !self.tiers.is_empty() {
            tier_table.tiers.clone_from(&self.tiers);
        }
        tier_table.min_requesters = self.min_requesters.unwrap_or(tier_table.min_requesters);
        Ok(())
    }
}

/// Parses a byte count with an optional unit, such as `500GB` or `16GiB`.
pub fn parse_byte_count(text: &str) -> Result<u64> {
    Ok(text.parse::<ByteSize>().map_err(anyhow::Error::msg)?.as_u64())
}

fn parse_limit(text: &str) -> Result<(String, u64)> {
    let Some((name, value)) = text.split_once('=') else { bail!("expected NAME=VALUE") };
    let value = match value.parse() {
        Ok(number) => number,
        Err(_) if name.ends_with("_ms") => humantime::parse_duration(value)?.as_millis().try_into()?,
        Err(_) if name.contains("byte") => parse_byte_count(value)?,
        Err(error) => return Err(error.into()),
    };
    Ok((name.into(), value))
}

fn parse_tier(text: &str) -> Result<Tier> {
    let fields: Vec<_> = text.split(',').map(str::trim).collect();
    let [threshold, quota, max_job_tasks] = fields[..] else { bail!("expected THRESHOLD,QUOTA,JOB_TASKS") };
    Ok(Tier {
        threshold: threshold.parse()?,
        quota_bytes: parse_byte_count(quota)?,
        max_job_tasks: max_job_tasks.parse()?,
    })
}
