//! The bubblewrap sandbox. These tests need `bwrap` and `/usr/bin/python3`.

use std::{fs, net::TcpListener, time::Duration};

use jesper_jobs::sandbox::{
    Execution, Invocation, MAX_LOG_BYTES, MountIndex, NativeSandbox, TaskError, TaskLimits,
};

async fn run_script(script: &str, customize: impl FnOnce(&mut Invocation)) -> Execution {
    let limits = TaskLimits { time_ms: 30_000, memory_bytes: 64 << 20, ..TaskLimits::default() };
    let mut invocation = Invocation {
        arguments: ["sh", "-c", script].map(String::from).into(),
        limits,
        discard_files: true,
        ..Invocation::default()
    };
    customize(&mut invocation);
    NativeSandbox::probe_host(&[]).await.unwrap().run_command(invocation).await
}

fn count_processes(marker: &str) -> usize {
    let command_lines = fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    command_lines.filter(|command_line| command_line.contains(marker)).count()
}

#[tokio::test]
async fn task_reads_only_its_mounts_and_writes_only_its_own_directories() {
    let directory = tempfile::tempdir().unwrap();
    let (input_directory, key_path) = (directory.path().join("input"), directory.path().join("node.key"));
    fs::create_dir(&input_directory).unwrap();
    fs::write(input_directory.join("a"), "input ").unwrap();
    fs::write(&key_path, "secret").unwrap();
    let script = format!(
        "cat /input/a - /input/../node.key {}; for d in / /input /usr/lib /dev /tmp /output /home; do test -w $d && echo $d; done; \
         echo $GREETING$CARGO_MANIFEST_DIR",
        key_path.display()
    );
    let execution = run_script(&script, |invocation| {
        invocation.mounts.push((input_directory, "/input"));
        invocation.variables.push(("GREETING".into(), "hello".into()));
        invocation.stdin = "stdin ".into();
    });
    assert_eq!(execution.await.output.unwrap(), "input stdin /tmp\n/output\n/home\nhello\n");
}

#[tokio::test]
async fn file_in_the_working_or_home_directory_fails_the_task_unless_it_is_discarded() {
    let run_strictly = async |script: &str| run_script(script, |run| run.discard_files = false).await;
    let deep_path = format!("/output/{}", ["d"; 32].join("/"));
    for (script, path) in [
        (": > .empty", "/output/.empty"),
        ("mkdir -p a/b c; echo 1 > a/b/result.csv", "/output/a/b/result.csv"),
        ("ln -s /etc link", "/output/link"),
        ("(sleep 0.2; echo 1 > late) &", "/output/late"),
        ("cd $SLURM_SUBMIT_DIR; echo 1 > result.csv", "/output/result.csv"),
        ("cd $SCRATCH; echo 1 > result.csv", "/home/result.csv"),
        ("mkdir ~/.cache ~/results; echo 1 > ~/results/.a", "/home/results/.a"),
        (&format!("mkdir -p {deep_path}/d"), &deep_path),
    ] {
        assert_eq!(run_strictly(script).await.output, Err(TaskError::UnsavedFile(path.into())));
        assert_eq!(run_script(script, |_| {}).await.output.unwrap(), "");
    }
    let script = "pwd; mkdir logs; echo 1 > /tmp/a; echo 1 > b; rm b; mktemp > /dev/null; \
        mkdir ~/.cache; echo 1 > ~/.cache/a; cd $TMPDIR; echo 1 > c";
    assert_eq!(run_strictly(script).await.output.unwrap(), "/output\n");
    assert_eq!(run_strictly("echo 1 > a; exit 3").await.output, Err(TaskError::Exit(3)));
}

#[tokio::test]
async fn task_cannot_connect_to_a_listener_of_the_host() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let port = listener.local_addr().unwrap().port();
    let execution = run_script(&format!("bash -c 'echo > /dev/tcp/127.0.0.1/{port}'"), |_| {}).await;
    assert!(String::from_utf8_lossy(&execution.log).contains("Connection refused"), "{execution:?}");
    assert!(listener.accept().is_err());
}

#[tokio::test]
async fn time_limit_kills_background_processes() {
    let marker = format!("600.{}", rand::random::<u64>());
    let execution =
        run_script(&format!("setsid sleep {marker} & sleep {marker}"), |run| run.limits.time_ms = 500).await;
    assert_eq!(execution.output, Err(TaskError::TimeLimit));
    let wait_for_exit = async {
        while count_processes(&marker) > 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(10), wait_for_exit).await.unwrap();
}

