//! The record of a node's store, and the directory that the store has opened.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use jesper_store::{Disk, FileDisk, Ledger, NodeStore, StoreConfig, StoreError, format_disk};
use tempfile::TempDir;

struct TestDirectories {
    root: TempDir,
    data_directory: PathBuf,
}

impl TestDirectories {
    /// As after `jesper node add`.
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let data_directory = root.path().join("data");
        format_disk(&FileDisk::open(&data_directory).unwrap(), 0).unwrap();
        Self { root, data_directory }
    }

    fn get_store(&self) -> NodeStore<'_> {
        NodeStore { node_directory: self.root.path(), data_directory: &self.data_directory }
    }

    /// Opens and records the store as a node does.
    fn start_node(&self) -> Result<Ledger, StoreError> {
        let disk = Arc::new(self.get_store().open_disk()?);
        let min_log_position = self.get_store().read_min_log_position(&disk)?;
        let ledger =
            Ledger::open(disk.clone(), StoreConfig { min_log_position, ..StoreConfig::for_simulation() })?;
        self.get_store().record_store(&disk, ledger.durable_position()).map(|()| ledger)
    }

    /// Starts the node, writes to its store, ends as by a crash, and returns its incarnation.
    fn run_node(&self) -> Result<u64, StoreError> {
        let mut ledger = self.start_node()?;
        save_entry(&mut ledger, b"key");
        Ok(ledger.incarnation())
    }

    /// Copies the data directory's files to the directory `name`.
    fn create_backup(&self, name: &str) {
        let backup = self.root.path().join(name);
        fs::create_dir(&backup).unwrap();
        for name in list_names(&self.data_directory) {
            fs::copy(self.data_directory.join(&name), backup.join(&name)).unwrap();
        }
    }

    /// Exchanges the data directory with the directory `name`.
    fn swap_with_backup(&self, name: &str) {
        let [backup, temporary] = [name, "swapped"].map(|name| self.root.path().join(name));
        fs::rename(&self.data_directory, &temporary).unwrap();
        fs::rename(&backup, &self.data_directory).and_then(|()| fs::rename(temporary, backup)).unwrap();
    }

    fn assert_older_store(&self) {
        let names = list_names(&self.data_directory);
        assert!(matches!(self.run_node(), Err(StoreError::OlderStore { .. })));
        assert_eq!(list_names(&self.data_directory), names);
    }
}

fn save_entry(ledger: &mut Ledger, key: &[u8]) {
    ledger.put_metadata(key, vec![1]);
    let result = ledger.take_write_batch().unwrap().execute();
    ledger.finish_write_batch(result).unwrap();
}

fn list_names(directory: &Path) -> Vec<String> {
    let mut names = Vec::from_iter(
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()),
    );
    names.sort();
    names
}

#[test]
fn an_empty_directory_is_refused_also_without_a_record() {
    for has_record in [false, true] {
        let directories = TestDirectories::new();
        directories.run_node().unwrap();
        if !has_record {
            // An earlier release has written none.
            directories.get_store().remove_record().unwrap();
        }
        let (path, disk_path) = (&directories.data_directory, directories.root.path().join("disk"));
        fs::rename(path, &disk_path).unwrap();
        assert!(matches!(directories.run_node(), Err(StoreError::NoStore { .. })) && !path.exists());
        fs::create_dir(path).unwrap();
        assert!(matches!(directories.run_node(), Err(StoreError::NoStore { .. })));
        fs::rename(&disk_path, path).expect("the directory is still empty");
        assert_eq!(directories.run_node().unwrap(), 0);
    }
}

#[test]
fn a_replaced_store_is_refused_until_the_record_is_removed() {
    let directories = TestDirectories::new();
    let (path, old_path) = (&directories.data_directory, directories.root.path().join("old"));
    directories.run_node().unwrap();
    assert!(matches!(directories.get_store().replace_disk(7), Err(StoreError::NotEmpty(_))));
    fs::rename(path, &old_path).unwrap();
    directories.get_store().replace_disk(7).unwrap();
    assert_eq!(directories.run_node().unwrap(), 7);
    fs::remove_dir_all(path).and_then(|()| fs::rename(&old_path, path)).unwrap();
    let error = directories.run_node().unwrap_err();
    assert!(matches!(error, StoreError::OtherStore { .. }));
    let id_path = directories.root.path().join("store-id");
    assert!(error.to_string().contains(&format!("delete {}", id_path.display())), "{error}");
    fs::remove_file(id_path).unwrap();
    assert_eq!(directories.run_node().unwrap(), 0);
}

#[test]
fn an_interrupted_replacement_can_be_repeated() {
    for is_formatted in [false, true] {
        let directories = TestDirectories::new();
        directories.run_node().unwrap();
        fs::remove_dir_all(&directories.data_directory).unwrap();
        let disk = FileDisk::open(&directories.data_directory).unwrap();
        if is_formatted {
            format_disk(&disk, 7).unwrap();
        }
        drop(disk);
        assert!(matches!(
            directories.run_node(),
            Err(StoreError::NoStore { .. } | StoreError::OtherStore { .. })
        ));
        directories.get_store().replace_disk(8).unwrap();
        assert_eq!(directories.run_node().unwrap(), 8);
    }
}

