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

    /// Opens and records the store as a node does, writes to it, and returns its incarnation.
    fn run_node(&self) -> Result<u64, StoreError> {
        let disk = Arc::new(self.get_store().open_disk()?);
        let mut ledger = Ledger::open(disk.clone(), StoreConfig::for_simulation())?;
        self.get_store().record_store(&disk)?;
        ledger.put_metadata(b"key", vec![1]);
        let result = ledger.take_write_batch().unwrap().execute();
        ledger.finish_write_batch(result).map(|()| ledger.incarnation())
    }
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
fn a_replacement_before_the_first_start_keeps_the_founding_incarnation() {
    let directories = TestDirectories::new();
    directories.get_store().replace_disk(7).unwrap();
    assert_eq!(directories.run_node().unwrap(), 0);
}

#[test]
fn a_store_that_replaces_a_damaged_one_needs_no_new_record() {
    let directories = TestDirectories::new();
    directories.run_node().unwrap();
    format_disk(&directories.get_store().open_disk().unwrap(), 7).unwrap();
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
