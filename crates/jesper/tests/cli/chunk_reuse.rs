//! Appends, changes of attributes and resumed uploads, which send no saved chunk again.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use futures::TryStreamExt;
use jesper_client::{CHUNK_BYTES, Client, Error, GetOptions, ObjectError, PutOptions, WriteOptions};
use jesper_types::wire::Condition;
use jesper_types::{CHUNKS_NAMESPACE, Key, Operation, RecordHeader, UPLOADS_NAMESPACE};

use crate::data::generate_bytes;
use crate::harness::TestPool;

async fn start_client() -> (TestPool, Client) {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    (pool, client)
}

async fn list_chunks(client: &Client) -> Vec<RecordHeader> {
    let range = Key::get_namespace_range(CHUNKS_NAMESPACE);
    client.list_headers(client.lab(), range, u64::MAX, false).try_collect().await.unwrap()
}

async fn read_first_marker(client: &Client) -> Vec<u8> {
    let markers = client.list_headers(client.lab(), Key::get_namespace_range(UPLOADS_NAMESPACE), 1, false);
    markers.try_collect::<Vec<_>>().await.unwrap().remove(0).metadata
}

async fn read_version(client: &Client, key: &Key, version: u64) -> Vec<u8> {
    let options = GetOptions { version: Some(version), ..GetOptions::default() };
    client.get_with(client.lab(), key, options).await.unwrap().read_all().await.unwrap().into()
}

