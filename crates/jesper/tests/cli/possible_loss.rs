//! A range that has lost saved writes refuses what depends on its state, until its owner accepts the loss.

use futures::TryStreamExt;
use jesper_admin::DevLayout;
use jesper_client::{CHUNK_BYTES, Client, RecordClient};
use jesper_types::{CHUNKS_NAMESPACE, ClientConfig, JOBS_NAMESPACE, Key, KeyRange, Operation};
use serde_json::{Value, json};

use crate::harness::{Output, TestPool, wait_until};
use crate::status::{find_problem, get_status};

const COMMAND: &str = "jesper accept-loss ";

#[test]
fn range_with_lost_writes_is_refused_until_its_owner_accepts_the_loss() {
    let pool = start_pool_with_lost_writes();
    // The owner's client has seen the lost writes, and the other lab's has seen nothing.
    (0..2).for_each(|lab_index| {
        run_line(&pool, lab_index, "get lab-00:raw/changed").assert_failure(4, COMMAND)
    });
    delete_owner_state(&pool);
    assert_dependent_commands_are_refused(&pool);
    assert_eq!(run_line(&pool, 1, "get lab-00:raw/changed --allow-stale").into_text(), "old");
    assert_eq!(find_loss(&pool)["severity"], "critical");

    for (address, value) in [("lab-00:raw/small", vec![1]), ("lab-00:raw/chunked", vec![2; 5 << 20])] {
        pool.run_with_stdin(0, &["put", "-", address], &value).assert_success();
        assert!(pool.run(1, &["get", address]).assert_success().stdout == value);
    }
    run_line(&pool, 0, "put - lab-00:raw/small --if-version 1").assert_success();
    run_line(&pool, 0, "history lab-00:raw/small").assert_failure(4, COMMAND);

    split_and_move_shard(&pool);
    assert_dependent_commands_are_refused(&pool);
    let refusal = run_line(&pool, 2, "get lab-00:raw/created").assert_exit_code(4).stderr;
    let command_line = refusal.split('`').nth(1).unwrap().strip_prefix("jesper ").unwrap();
    assert!(find_loss(&pool)["description"].as_str().unwrap().contains(command_line));
    run_line(&pool, 1, command_line).assert_failure(2, "is not the id of a possible loss");
    for _ in 0..2 {
        run_line(&pool, 0, command_line).assert_success();
    }

    pool.kill_all().and_then(|()| pool.start_all()).unwrap();
    assert_eq!(run_line(&pool, 3, "get lab-00:raw/changed").into_text(), "old");
    run_line(&pool, 2, "get lab-00:raw/created").assert_exit_code(3);
    run_line(&pool, 0, "put - lab-00:raw/created --if-absent").assert_success();
    assert_eq!(run_line(&pool, 1, "ls lab-00:raw/ --json").parse_json_lines().len(), 4);
    assert_eq!(find_loss(&pool)["severity"], "notice");
}

/// The five replicas are a quorum of the sealed shard, which is the first one that a new client asks.
#[test]
fn retired_replicas_that_restart_stop_serving_their_old_state() {
    let mut layout = DevLayout::new(8, 2);
    layout.settings.limits.repair_grace_ms = 15_000;
    let pool = TestPool::start_with(&layout);
    run_line(&pool, 0, "namespace create raw --shared").assert_success();
    run_line(&pool, 0, "put - lab-00:raw/key").assert_success();
    let replicas = pool.locate_replicas("lab-00:raw/key");
    replicas.iter().for_each(|node| node.kill().unwrap());
    for node in &replicas {
        run_line(&pool, 0, &format!("node retire {} --force --lab-dir pool/{}", node.name, node.lab_name))
            .assert_success();
        // The command cannot write this file to a node on another machine.
        std::fs::remove_file(node.directory.join("pool.updates")).unwrap();
    }
    delete_owner_state(&pool);
    let read_as_new_client = || {
        let output = run_line(&pool, 0, "get lab-00:raw/key");
        delete_owner_state(&pool);
        output
    };
    run_line(&pool, 0, "repair --force --timeout 60s").assert_success();
    read_as_new_client().assert_exit_code(3);
    pool.start_nodes(replicas).unwrap();
    wait_until("ten new clients in a row get the current state", || {
        (0..10).all(|_| read_as_new_client().exit_code == Some(3))
    });
}

