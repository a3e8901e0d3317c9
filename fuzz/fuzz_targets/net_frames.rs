//! A byte stream must yield the same frames and the same error however it is divided into reads.

#![no_main]
#![allow(dead_code, reason = "the target includes private modules of jesper-net")]

#[path = "../../crates/jesper-net/src/error.rs"]
mod error;
#[path = "../../crates/jesper-net/src/frame.rs"]
mod frame;

use error::{NetError, Rejection};
use frame::{Frame, FrameDecoder, FrameSink, Hello, MAX_HELLO_BYTES};

/// `frame.rs` imports this from the crate root.
type LabBytes = [u8; 16];

/// Encodes each received frame again.
#[derive(Default)]
struct Encoder(Vec<u8>);

impl FrameSink for Encoder {
    fn get_payload_limit(&self) -> usize {
        MAX_HELLO_BYTES
    }

    fn handle_frame(&mut self, frame: Frame<'_>) -> Result<(), NetError> {
        let (kind, request_id, payload) = (frame.kind, frame.request_id, &*frame.into_payload());
        drop(Hello::decode(payload, &[0; 32]));
        self.0.extend(jesper_types::encode(&(payload.len() as u32, kind, request_id)));
        self.0.extend(payload);
        Ok(())
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&read_size, stream)) = input.split_first() else { return };
    let decode_stream = |read_size: usize| {
        let (mut decoder, mut encoder) = (FrameDecoder::default(), Encoder::default());
        let result = stream.chunks(read_size).try_for_each(|bytes| decoder.decode_input(bytes, &mut encoder));
        assert!(stream.starts_with(&encoder.0));
        (result, encoder.0)
    };
    assert_eq!(decode_stream(usize::from(read_size) + 1), decode_stream(usize::MAX));
});
