//! Runs a native task under `ptrace`, to answer its `getdents64` calls from [`SortedListings`], to
//! normalize the status of its [`MountedFiles`], and to delay its [`BINDING_CALLS`].
//!
//! One thread per task is the parent and the tracer of all its processes, which the kernel kills when that thread
//! ends. The tracer is no security boundary: it reads only directories that the task has open.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, PipeReader, PipeWriter, Write},
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    process::{Child, Command, Stdio},
    ptr, thread,
};

use libc::{c_int, c_long, pid_t};
use tokio::{
    process::{ChildStderr, ChildStdin, ChildStdout},
    sync::oneshot,
};

use super::{
    MountedFiles,
    file_status::{STATUS_CALLS, StatusCall},
    kernel_memory::{BINDING_CALLS, SocketLock},
    listing::{LISTING_CALLS, SortedListings},
};

const TRACE_OPTIONS: c_int = libc::PTRACE_O_TRACESECCOMP
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACESYSGOOD
    | libc::PTRACE_O_EXITKILL;
/// The stop signal at the exit of a system call, with `PTRACE_O_TRACESYSGOOD`.
const SYSCALL_STOP_SIGNAL: c_int = libc::SIGTRAP | 0x80;
const IS_X86_64: bool = cfg!(target_arch = "x86_64");
/// Indexes in the general register set of x86-64, or else of AArch64.
const NUMBER_REGISTER: usize = if IS_X86_64 { 15 } else { 8 };
const ARGUMENT_REGISTERS: [usize; 5] = if IS_X86_64 { [14, 13, 12, 7, 9] } else { [0, 1, 2, 3, 4] };
const RESULT_REGISTER: usize = if IS_X86_64 { 10 } else { 0 };
const REGISTER_COUNT: usize = if IS_X86_64 { 27 } else { 34 };
/// The AArch64 register set with the number of the system call that the kernel will run.
const NT_ARM_SYSTEM_CALL: c_int = 0x404;

pub(super) struct TracedProcess {
    pub pid: u32,
    pub stdin: ChildStdin,
    pub stdout: ChildStdout,
    pub stderr: ChildStderr,
    /// The process can wait for this pipe to be closed before it exits.
    pub exit_pipe: PipeWriter,
    /// It is closed without a value if a signal ends the process.
    pub exit_code: oneshot::Receiver<i32>,
    pub kill_guard: KillGuard,
}

/// Kills the process of this pidfd when it is dropped.
pub(super) struct KillGuard(OwnedFd);

enum TraceRequest<'a> {
    Seize,
    Continue {
        signal: c_int,
    },
    /// Stops the thread again at the exit of its current system call.
    ContinueToSyscallExit,
    /// Leaves the thread stopped until `SIGCONT`.
    Listen,
    GetRegisters(&'a mut [u64]),
    SetRegisters {
        register_set: c_int,
        values: &'a [u64],
    },
}

/// Starts `command`, which must read one line of its standard input before it forks or installs the seccomp filter.
/// That line is the path of the read end of [`TracedProcess::exit_pipe`].
pub(super) async fn spawn_traced(
    mut command: Command,
    max_listing_bytes: u64,
    mounted_files: MountedFiles,
    socket_lock: SocketLock,
) -> io::Result<TracedProcess> {
    if !IS_X86_64 && !cfg!(target_arch = "aarch64") {
        return Err(io::Error::other("native tasks need x86-64 or AArch64"));
    }
    let (process_sender, process_receiver) = oneshot::channel();
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // The thread owns the reader, so its descriptor is not reused while the process can open it.
    let (exit_reader, exit_writer) = io::pipe()?;
    let runtime = tokio::runtime::Handle::current();
    thread::Builder::new().name("task-tracer".into()).spawn(move || {
        let _context = runtime.enter();
        let mut child = match command.spawn() {
            Ok(child) => child,
            Err(error) => return drop(process_sender.send(Err(error))),
        };
        let (exit_code_sender, exit_code) = oneshot::channel();
        let process = attach_child(&mut child, (&exit_reader, exit_writer), exit_code)
            .inspect_err(|_| drop(child.kill()));
        // Without a receiver this drops the kill guard. The loop then reaps the child.
        drop(process_sender.send(process));
        let listings = SortedListings::new(max_listing_bytes, mounted_files.clone());
        if let Some(code) = trace_until_exit(child.id() as pid_t, listings, &mounted_files, &socket_lock) {
            let _ = exit_code_sender.send(code);
        }
    })?;
    process_receiver.await.map_err(io::Error::other)?
}

