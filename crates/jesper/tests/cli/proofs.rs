//! `verify`, `locate` and `evidence`.

use jesper_client::{CHUNK_BYTES, ReadOptions, RecordClient};
use jesper_types::{Branch, ClientConfig, Conflict, Evidence, Head, Key, wire::Request};
use serde_json::json;

use crate::harness::{Output, TestPool, run_jesper, wait_until};

fn start_pool_with_records() -> TestPool {
    let pool = TestPool::start();
    pool.run(0, &["namespace", "create", "raw", "--shared"]).assert_success();
    for address in ["lab-00:raw/a", "lab-00:raw/b"] {
        pool.run_with_stdin(0, &["put", "-", address, "--receipt", "receipt.proof"], b"value")
            .assert_success();
    }
    pool
}

/// Verifies the file `name` without a client config.
fn verify_offline(pool: &TestPool, name: &str) -> Output {
    run_jesper(&pool.get_path(""), &["verify", name, "--pool", "pool/pool.toml", "--json"])
}

/// Signs a second head for lab 0's latest counter with its node's key, and reports both to one replica.
pub async fn report_fork(pool: &TestPool) {
    let client =
        RecordClient::from_config(&ClientConfig::load(&pool.get_client_config_path(0)).unwrap()).unwrap();
    let page =
        client.get(client.lab(), &Key::new("raw", "a").unwrap(), ReadOptions::default()).await.unwrap();
    let node_key = jesper_admin::NodeConfig::load(&pool.nodes()[0].directory).unwrap().secret_key;
    let forged = node_key
        .sign(client.verifier().pool(), Head { tree_root: [1; 32], ..page.head.head.payload.clone() });
    let descriptor = &page.shard.descriptor;
    let branches =
        [page.head.head.clone(), forged].map(|head| Branch { descriptor: descriptor.clone(), head });
    let evidence = Evidence::new_fork(branches, Conflict::SameCounter);
    client.call_node(descriptor.replicas[0].node, Request::ReportEvidence(evidence)).await.unwrap();
}

#[test]
fn proofs_verify_with_the_pool_stopped_and_fail_when_altered() {
    let pool = start_pool_with_records();
    pool.run(1, &["get", "lab-00:raw/a", "--proof", "record.proof"]).assert_success();
    pool.run(1, &["get", "lab-00:raw/missing", "--proof", "absence.proof"]).assert_exit_code(3);
    pool.run(1, &["ls", "lab-00:raw/", "--proof", "range.proof"]).assert_success();
    pool.kill_all().unwrap();

    for (name, kind, field, expected) in [
        ("record.proof", "record", "address", json!("lab-00:raw/a")),
        ("absence.proof", "absence", "address", json!("lab-00:raw/missing")),
        ("range.proof", "range", "keys", json!(["raw/a", "raw/b"])),
        ("receipt.proof", "storage_receipt", "address", json!("lab-00:raw/b")),
    ] {
        let statement = verify_offline(&pool, name).parse_json();
        assert_eq!((&statement["kind"], &statement[field]), (&json!(kind), &expected));
        let mut bytes = std::fs::read(pool.get_path(name)).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(pool.get_path(name), bytes).unwrap();
        verify_offline(&pool, name).assert_exit_code(6);
    }
    verify_offline(&pool, "pool/pool.toml").assert_failure(6, "not a Jesper proof file");
    verify_offline(&pool, "missing.proof").assert_failure(1, "cannot read missing.proof");
}

#[test]
fn files_written_to_a_pipe_verify_from_a_pipe() {
    let pool = start_pool_with_records();
    pool.run_line(0, "snapshot create paper").assert_success();
    let verify_piped = |command: &str| {
        let file = pool.run_line(0, &format!("{command} -o /dev/stdout")).assert_success().stdout;
        pool.run_with_stdin(1, &["verify", "/dev/stdin"], &file).assert_success();
    };
    verify_piped("snapshot export paper");
    for command in [
        "put - lab-00:raw/c --receipt",
        "ls lab-00:raw/ --proof",
        "history lab-00:raw/a --proof",
        "tier --export",
    ] {
        pool.run_line(0, &format!("{command} /dev/stdout"))
            .assert_failure(2, "prints its result to this pipe");
    }
    tokio::runtime::Runtime::new().unwrap().block_on(report_fork(&pool));
    let list_evidence = || pool.run_line(0, "evidence list --json").parse_json_lines();
    wait_until("the evidence is listed", || !list_evidence().is_empty());
    verify_piped(&format!("evidence export {}", list_evidence()[0]["id"].as_str().unwrap()));
}

