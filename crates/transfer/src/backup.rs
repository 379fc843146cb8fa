//! `tidegate backup` and `tidegate restore`.
//!
//! A backup is one checksummed file. Its byte stream is the length-delimited messages of a dump.

use std::io::{BufRead, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use tidegate_core::ErrorCode;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::validation::quote;
use tidegate_proto::{
    Collection, CreateCollectionRequest, DeleteCollectionRequest, DumpHeader, DumpResponse,
    DumpedCollection, RebuildIndexRequest, Upsert,
};
use tidegate_store::file::{FileFormat, FileReader, FileWriter};

use crate::cluster::{Cluster, ClusterArgs};
use crate::dump::{Dump, DumpValidator, count_rows};
use crate::progress::{create_progress_bar, report_progress};
use crate::staging::StagedFile;
use crate::upload::Uploader;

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

/// The arguments of `tidegate restore`.
#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    /// A file from `tidegate backup`
    file: PathBuf,
    /// Restore only this collection; can be repeated
    #[arg(long = "collection", value_name = "NAME")]
    collections: Vec<String>,
    /// First delete the cluster's collections that have the names of restored ones
    #[arg(long)]
    replace: bool,
    /// Verify the file and list its collections, without contacting a cluster
    #[arg(long)]
    dry_run: bool,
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

/// Passes each message with rows to `consume`, and returns the header if the file is complete.
fn read_backup(
    path: &Path,
    mut consume: impl FnMut(DumpResponse) -> Result<()>,
) -> Result<DumpHeader> {
    let mut reader = FileReader::open(path, BACKUP_FORMAT).context("cannot open the backup")?;
    let header = read_message(&mut reader)?
        .and_then(|message| message.header)
        .context("the backup has no header")?;
    let mut validator = DumpValidator::new(&header);
    let (progress, mut row_count) = (create_progress_bar(Some(count_rows(&header))), 0);
    while let Some(message) = read_message(&mut reader)? {
        validator.check_message(&message)?;
        row_count += message.rows.len() as u64;
        consume(message)?;
        report_progress(&progress, row_count, row_count);
    }
    validator.check_end()?;
    Ok(header)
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

/// Verifies a backup, then creates its collections in a cluster and writes their rows.
pub fn run_restore(args: RestoreArgs) -> Result<()> {
    let start = Instant::now();
    let cluster = (!args.dry_run)
        .then(|| Cluster::connect(&args.cluster))
        .transpose()?;
    let header = read_backup(&args.file, |_| Ok(())).context("nothing was restored")?;
    let collections = &header.collections;
    if let Some(name) = args
        .collections
        .iter()
        .find(|&name| collections.iter().all(|other| other.name != *name))
    {
        bail!(
            "the backup has no collection {}; --dry-run lists its collections",
            quote(name)
        );
    }
    let is_selected = |collection: &&DumpedCollection| {
        args.collections.is_empty() || args.collections.contains(&collection.name)
    };
    let Some(cluster) = cluster else {
        println!(
            "{} is intact, at watermark {}",
            args.file.display(),
            header.watermark
        );
        for DumpedCollection {
            name,
            dimension,
            metric,
            row_count,
            ..
        } in collections
        {
            println!("{name}: {row_count} rows, dimension {dimension}, {metric}");
        }
        return Ok(());
    };

    let selected: Vec<_> = collections.iter().filter(is_selected).collect();
    create_collections(&cluster, &selected, args.replace)?;
    let mut uploader: Option<(u32, Uploader<'_>)> = None;
    let mut row_count = 0;
    let upload_rows = |message: DumpResponse| {
        let index = message.collection_index;
        let Some(collection) = collections.get(index as usize).filter(is_selected) else {
            return Ok(());
        };
        if let Some((_, mut previous)) = uploader.take_if(|(other_index, _)| *other_index != index)
        {
            previous.flush()?;
        }
        let (_, uploader) =
            uploader.get_or_insert_with(|| (index, Uploader::new(&cluster, &collection.name)));
        row_count += message.rows.len();
        let mut rows = message.rows.into_iter();
        rows.try_for_each(|row| {
            uploader.push(Upsert {
                id: row.id,
                vector: row.vector,
                attributes: row.attributes,
            })
        })
    };
    read_backup(&args.file, upload_rows)
        .and_then(|_| uploader.map_or(Ok(()), |(_, mut uploader)| uploader.flush()))
        .context("the restore is incomplete; repeat it with --replace")?;
    eprintln!(
        "restored {row_count} rows of {} collections from watermark {} in {:.1?}",
        selected.len(),
        header.watermark,
        start.elapsed()
    );
    Ok(())
}

/// Changes nothing if a name is taken and `is_replacing` is false.
fn create_collections(
    cluster: &Cluster,
    collections: &[&DumpedCollection],
    is_replacing: bool,
) -> Result<()> {
    let mut existing = cluster.list_collections()?;
    existing.retain(|collection| {
        collections
            .iter()
            .any(|other| other.name == collection.name)
    });
    for Collection { name, .. } in existing {
        ensure!(
            is_replacing,
            "collection {} exists, so nothing was restored; use a new cluster, or pass --replace to delete it first",
            quote(&name)
        );
        cluster.write(DeleteCollectionRequest {
            collection: name,
            ..DeleteCollectionRequest::default()
        })?;
    }
    for collection in collections {
        cluster.write(CreateCollectionRequest {
            collection: collection.name.clone(),
            dimension: collection.dimension,
            metric: collection.metric.clone(),
            ..CreateCollectionRequest::default()
        })?;
        if !collection.index.is_empty() {
            restore_index_kind(cluster, collection)?;
        }
    }
    Ok(())
}

/// Needs an admin key. A weaker one may already have deleted collections, so the restore continues.
fn restore_index_kind(
    cluster: &Cluster,
    collection: &DumpedCollection,
) -> tidegate_core::Result<()> {
    let result = cluster.write(RebuildIndexRequest {
        collection: collection.name.clone(),
        index: collection.index.clone(),
        ..RebuildIndexRequest::default()
    });
    match result {
        Err(error) if error.code == ErrorCode::PermissionDenied => {
            eprintln!(
                "collection {} gets the default kind of index; with an admin key, run `tidegate rebuild --index {}` on it",
                quote(&collection.name),
                collection.index
            );
            Ok(())
        }
        result => result.map(drop),
    }
}
