//! Visits a long range on all cores, in time slices between which the read can be preempted.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rayon::prelude::*;
use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
use tidegate_core::preemption::{Cancelled, yield_thread};
use tidegate_filter::Filter;
use tidegate_scheduler::{WorkClass, yield_cpu};
use tidegate_store::disk::{fail_read, run_disk_read};

/// The most rows that are visited between two readings of the clock.
const CHUNK_LENGTH: usize = 256;
const TIME_SLICE: Duration = Duration::from_millis(1);

/// Returns how many rows may be tested against `filter` between two checks for cancellation.
pub(super) fn compute_chunk_length(filter: Option<&Filter>) -> usize {
    /// For rows of the largest size.
    const MAX_CHUNK_NANOSECONDS: usize = 64_000_000;
    filter.map_or(CHUNK_LENGTH, |filter| {
        (MAX_CHUNK_NANOSECONDS / filter.estimate_row_cost(MAX_ATTRIBUTES_BYTES))
            .clamp(1, CHUNK_LENGTH)
    })
}

/// Passes each chunk of `0..length` to `visit`, on the calling thread. `visit` tests `filter`.
pub(super) fn visit_chunks(
    length: usize,
    filter: Option<&Filter>,
    mut visit: impl FnMut(Range<usize>),
) -> Result<(), Cancelled> {
    let chunk_length = compute_chunk_length(filter);
    for start in (0..length).step_by(chunk_length) {
        if start > 0 {
            yield_thread()?;
        }
        visit(start..length.min(start + chunk_length));
    }
    Ok(())
}

/// Passes each chunk of `0..length` to `visit` with the state of one thread, and returns the states.
pub(super) fn visit_chunks_in_parallel<S: Send>(
    length: usize,
    filter: Option<&Filter>,
    create_state: impl FnMut() -> S,
    visit: impl Fn(&mut S, Range<usize>) + Sync,
) -> Result<Vec<S>, Cancelled> {
    /// Each thread claims this many chunks at once, so that it reads memory sequentially.
    const CLAIMED_LENGTH: usize = 16 * CHUNK_LENGTH;
    let chunk_length = compute_chunk_length(filter);
    let thread_pool = WorkClass::Bulk.get_thread_pool();
    let states = std::iter::repeat_with(create_state).take(thread_pool.current_num_threads());
    let mut workers = Vec::from_iter(states.map(|state| (state, 0..0)));
    let next_start = AtomicUsize::new(0);
    while next_start.load(Ordering::Relaxed) < length
        || workers.iter().any(|(_, claimed)| !claimed.is_empty())
    {
        yield_thread()?;
        let run_slice = |(mut state, mut claimed): (S, Range<usize>)| {
            yield_cpu();
            let started_at = Instant::now();
            loop {
                if claimed.is_empty() {
                    let start = next_start.fetch_add(CLAIMED_LENGTH, Ordering::Relaxed);
                    claimed = start.min(length)..length.min(start + CLAIMED_LENGTH);
                }
                let chunk = claimed.start..claimed.end.min(claimed.start + chunk_length);
                claimed.start = chunk.end;
                visit(&mut state, chunk.clone());
                if chunk.is_empty() || started_at.elapsed() >= TIME_SLICE {
                    return (state, claimed);
                }
            }
        };
        let run_slice = |worker| run_disk_read(|| run_slice(worker)).map(|(worker, _)| worker);
        // More threads than the class has cores would run in bursts.
        let thread_count = WorkClass::Bulk
            .get_rate()
            .map_or(usize::MAX, |cores| cores.ceil() as usize);
        workers.sort_by_key(|(_, claimed)| claimed.is_empty());
        let paused_workers = workers.split_off(thread_count.min(workers.len()));
        let result: Result<_, _> =
            thread_pool.install(|| workers.into_par_iter().map(run_slice).collect());
        workers = result.map_err(fail_read).map_err(|()| Cancelled)?;
        workers.extend(paused_workers);
    }
    Ok(workers.into_iter().map(|(state, _)| state).collect())
}

#[cfg(test)]
mod tests {
    use tidegate_core::preemption::set_scheduler;

    use super::*;

    #[test]
    fn every_index_is_visited_once_across_time_slices() {
        let visit = |visited: &mut Vec<usize>, chunk: Range<usize>| {
            std::thread::sleep(TIME_SLICE / 3);
            visited.extend(chunk);
        };
        for length in [0, 1, 20_001] {
            let mut visited = visit_chunks_in_parallel(length, None, Vec::new, visit)
                .unwrap()
                .concat();
            visited.sort_unstable();
            assert!(visited.into_iter().eq(0..length));
        }
    }

    #[test]
    fn a_cancelled_read_stops() {
        let thread = std::thread::spawn(|| {
            set_scheduler(|| Err(Cancelled));
            let mut visited_count = 0;
            let result = visit_chunks(10_000, None, |chunk| visited_count += chunk.len());
            (
                result,
                visited_count,
                visit_chunks_in_parallel(1, None, || (), |(), _| ()),
            )
        });
        assert_eq!(
            thread.join().unwrap(),
            (Err(Cancelled), CHUNK_LENGTH, Err(Cancelled))
        );
    }
}
