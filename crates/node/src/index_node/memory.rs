//! How much memory the process has and uses. Each figure is 0 where the system does not tell.

use std::fs;
use std::sync::LazyLock;

/// The machine's memory, or the control group's limit if that is lower.
pub(super) static LIMIT_BYTES: LazyLock<u64> = LazyLock::new(|| {
    let machine_bytes = read_size_field("/proc/meminfo", "MemTotal:");
    let group_limit = fs::read_to_string("/sys/fs/cgroup/memory.max").unwrap_or_default();
    machine_bytes.min(group_limit.trim().parse().unwrap_or(u64::MAX))
});

/// Returns the memory that the kernel cannot reclaim from the process.
pub(super) fn measure_used_bytes() -> u64 {
    read_size_field("/proc/self/status", "RssAnon:")
}

/// Returns the bytes of a line such as `MemTotal: 4096 kB`.
fn read_size_field(path: &str, name: &str) -> u64 {
    let text = fs::read_to_string(path).unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(name));
    let kibibytes = value.and_then(|value| value.split_whitespace().next()?.parse::<u64>().ok());
    kibibytes.unwrap_or(0) << 10
}
