//! Scripts as editors save them, and their `#SBATCH` lines.

use super::JobPool;

#[test]
fn line_endings_and_byte_order_marks_do_not_change_results() {
    let pool = JobPool::start(|_| {});
    let files = [
        (
            "main.sh",
            "#!/bin/bash\n#SBATCH --array=1-2\n. /job/settings.sh\necho $LABEL$SLURM_ARRAY_TASK_ID\n",
        ),
        ("settings.sh", "LABEL=task\n"),
        ("valid.sh", "#!/bin/sh\ngrep -q task\n"),
        ("main.py", "#SBATCH --array=1-2\nimport os\nprint('task' + os.environ['SLURM_ARRAY_TASK_ID'])\n"),
        ("job.toml", "array = '1-2'\nwrap = \"\"\"\nLABEL=task\necho $LABEL$SLURM_ARRAY_TASK_ID\n\"\"\"\n"),
    ];
    for (mark, line_ending) in [("\u{feff}", "\r\n"), ("", "\r\n"), ("\u{feff}", "\n"), ("", "\n")] {
        for (name, contents) in files {
            pool.write_file(name, format!("{mark}{}", contents.replace('\n', line_ending)));
        }
        for arguments in ["main.sh --file settings.sh --validator valid.sh", "main.py", "job.toml"] {
            assert_eq!(
                pool.run_job(arguments),
                "task1\ntask2\n",
                "{arguments} with {mark:?} and {line_ending:?}"
            );
        }
    }
    pool.write_file("table.csv", "\u{feff}a\r\n");
    pool.write_file("main.sh", "cat /job/table.csv");
    assert_eq!(pool.run_job("main.sh --file table.csv"), "\u{feff}a\r\n");
    pool.write_file("main.sh", "#!/bin/sh\necho a\r\n");
    pool.run_line("job submit main.sh").assert_failure(2, "line 2 has CRLF");
    pool.write_file("main.sh", b"\xff\xfel\0s\0");
    pool.run_line("job submit main.sh").assert_failure(2, "UTF-16");
}

#[test]
fn result_files_fail_the_job_until_it_discards_them() {
    let pool = JobPool::start(|_| {});
    pool.write_file("fit.sh", "#SBATCH --array=0-1\necho 42 | tee result_$SLURM_ARRAY_TASK_ID.csv");
    let failure = pool.run_line("job submit fit.sh --array 0 --wait");
    failure.assert_exit_code(1);
    let failed_status = pool.get_job_status("fit.sh");
    assert!(failed_status.to_string().contains("result_0.csv"), "{failed_status}");
    assert_eq!(pool.run_job("fit.sh --array 0 --discard-files"), "42\n");
    assert_eq!(pool.get_job_status("fit.sh")["job_id"].as_str().unwrap(), failed_status["job_id"]);

    pool.write_file("job.toml", "program = 'fit.sh'\ndiscard_files = true");
    assert_eq!(pool.run_job("job.toml"), "42\n42\n");
    pool.write_file("valid.sh", "tee copy | grep -q 42");
    pool.write_file("print.sh", "echo 42");
    assert_eq!(pool.run_job("print.sh --validator valid.sh"), "42\n");
}

#[test]
fn every_output_is_verified_by_default() {
    let pool = JobPool::start(|_| {});
    let submit_job = |flags: &str| {
        pool.run_line(&format!("job submit --wrap true --wait --json{flags}")).parse_json()["job_id"].clone()
    };
    assert_eq!(submit_job(""), submit_job(" --verify all"));
    assert_ne!(submit_job(""), submit_job(" --verify 5%"));
}

#[test]
fn sbatch_lines_are_applied_reported_or_refused() {
    let pool = JobPool::start(|_| {});
    pool.write_file(
        "sweep.sh",
        "#!/bin/bash\n#SBATCH -J sweep --array=0-99\n#SBATCH --array 2-7:2 -c 1 --partition=short --export=A=a\n\
         echo $A $SLURM_CPUS_PER_TASK $SLURM_ARRAY_TASK_{ID,COUNT,MIN,MAX,STEP}",
    );
    let stderr = pool.run_line("job submit sweep.sh --wait").assert_success().stderr;
    assert!(stderr.contains("#SBATCH --partition has no effect"), "{stderr}");
    assert_eq!(
        pool.run_line("job results sweep").into_text(),
        "a 1 2 3 2 6 2\na 1 4 3 2 6 2\na 1 6 3 2 6 2\n"
    );
    assert_eq!(pool.run_job("sweep.sh --array 9 --export A=b"), "b 1 9 1 9 9 1\n");
    for (options, expected_error) in
        [("--gres=gpu:1", "line 1: --gres is not supported"), ("--time=soon", "--time")]
    {
        pool.write_file("sweep.sh", format!("#SBATCH {options}\ntrue"));
        pool.run_line("job submit sweep.sh").assert_failure(2, expected_error);
    }
}

#[test]
fn sbatch_lines_with_invisible_characters_are_reported() {
    let pool = JobPool::start(|_| {});
    for line in ["#SBATCH\u{200b} --array=1-3", "#SBATCH -J sweep\u{a0}--array=1-3"] {
        pool.write_file("sweep.sh", format!("#!/bin/sh\n{line}\ntrue"));
        pool.run_line("job submit sweep.sh").assert_failure(2, "#SBATCH on line 2");
    }
    pool.write_file("sweep.sh", "#!/bin/sh\n\u{feff}#SBATCH --array=1-3\ntrue");
    let stderr = pool.run_line("job submit sweep.sh").assert_success().stderr;
    assert!(stderr.contains("#SBATCH on line 2 is ignored"), "{stderr}");
}
