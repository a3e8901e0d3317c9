//! Measures a process and its descendants through procfs. Resource limits apply per process, and
//! an unprivileged node has no control group, so the totals of a task are polled.

use std::{fs, path::Path};

#[derive(Default)]
pub(super) struct TreeUsage {
    /// Anonymous and shared memory, with each page counted once, and page tables.
    pub memory_bytes: u64,
    pub thread_count: usize,
    /// Whether a thread is neither sleeping nor a zombie.
    pub has_active_thread: bool,
    /// It changes if a thread runs and sleeps again between two measurements.
    pub context_switch_count: u64,
    pub pids: Vec<u32>,
}

/// Stops early once `thread_count` exceeds `max_threads`.
pub(super) fn measure_process_tree(root_pid: u32, max_threads: usize) -> TreeUsage {
    let mut usage = TreeUsage::default();
    let mut pending = vec![root_pid];
    while let Some(pid) = pending.pop().filter(|_| usage.thread_count <= max_threads) {
        let (mut memory_bytes, mut page_table_bytes) = (0, 0);
        // A process can exit at any moment, so a missing file means no usage.
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let read_file = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            usage.thread_count += 1;
            pending.extend(list_children(&thread.path()));
            // The state follows the name, which can contain any character.
            usage.has_active_thread |= !read_file("stat")
                .rsplit_once(") ")
                .is_some_and(|(_, fields)| fields.starts_with(['S', 'Z']));
            let status = read_file("status");
            page_table_bytes = page_table_bytes.max(sum_fields(&status, &["VmPTE"]) << 10);
            usage.context_switch_count += sum_fields(&status, &["voluntary_ctxt_switches"]);
            if memory_bytes == 0 {
                memory_bytes =
                    sum_fields(&read_file("smaps_rollup"), &["Pss_Anon", "Pss_Shmem", "SwapPss"]) << 10;
            }
            // A process can hide `smaps_rollup` by making itself undumpable, but not `status`.
            if memory_bytes == 0 {
                memory_bytes = sum_fields(&status, &["RssAnon", "RssShmem", "VmSwap"]) << 10;
            }
        }
        usage.memory_bytes += memory_bytes + page_table_bytes;
        usage.pids.push(pid);
    }
    usage
}

/// Returns an upper bound on what `pids` and their reaped children have written to files, also through mappings.
pub(super) fn count_written_bytes(pids: &[u32]) -> u64 {
    let count_bytes = |pid| match fs::read_to_string(format!("/proc/{pid}/io")) {
        Ok(text) => sum_fields(&text, &["wchar"]).max(sum_fields(&text, &["write_bytes"])),
        // An undumpable process hides the file, and one that has exited counts for its parent.
        Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => u64::MAX,
        Err(_) => 0,
    };
    pids.iter().map(count_bytes).fold(0, u64::saturating_add)
}

pub(super) fn list_children(thread_directory: &Path) -> Vec<u32> {
    let children = fs::read_to_string(thread_directory.join("children")).unwrap_or_default();
    children.split_whitespace().filter_map(|child| child.parse().ok()).collect()
}

/// Returns the sum of the values of the `NAME: VALUE [kB]` lines of `text` whose name is in `names`.
fn sum_fields(text: &str, names: &[&str]) -> u64 {
    let fields =
        text.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| names.contains(name));
    fields.filter_map(|(_, value)| value.split_whitespace().next()?.parse::<u64>().ok()).sum()
}
