//! How `put`, `get` and `sync` read and replace local files.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::process::Command;

use jesper_client::CHUNK_BYTES;
use rustix::fs::{XattrFlags, getxattr, setxattr};
use serde_json::json;

use super::deletion::run_in_sandbox;
use super::{read_tree, run_sync, write_file};
use crate::data::generate_bytes;
use crate::harness::{TestPool, run_command};

/// Returns a command in which `call` has a fault on the paths that match `path_pattern`.
fn build_faulty_command(pool: &TestPool, call: &str, path_pattern: &str, command_line: &str) -> Command {
    let library = pool.get_path("inject_file_faults.so");
    if !library.exists() {
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-x", "c", "-", "-o"]).arg(&library);
        run_command(&mut compiler, include_bytes!("inject_file_faults.c")).assert_success();
    }
    let mut command = pool.build_command(0);
    command.args(command_line.split(' ')).env("LD_PRELOAD", library);
    command.env("FAULT_CALL", call).env("FAULT_PATH_PATTERN", path_pattern);
    command
}

#[test]
fn a_file_that_changes_while_it_is_read_is_not_saved() {
    let pool = TestPool::start_with_namespaces();
    let build_command = |command_line| build_faulty_command(&pool, "read", "*/source/a", command_line);
    for size in [10, 3 * CHUNK_BYTES] {
        write_file(pool.get_path("source/a"), generate_bytes(0, size));
        for command_line in ["put source/a lab-00:raw/a", "sync source lab-00:raw"] {
            run_command(&mut build_command(command_line), &[]).assert_failure(1, "changed while it was read");
        }
        let stdin = File::open(pool.get_path("source/a")).unwrap();
        assert_eq!(build_command("put - lab-00:raw/a").stdin(stdin).output().unwrap().status.code(), Some(1));
    }
    for namespace in ["raw", "_chunks"] {
        assert_eq!(pool.list_field(&format!("ls lab-00:{namespace}"), "key"), json!([]));
    }
}

#[test]
fn a_repeated_sync_reads_no_unchanged_file() {
    let pool = TestPool::start_with_namespaces();
    write_file(pool.get_path("source/a"), "value");
    for (command_line, path) in [("sync source lab-00:raw", "source/a"), ("sync lab-00:raw copy", "copy/a")] {
        pool.run_line(0, command_line).assert_success();
        for _ in 0..2 {
            run_command(&mut build_faulty_command(&pool, "read", "*/a", command_line), &[]).assert_success();
        }
        assert_eq!(fs::read(pool.get_path(path)).unwrap(), b"value");
    }
}

#[test]
fn a_download_to_tmpfs_is_read_again_in_each_run() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("raw/a", "value");
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let command_line = format!("sync lab-00:raw {}", directory.path().display());
    pool.run_line(0, &command_line).assert_success();
    // The fault modifies a file that is read, so the download replaces it.
    let get_inode = || directory.path().join("a").metadata().unwrap().ino();
    let first_inode = get_inode();
    run_command(&mut build_faulty_command(&pool, "read", "*/a", &command_line), &[]).assert_success();
    assert_ne!(get_inode(), first_inode);
}

#[test]
fn an_unreadable_file_is_replaced_by_a_download_and_fails_an_upload() {
    let pool = TestPool::start_with_namespaces();
    let path = pool.get_path("copy/a");
    let run_unprivileged = |command_line| run_in_sandbox(&pool, &["--cap-drop", "ALL"], command_line);
    pool.put_value("raw/a", "value");
    write_file(path.clone(), "local");
    fs::set_permissions(&path, Permissions::from_mode(0o200)).unwrap();
    run_unprivileged("sync copy lab-00:raw").assert_failure(1, "Permission denied");
    run_unprivileged("sync lab-00:raw copy").assert_success();
    fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"value");
}

#[test]
fn put_to_a_prefix_appends_the_file_name() {
    let pool = TestPool::start_with_namespaces();
    for (name, prefix) in [("a.csv", "up/"), ("b.csv", "up/"), ("c.csv", "")] {
        write_file(pool.get_path("source").join(name), name);
        pool.run_line(0, &format!("put source/{name} lab-00:raw/{prefix}")).assert_success();
    }
    pool.run_with_stdin(0, &["put", "-", "lab-00:raw/up/"], b"value").assert_failure(2, "is a prefix");
    assert_eq!(pool.list_field("ls lab-00:raw", "key"), json!(["c.csv", "up/a.csv", "up/b.csv"]));
}

