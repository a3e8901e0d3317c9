//! Encrypts and sends large frames on other threads. A writer sends each value five times, which would otherwise take
//! half of its core thread (journal/disk-traffic.md).

use std::io::{self, ErrorKind};

use bytes::Bytes;
use socket2::Socket;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::records::RecordEncrypter;
use crate::stream::{IO_QUANTUM_BYTES, UnsentRecords};

/// The plaintext of one [`BackgroundSend`].
pub(crate) const MAX_BACKGROUND_BYTES: usize = 2 << 20;

/// Limits a process's threads. Further connections send on their own thread.
static THREAD_PERMITS: Semaphore = Semaphore::const_new(6);

pub(crate) struct BackgroundSend {
    pub encrypter: RecordEncrypter,
    /// What the socket has not taken.
    pub unsent: UnsentRecords,
    pub sent_byte_count: usize,
}

pub(crate) fn acquire_thread_permit() -> Option<SemaphorePermit<'static>> {
    THREAD_PERMITS.try_acquire().ok()
}

impl BackgroundSend {
    /// Encrypts all of `plaintext`, and sends as much as the non-blocking `socket` takes.
    pub fn execute(encrypter: RecordEncrypter, socket: &Socket, plaintext: &Bytes) -> io::Result<Self> {
        let mut send = Self { encrypter, unsent: UnsentRecords::default(), sent_byte_count: 0 };
        for quantum in plaintext.chunks(IO_QUANTUM_BYTES) {
            send.encrypter.encrypt_records(quantum, &mut send.unsent.records).map_err(io::Error::other)?;
            match send.unsent.write_records(|slices| socket.send_vectored(slices)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => send.sent_byte_count += result?,
            }
        }
        Ok(send)
    }
}