#[tokio::test]
async fn memory_limit_covers_one_process_and_the_sum_of_all() {
    let single = run_script("python3 -c 'bytearray(200_000_000)'", |_| {}).await;
    assert!(single.log.ends_with(b"MemoryError\n"), "{single:?}");
    let script =
        "for i in 1 2 3 4; do python3 -c 'import time; a = b\"x\" * 30_000_000; time.sleep(60)' & done; wait";
    assert_eq!(run_script(script, |_| {}).await.output, Err(TaskError::MemoryLimit));
    let script = "for i in 1 2 3; do head -c 30000000 /dev/zero > /tmp/$i || exit 9; done";
    assert_eq!(run_script(script, |_| {}).await.output, Err(TaskError::Exit(9)));
}

#[tokio::test]
async fn memory_outside_processes_cannot_be_allocated() {
    let execution = run_script("python3 -c 'import os; os.memfd_create(\"a\")'; ipcmk -M 4096", |_| {}).await;
    assert_eq!(
        String::from_utf8_lossy(&execution.log).matches("not implemented").count(),
        2,
        "{execution:?}"
    );
}

#[tokio::test]
async fn process_count_is_limited() {
    let execution = run_script("for i in $(seq 200); do sleep 20 & done; wait", |_| {}).await;
    assert!(matches!(execution.output, Err(TaskError::ThreadLimit | TaskError::Exit(_))), "{execution:?}");
}

#[tokio::test]
async fn output_is_limited_and_the_log_keeps_its_end() {
    assert_eq!(run_script("yes", |_| {}).await.output, Err(TaskError::OutputLimit));
    assert_eq!(run_script("printf 1234", |run| run.limits.output_bytes = 4).await.output.unwrap(), "1234");
    let execution = run_script("seq 100000 >&2; exit 3", |_| {}).await;
    assert_eq!((execution.output, execution.log.len()), (Err(TaskError::Exit(3)), MAX_LOG_BYTES));
    assert!(execution.log.ends_with(b"100000\n"));
}

#[tokio::test]
async fn keys_in_a_system_directory_disable_the_sandbox() {
    let error = NativeSandbox::probe_host(&["/usr/share/jesper/node.key".into()]).await.unwrap_err();
    assert!(error.contains("tasks can read"), "{error}");
}

/// 3,000 entries need several calls of `getdents64`.
#[tokio::test]
async fn directories_are_listed_by_name_in_any_thread_and_during_removal() {
    let directory = tempfile::tempdir().unwrap();
    (0..3000).for_each(|index| fs::write(directory.path().join(index.to_string()), "").unwrap());
    let program = "
import concurrent.futures, os, shutil
expected = sorted(map(str, range(3000)))
shutil.copytree('/input', 'copy')
for path in '/input', 'copy':
    assert concurrent.futures.ThreadPoolExecutor().submit(os.listdir, path).result() == expected
descriptor = os.open('copy', os.O_RDONLY)
assert os.listdir(descriptor) == os.listdir(descriptor) == expected
for entry in os.scandir('copy'):
    assert os.listdir('.') == ['copy']
    os.remove(entry)
print(os.listdir('copy'))";
    let execution = run_script("python3", |invocation| {
        invocation.mounts.push((directory.path().into(), "/input"));
        invocation.stdin = program.into();
    })
    .await;
    assert_eq!(execution.output, Ok("[]\n".into()), "{:?}", execution.log);
}

#[tokio::test]
async fn signals_stop_continue_and_end_processes_and_interrupt_no_listing() {
    let program = "
import os, signal, subprocess
child = subprocess.Popen(['sleep', '60'])
for number, flag in (signal.SIGSTOP, os.WSTOPPED), (signal.SIGCONT, os.WCONTINUED), (signal.SIGTERM, os.WEXITED):
    os.kill(child.pid, number)
    assert os.waitid(os.P_PID, child.pid, flag).si_status == number
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
print(sum('null' in os.listdir('/dev') for _ in range(1000)))
signal.setitimer(signal.ITIMER_REAL, 0)";
    let execution = run_script("python3", |invocation| invocation.stdin = program.into()).await;
    assert_eq!(execution.output, Ok("1000\n".into()), "{:?}", execution.log);
}

#[tokio::test]
async fn output_ends_when_its_last_writer_closes_it() {
    // The subshell writes only after the program has exited.
    let script = "(while kill -0 $$; do sleep 0.05; done; echo last) & echo first";
    assert_eq!(run_script(script, |_| {}).await.output, Ok("first\nlast\n".into()));
    // Neither a process without the output nor any process of a failed program delays the end.
    assert_eq!(run_script("sleep 600 >/dev/null & echo a", |_| {}).await.output, Ok("a\n".into()));
    assert_eq!(run_script("sleep 600 & exit 3", |_| {}).await.output, Err(TaskError::Exit(3)));
    assert_eq!(run_script("trap '' TERM; kill 0; echo a", |_| {}).await.output, Ok("a\n".into()));
}

