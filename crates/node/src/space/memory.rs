//! The process's memory use against each of its limits: machine, control groups and rlimits.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::{Resource, getrlimit};

/// The use of one limit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct MemoryUsage {
    pub limit_name: &'static str,
    pub limit_bytes: u64,
    /// This process's part, which the kernel cannot reclaim: its heap, swapped or not, and its page tables.
    pub used_bytes: u64,
    /// The same for everything else under the limit.
    pub other_bytes: u64,
}

impl MemoryUsage {
    /// Returns the part of the limit that other processes leave.
    pub fn get_usable_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.other_bytes).max(1)
    }

    /// Returns the memory that this process could still take, which the page cache has meanwhile.
    pub fn get_free_bytes(&self) -> u64 {
        self.get_usable_bytes().saturating_sub(self.used_bytes)
    }

    pub fn get_used_ratio(&self) -> f64 {
        self.used_bytes as f64 / self.get_usable_bytes() as f64
    }
}

/// Returns the use of the tightest limit, among the system's and `injected_limit_bytes`.
pub(crate) fn measure_memory(injected_limit_bytes: Option<u64>) -> MemoryUsage {
    let rlimits = [Resource::Data, Resource::As].map(|resource| getrlimit(resource).current);
    let usages = read_usages(Path::new("/"), rlimits);
    let injected = usages
        .first()
        .zip(injected_limit_bytes)
        .map(|(machine, limit_bytes)| MemoryUsage {
            limit_name: "injected",
            limit_bytes,
            used_bytes: machine.used_bytes,
            other_bytes: 0,
        });
    usages
        .into_iter()
        .chain(injected)
        .max_by(|first, second| first.get_used_ratio().total_cmp(&second.get_used_ratio()))
        .unwrap_or_default()
}

fn read_usages(root: &Path, [data_limit, address_limit]: [Option<u64>; 2]) -> Vec<MemoryUsage> {
    let [status, machine, groups] = ["self/status", "meminfo", "self/cgroup"]
        .map(|name| read_text(root.join("proc").join(name)));
    let get_bytes = |text: &str, name| find_field(text, name).unwrap_or(0) << 10;
    let (used_bytes, total_bytes) = (
        ["RssAnon:", "VmPTE:", "VmSwap:"]
            .map(|name| get_bytes(&status, name))
            .iter()
            .sum(),
        get_bytes(&machine, "MemTotal:"),
    );
    let create_usage = |limit_name, limit_bytes, all_bytes: u64| MemoryUsage {
        limit_name,
        limit_bytes,
        used_bytes,
        other_bytes: all_bytes.saturating_sub(used_bytes),
    };
    let mut usages = Vec::from_iter(find_field(&machine, "MemAvailable:").map(|available| {
        create_usage(
            "machine",
            total_bytes,
            total_bytes.saturating_sub(available << 10),
        )
    }));

    for line in groups.lines() {
        let (mount, path, limit_files, fields): (_, _, &[_], &[_]) =
            match Vec::from_iter(line.splitn(3, ':'))[..] {
                [_, "", path] => (
                    "",
                    path,
                    &["memory.max", "memory.high"],
                    &["anon", "shmem", "pagetables", "sock"],
                ),
                [_, "memory", path] => (
                    "memory",
                    path,
                    &["memory.limit_in_bytes"],
                    &["total_rss", "total_shmem"],
                ),
                _ => continue,
            };
        // The limit of any ancestor applies. A container may see only the last one, its own group.
        for group in Path::new(path.trim_start_matches('/')).ancestors() {
            let directory = root.join("sys/fs/cgroup").join(mount).join(group);
            let read_limit = |name| read_text(directory.join(name)).trim().parse::<u64>().ok();
            let limit_bytes = limit_files.iter().filter_map(read_limit).min();
            if let Some(limit_bytes) = limit_bytes.filter(|&bytes| bytes < total_bytes) {
                let statistics = read_text(directory.join("memory.stat"));
                let sizes = fields
                    .iter()
                    .filter_map(|name| find_field(&statistics, name));
                usages.push(create_usage("cgroup", limit_bytes, sizes.sum()));
            }
        }
    }

    for (limit_name, limit_bytes, field) in [
        ("RLIMIT_DATA", data_limit, "VmData:"),
        ("RLIMIT_AS", address_limit, "VmSize:"),
    ] {
        usages.extend(limit_bytes.map(|limit_bytes| MemoryUsage {
            limit_name,
            limit_bytes,
            // An rlimit counts address space, and an array that doubles takes its size again at once.
            used_bytes: get_bytes(&status, field) + used_bytes,
            other_bytes: 0,
        }));
    }
    usages
}

fn read_text(path: PathBuf) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

/// Returns the number in a line such as `MemTotal: 4096 kB` or `anon 4096`.
fn find_field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        words.next().filter(|&word| word == name)?;
        words.next()?.parse().ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limits of a process that uses 100 KiB, each with the bytes of other processes.
    fn list_limits(groups: &str, group_files: &[(&str, &str)]) -> Vec<(u64, u64)> {
        let root = tempfile::tempdir().unwrap();
        let process_files = [
            (
                "self/status",
                "RssAnon:\t 70 kB\nVmPTE:\t 10 kB\nVmSwap:\t 20 kB\n",
            ),
            ("meminfo", "MemTotal: 10000 kB\nMemAvailable: 9000 kB\n"),
            ("self/cgroup", groups),
        ];
        for (directory, files) in [("proc", &process_files[..]), ("sys/fs/cgroup", group_files)] {
            for (name, content) in files {
                let path = root.path().join(directory).join(name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, content).unwrap();
            }
        }
        let usages = read_usages(root.path(), [None; 2]).into_iter();
        usages
            .map(|usage| (usage.limit_bytes, usage.other_bytes))
            .collect()
    }

    const MACHINE: (u64, u64) = (10_000 << 10, 900 << 10);

    #[test]
    fn version_2_limits_of_a_service_and_its_slice_apply() {
        let files = [
            ("db.slice/tidegate.service/memory.max", "max\n"),
            ("db.slice/tidegate.service/memory.high", "700000\n"),
            ("db.slice/memory.max", "500000\n"),
            (
                "db.slice/memory.stat",
                "anon_thp 7\nanon 202400\nfile 9\nshmem 5\n",
            ),
        ];
        let limits = list_limits("0::/db.slice/tidegate.service\n", &files);
        assert_eq!(limits, [MACHINE, (700_000, 0), (500_000, 100_005)]);
    }

    #[test]
    fn version_1_limit_applies_on_a_host_and_in_a_container() {
        let groups = "5:cpu,cpuacct:/other\n4:memory:/docker/a\n0::/\n";
        let container = [("memory/memory.limit_in_bytes", "500000\n")];
        let host = [
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/docker/a/memory.limit_in_bytes", "500000\n"),
        ];
        assert_eq!(list_limits(groups, &container), [MACHINE, (500_000, 0)]);
        assert_eq!(list_limits(groups, &host), [MACHINE, (500_000, 0)]);
    }
}
