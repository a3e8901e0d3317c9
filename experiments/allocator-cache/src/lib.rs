//! A global allocator: mimalloc behind a per-thread stack of freed blocks for each size class.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page. A thread that shares its core with
//! other processes then takes a cache miss on nearly every allocation. The block that was freed last is still in
//! the CPU's cache (journal/client-cost.md).
//!
//! `cargo test` checks it. To measure it, make `Allocator` the global allocator of `jesper` and `jesper-bench`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, NonNull};

use mimalloc::MiMalloc;

const BLOCK_ALIGNMENT: usize = 16;
/// Sizes up to `MAX_SMALL_BYTES` are rounded to `BLOCK_ALIGNMENT`, and larger ones to `LARGE_STEP_BYTES`.
const MAX_SMALL_BYTES: usize = 512;
const LARGE_STEP_BYTES: usize = 128;
const MAX_BLOCK_BYTES: usize = 8192;
const SMALL_CLASS_COUNT: usize = MAX_SMALL_BYTES / BLOCK_ALIGNMENT;
const CLASS_COUNT: usize = SMALL_CLASS_COUNT + MAX_BLOCK_BYTES / LARGE_STEP_BYTES + 1;
const MAX_BLOCKS_PER_CLASS: usize = 128;
/// Bounds the memory of the larger classes.
const MAX_BYTES_PER_CLASS: usize = 128 << 10;

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const { [const { FreeList::new() }; CLASS_COUNT] };
}

/// Install it with `#[global_allocator]`.
pub struct Allocator;

/// Holds live mimalloc blocks of one size class that nothing else refers to. Each starts with the link to the next.
struct FreeList {
    first: Cell<Link>,
    length: Cell<usize>,
}

type Link = Option<NonNull<u8>>;

// SAFETY: every block comes from mimalloc with the layout of its class, which fits every layout in that class.
// A block is either in use or in exactly one free list.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (index, layout) = find_size_class(layout);
        // The lists are inaccessible while the thread ends.
        match FREE_LISTS.try_with(|lists| lists.get(index)?.pop_block()) {
            Ok(Some(block)) => block.as_ptr(),
            // SAFETY: rounding up keeps the size above zero.
            _ => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: rounding up keeps the size above zero.
        unsafe { MiMalloc.alloc_zeroed(find_size_class(layout).1) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (index, layout) = find_size_class(layout);
        // SAFETY: the caller gives up `block`, which mimalloc allocated with its class's layout.
        unsafe {
            let push_block = |list: &FreeList| list.try_push_block(block, layout.size());
            if FREE_LISTS.try_with(|lists| lists.get(index).is_some_and(push_block)) != Ok(true) {
                MiMalloc.dealloc(block, layout);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment and that `block` has `layout`.
        // The copy stays within both blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_size_class(layout).0, find_size_class(new_layout).0) {
                (CLASS_COUNT, CLASS_COUNT) => MiMalloc.realloc(block, layout, new_size),
                (index, new_index) if index == new_index => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

impl FreeList {
    const fn new() -> Self {
        Self { first: Cell::new(None), length: Cell::new(0) }
    }

    #[inline]
    fn pop_block(&self) -> Link {
        let block = self.first.get()?;
        // SAFETY: `try_push_block` wrote the link, and the list has owned the block since.
        self.first.set(unsafe { block.cast::<Link>().read() });
        self.length.set(self.length.get() - 1);
        Some(block)
    }

    /// Returns false if the list is full.
    ///
    /// # Safety
    /// `block` must be an unused mimalloc block of this list's class.
    #[inline]
    unsafe fn try_push_block(&self, block: *mut u8, byte_count: usize) -> bool {
        let length = self.length.get() + 1;
        if length > MAX_BLOCKS_PER_CLASS || length * byte_count > MAX_BYTES_PER_CLASS {
            return false;
        }
        // SAFETY: a block has at least the size and alignment `BLOCK_ALIGNMENT`.
        unsafe { block.cast::<Link>().write(self.first.replace(NonNull::new(block))) };
        self.length.set(length);
        true
    }
}

impl Drop for FreeList {
    fn drop(&mut self) {
        while let Some(block) = self.pop_block() {
            // SAFETY: the list owned the block, and mimalloc finds its size without the layout.
            unsafe { MiMalloc.dealloc(block.as_ptr(), Layout::new::<Link>()) };
        }
    }
}

/// Returns the class's index and layout, or `CLASS_COUNT` and `layout` itself for a block that is not cached.
#[inline]
fn find_size_class(layout: Layout) -> (usize, Layout) {
    let (first_index, step) = match layout.size() {
        size if size > MAX_BLOCK_BYTES || layout.align() > BLOCK_ALIGNMENT => return (CLASS_COUNT, layout),
        ..=MAX_SMALL_BYTES => (0, BLOCK_ALIGNMENT),
        _ => (SMALL_CLASS_COUNT, LARGE_STEP_BYTES),
    };
    let step_count = (layout.size() + step - 1) >> step.trailing_zeros();
    // SAFETY: the alignment is a power of two, and the size is at most `MAX_BLOCK_BYTES`.
    (first_index + step_count, unsafe {
        Layout::from_size_align_unchecked(step_count * step, BLOCK_ALIGNMENT)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn each_class_has_one_layout_that_fits_all_its_requests() {
        let mut layouts = [None; CLASS_COUNT];
        for (size, alignment) in
            (1..2 * MAX_BLOCK_BYTES).flat_map(|size| [1, 16, 64].map(|alignment| (size, alignment)))
        {
            let (index, layout) = find_size_class(Layout::from_size_align(size, alignment).unwrap());
            assert!(layout.size() >= size && layout.align() >= alignment);
            assert!(index == CLASS_COUNT || *layouts[index].get_or_insert(layout) == layout);
        }
    }

    #[test]
    fn the_last_freed_block_is_reused_first_and_lists_are_bounded() {
        let create_block = || std::hint::black_box(Vec::<u8>::with_capacity(100));
        let get_address = |block: Vec<u8>| block.as_ptr().addr();
        assert_eq!(get_address(create_block()), get_address(create_block()));
        drop(Vec::from_iter((0..1000).map(|_| create_block())));
        let (index, _) = find_size_class(Layout::new::<[u8; 100]>());
        assert_eq!(FREE_LISTS.with(|lists| lists[index].length.get()), MAX_BLOCKS_PER_CLASS);
    }

    #[test]
    fn blocks_keep_their_contents_through_resizes_on_threads_that_end() {
        let mut buffers = vec![Vec::new(); 256];
        for round in 0..40 {
            let resize_buffers = move || {
                for (index, buffer) in buffers.iter_mut().enumerate() {
                    assert!(buffer.iter().all(|&byte| byte == index as u8));
                    buffer.resize((index * round * 7919 % (2 * MAX_BLOCK_BYTES)) >> (round % 8), index as u8);
                    buffer.shrink_to_fit();
                    assert!(std::hint::black_box(vec![0u8; buffer.len()]).iter().all(|&byte| byte == 0));
                }
                buffers
            };
            buffers = std::thread::spawn(resize_buffers).join().unwrap();
        }
    }
}
