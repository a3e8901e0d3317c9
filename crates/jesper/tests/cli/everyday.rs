//! `du`, `ls --depth`, `find`, `cp`, `mv` and `sync --exclude`, and addresses in snapshots.

use std::process::Stdio;

use jesper_client::{Client, PutOptions};
use jesper_types::Key;
use serde_json::Value;

use crate::harness::{Output, TestPool, wait_until};

struct DataPool(TestPool);

impl DataPool {
    /// Saves each of `keys` in the shared namespace `raw`, with the key as its value.
    fn start(keys: &[&str]) -> Self {
        let pool = Self(TestPool::start());
        pool.run_line("namespace create raw --shared").assert_success();
        pool.run_line("namespace create private").assert_success();
        keys.iter().for_each(|key| pool.put_value(&format!("lab-00:raw/{key}"), key.as_bytes()));
        pool
    }

    fn run_line(&self, command_line: &str) -> Output {
        self.run_as(0, command_line)
    }

    fn run_as(&self, lab_index: usize, command_line: &str) -> Output {
        self.0.run(lab_index, &Vec::from_iter(command_line.split(' ')))
    }

    fn put_value(&self, arguments: &str, value: &[u8]) {
        let arguments = Vec::from_iter(["put", "-"].into_iter().chain(arguments.split(' ')));
        self.0.run_with_stdin(0, &arguments, value).assert_success();
    }

    fn read_rows(&self, command_line: &str) -> Vec<Value> {
        self.run_line(&format!("{command_line} --json")).parse_json_lines()
    }

    /// Returns the keys that the command prints, joined by spaces.
    fn list_keys(&self, command_line: &str) -> String {
        Vec::from_iter(self.read_rows(command_line).iter().map(|row| row["key"].as_str().unwrap())).join(" ")
    }

    fn write_file(&self, name: &str) {
        let path = self.0.get_path(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, name).unwrap();
    }

    fn list_files(&self, directory: &str) -> String {
        let root = self.0.get_path(directory);
        let entries = walkdir::WalkDir::new(&root).sort_by_file_name().into_iter().map(Result::unwrap);
        let files = entries.filter(|entry| entry.file_type().is_file());
        Vec::from_iter(files.map(|file| file.path().strip_prefix(&root).unwrap().display().to_string()))
            .join(" ")
    }
}

#[test]
fn du_attributes_every_byte_of_the_quota() {
    const LARGE_BYTES: u64 = 3 << 20;
    let pool = DataPool::start(&["top", "small/a", "small/deleted"]);
    pool.put_value("lab-00:raw/small/a", b"12");
    pool.run_line("rm lab-00:raw/small/deleted").assert_success();
    for address in ["raw/large/a", "raw/large/a", "raw/large/a", "raw/purged/a", "private/a"] {
        pool.put_value(&format!("lab-00:{address}"), &vec![7; LARGE_BYTES as usize]);
    }
    pool.run_line("rm --purge lab-00:raw/purged/a").assert_success();
    pool.run_line("snapshot create v1").assert_success();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(pool.0.get_client_config_path(0)).await.unwrap();
        let (key, value) = (Key::new("raw", "pending/a").unwrap(), vec![7; 2 << 20]);
        drop(client.stage_stream(&key, &value[..], &PutOptions::default()).await.unwrap());
    });
    let sum_bytes = |rows: &[Value]| -> u64 {
        let fields = ["live_bytes", "old_bytes", "header_bytes", "upload_bytes"];
        rows.iter().flat_map(|row| fields.map(|field| row[field].as_u64().unwrap())).sum()
    };
    wait_until("the namespaces add up to the used quota", || {
        pool.read_rows("status")[0]["quota"]["used_bytes"] == sum_bytes(&pool.read_rows("du"))
    });
    let (namespaces, directories) = (pool.read_rows("du"), pool.read_rows("du lab-00:raw"));
    let find_row = |rows: &[Value], name: &str| rows.iter().find(|row| row["name"] == name).unwrap().clone();
    let get_mebibytes = |row: Value| {
        ["live_bytes", "old_bytes", "upload_bytes"].map(|field| row[field].as_u64().unwrap() >> 20)
    };
    assert_eq!(sum_bytes(&directories), sum_bytes(&[find_row(&namespaces, "raw")]));
    assert_eq!(get_mebibytes(find_row(&namespaces, "raw")), [3, 6, 2]);
    assert_eq!(find_row(&namespaces, "private")["old_bytes"], 0);
    assert_eq!(get_mebibytes(find_row(&directories, "large/")), [3, 6, 0]);
    assert_eq!(get_mebibytes(find_row(&directories, "pending/")), [0, 0, 2]);
    let small = find_row(&directories, "small/");
    assert_eq!([&small["key_count"], &small["live_bytes"], &small["old_bytes"]], [1, 2, 20]);
    assert_eq!(find_row(&directories, ".")["live_bytes"], 3);
    assert_eq!(pool.read_rows("du lab-00:raw/large"), [find_row(&directories, "large/")]);
    pool.run_line("du lab-00:missing").assert_failure(3, "does not exist");
    pool.run_as(1, "du lab-00:raw").assert_failure(8, "your own lab");
}