#[test]
fn repair_continues_past_a_shard_that_only_lacks_a_quorum() {
    let pool = TestPool::start_with(&DevLayout::new(6, 1));
    run_line(&pool, 0, "namespace create raw --shared").assert_success();
    run_line(&pool, 0, "put - lab-00:raw/key").assert_success();
    split_shard(&pool);
    pool.locate_replicas("lab-00:raw/key")[..3].iter().for_each(|node| node.kill().unwrap());
    wait_until("the repair has tried both shards", || {
        run_line(&pool, 0, "repair --force --timeout 2s").stderr.contains("cannot repair 2 of 2")
    });
}

#[tokio::test]
async fn snapshot_after_a_loss_requires_every_chunk() {
    let pool = start_pool_with_lost_writes();
    delete_owner_state(&pool);
    run_line(&pool, 0, "accept-loss").assert_success();
    pool.run_with_stdin(0, &["put", "-", "lab-00:raw/complete"], &vec![2; 5 << 20]).assert_success();
    // Chunk keys depend on the value's key, so this copy of the manifest refers to absent chunks.
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let [source, copy] = ["complete", "incomplete"].map(|name| Key::new("raw", name).unwrap());
    let page = client.records().get(client.lab(), &source, Default::default()).await.unwrap();
    let record = page.into_inner().records.pop().unwrap();
    let put = Operation::Put { value: record.value.unwrap(), metadata: record.header.metadata.to_vec() };
    client.records().write(copy, put, Default::default()).await.unwrap();

    run_line(&pool, 0, "snapshot create paper")
        .assert_failure(6, "raw/incomplete is not a valid object: a chunk");
    run_line(&pool, 0, "rm lab-00:raw/incomplete").assert_success();
    run_line(&pool, 0, "snapshot create paper").assert_success();
    pool.run_line(0, "snapshot export paper -o paper.snapshot").assert_success();
}

#[tokio::test]
async fn accept_loss_lists_the_retained_versions_that_lack_a_chunk() {
    let pool = start_pool_with_lost_writes();
    delete_owner_state(&pool);
    let list_incomplete_versions =
        || run_line(&pool, 0, "accept-loss --json").parse_json()["incomplete_versions"].take();
    assert_eq!(list_incomplete_versions(), json!([]));
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let save_value =
        async |name| client.put(&Key::new("raw", name).unwrap(), vec![2; CHUNK_BYTES]).await.unwrap();
    for name in ["current", "deleted", "purged", "replaced"] {
        save_value(name).await;
    }
    // These purges stand for the loss of the chunks.
    let mut chunks =
        client.list_headers(client.lab(), Key::get_namespace_range(CHUNKS_NAMESPACE), u64::MAX, false);
    while let Some(chunk) = chunks.try_next().await.unwrap() {
        client.records().write(chunk.key, Operation::Purge, Default::default()).await.unwrap();
    }
    for name in ["intact", "replaced"] {
        save_value(name).await;
    }
    for command in ["rm lab-00:raw/deleted", "rm --purge lab-00:raw/purged"] {
        run_line(&pool, 0, command).assert_success();
    }
    let expected =
        ["current", "deleted", "replaced"].map(|key| json!({ "namespace": "raw", "key": key, "version": 1 }));
    assert_eq!(list_incomplete_versions(), json!(expected));
    let text = run_line(&pool, 0, "accept-loss").into_text();
    assert!(
        text.contains("3 version(s) have lost chunks") && text.contains("version 1 of raw/current"),
        "{text}"
    );
}

#[test]
fn gc_keeps_an_upload_from_before_a_loss_until_it_is_forced() {
    let pool = start_pool_with_lost_writes_after(|pool| {
        let config_path = pool.get_client_config_path(0);
        let start_upload = async {
            let client = Client::connect(config_path).await.unwrap();
            let upload = client.create_upload(&Key::new("raw", "large").unwrap(), Default::default()).await;
            upload.unwrap().write_part(&b"part"[..]).await.unwrap();
        };
        tokio::runtime::Runtime::new().unwrap().block_on(start_upload);
    });
    delete_owner_state(&pool);
    run_line(&pool, 0, "accept-loss").assert_success();
    let count_chunks = || run_line(&pool, 0, "ls lab-00:_chunks/ --json").parse_json_lines().len();
    run_line(&pool, 0, "gc --upload-idle-timeout 0s").assert_failure(4, "jesper gc --force");
    assert_eq!(count_chunks(), 1);
    run_line(&pool, 0, "gc --upload-idle-timeout 0s --force").assert_success();
    assert_eq!(count_chunks(), 0);
}

