//! ETags and S3 checksums: computed for a body, combined for a multipart upload, and compared with the client's.

use base64_simd::STANDARD as BASE64;
use crc_fast::{CrcAlgorithm, checksum_combine};
use hyper::HeaderMap;
use jesper_client::Part;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};
use s3s::{S3Result, s3_error};

use crate::attributes::{Attributes, CHECKSUM_PREFIX, ETAG, get_header};

pub(crate) const CHECKSUM_TYPE: &str = "x-amz-checksum-type";
const CHECKSUM_ALGORITHM: &str = "x-amz-checksum-algorithm";
const FULL_OBJECT: &str = "FULL_OBJECT";
const COMPOSITE: &str = "COMPOSITE";

const CRC32: &str = "x-amz-checksum-crc32";
const CRC32C: &str = "x-amz-checksum-crc32c";
const CRC64NVME: &str = "x-amz-checksum-crc64nvme";
const SHA1: &str = "x-amz-checksum-sha1";
const SHA256: &str = "x-amz-checksum-sha256";
pub(crate) const ALGORITHMS: [Algorithm; 5] = [CRC32, CRC32C, CRC64NVME, SHA1, SHA256];

/// The name of the header that carries the algorithm's checksum.
pub(crate) type Algorithm = &'static str;

/// Builds an S3 structure whose five checksum fields come from `$attributes`.
macro_rules! build_with_checksums {
    ($attributes:expr, $type:ident { $($fields:tt)* }) => {{
        let [checksum_crc32, checksum_crc32c, checksum_crc64nvme, checksum_sha1, checksum_sha256] =
            $crate::checksums::list_checksums($attributes);
        $type { checksum_crc32, checksum_crc32c, checksum_crc64nvme, checksum_sha1, checksum_sha256, $($fields)* }
    }};
}
pub(crate) use build_with_checksums;

/// Computes the ETag and the checksums of a byte stream.
#[derive(Default)]
pub(crate) struct Hasher {
    md5: Md5,
    checksums: ChecksumHasher,
}

impl Hasher {
    pub fn new(algorithms: &[Algorithm]) -> Self {
        let checksums = ChecksumHasher {
            crc32: algorithms.contains(&CRC32).then(Checksum::new),
            crc32c: algorithms.contains(&CRC32C).then(Checksum::new),
            crc64nvme: algorithms.contains(&CRC64NVME).then(Checksum::new),
            sha1: algorithms.contains(&SHA1).then(Checksum::new),
            sha256: algorithms.contains(&SHA256).then(Checksum::new),
        };
        Self { md5: Md5::new(), checksums }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        self.checksums.update(bytes);
    }

    pub fn finalize(self) -> Attributes {
        let result = self.checksums.finalize();
        let values = [
            result.checksum_crc32,
            result.checksum_crc32c,
            result.checksum_crc64nvme,
            result.checksum_sha1,
            result.checksum_sha256,
        ];
        let checksums =
            ALGORITHMS.into_iter().zip(values).filter_map(|(name, value)| Some((name.into(), value?)));
        checksums.chain([(ETAG.into(), hex::encode(self.md5.finalize()))]).collect()
    }
}

/// Returns the checksums in the alphabetical order of their algorithms.
pub(crate) fn list_checksums(attributes: &Attributes) -> [Option<String>; 5] {
    ALGORITHMS.map(|name| attributes.get(name).cloned())
}

/// Returns the algorithms for which a request supplies, announces or asks for a checksum.
pub(crate) fn list_requested_algorithms(headers: &HeaderMap) -> S3Result<Vec<Algorithm>> {
    let is_checksum = |name: &String| {
        name.strip_prefix(CHECKSUM_PREFIX)
            .is_some_and(|suffix| !["algorithm", "mode", "type"].contains(&suffix))
    };
    let names = headers
        .keys()
        .map(ToString::to_string)
        .filter(is_checksum)
        .chain(get_header(headers, "x-amz-trailer"));
    let selections =
        [CHECKSUM_ALGORITHM, "x-amz-sdk-checksum-algorithm"].map(|name| get_header(headers, name));
    names.chain(selections.into_iter().flatten()).map(|name| parse_algorithm(&name)).collect()
}

/// Fails if a checksum in `headers` differs from the computed one.
pub(crate) fn verify_checksums(headers: &HeaderMap, computed: &Attributes) -> S3Result<()> {
    for name in ALGORITHMS {
        let Some(expected) = get_header(headers, name) else { continue };
        let actual = computed.get(name).map_or("not computed for this upload", String::as_str);
        // Clients may omit the part count of a composite checksum.
        if expected != actual && Some(expected.as_str()) != actual.split('-').next() {
            return Err(s3_error!(
                BadDigest,
                "{name} is {expected:?}, but the checksum of the data is {actual}"
            ));
        }
    }
    Ok(())
}

