//! All five replicas tell the same lie. Each lie has its own error, and none yields a result.

use std::sync::Arc;

use jesper_client::*;
use jesper_types::{wire::*, *};

use crate::{driver::*, fake_pool::*};

fn edit_page(mut response: Response, edit: &impl Fn(&mut Page)) -> Response {
    if let Response::Page(page) = &mut response {
        edit(page);
    }
    response
}

fn read_edited_range(edit: impl Fn(&mut Page)) -> Violation {
    let mut pool = FakePool::new();
    let (client, range) = (create_client(&pool), KeyRange::full());
    let read = client.read_range(pool.owner(), &range, 10, ReadOptions::default());
    extract_violation(run_operation(&client, read, |_, request| edit_page(pool.respond(request), &edit)))
}

fn read_edited_head(edit: impl Fn(&mut CertifiedHead)) -> Violation {
    read_edited_range(|page| edit(Arc::make_mut(page.head.as_mut().unwrap())))
}

fn read_edited_history(edit: impl Fn(&mut Page)) -> Violation {
    let mut pool = FakePool::new();
    (0..5).for_each(|_| pool.put("a", "later"));
    let (client, key) = (create_client(&pool), create_key("a"));
    let read = client.get_history(pool.owner(), &key, 1, Consistency::Fresh);
    extract_violation(run_operation(&client, read, |_, request| edit_page(pool.respond(request), &edit)))
}

#[test]
fn omitted_or_surplus_record_is_rejected() {
    assert_eq!(
        read_edited_range(|page| drop(page.records.remove(1))),
        Violation::RecordCount { actual: 2, expected: 3 }
    );
    assert_eq!(
        read_edited_range(|page| page.records.extend_from_within(..1)),
        Violation::RecordCount { actual: 4, expected: 3 }
    );
}

#[test]
fn proof_for_another_key_does_not_prove_absence() {
    let mut pool = FakePool::new();
    let result =
        read_value(&create_client(&pool), "a", ReadOptions::default(), |_, request| match request.clone() {
            Request::Read(read) => pool.respond(&Request::Read(ReadRequest {
                query: Query::point(create_key("cc").as_bytes()),
                ..read
            })),
            request => pool.respond(&request),
        });
    assert!(matches!(extract_violation(result), Violation::Proof(_)));
}

#[test]
fn altered_value_or_header_is_rejected() {
    assert_eq!(read_edited_range(|page| page.records[2].value = Some("x".into())), Violation::ValueMismatch);
    assert_eq!(read_edited_range(|page| page.records[2].header.metadata.push(1)), Violation::HeaderMismatch);
}

#[test]
fn rewritten_history_is_rejected() {
    assert_eq!(read_edited_history(|page| drop(page.records.remove(1))), Violation::BrokenHistory);
    for version in 1..=5 {
        let rewrite_link = |page: &mut Page| {
            page.records
                .iter_mut()
                .filter(|link| link.header.version == version)
                .for_each(|link| link.header.value_hash = [0; 32]);
        };
        assert_eq!(read_edited_history(rewrite_link), Violation::BrokenHistory);
    }
    assert_eq!(read_edited_history(|page| drop(page.records.remove(0))), Violation::HeaderMismatch);
    assert_eq!(
        read_edited_history(|page| page.records.clear()),
        Violation::RecordCount { actual: 0, expected: 1 }
    );
}

#[test]
fn head_of_another_owner_is_rejected() {
    let foreign_head = FakePool::for_lab(1).get_head();
    assert_eq!(
        read_edited_range(|page| page.head = Some(foreign_head.clone())),
        VerifyError::WrongShard.into()
    );
}

#[test]
fn head_of_another_pool_is_rejected() {
    let mut foreign = FakePool { pool_id: PoolId([7; 32]), ..FakePool::new() };
    foreign.start_term();
    assert_eq!(
        read_edited_range(|page| page.head = Some(foreign.get_head())),
        VerifyError::InvalidSignature(Head::DOMAIN).into()
    );
}

#[test]
fn uncertified_head_is_rejected() {
    assert_eq!(
        read_edited_head(|head| head.receipts.truncate(3)),
        VerifyError::MissingReceipts { actual: 3, required: 4 }.into()
    );
}

#[test]
fn forged_or_repeated_receipt_is_rejected() {
    let expected = VerifyError::InvalidSignature(ReceiptPayload::DOMAIN);
    assert_eq!(read_edited_head(|head| head.receipts[3].member_index = 4), expected.into());
    assert_eq!(
        read_edited_head(|head| head.receipts[1] = head.receipts[0].clone()),
        VerifyError::InvalidReceiptIndex.into()
    );
}

