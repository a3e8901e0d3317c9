//! Jobs that save files, wait for each other, skip current tasks, and reserve labs, cores and disk space.

use std::collections::BTreeSet;

use jesper_client::Client;
use jesper_types::Key;
use serde_json::Value;

use super::JobPool;
use crate::harness::{Output, wait_until};

fn start_pool(customize: impl FnOnce(&mut jesper_admin::DevLayout)) -> JobPool {
    let pool = JobPool::start(customize);
    pool.run_line("namespace create work --shared").assert_success();
    pool
}

impl JobPool {
    /// Submits the shell `command` with `flags`, which are split at spaces.
    fn submit_command(&self, command: &str, flags: &str) -> Output {
        self.run(
            0,
            &Vec::from_iter(
                ["job", "submit", "--json", "--wrap", command].into_iter().chain(flags.split(' ')),
            ),
        )
    }

    /// Returns the final status.
    fn complete_command(&self, command: &str, flags: &str) -> Value {
        self.submit_command(command, &format!("{flags} --wait")).parse_json()
    }

    fn put_text(&self, address: &str, text: &str) {
        self.run_with_stdin(0, &["put", "-", address], text.as_bytes()).assert_success();
    }

    fn read_text(&self, address: &str) -> String {
        self.run_line(&format!("get {address}")).into_text()
    }

    fn list_keys(&self, prefix: &str) -> Vec<String> {
        let rows = self.run_line(&format!("ls {prefix} --json")).parse_json_lines();
        rows.iter().map(|row| row["key"].as_str().unwrap().into()).collect()
    }

    /// Submits the job `gate`, which completes only after the returned function has been called.
    fn submit_gate(&self, command: &str, flags: &str) -> impl Fn() {
        let node = self.list_lab_nodes(5).next().unwrap();
        node.kill().unwrap();
        self.submit_command(command, &format!("-J gate --labs lab-05 --verify none {flags}"))
            .assert_success();
        move || self.start_nodes([node]).unwrap()
    }

    fn wait_for_reason(&self, job: &str, expected_reason: &str) -> Value {
        let mut status = Value::Null;
        wait_until(&format!("{job} waits for {expected_reason:?}"), || {
            status = self.get_job_status(job);
            status["waiting_reason"].as_str().is_some_and(|reason| reason.contains(expected_reason))
        });
        status
    }
}

#[test]
fn files_are_verified_saved_and_restored() {
    let pool = start_pool(|_| {});
    let command = "date +%N; mkdir d; echo $JESPER_TASK_INDEX > 'd/a ü'; seq 400000 > large; : > empty";
    let flags = "-J fit -a 3-4 --output-prefix lab-00:work/fit";
    let status = pool.complete_command(command, flags);
    let expected_keys =
        ["3/d/a ü", "3/empty", "3/large", "4/d/a ü", "4/empty", "4/large"].map(|name| format!("fit/{name}"));
    assert_eq!(pool.list_keys("lab-00:work/"), expected_keys);
    let expected_large = String::from_iter((1..=400_000).map(|number| format!("{number}\n")));
    assert!(pool.read_text("lab-00:work/fit/4/large") == expected_large);
    assert_eq!(pool.run_line("job logs fit --json").parse_json_lines().len(), 2);
    assert_eq!(pool.list_keys("lab-00:_jobs/output/"), [""; 0]);
    let rows = pool.run_line("job results fit --json").parse_json_lines();
    assert_eq!(
        (&rows[1]["is_confirmed"], &rows[1]["files"][1]),
        (&true.into(), &"lab-00:work/fit/4/empty".into())
    );

    pool.put_text("lab-00:work/fit/3/large", "replaced");
    pool.run_line("rm lab-00:work/fit/4/large").assert_success();
    pool.run_line("job results fit -o download").assert_success();
    assert!(std::fs::read_to_string(pool.get_path("download/3/large")).unwrap() == expected_large);
    assert_eq!(pool.complete_command(command, flags)["job_id"], status["job_id"]);
    for index in [3, 4] {
        assert!(pool.read_text(&format!("lab-00:work/fit/{index}/large")) == expected_large);
    }
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), 2);
    pool.run_line("job delete fit").assert_success();
    assert_eq!(pool.list_keys("lab-00:work/"), expected_keys);
}

