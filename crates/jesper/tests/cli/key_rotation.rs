//! Data keys after a revocation, and changes from outdated lab directories.

mod grants;
mod reservations;

use std::fs;

use futures::TryStreamExt;
use jesper_admin::{DevLayout, LabDirectory, LabFile, NodeConfig};
use jesper_client::{CHUNK_BYTES, Client, Metadata, Publisher, PutOptions, RecordClient};
use jesper_types::{ClientConfig, DataKeys, Key, Membership, MembershipUpdate, SecretKey, Verifier};
use serde_json::json;

use crate::data::generate_bytes;
use crate::harness::{TestPool, wait_until};

const OUTRANKING_VERSION: u64 = 100 * jesper_types::RESERVED_VERSION_STEP;

pub async fn connect_admin(pool: &TestPool) -> Client {
    Client::connect(pool.get_client_config_path(0)).await.unwrap()
}

/// Returns whether `secrets` decrypt `notes/NAME` of lab-00, given its header and all public membership updates.
async fn can_decrypt(pool: &TestPool, secrets: &(SecretKey, DataKeys), name: &str) -> bool {
    let admin = connect_admin(pool).await;
    let header = admin.get_info(admin.lab(), &Key::new("notes", name).unwrap()).await.unwrap().header;
    admin.records().refresh_membership().await.unwrap();
    let records = RecordClient::new((*admin.records().get_membership()).clone(), admin.lab(), &secrets.0);
    let client = Client::new(records, secrets.1.clone()).with_secret_key(&secrets.0);
    client.describe_header(admin.lab(), header).get_record_key().is_some()
}

fn copy_lab_directory(pool: &TestPool, name: &str) {
    fs::create_dir(pool.get_path(name)).unwrap();
    for file_name in ["root.toml", "lab.toml", "client.toml", "pool.toml", "pool.updates"] {
        fs::copy(pool.get_lab_directory(0).join(file_name), pool.get_path(name).join(file_name)).unwrap();
    }
}

#[tokio::test]
async fn a_revoked_user_decrypts_no_later_value_and_running_clients_continue() {
    let pool = TestPool::start_with_namespaces();
    let eve = ClientConfig::load(&pool.add_user("eve", "")).unwrap();
    let scoped = Client::connect(pool.add_user("alice", "--namespace notes")).await.unwrap();
    let (writer, reader) = (connect_admin(&pool).await, connect_admin(&pool).await);
    let build_key = |name| Key::new("notes", name).unwrap();
    let metadata = Metadata { user: [("a".into(), "b".into())].into(), ..Metadata::default() };
    let options = PutOptions { metadata: metadata.clone(), ..PutOptions::default() };
    writer.put_with(&build_key("old"), "old", options.clone()).await.unwrap();
    let upload = writer.create_upload(&build_key("spanning"), options.clone()).await.unwrap();

    pool.run_line(0, "user revoke eve --lab-dir pool/lab-00").assert_success();
    let large = generate_bytes(1, CHUNK_BYTES + 1);
    writer.put_with(&build_key("small"), "small", options.clone()).await.unwrap();
    scoped.put_with(&build_key("large"), large.clone(), options.clone()).await.unwrap();
    upload.complete(&[upload.write_part(&b"spanning"[..]).await.unwrap()], options).await.unwrap();
    let objects = reader.list(reader.lab(), Key::get_namespace_range("notes"), u64::MAX);
    let listed: Vec<_> = objects.map_ok(|info| info.metadata).try_collect().await.unwrap();
    assert_eq!(listed, vec![metadata; 4]);
    let secrets = (eve.secret_key, eve.data_keys);
    for (name, expected) in [("old", true), ("small", false), ("large", false)] {
        assert_eq!(can_decrypt(&pool, &secrets, name).await, expected, "{name}");
    }

    pool.run_line(0, "lab rotate-key --lab-dir pool/lab-00").assert_success();
    scoped.put(&build_key("rotated"), "rotated").await.unwrap();
    pool.add_user("bob", "--namespace notes");
    fs::create_dir(pool.get_path("recovered")).unwrap();
    for file_name in ["root.toml", "pool.toml"] {
        fs::copy(pool.get_lab_directory(0).join(file_name), pool.get_path("recovered").join(file_name))
            .unwrap();
    }
    pool.stop_all().unwrap();
    pool.start_all().unwrap();
    pool.run_line(0, "user rotate admin --lab-dir recovered").assert_success();
    for directory in ["recovered", "pool/lab-00/users/alice", "pool/lab-00/users/bob"] {
        let get_value =
            |name| pool.run_line(0, &format!("--config {directory}/client.toml get lab-00:notes/{name}"));
        for name in ["old", "small", "spanning", "rotated"] {
            assert_eq!(get_value(name).into_text(), name);
        }
        assert!(get_value("large").assert_success().stdout == large);
    }
}

