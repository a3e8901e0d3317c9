//! `sync --delete` deletes only what it has read the source to lack.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::process::Command;

use jesper_types::{encode, hash_object};
use serde_json::json;

use super::{run_sync, write_file};
use crate::harness::{EXECUTABLE, Output, TestPool, run_command};

const UPLOAD: &str = "sync source lab-00:raw --delete";

#[test]
fn an_empty_directory_deletes_its_keys_only_if_it_held_the_files() {
    let pool = TestPool::start_with_namespaces();
    for name in ["disk/run/a", "emptied/b", "kept"] {
        write_file(pool.get_path("source").join(name), name);
    }
    pool.run_line(0, UPLOAD).assert_success();
    fs::remove_file(pool.get_path("source/emptied/b")).unwrap();
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw"), [0, 2, 0]);
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw --delete"), [0, 2, 1]);

    for (mount_point, expected_keys) in
        [("source/disk", json!(["disk/run/a", "kept"])), ("source", json!(["kept"]))]
    {
        let unmounted = pool.get_path(&format!("unmounted-{}", mount_point.len()));
        fs::rename(pool.get_path(mount_point), unmounted).unwrap();
        fs::create_dir_all(pool.get_path(mount_point).join("run")).unwrap();
        for _ in 0..2 {
            pool.run_line(0, UPLOAD).assert_failure(1, "kept 1 keys");
        }
        assert_eq!(pool.list_field("ls lab-00:raw", "key"), expected_keys);
        assert_eq!(run_sync(&pool, 0, "source lab-00:raw --delete --force")[2], 1);
    }
}

#[test]
fn an_unmounted_disk_keeps_its_keys_although_its_mount_point_has_files() {
    let pool = TestPool::start_with_namespaces();
    write_file(pool.get_path("source/disk/run/stray"), "written while unmounted");
    for (source, namespace) in [("source", "lab-00:raw"), ("source/disk/run", "lab-00:notes")] {
        let script = r#"mkdir source/disk/run && echo 1 > source/disk/run/a && exec "$@""#;
        let mut command = Command::new("bwrap");
        command.current_dir(pool.get_path("")).env("JESPER_CONFIG", pool.get_client_config_path(0));
        command.args(["--dev-bind", "/", "/", "--tmpfs"]).arg(pool.get_path("source/disk"));
        command.args(["sh", "-c", script, "sh", EXECUTABLE, "sync", source, namespace]);
        run_command(&mut command, &[]).assert_success();

        assert_eq!(run_sync(&pool, 0, &format!("{source} {namespace}")), [1, 0, 0]);
        for _ in 0..2 {
            pool.run(0, &["sync", source, namespace, "--delete"]).assert_failure(1, "is not mounted");
        }
        assert_eq!(run_sync(&pool, 0, &format!("{source} {namespace} --delete --force")), [0, 1, 1]);
    }
}

#[test]
fn another_disk_at_the_same_mount_point_deletes_no_key() {
    let pool = TestPool::start_with_namespaces();
    write_file(pool.get_path("source/disk/run/hidden"), "");
    let disks = ["a", "b"].map(|name| {
        let disk = tempfile::tempdir_in("/dev/shm").unwrap();
        write_file(disk.path().join("run").join(name), name);
        disk
    });
    for arguments in ["source lab-00:raw", "source/disk/run lab-00:notes"] {
        let sync_disk = |disk_index: usize, flags: &str| {
            let mut command = Command::new("bwrap");
            command.current_dir(pool.get_path("")).env("JESPER_CONFIG", pool.get_client_config_path(0));
            command.args(["--dev-bind", "/", "/", "--bind"]).arg(disks[disk_index].path());
            command.arg(pool.get_path("source/disk")).args([EXECUTABLE, "sync"]);
            run_command(command.args(format!("{arguments} {flags}").split_whitespace()), &[])
        };
        run_sync(&pool, 0, arguments);
        sync_disk(0, "--delete").assert_failure(1, "another file system");
        assert_eq!(sync_disk(0, "--delete --force --json").parse_json()["deleted_count"], 1);
        sync_disk(1, "").assert_success();
        for _ in 0..2 {
            sync_disk(1, "--delete").assert_failure(1, "another file system");
        }
        let summary = sync_disk(0, "--delete --json").parse_json();
        assert_eq!([&summary["unchanged_count"], &summary["deleted_count"]], [1, 1]);
    }
}

