//! The trace and history formats, both JSON Lines.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use jesper_types::Key;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Like a new process, a client with such an id starts without connections or routes. It ends when the next one of
/// its lab starts.
pub const TRANSIENT_CLIENTS: std::ops::Range<u64> = 1 << 52..1 << 53;

/// One scheduled operation. `lab`, `owner` and `worker` are lab indexes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceLine {
    pub at_us: u64,
    #[serde(default)]
    pub client: u64,
    #[serde(default)]
    pub lab: usize,
    #[serde(flatten)]
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Action {
    Put(Put),
    Delete {
        namespace: String,
        key: String,
    },
    Get {
        owner: usize,
        namespace: String,
        key: String,
    },
    /// Reads one version, which need not be the latest. `check` ignores it.
    GetVersion {
        owner: usize,
        namespace: String,
        key: String,
        requested_version: u64,
    },
    History {
        owner: usize,
        namespace: String,
        key: String,
    },
    Range(Range),
    Equivocate(Put),
    /// The owner resumes the forked shard that holds `key`.
    Resume {
        namespace: String,
        key: String,
    },
    Task {
        task: String,
        worker: usize,
        attempt: u32,
    },
    Fault(Fault),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Put {
    pub namespace: String,
    pub key: String,
    pub size: u64,
    pub seed: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub owner: usize,
    pub namespace: String,
    pub start: String,
    /// Exclusive; `None` is the end of the namespace.
    pub end: Option<String>,
    pub limit: Option<usize>,
    /// Reads the values too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub values: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub action: FaultAction,
    #[serde(flatten)]
    pub selection: NodeSelection,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    Resume,
    Restart,
    Wipe,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a fault needs either `target_lab`, or `fraction` and `seed`")]
pub enum NodeSelection {
    Lab { target_lab: usize },
    Random { fraction: f64, seed: u64 },
}

/// A trace line with what the client observed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryLine {
    #[serde(flatten)]
    pub trace: TraceLine,
    pub started_us: u64,
    pub finished_us: u64,
    #[serde(flatten)]
    pub outcome: Outcome,
}

#[serde_with::skip_serializing_none]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub status: Status,
    pub version: Option<u64>,
    /// Of the value; for a task, of the stored work receipt.
    pub sha256: Option<Sha256>,
    pub keys: Option<Vec<String>>,
    /// For a range, the version of each key; for a history, every version, newest first.
    pub versions: Option<Vec<u64>>,
    /// For a write, how many replicas' storage receipts the client verified.
    pub receipt_count: Option<usize>,
    /// For a task, the lab that the stored work receipt credits.
    pub credited_worker: Option<usize>,
    /// For a delivered `equivocate`.
    pub evidence: Option<Box<EvidenceTimes>>,
    /// For an operation on records that started or finished in an outage, whether enough of its shard's members ran.
    pub has_quorum: Option<bool>,
    /// For a read of another lab's record that started in an outage, whether only three of its shard's replicas ran.
    pub needs_barrier: Option<bool>,
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    #[default]
    Ok,
    Absent,
    /// A refused write may still take effect.
    Refused,
    Forked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sha256(#[serde(with = "hex")] pub [u8; 32]);

/// When nodes first held verified evidence of a fork. `None` means not by the end of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EvidenceTimes {
    pub first_node_us: Option<u64>,
    /// When every lab with a running node had it.
    pub all_labs_us: Option<u64>,
}

impl TraceLine {
    pub fn validate_fields(&self, lab_count: usize, previous_at_us: u64) -> Result<()> {
        ensure!(
            self.at_us >= previous_at_us,
            "at_us {} is below the previous line's {previous_at_us}",
            self.at_us
        );
        let other_lab = match self.action {
            Action::Task { worker, .. } => worker,
            Action::Fault(Fault { selection: NodeSelection::Lab { target_lab }, .. }) => target_lab,
            Action::Fault(Fault { selection: NodeSelection::Random { fraction, .. }, .. }) => {
                ensure!((0.0..=1.0).contains(&fraction), "fraction {fraction} is not between 0 and 1");
                0
            }
            _ => self.get_owner(),
        };
        let lab = self.lab.max(other_lab);
        ensure!(lab < lab_count, "lab index {lab} is out of range: the pool has {lab_count} labs");
        self.get_namespace().map(|namespace| Key::new(namespace, "")).transpose()?;
        Ok(())
    }

    pub fn get_operation_name(&self) -> &'static str {
        match self.action {
            Action::Put(_) => "put",
            Action::Delete { .. } => "delete",
            Action::Get { .. } => "get",
            Action::GetVersion { .. } => "get_version",
            Action::History { .. } => "history",
            Action::Range(_) => "range",
            Action::Equivocate(_) => "equivocate",
            Action::Resume { .. } => "resume",
            Action::Task { .. } => "task",
            Action::Fault(_) => "fault",
        }
    }

    /// Returns the lab whose records the operation reads or writes.
    pub fn get_owner(&self) -> usize {
        match self.action {
            Action::Get { owner, .. }
            | Action::GetVersion { owner, .. }
            | Action::History { owner, .. }
            | Action::Range(Range { owner, .. }) => owner,
            _ => self.lab,
        }
    }

    /// Returns the namespace and the name of the operation's key, or of a range's start.
    pub fn get_key(&self) -> Option<(&str, &str)> {
        match &self.action {
            Action::Put(Put { namespace, key, .. })
            | Action::Equivocate(Put { namespace, key, .. })
            | Action::Range(Range { namespace, start: key, .. })
            | Action::Delete { namespace, key }
            | Action::Get { namespace, key, .. }
            | Action::GetVersion { namespace, key, .. }
            | Action::History { namespace, key, .. }
            | Action::Resume { namespace, key } => Some((namespace, key)),
            Action::Task { .. } | Action::Fault(_) => None,
        }
    }

    pub fn get_namespace(&self) -> Option<&str> {
        self.get_key().map(|(namespace, _)| namespace)
    }

    pub fn is_update(&self) -> bool {
        matches!(self.action, Action::Put(_) | Action::Delete { .. })
    }
}