#[tokio::test]
async fn a_node_that_is_retired_offline_decrypts_no_value_written_after_the_publication() {
    let pool = TestPool::start_with(&DevLayout::new(6, 2));
    pool.run_line(0, "namespace create notes").assert_success();
    let stolen = NodeConfig::load(&pool.get_lab_directory(0).join("nodes/n01")).unwrap();
    pool.find_node("lab-00.n01").unwrap().kill().unwrap();
    pool.run_line(0, "node retire n01 --force --offline --lab-dir pool/lab-00").assert_success();
    pool.put_value("notes/before", "before");
    pool.run_line(1, "pool publish pool/lab-00/lab.toml").assert_success();
    pool.put_value("notes/after", "after");
    let secrets = (stolen.secret_key, stolen.data_keys);
    assert!(can_decrypt(&pool, &secrets, "before").await);
    assert!(!can_decrypt(&pool, &secrets, "after").await);
    let remaining = NodeConfig::load(&pool.get_lab_directory(0).join("nodes/n00")).unwrap();
    assert!(can_decrypt(&pool, &(remaining.secret_key, remaining.data_keys), "after").await);
}

#[tokio::test]
async fn a_client_without_the_key_ring_uses_snapshots_uploads_and_jobs() {
    let mut layout = DevLayout::new(6, 1);
    layout.node_options.jobs.allow_native = true;
    let pool = TestPool::start_with(&layout);
    pool.run_line(0, "namespace create notes").assert_success();
    pool.add_user("eve", "");
    pool.run_line(0, "user revoke eve --lab-dir pool/lab-00").assert_success();
    // Every process with this config starts from the founding membership.
    let config = ClientConfig::load(&pool.get_client_config_path(0)).unwrap();
    let config = ClientConfig { pool: pool.get_pool_path(), state_directory: None, ..config };
    config.save(&pool.get_client_config_path(0)).unwrap();

    let (key, metadata) = (Key::new("notes", "a").unwrap(), Metadata::default());
    let upload = connect_admin(&pool).await.create_upload(&key, PutOptions::default()).await.unwrap();
    let resumed = connect_admin(&pool).await.resume_upload(&key, upload.id()).await.unwrap();
    resumed.stage_part(&b"value"[..]).await.unwrap().save(1, &metadata).await.unwrap();
    let parts = Vec::from_iter(upload.list_parts().await.unwrap().into_values());
    upload.complete(&parts, PutOptions::default()).await.unwrap();

    pool.run_line(0, "snapshot create paper").assert_success();
    let client = connect_admin(&pool).await;
    let snapshot = client.open_snapshot(client.lab(), "paper").await.unwrap();
    let info = snapshot.list(Key::get_namespace_range("notes")).try_next().await.unwrap().unwrap();
    assert!(info.get_record_key().is_some());
    pool.run_line(0, "snapshot export paper -o export --include-keys").assert_success();
    pool.run_line(1, "snapshot verify export --pool pool/pool.toml --extract copy").assert_success();
    assert_eq!(fs::read(pool.get_path("copy/notes/a")).unwrap(), b"value");

    let submit = "job submit -J copy --each lab-00:notes --reveal-private-inputs --wait --wrap";
    pool.run(0, &Vec::from_iter(submit.split(' ').chain(["cat $JESPER_TASK_INPUT"]))).assert_success();
    assert_eq!(pool.run_line(0, "job results copy").into_text(), "value");
}

