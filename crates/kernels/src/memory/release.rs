//! Controls what the allocators keep of the operating system's memory.

use std::ffi::{c_int, c_long};

unsafe extern "C" {
    fn mi_collect(force: bool);
    fn mi_option_set(option: c_int, value: c_long);
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    fn malloc_trim(pad: usize) -> c_int;
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    fn mallopt(parameter: c_int, value: c_int) -> c_int;
}

/// `mi_option_arena_reserve` of `mimalloc.h`.
const ARENA_RESERVE_OPTION: c_int = 23;
const SMALL_ARENA_KIB: c_long = 32 << 10;
/// `mi_option_arena_max_object_size` of `mimalloc.h`.
const MAX_ARENA_OBJECT_OPTION: c_int = 45;
const MAX_ARENA_OBJECT_KIB: c_long = 512;
/// `M_ARENA_MAX` of glibc's `malloc.h`.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
const MAX_ARENA_COUNT_PARAMETER: c_int = -8;

/// Returns the allocators' free pages to the operating system. An idle process otherwise keeps them.
pub fn release_free_memory() {
    // SAFETY: both functions are thread-safe, and release only memory that is not allocated.
    unsafe {
        mi_collect(true);
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        malloc_trim(0);
    }
}

/// Makes mimalloc reserve address space in steps from 32 MiB instead of 1 GiB, and map large blocks
/// outside its arenas, which it never unmaps. Makes all threads share one arena of glibc, because each
/// arena keeps the address space of its peak. It must be called before the first allocation.
pub fn use_small_arenas() {
    // SAFETY: each call stores one integer, and any size is valid.
    unsafe {
        mi_option_set(ARENA_RESERVE_OPTION, SMALL_ARENA_KIB);
        mi_option_set(MAX_ARENA_OBJECT_OPTION, MAX_ARENA_OBJECT_KIB);
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        mallopt(MAX_ARENA_COUNT_PARAMETER, 1);
    }
}
