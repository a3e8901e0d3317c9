//! Offline verification. It shows what a certified head contains, not that the head is current.

use std::sync::Arc;

use jesper_types::{
    Evidence, HistoryRange, Key, KeyRange, Membership, MembershipError, PossibleLoss, Query, Shard, ShardId,
    ShardRegistry, Succession, Verifier, VerifyError, WRITER_INDEX, list_possible_losses,
};

use super::{PageProof, ProofClaim, ProofFile, RangeProof, ReceiptProof};
use crate::{ProvedPage, SaveProof, SavedWrite, Verified, Violation, records::page::Layout};

/// Verifies exported proofs against a pool's membership. Threads can share it.
pub struct ProofVerifier {
    membership: Membership,
    verifier: Verifier,
    /// Verified shards at which a lineage can start, besides the labs' first shards.
    shared_directory: ShardRegistry,
}

/// Pages of one owner that tile `covered`.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ProvedRange {
    /// At least one page.
    pub pages: Vec<Verified<ProvedPage>>,
    /// The claimed range, or a prefix of it that holds the claimed number of records.
    pub covered: KeyRange,
}

impl ProofVerifier {
    pub fn new(membership: Membership) -> Self {
        Self {
            verifier: Verifier::new(membership.pool_id()),
            membership,
            shared_directory: ShardRegistry::default(),
        }
    }

    /// Returns a verifier for the claim in `file`, after checking its pool id and membership updates.
    pub fn for_file(membership: Membership, file: &ProofFile) -> Result<Self, Violation> {
        if file.pool != membership.pool_id() {
            return Err(Violation::WrongPool(file.pool));
        }
        let mut this = Self::new(membership.clone());
        for update in &file.membership_updates {
            let mut result = this.membership.apply_update(update, &this.verifier);
            // The file's own rotations and retirements can follow its certificates, but the verifier's cannot.
            if result == Ok(true) {
                result = membership.check_certificate_keys(update, &this.verifier).and(result);
            }
            match result {
                // Release 0.2.0 embedded root key rotations that were never published. Such a list adds no signer.
                Ok(_) | Err(MembershipError::ConflictingRootKey(_)) => {}
                Err(error) => {
                    return Err(Violation::Malformed(format!("invalid membership update: {error}")));
                }
            }
        }
        Ok(this)
    }

