//! The receiving side of a state transfer.
//!
//! Each record is verified against the target's tree root, and validated, before it is stored. The shard is unchanged
//! until the last page; an abort or a restart frees whatever the import has stored.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_tree::{Forest, Hash, KeyRange, Leaf, Proof, ProvedEntry, Root, verify_proof};
use jesper_types::wire::Record;
use jesper_types::{CertifiedHead, Head, Key, MIN_SKIP_BYTES, RecordHeader, ShardId, Signed};

use super::chain_index::{IndexedChains, IndexedLink};
use super::event::Event;
use super::export::{TransferScope, is_lost_value};
use super::head_log::HeadLog;
use super::link_validation::{
    LinkSummary, check_fields, validate_first_link, validate_link, validate_predecessor,
};
use super::record::{append_record, append_value, create_leaf};
use super::release::{Release, ReleaseWork, RemovedVersions};
use super::shard::{ShardState, set_last_head};
use super::{Ledger, RecordLocation, ResumePoint, TransferItem, TransferPage};
use crate::log::EntryKind;
use crate::{ImportError, ReadError, StoreError};

pub(super) struct Import {
    tree_root: Hash,
    range: KeyRange,
    scope: TransferScope,
    resume_point: ResumePoint,
    is_suspended: bool,
    /// The import starts from an empty state instead of the settled one.
    is_replacing: bool,
    /// The proved entries whose chains have not been started, with the leaves that they replace.
    proved_entries: VecDeque<(ProvedEntry, Option<Leaf>)>,
    chain: Option<Chain>,
    /// The leaves that the current page adds to `imported.root`.
    updates: Vec<(Vec<u8>, Leaf)>,
    /// The leaf of `chain`, if an earlier page has stored its first links.
    unfinished_leaf: Option<(Vec<u8>, Leaf)>,
    /// The index entries of the completed chains that are long enough to have any.
    indexed_chains: IndexedChains,
    imported: ImportedState,
}

/// What replaces a shard's state when its import finishes.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ImportedState {
    target: Arc<CertifiedHead>,
    head_log: HeadLog,
    term_heads: Vec<Signed<Head>>,
    /// The latest record of each changed key.
    pub leaf_locations: Vec<RecordLocation>,
    deferred_links: Vec<(RecordLocation, RecordLocation)>,
    releases: Vec<ReleaseWork>,
    #[borsh(skip)]
    pub root: Root,
}

/// A version chain that is being received, newest link first.
struct Chain {
    latest: RecordHeader,
    /// The key's leaf before this transfer, where the new links end.
    base_leaf: Option<Leaf>,
    /// The link of the held copy at which the last search for a lost value ended.
    held_location: Option<RecordLocation>,
    next_digest: Option<Hash>,
    last_link: Option<LinkSummary>,
    /// The total size of the values received.
    value_bytes: u64,
    /// A received link is a purge, which also erases the values that expired before this transfer.
    has_purge: bool,
    /// The links that are not stored yet, with their values' locations.
    links: Vec<(RecordHeader, Option<u64>)>,
    /// The stored skip targets, newest first.
    indexed_links: Vec<IndexedLink>,
    referrer: Referrer,
}

/// What must point to the first of a chain's unstored links.
enum Referrer {
    Leaf(ProvedEntry),
    Link(RecordLocation),
}

impl Ledger {
    /// Starts to import the changes from the settled head to `target`, whose tree has `tree_root`.
    /// It continues a suspended import if the source does.
    pub fn begin_import(&mut self, shard_id: &ShardId, target: Arc<CertifiedHead>, tree_root: Hash) {
        self.start_import(shard_id, target, tree_root, false);
    }

    /// As [`Self::begin_import`], for the whole state of a `target` that need not extend the settled head.
    pub fn begin_replacing_import(
        &mut self,
        shard_id: &ShardId,
        target: Arc<CertifiedHead>,
        tree_root: Hash,
    ) {
        self.start_import(shard_id, target, tree_root, true);
    }

