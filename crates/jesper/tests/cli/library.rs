//! Multipart uploads and their collection, through the client library.

use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use jesper_client::{
    CHUNK_BYTES, Client, DEFAULT_UPLOAD_IDLE_TIMEOUT, Error, Metadata, ObjectError, ObjectInfo, PutOptions,
    Upload, WriteOptions,
};
use jesper_types::wire::Condition;
use jesper_types::{
    CHUNKS_NAMESPACE, Key, Operation, REQUEST_ID_RETENTION_US, RequestId, UPLOADS_NAMESPACE, encode,
};

use crate::data::generate_bytes;
use crate::harness::TestPool;

async fn start_client() -> (TestPool, Client, Key) {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    (pool, client, Key::new("notes", "value").unwrap())
}

async fn list_chunks(client: &Client) -> Vec<ObjectInfo> {
    let chunks = client.list(client.lab(), Key::get_namespace_range(CHUNKS_NAMESPACE), u64::MAX);
    chunks.try_collect().await.unwrap()
}

async fn count_chunks(client: &Client) -> usize {
    list_chunks(client).await.len()
}

#[tokio::test]
async fn another_process_composes_saved_parts_and_drops_the_rest() {
    let (pool, client, key) = start_client().await;
    let metadata = Metadata { system: [("etag".into(), "1".into())].into(), ..Metadata::default() };
    let upload = client
        .create_upload(&key, PutOptions { metadata: metadata.clone(), ..Default::default() })
        .await
        .unwrap();
    let values = [generate_bytes(1, CHUNK_BYTES + 7), generate_bytes(2, 100)];
    for (number, value) in [(2, &b"replaced"[..]), (2, &values[1]), (3, b""), (1, &values[0])] {
        upload.stage_part(value).await.unwrap().save(number, &metadata).await.unwrap();
    }

    let other_client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let resumed = other_client.resume_upload(&key, upload.id()).await.unwrap();
    let parts = Vec::from_iter(resumed.list_parts().await.unwrap().into_values());
    assert_eq!((resumed.metadata(), &parts[0].metadata), (&metadata, &metadata));
    resumed.complete(&parts, PutOptions::default()).await.unwrap();
    assert!(client.get(client.lab(), &key).await.unwrap().read_all().await.unwrap() == values.concat());
    assert!(matches!(
        upload.complete(&parts, PutOptions::default()).await,
        Err(ObjectError::UploadNotOpen(_))
    ));
    assert!(matches!(upload.abort().await, Err(ObjectError::UploadNotOpen(_))));
    assert_eq!(client.collect_uploads(Duration::ZERO).await.unwrap(), 0);
    assert_eq!(count_chunks(&client).await, 3);
}

#[tokio::test]
async fn a_part_that_lacks_a_chunk_is_not_listed_and_replaces_no_other() {
    let (_pool, client, key) = start_client().await;
    let upload = client.create_upload(&key, PutOptions::default()).await.unwrap();
    let interrupted_value = generate_bytes(1, CHUNK_BYTES + 7);
    for (number, value) in
        [(1, &b"first"[..]), (1, &interrupted_value), (1, &interrupted_value), (2, &interrupted_value)]
    {
        upload.stage_part(value).await.unwrap().save(number, &Metadata::default()).await.unwrap();
    }
    assert_eq!(upload.list_parts().await.unwrap().len(), 2);
    for chunk in list_chunks(&client).await.into_iter().filter(|chunk| chunk.size >= CHUNK_BYTES as u64) {
        client.records().write(chunk.header.key, Operation::Purge, WriteOptions::default()).await.unwrap();
    }
    let parts = Vec::from_iter(upload.list_parts().await.unwrap().into_values());
    upload.complete(&parts, PutOptions::default()).await.unwrap();
    assert_eq!(client.get(client.lab(), &key).await.unwrap().read_all().await.unwrap(), "first");
}

#[tokio::test]
async fn a_long_manifest_moves_into_index_chunks() {
    let (_pool, client, key) = start_client().await;
    let upload = client.create_upload(&key, PutOptions::default()).await.unwrap();
    let part = upload.write_part(&b"abc"[..]).await.unwrap();
    let saved = upload.complete(&vec![part; 100_000], PutOptions::default()).await.unwrap();
    let manifest = client.records().get_value_of(client.lab(), &saved.header).await.unwrap().unwrap();
    assert!(manifest.iter().rposition(|&byte| byte != 0).unwrap() < 2000, "the rest is padding");
    let object = client.get(client.lab(), &key).await.unwrap();
    assert_eq!(object.read_range(3 * 4096 - 2..3 * 4096 + 2).await.unwrap(), "bcab");
    assert_eq!(object.read_range(299_996..u64::MAX).await.unwrap(), "cabc");
}