#[tokio::test]
async fn a_submission_after_a_loss_uploads_an_incomplete_file_again() {
    let pool = start_pool_with_lost_writes();
    delete_owner_state(&pool);
    run_line(&pool, 0, "accept-loss").assert_success();
    let contents = vec![2; 2 << 20];
    std::fs::write(pool.get_path("table.bin"), &contents).unwrap();
    let submit_job = |name: &str| {
        run_line(&pool, 0, &format!("job submit --wrap true --file table.bin --name {name}")).assert_success()
    };
    submit_job("first");
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let find_first_key = async |namespace, prefix| {
        let range = KeyRange::prefix(Key::new(namespace, prefix).unwrap().as_bytes());
        client.list_headers(client.lab(), range, 1, false).try_next().await.unwrap().unwrap().key
    };
    let (file_key, chunk_key) =
        (find_first_key(JOBS_NAMESPACE, "file/").await, find_first_key(CHUNKS_NAMESPACE, "").await);
    // The purge stands for the loss of that chunk.
    client.records().write(chunk_key, Operation::Purge, Default::default()).await.unwrap();

    // Only the first of these finds the file incomplete.
    for name in ["second", "third"] {
        submit_job(name);
        let file = client.get(client.lab(), &file_key).await.unwrap();
        assert_eq!(file.info.header.version, 2);
        assert!(file.read_all().await.unwrap() == contents);
    }
}

#[test]
fn a_lost_snapshot_suspends_retention_until_the_period_is_set_again() {
    assert_retention_is_suspended("snapshot create paper");
}

#[test]
fn a_lost_extension_suspends_retention_until_the_period_is_set_again() {
    assert_retention_is_suspended("namespace retention raw 10y");
}

#[test]
fn suspended_retention_of_a_deleted_namespace_resumes_when_its_period_is_set() {
    let pool = start_pool_with_suspended_retention("namespace retention raw 10y");
    let get_first_version = || run_line(&pool, 0, "get lab-00:raw/key --version 1");
    for command in ["rm lab-00:raw/key", "namespace delete raw"] {
        run_line(&pool, 0, command).assert_success();
    }
    wait_until("gc reports the suspension", || run_line(&pool, 0, "gc").stderr.contains("is suspended"));
    for period in ["forever", "forever", "10y"] {
        run_line(&pool, 0, &format!("namespace retention raw {period}")).assert_success();
        run_line(&pool, 0, "gc").assert_success();
        assert_eq!(get_first_version().into_text(), "pinned");
    }
    run_line(&pool, 0, "namespace retention raw 1s").assert_success();
    wait_until("retention has resumed", || {
        run_line(&pool, 0, "gc").exit_code == Some(0) && get_first_version().exit_code == Some(3)
    });
    run_line(&pool, 0, "put - lab-00:raw/key").assert_exit_code(3);

    for command in ["namespace create unlimited", "namespace delete unlimited"] {
        run_line(&pool, 0, command).assert_success();
    }
    run_line(&pool, 0, "namespace retention unlimited 1s").assert_exit_code(3);
}

/// `lost_command` protects the first version of a key, and its writes are then lost.
fn start_pool_with_suspended_retention(lost_command: &str) -> TestPool {
    let pool = TestPool::start_with(&DevLayout::new(7, 1));
    run_line(&pool, 0, "namespace create raw --shared --retention 1s").assert_success();
    let replicas = pool.locate_replicas("lab-00:raw/key");
    replicas[3..].iter().for_each(|node| node.kill().unwrap());
    pool.run_with_stdin(0, &["put", "-", "lab-00:raw/key"], b"pinned").assert_success();
    pool.start_all().unwrap();
    wait_for_five_copies(&pool);
    replicas[..2].iter().for_each(|node| node.kill().unwrap());
    run_line(&pool, 0, lost_command).assert_success();
    replicas[2..].iter().for_each(|node| node.kill().and_then(|()| node.wipe()).unwrap());
    pool.start_all().unwrap();
    wait_for_five_copies(&pool);
    delete_owner_state(&pool);
    for command in ["accept-loss", "put - lab-00:raw/key", "namespace create raw --shared --retention 1s"] {
        run_line(&pool, 0, command).assert_success();
    }
    wait_until("gc reports the suspension", || run_line(&pool, 0, "gc").stderr.contains("is suspended"));
    pool
}

