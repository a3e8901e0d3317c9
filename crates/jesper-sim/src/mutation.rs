//! Replaces an integer in a message, request or response by an extreme value, to find panics.
//! Signatures are not renewed, so a changed signed field reaches only the code before its verification.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{decode, encode};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::network::Payload;

/// Eight bytes whose value is below this are probably a counter, an index or a size.
const SMALL_INTEGER_LIMIT: u64 = 1 << 12;

/// Returns `None` if the payload has no integer, or if the result does not decode.
pub fn mutate_payload(rng: &mut impl Rng, payload: &Payload) -> Option<Payload> {
    Some(match payload {
        Payload::Peer(message) => Payload::Peer(mutate_integer(rng, message)?),
        Payload::Request(token, request) => Payload::Request(*token, mutate_integer(rng, request)?),
        Payload::Response(token, Ok(response)) => {
            Payload::Response(*token, Ok(mutate_integer(rng, response)?))
        }
        Payload::Response(_, Err(_)) | Payload::LinkDown => return None,
    })
}

fn mutate_integer<T: BorshSerialize + BorshDeserialize>(rng: &mut impl Rng, value: &T) -> Option<T> {
    let mut bytes = encode(value);
    let limit = if rng.random_bool(0.7) { SMALL_INTEGER_LIMIT } else { u64::MAX };
    let integers = bytes.windows(size_of::<u64>()).map_while(|window| decode::<u64>(window).ok());
    let (offset, original) = integers.enumerate().filter(|(_, integer)| *integer < limit).choose(rng)?;
    let extremes =
        [0, original.wrapping_sub(1), original + 1, original | u64::from(u32::MAX), 1 << 63, u64::MAX];
    bytes[offset..][..size_of::<u64>()].copy_from_slice(&extremes.choose(rng)?.to_le_bytes());
    decode(&bytes).ok()
}
