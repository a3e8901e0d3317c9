//! `jesper evidence`: lists and exports evidence of misbehaviour, and resumes a lab's forked shards.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use jesper_client::{Error, ProofClaim, ReadOptions, RecordClient, Verified};
use jesper_types::{Conflict, Evidence, Fork, Membership, Timestamp};
use serde::Serialize;
use serde_json::json;

use super::accept_loss::accept_new_losses;
use super::locate::{format_key_range, format_tree_key};
use crate::context::{Context, block_on};
use crate::exit::ExitCode;
use crate::output_file::write_proof_file;

/// A resumption can complete a pending seal, whose successors start in the forked term and need another pass.
const MAX_RESUME_PASSES: usize = 30;
const RESUME_PASS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the evidence that the pool holds; each item is verified first
    List,
    /// Write evidence to a file that `jesper verify` checks offline
    Export {
        /// An evidence id, or a unique prefix of one
        id: String,
        #[arg(short, long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Let your lab's shards that a fork stopped accept writes again
    Resume {
        /// An evidence id, or a unique prefix of one
        id: String,
        /// If a replica is permanently removed and several branches may hold saved writes, keep one and lose the others
        #[arg(long = "force")]
        is_forced: bool,
    },
}

#[derive(Serialize)]
pub struct EvidenceSummary {
    pub id: String,
    pub offender: String,
    pub kind: &'static str,
    /// Completes a sentence whose subject is the offender.
    pub description: String,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        let client = context.connect()?.records().clone();
        let list = client.list_evidence().await?;
        match arguments.command {
            Command::List => {
                let membership = client.get_membership();
                let summaries: Vec<_> =
                    list.iter().map(|evidence| EvidenceSummary::new(evidence, &membership)).collect();
                context.print_list(&summaries, ["ID", "OFFENDER", "DESCRIPTION"], |summary| {
                    [&summary.id, &summary.offender, &summary.description].map(String::clone)
                })
            }
            Command::Export { id, output } => {
                let evidence = find_evidence(&list, &id)?;
                let (id, path) = (hex::encode(evidence.compute_id()), output.display().to_string());
                write_proof_file(&output, &client, ProofClaim::Evidence(evidence.clone()))?;
                context.print_file_result(
                    &output,
                    &json!({ "id": id, "file": path }),
                    format!("Wrote evidence {id} to {path}"),
                )
            }
            Command::Resume { id, is_forced } => {
                let result = resume_shards(&client, find_evidence(&list, &id)?, is_forced).await;
                let shard_count = result.map_err(|error| match error.downcast_ref() {
                    Some(Error::Unavailable(_)) => error
                        .context("the resumption may still take effect; run the command again to finish it"),
                    _ => error,
                })?;
                context.print_result(
                    &json!({ "resumed_shard_count": shard_count }),
                    format!("Resumed {shard_count} shard(s)"),
                )
            }
        }
    })
}

pub fn format_timestamp(timestamp: Timestamp) -> String {
    crate::rows::format_time(UNIX_EPOCH + Duration::from_micros(timestamp))
}

pub fn name_fork_signers<'a>(forks: impl IntoIterator<Item = &'a Fork>, membership: &Membership) -> String {
    let branches = forks.into_iter().flat_map(|fork| &fork.branches);
    let names =
        BTreeSet::from_iter(branches.map(|branch| membership.get_node_name(&branch.head.signer.node)));
    Vec::from_iter(names).join(" and ")
}

