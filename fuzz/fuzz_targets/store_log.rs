//! Whatever bytes of a data directory change, recovery must fail or yield a prefix of the logged changes.

#![no_main]

use std::sync::{Arc, LazyLock};

use jesper_store::{Disk, Ledger, MemoryDisk, StoreConfig};

const ENTRY_COUNT: u8 = 150;

/// It has a checkpoint and several segments.
static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let disk = MemoryDisk::new(0);
    let mut ledger = Ledger::format(Arc::new(disk.clone()), StoreConfig::for_simulation(), 0).unwrap();
    ledger.create_shard(jesper_fuzz::get_descriptor(), true);
    for (index, (key, value)) in (0..).zip(list_entries()) {
        ledger.put_metadata(&key, value);
        ledger.run_background_step(index * 10_000);
        while let Some(batch) = ledger.take_write_batch() {
            ledger.finish_write_batch(batch.execute()).unwrap();
        }
    }
    disk
});

fn list_entries() -> Vec<(Vec<u8>, Vec<u8>)> {
    (0..ENTRY_COUNT).map(|index| (vec![index], vec![index; 100])).collect()
}

// Each edit has a file index and an offset, and writes its bytes there. One without bytes truncates the file.
libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, u16, Vec<u8>)>| {
    let disk = DISK.copy_disk();
    let files = disk.list_files().unwrap();
    for (file_index, offset, bytes) in edits {
        let file = disk.open_file(&files[usize::from(file_index) % files.len()].name).unwrap();
        if bytes.is_empty() { file.truncate(offset.into()) } else { file.write_at(&bytes, offset.into()) }
            .unwrap();
    }
    if let Ok(ledger) = Ledger::open(Arc::new(disk), StoreConfig::for_simulation()) {
        assert!(list_entries().starts_with(&ledger.list_metadata(&[])));
    }
});
