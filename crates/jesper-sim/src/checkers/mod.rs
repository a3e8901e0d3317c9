//! One checker per promise. A run stops at its first violation.

mod availability;
mod convergence;
mod durability;
mod evidence;
mod history;
mod isolation;
mod loss;
mod retention;
mod silent_loss;
mod statements;

pub use retention::RetentionModel;
pub use silent_loss::AcceptanceRequest;
pub use statements::Statements;

pub type CheckResult<T = ()> = Result<T, Violation>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?}: {description}")]
pub struct Violation {
    pub property: Property,
    pub description: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// P1: a saved write is on the disks of three replicas, and is never lost.
    Durability,
    /// P2: a session never sees a lower counter than it has seen before.
    MonotonicReads,
    /// P3: a page holds exactly the records that match its query at its head.
    CompleteRanges,
    /// P4: only requested records and valid work receipts are stored, each at most once.
    Authenticity,
    /// P5: every running node holds evidence of a fork within 30 seconds.
    ForkEvidence,
    Linearizability,
    /// An honest member never votes in a term below one that it has promised.
    PromiseKeeping,
    /// An honest lab never signs two heads with one counter, and no node holds evidence against it.
    NoFalseConviction,
    /// No collector removes a value that is current, pinned or within its retention period, or an active upload.
    Retention,
    /// After healing, calls succeed and every shard has five complete copies.
    Convergence,
    /// Production code neither panics, nor spins, nor fails on an undamaged disk.
    Robustness,
    /// While one lab lies, other labs' nodes keep their data and resource limits, and their calls succeed.
    Isolation,
}

/// Returns a violation of `$property` from the enclosing function unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $property:ident, $($description:tt)+) => {
        if !$condition {
            return Err($crate::checkers::Property::$property.create_violation(format!($($description)+)));
        }
    };
}
pub(crate) use ensure;

impl Property {
    pub(crate) fn create_violation(self, description: String) -> Violation {
        Violation { property: self, description }
    }
}
