//! Checks that every list and byte string in a message or a proof file has a decoding bound.
//!
//! Each length in each sample of [`crate::wire_format`] is raised past the size of a frame, and the list's items are
//! repeated. A new field is therefore checked without any change here.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::fmt::Debug;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_client::ProofFile;
use jesper_jobs::protocol::{LeaseReply, ServiceRequest};
use jesper_net::{MAX_FRAME_BYTES, Rejection};
use jesper_protocol::PeerMessage;
use jesper_types::decode;
use jesper_types::wire::{Request, Response};

use crate::wire_format::generate_samples;

/// The most memory that the longest accepted list may take, with the spare capacity of its vector.
const MAX_LIST_MEMORY_BYTES: isize = 4 * MAX_FRAME_BYTES as isize;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

thread_local! {
    /// The bytes that this thread has allocated and not freed, and their maximum.
    static ALLOCATED_BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

/// Records the offset of each read of four bytes, which is a length or a `u32`.
struct LengthFinder<'a> {
    bytes: &'a [u8],
    offset: usize,
    length_offsets: Vec<usize>,
}

/// A list in the encoding of a sample.
struct ListField<'a> {
    prefix: &'a [u8],
    item: &'a [u8],
}

#[test]
fn every_list_in_a_request_is_bounded() {
    assert_bounded::<Request>();
    assert_bounded::<ServiceRequest>();
}

#[test]
fn every_list_in_a_response_is_bounded() {
    assert_bounded::<Response>();
    assert_bounded::<Rejection>();
    assert_bounded::<LeaseReply>();
    assert_bounded::<jesper_jobs::AttemptOutcome>();
    assert_bounded::<jesper_jobs::JobProgress>();
    assert_bounded::<jesper_jobs::TallyReport>();
}

#[test]
fn every_list_in_a_peer_message_is_bounded() {
    assert_bounded::<PeerMessage>();
}

/// A file has no maximum size. Its pages, records and payload may exceed a frame if they take about their size in memory.
#[test]
fn every_list_in_a_proof_file_is_bounded_or_takes_about_its_size() {
    let failures = list_failures::<ProofFile>(|peak_bytes| peak_bytes <= MAX_LIST_MEMORY_BYTES);
    assert_eq!(failures, Vec::<String>::new());
}

