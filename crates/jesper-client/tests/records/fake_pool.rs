//! One lab's shards in memory, with real trees and signatures. A clone is a stale or forked copy.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use jesper_tree::{Forest, Leaf, Root, log::MerkleLog};
use jesper_types::{wire::*, *};

#[derive(Clone)]
pub struct FakePool {
    pub keys: Arc<GeneratedPool>,
    /// The pool id under which heads and receipts are signed.
    pub pool_id: PoolId,
    pub term: Term,
    pub signer: Member,
    /// In the order of their creation.
    pub shards: Vec<FakeShard>,
}

#[derive(Clone)]
pub struct FakeShard {
    pub descriptor: Descriptor,
    pub head: Option<Arc<CertifiedHead>>,
    pub succession: Option<Arc<Succession>>,
    head_hashes: Vec<Hash>,
    /// Each key's links, oldest first.
    chains: BTreeMap<Key, Vec<Record>>,
}

pub fn create_key(name: &str) -> Key {
    Key::new("data", name).unwrap()
}

pub fn create_put(value: &str) -> Operation {
    Operation::Put { value: Bytes::from(value.to_owned()), metadata: Vec::new() }
}

impl FakePool {
    /// Returns lab 0's first shard with the keys `a`, `b` and `c`, each holding its own name.
    pub fn new() -> Self {
        Self::for_lab(0)
    }

    pub fn for_lab(lab_index: usize) -> Self {
        Self::with_lab_size(lab_index, 2)
    }

    pub fn with_lab_size(lab_index: usize, node_count: usize) -> Self {
        let keys = Arc::new(GeneratedPool::new(1, &[node_count; 7], PoolSettings::default()));
        let descriptor = keys.membership.list_first_descriptors().nth(lab_index).unwrap().clone();
        let signer = Member { node: keys.membership.list_writers(&descriptor)[0], incarnation: 0 };
        let shard = FakeShard {
            descriptor,
            head: None,
            succession: None,
            head_hashes: Vec::new(),
            chains: BTreeMap::new(),
        };
        let mut pool =
            Self { pool_id: keys.config.id, keys, term: Term::default(), signer, shards: vec![shard] };
        pool.start_term();
        for name in ["a", "b", "c"] {
            pool.put(name, name);
        }
        pool
    }

    pub fn owner(&self) -> LabId {
        self.signer.node.lab
    }

    pub fn get_head(&self) -> Arc<CertifiedHead> {
        self.shards[0].head.clone().unwrap()
    }

    /// Returns the replica index of `node`, or 5 for any other node.
    pub fn get_member_index(&self, node: NodeId) -> usize {
        self.shards[0].descriptor.replicas.iter().take_while(|replica| replica.node != node).count()
    }

    pub fn start_term(&mut self) {
        self.term.number += 1;
        self.commit(0, HeadKind::TermStart, [0; 32], 0);
    }

    pub fn put(&mut self, name: &str, value: &str) {
        self.apply(create_key(name), create_put(value), RequestId::default());
    }

    pub fn apply(&mut self, key: Key, operation: Operation, request_id: RequestId) -> SavedRecord {
        let index =
            self.shards.iter().rposition(|shard| shard.descriptor.range.contains(key.as_bytes())).unwrap();
        let counter = RecordCounter { commit: self.get_next_counter(index), index: 0 };
        let timestamp = request_id.created_at.max(self.shards[index].head.as_ref().unwrap().head.timestamp);
        let chain = self.shards[index].chains.entry(key.clone()).or_default();
        let mutation = Mutation { key, operation, author: PublicKey::default(), request_id };
        let current = chain.last().map(|link| (&link.header, link.header.compute_hash()));
        let header = mutation.derive_header(current, counter, timestamp).unwrap();
        chain
            .iter_mut()
            .filter(|link| header.is_removed(link.header.version))
            .for_each(|link| link.value = None);
        chain.push(Record { header: header.clone(), value: Some(mutation.value().to_vec().into()) });
        let certified = self.commit(
            index,
            HeadKind::Write,
            MerkleLog::from_iter([header.compute_hash()]).get_root(),
            timestamp,
        );
        let record = BatchedRecord { header, batch_size: 1, path: Vec::new() };
        SavedRecord { record, certificate: Arc::new(Certificate { certified, ancestor: None }) }
    }

    /// Splits the shard that holds `name` before that key.
    pub fn split(&mut self, name: &str) {
        self.seal_split(name, None);
    }