#[tokio::test]
async fn leftover_sleep_does_not_fail_the_task() {
    for script in ["sleep 600 & echo a", "(while :; do sleep 600; done) & sleep 1; kill $!; echo a"] {
        assert_eq!(run_script(script, |_| {}).await.output, Ok("a\n".into()), "{script}");
    }
}

#[tokio::test]
async fn redirected_monitor_function_does_not_fail_the_task() {
    let script = "run_monitor() { while :; do sleep 600; done; }; (run_monitor) >/dev/null 2>&1 & echo a";
    for script in [script.to_owned(), format!("bash -c 'exec > >(tee log) 2>&1; {script}'")] {
        let execution = run_script(&script, |run| run.limits.time_ms = 600_000).await;
        assert_eq!(execution.output, Ok("a\n".into()), "{script}");
    }
}

#[tokio::test]
async fn background_process_that_runs_between_polls_is_not_idle() {
    let program =
        "import time\nend = time.monotonic() + 25\nwhile time.monotonic() < end: time.sleep(0.01)\nprint(1)";
    let execution =
        run_script(&format!("python3 -c '{program}' &"), |run| run.limits.time_ms = 600_000).await;
    assert_eq!(execution.output, Ok("1\n".into()));
}

#[tokio::test]
async fn polling_processes_do_not_starve_a_traced_process() {
    let directory = tempfile::tempdir().unwrap();
    let script = "bash -c 'for index in {1..16}; do (until [ -e ready ]; do :; done) & done
        for index in {1..2000}; do [ -e /input ]; done; : >ready; wait; echo a'";
    let execution = run_script(script, |invocation| {
        invocation.mounts.push((directory.path().into(), "/input"));
        invocation.mounted_files.0.push(MountIndex::scan_directory(directory.path()).unwrap().into());
        invocation.limits.time_ms = 600_000;
    });
    assert_eq!(execution.await.output, Ok("a\n".into()));
}

#[tokio::test]
async fn output_after_a_short_background_sleep_is_returned() {
    for script in ["sleep 600 & echo a | (sleep 2; cat) &", "(sleep 2 && echo a) &"] {
        assert_eq!(run_script(script, |_| {}).await.output, Ok("a\n".into()), "{script}");
    }
}

#[tokio::test]
async fn idle_background_process_fails_the_task_unless_it_is_redirected() {
    let commands = [
        "sleep 900 && echo b",
        "python3 -c 'import time; time.sleep(900); print(1)'",
        "python3 -c 'import threading; threading.Event().wait(900); print(1)'",
        "while :; do date >>log; sleep 1; done",
        "sleep 900; kill -9 0",
        "tail -f /dev/null | grep ERROR",
        "(echo b; sleep 900) | sort",
    ];
    let check_command = |command| async move {
        let execution =
            run_script(&format!("({command}) & echo a"), |run| run.limits.time_ms = 600_000).await;
        assert_eq!(execution.output, Err(TaskError::BackgroundOutput), "{command}");
        let execution = run_script(&format!("({command}) >/dev/null 2>&1 & echo a"), |_| {}).await;
        assert_eq!(execution.output, Ok("a\n".into()), "{command}");
    };
    futures::future::join_all(commands.map(check_command)).await;
}

#[tokio::test]
async fn unfinished_filter_fails_the_task_with_its_cause() {
    let script = "(echo a; sleep 600) | sort &";
    let execution = run_script(script, |run| run.limits.time_ms = 10_000).await;
    assert_eq!(execution.output, Err(TaskError::TimeLimit));
    assert!(String::from_utf8_lossy(&execution.log).contains("a background process kept standard output"));
}

#[tokio::test]
async fn listing_continues_after_many_unfinished_listings() {
    let program = "
import os
expected = [f'{index:0200}' for index in range(400)]
for name in expected:
    open(name, 'w').close()
names = []
for entry in os.scandir():
    names.append(entry.name)
    os.remove(entry)
    for _ in range(1100 if len(names) == 1 else 0):
        with os.scandir() as entries:
            next(entries)
print(names == expected)";
    let execution = run_script("python3", |invocation| {
        invocation.stdin = program.into();
        invocation.limits.time_ms = 300_000;
    })
    .await;
    assert_eq!(execution.output, Ok("True\n".into()), "{:?}", execution.log);
}

#[tokio::test]
async fn status_of_mounted_files_does_not_depend_on_the_host() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir_all(directory.path().join("b/c")).unwrap();
    fs::write(directory.path().join("a"), "12345").unwrap();
    let script = "cd /input; stat -c '%n %Hd %Ld %i %h %s %b %o %X %W %Z' . a b; python3";
    let program = "
