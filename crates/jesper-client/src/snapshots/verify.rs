//! Verifies an exported snapshot in one pass, with only the pool config and one frame in memory.

use std::io::{self, Read, Write};

use bytes::Bytes;
use jesper_types::{Membership, RecordHeader, hash_value};

use super::export::Entry;
use super::format::{MAX_FRAME_BYTES, SnapshotIndex, create_violation, decode_frame, is_valid_name, require};
use super::{EXPORT_FORMAT, ExportSummary, SnapshotInfo};
use crate::objects::{ChunkCiphers, ManifestCursor, ManifestStep, Purpose};
use crate::{Error, ObjectInfo, ObjectResult, ProofClaim, ProofFile, ProofVerifier, ProvedPage};

/// Reads an export. Its contents are complete only if [`Self::read_object`] returns `None`.
pub struct ExportReader<R> {
    input: R,
    membership: Membership,
    info: SnapshotInfo,
    index: SnapshotIndex,
    next_block_index: usize,
    headers: std::vec::IntoIter<RecordHeader>,
    /// The last object and its record's value, until its chunks are read.
    unread: Option<(ObjectInfo, Bytes)>,
    summary: ExportSummary,
}

/// One object of an export.
#[derive(Debug)]
pub struct ExportedObject {
    pub info: ObjectInfo,
    /// False if the object is purged, or is private and was exported without its key.
    pub is_readable: bool,
}

impl<R: Read> ExportReader<R> {
    /// Verifies that the owner saved the snapshot in the pool of `membership`, and reads its index.
    pub fn open(mut input: R, membership: Membership) -> ObjectResult<Self> {
        let header = read_bytes(&mut input, EXPORT_FORMAT.encode_header().len() as u64)?;
        let body =
            EXPORT_FORMAT.strip_header(&header).map_err(|error| create_violation(&error.to_string()))?;
        require(body.is_some(), "the file is not a snapshot export")?;
        // An index of release 0.2.0 can lack membership updates that the record's proof carries.
        let (record, record_verifier) = verify_latest(&read_frame(&mut input)?, &membership)?;
        let info = SnapshotInfo::from_object(&record)?;
        require(
            info.name.as_bytes() == record.key().name() && is_valid_name(&info.name),
            "its name is invalid",
        )?;
        let index =
            SnapshotIndex::verify(&read_frame(&mut input)?, &info, record_verifier.membership().clone())?;
        let (headers, summary) = (Default::default(), index.summarize_cuts()?);
        Ok(Self { input, membership, info, index, next_block_index: 0, headers, unread: None, summary })
    }

    pub fn info(&self) -> &SnapshotInfo {
        &self.info
    }

    /// Returns the membership with the updates that the snapshot carries.
    pub fn membership(&self) -> &Membership {
        self.index.membership()
    }

    /// Returns the certified head of each shard's state in the snapshot, with the keys to which it applies.
    pub fn list_cuts(&self) -> ObjectResult<Vec<ProvedPage>> {
        Ok(self.index.verify_cuts()?.into_iter().map(|(cut, _)| cut).collect())
    }

    /// Returns the next object, after verifying the rest of the previous one.
    pub fn read_object(&mut self) -> ObjectResult<Option<ExportedObject>> {
        self.copy_value(&mut io::sink())?;
        let Some(header) = self.read_header()? else {
            require(self.input.read(&mut [0])? == 0, "the export has surplus bytes")?;
            let totals = (self.summary.record_count, self.summary.byte_count);
            require(
                totals == (self.info.record_count, self.info.byte_count),
                "its totals do not match its records",
            )?;
            return Ok(None);
        };
        let (value, record_key) = match decode_frame(&read_frame(&mut self.input)?)? {
            Entry::Stored { value, record_key } => {
                require(header.matches_value(&value), "a value does not match its header")?;
                (Some(value), record_key)
            }
            Entry::Purged(proof) => {
                let (latest, _) = verify_latest(&proof, &self.membership)?;
                let is_same_key = (latest.owner, latest.key()) == (self.info.owner, &header.key);
                require(
                    is_same_key && latest.header.is_removed(header.version),
                    "an omitted value is not purged",
                )?;
                (None, None)
            }
        };
        let info = ObjectInfo::from_header(self.info.owner, header, |_, _| record_key.clone());
        require(info.get_record_key() == record_key, "a record key does not match its record")?;
        self.summary.record_count += 1;
        self.summary.byte_count = self.summary.byte_count.saturating_add(info.size);
        self.summary.purged_count += u64::from(value.is_none());
        self.summary.encrypted_count += u64::from(value.is_some() && info.cipher.is_none());
        self.unread = value.map(|value| (info.clone(), value));
        Ok(Some(ExportedObject { is_readable: self.unread.is_some() && info.cipher.is_some(), info }))
    }