#[test]
fn ignored_links_and_existing_directories_keep_their_keys() {
    let pool = TestPool::start_with_namespaces();
    for name in ["disk/a", "source/directory/b", "source/link2"] {
        write_file(pool.get_path(name), name);
    }
    symlink("../disk", pool.get_path("source/link")).unwrap();
    pool.put_value("raw/directory/", "");
    pool.put_value("raw/removed/", "");
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw --delete -L"), [3, 0, 1]);

    fs::remove_file(pool.get_path("source/link2")).unwrap();
    pool.run_line(0, UPLOAD).assert_failure(1, "kept 1 keys");
    fs::rename(pool.get_path("disk"), pool.get_path("unmounted")).unwrap();
    pool.run_line(0, &format!("{UPLOAD} -L --force")).assert_failure(1, "kept 1 keys");
    fs::create_dir(pool.get_path("disk")).unwrap();
    pool.run_line(0, &format!("{UPLOAD} -L")).assert_failure(1, "kept 1 keys");
    assert_eq!(pool.list_field("ls lab-00:raw", "key"), json!(["directory/", "directory/b", "link/a"]));
}

#[test]
fn a_download_does_not_delete_a_file_that_it_reached_through_a_link() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("raw/latest/a", "value");
    run_sync(&pool, 0, "lab-00:raw copy");
    fs::rename(pool.get_path("copy/latest"), pool.get_path("copy/run1")).unwrap();
    symlink("run1", pool.get_path("copy/latest")).unwrap();
    pool.run_line(0, "sync lab-00:raw copy --delete").assert_failure(1, "symbolic link");
    assert_eq!(fs::read(pool.get_path("copy/latest/a")).unwrap(), b"value");
}

#[test]
fn a_download_deletes_nothing_if_an_object_is_unreadable() {
    let pool = TestPool::start_with_namespaces();
    for path in ["raw/a/b", "raw/purged", "notes/private"] {
        pool.put_value(path, "value");
    }
    pool.run_line(0, "snapshot create cited --namespace raw").assert_success();
    pool.run_line(0, "rm --purge lab-00:raw/purged").assert_success();
    write_file(pool.get_path("copy/a"), "local");
    pool.run_line(1, "sync lab-00:raw copy --delete --snapshot cited").assert_failure(3, "purged");
    pool.run_line(1, "sync lab-00:notes copy --delete").assert_exit_code(8);
    assert_eq!(fs::read(pool.get_path("copy/a")).unwrap(), b"local");
}

/// Runs `sync` with the directory `disk` bind-mounted at `mount_point`. Both are in the pool's file system.
fn run_with_mount(pool: &TestPool, disk: &str, mount_point: &str, command_line: &str) -> Output {
    let [disk, mount_point] = [disk, mount_point].map(|name| pool.get_path(name));
    run_in_sandbox(pool, &["--bind", disk.to_str().unwrap(), mount_point.to_str().unwrap()], command_line)
}

pub fn run_in_sandbox(pool: &TestPool, bwrap_arguments: &[&str], command_line: &str) -> Output {
    let mut command = Command::new("bwrap");
    command.current_dir(pool.get_path("")).env("JESPER_CONFIG", pool.get_client_config_path(0));
    command.args(["--dev-bind", "/", "/"]).args(bwrap_arguments);
    run_command(command.arg(EXECUTABLE).args(command_line.split(' ')), &[])
}

#[test]
fn a_bind_mount_of_a_directory_on_itself_changes_no_mount_point() {
    let pool = TestPool::start_with_namespaces();
    for name in ["disk/a", "disk/b", "disk/c", "source/file", "source/disk/stray"] {
        write_file(pool.get_path(name), name);
    }
    let paths = ["disk", "source", "source/disk"].map(|name| pool.get_path(name));
    let [disk, source, mount_point] = paths.each_ref().map(|path| path.to_str().unwrap());
    let (bind_source, bind_disk) = (["--ro-bind", source, source], ["--bind", disk, mount_point]);
    run_in_sandbox(&pool, &bind_disk, UPLOAD).assert_success();
    fs::remove_file(pool.get_path("disk/a")).unwrap();
    run_in_sandbox(&pool, &[bind_source, bind_source, bind_disk, bind_disk].concat(), UPLOAD)
        .assert_success();
    run_with_mount(&pool, "source/disk", "source/disk", UPLOAD).assert_failure(1, "is not mounted");
    fs::remove_file(pool.get_path("disk/b")).unwrap();
    run_in_sandbox(&pool, &bind_disk, UPLOAD).assert_success();
    assert_eq!(pool.list_field("ls lab-00:raw", "key"), json!(["disk/c", "file"]));
}