#[test]
fn snapshot_of_all_namespaces_has_one_cut_per_shard() {
    let pool = start_pool_with_records();
    pool.run_line(0, "snapshot create paper").assert_success();
    pool.run_line(0, "snapshot export paper -o export").assert_success();
    assert_eq!(verify_offline(&pool, "export").parse_json()["heads"].as_array().unwrap().len(), 1);
}

#[test]
fn value_option_accepts_only_the_proved_bytes() {
    let pool = start_pool_with_records();
    pool.run(0, &["namespace", "create", "private"]).assert_success();
    for (address, size, expected_description) in [
        ("lab-00:raw/small", 10, "with BLAKE3"),
        ("lab-00:raw/large", 2 * CHUNK_BYTES, "in chunks, under a manifest with BLAKE3"),
        ("lab-00:private/small", 10, "as a ciphertext with BLAKE3"),
        ("lab-00:private/large", CHUNK_BYTES + 1, "in chunks, under a manifest with BLAKE3"),
    ] {
        let value: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
        pool.run_with_stdin(0, &["put", "-", address, "--receipt", "put.proof"], &value).assert_success();
        pool.run(0, &["get", address, "--length", "0", "--proof", "get.proof"]).assert_success();
        pool.run_with_stdin(0, &["put", "-", address], b"next version").assert_success();
        let truncated = &value[..size - 1];
        let is_shared = address.contains(":raw/");
        for (proof, is_offline) in [("get.proof", is_shared), ("put.proof", is_shared && size < CHUNK_BYTES)]
        {
            let statement = pool.run(1, &["verify", proof]).into_text();
            assert!(
                statement.contains(&format!("stores {size} bytes {expected_description}")),
                "{statement}"
            );
            let arguments = ["verify", proof, "--pool", "pool/pool.toml", "--value", "copy"];
            let run_offline = || run_jesper(&pool.get_path(""), &arguments);
            for (contents, expected_code) in [
                (&value[..], 0),
                (truncated, 6),
                (&[truncated, &[255]].concat(), 6),
                (&[&value[..], &[0]].concat(), 6),
                (b"next version", 6),
            ] {
                std::fs::write(pool.get_path("copy"), contents).unwrap();
                let output = if is_offline { run_offline() } else { pool.run(0, &arguments) };
                output.assert_exit_code(expected_code);
            }
            if !is_offline {
                run_offline().assert_failure(2, "must read it from the pool");
            }
        }
    }
    pool.run(1, &["verify", "get.proof", "--value", "copy"]).assert_failure(8, "private namespace");
    pool.run(1, &["get", "lab-00:raw/missing", "--proof", "absence.proof"]).assert_exit_code(3);
    pool.run(1, &["verify", "absence.proof", "--value", "copy"]).assert_failure(6, "proves an absence");
    pool.run(1, &["ls", "lab-00:raw/", "--proof", "range.proof"]).assert_success();
    pool.run(1, &["verify", "range.proof", "--value", "copy"]).assert_failure(2, "--value needs");
}

#[test]
fn refusal_names_the_located_replicas_that_are_down() {
    let pool = start_pool_with_records();
    assert_eq!(pool.run(1, &["locate", "lab-00:raw/a", "--json"]).parse_json()["writer"], "lab-00.n00");
    let replicas = pool.locate_replicas("lab-00:raw/a");
    for replica in &replicas[..3] {
        assert_eq!(pool.run(1, &["get", "lab-00:raw/a"]).into_text(), "value");
        replica.kill().unwrap();
    }
    let output = pool.run(1, &["get", "lab-00:raw/missing", "--timeout", "2s"]).assert_exit_code(4);
    assert!(
        replicas[..3]
            .iter()
            .all(|replica| output.stderr.contains(&format!("{}: cannot connect", replica.name))),
        "{}",
        output.stderr
    );
    assert_eq!(pool.run(1, &["get", "lab-00:raw/a", "--allow-stale"]).into_text(), "value");
}

