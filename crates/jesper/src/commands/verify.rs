//! `jesper verify`: checks a proof, receipt or evidence file against the pool config, without a network.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use jesper_client::{
    EXPORT_FORMAT, ObjectInfo, ProofClaim, ProofFile, ProofVerifier, ProvedPage, ProvedRange, SavedWrite,
    Violation, compare_value_offline,
};
use jesper_types::{ClientConfig, LabId, Membership, RecordHeader, wire::Record};
use serde_json::{Value, json};

use super::evidence::EvidenceSummary;
use super::locate::{format_exact_tree_key, format_key_range, format_tree_key};
use crate::context::{Context, block_on};
use crate::exit::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file from --proof, --receipt, `evidence export`, `snapshot export` or `tier`
    file: PathBuf,
    /// The pool config to trust [default: the one that --config names]
    #[arg(long, value_name = "POOL_TOML")]
    pool: Option<PathBuf>,
    /// Also check that VALUE_FILE holds exactly the proved value. This reads from the pool, with --config,
    /// if the value is private, exceeds 4 GiB, or has 1 MiB or more and the proof is not from `get`
    #[arg(long, value_name = "VALUE_FILE")]
    value: Option<PathBuf>,
}

/// What a file proves, as a JSON object and as text.
pub type Statement = (Value, String);

pub const POSSIBLE_LOSS_TEXT: &str = "This state follows a possible loss of saved writes, so it can differ from an earlier proof of the same versions";

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let membership = match &arguments.pool {
        Some(path) => Membership::load(path)?,
        None => {
            ClientConfig::load(context.get_config_path().context("--pool is missing")?)?.load_membership()?
        }
    };
    let path = arguments.file.display();
    let describe_read_error = || format!("cannot read {path}");
    let (file, mut bytes) = (File::open(&arguments.file).with_context(describe_read_error)?, Vec::new());
    (&file)
        .take(EXPORT_FORMAT.magic.len() as u64)
        .read_to_end(&mut bytes)
        .with_context(describe_read_error)?;
    if bytes.starts_with(EXPORT_FORMAT.magic) {
        if arguments.value.is_some() {
            return Err(create_claim_kind_error());
        }
        return super::snapshot::verify_export(context, bytes.chain(file), membership, None, None);
    }
    let file = ProofFile::from_reader(BufReader::new(bytes.chain(file))).with_context(describe_read_error)?;
    let (mut value, mut text) = file
        .map_err(Into::into)
        .and_then(|file| verify_file(file, membership, &arguments, context))
        .with_context(|| format!("verification of {path} failed"))?;
    if let Some(value_path) = &arguments.value {
        value["value_matches"] = true.into();
        text += &format!("\n{} holds exactly that value", value_path.display());
    }
    value["valid"] = true.into();
    context.print_result(&value, format!("Verified: {text}"))
}

fn verify_file(
    file: ProofFile,
    membership: Membership,
    arguments: &Arguments,
    context: &Context,
) -> Result<Statement> {
    let verifier = ProofVerifier::for_file(membership, &file)?;
    let (membership, value_path) = (verifier.membership(), arguments.value.as_deref());
    let follows_possible_loss = verifier.follows_possible_loss(&file.claim)?;
    let check_record = |page: &ProvedPage| {
        if let Some(path) = value_path {
            check_value(page.owner(), select_record(page), path, context)?;
        }
        anyhow::Ok(describe_record(page, membership))
    };
    let (mut value, mut text) = match file.claim {
        ProofClaim::Record(proof) => check_record(&*verifier.verify_record(*proof)?)?,
        ProofClaim::Version(proof) => check_record(&*verifier.verify_version(*proof)?)?,
        ProofClaim::StorageReceipt(proof) => {
            let write = verifier.verify_receipt(*proof)?;
            if let Some(path) = value_path {
                let record = Record { header: write.header.clone(), value: None };
                check_value(write.shard.descriptor.owner, Some(&record), path, context)?;
            }
            describe_receipt(&write, membership)
        }
        _ if value_path.is_some() => return Err(create_claim_kind_error()),
        ProofClaim::Range(proof) => describe_range(&*verifier.verify_range(proof)?, membership),
        ProofClaim::Evidence(evidence) => {
            let summary = EvidenceSummary::new(&verifier.verify_evidence(evidence)?, membership);
            let text = format!("{} {}\nEvidence id: {}", summary.offender, summary.description, summary.id);
            return Ok((json!(summary), text));
        }
        ProofClaim::Extension { kind, payload } if kind == jesper_jobs::TIER_CLAIM_KIND => {
            let claim = jesper_jobs::verify_tier_claim(&verifier, &payload)?;
            // With --pool the command stays offline.
            let has_fork_penalty = arguments
                .pool
                .is_none()
                .then(|| super::tier::fetch_fork_penalty(context, claim.lab))
                .flatten();
            return Ok(super::tier::describe_claim(&claim, has_fork_penalty, membership));
        }
        ProofClaim::Extension { kind, .. } => {
            return Err(Violation::Malformed(format!("unknown claim kind {kind:?}")).into());
        }
    };
    value["follows_possible_loss"] = follows_possible_loss.into();
    if follows_possible_loss {
        text += &format!("\n{POSSIBLE_LOSS_TEXT}");
    }
    Ok((value, text))
}

fn create_claim_kind_error() -> anyhow::Error {
    ExitCode::Usage.with_message("--value needs a file from `get --proof` or `put --receipt`")
}