#[test]
fn files_that_cannot_be_saved_fail_the_task_and_leave_no_record() {
    let pool = start_pool(|_| {});
    for (command, flags, expected_error) in [
        ("cat /proc/sys/kernel/random/uuid > a", "", "labs returned different outputs"),
        (
            "cat /proc/sys/kernel/random/uuid > a",
            " --labs lab-01,lab-02",
            "2 labs returned different outputs",
        ),
        ("echo > a; ln -s /usr/bin/env b", "", "not a regular file"),
        ("mkfifo a", "", "not a regular file"),
        ("echo > \"$(printf 'a\\377')\"", "", "not UTF-8"),
        ("seq 10001 | xargs touch", "", "limit of 10000 files"),
        ("d=$(printf %0250d 0); mkdir -p $d/$d/$d/$d; echo > $d/$d/$d/$d/$d", "", "the limit is 1024"),
        ("seq 400000 > a", " --max-output 1M", "--max-output"),
        ("echo > a; echo > ~/b", "", "/home/b"),
        ("echo > a; exit 3", "", "status 3"),
    ] {
        let flags = format!("--output-prefix lab-00:work/ --attempts 1 --wait{flags}");
        pool.submit_command(command, &flags).assert_failure(1, expected_error);
    }
    assert_eq!(pool.list_keys("lab-00:work/"), [""; 0]);

    pool.complete_command(
        "(echo 1; sleep 1; echo 2) > late 2>&1 & until [ -s late ]; do :; done",
        "--output-prefix lab-00:work/",
    );
    assert_eq!(pool.read_text("lab-00:work/0/late"), "1\n2\n");
}

#[test]
fn stored_output_without_its_digest_is_refused() {
    let pool = start_pool(|_| {});
    pool.complete_command("echo right", "-J table");
    let key = Key::new("_jobs", &pool.list_keys("lab-00:_jobs/output/")[0]).unwrap();
    pool.runtime.block_on(async {
        let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
        client.put(&key, "wrong\n").await.unwrap();
    });
    for command_line in ["job results table", "job results table -o results", "job export table"] {
        let output = pool.run_line(command_line);
        assert!(output.stdout.is_empty(), "{command_line}");
        output.assert_failure(6, "does not match the digest");
    }
    assert_eq!(std::fs::read_dir(pool.get_path("results")).unwrap().count(), 0);
}

#[test]
fn job_never_reads_a_part_of_its_predecessors_files() {
    let pool = start_pool(|_| {});
    pool.complete_command("echo 1 > count", "-J count -a 0-1 --output-prefix lab-00:work/");
    let submit_sum = || pool.submit_command("cat /input/*/count", "--after count --input lab-00:work/");
    pool.run_line("rm --purge lab-00:work/0/count").assert_success();
    submit_sum().assert_failure(3, "has been removed");
    let key = Key::new("_jobs", &pool.list_keys("lab-00:_jobs/files/")[0]).unwrap();
    pool.runtime.block_on(async {
        let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
        client.purge(&key).await.unwrap();
    });
    submit_sum().assert_failure(3, "only 1 of 2 tasks");
}

#[test]
fn invalid_requests_are_refused_at_submission() {
    let pool = start_pool(|_| {});
    pool.run_line("namespace create private").assert_success();
    for (flags, exit_code, expected_error) in [
        ("--output-prefix lab-01:work/", 8, "can write only to lab-00"),
        ("--output-prefix lab-00:missing/", 3, "does not exist"),
        ("--output-prefix lab-00:_jobs/a", 2, "reserved"),
        ("--output-prefix lab-00:work@v1/", 2, "read-only"),
        ("--skip-existing", 2, "needs --output-prefix"),
        ("--after missing", 3, "no job has"),
        ("--dependency afterany:1", 2, "only afterok"),
        ("--labs lab-01,lab-99", 2, "lab-99"),
        ("--labs lab-00,lab-01", 2, "its own tasks"),
        ("--labs lab-01,lab-01", 2, "a second one"),
        ("--cpus 0", 2, "--cpus is 0"),
    ] {
        pool.submit_command("true", flags).assert_failure(exit_code, expected_error);
    }
    assert_eq!(pool.run_line("job status --json").parse_json_lines().len(), 0);
}

