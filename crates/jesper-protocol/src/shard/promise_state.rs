//! Promises. Their state is stored in the ledger's metadata and is durable before a promise is signed.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{fault_injection::Rule, *};

use super::{LocalShard, recovery::ReplicaStatus};
use crate::context::{Context, Statement};

/// The most candidates that a member promises between two certified terms. An owner can invent any number.
pub(super) const MAX_CANDIDATE_COUNT: usize = 256;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct PromiseState {
    /// The highest promised term with its writer.
    current: Option<(Member, Term)>,
    /// Per writer, the highest term promised before `current`.
    earlier: Vec<(Member, Term)>,
}

impl PromiseState {
    pub fn load(context: &Context, shard: &Shard) -> Self {
        match context.ledger.get_metadata(&get_metadata_key(&shard.id)) {
            Some(bytes) => decode(bytes).expect("the ledger returns the metadata that was stored"),
            None => Self {
                current: shard.base().map(|base| (base.signer, base.counter.term)),
                earlier: Vec::new(),
            },
        }
    }

    /// Returns the writer to which `term` was promised, unless a later term has since been settled.
    pub fn find_writer(&self, term: Term) -> Option<Member> {
        self.earlier
            .iter()
            .chain(&self.current)
            .find(|(_, promised)| *promised == term)
            .map(|(writer, _)| *writer)
    }

    pub fn list_promises(&self) -> impl Iterator<Item = (Member, Term)> {
        self.earlier.iter().chain(&self.current).copied()
    }

    pub fn term(&self) -> Term {
        self.current.map(|(_, term)| term).unwrap_or_default()
    }
}

impl LocalShard {
    /// Promises `term` to `writer` if it is higher than every earlier promise.
    pub(super) fn raise_promise(&mut self, context: &mut Context, writer: Member, term: Term) {
        if term <= self.promise_state.term() {
            return;
        }
        if let Some(previous) = self.promise_state.current.replace((writer, term)) {
            self.promise_state.earlier.retain(|(member, _)| *member != previous.0);
            self.promise_state.earlier.push(previous);
        }
        // Every adopted head extends the settled one, so terms up to that head's never matter again.
        let settled_term = self.get_settled_term(context);
        self.promise_state.earlier.retain(|(_, term)| Some(*term) > settled_term);
        context.ledger.put_metadata(&get_metadata_key(&self.shard.id), encode(&self.promise_state));
        self.stop_writer(context, "a later term has started");
        // During its quorum check, a candidate learns the failed writer's term by replaying its commits.
        let is_superseded =
            |own_term: Option<Term>| own_term.map_or(!context.is_down(&writer.node), |own| own != term);
        if self.role.as_candidate().is_some_and(|election| is_superseded(election.term())) {
            self.abandon_campaign(context);
        }
    }

    pub(super) fn handle_prepare(&mut self, context: &mut Context, candidate: Member, term: Term) {
        let status = self.get_replica_status(context);
        let (can_promise, early_head) = match status {
            ReplicaStatus::Full { min_counter, .. } if status.can_promise(term) => {
                let head = self.prepare_early_promise(context, term, min_counter);
                (head.is_some(), head)
            }
            _ => (status.can_promise(term), None),
        };
        if can_promise
            && self.admits_candidate(context, &candidate)
            && !self.forks.is_stopped_term(self.get_log(context), &self.promise_state, term)
        {
            self.raise_promise(context, candidate, term);
        }
        if !can_promise || self.promise_state.current != Some((candidate, term)) {
            return self.send_report(context, candidate.node);
        }
        if self.find_stopping_fork(context).is_some() {
            // The promise's branch starts at the settled head, which then decides between the branches.
            self.settle_tail(context);
        }
        let promise = Promise {
            shard: self.shard.id,
            term,
            candidate,
            member: context.me,
            last_head: early_head.or_else(|| self.get_quorum_head(context).cloned()),
            earlier_terms: self.promise_state.earlier.clone(),
            branch: self.forks.list_branch_hashes(self.get_log(context)),
        };
        context.sign_when_durable(
            Statement::Promise(Box::new(promise)),
            context.now,
            Rule::FsyncBeforePromise,
        );
    }

    fn admits_candidate(&self, context: &Context, candidate: &Member) -> bool {
        let settled_term = self.get_settled_term(context);
        let entries = self.promise_state.earlier.iter().chain(&self.promise_state.current);
        entries.filter(|(member, term)| member != candidate && Some(*term) > settled_term).count()
            < MAX_CANDIDATE_COUNT
    }

    fn get_settled_term(&self, context: &Context) -> Option<Term> {
        self.get_state(context).settled().map(|settled| settled.head.counter.term)
    }
}

pub(super) fn get_metadata_key(id: &ShardId) -> Vec<u8> {
    [b"vote/".as_slice(), &id.0].concat()
}
