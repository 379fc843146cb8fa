//! `tidegate restore`.
//!
//! The rows go to staging collections, and one command then gives those their final names. Until
//! that commits, the cluster's collections are unchanged. See `journal/atomic-restore.md`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use tidegate_core::ErrorCode;
use tidegate_core::command::restore::format_staging_name;
use tidegate_core::validation::quote;
use tidegate_proto::{
    CommitRestoreRequest, CreateCollectionRequest, DeleteCollectionRequest, DumpedCollection,
    RebuildIndexRequest, RestoredCollection, SearchRequest, Upsert,
};
use uuid::Uuid;

use crate::backup::BackupReader;
use crate::cluster::{Cluster, ClusterArgs, create_strong_read_options, read_with_retries};
use crate::keepalive::Keepalive;
use crate::upload::Uploader;

const UNCHANGED_MESSAGE: &str = "nothing was restored";

/// The arguments of `tidegate restore`.
#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    /// A file from `tidegate backup`
    file: PathBuf,
    /// Restore only this collection; can be repeated
    #[arg(long = "collection", value_name = "NAME")]
    collections: Vec<String>,
    /// Atomically replace the cluster's collections that have the names of restored ones
    #[arg(long)]
    replace: bool,
    /// Verify the file and list its collections, without contacting a cluster
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

struct StagedCollection<'a> {
    staging_name: String,
    source: &'a DumpedCollection,
}

/// The selected collections, by their index in the backup's header.
type StagedCollections<'a> = BTreeMap<usize, StagedCollection<'a>>;

/// Verifies a backup, then makes all its selected collections appear in a cluster at one timestamp.
pub fn run_restore(args: RestoreArgs) -> Result<()> {
    let start = Instant::now();
    let cluster = (!args.dry_run)
        .then(|| Cluster::connect(&args.cluster))
        .transpose()?;
    let backup = open_verified_backup(&args.file).context(UNCHANGED_MESSAGE)?;
    let header = backup.header.clone();
    let is_absent = |name: &&String| header.collections.iter().all(|other| other.name != **name);
    if let Some(name) = args.collections.iter().find(is_absent) {
        bail!(
            "the backup has no collection {}; --dry-run lists its collections",
            quote(name)
        );
    }
    let Some(cluster) = cluster else {
        println!(
            "{} is intact, at watermark {}",
            args.file.display(),
            header.watermark
        );
        for collection in &header.collections {
            println!(
                "{}: {} rows, dimension {}, {}",
                collection.name, collection.row_count, collection.dimension, collection.metric
            );
        }
        return Ok(());
    };

    let (restore_id, mut staged) = (Uuid::now_v7(), StagedCollections::new());
    for (index, source) in header.collections.iter().enumerate() {
        if args.collections.is_empty() || args.collections.contains(&source.name) {
            let staging_name = format_staging_name(restore_id, index);
            staged.insert(
                index,
                StagedCollection {
                    staging_name,
                    source,
                },
            );
        }
    }
    check_cluster(&cluster, &staged, args.replace).context(UNCHANGED_MESSAGE)?;
    cluster.catch_interrupts()?;
    let keepalive_name = format_staging_name(restore_id, header.collections.len());
    fill_collections(&cluster, backup, &staged, keepalive_name)
        .context(UNCHANGED_MESSAGE)
        .and_then(|()| commit_collections(&cluster, &staged, args.replace))
        .inspect_err(|_| delete_staging_collections(&cluster, &staged))?;
    let row_counts = staged.values().map(|staged| staged.source.row_count);
    eprintln!(
        "restored {} rows of {} collections from watermark {} in {:.1?}",
        row_counts.sum::<u64>(),
        staged.len(),
        header.watermark,
        start.elapsed()
    );
    Ok(())
}

/// Opens the file for both passes at the start, because a later backup may replace it at any time.
fn open_verified_backup(path: &Path) -> Result<BackupReader> {
    let (first_pass, second_pass) = (BackupReader::open(path)?, BackupReader::open(path)?);
    ensure!(
        first_pass.header == second_pass.header,
        "{} was replaced while it was being opened; repeat the command",
        path.display()
    );
    first_pass.read_rows(|_| Ok(()))?;
    Ok(second_pass)
}

/// Finds out before the upload whether the commit would be refused.
fn check_cluster(
    cluster: &Cluster,
    staged: &StagedCollections<'_>,
    is_replacing: bool,
) -> Result<()> {
    if !is_replacing {
        for existing in cluster.list_collections()? {
            if staged
                .values()
                .any(|staged| staged.source.name == existing.name)
            {
                bail!(
                    "collection {} exists; use a new cluster, or pass --replace",
                    quote(&existing.name)
                );
            }
        }
    }
    // An empty commit changes nothing.
    cluster
        .write(CommitRestoreRequest::default())
        .context("a restore needs a write key, and a leader with cluster version 2")?;
    Ok(())
}

