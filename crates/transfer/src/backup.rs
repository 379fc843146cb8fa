//! `tidegate backup`, and the format of its file.
//!
//! A backup is one checksummed file. Its byte stream is the length-delimited messages of a dump.

use std::io::{BufRead, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use prost::Message;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_proto::{DumpHeader, DumpResponse};
use tidegate_store::file::{FileFormat, FileReader, FileWriter};

use crate::cluster::{Cluster, ClusterArgs};
use crate::dump::{Dump, DumpValidator, count_rows};
use crate::progress::{create_progress_bar, report_progress};
use crate::staging::StagedFile;

const BACKUP_FORMAT: FileFormat = FileFormat {
    magic: *b"TGBACKUP",
    version: 1,
};

/// The arguments of `tidegate backup`.
#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    /// The backup file to write
    file: PathBuf,
    /// Replace the file if it exists
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

fn write_message(writer: &mut FileWriter, message: &DumpResponse) -> Result<()> {
    writer.write_all(&(message.encoded_len() as u32).to_le_bytes())?;
    Ok(writer.write_all(&message.encode_to_vec())?)
}

fn read_message(reader: &mut FileReader) -> Result<Option<DumpResponse>> {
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
    Ok(Some(DumpResponse::decode(&bytes[..])?))
}

pub(crate) struct BackupReader {
    pub header: DumpHeader,
    reader: FileReader,
}

impl BackupReader {
    pub fn open(path: &Path) -> Result<Self> {
        let mut reader = FileReader::open(path, BACKUP_FORMAT).context("cannot open the backup")?;
        let header = read_message(&mut reader)?
            .and_then(|message| message.header)
            .context("the backup has no header")?;
        Ok(Self { header, reader })
    }

    /// Passes each message with rows to `consume`, and fails unless the file is complete.
    pub fn read_rows(mut self, mut consume: impl FnMut(DumpResponse) -> Result<()>) -> Result<()> {
        let mut validator = DumpValidator::new(&self.header);
        let (progress, mut row_count) = (create_progress_bar(Some(count_rows(&self.header))), 0);
        while let Some(message) = read_message(&mut self.reader)? {
            validator.check_message(&message)?;
            row_count += message.rows.len() as u64;
            consume(message)?;
            report_progress(&progress, row_count, row_count);
        }
        validator.check_end()
    }
}

/// Writes all collections, at one watermark that covers every acknowledged write, to one file.
pub fn run_backup(args: BackupArgs) -> Result<()> {
    let start = Instant::now();
    let cluster = Cluster::connect(&args.cluster)?;
    cluster.catch_interrupts()?;
    let staged = StagedFile::new(&args.file, args.overwrite)?;
    let mut writer = FileWriter::create(&staged.get_path(), BACKUP_FORMAT)?;
    writer.defer_sync();
    let mut dump = Dump::open(&cluster, "")?;
    write_message(
        &mut writer,
        &DumpResponse {
            header: Some(dump.header.clone()),
            ..DumpResponse::default()
        },
    )?;
    let (progress, mut row_count) = (create_progress_bar(Some(count_rows(&dump.header))), 0);
    while let Some(message) = dump.receive_message()? {
        write_message(&mut writer, &message)?;
        row_count += message.rows.len() as u64;
        report_progress(&progress, row_count, row_count);
    }
    writer.commit()?;
    staged.commit()?;
    drop(progress);
    eprintln!(
        "saved {row_count} rows of {} collections at watermark {} to {} in {:.1?}",
        dump.header.collections.len(),
        dump.header.watermark,
        args.file.display(),
        start.elapsed()
    );
    Ok(())
}