impl HistoryLine {
    /// Makes all times relative to `origin_us`.
    pub fn subtract_origin(&mut self, origin_us: u64) {
        let evidence_times = self
            .outcome
            .evidence
            .iter_mut()
            .flat_map(|times| [&mut times.first_node_us, &mut times.all_labs_us]);
        for time_us in evidence_times.flatten().chain([
            &mut self.trace.at_us,
            &mut self.started_us,
            &mut self.finished_us,
        ]) {
            *time_us = time_us.saturating_sub(origin_us);
        }
    }
}

impl Outcome {
    pub fn from_refusal(error: &anyhow::Error) -> Self {
        Self { status: Status::Refused, error: Some(format!("{error:#}")), ..Self::default() }
    }

    /// Returns why the operation got no answer.
    pub fn describe_failure(&self) -> &str {
        self.error.as_deref().unwrap_or("a shard is forked")
    }
}

impl Status {
    pub fn is_answered(self) -> bool {
        matches!(self, Self::Ok | Self::Absent)
    }
}

/// Reads a JSON Lines file. Blank lines and a byte order mark are ignored.
pub fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut items = Vec::new();
    for (index, line) in BufReader::new(file).lines().enumerate() {
        let describe_line = || format!("line {} of {} is invalid", index + 1, path.display());
        let line = line.with_context(describe_line)?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            items.push(serde_json::from_str(text).with_context(describe_line)?);
        }
    }
    Ok(items)
}

pub fn write_lines(output: impl Write, items: impl IntoIterator<Item: Serialize>) -> std::io::Result<()> {
    let mut output = BufWriter::new(output);
    for item in items {
        serde_json::to_writer(&mut output, &item)?;
        output.write_all(b"\n")?;
    }
    output.flush()
}
