//! `jesper du`: attributes the lab's quota to its namespaces, or to the directories under a prefix.

use anyhow::Result;
use jesper_client::{Address, Usage};
use serde::Serialize;

use crate::connection::build_directory_prefix;
use crate::context::{Context, block_on};
use crate::exit::ExitCode;
use crate::output::format_bytes;
use crate::progress::create_key_progress;

#[derive(clap::Args)]
pub struct Arguments {
    /// OWNER:NAMESPACE/DIRECTORY of your lab, for one row per subdirectory [default: one row per namespace]
    address: Option<Address>,
}

#[derive(Serialize)]
struct UsageRow {
    name: String,
    live_bytes: u64,
    old_bytes: u64,
    header_bytes: u64,
    upload_bytes: u64,
    total_bytes: u64,
    key_count: u64,
}

pub fn run(Arguments { address }: Arguments, context: &Context) -> Result<()> {
    let usages = block_on(async {
        let (client, progress) = (context.connect()?, create_key_progress());
        let Some(Address { owner, key }) = &address else {
            return Ok(client.measure_usage(None, |key_count| progress.inc(key_count)).await?);
        };
        if client.records().resolve_lab(owner).await? != client.lab() {
            return Err(ExitCode::Denied
                .with_message(format!("du attributes only your own lab's quota, not that of {owner}")));
        }
        let directory = build_directory_prefix(key)?;
        let usages = client.measure_usage(Some(&directory), |key_count| progress.inc(key_count)).await?;
        if usages.is_empty() {
            client.get_namespace(client.lab(), key.namespace()).await?;
        }
        Ok(usages)
    })?;
    let mut rows = Vec::from_iter(usages.iter().map(|(name, usage)| UsageRow::new(name, *usage)));
    if !context.json {
        rows.push(UsageRow::new("total", usages.into_values().sum()));
    }
    context.print_list(&rows, ["NAME", "KEYS", "LIVE", "OLD", "HEADERS", "UPLOADS", "TOTAL"], |row| {
        let [live, old, headers, uploads, total] =
            [row.live_bytes, row.old_bytes, row.header_bytes, row.upload_bytes, row.total_bytes]
                .map(format_bytes);
        [row.name.clone(), row.key_count.to_string(), live, old, headers, uploads, total]
    })
}

impl UsageRow {
    fn new(
        name: &str,
        Usage { key_count, live_bytes, old_bytes, header_bytes, upload_bytes }: Usage,
    ) -> Self {
        let total_bytes = live_bytes + old_bytes + header_bytes + upload_bytes;
        Self { name: name.into(), live_bytes, old_bytes, header_bytes, upload_bytes, total_bytes, key_count }
    }
}
