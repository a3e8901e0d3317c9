//! Statements that start from real ones, have arbitrary fields, and carry every signature that the lab can make.

use std::sync::Arc;

use jesper_store::ShardState;
use jesper_types::*;
use rand::{Rng, seq::IteratorRandom};

use super::Generator;

impl Generator<'_> {
    pub fn sign_payload<T: Signable>(&self, payload: T) -> Signed<T> {
        self.simulation.nodes[self.sender].key.sign(self.simulation.verifier.pool(), payload)
    }

    pub fn get_member(&self) -> Member {
        let incarnation = self.simulation.get_core(self.sender).map_or(0, |core| core.ledger().incarnation());
        Member { node: self.simulation.nodes[self.sender].id, incarnation }
    }

    pub fn get_member_index(&self) -> u8 {
        self.shard.descriptor.find_replica_index(&self.get_member()).unwrap_or(WRITER_INDEX)
    }

    pub fn sign_receipt(&self, head: &Head) -> Receipt {
        let payload = ReceiptPayload { head_hash: head.compute_hash(), member: self.get_member() };
        Receipt { member_index: self.get_member_index(), signature: self.sign_payload(payload).signature }
    }

    pub fn generate_head(&mut self) -> Signed<Head> {
        let head = self.choose_state().and_then(|state| state.last_head().cloned());
        let head = head.unwrap_or_else(|| self.generate_value());
        self.change_head(head)
    }

    pub fn generate_certified_head(&mut self) -> Arc<CertifiedHead> {
        match self.choose_state().and_then(|state| state.settled().cloned()) {
            Some(settled) if self.is_selected(0.6) => settled,
            _ => {
                let head = self.generate_head();
                Arc::new(CertifiedHead { receipts: vec![self.sign_receipt(&head)], head })
            }
        }
    }

    pub fn generate_commit(&mut self) -> Arc<Commit> {
        let commits = self.simulation.statements.commits.values().rev();
        let recent = commits.filter(|commit| commit.head.shard == self.shard.id).take(8);
        let observed = recent.choose(&mut self.simulation.rng).map(|commit| Commit::clone(commit));
        let Commit { head, mut body } = observed.unwrap_or_else(|| self.generate_value());
        if self.is_selected(0.6) {
            body = self.generate_variant();
        }
        let staged = self.is_selected(self.lab.head_change_probability).then(|| self.stage_head(&body));
        let head = match staged.flatten() {
            Some(staged) => self.sign_head(staged),
            None => self.change_head(head),
        };
        Arc::new(Commit { head, body })
    }

    pub fn generate_promise(&mut self) -> Signed<Promise> {
        let head = self.generate_head();
        let (shard, member, candidate) = (self.shard.id, self.get_member(), head.signer);
        let promise = Promise { shard, member, candidate, last_head: Some(head), ..self.generate_value() };
        self.sign_payload(promise)
    }

    pub fn generate_succession(&mut self) -> Arc<Succession> {
        let mut succession = self.shard.creation.clone().unwrap_or_else(|| self.generate_value());
        if self.is_selected(0.7) {
            let Succession { seal, certificate, .. } = Arc::make_mut(&mut succession);
            let (parent, head) = (self.shard.id, self.generate_head().payload);
            let origin = Some(Origin { parent, counter: head.counter, tree_root: head.tree_root });
            let successors = vec![Descriptor { origin, ..self.shard.descriptor.clone() }];
            *seal = Seal { successors, ..self.generate_value() };
            let head = self.sign_head(Head {
                shard: parent,
                kind: HeadKind::Seal,
                batch_root: seal.compute_hash(),
                ..head
            });
            certificate.certified = CertifiedHead { receipts: vec![self.sign_receipt(&head)], head };
        }
        succession
    }

    pub fn generate_evidence(&mut self) -> Evidence {
        let mut evidence = self.generate_variant();
        if let Evidence::Fork(fork) = &mut evidence {
            for branch in &mut fork.branches {
                *branch = Branch { descriptor: self.shard.descriptor.clone(), head: self.generate_head() };
                if self.is_selected(self.lab.head_change_probability) {
                    branch.descriptor.range = self.generate_value();
                    branch.head =
                        self.sign_head(Head { shard: branch.descriptor.compute_id(), ..*branch.head });
                }
            }
        } else if let Evidence::FalseAudit(audit) = &mut evidence {
            let (node, record_hash) = (self.get_member().node, audit.header.compute_hash());
            audit.statement = self.sign_payload(AuditStatement { node, record_hash, ..*audit.statement });
        }
        evidence
    }

    pub fn generate_update(&mut self) -> MembershipUpdate {
        if !self.lab.changes_membership || self.is_selected(0.9) {
            return self.generate_variant();
        }
        if self.is_selected(0.3) {
            let member = Member { incarnation: self.generate_value(), ..self.get_member() };
            return MembershipUpdate::Incarnation(self.sign_payload(Incarnation { member }).into());
        }
        let mut list = self.simulation.pool.labs[self.lab.lab].list.clone();
        list.version = self.generate_value();
        for node in &mut list.nodes {
            (node.weight, node.state) = (self.generate_value::<u64>() as u32, self.generate_value());
        }
        let root_key = &self.simulation.pool.labs[self.lab.lab].root_key;
        MembershipUpdate::NodeList(root_key.sign(self.simulation.verifier.pool(), list).into())
    }

    /// Returns the copy of the shard on a random node.
    fn choose_state(&mut self) -> Option<&ShardState> {
        let processes = self.simulation.nodes.iter().filter_map(|node| node.process.as_ref());
        processes
            .filter_map(|process| process.core.ledger().get_shard(&self.shard.id))
            .choose(&mut self.simulation.rng)
    }

    fn change_head(&mut self, signed: Signed<Head>) -> Signed<Head> {
        if !self.is_selected(self.lab.head_change_probability) {
            return signed;
        }
        let mut head = signed.payload;
        match self.simulation.rng.random_range(0..8) {
            0 => head.shard = self.generate_value(),
            1 => head.counter.term.number = self.generate_value(),
            2 => head.counter.sequence = self.generate_value(),
            3 => head.kind = self.generate_variant(),
            4 => head.signer = self.generate_value(),
            5 => head.timestamp = self.generate_value(),
            6 => head.tree_root = self.generate_value(),
            _ => head = Head { shard: head.shard, signer: self.get_member(), ..self.generate_value() },
        }
        self.sign_head(head)
    }

    /// Signs with the key of the head's signer if the lab has it, and otherwise with the sender's.
    fn sign_head(&self, head: Head) -> Signed<Head> {
        let mut own_nodes = self.simulation.nodes.iter().filter(|node| node.lab == self.lab.lab);
        match own_nodes.find(|node| node.id == head.signer.node) {
            Some(node) => node.key.sign(self.simulation.verifier.pool(), head),
            None => self.sign_payload(head),
        }
    }

    /// Returns the head that the receiver derives from `body` as its next commit.
    fn stage_head(&mut self, body: &CommitBody) -> Option<Head> {
        let timestamp: u64 = self.generate_value();
        let ledger = self.simulation.nodes[self.receiver].process.as_mut()?.core.ledger_mut();
        let last = ledger.get_shard(&self.shard.id)?.last_head()?.payload.clone();
        let timestamp = timestamp.max(last.timestamp);
        let staged =
            ledger.stage_commit(&self.shard.id, last.counter.term, last.signer, timestamp, body).ok()?;
        let head = staged.head.clone();
        ledger.discard_staged(staged);
        Some(head)
    }
}