fn attach_child(
    child: &mut Child,
    (exit_reader, exit_pipe): (&PipeReader, PipeWriter),
    exit_code: oneshot::Receiver<i32>,
) -> io::Result<TracedProcess> {
    let pid = child.id();
    let attach = || {
        let pidfd = open_pidfd(pid as pid_t)?;
        send_request(pid as pid_t, TraceRequest::Seize)?;
        // On a host without `pidfd_getfd`, listings would silently stay unsorted.
        duplicate_descriptor(&pidfd, libc::STDIN_FILENO).map(|_| KillGuard(pidfd))
    };
    let kill_guard = attach().map_err(|error| {
        io::Error::other(format!("tracing a task needs Linux 5.6, ptrace and pidfd_getfd: {error}"))
    })?;
    let mut stdin = child.stdin.take().expect("stdin is piped");
    writeln!(stdin, "/proc/{}/fd/{}", std::process::id(), exit_reader.as_raw_fd())?;
    Ok(TracedProcess {
        pid,
        stdin: ChildStdin::from_std(stdin)?,
        stdout: ChildStdout::from_std(child.stdout.take().expect("stdout is piped"))?,
        stderr: ChildStderr::from_std(child.stderr.take().expect("stderr is piped"))?,
        exit_pipe,
        exit_code,
        kill_guard,
    })
}

/// Resumes each stopped thread of the task until `root_pid` ends. Returns its exit code, if it has one.
fn trace_until_exit(
    root_pid: pid_t,
    mut listings: SortedListings,
    mounted_files: &MountedFiles,
    socket_lock: &SocketLock,
) -> Option<i32> {
    let mut events = VecDeque::new();
    loop {
        let (thread_id, status) = wait_for_event(&mut events)?;
        if !libc::WIFSTOPPED(status) {
            if thread_id == root_pid {
                return libc::WIFEXITED(status).then(|| libc::WEXITSTATUS(status));
            }
            continue;
        }
        let request = match (status >> 16, libc::WSTOPSIG(status)) {
            (0, SYSCALL_STOP_SIGNAL) => {
                // This fails only if the task has unmapped the result, or has been killed.
                let _ = rewrite_status_result(thread_id, mounted_files);
                TraceRequest::Continue { signal: 0 }
            }
            (0, signal) => TraceRequest::Continue { signal },
            (libc::PTRACE_EVENT_STOP, signal) if signal != libc::SIGTRAP => TraceRequest::Listen,
            (libc::PTRACE_EVENT_SECCOMP, _) => match read_registers(thread_id) {
                Ok(registers) if find_status_call(&registers).is_some() => {
                    TraceRequest::ContinueToSyscallExit
                }
                Ok(registers) if BINDING_CALLS.contains(&(registers[NUMBER_REGISTER] as c_long)) => {
                    // A later measurement cannot duplicate a descriptor that was closed before this call.
                    drop(socket_lock.lock());
                    TraceRequest::Continue { signal: 0 }
                }
                registers => {
                    // After an error, such as for an invalid descriptor, the kernel answers the call.
                    let _ = registers
                        .and_then(|registers| answer_listing_call(thread_id, registers, &mut listings));
                    TraceRequest::Continue { signal: 0 }
                }
            },
            _ => TraceRequest::Continue { signal: 0 },
        };
        // This fails only if the thread has been killed.
        let _ = send_request(thread_id, request);
    }
}

