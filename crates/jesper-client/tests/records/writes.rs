//! Certificates, retries, failover and compare-and-set.

use std::sync::Arc;

use futures::future::join_all;
use jesper_client::*;
use jesper_types::{wire::*, *};

use crate::{driver::*, fake_pool::*};

/// Writes "mine" to `a`, whose version is 1. `react_first` handles the first attempt; all else is honest.
fn write_with_first_attempt<R: Into<Reaction>>(
    condition: Condition,
    react_first: impl FnOnce(&mut FakePool, &Request) -> R,
) -> Result<Verified<SavedWrite>> {
    let (mut pool, mut react_first) = (FakePool::new(), Some(react_first));
    let client = create_client(&pool);
    let write = client.write(
        create_key("a"),
        create_put("mine"),
        WriteOptions { condition, ..WriteOptions::default() },
    );
    run_operation(&client, write, |_, request| match react_first.take() {
        Some(react) => react(&mut pool, request).into(),
        None => Reaction::from(pool.respond(request)),
    })
}

fn write_with_responses<R: Into<Reaction>>(
    mut react: impl FnMut(&mut FakePool, &Request) -> R,
) -> Result<Verified<SavedWrite>> {
    let mut pool = FakePool::new();
    let client = create_client(&pool);
    run_operation(&client, client.put(create_key("a"), "mine"), |_, request| react(&mut pool, request))
}

#[test]
fn write_follows_a_split_and_returns_receipts() {
    let saved = write_with_first_attempt(Condition::Always, |pool, request| {
        pool.split("b");
        pool.respond(request)
    })
    .unwrap();
    assert_eq!(
        (saved.header.version, saved.list_receipt_replicas().len(), saved.shard.base().is_some()),
        (2, 4, true)
    );
}

#[test]
fn write_fails_over_from_a_silent_writer_and_remembers_the_new_one() {
    let mut pool = FakePool::new();
    let (client, silent_node) = (create_client(&pool), pool.signer.node);
    for expected_latency in [1_100_000 + ROUND_TRIP_US, ROUND_TRIP_US] {
        let started_at = client.environment().get_time();
        let react = |node, request: &Request| {
            if node == silent_node { Reaction::Ignore } else { pool.respond(request).into() }
        };
        run_operation(&client, client.put(create_key("a"), "mine"), react).unwrap();
        assert_eq!(client.environment().get_time() - started_at, expected_latency);
    }
}

#[test]
fn applied_compare_and_set_is_saved_whatever_the_writer_replies() {
    for reaction in [
        Reaction::Ignore,
        Reaction::Disconnect { is_unsent: false },
        Response::Conflict { version: 30 }.into(),
    ] {
        let saved = write_with_first_attempt(Condition::Version(1), |pool, request| {
            pool.respond(request);
            (0..28).for_each(|_| pool.put("a", "other"));
            pool.split("b");
            reaction
        })
        .unwrap();
        assert_eq!((saved.header.version, saved.list_receipt_replicas().len()), (2, 4));
    }
}

#[test]
fn false_claims_of_a_writer_are_not_believed() {
    for response in
        [Response::Conflict { version: 7 }, Response::AlreadyApplied { version: 1 }, Response::Done]
    {
        let saved = write_with_first_attempt(Condition::Version(1), |_, _| response).unwrap();
        assert!(saved.header.version == 2 && saved.header.matches_value(b"mine"));
    }
}

#[test]
fn a_deposed_writer_that_answers_from_its_old_index_is_replaced() {
    for response in [Response::Conflict { version: 7 }, Response::AlreadyApplied { version: 2 }] {
        let mut pool = FakePool::new();
        let (client, mut deposed) = (create_client(&pool), None);
        let options = WriteOptions { condition: Condition::Version(1), ..WriteOptions::default() };
        let write = client.write(create_key("a"), create_put("mine"), options);
        let saved = run_operation(&client, write, |node, request| match request {
            Request::Write(_) if *deposed.get_or_insert(node) == node => response.clone(),
            _ => pool.respond(request),
        });
        assert_eq!(saved.unwrap().header.version, 2);
    }
}

#[test]
fn conflict_is_reported_only_if_no_attempt_can_still_apply() {
    for (condition, is_unsent, is_conflict) in [
        (Condition::Version(0), false, true),
        (Condition::Version(2), true, true),
        (Condition::NotLive, true, true),
        (Condition::Version(2), false, false),
        (Condition::NotLive, false, false),
    ] {
        match write_with_first_attempt(condition, |_, _| Reaction::Disconnect { is_unsent }) {
            Err(Error::Conflict { version: 1 }) if is_conflict => {}
            Err(Error::OutcomeUnknown(_)) if !is_conflict => {}
            result => panic!("condition {condition:?} with is_unsent={is_unsent} returned {result:?}"),
        }
    }
}

