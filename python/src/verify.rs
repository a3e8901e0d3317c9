//! Offline verification of proof files and snapshot exports.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use jesper_client::{
    ExportReader, ExportSummary, ProofClaim, ProofFile, ProofVerifier, ProvedPage, SnapshotInfo, Verified,
    compare_value_offline,
};
use jesper_types::wire::Record;
use jesper_types::{KeyRange, Membership};
use pyo3::prelude::*;

use crate::arguments::Value;
use crate::error::{ErrorClass, Failure, Result};
use crate::operation::{IntoOutput, SIGNAL_POLL_INTERVAL};
use crate::origins::Origin;
use crate::results::{Dataclass, ObjectInfo, describe_snapshot};

/// Lets a signal handler end a long verification.
struct InterruptibleFile<'a> {
    file: File,
    checked_at: Instant,
    interrupt: &'a mut Option<PyErr>,
}

#[pyfunction]
pub fn verify_proof(py: Python, path: PathBuf, pool: PathBuf, value: Option<Value>) -> PyResult<Py<PyAny>> {
    let verify_file = || {
        let result = File::open(&path).and_then(|file| ProofFile::from_reader(BufReader::new(file)));
        let file = result.map_err(|error| Failure::from(error).with_path(&path))??;
        verify_claim(file, Membership::load(&pool)?, value)
    };
    py.detach(verify_file)?.into_output()(py)
}

#[pyfunction]
pub fn verify_export(py: Python, path: PathBuf, pool: PathBuf, root: Option<String>) -> PyResult<Py<PyAny>> {
    let mut interrupt = None;
    let result = py.detach(|| {
        let file = InterruptibleFile {
            file: File::open(&path)?,
            checked_at: Instant::now(),
            interrupt: &mut interrupt,
        };
        let reader = ExportReader::open(BufReader::with_capacity(1 << 16, file), Membership::load(&pool)?)?;
        let (info, membership) = (reader.info().clone(), reader.membership().clone());
        let actual_root = hex::encode(info.root);
        if let Some(root) = root.filter(|root| !root.trim().eq_ignore_ascii_case(&actual_root)) {
            let message = format!("the snapshot has root {actual_root}; expected {root}");
            return Err(Failure::new(ErrorClass::Verification, message));
        }
        Ok(describe_export(info, reader.finish()?, &membership))
    });
    interrupt.map_or_else(|| result.map_err(|failure| failure.with_path(&path))?.into_output()(py), Err)
}

pub fn describe_export(
    info: SnapshotInfo,
    summary: ExportSummary,
    membership: &Membership,
) -> impl IntoOutput + use<> {
    let ExportSummary { purged_count, encrypted_count, follows_possible_loss, has_two_shard_states, .. } =
        summary;
    let snapshot = describe_snapshot(info, membership);
    Dataclass(
        "Export",
        (snapshot, purged_count, encrypted_count, follows_possible_loss, has_two_shard_states),
    )
}

fn verify_claim(
    file: ProofFile,
    membership: Membership,
    value: Option<Value>,
) -> Result<impl IntoOutput + use<>> {
    let verifier = ProofVerifier::for_file(membership, &file)?;
    let follows_possible_loss = verifier.follows_possible_loss(&file.claim)?;
    let mut latest = None;
    let mut list_versions = |page: Verified<ProvedPage>| {
        let page = page.into_inner();
        latest = page.get_latest().map(|record| record.header.clone());
        // Nobody signs `min_version`, so it must not remove the latest version.
        let min_version = page.min_version.min(latest.as_ref().map(|header| header.version)).unwrap_or(0);
        let (owner, is_history) = (page.owner(), page.min_version.is_some());
        let is_trimmed = Some(page.max_version) < page.get_trimmed_before();
        let mut records = page.records;
        records.retain(|Record { header, .. }| {
            is_trimmed
                || (min_version..=page.max_version).contains(&header.version)
                    && !(is_history && header.is_amendment)
        });
        records.reverse();
        (if latest.is_some() { "record" } else { "absence" }, owner, page.query.range, records)
    };
    // `records` starts with the version that the proof was requested for.
    let (kind, owner, range, records) = match file.claim {
        ProofClaim::Record(proof) => list_versions(verifier.verify_record(*proof)?),
        ProofClaim::Version(proof) => list_versions(verifier.verify_version(*proof)?),
        ProofClaim::StorageReceipt(proof) => {
            let write = verifier.verify_receipt(*proof)?.into_inner();
            let range = KeyRange::point(write.header.key.as_bytes());
            let record = Record { header: write.header, value: None };
            ("storage_receipt", write.shard.descriptor.owner, range, vec![record])
        }
        _ if value.is_some() => {
            return Err(Failure::from_invalid_argument(
                "value needs the proof of a get or the receipt of a put",
            ));
        }
        ProofClaim::Range(proof) => {
            let range = verifier.verify_range(proof)?.into_inner();
            let owner = range.pages[0].owner();
            let records = range.pages.into_iter().flat_map(|page| page.into_inner().records);
            ("range", owner, range.covered, records.filter(|record| record.header.is_live).collect())
        }
        ProofClaim::Evidence(_) | ProofClaim::Extension { .. } => {
            return Err(Failure::from_invalid_argument(
                "the file holds evidence or a tier claim; check it with `jesper verify`",
            ));
        }
    };
    if let Some(Value(value)) = value {
        check_value(records.first(), &value)?;
    }
    let owner_name = verifier.membership().get_lab_name(&owner);
    let infos = Vec::from_iter(records.into_iter().map(|Record { header, .. }| {
        let is_purged = latest.as_ref().is_some_and(|latest| latest.is_removed(header.version));
        let trimmed_before = latest.as_ref().unwrap_or(&header).get_trimmed_before();
        let info = jesper_client::ObjectInfo::from_header(owner, header, |_, _| None);
        let author = info.header.author;
        let origin = Origin { owner: owner_name.clone(), author, author_name: author.to_string() };
        ObjectInfo::new(Arc::new(origin), info).with_history(is_purged, trimmed_before)
    }));

    Ok(Dataclass("Proof", (kind, owner_name, infos, range.start, range.end, follows_possible_loss)))
}

fn check_value(record: Option<&Record>, value: &[u8]) -> Result<()> {
    let compare = |record: &Record| compare_value_offline(&record.header, record.value.as_deref(), value);
    match record.map_or(Ok(Some(false)), compare)? {
        Some(true) => Ok(()),
        Some(false) => Err(Failure::new(ErrorClass::Verification, "the file does not prove this value")),
        None => Err(Failure::from_invalid_argument(
            "the proof holds no hashes of the plaintext; compare value with a get of the proved version",
        )),
    }
}

/// Returns the owner and the tree key of `address`, which `Proof.covers` compares with its range.
#[pyfunction]
pub fn parse_address(address: crate::arguments::AddressArgument) -> (String, Vec<u8>) {
    (address.0.owner, address.0.key.as_bytes().into())
}

impl Read for InterruptibleFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.checked_at.elapsed() > SIGNAL_POLL_INTERVAL {
            if let Err(error) = Python::attach(|py| py.check_signals()) {
                *self.interrupt = Some(error);
                return Err(io::Error::other("interrupted by a signal"));
            }
            self.checked_at = Instant::now();
        }
        self.file.read(buffer)
    }
}
