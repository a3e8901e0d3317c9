//! Tasks use the packages of their `--environment`, never the worker's in their place.

use std::process::Command;

use super::JobPool;
use crate::harness::{EXECUTABLE, run_command, wait_until};

/// Creates a virtualenv whose base interpreter lies where no task can see it, as with pyenv or uv.
const CREATE_VIRTUALENV: &str = r#"
    mkdir base; ln -s /usr/bin/python3 base/python3; base/python3 -m venv --without-pip venv
    echo 'VERSION = "pinned"' > $(echo venv/lib/*/site-packages)/six.py
    printf '#!%s\nimport six; print(six.VERSION)\n' $PWD/venv/bin/python3 > venv/bin/tool; chmod +x venv/bin/tool
    echo 'import six; print(six.VERSION)' > version.py"#;

fn run_shell(pool: &JobPool, script: &str) {
    run_command(Command::new("sh").args(["-ec", script]).current_dir(pool.get_path("")), &[])
        .assert_success();
}

#[test]
fn virtualenv_supplies_all_packages_as_a_directory_or_an_archive() {
    let pool = JobPool::start(|_| {});
    run_shell(&pool, CREATE_VIRTUALENV);
    run_shell(&pool, "tar czf nested.tar.gz venv; tar cf flat.tar -C venv .");
    pool.write_file(
        "paths.sh",
        "tool; python -c 'import sys; print({p[:5] for p in sys.path if p.endswith(\"-packages\")})'",
    );
    for environment in ["venv", "nested.tar.gz", "flat.tar"] {
        assert_eq!(pool.run_job(&format!("version.py --environment {environment}")), "pinned\n");
        assert_eq!(pool.run_job(&format!("paths.sh --environment {environment}")), "pinned\n{'/env/'}\n");
    }
    run_shell(&pool, "cp -r venv/lib/*/site-packages packages; mkdir packages/six-1.dist-info; touch packages/six-1.dist-info/RECORD
        tar cf packages.tar packages");
    assert_eq!(pool.run_job("version.py --environment packages.tar"), "pinned\n");
}

#[test]
fn virtualenv_that_workers_cannot_reproduce_runs_no_task() {
    let pool = JobPool::start(|_| {});
    run_shell(&pool, CREATE_VIRTUALENV);
    run_shell(&pool, "mv venv/lib/python3* venv/lib/python3.99");
    pool.run_line("job submit version.py --environment venv").assert_success();
    wait_until("the job names the missing interpreter", || {
        pool.get_job_status("version.py")["waiting_reason"].to_string().contains("/usr/bin/python3.99")
    });
    run_shell(&pool, "sed -i 's/= false/= true/' venv/pyvenv.cfg");
    pool.run_line("job submit version.py --environment venv").assert_failure(2, "--system-site-packages");
}

#[test]
fn symbolic_links_resolve_in_the_task_or_are_refused() {
    let pool = JobPool::start(|_| {});
    pool.write_file("tools/libexec/sort", "#!/bin/sh\necho pinned");
    pool.write_file("outside", "");
    run_shell(&pool, "chmod +x tools/libexec/sort; mkdir tools/bin; ln -s $PWD/tools/libexec/sort tools/bin");
    assert_eq!(pool.run_job("--wrap sort --environment tools"), "pinned\n");
    run_shell(&pool, "ln -s ../../outside tools/bin/uniq");
    pool.run_line("job submit --wrap uniq --environment tools")
        .assert_failure(2, "bin/uniq is a symbolic link");
}

