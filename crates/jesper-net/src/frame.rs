//! The frame format: payload length (u32), kind (u8), request id (u32), payload. Integers are little-endian.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_types::Level;

use crate::{LabBytes, NetError, Rejection};

/// The largest payload of a message, request or response.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// The largest payload accepted before the remote endpoint is authorized.
pub(crate) const MAX_HELLO_BYTES: usize = 64 << 10;
/// The bytes of a frame before its payload.
pub const HEADER_BYTES: usize = 9;

/// Each lane is a separate TCP connection, so large transfers never queue ahead of small messages.
/// Order is preserved within a lane only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    Control,
    Bulk,
    /// Calls of a node's services, which another thread answers.
    Service,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    Hello,
    /// The payload is a [`Rejection`].
    Reject,
    IdleClose,
    Message,
    Request,
    Response,
    /// The request with this id will get no response.
    Dropped,
    /// Repeats the frames of unacknowledged datagrams.
    Resend,
}

/// The first frame in each direction. The acceptor sends its own only after authorizing the dialer.
///
/// A later level can append fields. So that any two releases can refuse each other, none may change the frame header,
/// the first field, or the encoding of [`Rejection::UnsupportedVersion`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    /// The sender's highest level.
    pub level: Level,
    pub pool_id: [u8; 32],
    pub lane: Lane,
    /// A random id of the sender's process if it receives messages. A change reveals a restart.
    pub instance_id: Option<u64>,
    pub lab: LabBytes,
    pub min_level: Level,
}

impl Hello {
    /// Fails unless the sender supports one of `levels`.
    pub fn decode(
        mut payload: &[u8],
        pool_id: &[u8; 32],
        levels: &RangeInclusive<Level>,
    ) -> Result<Self, Rejection> {
        // An unsupported level may lay out the remaining fields differently.
        let received = decode_payload::<Level>(payload.get(..2).unwrap_or_default())?;
        let unsupported = Rejection::UnsupportedVersion { expected: *levels.end(), received };
        if received < *levels.start() {
            return Err(unsupported);
        }
        let hello =
            Self::deserialize(&mut payload).map_err(|error| Rejection::Malformed(error.to_string()))?;
        if hello.min_level > *levels.end() {
            return Err(unsupported);
        }
        if hello.pool_id != *pool_id {
            return Err(Rejection::WrongPool);
        }
        Ok(hello)
    }
}

/// The frame of a large message. All links that send it share its buffer.
#[derive(Clone)]
pub struct EncodedMessage(pub(crate) Bytes);

impl EncodedMessage {
    pub fn new(message: &impl BorshSerialize) -> Result<Self, NetError> {
        let mut frame = Vec::new();
        append_frame(&mut frame, Kind::Message, 0, measure_payload(message)?, message);
        Ok(Self(frame.into()))
    }
}

pub(crate) struct Frame<'a> {
    pub kind: Kind,
    pub request_id: u32,
    /// The header and the payload.
    bytes: Cow<'a, [u8]>,
}

impl Frame<'_> {
    pub fn payload(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..]
    }

    /// A frame that spanned several inputs keeps its buffer.
    pub fn into_payload(self) -> Bytes {
        match self.bytes {
            Cow::Borrowed(_) => Bytes::copy_from_slice(self.payload()),
            Cow::Owned(bytes) => Bytes::from(bytes).slice(HEADER_BYTES..),
        }
    }
}

/// The consumer of a [`FrameDecoder`].
pub(crate) trait FrameSink {
    fn get_payload_limit(&self) -> usize;

    fn handle_frame(&mut self, frame: Frame<'_>) -> Result<(), NetError>;
}

/// Splits a byte stream into frames. It buffers only a frame that spans several inputs.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    partial: Vec<u8>,
}

impl FrameDecoder {
    pub fn has_incomplete_frame(&self) -> bool {
        !self.partial.is_empty()
    }

    pub fn get_buffer_capacity(&self) -> usize {
        self.partial.capacity()
    }

    pub fn decode_input(&mut self, mut input: &[u8], sink: &mut impl FrameSink) -> Result<(), NetError> {
        while !input.is_empty() {
            let limit = sink.get_payload_limit();
            if self.partial.is_empty()
                && let Some((frame, rest)) = input.split_at_checked(get_required_length(input, limit)?)
            {
                sink.handle_frame(parse_frame(frame.into())?)?;
                input = rest;
                continue;
            }
            let missing_length = get_required_length(&self.partial, limit)? - self.partial.len();
            let (part, rest) = input.split_at(missing_length.min(input.len()));
            self.partial.reserve_exact(missing_length);
            self.partial.extend_from_slice(part);
            input = rest;
            if self.partial.len() == get_required_length(&self.partial, limit)? {
                sink.handle_frame(parse_frame(std::mem::take(&mut self.partial).into())?)?;
            }
        }
        Ok(())
    }
}

