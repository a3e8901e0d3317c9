//! Reuses the native stack on which a WASI task runs. Mapping and unmapping one takes half of a short task's
//! time, and interrupts the node's other threads (journal/task-cost.md). WebAssembly cannot read this memory.

use std::{cell::Cell, io, ops::Range, ptr};

use wasmtime::{StackCreator, StackMemory};

/// A multiple of every page size.
const GUARD_BYTES: usize = 64 << 10;

thread_local! {
    /// Sandbox threads end when they are idle, which unmaps this stack.
    static SPARE_STACK: Cell<Option<Mapping>> = const { Cell::new(None) };
}

pub(super) struct ReusingStackCreator;

// SAFETY: a mapping belongs to one `Stack` at a time, and nothing else accesses it.
unsafe impl StackCreator for ReusingStackCreator {
    fn new_stack(&self, size: usize, zeroed: bool) -> wasmtime::Result<Box<dyn StackMemory>> {
        let length = GUARD_BYTES + size.next_multiple_of(GUARD_BYTES);
        let spare = SPARE_STACK.take().filter(|mapping| !zeroed && mapping.0.len() == length);
        Ok(Box::new(Stack(spare.map_or_else(|| Mapping::new(length), Ok)?)))
    }
}

struct Stack(Mapping);

/// The addresses of an inaccessible guard region and of the writable memory above it.
#[derive(Default)]
struct Mapping(Range<usize>);

// SAFETY: the ranges are page-aligned parts of a mapping that lives as long as this value.
unsafe impl StackMemory for Stack {
    fn top(&self) -> *mut u8 {
        self.range().end as *mut u8
    }

    fn range(&self) -> Range<usize> {
        self.0.0.start + GUARD_BYTES..self.0.0.end
    }

    fn guard_range(&self) -> Range<*mut u8> {
        self.0.0.start as *mut u8..self.range().start as *mut u8
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        // This fails only while the thread ends, and the mapping is then dropped.
        let _ = SPARE_STACK.try_with(|spare| spare.set(Some(std::mem::take(&mut self.0))));
    }
}

impl Mapping {
    fn new(length: usize) -> io::Result<Self> {
        let (protection, flags) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: the kernel chooses an unused address range.
        let address =
            unsafe { libc::mmap(ptr::null_mut(), length, protection, flags | libc::MAP_STACK, -1, 0) };
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let mapping = Self(address as usize..address as usize + length);
        // SAFETY: the guard region is the start of the new mapping.
        match unsafe { libc::mprotect(address, GUARD_BYTES, libc::PROT_NONE) } {
            0 => Ok(mapping),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        if !self.0.is_empty() {
            // SAFETY: this value owns the range, and no task runs on it any more.
            unsafe { libc::munmap(self.0.start as *mut _, self.0.len()) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stack_is_reused_only_after_it_is_dropped() {
        let create_stack = |size| ReusingStackCreator.new_stack(size, false).unwrap();
        let (first, second) = (create_stack(GUARD_BYTES), create_stack(GUARD_BYTES));
        let first_range = first.range();
        assert_ne!(first_range, second.range());
        drop(first);
        assert_eq!(create_stack(GUARD_BYTES).range(), first_range);
        assert_eq!(create_stack(GUARD_BYTES + 1).range().len(), 2 * GUARD_BYTES);
        assert!(SPARE_STACK.take().is_some());
    }
}