/// Returns the next thread id and wait status, or `None` if no thread is left.
///
/// `waitpid` returns the first stopped thread of a fixed order, which would starve the last ones. So all pending
/// events are collected in `events` before any thread is resumed.
fn wait_for_event(events: &mut VecDeque<(pid_t, c_int)>) -> Option<(pid_t, c_int)> {
    if let Some(event) = events.pop_front() {
        return Some(event);
    }
    loop {
        let mut status = 0;
        let options = libc::__WALL | libc::__WNOTHREAD | if events.is_empty() { 0 } else { libc::WNOHANG };
        // SAFETY: `status` is valid for writes. `__WNOTHREAD` excludes the children of the node's other threads.
        match unsafe { libc::waitpid(-1, &mut status, options) } {
            thread_id @ 1.. => events.push_back((thread_id, status)),
            -1 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {}
            _ => return events.pop_front(),
        }
    }
}

fn read_registers(thread_id: pid_t) -> io::Result<[u64; REGISTER_COUNT]> {
    let mut registers = [0; REGISTER_COUNT];
    send_request(thread_id, TraceRequest::GetRegisters(&mut registers))?;
    Ok(registers)
}

fn find_status_call(registers: &[u64; REGISTER_COUNT]) -> Option<&'static StatusCall> {
    STATUS_CALLS.iter().find(|call| call.number as u64 == registers[NUMBER_REGISTER])
}

/// Normalizes the result of the call at whose exit `thread_id` is stopped.
fn rewrite_status_result(thread_id: pid_t, mounted_files: &MountedFiles) -> io::Result<()> {
    let registers = read_registers(thread_id)?;
    let Some(call) = find_status_call(&registers).filter(|_| registers[RESULT_REGISTER] == 0) else {
        return Ok(());
    };
    let address = registers[ARGUMENT_REGISTERS[call.buffer_argument]];
    let mut status = read_memory(thread_id, address, call.layout.byte_count)?;
    if mounted_files.normalize_status(call.layout, &mut status) {
        write_memory(thread_id, address, &status)?;
    }
    Ok(())
}

/// Writes the result of the `getdents64` call in which `thread_id` is stopped, and makes the kernel skip it.
fn answer_listing_call(
    thread_id: pid_t,
    registers: [u64; REGISTER_COUNT],
    listings: &mut SortedListings,
) -> io::Result<()> {
    let number = registers[NUMBER_REGISTER] as c_long;
    // A task can install a filter of its own that stops it in other calls.
    if !LISTING_CALLS.contains(&number) {
        return Ok(());
    }
    let [descriptor, address, capacity, ..] = ARGUMENT_REGISTERS.map(|index| registers[index]);
    let pidfd = open_pidfd(thread_id).or_else(|_| open_pidfd(read_process_id(thread_id)?))?;
    let directory = File::from(duplicate_descriptor(&pidfd, descriptor as c_int)?);
    if !directory.metadata()?.is_dir() {
        return Ok(());
    }
    let records = listings.read_records(&directory, capacity as u32 as usize, number != libc::SYS_getdents64);
    let result = records.and_then(|records| write_memory(thread_id, address, &records));
    let result = result.unwrap_or_else(|error| -c_long::from(error.raw_os_error().unwrap_or(libc::EIO)));
    skip_call(thread_id, registers, result)
}

/// Makes the system call at whose entry `thread_id` is stopped return `result`.
fn skip_call(thread_id: pid_t, mut registers: [u64; REGISTER_COUNT], result: c_long) -> io::Result<()> {
    registers[RESULT_REGISTER] = result as u64;
    if IS_X86_64 {
        registers[NUMBER_REGISTER] = u64::MAX;
    } else {
        send_request(
            thread_id,
            TraceRequest::SetRegisters { register_set: NT_ARM_SYSTEM_CALL, values: &[u64::MAX] },
        )?;
    }
    send_request(
        thread_id,
        TraceRequest::SetRegisters { register_set: libc::NT_PRSTATUS, values: &registers },
    )
}

fn read_process_id(thread_id: pid_t) -> io::Result<pid_t> {
    let status = fs::read(format!("/proc/{thread_id}/status"))?;
    let pid = String::from_utf8_lossy(&status)
        .lines()
        .find_map(|line| line.strip_prefix("Tgid:")?.trim().parse().ok());
    pid.ok_or(io::ErrorKind::InvalidData.into())
}

