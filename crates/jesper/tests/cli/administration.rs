//! User keys, root keys and the recovery of a lab from its root key.

use std::fs;

use crate::harness::{Output, TestPool, wait_until};

const ALICE_CONFIG: &str = "pool/lab-00/users/alice/client.toml";

fn run_with_root_key(pool: &TestPool, arguments: &[&str]) -> Output {
    pool.run(0, &[arguments, &["--lab-dir", "pool/lab-00"]].concat())
}

fn put_as(pool: &TestPool, config: &str, address: &str) -> Output {
    pool.run_with_stdin(0, &["--config", config, "put", "-", address], b"value")
}

fn start_pool_with_namespace() -> TestPool {
    let pool = TestPool::start();
    pool.run(0, &["namespace", "create", "raw"]).assert_success();
    pool
}

#[test]
fn out_of_scope_rotated_and_revoked_keys_cannot_write() {
    let pool = start_pool_with_namespace();
    pool.run(0, &["namespace", "create", "notes", "--shared"]).assert_success();
    run_with_root_key(&pool, &["user", "add", "alice", "--namespace", "raw", "--allow", "read,write"])
        .assert_success();
    let large_value = vec![7; 3 << 20];
    pool.run_with_stdin(0, &["--config", ALICE_CONFIG, "put", "-", "lab-00:raw/large"], &large_value)
        .assert_success();
    assert!(
        pool.run(0, &["--config", ALICE_CONFIG, "get", "lab-00:raw/large"]).assert_success().stdout
            == large_value
    );
    put_as(&pool, ALICE_CONFIG, "lab-00:notes/a").assert_failure(8, "outside the scope of user alice");
    pool.run(0, &["--config", ALICE_CONFIG, "rm", "lab-00:raw/large"]).assert_failure(8, "delete permission");

    let old_config = "pool/lab-00/users/alice/old.toml";
    fs::copy(pool.get_path(ALICE_CONFIG), pool.get_path(old_config)).unwrap();
    run_with_root_key(&pool, &["user", "rotate", "alice"]).assert_success();
    put_as(&pool, old_config, "lab-00:raw/b").assert_failure(8, "revoked");
    put_as(&pool, ALICE_CONFIG, "lab-00:raw/a").assert_success();

    run_with_root_key(&pool, &["user", "revoke", "alice"]).assert_success();
    put_as(&pool, ALICE_CONFIG, "lab-00:raw/b").assert_failure(8, "revoked");
    pool.stop_all().unwrap();
    pool.start_all().unwrap();
    put_as(&pool, ALICE_CONFIG, "lab-00:raw/b").assert_failure(8, "revoked");
    assert_eq!(pool.run(0, &["get", "lab-00:raw/a"]).into_text(), "value");
    pool.run(0, &["get", "lab-00:raw/b"]).assert_exit_code(3);
    pool.run(0, &["get", "lab-00:notes/a"]).assert_exit_code(3);
}

#[test]
fn offline_changes_take_effect_when_any_member_publishes_them() {
    let pool = start_pool_with_namespace();
    run_with_root_key(&pool, &["lab", "rotate-key", "--offline"]).assert_success();
    run_with_root_key(&pool, &["user", "add", "alice", "--offline"]).assert_success();
    put_as(&pool, ALICE_CONFIG, "lab-00:raw/a").assert_failure(8, "not yet published");
    pool.run(3, &["pool", "publish", "pool/lab-00/lab.toml"]).assert_success();
    put_as(&pool, ALICE_CONFIG, "lab-00:raw/a").assert_success();
}

#[test]
fn restored_lab_file_does_not_undo_a_revocation() {
    let pool = start_pool_with_namespace();
    run_with_root_key(&pool, &["user", "add", "alice"]).assert_success();
    let lab_path = pool.get_path("pool/lab-00/lab.toml");
    let backup = fs::read(&lab_path).unwrap();
    run_with_root_key(&pool, &["user", "revoke", "alice"]).assert_success();
    fs::write(&lab_path, backup).unwrap();
    pool.run(0, &["pool", "publish", "pool/lab-00/lab.toml"]).assert_failure(1, "newer node list");
    run_with_root_key(&pool, &["user", "add", "bob"]).assert_success();
    put_as(&pool, "pool/lab-00/users/bob/client.toml", "lab-00:raw/a").assert_success();
    put_as(&pool, ALICE_CONFIG, "lab-00:raw/a").assert_failure(8, "revoked");
}

#[test]
fn lab_recovers_its_private_data_from_a_rotated_root_key_alone() {
    let pool = start_pool_with_namespace();
    put_as(&pool, "pool/lab-00/client.toml", "lab-00:raw/a").assert_success();
    run_with_root_key(&pool, &["lab", "rotate-key"]).assert_success();
    let (lab_directory, old_node) = (pool.get_lab_directory(0), &pool.nodes()[0]);
    let root_backup = fs::read(lab_directory.join("root.toml")).unwrap();
    old_node.kill().unwrap();
    fs::remove_dir_all(&lab_directory).unwrap();
    fs::create_dir(&lab_directory).unwrap();
    fs::write(lab_directory.join("root.toml"), root_backup).unwrap();
    fs::copy(pool.get_pool_path(), lab_directory.join("pool.toml")).unwrap();

    run_with_root_key(&pool, &["user", "rotate", "admin"]).assert_success();
    assert_eq!(pool.run(0, &["get", "lab-00:raw/a"]).into_text(), "value");
    run_with_root_key(&pool, &["node", "add", "new", "--address", &old_node.listen_address.to_string()])
        .assert_success();
    run_with_root_key(&pool, &["node", "retire", "n00", "--force"]).assert_success();
    pool.run(0, &["dev", "start", "--dir", "pool", "lab-00.new"]).assert_success();
    wait_until("the new node writes", || {
        put_as(&pool, "pool/lab-00/client.toml", "lab-00:raw/a").exit_code == Some(0)
    });
}
