//! An array with an element for each slot. Growing it never copies more than one chunk.

use std::ops::{Index, IndexMut};

use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_kernels::prefetch;

use super::parallel::{count_shards, visit_prefetch_groups};

const CHUNK_LENGTH: usize = 1 << 22;
/// The shards of a parallel update take turns in stripes of this many elements.
const STRIPE_LENGTH: usize = 1 << 12;

/// Every chunk but the last has [`CHUNK_LENGTH`] elements.
pub(super) struct ChunkedVec<T>(Vec<Vec<T>>);

impl<T> Default for ChunkedVec<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Copy> ChunkedVec<T> {
    #[inline]
    pub fn get_length(&self) -> usize {
        let get_end = |last: &Vec<T>| (self.0.len() - 1) * CHUNK_LENGTH + last.len();
        self.0.last().map_or(0, get_end)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.iter().map(Vec::capacity).sum::<usize>() * size_of::<T>()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        self.0.get(index / CHUNK_LENGTH)?.get(index % CHUNK_LENGTH)
    }

    #[inline]
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        self.0
            .get_mut(index / CHUNK_LENGTH)?
            .get_mut(index % CHUNK_LENGTH)
    }

    #[inline]
    pub fn prefetch_element(&self, index: usize) {
        if let Some(element) = self.get(index) {
            prefetch(std::slice::from_ref(element));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut().flatten()
    }

    /// Calls `update` with the element at each index of `iter_inputs` and the value beside that index.
    /// The calls for one element keep their order. Indexes past the end are ignored.
    pub fn update_in_parallel<V: Copy, I: Iterator<Item = (u32, V)>>(
        &mut self,
        thread_pool: &ThreadPool,
        iter_inputs: impl Fn() -> I + Sync,
        update: impl Fn(&mut T, V) + Sync,
    ) where
        T: Send,
    {
        let (length, shard_count) = (self.get_length(), count_shards(thread_pool));
        let (shard_mask, shard_bits) = (shard_count - 1, shard_count.ilog2());
        let mut shards = Vec::from_iter((0..shard_count).map(|_| Vec::new()));
        let stripes = (self.0.iter_mut()).flat_map(|chunk| chunk.chunks_mut(STRIPE_LENGTH));
        for (index, stripe) in stripes.enumerate() {
            shards[index & shard_mask].push(stripe);
        }
        let update_shard = |(shard, mut stripes): (usize, Vec<&mut [T]>)| {
            let inputs = iter_inputs().map(|(index, value)| (index as usize, value));
            let inputs = inputs.filter(|&(index, _)| {
                (index / STRIPE_LENGTH) & shard_mask == shard && index < length
            });
            let locate =
                |index: usize| ((index / STRIPE_LENGTH) >> shard_bits, index % STRIPE_LENGTH);
            visit_prefetch_groups(inputs, |inputs| {
                for &(index, _) in inputs {
                    let (stripe, offset) = locate(index);
                    prefetch(&stripes[stripe][offset..=offset]);
                }
                for &(index, value) in inputs {
                    let (stripe, offset) = locate(index);
                    update(&mut stripes[stripe][offset], value);
                }
            });
        };
        thread_pool.install(|| shards.into_par_iter().enumerate().for_each(update_shard));
    }

    /// Appends `default` until the array includes `index`, leaving at most an eighth unused.
    #[inline]
    pub fn grow_to_index(&mut self, index: usize, default: T) {
        while self.get_length() <= index {
            let chunk_index = self.get_length() / CHUNK_LENGTH;
            self.0.resize_with(chunk_index + 1, Vec::new);
            let chunk = &mut self.0[chunk_index];
            let length = CHUNK_LENGTH.min(index + 1 - chunk_index * CHUNK_LENGTH);
            if length > chunk.capacity() {
                chunk.reserve_exact(CHUNK_LENGTH.min(length + index / 8) - chunk.len());
            }
            chunk.resize(length, default);
        }
    }

    /// Frees the elements from `length` on.
    pub fn truncate(&mut self, length: usize) {
        self.0.truncate(length.div_ceil(CHUNK_LENGTH));
        if let Some(chunk) = self.0.get_mut(length / CHUNK_LENGTH) {
            chunk.truncate(length % CHUNK_LENGTH);
            chunk.shrink_to_fit();
        }
    }
}

impl<T> Index<usize> for ChunkedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.0[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}

impl<T> IndexMut<usize> for ChunkedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.0[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parallel_update_visits_each_element_in_the_order_of_the_inputs() {
        let (mut values, length) = (ChunkedVec::default(), CHUNK_LENGTH + STRIPE_LENGTH + 7);
        values.grow_to_index(length - 1, 0u8);
        let thread_pool = rayon::ThreadPoolBuilder::new().num_threads(3).build();
        let iter_inputs = || {
            let indexes = (0..length as u32 + 5_000).step_by(1_001).chain([u32::MAX]);
            indexes.flat_map(|index| [(index, 1), (index, 2)])
        };
        let append_digit = |value: &mut u8, digit: u8| *value = 10 * *value + digit;
        values.update_in_parallel(&thread_pool.unwrap(), iter_inputs, append_digit);
        let expected = (0..length).map(|index| if index % 1_001 == 0 { 12 } else { 0 });
        assert!(values.iter().copied().eq(expected));
    }

    #[test]
    fn elements_survive_growth_and_truncation_across_chunks() {
        let mut values = ChunkedVec::default();
        let indexes = [0, CHUNK_LENGTH - 1, CHUNK_LENGTH, 3 * CHUNK_LENGTH + 5];
        for (index, value) in indexes.into_iter().zip(1u8..) {
            values.grow_to_index(index, 0);
            assert_eq!(values.get_length(), index + 1);
            values[index] = value;
        }
        assert_eq!(indexes.map(|index| values[index]), [1, 2, 3, 4]);
        values.truncate(CHUNK_LENGTH + 1);
        let remaining = indexes.map(|index| values.get(index).copied());
        assert_eq!(remaining, [Some(1), Some(2), Some(3), None]);
        assert_eq!(values.get_memory_bytes(), CHUNK_LENGTH + 1);
    }
}
