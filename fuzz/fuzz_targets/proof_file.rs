//! Covers the signed formats in a proof file: records, heads, storage receipts, evidence and node lists.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = jesper_fuzz::check_proof_file(input);
});