#[tokio::test]
async fn only_the_manifest_of_an_upload_changes_the_stored_watermark() {
    let (_pool, client, key) = start_client().await;
    let directory = tempfile::tempdir().unwrap();
    let client =
        client.clone().with_records(client.records().clone().with_state_directory(directory.path()).unwrap());
    let read_state = || {
        let entries = walkdir::WalkDir::new(&directory).sort_by_file_name().into_iter();
        Vec::from_iter(entries.filter_map(|entry| std::fs::read(entry.unwrap().path()).ok()))
    };
    client.put(&key, "small").await.unwrap();
    let (initial_state, value) = (read_state(), generate_bytes(1, 2 * CHUNK_BYTES));
    let staged = client.stage_stream(&key, &*value, &PutOptions::default()).await.unwrap();
    assert!(read_state() == initial_state);
    staged.commit(PutOptions::default()).await.unwrap();
    assert!(read_state() != initial_state);
}

#[tokio::test]
async fn a_collected_upload_cannot_commit() {
    let (_pool, client, key) = start_client().await;
    let value = generate_bytes(1, 2 * CHUNK_BYTES);
    let staged = client.stage_stream(&key, &*value, &PutOptions::default()).await.unwrap();
    assert_eq!(client.collect_uploads(DEFAULT_UPLOAD_IDLE_TIMEOUT).await.unwrap(), 0);
    assert_eq!(count_chunks(&client).await, 2);
    client.collect_uploads(Duration::ZERO).await.unwrap();
    assert_eq!(count_chunks(&client).await, 0);
    client.collect_uploads(Duration::ZERO).await.unwrap();
    assert!(client.list_uploads(None).await.unwrap().is_empty());
    assert!(matches!(staged.commit(PutOptions::default()).await, Err(ObjectError::UploadNotOpen(_))));
    assert!(matches!(client.get(client.lab(), &key).await, Err(ObjectError::Missing { version: 0, .. })));
}

#[tokio::test]
async fn every_put_that_races_the_collector_fails_or_stays_readable() {
    let (_pool, client, _) = start_client().await;
    let client = client.with_inline_limit(0);
    for index in 0..40u8 {
        let (key, value) = (Key::new("raw", index.to_string()).unwrap(), generate_bytes(index, 100));
        let staged = client.stage_stream(&key, &*value, &PutOptions::default()).await.unwrap();
        let commit = async {
            tokio::time::sleep(Duration::from_micros(u64::from(index) * 200)).await;
            staged.commit(PutOptions::default()).await
        };
        let (result, collected) = tokio::join!(commit, client.collect_uploads(Duration::ZERO));
        collected.unwrap();
        client.collect_uploads(Duration::ZERO).await.unwrap();
        match (result, client.get(client.lab(), &key).await) {
            (Ok(_), Ok(object)) => assert_eq!(object.read_all().await.unwrap(), value),
            (Err(ObjectError::UploadNotOpen(_)), Err(ObjectError::Missing { version: 0, .. })) => {}
            outcome => panic!("put {index} ended as {outcome:?}"),
        }
    }
}

#[tokio::test]
async fn failed_puts_and_purges_leave_no_chunks() {
    let (_pool, client, key) = start_client().await;
    let value = generate_bytes(1, CHUNK_BYTES + 1);
    let options = PutOptions { condition: Condition::Version(5), ..Default::default() };
    let result = client.put_with(&key, value.clone(), options).await;
    assert!(matches!(result, Err(ObjectError::Record(Error::Conflict { version: 0 }))), "{result:?}");
    let pieces = futures::stream::iter([Ok(&*value), Err(std::io::Error::other("read failed"))]);
    let result =
        client.put_stream(&key, tokio_util::io::StreamReader::new(pieces), PutOptions::default()).await;
    assert!(matches!(result, Err(ObjectError::Io(_))), "{result:?}");
    // A chunk that was in flight during the abort is left to the collector.
    client.collect_uploads(DEFAULT_UPLOAD_IDLE_TIMEOUT).await.unwrap();
    assert_eq!(count_chunks(&client).await, 0);

    client.put(&key, value.clone()).await.unwrap();
    client.put(&key, value).await.unwrap();
    assert_eq!(count_chunks(&client).await, 4);
    let object = client.get(client.lab(), &key).await.unwrap();
    client.purge(&key).await.unwrap();
    assert_eq!(count_chunks(&client).await, 0);
    assert!(matches!(object.read_all().await, Err(ObjectError::Missing { version: 2, .. })));
}