#[test]
fn page_without_a_head_is_rejected() {
    assert_eq!(read_edited_range(|page| page.head = None), Violation::UnexpectedResponse);
}

#[test]
fn sealed_shard_cannot_serve_its_old_value() {
    let mut pool = FakePool::new();
    pool.split("b");
    pool.put("a", "new");
    let mut liar = pool.clone();
    liar.shards[0].succession = None;
    let value = read_value(&create_client(&pool), "a", ReadOptions::default(), |node, request| {
        if pool.get_member_index(node) < REPLICA_COUNT {
            liar.respond(request)
        } else {
            pool.respond(request)
        }
    });
    assert_eq!(value.unwrap().unwrap(), "new");
}

#[test]
fn forged_redirect_is_rejected() {
    let mut pool = FakePool::new();
    pool.split("b");
    Arc::make_mut(pool.shards[0].succession.as_mut().unwrap()).seal.successors[0].replicas.reverse();
    let result =
        read_value(&create_client(&pool), "a", ReadOptions::default(), |_, request| pool.respond(request));
    assert_eq!(extract_violation(result), VerifyError::RootMismatch("seal").into());
}

#[test]
fn one_replica_cannot_stop_reads_with_a_fork_of_an_unreached_term() {
    let mut pool = FakePool::for_lab(0);
    pool.put("a", "saved");
    let mut copies = [pool.clone(), pool.clone()];
    for (copy, value) in copies.iter_mut().zip(["left", "right"]) {
        copy.start_term();
        copy.put("a", value);
    }
    let refusal = Response::Refused(Refusal::Forked(create_fork_evidence(copies.each_ref())));
    for liar_index in 0..REPLICA_COUNT {
        let value = read_value(&create_client(&pool), "a", ReadOptions::default(), |node, request| {
            if pool.get_member_index(node) == liar_index { refusal.clone() } else { pool.respond(request) }
        });
        assert_eq!(value.unwrap().unwrap(), "saved");
    }
}

#[test]
fn fork_evidence_counts_only_for_its_own_shard_and_term() {
    let create_fork = |lab_index| {
        let mut copies = [FakePool::for_lab(lab_index), FakePool::for_lab(lab_index)];
        copies.iter_mut().zip(["left", "right"]).for_each(|(pool, value)| pool.put("a", value));
        (Response::Refused(Refusal::Forked(create_fork_evidence(copies.each_ref()))), copies[0].clone())
    };
    let ((refusal, mut pool), (foreign_refusal, _)) = (create_fork(0), create_fork(1));
    let read_refused = |refusal: &Response| {
        read_value(&create_client(&pool), "a", ReadOptions::default(), |_, _| refusal.clone())
    };
    assert!(matches!(read_refused(&refusal), Err(Error::Forked(_))));
    assert_eq!(extract_violation(read_refused(&foreign_refusal)), Violation::UnrelatedEvidence);

    let mut first_replies = vec![refusal.clone()];
    let options = ReadOptions { consistency: Consistency::Saved, ..ReadOptions::default() };
    let value = read_value(&create_client(&pool), "a", options, |_, request| match request.clone() {
        Request::SavedFreshness { shard, range } => pool.respond(&Request::Freshness { shard, range }),
        _ => first_replies.pop().unwrap_or_else(|| pool.respond(request)),
    });
    assert_eq!(value.unwrap().unwrap(), "left");

    let mut stopped_pool = pool.clone();
    pool.start_term();
    for liar_index in 0..REPLICA_COUNT {
        let value = read_value(&create_client(&pool), "a", ReadOptions::default(), |node, request| {
            if pool.get_member_index(node) == liar_index { refusal.clone() } else { pool.respond(request) }
        });
        assert_eq!(value.unwrap().unwrap(), "left");
    }

    // The new term reaches two replicas and the writer only after three requests.
    for first_index in 0..REPLICA_COUNT {
        let lagging_indexes = [first_index, (first_index + 1) % REPLICA_COUNT, REPLICA_COUNT];
        let mut request_counts = [0; REPLICA_COUNT + 1];
        let value = read_value(&create_client(&pool), "a", ReadOptions::default(), |node, request| {
            let index = pool.get_member_index(node);
            request_counts[index] += 1;
            let is_lagging = lagging_indexes.contains(&index) && request_counts[index] <= 3;
            match request {
                _ if !is_lagging => pool.respond(request),
                Request::Read(_) => {
                    let Response::Page(mut page) = stopped_pool.respond(request) else { unreachable!() };
                    page.freshness = None;
                    Response::Page(page)
                }
                _ => refusal.clone(),
            }
        });
        assert_eq!(value.unwrap().unwrap(), "left");
    }
}
