//! Frees the blocks of a removed file in steps.
//!
//! A file system that is mounted with `discard` passes all freed blocks to the device at once, and a
//! flush of the log waits behind that. See `journal/decisions/rows/paced-purge.md`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::disk::is_mapped;

const STEP_BYTES: u64 = 4 << 20;

/// Removes the file at `path`, which no reader may have open. A mapping or another link keeps its
/// content. Until the directory is flushed, a power loss can restore a prefix of the file.
pub fn remove_large_file(path: &Path) -> io::Result<()> {
    // Opening a special file can block, and none has a length.
    let is_large = fs::symlink_metadata(path)?.len() > STEP_BYTES;
    let file = is_large.then(|| File::options().write(true).open(path));
    fs::remove_file(path)?;
    file.into_iter().flatten().for_each(close_removed_file);
    Ok(())
}

/// The second half of [`remove_large_file`]. After an error, closing the file frees the rest.
pub fn close_removed_file(file: File) {
    if let Ok(metadata) = file.metadata()
        && metadata.len() > STEP_BYTES
        && metadata.nlink() == 0
        && !is_mapped(&metadata)
    {
        let mut steps = (1..metadata.len().div_ceil(STEP_BYTES)).rev();
        let _ = steps.try_for_each(|step| file.set_len(step * STEP_BYTES));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::MappedFile;

    #[test]
    fn only_a_file_without_a_mapping_or_another_link_shrinks() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let measure_removed_file = |keep_file: &dyn Fn() -> Option<_>| {
            let file = File::create(&path).unwrap();
            file.set_len(3 * STEP_BYTES).unwrap();
            let _mapping = keep_file();
            remove_large_file(&path).unwrap();
            assert!(!path.exists());
            file.metadata().unwrap().len() / STEP_BYTES
        };
        let add_link = || {
            fs::hard_link(&path, directory.path().join("link")).unwrap();
            None
        };
        assert_eq!(measure_removed_file(&|| None), 1);
        assert_eq!(
            measure_removed_file(&|| Some(MappedFile::open(&path).unwrap())),
            3
        );
        assert_eq!(measure_removed_file(&add_link), 3);
    }
}
