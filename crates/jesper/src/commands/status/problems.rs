//! Derives the problems of a pool from a survey, each with the operator's next step.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{Descriptor, Evidence, Member, NodeId, QUORUM_SIZE, REPLICA_COUNT, Shard};
use serde::Serialize;

use super::node_reports::list_reported_problems;
use super::peer_reports::list_peer_problems;
use super::quorum::list_blocking_full_replicas;
use super::removed_labs::list_removed_lab_data;
use super::shard_reports::is_fork_confirmed;
use super::survey::Survey;
use crate::commands::evidence::{EvidenceSummary, format_timestamp, name_fork_signers};
use crate::output::format_bytes;

/// Well above the time that a survey takes, and well below the skew at which writes are refused.
const MAX_CLOCK_OFFSET_US: u64 = 60_000_000;

#[derive(Serialize)]
pub struct Problem {
    pub kind: ProblemKind,
    pub severity: Severity,
    pub description: String,
    pub next_step: &'static str,
    #[serde(flatten)]
    subject: Subject,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Notice,
    Warning,
    Critical,
}

#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::IntoStaticStr, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ProblemKind {
    PossibleLoss,
    DivergentShard,
    ForkedShard,
    NoQuorum,
    UnreachableNode,
    MissingCopies,
    NoWriter,
    SlowNode,
    DiskFull,
    QuarantinedData,
    ClonedNode,
    DiskReadErrors,
    FailedAudit,
    OverQuota,
    WrongClock,
    ConflictingNodeLists,
    #[serde(rename = "possible_loss")]
    AcceptedLoss,
    Evidence,
    DrainingNode,
    CopyInProgress,
    RemovedLabData,
}

/// Returns the problems, the most severe first and grouped by kind.
pub fn list_problems(survey: &Survey) -> Vec<Problem> {
    let mut finder = ProblemFinder { survey, problems: Vec::new() };
    survey.shards.iter().for_each(|shard| finder.check_shard(shard));
    for shard in &survey.replicated_shards {
        if survey.list_missing_replicas(shard).iter().any(|node| Some(node.lab) == survey.lab) {
            finder.check_copies(shard);
        }
    }
    finder.check_losses();
    finder.check_nodes();
    finder.check_clocks();
    finder.check_learners();
    for (kind, node, description) in list_peer_problems(survey) {
        finder.add_node_problem(kind, &node, description);
    }
    finder.check_labs();
    finder.problems.sort_by_key(|problem| (Reverse(problem.severity), problem.kind));
    finder.problems
}

#[derive(Serialize)]
#[serde(untagged)]
enum Subject {
    Lab {
        lab: String,
    },
    Node {
        node: String,
    },
    /// The bounds are `NAMESPACE/KEY`. `end` is exclusive, or null for the end of the owner's keys.
    Range {
        owner: String,
        start: String,
        end: Option<String>,
    },
}

impl Problem {
    /// Returns the name of the lab that has the problem, runs its node or owns its range.
    pub fn get_lab_name(&self) -> &str {
        match &self.subject {
            Subject::Lab { lab } | Subject::Range { owner: lab, .. } => lab,
            Subject::Node { node } => node.split_once('.').map_or(node, |(lab, _)| lab),
        }
    }
}

impl ProblemKind {
    fn get_severity(self) -> Severity {
        match self {
            Self::PossibleLoss | Self::DivergentShard | Self::ForkedShard | Self::NoQuorum => {
                Severity::Critical
            }
            Self::AcceptedLoss
            | Self::Evidence
            | Self::DiskReadErrors
            | Self::DrainingNode
            | Self::RemovedLabData
            | Self::CopyInProgress => Severity::Notice,
            _ => Severity::Warning,
        }
    }

