//! The allocators' options belong to the process, so this test has a binary of its own.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::hint::black_box;
use std::sync::{Barrier, Mutex};
use std::{fs, thread};

/// Returns the address space that `RLIMIT_DATA` counts.
fn read_data_bytes() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmData:"));
    let kibibytes = line.unwrap().trim_end_matches("kB").trim();
    kibibytes.parse::<usize>().unwrap() << 10
}

#[test]
fn threads_reuse_the_address_space_that_others_have_freed() {
    const THREAD_COUNT: usize = 8;
    const BLOCK_BYTES: usize = 32 << 10;
    const PEAK_BYTES: usize = 32 << 20;
    tidegate_kernels::use_small_arenas();
    let initial_bytes = read_data_bytes();
    // A new thread would take over the arena of one that has exited.
    let (allocation_lock, exit_barrier) = (Mutex::new(()), Barrier::new(THREAD_COUNT));
    thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| {
                let guard = allocation_lock.lock().unwrap();
                let blocks = (0..PEAK_BYTES / BLOCK_BYTES).map(|_| vec![1_u8; BLOCK_BYTES]);
                drop(black_box(Vec::from_iter(blocks)));
                drop(guard);
                exit_barrier.wait();
            });
        }
    });
    let retained_bytes = read_data_bytes().saturating_sub(initial_bytes);
    assert!(retained_bytes < 3 * PEAK_BYTES, "{retained_bytes} bytes");
}