    fn start_import(
        &mut self,
        shard_id: &ShardId,
        target: Arc<CertifiedHead>,
        tree_root: Hash,
        is_replacing: bool,
    ) {
        let next_sequence = if is_replacing { 0 } else { self.state.shards[shard_id].get_tail_start() };
        let sequence = target.head.counter.sequence;
        if !self.get_resume_point(shard_id).is_some_and(|point| point.is_usable(next_sequence, sequence))
            || self.imports[shard_id].is_replacing != is_replacing
        {
            self.abort_import(shard_id);
        }
        self.log_settles();
        let held = &self.state.shards[shard_id];
        let empty = is_replacing.then(|| ShardState::new(held.descriptor.clone(), held.keeps_values));
        let shard = empty.as_ref().unwrap_or(held);
        let mut scope = TransferScope::new(next_sequence, shard.keeps_values, target.head.timestamp);
        let (ranges, indexed_chains, imported) = if let Some(suspended) = self.imports.remove(shard_id) {
            // Each transfer sends all term heads.
            (
                suspended.resume_point.ranges,
                suspended.indexed_chains,
                ImportedState { target, term_heads: Vec::new(), ..suspended.imported },
            )
        } else {
            let mut head_log = shard.head_log.clone();
            head_log.truncate(next_sequence);
            let imported = ImportedState {
                target,
                head_log,
                term_heads: Vec::new(),
                leaf_locations: Vec::new(),
                deferred_links: Vec::new(),
                releases: Vec::new(),
                root: self.forest.retain(shard.settled_root),
            };
            (Vec::new(), IndexedChains::new(), imported)
        };
        scope.resumed_ranges = ranges.clone().into();
        let import = Import {
            tree_root,
            range: shard.descriptor.range.clone(),
            scope,
            resume_point: ResumePoint { sequence, ranges },
            is_suspended: false,
            is_replacing,
            proved_entries: VecDeque::new(),
            chain: None,
            updates: Vec::new(),
            unfinished_leaf: None,
            indexed_chains,
            imported,
        };
        self.imports.insert(*shard_id, import);
    }

    /// Makes the shard's current transfer accept zeros for a value of a commit below `end_sequence`. That value then
    /// counts as corrupt, unless the shard already holds it.
    pub fn allow_lost_values(&mut self, shard_id: &ShardId, end_sequence: u64) {
        if let Some(import) = self.imports.get_mut(shard_id) {
            import.scope.lost_value_end = end_sequence;
        }
    }

    /// Ends the shard's transfer, and keeps its complete keys for the next one. Without any, it aborts the import.
    pub fn suspend_import(&mut self, shard_id: &ShardId) {
        let Some(import) = self.imports.get_mut(shard_id) else { return };
        if import.resume_point.ranges.is_empty() || !import.imported.has_all_head_hashes() {
            return self.abort_import(shard_id);
        }
        (import.is_suspended, import.chain, import.proved_entries) = (true, None, VecDeque::new());
        if let Some((_, Leaf { location, .. })) = import.unfinished_leaf.take() {
            // The next transfer stores these values again.
            import.imported.releases.extend(ReleaseWork::discard_chain(location));
        }
    }

    pub fn get_resume_point(&self, shard_id: &ShardId) -> Option<&ResumePoint> {
        self.imports.get(shard_id).filter(|import| import.is_suspended).map(|import| &import.resume_point)
    }

    /// Verifies and stores `page`. Returns true after the last one: the tail is then dropped, and the
    /// target is the settled head. An error aborts the import.
    pub fn import_page(&mut self, shard_id: &ShardId, page: TransferPage) -> Result<bool, ImportError> {
        let mut import = self.imports.remove(shard_id).ok_or(ImportError::NotStarted)?;
        self.log_settles();
        let (start, is_last) = (self.appended_position(), page.is_last);
        let result = self.store_page(shard_id, &mut import, page);
        if start < self.appended_position() {
            self.record_event(Event::ExtendImport {
                shard_id: *shard_id,
                extent: start..self.appended_position(),
            });
        }
        if result.is_ok() && is_last {
            if import.is_replacing {
                let shard = &self.state.shards[shard_id];
                let (descriptor, keeps_values) = (shard.descriptor.clone(), shard.keeps_values);
                self.record_event(Event::ReplaceShard { parent_id: *shard_id, successors: Vec::new() });
                self.record_event(Event::CreateShard { descriptor, keeps_values });
            }
            self.record_event(Event::FinishImport { shard_id: *shard_id, imported: import.imported });
            if !import.indexed_chains.is_empty() {
                self.record_event(Event::IndexChains { shard_id: *shard_id, chains: import.indexed_chains });
            }
        } else {
            self.imports.insert(*shard_id, import);
        }
        result.map(|()| is_last).inspect_err(|_| self.abort_import(shard_id))
    }

    /// Abandons the shard's import, if it has one.
    pub fn abort_import(&mut self, shard_id: &ShardId) {
        if let Some(import) = self.imports.remove(shard_id) {
            self.forest.release(import.imported.root);
        }
        if self.state.import_extents.contains_key(shard_id) {
            self.record_event(Event::AbortImport { shard_id: *shard_id });
        }
    }

