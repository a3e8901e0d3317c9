//! Job deletions that are refused or interrupted.

use jesper_client::Client;
use jesper_types::{JOBS_NAMESPACE, Key};

use super::JobPool;

fn count_records(pool: &JobPool, kind: &str) -> usize {
    pool.run_line(&format!("ls lab-00:_jobs/{kind}/ --json")).parse_json_lines().len()
}

#[test]
fn job_deletion_needs_the_purge_permission() {
    let pool = JobPool::start(|_| {});
    pool.add_user("bob", "--allow read,jobs");
    pool.write_file("fit.sh", "echo result");
    pool.run_as_user("bob", "job submit fit.sh --name fit --wait").assert_success();
    pool.run_as_user("bob", "job delete fit").assert_failure(8, "purge permission");
    assert_eq!(pool.run_line("job results fit").into_text(), "result\n");
}

#[test]
fn interrupted_deletions_show_as_deleted_and_release_their_shared_file() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.allow_native = false);
    pool.write_file("fit.sh", "echo result");
    let id = pool.run_line("job submit fit.sh --name first").into_text();
    pool.run_line("job submit fit.sh --name second").assert_success();
    pool.run_line("job cancel second").assert_success();
    // This is the first write of a deletion.
    pool.runtime.block_on(async {
        let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
        client.purge(&Key::new(JOBS_NAMESPACE, format!("queue/{}", id.trim())).unwrap()).await.unwrap();
    });
    assert_eq!(pool.get_job_status("first")["state"], "deleted");
    assert_eq!(pool.list_field("job status", "state"), serde_json::json!(["deleted", "cancelled"]));
    pool.run_line("job submit fit.sh --name first").assert_failure(2, "deleted");
    pool.run_line("job delete second").assert_success();
    assert_eq!(count_records(&pool, "file"), 0);
    pool.run_line("job delete first").assert_success();
    assert_eq!(count_records(&pool, "spec"), 0);
}

#[test]
fn deleted_job_is_refused_before_its_files_are_uploaded_again() {
    let pool = JobPool::start(|_| {});
    let files = [("fit.sh", "cat /job/a /env/b"), ("check.sh", "true"), ("a", "1"), ("packages/b", "2")];
    files.into_iter().for_each(|(name, contents)| pool.write_file(name, contents));
    let arguments = "fit.sh --file a --environment packages --validator check.sh --name";
    for name in ["first", "second"] {
        assert_eq!(pool.run_job(&format!("{arguments} {name}")), "12");
        pool.run_line(&format!("job delete {name}")).assert_success();
        pool.run_line(&format!("job submit {arguments} {name}")).assert_failure(2, "deleted");
        assert_eq!(count_records(&pool, "file"), 0);
    }
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), 2);
}

#[test]
fn resubmission_keeps_the_job_id_and_uploads_a_purged_program_again() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.allow_native = false);
    pool.write_file("fit.sh", "echo result");
    let id = pool.run_line("job submit fit.sh").into_text();
    pool.run_line("job cancel fit.sh").assert_success();
    let file = pool.run_line("ls lab-00:_jobs/file/ --json").parse_json();
    pool.runtime.block_on(async {
        let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
        client.purge(&Key::new(JOBS_NAMESPACE, file["key"].as_str().unwrap()).unwrap()).await.unwrap();
    });
    assert_eq!(count_records(&pool, "file"), 0);
    assert_eq!(pool.run_line("job submit fit.sh").into_text(), id);
    assert_eq!(count_records(&pool, "file"), 1);
    assert_eq!(pool.run_line("ls lab-00:_jobs/spec/ --json").parse_json()["version"], 2);
}
