//! `sync` in both directions.

mod convergence;
mod deletion;
mod local_files;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use jesper_client::{CHUNK_BYTES, Client};
use jesper_types::Key;
use serde_json::json;

use crate::data::generate_bytes;
use crate::harness::TestPool;

/// Returns the contents of each regular file below `root` by relative path.
pub fn read_tree(root: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = walkdir::WalkDir::new(root).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    // A running node can delete a file between the listing and the read.
    files
        .filter_map(|entry| {
            Some((entry.path().strip_prefix(root).unwrap().into(), fs::read(entry.path()).ok()?))
        })
        .collect()
}

fn write_file(path: PathBuf, contents: impl AsRef<[u8]>) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, contents).unwrap();
}

/// Returns the counts of copied, unchanged and deleted files.
#[track_caller]
fn run_sync(pool: &TestPool, lab_index: usize, arguments: &str) -> [u64; 3] {
    let summary =
        pool.run_line(lab_index, &format!("sync {arguments} --json")).parse_json_lines().pop().unwrap();
    ["copied_count", "unchanged_count", "deleted_count"].map(|field| summary[field].as_u64().unwrap())
}

#[test]
fn another_lab_gets_the_same_bytes_and_later_runs_copy_only_changes() {
    let pool = TestPool::start_with_namespaces();
    let (source, copy) = (pool.get_path("source"), pool.get_path("copy"));
    for index in 0..100u8 {
        write_file(
            source.join(format!("d{}/f{index}", index % 7)),
            generate_bytes(index, usize::from(index) * 50),
        );
    }
    write_file(source.join("d1.large"), generate_bytes(0, 2 * CHUNK_BYTES + 5));
    write_file(source.join("日本語 a:b\n.csv"), "\u{feff}a;b\r\n");
    write_file(source.join(OsStr::from_bytes(b"latin-1 \xe9")), "x");
    fs::set_permissions(source.join("d1/f1"), fs::Permissions::from_mode(0o755)).unwrap();
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw/data --dry-run"), [103, 0, 0]);
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw/data"), [103, 0, 0]);
    pool.put_value("raw/data2/outside", "x");
    assert_eq!(run_sync(&pool, 1, "lab-00:raw/data copy"), [103, 0, 0]);
    assert!(read_tree(&source) == read_tree(&copy));
    assert_ne!(copy.join("d1/f1").metadata().unwrap().permissions().mode() & 0o100, 0);

    write_file(source.join("d2/f2"), generate_bytes(200, 100));
    write_file(source.join("d3/f3"), generate_bytes(3, 150));
    fs::remove_file(source.join("d4/f4")).unwrap();
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw/data/"), [1, 101, 0]);
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw/data --delete"), [0, 102, 1]);
    assert_eq!(run_sync(&pool, 1, "lab-00:raw/data copy --delete --dry-run"), [1, 101, 1]);
    assert_eq!(run_sync(&pool, 1, "lab-00:raw/data copy --delete"), [1, 101, 1]);
    assert!(read_tree(&source) == read_tree(&copy));
    pool.run_line(1, "sync lab-00:raw/typo copy --delete").assert_failure(3, "no key starts with");
    pool.run_line(0, "sync typo lab-00:raw/data --delete").assert_failure(1, "typo");
    assert_eq!(run_sync(&pool, 1, "lab-00:raw/data copy --checksum"), [0, 102, 0]);
}

#[test]
fn unsafe_keys_and_links_stay_inside_the_directories() {
    let pool = TestPool::start_with_namespaces();
    let (copy, outside) = (pool.get_path("copy"), pool.get_path("outside"));
    write_file(outside.join("target"), "original");
    fs::create_dir(&copy).unwrap();
    symlink(&outside, copy.join("directory-link")).unwrap();
    symlink(outside.join("target"), copy.join("file-link")).unwrap();
    let absolute = outside.join("absolute");
    for key in ["../outside/relative", absolute.to_str().unwrap(), "directory-link/x", "file-link", "safe"] {
        pool.put_value(&format!("raw/{key}"), "new");
    }
    pool.run_line(1, "sync lab-00:raw copy").assert_failure(1, "3 files failed");
    assert_eq!(read_tree(&outside), BTreeMap::from([("target".into(), b"original".to_vec())]));
    assert_eq!(run_sync(&pool, 0, "copy lab-00:notes"), [2, 0, 0]);
    assert_eq!(pool.list_field("ls lab-00:notes", "key"), json!(["file-link", "safe"]));
    assert_eq!(run_sync(&pool, 0, "copy lab-00:notes --follow-symlinks"), [1, 2, 0]);
}

#[tokio::test]
async fn an_interrupted_download_continues_and_a_damaged_one_is_discarded() {
    let pool = TestPool::start_with_namespaces();
    let value = generate_bytes(1, 3 * CHUNK_BYTES);
    write_file(pool.get_path("source/large"), &value);
    run_sync(&pool, 0, "source lab-00:raw");
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let header = client.get_info(client.lab(), &Key::new("raw", "large").unwrap()).await.unwrap().header;
    let partial_name = format!(".jesper-partial-{}", hex::encode(&header.compute_hash()[..16]));

    write_file(pool.get_path("intact").join(&partial_name), &value[..value.len() - 1000]);
    assert_eq!(pool.list_field("sync lab-00:raw intact", "copied_bytes"), json!([1000]));
    assert!(read_tree(&pool.get_path("intact")) == read_tree(&pool.get_path("source")));

    write_file(pool.get_path("damaged").join(&partial_name), [0; 1000]);
    pool.run_line(0, "sync lab-00:raw damaged").assert_failure(6, "discarded");
    assert!(read_tree(&pool.get_path("damaged")).is_empty());
    assert_eq!(run_sync(&pool, 0, "lab-00:raw damaged"), [1, 0, 0]);
}

#[test]
fn recursive_purge_finishes_while_its_listing_waits_for_the_writes() {
    let pool = TestPool::start_with_namespaces();
    (0..2500).for_each(|index| write_file(pool.get_path(&format!("source/{index}")), "x"));
    write_file(pool.get_path("source/0.large"), generate_bytes(0, 4 * CHUNK_BYTES));
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw"), [2501, 0, 0]);
    assert_eq!(pool.run_line(0, "rm -r --purge lab-00:raw").into_text().lines().count(), 2501);
    assert_eq!(pool.list_field("ls lab-00:_chunks", "key"), json!([]));
}