#[test]
fn fork_is_listed_exported_and_resumed() {
    let pool = start_pool_with_records();
    let list_evidence = || pool.run(2, &["evidence", "list", "--json"]).parse_json_lines();
    assert!(list_evidence().is_empty());
    tokio::runtime::Runtime::new().unwrap().block_on(report_fork(&pool));
    wait_until("writes report the fork", || pool.run(0, &["put", "-", "lab-00:raw/c"]).exit_code == Some(7));
    wait_until("reads report the fork", || pool.run(1, &["get", "lab-00:raw/a"]).exit_code == Some(7));
    pool.run(1, &["history", "lab-00:raw/a"]).assert_success();

    let evidence = list_evidence().remove(0);
    assert_eq!(evidence["offender"], "lab-00");
    let id_prefix = &evidence["id"].as_str().unwrap()[..8];
    pool.run(2, &["evidence", "export", id_prefix, "-o", "fork.proof"]).assert_success();
    assert_eq!(verify_offline(&pool, "fork.proof").parse_json()["id"], evidence["id"]);

    pool.run(2, &["evidence", "resume", id_prefix]).assert_failure(8, "only the owner");
    assert_eq!(
        pool.run(0, &["evidence", "resume", id_prefix, "--json"]).parse_json()["resumed_shard_count"],
        1
    );
    pool.run_with_stdin(0, &["put", "-", "lab-00:raw/a"], b"resumed").assert_success();
    assert_eq!(pool.run(1, &["get", "lab-00:raw/a"]).into_text(), "resumed");
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_covers_all_successors_of_a_forked_ancestor() {
    let pool = start_pool_with_records();
    let client =
        RecordClient::from_config(&ClientConfig::load(&pool.get_client_config_path(0)).unwrap()).unwrap();
    let key = Key::new("raw", "b").unwrap();
    let parent = client.get(client.lab(), &key, ReadOptions::default()).await.unwrap();
    client.split_shard(&parent.shard, Some(key.as_bytes())).await.unwrap();
    let put_in_both_halves =
        || ["lab-00:raw/a", "lab-00:raw/b"].map(|address| pool.run(0, &["put", "-", address]).exit_code);
    assert_eq!(put_in_both_halves(), [Some(0); 2]);

    // The evidence pairs this head of the parent with a later head of only one successor.
    let node_key = jesper_admin::NodeConfig::load(&pool.nodes()[0].directory).unwrap().secret_key;
    let head = Head { tree_root: [1; 32], ..parent.head.head.payload.clone() };
    let request = Request::ReportHead(Box::new(node_key.sign(client.verifier().pool(), head)));
    client.call_node(parent.shard.descriptor.replicas[0].node, request).await.unwrap();
    wait_until("both halves report the fork", || put_in_both_halves() == [Some(7); 2]);

    let evidence = pool.run(0, &["evidence", "list", "--json"]).parse_json();
    let result =
        pool.run(0, &["evidence", "resume", evidence["id"].as_str().unwrap(), "--json"]).parse_json();
    assert_eq!(result["resumed_shard_count"], 2);
    assert_eq!(put_in_both_halves(), [Some(0); 2]);
}

#[test]
fn files_have_their_format_version_and_a_later_version_is_refused() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("raw/a", "value");
    for command in
        ["get lab-00:raw/a --proof proof", "snapshot create s", "snapshot export s -o export", "pool labs"]
    {
        pool.run_line(0, command).assert_success();
    }
    let pool_id = jesper_types::Membership::load(&pool.get_pool_path()).unwrap().pool_id();
    let state_directory = pool.get_lab_directory(0).join("state");
    let entries = std::fs::read_dir(state_directory.join(format!("watermarks-{pool_id}"))).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let watermark_path = paths.find(|path| path.extension() == Some("head".as_ref())).unwrap();
    pool.add_user("alice", "");
    // A file has the lowest version that holds its contents.
    for (path, magic, [version, max_version], command, exit_code) in [
        (pool.get_path("proof"), "jesper-proof", [5, 6], "verify proof", 6),
        (pool.get_path("export"), "jesper-snapshot", [5, 5], "verify export", 6),
        (watermark_path, "jesper-watermark", [2, 2], "get lab-00:raw/a", 1),
        (
            pool.get_lab_directory(0).join("pool.updates"),
            "jesper-updates",
            [3, 4],
            "user list --lab-dir pool/lab-00",
            1,
        ),
    ] {
        let original = std::fs::read(&path).unwrap();
        let body = original.strip_prefix(&[magic.as_bytes(), &[version]].concat()[..]).expect(magic);
        std::fs::write(&path, [magic.as_bytes(), &[max_version + 1], body].concat()).unwrap();
        let message =
            format!("format version {}, but this build reads versions 1 to {max_version}", max_version + 1);
        pool.run_line(0, command).assert_failure(exit_code, &message);
        std::fs::write(&path, original).unwrap();
        pool.run_line(0, command).assert_success();
    }
}