/// Fails if `headers` name another checksum type than the upload with `attributes` has.
pub(crate) fn verify_checksum_type(headers: &HeaderMap, attributes: &Attributes) -> S3Result<()> {
    let actual = attributes.get(CHECKSUM_TYPE).map_or("no checksum algorithm", String::as_str);
    match get_header(headers, CHECKSUM_TYPE).filter(|expected| expected != actual) {
        Some(expected) => {
            Err(s3_error!(InvalidRequest, "{CHECKSUM_TYPE} is {expected:?}, but the upload has {actual}"))
        }
        None => Ok(()),
    }
}

pub(crate) fn verify_content_md5(headers: &HeaderMap, computed: &Attributes) -> S3Result<()> {
    let Some(expected) = get_header(headers, "content-md5") else { return Ok(()) };
    match BASE64.decode_to_vec(&expected) {
        Ok(digest) if hex::encode(&digest) == computed[ETAG] => Ok(()),
        Ok(digest) if digest.len() == 16 => {
            Err(s3_error!(BadDigest, "Content-MD5 {expected:?} does not match the data"))
        }
        _ => Err(s3_error!(InvalidDigest, "Content-MD5 {expected:?} is not 16 bytes in base64")),
    }
}

/// Returns the checksum algorithm and type of a new multipart upload, if it has any.
pub(crate) fn collect_upload_settings(headers: &HeaderMap) -> S3Result<Attributes> {
    let Some(name) = get_header(headers, CHECKSUM_ALGORITHM) else {
        return verify_checksum_type(headers, &Attributes::new()).map(|()| Attributes::new());
    };
    let algorithm = parse_algorithm(&name)?;
    let checksum_type = match (algorithm, get_header(headers, CHECKSUM_TYPE).as_deref()) {
        (CRC64NVME, None) | (CRC32 | CRC32C | CRC64NVME, Some(FULL_OBJECT)) => FULL_OBJECT,
        (_, None | Some(COMPOSITE)) => COMPOSITE,
        (_, Some(other)) => {
            return Err(s3_error!(InvalidRequest, "{name} has no checksum of type {other:?}"));
        }
    };
    Ok([(CHECKSUM_ALGORITHM.into(), name), (CHECKSUM_TYPE.into(), checksum_type.into())].into())
}

pub(crate) fn get_upload_algorithm(attributes: &Attributes) -> Option<Algorithm> {
    parse_algorithm(attributes.get(CHECKSUM_ALGORITHM)?).ok()
}

/// Turns the `attributes` of a multipart upload into those of the object that consists of `parts`.
/// Returns `None` if a part lacks a digest.
pub(crate) fn combine_part_digests(mut attributes: Attributes, parts: &[Part]) -> Option<Attributes> {
    let md5_digests = decode_digests(parts, ETAG, |text| hex::decode(text).ok())?;
    attributes.insert(ETAG.into(), combine_digests(ETAG, &md5_digests));
    if let Some(algorithm) = get_upload_algorithm(&attributes) {
        let digests = decode_digests(parts, algorithm, |text| BASE64.decode_to_vec(text).ok())?;
        let checksum = match attributes.get(CHECKSUM_TYPE)?.as_str() {
            FULL_OBJECT => combine_crcs(algorithm, &digests, parts)?,
            _ => combine_digests(algorithm, &digests),
        };
        attributes.insert(algorithm.into(), checksum);
        attributes.remove(CHECKSUM_ALGORITHM);
    }
    Some(attributes)
}

/// Returns the composite checksum or the ETag, as `name` selects, of parts with `digests`.
pub(crate) fn combine_digests(name: &'static str, digests: &[Vec<u8>]) -> String {
    let mut hasher = Hasher::new(&[name]);
    hasher.update(&digests.concat());
    format!("{}-{}", hasher.finalize()[name], digests.len())
}

fn decode_digests(parts: &[Part], name: &str, decode: fn(&str) -> Option<Vec<u8>>) -> Option<Vec<Vec<u8>>> {
    parts.iter().map(|part| decode(part.metadata.system.get(name)?)).collect()
}

fn combine_crcs(algorithm: Algorithm, digests: &[Vec<u8>], parts: &[Part]) -> Option<String> {
    let (algorithm, byte_count) = match algorithm {
        CRC32 => (CrcAlgorithm::Crc32IsoHdlc, 4),
        CRC32C => (CrcAlgorithm::Crc32Iscsi, 4),
        CRC64NVME => (CrcAlgorithm::Crc64Nvme, 8),
        _ => return None,
    };
    let crcs = digests.iter().map(|digest| digest.iter().fold(0, |crc, &byte| crc << 8 | u64::from(byte)));
    let total =
        crcs.zip(parts).fold(0, |total, (crc, part)| checksum_combine(algorithm, total, crc, part.size()));
    Some(BASE64.encode_to_string(&total.to_be_bytes()[8 - byte_count..]))
}

fn parse_algorithm(name: &str) -> S3Result<Algorithm> {
    let name = name.trim_start_matches(CHECKSUM_PREFIX);
    let algorithm =
        ALGORITHMS.into_iter().find(|header| header[CHECKSUM_PREFIX.len()..].eq_ignore_ascii_case(name));
    algorithm.ok_or_else(|| {
        s3_error!(NotImplemented, "the gateway does not support the checksum algorithm {name:?}")
    })
}
