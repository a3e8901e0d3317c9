//! Encrypts and authenticates one connection's datagrams with ChaCha20-Poly1305, whose keys need no renewal.
//!
//! A datagram is the connection id (8 bytes), a counter (u64), the ciphertext and the tag. The id and the keys come from
//! the TLS session's exporter, and the counter is the nonce.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::BorshSerialize;
use bytes::Bytes;

pub(crate) type ConnectionId = [u8; 8];

const PREFIX_BYTES: usize = size_of::<ConnectionId>() + size_of::<u64>();
/// An upper limit for all of a datagram but its frames.
pub(crate) const OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub(crate) struct DatagramSecrets {
    pub connection_id: ConnectionId,
    pub send_key: [u8; 32],
    pub receive_key: [u8; 32],
}

pub(crate) struct DatagramCipher {
    connection_id: ConnectionId,
    send_key: LessSafeKey,
    receive_key: LessSafeKey,
    sent_counter: u64,
    received_counter: u64,
}

impl DatagramCipher {
    /// Call it once per connection, or nonces repeat.
    pub fn new(secrets: &DatagramSecrets) -> Self {
        let [send_key, receive_key] = [&secrets.send_key, &secrets.receive_key].map(|key| {
            LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes"))
        });
        Self {
            connection_id: secrets.connection_id,
            send_key,
            receive_key,
            sent_counter: 0,
            received_counter: 0,
        }
    }

    pub fn encrypt_datagram(&mut self, header: &impl BorshSerialize, frames: &[u8]) -> Vec<u8> {
        self.sent_counter += 1;
        let mut datagram = Vec::with_capacity(OVERHEAD_BYTES + frames.len());
        (self.connection_id, self.sent_counter, header)
            .serialize(&mut datagram)
            .expect("writing to a Vec cannot fail");
        datagram.extend_from_slice(frames);
        let (prefix, plaintext) = datagram.split_at_mut(PREFIX_BYTES);
        let tag = self
            .send_key
            .seal_in_place_separate_tag(create_nonce(self.sent_counter), Aad::from(&*prefix), plaintext)
            .expect("a datagram is below the cipher's size limit");
        datagram.extend_from_slice(tag.as_ref());
        datagram
    }

    /// Returns the header and the frames, unless `datagram` is forged, or no newer than an earlier one.
    pub fn decrypt_datagram(&mut self, mut datagram: Vec<u8>) -> Option<Bytes> {
        let (prefix, ciphertext) = datagram.split_at_mut_checked(PREFIX_BYTES)?;
        let counter = u64::from_le_bytes(*prefix.last_chunk()?);
        if counter <= self.received_counter {
            return None;
        }
        let length = self
            .receive_key
            .open_in_place(create_nonce(counter), Aad::from(&*prefix), ciphertext)
            .ok()?
            .len();
        self.received_counter = counter;
        Some(Bytes::from(datagram).slice(PREFIX_BYTES..PREFIX_BYTES + length))
    }
}

fn create_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..size_of::<u64>()].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::create_session_pair;

    #[tokio::test]
    async fn rejects_modified_truncated_replayed_reflected_and_foreign_datagrams() {
        let [mut sender, mut receiver] =
            create_session_pair().await.map(|session| DatagramCipher::new(&session.datagram_secrets));
        let mut other_connection = DatagramCipher::new(&create_session_pair().await[1].datagram_secrets);
        let [earlier, datagram] = [(); 2].map(|()| sender.encrypt_datagram(&b'f', b"rames"));
        assert!(!datagram.windows(6).any(|window| window == b"frames"));
        for index in 0..datagram.len() {
            let mut modified = datagram.clone();
            modified[index] ^= 0x80;
            assert_eq!(receiver.decrypt_datagram(modified), None);
            assert_eq!(receiver.decrypt_datagram(datagram[..index].to_vec()), None);
        }
        assert_eq!(sender.decrypt_datagram(datagram.clone()), None);
        assert_eq!(other_connection.decrypt_datagram(datagram.clone()), None);
        assert_eq!(receiver.decrypt_datagram(datagram.clone()).unwrap(), b"frames"[..]);
        assert_eq!([datagram, earlier].map(|old| receiver.decrypt_datagram(old)), [None, None]);
    }
}
