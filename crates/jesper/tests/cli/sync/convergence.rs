//! One `sync --delete` in each direction reproduces every change of the source.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use jesper_client::{Client, Metadata, PutOptions};
use jesper_types::Key;
use serde_json::json;

use super::{read_tree, run_sync, write_file};
use crate::data::generate_bytes;
use crate::harness::TestPool;

/// Returns the checksum, modification time and executable bit of each file.
fn describe_tree(root: &Path) -> BTreeMap<PathBuf, (blake3::Hash, SystemTime, bool)> {
    let describe_file = |(name, contents): (PathBuf, Vec<u8>)| {
        let metadata = root.join(&name).metadata().unwrap();
        (name, (blake3::hash(&contents), metadata.modified().unwrap(), metadata.mode() & 0o100 != 0))
    };
    read_tree(root).into_iter().map(describe_file).collect()
}

fn set_modified_time(path: PathBuf, time: SystemTime) {
    File::open(path).unwrap().set_modified(time).unwrap();
}

#[track_caller]
fn assert_converges(pool: &TestPool) {
    for arguments in ["source lab-00:raw --delete", "lab-00:raw copy --delete"] {
        let expected_counts = run_sync(pool, 0, &format!("{arguments} --dry-run"));
        assert_eq!(run_sync(pool, 0, arguments), expected_counts, "{arguments}");
        assert_eq!(pool.list_field(&format!("sync {arguments} --dry-run"), "action"), json!([null]));
    }
    assert_eq!(describe_tree(&pool.get_path("copy")), describe_tree(&pool.get_path("source")));
}

#[test]
fn changes_of_attributes_alone_are_copied() {
    let pool = TestPool::start_with_namespaces();
    let paths = ["source/small", "source/large"].map(|name| pool.get_path(name));
    write_file(paths[0].clone(), "value");
    write_file(paths[1].clone(), generate_bytes(0, jesper_client::CHUNK_BYTES + 1));
    assert_converges(&pool);
    fs::hard_link(pool.get_path("copy/small"), pool.get_path("backup")).unwrap();
    for mode in [0o755, 0o644] {
        paths.iter().for_each(|path| fs::set_permissions(path, Permissions::from_mode(mode)).unwrap());
        assert_converges(&pool);
        assert_eq!(pool.get_path("backup").metadata().unwrap().mode() & 0o111, 0);
    }
    let offset = Duration::from_millis(86_400_123);
    for time in [SystemTime::UNIX_EPOCH + offset, SystemTime::UNIX_EPOCH - offset] {
        paths.iter().for_each(|path| set_modified_time(path.clone(), time));
        assert_converges(&pool);
    }
}

#[test]
fn new_contents_with_the_old_size_and_time_are_copied() {
    let pool = TestPool::start_with_namespaces();
    for contents in ["first", "other"] {
        write_file(pool.get_path("source/a"), contents);
        set_modified_time(pool.get_path("source/a"), SystemTime::UNIX_EPOCH);
        assert_converges(&pool);
    }
    write_file(pool.get_path("copy/a"), "local");
    set_modified_time(pool.get_path("copy/a"), SystemTime::UNIX_EPOCH);
    assert_converges(&pool);

    for entry in fs::read_dir(pool.get_path("pool/lab-00/state/sync")).unwrap() {
        fs::write(entry.unwrap().path(), "corrupt").unwrap();
    }
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw"), [0, 1, 0]);
    assert_eq!(run_sync(&pool, 0, "lab-00:raw copy"), [0, 1, 0]);
}

#[test]
fn a_file_and_a_directory_replace_each_other() {
    let pool = TestPool::start_with_namespaces();
    for names in [&["a", "b/c/d", "e/f/g"][..], &["a/x/y", "a/z", "b"], &["a", "b/c"]] {
        let _ = fs::remove_dir_all(pool.get_path("source"));
        names.iter().for_each(|name| write_file(pool.get_path("source").join(name), name));
        assert_converges(&pool);
    }
    assert!(!pool.get_path("copy/e").exists());

    let expected = read_tree(&pool.get_path("copy"));
    pool.put_value("raw/a/x", "conflict");
    pool.run_line(0, "sync lab-00:raw copy --delete").assert_failure(1, "as a file and as a directory");
    pool.run_line(0, "rm lab-00:raw/a").assert_success();
    pool.run_line(0, "sync lab-00:raw copy").assert_failure(1, "as a file and as a directory");
    assert_eq!(read_tree(&pool.get_path("copy")), expected);
}

#[test]
fn values_without_a_checksum_are_compared_by_their_contents() {
    let pool = TestPool::start_with_namespaces();
    for namespace in ["raw", "notes"] {
        let sizes = [("small", 10), ("large", jesper_client::CHUNK_BYTES + 1)];
        for (name, size) in sizes {
            let address = format!("lab-00:{namespace}/{name}");
            pool.run_with_stdin(0, &["put", "-", &address], &generate_bytes(1, size)).assert_success();
        }
        let (download, upload) =
            (format!("lab-00:{namespace} {namespace}"), format!("{namespace} lab-00:{namespace}"));
        assert_eq!(run_sync(&pool, 0, &download), [2, 0, 0]);
        assert_eq!(run_sync(&pool, 0, &format!("{download} --checksum")), [0, 2, 0]);
        assert_eq!(run_sync(&pool, 0, &upload), [0, 2, 0]);
        for arguments in [download, upload] {
            for (name, size) in sizes {
                let path = pool.get_path(namespace).join(name);
                let modified = path.metadata().unwrap().modified().unwrap();
                write_file(path.clone(), generate_bytes(2, size));
                set_modified_time(path, modified);
            }
            assert_eq!(run_sync(&pool, 0, &arguments), [2, 0, 0], "{arguments}");
        }
    }
}

#[tokio::test]
async fn an_upload_of_equal_contents_keeps_the_metadata() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let (key, path) = (Key::new("raw", "a").unwrap(), pool.get_path("source/a"));
    let user = BTreeMap::from([("instrument".to_owned(), "nmr".to_owned())]);
    let metadata = Metadata { user: user.clone(), system: [("etag".into(), "1".into())].into() };
    client.put_with(&key, "first", PutOptions { metadata, ..PutOptions::default() }).await.unwrap();
    for (contents, mode, is_kept) in [("first", 0o755, true), ("first", 0o644, true), ("other", 0o644, false)]
    {
        write_file(path.clone(), contents);
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        assert_converges(&pool);
        let metadata = client.get_info(client.lab(), &key).await.unwrap().metadata;
        assert_eq!([metadata.user == user, metadata.system.contains_key("etag")], [is_kept; 2]);
    }
}
