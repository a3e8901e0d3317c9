//! Commands that stop after their reservation, and changes while most labs are down.

use jesper_types::wire::{LockAction, VersionClaim};

use super::*;

/// Reserves the version of `lab.toml` in the directory `copy`, as a command does that then stops.
async fn reserve_file_version(pool: &TestPool, copy: &str) -> LabFile {
    let (client, file) = (
        connect_admin(pool).await.records().clone(),
        LabFile::load(&pool.get_path(copy).join("lab.toml")).unwrap(),
    );
    let publisher = Publisher::new(vec![client.clone()], client.lab());
    let outcome =
        publisher.reserve_version(file.lab.version - 1, VersionClaim::Signed(file.to_list_update())).await;
    assert!(outcome.has_quorum(), "{outcome:?}");
    file
}

#[tokio::test]
async fn a_list_that_arrives_late_replaces_no_confirmed_change() {
    for is_offline in [false, true] {
        let pool = TestPool::start();
        pool.add_user("bob", "");
        copy_lab_directory(&pool, "stopped");
        pool.run_line(0, "user rotate admin --offline --lab-dir stopped").assert_success();
        sign_with_version(&pool, "stopped", OUTRANKING_VERSION);
        let late_file = reserve_file_version(&pool, "stopped").await;
        pool.stop_all().unwrap();
        pool.start_all().unwrap();

        let option = if is_offline { " --offline" } else { "" };
        pool.run_line(0, &format!("user rotate admin --lab-dir pool/lab-00{option}")).assert_success();
        if is_offline {
            let (publication, option) = (
                "pool publish pool/lab-00/lab.toml",
                format!("--offline --after-version {OUTRANKING_VERSION}"),
            );
            pool.run_line(1, publication).assert_failure(4, &option);
            pool.run_line(0, &format!("lab publish {option} --lab-dir pool/lab-00")).assert_success();
            pool.run_line(1, publication).assert_success();
        }
        publish_unchecked(&pool, late_file.list_updates()).await;
        for command in ["pool labs", "lab publish --lab-dir stopped", "namespace create notes"] {
            pool.run_line(0, command).assert_success();
            pool.run_line(0, "--config stopped/client.toml pool labs").assert_exit_code(8);
        }
        pool.put_value("notes/a", "saved");
    }
}

/// Reserves a rotation by the copy `rotating`, after which the original directory can change nothing.
async fn start_with_reserved_rotation() -> TestPool {
    let pool = TestPool::start();
    pool.add_user("bob", "");
    copy_lab_directory(&pool, "rotating");
    pool.run_line(0, "lab rotate-key --offline --lab-dir rotating").assert_success();
    reserve_file_version(&pool, "rotating").await;
    for command in ["user add alice", "lab rotate-key"] {
        let output = pool.run_line(0, &format!("{command} --lab-dir pool/lab-00"));
        output.assert_failure(4, "has begun a root key rotation");
    }
    pool
}

#[tokio::test]
async fn the_directory_with_the_new_root_key_finishes_an_interrupted_rotation() {
    let pool = start_with_reserved_rotation().await;
    let path = pool.get_path("rotating/lab.toml");
    let expected_key = LabFile::load(&path).unwrap().lab.get_root_key();
    // A command saves the key, then reserves a version, and then writes this file.
    fs::copy(pool.get_lab_directory(0).join("lab.toml"), &path).unwrap();
    pool.run_line(0, "user add alice --lab-dir rotating").assert_success();
    assert_eq!(LabFile::load(&path).unwrap().lab.get_root_key(), expected_key);
    pool.run_line(0, "lab publish --lab-dir pool/lab-00").assert_exit_code(8);
}

#[tokio::test]
async fn a_discarded_rotation_is_not_published_later() {
    let pool = start_with_reserved_rotation().await;
    pool.run_line(0, "lab publish --discard-rotation --lab-dir pool/lab-00").assert_success();
    let client = connect_admin(&pool).await.records().clone();
    let updates = LabFile::load(&pool.get_path("rotating/lab.toml")).unwrap().list_updates();
    let error =
        Publisher::new(vec![client.clone()], client.lab()).publish_updates(updates).await.unwrap_err();
    assert!(error.to_string().contains("not derived from its current node list"), "{error}");
    pool.add_user("alice", "");
}

#[test]
fn a_rotation_releases_the_membership_lock() {
    let pool = TestPool::start();
    for _ in 0..2 {
        let output = pool.run_line(0, "lab rotate-key --lab-dir pool/lab-00").assert_success();
        assert!(!output.stderr.contains("membership lock"), "{}", output.stderr);
    }
}

#[test]
fn retirements_restore_the_quorum_after_most_labs_are_destroyed() {
    let pool = TestPool::start();
    pool.nodes()[2..].iter().for_each(|node| node.kill().unwrap());
    let addition = "node add n01 --address 127.0.0.1:1 --lab-dir pool/lab-02";
    pool.run_line(0, addition).assert_failure(4, "nothing was changed");
    assert!(!pool.get_lab_directory(2).join("nodes/n01").exists());
    pool.run_line(0, "node retire n00 --force --offline --lab-dir pool/lab-05").assert_success();
    pool.run_line(0, "pool publish pool/lab-05/lab.toml").assert_failure(4, "is switched off");
    pool.run_line(0, "pool publish pool/lab-05/lab.toml --without-quorum").assert_success();
    for lab_index in 2..5 {
        pool.run_line(
            0,
            &format!("node retire n00 --force --without-quorum --lab-dir pool/lab-0{lab_index}"),
        )
        .assert_success();
    }
    pool.run_line(0, addition).assert_success();
}

/// A lying lab could spread the list in the request for the lock, and replace the confirmed change.
#[tokio::test]
async fn an_outdated_file_is_refused_before_the_request_for_the_lock() {
    let pool = TestPool::start();
    pool.run_line(0, "user list --lab-dir pool/lab-00").assert_success();
    copy_lab_directory(&pool, "outdated");
    pool.run_line(0, "user add alice --offline --lab-dir pool/lab-00").assert_success();
    pool.run_line(0, "pool publish pool/lab-00/lab.toml").assert_success();
    for name in ["bob", "carol"] {
        pool.run_line(0, &format!("user add {name} --offline --lab-dir outdated")).assert_success();
    }
    let client = connect_admin(&pool).await.records().clone();
    let update = LabFile::load(&pool.get_path("outdated/lab.toml")).unwrap().to_list_update();
    let mut publisher = Publisher::new(vec![client.clone()], client.lab());
    while !publisher.try_acquire_lock(1, LockAction::AcquireForUpdate(update.clone())).await {}
    let output = pool.run_line(0, "pool publish outdated/lab.toml");
    assert!(!output.stderr.contains("membership lock"), "{}", output.stderr);
    output.assert_failure(1, "the pool has a newer node list");
}
