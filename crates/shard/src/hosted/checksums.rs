//! A copy's part in the comparison of checksums.

use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use tidegate_core::Timestamp;
use tidegate_proto::ShardChecksum;
use tidegate_store::ChecksumSample;

use super::HostedShard;
use super::writer::remove_directory;

/// Covers the few seconds that log nodes take to verify their own checksum.
const REPORTED_SAMPLE_COUNT: usize = 6;

/// The results of a copy's comparisons since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CopyVerification {
    /// The newest timestamp at which the copy had the expected checksum.
    pub verified_timestamp: Timestamp,
    /// Whether the copy had a wrong checksum, and has not begun its rebuild.
    pub is_divergent: bool,
    /// When the copy last had a wrong checksum.
    pub divergence_time: Option<SystemTime>,
}

impl HostedShard {
    /// Returns the results of the copy's comparisons.
    pub fn get_verification(&self) -> CopyVerification {
        *self.shared.verification.lock()
    }

    /// Returns the copy's epoch and its recent checksums, newest first.
    pub fn list_checksums(&self) -> (u32, Vec<ShardChecksum>) {
        let Some(reader) = self.shared.reader.load_full() else {
            return Default::default();
        };
        let samples = reader.checksums.list_samples(REPORTED_SAMPLE_COUNT);
        let epoch = reader.provenance.load().identity.unwrap_or_default().epoch;
        (epoch, samples.into_iter().map(convert_sample).collect())
    }

    /// Stops serving and rebuilds the copy if it had another checksum at the timestamp of `expected`.
    pub fn verify_checksum(&self, expected: ShardChecksum) {
        let timestamp = Timestamp(expected.timestamp);
        let Some(reader) = self.shared.reader.load_full() else {
            return;
        };
        let Some(checksum) = reader.checksums.find_checksum(timestamp) else {
            return;
        };
        let actual = convert_sample(ChecksumSample {
            timestamp,
            checksum,
        });
        let mut verification = self.shared.verification.lock();
        if actual == expected {
            verification.verified_timestamp = timestamp;
            return;
        }
        let key = self.shared.config.key;
        tracing::error!(
            ?key,
            ?actual,
            ?expected,
            "checksum mismatch in a copy of a shard; not serving until it is rebuilt"
        );
        verification.divergence_time = Some(SystemTime::now());
        reader.divergence.notify_one();
    }
}

fn convert_sample(sample: ChecksumSample) -> ShardChecksum {
    ShardChecksum {
        timestamp: sample.timestamp.0,
        rows: sample.checksum.rows,
        collections: sample.checksum.collections,
    }
}

/// Makes the rows of the copy in `directory` the only content of `quarantine_directory`.
pub(super) fn quarantine_rows(directory: &Path, quarantine_directory: &Path) -> io::Result<()> {
    remove_directory(quarantine_directory)?;
    fs::create_dir(quarantine_directory)?;
    fs::rename(directory.join("rows"), quarantine_directory.join("rows"))
}
