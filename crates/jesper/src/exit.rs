//! Exit codes, and the mapping from a command's error to its exit code.

use std::error::Error;
use std::fmt::Display;

use crate::output::{StdoutClosed, escape_control_characters};

pub const EXIT_CODE_HELP: &str = "Exit codes: 0 success, 1 other error, 2 usage, 3 proven absent or deleted, \
4 refused or unavailable (a write may still take effect), 5 version conflict, 6 verification failed, 7 fork, \
8 quota or permission.";

/// The exit codes that commands select themselves. The libraries' errors carry their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitCode {
    Other = 1,
    Usage = 2,
    Absent = 3,
    Unavailable = 4,
    VerificationFailed = 6,
    Denied = 8,
}

impl ExitCode {
    /// Creates an error that prints `message` and ends the process with this code.
    pub fn with_message(self, message: impl Display) -> anyhow::Error {
        ExitError { code: self, message: message.to_string() }.into()
    }
}

/// Prints `error` to stderr and returns the process exit code for it.
pub fn report_error(error: &anyhow::Error, json: bool) -> std::process::ExitCode {
    if error.is::<StdoutClosed>() {
        return std::process::ExitCode::SUCCESS;
    }
    let code = error.chain().find_map(classify_error).unwrap_or(ExitCode::Other as u8);
    let message = format!("{error:#}");
    if json {
        let mut row = serde_json::json!({ "error": message, "exit_code": code });
        if let Some(jesper_client::ObjectError::Missing { is_stale: true, .. }) = error.downcast_ref() {
            row["stale"] = true.into();
        }
        eprintln!("{row}");
    } else {
        let lines: Vec<_> = message.lines().map(escape_control_characters).collect();
        eprintln!("error: {}", lines.join("\n"));
    }
    code.into()
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct ExitError {
    code: ExitCode,
    message: String,
}

/// Returns the exit code of one error in a chain, if its type defines one.
fn classify_error(error: &(dyn Error + 'static)) -> Option<u8> {
    (error.downcast_ref::<ExitError>().map(|error| error.code as u8))
        .or_else(|| error.downcast_ref().map(jesper_client::Error::get_exit_code))
        .or_else(|| error.downcast_ref().map(jesper_client::ObjectError::get_exit_code))
        .or_else(|| error.downcast_ref().map(jesper_jobs::JobError::get_exit_code))
        .or_else(|| error.is::<jesper_client::Violation>().then_some(ExitCode::VerificationFailed as u8))
}