#[test]
fn ls_and_find_select_by_depth_name_and_metadata() {
    let pool = DataPool::start(&["a.csv", "d.txt", "d/b.csv", "d/e/c.csv", "d/e/f/g", "d2/csv"]);
    assert_eq!(pool.list_keys("ls lab-00:raw --depth 1"), "a.csv d.txt d/ d2/");
    assert_eq!(pool.list_keys("ls lab-00:raw/d/ --depth 2"), "d/b.csv d/e/c.csv d/e/f/");
    assert_eq!(pool.list_keys("ls lab-00:raw --depth 1 --start d --limit 2"), "d.txt d/");
    assert_eq!(pool.read_rows("ls lab-00:raw/d2 --depth 1")[0]["is_directory"], true);
    pool.run_line("ls lab-00:raw --depth 0").assert_exit_code(2);

    assert_eq!(pool.list_keys("find lab-00:raw --name *.csv"), "a.csv d/b.csv d/e/c.csv");
    assert_eq!(pool.list_keys("find lab-00:raw/d/ --name [b-d].*"), "d/b.csv d/e/c.csv");
    for (name, metadata) in
        [("a", "sample=S7 --metadata day=1"), ("b", "sample=S7 --metadata day=2"), ("c", "day=1")]
    {
        pool.put_value(&format!("lab-00:private/{name} --metadata {metadata}"), b"");
    }
    assert_eq!(pool.list_keys("find lab-00:private --where sample=S7"), "a b");
    assert_eq!(pool.list_keys("find lab-00:private --where sample=S7 --where day=1"), "a");
    pool.run_as(1, "find lab-00:private --where sample=S7").assert_failure(8, "private namespace");
    for flags in ["--name [a", "--name d/*", "--where sample"] {
        pool.run_line(&format!("find lab-00:raw {flags}")).assert_exit_code(2);
    }
}

