//! The text and JSON forms of objects and saved writes.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{self, BufWriter, Stdout, Write};

use anyhow::Result;
use jesper_client::{AuthorNames, Client, ObjectInfo, SavedWrite, Version, format_key};
use jesper_types::{Key, PublicKey, RecordCounter};
use serde::Serialize;
use serde_json::{Value, json};

use crate::context::Context;
use crate::output::{StdoutClosed, convert_stdout_error, escape_control_characters};

#[derive(Serialize)]
pub struct ObjectRow<'a> {
    pub key: Cow<'a, str>,
    /// The exact key, if it is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_hex: Option<String>,
    pub size: u64,
    pub counter: [u64; 3],
    pub version: u64,
    pub modified: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale: Option<bool>,
    /// The key's lower versions are trimmed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trimmed_before: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub author: Option<PublicKey>,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub author_name: String,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub metadata: &'a BTreeMap<String, String>,
}

/// Prints a long list through one buffer.
pub struct RowPrinter {
    output: BufWriter<Stdout>,
    json: bool,
}

impl<'a> ObjectRow<'a> {
    pub fn new(info: &'a ObjectInfo) -> Self {
        Self {
            key: String::from_utf8_lossy(info.key().name()),
            key_hex: encode_key_hex(info.key()),
            size: info.size,
            counter: convert_counter(info.header.counter),
            version: info.header.version,
            modified: format_time(info.get_modified_time()),
            state: None,
            stale: None,
            trimmed_before: None,
            author: None,
            author_name: String::new(),
            metadata: &info.metadata.user,
        }
    }

    pub fn with_author(info: &'a ObjectInfo, authors: &AuthorNames) -> Self {
        let author = info.header.author;
        Self { author: Some(author), author_name: authors.get_name(&author), ..Self::new(info) }
    }

    pub fn from_version(Version { info, state, trimmed_before }: &'a Version, authors: &AuthorNames) -> Self {
        Self {
            state: Some(state.as_str()),
            trimmed_before: *trimmed_before,
            ..Self::with_author(info, authors)
        }
    }

    /// Returns the first columns of a line of `history` or `watch`.
    pub fn format_version(&self) -> String {
        format!(
            "{} {:>13} v{:<4} {:<7}",
            self.modified,
            self.size,
            self.version,
            self.state.unwrap_or_default()
        )
    }
}

impl RowPrinter {
    pub fn new(context: &Context) -> Self {
        Self { output: BufWriter::with_capacity(1 << 16, io::stdout()), json: context.json }
    }

    /// Prints `value` as JSON with `--json`, and otherwise the result of `format_text`, escaped.
    pub fn print_row(&mut self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> Result<()> {
        let result = match self.json {
            true => serde_json::to_writer(&mut self.output, value).map_err(io::Error::from),
            false => self.output.write_all(escape_control_characters(&format_text()).as_bytes()),
        };
        result.and_then(|()| self.output.write_all(b"\n")).map_err(convert_stdout_error)
    }

    pub fn flush(&mut self) -> Result<()> {
        self.output.flush().map_err(convert_stdout_error)
    }
}

/// Prints a saved write with its receipts. `action` is a past participle, such as `saved`.
pub fn print_saved(context: &Context, client: &Client, action: &str, saved: &SavedWrite) -> Result<()> {
    let membership = client.records().get_membership();
    let nodes: Vec<_> = saved.list_receipt_replicas().iter().map(|replica| replica.node).collect();
    let receipts = nodes.iter().map(
        |node| json!({ "lab": membership.get_lab_name(&node.lab), "node": membership.get_node_name(node) }),
    );
    let header = &saved.header;
    let result = json!({
        "counter": convert_counter(header.counter),
        "version": header.version,
        "receipts": Vec::from_iter(receipts),
    });
    let text = format!(
        "{action} {} as version {} (counter {}) with receipts from {}",
        format_key(&header.key),
        header.version,
        header.counter,
        Vec::from_iter(nodes.iter().map(|node| membership.get_node_name(node))).join(", "),
    );
    context.print_result(&add_key_fields(&header.key, result), escape_control_characters(&text))
}

/// Adds `key` to the JSON object `row`, in the form of an [`ObjectRow`].
pub fn add_key_fields(key: &Key, mut row: Value) -> Value {
    row["key"] = String::from_utf8_lossy(key.name()).into();
    if let Some(key_hex) = encode_key_hex(key) {
        row["key_hex"] = key_hex.into();
    }
    row
}

fn encode_key_hex(key: &Key) -> Option<String> {
    str::from_utf8(key.name()).is_err().then(|| hex::encode(key.name()))
}

/// Treats a closed stdout as success, for commands that must finish their work regardless.
pub fn ignore_closed_stdout(error: anyhow::Error) -> Result<()> {
    if error.is::<StdoutClosed>() { Ok(()) } else { Err(error) }
}

/// Formats `time` as RFC 3339. Another lab chooses it, so it can lie beyond the format's year 9999.
pub fn format_time(time: std::time::SystemTime) -> String {
    let latest = std::time::UNIX_EPOCH + std::time::Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_seconds(time.min(latest)).to_string()
}

fn convert_counter(counter: RecordCounter) -> [u64; 3] {
    [counter.commit.term.number, counter.commit.sequence, counter.index.into()]
}
