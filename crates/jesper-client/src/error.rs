//! Errors of the record layer, typed by blame. Proved absence is a result, never an error.

use std::{fmt, io, path::PathBuf, sync::Arc};

use jesper_tree::ProofError;
use jesper_types::{
    ConfigError, Evidence, KeyError, PoolId, QUORUM_SIZE, ShardId, VerifyError, wire::Refusal,
};

use crate::LinkError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The caller's mistake.
    #[error("{0}")]
    InvalidArgument(String),
    /// Too few members answered in time. No node reported that it accepted the write.
    #[error("unavailable: {0}. Next step: {next_step}", next_step = .0.suggest_next_step())]
    Unavailable(NodeOutcomes),
    /// The write is not known to be saved, but it may have taken effect or may still do so.
    #[error("the write may still take effect: {0}. Next step: read the key before you repeat the write; {next_step}", next_step = .0.suggest_next_step())]
    OutcomeUnknown(NodeOutcomes),
    /// A proved read shows that the write's condition failed and that the write never applies.
    #[error(
        "version conflict: the current version is {version}. Next step: read the key again, and retry with its version"
    )]
    Conflict { version: u64 },
    /// No answer could be proved, and at least one member sent data that failed verification. A write may
    /// still take effect.
    #[error("verification failed: {0}. Next step: {next_step}", next_step = .0.suggest_next_step())]
    Verification(NodeOutcomes),
    /// A proof file or an exported proof failed verification.
    #[error("verification failed: {0}")]
    InvalidProof(Violation),
    /// A write that was in flight may still take effect when the owner resumes the shard.
    #[error("the owner forked the shard; the evidence id is {}. Next step: an admin of the owner runs `jesper evidence resume` with that id", hex::encode(.0.compute_id()))]
    Forked(Evidence),
    /// A forced seal may have lost saved writes on which the result depends. A write did not apply.
    #[error(
        "this key range of {owner} may have lost saved writes, because too many of its members are permanently removed; \
         to continue from the remaining state, an admin of {owner} runs `jesper accept-loss {loss_id}`"
    )]
    PossibleLoss { owner: String, loss_id: ShardId },
    /// A change feed cannot prove what changed after its cursor.
    #[error(
        "the shard's retained history does not include the cursor's sequence {sequence}. \
         Next step: watch again without the cursor, which reports every key, and drop the keys that it omits"
    )]
    CursorExpired { sequence: u64 },
    #[error(
        "quota exceeded: {0}. Next step: free space with `jesper rm --purge`, or see `jesper tier` for a larger quota"
    )]
    QuotaExceeded(String),
    #[error(
        "permission denied: {0}. Next step: ask an admin of your lab to check this key with `jesper user list`"
    )]
    PermissionDenied(String),
    #[error("{0}")]
    Config(Arc<ConfigError>),
    #[error("cannot use the client state in {}: {cause}", path.display())]
    State { path: PathBuf, cause: Arc<io::Error> },
}

/// The last answer of each node that an operation asked, by node name.
#[derive(Clone, Debug, Default)]
pub struct NodeOutcomes(pub Vec<(String, NodeOutcome)>);

/// What one node contributed to a failed operation.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NodeOutcome {
    #[error("no reply before the timeout")]
    NoReply,
    #[error("is overloaded, so the request was not sent; retry later")]
    Backlogged,
    #[error("voted")]
    Voted,
    #[error("reported commit {sequence}, for which no replica served a certificate")]
    NewerCommit { sequence: u64 },
    #[error("does not hold the value")]
    MissingValue,
    #[error("reported a version conflict that a proved read does not show to be final")]
    UnconfirmedConflict,
    #[error("{0}")]
    Unreachable(LinkError),
    #[error("{0}")]
    Refused(Refusal),
    #[error("{0}")]
    Invalid(Violation),
}

/// Why data failed verification. It blames whoever supplied the data.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error(transparent)]
    Signed(#[from] VerifyError),
    #[error("invalid tree proof: {0}")]
    Proof(ProofError),
    #[error("the head at sequence {served} is older than the required head at sequence {required}")]
    StaleHead { served: u64, required: u64 },
    #[error("the head does not extend the watermark at sequence {sequence}")]
    DivergentHead { sequence: u64 },
    #[error("the page has {actual} records, but its proof has {expected} entries")]
    RecordCount { actual: usize, expected: usize },
    #[error("a record's header does not match its proved leaf")]
    HeaderMismatch,
    #[error("a value does not match the hash in its header")]
    ValueMismatch,
    #[error("a history link is not the predecessor of the link before it")]
    BrokenHistory,
    #[error("the history does not end at the requested version")]
    IncompleteHistory,
    #[error("the pages do not tile the claimed range")]
    IncompleteRange,
    #[error("the proof belongs to another pool, {0}")]
    WrongPool(PoolId),
    #[error("the saved record is not the requested write")]
    WrongRecord,
    #[error("the fork evidence concerns another shard")]
    UnrelatedEvidence,
    #[error("the response type does not match the request")]
    UnexpectedResponse,
    #[error("malformed data: {0}")]
    Malformed(String),
}

