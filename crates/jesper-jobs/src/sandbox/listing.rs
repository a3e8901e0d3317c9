//! `getdents64` with the entries sorted by name. The kernel's order depends on the file system, its hash seed
//! and the kernel version.
//!
//! A read at position 0 takes a snapshot of the directory, so a task can remove entries while it lists them. Each
//! snapshot gets its own range of positions. The position is stored in the task's open file, so `lseek`, `dup`
//! and `fork` need no emulation.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File, FileType},
    io::{self, Seek, SeekFrom},
    os::{
        fd::AsRawFd,
        unix::fs::{DirEntryExt, FileTypeExt, MetadataExt},
    },
};

use super::MountedFiles;

/// Static programs with glibc before 2.28 use the older call.
pub(super) const LISTING_CALLS: &[libc::c_long] = &[
    libc::SYS_getdents64,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_getdents,
];
/// Follows the last entry of every snapshot. All file systems accept positions of 31 bits.
const END_POSITION: u64 = i32::MAX as u64 - 1;
const MAX_SNAPSHOTS: usize = 1024;
const MAX_CURSORS: usize = 1 << 16;
/// `.` and `..` precede the sorted entries.
const DOT_ENTRY_COUNT: usize = 2;
/// The inode, next position, record length and type that precede the name in `linux_dirent64`.
const RECORD_HEADER_BYTES: usize = 19;
/// The memory of an [`Entry`] and of its allocation, without the name.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// The directory snapshots of one task.
pub(super) struct SortedListings {
    /// By the position of the first entry.
    snapshots: BTreeMap<u64, Snapshot>,
    /// The unfinished listings whose snapshots were evicted, by their next position.
    cursors: BTreeMap<u64, Cursor>,
    next_position: u64,
    byte_count: u64,
    max_bytes: u64,
    mounted_files: MountedFiles,
}

struct Snapshot {
    directory_inode: u64,
    entries: Vec<Entry>,
    byte_count: u64,
    /// The index after the last entry that was read. At the end, only `seekdir` still needs the snapshot.
    next_index: usize,
}

/// Continues a listing in a new snapshot.
struct Cursor {
    directory_inode: u64,
    next_index: usize,
    last_name: OsString,
}

struct Entry {
    name: OsString,
    inode: u64,
    file_type: u8,
}

impl SortedListings {
    pub fn new(max_bytes: u64, mounted_files: MountedFiles) -> Self {
        Self {
            snapshots: BTreeMap::new(),
            cursors: BTreeMap::new(),
            next_position: 1,
            byte_count: 0,
            max_bytes,
            mounted_files,
        }
    }

    /// Returns the next records of `directory`, with at most `capacity` bytes, and advances its position.
    /// `is_legacy` selects `linux_dirent`, which has the type in its last byte.
    pub fn read_records(
        &mut self,
        mut directory: &File,
        capacity: usize,
        is_legacy: bool,
    ) -> io::Result<Vec<u8>> {
        let (device, directory_inode) = directory.metadata().map(|file| (file.dev(), file.ino()))?;
        let mut position = match directory.stream_position()? {
            END_POSITION => return Ok(Vec::new()),
            0 => self.insert_snapshot(take_snapshot(directory, directory_inode, self.max_bytes)?),
            position => self.restore_position(directory, directory_inode, position)?,
        };
        if position == END_POSITION {
            return Ok(Vec::new());
        }
        let (&start, snapshot) = self
            .snapshots
            .range_mut(..=position)
            .next_back()
            .filter(|(start, snapshot)| {
                snapshot.directory_inode == directory_inode
                    && position - **start < snapshot.entries.len() as u64
            })
            .ok_or(io::Error::from_raw_os_error(libc::ESTALE))?;
        let (mut records, last_position) = (Vec::new(), start + snapshot.entries.len() as u64 - 1);
        for entry in &snapshot.entries[(position - start) as usize..] {
            let record_length = (RECORD_HEADER_BYTES + entry.name.len() + 1).next_multiple_of(8);
            let record_end = records.len() + record_length;
            if record_end > capacity {
                break;
            }
            snapshot.next_index = (position - start) as usize + 1;
            position = if position == last_position { END_POSITION } else { position + 1 };
            records.extend(self.mounted_files.translate_inode(device, entry.inode).to_ne_bytes());
            records.extend(position.to_ne_bytes());
            records.extend((record_length as u16).to_ne_bytes());
            records.extend((!is_legacy).then_some(entry.file_type));
            records.extend(entry.name.as_encoded_bytes());
            records.resize(record_end - 1, 0);
            records.push(if is_legacy { entry.file_type } else { 0 });
        }
        if records.is_empty() {
            return Err(io::Error::from_raw_os_error(libc::EINVAL));
        }
        directory.seek(SeekFrom::Start(position))?;
        Ok(records)
    }

