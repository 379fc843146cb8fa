//! Reads a backup from a file, a pipe or S3, and verifies it on the way.

use std::fs::File;
use std::io::{BufRead, IsTerminal, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_proto::DumpHeader;
use tidegate_store::file::FileReader;

use super::{BACKUP_FORMAT, OLDEST_FORMAT_VERSION};
use crate::dump::copy_messages;
use crate::dump_message::{DumpMessage, DumpValidator};
use crate::progress::create_progress_bar;
use crate::s3::S3Object;
use crate::stream::{get_input_name, open_input};

/// An open backup of which nothing has been read.
pub(crate) struct BackupInput {
    name: PathBuf,
    file: File,
    download: Option<JoinHandle<Result<()>>>,
}

impl BackupInput {
    pub fn open(location: &Path) -> Result<Self> {
        let open = || match S3Object::from_location(location)? {
            Some(object) => object
                .start_download()
                .map(|(file, thread)| (file, Some(thread))),
            None => Ok((open_input(location)?, None)),
        };
        let name = get_input_name(location).to_owned();
        let (file, download) =
            open().with_context(|| format!("cannot open the backup: {}", name.display()))?;
        ensure!(
            !file.is_terminal(),
            "{} is a terminal; redirect a backup to it or name a file",
            name.display()
        );
        Ok(Self {
            name,
            file,
            download,
        })
    }

    pub fn read_header(mut self) -> Result<BackupReader> {
        let start = match self.file.metadata()?.is_file() {
            true => Some((self.file.try_clone()?, self.file.stream_position()?)),
            false => None,
        };
        let read = || {
            let mut reader =
                FileReader::from_file(self.file, &self.name, BACKUP_FORMAT, OLDEST_FORMAT_VERSION)
                    .context("cannot open the backup")?;
            // The upload follows the verification.
            reader.retain_cache();
            let message = read_message(&mut reader)?;
            let header = message.and_then(|message| message.outline.header);
            Ok((reader, header.context("the backup has no header")?))
        };
        let (reader, mut header) =
            read().map_err(|error| find_cause(error, self.download.take()))?;
        // Backups before release 0.4 have no ids, and are part of no chain.
        for (number, collection) in (1..).zip(&mut header.collections) {
            collection.id = collection.id.max(number);
        }
        Ok(BackupReader {
            name: self.name,
            validator: DumpValidator::new(&header),
            header,
            final_header: None,
            reader: Some(reader),
            start,
            download: self.download,
        })
    }
}

/// Prefers the error of `download`, which its reader sees as a truncation. The pipe must be closed.
fn find_cause(error: anyhow::Error, download: Option<JoinHandle<Result<()>>>) -> anyhow::Error {
    match download.map(JoinHandle::join) {
        Some(Ok(Err(cause))) => cause.context("cannot download the backup"),
        _ => error,
    }
}

fn read_message(reader: &mut FileReader) -> Result<Option<DumpMessage>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut length = [0; 4];
    reader.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    ensure!(
        length <= MAX_REQUEST_BYTES,
        "a message has the invalid length {length}"
    );
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes)?;
    Ok(Some(DumpMessage::parse(bytes.into())?))
}

pub(crate) struct BackupReader {
    /// Names the backup in messages.
    pub name: PathBuf,
    /// That of the current segment.
    pub header: DumpHeader,
    /// That of the last segment, if the backup was verified in advance.
    pub final_header: Option<DumpHeader>,
    /// Absent after an error.
    reader: Option<FileReader>,
    validator: DumpValidator,
    /// A regular file, and the offset of the backup in it.
    start: Option<(File, u64)>,
    download: Option<JoinHandle<Result<()>>>,
}

impl BackupReader {
    /// Returns the next message, or `None` once the whole backup has been verified. A message with a
    /// header starts a segment.
    pub fn read_message(&mut self) -> Result<Option<DumpMessage>> {
        let reader = self.reader.as_mut().context("the backup is unreadable")?;
        let message = read_message(reader).map_err(|error| {
            self.reader = None;
            find_cause(error, self.download.take())
        })?;
        match message
            .as_ref()
            .and_then(|message| message.outline.header.clone())
        {
            Some(header) => (self.validator, self.header) = (DumpValidator::new(&header), header),
            None => self.validator.check_message(message.as_ref())?,
        }
        Ok(message)
    }

    /// Reads to the end.
    pub fn verify_rows(&mut self) -> Result<()> {
        let progress = create_progress_bar(Some(self.validator.count_remaining_rows()));
        copy_messages(progress, || self.read_message(), |_| Ok(()))
    }

    /// Verifies a regular file and starts again. Any other backup is verified only as it is read.
    pub fn verify_in_advance(mut self) -> Result<Self> {
        let Some((mut file, offset)) = self.start.take() else {
            return Ok(self);
        };
        self.verify_rows()?;
        file.seek(SeekFrom::Start(offset))?;
        let input = BackupInput {
            name: self.name,
            file,
            download: None,
        };
        Ok(Self {
            final_header: Some(self.header),
            ..input.read_header()?
        })
    }
}