#[tokio::test]
async fn operations_that_are_no_longer_polled_block_no_others() {
    let (_pool, client, key) = start_client().await;
    for _ in 0..5 {
        let mut puts = FuturesUnordered::from_iter((0..50).map(|_| client.put(&key, "")));
        puts.try_next().await.unwrap();
        let put = tokio::time::timeout(Duration::from_secs(30), client.put(&key, ""));
        put.await.expect("the put is deadlocked").unwrap();
    }
}

#[tokio::test]
async fn a_history_of_several_pages_is_complete_while_it_grows() {
    let (_pool, client, key) = start_client().await;
    client.put(&key, "first").await.unwrap();
    for version_count in [1101, 2201, 3301] {
        futures::future::try_join_all((0..1100).map(|_| client.put(&key, ""))).await.unwrap();
        let history = client.get_history(client.lab(), &key).await.unwrap();
        assert!(history.iter().map(|entry| entry.info.header.version).eq((1..=version_count).rev()));
    }
    let options = jesper_client::GetOptions { version: Some(1), ..Default::default() };
    let (object, _) =
        tokio::try_join!(client.get_with(client.lab(), &key, options), client.put(&key, "")).unwrap();
    assert_eq!(object.read_all().await.unwrap(), "first");
}

#[tokio::test]
async fn collector_keeps_the_parts_that_only_index_chunks_refer_to() {
    let (pool, admin, key) = start_client().await;
    // Without the purge permission, the uploader leaves its clean-up to the collector.
    let user = Client::connect(pool.add_user("alice", "--namespace notes")).await.unwrap();
    let upload = user.create_upload(&key, PutOptions::default()).await.unwrap();
    let mut parts = vec![upload.write_part(&b"abc"[..]).await.unwrap(); 16_384];
    parts.push(upload.write_part(&b"end"[..]).await.unwrap());
    upload.write_part(&b"unused"[..]).await.unwrap();
    upload.complete(&parts, PutOptions::default()).await.unwrap();

    let chunk_count = count_chunks(&admin).await;
    admin.collect_uploads(Duration::ZERO).await.unwrap();
    assert!(admin.list_uploads(None).await.unwrap().is_empty());
    assert_eq!(count_chunks(&admin).await, chunk_count - 1);
    let object = admin.get(admin.lab(), &key).await.unwrap();
    assert_eq!(object.read_range(3 * 16_383..u64::MAX).await.unwrap(), "abcend");
}

/// Writes the value and header metadata of `version` of `key` again, as its next version.
async fn copy_version(client: &Client, key: &Key, version: u64) {
    let page = client.records().get_version(client.lab(), key, version, Default::default()).await.unwrap();
    let record = page.find_version(version).unwrap().clone();
    let operation = Operation::Put { value: record.value.unwrap(), metadata: record.header.metadata };
    client.records().write(key.clone(), operation, WriteOptions::default()).await.unwrap();
}

#[tokio::test]
async fn expiry_keeps_the_chunks_that_another_version_refers_to() {
    let (pool, client, key) = start_client().await;
    let value = generate_bytes(1, CHUNK_BYTES);
    client.put(&key, value.clone()).await.unwrap();
    copy_version(&client, &key, 1).await;
    let namespace = client.set_retention("notes", Some(Duration::ZERO)).await.unwrap();
    client.apply_retention(&namespace).await.unwrap();
    assert_eq!(pool.list_field("history lab-00:notes/value", "state"), serde_json::json!(["purged", "live"]));
    assert_eq!(count_chunks(&client).await, 1);
    assert!(client.get(client.lab(), &key).await.unwrap().read_all().await.unwrap() == value);
}

#[tokio::test]
async fn an_overwritten_chunk_stays_readable() {
    let (_pool, client, key) = start_client().await;
    let value = generate_bytes(1, CHUNK_BYTES);
    client.put(&key, value.clone()).await.unwrap();
    client.records().put(list_chunks(&client).await.remove(0).header.key, "other").await.unwrap();
    // This advances the watermark of chunk reads past the overwrite.
    client.create_upload(&key, PutOptions::default()).await.unwrap();
    assert!(client.get(client.lab(), &key).await.unwrap().read_all().await.unwrap() == value);
}

