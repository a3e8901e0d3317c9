//! A store's generation, which rises at each start and clean stop of its node, so that earlier copies have a lower one.
//!
//! The name of an empty file holds it. That has no block that could be damaged, and rises without free space.

use std::io;

use super::{Disk, is_out_of_space};

const GENERATION_PREFIX: &str = "generation-";

/// Returns 0 for a store of release 0.5.0 or earlier.
pub(crate) fn read_generation(disk: &dyn Disk) -> io::Result<u64> {
    Ok(list_generation_files(disk)?.pop().map_or(0, |(generation, _)| generation))
}

/// Durably raises the generation above the current one and `lower_bound`, and returns it. On a full disk it may stay.
pub(crate) fn raise_generation(disk: &dyn Disk, lower_bound: u64) -> io::Result<u64> {
    let mut files = list_generation_files(disk)?;
    let (current, current_name) = files.pop().unzip();
    let current = current.unwrap_or(0);
    let generation = current.max(lower_bound).saturating_add(1);
    let name = format!("{GENERATION_PREFIX}{generation:016x}");
    let result = match current_name {
        Some(current_name) => disk.rename_file(&current_name, &name),
        None => disk.create_file(&name).map(drop),
    };
    match result {
        Err(error) if is_out_of_space(&error) => return Ok(current),
        result => result?,
    }
    // A repeated copy to the same directory leaves the earlier names.
    files.iter().try_for_each(|(_, name)| disk.remove_file(name))?;
    disk.sync_directory().map(|()| generation)
}

/// Returns them in ascending order.
fn list_generation_files(disk: &dyn Disk) -> io::Result<Vec<(u64, String)>> {
    let parse_name = |name: String| {
        let digits = name.strip_prefix(GENERATION_PREFIX).filter(|digits| digits.len() == 16)?;
        Some((u64::from_str_radix(digits, 16).ok()?, name))
    };
    Ok(disk.list_files()?.into_iter().filter_map(|file| parse_name(file.name)).collect())
}
