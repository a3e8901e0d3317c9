//! A session's counters never decrease, even if all five replicas lie.

use jesper_client::*;
use jesper_types::wire::{Refusal, Request, Response};

use crate::{driver::*, fake_pool::*};

fn read_from(client: &TestClient, pool: &mut FakePool) -> Result<Option<String>> {
    read_value(client, "a", ReadOptions::default(), |_, request| pool.respond(request))
}

#[test]
fn stale_head_is_rejected_after_a_write_but_only_by_that_session() {
    let (mut pool, mut outdated) = (FakePool::new(), FakePool::new());
    let client = create_client(&pool);
    run_operation(&client, client.put(create_key("a"), "new"), |_, request| pool.respond(request)).unwrap();
    for options in [ReadOptions::default(), ALLOW_STALE] {
        let result = read_value(&client, "a", options, |_, request| outdated.respond(request));
        assert_eq!(extract_violation(result), Violation::StaleHead { served: 3, required: 4 });
    }
    assert_eq!(read_from(&client.new_session(), &mut outdated).unwrap().unwrap(), "a");
}

#[test]
fn later_term_that_drops_the_watermark_is_rejected_in_reads_and_writes() {
    let (mut pool, mut rolled_back) = (FakePool::new(), FakePool::new());
    let client = create_client(&pool);
    pool.put("a", "new");
    read_from(&client, &mut pool).unwrap();
    rolled_back.start_term();
    rolled_back.put("b", "other");
    let write_to = |pool: &mut FakePool| {
        run_operation(&client, client.put(create_key("b"), "x"), |_, request| pool.respond(request))
    };
    assert_eq!(extract_violation(write_to(&mut rolled_back)), Violation::DivergentHead { sequence: 4 });
    assert_eq!(
        extract_violation(read_from(&client, &mut rolled_back)),
        Violation::DivergentHead { sequence: 4 }
    );

    pool.start_term();
    assert_eq!(write_to(&mut pool).unwrap().header.counter.commit.term, pool.term);
}

#[test]
fn second_head_with_the_same_counter_is_reported_as_evidence() {
    let (mut left, mut right) = (FakePool::new(), FakePool::new());
    left.put("a", "left");
    right.put("a", "right");
    let (client, mut report_count) = (create_client(&left), 0);
    read_from(&client, &mut left).unwrap();
    let result = read_value(&client, "a", ReadOptions::default(), |_, request| {
        report_count += usize::from(matches!(request, Request::ReportEvidence(_)));
        right.respond(request)
    });
    let Err(Error::Forked(evidence)) = result else { panic!("expected a fork, got {result:?}") };
    assert_eq!(evidence.compute_id(), create_fork_evidence([&left, &right]).compute_id());
    assert_eq!(report_count, 5);
}

#[test]
fn state_directory_protects_other_processes_across_a_split() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (_guard, directory) = (runtime.enter(), tempfile::tempdir().unwrap());
    let open_client = || create_client(&FakePool::new()).with_state_directory(directory.path()).unwrap();
    let (mut pool, running_client) = (FakePool::new(), open_client());
    pool.split("b");
    let mut outdated = pool.clone();
    pool.put("a", "new");
    read_from(&open_client(), &mut pool).unwrap();

    for client in [running_client, open_client()] {
        assert_eq!(
            extract_violation(read_from(&client, &mut FakePool::new())),
            jesper_types::VerifyError::WrongShard.into()
        );
        assert_eq!(
            extract_violation(read_from(&client, &mut outdated)),
            Violation::StaleHead { served: 4, required: 5 }
        );
        assert_eq!(read_from(&client, &mut pool).unwrap().unwrap(), "new");
    }

    let file_name = format!("watermarks-{}/{}.head", pool.pool_id, pool.shards[1].descriptor.compute_id());
    std::fs::write(directory.path().join(file_name), "corrupt").unwrap();
    assert!(matches!(read_from(&open_client(), &mut outdated), Err(Error::State { .. })));
}