#[test]
fn jobs_wait_for_their_predecessors_and_a_repeated_pipeline_runs_nothing() {
    let pool = start_pool(|_| {});
    let split = "for n in 1 2 3; do echo $n > $n; done";
    let open_gate = pool.submit_gate(split, "--output-prefix lab-00:work/split/");
    pool.write_file(
        "map.sh",
        "#SBATCH --dependency=afterok:gate\necho $(($(cat $JESPER_TASK_INPUT) * 10 + JESPER_TASK_COUNT)) > value",
    );
    let submit_jobs = || {
        let map =
            pool.run_line("job submit map.sh --each lab-00:work/split/0/ --output-prefix lab-00:work/map/");
        let reduce = pool
            .submit_command("cat /input/m/*/value", "-J reduce --after map.sh --input m=lab-00:work/map/");
        (map.into_text(), reduce.parse_json())
    };
    let ids = submit_jobs();
    pool.wait_for_reason("reduce", "has not completed");
    pool.run_line("job results map.sh").assert_failure(4, "has not started");
    open_gate();
    pool.run_line("job status reduce --wait").assert_success();
    assert_eq!(pool.run_line("job results reduce").into_text(), "13\n23\n33\n");
    assert_eq!(
        pool.run_line("job results map.sh --json").parse_json_lines()[2]["input"],
        "lab-00:work/split/0/3"
    );
    assert_eq!(submit_jobs(), ids);
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), 5);

    pool.put_text("lab-00:work/split/0/2", "7");
    submit_jobs();
    pool.run_line("job status reduce --wait").assert_success();
    assert_eq!(pool.run_line("job results reduce").into_text(), "13\n73\n33\n");
}

#[test]
fn job_fails_with_its_predecessor_and_continues_after_it() {
    let pool = start_pool(|_| {});
    let open_gate = pool.submit_gate("true", "-a 0");
    let submit_jobs = || {
        pool.submit_command("true", "-J second --after gate").assert_success();
        pool.submit_command("true", "-J third --after second").assert_success();
    };
    submit_jobs();
    pool.run_line("job cancel gate").assert_success();
    pool.run_line("job status second --wait")
        .assert_failure(1, "(gate) to complete, but its state is cancelled");
    pool.run_line("job status third --wait")
        .assert_failure(1, "(second) to complete, but its state is failed");
    pool.submit_command("true", "--after third").assert_failure(2, "its state is failed");

    pool.submit_command("true", "-J gate --labs lab-05 --verify none -a 0").assert_success();
    submit_jobs();
    pool.submit_command("true", "-J typo --after gate --each lab-00:work/typo/").assert_success();
    open_gate();
    pool.run_line("job status third --wait").assert_success();
    pool.run_line("job status typo --wait").assert_failure(1, "no record starts with lab-00:work/typo/");
}

#[test]
fn only_tasks_with_changed_inputs_programs_or_files_run_again() {
    let pool = start_pool(|_| {});
    let count_tasks = |command: &str| {
        let flags = "--each lab-00:work/in/ --output-prefix lab-00:work/out/ --skip-existing";
        let status = pool.complete_command(command, flags);
        ["accepted_count", "skipped_count"].map(|field| status[field].as_u64().unwrap())
    };
    let copy = "cat $JESPER_TASK_INPUT > copy";
    ["b", "c", "d"].iter().for_each(|name| pool.put_text(&format!("lab-00:work/in/{name}"), name));
    assert_eq!(count_tasks(copy), [3, 0]);
    pool.put_text("lab-00:work/in/a", "a");
    assert_eq!(count_tasks(copy), [1, 3]);
    pool.put_text("lab-00:work/in/b", "B");
    pool.put_text("lab-00:work/out/c/copy", "edited");
    assert_eq!(count_tasks(copy), [2, 2]);
    let addresses = pool.run_line("job results wrap").into_text();
    assert_eq!(String::from_iter(addresses.lines().map(|address| pool.read_text(address))), "aBcd");
    assert_eq!(count_tasks("tr a-z A-Z < $JESPER_TASK_INPUT > copy"), [4, 0]);
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), 10);
}

