//! Checkpoints: the ledger's state at one log position, written in steps while commits continue.
//!
//! The file is a sequence of frames: the position, the state, the garbage, and then for each tree
//! its leaves in key order, ended by an empty frame. The trees are pinned immutable versions.

use std::collections::VecDeque;
use std::io::ErrorKind;

use jesper_tree::{Forest, Hash, Leaf, Root};

use super::release::ReleaseWork;
use super::{DurableState, Ledger};
use crate::log::frame::{encode_file_part, read_file_part};
use crate::log::identity::CHECKPOINT_FILE;
use crate::log::{FileOperation, Garbage};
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
    pending_garbage: Garbage,
    remaining_roots: VecDeque<Root>,
    next_key: Vec<u8>,
    is_published: bool,
}

impl Ledger {
    pub(super) fn start_checkpoint(&mut self) -> CheckpointWriter {
        self.log_settles();
        let position = self.appended_position();
        let pending_garbage = self.log.take_pending_garbage();
        let bytes = encode_file_part(&(position, &self.state, self.log.list_garbage(&pending_garbage)), 0);
        let info = CheckpointInfo { position, byte_count: bytes.len() as u64 };
        self.log.submit_operation(FileOperation::WriteTemporary { offset: 0, bytes });
        let remaining_roots = self.state.list_roots().map(|root| self.forest.retain(*root)).collect();
        CheckpointWriter { info, pending_garbage, remaining_roots, next_key: Vec::new(), is_published: false }
    }

    /// Does the next step, after the previous file operation has succeeded. Returns `None` at the end.
    pub(super) fn continue_checkpoint(&mut self, mut writer: CheckpointWriter) -> Option<CheckpointWriter> {
        if writer.is_published {
            self.background.last_checkpoint = writer.info;
            self.log.release_garbage(writer.pending_garbage);
            return None;
        }
        let offset = writer.info.byte_count;
        let mut bytes = Vec::new();
        while bytes.len() < self.log.config().step_bytes / 2 && !writer.remaining_roots.is_empty() {
            bytes.extend(self.encode_leaves(&mut writer));
        }
        if !bytes.is_empty() {
            self.log.submit_operation(FileOperation::WriteTemporary { offset, bytes });
        } else if self.durable_position() >= writer.info.position {
            self.log.submit_operation(FileOperation::PublishTemporary(CHECKPOINT_FILE.into()));
            writer.is_published = true;
        }
        Some(writer)
    }

    pub(super) fn abort_checkpoint(&mut self, writer: CheckpointWriter) {
        self.log.restore_pending_garbage(&writer.pending_garbage);
        writer.remaining_roots.into_iter().for_each(|root| self.forest.release(root));
    }

    /// Returns the next frame of the first remaining tree.
    fn encode_leaves(&mut self, writer: &mut CheckpointWriter) -> Vec<u8> {
        let root = writer.remaining_roots[0];
        let mut leaves: Vec<(&[u8], LeafFields)> = Vec::new();
        let mut byte_count = 0;
        for (key, leaf) in self.forest.iter_from(root, &writer.next_key, None) {
            leaves.push((key, (leaf.digest, leaf.sequence, leaf.byte_count, leaf.is_live, leaf.location)));
            byte_count += key.len() + size_of::<LeafFields>();
            if byte_count >= self.log.config().step_bytes {
                break;
            }
        }
        let frame = encode_file_part(&leaves, writer.info.byte_count);
        writer.info.byte_count += frame.len() as u64;
        writer.next_key = leaves.last().map(|(key, _)| [key, &[0][..]].concat()).unwrap_or_default();
        if leaves.is_empty() {
            writer.remaining_roots.pop_front();
            self.forest.release(root);
        }
        frame
    }
}

/// Reads the checkpoint, if there is one, and builds its trees in `forest`.
pub(super) fn load_checkpoint(
    disk: &dyn Disk,
    forest: &mut Forest,
) -> Result<Option<(CheckpointInfo, DurableState, Garbage)>, StoreError> {
    let file = match disk.open_file(CHECKPOINT_FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let mut offset = 0;
    let (position, mut state, garbage): (u64, DurableState, Garbage) =
        read_file_part(&*file, CHECKPOINT_FILE, &mut offset)?;
    for root in state.list_roots() {
        *root = load_tree(&*file, &mut offset, forest)?;
    }
    Ok(Some((CheckpointInfo { position, byte_count: offset }, state, garbage)))
}

fn load_tree(file: &dyn DiskFile, offset: &mut u64, forest: &mut Forest) -> Result<Root, StoreError> {
    let mut root = Root::EMPTY;
    loop {
        let leaves: Vec<(Vec<u8>, LeafFields)> = read_file_part(file, CHECKPOINT_FILE, offset)?;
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
        self.shards.values_mut().map(|shard| &mut shard.settled_root).chain(released_roots)
    }
}