    /// Verifies `successions`, parents first, so that the lineages of pages can omit them.
    pub(crate) fn add_shared_successions(
        &mut self,
        successions: &[Arc<Succession>],
    ) -> Result<(), Violation> {
        self.shared_directory.add_first_shards(&self.membership);
        for succession in successions {
            self.shared_directory.add_succession(succession, &self.membership, &self.verifier)?;
        }
        Ok(())
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    /// Verifies one page. The caller checks that its `owner()`, `query` and `covered` are the expected ones.
    pub fn verify_page(&self, page: PageProof) -> Result<Verified<ProvedPage>, Violation> {
        self.verify_page_with_losses(page).map(|(page, _)| Verified::new(page))
    }

    /// Returns whether a state in `claim` follows a possible loss. Its versions and commit numbers may then repeat
    /// those of lost writes, so it can differ from an earlier proof.
    pub fn follows_possible_loss(&self, claim: &ProofClaim) -> Result<bool, Violation> {
        let lineages = match claim {
            ProofClaim::Record(page) | ProofClaim::Version(page) => vec![(&page.lineage, page.shard)],
            ProofClaim::Range(proof) => proof.pages.iter().map(|page| (&page.lineage, page.shard)).collect(),
            ProofClaim::StorageReceipt(proof) => {
                vec![(&proof.lineage, proof.saved.certificate.certified.head.shard)]
            }
            ProofClaim::Evidence(_) | ProofClaim::Extension { .. } => Vec::new(),
        };
        for (lineage, shard) in lineages {
            if lineage.iter().any(|succession| succession.is_forced())
                && !self.verify_lineage(lineage, shard)?.1.is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// As [`Self::verify_page`], with the possible losses that precede the page's head.
    pub(crate) fn verify_page_with_losses(
        &self,
        page: PageProof,
    ) -> Result<(ProvedPage, Vec<PossibleLoss>), Violation> {
        self.verify_page_in_range(page, HistoryRange::from_min_version)
    }

    /// `create_range` maps the `min_version` of a history to the versions that it must hold.
    fn verify_page_in_range(
        &self,
        page: PageProof,
        create_range: fn(u64) -> HistoryRange,
    ) -> Result<(ProvedPage, Vec<PossibleLoss>), Violation> {
        let PageProof { lineage, shard, head, query, proof, mut records, excess_records, min_version } = page;
        let (shard, losses) = self.verify_lineage(&lineage, shard)?;
        shard.verify_head(&head, &self.membership, &self.verifier)?;
        // Witnesses sign no tree root, so the owner can select any for such a base.
        if head.head.shard != shard.id && !shard.creation.as_deref().is_some_and(has_replica_receipt) {
            return Err(
                VerifyError::InvalidSeal("no replica has receipted the state at this forced seal").into()
            );
        }
        let layout = match min_version {
            Some(_) if !excess_records.is_empty() => return Err(Violation::BrokenHistory),
            Some(min_version) => Layout::Chain { start: None, range: create_range(min_version) },
            None => Layout::Entries,
        };
        let record_count = records.len();
        records.extend(excess_records);
        let mut page = ProvedPage::verify(shard, head, query, proof, records, layout)?;
        if record_count < page.records.len() {
            page.truncate_at(record_count);
        }
        if page.lacks_links() { Err(Violation::IncompleteHistory) } else { Ok((page, losses)) }
    }

    /// Verifies a page that decides the state of one key, `query.range.start`.
    pub fn verify_record(&self, page: PageProof) -> Result<Verified<ProvedPage>, Violation> {
        require_point_query(&page)?;
        self.verify_page(page)
    }

    /// Verifies the page of a [`ProofClaim::Version`]. It decides only the latest version and `min_version`.
    pub fn verify_version(&self, page: PageProof) -> Result<Verified<ProvedPage>, Violation> {
        require_point_query(&page)?;
        // Nobody signs `min_version`. A page of version 0 would select no link of a key that has some.
        if page.min_version == Some(0) {
            return Err(Violation::Malformed("min_version is 0, but versions start at 1".into()));
        }
        self.verify_page_in_range(page, HistoryRange::from_version).map(|(page, _)| Verified::new(page))
    }

    /// Verifies that the pages tile `proof.range` from its start to its end or to `proof.limit` records.
    pub fn verify_range(&self, proof: RangeProof) -> Result<Verified<ProvedRange>, Violation> {
        let pages =
            proof.pages.into_iter().map(|page| self.verify_page(page)).collect::<Result<Vec<_>, _>>()?;
        let mut covered = KeyRange { start: proof.range.start.clone(), end: Some(proof.range.start.clone()) };
        for page in &pages {
            if page.owner() != pages[0].owner() {
                return Err(VerifyError::WrongShard.into());
            }
            if page.query.changed_since.is_some()
                || page.min_version.is_some()
                || page.covered.is_empty()
                || covered.end.as_ref() != Some(&page.covered.start)
            {
                return Err(Violation::IncompleteRange);
            }
            covered.end.clone_from(&page.covered.end);
        }
        let record_count: u64 = pages.iter().map(|page| page.records.len() as u64).sum();
        let reaches_limit =
            proof.limit.is_some_and(|limit| record_count >= limit) && proof.range.covers(&covered);
        if pages.is_empty() || !(covered == proof.range || reaches_limit) {
            return Err(Violation::IncompleteRange);
        }
        Ok(Verified::new(ProvedRange { pages, covered }))
    }

    pub fn verify_receipt(&self, proof: ReceiptProof) -> Result<Verified<SavedWrite>, Violation> {
        let ReceiptProof { lineage, saved } = proof;
        let (shard, _) = self.verify_lineage(&lineage, saved.certificate.certified.head.shard)?;
        shard.verify_saved(&saved, &self.membership, &self.verifier)?;
        Ok(Verified::new(SavedWrite {
            header: saved.record.header.clone(),
            shard,
            proof: SaveProof::Commit(Box::new(saved)),
        }))
    }

    pub fn verify_evidence(&self, evidence: Evidence) -> Result<Verified<Evidence>, Violation> {
        evidence.verify(&self.membership, &self.verifier)?;
        Ok(Verified::new(evidence))
    }

    /// Returns the shard with the possible losses of its ancestors. `lineage` can also hold other successions.
    fn verify_lineage(
        &self,
        lineage: &[Arc<Succession>],
        id: ShardId,
    ) -> Result<(Arc<Shard>, Vec<PossibleLoss>), VerifyError> {
        let find_shard = |directory: &ShardRegistry| {
            let shard = directory.get_shard(&id).ok_or(VerifyError::UnknownShard(id))?;
            Ok((shard, list_possible_losses(&directory.get_lineage(&id))))
        };
        if lineage.is_empty() && self.shared_directory.has_shard(&id) {
            return find_shard(&self.shared_directory);
        }
        let mut directory = ShardRegistry::new(&self.membership);
        if let Some(first) = lineage.first() {
            for succession in self.shared_directory.get_lineage(&first.parent()) {
                directory.add_trusted_succession(&succession);
            }
        }
        for succession in lineage {
            directory.add_succession(succession, &self.membership, &self.verifier)?;
        }
        find_shard(&directory)
    }
}

fn require_point_query(page: &PageProof) -> Result<(), Violation> {
    if page.query != Query::point(&page.query.range.start) || !page.excess_records.is_empty() {
        return Err(Violation::Malformed("a record proof needs a complete point query".into()));
    }
    if Key::from_bytes(page.query.range.start.clone()).is_err() {
        return Err(Violation::Malformed("the query of a record proof is not a valid key".into()));
    }
    Ok(())
}

fn has_replica_receipt(succession: &Succession) -> bool {
    succession.certificate.certified.receipts.iter().any(|receipt| receipt.member_index != WRITER_INDEX)
}
