//! Output files that appear only once they are complete.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::staging::StagedFile;

/// Stands for standard input or output.
pub(crate) const STANDARD_STREAM: &str = "-";

/// A staged file, or standard output.
pub(crate) struct Output(Option<(StagedFile, File)>);

impl Output {
    pub fn create(path: &Path, is_overwriting: bool) -> Result<Self> {
        if path == Path::new(STANDARD_STREAM) {
            return Ok(Self(None));
        }
        let staged = StagedFile::new(path, is_overwriting)?;
        let file = File::create(staged.get_path())?;
        Ok(Self(Some((staged, file))))
    }

    /// The writer must be flushed before [`commit`](Self::commit).
    pub fn create_writer(&self) -> io::Result<BufWriter<Box<dyn Write + Send>>> {
        let writer: Box<dyn Write + Send> = match &self.0 {
            Some((_, file)) => Box::new(file.try_clone()?),
            None => Box::new(io::stdout()),
        };
        Ok(BufWriter::with_capacity(256 << 10, writer))
    }

    /// Makes the written bytes durable. A full disk may be reported only now.
    fn finish_file(self) -> io::Result<Option<StagedFile>> {
        self.0
            .map(|(staged, file)| file.sync_all().map(|()| staged))
            .transpose()
    }

    pub fn commit(self) -> Result<PathBuf> {
        (self.finish_file()?).map_or(Ok("standard output".into()), StagedFile::commit)
    }

    /// See [`StagedFile::commit_pair`].
    pub fn commit_pair(self, companion: Self) -> Result<Vec<PathBuf>> {
        let files = self.finish_file()?.zip(companion.finish_file()?);
        let (file, companion) = files.context("standard output cannot hold two files")?;
        file.commit_pair(companion)
    }
}
