//! Applies rustls's record ciphers to the caller's buffers after the handshake.
//!
//! A `rustls::Connection` copies each received byte twice, through buffers of its own. With hundreds of connections
//! per node those buffers are never in a CPU cache (journal/main-job-performance.md). Only application data is
//! accepted here: an alert or a key update ends the connection. Both ends instead renew a key when it has protected a fixed
//! number of records.

use rustls::crypto::aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384};
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, Iv, MessageDecrypter, MessageEncrypter, OutboundPlainMessage,
    Tls13AeadAlgorithm,
};
use rustls::crypto::tls13::{OkmBlock, expand};
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets, InvalidMessage, ProtocolVersion,
    SupportedCipherSuite,
};

pub(crate) static CIPHER_SUITE: &SupportedCipherSuite = &TLS13_AES_128_GCM_SHA256;
const RECORD_HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;
/// AES-GCM's limit for one key (RFC 8446, section 5.5).
const MAX_RECORD_COUNT: u64 = 1 << 24;
/// The version that TLS 1.3 puts in record headers.
const RECORD_VERSION: ProtocolVersion = ProtocolVersion::TLSv1_2;

pub(crate) struct RecordLayer {
    pub encrypter: RecordEncrypter,
    pub decrypter: RecordDecrypter,
}

pub(crate) struct RecordEncrypter {
    cipher: Box<dyn MessageEncrypter>,
    /// With the current key.
    sent_count: u64,
    renewal_secret: [u8; 32],
}

pub(crate) struct RecordDecrypter {
    cipher: Box<dyn MessageDecrypter>,
    received_count: u64,
    renewal_secret: [u8; 32],
}

impl RecordLayer {
    pub fn new(secrets: ExtractedSecrets, [send_secret, receive_secret]: [[u8; 32]; 2]) -> Self {
        let algorithm = CIPHER_SUITE.tls13().expect("CIPHER_SUITE belongs to TLS 1.3").aead_alg;
        let ExtractedSecrets {
            tx: (sent_count, ConnectionTrafficSecrets::Aes128Gcm { key: send_key, iv: send_iv }),
            rx: (received_count, ConnectionTrafficSecrets::Aes128Gcm { key: receive_key, iv: receive_iv }),
        } = secrets
        else {
            unreachable!("CIPHER_SUITE is the only suite offered");
        };
        Self {
            encrypter: RecordEncrypter {
                cipher: algorithm.encrypter(send_key, send_iv),
                sent_count,
                renewal_secret: send_secret,
            },
            decrypter: RecordDecrypter {
                cipher: algorithm.decrypter(receive_key, receive_iv),
                received_count,
                renewal_secret: receive_secret,
            },
        }
    }
}

impl RecordEncrypter {
    /// Appends the records that carry `plaintext` to `records`.
    pub fn encrypt_records(&mut self, plaintext: &[u8], records: &mut Vec<Vec<u8>>) -> Result<(), Error> {
        for fragment in plaintext.chunks(MAX_PLAINTEXT_BYTES) {
            if self.sent_count >= MAX_RECORD_COUNT {
                let (algorithm, key, iv) = derive_next_key(&mut self.renewal_secret);
                (self.cipher, self.sent_count) = (algorithm.encrypter(key, iv), 0);
            }
            let (typ, payload) = (ContentType::ApplicationData, fragment.into());
            let message = OutboundPlainMessage { typ, version: RECORD_VERSION, payload };
            records.push(self.cipher.encrypt(message, self.sent_count)?.encode());
            self.sent_count += 1;
        }
        Ok(())
    }
}

impl RecordDecrypter {
    /// Removes the first record from `input` and decrypts it in place. Returns `None` if it is incomplete.
    pub fn decrypt_record<'a>(&mut self, input: &mut &'a mut [u8]) -> Result<Option<&'a [u8]>, Error> {
        let Some(record) = split_off_record(input)? else { return Ok(None) };
        if self.received_count >= MAX_RECORD_COUNT {
            let (algorithm, key, iv) = derive_next_key(&mut self.renewal_secret);
            (self.cipher, self.received_count) = (algorithm.decrypter(key, iv), 0);
        }
        let (typ, ciphertext) = (record[0].into(), &mut record[RECORD_HEADER_BYTES..]);
        let message = InboundOpaqueMessage::new(typ, RECORD_VERSION, ciphertext);
        let message = self.cipher.decrypt(message, self.received_count)?;
        self.received_count += 1;
        if [typ, message.typ] != [ContentType::ApplicationData; 2] {
            return Err(InvalidMessage::InvalidContentType.into());
        }
        Ok(Some(message.payload))
    }
}

