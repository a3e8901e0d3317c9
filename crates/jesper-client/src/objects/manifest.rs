//! Manifests: the ordered chunks of a large value, the keys of those chunks, and reads of byte ranges.
//!
//! A manifest is a list of references. A reference names a data chunk, or an index chunk that holds
//! another list, so a value of any size has a manifest that fits one record.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{CHUNKS_NAMESPACE, Hash, Key, KeyRange, MAX_METADATA_BYTES, encode, hash_object};

/// The plaintext bytes in every data chunk but the last of a part.
pub const CHUNK_BYTES: usize = 1 << 20;
/// The number of key prefixes over which one upload spreads its chunks.
pub(crate) const STRIPE_COUNT: u8 = 16;
/// The most nested reference lists that a reader follows.
const MAX_MANIFEST_DEPTH: usize = 4;
/// Follows the list of a manifest, and precedes its zeros. A manifest of version 1 ends with its list.
const MANIFEST_VERSION: u8 = 2;
/// Replaces it if the chunks have keys of their own, and precedes the encrypted list of the inherited ones.
const KEYED_MANIFEST_VERSION: u8 = 3;
/// What an expiry can add to its key's charge besides the key: the longest metadata, and a header with 40 ranges.
const MAX_EXPIRY_BYTES: usize = MAX_METADATA_BYTES + 1024;

/// Identifies one upload. No two keys share an upload, and so none share a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct UploadId(pub(crate) [u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkReference {
    pub(crate) name: ChunkName,
    /// The `value_hash` of the chunk record.
    pub(crate) hash: Hash,
    /// The plaintext bytes of the value that this reference covers.
    pub(crate) size: u64,
    pub(crate) is_index: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkName {
    pub(crate) stripe: u8,
    pub(crate) part_id: u64,
    pub(crate) index: u32,
}

/// Builds the keys of one upload's records: `STRIPE_HASH/NAMESPACE/UPLOAD_HASH/SUFFIX` in `_chunks`.
#[derive(Clone, Debug)]
pub(crate) struct ChunkKeys {
    namespace: String,
    /// Covers the object's key, so no record or upload marker can refer to another key's chunks.
    upload_hash: String,
    stripe_hashes: [u32; STRIPE_COUNT as usize],
}

/// Yields, in order, the references that overlap a byte range.
pub(crate) struct ManifestCursor {
    lists: Vec<std::vec::IntoIter<ChunkReference>>,
    offset: u64,
    range: Range<u64>,
}

/// The next step of a [`ManifestCursor`].
pub(crate) enum ManifestStep {
    /// The caller fetches this chunk and passes it to [`ManifestCursor::push_list`].
    Index(ChunkReference),
    /// The given bytes of this chunk's plaintext come next.
    Data(ChunkReference, Range<usize>),
}

/// Returns the value of a record of `key` that lists `references`.
///
/// Far above its quota, a lab can save only an expiry that frees more than it adds. The chunks do not count, because
/// they are other records and must outlive the expiry. So the manifest is padded to the size of one.
pub(crate) fn encode_manifest(
    key: &Key,
    references: &[ChunkReference],
    encrypted_keys: Option<&[u8]>,
) -> Vec<u8> {
    let mut manifest = match encrypted_keys {
        None => encode(&(references, MANIFEST_VERSION)),
        Some(keys) => encode(&(references, KEYED_MANIFEST_VERSION, keys)),
    };
    manifest.resize(manifest.len().max(MAX_EXPIRY_BYTES + key.as_bytes().len()), 0);
    manifest
}

/// Decodes a manifest of any version, or an index chunk.
pub(super) fn decode_references(encoded: &[u8]) -> Option<Vec<ChunkReference>> {
    Some(decode_manifest(encoded)?.0)
}

/// Returns `None` for a manifest before version 3, or one that does not decode.
pub(super) fn find_encrypted_keys(manifest: &[u8]) -> Option<Vec<u8>> {
    decode_manifest(manifest)?.1
}

fn decode_manifest(mut encoded: &[u8]) -> Option<(Vec<ChunkReference>, Option<Vec<u8>>)> {
    let references = BorshDeserialize::deserialize(&mut encoded).ok()?;
    let encrypted_keys = match encoded.split_off_first() {
        None | Some(&MANIFEST_VERSION) => None,
        Some(&KEYED_MANIFEST_VERSION) => Some(BorshDeserialize::deserialize(&mut encoded).ok()?),
        Some(_) => return None,
    };
    encoded.iter().all(|&byte| byte == 0).then_some((references, encrypted_keys))
}