#[test]
fn offline_changes_from_an_old_lab_directory_undo_no_published_change() {
    let pool = TestPool::start_with_namespaces();
    pool.add_user("eve", "");
    pool.add_user("mallory", "");
    copy_lab_directory(&pool, "backup");
    pool.run_line(0, "user revoke eve --lab-dir pool/lab-00").assert_success();
    pool.add_user("alice", "");
    for change in ["add first", "add second", "revoke mallory"] {
        pool.run_line(0, &format!("user {change} --offline --lab-dir backup")).assert_success();
        for config in ["pool/lab-01/client.toml", "backup/client.toml"] {
            let output = pool.run_line(0, &format!("--config {config} pool publish backup/lab.toml"));
            output.assert_failure(1, "newer node list");
        }
    }
    let output = pool.run_line(0, "lab publish --lab-dir backup").assert_success();
    assert!(output.stderr.contains("lacks a published change"), "{}", output.stderr);
    assert_eq!(pool.list_field("user list --lab-dir pool/lab-00", "name"), json!(["admin", "alice"]));
    for name in ["eve", "mallory"] {
        pool.run_as_user(name, "put - lab-00:notes/a").assert_failure(8, "revoked");
    }
    pool.run_as_user("alice", "put - lab-00:notes/a").assert_success();
}

#[test]
fn a_node_keeps_root_key_rotations_outside_its_data_directory() {
    let pool = TestPool::start();
    pool.run_line(0, "lab rotate-key --lab-dir pool/lab-00").assert_success();
    wait_until("a node of another lab has saved the rotation", || {
        let membership = Membership::load(&pool.get_lab_directory(1).join("nodes/n00/pool.toml")).unwrap();
        membership.find_lab("lab-00").unwrap().get_current_list().rotations.len() == 1
    });
}

/// Revokes eve and saves `notes/a`, while the copy `backup` rotates the root key. Returns that copy's updates.
fn sign_outdated_rotation(pool: &TestPool) -> Vec<MembershipUpdate> {
    pool.add_user("eve", "");
    copy_lab_directory(pool, "backup");
    pool.run_line(0, "lab rotate-key --offline --lab-dir backup").assert_success();
    pool.run_line(0, "user revoke eve --lab-dir pool/lab-00").assert_success();
    pool.put_value("notes/a", "saved");
    sign_with_version(pool, "backup", OUTRANKING_VERSION)
}

/// Signs the list of the directory `copy` again. Before release 0.5.0, any copy could sign the highest version.
fn sign_with_version(pool: &TestPool, copy: &str, version: u64) -> Vec<MembershipUpdate> {
    let mut directory = LabDirectory::open(&pool.get_path(copy)).unwrap();
    directory.save_list_as(version).unwrap();
    directory.file().unwrap().list_updates()
}

async fn publish_unchecked(pool: &TestPool, updates: Vec<MembershipUpdate>) {
    let client = connect_admin(pool).await.records().clone();
    let publisher = Publisher::new(vec![client.clone()], client.lab());
    assert_eq!(publisher.publish_updates(updates).await.unwrap(), 6);
}

#[tokio::test]
async fn an_interrupted_rotation_keeps_a_concurrent_revocation_through_a_restart() {
    let pool = TestPool::start_with_namespaces();
    let updates = sign_outdated_rotation(&pool);
    publish_unchecked(&pool, updates[..1].to_vec()).await;
    pool.stop_all().unwrap();
    pool.start_all().unwrap();
    pool.run_line(1, "pool publish backup/lab.toml").assert_failure(1, "newer node list");
    for command in ["pool labs", "user add bob --lab-dir backup"] {
        pool.run_line(0, command).assert_success();
        pool.run_as_user("eve", "put - lab-00:notes/b").assert_failure(8, "revoked");
        assert_eq!(pool.run_line(0, "--config backup/client.toml get lab-00:notes/a").into_text(), "saved");
    }
}

