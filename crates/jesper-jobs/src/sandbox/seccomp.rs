//! The seccomp filter of native tasks. It covers what namespaces and the memory limit do not.

use std::{collections::BTreeMap, error::Error, fs::File, io::Write};

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

use super::{file_status::STATUS_CALLS, kernel_memory::BINDING_CALLS, listing::LISTING_CALLS};

const DENIED_SYSCALLS: [i64; 12] = [
    // Memory that belongs to no process.
    libc::SYS_memfd_create,
    libc::SYS_memfd_secret,
    libc::SYS_shmget,
    libc::SYS_msgget,
    libc::SYS_semget,
    // The node's session keyring.
    libc::SYS_add_key,
    libc::SYS_keyctl,
    libc::SYS_request_key,
    // Ways around this filter, and views of the kernel.
    libc::SYS_io_uring_setup,
    libc::SYS_bpf,
    libc::SYS_perf_event_open,
    libc::SYS_syslog,
];

/// A network namespace isolates these families, but not every other one.
const ALLOWED_SOCKET_FAMILIES: [i32; 4] = [libc::AF_UNIX, libc::AF_INET, libc::AF_INET6, libc::AF_NETLINK];

/// On x86-64, this bit selects the x32 variant of a system call.
const X32_SYSCALL_BIT: i64 = 1 << 30;
const X32_IOCTL: i64 = 514 | X32_SYSCALL_BIT;

const IOCTL_TYPE_MASK: u64 = 0xff00;
/// The type of every request that reserves disk space or sets an extent size, such as `FS_IOC_RESVSP64`.
const SPACE_IOCTL_TYPE: u64 = (b'X' as u64) << 8;

/// Returns an unnamed file with the filter in the format of `bwrap --seccomp`.
pub(super) fn create_filter_file() -> Result<File, Box<dyn Error>> {
    let differs_from =
        |family| SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Ne, family as u64);
    let is_other_family =
        SeccompRule::new(ALLOWED_SOCKET_FAMILIES.into_iter().map(differs_from).collect::<Result<_, _>>()?)?;
    let mut rules = BTreeMap::from(DENIED_SYSCALLS.map(|number| (number, Vec::new())));
    rules.insert(libc::SYS_socket, vec![is_other_family]);
    rules.extend(rules.clone().into_iter().map(|(number, rule)| (number | X32_SYSCALL_BIT, rule)));
    // Libraries fall back to another method after ENOSYS.
    let denial = SeccompAction::Errno(libc::ENOSYS as u32);
    write_filter(rules, denial)
}

/// Returns the filter of a task with a scratch directory, where a preallocation would take disk space faster than the node
/// polls it. After this error, `posix_fallocate` writes the blocks instead.
pub(super) fn create_scratch_filter_file() -> Result<File, Box<dyn Error>> {
    let has_type = SeccompCmpOp::MaskedEq(IOCTL_TYPE_MASK);
    let is_space_request = SeccompRule::new(vec![SeccompCondition::new(
        1,
        SeccompCmpArgLen::Dword,
        has_type,
        SPACE_IOCTL_TYPE,
    )?])?;
    let mut rules = BTreeMap::from(
        [libc::SYS_fallocate, libc::SYS_fallocate | X32_SYSCALL_BIT].map(|number| (number, Vec::new())),
    );
    rules.extend([libc::SYS_ioctl, X32_IOCTL].map(|number| (number, vec![is_space_request.clone()])));
    write_filter(rules, SeccompAction::Errno(libc::EOPNOTSUPP as u32))
}

/// Returns a second filter, which stops a task for its tracer whenever it reads a directory or binds a socket,
/// and optionally when it reads a file's status.
pub(super) fn create_tracing_filter_file(traces_status: bool) -> Result<File, Box<dyn Error>> {
    let status_calls = STATUS_CALLS.iter().filter(|_| traces_status).map(|call| &call.number);
    let rules =
        LISTING_CALLS.iter().chain(&BINDING_CALLS).chain(status_calls).map(|&number| (number, Vec::new()));
    write_filter(rules.collect(), SeccompAction::Trace(0))
}

fn write_filter(
    rules: BTreeMap<i64, Vec<SeccompRule>>,
    action: SeccompAction,
) -> Result<File, Box<dyn Error>> {
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, action, std::env::consts::ARCH.try_into()?)?;
    let mut file = tempfile::tempfile()?;
    for instruction in BpfProgram::try_from(filter)? {
        file.write_all(
            &[
                &instruction.code.to_ne_bytes()[..],
                &[instruction.jt, instruction.jf],
                &instruction.k.to_ne_bytes(),
            ]
            .concat(),
        )?;
    }
    Ok(file)
}
