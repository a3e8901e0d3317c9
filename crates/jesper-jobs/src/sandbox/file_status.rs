//! Replaces the fields of `stat` results that depend on a worker's file system or on the time of a download, and that
//! no system call can set.

use std::{collections::HashMap, io, mem::offset_of, os::unix::fs::MetadataExt, path::Path, sync::Arc};

use super::FIXED_FILE_TIME_SECONDS;

/// No driver uses it. The minor number is the index of the mount.
const DEVICE_MAJOR: u32 = 4095;
const BLOCK_BYTES: u32 = 4096;
/// The unit of `st_blocks`.
const SECTOR_BYTES: u64 = 512;
const STATX_BIRTH_TIME_BIT: u32 = 0x800;

/// The system calls that return a file's status.
pub(super) const STATUS_CALLS: &[StatusCall] = &[
    #[cfg(target_arch = "x86_64")]
    StatusCall { number: libc::SYS_stat, buffer_argument: 1, layout: &STAT_LAYOUT },
    #[cfg(target_arch = "x86_64")]
    StatusCall { number: libc::SYS_lstat, buffer_argument: 1, layout: &STAT_LAYOUT },
    StatusCall { number: libc::SYS_fstat, buffer_argument: 1, layout: &STAT_LAYOUT },
    StatusCall { number: libc::SYS_newfstatat, buffer_argument: 2, layout: &STAT_LAYOUT },
    StatusCall { number: libc::SYS_statx, buffer_argument: 4, layout: &STATX_LAYOUT },
];

const STAT_LAYOUT: StatusLayout = StatusLayout {
    byte_count: size_of::<libc::stat>(),
    is_statx: false,
    device: offset_of!(libc::stat, st_dev),
    inode: offset_of!(libc::stat, st_ino),
    link_count: offset_of!(libc::stat, st_nlink),
    size: offset_of!(libc::stat, st_size),
    block_size: offset_of!(libc::stat, st_blksize),
    sector_count: offset_of!(libc::stat, st_blocks),
    times: &[offset_of!(libc::stat, st_atime), offset_of!(libc::stat, st_ctime)],
};
/// `struct statx` is the same on all architectures. Its times are those of access, birth and status change.
const STATX_LAYOUT: StatusLayout = StatusLayout {
    byte_count: 256,
    is_statx: true,
    device: 136,
    inode: 32,
    link_count: 16,
    size: 40,
    block_size: 4,
    sector_count: 48,
    times: &[64, 80, 96],
};

pub(super) struct StatusCall {
    pub number: libc::c_long,
    /// The index of the argument that points to the result.
    pub buffer_argument: usize,
    pub layout: &'static StatusLayout,
}

/// The offsets of a result's fields, which are little-endian on both supported architectures.
pub(super) struct StatusLayout {
    pub byte_count: usize,
    /// Whether the result starts with a mask, and has separate major and minor device numbers.
    is_statx: bool,
    device: usize,
    inode: usize,
    link_count: usize,
    size: usize,
    block_size: usize,
    sector_count: usize,
    times: &'static [usize],
}

/// The files of one mount, by their device and inode on the host.
#[derive(Debug)]
pub struct MountIndex(HashMap<(u64, u64), FileStatus>);

#[derive(Clone, Copy, Debug)]
struct FileStatus {
    inode: u64,
    link_count: u32,
    size: u64,
}

/// The files of all mounts of one task.
#[derive(Clone, Debug, Default)]
pub struct MountedFiles(pub Vec<Arc<MountIndex>>);

impl MountIndex {
    /// Numbers the files in the order of their paths. A directory has one link and no size, as in a WASI task.
    pub fn scan_directory(directory: &Path) -> io::Result<Self> {
        let mut files = HashMap::new();
        for (entry, inode) in walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().zip(1..) {
            let file = entry?.metadata()?;
            let (link_count, size) = if file.is_dir() { (1, 0) } else { (file.nlink() as u32, file.len()) };
            files.entry((file.dev(), file.ino())).or_insert(FileStatus { inode, link_count, size });
        }
        Ok(Self(files))
    }
}

impl MountedFiles {
    /// Returns the number that the task sees for `inode` of the host's `device`.
    pub(super) fn translate_inode(&self, device: u64, inode: u64) -> u64 {
        self.find_file(device, inode).map_or(inode, |(_, file)| file.inode)
    }

    /// Rewrites `status` if it describes a mounted file, and returns whether it does.
    pub(super) fn normalize_status(&self, layout: &StatusLayout, status: &mut [u8]) -> bool {
        let read_field =
            |offset: usize| u64::from_le_bytes(std::array::from_fn(|index| status[offset + index]));
        let (mut device, mask) = (read_field(layout.device), read_field(0) as u32);
        if layout.is_statx {
            device = libc::makedev(device as u32, (device >> 32) as u32);
        }
        let Some((minor, file)) = self.find_file(device, read_field(layout.inode)) else { return false };
        let mut write_field =
            |offset: usize, bytes: &[u8]| status[offset..][..bytes.len()].copy_from_slice(bytes);
        if layout.is_statx {
            write_field(0, &(mask | STATX_BIRTH_TIME_BIT).to_le_bytes());
            write_field(layout.device, [DEVICE_MAJOR, minor].map(u32::to_le_bytes).as_flattened());
        } else {
            write_field(layout.device, &libc::makedev(DEVICE_MAJOR, minor).to_le_bytes());
        }
        let sector_count = file.size.next_multiple_of(BLOCK_BYTES.into()) / SECTOR_BYTES;
        write_field(layout.inode, &file.inode.to_le_bytes());
        write_field(layout.link_count, &file.link_count.to_le_bytes());
        write_field(layout.size, &file.size.to_le_bytes());
        write_field(layout.block_size, &BLOCK_BYTES.to_le_bytes());
        write_field(layout.sector_count, &sector_count.to_le_bytes());
        for &offset in layout.times {
            // The upper half holds the nanoseconds.
            write_field(offset, &u128::from(FIXED_FILE_TIME_SECONDS).to_le_bytes());
        }
        true
    }

    /// Also returns the index of the file's mount.
    fn find_file(&self, device: u64, inode: u64) -> Option<(u32, FileStatus)> {
        (0..).zip(&self.0).find_map(|(index, mount)| Some((index, *mount.0.get(&(device, inode))?)))
    }
}
