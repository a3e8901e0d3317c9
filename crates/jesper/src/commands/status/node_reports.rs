//! The problems that a node reports about its own disk and process.

use jesper_types::Membership;
use jesper_types::status::{NodeStatus, QuarantinedData};

use super::problems::ProblemKind;
use crate::output::format_bytes;

/// Bounds the output that a lying node causes.
const MAX_QUARANTINE_ENTRIES: usize = 8;
const MAX_LAB_ENTRIES: usize = 64;

/// Returns each problem with a description that follows the node's name.
pub fn list_reported_problems(status: &NodeStatus, membership: &Membership) -> Vec<(ProblemKind, String)> {
    let mut problems = Vec::new();
    if status.is_disk_full {
        let size = format_bytes(status.disk_bytes);
        problems.push((ProblemKind::DiskFull, format!("refuses writes because its disk is full at {size}")));
    }
    for lab in status.labs_past_limit.iter().take(MAX_LAB_ENTRIES) {
        let description = format!(
            "refuses the writes of {}, which is past its load limit on that node and must purge values or earn the next tier",
            membership.get_lab_name(lab)
        );
        problems.push((ProblemKind::DiskFull, description));
    }
    for QuarantinedData { directory, byte_count, cause } in
        status.quarantine.iter().take(MAX_QUARANTINE_ENTRIES)
    {
        let (size, directory, cause) =
            (format_bytes(*byte_count), directory.escape_debug(), cause.escape_debug());
        problems.push((ProblemKind::QuarantinedData, format!("keeps {size} in {directory} because {cause}")));
    }
    if let error_count @ 1.. = status.counters.disk_read_errors {
        problems.push((
            ProblemKind::DiskReadErrors,
            format!("has had {error_count} disk read errors since it started"),
        ));
    }
    if let value_count @ 1.. = status.counters.corrupt_values {
        problems.push((
            ProblemKind::DiskReadErrors,
            format!("has found {value_count} corrupt values since it started"),
        ));
    }
    if status.has_clone {
        problems.push((ProblemKind::ClonedNode, "has a clone: another process uses its key".into()));
    }
    problems
}