    fn get_next_step(self) -> &'static str {
        match self {
            Self::PossibleLoss => {
                "Once the range has a quorum, its owner inspects what remains with `jesper get --allow-stale`, and runs `jesper accept-loss`. Keys written since the loss are readable before that."
            }
            Self::AcceptedLoss => {
                "The owner compares the range with its source or receipts and writes what is missing, for example with `jesper sync`. A client that saw a lost write refuses the range until its state_directory is deleted."
            }
            Self::DivergentShard => {
                "Two members lied or lost saved data. Keep all members' data directories, which hold both branches, and tell the pool's sponsors."
            }
            Self::ForkedShard => {
                "The owner retires the node that signed the fork (`jesper evidence list`), then runs `jesper evidence resume ID`."
            }
            Self::NoQuorum => {
                "Start or reconnect the missing nodes. If they are destroyed, their labs run `jesper node retire NAME --force`. If no copy remains, the owner runs `jesper repair --force` to continue empty."
            }
            Self::UnreachableNode => {
                "The node's lab starts it or checks its address and its route to the other labs. If it is destroyed, the lab runs `jesper node retire NAME --force`."
            }
            Self::MissingCopies => {
                "Start the missing replicas. Otherwise they are replaced after the repair grace period, if another node can take their place."
            }
            Self::NoWriter => {
                "The lab adds a node with `jesper node add`, or sponsors remove the lab with `jesper pool remove`."
            }
            Self::DiskFull => {
                "The node's lab frees disk space, raises disk_limit_bytes in node.toml, or adds a node with `jesper node add`."
            }
            Self::QuarantinedData => {
                "The node's lab checks its disk. The node erases damaged data once its shards have enough other copies. After a possible loss it may hold the last copy of a write, so the lab deletes that subdirectory of the data directory once nobody needs it."
            }
            Self::SlowNode => {
                "The node's lab checks that machine's CPU, disk (jesper_disk_write_seconds) and network, or runs `jesper node drain NAME`. If one node waits for all its replicas, check that node's network first."
            }
            Self::ClonedNode => "The node's lab stops every copy of the node's directory but one.",
            Self::DiskReadErrors => {
                "The node fetches the affected data again. Its lab checks or replaces the disk."
            }
            Self::FailedAudit => {
                "The replica is replaced once three members agree. The node's lab checks its disk."
            }
            Self::WrongClock => {
                "The node's lab corrects that machine's clock, for example with NTP. Clients on it may be unable to write."
            }
            Self::ConflictingNodeLists => {
                "The lab lies, or one of its root keys is stolen, so nodes disagree about its members. Sponsors remove it with `jesper pool remove`."
            }
            Self::OverQuota => {
                "Free space with `jesper rm --purge` or a retention period, or earn the next tier (`jesper tier`)."
            }
            Self::Evidence => {
                "Inspect it with `jesper evidence list`. Sponsors can remove the lab with `jesper pool remove`."
            }
            Self::DrainingNode => {
                "Keep the node running until `jesper node drain NAME --wait` returns, then run `jesper node retire NAME`."
            }
            Self::RemovedLabData => {
                "Copy out what is still needed. Sponsors set or extend the period with `jesper pool remove LAB --erase-after DURATION`."
            }
            Self::CopyInProgress => "Wait. The copy becomes a replica when it is complete.",
        }
    }
}

struct ProblemFinder<'a> {
    survey: &'a Survey,
    problems: Vec<Problem>,
}

