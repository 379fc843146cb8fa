//! Shares the CPU of a process among its classes of work.
//!
//! Work gets its [`WorkClass`] from its thread or from [`WorkClass::run`]. Replication and
//! interactive work never wait here: write admission and load shedding bound them. The other
//! classes are *paced*:
//!
//! 1. A monitor thread measures the CPU quota, the CPU in use, and how long the threads that serve
//!    sockets wait for a core.
//! 2. The policy turns those samples into a rate for each paced class, between its minimum and its
//!    maximum share. Without interactive requests and without a quota, there is no rate limit.
//! 3. At [`yield_cpu`], a thread charges the CPU time that it has used to the pacer of its class,
//!    and sleeps until the rate covers that.
//!
//! No thread holds a permit, so one that blocks on a disk or a lock delays no other. Until
//! [`start_scheduler`] is called, nothing is paced. See `journal/decisions/serving/scheduler.md`.
//!
//! Work that rewrites large files is also paced by its bytes; see [`run_disk_job`].

mod class;
mod disk;
mod monitor;
mod pacer;
mod policy;
mod system;
#[cfg(test)]
mod tests;
mod threads;

pub use self::class::WorkClass;
pub use self::disk::{
    can_finish_before_purge, get_rewritten_bytes, record_disk_bytes, run_disk_job,
    run_without_disk_pacing, set_next_purge_time, yield_disk,
};
pub use self::monitor::{
    is_cpu_saturated, is_serving, record_interactive_requests, start_scheduler,
    watch_current_thread,
};
pub use self::system::read_thread_cpu_time;
pub use self::threads::{run_with_deadline, run_with_pool, yield_cpu};
