//! The input is a record's key followed by its value. Only the signed receipt under its own key may verify.

#![no_main]

use borsh::BorshDeserialize;
use jesper_fuzz::{POOL, WORK_RECEIPT};
use jesper_types::work::verify_receipt_record;
use jesper_types::{Key, Operation, Verifier, encode};

thread_local! {
    /// Shared by all inputs, so that a forgery can also try to hit its cache of checked signatures.
    static VERIFIER: Verifier = Verifier::new(POOL.membership.pool_id());
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut value = input;
    let Ok(key) = Key::deserialize(&mut value) else { return };
    let task = WORK_RECEIPT.result().task;
    let put = Operation::Put { value: value.to_vec().into(), metadata: Vec::new() };
    let result = VERIFIER
        .with(|verifier| verify_receipt_record(&task.requester, &key, &put, &POOL.membership, verifier));
    assert_eq!(result.is_ok(), key == task.get_receipt_key() && value == encode(&*WORK_RECEIPT));
});