/// Returns the frames of `input`, which must end with a frame.
pub(crate) fn split_whole_frames(mut input: &[u8]) -> impl Iterator<Item = Result<Frame<'_>, Rejection>> {
    std::iter::from_fn(move || {
        (!input.is_empty()).then(|| {
            let frame = input.split_off(..get_required_length(input, MAX_FRAME_BYTES)?);
            parse_frame(
                frame.ok_or_else(|| Rejection::Malformed("the last frame is incomplete".into()))?.into(),
            )
        })
    })
}

/// Appends a frame whose `payload` encodes to `payload_length` bytes.
pub(crate) fn append_frame(
    output: &mut Vec<u8>,
    kind: Kind,
    request_id: u32,
    payload_length: usize,
    payload: &impl BorshSerialize,
) {
    output.reserve(HEADER_BYTES + payload_length);
    (payload_length as u32, kind, request_id, payload)
        .serialize(output)
        .expect("writing to a Vec cannot fail");
}

/// Returns the encoded length of `payload`, unless it exceeds [`MAX_FRAME_BYTES`].
pub fn measure_payload(payload: &impl BorshSerialize) -> Result<usize, NetError> {
    match borsh::object_length(payload).unwrap_or(usize::MAX) {
        size if size > MAX_FRAME_BYTES => Err(NetError::PayloadTooLarge { size, limit: MAX_FRAME_BYTES }),
        size => Ok(size),
    }
}

pub(crate) fn decode_payload<T: BorshDeserialize>(payload: &[u8]) -> Result<T, Rejection> {
    borsh::from_slice(payload).map_err(|error| Rejection::Malformed(error.to_string()))
}

/// The length of the frame that starts with `prefix`, or of a header while the length field is incomplete.
fn get_required_length(prefix: &[u8], limit: usize) -> Result<usize, Rejection> {
    let size = prefix.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
    if size > limit {
        return Err(Rejection::FrameTooLarge { size: size as u64, limit: limit as u64 });
    }
    Ok(HEADER_BYTES + size)
}

fn parse_frame(bytes: Cow<'_, [u8]>) -> Result<Frame<'_>, Rejection> {
    let (_, kind, request_id) = decode_payload::<(u32, Kind, u32)>(&bytes[..HEADER_BYTES])?;
    Ok(Frame { kind, request_id, bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    impl FrameSink for Vec<(u32, Vec<u8>)> {
        fn get_payload_limit(&self) -> usize {
            100
        }

        fn handle_frame(&mut self, frame: Frame<'_>) -> Result<(), NetError> {
            self.push((frame.request_id, frame.into_payload().to_vec()));
            Ok(())
        }
    }

    #[test]
    fn decodes_the_same_frames_at_every_input_size() {
        let mut stream = Vec::new();
        append_frame(&mut stream, Kind::Request, 1, 100, &[7u8; 100]);
        append_frame(&mut stream, Kind::Message, 2, 1, &9u8);
        append_frame(&mut stream, Kind::Dropped, 3, 0, &());
        for input_size in 1..=stream.len() {
            let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
            for input in stream.chunks(input_size) {
                decoder.decode_input(input, &mut frames).unwrap();
            }
            assert_eq!(frames, [(1, vec![7; 100]), (2, vec![9]), (3, vec![])]);
        }
    }

    #[test]
    fn frame_kinds_lanes_and_the_hello_have_their_pinned_bytes() {
        use Kind::{Dropped, IdleClose, Message, Reject, Request, Resend, Response};
        let kinds = [Kind::Hello, Reject, IdleClose, Message, Request, Response, Dropped, Resend];
        let lanes = [Lane::Control, Lane::Bulk, Lane::Service];
        assert_eq!(borsh::to_vec(&(kinds, lanes)).unwrap(), [0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2]);
        let hello = Hello {
            level: 2,
            pool_id: [3; 32],
            lane: Lane::Bulk,
            instance_id: Some(4),
            lab: [5; 16],
            min_level: 1,
        };
        let mut frame = Vec::new();
        append_frame(&mut frame, Kind::Hello, 7, measure_payload(&hello).unwrap(), &hello);
        let expected: [&[u8]; 5] = [
            &[62, 0, 0, 0, 0, 7, 0, 0, 0, 2, 0],
            &[3; 32],
            &[1, 1, 4, 0, 0, 0, 0, 0, 0, 0],
            &[5; 16],
            &[1, 0],
        ];
        assert_eq!(frame, expected.concat());
    }

    #[test]
    fn rejects_an_oversized_frame_from_its_length_field() {
        let result = FrameDecoder::default().decode_input(&101u32.to_le_bytes(), &mut Vec::new());
        assert_eq!(result, Err(Rejection::FrameTooLarge { size: 101, limit: 100 }.into()));
    }
}
