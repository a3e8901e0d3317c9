//! A manifest that is accepted must yield exactly as many bytes as the requested range has.

#![no_main]
#![allow(dead_code, reason = "the target includes a private module of jesper-client")]

#[path = "../../crates/jesper-client/src/objects/manifest.rs"]
mod manifest;

use manifest::{ChunkReference, ManifestCursor, ManifestStep};

libfuzzer_sys::fuzz_target!(|input: (u64, u64, Vec<Vec<u8>>)| {
    let (start, end, lists) = input;
    let Some(Ok(root)) = lists.first().map(|list| jesper_types::decode::<Vec<ChunkReference>>(list)) else {
        return;
    };
    let size = root.iter().fold(0u64, |size, chunk| size.wrapping_add(chunk.size));
    let (mut cursor, mut lists) = (ManifestCursor::new(start..end), lists.iter());
    let mut push_list = |cursor: &mut ManifestCursor, size| cursor.push_list(lists.next()?, size).ok();
    let Some(()) = push_list(&mut cursor, size) else { return };
    let mut byte_count = 0;
    while let Some(step) = cursor.take_step() {
        match step {
            ManifestStep::Index(chunk) if push_list(&mut cursor, chunk.size).is_none() => return,
            ManifestStep::Index(_) => {}
            ManifestStep::Data(chunk, bytes) => {
                assert!(!bytes.is_empty() && bytes.end as u64 <= chunk.size);
                byte_count += bytes.len() as u64;
            }
        }
    }
    assert_eq!(byte_count, end.min(size).saturating_sub(start));
});
