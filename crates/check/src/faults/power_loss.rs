//! Simulates power loss on Linux: after SIGKILL, the writes that were not synced are undone.
//!
//! The nodes run with `power_loss.c` preloaded, which records how to undo each write.
//!
//! It does not undo the creation, renaming or removal of files. `crates/log/tests/power_loss` covers those.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::disk::list_files;

const SYNC_RECORD: u64 = u64::MAX;
const RECORD_HEADER_BYTES: usize = 24;

/// The undo records of all nodes of one cluster.
pub struct PowerLossSimulator {
    library: PathBuf,
    undo_directory: PathBuf,
}

/// How to undo one change of a file.
struct UndoRecord<'bytes> {
    old_size: u64,
    offset: u64,
    old_bytes: &'bytes [u8],
}

impl PowerLossSimulator {
    /// Compiles the library in `directory` with the C compiler `cc`.
    pub fn build(directory: &Path) -> Result<Self> {
        let source = directory.join("power_loss.c");
        let simulator = Self {
            library: directory.join("power_loss.so"),
            undo_directory: directory.join("undo"),
        };
        fs::create_dir_all(&simulator.undo_directory)?;
        fs::write(&source, include_str!("power_loss.c"))?;
        let output = Command::new("cc")
            .args(["-O2", "-shared", "-fPIC", "-pthread", "-o"])
            .args([&simulator.library, &source])
            .output()
            .context("the power-loss fault needs the C compiler `cc`")?;
        ensure!(
            output.status.success(),
            "cc failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(simulator)
    }

    /// Returns the environment variables that the nodes must run with.
    pub fn list_environment(&self) -> Vec<(String, PathBuf)> {
        vec![
            ("LD_PRELOAD".into(), self.library.clone()),
            ("UNDO_DIRECTORY".into(), self.undo_directory.clone()),
        ]
    }

    fn get_undo_path(&self, file: &Path) -> Result<PathBuf> {
        Ok(self
            .undo_directory
            .join(fs::metadata(file)?.ino().to_string()))
    }

    /// Undoes all unsynced writes to each file of a stopped node, or a random suffix if `is_partial`.
    /// Returns the number of writes undone.
    pub fn drop_unsynced_writes(
        &self,
        data_directory: &Path,
        is_partial: bool,
        rng: &mut impl Rng,
    ) -> Result<usize> {
        let mut undone_count = 0;
        for path in list_files(data_directory)? {
            let Ok(bytes) = fs::read(self.get_undo_path(&path)?) else {
                continue;
            };
            let records = parse_unsynced_records(&bytes);
            let kept_count = if is_partial {
                rng.random_range(0..=records.len())
            } else {
                0
            };
            let file = File::options().write(true).open(&path)?;
            for record in records[kept_count..].iter().rev() {
                file.write_all_at(record.old_bytes, record.offset)?;
                file.set_len(record.old_size)?;
                undone_count += 1;
            }
        }
        self.mark_durable(data_directory)?;
        Ok(undone_count)
    }

    /// Treats the present contents of a stopped node's files as durable.
    pub fn mark_durable(&self, data_directory: &Path) -> Result<()> {
        for path in list_files(data_directory)? {
            File::create(self.get_undo_path(&path)?)?;
        }
        Ok(())
    }
}

/// Returns the changes that no completed sync covers. A torn last record preceded its change.
fn parse_unsynced_records(bytes: &[u8]) -> Vec<UndoRecord<'_>> {
    let mut records = Vec::new();
    let mut position = 0;
    while let Some(header) = bytes.get(position..position + RECORD_HEADER_BYTES) {
        let fields = header.as_chunks().0;
        let [old_size, offset, length] = [0, 1, 2].map(|index| u64::from_ne_bytes(fields[index]));
        let start = position + RECORD_HEADER_BYTES;
        let Some(old_bytes) = bytes.get(start..start + length as usize) else {
            break;
        };
        if old_size == SYNC_RECORD {
            records.retain(|&(record_position, _)| record_position >= offset as usize);
        } else {
            records.push((
                position,
                UndoRecord {
                    old_size,
                    offset,
                    old_bytes,
                },
            ));
        }
        position = start + old_bytes.len();
    }
    records.into_iter().map(|(_, record)| record).collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const PATH_VARIABLE: &str = "POWER_LOSS_TEST_FILE";

    /// The test runs itself again with the library preloaded, and that process writes the file.
    #[test]
    fn undoes_only_unsynced_writes() {
        if let Some(path) = std::env::var_os(PATH_VARIABLE) {
            let mut file = File::create(path).unwrap();
            file.write_all(b"durable").unwrap();
            file.sync_data().unwrap();
            file.write_all(b" and lost").unwrap();
            file.write_all_at(b"XX", 1).unwrap();
            return;
        }
        let directory = tempfile::tempdir().unwrap();
        let simulator = PowerLossSimulator::build(directory.path()).unwrap();
        let data_directory = directory.path().join("data");
        fs::create_dir(&data_directory).unwrap();
        let path = data_directory.join("file");
        Command::new(std::env::current_exe().unwrap())
            .arg("undoes_only_unsynced_writes")
            .envs(simulator.list_environment())
            .env(PATH_VARIABLE, &path)
            .output()
            .unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"dXXable and lost");

        let mut rng = StdRng::seed_from_u64(2);
        assert_eq!(
            simulator
                .drop_unsynced_writes(&data_directory, false, &mut rng)
                .unwrap(),
            2
        );
        assert_eq!(fs::read(&path).unwrap(), b"durable");
    }
}
