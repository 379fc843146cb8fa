//! Reads a backup from a file, a pipe or S3, and verifies it on the way.

use std::fs::File;
use std::io::{BufRead, IsTerminal, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use anyhow::{Context, Result, bail, ensure};
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_proto::DumpHeader;
use tidegate_store::file::FileReader;

use super::{BACKUP_FORMAT, OLDEST_FORMAT_VERSION};
use crate::dump::copy_messages;
use crate::dump_message::{DumpMessage, DumpValidator};
use crate::progress::create_progress_bar;
use crate::s3::{S3Object, is_s3_url};
use crate::stream::{get_input_name, open_input};

/// A backup of which nothing has been read.
pub(crate) struct BackupInput {
    name: PathBuf,
    source: Source,
}

enum Source {
    File(File),
    /// The URL is the name of the backup. It holds no connection, because a chain can be long.
    S3 {
        reports_retries: bool,
    },
}

fn describe_open_failure(name: &Path) -> String {
    format!("cannot open the backup: {}", name.display())
}

impl BackupInput {
    /// `reports_retries` selects whether failed S3 requests are printed.
    pub fn open(location: &Path, reports_retries: bool) -> Result<Self> {
        let name = get_input_name(location).to_owned();
        if is_s3_url(location) {
            let source = Source::S3 { reports_retries };
            return Ok(Self { name, source });
        }
        let file = open_input(location).with_context(|| describe_open_failure(&name))?;
        ensure!(
            !file.is_terminal(),
            "{} is a terminal; redirect a backup to it or name a file",
            name.display()
        );
        let source = Source::File(file);
        Ok(Self { name, source })
    }

    pub fn read_header(self) -> Result<BackupReader> {
        let (file, mut download, start) = match self.source {
            Source::File(mut file) => {
                let start = match file.metadata()?.is_file() {
                    true => Start::File(file.try_clone()?, file.stream_position()?),
                    false => Start::Stream,
                };
                (file, None, start)
            }
            Source::S3 { reports_retries } => {
                let start_download = || {
                    let mut object = S3Object::from_url(&self.name)?;
                    object.reports_retries = reports_retries;
                    object.start_download()
                };
                let (file, download) =
                    start_download().with_context(|| describe_open_failure(&self.name))?;
                (file, Some(download), Start::S3 { reports_retries })
            }
        };
        let read = || {
            let mut reader =
                FileReader::from_file(file, &self.name, BACKUP_FORMAT, OLDEST_FORMAT_VERSION)
                    .context("cannot open the backup")?;
            // The upload follows the verification.
            reader.retain_cache();
            let message = read_message(&mut reader)?;
            let header = message.and_then(|message| message.outline.header);
            Ok((reader, header.context("the backup has no header")?))
        };
        let (reader, mut header) = read().map_err(|error| find_cause(error, download.take()))?;
        // Backups before release 0.4 have no ids, and are part of no chain.
        for (number, collection) in (1..).zip(&mut header.collections) {
            collection.id = collection.id.max(number);
        }
        Ok(BackupReader {
            name: self.name,
            validator: DumpValidator::new(&header),
            header,
            final_header: None,
            state: ReaderState::Open(reader),
            start,
            download,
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

/// How to read a backup a second time.
enum Start {
    Stream,
    /// A regular file, and the offset of the backup in it.
    File(File, u64),
    S3 {
        reports_retries: bool,
    },
}

enum ReaderState {
    Open(FileReader),
    /// The download has been stopped after the header.
    Suspended(BackupInput),
    /// After the last message or an error.
    Closed,
}

pub(crate) struct BackupReader {
    /// Names the backup in messages.
    pub name: PathBuf,
    /// That of the current segment.
    pub header: DumpHeader,
    /// That of the last segment, if the backup was verified in advance.
    pub final_header: Option<DumpHeader>,
    state: ReaderState,
    validator: DumpValidator,
    start: Start,
    download: Option<JoinHandle<Result<()>>>,
}

impl BackupReader {
    /// Returns the next message, or `None` once the whole backup has been verified. A message with a
    /// header starts a segment.
    pub fn read_message(&mut self) -> Result<Option<DumpMessage>> {
        let mut reader = match std::mem::replace(&mut self.state, ReaderState::Closed) {
            ReaderState::Open(reader) => reader,
            ReaderState::Suspended(input) => {
                let reopened = input.read_header()?;
                let name = self.name.display();
                ensure!(reopened.header == self.header, "{name} has been replaced");
                *self = reopened;
                return self.read_message();
            }
            ReaderState::Closed => bail!("the backup is closed"),
        };
        let result = read_message(&mut reader);
        match result {
            Ok(Some(_)) => self.state = ReaderState::Open(reader),
            _ => drop(reader),
        }
        let message = result.map_err(|error| find_cause(error, self.download.take()))?;
        match message
            .as_ref()
            .and_then(|message| message.outline.header.clone())
        {
            Some(header) => (self.validator, self.header) = (DumpValidator::new(&header), header),
            None => self.validator.check_message(message.as_ref())?,
        }
        Ok(message)
    }

    /// Must precede the first message. Frees the buffers and connections of a download until that
    /// is read.
    pub fn suspend_download(mut self) -> Self {
        if let Start::S3 { reports_retries } = self.start {
            self.download = None;
            self.state = ReaderState::Suspended(BackupInput {
                name: self.name.clone(),
                source: Source::S3 { reports_retries },
            });
        }
        self
    }

    /// Reads to the end.
    pub fn verify_rows(&mut self) -> Result<()> {
        let progress = create_progress_bar(Some(self.validator.count_remaining_rows()));
        copy_messages(progress, || self.read_message(), |_| Ok(()))
    }

    /// Verifies a regular file and starts again. Any other backup is verified only as it is read.
    pub fn verify_in_advance(mut self) -> Result<Self> {
        let Start::File(file, offset) = &self.start else {
            return Ok(self);
        };
        let (mut file, offset) = (file.try_clone()?, *offset);
        self.verify_rows()?;
        file.seek(SeekFrom::Start(offset))?;
        let input = BackupInput {
            name: self.name,
            source: Source::File(file),
        };
        Ok(Self {
            final_header: Some(self.header),
            ..input.read_header()?
        })
    }
}