fn fill_collections(
    cluster: &Cluster,
    backup: BackupReader,
    staged: &StagedCollections<'_>,
    keepalive_name: String,
) -> Result<()> {
    for collection in staged.values() {
        create_collection(cluster, collection)?;
    }
    let mut uploader: Option<(usize, Uploader<'_>)> = None;
    let mut keepalive = Keepalive::new(cluster, keepalive_name);
    backup.read_rows(|message| {
        let index = message.collection_index as usize;
        let Some(collection) = staged.get(&index) else {
            return Ok(keepalive.send_if_due()?);
        };
        if let Some((_, mut previous)) = uploader.take_if(|(other_index, _)| *other_index != index)
        {
            previous.flush()?;
        }
        let (_, uploader) = uploader
            .get_or_insert_with(|| (index, Uploader::new(cluster, &collection.staging_name)));
        message.rows.into_iter().try_for_each(|row| {
            uploader.push(Upsert {
                id: row.id,
                vector: row.vector,
                attributes: row.attributes,
            })
        })
    })?;
    if let Some((_, mut uploader)) = uploader {
        uploader.flush()?;
    }
    keepalive.record_progress();
    for collection in staged.values() {
        wait_for_index(cluster, collection, &mut keepalive)?;
    }
    Ok(())
}

fn create_collection(
    cluster: &Cluster,
    collection: &StagedCollection<'_>,
) -> tidegate_core::Result<()> {
    let StagedCollection {
        staging_name,
        source,
    } = collection;
    cluster.write(CreateCollectionRequest {
        collection: staging_name.clone(),
        dimension: source.dimension,
        metric: source.metric.clone(),
        ..CreateCollectionRequest::default()
    })?;
    if source.index.is_empty() {
        return Ok(());
    }
    let result = cluster.write(RebuildIndexRequest {
        collection: staging_name.clone(),
        index: source.index.clone(),
        ..RebuildIndexRequest::default()
    });
    match result {
        Err(error) if error.code == ErrorCode::PermissionDenied => {
            eprintln!(
                "collection {} gets the default kind of index; with an admin key, run `tidegate rebuild --index {}` on it",
                quote(&source.name),
                source.index
            );
            Ok(())
        }
        result => result.map(drop),
    }
}

/// Returns once a replica can search all rows, so that the others can forward searches to it.
fn wait_for_index(
    cluster: &Cluster,
    collection: &StagedCollection<'_>,
    keepalive: &mut Keepalive<'_>,
) -> Result<()> {
    let request = SearchRequest {
        collection: collection.staging_name.clone(),
        vector: vec![1.0; collection.source.dimension as usize],
        k: 1,
        options: Some(create_strong_read_options()),
        ..SearchRequest::default()
    };
    loop {
        keepalive.send_if_due()?;
        match cluster.run_until_interrupt(read_with_retries(&cluster.client, request.clone()))? {
            Err(error) if error.code == ErrorCode::NotReady => {
                eprintln!(
                    "waiting for the index of {}: {error}",
                    quote(&collection.source.name)
                );
            }
            result => return Ok(result.map(drop)?),
        }
    }
}

fn commit_collections(
    cluster: &Cluster,
    staged: &StagedCollections<'_>,
    is_replacing: bool,
) -> Result<()> {
    let collections = staged.values().map(|staged| RestoredCollection {
        staging_name: staged.staging_name.clone(),
        name: staged.source.name.clone(),
        row_count: staged.source.row_count,
    });
    let result = cluster.write(CommitRestoreRequest {
        collections: collections.collect(),
        replace: is_replacing,
        options: None,
    });
    match result {
        // An earlier attempt may have committed.
        Err(error) if error.code.is_retryable() || error.code == ErrorCode::RequestExpired => {
            Err(error).context("either all collections were restored or none; repeat the command")
        }
        result => result.map(drop).context(UNCHANGED_MESSAGE),
    }
}

/// Stops at the first failure: the cluster deletes abandoned staging collections itself.
fn delete_staging_collections(cluster: &Cluster, staged: &StagedCollections<'_>) {
    for collection in staged.values() {
        let result = cluster.write(DeleteCollectionRequest {
            collection: collection.staging_name.clone(),
            options: None,
        });
        if result.is_err_and(|error| error.code != ErrorCode::NotFound) {
            return;
        }
    }
}