#[test]
fn next_scheduler_saves_the_files_of_an_accepted_task() {
    let pool = start_pool(|layout| layout.node_counts[0] = 3);
    let open_gate = pool.submit_gate("true", "-a 0");
    let command = "cat /proc/sys/kernel/random/uuid > random; seq 400000 > large";
    pool.submit_command(command, "-J draw --after gate --verify none --output-prefix lab-00:work/")
        .assert_success();
    // Without the namespace, the scheduler stops between the receipt and the files.
    pool.run_line("namespace delete work").assert_success();
    open_gate();
    let status = pool.wait_for_reason("draw", "does not exist");
    // On a slow machine, a second scheduler can have saved an archive too.
    let archive_keys = pool.list_keys("lab-00:_jobs/output/");
    let archives =
        String::from_iter(archive_keys.iter().map(|key| pool.read_text(&format!("lab-00:_jobs/{key}"))));
    pool.find_node(status["scheduler"].as_str().unwrap()).unwrap().kill().unwrap();
    pool.run_line("--timeout 60s namespace create work --shared").assert_success();
    pool.run_line("job status draw --wait").assert_success();
    let random = pool.read_text("lab-00:work/0/random");
    assert!(random.len() == 37 && archives.contains(&random), "{random:?} is not from an earlier run");
    assert_eq!(pool.read_text("lab-00:work/0/large").lines().count(), 400_000);
}

#[test]
fn scheduler_acts_only_with_the_permissions_of_the_submitter() {
    let pool = start_pool(|_| {});
    pool.run_line("namespace create secret").assert_success();
    pool.put_text("lab-00:secret/a", "secret");
    pool.run_line("user add ada --lab-dir pool/lab-00 --allow read,jobs").assert_success();
    pool.run_line("user add bob --lab-dir pool/lab-00").assert_success();
    let open_gate = pool.submit_gate("true", "-a 0");
    let submit_job = |user: &str, flags: &str| {
        pool.submit_command(
            "true",
            &format!("--config pool/lab-00/users/{user}/client.toml --after gate {flags}"),
        )
    };
    submit_job("ada", "--output-prefix lab-00:work/").assert_failure(8, "the write permission");
    submit_job("bob", "--input lab-00:secret/a").assert_failure(8, "--reveal-private-inputs");
    submit_job("bob", "-J reader --input lab-00:secret/a --reveal-private-inputs").assert_success();
    submit_job("bob", "-J writer --output-prefix lab-00:work/").assert_success();
    pool.run_line("user revoke bob --lab-dir pool/lab-00").assert_success();
    open_gate();
    pool.run_line("job status reader --wait").assert_failure(1, "the submitter cannot read lab-00:secret/a");
    pool.run_line("job status writer --wait").assert_failure(1, "the submitter cannot write");
    let id = pool.get_job_status("writer")["job_id"].clone();
    assert_eq!(
        pool.complete_command("true", "--after gate -J writer --output-prefix lab-00:work/")["job_id"],
        id
    );
}

#[test]
fn scheduler_refuses_a_forged_specification_with_a_reserved_output_prefix() {
    let pool = start_pool(|_| {});
    pool.run_line("namespace create works").assert_success();
    pool.run_line("user add ada --lab-dir pool/lab-00 --allow read,jobs").assert_success();
    let open_gate = pool.submit_gate("true", "-a 0");
    let flags = "--after gate --output-prefix lab-00:works/forged/";
    let status = pool.submit_command("echo > a", flags).parse_json();
    let key = Key::new("_jobs", format!("spec/{}", status["job_id"].as_str().unwrap())).unwrap();
    pool.runtime.block_on(async {
        let client = Client::connect(pool.get_path("pool/lab-00/users/ada/client.toml")).await.unwrap();
        let mut spec = client.get(client.lab(), &key).await.unwrap().read_all().await.unwrap().to_vec();
        let offset = spec.windows(6).position(|bytes| bytes == b"works\0").unwrap();
        spec[offset..offset + 5].copy_from_slice(b"_jobs");
        client.put(&key, spec).await.unwrap();
    });
    // The restarted scheduler reads the forged specification.
    let scheduler = pool.list_lab_nodes(0).next().unwrap();
    scheduler.kill().unwrap();
    pool.start_nodes([scheduler]).unwrap();
    open_gate();
    pool.run_line("--timeout 60s job status wrap --wait").assert_failure(1, "reserved namespace");
    assert_eq!(pool.list_keys("lab-00:_jobs/forged/"), [""; 0]);
}