#[tokio::test]
async fn lab_publish_restores_generations_that_a_key_ring_has_dropped() {
    let pool = TestPool::start_with_namespaces();
    let updates = sign_outdated_rotation(&pool);
    pool.run_line(0, "rm lab-00:notes/a").assert_success();
    pool.add_user("mallory", "");
    pool.run_line(0, "user revoke mallory --lab-dir pool/lab-00").assert_success();
    let large = generate_bytes(1, CHUNK_BYTES + 1);
    pool.run_with_stdin(0, &["put", "-", "lab-00:notes/large"], &large).assert_success();
    // Release 0.2.0 published both updates at once.
    publish_unchecked(&pool, updates).await;
    pool.put_value("notes/a", "later");
    let get_value = |arguments| pool.run_line(0, &format!("--config backup/client.toml get {arguments}"));
    get_value("lab-00:notes/large").assert_exit_code(8);

    let output = pool.run_line(0, "lab publish --lab-dir backup").assert_success();
    assert!(output.stderr.contains("Restored 2 lost generations"), "{}", output.stderr);
    assert_eq!(get_value("lab-00:notes/a --version 1").into_text(), "saved");
    assert_eq!(get_value("lab-00:notes/a").into_text(), "later");
    assert!(get_value("lab-00:notes/large").assert_success().stdout == large);
}

#[test]
fn a_change_of_users_or_the_root_key_needs_a_quorum_of_labs() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    copy_lab_directory(&pool, "backup");
    pool.run_line(0, "lab rotate-key --offline --lab-dir backup").assert_success();
    pool.nodes()[3..].iter().for_each(|node| node.kill().unwrap());
    for command in [
        "pool publish backup/lab.toml",
        "lab rotate-key --lab-dir pool/lab-00",
        "user revoke eve --lab-dir pool/lab-00",
        "lab publish --lab-dir pool/lab-00",
    ] {
        pool.run_line(0, command).assert_failure(4, "but 4 are required");
    }
    pool.run_line(0, "node retire n00 --force --lab-dir pool/lab-05").assert_success();
}

#[test]
fn an_unpublished_change_reaches_no_client_and_a_repeated_command_publishes_it() {
    let pool = TestPool::start_with(&DevLayout::new(6, 2));
    pool.add_user("eve", "");
    let list_users = || pool.list_field("user list --lab-dir pool/lab-00", "name");
    pool.run_line(0, "user revoke eve --offline --lab-dir pool/lab-00").assert_success();
    assert_eq!(list_users(), json!(["admin", "eve"]));
    pool.run_line(0, "user revoke eve --lab-dir pool/lab-00").assert_success();
    assert_eq!(list_users(), json!(["admin"]));

    pool.run_line(0, "node add phantom --address 127.0.0.1:1 --offline --lab-dir pool/lab-00")
        .assert_success();
    pool.run_line(0, "node retire n01 --force --offline --lab-dir pool/lab-00").assert_success();
    assert_eq!(pool.list_field("node list", "state"), json!(vec!["active"; 12]));
    for directory in ["", "nodes/n00"] {
        let membership =
            Membership::load(&pool.get_lab_directory(0).join(directory).join("pool.toml")).unwrap();
        assert_eq!(membership.find_node("lab-00.phantom"), None);
    }
    NodeConfig::load(&pool.get_lab_directory(0).join("nodes/phantom")).unwrap().load_membership().unwrap();
    pool.run_line(0, "node retire n01 --force --lab-dir pool/lab-00").assert_success();
    assert_eq!(pool.list_field("node list", "state")[1], "retired");
}

#[test]
fn a_key_can_publish_its_own_revocation() {
    let pool = TestPool::start_with_namespaces();
    pool.add_user("alice", "");
    copy_lab_directory(&pool, "offline");
    pool.run_line(0, "user rotate admin --offline --lab-dir offline").assert_success();
    pool.run_line(0, "pool publish offline/lab.toml").assert_success();
    pool.run_line(0, "--config offline/client.toml put - lab-00:notes/a").assert_success();
}

#[test]
fn a_damaged_data_key_in_root_toml_reaches_no_config() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("notes/a", "saved");
    let root_path = pool.get_lab_directory(0).join("root.toml");
    let text = fs::read_to_string(&root_path).unwrap();
    let (start, _) = text.split_once("[data_keys]").unwrap();
    fs::write(&root_path, format!("{start}[data_keys]\nlab = \"{}\"\n", "0".repeat(64))).unwrap();
    pool.add_user("alice", "");
    assert_eq!(pool.run_as_user("alice", "get lab-00:notes/a").into_text(), "saved");
}

