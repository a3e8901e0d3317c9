//! The wire encoding of a [`SavedRecord`]: the record, and then its certificate's encoding as a byte string.
//!
//! All responses of one commit carry the same certificate and follow each other, so each thread keeps the last one
//! that it encoded or decoded.

use std::{cell::RefCell, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, SavedRecord, decode, encode};

thread_local! {
    static LAST_CERTIFICATE: RefCell<Option<(Arc<Certificate>, Vec<u8>)>> = const { RefCell::new(None) };
}

pub(crate) fn serialize_saved(saved: &SavedRecord, writer: &mut impl io::Write) -> io::Result<()> {
    LAST_CERTIFICATE.with_borrow_mut(|last| {
        last.take_if(|(certificate, _)| !Arc::ptr_eq(certificate, &saved.certificate));
        let (_, bytes) = last.get_or_insert_with(|| (saved.certificate.clone(), encode(&saved.certificate)));
        (&saved.record, &*bytes).serialize(writer)
    })
}

pub(crate) fn deserialize_saved(reader: &mut impl io::Read) -> io::Result<Box<SavedRecord>> {
    let record = BorshDeserialize::deserialize_reader(reader)?;
    let bytes: Vec<u8> = crate::bounds::decode_small(reader)?;
    let entry = match LAST_CERTIFICATE.take().filter(|(_, last_bytes)| *last_bytes == bytes) {
        Some(entry) => entry,
        None => (decode(&bytes)?, bytes),
    };
    let saved = SavedRecord { record, certificate: entry.0.clone() };
    LAST_CERTIFICATE.set(Some(entry));
    Ok(Box::new(saved))
}