#[test]
fn jobs_read_a_granted_namespace_also_if_they_wait() {
    let pool = start_pool(|_| {});
    pool.run(1, &["namespace", "create", "cohort"]).assert_success();
    let put_input = |name: &str, text: &str| {
        let address = format!("lab-01:cohort/{name}");
        pool.run_with_stdin(1, &["put", "-", &address], text.as_bytes()).assert_success();
    };
    ["a", "each/b", "each/c"].iter().for_each(|name| put_input(name, name));
    pool.run(1, &["namespace", "grant", "cohort", "lab-00"]).assert_success();
    pool.submit_command("true", "--input lab-01:cohort/a").assert_failure(8, "--labs");
    pool.complete_command("cat /input/a", "-J direct --input lab-01:cohort/a --labs lab-01,lab-02");
    assert_eq!(pool.run_line("job results direct").into_text(), "a");

    let open_gate = pool.submit_gate("printf own > own", "--output-prefix lab-00:work/");
    let submit_job = || {
        let inputs = "--input lab-01:cohort/a --input lab-00:work/0/own --each lab-01:cohort/each/";
        let flags = format!("-J deferred --after gate --labs lab-01,lab-02 {inputs}");
        let command = "echo $(cat /input/a /input/own $JESPER_TASK_INPUT)";
        pool.submit_command(command, &flags).parse_json()["job_id"].clone()
    };
    let read_results = || {
        pool.run_line("job status deferred --wait").assert_success();
        pool.run_line("job results deferred").into_text()
    };
    let id = submit_job();
    open_gate();
    assert_eq!(read_results(), "aowneach/b\naowneach/c\n");
    assert_eq!(submit_job(), id);
    put_input("a", "A");
    submit_job();
    assert_eq!(read_results(), "Aowneach/b\nAowneach/c\n");

    pool.run(1, &["namespace", "revoke", "cohort", "lab-00"]).assert_success();
    put_input("a", "revoked");
    pool.submit_command("true", "--input lab-01:cohort/a --labs lab-01,lab-02")
        .assert_failure(8, "does not have");
}

#[test]
fn tasks_get_their_labs_cores_and_disk_space() {
    let pool = start_pool(|layout| layout.node_options.jobs.slots = Some(4));
    pool.run_line("namespace create private").assert_success();
    pool.put_text("lab-00:private/a", "a");
    let id = pool.complete_command("cat /input/a", "-a 0-19 --input lab-00:private/a --labs lab-04,lab-02")["job_id"].clone();
    let rows = pool.run_line("job results wrap --json").parse_json_lines();
    let labs = BTreeSet::from_iter(rows.iter().map(|row| &row["worker"].as_str().unwrap()[..6]));
    assert!(rows.len() == 20 && labs.is_subset(&["lab-02", "lab-04"].into()), "{labs:?}");
    let confirmations = pool.list_keys(&format!("lab-00:_jobs/confirmation/{}/", id.as_str().unwrap()));
    assert!(BTreeSet::from_iter(confirmations.iter().map(|key| key.rsplit('/').nth(1))).len() <= 2);

    pool.write_file("cores.sh", "#SBATCH --cpus-per-task=4\necho $SLURM_CPUS_PER_TASK $OMP_NUM_THREADS");
    assert_eq!(pool.run_job("cores.sh"), "4 4\n");
    pool.run_line("job submit cores.sh --cpus 5").assert_success();
    pool.wait_for_reason("cores.sh", "--cpus is 5, but the node has 4 slots");

    let command = "head -c 40M /dev/zero > /tmp/a; cp /tmp/a /scratch/b; wc -c < /scratch/b > size";
    let flags = "--mem 32M --verify none --attempts 1 --output-prefix lab-00:work/";
    pool.submit_command(command, &format!("{flags} --wait")).assert_exit_code(1);
    pool.submit_command(command, &format!("{flags} --scratch 60M --wait")).assert_failure(1, "--scratch");
    pool.complete_command(command, &format!("{flags} --scratch 100M"));
    assert_eq!(pool.read_text("lab-00:work/0/size"), "41943040\n");
    let allocate = "fallocate -l 1M /tmp/direct; echo $? > status; fallocate --posix -l 1M /tmp/posix; wc -c < /tmp/posix >> status";
    for (scratch_size, expected) in [("0", "0\n1048576\n"), ("10M", "1\n1048576\n")] {
        pool.complete_command(allocate, &format!("{flags} --scratch {scratch_size}"));
        assert_eq!(pool.read_text("lab-00:work/0/status"), expected);
    }
    wait_until("the workers have removed the scratch directories", || {
        !walkdir::WalkDir::new(pool.get_path("pool"))
            .into_iter()
            .flatten()
            .any(|entry| entry.path().ends_with("tmp/a"))
    });
}