#[test]
fn a_failed_fsync_or_close_is_reported_and_keeps_the_old_file() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("raw/a", "new value");
    pool.run_line(0, "snapshot create cited --namespace raw").assert_success();
    pool.run_line(0, "snapshot export cited -o export").assert_success();
    for command_line in [
        "get lab-00:raw/a -o output/raw/a",
        "get lab-00:raw/a --proof output/raw/a",
        "sync lab-00:raw output/raw",
        "snapshot export cited -o output/raw/a",
        "snapshot verify export --pool pool/pool.toml --extract output",
    ] {
        write_file(pool.get_path("output/raw/a"), "old");
        let expected = read_tree(&pool.get_path("output"));
        let assert_fails = |call, path_pattern| {
            run_command(&mut build_faulty_command(&pool, call, path_pattern, command_line), &[])
                .assert_failure(1, "os error 5");
        };
        for call in ["fsync", "close"] {
            assert_fails(call, "*/output/raw/*");
            assert_eq!(read_tree(&pool.get_path("output")), expected, "{call} in {command_line}");
        }
        assert_fails("fsync", "*/output/raw");
    }
}

#[test]
fn a_replaced_file_keeps_its_mode_group_and_acl() {
    const ACL_NAME: &str = "system.posix_acl_access";
    // user::rw-, user:4321:r--, group::---, mask::r--, other::---
    const ACL: &str =
        "0200000001000600ffffffff02000400e110000004000000ffffffff10000400ffffffff20000000ffffffff";
    let pool = TestPool::start_with_namespaces();
    let (source, copy) = (pool.get_path("source/a"), pool.get_path("copy/a"));
    write_file(source.clone(), "new value");
    run_sync(&pool, 0, "source lab-00:notes");
    let get_permissions = || {
        let (metadata, mut acl) = (copy.metadata().unwrap(), [0; 64]);
        (metadata.mode(), metadata.gid(), getxattr(&copy, ACL_NAME, &mut acl).map(|_| acl))
    };
    for (mode, acl) in [(0o600, None), (0o664, None), (0o600, Some(hex::decode(ACL).unwrap()))] {
        for command_line in ["sync lab-00:notes copy", "get lab-00:notes/a -o copy/a"] {
            write_file(copy.clone(), "old");
            fs::set_permissions(&copy, Permissions::from_mode(mode)).unwrap();
            // These need root, and a file system with ACLs.
            let _ = chown(&copy, None, Some(4321));
            let _ = acl.as_ref().map(|acl| setxattr(&copy, ACL_NAME, acl, XattrFlags::empty()));
            let expected = get_permissions();
            pool.run_line(0, command_line).assert_success();
            assert_eq!((fs::read(&copy).unwrap(), get_permissions()), (b"new value".into(), expected));
        }
    }
    fs::set_permissions(&copy, Permissions::from_mode(0o600)).unwrap();
    fs::set_permissions(&source, Permissions::from_mode(0o755)).unwrap();
    run_sync(&pool, 0, "source lab-00:notes");
    run_sync(&pool, 0, "lab-00:notes copy");
    assert_eq!(get_permissions().0 & 0o777, 0o700);
}

#[test]
fn get_writes_through_a_dangling_link_and_into_a_pipe() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("raw/a", "value");
    symlink("disk/a", pool.get_path("link")).unwrap();
    pool.run_line(0, "get lab-00:raw/a -o link").assert_failure(1, "cannot write link");
    fs::create_dir(pool.get_path("disk")).unwrap();
    pool.run_line(0, "get lab-00:raw/a -o link").assert_success();
    assert_eq!(fs::read(pool.get_path("disk/a")).unwrap(), b"value");
    assert_eq!(pool.run_line(0, "get lab-00:raw/a -o /dev/stdout").into_text(), "value");
}

#[test]
fn a_closed_stdout_skips_no_receipt_or_proof() {
    let pool = TestPool::start_with_namespaces();
    // The listing exceeds the output buffer.
    (0..400).for_each(|index| write_file(pool.get_path(&format!("source/{index:0200}")), ""));
    run_sync(&pool, 0, "source lab-00:raw");
    for command_line in ["put - lab-00:raw/a --receipt proof", "ls lab-00:raw --proof proof"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = pool.build_command(0).args(command_line.split(' ')).stdout(writer).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        pool.run_line(0, "verify proof --pool pool/pool.toml").assert_success();
        fs::remove_file(pool.get_path("proof")).unwrap();
    }
}
