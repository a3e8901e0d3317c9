//! The header of a binary file: a magic string, then one byte with the format version.

use borsh::BorshSerialize;

/// A format whose later versions only add enum variants and valid values, so one decoder reads all of them.
pub struct FileFormat {
    pub magic: &'static [u8],
    /// The version that this build writes.
    pub version: u8,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the file has format version {found}, but this build reads versions 1 to {supported}")]
pub struct UnsupportedFileVersion {
    pub found: u8,
    pub supported: u8,
}

impl FileFormat {
    pub fn encode_header(&self) -> Vec<u8> {
        [self.magic, &[self.version]].concat()
    }

    pub fn encode_file(&self, body: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = self.encode_header();
        body.serialize(&mut bytes).expect("encoding to memory cannot fail");
        bytes
    }

    /// Returns what follows the header, or `None` if `bytes` does not start with one.
    pub fn strip_header<'a>(&self, bytes: &'a [u8]) -> Result<Option<&'a [u8]>, UnsupportedFileVersion> {
        match bytes.strip_prefix(self.magic) {
            Some([version, body @ ..]) if (1..=self.version).contains(version) => Ok(Some(body)),
            Some(&[found, ..]) => Err(UnsupportedFileVersion { found, supported: self.version }),
            _ => Ok(None),
        }
    }
}