#[test]
fn a_list_without_a_bound_or_with_a_high_one_is_found() {
    #[derive(Debug, BorshSerialize, BorshDeserialize)]
    enum Message {
        Bounded(u32, #[borsh(deserialize_with = "jesper_types::bounds::decode_small")] Vec<String>),
        Unbounded(Vec<u64>),
        UnboundedItem(#[borsh(deserialize_with = "jesper_types::bounds::decode_page")] Vec<String>),
        Compact(#[borsh(deserialize_with = "jesper_types::bounds::decode_inventory")] Vec<Option<[u64; 32]>>),
    }
    let failures = list_failures::<Message>(|_| false);
    let names = Vec::from_iter(failures.iter().map(|failure| failure.split([' ', '(']).next().unwrap()));
    assert_eq!(names, ["Unbounded", "UnboundedItem", "Compact"], "{failures:#?}");
}

fn assert_bounded<T: BorshDeserialize + BorshSerialize + Debug>() {
    let failures = list_failures::<T>(|_| false);
    assert!(failures.is_empty(), "these fields need a decoder from jesper_types::bounds: {failures:#?}");
}

/// `may_exceed_frame` gets the memory of a list that still decodes at the size of a frame.
fn list_failures<T: BorshDeserialize + BorshSerialize + Debug>(
    may_exceed_frame: fn(isize) -> bool,
) -> Vec<String> {
    let (samples, mut checked_prefixes, mut failures) =
        (generate_samples::<T>(), BTreeSet::new(), Vec::new());
    for sample in &samples {
        for field in find_lists::<T>(sample).filter(|field| checked_prefixes.insert(field.prefix)) {
            let (mut message, mut peak_bytes) =
                field.decode_padded::<T>(MAX_FRAME_BYTES / field.item.len() + 1);
            let is_bounded = message.contains("its limit");
            if let Some((_, limit)) = message.split_once("but its limit is ") {
                (message, peak_bytes) = field.decode_padded::<T>(limit.parse().unwrap());
            }
            if !if is_bounded { peak_bytes <= MAX_LIST_MEMORY_BYTES } else { may_exceed_frame(peak_bytes) } {
                let description =
                    String::from_iter(format!("{:?}", decode::<T>(sample).unwrap()).chars().take(200));
                failures.push(format!(
                    "{description}: offset {}, is_bounded {is_bounded}, peak_bytes {peak_bytes}, {message}",
                    field.prefix.len()
                ));
            }
        }
    }
    assert!(!checked_prefixes.is_empty(), "{} has no list", std::any::type_name::<T>());
    failures
}

fn find_lists<T: BorshDeserialize>(sample: &[u8]) -> impl Iterator<Item = ListField<'_>> {
    let mut finder = LengthFinder { bytes: sample, offset: 0, length_offsets: Vec::new() };
    T::deserialize_reader(&mut finder).unwrap();
    finder.length_offsets.into_iter().filter_map(|offset| {
        let (prefix, rest) = (&sample[..offset], &sample[offset + 4..]);
        let length = u32::from_le_bytes(sample[offset..offset + 4].try_into().unwrap());
        let is_valid = |length: u32, items: &[u8], suffix: &[u8]| {
            decode::<T>(&[prefix, &length.to_le_bytes(), items, suffix].concat()).is_ok()
        };
        if is_valid(length + 1, &[], rest) || is_valid(length.wrapping_sub(1), &[], rest) {
            return None;
        }
        // A key and a nested encoding are byte strings that are valid at neither length.
        let is_item = |size: &usize| is_valid(0, &[], &rest[*size..]) || is_valid(2, &rest[..*size], rest);
        let size = (1..=rest.len()).filter(|_| length == 1).find(is_item).unwrap_or(1);
        Some(ListField { prefix, item: &rest[..size] })
    })
}

impl ListField<'_> {
    /// Decodes a sample that ends after `item_count` items of this list. Returns the error and the peak memory.
    fn decode_padded<T: BorshDeserialize>(&self, item_count: usize) -> (String, isize) {
        let (length, block) =
            ((item_count as u32).to_le_bytes(), self.item.repeat(4096 / self.item.len() + 1));
        let items = RepeatedBytes { block: &block, offset: 0 }.take((item_count * self.item.len()) as u64);
        let mut reader = io::BufReader::new(self.prefix.chain(&length[..]).chain(items));
        ALLOCATED_BYTES.set((0, 0));
        let message = T::deserialize_reader(&mut reader).err().map(|error| error.to_string());
        (message.unwrap_or_default(), ALLOCATED_BYTES.get().1)
    }
}

struct RepeatedBytes<'a> {
    block: &'a [u8],
    offset: usize,
}

impl Read for RepeatedBytes<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (&self.block[self.offset..]).read(buffer)?;
        self.offset = (self.offset + length) % self.block.len();
        Ok(length)
    }
}

impl Read for LengthFinder<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if buffer.len() == 4 {
            self.length_offsets.push(self.offset);
        }
        (&self.bytes[self.offset..]).read(buffer).inspect(|length| self.offset += length)
    }
}

fn record_allocation(byte_count: isize) {
    let (current, peak) = ALLOCATED_BYTES.get();
    ALLOCATED_BYTES.set((current + byte_count, peak.max(current + byte_count)));
}

// SAFETY: Every call passes its arguments to the system allocator, and returns its result.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_allocation(layout.size() as isize);
        // SAFETY: The caller meets the same requirements.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_allocation(-(layout.size() as isize));
        // SAFETY: The caller meets the same requirements.
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_allocation(new_size as isize - layout.size() as isize);
        // SAFETY: The caller meets the same requirements.
        unsafe { System.realloc(pointer, layout, new_size) }
    }
}
