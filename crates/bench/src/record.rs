//! Everything that one load machine observed, and its file format.
//!
//! A file is an 8-byte signature that ends with the format version, the postcard encoding of a
//! [`Record`], and the CRC-32 of that encoding.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::args::{Burst, Part, Protocol};
use crate::resources::ResourceUse;
use crate::statistics::Interval;
use crate::vectors::DataSettings;
use crate::verify::Observations;

const SIGNATURE: &[u8; 8] = b"TGBENCH3";
const WINDOW_SECONDS: u32 = 10;

/// The settings on which all parts of a run agree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunSettings {
    pub data: DataSettings,
    pub protocol: Protocol,
    pub search_rate: f64,
    pub write_rate: f64,
    pub session_count: u32,
    pub warmup_seconds: u32,
    pub duration_seconds: u32,
    pub burst: Option<Burst>,
    pub start_at: Option<f64>,
}

impl RunSettings {
    pub fn get_session_count(&self, part: Part) -> usize {
        self.session_count.div_ceil(part.count) as usize
    }

    /// Returns the multiplier of the rates at `seconds` after the start of the warmup.
    pub fn get_rate_factor(&self, seconds: f64) -> f64 {
        let seconds = seconds - f64::from(self.warmup_seconds);
        let is_active = |burst: &Burst| {
            (0.0..burst.duration_seconds).contains(&(seconds - burst.start_seconds))
        };
        self.burst
            .filter(is_active)
            .map_or(1.0, |burst| burst.factor)
    }

    /// Returns the seconds of each window. The last window includes any remainder.
    pub fn iter_windows(&self) -> impl Iterator<Item = Range<u32>> {
        let duration = self.duration_seconds;
        let count = (duration / WINDOW_SECONDS).max(1);
        (1..=count).map(move |number| {
            let end = number * WINDOW_SECONDS;
            end - WINDOW_SECONDS..if number == count { duration } else { end }
        })
    }

    pub fn get_shortest_window_seconds(&self) -> u32 {
        self.duration_seconds.min(WINDOW_SECONDS)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub settings: RunSettings,
    pub part: Part,
    /// One entry for each second of the measurement.
    pub seconds: Vec<Interval>,
    pub observations: Observations,
    pub resources: ResourceUse,
    pub retry_count: u64,
    pub hedge_count: u64,
}

pub(crate) fn save_file(path: &Path, signature: &[u8; 8], value: &impl Serialize) -> Result<()> {
    let mut bytes = postcard::to_extend(value, signature.to_vec())?;
    bytes.extend(crc32fast::hash(&bytes[signature.len()..]).to_le_bytes());
    fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn load_file<T: DeserializeOwned>(path: &Path, signature: &[u8; 8]) -> Result<T> {
    let decode_file = || {
        let bytes = fs::read(path)?;
        let (payload, checksum) = bytes
            .strip_prefix(signature)
            .and_then(<[u8]>::split_last_chunk)
            .context("not such a file of this version of tidegate bench")?;
        ensure!(
            crc32fast::hash(payload) == u32::from_le_bytes(*checksum),
            "checksum mismatch"
        );
        Ok(postcard::from_bytes(payload)?)
    };
    decode_file().with_context(|| format!("cannot read {}", path.display()))
}

impl Record {
    pub fn save(&self, path: &Path) -> Result<()> {
        save_file(path, SIGNATURE, self)
    }

    /// Loads the records of one run, which must include each part once.
    pub fn load_all(paths: &[impl AsRef<Path>]) -> Result<Vec<Self>> {
        let records = paths.iter().map(|path| load_file(path.as_ref(), SIGNATURE));
        let mut records = records.collect::<Result<Vec<Self>>>()?;
        records.sort_by_key(|record| record.part.index);
        let count = records.len() as u32;
        for (index, record) in (0..).zip(&records) {
            ensure!(
                record.part == Part { index, count },
                "--merge needs each part once: expected part {index}/{count}, got {}/{}",
                record.part.index,
                record.part.count
            );
            ensure!(
                record.settings == records[0].settings,
                "part {index} ran with {:?}, but part 0 with {:?}",
                record.settings,
                records[0].settings
            );
        }
        Ok(records)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::vectors::Vectors;

    pub fn create_settings(row_count: u32) -> RunSettings {
        RunSettings {
            data: Vectors::create_synthetic(Some(row_count), 8, 1).settings,
            protocol: Protocol::Grpc,
            search_rate: 150_000.0,
            write_rate: 30_000.0,
            session_count: 100,
            warmup_seconds: 0,
            duration_seconds: 25,
            burst: None,
            start_at: None,
        }
    }

    #[test]
    fn windows_cover_the_duration() {
        let mut settings = create_settings(1000);
        assert_eq!(settings.iter_windows().collect::<Vec<_>>(), [0..10, 10..25]);
        settings.duration_seconds = 3;
        assert!(settings.iter_windows().eq(std::iter::once(0..3)));
    }
}