#[tokio::test]
async fn a_node_that_the_newest_list_omits_can_be_retired() {
    let pool = TestPool::start();
    pool.add_user("alice", "");
    copy_lab_directory(&pool, "backup");
    pool.run_line(0, "node add omitted --address 127.0.0.1:1 --lab-dir pool/lab-00").assert_success();
    for name in ["first", "second"] {
        pool.run_line(0, &format!("user add {name} --offline --lab-dir backup")).assert_success();
    }
    publish_unchecked(&pool, sign_with_version(&pool, "backup", OUTRANKING_VERSION)).await;
    pool.run_line(0, "node retire omitted --force --lab-dir backup").assert_success();
    assert_eq!(pool.list_field("node list", "state")[1], "retired");
}

#[test]
fn a_rotation_needs_every_node_of_the_lab_that_is_not_retired() {
    let pool = TestPool::start_with(&DevLayout::new(6, 2));
    pool.add_user("alice", "");
    copy_lab_directory(&pool, "offline");
    pool.run_line(0, "lab rotate-key --offline --lab-dir offline").assert_success();
    pool.nodes()[1].kill().unwrap();
    for command in ["lab rotate-key --lab-dir pool/lab-00", "pool publish offline/lab.toml"] {
        pool.run_line(0, command).assert_failure(4, "do not respond: lab-00.n01;");
    }
    pool.run_line(0, "node retire n01 --force --lab-dir offline").assert_success();
}

#[test]
fn a_repeated_revocation_needs_a_quorum_of_labs_but_a_retirement_does_not() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    pool.nodes()[2..].iter().for_each(|node| node.kill().unwrap());
    let revocation = "user revoke eve --lab-dir pool/lab-00";
    for command in [revocation, revocation, "pool publish pool/lab-00/lab.toml"] {
        pool.run_line(0, command).assert_failure(4, "but 4 are required");
    }
    pool.run_line(0, "node retire n00 --force --without-quorum --lab-dir pool/lab-05").assert_success();
}

#[test]
fn a_revocation_fails_for_the_name_of_a_discarded_node() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    copy_lab_directory(&pool, "backup");
    for command in ["node add spare --address 127.0.0.1:1", "node retire spare --force"] {
        pool.run_line(0, &format!("{command} --offline --lab-dir backup")).assert_success();
    }
    for name in ["alice", "bob", "carol"] {
        pool.add_user(name, "");
    }
    for name in ["spare", "lab-00.spare"] {
        pool.run_line(0, &format!("user revoke {name} --lab-dir backup")).assert_failure(1, "no user");
    }
}

#[test]
fn an_offline_revocation_covers_a_user_who_was_added_again() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    pool.run_line(0, "user revoke eve --lab-dir pool/lab-00").assert_success();
    copy_lab_directory(&pool, "backup");
    pool.add_user("eve", "");
    pool.run_line(0, "user revoke eva --offline --lab-dir backup").assert_failure(1, "no user");
    pool.run_line(0, "user revoke eve --offline --lab-dir backup").assert_success();
    pool.run_line(0, "pool publish backup/lab.toml").assert_failure(1, "newer node list");
    pool.run_line(0, "lab publish --lab-dir backup").assert_success();
    pool.run_as_user("eve", "pool labs").assert_failure(8, "revoked");
    pool.add_user("eve", "");
    pool.run_line(0, "user revoke eve --lab-dir backup").assert_success();
    assert!(!pool.run_line(0, "user list --lab-dir pool/lab-00").into_text().contains("eve"));
}