    /// Splits the first shard with a forced seal, which only two replicas and the writer certify.
    pub fn force_split(&mut self, name: &str) {
        let sign_notice = |replica: &Member| {
            let notice = Incarnation { member: Member { incarnation: 1, ..*replica } };
            self.keys.get_node_key(&replica.node).sign(&self.pool_id, notice)
        };
        let incarnations = self.shards[0].descriptor.replicas[2..].iter().map(sign_notice).collect();
        self.seal_split(name, Some(ForcedStart { incarnations, ..ForcedStart::default() }));
        let succession = Arc::make_mut(self.shards[0].succession.as_mut().unwrap());
        succession.witnesses = self.keys.sign_witnesses(succession.parent(), 2);
        let certified = &mut succession.certificate.certified;
        let payload = ReceiptPayload { head_hash: certified.head.compute_hash(), member: self.signer };
        let signature = self.keys.get_node_key(&self.signer.node).sign(&self.pool_id, payload).signature;
        certified.receipts.truncate(2);
        certified.receipts.push(Receipt { member_index: WRITER_INDEX, signature });
    }

    fn seal_split(&mut self, name: &str, forced: Option<ForcedStart>) {
        let bound = create_key(name).as_bytes().to_vec();
        let index = self.shards.iter().rposition(|shard| shard.descriptor.range.contains(&bound)).unwrap();
        let (parent, counter) = (self.shards[index].descriptor.clone(), self.get_next_counter(index));
        let mut halves = [self.shards[index].clone(), self.shards[index].clone()];
        halves[0].descriptor.range.end = Some(bound.clone());
        halves[1].descriptor.range.start = bound;
        for half in &mut halves {
            half.chains.retain(|key, _| half.descriptor.range.contains(key.as_bytes()));
            half.descriptor.origin =
                Some(Origin { parent: parent.compute_id(), counter, tree_root: half.compute_tree_root() });
        }
        let seal = Seal {
            successors: halves.iter().map(|half| half.descriptor.clone()).collect(),
            forced,
            approvals: Vec::new(),
            excluded: Vec::new(),
        };
        let certified = self.commit(index, HeadKind::Seal, seal.compute_hash(), 0);
        let base = Arc::new(CertifiedHead { head: certified.head.clone(), receipts: Vec::new() });
        self.shards[index].succession = Some(Arc::new(Succession {
            seal,
            certificate: Certificate { certified, ancestor: None },
            witnesses: Vec::new(),
        }));
        let head_hashes = self.shards[index].head_hashes.clone();
        self.shards.extend(halves.map(|half| FakeShard {
            head: Some(base.clone()),
            head_hashes: head_hashes.clone(),
            ..half
        }));
    }

    /// Answers as an honest, current member does.
    pub fn respond(&mut self, request: &Request) -> Response {
        let id = match request {
            Request::Write(WriteRequest { shard, .. })
            | Request::Read(ReadRequest { shard, .. })
            | Request::PageFreshness { shard, .. }
            | Request::Freshness { shard, .. } => *shard,
            Request::LogPath { sequence, later_sequence, .. } => {
                let log = MerkleLog::from_iter(self.shards[0].head_hashes.clone());
                let is_held =
                    sequence < later_sequence && *later_sequence <= self.shards[0].head_hashes.len() as u64;
                return Response::LogPath(if is_held {
                    log.prove_inclusion(*sequence, *later_sequence)
                } else {
                    Vec::new()
                });
            }
            Request::Routes { .. } => {
                return Response::Routes(
                    self.shards.iter().filter_map(|shard| shard.succession.clone()).collect(),
                );
            }
            Request::Membership(digest) => {
                return Response::Membership(self.keys.membership.list_missing_updates(digest));
            }
            _ => return Response::Done,
        };
        let shard =
            self.shards.iter().find(|shard| shard.descriptor.compute_id() == id).unwrap_or(&self.shards[0]);
        if let Some(succession) = &shard.succession {
            return Response::Refused(Refusal::Moved(vec![succession.clone()]));
        }
        match request {
            Request::Read(read) => Response::Page(Box::new(shard.create_page(read, self.term))),
            Request::Freshness { range, .. } | Request::PageFreshness { range, .. } => {
                Response::Freshness(shard.create_vote(range, self.term))
            }
            Request::Write(write) => {
                let chain = shard.chains.get(&write.key).map_or(&[][..], Vec::as_slice);
                if let Some(link) = chain.iter().find(|link| link.header.request_id == write.request_id) {
                    return Response::AlreadyApplied { version: link.header.version };
                }
                if !write.condition.is_met(chain.last().map(|link| &link.header)) {
                    return Response::Conflict { version: chain.len() as u64 };
                }
                Response::Saved(Box::new(self.apply(
                    write.key.clone(),
                    write.operation.clone(),
                    write.request_id,
                )))
            }
            _ => unreachable!(),
        }
    }

