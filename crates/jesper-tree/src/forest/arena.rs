//! A growable array in its own memory mapping. On Linux, growth moves page tables instead of copying elements.

use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use memmap2::MmapMut;

/// Linux aligns a mapping of whole huge pages. Its pages become resident only when written.
const HUGE_PAGE_BYTES: usize = 2 << 20;
const MIN_PAGE_BYTES: usize = 4096;

pub(super) struct Arena<T> {
    mapping: MmapMut,
    /// The number of initialized elements at the start of `mapping`.
    length: usize,
    element_type: PhantomData<T>,
}

impl<T: Copy + Default> Arena<T> {
    /// Appends `count` elements and returns the index of the first.
    pub fn allocate(&mut self, count: usize) -> usize {
        let byte_count = (self.length + count) * size_of::<T>();
        if byte_count > self.mapping.len() {
            grow_mapping(&mut self.mapping, byte_count.next_power_of_two())
                .unwrap_or_else(|error| panic!("cannot map {byte_count} bytes for tree nodes: {error}"));
        }
        let indices = self.length..self.length + count;
        for index in indices.clone() {
            // SAFETY: the element lies within the first `byte_count` bytes of the mapping, which is aligned for `T`.
            unsafe { self.mapping.as_mut_ptr().cast::<T>().add(index).write(T::default()) };
        }
        self.length = indices.end;
        indices.start
    }

    /// Starts loading the cache line that is `byte_offset` bytes after the element at `index`.
    #[inline(always)]
    pub fn prefetch(&self, index: usize, byte_offset: usize) {
        prefetch_address(self.get_address(index).wrapping_add(byte_offset));
    }

    #[inline(always)]
    pub fn get_address(&self, index: usize) -> *const i8 {
        self.as_ptr().wrapping_add(index).cast()
    }
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        const { assert!(align_of::<T>() <= MIN_PAGE_BYTES) };
        let mapping = MmapMut::map_anon(HUGE_PAGE_BYTES)
            .unwrap_or_else(|error| panic!("cannot map {HUGE_PAGE_BYTES} bytes for tree nodes: {error}"));
        // Keeps a small forest small.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::NoHugePage);
        Self { mapping, length: 0, element_type: PhantomData }
    }
}

impl<T> Deref for Arena<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: the mapping is aligned for `T`, and `allocate` has initialized its first `length` elements.
        unsafe { std::slice::from_raw_parts(self.mapping.as_ptr().cast(), self.length) }
    }
}

impl<T> DerefMut for Arena<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.mapping.as_mut_ptr().cast(), self.length) }
    }
}

#[cfg(target_os = "linux")]
fn grow_mapping(mapping: &mut MmapMut, byte_count: usize) -> io::Result<()> {
    // SAFETY: the mapping is anonymous, so no part of it lies beyond the end of a file.
    unsafe { mapping.remap(byte_count, memmap2::RemapOptions::new().may_move(true)) }?;
    // Without huge pages, nearly every node access in a large tree also misses the TLB. A failure only costs speed.
    let _ = mapping.advise(memmap2::Advice::HugePage);
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn grow_mapping(mapping: &mut MmapMut, byte_count: usize) -> io::Result<()> {
    let old_mapping = std::mem::replace(mapping, MmapMut::map_anon(byte_count)?);
    mapping[..old_mapping.len()].copy_from_slice(&old_mapping);
    Ok(())
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn prefetch_address(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 CPU has SSE, and a prefetch never faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
pub(super) fn prefetch_address(_address: *const i8) {}
