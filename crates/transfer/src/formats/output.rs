//! Output files that appear only once they are complete.

use std::fs::Permissions;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;
use tidegate_store::file::sync_directory;

use super::STANDARD_STREAM;

/// Refuses a `path` that exists, unless it is a regular file and `is_overwriting` is set.
pub(crate) fn check_destination(path: &Path, is_overwriting: bool) -> Result<()> {
    if let Ok(metadata) = path.metadata() {
        ensure!(
            metadata.is_file(),
            "{} exists and is not a regular file",
            path.display()
        );
        ensure!(
            is_overwriting,
            "{} exists; pass --overwrite to replace it",
            path.display()
        );
    }
    Ok(())
}

/// A temporary file beside the destination, or standard output.
pub(super) struct Output {
    path: PathBuf,
    file: Option<NamedTempFile>,
}

impl Output {
    pub fn create(path: &Path, is_overwriting: bool) -> Result<Self> {
        if path == Path::new(STANDARD_STREAM) {
            return Ok(Self {
                path: "standard output".into(),
                file: None,
            });
        }
        check_destination(path, is_overwriting)?;
        let file = tempfile::Builder::new()
            .prefix("tidegate-export-")
            .suffix(".tmp")
            // The umask applies, as to any new file.
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(path.parent().unwrap_or(path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            file: Some(file),
        })
    }

    /// The writer must be flushed before [`commit`](Self::commit).
    pub fn create_writer(&self) -> io::Result<BufWriter<Box<dyn Write + Send>>> {
        let writer: Box<dyn Write + Send> = match &self.file {
            Some(file) => Box::new(file.as_file().try_clone()?),
            None => Box::new(io::stdout()),
        };
        Ok(BufWriter::with_capacity(256 << 10, writer))
    }

    pub fn commit(self) -> Result<PathBuf> {
        if let Some(file) = self.file {
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            sync_directory(self.path.parent().unwrap_or(&self.path))?;
        }
        Ok(self.path)
    }
}
