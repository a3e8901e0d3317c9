//! Wraps the WASI calls whose results depend on the host's file system: the order of directory entries,
//! inode numbers, link counts, times and the sizes of directories.

use std::{collections::HashMap, ops::Range};

use wasmtime::{AsContextMut, Caller, Extern, Linker, Result, bail, format_err};
use wasmtime_wasi::p1::{
    types::{Errno, Filetype},
    wasi_snapshot_preview1::{self as host, WasiSnapshotPreview1},
};
use wiggle::GuestMemory::Unshared;

use super::{FIXED_FILE_TIME_SECONDS, wasi::Guest};

const MODULE_NAME: &str = "wasi_snapshot_preview1";
const SUCCESS: i32 = Errno::Success as i32;
/// The buffer sizes with which a whole directory is read, until one suffices.
const LISTING_BUFFER_BYTES: [usize; 3] = [64 << 10, 4 << 20, 128 << 20];
/// The layout of `dirent`, which the name follows.
const DIRENT_BYTES: usize = 24;
const DIRENT_COOKIE: Range<usize> = 0..8;
const DIRENT_INODE: Range<usize> = 8..16;
const DIRENT_NAME_LENGTH: Range<usize> = 16..20;
/// The layout of `filestat`.
const FILESTAT_BYTES: i32 = 64;
const FILESTAT_INODE: Range<usize> = 8..16;
const FILESTAT_TYPE: usize = 16;
const FILESTAT_LINK_COUNT: Range<usize> = 24..32;
const FILESTAT_SIZE: Range<usize> = 32..40;
const FILESTAT_TIMES: Range<usize> = 40..64;

/// Numbers the host's inodes in the order in which the guest first sees them.
#[derive(Default)]
pub(super) struct InodeTable(HashMap<[u8; 8], u64>);

pub(super) fn replace_metadata_functions(linker: &mut Linker<Guest>) -> Result<()> {
    linker
        .allow_shadowing(true)
        .func_wrap_async(MODULE_NAME, "fd_readdir", |caller, arguments| {
            Box::new(read_directory(caller, arguments))
        })?
        .func_wrap_async(MODULE_NAME, "fd_filestat_get", |caller, arguments| {
            Box::new(stat_descriptor(caller, arguments))
        })?
        .func_wrap_async(MODULE_NAME, "path_filestat_get", |caller, arguments| {
            Box::new(stat_path(caller, arguments))
        })?;
    Ok(())
}

impl InodeTable {
    fn replace_inode(&mut self, field: &mut [u8]) -> Result<()> {
        let next_inode = self.0.len() as u64 + 1;
        field.copy_from_slice(&self.0.entry((&*field).try_into()?).or_insert(next_inode).to_le_bytes());
        Ok(())
    }
}

async fn read_directory(
    mut caller: Caller<'_, Guest>,
    (descriptor, buffer_address, buffer_length, cookie, length_address): (i32, i32, i32, i64, i32),
) -> Result<i32> {
    let (memory, guest) = split_caller(&mut caller)?;
    let mut entries = match list_entries(guest, descriptor).await? {
        Ok(entries) => entries,
        Err(error_number) => return Ok(error_number),
    };
    // The first two entries are `.` and `..`.
    entries[2..].sort_unstable_by(|left, right| left[DIRENT_BYTES..].cmp(&right[DIRENT_BYTES..]));
    let (buffer, mut length) = (get_slice(memory, buffer_address, buffer_length)?, 0);
    for (mut entry, next_cookie) in entries.into_iter().zip(1u64..).skip(cookie as usize) {
        let byte_count = entry.len().min(buffer.len() - length);
        entry[DIRENT_COOKIE].copy_from_slice(&next_cookie.to_le_bytes());
        guest.inodes.replace_inode(&mut entry[DIRENT_INODE])?;
        buffer[length..][..byte_count].copy_from_slice(&entry[..byte_count]);
        length += byte_count;
    }
    get_slice(memory, length_address, 4)?.copy_from_slice(&(length as u32).to_le_bytes());
    Ok(SUCCESS)
}