#[tokio::test]
async fn a_lab_file_of_version_1_reinstates_no_revoked_user() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    copy_lab_directory(&pool, "backup");
    // Release 0.1.0 published no key ring, and saved no ancestors.
    pool.run_line(0, "user revoke eve --offline --lab-dir pool/lab-00").assert_success();
    let revocation = LabFile::load(&pool.get_lab_directory(0).join("lab.toml")).unwrap();
    publish_unchecked(&pool, revocation.list_updates()[..1].to_vec()).await;
    for name in ["alice", "bob"] {
        pool.run_line(0, &format!("user add {name} --offline --lab-dir backup")).assert_success();
    }
    let path = pool.get_path("backup/lab.toml");
    LabFile { format_version: None, ancestors: Vec::new(), ..LabFile::load(&path).unwrap() }
        .save(&path)
        .unwrap();

    for command in ["pool publish backup/lab.toml", "lab publish --lab-dir backup"] {
        pool.run_line(0, command).assert_failure(1, "revoked them: eve, alice, bob;");
    }
    pool.run_as_user("eve", "pool labs").assert_failure(8, "revoked");
    pool.run_line(0, "user revoke eve --offline --lab-dir backup").assert_success();
    pool.run_line(0, "pool publish backup/lab.toml --force").assert_success();
    pool.run_line(0, "lab publish --lab-dir backup").assert_success();
    assert_eq!(pool.list_field("user list --lab-dir backup", "name"), json!(["admin", "alice", "bob"]));
}

#[test]
fn an_offline_revocation_in_an_old_copy_covers_a_rotated_key() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    copy_lab_directory(&pool, "backup");
    for command in [
        "user rotate eve --lab-dir pool/lab-00",
        "user revoke eve --offline --lab-dir backup",
        "lab publish --lab-dir backup",
    ] {
        pool.run_line(0, command).assert_success();
    }
    pool.run_as_user("eve", "pool labs").assert_failure(8, "revoked");
}

#[test]
fn an_offline_revocation_covers_a_rotated_key_after_a_membership_refresh() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    pool.add_user("bob", "");
    pool.run_line(0, "user revoke bob --lab-dir pool/lab-00").assert_success();
    copy_lab_directory(&pool, "backup");
    pool.add_user("bob", "");
    for command in [
        "user rotate eve --lab-dir pool/lab-00",
        "user revoke eve --offline --lab-dir backup",
        "user list --lab-dir backup",
        "lab publish --lab-dir backup",
    ] {
        pool.run_line(0, command).assert_success();
    }
    pool.run_as_user("eve", "pool labs").assert_failure(8, "revoked");
    pool.run_as_user("bob", "pool labs").assert_success();
}

#[test]
fn a_lab_file_of_version_1_removes_no_published_user() {
    let pool = TestPool::start();
    pool.add_user("bob", "");
    copy_lab_directory(&pool, "backup");
    pool.add_user("carol", "");
    sign_with_version(&pool, "backup", OUTRANKING_VERSION);
    let path = pool.get_path("backup/lab.toml");
    let file = LabFile::load(&path).unwrap();
    LabFile { format_version: None, ancestors: Vec::new(), ..file }.save(&path).unwrap();

    for command in ["pool publish backup/lab.toml", "lab publish --lab-dir backup"] {
        pool.run_line(0, command).assert_failure(1, "added them: carol;");
    }
    fs::remove_file(path).unwrap();
    pool.run_line(0, "lab publish --lab-dir backup").assert_success();
    pool.run_as_user("carol", "pool labs").assert_success();
}

/// Adds alice, and then publishes one change from each of the copies `first` and `second` with one version, as
/// releases before 0.5.0 could.
async fn publish_tied_lists(pool: &TestPool, first_change: &str, second_change: &str) {
    pool.run_line(0, "user add alice --offline --lab-dir pool/lab-00").assert_success();
    publish_unchecked(pool, sign_with_version(pool, "pool/lab-00", 10)).await;
    pool.run_line(0, "user list --lab-dir pool/lab-00").assert_success();
    for (copy, change) in [("first", first_change), ("second", second_change)] {
        copy_lab_directory(pool, copy);
        pool.run_line(0, &format!("{change} --offline --lab-dir {copy}")).assert_success();
        publish_unchecked(pool, sign_with_version(pool, copy, 11)).await;
    }
}

