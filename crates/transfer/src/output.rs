//! The destination of an export or a backup: a file that appears only once it is complete, or a stream.

use std::fmt;
use std::fs::File;
use std::io::{self, BufWriter, IsTerminal};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;

use crate::cluster::{Cluster, ClusterArgs};
use crate::progress::{create_progress_bar, print_message};
use crate::staging::{StagedFile, check_destination, clean_up_abandoned_directories};
use crate::stream::{duplicate_descriptor, get_output_name, is_stream, open_output_stream};
use crate::unnamed_file::{create_unnamed_file, link_unnamed_file};

pub(crate) struct Output {
    pub path: PathBuf,
    pub file: File,
    pub is_overwriting: bool,
    storage: Storage,
}

/// Where an output's bytes are until its commit.
enum Storage {
    Stream,
    /// In a file without a name, of which a killed process leaves nothing.
    Unnamed,
    /// The file system supports only files with a name.
    Staged(StagedFile),
}

impl Output {
    pub fn create(path: &Path, is_overwriting: bool) -> Result<Self> {
        let (file, storage) = if is_stream(path) {
            (open_output_stream(path), Storage::Stream)
        } else if let Ok(file) = create_unnamed_file(path) {
            clean_up_abandoned_directories(path);
            check_destination(path, is_overwriting)?;
            (Ok(file), Storage::Unnamed)
        } else {
            let staged = StagedFile::new(path, is_overwriting)?;
            (File::create(staged.get_path()), Storage::Staged(staged))
        };
        Ok(Self {
            path: path.to_owned(),
            file: file.with_context(|| format!("cannot open {}", path.display()))?,
            is_overwriting,
            storage,
        })
    }

    /// Also connects to the cluster, in the order that the kind of output requires.
    pub fn create_with_cluster(
        path: &Path,
        is_overwriting: bool,
        cluster_args: &ClusterArgs,
    ) -> Result<(Self, Cluster)> {
        if is_stream(path) {
            // The reader of a named pipe sees its end if the connection fails. Signals keep their
            // default action, which also ends a blocked write.
            let output = Self::create(path, is_overwriting)?;
            return Ok((output, Cluster::connect(cluster_args)?));
        }
        let cluster = Cluster::connect(cluster_args)?;
        cluster.catch_interrupts()?;
        Ok((Self::create(path, is_overwriting)?, cluster))
    }

    /// Fails if binary content would be written to a terminal.
    pub fn refuse_terminal(&self) -> Result<()> {
        ensure!(
            !self.file.is_terminal(),
            "{} is a terminal, but the format is binary; redirect it or name a file",
            get_output_name(&self.path).display()
        );
        Ok(())
    }

    pub fn create_reporter(&self) -> io::Result<OutputReporter> {
        let output = self.file.metadata()?;
        let stderr = duplicate_descriptor(io::stderr())?.metadata()?;
        let is_stderr = (output.dev(), output.ino()) == (stderr.dev(), stderr.ino());
        Ok(OutputReporter {
            has_progress_bar: output.is_file(),
            has_summary: !is_stderr || self.file.is_terminal(),
        })
    }

    /// The writer must be flushed before [`commit`](Self::commit).
    pub fn create_writer(&self) -> io::Result<BufWriter<File>> {
        Ok(BufWriter::with_capacity(256 << 10, self.file.try_clone()?))
    }

    /// Makes the bytes of a regular file durable. A full disk may be reported only now.
    fn sync_file(&self) -> io::Result<()> {
        match self.file.metadata()?.is_file() {
            true => self.file.sync_all(),
            false => Ok(()),
        }
    }

    /// Gives the synchronized file a name in a staging directory. Returns `None` for a stream.
    fn stage_file(self) -> Result<Option<StagedFile>> {
        Ok(match self.storage {
            Storage::Stream => None,
            Storage::Staged(staged) => Some(staged),
            Storage::Unnamed => {
                let staged = StagedFile::new(&self.path, self.is_overwriting)?;
                link_unnamed_file(&self.file, &staged.get_path())?;
                Some(staged)
            }
        })
    }

    /// Returns the name of the output in messages.
    pub fn commit(self) -> Result<PathBuf> {
        let name = get_output_name(&self.path).to_owned();
        self.sync_file()?;
        self.stage_file()?.map_or(Ok(name), StagedFile::commit)
    }

    /// See [`StagedFile::commit_pair`].
    pub fn commit_pair(self, companion: Self) -> Result<Vec<PathBuf>> {
        self.sync_file()?;
        companion.sync_file()?;
        let files = self.stage_file()?.zip(companion.stage_file()?);
        let (file, companion) = files.context("a stream cannot be one of two files")?;
        file.commit_pair(companion)
    }
}

/// Reports on standard error, unless that would interfere with the output.
pub(crate) struct OutputReporter {
    /// The reader of a pipe may print to the same terminal.
    has_progress_bar: bool,
    /// After `2>&1`, the summary would corrupt the output.
    has_summary: bool,
}

impl OutputReporter {
    /// The reporter of an output that is no stream.
    pub const UNRESTRICTED: Self = Self {
        has_progress_bar: true,
        has_summary: true,
    };

    pub fn create_progress_bar(&self, row_count: u64) -> ProgressBar {
        match self.has_progress_bar {
            true => create_progress_bar(Some(row_count)),
            false => ProgressBar::hidden(),
        }
    }

    pub fn print_summary(&self, summary: fmt::Arguments<'_>) {
        if self.has_summary {
            print_message(summary);
        }
    }
}
