//! Fault injection for stored files.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;

/// Keyed by directory, so that nodes in one process fail independently.
static FULL_DIRECTORIES: RwLock<Vec<PathBuf>> = RwLock::new(Vec::new());

/// Makes every write below `directory` fail as on a full disk, or ends that fault.
pub fn simulate_full_disk(directory: &Path, is_full: bool) {
    let mut directories = FULL_DIRECTORIES.write();
    directories.retain(|other| other != directory);
    if is_full {
        directories.push(directory.to_owned());
    }
}

/// Fails with [`io::ErrorKind::StorageFull`] if [`simulate_full_disk`] covers `path`.
pub fn check_disk_space(path: &Path) -> io::Result<()> {
    if FULL_DIRECTORIES
        .read()
        .iter()
        .any(|directory| path.starts_with(directory))
    {
        let message = "no space left on device (injected fault)";
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(())
}
