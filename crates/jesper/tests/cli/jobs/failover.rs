//! A Python job over real files while its workers and its scheduler are killed.

use std::{path::PathBuf, process::Command, time::Instant};

use super::{JobPool, read_size};
use crate::harness::{run_command, wait_until};

/// Analyses its task's input, or the files in its arguments.
const ANALYSIS: &str = "import collections, hashlib, os, sys
for path in sys.argv[1:] or [os.environ['JESPER_TASK_INPUT']]:
    data = open(path, 'rb').read()
    print(os.path.basename(path), hashlib.sha256(data).hexdigest(), collections.Counter(data.split()).most_common(2))
";

#[test]
fn job_matches_a_local_run_while_nodes_are_killed() {
    run_job_with_kills(120, 2, 4);
}

#[test]
#[ignore = "measurement"]
fn measure_job_with_kills() {
    run_job_with_kills(read_size("TASK_COUNT", 10_000), 8, 16);
}

/// Returns files of the host's system libraries and documentation.
fn list_real_files() -> impl Iterator<Item = PathBuf> {
    let entries =
        ["/usr/include", "/usr/share", "/usr/lib"].into_iter().flat_map(walkdir::WalkDir::new).flatten();
    let is_small_file =
        |entry: &walkdir::DirEntry| entry.metadata().is_ok_and(|file| file.is_file() && file.len() < 300_000);
    entries.filter(is_small_file).map(walkdir::DirEntry::into_path)
}

fn run_job_with_kills(task_count: usize, kill_count: usize, max_parallel: usize) {
    let pool = JobPool::start(|layout| layout.node_counts[0] = 3);
    let mut local_run = Command::new("/usr/bin/python3");
    local_run.current_dir(pool.get_path("")).arg("analysis.py");
    for (index, contents) in list_real_files().flat_map(std::fs::read).take(task_count).enumerate() {
        let name = format!("inputs/{index:07}");
        pool.write_file(&name, contents);
        local_run.arg(name);
    }
    pool.write_file("analysis.py", ANALYSIS);
    pool.run_line("namespace create raw --shared").assert_success();
    pool.run_line("sync inputs lab-00:raw/inputs").assert_success();

    let started_at = Instant::now();
    pool.run_line(&format!("job submit analysis.py --each lab-00:raw/inputs/ --array %{max_parallel}"))
        .assert_success();
    for round in 0..kill_count {
        let wait_for_progress = |step: usize| {
            let (expected_count, mut status) =
                ((task_count * step / (2 * kill_count + 2)) as u64, serde_json::Value::Null);
            wait_until("the job makes progress", || {
                status = pool.get_job_status("analysis.py");
                status["accepted_count"].as_u64() >= Some(expected_count) && status["state"] != "queued"
            });
            status
        };
        let status = wait_for_progress(2 * round + 1);
        let Some(scheduler) = status["scheduler"].as_str() else {
            assert!(round > 0, "the job ended before any node was killed: {status}");
            break;
        };
        let killed_nodes =
            [pool.find_node(scheduler).unwrap(), pool.list_lab_nodes(1 + round % 5).next().unwrap()];
        killed_nodes.iter().for_each(|node| node.kill().unwrap());
        println!(
            "{:.1?}: killed {scheduler} and {} at {} accepted",
            started_at.elapsed(),
            killed_nodes[1].name,
            status["accepted_count"]
        );
        wait_for_progress(2 * round + 2);
        pool.start_nodes(killed_nodes).unwrap();
    }
    pool.run_line("job status analysis.py --wait").assert_success();
    println!("{task_count} tasks in {:.1?}", started_at.elapsed());

    let started_at = Instant::now();
    let results = pool.run_line("job results analysis.py").into_text();
    println!("job results: {} bytes in {:.1?}", results.len(), started_at.elapsed());
    assert!(results == run_command(&mut local_run, &[]).into_text(), "the outputs differ from the local run");
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), task_count as u64);
}
