//! An array of fixed-length rows that grows without moving them.

use std::marker::PhantomData;
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytemuck::Zeroable;

use super::{AlignedBuffer, AtomicLine, prefetch};

/// Segment `i` has `2^i` rows. These are enough for every `u32` row index.
const SEGMENT_COUNT: usize = u32::BITS as usize + 1;

/// Rows of `row_length` zeroed elements at stable addresses.
///
/// It grows through a shared reference while other threads read. With atomic elements, all access is
/// safe. Large segments use huge pages, and their memory is committed when first touched.
/// Methods panic on a row index whose segment was not reserved.
pub struct SegmentedArray<T> {
    row_length: usize,
    reserved_row_count: AtomicUsize,
    /// The start of each of `segments`, then null pointers.
    segment_pointers: Box<[AtomicPtr<T>; SEGMENT_COUNT]>,
    segments: Mutex<Vec<AlignedBuffer<T>>>,
    /// Threads share the elements without the lock.
    elements: PhantomData<T>,
}

/// Returns the segment of row `index` and the row's offset in it.
#[inline(always)]
fn locate_row(index: usize) -> (usize, usize) {
    let position = index.saturating_add(1);
    let segment = position.ilog2() as usize;
    (segment, position - get_segment_row_count(segment))
}

#[inline(always)]
fn get_segment_row_count(segment: usize) -> usize {
    1 << segment
}

/// Returns one past the last row of a [`SegmentedArray`] that is contiguous with row `index`.
pub fn get_segment_end(index: usize) -> usize {
    2 * get_segment_row_count(locate_row(index).0) - 1
}

impl<T: Zeroable> SegmentedArray<T> {
    /// Creates an array with no rows.
    pub fn new(row_length: usize) -> Self {
        Self {
            row_length,
            reserved_row_count: AtomicUsize::new(0),
            segment_pointers: Box::new(
                [const { AtomicPtr::new(std::ptr::null_mut()) }; SEGMENT_COUNT],
            ),
            segments: Mutex::default(),
            elements: PhantomData,
        }
    }

    fn lock_segments(&self) -> MutexGuard<'_, Vec<AlignedBuffer<T>>> {
        self.segments.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes the rows `0..row_count` usable.
    pub fn reserve_rows(&self, row_count: usize) {
        if row_count <= self.get_row_count() {
            return;
        }
        let mut segments = self.lock_segments();
        for segment in segments.len()..=locate_row(row_count - 1).0 {
            let length = get_segment_row_count(segment).saturating_mul(self.row_length);
            segments.push(AlignedBuffer::new(length));
            self.segment_pointers[segment]
                .store(segments[segment].get_pointer(), Ordering::Release);
        }
        self.reserved_row_count
            .fetch_max(row_count, Ordering::Release);
    }