    pub(super) fn apply_import(&mut self, shard_id: &ShardId, imported: ImportedState) {
        self.apply_truncation(shard_id, 0);
        self.damage_search.forget_shard(shard_id);
        self.scrubber.forget_erased_chain(shard_id);
        let sequence = imported.target.head.counter.sequence;
        let releases =
            imported.releases.into_iter().map(|work| Release { shard_id: *shard_id, sequence, work });
        self.state.releases.extend(releases);
        self.state.deferred_links.extend(imported.deferred_links);
        self.state.import_extents.remove(shard_id);
        let shard = self.state.get_shard_mut(shard_id);
        shard.settled = Some(imported.target);
        shard.head_log = imported.head_log;
        shard.term_heads = imported.term_heads;
        self.forest.release(std::mem::replace(&mut shard.settled_root, imported.root));
    }

    fn store_page(
        &mut self,
        shard_id: &ShardId,
        import: &mut Import,
        page: TransferPage,
    ) -> Result<(), ImportError> {
        self.store_head_hashes(&mut import.imported, &page.head_hashes)?;
        for item in page.items {
            match item {
                TransferItem::Proof(proof) => import.accept_proof(&self.forest, &proof)?,
                TransferItem::Link(record) => self.accept_link(shard_id, import, record)?,
            }
        }
        if let Some(mut chain) = import.chain.take() {
            let is_first_part = matches!(chain.referrer, Referrer::Leaf(_));
            self.store_links(import, &mut chain, None);
            if is_first_part {
                import.unfinished_leaf = import.updates.pop();
            }
            import.chain = Some(chain);
        }
        let updates = std::mem::take(&mut import.updates);
        import.imported.leaf_locations.extend(updates.iter().map(|(_, leaf)| leaf.location));
        if let Some((last_key, _)) = updates.last() {
            import.resume_point.add_progress(last_key);
        }
        let root =
            self.forest.update(import.imported.root, &updates).map_err(|_| ImportError::TreeMismatch)?;
        self.forest.release(std::mem::replace(&mut import.imported.root, root));
        self.store_term_heads(&mut import.imported, page.term_heads)?;
        if page.is_last { self.verify_completion(import) } else { Ok(()) }
    }

    fn store_head_hashes(
        &mut self,
        imported: &mut ImportedState,
        head_hashes: &[Hash],
    ) -> Result<(), ImportError> {
        let head_log = &mut imported.head_log;
        if head_log.get_length() + head_hashes.len() as u64 > imported.target.head.counter.sequence {
            return Err(ImportError::LogMismatch);
        }
        for head_hash in head_hashes {
            head_log.push(*head_hash);
            if let Some(location) = head_log.write_block(&mut self.log, head_log.get_length()) {
                head_log.evict_block(location);
            }
        }
        Ok(())
    }

