//! Loops that use the thread pool if there is one.

use arrayvec::ArrayVec;
use rayon::ThreadPool;
use rayon::prelude::*;

/// Every shard reads all inputs, so more would save little time.
const MAX_SHARD_COUNT: usize = 8;
const PREFETCH_GROUP_SIZE: usize = 32;

/// Returns the power of two of shards among which `thread_pool` divides random writes.
pub(super) fn count_shards(thread_pool: &ThreadPool) -> usize {
    let thread_count = thread_pool.current_num_threads();
    thread_count.next_power_of_two().min(MAX_SHARD_COUNT)
}

/// Calls `visit` with consecutive groups of `inputs`, each short enough to be prefetched at once.
#[inline]
pub(super) fn visit_prefetch_groups<T>(
    inputs: impl Iterator<Item = T>,
    mut visit: impl FnMut(&[T]),
) {
    let mut group = ArrayVec::<T, PREFETCH_GROUP_SIZE>::new();
    inputs.for_each(|input| {
        group.push(input);
        if group.is_full() {
            visit(&group);
            group.clear();
        }
    });
    visit(&group);
}

/// Maps chunks of `inputs`. Without a thread pool, they are a single chunk.
pub(super) fn map_chunks<T: Sync, R: Send>(
    thread_pool: Option<&ThreadPool>,
    inputs: &[T],
    chunk_length: usize,
    map: impl Fn(&[T]) -> R + Sync,
) -> Vec<R> {
    match thread_pool {
        Some(pool) if inputs.len() > chunk_length => {
            pool.install(|| inputs.par_chunks(chunk_length).map(&map).collect())
        }
        _ if inputs.is_empty() => Vec::new(),
        _ => vec![map(inputs)],
    }
}

/// Calls `fill` with the start index and the elements of each chunk of `outputs`.
pub(super) fn fill_chunks<T: Send>(
    thread_pool: Option<&ThreadPool>,
    outputs: &mut [T],
    chunk_length: usize,
    fill: impl Fn(usize, &mut [T]) + Sync,
) {
    let fill_chunk = |(index, chunk): (usize, &mut [T])| fill(index * chunk_length, chunk);
    match thread_pool {
        Some(pool) => pool.install(|| {
            outputs
                .par_chunks_mut(chunk_length)
                .enumerate()
                .for_each(fill_chunk)
        }),
        None => outputs
            .chunks_mut(chunk_length)
            .enumerate()
            .for_each(fill_chunk),
    }
}
