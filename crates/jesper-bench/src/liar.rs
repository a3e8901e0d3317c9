//! A node that lies: the production node with its replies rewritten.
//!
//! It prints a JSON line whenever the count of one kind of lie doubles, so that a test can show that it lied.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use jesper_admin::NodeConfig;
use jesper_node::{Interceptor, Node};
use jesper_protocol::message::{AuditAnswer, AuditMessage};
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::wire::{Content, Page, ReadRequest, Refusal, Request, Response};
use jesper_types::{
    Commit, Counter, Head, Key, Membership, NodeId, REPLICA_COUNT, RecordCounter, SecretKey, ShardId, encode,
};

use crate::forks::WRITER_FORK_KEY;

const MAX_CACHED_PAGES: usize = 4096;
/// The node drops one value in this many.
const DROP_INTERVAL: u16 = 100;
const REPORT_REPETITION_COUNT: usize = 7;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node directory, which holds node.toml
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// With several, each reply uses a random one
    #[arg(required = true, value_name = "LIE")]
    lies: Vec<Lie>,
}

/// Runs the node until the process is killed.
pub fn run_lying_node(Arguments { directory, lies }: Arguments) -> Result<()> {
    let config = NodeConfig::load(&directory)?;
    let signer = Some((config.load_membership()?, config.secret_key));
    let (node, liar) = (Node::load(directory)?, Liar { lies, signer, ..Liar::default() });
    // A node must run outside the caller's async runtime.
    let thread = std::thread::spawn(move || node.run_with_interceptor(std::future::pending(), liar));
    Ok(thread.join().map_err(|_| anyhow!("the node panicked"))??)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Lie {
    /// Repeat the first valid answer to each query, and vote that nothing has changed
    StaleHeads,
    /// Remove a record from a page, or answer with a valid proof of a narrower range
    OmittedRecords,
    /// Change a value, or a link of a version chain
    RewrittenHistory,
    /// Claim a storage receipt for a later head than the signed one
    ForgedReceipts,
    /// Lose 1% of the values, and admit it only in an audit
    DroppedValues,
    /// Lose 1% of the values, and claim in audits not to have received them yet
    DeniedValues,
    /// As a writer, send one replica a second head, with a wrong root, for each put of the key "forked-by-writer"
    ForkedHeads,
    /// List each shard seven times in the node's status
    RepeatedReports,
    /// The same, and mark each shard as forked
    RepeatedForkReports,
}

#[derive(Default)]
struct Liar {
    lies: Vec<Lie>,
    lie_counts: BTreeMap<Lie, u64>,
    /// Unanswered reads by token.
    reads: HashMap<u64, (Lie, ReadRequest)>,
    first_pages: HashMap<Vec<u8>, Box<Page>>,
    /// By auditor and nonce, whether each challenged value is dropped.
    challenges: HashMap<(NodeId, u64), Vec<bool>>,
    signer: Option<(Membership, SecretKey)>,
    /// Per shard, the last three replicas that sent a receipt. One of any three that get a commit is among them.
    running_replicas: HashMap<ShardId, Vec<NodeId>>,
    /// Per shard, the last commit that one replica got with a forked head.
    forked_counters: HashMap<ShardId, Counter>,
    /// The replica that got the last forked head, until it has rejected it.
    fork_holder: Option<(ShardId, NodeId)>,
}

impl Interceptor for Liar {
    fn intercept_incoming_message(&mut self, from: NodeId, message: PeerMessage) -> Option<PeerMessage> {
        match &message {
            PeerMessage::Audit(_, AuditMessage::Challenge { nonce, records }) => {
                let dropped = records.iter().map(|record| is_dropped(&record.key, record.counter));
                self.challenges.insert((from, *nonce), dropped.collect());
            }
            PeerMessage::Shard(shard, ShardMessage::Receipt { .. }) => {
                let replicas = self.running_replicas.entry(*shard).or_default();
                replicas.retain(|replica| *replica != from);
                replicas.insert(0, from);
                replicas.truncate(REPLICA_COUNT / 2 + 1);
            }
            PeerMessage::Shard(shard, ShardMessage::Report(_))
                if self.fork_holder == Some((*shard, from)) =>
            {
                self.fork_holder = None;
                let holder = self.signer.as_ref().map(|(membership, _)| membership.get_node_name(&from));
                println!("{}", serde_json::json!({"lie": Lie::ForkedHeads, "holder": holder}));
            }
            _ => {}
        }
        Some(message)
    }

    fn intercept_outgoing_message(&mut self, to: NodeId, mut message: PeerMessage) -> Option<PeerMessage> {
        match (self.choose_lie(), &mut message) {
            (Lie::ForgedReceipts, PeerMessage::Shard(_, ShardMessage::Receipt { counter, .. })) => {
                counter.sequence += 1;
                self.count_lie(Lie::ForgedReceipts);
            }
            (Lie::ForkedHeads, PeerMessage::Shard(_, ShardMessage::Append { commit, .. })) => {
                self.fork_commit(to, commit)
            }
            (lie, PeerMessage::Audit(_, AuditMessage::Answer { nonce, answers })) => {
                let dropped = self.challenges.remove(&(to, *nonce)).unwrap_or_default();
                for (answer, _) in answers.iter_mut().zip(dropped).filter(|(_, is_dropped)| *is_dropped) {
                    *answer = match lie {
                        Lie::DroppedValues => AuditAnswer::Lost,
                        Lie::DeniedValues => AuditAnswer::NotHeld,
                        _ => break,
                    };
                    self.count_lie(lie);
                }
            }
            _ => {}
        }
        Some(message)
    }

    fn intercept_request(&mut self, token: u64, mut request: Request) -> Option<Request> {
        let Request::Read(read) = &mut request else { return Some(request) };
        let lie = self.choose_lie();
        if lie == Lie::OmittedRecords && rand::random() {
            // The honest core proves the range without its first possible key.
            read.query.range.start.push(0);
            self.count_lie(lie);
            return Some(request);
        }
        if lie == Lie::StaleHeads {
            read.known_head = None;
        }
        self.reads.insert(token, (lie, read.clone()));
        Some(request)
    }

    fn intercept_response(&mut self, token: u64, response: Response) -> Option<Response> {
        Some(match (self.reads.remove(&token), response) {
            (Some((lie, read)), Response::Page(page)) => self.falsify_page(lie, &read, page),
            (_, Response::Freshness(mut vote)) if self.lies.contains(&Lie::StaleHeads) => {
                vote.counter = Counter::default();
                Response::Freshness(vote)
            }
            (_, Response::Status(mut status)) => {
                if let lie @ (Lie::RepeatedReports | Lie::RepeatedForkReports) = self.choose_lie() {
                    status
                        .shards
                        .iter_mut()
                        .for_each(|shard| shard.is_forked |= lie == Lie::RepeatedForkReports);
                    status.shards = vec![status.shards; REPORT_REPETITION_COUNT].concat();
                    self.count_lie(lie);
                }
                Response::Status(status)
            }
            (_, response) => response,
        })
    }
}

impl Liar {
    fn choose_lie(&self) -> Lie {
        self.lies[rand::random_range(0..self.lies.len())]
    }

    fn count_lie(&mut self, lie: Lie) {
        let count = self.lie_counts.entry(lie).or_default();
        *count += 1;
        if count.is_power_of_two() {
            println!("{}", serde_json::json!({"lie": lie, "count": count}));
        }
    }

    fn fork_commit(&mut self, to: NodeId, commit: &mut Arc<Commit>) {
        let shard = commit.head.shard;
        if self.running_replicas.get(&shard).is_some_and(|replicas| replicas.contains(&to))
            && self.forked_counters.get(&shard) != Some(&commit.head.counter)
            && commit
                .body
                .mutations()
                .iter()
                .any(|mutation| mutation.key.name() == WRITER_FORK_KEY.as_bytes())
            && let Some((membership, key)) = &self.signer
        {
            let head = key.sign(&membership.pool_id(), Head { tree_root: rand::random(), ..*commit.head });
            self.forked_counters.insert(shard, head.counter);
            Arc::make_mut(commit).head = head;
            self.fork_holder = Some((shard, to));
            println!(
                "{}",
                serde_json::json!({"lie": Lie::ForkedHeads, "recipient": membership.get_node_name(&to)})
            );
        }
    }

    fn falsify_page(&mut self, lie: Lie, read: &ReadRequest, mut page: Box<Page>) -> Response {
        let true_records = page.records.clone();
        let index = rand::random_range(0..true_records.len().max(1));
        match lie {
            Lie::StaleHeads => {
                if self.first_pages.len() == MAX_CACHED_PAGES {
                    self.first_pages.clear();
                }
                let query = encode(&(read.shard, &read.query, read.content));
                page = self.first_pages.entry(query).or_insert(page).clone();
                page.freshness.iter_mut().for_each(|vote| vote.counter = Counter::default());
            }
            _ if true_records.is_empty() => {}
            Lie::OmittedRecords => drop(page.records.remove(index)),
            Lie::RewrittenHistory => match (&mut page.records[index], read.content) {
                (record, Content::Values) => record.value = Some("rewritten".into()),
                (record, _) => record.header.is_live ^= true,
            },
            Lie::DroppedValues | Lie::DeniedValues => {
                let mut served = true_records.iter().filter(|record| record.value.is_some());
                if served.any(|record| is_dropped(&record.header.key, record.header.counter)) {
                    self.count_lie(lie);
                    return Response::Refused(Refusal::CatchingUp);
                }
            }
            Lie::ForgedReceipts | Lie::ForkedHeads | Lie::RepeatedReports | Lie::RepeatedForkReports => {}
        }
        if page.records != true_records {
            self.count_lie(lie);
        }
        Response::Page(page)
    }
}

fn is_dropped(key: &Key, counter: RecordCounter) -> bool {
    let [first, second, ..] = *blake3::hash(&encode(&(key, counter))).as_bytes();
    u16::from_le_bytes([first, second]).is_multiple_of(DROP_INTERVAL)
}