    fn accept_link(
        &mut self,
        shard_id: &ShardId,
        import: &mut Import,
        Record { header, value }: Record,
    ) -> Result<(), ImportError> {
        let mut chain = match import.chain.take() {
            Some(chain) => chain,
            None => {
                let (entry, base_leaf) =
                    import.proved_entries.pop_front().ok_or(ImportError::UnexpectedRecord)?;
                check_fields([(
                    "key",
                    entry.key == header.key.as_bytes() && import.range.contains(&entry.key),
                )])?;
                Chain {
                    latest: header.clone(),
                    base_leaf,
                    held_location: None,
                    next_digest: Some(entry.digest),
                    last_link: None,
                    value_bytes: 0,
                    has_purge: false,
                    links: Vec::with_capacity(1),
                    indexed_links: Vec::new(),
                    referrer: Referrer::Leaf(entry),
                }
            }
        };
        if chain.next_digest != Some(header.compute_hash()) {
            return Err(ImportError::UnexpectedRecord);
        }
        let expected_match = import.scope.includes_value(&chain.latest, &header).then_some(true);
        let actual_match = value.as_ref().map(|value| header.matches_value(value));
        let is_lost = (expected_match, actual_match) == (Some(true), Some(false))
            && import.scope.may_lack_value(&header)
            && value.as_ref().is_some_and(|value| is_lost_value(&header, value));
        if actual_match != expected_match && !is_lost {
            return Err(ImportError::ValueMismatch);
        }
        validate_link(&header, chain.latest.key.as_bytes(), import.imported.target.head.counter.sequence)?;
        chain.last_link.iter().try_for_each(|newer| validate_predecessor(newer, &header))?;
        chain.value_bytes += value.as_ref().map_or(0, |value| value.len() as u64);
        check_fields([("retained_bytes", chain.value_bytes <= chain.latest.retained_bytes)])?;
        validate_first_link(&chain.latest, &header)?;
        let summary = LinkSummary::new(&header);
        // A held chain that is trimmed entirely is not read, because no replica could repair a corrupt link of it.
        let is_connected = header.previous == chain.base_leaf.map(|leaf| leaf.digest)
            && !chain.latest.is_first_link(&header);
        let is_complete = is_connected || import.scope.omits_predecessors(&chain.latest, &header);
        chain.next_digest = header.previous;
        chain.has_purge |= header.is_purge();
        let held_value =
            if is_lost { self.find_held_value(shard_id, &header, &mut chain.held_location)? } else { None };
        let value_location = value.and_then(|value| match held_value {
            Some(held_value) => append_value(&mut self.log, &held_value),
            None if is_lost => {
                Some(self.log.append_entry(EntryKind::LostValue, |buffer| buffer.extend(&value)).start)
            }
            None => append_value(&mut self.log, &value),
        });
        chain.links.push((header, value_location));
        if !is_complete {
            import.chain = Some(Chain { last_link: Some(summary), ..chain });
            return Ok(());
        }

        let base_location = chain.base_leaf.map(|leaf| leaf.location);
        match chain.base_leaf {
            Some(Leaf { location, .. }) if !is_connected => {
                import.imported.releases.extend(ReleaseWork::discard_chain(location))
            }
            Some(leaf @ Leaf { location: next, .. }) => {
                let base = self.read_base_header(shard_id, import, &chain.latest.key, &leaf)?;
                validate_predecessor(&summary, &base)?;
                if !chain.latest.removed.is_empty() {
                    let versions = match chain.has_purge {
                        true => RemovedVersions::from_header(&chain.latest),
                        false => RemovedVersions::from_difference(&base, &chain.latest),
                    };
                    import.imported.releases.push(ReleaseWork::Values { next, versions, is_purge: true });
                }
                import.imported.releases.extend(ReleaseWork::from_trim(next, &base, &chain.latest));
            }
            None => {}
        }
        import.updates.extend(import.unfinished_leaf.take());
        self.store_links(import, &mut chain, base_location.filter(|_| is_connected));
        self.index_chain(shard_id, import, chain, summary.previous_chain_bytes * u64::from(is_connected));
        Ok(())
    }

    /// Notes the index entries of the completed `chain`, which continues the held links up to `base_chain_bytes`.
    fn index_chain(&self, shard_id: &ShardId, import: &mut Import, chain: Chain, base_chain_bytes: u64) {
        let first_version = chain.latest.get_first_version();
        let RecordHeader { key, chain_bytes, .. } = chain.latest;
        if chain_bytes >= MIN_SKIP_BYTES {
            let held_links = import.indexed_chains.remove(&key);
            let mut links =
                held_links.unwrap_or_else(|| self.state.shards[shard_id].chain_index.list_links(&key));
            links.retain(|link| link.chain_bytes <= base_chain_bytes && link.version >= first_version);
            links.extend(chain.indexed_links.into_iter().rev());
            import.indexed_chains.insert(key, links);
        }
    }

    /// An I/O error also requests the unreadable headers of the proof's later keys, so that one retry suffices for them.
    fn read_base_header(
        &self,
        shard_id: &ShardId,
        import: &Import,
        key: &Key,
        leaf: &Leaf,
    ) -> Result<RecordHeader, ReadError> {
        let result = self.read_leaf_header(shard_id, key, leaf);
        if let Err(ReadError::Store(StoreError::Io(_))) = result {
            for (entry, base_leaf) in &import.proved_entries {
                if let (Ok(key), Some(leaf)) = (Key::from_bytes(entry.key.clone()), base_leaf) {
                    let _ = self.read_leaf_header(shard_id, &key, leaf);
                }
            }
        }
        result
    }