impl Error {
    /// Returns the exit code that the `jesper` command uses for this error.
    pub fn get_exit_code(&self) -> u8 {
        match self {
            Self::Config(_) | Self::State { .. } => 1,
            Self::InvalidArgument(_) => 2,
            Self::Unavailable(_)
            | Self::OutcomeUnknown(_)
            | Self::PossibleLoss { .. }
            | Self::CursorExpired { .. } => 4,
            Self::Conflict { .. } => 5,
            Self::Verification(_) | Self::InvalidProof(_) => 6,
            Self::Forked(_) => 7,
            Self::QuotaExceeded(_) | Self::PermissionDenied(_) => 8,
        }
    }

    /// Returns the error for a refusal that blames the caller, so that a retry cannot succeed.
    pub(crate) fn from_final_refusal(refusal: &Refusal) -> Option<Self> {
        match refusal {
            Refusal::QuotaExceeded(message) => Some(Self::QuotaExceeded(message.clone())),
            Refusal::PermissionDenied(message) => Some(Self::PermissionDenied(message.clone())),
            Refusal::Invalid(message) => Some(Self::InvalidArgument(message.clone())),
            _ => None,
        }
    }
}

impl NodeOutcomes {
    /// Returns the verification failures among the answers.
    pub fn list_violations(&self) -> impl Iterator<Item = &Violation> {
        self.0.iter().filter_map(|(_, answer)| match answer {
            NodeOutcome::Invalid(violation) => Some(violation),
            _ => None,
        })
    }

    /// Returns what the user can do about the most specific cause among the answers.
    pub fn suggest_next_step(&self) -> &'static str {
        let count_answers =
            |is_match: fn(&NodeOutcome) -> bool| self.0.iter().filter(|(_, answer)| is_match(answer)).count();
        // Three replicas receipted the watermark. Fewer answers can be from one liar and two lagging replicas.
        if count_answers(NodeOutcome::lacks_required_head) >= QUORUM_SIZE {
            "the replicas lack writes that this client has seen, so ask the pool's operators whether they restored it \
             from backups. Only if they did, delete the state_directory that the client config names, restart \
             running clients, and watch without the cursor"
        } else if count_answers(|answer| matches!(answer, NodeOutcome::Refused(Refusal::DiskFull))) > 0 {
            "free space with `jesper rm --purge`, or ask the operators of the nodes that `jesper status` names to add disk space"
        } else if count_answers(|answer| {
            matches!(answer, NodeOutcome::Backlogged | NodeOutcome::Refused(Refusal::Overloaded { .. }))
        }) > 0
        {
            "retry later, with fewer concurrent requests"
        } else if self.list_violations().next().is_some() {
            "retry, and report the nodes with invalid answers to the pool's operators"
        } else if self.0.len() > QUORUM_SIZE
            && count_answers(|answer| matches!(answer, NodeOutcome::Unreachable(_))) == self.0.len()
        {
            "run `jesper status`. If that reaches no node, check the network and the proxy in the client config, or if the \
             nodes have moved, run `jesper pool refresh HOST:PORT` with the address of a current one"
        } else {
            "run `jesper status` to find the nodes that are down or slow, then retry, with a longer timeout if needed"
        }
    }

    pub(crate) fn into_error(self) -> Error {
        let has_violation = self.list_violations().any(|violation| !violation.needs_membership_refresh());
        if has_violation { Error::Verification(self) } else { Error::Unavailable(self) }
    }
}

impl NodeOutcome {
    fn lacks_required_head(&self) -> bool {
        match self {
            Self::Refused(Refusal::Unavailable(reason)) => reason.contains("no certificate for sequence"),
            answer => matches!(answer, Self::Invalid(Violation::DivergentHead { .. })),
        }
    }
}

impl Violation {
    /// Returns whether an outdated membership of the client can explain this failure.
    pub(crate) fn needs_membership_refresh(&self) -> bool {
        matches!(self, Self::Signed(VerifyError::UnknownSigner(_) | VerifyError::InvalidSeal(_)))
    }
}

impl From<KeyError> for Error {
    fn from(error: KeyError) -> Self {
        Self::InvalidArgument(error.to_string())
    }
}

impl From<ConfigError> for Error {
    fn from(error: ConfigError) -> Self {
        Self::Config(Arc::new(error))
    }
}

impl From<Violation> for Error {
    fn from(violation: Violation) -> Self {
        Self::InvalidProof(violation)
    }
}

impl From<VerifyError> for Error {
    fn from(error: VerifyError) -> Self {
        Self::InvalidProof(error.into())
    }
}

impl<T: Into<Violation>> From<T> for NodeOutcome {
    fn from(violation: T) -> Self {
        Self::Invalid(violation.into())
    }
}

impl fmt::Display for NodeOutcomes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.0.is_empty() {
            return formatter.write_str("the membership lists no node to ask");
        }
        let parts: Vec<_> = self.0.iter().map(|(name, answer)| format!("{name}: {answer}")).collect();
        formatter.write_str(&parts.join("; "))
    }
}
