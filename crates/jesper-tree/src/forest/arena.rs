//! A growable array in chunks, so that growth never copies more than [`MAX_COPIED_BYTES`].

use std::ops::{Index, IndexMut};

/// The address space reserved per chunk. Pages become resident only when written.
const CHUNK_BYTES: usize = 64 << 20;
/// The first chunk doubles up to this size, which keeps a small forest small.
const MAX_COPIED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Arena<T> {
    chunks: Vec<Vec<T>>,
}

impl<T: Copy + Default> Arena<T> {
    const CHUNK_LENGTH: usize = CHUNK_BYTES / size_of::<T>();

    /// Appends `count` contiguous elements and returns the index of the first.
    pub fn allocate(&mut self, count: usize) -> usize {
        if self.chunks.last().is_none_or(|chunk| chunk.len() + count > Self::CHUNK_LENGTH) {
            self.chunks.push(Vec::new());
        }
        let index = self.get_end_index();
        let chunk = self.chunks.last_mut().expect("chunks is not empty");
        if (index + count) * size_of::<T>() > MAX_COPIED_BYTES && chunk.capacity() < Self::CHUNK_LENGTH {
            chunk.reserve_exact(Self::CHUNK_LENGTH - chunk.len());
            request_huge_pages(chunk.spare_capacity_mut());
        }
        chunk.resize(chunk.len() + count, T::default());
        index
    }

    pub fn get_end_index(&self) -> usize {
        self.chunks.last().map_or(0, |chunk| (self.chunks.len() - 1) * Self::CHUNK_LENGTH + chunk.len())
    }

    /// Returns the elements from `index` to the end of its chunk.
    #[inline(always)]
    pub fn get_tail(&self, index: usize) -> &[T] {
        &self.chunks[index / Self::CHUNK_LENGTH][index % Self::CHUNK_LENGTH..]
    }

    #[inline(always)]
    pub fn get_tail_mut(&mut self, index: usize) -> &mut [T] {
        &mut self.chunks[index / Self::CHUNK_LENGTH][index % Self::CHUNK_LENGTH..]
    }

    /// Starts loading the cache line that is `byte_offset` bytes after the element at `index`.
    #[inline(always)]
    pub fn prefetch(&self, index: usize, byte_offset: usize) {
        let element =
            self.chunks[index / Self::CHUNK_LENGTH].as_ptr().wrapping_add(index % Self::CHUNK_LENGTH);
        prefetch_address(element.cast::<i8>().wrapping_add(byte_offset));
    }
}

impl<T: Copy + Default> Index<usize> for Arena<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: usize) -> &T {
        &self.chunks[index / Self::CHUNK_LENGTH][index % Self::CHUNK_LENGTH]
    }
}

impl<T: Copy + Default> IndexMut<usize> for Arena<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.chunks[index / Self::CHUNK_LENGTH][index % Self::CHUNK_LENGTH]
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_address(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 CPU has SSE, and a prefetch never faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_address(_address: *const i8) {}

/// Without huge pages, nearly every node access in a large tree also misses the TLB.
#[cfg(target_os = "linux")]
fn request_huge_pages<T>(memory: &mut [T]) {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    let start = memory.as_mut_ptr().cast::<u8>();
    let padding = start.align_offset(HUGE_PAGE_BYTES);
    let length = size_of_val(memory).saturating_sub(padding) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    // SAFETY: the range lies inside `memory`, and MADV_HUGEPAGE changes no contents. A failure only costs speed.
    unsafe { libc::madvise(start.wrapping_add(padding).cast(), length, libc::MADV_HUGEPAGE) };
}

#[cfg(not(target_os = "linux"))]
fn request_huge_pages<T>(_memory: &mut [T]) {}