/// Fails unless the file at `path` holds exactly the value of the verified `record`.
fn check_value(owner: LabId, record: Option<&Record>, path: &Path, context: &Context) -> Result<()> {
    let Some(Record { header, value }) = record.filter(|record| record.header.is_live) else {
        return Err(
            ExitCode::VerificationFailed.with_message("it proves an absence or a deletion, not a value")
        );
    };
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let is_equal = match compare_value_offline(header, value.as_deref(), &file)? {
        Some(is_equal) => is_equal,
        None => block_on(async {
            let client = context.connect()?;
            let object = client.open_object(client.describe_header(owner, header.clone())).await?;
            Ok(object.compare_value(&file).await?)
        })
        .context("the proof holds no hashes of the plaintext, so --value must read it from the pool")?,
    };
    if !is_equal {
        let message = format!(
            "{} differs from version {} of {}",
            path.display(),
            header.version,
            format_tree_key(header.key.as_bytes())
        );
        return Err(ExitCode::VerificationFailed.with_message(message));
    }
    Ok(())
}

/// Returns the version that the proof was requested for, or else the latest.
fn select_record(page: &ProvedPage) -> Option<&Record> {
    page.min_version.and_then(|version| page.find_version(version)).or(page.get_latest())
}

fn describe_record(page: &ProvedPage, membership: &Membership) -> Statement {
    let address = describe_address(&page.owner(), &page.query.range.start, membership);
    let (head, head_text) = describe_head(page);
    let Some((latest, Record { header, .. })) = page.get_latest().zip(select_record(page)) else {
        return (
            json!({ "kind": "absence", "address": address.0, "head": head }),
            format!("{} was absent {head_text}", address.1),
        );
    };
    let (mut value, text) = describe_header("record", page.owner(), address, header);
    value["head"] = head;
    value["latest_version"] = latest.header.version.into();
    value["is_removed"] = latest.header.is_removed(header.version).into();
    value["trimmed_before"] = page.get_trimmed_before().into();
    let trim = page
        .get_trimmed_before()
        .map(|first_version| format!("\nVersions 1 to {} are trimmed", first_version.saturating_sub(1)));
    let removal = if latest.header.is_removed(header.version) { ", which the owner has removed" } else { "" };
    (
        value,
        format!(
            "{text}{removal}\nVersion {} was the latest {head_text}{}",
            latest.header.version,
            trim.unwrap_or_default()
        ),
    )
}

fn describe_range(range: &ProvedRange, membership: &Membership) -> Statement {
    let owner = membership.get_lab_name(&range.pages[0].owner());
    let records = range.pages.iter().flat_map(|page| &page.records).filter(|record| record.header.is_live);
    let keys: Vec<_> = records.map(|record| format_exact_tree_key(record.header.key.as_bytes())).collect();
    let (heads, head_texts): (Vec<_>, Vec<_>) = range.pages.iter().map(|page| describe_head(page)).unzip();
    let mut text =
        format!("{owner} had exactly {} live record(s) in {}", keys.len(), format_key_range(&range.covered));
    for (page, head_text) in range.pages.iter().zip(head_texts) {
        text += &format!("\n  {} {head_text}", format_key_range(&page.covered));
    }
    let (start, end) = (
        format_exact_tree_key(&range.covered.start),
        range.covered.end.as_deref().map(format_exact_tree_key),
    );
    let value = json!({
        "kind": "range", "owner": owner, "start": start, "end": end,
        "record_count": keys.len(), "keys": keys, "heads": heads,
    });
    (value, text)
}

fn describe_receipt(write: &SavedWrite, membership: &Membership) -> Statement {
    let owner = write.shard.descriptor.owner;
    let address = describe_address(&owner, write.header.key.as_bytes(), membership);
    let (mut value, text) = describe_header("storage_receipt", owner, address, &write.header);
    let replicas = write.list_receipt_replicas();
    let names: Vec<_> = replicas.iter().map(|replica| membership.get_node_name(&replica.node)).collect();
    value["replicas"] = json!(names);
    (value, format!("{text}\nStorage receipts: {}", names.join(", ")))
}

/// The text is quoted if it has a space, so that a key cannot imitate the rest of a statement.
fn describe_address(owner: &LabId, key: &[u8], membership: &Membership) -> Statement {
    let owner = membership.get_lab_name(owner);
    let text = format!("{owner}:{}", format_tree_key(key));
    let text = if text.contains(' ') { format!("\"{text}\"") } else { text };
    (format!("{owner}:{}", format_exact_tree_key(key)).into(), text)
}

fn describe_header(
    kind: &str,
    owner: LabId,
    (address, address_text): Statement,
    header: &RecordHeader,
) -> Statement {
    let RecordHeader { version, counter, value_size, is_live, .. } = header;
    let value_hash = hex::encode(header.value_hash);
    let state = if *is_live {
        let info = ObjectInfo::from_header(owner, header.clone(), |_, _| None);
        let contents = match (info.is_chunked(), info.is_private()) {
            // The file holds no chunk, so it cannot prove their size.
            (true, _) => format!("declares that it stores {} bytes in chunks, under a manifest", info.size),
            (false, true) => format!("stores {} bytes as a ciphertext", info.size),
            (false, false) => format!("stores {value_size} bytes"),
        };
        format!("{contents} with BLAKE3 {value_hash}")
    } else {
        "is a deletion".into()
    };
    let value = json!({
        "kind": kind, "address": address, "version": version, "counter": [counter.commit.term.number, counter.commit.sequence, counter.index],
        "is_live": is_live, "stored_size": value_size, "stored_blake3": value_hash,
    });
    (value, format!("{address_text} version {version} (counter {counter}) {state}"))
}

pub fn describe_head(page: &ProvedPage) -> Statement {
    let head = &page.head.head;
    let signed_at = super::evidence::format_timestamp(head.timestamp);
    let text = format!("at certified commit {}, which the owner dated {signed_at}", head.counter.sequence);
    (json!({ "shard": page.shard.id, "sequence": head.counter.sequence, "signed_at": signed_at }), text)
}
