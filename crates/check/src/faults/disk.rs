//! Damage to a node's data directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

/// The prefix of directories that a node has set aside and never reads again.
const QUARANTINE_PREFIX: &str = "corrupt-";

/// Returns the regular files below `directory`, sorted.
pub fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).with_context(|| format!("cannot list {directory:?}"))? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            files.extend(list_files(&entry.path())?);
        } else {
            files.push(entry.path());
        }
    }
    files.sort();
    Ok(files)
}

/// Leaves `directory` existing and empty.
pub fn empty_directory(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => {}
    }
    Ok(fs::create_dir_all(directory)?)
}

/// Makes `destination` a copy of the files below `source`, which must not be changing.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    empty_directory(destination)?;
    for file in list_files(source)? {
        let copy = destination.join(file.strip_prefix(source)?);
        fs::create_dir_all(copy.parent().unwrap_or(destination))?;
        fs::copy(&file, &copy)?;
    }
    Ok(())
}

/// What happens to one file.
#[derive(Clone, Copy, Debug)]
pub enum FileDamage {
    /// The file loses its end.
    Truncate,
    /// One bit is inverted.
    FlipBit,
    /// The file is removed.
    Remove,
}

/// Damages a random file below `directory` and describes what it did.
pub fn damage_file(directory: &Path, damage: FileDamage, rng: &mut impl Rng) -> Result<String> {
    // The kind of file is drawn first, so that a numerous kind does not take all the damage.
    let mut by_extension = BTreeMap::<_, Vec<_>>::new();
    for path in list_files(directory)? {
        if path
            .strip_prefix(directory)?
            .to_string_lossy()
            .starts_with(QUARANTINE_PREFIX)
        {
            continue;
        }
        // Trailing zeros are usually preallocated space, where damage would test nothing.
        if let Some(last_offset) = fs::read(&path)?.iter().rposition(|&byte| byte != 0) {
            let extension = path.extension().map(ToOwned::to_owned);
            by_extension
                .entry(extension)
                .or_default()
                .push((path, last_offset as u64));
        }
    }
    let candidates = by_extension.into_values().choose(rng).unwrap_or_default();
    let Some((path, last_offset)) = candidates.choose(rng) else {
        return Ok("no file".into());
    };
    // Headers and the newest records are small targets, so they get a share of their own.
    let offset = match rng.random_range(0..3) {
        0 => rng.random_range(0..=*last_offset.min(&63)),
        1 => rng.random_range(last_offset.saturating_sub(2000)..=*last_offset),
        _ => rng.random_range(0..=*last_offset),
    };
    let file = File::options().read(true).write(true).open(path)?;
    match damage {
        FileDamage::Truncate => file.set_len(offset)?,
        FileDamage::FlipBit => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
        }
        FileDamage::Remove => fs::remove_file(path)?,
    }
    let name = path.strip_prefix(directory)?.display();
    Ok(format!(
        "{damage:?} {name} at byte {offset} of {}",
        last_offset + 1
    ))
}