#[test]
fn scripts_that_name_the_original_prefix_run_in_place_of_the_workers_programs() {
    let pool = JobPool::start(|_| {});
    // `sort` is a conda entry point, `uniq` one for a long prefix, `tr` a link, and `tac` is large and not UTF-8.
    run_shell(
        &pool,
        r##"mkdir -p conda/bin conda/libexec; cd conda; prefix=$PWD; cp -L /usr/bin/python3 bin/python3; cp /bin/sh bin/shell
        printf '#!%s/bin/python3 -E\nimport sys; print("sort", sys.executable[:5], sys.flags.ignore_environment)' $prefix > bin/sort
        printf "#!/bin/sh\n'''exec' \"%s/bin/python3\" \"\$0\" \"\$@\" #'''\nprint('uniq')" $prefix > bin/uniq
        printf '#!%s/bin/shell\necho tr' $prefix > libexec/tr; ln -s ../libexec/tr bin/tr
        (printf '#!%s/bin/shell\necho tac; exit\n\377' $prefix; seq 300000) > bin/tac; ln bin/tac bin/wc
        chmod +x bin/* libexec/*; cd ..; tar czf conda.tar.gz conda
        mv conda/bin/python3 conda/bin/sort conda/bin/uniq .; tar cf without-python.tar conda; mv python3 sort uniq conda/bin"##,
    );
    pool.write_file("all.sh", "sort; uniq; tr; tac; wc");
    for environment in ["conda", "conda.tar.gz"] {
        let actual = pool.run_job(&format!("all.sh --environment {environment}"));
        assert_eq!(actual, "sort /env/ 1\nuniq\ntr\ntac\ntac\n", "{environment}");
    }
    assert_eq!(pool.run_job("--wrap tr --environment without-python.tar"), "tr\n");

    pool.write_file("packages/bin/sort", "#!/home/user/.pyenv/shims/python3.11\nprint('sort')");
    run_shell(&pool, "chmod +x packages/bin/sort");
    assert_eq!(pool.run_job("--wrap sort --environment packages"), "sort\n");
}

#[test]
fn program_without_its_interpreter_runs_no_task() {
    let pool = JobPool::start(|_| {});
    let mut executable = std::fs::read("/bin/true").unwrap();
    let loader_offset = executable.windows(4).position(|bytes| bytes == b"/lib").unwrap();
    executable[loader_offset..][..4].copy_from_slice(b"/nix");
    for contents in [&b"#!/opt/perl/bin/perl\n"[..], b"#!/bin/sh\r\n", b"#!/env/bin/missing\n", &executable] {
        pool.write_file("tools/bin/sort", contents);
        run_shell(&pool, "chmod +x tools/bin/sort");
        pool.run_line("job submit --wrap sort --environment tools")
            .assert_failure(2, "bin/sort needs the interpreter");
    }
    pool.write_file("tools/bin/sort", "#!/usr/bin/missing-interpreter\n");
    pool.run_line("job submit --wrap sort --environment tools").assert_success();
    wait_until("the job names the missing interpreter", || {
        pool.get_job_status("wrap")["waiting_reason"]
            .to_string()
            .contains("sort needs /usr/bin/missing-interpreter")
    });
}

#[test]
fn incomplete_archives_and_special_files_are_refused() {
    let pool = JobPool::start(|_| {});
    run_shell(
        &pool,
        "mkdir files; echo a > files/a; echo b > files/b; tar cf whole.tar -C files a b
        head -c 1024 whole.tar > truncated.tar; gzip < whole.tar | head -c -8 > truncated.tar.gz
        cp whole.tar zeroed.tar; dd if=/dev/zero of=zeroed.tar seek=2 count=1 conv=notrunc; mkfifo files/pipe",
    );
    for environment in ["truncated.tar", "truncated.tar.gz", "zeroed.tar", "files"] {
        pool.run_line(&format!("job submit --wrap true --environment {environment}"))
            .assert_failure(2, "cannot use environment");
    }
}

#[test]
fn tasks_see_empty_directories_and_files_after_large_headers() {
    let pool = JobPool::start(|_| {});
    pool.write_file("list.sh", "cd /env; echo *");
    // The headers take more space than the unpacked files. bsdtar pads a compressed stream with zeros.
    run_shell(
        &pool,
        "mkdir -p files/empty; touch files/a files/b; tar cf whole.tar -C files a b empty
        tar cf headers.tar --format=posix --pax-option=comment:=$(printf %020000d 0) -C files a b empty
        (head -c 512 whole.tar | gzip; tail -c +513 whole.tar | gzip; head -c 99 /dev/zero) > padded.tar.gz",
    );
    for environment in ["headers.tar", "padded.tar.gz", "files"] {
        assert_eq!(pool.run_job(&format!("list.sh --environment {environment}")), "a b empty\n");
    }
}

#[test]
fn hard_link_in_bin_to_a_script_elsewhere_is_relocated() {
    let pool = JobPool::start(|_| {});
    run_shell(&pool, CREATE_VIRTUALENV);
    run_shell(&pool, "ln venv/bin/tool venv/a; ln venv/bin/tool venv/z; tar cf venv.tar --sort=name venv");
    assert_eq!(pool.run_job("--wrap tool --environment venv.tar"), "pinned\n");
}

#[test]
fn file_whose_name_is_not_utf8_is_refused() {
    let pool = JobPool::start(|_| {});
    let script = r#"name=$(printf 'caf\351'); touch "$name"; "$0" job submit --wrap true --file "$name""#;
    let mut command = Command::new("sh");
    command.env("JESPER_CONFIG", pool.get_client_config_path(0)).current_dir(pool.get_path(""));
    run_command(command.args(["-ec", script, EXECUTABLE]), &[]).assert_failure(2, "is not UTF-8");
}

#[test]
fn bytecode_caches_are_used_only_if_they_match_their_sources() {
    let pool = JobPool::start(|_| {});
    pool.write_file("packages/model.py", "VERSION = 1");
    run_shell(
        &pool,
        "touch -d 2020-01-01 packages/model.py; /usr/bin/python3 -m compileall --invalidation-mode timestamp packages",
    );
    pool.write_file("import.sh", "python3 -v -c 'import model; print(model.VERSION)' 2>/tmp/log; grep -c 'matches /env/model.py' /tmp/log; true");
    assert_eq!(pool.run_job("import.sh --environment packages"), "1\n1\n");
    pool.write_file("packages/model.py", "VERSION = 2");
    assert_eq!(pool.run_job("import.sh --environment packages"), "2\n0\n");
}