#[tokio::test]
async fn the_divergent_rings_of_an_old_tie_keep_a_revocation_and_permit_a_new_user() {
    let pool = TestPool::start();
    publish_tied_lists(&pool, "user revoke alice", "user rotate alice").await;
    pool.stop_all().unwrap();
    pool.start_all().unwrap();
    let as_rotated_user = "--config second/users/alice/client.toml pool labs";
    pool.run_line(0, as_rotated_user).assert_exit_code(8);
    pool.run_line(0, "user add alice --lab-dir first").assert_success();
    pool.run_line(0, "--config first/users/alice/client.toml pool labs").assert_success();
    pool.run_line(0, as_rotated_user).assert_exit_code(8);
}

#[tokio::test]
async fn a_revocation_covers_both_keys_of_an_old_tie() {
    let pool = TestPool::start();
    publish_tied_lists(&pool, "user add eve", "user add eve").await;
    pool.run_line(0, "user revoke eve --lab-dir first").assert_success();
    assert_eq!(pool.list_field("user list --lab-dir second", "name"), json!(["admin", "alice"]));
}

/// Rewrites `lab.toml` of `copy` as releases 0.2.0 and 0.3.0 write it.
fn convert_to_version_2(pool: &TestPool, copy: &str) -> LabFile {
    let path = pool.get_path(copy).join("lab.toml");
    let file =
        LabFile { format_version: Some(2), user_revocations: [].into(), ..LabFile::load(&path).unwrap() };
    file.save(&path).unwrap();
    file
}

#[test]
fn a_lab_file_of_version_2_revokes_only_the_names_of_its_unpublished_revocations() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    pool.add_user("bob", "");
    copy_lab_directory(&pool, "backup");
    for command in [
        "user revoke bob --offline --lab-dir backup",
        "pool publish backup/lab.toml",
        "user add bob --lab-dir pool/lab-00",
        "user revoke eve --offline --lab-dir backup",
    ] {
        pool.run_line(0, command).assert_success();
    }
    convert_to_version_2(&pool, "backup");
    pool.run_line(0, "lab publish --lab-dir backup").assert_success();
    assert_eq!(pool.list_field("user list --lab-dir backup", "name"), json!(["admin", "bob"]));
}

#[test]
fn a_lab_file_of_version_2_covers_a_rotated_key_after_a_published_revocation() {
    for is_release_0_2 in [false, true] {
        let pool = TestPool::start();
        pool.add_user("bob", "");
        copy_lab_directory(&pool, "backup");
        for command in [
            "user add eve --offline --lab-dir backup",
            "user revoke bob --offline --lab-dir backup",
            "pool publish backup/lab.toml",
            "user rotate eve --lab-dir pool/lab-00",
            "user revoke eve --offline --lab-dir backup",
        ] {
            pool.run_line(0, command).assert_success();
        }
        let file = convert_to_version_2(&pool, "backup");
        // That release also writes an offline change to `pool.updates`.
        if is_release_0_2 {
            let mut membership = Membership::load(&pool.get_path("backup/pool.toml")).unwrap();
            membership.apply_updates(&file.list_updates(), &Verifier::new(file.pool)).unwrap();
            membership.save_updates(&pool.get_path("backup/pool.updates")).unwrap();
        }
        pool.run_line(0, "user list --lab-dir backup").assert_success();
        let output = pool.run_line(0, "lab publish --lab-dir backup");
        if is_release_0_2 {
            // The same files result if the copy has revoked bob again, and eve was added again.
            output.assert_failure(1, "covers these users: eve;");
            fs::remove_file(pool.get_path("backup/lab.toml")).unwrap();
            pool.run_line(0, "user revoke eve --lab-dir backup").assert_success();
        } else {
            output.assert_success();
        }
        pool.run_as_user("eve", "pool labs").assert_failure(8, "revoked");
    }
}

#[test]
fn each_repetition_of_a_revocation_starts_a_generation() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    for _ in 0..2 {
        pool.run_line(0, "user revoke eve --lab-dir pool/lab-00").assert_success();
    }
    let file = LabFile::load(&pool.get_lab_directory(0).join("lab.toml")).unwrap();
    assert_eq!(file.key_ring.unwrap().generations().len(), 2);
}