    /// Verifies the value of the last object and, if it is readable, writes it to `output`.
    pub fn copy_value(&mut self, output: &mut impl Write) -> ObjectResult<()> {
        let Some((info, value)) = self.unread.take() else { return Ok(()) };
        let require_size = |stored: &Bytes, size| {
            require(
                info.matches_stored_size(size, stored.len() as u64),
                "a value does not have its declared size",
            )
        };
        if info.upload_id.is_none() {
            require_size(&value, info.size)?;
            if info.cipher.is_some() {
                output.write_all(&info.decrypt(Purpose::Value, value, info.size)?)?;
            }
            return Ok(());
        }
        let ciphers =
            info.cipher.is_some().then(|| ChunkCiphers::from_manifest(&info, &value)).transpose()?;
        let mut cursor = ManifestCursor::new(0..info.size);
        cursor.push_list(&value, info.size).map_err(|reason| info.create_malformed_error(reason))?;
        while let Some(ManifestStep::Index(reference) | ManifestStep::Data(reference, _)) = cursor.take_step()
        {
            let chunk = read_frame(&mut self.input)?;
            require(hash_value(&chunk) == reference.hash, "a chunk does not match its manifest")?;
            if reference.is_index {
                cursor
                    .push_list(&chunk, reference.size)
                    .map_err(|reason| info.create_malformed_error(reason))?;
            } else {
                require_size(&chunk, reference.size)?;
                if let Some(ciphers) = &ciphers {
                    output.write_all(&ciphers.decrypt_chunk(&info, &reference, chunk)?)?;
                }
            }
        }
        Ok(())
    }

    /// Verifies all remaining objects and the end of the export.
    pub fn finish(mut self) -> ObjectResult<ExportSummary> {
        while self.read_object()?.is_some() {}
        Ok(self.summary)
    }

    fn read_header(&mut self) -> ObjectResult<Option<RecordHeader>> {
        while self.headers.len() == 0 && self.next_block_index < self.index.block_count() {
            self.headers =
                self.index.verify_block(self.next_block_index, &read_frame(&mut self.input)?)?.into_iter();
            self.next_block_index += 1;
        }
        Ok(self.headers.next())
    }
}

/// Returns the latest record in the proof file `encoded`.
fn verify_latest(encoded: &[u8], membership: &Membership) -> Result<(ObjectInfo, ProofVerifier), Error> {
    let file = ProofFile::from_bytes(encoded)?;
    let verifier = ProofVerifier::for_file(membership.clone(), &file)?;
    let ProofClaim::Record(page) = file.claim else {
        return Err(create_violation("a proof has the wrong type"));
    };
    let page = verifier.verify_record(*page)?;
    let latest = page.get_latest().ok_or_else(|| create_violation("a proof has no record"))?;
    Ok((ObjectInfo::from_header(page.owner(), latest.header.clone(), |_, _| None), verifier))
}

fn read_frame(input: &mut impl Read) -> ObjectResult<Bytes> {
    let length: u32 = decode_frame(&read_bytes(input, 4)?)?;
    require(u64::from(length) <= MAX_FRAME_BYTES, "a frame is too large")?;
    read_bytes(input, length.into())
}

fn read_bytes(input: &mut impl Read, length: u64) -> ObjectResult<Bytes> {
    let mut bytes = Vec::with_capacity((length as usize).min(jesper_types::MAX_VALUE_BYTES));
    input.take(length).read_to_end(&mut bytes)?;
    require(bytes.len() as u64 == length, "the export is truncated")?;
    Ok(bytes.into())
}
