//! Checkpoints: the ledger's state at one log position, written in steps while commits continue.
//!
//! The file is a sequence of frames: the position and the state; the parts of the garbage; and then for
//! each tree its leaves in key order. An empty frame ends each list. The trees are pinned immutable versions.
//! A last frame follows for each shard with a chain index.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;

use jesper_tree::{Forest, Hash, Leaf, Root};
use jesper_types::ShardId;

use super::chain_index::IndexedChains;
use super::release::ReleaseWork;
use super::{DurableState, Ledger};
use crate::log::frame::{append_file_part, encode_file_part, read_file_part};
use crate::log::identity::CHECKPOINT_FILE;
use crate::log::{Extent, FileOperation, Garbage};
use crate::{Disk, DiskFile, StoreError};

/// A leaf's digest, sequence, byte count, liveness and location.
type LeafFields = (Hash, u64, u64, bool, u64);

#[derive(Clone, Copy, Default)]
pub(super) struct CheckpointInfo {
    /// Recovery replays the log from here.
    pub position: u64,
    pub byte_count: u64,
}

pub(super) struct CheckpointWriter {
    info: CheckpointInfo,
    /// What becomes reclaimable once the checkpoint is durable.
    pending_garbage: Vec<Garbage>,
    remaining_roots: VecDeque<Root>,
    remaining_indexes: Vec<(ShardId, IndexedChains)>,
    phase: Phase,
}

enum Phase {
    PendingGarbage {
        next_index: usize,
    },
    /// No compaction runs during a checkpoint, so the stored garbage does not change.
    StoredGarbage {
        next_index: usize,
    },
    Leaves {
        next_key: Vec<u8>,
    },
    Published,
}

impl Ledger {
    pub(super) fn start_checkpoint(&mut self) -> CheckpointWriter {
        self.log_settles();
        let position = self.appended_position();
        let bytes = encode_file_part(&(position, &self.state), 0);
        let info = CheckpointInfo { position, byte_count: bytes.len() as u64 };
        self.log.submit_operation(FileOperation::WriteTemporary { offset: 0, bytes });
        CheckpointWriter {
            info,
            pending_garbage: self.log.take_pending_garbage(),
            remaining_roots: self.state.list_roots().map(|root| self.forest.retain(*root)).collect(),
            remaining_indexes: (self.list_shards().into_iter())
                .map(|shard_id| (shard_id, self.state.shards[&shard_id].chain_index.copy_chains()))
                .filter(|(_, chains)| !chains.is_empty())
                .collect(),
            phase: Phase::PendingGarbage { next_index: 0 },
        }
    }

    /// Does the next step, after the previous file operation has succeeded. Returns `None` at the end.
    pub(super) fn continue_checkpoint(&mut self, mut writer: CheckpointWriter) -> Option<CheckpointWriter> {
        let step_bytes = self.log.config().step_bytes;
        if matches!(writer.phase, Phase::Published) {
            self.background.last_checkpoint = writer.info;
            let mut extent_count = 0;
            while extent_count * size_of::<Extent>() < step_bytes {
                let garbage = writer.pending_garbage.pop()?;
                extent_count += garbage.extent_count();
                self.log.release_garbage(garbage);
            }
            return Some(writer);
        }
        let mut bytes = Vec::new();
        while bytes.len() < step_bytes / 2 && self.append_checkpoint_part(&mut writer, &mut bytes) {}
        if !bytes.is_empty() {
            let offset = writer.info.byte_count;
            writer.info.byte_count += bytes.len() as u64;
            self.log.submit_operation(FileOperation::WriteTemporary { offset, bytes });
        } else if self.durable_position() >= writer.info.position {
            self.log.submit_operation(FileOperation::PublishTemporary(CHECKPOINT_FILE.into()));
            writer.phase = Phase::Published;
        }
        Some(writer)
    }

    pub(super) fn abort_checkpoint(&mut self, writer: CheckpointWriter) {
        writer.pending_garbage.into_iter().for_each(|garbage| self.log.restore_pending_garbage(garbage));
        writer.remaining_roots.into_iter().for_each(|root| self.forest.release(root));
    }

