//! A job's results, logs and inputs are its own.

use std::{fs, os::unix::fs::PermissionsExt, process::Command, time::Duration};

use jesper_client::Client;
use jesper_jobs::{JobClient, JobRequest, ProgramSource};
use jesper_types::{ClientConfig, Key};

use super::JobPool;
use crate::harness::{EXECUTABLE, run_command};

#[test]
fn name_means_the_last_submission_of_the_same_user() {
    let pool = JobPool::start(|_| {});
    for value in ["A", "B", "A"] {
        pool.write_file("fit.sh", format!("printf {value}"));
        pool.run_job("fit.sh");
        assert_eq!(pool.run_line("job results fit.sh").into_text(), value);
    }
    let user = pool.run_line("user add ada --lab-dir pool/lab-00 --allow read,jobs --json").parse_json();
    let run_as_user = |line: &str| {
        pool.run_line(&format!("{line} --config {}", user["config"].as_str().unwrap())).into_text()
    };
    assert_eq!(run_as_user("job results fit.sh"), "A");
    pool.write_file("fit.sh", "printf C");
    run_as_user("job submit fit.sh --wait");
    assert_eq!(run_as_user("job results fit.sh"), "C");
    assert_eq!(pool.run_line("job results fit.sh").into_text(), "A");

    // The lab's last submission is that of `admin`, and `ada` has one more former key in each iteration.
    for value in ["D", "E", "F"] {
        pool.write_file("fit.sh", format!("printf {value}"));
        run_as_user("job submit fit.sh --wait");
        pool.write_file("fit.sh", "printf A");
        pool.run_job("fit.sh");
        pool.run_line("user rotate ada --lab-dir pool/lab-00").assert_success();
        assert_eq!(run_as_user("job results fit.sh"), value);
    }
}

#[test]
fn name_without_a_record_means_the_last_submission_of_the_same_user() {
    let pool = JobPool::start(|_| {});
    let users = ["ada", "bob", "eve"];
    for user in users {
        pool.run_line(&format!("user add {user} --lab-dir pool/lab-00")).assert_success();
    }
    let run_as = |user: &str, line: &str| {
        pool.run_line(&format!("{line} --config pool/lab-00/users/{user}/client.toml")).into_text()
    };
    let submit_job = |user: &str, value: &str| {
        pool.write_file("fit.sh", format!("printf {value}"));
        run_as(user, "job submit fit.sh --wait");
    };
    let get_outputs = || users.map(|user| run_as(user, "job results fit.sh"));
    for (user, value) in [("ada", "A"), ("ada", "B"), ("bob", "C")] {
        submit_job(user, value);
    }
    // Release 0.1.0 saves no name records.
    let rows = pool.run_line("ls lab-00:_jobs/name/ --json").parse_json_lines();
    assert_eq!(rows.len(), 3);
    pool.runtime.block_on(async {
        let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
        for row in rows {
            client.delete(&Key::new("_jobs", row["key"].as_str().unwrap()).unwrap()).await.unwrap();
        }
    });
    assert_eq!(get_outputs(), ["B", "C", "C"]);
    submit_job("bob", "D");
    assert_eq!(get_outputs(), ["B", "D", "D"]);
    pool.run_line("user rotate ada --lab-dir pool/lab-00").assert_success();
    assert_eq!(get_outputs(), ["B", "D", "D"]);
}