#[test]
fn process_takes_the_lock_of_a_stored_ancestor_only_once() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (_guard, directory) = (runtime.enter(), tempfile::tempdir().unwrap());
    let mut pool = FakePool::new();
    let client = create_client(&pool).with_state_directory(directory.path()).unwrap();
    let get_path = |pool: &FakePool, index: usize, extension: &str| {
        let shard_id = pool.shards[index].descriptor.compute_id();
        directory.path().join(format!("watermarks-{}/{shard_id}.{extension}", pool.pool_id))
    };
    pool.split("c");
    read_from(&client, &mut pool).unwrap();

    let root_lock = std::fs::File::open(get_path(&pool, 0, "lock")).unwrap();
    root_lock.lock().unwrap();
    pool.split("b");
    pool.put("a", "new");
    assert_eq!(read_from(&client, &mut pool).unwrap().unwrap(), "new");
    assert!(get_path(&pool, 1, "seal").exists());

    root_lock.unlock().unwrap();
    std::fs::remove_dir_all(directory.path()).unwrap();
    read_from(&client, &mut pool).unwrap();
    assert!(get_path(&pool, 0, "seal").exists());
}

#[test]
fn concurrent_processes_keep_the_highest_watermark() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let read_in_new_process = |mut pool: FakePool| {
        let _guard = runtime.enter();
        read_from(&create_client(&pool).with_state_directory(directory.path()).unwrap(), &mut pool)
    };
    let mut pool = FakePool::new();
    let mut copies = Vec::new();
    for _ in 0..8 {
        pool.put("a", "new");
        copies.push(pool.clone());
    }
    std::thread::scope(|scope| {
        for copy in copies.into_iter().rev() {
            scope.spawn(|| read_in_new_process(copy));
        }
    });
    assert_eq!(
        extract_violation(read_in_new_process(FakePool::new())),
        Violation::StaleHead { served: 3, required: 11 }
    );
}

#[test]
fn write_in_a_new_term_asks_a_replica_only_without_a_valid_log_path_from_the_writer() {
    let mut pool = FakePool::new();
    let client = create_client(&pool);
    read_value(&client, "a", ALLOW_STALE, |_, request| pool.respond(request)).unwrap();
    for (answer, expected_read_count) in [("valid", 0), ("invalid", 1), ("none", 1)] {
        pool.start_term();
        let mut read_count = 0;
        let result = run_operation(&client, client.put(create_key("a"), "new"), |_, request| {
            read_count += usize::from(matches!(request, Request::Read(_)));
            match (request, answer) {
                (Request::LogPath { .. }, "invalid") => Response::LogPath(vec![[0; 32]; 3]).into(),
                (Request::LogPath { .. }, "none") => Reaction::Ignore,
                _ => pool.respond(request).into(),
            }
        });
        assert_eq!((result.is_ok(), read_count), (true, expected_read_count), "{answer}");
    }
}

#[test]
fn write_only_user_asks_a_slow_signer_again() {
    let mut pool = FakePool::new();
    let client = create_client(&pool);
    run_operation(&client, client.put(create_key("a"), "old"), |_, request| pool.respond(request)).unwrap();
    for is_path_valid in [true, false] {
        pool.start_term();
        let mut is_first_request = true;
        let result = run_operation(&client, client.put(create_key("a"), "new"), |_, request| match request {
            Request::LogPath { .. } if std::mem::take(&mut is_first_request) => Reaction::Ignore,
            Request::LogPath { .. } if !is_path_valid => Response::LogPath(vec![[0; 32]; 3]).into(),
            Request::Read(_) => {
                Response::Refused(Refusal::PermissionDenied("no read permission".into())).into()
            }
            _ => pool.respond(request).into(),
        });
        assert_eq!(result.is_ok(), is_path_valid, "{result:?}");
    }
}