impl EvidenceSummary {
    pub fn new(evidence: &Verified<Evidence>, membership: &Membership) -> Self {
        let (kind, description) = match &**evidence {
            Evidence::Fork(fork) => {
                let branch = &fork.branches[0];
                let subject = match &fork.conflict {
                    Conflict::Records(records) => {
                        let [first, second] = records.each_ref().map(|record| &record.header);
                        let parts = if first.value_hash == second.value_hash { "headers" } else { "values" };
                        format!("{parts} of {}", format_tree_key(first.key.as_bytes()))
                    }
                    _ => format!("heads of {}", format_key_range(&branch.descriptor.range)),
                };
                let (sequence, date) =
                    (branch.head.counter.sequence, format_timestamp(branch.head.timestamp));
                let signers = name_fork_signers([&**fork], membership);
                (
                    "fork",
                    format!("signed two {subject} for commit {sequence}, dated {date}, on node {signers}"),
                )
            }
            Evidence::RootConflict(conflict) => {
                let key_number = conflict.find_divergence().unwrap_or_default() + 1;
                (
                    "root_conflict",
                    format!(
                        "signed conflicting node lists: its root key number {key_number} has two successors"
                    ),
                )
            }
            Evidence::FalseAudit(audit) => {
                let (node, key) = (
                    membership.get_node_name(&audit.statement.node),
                    format_tree_key(audit.header.key.as_bytes()),
                );
                ("false_audit", format!("signed a wrong audit answer for {key} on node {node}"))
            }
        };
        Self {
            id: hex::encode(evidence.compute_id()),
            offender: membership.get_lab_name(&evidence.offender()),
            kind,
            description,
        }
    }
}

fn find_evidence<'a>(list: &'a [Verified<Evidence>], id_prefix: &str) -> Result<&'a Evidence> {
    let id_prefix = id_prefix.to_ascii_lowercase();
    let matches: Vec<_> =
        list.iter().filter(|evidence| hex::encode(evidence.compute_id()).starts_with(&id_prefix)).collect();
    match matches[..] {
        [evidence] => Ok(evidence),
        [] => anyhow::bail!("no node that answered holds evidence {id_prefix:?}; see `jesper evidence list`"),
        _ => {
            Err(ExitCode::Usage
                .with_message(format!("{} evidence ids start with {id_prefix:?}", matches.len())))
        }
    }
}

/// Resumes each stopped shard in the range of `evidence`, and returns their number.
async fn resume_shards(client: &RecordClient, evidence: &Evidence, is_forced: bool) -> Result<usize> {
    let fork =
        evidence.as_fork().ok_or_else(|| ExitCode::Usage.with_message("only fork evidence stops a shard"))?;
    if evidence.offender() != client.lab() {
        let owner = client.get_membership().get_lab_name(&evidence.offender());
        return Err(ExitCode::Denied.with_message(format!("only the owner, {owner}, can resume its shards")));
    }
    let range = fork.compute_stopped_range();
    let (mut resumed_ids, mut running_ids) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..MAX_RESUME_PASSES {
        let mut shards = client.list_shards(client.lab(), &range).await?;
        shards.retain(|shard| !running_ids.contains(&shard.id));
        if shards.is_empty() {
            return Ok(resumed_ids.len());
        }
        for shard in shards {
            let options = ReadOptions { headers_only: true, ..ReadOptions::default() };
            match client.read_range(client.lab(), &shard.descriptor.range, 1, options).await {
                Err(Error::Forked(_)) => {
                    match is_forced {
                        true => {
                            client.force_resume_shard(&shard).await?;
                            accept_new_losses(client, &shard, |_| true).await?
                        }
                        false => client.resume_shard(&shard).await?,
                    }
                    resumed_ids.insert(shard.id)
                }
                // No replica may be left to report the fork. Without a fork, this request changes nothing.
                Err(Error::Unavailable(_)) => {
                    client.resume_shard(&shard).await?;
                    resumed_ids.insert(shard.id)
                }
                Ok(_) | Err(Error::PossibleLoss { .. }) => running_ids.insert(shard.id),
                Err(error) => return Err(error.into()),
            };
        }
        tokio::time::sleep(RESUME_PASS_INTERVAL).await;
    }
    Err(ExitCode::Unavailable.with_message(format!(
        "shards in {} are still stopped after {MAX_RESUME_PASSES} passes; run the command again",
        format_key_range(&range)
    )))
}
