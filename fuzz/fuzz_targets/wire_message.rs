//! No message may cause a panic or a large allocation, or have two encodings.

#![no_main]

use jesper_fuzz::decode_canonical;
use jesper_protocol::PeerMessage;
use jesper_types::wire::{Request, Response};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_canonical::<Request>(input);
    decode_canonical::<Response>(input);
    decode_canonical::<PeerMessage>(input);
});