    fn get_next_counter(&self, index: usize) -> Counter {
        Counter { term: self.term, sequence: self.shards[index].head_hashes.len() as u64 }
    }

    fn commit(
        &mut self,
        index: usize,
        kind: HeadKind,
        batch_root: Hash,
        timestamp: Timestamp,
    ) -> CertifiedHead {
        let (counter, shard) = (self.get_next_counter(index), &mut self.shards[index]);
        let (tree_root, log_root) =
            (shard.compute_tree_root(), MerkleLog::from_iter(shard.head_hashes.clone()).get_root());
        let head = Head {
            shard: shard.descriptor.compute_id(),
            counter,
            kind,
            signer: self.signer,
            timestamp,
            tree_root,
            batch_root,
            log_root,
        };
        let head_hash = head.compute_hash();
        let receipts = (0..4).map(|member_index| {
            let member = shard.descriptor.replicas[usize::from(member_index)];
            let signed = self
                .keys
                .get_node_key(&member.node)
                .sign(&self.pool_id, ReceiptPayload { head_hash, member });
            Receipt { member_index, signature: signed.signature }
        });
        let certified = CertifiedHead {
            receipts: receipts.collect(),
            head: self.keys.get_node_key(&self.signer.node).sign(&self.pool_id, head),
        };
        shard.head_hashes.push(head_hash);
        shard.head = Some(Arc::new(certified.clone()));
        certified
    }
}

impl FakeShard {
    fn build_tree(&self) -> (Forest, Root) {
        let leaves =
            self.chains.values().filter_map(|chain| chain.last()).map(|Record { header, .. }| {
                let (sequence, byte_count) = (header.counter.commit.sequence, header.compute_charge());
                (
                    header.key.as_bytes(),
                    Leaf {
                        digest: header.compute_hash(),
                        sequence,
                        byte_count,
                        is_live: header.is_live,
                        location: 0,
                    },
                )
            });
        let mut forest = Forest::new();
        let root = forest.update(Root::EMPTY, &leaves.collect::<Vec<_>>()).unwrap();
        (forest, root)
    }

    fn compute_tree_root(&self) -> Hash {
        let (forest, root) = self.build_tree();
        forest.get_root_hash(root)
    }

    fn create_vote(&self, range: &KeyRange, promised_term: Term) -> Freshness {
        let links = self.chains.values().flatten().filter(|link| range.contains(link.header.key.as_bytes()));
        Freshness {
            is_busy: false,
            incarnation: 0,
            counter: links.map(|link| link.header.counter.commit).max().unwrap_or_default(),
            promised_term,
        }
    }

    fn create_page(&self, read: &ReadRequest, term: Term) -> Page {
        let (forest, root) = self.build_tree();
        let proof = forest.prove(root, &read.query);
        let entries = jesper_tree::verify_proof(&forest.get_root_hash(root), &read.query, &proof)
            .unwrap()
            .into_entries();
        let chains = entries.into_iter().map(|entry| &self.chains[&Key::from_bytes(entry.key).unwrap()]);
        let copy_link = |link: &Record, with_value: bool| Record {
            header: link.header.clone(),
            value: link.value.clone().filter(|_| with_value),
        };
        let records = match read.content {
            Content::History { start, range, with_value } => {
                let links = Vec::from_iter(chains.flatten().rev());
                let latest = start.and(links.first()).map(|link| copy_link(link, false));
                let links = links
                    .into_iter()
                    .skip_while(|link| start.is_some_and(|start| link.header.compute_link_id() != start));
                let links = links
                    .enumerate()
                    .take_while(|(index, link)| *index == 0 || link.header.version >= range.min_version);
                // Short pages exercise paging.
                let links = links
                    .take(3)
                    .map(|(_, link)| copy_link(link, with_value && link.header.version == range.min_version));
                latest.into_iter().chain(links).collect()
            }
            content => {
                chains.map(|chain| copy_link(chain.last().unwrap(), content == Content::Values)).collect()
            }
        };
        let head_sequence = self.head_hashes.len() as u64 - 1;
        let log = MerkleLog::from_iter(self.head_hashes.clone());
        let watermark_sequence = read.watermark_sequence.filter(|&sequence| sequence < head_sequence);
        let watermark_path = watermark_sequence
            .map(|sequence| log.prove_inclusion(sequence, head_sequence))
            .unwrap_or_default();
        let head =
            self.head.clone().filter(|certified| Some(certified.head.compute_hash()) != read.known_head);
        Page {
            head,
            proof,
            records,
            watermark_path,
            freshness: Some(self.create_vote(&read.query.range, term)),
        }
    }
}
