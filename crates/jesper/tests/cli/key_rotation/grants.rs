//! Private namespaces that are granted to single labs, through rotations and revocations that overlap.

use std::fs;

use futures::TryStreamExt;
use jesper_admin::DevLayout;
use jesper_client::{CHUNK_BYTES, Client, Metadata, ObjectError, PutOptions};
use jesper_types::{ClientConfig, DataKey, Key, NamespaceGrant, RecordSalt, get_salt_generation};
use serde_json::json;

use super::{connect_admin, copy_lab_directory};
use crate::data::generate_bytes;
use crate::harness::TestPool;

const NO_KEY_MESSAGE: &str = "whose key this client does not have";

/// What a user of another lab keeps if it saves every membership that it sees.
struct KeyCollector {
    config: ClientConfig,
    memberships: Vec<std::sync::Arc<jesper_types::Membership>>,
}

impl KeyCollector {
    fn new(config: ClientConfig) -> Self {
        Self { config, memberships: Vec::new() }
    }

    async fn save_membership(&mut self, pool: &TestPool) {
        let admin = connect_admin(pool).await;
        admin.records().refresh_membership().await.unwrap();
        self.memberships.push(admin.records().get_membership());
    }

    /// Returns the namespace key of `lab-00:notes/NAME`, if any saved key ring gives it to this user.
    async fn find_key(&mut self, pool: &TestPool, name: &str) -> Option<DataKey> {
        self.save_membership(pool).await;
        let (admin, key) = (connect_admin(pool).await, Key::new("notes", name).unwrap());
        let header = admin.get_info(admin.lab(), &key).await.unwrap().header;
        let generation = get_salt_generation(&RecordSalt::find(&key, &header.metadata).unwrap().salt);
        let grant = NamespaceGrant { namespace: "notes".into(), lab: self.config.lab };
        self.memberships.iter().find_map(|membership| {
            let rings = &membership.get_lab(&admin.lab()).unwrap().key_rings;
            rings.decrypt_granted_key(generation, &grant, &self.config.secret_key)
        })
    }
}

fn create_collector(pool: &TestPool, lab_index: usize) -> KeyCollector {
    KeyCollector::new(ClientConfig::load(&pool.get_client_config_path(lab_index)).unwrap())
}

#[track_caller]
fn assert_readable(pool: &TestPool, lab_index: usize, names: &[&str]) {
    for name in names {
        assert_eq!(pool.run_line(lab_index, &format!("get lab-00:notes/{name}")).into_text(), *name);
    }
}

fn list_granted_labs(pool: &TestPool) -> Vec<serde_json::Value> {
    let rows = pool.run_line(0, "namespace grants notes --json").parse_json_lines();
    rows.into_iter().map(|row| row["lab"].clone()).collect()
}