/// Removes the first record, with its header, from `input`. Returns `None` if it is incomplete.
pub(crate) fn split_off_record<'a>(input: &mut &'a mut [u8]) -> Result<Option<&'a mut [u8]>, Error> {
    let Some(&[.., high, low]) = input.first_chunk::<RECORD_HEADER_BYTES>() else { return Ok(None) };
    match usize::from(u16::from_be_bytes([high, low])) {
        length @ ..=MAX_CIPHERTEXT_BYTES => Ok(input.split_off_mut(..RECORD_HEADER_BYTES + length)),
        _ => Err(Error::PeerSentOversizedRecord),
    }
}

/// Advances `secret` with HKDF. The key is for AES-256, because rustls accepts only 32-byte keys from its callers.
fn derive_next_key(secret: &mut [u8; 32]) -> (&'static dyn Tls13AeadAlgorithm, AeadKey, Iv) {
    let [hash_suite, key_suite] =
        [CIPHER_SUITE, &TLS13_AES_256_GCM_SHA384].map(|suite| suite.tls13().expect("both belong to TLS 1.3"));
    let expander = hash_suite.hkdf_provider.expander_for_okm(&OkmBlock::new(secret));
    *secret = expand(&*expander, &[b"secret"]);
    (key_suite.aead_alg, expand(&*expander, &[b"key"]), expand(&*expander, &[b"iv"]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::create_session_pair;

    async fn create_layers() -> (RecordLayer, RecordLayer) {
        create_session_pair().await.map(|session| session.records).into()
    }

    fn decrypt_copy(layer: &mut RecordLayer, record: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        Ok(layer.decrypter.decrypt_record(&mut &mut *record.to_vec())?.map(<[u8]>::to_vec))
    }

    #[tokio::test]
    async fn rejects_modified_reordered_replayed_reflected_and_oversized_records() {
        let (mut sender, mut receiver) = create_layers().await;
        let mut records = Vec::new();
        sender.encrypter.encrypt_records(&[7; MAX_PLAINTEXT_BYTES + 1], &mut records).unwrap();
        let mut modified = records[0].clone();
        modified[100] ^= 1;
        assert_eq!(decrypt_copy(&mut receiver, &modified), Err(Error::DecryptError));
        assert_eq!(decrypt_copy(&mut receiver, &records[1]), Err(Error::DecryptError));
        assert_eq!(decrypt_copy(&mut sender, &records[0]), Err(Error::DecryptError));
        assert_eq!(decrypt_copy(&mut receiver, &records[0][..100]), Ok(None));
        assert_eq!(decrypt_copy(&mut receiver, &records[0]), Ok(Some(vec![7; MAX_PLAINTEXT_BYTES])));
        assert_eq!(decrypt_copy(&mut receiver, &records[0]), Err(Error::DecryptError));
        assert_eq!(decrypt_copy(&mut receiver, &records[1]), Ok(Some(vec![7])));
        assert_eq!(decrypt_copy(&mut receiver, &[23, 3, 3, 255, 255]), Err(Error::PeerSentOversizedRecord));
    }

    #[tokio::test]
    async fn rejects_an_authentic_record_that_is_not_application_data() {
        let (mut sender, mut receiver) = create_layers().await;
        let (typ, payload) = (ContentType::Alert, [1, 0].as_slice().into());
        let alert = sender
            .encrypter
            .cipher
            .encrypt(OutboundPlainMessage { typ, version: RECORD_VERSION, payload }, 0);
        let result = decrypt_copy(&mut receiver, &alert.unwrap().encode());
        assert_eq!(result, Err(InvalidMessage::InvalidContentType.into()));
    }

    #[tokio::test]
    async fn both_ends_renew_the_key_at_each_limit() {
        let (mut sender, mut receiver) = create_layers().await;
        let mut records = Vec::new();
        for _ in 0..3 {
            sender.encrypter.sent_count = MAX_RECORD_COUNT - 1;
            receiver.decrypter.received_count = MAX_RECORD_COUNT - 1;
            for _ in 0..2 {
                sender.encrypter.encrypt_records(b"frame", &mut records).unwrap();
                assert_eq!(decrypt_copy(&mut receiver, records.last().unwrap()), Ok(Some(b"frame".to_vec())));
            }
            assert_eq!(sender.encrypter.sent_count, 1);
        }
        assert_eq!(std::collections::BTreeSet::from_iter(records).len(), 6, "a key was used again");
    }
}