#[test]
fn repeated_uploads_of_a_large_value_do_not_postpone_its_timeout() {
    let mut pool = FakePool::new();
    pool.put("a", "theirs");
    let (client, mut progress_count, mut writer) = (create_client(&pool), 0, None);
    let options = WriteOptions { condition: Condition::NotLive, is_retry: true, ..WriteOptions::default() };
    let write = client.write(create_key("a"), create_put(&"x".repeat(1 << 20)), options);
    let started_at = client.environment().get_time();
    let result = run_operation(&client, write, |node, request| match request {
        Request::Write(_) if *writer.get_or_insert(node) == node => Response::Conflict { version: 1 },
        Request::Write(_) => Response::Refused(Refusal::NotWriter { hint: writer }),
        Request::UploadStatus { .. } => {
            progress_count += 1;
            Response::UploadStatus(UploadStatus { credit_bytes: 1 << 24, progress_count })
        }
        _ => pool.respond(request),
    });
    assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
    assert!(u128::from(client.environment().get_time() - started_at) < 2 * client.timeout().as_micros());
}

#[test]
fn refusal_after_a_lost_attempt_has_an_unknown_outcome() {
    let refuse = || Reaction::from(Response::Refused(Refusal::QuotaExceeded("10 TB".into())));
    assert!(matches!(write_with_responses(|_, _| refuse()), Err(Error::QuotaExceeded(_))));
    assert!(matches!(
        write_with_responses(|_, _| Reaction::Disconnect { is_unsent: true }),
        Err(Error::Unavailable(_))
    ));
    let mut first_reaction = Some(Reaction::Ignore);
    assert!(matches!(
        write_with_responses(|_, _| first_reaction.take().unwrap_or_else(refuse)),
        Err(Error::OutcomeUnknown(_))
    ));
}

#[test]
fn applied_write_that_its_user_may_not_read_has_an_unknown_outcome() {
    let result = write_with_responses(|_, request| match request {
        Request::Write(_) => Response::AlreadyApplied { version: 2 },
        _ => Response::Refused(Refusal::PermissionDenied("the user lacks the read permission".into())),
    });
    assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
}

#[test]
fn write_only_user_awaits_the_reply_to_its_first_attempt() {
    let mut pool = FakePool::with_lab_size(0, 1);
    let client = create_client(&pool);
    let mut put = std::pin::pin!(client.put(create_key("a"), "value"));
    assert!(futures::FutureExt::now_or_never(put.as_mut()).is_none());
    let (token, _, request) = client.environment().poll_request().unwrap();
    let mut first_response = Some(pool.respond(&request));
    assert!(matches!(first_response, Some(Response::Saved(_))));
    let result = run_operation(&client, put, |_, request| match request {
        Request::Write(_) => Response::AlreadyApplied { version: 1 },
        Request::Read(_) => {
            if let Some(response) = first_response.take() {
                client.environment().handle_response(token, Ok(response));
            }
            Response::Refused(Refusal::PermissionDenied("the user lacks the read permission".into()))
        }
        _ => pool.respond(request),
    });
    assert!(result.is_ok(), "{result:?}");
}

#[test]
fn certificate_must_have_a_quorum_and_cover_this_write() {
    let write_edited = |value: &str, edit: fn(&mut SavedRecord)| {
        extract_violation(write_with_responses(|pool, request| {
            let Request::Write(write) = request else { return Response::Done };
            let mut saved = pool.apply(write.key.clone(), create_put(value), write.request_id);
            edit(&mut saved);
            Response::Saved(Box::new(saved))
        }))
    };
    assert_eq!(write_edited("other", |_| ()), Violation::WrongRecord);
    assert_eq!(
        write_edited("else", |saved| saved.record.header.value_hash = hash_value(b"mine")),
        VerifyError::RootMismatch("batch path").into()
    );
    assert_eq!(
        write_edited("mine", |saved| Arc::make_mut(&mut saved.certificate).certified.receipts.truncate(3)),
        VerifyError::MissingReceipts { actual: 3, required: 4 }.into()
    );
}

#[test]
fn a_verification_failure_says_that_the_write_may_take_effect() {
    let error = write_with_responses(|_, _| Response::Done).unwrap_err();
    assert!(error.get_exit_code() == 6 && error.to_string().contains("may still take effect"), "{error}");
}