#[tokio::test]
async fn a_grant_covers_one_namespace_and_one_lab_until_its_revocation() {
    let mut layout = DevLayout::new(6, 1);
    layout.node_options.jobs.allow_native = true;
    let pool = TestPool::start_with(&layout);
    for arguments in ["notes", "other", "raw --shared"] {
        pool.run_line(0, &format!("namespace create {arguments}")).assert_success();
    }
    let (writer, reader) =
        (connect_admin(&pool).await, Client::connect(pool.get_client_config_path(1)).await.unwrap());
    let (owner, build_key) = (writer.lab(), |name| Key::new("notes", name).unwrap());
    let metadata = Metadata { user: [("a".into(), "b".into())].into(), ..Metadata::default() };
    let options = PutOptions { metadata: metadata.clone(), ..PutOptions::default() };
    writer.put_with(&build_key("first"), "first", options.clone()).await.unwrap();
    pool.put_value("other/first", "first");
    assert!(matches!(reader.get(owner, &build_key("first")).await, Err(ObjectError::NoDataKey(_))));

    pool.run_line(0, "namespace grant notes lab-09").assert_failure(2, "no other lab named");
    pool.run_line(0, "namespace grant notes lab-00").assert_failure(2, "no other lab named");
    pool.run_line(0, "namespace grant raw lab-01").assert_failure(2, "is shared");
    pool.run_line(0, "namespace grant missing lab-01").assert_failure(3, "does not exist");
    pool.run_line(0, "namespace revoke notes lab-01").assert_failure(1, "notes to lab-01");
    let user_config = pool.add_user("alice", "");
    let command = format!("--config {} namespace grant notes lab-01", user_config.display());
    pool.run_line(0, &command).assert_failure(8, "root key");
    pool.run_line(0, "namespace grant notes lab-01").assert_success();
    assert_eq!(list_granted_labs(&pool), ["lab-01"]);
    assert_eq!(pool.run_line(0, "user list --lab-dir pool/lab-00 --json").parse_json_lines().len(), 2);

    // Both clients were running before the grant.
    assert_eq!(reader.get(owner, &build_key("first")).await.unwrap().read_all().await.unwrap(), "first");
    let large = generate_bytes(1, CHUNK_BYTES + 1);
    writer.put_with(&build_key("large"), large.clone(), options).await.unwrap();
    let objects = reader.list(owner, Key::get_namespace_range("notes"), u64::MAX);
    assert_eq!(
        objects.map_ok(|info| info.metadata).try_collect::<Vec<_>>().await.unwrap(),
        vec![metadata; 2]
    );
    assert!(pool.run_line(1, "get lab-00:notes/large").assert_success().stdout == large);
    pool.run_line(1, "get lab-00:other/first").assert_failure(8, NO_KEY_MESSAGE);
    pool.run_line(2, "get lab-00:notes/first").assert_failure(8, NO_KEY_MESSAGE);
    pool.run_line(1, "rm lab-00:notes/first").assert_failure(8, "only lab lab-00 can write");
    let submit = "job submit -J copy --input lab-00:notes/first --reveal-private-inputs --wait --wrap";
    pool.run(1, &Vec::from_iter(submit.split(' ').chain(["find /input -type f -exec cat {} +"])))
        .assert_success();
    assert_eq!(pool.run_line(1, "job results copy").into_text(), "first");

    let mut collector = create_collector(&pool, 1);
    assert!(collector.find_key(&pool, "large").await.is_some());
    pool.run_line(0, "namespace revoke notes lab-01").assert_success();
    writer.put(&build_key("later"), "later").await.unwrap();
    assert_eq!(collector.find_key(&pool, "later").await, None);
    assert!(matches!(reader.get(owner, &build_key("later")).await, Err(ObjectError::NoDataKey(_))));
    assert_eq!(list_granted_labs(&pool), [""; 0]);

    pool.run_line(0, "namespace grant notes lab-01").assert_success();
    assert_readable(&pool, 1, &["first", "later"]);
}

#[tokio::test]
async fn the_other_labs_users_gain_and_lose_the_keys_with_the_owners_next_change() {
    let pool = TestPool::start_with_namespaces();
    let add_user = |arguments| {
        let result =
            pool.run_line(1, &format!("user add {arguments} --lab-dir pool/lab-01 --json")).parse_json();
        ClientConfig::load(&pool.get_path(result["config"].as_str().unwrap())).unwrap()
    };
    let mut eve = KeyCollector::new(add_user("eve"));
    let mut scoped = KeyCollector::new(add_user("guest --namespace notes"));
    pool.run_line(0, "namespace grant notes lab-01").assert_success();
    pool.put_value("notes/first", "first");
    assert!(eve.find_key(&pool, "first").await.is_some());
    assert_eq!(scoped.find_key(&pool, "first").await, None);

    let mut bob = KeyCollector::new(add_user("bob"));
    pool.run_line(1, "user revoke eve --lab-dir pool/lab-01").assert_success();
    let row = pool.run_line(0, "namespace grants notes --json").parse_json();
    assert_eq!(row, json!({ "lab": "lab-01", "user_count": 1, "missing_user_count": 1 }));
    pool.run_line(0, "namespace grant notes lab-01").assert_success();
    pool.put_value("notes/second", "second");
    assert_eq!(eve.find_key(&pool, "second").await, None);
    assert!(bob.find_key(&pool, "first").await.is_some() && bob.find_key(&pool, "second").await.is_some());
}