#[test]
fn another_lab_repeats_an_exported_job_on_the_same_versions() {
    let pool = start_pool(|_| {});
    ["in/a", "in/b", "offset"].iter().for_each(|key| pool.put_text(&format!("lab-00:work/{key}"), "1"));
    pool.run_line("snapshot create v1 --namespace work").assert_success();
    pool.put_text("lab-00:work/in/a", "5");
    pool.write_file("packages/scale.py", "FACTOR = 10");
    pool.write_file("helper.py", "def read(path): return int(open(path).read())");
    pool.write_file("valid.sh", "tar t | grep -q value");
    pool.write_file(
        "fit.py",
        "#SBATCH --dependency=afterok:first\nimport helper, os, scale, sys\nvalue = helper.read(os.environ['JESPER_TASK_INPUT'])\n\
         print(value * scale.FACTOR + helper.read('/input/o'), sys.argv[1:], os.environ['A'], file=open('value', 'w'))",
    );
    pool.complete_command("cat /input/a", "-J first --input lab-00:work@v1/in/a");
    assert_eq!(pool.run_line("job results first").into_text(), "1");
    let flags = "--each lab-00:work@v1/in/ --input o=lab-00:work/offset --output-prefix lab-00:work/out/ --export A=b=c \
        --file helper.py --environment packages --validator valid.sh --wait -- -x 1.0";
    pool.run_line(&format!("job submit fit.py {flags}")).assert_success();
    assert_eq!(pool.read_text("lab-00:work/out/a/value"), "11 ['-x', '1.0'] b=c\n");
    pool.run_line("job export fit.py -o fit.toml").assert_success();
    pool.run_line("job export fit.py -o fit.toml").assert_failure(2, "exists");
    pool.run_line("job export first -o first.toml").assert_success();
    pool.put_text("lab-00:work/offset", "2");

    let run_as_reviewer = |command_line: &str| pool.run(1, &Vec::from_iter(command_line.split(' ')));
    run_as_reviewer("namespace create review").assert_success();
    run_as_reviewer("job submit fit.toml").assert_failure(2, "pass --output-prefix");
    let repeat_job = |flags: &str| {
        run_as_reviewer(&format!("job submit fit.toml --output-prefix lab-01:review/ --wait{flags}"))
    };
    for output in [repeat_job(""), run_as_reviewer("job submit first.toml --wait")] {
        assert!(output.assert_success().stderr.contains("all outputs equal"));
    }
    assert_eq!(run_as_reviewer("get lab-01:review/a/value").into_text(), "11 ['-x', '1.0'] b=c\n");
    repeat_job(" --export A=other").assert_failure(6, "task 1: \"value\" differs");
    repeat_job(" --input lab-00:work/offset").assert_failure(2, "excludes --input");
    pool.run_line("rm --purge lab-00:work/offset").assert_success();
    repeat_job("").assert_failure(3, "version 1 of the input lab-00:work/offset is removed");
}