/// Leaves `upload` as a process does that dies between closing it with `request_id` and writing the manifest.
async fn close_marker(client: &Client, upload: &Upload, request_id: RequestId) {
    let key = Key::new(UPLOADS_NAMESPACE, format!("to/notes/{}", upload.id())).unwrap();
    let mut metadata = client.get_info(client.lab(), &key).await.unwrap().header.metadata;
    let state_index = metadata.len() - 2;
    metadata.splice(state_index..=state_index, encode(&(1u8, request_id)));
    let operation = Operation::Put { value: Default::default(), metadata };
    client.records().write(key, operation, WriteOptions::default()).await.unwrap();
}

#[tokio::test]
async fn an_interrupted_completion_is_repeated_or_aborted_and_its_manifest_never_applies() {
    let (pool, admin, _) = start_client().await;
    let user = Client::connect(pool.add_user("alice", "--namespace notes")).await.unwrap();
    for (has_value, is_aborted) in [(false, false), (false, true), (true, false), (true, true)] {
        let key = Key::new("notes", format!("{has_value}-{is_aborted}")).unwrap();
        if has_value {
            user.put(&key, "old").await.unwrap();
        }
        let upload = user.create_upload(&key, PutOptions::default()).await.unwrap();
        let parts = [upload.write_part(&b"new"[..]).await.unwrap()];
        let mut request_id = user.records().create_request_id();
        request_id.created_at -= if is_aborted { 0 } else { 2 * REQUEST_ID_RETENTION_US };
        close_marker(&user, &upload, request_id).await;
        if is_aborted {
            upload.abort().await.unwrap();
            let result = upload.complete(&parts, PutOptions::default()).await;
            assert!(matches!(result, Err(ObjectError::UploadNotOpen(_))), "{result:?}");
        } else {
            upload.complete(&parts, PutOptions::default()).await.unwrap();
        }
        assert!(user.list_uploads(Some("notes")).await.unwrap().is_empty());
        let options = WriteOptions { request_id: Some(request_id), ..WriteOptions::default() };
        let manifest = Operation::Put { value: "delayed".into(), metadata: Vec::new() };
        assert!(user.records().write(key.clone(), manifest, options).await.is_err());
    }
    admin.collect_uploads(Duration::ZERO).await.unwrap();
    assert_eq!(count_chunks(&admin).await, 2);
    for (name, expected) in [("false-false", "new"), ("true-false", "new"), ("true-true", "old")] {
        let object = admin.get(admin.lab(), &Key::new("notes", name).unwrap()).await.unwrap();
        assert_eq!(object.read_all().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_refused_put_without_the_purge_permission_leaves_no_open_upload() {
    let (pool, admin, key) = start_client().await;
    let user = Client::connect(pool.add_user("alice", "--namespace notes")).await.unwrap();
    let options = PutOptions { condition: Condition::Version(5), ..Default::default() };
    let result = user.put_with(&key, generate_bytes(1, CHUNK_BYTES), options).await;
    assert!(matches!(result, Err(ObjectError::Record(Error::Conflict { version: 0 }))), "{result:?}");
    assert!(admin.list_uploads(None).await.unwrap().is_empty());
    admin.collect_uploads(Duration::ZERO).await.unwrap();
    assert_eq!(count_chunks(&admin).await, 0);
}

#[tokio::test]
async fn concurrent_completions_and_an_abort_agree_on_one_outcome() {
    let (_pool, client, _) = start_client().await;
    let metadata = Metadata { user: [("site".into(), "north".into())].into(), ..Metadata::default() };
    let options = PutOptions { metadata, ..PutOptions::default() };
    for index in 0..20 {
        let key = Key::new("notes", index.to_string()).unwrap();
        let upload = client.create_upload(&key, PutOptions::default()).await.unwrap();
        let parts = [upload.write_part(&b"value"[..]).await.unwrap()];
        close_marker(&client, &upload, client.records().create_request_id()).await;
        let complete = || upload.complete(&parts, options.clone());
        let (first, second, aborted) = tokio::join!(complete(), complete(), upload.abort());
        for error in [first.as_ref().err(), second.as_ref().err(), aborted.as_ref().err()].iter().flatten() {
            assert!(matches!(error, ObjectError::UploadNotOpen(_)), "{error:?}");
        }
        assert_eq!(first.is_ok() || second.is_ok(), aborted.is_err());
        match client.get(client.lab(), &key).await {
            Ok(object) if aborted.is_err() => assert_eq!(object.read_all().await.unwrap(), "value"),
            Err(ObjectError::Missing { .. }) if aborted.is_ok() => {}
            result => {
                panic!("the abort returned {aborted:?}, and the read {:?}", result.map(|object| object.info))
            }
        }
    }
}
