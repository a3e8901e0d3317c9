//! Compares a caller's bytes with the value of a proved object version.

use std::io::{self, Read};

use futures::TryStreamExt;
use jesper_types::{Hash, RecordHeader};

use super::{Envelope, ManifestCursor, ManifestStep, Object, ObjectError, ObjectResult};

/// Returns whether `reader` yields exactly the value of the verified `header`, without a network.
/// `stored` is the record's verified value, if the proof holds it.
///
/// The result is `None` if hashes alone cannot decide: the value is private, or a list of its chunks is missing.
/// [`Object::compare_value`] decides those cases.
pub fn compare_value_offline(
    header: &RecordHeader,
    stored: Option<&[u8]>,
    mut reader: impl Read,
) -> ObjectResult<Option<bool>> {
    if !header.is_live {
        return Ok(Some(false));
    }
    let envelope = Envelope::from_header(header);
    let mut pieces: Vec<(u64, Hash)> = Vec::new();
    match (envelope.encryption, envelope.upload_id, stored) {
        (Some(_), _, _) | (None, Some(_), None) => return Ok(None),
        (None, None, _) => pieces.push((envelope.size, header.value_hash)),
        (None, Some(_), Some(manifest)) => {
            let mut cursor = ManifestCursor::new(0..envelope.size);
            cursor
                .push_list(manifest, envelope.size)
                .map_err(|reason| ObjectError::Malformed { key: header.key.clone(), reason })?;
            while let Some(step) = cursor.take_step() {
                let ManifestStep::Data(chunk, _) = step else { return Ok(None) };
                pieces.push((chunk.size, chunk.hash));
            }
        }
    }
    for (size, hash) in pieces {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(reader.by_ref().take(size))?;
        if hasher.count() != size || hasher.finalize() != hash {
            return Ok(Some(false));
        }
    }
    Ok(Some(is_at_end(reader)?))
}

impl Object {
    /// Returns whether `reader` yields exactly this value. It downloads up to the first difference.
    pub async fn compare_value(&self, mut reader: impl Read) -> ObjectResult<bool> {
        let mut pieces = self.stream_all();
        let mut buffer = Vec::new();
        while let Some(piece) = pieces.try_next().await? {
            buffer.clear();
            reader.by_ref().take(piece.len() as u64).read_to_end(&mut buffer)?;
            if buffer != piece {
                return Ok(false);
            }
        }
        Ok(is_at_end(reader)?)
    }
}

fn is_at_end(reader: impl Read) -> io::Result<bool> {
    Ok(io::copy(&mut reader.take(1), &mut io::sink())? == 0)
}