#[test]
fn a_bind_mount_keeps_its_keys_also_behind_a_link() {
    let pool = TestPool::start_with_namespaces();
    for name in ["a/run/a", "b/run/b", "source/disk/run/stray", "outside/run/stray"] {
        write_file(pool.get_path(name), name);
    }
    symlink("disk/run", pool.get_path("source/internal")).unwrap();
    symlink("../outside/run", pool.get_path("source/external")).unwrap();
    for (mount_point, namespace, key_count) in [("source/disk", "raw", 2), ("outside", "notes", 1)] {
        let upload = format!("sync source lab-00:{namespace} --delete -L");
        let list_keys =
            || pool.list_field(&format!("ls lab-00:{namespace}"), "key").as_array().unwrap().clone();
        let count_disk_keys =
            || list_keys().iter().filter(|key| key.as_str().unwrap().ends_with("/a")).count();
        run_with_mount(&pool, "a", mount_point, &upload).assert_success();
        pool.run_line(0, &upload).assert_failure(1, "is not mounted");
        run_with_mount(&pool, "b", mount_point, &upload).assert_failure(1, "another file system");
        assert_eq!(count_disk_keys(), key_count);
        run_with_mount(&pool, "a", mount_point, &upload).assert_success();
    }
    fs::remove_file(pool.get_path("source/external")).unwrap();
    assert_eq!(run_sync(&pool, 0, "source lab-00:notes --delete -L"), [0, 2, 1]);
}

#[test]
fn without_state_only_an_equal_file_confirms_a_directory() {
    let pool = TestPool::start_with_namespaces();
    for name in ["disk/a", "disk/same-name", "kept", "removed/b"] {
        write_file(pool.get_path("source").join(name), "first");
    }
    pool.run_line(0, UPLOAD).assert_success();
    fs::remove_dir_all(pool.get_path("pool/lab-00/state/sync")).unwrap();
    fs::remove_dir_all(pool.get_path("source/removed")).unwrap();
    fs::remove_file(pool.get_path("source/disk/a")).unwrap();
    write_file(pool.get_path("source/disk/same-name"), "other");
    // The files that these runs upload confirm nothing.
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw"), [1, 1, 0]);
    for _ in 0..2 {
        pool.run_line(0, UPLOAD).assert_failure(1, "kept 1 keys");
    }
    assert_eq!(pool.list_field("ls lab-00:raw", "key"), json!(["disk/a", "disk/same-name", "kept"]));
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw --delete --force"), [0, 2, 1]);
    fs::remove_file(pool.get_path("source/disk/same-name")).unwrap();
    assert_eq!(run_sync(&pool, 0, "source lab-00:raw --delete"), [0, 1, 1]);
}

#[test]
fn a_state_of_version_2_keeps_its_mount_points_and_no_file_fingerprint() {
    let pool = TestPool::start_with_namespaces();
    for name in ["disk/a", "file"] {
        write_file(pool.get_path("source").join(name), "first");
    }
    pool.run_line(0, UPLOAD).assert_success();
    fs::remove_dir_all(pool.get_path("source/disk")).unwrap();
    let source = pool.get_path("source").canonicalize().unwrap();
    let modified = source.join("file").metadata().unwrap().modified().unwrap();
    write_file(source.join("file"), "other");
    fs::File::open(source.join("file")).unwrap().set_modified(modified).unwrap();

    let metadata = source.join("file").metadata().unwrap();
    let [modified_ns, changed_ns] =
        [(metadata.mtime(), metadata.mtime_nsec()), (metadata.ctime(), metadata.ctime_nsec())]
            .map(|(seconds, fraction)| i128::from(seconds) * 1_000_000_000 + i128::from(fraction));
    let fields =
        (metadata.ino(), metadata.len(), modified_ns, changed_ns, *blake3::hash(b"first").as_bytes());
    let wrong_fingerprint: [u8; 16] = hash_object("jesper.sync-file", &fields).as_chunks().0[0];
    let mount_point = (source.join("disk").into_os_string().into_encoded_bytes(), Some([1u8; 32]));
    let state_file = fs::read_dir(pool.get_path("pool/lab-00/state/sync")).unwrap().next().unwrap().unwrap();
    fs::write(state_file.path(), encode(&(2u8, vec![wrong_fingerprint], vec![mount_point]))).unwrap();
    for _ in 0..2 {
        pool.run_line(0, UPLOAD).assert_failure(1, "is not mounted");
        assert_eq!(pool.run_line(0, "get lab-00:raw/file").into_text(), "other");
    }
}