    /// Returns `position`, or its equivalent in a new snapshot if its own was evicted.
    fn restore_position(
        &mut self,
        mut directory: &File,
        directory_inode: u64,
        position: u64,
    ) -> io::Result<u64> {
        let Some(cursor) =
            self.cursors.get(&position).filter(|cursor| cursor.directory_inode == directory_inode)
        else {
            return Ok(position);
        };
        let snapshot = take_snapshot(directory, directory_inode, self.max_bytes)?;
        let index = match cursor.next_index {
            index @ ..=DOT_ENTRY_COUNT => index,
            _ => {
                DOT_ENTRY_COUNT
                    + snapshot.entries[DOT_ENTRY_COUNT..]
                        .partition_point(|entry| entry.name <= cursor.last_name)
            }
        };
        let is_at_end = index == snapshot.entries.len();
        directory.seek(SeekFrom::Start(if is_at_end {
            END_POSITION
        } else {
            self.insert_snapshot(snapshot) + index as u64
        }))
    }

    /// Returns the position of the snapshot's first entry. The tracer does not see a directory being closed, so
    /// snapshots stay until they are evicted. A position without a snapshot or a cursor fails with `ESTALE`.
    fn insert_snapshot(&mut self, snapshot: Snapshot) -> u64 {
        if self.next_position + snapshot.entries.len() as u64 >= END_POSITION {
            *self = Self::new(self.max_bytes, self.mounted_files.clone());
        }
        self.byte_count += snapshot.byte_count;
        while (self.snapshots.len() >= MAX_SNAPSHOTS || self.byte_count > self.max_bytes)
            && let finished =
                self.snapshots.iter().find(|(_, snapshot)| snapshot.next_index == snapshot.entries.len())
            && let Some((&start, evicted)) = finished.or(self.snapshots.first_key_value())
        {
            self.byte_count -= evicted.byte_count;
            let Snapshot { directory_inode, next_index, .. } = *evicted;
            if (1..evicted.entries.len()).contains(&next_index) {
                let last_name = evicted.entries[next_index - 1].name.clone();
                self.cursors
                    .insert(start + next_index as u64, Cursor { directory_inode, next_index, last_name });
            }
            if self.cursors.len() > MAX_CURSORS {
                self.cursors.pop_first();
            }
            self.snapshots.remove(&start);
        }
        let start = self.next_position;
        self.next_position += snapshot.entries.len() as u64;
        self.snapshots.insert(start, snapshot);
        start
    }
}

fn take_snapshot(directory: &File, directory_inode: u64, max_bytes: u64) -> io::Result<Snapshot> {
    let path = format!("/proc/self/fd/{}", directory.as_raw_fd());
    let parent_inode = fs::metadata(format!("{path}/..")).map_or(directory_inode, |parent| parent.ino());
    let create_entry =
        |(name, inode): (&str, u64)| Entry { name: name.into(), inode, file_type: libc::DT_DIR };
    let mut entries = Vec::from([(".", directory_inode), ("..", parent_inode)].map(create_entry));
    let mut byte_count = 0;
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let (name, file_type) =
            (entry.file_name(), entry.file_type().map_or(libc::DT_UNKNOWN, encode_file_type));
        byte_count += ENTRY_OVERHEAD_BYTES + name.len() as u64;
        if byte_count > max_bytes {
            return Err(io::Error::from_raw_os_error(libc::ENOMEM));
        }
        entries.push(Entry { name, inode: entry.ino(), file_type });
    }
    entries[DOT_ENTRY_COUNT..].sort_unstable_by(|left, right| left.name.cmp(&right.name));
    entries.shrink_to_fit();
    Ok(Snapshot { directory_inode, entries, byte_count, next_index: 0 })
}

fn encode_file_type(file_type: FileType) -> u8 {
    let codes = [
        (file_type.is_file(), libc::DT_REG),
        (file_type.is_dir(), libc::DT_DIR),
        (file_type.is_symlink(), libc::DT_LNK),
        (file_type.is_fifo(), libc::DT_FIFO),
        (file_type.is_socket(), libc::DT_SOCK),
    ];
    codes.into_iter().find_map(|(is_match, code)| is_match.then_some(code)).unwrap_or(libc::DT_UNKNOWN)
}