#[test]
fn a_replacement_in_a_node_directory_from_before_the_first_start_changes_the_incarnation() {
    let directories = TestDirectories::new();
    directories.get_store().replace_disk(7).unwrap();
    assert_eq!(directories.run_node().unwrap(), 7);
}

#[test]
fn the_original_of_a_moved_store_is_refused_after_one_start_from_the_copy() {
    let directories = TestDirectories::new();
    directories.run_node().unwrap();
    directories.create_backup("other");
    directories.swap_with_backup("other");
    drop(directories.start_node().unwrap());
    directories.swap_with_backup("other");
    directories.assert_older_store();
    fs::remove_file(directories.root.path().join("store-id")).unwrap();
    directories.assert_older_store();
    directories.swap_with_backup("other");
    assert_eq!(directories.run_node().unwrap(), 0);
}

#[test]
fn a_backup_of_a_running_node_never_keeps_its_incarnation() {
    for is_clean_stop in [false, true] {
        let directories = TestDirectories::new();
        let mut ledger = directories.start_node().unwrap();
        save_entry(&mut ledger, b"earlier");
        directories.create_backup("backup");
        save_entry(&mut ledger, b"later");
        if is_clean_stop {
            ledger.close_log().unwrap();
        }
        drop(ledger);
        directories.swap_with_backup("backup");
        if is_clean_stop {
            directories.assert_older_store();
            for _ in 0..2 {
                directories.get_store().replace_disk(7).unwrap();
            }
        }
        let incarnation = directories.run_node().unwrap();
        let ledger = directories.start_node().unwrap();
        assert!(incarnation > 0 && ledger.incarnation() == incarnation);
        assert!(ledger.get_metadata(b"earlier").is_some() && ledger.get_metadata(b"later").is_none());
        drop(ledger);
        // The node has given up the store with the later entry.
        directories.swap_with_backup("backup");
        directories.assert_older_store();
    }
}

#[test]
fn an_earlier_or_unwritten_position_accepts_the_latest_store_and_a_corrupt_one_refuses_it() {
    let directories = TestDirectories::new();
    let path = directories.root.path().join("store-position");
    directories.run_node().unwrap();
    let earlier_record = fs::read(&path).unwrap();
    for record in [&earlier_record[..], &[], &vec![0; earlier_record.len()]] {
        directories.start_node().unwrap().close_log().unwrap();
        fs::write(&path, record).unwrap();
        assert_eq!(directories.run_node().unwrap(), 0);
    }
    for index in 0..earlier_record.len() {
        let mut record = earlier_record.clone();
        record[index] ^= 1;
        fs::write(&path, record).unwrap();
        let message = directories.run_node().unwrap_err().to_string();
        assert!(message.contains("store-position: the file is corrupt"), "{message}");
    }
}

#[test]
fn a_store_that_replaces_a_damaged_one_is_accepted() {
    let directories = TestDirectories::new();
    directories.run_node().unwrap();
    let (store, config) = (directories.get_store(), StoreConfig::for_simulation());
    let disk = Arc::new(store.open_disk().unwrap());
    let config = StoreConfig { min_log_position: store.read_min_log_position(&disk).unwrap(), ..config };
    let ledger = Ledger::format(disk.clone(), config, 7).unwrap();
    store.record_store(&disk, ledger.durable_position()).unwrap();
    drop((ledger, disk));
    assert_eq!(directories.run_node().unwrap(), 7);
}

#[test]
fn files_stay_in_the_opened_directory_after_it_is_replaced() {
    let directories = TestDirectories::new();
    let (path, moved_path) = (&directories.data_directory, directories.root.path().join("moved"));
    let disk = directories.get_store().open_disk().unwrap();
    disk.check_attachment().unwrap();
    fs::rename(path, &moved_path).and_then(|()| fs::create_dir(path)).unwrap();
    assert!(matches!(disk.check_attachment(), Err(StoreError::Detached(_))));

    ["first", "second"]
        .iter()
        .for_each(|name| drop(disk.create_file(&format!("outer/inner/{name}")).unwrap()));
    disk.rename_file("outer/inner/first", "outer/inner/renamed").unwrap();
    disk.remove_file("outer/inner/second").and_then(|()| disk.sync_subdirectory("outer/inner")).unwrap();
    fs::write(disk.create_descriptor_path().unwrap().join("outer/inner/third"), "").unwrap();
    assert_eq!(disk.list_subdirectories("outer").unwrap(), ["inner"]);
    assert_eq!(disk.list_files_in("outer/inner").unwrap().len(), 2);
    assert_eq!(list_names(&moved_path.join("outer/inner")), ["renamed", "third"]);
    assert!(list_names(path).is_empty());
}