#[test]
fn value_is_not_sent_again_while_its_writer_answers_probes() {
    let mut pool = FakePool::new();
    let (client, mut attempt_count) =
        (create_client(&pool).with_timeout(std::time::Duration::from_secs(7)), 0);
    let result = run_operation(&client, client.put(create_key("a"), vec![0; 1 << 20]), |_, request| {
        if !matches!(request, Request::Write(write) if write.condition != Condition::NEVER) {
            return pool.respond(request).into();
        }
        attempt_count += 1;
        Reaction::Ignore
    });
    assert!(matches!(result, Err(Error::OutcomeUnknown(_))));
    assert_eq!(attempt_count, 1);
}

#[test]
fn write_under_a_forced_seal_is_saved_only_by_a_later_commit() {
    let write_during_seal = |has_later_commit| {
        write_with_first_attempt(Condition::Always, |pool, request| {
            pool.respond(request);
            pool.force_split("b");
            if has_later_commit {
                pool.put("a2", "other");
            }
            pool.respond(request)
        })
    };
    let result = write_during_seal(false).map(|saved| saved.list_receipt_replicas().len());
    assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
    assert_eq!(write_during_seal(true).unwrap().list_receipt_replicas().len(), 4);
}

#[test]
fn receipt_after_a_lost_reply_proves_the_written_version() {
    let mut pool = FakePool::new();
    let client = create_client(&pool);
    let react = |_, request: &Request| match pool.respond(request) {
        Response::Saved(_) => {
            pool.put("a", "other");
            Reaction::Disconnect { is_unsent: false }
        }
        response => response.into(),
    };
    let saved = run_operation(&client, client.put(create_key("a"), "mine"), react).unwrap();
    let ProofClaim::Record(proof) = client.export_write(&saved) else { panic!("expected a record proof") };
    let page = ProofVerifier::new((*client.get_membership()).clone()).verify_record(*proof).unwrap();
    assert_eq!(page.min_version, Some(saved.header.version));
}

#[test]
fn writes_that_only_wait_for_the_window_name_the_full_disk() {
    let client = create_client(&FakePool::new());
    // The first round is slow and closes the window. The holders of its permits outlast the other writes.
    for _ in 0..2 {
        let clients =
            [10, 2].map(|seconds| client.clone().with_timeout(std::time::Duration::from_secs(seconds)));
        // The driver has no wakers, and `join_all` polls every future only if there are few.
        let put_ten = |index: usize| {
            join_all([&clients[index / 5]; 10].map(|client| client.put(create_key("a"), "mine")))
        };
        let results = run_operation(&client, join_all((0..10).map(put_ten)), |_, _| {
            Response::Refused(Refusal::DiskFull)
        });
        for result in results.into_iter().flatten() {
            let message = result.unwrap_err().to_string();
            assert!(message.contains("disk is full"), "{message}");
        }
    }
}

#[test]
fn only_the_first_three_redirects_are_followed_without_a_backoff() {
    let mut pool = FakePool::new();
    let writers = pool.keys.membership.list_writers(&pool.shards[0].descriptor);
    for redirect_count in [3, 5] {
        let (client, mut attempt_count) = (create_client(&pool), 0);
        let started_at = client.environment().get_time();
        let react = |node, request: &Request| {
            attempt_count += 1;
            let hint = writers.iter().copied().find(|&writer| writer != node);
            match attempt_count > redirect_count {
                true => pool.respond(request),
                false => Response::Refused(Refusal::NotWriter { hint }),
            }
        };
        run_operation(&client, client.put(create_key("a"), vec![0; 1 << 20]), react).unwrap();
        let backoff = client.environment().get_time() - started_at - attempt_count * ROUND_TRIP_US;
        assert_eq!(backoff > 0, redirect_count > 3);
    }
}

#[test]
fn a_resumption_continues_in_the_successors_of_a_sealed_shard() {
    let mut pool = FakePool::new();
    let client = create_client(&pool);
    let parent = client.find_known_shard(client.lab(), &create_key("a")).unwrap();
    pool.split("b");
    let mut resumed_ids = Vec::new();
    let result = run_operation(&client, client.resume_shard(&parent), |_, request| match *request {
        Request::Resume { shard, .. } if shard == parent.id => {
            Response::Refused(Refusal::Moved(Vec::from_iter(pool.shards[0].succession.clone())))
        }
        Request::Resume { shard, .. } => {
            resumed_ids.push(shard);
            Response::Done
        }
        _ => pool.respond(request),
    });
    result.unwrap();
    assert_eq!(resumed_ids, [1, 2].map(|index| pool.shards[index].descriptor.compute_id()));
}

