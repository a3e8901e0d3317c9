//! A key's charge against its owner's quota.

use jesper_types::*;

/// Returns the key's charge after each of `operations`.
fn list_charges<const N: usize>(namespace: &str, operations: [Operation; N]) -> [u64; N] {
    let mut current: Option<RecordHeader> = None;
    operations.map(|operation| {
        let key = Key::new(namespace, "key").unwrap();
        let mutation =
            Mutation { key, operation, author: PublicKey([0; 32]), request_id: RequestId::default() };
        let link = current.as_ref().map(|header| (header, header.compute_hash()));
        let header = mutation.derive_header(link, RecordCounter::default(), 0).unwrap();
        current.insert(header).compute_charge()
    })
}

fn create_put(value_bytes: usize, metadata_bytes: usize) -> Operation {
    Operation::Put { value: vec![0; value_bytes].into(), metadata: vec![0; metadata_bytes] }
}

#[test]
fn charges_are_pinned_and_only_the_first_delete_and_purge_are_prepaid() {
    let (put, delete, purge) = (create_put(1000, 10), Operation::Delete, Operation::Purge);
    let charges = list_charges("data", [put, create_put(0, 0), delete.clone(), delete, purge.clone(), purge]);
    assert_eq!(charges, [2042, 2306, 2290, 2554, 1554, 1834]);
}

#[test]
fn closing_and_purging_an_upload_marker_is_prepaid_once() {
    let [open, closed, purged] =
        list_charges(UPLOADS_NAMESPACE, [create_put(0, 100), create_put(0, 116), Operation::Purge]);
    assert!(open >= closed && closed >= purged);
    let [_, second, third] = list_charges(UPLOADS_NAMESPACE, [0, 0, 0].map(|length| create_put(0, length)));
    assert!(second < third);
}