impl ProblemFinder<'_> {
    fn check_copies(&mut self, shard: &Shard) {
        let missing_replicas = self.survey.list_missing_replicas(shard);
        let copy_count = REPLICA_COUNT - missing_replicas.len();
        let mut missing_writer = self.survey.missing_writers.get(&shard.id);
        if missing_writer.take_if(|_| copy_count >= QUORUM_SIZE).is_some() {
            let description =
                "has no quorum for writes, because no node of its owner reaches enough replicas";
            self.add_range_problem(ProblemKind::NoQuorum, &shard.descriptor, description.into());
        }
        if missing_replicas.is_empty() {
            return;
        }
        let full_replicas = list_blocking_full_replicas(self.survey, shard);
        let (kind, consequence) = if copy_count + usize::from(missing_writer.is_none()) < QUORUM_SIZE {
            (ProblemKind::NoQuorum, " and no quorum")
        } else if !full_replicas.is_empty() {
            (ProblemKind::NoQuorum, " and no quorum for writes")
        } else {
            (ProblemKind::MissingCopies, "")
        };
        let mut names = self.join_node_names(&missing_replicas);
        if let Some(writer) = missing_writer {
            // Only a certified head names the writer.
            let name =
                writer.map(|writer| format!(" {}", self.survey.membership.get_node_name(&writer.node)));
            names += &format!(", and the term of its last writer{}", name.unwrap_or_default());
        }
        if !full_replicas.is_empty() {
            names += &format!("; full: {}", self.join_node_names(&full_replicas));
        }
        self.add_range_problem(
            kind,
            &shard.descriptor,
            format!("has {copy_count} of {REPLICA_COUNT} copies{consequence}; missing: {names}"),
        );
    }

    fn check_shard(&mut self, shard: &Shard) {
        let (survey, descriptor) = (self.survey, &shard.descriptor);
        self.check_copies(shard);
        let is_permanently_removed = |replica: &Member| {
            survey.membership.is_retired(&replica.node)
                || survey.membership.get_member(&replica.node).incarnation > replica.incarnation
        };
        let removed_count =
            descriptor.replicas.iter().filter(|replica| is_permanently_removed(replica)).count();
        if removed_count >= QUORUM_SIZE - 1 {
            self.add_range_problem(
                ProblemKind::PossibleLoss,
                descriptor,
                format!(
                    "may have lost saved writes: {removed_count} of its replicas are retired or lost their disks"
                ),
            );
        }
        let forks = survey.evidence.iter().filter_map(|item| item.as_fork());
        let forks = forks.filter(|fork| fork.stops_shard(descriptor, fork.term()));
        // Any lab can claim to be a learner, so their reports need evidence.
        if is_fork_confirmed(survey.list_member_reports(shard))
            || survey.shard_reports.is_forked(shard) && forks.clone().next().is_some()
        {
            let signers = name_fork_signers(forks, &survey.membership);
            self.add_range_problem(
                ProblemKind::ForkedShard,
                descriptor,
                format!("is stopped because its owner forked it on node {signers}"),
            );
        }
        let witnesses = survey
            .list_member_reports(shard)
            .filter(|(_, report)| report.is_divergent)
            .map(|(member, _)| &member.node);
        let witnesses = self.join_node_names(witnesses);
        if !witnesses.is_empty() {
            self.add_range_problem(
                ProblemKind::DivergentShard,
                descriptor,
                format!("has divergent certified heads, according to {witnesses}"),
            );
        }
        let learners = self.join_node_names(&survey.list_learners(shard));
        if !learners.is_empty() {
            let size = format_bytes(survey.get_median_size(shard));
            self.add_range_problem(
                ProblemKind::CopyInProgress,
                descriptor,
                format!("({size}) is being copied to {learners}"),
            );
        }
    }

    fn check_losses(&mut self) {
        for loss in &self.survey.losses {
            let seal = &loss.succession.seal;
            // A head's timestamp is that of its latest write. After a fork it says nothing about the other branches.
            let cause = match &seal.forced {
                Some(forced) if forced.adopted.is_none() => {
                    "lost all its writes, because no copy remained".to_owned()
                }
                Some(forced) if forced.promises.iter().any(|cited| !cited.promise.branch.is_empty()) => {
                    "may have lost writes saved on another branch of a fork, because replicas were permanently removed"
                        .to_owned()
                }
                _ => format!(
                    "may have lost writes saved after {}, the time of its last remaining write, because replicas were permanently removed",
                    format_timestamp(loss.succession.certificate.head().timestamp)
                ),
            };
            let (kind, consequence) = if loss.is_accepted {
                (ProblemKind::AcceptedLoss, "its owner has accepted that".to_owned())
            } else {
                let command = format!("jesper accept-loss {}", loss.get_id());
                (ProblemKind::PossibleLoss, format!("it refuses reads until its owner runs `{command}`"))
            };
            for successor in &seal.successors {
                self.add_range_problem(kind, successor, format!("{cause}; {consequence}"));
            }
        }
    }

    fn check_nodes(&mut self) {
        let survey = self.survey;
        for (node, result) in &survey.nodes {
            match result {
                Err(error) => self.add_node_problem(
                    ProblemKind::UnreachableNode,
                    node,
                    format!("is not reachable: {}", describe_cause(error)),
                ),
                Ok(status) => {
                    for (kind, description) in list_reported_problems(status, &survey.membership) {
                        self.add_node_problem(kind, node, description);
                    }
                }
            }
            if !survey.membership.is_active(node) {
                let shards = survey.shards.iter().chain(&survey.replicated_shards);
                let shard_count = shards.filter(|shard| shard.descriptor.has_replica_node(node)).count();
                self.add_node_problem(
                    ProblemKind::DrainingNode,
                    node,
                    format!("is draining and has {shard_count} of the checked shards left"),
                );
            }
        }
    }

    fn check_clocks(&mut self) {
        let nodes = self.survey.nodes.iter();
        let mut clocks =
            Vec::from_iter(nodes.filter_map(|(node, result)| Some((result.as_ref().ok()?.wall_time, node))));
        clocks.sort_unstable();
        let Some(&(median, _)) = clocks.get(clocks.len() / 2) else { return };
        for (time, node) in clocks.into_iter().filter(|(time, _)| time.abs_diff(median) > MAX_CLOCK_OFFSET_US)
        {
            let direction = if time > median { "ahead of" } else { "behind" };
            let description = format!(
                "has a clock that is {} s {direction} the pool's median",
                time.abs_diff(median) / 1_000_000
            );
            self.add_node_problem(ProblemKind::WrongClock, node, description);
        }
    }

    fn check_learners(&mut self) {
        let mut shard_counts = BTreeMap::<NodeId, usize>::new();
        for shard in &self.survey.shards {
            let reports = self.survey.list_member_reports(shard);
            for learner in BTreeSet::from_iter(reports.flat_map(|(_, report)| &report.full_learners)) {
                *shard_counts.entry(*learner).or_default() += 1;
            }
        }
        for (node, shard_count) in shard_counts {
            let description = format!("has no space for {shard_count} of the shards that must move to it");
            self.add_node_problem(ProblemKind::DiskFull, &node, description);
        }
    }

    fn check_labs(&mut self) {
        let Survey { quota, evidence, membership, .. } = self.survey;
        if let Some(limit_bytes) = quota.limit_bytes.filter(|&limit_bytes| quota.used_bytes >= limit_bytes) {
            let description =
                format!("lab {} has reached its quota of {}", quota.lab, format_bytes(limit_bytes));
            self.add_problem(ProblemKind::OverQuota, Subject::Lab { lab: quota.lab.clone() }, description);
        }
        let owners = BTreeSet::from_iter(self.survey.shards.iter().map(|shard| shard.descriptor.owner));
        for owner in owners.iter().filter(|owner| membership.list_lab_nodes(owner).is_empty()) {
            let lab = membership.get_lab_name(owner);
            let description =
                format!("lab {lab} has no node, so its shards accept no writes and cannot move");
            self.add_problem(ProblemKind::NoWriter, Subject::Lab { lab }, description);
        }
        for (lab, description) in list_removed_lab_data(self.survey) {
            self.add_problem(ProblemKind::RemovedLabData, Subject::Lab { lab }, description);
        }
        let (conflicts, evidence): (Vec<_>, Vec<_>) =
            evidence.iter().partition(|item| matches!(***item, Evidence::RootConflict(_)));
        for conflict in conflicts {
            let EvidenceSummary { offender: lab, description, .. } =
                EvidenceSummary::new(conflict, membership);
            let description = format!("lab {lab} {description}");
            self.add_problem(ProblemKind::ConflictingNodeLists, Subject::Lab { lab }, description);
        }
        for offender in evidence.iter().map(|item| item.offender()).collect::<BTreeSet<_>>() {
            let (forks, false_audits): (Vec<_>, Vec<_>) = evidence
                .iter()
                .copied()
                .filter(|item| item.offender() == offender)
                .partition(|item| item.as_fork().is_some());
            let lab = membership.get_lab_name(&offender);
            let description = format!(
                "evidence against lab {lab}: {} of forks, {} of false audit answers",
                forks.len(),
                false_audits.len()
            );
            self.add_problem(ProblemKind::Evidence, Subject::Lab { lab }, description);
        }
    }

    fn add_range_problem(&mut self, kind: ProblemKind, descriptor: &Descriptor, description: String) {
        let format_bound = |bound: &[u8]| String::from_utf8_lossy(bound).replacen('\0', "/", 1);
        let owner = self.survey.membership.get_lab_name(&descriptor.owner);
        let (start, end) =
            (format_bound(&descriptor.range.start), descriptor.range.end.as_deref().map(format_bound));
        let keys = match (start.as_str(), &end) {
            ("", None) => "all keys".into(),
            ("", Some(end)) => format!("keys before {end:?}"),
            (start, None) => format!("keys from {start:?}"),
            (start, Some(end)) => format!("keys from {start:?} and before {end:?}"),
        };
        let description = format!("the shard of {owner} with {keys} {description}");
        self.add_problem(kind, Subject::Range { owner, start, end }, description);
    }

    fn add_node_problem(&mut self, kind: ProblemKind, node: &NodeId, description: String) {
        let node = self.survey.membership.get_node_name(node);
        let description = format!("node {node} {description}");
        self.add_problem(kind, Subject::Node { node }, description);
    }

    fn add_problem(&mut self, kind: ProblemKind, subject: Subject, description: String) {
        self.problems.push(Problem {
            kind,
            severity: kind.get_severity(),
            description,
            next_step: kind.get_next_step(),
            subject,
        });
    }

    fn join_node_names<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
        nodes
            .into_iter()
            .map(|node| self.survey.membership.get_node_name(node))
            .collect::<Vec<_>>()
            .join(", ")
    }
}

/// Returns the error of a request to one node, without the node's name.
fn describe_cause(error: &jesper_client::Error) -> String {
    match error {
        jesper_client::Error::Unavailable(answers) => {
            answers.0.iter().map(|(_, answer)| answer.to_string()).collect()
        }
        _ => error.to_string(),
    }
}