    /// Returns the number of reserved rows.
    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.reserved_row_count.load(Ordering::Acquire)
    }

    /// Returns the number of elements in a row.
    #[inline]
    pub fn get_row_length(&self) -> usize {
        self.row_length
    }

    /// Returns the bytes that the reserved rows occupy.
    pub fn get_memory_bytes(&self) -> usize {
        self.get_row_count() * self.row_length * size_of::<T>()
    }

    /// Returns row `index`.
    #[inline]
    pub fn get_row(&self, index: usize) -> &[T] {
        // SAFETY: the pointer starts a row of initialized elements that lives as long as `self`.
        unsafe { std::slice::from_raw_parts(self.get_row_pointer(index), self.row_length) }
    }

    /// Returns `row_count` rows from `index` on. Panics if they extend past [`get_segment_end`].
    #[inline]
    pub fn get_rows(&self, index: usize, row_count: usize) -> &[T] {
        let (segment, offset) = locate_row(index);
        assert!(
            row_count <= get_segment_row_count(segment) - offset,
            "rows cross a segment boundary"
        );
        // SAFETY: as in `get_row`, and the rows are in one segment.
        unsafe {
            std::slice::from_raw_parts(self.get_row_pointer(index), row_count * self.row_length)
        }
    }

    /// Starts loading row `index` into the cache.
    #[inline]
    pub fn prefetch_row(&self, index: usize) {
        prefetch(self.get_row(index));
    }

    /// Starts loading the first cache line of row `index`.
    #[inline]
    pub fn prefetch_row_start(&self, index: usize) {
        super::prefetch_line(self.get_row_pointer(index).cast());
    }

    /// Copies `values` into row `index`. Panics if their number differs from the row length.
    ///
    /// # Safety
    ///
    /// No other thread may access the row during the call, and no earlier reference to it may be
    /// used afterwards.
    #[inline]
    pub unsafe fn write_row(&self, index: usize, values: &[T])
    where
        T: Copy,
    {
        assert_eq!(values.len(), self.row_length, "values must fill one row");
        // SAFETY: the row has `row_length` elements, and the caller guarantees exclusive access.
        unsafe { std::ptr::copy(values.as_ptr(), self.get_row_pointer(index), values.len()) }
    }

    /// Returns the memory of `rows` to the operating system, as far as it fills whole pages.
    ///
    /// # Safety
    ///
    /// As for [`write_row`](Self::write_row), for each of the rows. Any of their bytes may become zero.
    pub unsafe fn discard_rows(&self, mut rows: std::ops::Range<usize>) {
        while !rows.is_empty() {
            let (segment, offset) = locate_row(rows.start);
            let end = get_segment_row_count(segment).min(offset + rows.len());
            if let Some(buffer) = self.lock_segments().get(segment) {
                // SAFETY: guaranteed by the caller.
                unsafe { buffer.discard(offset * self.row_length..end * self.row_length) };
            }
            rows.start += end - offset;
        }
    }

    /// Returns the address of row `index` without borrowing it.
    #[inline(always)]
    pub fn get_row_pointer(&self, index: usize) -> *mut T {
        let (segment, offset) = locate_row(index);
        match self
            .segment_pointers
            .get(segment)
            .map(|pointer| pointer.load(Ordering::Acquire))
        {
            Some(pointer) if !pointer.is_null() => pointer.wrapping_add(offset * self.row_length),
            _ => panic_on_unreserved_row(index),
        }
    }
}

/// Defines `truncate_rows` for elements that consist of atomic integers.
macro_rules! define_truncation {
    ($($element:ty),*) => {$(
        impl SegmentedArray<$element> {
            /// Returns the memory of the rows from `row_count` on to the operating system. They stay
            /// accessible, and any of their elements may become zero.
            pub fn truncate_rows(&self, row_count: usize) {
                let old_count = self.reserved_row_count.fetch_min(row_count, Ordering::AcqRel);
                if row_count < old_count {
                    // SAFETY: to atomic integers, discarding is like a store of zero by another thread.
                    unsafe { self.discard_rows(row_count..get_segment_end(old_count - 1)) };
                }
            }
        }
    )*};
}

define_truncation!(AtomicU32, AtomicU64, AtomicLine);

#[cold]
fn panic_on_unreserved_row(index: usize) -> ! {
    panic!("row {index} was not reserved")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_keep_their_values_while_the_array_grows() {
        let array = SegmentedArray::<AtomicUsize>::new(3);
        for index in 0..50_000 {
            array.reserve_rows(index + 1);
            array.get_row(index)[2].store(index, Ordering::Relaxed);
        }
        for index in 0..50_000 {
            assert_eq!(array.get_row(index)[0].load(Ordering::Relaxed), 0);
            assert_eq!(array.get_row(index)[2].load(Ordering::Relaxed), index);
        }
    }

    #[test]
    #[should_panic(expected = "row 100 was not reserved")]
    fn unreserved_row_panics() {
        SegmentedArray::<u8>::new(1).get_row(100);
    }
}
