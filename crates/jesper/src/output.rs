//! Writes results to stdout as text or JSON. Use these functions, not `println!`, which panics on a closed pipe.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::builder::{PathBufValueParser, TypedValueParser};
use rustix::fs::FileType;
use serde::Serialize;

use crate::context::Context;

/// The reader of stdout has exited, as in `jesper ls | head`. The process then ends without a message.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub struct StdoutClosed;

impl Context {
    /// Prints `value` as one line of JSON with `--json`, and `text` otherwise.
    pub fn print_result(&self, value: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json { print_json(value) } else { print_line(text) }
    }

    /// As [`Self::print_result`], after writing the file at `path`. If that is stdout, the result goes to stderr.
    pub fn print_file_result(&self, path: &Path, value: &impl Serialize, text: impl Display) -> Result<()> {
        if !is_stdout_pipe(path) {
            return self.print_result(value, text);
        }
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        Ok(writeln!(io::stderr(), "{line}")?)
    }

    /// Prints one JSON object per item with `--json`, and an aligned table otherwise.
    pub fn print_list<T: Serialize, const N: usize>(
        &self,
        items: &[T],
        header: [&str; N],
        format_row: impl Fn(&T) -> [String; N],
    ) -> Result<()> {
        if self.json {
            return items.iter().try_for_each(print_json);
        }
        print_table(header, items.iter().map(format_row))
    }
}

/// Returns a parser for the path of a file that a command writes in addition to its result on stdout.
pub fn create_secondary_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| {
        if is_stdout_pipe(&path) { Err("the command prints its result to this pipe") } else { Ok(path) }
    })
}

/// A regular file is replaced by a rename, so only a pipe would receive both the file and the result.
fn is_stdout_pipe(path: &Path) -> bool {
    let (Ok(file), Ok(stdout)) = (rustix::fs::stat(path), rustix::fs::fstat(io::stdout())) else {
        return false;
    };
    (file.st_dev, file.st_ino) == (stdout.st_dev, stdout.st_ino)
        && FileType::from_raw_mode(file.st_mode) == FileType::Fifo
}

pub fn print_line(text: impl Display) -> Result<()> {
    writeln!(io::stdout().lock(), "{text}").map_err(convert_stdout_error)
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Prints `rows` in aligned columns under `header`, with control characters escaped.
pub fn print_table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> Result<()> {
    let mut table = tabwriter::TabWriter::new(io::stdout().lock());
    for row in std::iter::once(header.map(str::to_owned)).chain(rows) {
        let cells = row.each_ref().map(|cell| escape_control_characters(cell));
        writeln!(table, "{}", cells.join("\t")).map_err(convert_stdout_error)?;
    }
    table.flush().map_err(convert_stdout_error)
}

/// Converts an error from a write to stdout, so that a closed pipe is not reported as a failure.
pub fn convert_stdout_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => StdoutClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to stdout"),
    }
}

/// Escapes control characters, so that text from another lab cannot add lines or terminal escape sequences.
pub fn escape_control_characters(text: &str) -> Cow<'_, str> {
    if !text.contains(char::is_control) {
        return Cow::Borrowed(text);
    }
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    Cow::Owned(text.chars().map(escape).collect())
}

/// Formats `byte_count` with a decimal unit, such as `1.5 GB`.
pub fn format_bytes(byte_count: u64) -> String {
    bytesize::ByteSize(byte_count).display().si().to_string()
}