#[test]
fn reports_of_an_unreachable_writer_reach_the_node_that_can_take_over() {
    // In the last case, the third node is unreachable too, so the write must return to the second.
    for (successor_index, delay_us, unreachable_indexes, value_size) in
        [(2, 2_000_000, &[0][..], 5), (2, 2_000_000, &[0], 1_000_000), (1, 6_000_000, &[0, 2], 5)]
    {
        for is_silent in [true, false] {
            let mut pool = FakePool::with_lab_size(0, 3);
            let writers = pool.keys.membership.list_writers(&pool.shards[0].descriptor);
            let (client, mut first_report_at, mut has_taken_over) = (create_client(&pool), None, false);
            let react = |node, request: &Request| {
                if unreachable_indexes.iter().any(|&index| writers[index] == node) {
                    return if is_silent {
                        Reaction::Ignore
                    } else {
                        Reaction::Disconnect { is_unsent: true }
                    };
                }
                let (is_successor, now) = (node == writers[successor_index], client.environment().get_time());
                Reaction::from(match request {
                    Request::ReportUnreachableWriter { .. } => {
                        has_taken_over |=
                            is_successor && now >= *first_report_at.get_or_insert(now) + delay_us;
                        Response::Done
                    }
                    Request::Write(_) if !(is_successor && has_taken_over) => {
                        Response::Refused(Refusal::NotWriter { hint: Some(writers[0]) })
                    }
                    _ => pool.respond(request),
                })
            };
            let result = run_operation(&client, client.put(create_key("a"), vec![0; value_size]), react);
            assert!(
                result.is_ok(),
                "successor_index {successor_index}, value_size {value_size}, is_silent {is_silent}: {:?}",
                result.err()
            );
        }
    }
}

#[test]
fn polls_of_an_upload_do_not_delay_the_failover_from_a_silent_writer() {
    let mut pool = FakePool::with_lab_size(0, 2);
    let writer = pool.keys.membership.list_writers(&pool.shards[0].descriptor)[0];
    let client = create_client(&pool).with_timeout(std::time::Duration::from_secs(2));
    let react = |node, request: &Request| {
        if node == writer { Reaction::Ignore } else { pool.respond(request).into() }
    };
    run_operation(&client, client.put(create_key("a"), vec![0; 64 << 10]), react).unwrap();
}

#[test]
fn large_value_goes_to_no_node_that_redirects_and_its_reports_continue() {
    let mut pool = FakePool::with_lab_size(0, 2);
    let writer = pool.keys.membership.list_writers(&pool.shards[0].descriptor)[0];
    let client = create_client(&pool).with_timeout(std::time::Duration::from_secs(3));
    let mut report_times = Vec::new();
    let react = |node, request: &Request| match request {
        _ if node == writer => Reaction::Disconnect { is_unsent: true },
        Request::Write(write) => {
            assert_eq!(write.condition, Condition::NEVER, "expected a preflight");
            Response::Refused(Refusal::NotWriter { hint: Some(writer) }).into()
        }
        Request::ReportUnreachableWriter { .. } => {
            report_times.push(client.environment().get_time());
            Response::Done.into()
        }
        _ => pool.respond(request).into(),
    };
    let result = run_operation(&client, client.put(create_key("a"), vec![0; 64 << 10]), react);
    assert!(matches!(result, Err(Error::Unavailable(_))), "{:?}", result.err());
    // A node takes over after reports for 2 s.
    assert!(report_times.last() >= Some(&(report_times[0] + 2_000_000)), "{report_times:?}");
}

#[test]
fn large_value_times_out_only_after_its_writer_reports_no_further_progress() {
    const PROGRESS_DURATION_US: u64 = 60_000_000;
    let mut pool = FakePool::new();
    let (client, mut attempt_count) =
        (create_client(&pool).with_timeout(std::time::Duration::from_secs(3)), 0);
    let started_at = client.environment().get_time();
    let get_elapsed_us = || client.environment().get_time() - started_at;
    let react = |_, request: &Request| match request {
        Request::Write(_) => {
            attempt_count += 1;
            Reaction::Ignore
        }
        Request::UploadStatus { .. } => {
            let progress_count = get_elapsed_us().min(PROGRESS_DURATION_US) / 2_000_000;
            Response::UploadStatus(UploadStatus { credit_bytes: 0, progress_count }).into()
        }
        _ => pool.respond(request).into(),
    };
    let result = run_operation(&client, client.put(create_key("a"), vec![0; 64 << 10]), react);
    assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{:?}", result.err());
    assert_eq!((attempt_count, (get_elapsed_us() - PROGRESS_DURATION_US) / 1_000_000), (1, 3));
}
