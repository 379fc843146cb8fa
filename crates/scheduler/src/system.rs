//! What the operating system tells about the CPU. Outside Linux, only the clocks are available.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

fn read_clock(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).expect("CPU time is not negative")
}

/// Returns the CPU time that the calling thread has used.
pub fn read_thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

pub(crate) fn read_process_cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

fn read_text(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

/// Sets the nice value of the calling thread to that of the main thread plus `increment`.
pub(crate) fn lower_thread_priority(increment: i32) {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    // Only Linux has a value for each thread. It affects only speed, so a refusal is no error.
    if cfg!(target_os = "linux") {
        let _ = getpriority_process(Some(getpid()))
            .and_then(|nice| setpriority_process(None, nice + increment));
    }
}

/// Returns the numbers of the cores that the process may run on.
pub(crate) fn list_allowed_cores() -> Vec<usize> {
    #[cfg(target_os = "linux")]
    if let Ok(set) = rustix::thread::sched_getaffinity(Some(rustix::process::getpid())) {
        return Vec::from_iter(
            (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)),
        );
    }
    Vec::from_iter(0..std::thread::available_parallelism().map_or(1, usize::from))
}

/// Returns the total idle time of the ascending `cores`, or zero if it is unknown.
pub(crate) fn read_idle_time(root: &Path, cores: &[usize]) -> Duration {
    let parse_idle_ticks = |line: &str| {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        cores.binary_search(&core.parse().ok()?).ok()?;
        // The fields are user, nice, system, idle and iowait.
        let idle_fields = fields.split(' ').skip(3).take(2);
        idle_fields
            .map(|field| field.parse::<u64>().ok())
            .sum::<Option<u64>>()
    };
    let ticks: u64 = read_text(root.join("proc/stat"))
        .lines()
        .filter_map(parse_idle_ticks)
        .sum();
    Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second().max(1) as u32
}

/// Returns the lowest CPU quota of the process's control group and its ancestors, in cores.
pub(crate) fn read_quota_cores(root: &Path) -> Option<f64> {
    let groups = read_text(root.join("proc/self/cgroup"));
    let mounted_groups = groups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        // Version 2 names no controller. Version 1 mounts each list of them under its own name.
        let has_quota = controllers
            .split(',')
            .any(|name| matches!(name, "" | "cpu"));
        has_quota.then(|| (root.join("sys/fs/cgroup").join(controllers), path))
    });
    // A container may see only the last ancestor, which is its own group.
    let directories = mounted_groups.flat_map(|(mount, path)| {
        let ancestors = Path::new(path.trim_start_matches('/')).ancestors();
        ancestors.map(move |group| mount.join(group))
    });
    let quotas = directories.filter_map(|directory| {
        let files = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"];
        let text = files.map(|name| read_text(directory.join(name))).join(" ");
        // A group without a quota has `max` or -1.
        let mut numbers = text
            .split_whitespace()
            .map(|field| field.parse::<std::num::NonZeroU64>().ok());
        Some(numbers.next()??.get() as f64 / numbers.next()??.get() as f64)
    });
    quotas.min_by(f64::total_cmp)
}

/// Returns the path of the calling thread's scheduler statistics, which any thread can read.
pub(crate) fn find_thread_statistics() -> Option<PathBuf> {
    fs::canonicalize("/proc/thread-self/schedstat").ok()
}

/// Returns how long the thread with the statistics at `path` has been runnable without a core.
pub(crate) fn read_run_queue_time(path: &Path) -> Option<Duration> {
    let nanoseconds = read_text(path).split(' ').nth(1)?.parse().ok()?;
    Some(Duration::from_nanos(nanoseconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_root(files: &[(&str, &str)]) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        root
    }

    #[test]
    fn the_lowest_quota_of_a_version_2_hierarchy_applies() {
        let root = create_root(&[
            ("proc/self/cgroup", "0::/pods/pod/container\n"),
            ("sys/fs/cgroup/pods/pod/container/cpu.max", "max 100000\n"),
            ("sys/fs/cgroup/pods/pod/cpu.max", "25000 50000\n"),
            ("sys/fs/cgroup/pods/cpu.max", "400000 100000\n"),
        ]);
        assert_eq!(read_quota_cores(root.path()), Some(0.5));
    }

    #[test]
    fn a_version_1_container_finds_its_quota_at_the_mount_point() {
        for (quota, expected) in [("150000\n", Some(1.5)), ("-1\n", None)] {
            let root = create_root(&[
                (
                    "proc/self/cgroup",
                    "3:cpuset:/a\n2:cpu,cpuacct:/docker/a\n0::/\n",
                ),
                ("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", quota),
                ("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n"),
            ]);
            assert_eq!(read_quota_cores(root.path()), expected);
        }
        assert_eq!(read_quota_cores(create_root(&[]).path()), None);
    }

    #[test]
    fn only_allowed_cores_count_as_idle() {
        let text = "cpu  3 3 3 1300 200 9\ncpu0 1 1 1 100 0 3\ncpu1 1 1 1 400 100 3\ncpu10 1 1 1 800 100 3\n";
        let root = create_root(&[("proc/stat", text)]);
        assert_eq!(
            read_idle_time(root.path(), &[0, 10]),
            Duration::from_secs(10)
        );
    }
}