impl ChunkKeys {
    pub(crate) fn new(key: &Key, upload_id: UploadId) -> Self {
        let upload_hash = hex::encode(&hash_object("jesper.upload", &(key, upload_id))[..16]);
        let stripe_hashes = std::array::from_fn(|stripe| {
            u32::from_be_bytes(hash_object("jesper.stripe", &(&upload_hash, stripe as u8)).as_chunks().0[0])
        });
        Self { namespace: key.namespace().to_owned(), upload_hash, stripe_hashes }
    }

    pub(crate) fn upload_hash(&self) -> &str {
        &self.upload_hash
    }

    /// Returns the namespace and the upload hash in the `key` of any upload's record.
    pub(crate) fn parse_upload(key: &Key) -> Option<(&str, &str)> {
        let mut segments = str::from_utf8(key.name()).ok()?.split('/');
        Some((segments.nth(1).filter(|namespace| Key::new(namespace, "").is_ok())?, segments.next()?))
    }

    pub(crate) fn build_key(&self, stripe: u8, suffix: impl fmt::Display) -> Key {
        let stripe_hash = self.stripe_hashes[usize::from(stripe)];
        let name = format!("{stripe_hash:08x}/{}/{}/{suffix}", self.namespace, self.upload_hash);
        Key::new(CHUNKS_NAMESPACE, name).expect("a chunk key is shorter than the key limit")
    }

    pub(crate) fn build_chunk_key(&self, name: ChunkName) -> Key {
        self.build_key(name.stripe, format_args!("{:016x}/{:08x}", name.part_id, name.index))
    }

    pub(crate) fn build_stripe_range(&self, stripe: u8) -> KeyRange {
        KeyRange::prefix(self.build_key(stripe, "").as_bytes())
    }

    /// The inverse of [`Self::build_chunk_key`]. Returns `None` for the upload's other records.
    pub(crate) fn parse_chunk_key(&self, key: &Key) -> Option<ChunkName> {
        let mut segments = str::from_utf8(key.name()).ok()?.split('/');
        let stripe_hash = u32::from_str_radix(segments.next()?, 16).ok()?;
        Some(ChunkName {
            stripe: self.stripe_hashes.iter().position(|&hash| hash == stripe_hash)? as u8,
            part_id: u64::from_str_radix(segments.nth(2)?, 16).ok()?,
            index: u32::from_str_radix(segments.next()?, 16).ok()?,
        })
    }
}

impl ManifestCursor {
    pub(crate) fn new(range: Range<u64>) -> Self {
        Self { lists: Vec::new(), offset: 0, range }
    }

    /// Descends into an encoded reference list that must cover `size` bytes. The error names the defect.
    pub(crate) fn push_list(&mut self, encoded: &[u8], size: u64) -> Result<(), &'static str> {
        let list = decode_references(encoded).ok_or("its manifest does not decode")?;
        let is_valid = |chunk: &ChunkReference| {
            chunk.name.stripe < STRIPE_COUNT
                && chunk.size > 0
                && (chunk.is_index || chunk.size <= CHUNK_BYTES as u64)
        };
        let total = list.iter().try_fold(0u64, |total, chunk| total.checked_add(chunk.size));
        if total != Some(size) || !list.iter().all(is_valid) {
            return Err("the chunks in its manifest are invalid or do not match its size");
        }
        if self.lists.len() == MAX_MANIFEST_DEPTH {
            return Err("its manifest is nested too deeply");
        }
        self.lists.push(list.into_iter());
        Ok(())
    }

    pub(crate) fn take_step(&mut self) -> Option<ManifestStep> {
        while self.offset.max(self.range.start) < self.range.end {
            let Some(chunk) = self.lists.last_mut()?.next() else {
                self.lists.pop();
                continue;
            };
            let (start, end) = (self.offset, self.offset + chunk.size);
            if end > self.range.start && chunk.is_index {
                return Some(ManifestStep::Index(chunk));
            }
            self.offset = end;
            if end > self.range.start {
                let bytes = self.range.start.saturating_sub(start) as usize
                    ..(self.range.end.min(end) - start) as usize;
                return Some(ManifestStep::Data(chunk, bytes));
            }
        }
        None
    }
}