    /// Returns the value of `header` if it is intact in the settled state or the tail, which the import may free.
    /// The search continues from `held_location`, so the lost values of one key share one walk of its chain.
    fn find_held_value(
        &self,
        shard_id: &ShardId,
        header: &RecordHeader,
        held_location: &mut Option<RecordLocation>,
    ) -> Result<Option<Bytes>, ReadError> {
        let leaf = self.forest.get(self.state.shards[shard_id].get_last_root(), header.key.as_bytes());
        let start = held_location.or(leaf.map(|leaf| leaf.location));
        let link = self.find_link(start, |link| !link.is_amendment && link.version <= header.version);
        let result = link.and_then(|link| {
            *held_location = link.as_ref().map(|link| link.location());
            link.map(|link| self.read_value(&link)).transpose()
        });
        match result {
            Err(error @ ReadError::Store(StoreError::Deferred { .. } | StoreError::Io(_))) => Err(error),
            result => Ok(result.ok().flatten().filter(|value| header.matches_value(value))),
        }
    }

    /// Stores the unstored links of `chain`, which continue at `previous`, and points its referrer to them.
    /// The oldest one becomes the referrer of any links that a later page brings.
    fn store_links(&mut self, import: &mut Import, chain: &mut Chain, mut previous: Option<RecordLocation>) {
        let (links, indexed_count) = (std::mem::take(&mut chain.links), chain.indexed_links.len());
        let mut oldest = None;
        for (header, value_location) in links.iter().rev() {
            let location = append_record(&mut self.log, header, previous, *value_location);
            if header.count_skip_levels() > 0 {
                chain.indexed_links.insert(indexed_count, IndexedLink::new(header, location));
            }
            previous = Some(location);
            oldest = oldest.or(previous);
        }
        let Some((oldest, newest)) = oldest.zip(previous) else { return };
        match std::mem::replace(&mut chain.referrer, Referrer::Link(oldest)) {
            Referrer::Link(location) => import.imported.deferred_links.push((location, newest)),
            Referrer::Leaf(entry) => {
                import.updates.push((entry.key, create_leaf(&links[0].0, entry.digest, newest)));
            }
        }
    }

    /// Only ascending heads of the imported log are stored, which bounds their number.
    fn store_term_heads(
        &self,
        imported: &mut ImportedState,
        heads: Vec<Signed<Head>>,
    ) -> Result<(), ImportError> {
        if !heads.is_empty() && !imported.has_all_head_hashes() {
            return Err(ImportError::LogMismatch);
        }
        let mut reader = imported.head_log.create_reader(&self.log);
        for head in heads {
            let counter = head.counter;
            let is_ascending = imported.term_heads.last().is_none_or(|last| {
                last.counter.term < counter.term && last.counter.sequence < counter.sequence
            });
            if !is_ascending || counter.sequence >= imported.target.head.counter.sequence {
                return Err(ImportError::InvalidTermHeads);
            }
            let logged_hash = reader.read_hash(counter.sequence).inspect_err(|error| self.note_damage(error));
            if logged_hash.map_err(ReadError::from)? != head.compute_hash() {
                return Err(ImportError::InvalidTermHeads);
            }
            imported.term_heads.push(head);
        }
        Ok(())
    }

    fn verify_completion(&self, import: &mut Import) -> Result<(), ImportError> {
        if !import.imported.has_all_head_hashes() {
            return Err(ImportError::LogMismatch);
        }
        let ImportedState { target, head_log, root, term_heads, .. } = &mut import.imported;
        if import.chain.is_some() || !import.proved_entries.is_empty() || import.scope.take_query().is_some()
        {
            return Err(ImportError::Incomplete);
        }
        if self.forest.get_root_hash(*root) != import.tree_root {
            return Err(ImportError::TreeMismatch);
        }
        head_log.push(target.head.compute_hash());
        if term_heads.last().is_some_and(|last| last.counter.term > target.head.counter.term) {
            return Err(ImportError::InvalidTermHeads);
        }
        set_last_head(term_heads, &target.head);
        Ok(())
    }
}

impl ImportedState {
    fn has_all_head_hashes(&self) -> bool {
        let head = &self.target.head;
        (self.head_log.get_length(), self.head_log.compute_root()) == (head.counter.sequence, head.log_root)
    }
}

impl Import {
    fn accept_proof(&mut self, forest: &Forest, proof: &Proof) -> Result<(), ImportError> {
        let is_expected = self.chain.is_none() && self.proved_entries.is_empty();
        let query = self.scope.take_query().filter(|_| is_expected).ok_or(ImportError::Incomplete)?;
        let proved = verify_proof(&self.tree_root, &query, proof)?;
        if let Some(last) = proved.entries().last() {
            self.scope.resume_after(&last.key);
        }
        let keys = Vec::from_iter(proved.entries().iter().map(|entry| &entry.key));
        let base_leaves = forest.get_many(self.imported.root, &keys);
        self.proved_entries = proved.into_entries().into_iter().zip(base_leaves).collect();
        Ok(())
    }
}