#[tokio::test]
async fn routine_changes_of_a_file_add_only_its_new_bytes() {
    let (pool, client) = start_client().await;
    let (path, original) = (pool.get_path("source/file"), generate_bytes(1, 2 * CHUNK_BYTES + 9));
    let appended = [&original[..], b"12345"].concat();
    fs::create_dir(pool.get_path("source")).unwrap();
    for namespace in ["notes", "raw"] {
        let (key, sync) = (Key::new(namespace, "file").unwrap(), format!("sync source lab-00:{namespace}/"));
        let run_step = async |line: &str| {
            pool.run_line(0, line).assert_success();
            list_chunks(&client).await.len()
        };
        fs::write(&path, &original).unwrap();
        assert_eq!(run_step(&sync).await, 3);
        let mut file = File::options().append(true).open(&path).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1000)).unwrap();
        assert_eq!(run_step(&sync).await, 3);
        file.write_all(b"12345").unwrap();
        assert_eq!(run_step(&sync).await, 4);
        assert_eq!(run_step(&format!("put source/file lab-00:{namespace}/file --metadata tag=a")).await, 4);
        assert_eq!(run_step(&sync).await, 4);
        let changed = [&original[..2 * CHUNK_BYTES], &[0; 20]].concat();
        fs::write(&path, &changed).unwrap();
        assert_eq!(run_step(&sync).await, 7);
        for (version, expected) in
            (1..).zip([&original, &original, &appended, &appended, &appended, &changed])
        {
            assert!(read_version(&client, &key, version).await == *expected, "version {version} differs");
        }
        assert_eq!(run_step(&format!("rm --purge lab-00:{namespace}/file")).await, 0);
    }
    assert!(client.list_uploads(None).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_record_key_decrypts_an_appended_value_but_no_other_version() {
    let (pool, client) = start_client().await;
    let (key, value) = (Key::new("notes", "value").unwrap(), generate_bytes(1, CHUNK_BYTES + 1));
    client.put(&key, value.clone()).await.unwrap();
    let first = client.get(client.lab(), &key).await.unwrap();
    first.stage_append(&b"more"[..]).await.unwrap().unwrap().commit(PutOptions::default()).await.unwrap();
    let second = client.get(client.lab(), &key).await.unwrap();

    let reader = Client::connect(pool.get_client_config_path(1)).await.unwrap();
    let read = async |version, record_key| {
        let options = GetOptions { version: Some(version), record_key, ..GetOptions::default() };
        reader.get_with(client.lab(), &key, options).await?.read_all().await
    };
    assert!(read(2, second.info.get_record_key()).await.unwrap() == [&value[..], b"more"].concat());
    assert!(matches!(read(2, first.info.get_record_key()).await, Err(ObjectError::NoDataKey(_))));
    assert!(matches!(read(1, second.info.get_record_key()).await, Err(ObjectError::NoDataKey(_))));
}

#[tokio::test]
async fn an_append_applies_only_after_its_base_and_otherwise_leaves_no_chunk() {
    let (_pool, client) = start_client().await;
    let (key, value) = (Key::new("notes", "value").unwrap(), generate_bytes(1, CHUNK_BYTES));
    client.put(&key, value.clone()).await.unwrap();
    let base = client.get(client.lab(), &key).await.unwrap();
    let stage = async |suffix: &[u8]| base.stage_append(suffix).await.unwrap();
    let [refused, winner, loser, abandoned] =
        [stage(b"a").await, stage(b"b").await, stage(b"c").await, stage(b"d").await];
    let options = PutOptions { condition: Condition::Version(0), ..PutOptions::default() };
    let is_conflict = |result| matches!(result, Err(ObjectError::Record(Error::Conflict { .. })));
    assert!(is_conflict(refused.unwrap().commit(options).await));
    winner.unwrap().commit(PutOptions::default()).await.unwrap();
    assert!(is_conflict(loser.unwrap().commit(PutOptions::default()).await));
    assert!(stage(b"e").await.is_none());
    drop(abandoned);
    assert_eq!(list_chunks(&client).await.len(), 3);
    client.collect_uploads(Duration::ZERO).await.unwrap();
    assert_eq!(list_chunks(&client).await.len(), 2);
    assert!(read_version(&client, &key, 2).await == [&value[..], b"b"].concat());
}

#[tokio::test]
async fn a_forged_marker_with_a_similar_id_removes_no_chunk_of_a_running_append() {
    let (_pool, client) = start_client().await;
    let (key, value) = (Key::new("raw", "value").unwrap(), generate_bytes(1, CHUNK_BYTES));
    client.put(&key, value.clone()).await.unwrap();
    let staged = client.get(client.lab(), &key).await.unwrap().stage_append(&b"more"[..]).await.unwrap();
    let mut metadata = read_first_marker(&client).await;
    metadata[15] ^= 1;
    let marker_key = Key::new(UPLOADS_NAMESPACE, format!("to/raw/{}", hex::encode(&metadata[..16]))).unwrap();
    // The layout's tag, upload id and version follow the state, which is `Open` and then `Aborted`.
    let state_index = metadata.len() - (1 + 16 + 8) - 1;
    for state in [0, 2] {
        metadata[state_index] = state;
        let operation = Operation::Put { value: Default::default(), metadata: metadata.clone() };
        client.records().write(marker_key.clone(), operation, WriteOptions::default()).await.unwrap();
    }
    assert!(client.list_uploads(None).await.unwrap().iter().any(|upload| upload.is_aborted()));
    client.collect_uploads(Duration::from_secs(3600)).await.unwrap();
    staged.unwrap().commit(PutOptions::default()).await.unwrap();
    assert!(read_version(&client, &key, 2).await == [&value[..], b"more"].concat());
}

#[tokio::test]
async fn the_chunks_of_an_unfinished_append_count_as_an_upload() {
    let (_pool, client) = start_client().await;
    let key = Key::new("raw", "value").unwrap();
    let measure_bytes = async |directory: Option<&Key>| {
        let usage: jesper_client::Usage = match client.measure_usage(directory, |_| {}).await.unwrap() {
            rows if directory.is_none() => rows["raw"],
            rows => rows.into_values().sum(),
        };
        (usage.live_bytes, usage.upload_bytes)
    };
    client.put(&key, generate_bytes(1, CHUNK_BYTES)).await.unwrap();
    let (live_bytes, _) = measure_bytes(None).await;
    let (object, suffix) =
        (client.get(client.lab(), &key).await.unwrap(), generate_bytes(2, 2 * CHUNK_BYTES));
    let staged = object.stage_append(&suffix[..]).await.unwrap().unwrap();
    for directory in [None, Some(&Key::new("raw", "").unwrap())] {
        assert_eq!(measure_bytes(directory).await, (live_bytes, suffix.len() as u64));
    }
    staged.commit(PutOptions::default()).await.unwrap();
    assert_eq!(measure_bytes(None).await, (live_bytes + suffix.len() as u64, 0));
}

#[tokio::test]
async fn a_put_continues_a_killed_one_but_not_a_running_one() {
    let (pool, client) = start_client().await;
    let (key, mut value) = (Key::new("notes", "value").unwrap(), generate_bytes(1, 5 * CHUNK_BYTES));
    let mut command = pool.build_command(0);
    let mut first = command.args(["put", "-", "lab-00:notes/value"]).stdin(Stdio::piped()).spawn().unwrap();
    first.stdin.as_mut().unwrap().write_all(&value[..3 * CHUNK_BYTES]).unwrap();
    while list_chunks(&client).await.len() < 3 {
        assert!(first.try_wait().unwrap().is_none(), "the put has ended");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let early_chunks = list_chunks(&client).await;
    pool.run_with_stdin(0, &["put", "-", "lab-00:notes/value"], &value).assert_success();
    assert_eq!(list_chunks(&client).await.len(), 3 + 5);
    first.kill().unwrap();
    first.wait().unwrap();

    value[CHUNK_BYTES] ^= 1;
    pool.run_with_stdin(0, &["put", "-", "lab-00:notes/value"], &value).assert_success();
    let chunks = list_chunks(&client).await;
    assert_eq!(
        (chunks.len(), early_chunks.iter().filter(|chunk| chunks.contains(chunk)).count()),
        (5 + 5, 2)
    );
    assert!(read_version(&client, &key, 2).await == value);
    assert!(client.list_uploads(None).await.unwrap().is_empty());
}

#[tokio::test]
async fn an_upload_with_an_older_marker_completes_and_shares_no_record_key() {
    let (_pool, client) = start_client().await;
    let key = Key::new("notes", "value").unwrap();
    client.create_upload(&key, PutOptions::default()).await.unwrap();
    let mut metadata = read_first_marker(&client).await;
    // The marker gets another id, and loses its layout.
    metadata[15] ^= 1;
    metadata.pop();
    let id = hex::encode(&metadata[..16]);
    let marker_key = Key::new(UPLOADS_NAMESPACE, format!("to/notes/{id}")).unwrap();
    let operation = Operation::Put { value: Default::default(), metadata };
    client.records().write(marker_key, operation, WriteOptions::default()).await.unwrap();

    let upload = client.resume_upload(&key, id.parse().unwrap()).await.unwrap();
    upload.complete(&[upload.write_part(&b"part"[..]).await.unwrap()], PutOptions::default()).await.unwrap();
    assert_eq!(read_version(&client, &key, 1).await, b"part");
    let object = client.get(client.lab(), &key).await.unwrap();
    assert!(object.stage_append(&b"more"[..]).await.unwrap().is_none());
}