#[test]
fn no_user_key_is_issued_without_a_quorum_of_labs() {
    let pool = TestPool::start();
    pool.nodes()[3..].iter().for_each(|node| node.kill().unwrap());
    let read_files =
        || ["lab.toml", "client.toml"].map(|name| fs::read(pool.get_lab_directory(0).join(name)).unwrap());
    let expected = read_files();
    for command in ["user add alice", "user rotate admin"] {
        pool.run_line(0, &format!("{command} --lab-dir pool/lab-00")).assert_failure(4, "but 4 are required");
        assert!(read_files() == expected, "{command} changed the lab directory");
    }
}

#[tokio::test]
async fn a_node_that_the_newest_list_omits_can_be_activated() {
    let pool = TestPool::start();
    pool.add_user("alice", "");
    copy_lab_directory(&pool, "backup");
    pool.run_line(0, "node add omitted --address 127.0.0.1:1 --lab-dir pool/lab-00").assert_success();
    for name in ["first", "second"] {
        pool.run_line(0, &format!("user add {name} --offline --lab-dir backup")).assert_success();
    }
    publish_unchecked(&pool, sign_with_version(&pool, "backup", OUTRANKING_VERSION)).await;
    pool.run_line(0, "node set omitted --active --lab-dir backup").assert_success();
    assert_eq!(pool.list_field("node list", "state"), json!(vec!["active"; 7]));
}

#[test]
fn the_publication_of_a_repeated_offline_revocation_needs_a_quorum_of_labs() {
    let pool = TestPool::start();
    pool.add_user("eve", "");
    for option in ["", " --offline"] {
        pool.run_line(0, &format!("user revoke eve --lab-dir pool/lab-00{option}")).assert_success();
    }
    pool.nodes()[2..].iter().for_each(|node| node.kill().unwrap());
    pool.run_line(0, "pool publish pool/lab-00/lab.toml").assert_failure(4, "but 4 are required");
}

#[tokio::test]
async fn a_key_that_reached_a_minority_decrypts_no_later_value() {
    let pool = TestPool::start_with_namespaces();
    let run_until_success = |line: &str| wait_until(line, || pool.run_line(0, line).exit_code == Some(0));
    let revocation = "user revoke eve --lab-dir pool/lab-00";
    pool.add_user("eve", "");
    run_until_success(revocation);
    copy_lab_directory(&pool, "backup");
    let (majority, minority) = pool.nodes().split_at(4);
    majority.iter().for_each(|node| node.kill().unwrap());
    pool.run_line(0, "user add eve --offline --lab-dir backup").assert_success();
    pool.run_line(0, "lab publish --lab-dir backup").assert_exit_code(4);
    // No command sends this file to a minority, but a lying lab can.
    let client = connect_admin(&pool).await.records().clone();
    let updates = LabFile::load(&pool.get_path("backup/lab.toml")).unwrap().list_updates();
    assert_eq!(Publisher::new(vec![client.clone()], client.lab()).publish_updates(updates).await.unwrap(), 2);
    let as_eve = "--config backup/users/eve/client.toml pool labs";
    run_until_success(as_eve);
    let eve = ClientConfig::load(&pool.get_path("backup/users/eve/client.toml")).unwrap();
    let records = RecordClient::new(eve.load_membership().unwrap(), eve.lab, &eve.secret_key);
    records.refresh_membership().await.unwrap();

    minority.iter().for_each(|node| node.kill().unwrap());
    pool.start_nodes(majority).unwrap();
    run_until_success(revocation);
    pool.start_nodes(minority).unwrap();
    wait_until("the pool refuses eve", || pool.run_line(0, as_eve).exit_code == Some(8));
    fs::write(pool.get_path("value"), "secret").unwrap();
    run_until_success("put value lab-00:notes/later");

    let admin = connect_admin(&pool).await;
    let header = admin.get_info(eve.lab, &Key::new("notes", "later").unwrap()).await.unwrap().header;
    let client = Client::new(records, eve.data_keys).with_secret_key(&eve.secret_key);
    let has_record_key = client.describe_header(eve.lab, header).get_record_key().is_some();
    assert!(!has_record_key, "the revoked key decrypts a later value");
}