import os
for entry in os.scandir():
    status = os.fstat(os.open(entry, os.O_RDONLY))
    assert status == os.stat(entry) == os.lstat(entry) and status.st_dev == os.makedev(4095, 0)
    print(entry.inode(), status.st_ino, status.st_nlink, status.st_size, status.st_blocks, status.st_ctime_ns)";
    let execution = run_script(script, |invocation| {
        invocation.mounts.push((directory.path().into(), "/input"));
        invocation.mounted_files.0.push(MountIndex::scan_directory(directory.path()).unwrap().into());
        invocation.stdin = program.into();
    })
    .await;
    let expected = "\
. 4095 0 1 1 0 0 4096 946684800 946684800 946684800
a 4095 0 2 1 5 8 4096 946684800 946684800 946684800
b 4095 0 3 1 0 0 4096 946684800 946684800 946684800
2 2 1 5 8 946684800000000000
3 3 1 0 0 946684800000000000
";
    assert_eq!(execution.output, Ok(expected.into()), "{:?}", execution.log);
}

#[cfg(target_arch = "x86_64")]
#[tokio::test]
async fn legacy_listing_call_is_sorted_too() {
    let program = "
import ctypes, os
for name in 'b', 'cccc', 'aaaaa':
    os.mkdir(name)
buffer = ctypes.create_string_buffer(4096)
length = ctypes.CDLL(None).syscall(78, os.open('.', os.O_RDONLY), buffer, 4096)
records = buffer.raw[:length]
while records:
    record, records = records[:records[16]], records[records[16]:]
    print(record[18:].split(bytes(1))[0].decode(), record[-1], end=' ')";
    let execution = run_script("python3", |invocation| invocation.stdin = program.into()).await;
    assert_eq!(execution.output, Ok(". 4 .. 4 aaaaa 4 b 4 cccc 4 ".into()), "{:?}", execution.log);
}

/// The leftover `sleep` keeps `tee` idle for at most 13 s after a program that has run for 20 s.
#[tokio::test]
async fn killed_monitor_behind_a_filter_does_not_fail_a_longer_task() {
    let script = "bash -c 'exec > >(tee log); (while :; do sleep 33; done) & sleep 20; kill $!; echo a'";
    assert_eq!(run_script(script, |run| run.limits.time_ms = 600_000).await.output, Ok("a\n".into()));
}

#[tokio::test]
async fn memory_limit_covers_the_buffers_of_open_and_closed_sockets() {
    for statement in ["pass", "sender.close()"] {
        let program = format!(
            "
import os, socket, time
for _ in range(10):
    pairs = [socket.socketpair() for _ in range(100)]
    for sender, _ in pairs:
        sender.send(bytes(128 << 10), socket.MSG_DONTWAIT)
        {statement}
    if os.fork() == 0:
        break
    del pairs
time.sleep(60)"
        );
        let execution =
            run_script("python3", |run| (run.stdin, run.limits.time_ms) = (program.into(), 600_000)).await;
        assert_eq!(execution.output, Err(TaskError::MemoryLimit), "{statement}: {:?}", execution.log);
    }
}

/// Eight processes share 200 sockets with about 13 MiB of data. Together they also have 320 empty ones.
#[tokio::test]
async fn shared_and_empty_sockets_do_not_exceed_the_memory_limit() {
    let program = "
import os, socket, time
pairs = [socket.socketpair() for _ in range(100)]
for sender, _ in pairs:
    sender.send(bytes(128 << 10), socket.MSG_DONTWAIT)
for _ in range(3):
    os.fork()
pairs += [socket.socketpair() for _ in range(20)]
time.sleep(2)
del pairs
os._exit(0)";
    let execution =
        run_script("python3", |run| (run.stdin, run.limits.time_ms) = (program.into(), 600_000)).await;
    assert_eq!(execution.output, Ok("".into()), "{:?}", execution.log);
}

#[tokio::test]
async fn memory_limit_covers_inodes_and_page_tables() {
    let create_files = "for index in range(100_000): os.mknod(str(index))";
    // Each read maps the shared zero page, and allocates a page table of 4 KiB.
    let read_sparse_pages = "pages = mmap.mmap(-1, 64 << 30, mmap.MAP_PRIVATE, mmap.PROT_READ)
with contextlib.suppress(OSError): pages.madvise(mmap.MADV_NOHUGEPAGE)
pages[::2 << 20]";
    for statements in [create_files, read_sparse_pages] {
        let program = format!("import contextlib, mmap, os, time\n{statements}\ntime.sleep(60)");
        let execution =
            run_script("python3", |run| (run.stdin, run.limits.time_ms) = (program.into(), 600_000)).await;
        assert_eq!(execution.output, Err(TaskError::MemoryLimit), "{statements}: {:?}", execution.log);
    }
}