/// Returns each encoded entry of the directory `descriptor` in the host's order, or a WASI error number.
async fn list_entries(guest: &mut Guest, descriptor: i32) -> Result<Result<Vec<Vec<u8>>, i32>> {
    for capacity in LISTING_BUFFER_BYTES {
        // The host writes the length, which must be aligned, and then the entries.
        let mut allocation = vec![0u8; capacity + 8];
        let padding = allocation.as_ptr().align_offset(4);
        let buffer = &mut allocation[padding..];
        let status =
            host::fd_readdir(&mut guest.wasi, &mut Unshared(buffer), descriptor, 4, capacity as i32, 0, 0)
                .await?;
        if status != SUCCESS {
            return Ok(Err(status));
        }
        let length = u32::from_le_bytes(buffer[..4].try_into()?) as usize;
        if length == capacity {
            continue;
        }
        let (mut entries, mut remainder) = (Vec::new(), &buffer[4..][..length]);
        while !remainder.is_empty() {
            let name_length = u32::from_le_bytes(remainder[DIRENT_NAME_LENGTH].try_into()?) as usize;
            let (entry, rest) = remainder.split_at(DIRENT_BYTES + name_length);
            entries.push(entry.to_vec());
            remainder = rest;
        }
        return Ok(Ok(entries));
    }
    Ok(Err(Errno::Nomem as i32))
}

async fn stat_descriptor(
    mut caller: Caller<'_, Guest>,
    (descriptor, stat_address): (i32, i32),
) -> Result<i32> {
    let (memory, guest) = split_caller(&mut caller)?;
    match host::fd_filestat_get(&mut guest.wasi, &mut Unshared(memory), descriptor, stat_address).await? {
        SUCCESS => normalize_filestat(guest, memory, stat_address),
        error_number => Ok(error_number),
    }
}

async fn stat_path(
    mut caller: Caller<'_, Guest>,
    (descriptor, flags, path_address, path_length, stat_address): (i32, i32, i32, i32, i32),
) -> Result<i32> {
    let (memory, guest) = split_caller(&mut caller)?;
    let (wasi, view) = (&mut guest.wasi, &mut Unshared(memory));
    match host::path_filestat_get(wasi, view, descriptor, flags, path_address, path_length, stat_address)
        .await?
    {
        SUCCESS => normalize_filestat(guest, memory, stat_address),
        error_number => Ok(error_number),
    }
}

fn normalize_filestat(guest: &mut Guest, memory: &mut [u8], address: i32) -> Result<i32> {
    let filestat = get_slice(memory, address, FILESTAT_BYTES)?;
    guest.inodes.replace_inode(&mut filestat[FILESTAT_INODE])?;
    filestat[FILESTAT_LINK_COUNT].copy_from_slice(&1u64.to_le_bytes());
    if filestat[FILESTAT_TYPE] == Filetype::Directory as u8 {
        filestat[FILESTAT_SIZE].fill(0);
    }
    let time_ns = u64::from(FIXED_FILE_TIME_SECONDS) * 1_000_000_000;
    filestat[FILESTAT_TIMES].copy_from_slice([time_ns.to_le_bytes(); 3].as_flattened());
    Ok(SUCCESS)
}

/// Returns the guest's memory and state, ready for one call of a host function.
fn split_caller<'a>(caller: &'a mut Caller<'_, Guest>) -> Result<(&'a mut [u8], &'a mut Guest)> {
    let Some(Extern::Memory(memory)) = caller.get_export("memory") else {
        bail!("the module exports no memory")
    };
    let hostcall_fuel = caller.as_context_mut().hostcall_fuel();
    let (memory, guest) = memory.data_and_store_mut(caller);
    guest.wasi.set_hostcall_fuel(hostcall_fuel);
    Ok((memory, guest))
}

fn get_slice(memory: &mut [u8], address: i32, length: i32) -> Result<&mut [u8]> {
    let (address, length) = (address as u32 as usize, length as u32 as usize);
    let slice = memory.get_mut(address..address + length);
    slice.ok_or_else(|| format_err!("{length} bytes at address {address} lie outside the module's memory"))
}