#[tokio::test]
async fn an_outdated_copy_of_the_lab_directory_neither_restores_a_grant_nor_loses_a_revocation() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("notes/first", "first");
    for lab in ["lab-01", "lab-02", "lab-03"] {
        pool.run_line(0, &format!("namespace grant notes {lab}")).assert_success();
    }
    let mut collectors = [1, 2, 3].map(|lab_index| create_collector(&pool, lab_index));
    for collector in &mut collectors {
        collector.save_membership(&pool).await;
    }
    copy_lab_directory(&pool, "copy");
    pool.run_line(0, "namespace revoke notes lab-01 --offline --lab-dir copy").assert_success();

    // The copy misses a revocation, and a new grant to the lab that it has revoked.
    pool.run_line(0, "namespace revoke notes lab-01").assert_success();
    pool.run_line(0, "namespace revoke notes lab-02").assert_success();
    pool.put_value("notes/second", "second");
    pool.run_line(0, "namespace grant notes lab-01").assert_success();
    collectors[0].save_membership(&pool).await;
    pool.run_line(1, "pool publish copy/lab.toml").assert_failure(1, "the pool has a newer node list");
    pool.run_line(0, "lab rotate-key --lab-dir copy").assert_success();
    pool.put_value("notes/third", "third");

    assert_eq!(list_granted_labs(&pool), ["lab-03"]);
    assert_eq!(collectors[0].find_key(&pool, "third").await, None);
    for name in ["second", "third"] {
        assert_eq!(collectors[1].find_key(&pool, name).await, None, "{name}");
    }
    [0, 3].into_iter().for_each(|lab_index| assert_readable(&pool, lab_index, &["first", "second", "third"]));

    fs::create_dir(pool.get_path("recovered")).unwrap();
    for file_name in ["root.toml", "pool.toml"] {
        fs::copy(pool.get_path("copy").join(file_name), pool.get_path("recovered").join(file_name)).unwrap();
    }
    pool.run_line(0, "user add alice --lab-dir recovered").assert_success();
    pool.put_value("notes/fourth", "fourth");
    assert_readable(&pool, 3, &["first", "second", "third", "fourth"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_grants_revocations_and_rotations_lose_no_value() {
    const MIN_PUT_COUNT: usize = 20;
    let pool = TestPool::start_with_namespaces();
    pool.add_user("eve", "");
    pool.run_line(0, "namespace grant notes lab-01").assert_success();
    let mut revoked = create_collector(&pool, 1);
    revoked.save_membership(&pool).await;
    ["first", "second"].into_iter().for_each(|name| copy_lab_directory(&pool, name));
    // All copies share the root keys, so each can continue after the rotation.
    for name in ["first", "second"] {
        let path = pool.get_path(name).join("root.toml");
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(pool.get_lab_directory(0).join("root.toml"), path).unwrap();
    }

    let (writer, runtime) = (connect_admin(&pool).await, tokio::runtime::Handle::current());
    let commands = [
        ["namespace revoke notes lab-01 --lab-dir first", "namespace grant notes lab-02 --lab-dir first"],
        ["namespace grant notes lab-03 --lab-dir second", "user revoke eve --lab-dir second"],
        ["lab rotate-key --lab-dir pool/lab-00", "namespace grant notes lab-04 --lab-dir pool/lab-00"],
    ];
    let run_commands = |lines: [&str; 2]| {
        // A command fails, and changes nothing, if the root key is rotated while it waits for the lock.
        let run_command =
            |line| crate::harness::wait_until(line, || pool.run_line(0, line).exit_code == Some(0));
        lines.into_iter().for_each(run_command)
    };
    let names = tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            let threads = commands.map(|lines| scope.spawn(move || run_commands(lines)));
            let mut names = Vec::new();
            for index in 0.. {
                if index >= MIN_PUT_COUNT && threads.iter().all(|thread| thread.is_finished()) {
                    break;
                }
                let (name, key) = (index.to_string(), Key::new("notes", index.to_string()).unwrap());
                names.extend(runtime.block_on(writer.put(&key, name.clone())).is_ok().then_some(name));
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
            names
        })
    });

    assert!(!names.is_empty());
    pool.put_value("notes/last", "last");
    assert_eq!(revoked.find_key(&pool, "last").await, None);
    assert_eq!(list_granted_labs(&pool), ["lab-02", "lab-03", "lab-04"]);
    for lab_index in [0, 2, 3, 4] {
        let reader = Client::connect(pool.get_client_config_path(lab_index)).await.unwrap();
        for name in &names {
            let object = reader.get(writer.lab(), &Key::new("notes", name).unwrap()).await.unwrap();
            assert_eq!(object.read_all().await.unwrap(), name.as_bytes());
        }
    }
}

#[tokio::test]
async fn no_append_or_resumed_put_uses_a_key_from_before_a_revocation() {
    let pool = TestPool::start_with_namespaces();
    let writer = connect_admin(&pool).await.with_resume_directory(pool.get_path("uploads"));
    let [appended, resumed] = ["appended", "resumed"].map(|name| Key::new("notes", name).unwrap());
    let (value, mut collector) = (generate_bytes(1, CHUNK_BYTES + 1), create_collector(&pool, 1));
    pool.run_line(0, "namespace grant notes lab-01").assert_success();
    writer.put(&appended, value.clone()).await.unwrap();
    drop(writer.stage_stream(&resumed, &*value, &PutOptions::default()).await.unwrap());
    assert!(collector.find_key(&pool, "appended").await.is_some());
    let base = writer.get(writer.lab(), &appended).await.unwrap();

    pool.run_line(0, "namespace revoke notes lab-01").assert_success();
    writer.put(&resumed, value).await.unwrap();
    assert!(collector.find_key(&pool, "resumed").await.is_none());
    assert!(base.stage_append(&b"more"[..]).await.unwrap().is_none());
}
