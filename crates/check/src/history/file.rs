//! The history file: a header with the format version, the postcard encoding, and its CRC-32.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::History;

const HEADER: &[u8] = b"tidegate history 4\n";

impl History {
    /// Fails if `path` cannot be written, so that a long recording is not lost at its end.
    pub fn check_destination(path: &Path) -> Result<()> {
        let file = File::options().create(true).append(true).open(path);
        file.map(drop)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Writes the history to `path` and synchronizes the file.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut bytes = postcard::to_extend(self, HEADER.to_vec())?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        File::create(path)
            .and_then(|mut file| file.write_all(&bytes).and_then(|()| file.sync_all()))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads a history that [`History::save`] wrote.
    pub fn load(path: &Path) -> Result<Self> {
        let name = path.display();
        let bytes = fs::read(path).with_context(|| format!("cannot read {name}"))?;
        let (content, checksum) = bytes
            .split_last_chunk()
            .filter(|(content, _)| content.starts_with(HEADER))
            .with_context(|| format!("{name} is not a history file of format version 3"))?;
        ensure!(
            crc32fast::hash(content) == u32::from_le_bytes(*checksum),
            "{name} has a wrong checksum"
        );
        postcard::from_bytes(&content[HEADER.len()..])
            .with_context(|| format!("cannot decode {name}"))
    }
}
