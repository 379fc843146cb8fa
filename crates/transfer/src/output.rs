//! Output files that appear only once they are complete.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::{TempDir, TempPath};
use tidegate_store::file::sync_directory;

/// Stands for standard input or output.
pub(crate) const STANDARD_STREAM: &str = "-";

/// Refuses a `path` that exists, unless it is a regular file and `is_overwriting` is set.
fn check_destination(path: &Path, is_overwriting: bool) -> Result<()> {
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

/// A file that is written in a private directory beside its destination, so that neither other
/// users nor a second command with the same destination can open it.
pub(crate) struct StagedFile {
    destination: PathBuf,
    is_overwriting: bool,
    directory: TempDir,
}

impl StagedFile {
    pub fn new(destination: &Path, is_overwriting: bool) -> Result<Self> {
        check_destination(destination, is_overwriting)?;
        let directory = tempfile::Builder::new()
            .prefix("tidegate-output-")
            .suffix(".tmp")
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(destination.parent().unwrap_or(destination))
            .with_context(|| format!("cannot create {}", destination.display()))?;
        Ok(Self {
            destination: destination.to_owned(),
            is_overwriting,
            directory,
        })
    }

    /// Returns the path at which the caller must write and synchronize the file.
    pub fn get_path(&self) -> PathBuf {
        self.directory.path().join("output")
    }

    /// Moves the file to its destination. It gets the permissions of a file that it replaces.
    pub fn commit(self) -> Result<PathBuf> {
        let (file, destination) = (TempPath::try_from_path(self.get_path())?, self.destination);
        check_destination(&destination, self.is_overwriting)?;
        if let Ok(metadata) = destination.metadata() {
            fs::set_permissions(&file, metadata.permissions())?;
            file.persist(&destination)?;
        } else {
            file.persist_noclobber(&destination)?;
        }
        sync_directory(destination.parent().unwrap_or(&destination))?;
        Ok(destination)
    }
}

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
    pub fn sync(&self) -> io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |(_, file)| file.sync_all())
    }

    pub fn commit(self) -> Result<PathBuf> {
        self.sync()?;
        (self.0).map_or(Ok("standard output".into()), |(staged, _)| staged.commit())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stage_text(path: &Path, is_overwriting: bool, text: &str) -> StagedFile {
        let staged = StagedFile::new(path, is_overwriting).unwrap();
        fs::write(staged.get_path(), text).unwrap();
        staged
    }

    #[test]
    fn second_of_two_concurrent_commands_replaces_nothing() {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("rows");
        let [first, second] = ["first", "second"].map(|text| stage_text(&path, false, text));
        first.commit().unwrap();
        let message = second.commit().unwrap_err().to_string();
        assert!(message.contains("--overwrite"), "{message}");
        assert_eq!(fs::read(&path).unwrap(), b"first");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn replaced_file_keeps_its_permissions() {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("rows");
        fs::write(&path, "old").unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        stage_text(&path, true, "new").commit().unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}