#[test]
fn cp_and_mv_keep_values_and_metadata() {
    let pool = DataPool::start(&["run1/a", "run1/d/b", "run10/c"]);
    let large_value = Vec::from_iter((0..3 << 20).map(|index: u32| (index % 251) as u8));
    pool.put_value("lab-00:raw/run1/large --metadata sample=S7", &large_value);
    assert_eq!(pool.list_keys("cp lab-00:raw/run1/a lab-00:private/x"), "x");
    assert_eq!(pool.list_keys("cp lab-00:raw/run1/d/b lab-00:private/"), "b");
    assert_eq!(pool.list_keys("cp --no-clobber lab-00:raw/run10/c lab-00:private/x"), "");
    assert_eq!(pool.run_line("get lab-00:private/x").into_text(), "run1/a");
    let stderr = pool.run_line("mv lab-00:private/b lab-00:raw/b").assert_success().stderr;
    assert!(stderr.contains("every lab can read"), "{stderr}");

    assert_eq!(pool.read_rows("mv --dry-run lab-00:raw/run1 lab-00:private/moved").len(), 3);
    pool.run_line("mv lab-00:raw/run1 lab-00:private/moved").assert_success();
    assert_eq!(pool.list_keys("ls lab-00:raw"), "b run10/c");
    assert_eq!(pool.list_keys("ls lab-00:private"), "moved/a moved/d/b moved/large x");
    assert!(pool.run_line("get lab-00:private/moved/large").assert_success().stdout == large_value);
    assert_eq!(pool.list_keys("find lab-00:private --where sample=S7"), "moved/large");

    pool.run_as(1, "namespace create copy").assert_success();
    pool.run_as(1, "cp -r lab-00:raw lab-01:copy").assert_success();
    assert_eq!(pool.run_as(1, "get lab-01:copy/run10/c").into_text(), "run10/c");
    pool.run_as(1, "mv lab-00:raw/b lab-01:copy/c").assert_failure(8, "only lab lab-00");
    pool.run_as(1, "cp lab-00:private/x lab-01:copy/c").assert_failure(8, "private namespace");
    for (command_line, exit_code, expected_error) in [
        ("cp lab-00:raw/run10 lab-00:raw/other", 2, "--recursive"),
        ("mv lab-00:raw/missing lab-00:raw/other", 3, "no key matches"),
        ("mv lab-00:raw/b lab-00:missing/b", 3, "does not exist"),
        ("mv lab-00:raw/b lab-00:raw/", 2, "overlap"),
        ("mv lab-00:raw/run10 lab-00:raw/run10/inner", 2, "overlap"),
        ("mv lab-00:raw/run10/ lab-00:raw/", 2, "overlap"),
        ("mv lab-00:raw/b lab-00:raw@v1/c", 2, "read-only"),
        ("mv lab-00:raw@v1/b lab-00:raw/c", 2, "read-only"),
    ] {
        pool.run_line(command_line).assert_failure(exit_code, expected_error);
    }
    assert_eq!(pool.list_keys("ls lab-00:raw"), "b run10/c");
}

#[test]
fn mv_gives_each_source_its_own_destination() {
    let pool = DataPool::start(&["a", "a/a"]);
    pool.run_line("mv -r lab-00:raw/a lab-00:raw/d/").assert_failure(2, "both a key and a directory");
    pool.run_line("mv -r lab-00:raw/a lab-00:raw/d").assert_success();
    assert_eq!(pool.list_keys("ls lab-00:raw"), "d d/a");
}

#[test]
fn repeated_mv_of_a_key_does_not_move_the_directory_of_that_name() {
    let pool = DataPool::start(&["a", "a/x", "b/x"]);
    pool.run_line("mv lab-00:raw/a lab-00:raw/b").assert_success();
    pool.run_line("mv lab-00:raw/a lab-00:raw/b").assert_failure(2, "both a deleted key and a directory");
    assert_eq!(pool.list_keys("ls lab-00:raw"), "a/x b b/x");
    pool.run_line("mv lab-00:raw/a/ lab-00:raw/c").assert_success();
    assert_eq!(pool.list_keys("ls lab-00:raw"), "b b/x c/x");
}

#[test]
fn repeated_mv_without_clobbering_deletes_only_the_sources_that_are_copied() {
    let pool = DataPool::start(&["s/copied", "s/other", "s/tagged", "s/waiting", "d/other"]);
    // An interruption between a copy and its deletion leaves the state that `cp` does.
    pool.run_line("cp lab-00:raw/s/copied lab-00:raw/d/").assert_success();
    pool.run_line("cp lab-00:raw/s/tagged lab-00:raw/d/").assert_success();
    pool.run_line("get lab-00:raw/s/tagged -o value").assert_success();
    pool.run_line("put value lab-00:raw/s/tagged --metadata sample=new").assert_success();
    pool.run_line("mv --no-clobber lab-00:raw/s lab-00:raw/d").assert_success();
    assert_eq!(pool.list_keys("ls lab-00:raw"), "d/copied d/other d/tagged d/waiting s/other s/tagged");
    assert_eq!(pool.run_line("get lab-00:raw/d/other").into_text(), "d/other");
}