fn assert_retention_is_suspended(lost_command: &str) {
    let pool = start_pool_with_suspended_retention(lost_command);
    let get_first_version = || run_line(&pool, 0, "get lab-00:raw/key --version 1");
    assert_eq!(get_first_version().into_text(), "pinned");

    run_line(&pool, 0, "namespace retention raw 1s").assert_success();
    run_line(&pool, 0, "get lab-00:_namespaces/raw").assert_success();
    // The period of a deleted namespace keeps its confirmation.
    for command in ["rm lab-00:raw/key", "namespace delete raw"] {
        run_line(&pool, 0, command).assert_success();
    }
    wait_until("retention has resumed", || {
        run_line(&pool, 0, "gc").exit_code == Some(0) && get_first_version().exit_code == Some(3)
    });
}

/// Two replicas miss the second version of `raw/changed` and the first of `raw/created`. The others lose their disks.
fn start_pool_with_lost_writes() -> TestPool {
    start_pool_with_lost_writes_after(|_| {})
}

/// As [`start_pool_with_lost_writes`]. The loss keeps the writes of `prepare_pool`.
fn start_pool_with_lost_writes_after(prepare_pool: impl FnOnce(&TestPool)) -> TestPool {
    let pool = TestPool::start_with(&DevLayout::new(7, 1));
    let put_value = |address, value: &str| {
        pool.run_with_stdin(0, &["put", "-", address], value.as_bytes()).assert_success()
    };
    run_line(&pool, 0, "namespace create raw --shared").assert_success();
    let replicas = pool.locate_replicas("lab-00:raw/changed");
    replicas[3..].iter().for_each(|node| node.kill().unwrap());
    prepare_pool(&pool);
    put_value("lab-00:raw/changed", "old");
    pool.start_all().unwrap();
    wait_for_five_copies(&pool);
    replicas[..2].iter().for_each(|node| node.kill().unwrap());
    put_value("lab-00:raw/changed", "new");
    put_value("lab-00:raw/created", "new");
    replicas[2..].iter().for_each(|node| node.kill().and_then(|()| node.wipe()).unwrap());
    pool.start_all().unwrap();
    wait_for_five_copies(&pool);
    pool
}

fn assert_dependent_commands_are_refused(pool: &TestPool) {
    for command_line in [
        "get lab-00:raw/changed",
        "get lab-00:raw/created",
        "stat lab-00:raw/changed",
        "ls lab-00:raw/",
        "history lab-00:raw/changed",
        "put - lab-00:raw/created --if-absent",
        "put - lab-00:raw/changed --if-version 1",
        "put - lab-00:raw/changed --if-version 2",
        "rm lab-00:raw/created",
        "sync lab-00:raw/ downloads",
        "snapshot create cited",
        "namespace create other",
        "gc",
    ] {
        run_line(pool, 0, command_line).assert_failure(4, COMMAND);
    }
}

/// Splits the owner's shard before `raw/created`.
fn split_shard(pool: &TestPool) {
    let config = ClientConfig::load(&pool.get_client_config_path(0)).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = RecordClient::new(config.load_membership().unwrap(), config.lab, &config.secret_key);
        let shards = client.list_shards(config.lab, &KeyRange::full()).await.unwrap();
        client.split_shard(&shards[0], Some(Key::new("raw", "created").unwrap().as_bytes())).await.unwrap();
    });
}

/// Splits the owner's shard between its two first keys, and moves both halves off one replica.
fn split_and_move_shard(pool: &TestPool) {
    split_shard(pool);
    let drained = pool.locate_replicas("lab-00:raw/changed")[0];
    run_line(pool, 0, &format!("node drain {} --lab-dir pool/{}", drained.name, drained.lab_name))
        .assert_success();
    wait_until("both halves have moved", || {
        let mut replicas = ["lab-00:raw/changed", "lab-00:raw/created"]
            .into_iter()
            .flat_map(|address| pool.locate_replicas(address));
        replicas.all(|node| node.id != drained.id)
    });
}

fn delete_owner_state(pool: &TestPool) {
    let config = ClientConfig::load(&pool.get_client_config_path(0)).unwrap();
    std::fs::remove_dir_all(config.state_directory.unwrap()).unwrap();
}

fn wait_for_five_copies(pool: &TestPool) {
    wait_until("the shard has five copies", || get_status(pool)["copy_counts"] == json!({ "5": 1 }));
}

fn find_loss(pool: &TestPool) -> Value {
    find_problem(&get_status(pool), "possible_loss").unwrap().clone()
}

fn run_line(pool: &TestPool, lab_index: usize, command_line: &str) -> Output {
    pool.run(lab_index, &Vec::from_iter(command_line.split(' ')))
}
