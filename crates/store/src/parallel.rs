//! Runs rare, large jobs on all cores without keeping a pool of idle threads.

use std::num::NonZero;
use std::thread;

use parking_lot::Mutex;

/// Returns `function` of each input, in the order of `inputs`.
pub(crate) fn map_in_parallel<T: Send, U: Send>(
    inputs: Vec<T>,
    function: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let mut outputs: Vec<Option<U>> = inputs.iter().map(|_| None).collect();
    let thread_count = match inputs.len() {
        ..2 => 1,
        input_count => input_count.min(thread::available_parallelism().map_or(1, NonZero::get)),
    };
    let queue = Mutex::new(inputs.into_iter().zip(&mut outputs));
    let run_worker = || {
        let take_next = || queue.lock().next();
        while let Some((input, output)) = take_next() {
            *output = Some(function(input));
        }
    };
    thread::scope(|scope| {
        for _ in 1..thread_count {
            // If no thread can start, the calling thread does all the work.
            let _ = thread::Builder::new()
                .name("store-worker".into())
                .spawn_scoped(scope, run_worker);
        }
        run_worker();
    });
    drop(queue);
    outputs.into_iter().flatten().collect()
}