#[test]
fn opposite_moves_without_clobbering_keep_one_of_two_equal_keys() {
    let pool = DataPool::start(&["small"]);
    pool.put_value("lab-00:raw/large", &vec![7; 3 << 20]);
    // The stopped process must not hold a lock in the state directory that the other move uses.
    pool.run_line("user add bob --lab-dir pool/lab-00").assert_success();
    for name in ["small", "large"] {
        let [first, second] = ["", "-copy"].map(|suffix| format!("lab-00:raw/{name}{suffix}"));
        let value = pool.run_line(&format!("get {first}")).into_text();
        pool.run_line(&format!("cp {first} {second}")).assert_success();
        let mut command = pool.0.build_command(0);
        command
            .args(["--config", "pool/lab-00/users/bob/client.toml", "mv", "--no-clobber", &first, &second])
            .env("JESPER_TEST_PAUSE_POINT", "before-move-deletion");
        let child = command.stderr(Stdio::piped()).spawn().unwrap();
        let process = procfs::process::Process::new(child.id() as i32).unwrap();
        wait_until("mv has accepted the copy", || process.stat().unwrap().state == 'T');
        pool.run_line(&format!("mv --no-clobber {second} {first}")).assert_success();
        // SAFETY: The call takes no pointer, and the child is not reaped yet.
        unsafe { libc::kill(child.id() as i32, libc::SIGCONT) };
        let output = child.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(5), "{}", String::from_utf8_lossy(&output.stderr));
        assert!(pool.run_line(&format!("get {first}")).into_text() == value);
    }
    assert_eq!(pool.list_keys("ls lab-00:raw"), "large small");
}

#[test]
fn mv_keeps_a_source_that_is_not_copied_or_has_changed() {
    let pool = DataPool::start(&["a"]);
    pool.run_line("user add ada --lab-dir pool/lab-00 --allow read,delete").assert_success();
    pool.run_line("--config pool/lab-00/users/ada/client.toml mv lab-00:raw/a lab-00:raw/b")
        .assert_exit_code(8);
    assert_eq!(pool.list_keys("ls lab-00:raw"), "a");

    // The stopped process must not hold a lock in the state directory that the put uses.
    pool.run_line("user add bob --lab-dir pool/lab-00").assert_success();
    let mut command = pool.0.build_command(0);
    command.args(["--config", "pool/lab-00/users/bob/client.toml"]);
    command
        .args(["mv", "lab-00:raw/a", "lab-00:raw/b"])
        .env("JESPER_TEST_PAUSE_POINT", "before-move-deletion");
    let child = command.stderr(Stdio::piped()).spawn().unwrap();
    let process = procfs::process::Process::new(child.id() as i32).unwrap();
    wait_until("mv has saved the copy", || process.stat().unwrap().state == 'T');
    pool.put_value("lab-00:raw/a", b"newer");
    // SAFETY: The call takes no pointer, and the child is not reaped yet.
    unsafe { libc::kill(child.id() as i32, libc::SIGCONT) };
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(5), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(
        ["a", "b"].map(|key| pool.run_line(&format!("get lab-00:raw/{key}")).into_text()),
        ["newer", "a"]
    );
}

#[test]
fn sync_neither_copies_nor_deletes_excluded_files() {
    let pool = DataPool::start(&["remote.tmp", "cache/remote", "extra"]);
    ["a", "b.tmp", "d/c", "d/cache/e"].iter().for_each(|name| pool.write_file(&format!("source/{name}")));
    let flags = "--exclude *.tmp --exclude cache/ --delete";
    pool.run_line(&format!("sync source lab-00:raw {flags}")).assert_success();
    assert_eq!(pool.list_keys("ls lab-00:raw"), "a cache/remote d/c remote.tmp");
    ["local.tmp", "cache/local", "extra"].iter().for_each(|name| pool.write_file(&format!("copy/{name}")));
    pool.run_line(&format!("sync lab-00:raw copy {flags}")).assert_success();
    assert_eq!(pool.list_files("copy"), "a cache/local d/c local.tmp");
    pool.run_line("sync source lab-00:raw --exclude [a").assert_failure(2, "--exclude");
}