fn send_request(thread_id: pid_t, request: TraceRequest) -> io::Result<()> {
    let mut vector;
    let (code, address, data) = match request {
        TraceRequest::Seize => (libc::PTRACE_SEIZE, 0, TRACE_OPTIONS as usize),
        TraceRequest::Continue { signal } => (libc::PTRACE_CONT, 0, signal as usize),
        TraceRequest::ContinueToSyscallExit => (libc::PTRACE_SYSCALL, 0, 0),
        TraceRequest::Listen => (libc::PTRACE_LISTEN, 0, 0),
        TraceRequest::GetRegisters(values) => {
            vector = libc::iovec { iov_len: size_of_val(values), iov_base: values.as_mut_ptr().cast() };
            (libc::PTRACE_GETREGSET, libc::NT_PRSTATUS, &raw mut vector as usize)
        }
        TraceRequest::SetRegisters { register_set, values } => {
            vector =
                libc::iovec { iov_len: size_of_val(values), iov_base: values.as_ptr().cast_mut().cast() };
            (libc::PTRACE_SETREGSET, register_set, &raw mut vector as usize)
        }
    };
    // SAFETY: `data` is a number or points to `vector`, whose slice outlives the call and is mutable if it is written.
    check_result(unsafe { libc::ptrace(code, thread_id, address as usize, data) }).map(drop)
}

fn read_memory(thread_id: pid_t, address: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0u8; length];
    let source = libc::iovec { iov_base: address as *mut _, iov_len: length };
    let destination = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: length };
    // SAFETY: `bytes` is valid for writes of `length` bytes. `thread_id` is an unreaped tracee.
    let byte_count = unsafe { libc::process_vm_readv(thread_id, &destination, 1, &source, 1, 0) } as c_long;
    match check_result(byte_count)? as usize == length {
        true => Ok(bytes),
        false => Err(io::Error::from_raw_os_error(libc::EFAULT)),
    }
}

/// Returns the length of `bytes`.
fn write_memory(thread_id: pid_t, address: u64, bytes: &[u8]) -> io::Result<c_long> {
    let source = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
    let destination = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
    // SAFETY: The kernel only reads `bytes`. `thread_id` is an unreaped tracee, so it names no other process.
    let byte_count = unsafe { libc::process_vm_writev(thread_id, &source, 1, &destination, 1, 0) } as c_long;
    match check_result(byte_count)? as usize == bytes.len() {
        true => Ok(byte_count),
        false => Err(io::Error::from_raw_os_error(libc::EFAULT)),
    }
}

/// Kills the process that had the id `pid` before `is_expected` ran, so a reuse of the id harms no other process.
pub(super) fn kill_process_if(pid: u32, is_expected: impl FnOnce() -> bool) {
    if let Ok(pidfd) = open_pidfd(pid as pid_t)
        && is_expected()
    {
        drop(KillGuard(pidfd));
    }
}

pub(super) fn open_pidfd(pid: pid_t) -> io::Result<OwnedFd> {
    // SAFETY: The call takes no pointer, and returns a new descriptor.
    unsafe { Ok(OwnedFd::from_raw_fd(check_result(libc::syscall(libc::SYS_pidfd_open, pid, 0))? as c_int)) }
}

/// Returns a descriptor of the open file that the process `pidfd` has as `descriptor`.
pub(super) fn duplicate_descriptor(pidfd: &OwnedFd, descriptor: c_int) -> io::Result<OwnedFd> {
    // SAFETY: The call takes no pointer, and returns a new descriptor.
    unsafe {
        let duplicate = check_result(libc::syscall(libc::SYS_pidfd_getfd, pidfd.as_raw_fd(), descriptor, 0))?;
        Ok(OwnedFd::from_raw_fd(duplicate as c_int))
    }
}

fn check_result(result: c_long) -> io::Result<c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

impl Drop for KillGuard {
    fn drop(&mut self) {
        // SAFETY: The signal information may be null. If the process has ended, the call fails without an effect.
        unsafe {
            libc::syscall(
                libc::SYS_pidfd_send_signal,
                self.0.as_raw_fd(),
                libc::SIGKILL,
                ptr::null::<()>(),
                0,
            )
        };
    }
}