#[test]
fn slow_submission_leaves_a_job_that_was_queued_during_its_upload() {
    let pool = JobPool::start(|_| {});
    pool.write_file("task.sh", "sleep 300");
    let mut config = ClientConfig::load(&pool.get_client_config_path(0)).unwrap();
    config.timeout = Some(Duration::from_secs(300));
    config.save(&pool.get_client_config_path(0)).unwrap();
    let request = JobRequest::new("task.sh".to_owned(), ProgramSource::File(pool.get_path("task.sh")));
    pool.runtime.block_on(async {
        let connect_client =
            async || JobClient::new(Client::connect(pool.get_client_config_path(0)).await.unwrap());
        let (slow_client, fast_client) = (connect_client().await, connect_client().await);
        // The submission advances only when it is polled, so it is suspended soon after its upload.
        let mut slow_submission = Box::pin(slow_client.submit_job(&request));
        while pool.run_line("ls lab-00:_jobs/file/").stdout.is_empty() {
            assert!(futures::poll!(&mut slow_submission).is_pending());
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let id = fast_client.submit_job(&request).await.unwrap();
        let expected = fast_client.get_status(id).await.unwrap().submitted_at;
        assert_eq!(slow_submission.await.unwrap(), id);
        assert_eq!(fast_client.get_status(id).await.unwrap().submitted_at, expected);
    });
}

#[test]
fn output_directory_never_holds_two_jobs() {
    let pool = JobPool::start(|_| {});
    pool.write_file("print.sh", "printf $1");
    for (name, array) in [("A", "0-2"), ("B", "0-1"), ("C", "0-2")] {
        pool.run_job(&format!("print.sh {name} -J {name} -a {array}"));
    }
    pool.write_file("out/notes.out", "notes");
    let read_outputs = || {
        String::from_iter(
            (0..3).map(|index| fs::read_to_string(pool.get_path(&format!("out/{index}.out"))).unwrap()),
        )
    };
    pool.run_line("job results A -o out --task 0").assert_success();
    pool.run_line("job results A -o out --task 1-2").assert_success();
    pool.run_line("job results B -o out").assert_failure(2, "out/2.out is not an output of job");
    pool.run_line("job results C -o out --task 1-2").assert_failure(2, "out/0.out");
    assert_eq!(read_outputs(), "AAA");

    // A file size limit interrupts the download at the last output.
    pool.write_file("large.sh", "head -c $((JESPER_TASK_INDEX / 2 * 3000000)) /dev/zero");
    pool.run_job("large.sh -a 0-2");
    let mut command = Command::new("sh");
    command.args(["-c", "trap '' XFSZ; ulimit -f 2048; exec \"$0\" job results large.sh -o out", EXECUTABLE]);
    command.current_dir(pool.get_path("")).env("JESPER_CONFIG", pool.get_client_config_path(0));
    run_command(&mut command, &[]).assert_failure(1, "cannot write out/2.out");
    assert_eq!(read_outputs(), "AAA");

    fs::set_permissions(pool.get_path("out/0.out"), fs::Permissions::from_mode(0o600)).unwrap();
    pool.run_line("job results C -o out").assert_success();
    assert_eq!(read_outputs(), "CCC");
    assert_eq!(pool.get_path("out/0.out").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(pool.get_path("out").read_dir().unwrap().count(), 4);
}

#[test]
fn inputs_exclude_sibling_directories_and_directory_markers() {
    let pool = JobPool::start(|_| {});
    pool.run_line("namespace create raw --shared").assert_success();
    pool.runtime.block_on(async {
        let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
        for (name, value) in [
            ("run1/", ""),
            ("run1/a", "a"),
            ("run1/d/", ""),
            ("run1/d/b", "b"),
            ("run10/c", "c"),
            ("bad/d/", "x"),
        ] {
            client.put(&Key::new("raw", name).unwrap(), value).await.unwrap();
        }
    });
    pool.write_file("each.sh", "cat $JESPER_TASK_INPUT");
    for (prefix, expected) in [("run1", "ab"), ("run1/", "ab"), ("run1/a", "a"), ("run1*", "abc")] {
        assert_eq!(pool.run_job(&format!("each.sh --each lab-00:raw/{prefix}")), expected, "{prefix}");
    }
    pool.run_line("job submit each.sh --each lab-00:raw/run").assert_failure(3, "'lab-00:raw/run*'");
    pool.run_line("job submit each.sh --each lab-00:raw/bad/")
        .assert_failure(2, "\"d/\" is not a relative file path");
    pool.write_file("common.sh", "cat /input/a /input/d/*");
    assert_eq!(pool.run_job("common.sh --input lab-00:raw/run1/"), "ab");
}