    /// Appends the next frame to `bytes`, or enters the next phase. Returns false at the end of the file.
    fn append_checkpoint_part(&mut self, writer: &mut CheckpointWriter, bytes: &mut Vec<u8>) -> bool {
        let offset = writer.info.byte_count + bytes.len() as u64;
        match &mut writer.phase {
            Phase::PendingGarbage { next_index } => match writer.pending_garbage.get(*next_index) {
                None => writer.phase = Phase::StoredGarbage { next_index: 0 },
                garbage => {
                    append_file_part(bytes, &garbage, offset);
                    *next_index += 1;
                }
            },
            Phase::StoredGarbage { next_index } => {
                let garbage = self.log.find_stored_garbage(next_index);
                append_file_part(bytes, &garbage, offset);
                if garbage.is_none() {
                    writer.phase = Phase::Leaves { next_key: Vec::new() };
                }
            }
            Phase::Leaves { next_key } => {
                let Some(&root) = writer.remaining_roots.front() else {
                    let index = writer.remaining_indexes.pop();
                    return index.map(|index| append_file_part(bytes, &index, offset)).is_some();
                };
                let leaves = self.list_leaves(root, next_key);
                append_file_part(bytes, &leaves, offset);
                *next_key = leaves.last().map(|(key, _)| [key, &[0][..]].concat()).unwrap_or_default();
                if leaves.is_empty() {
                    writer.remaining_roots.pop_front();
                    self.forest.release(root);
                }
            }
            Phase::Published => return false,
        }
        true
    }

    /// Returns one step's leaves of `root`, from `first_key` on.
    fn list_leaves(&self, root: Root, first_key: &[u8]) -> Vec<(&[u8], LeafFields)> {
        let mut leaves = Vec::new();
        let mut byte_count = 0;
        for (key, leaf) in self.forest.iter_from(root, first_key, None) {
            leaves.push((key, (leaf.digest, leaf.sequence, leaf.byte_count, leaf.is_live, leaf.location)));
            byte_count += key.len() + size_of::<LeafFields>();
            if byte_count >= self.log.config().step_bytes {
                break;
            }
        }
        leaves
    }
}

/// Reads the checkpoint, if there is one, and builds its trees in `forest`.
pub(super) fn load_checkpoint(
    disk: &dyn Disk,
    forest: &mut Forest,
) -> Result<Option<(CheckpointInfo, DurableState, Vec<Garbage>)>, StoreError> {
    let file = match disk.open_file(CHECKPOINT_FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let mut offset = 0;
    let (position, mut state): (u64, DurableState) =
        read_file_part(disk, &*file, CHECKPOINT_FILE, &mut offset)?;
    let garbage = std::iter::from_fn(|| {
        read_file_part::<Option<Garbage>>(disk, &*file, CHECKPOINT_FILE, &mut offset).transpose()
    });
    let garbage = garbage.collect::<Result<_, _>>()?;
    for root in state.list_roots() {
        *root = load_tree(disk, &*file, &mut offset, forest)?;
    }
    let files = disk.list_files()?;
    while files.iter().any(|file| file.name == CHECKPOINT_FILE && offset < file.length) {
        let (shard_id, chains) = read_file_part(disk, &*file, CHECKPOINT_FILE, &mut offset)?;
        state.get_shard_mut(&shard_id).chain_index.replace_chains(chains);
    }
    Ok(Some((CheckpointInfo { position, byte_count: offset }, state, garbage)))
}

fn load_tree(
    disk: &dyn Disk,
    file: &dyn DiskFile,
    offset: &mut u64,
    forest: &mut Forest,
) -> Result<Root, StoreError> {
    let mut root = Root::EMPTY;
    loop {
        let leaves: Vec<(Vec<u8>, LeafFields)> = read_file_part(disk, file, CHECKPOINT_FILE, offset)?;
        if leaves.is_empty() {
            return Ok(root);
        }
        let leaves = leaves.into_iter().map(|(key, (digest, sequence, byte_count, is_live, location))| {
            (key, Leaf { digest, sequence, byte_count, is_live, location })
        });
        let extended = forest.update(root, &leaves.collect::<Vec<_>>())?;
        forest.release(std::mem::replace(&mut root, extended));
    }
}

impl DurableState {
    /// Returns the trees whose leaves a checkpoint stores. The tails' versions are rebuilt from the log.
    fn list_roots(&mut self) -> impl Iterator<Item = &mut Root> {
        let released_roots = self.releases.iter_mut().filter_map(|release| match &mut release.work {
            ReleaseWork::Tree { root } => Some(root),
            _ => None,
        });
        BTreeMap::from_iter(&mut self.shards)
            .into_values()
            .map(|shard| &mut shard.settled_root)
            .chain(released_roots)
    }
}
