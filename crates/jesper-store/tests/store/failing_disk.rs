//! A disk whose selected calls fail with `EIO` and change no stored byte.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use jesper_store::{Disk, DiskFile, FileInfo, Ledger, MemoryDisk, StoreConfig, StoreError};
use rustix::io::Errno;

use crate::harness::TestNode;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Call {
    Open,
    /// A read that needs the device. Zeros come from a hole or from preallocated space.
    Read,
    Other,
}

type Selector = Box<dyn FnMut(Call, &str) -> bool + Send>;

#[derive(Clone)]
pub struct FailingDisk {
    inner: MemoryDisk,
    selector: Arc<Mutex<Selector>>,
}

struct FailingFile {
    inner: Arc<dyn DiskFile>,
    name: String,
    disk: FailingDisk,
}

impl FailingDisk {
    /// Returns a copy of `original` on which no call fails yet.
    pub fn from_copy(original: &MemoryDisk) -> Self {
        Self { inner: original.copy_disk(), selector: Arc::new(Mutex::new(Box::new(|_, _| false))) }
    }

    /// From now on, the calls fail for whose kind and file name `selector` returns true.
    pub fn fail_calls(&self, selector: impl FnMut(Call, &str) -> bool + Send + 'static) {
        *self.selector.lock().unwrap() = Box::new(selector);
    }

    pub fn end_failures(&self) {
        self.fail_calls(|_, _| false);
    }

    /// The node's field `disk` has no failures.
    pub fn open_node(&self) -> Result<TestNode, StoreError> {
        let ledger = Ledger::open(Arc::new(self.clone()), StoreConfig::for_simulation())?;
        Ok(TestNode { disk: self.inner.clone(), ledger, now: 0, term: Default::default() })
    }

    fn check_call(&self, call: Call, name: &str) -> io::Result<()> {
        if self.selector.lock().unwrap()(call, name) { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn get_inner(&self, name: &str) -> io::Result<&MemoryDisk> {
        self.check_call(Call::Other, name).map(|()| &self.inner)
    }

    fn wrap_file(&self, inner: Arc<dyn DiskFile>, name: &str) -> Arc<dyn DiskFile> {
        Arc::new(FailingFile { inner, name: name.into(), disk: self.clone() })
    }
}

impl Disk for FailingDisk {
    fn list_files_in(&self, directory: &str) -> io::Result<Vec<FileInfo>> {
        self.get_inner(directory)?.list_files_in(directory)
    }

    fn list_subdirectories(&self, directory: &str) -> io::Result<Vec<String>> {
        self.get_inner(directory)?.list_subdirectories(directory)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.get_inner(name)?.create_file(name)?, name))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.check_call(Call::Open, name)?;
        Ok(self.wrap_file(self.inner.open_file(name)?, name))
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.get_inner(source)?.rename_file(source, destination)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.get_inner(name)?.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.get_inner("")?.sync_directory()
    }

    fn sync_subdirectory(&self, directory: &str) -> io::Result<()> {
        self.get_inner(directory)?.sync_subdirectory(directory)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.get_inner("")?.get_available_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.inner.generate_salt()
    }
}

impl FailingFile {
    fn get_inner(&self) -> io::Result<&dyn DiskFile> {
        self.disk.check_call(Call::Other, &self.name).map(|()| &*self.inner)
    }
}

impl DiskFile for FailingFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_at(buffer, offset)?;
        if buffer.iter().all(|&byte| byte == 0) {
            return Ok(());
        }
        self.disk.check_call(Call::Read, &self.name).inspect_err(|_| buffer.fill(0))
    }

    fn probe_block(&self, block_index: u64) -> io::Result<bool> {
        Ok(self.inner.probe_block(block_index)?
            && self.disk.check_call(Call::Read, &self.name).map(|()| true)?)
    }

    fn probe_other_files(&self) -> bool {
        self.disk.check_call(Call::Read, "identity").is_ok()
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.get_inner()?.write_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.get_inner()?.truncate(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.get_inner()?.sync()
    }

    fn preallocate(&self, offsets: Range<u64>) -> io::Result<()> {
        self.get_inner()?.preallocate(offsets)
    }

    fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()> {
        self.get_inner()?.punch_hole(offsets)
    }
}