impl fmt::Display for UploadId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for UploadId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{MAX_KEY_BYTES, Mutation, Operation, VersionRange};

    use super::*;

    /// Creates a reference whose `name.index` is its offset in the value.
    fn create_reference(offset: u32, size: u64, is_index: bool) -> ChunkReference {
        ChunkReference {
            name: ChunkName { stripe: 0, part_id: 0, index: offset },
            hash: [0; 32],
            size,
            is_index,
        }
    }

    #[test]
    fn every_range_selects_exactly_its_bytes() {
        let root =
            vec![create_reference(0, 3, false), create_reference(3, 5, true), create_reference(8, 2, false)];
        let nested = vec![create_reference(3, 1, false), create_reference(4, 4, false)];
        for (start, end) in (0..=10).flat_map(|start| (start..=10).map(move |end| (start, end))) {
            let mut cursor = ManifestCursor::new(start..end);
            cursor.push_list(&encode(&root), 10).unwrap();
            let mut offsets = Vec::new();
            while let Some(step) = cursor.take_step() {
                match step {
                    ManifestStep::Index(chunk) => cursor.push_list(&encode(&nested), chunk.size).unwrap(),
                    ManifestStep::Data(chunk, bytes) => {
                        assert!(!bytes.is_empty());
                        offsets.extend(bytes.map(|index| u64::from(chunk.name.index) + index as u64));
                    }
                }
            }
            assert_eq!(offsets, Vec::from_iter(start..end));
        }
    }

    #[test]
    fn all_versions_match_the_golden_bytes() {
        let (key, references) = (Key::new("raw", "a").unwrap(), vec![create_reference(3, 5, false)]);
        let list = format!("0100000000{}03000000{}050000000000000000", "00".repeat(8), "00".repeat(32));
        let decode_hex = |trailer| decode_references(&hex::decode(format!("{list}{trailer}")).unwrap());
        let padded = format!("02{}", "00".repeat(5120 + key.as_bytes().len() - list.len() / 2 - 1));
        assert_eq!(hex::encode(encode_manifest(&key, &references, None)), format!("{list}{padded}"));
        let keyed = encode_manifest(&key, &references, Some(b"k"));
        assert!(hex::encode(&keyed).starts_with(&format!("{list}03010000006b00")));
        assert_eq!(find_encrypted_keys(&keyed), Some(b"k".into()));
        for trailer in ["", "02", &padded, "0300000000"] {
            assert_eq!(decode_hex(trailer), Some(references.clone()));
        }
        for trailer in ["00", "03", "020001", "030000000001", "04"] {
            assert_eq!(decode_hex(trailer), None);
        }
    }

    #[test]
    fn the_expiry_of_a_manifest_does_not_raise_the_charge() {
        let key = Key::new("raw", "k".repeat(MAX_KEY_BYTES - 4)).unwrap();
        let apply = |operation, current: Option<&_>| {
            let (author, request_id, hash, counter) = Default::default();
            let mutation = Mutation { key: key.clone(), operation, author, request_id };
            mutation.derive_header(current.map(|header| (header, hash)), counter, 0).unwrap()
        };
        let manifest = encode_manifest(&key, &[create_reference(0, 1, false)], None);
        let byte_count = manifest.len() as u64;
        let first = apply(Operation::Put { value: manifest.into(), metadata: Vec::new() }, None);
        let metadata = vec![0; MAX_METADATA_BYTES];
        let mut latest = apply(Operation::Put { value: "v".into(), metadata }, Some(&first));
        latest.version = 100;
        latest.removed =
            (1..40).map(|index| VersionRange { first: 2 * index + 1, last: 2 * index + 1 }).collect();
        let versions = vec![VersionRange { first: 1, last: 1 }];
        let amended = apply(Operation::Expire { versions, byte_count }, Some(&latest));
        assert!(amended.compute_charge() <= latest.compute_charge());
    }

    #[test]
    fn inconsistent_manifests_are_rejected() {
        let push =
            |list: Vec<ChunkReference>, size| ManifestCursor::new(0..1).push_list(&encode(&list), size);
        assert!(push(vec![create_reference(0, 3, false)], 4).is_err());
        assert!(push(vec![create_reference(0, u64::MAX, true), create_reference(0, 2, true)], 1).is_err());
        assert!(push(vec![create_reference(0, 1 << 40, false)], 1 << 40).is_err());
        let mut reference = create_reference(0, 1, false);
        reference.name.stripe = STRIPE_COUNT;
        assert!(push(vec![reference], 1).is_err());
        let (mut cursor, cycle) = (ManifestCursor::new(0..1), encode(&vec![create_reference(0, 1, true)]));
        assert!((0..=MAX_MANIFEST_DEPTH).try_for_each(|_| cursor.push_list(&cycle, 1)).is_err());
    }
}
