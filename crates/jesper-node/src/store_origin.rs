//! Ties a store to its node's key, and notices when its files come from a backup.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use jesper_protocol::Core;
use jesper_store::{Ledger, StoreError};
use jesper_types::{NodeId, decode, encode};

use crate::NodeError;

const METADATA_KEY: &[u8] = b"origin";

/// What the times of a store's files show. Opening the store changes them, so they are read before that.
pub struct FileTimes {
    /// `None` without a store.
    identity_change_time: Option<(i64, i64)>,
    has_restored_segment: bool,
    /// The last segment was last changed before the machine's boot.
    pub predates_boot: bool,
}

impl FileTimes {
    pub fn read(directory: &Path) -> io::Result<Self> {
        let identity_change_time = match read_identity_change_time(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?),
        };
        let segment = read_last_segment_metadata(directory)?;
        Ok(Self {
            identity_change_time,
            has_restored_segment: segment.as_ref().is_some_and(is_restored_segment),
            predates_boot: segment
                .zip(read_boot_time())
                .is_some_and(|(segment, boot_time)| segment.ctime() < boot_time),
        })
    }
}

/// Returns the time of the machine's boot, in seconds since the Unix epoch.
fn read_boot_time() -> Option<i64> {
    let statistics = fs::read_to_string("/proc/stat").ok()?;
    statistics.lines().find_map(|line| line.strip_prefix("btime "))?.parse().ok()
}

fn read_last_segment_metadata(directory: &Path) -> io::Result<Option<Metadata>> {
    let mut paths =
        fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "segment"));
    paths.iter().max().map(fs::metadata).transpose()
}

/// Returns whether a program such as `rsync` has replaced the segment, and kept its modification time.
fn is_restored_segment(metadata: &Metadata) -> bool {
    get_change_time(metadata) > (metadata.mtime() + 1, metadata.mtime_nsec())
}

/// Fails if another node has used the store. Otherwise records its origin, and marks a copy as unverified.
pub fn check_origin(
    ledger: &mut Ledger,
    node: NodeId,
    directory: &Path,
    times_before_open: &FileTimes,
) -> Result<(), NodeError> {
    let stored: Option<(NodeId, (i64, i64))> = ledger
        .get_metadata(METADATA_KEY)
        .map(|bytes| decode(bytes).expect("the ledger returns the metadata that was stored"));
    // Stores of release 0.2.0 have no origin. Only another node stores this node's log position.
    if stored.map_or_else(|| Core::has_peer_position(ledger, &node), |(owner, _)| owner != node) {
        return Err(NodeError::ForeignStore(directory.into()));
    }
    // Raising the format version replaces `identity`.
    let origin = (node, read_identity_change_time(directory).map_err(StoreError::Io)?);
    // Without an origin, only the segment can show a copy.
    let is_copy = stored.is_some_and(|(_, time)| Some(time) != times_before_open.identity_change_time);
    if is_copy || times_before_open.has_restored_segment {
        ledger.mark_unverified().map_err(StoreError::Io)?;
    }
    if stored != Some(origin) {
        ledger.put_metadata(METADATA_KEY, encode(&origin));
    }
    Ok(())
}

fn read_identity_change_time(directory: &Path) -> io::Result<(i64, i64)> {
    Ok(get_change_time(&fs::metadata(directory.join(jesper_store::log::IDENTITY_FILE))?))
}

/// No program can set this time, so a copy of a file has a later one.
fn get_change_time(metadata: &Metadata) -> (i64, i64) {
    (metadata.ctime(), metadata.ctime_nsec())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::SystemTime;

    use jesper_store::{FileDisk, StoreConfig};
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    /// Opens the store as a node of lab `lab_index`, and returns whether it was unverified.
    fn open_store(directory: &Path, lab_index: usize) -> Result<bool, NodeError> {
        let node = GeneratedPool::new(1, &[1; 6], PoolSettings::default()).labs[lab_index].get_node(0);
        let disk = Arc::new(FileDisk::open(directory)?);
        let times = FileTimes::read(directory)?;
        let mut ledger = match Ledger::open(disk.clone(), StoreConfig::default()) {
            Err(StoreError::Empty) => Ledger::format(disk, StoreConfig::default(), 0)?,
            result => result?,
        };
        check_origin(&mut ledger, node, directory, &times)?;
        if let Some(batch) = ledger.take_write_batch() {
            ledger.finish_write_batch(batch.execute())?;
        }
        let is_unverified = ledger.is_unverified();
        ledger.remove_unverified_mark()?;
        Ok(is_unverified)
    }

    #[test]
    fn store_of_another_node_is_refused_and_stays_usable() {
        let directory = tempfile::tempdir().unwrap();
        assert!(!open_store(directory.path(), 0).unwrap());
        assert!(matches!(open_store(directory.path(), 1), Err(NodeError::ForeignStore(_))));
        assert!(!open_store(directory.path(), 0).unwrap());
    }

    #[test]
    fn store_without_origin_is_unverified_only_with_a_restored_segment() {
        for is_restored in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
            let mut ledger = Ledger::format(disk, StoreConfig::default(), 0).unwrap();
            ledger.put_metadata(b"key", vec![1]);
            let node = GeneratedPool::new(1, &[1; 6], PoolSettings::default()).labs[0].get_node(0);
            let times = FileTimes {
                identity_change_time: Some((0, 0)),
                has_restored_segment: is_restored,
                predates_boot: false,
            };
            check_origin(&mut ledger, node, directory.path(), &times).unwrap();
            assert_eq!(ledger.is_unverified(), is_restored);
        }
    }

    #[test]
    fn identity_that_opening_replaces_leaves_the_store_verified() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        let mut ledger = Ledger::format(disk, StoreConfig::default(), 0).unwrap();
        let node = GeneratedPool::new(1, &[1; 6], PoolSettings::default()).labs[0].get_node(0);
        let replaced_time = (1, 0);
        ledger.put_metadata(METADATA_KEY, encode(&(node, replaced_time)));
        for time in [replaced_time, read_identity_change_time(directory.path()).unwrap()] {
            let times = FileTimes {
                identity_change_time: Some(time),
                has_restored_segment: false,
                predates_boot: false,
            };
            check_origin(&mut ledger, node, directory.path(), &times).unwrap();
            assert!(!ledger.is_unverified(), "{time:?}");
        }
    }

    #[test]
    fn copied_identity_or_restored_segment_makes_the_store_unverified_once() {
        let directory = tempfile::tempdir().unwrap();
        let open_twice = || [(); 2].map(|()| open_store(directory.path(), 0).unwrap());
        assert_eq!(open_twice(), [false, false]);
        let path = directory.path().join(jesper_store::log::IDENTITY_FILE);
        let read_change_time = || get_change_time(&fs::metadata(&path).unwrap());
        let original_time = read_change_time();
        // File times have the resolution of the kernel's tick.
        while read_change_time() == original_time {
            fs::write(&path, fs::read(&path).unwrap()).unwrap();
        }
        assert_eq!(open_twice(), [true, false]);
        let segment = fs::File::open(directory.path().join("0000000000000000.segment")).unwrap();
        segment.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_eq!(open_twice(), [true, false]);
    }
}