#[test]
fn every_reader_accepts_an_address_in_a_snapshot_of_a_directory() {
    let pool = DataPool::start(&["day1/a", "day2/a", "day2/d/b", "day20/a"]);
    pool.run_line("snapshot create v1.0 --namespace raw --prefix day3").assert_failure(2, "no key");
    let snapshot = pool.read_rows("snapshot create v1.0 --namespace raw --prefix day2").remove(0);
    assert_eq!((&snapshot["prefix"], &snapshot["record_count"]), (&"day2/".into(), &2.into()));
    pool.put_value("lab-00:raw/day2/a", b"corrected");
    pool.run_line("rm lab-00:raw/day2/d/b").assert_success();

    assert_eq!(pool.run_as(1, "get lab-00:raw@v1.0/day2/a").into_text(), "day2/a");
    assert_eq!(pool.read_rows("stat lab-00:raw@v1.0/day2/a")[0]["version"], 1);
    assert_eq!(pool.list_keys("ls lab-00:raw@v1.0"), "day2/a day2/d/b");
    assert_eq!(pool.list_keys("ls lab-00:raw@v1.0/day2/ --depth 1"), "day2/a day2/d/");
    assert_eq!(pool.list_keys("find lab-00:raw@v1.0 --name b"), "day2/d/b");
    pool.run_as(1, "sync lab-00:raw@v1.0/day2 copy").assert_success();
    assert_eq!(pool.list_files("copy"), "a d/b");
    pool.run_line("snapshot export v1.0 -o export").assert_success();
    let report = pool.run_line("snapshot verify export --pool pool/pool.toml").into_text();
    assert!(report.contains("only the keys that start with day2/"), "{report}");
    for (command_line, exit_code, expected_error) in [
        ("get lab-00:raw@v1.0/day1/a", 3, "absent"),
        ("get lab-00:raw@v2/day2/a", 3, "snapshot \"v2\" does not exist"),
        ("get lab-00:raw@v1.0/day2/a --snapshot v2", 2, "snapshot option"),
        ("get lab-00:raw@v1.0/day2/a --version 2", 2, "--version"),
        ("ls lab-00:private@v1.0", 2, "covers only"),
        ("put export lab-00:raw@v1.0/day2/a", 2, "read-only"),
        ("rm lab-00:raw@v1.0/day2/a", 2, "read-only"),
        ("sync copy lab-00:raw@v1.0/day2", 2, "read-only"),
    ] {
        pool.run_line(command_line).assert_failure(exit_code, expected_error);
    }
    assert_eq!(pool.run_line("get lab-00:raw/day2/a").into_text(), "corrected");
    pool.run_line("cp -r lab-00:raw@v1.0/day2 lab-00:raw/day2").assert_success();
    assert_eq!(pool.run_line("get lab-00:raw/day2/a").into_text(), "day2/a");
}

#[test]
fn retention_spares_only_the_directory_of_a_snapshot() {
    let pool = DataPool::start(&["cited/a", "other/a"]);
    pool.run_line("snapshot create v1 --namespace raw --prefix cited/").assert_success();
    ["cited/a", "other/a"].iter().for_each(|key| pool.put_value(&format!("lab-00:raw/{key}"), b"new"));
    pool.run_line("namespace retention raw 1s").assert_success();
    wait_until("the version outside the snapshot has expired", || {
        pool.run_line("gc").assert_success();
        pool.run_line("get lab-00:raw/other/a --version 1").exit_code == Some(3)
    });
    assert_eq!(pool.run_line("get lab-00:raw@v1/cited/a").into_text(), "cited/a");
}
