//! `tidegate restore`.
//!
//! The rows go to staging collections, and one command then gives those their final names. Until
//! that commits, the cluster's collections are unchanged. See `journal/decisions/rows/atomic-restore.md`.

mod chain;
mod pruning;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tidegate_core::ErrorCode;
use tidegate_core::command::restore::{format_staging_name, is_staging_name};
use tidegate_core::validation::{quote, validate_collection_name};
use tidegate_proto::{
    CommitRestoreRequest, CreateCollectionRequest, DeleteCollectionRequest, DumpHeader,
    DumpedCollection, RebuildIndexRequest, RestoredCollection, SearchRequest, TextAttributes,
    UpdateCollectionRequest, Upsert,
};
use tokio::sync::mpsc;
use uuid::Uuid;

use self::chain::{Step, check_chain, spawn_reader};
use self::pruning::Pruner;
use crate::backup::{BackupInput, BackupReader};
use crate::cluster::{Cluster, ClusterArgs, create_strong_read_options, read_with_retries};
use crate::dump_message::DumpValidator;
use crate::keepalive::Keepalive;
use crate::progress::{create_progress_bar, print_message, report_progress};
use crate::upload::Uploader;

const UNCHANGED_MESSAGE: &str = "nothing was restored";
/// The wait for the next message of the backup after which a keepalive may be due.
const INPUT_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The arguments of `tidegate restore`.
#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    /// A full backup: a file, a pipe, - for standard input, or s3://BUCKET/KEY
    full: PathBuf,
    /// Its increments, each based on the one before it
    #[arg(value_name = "INCREMENT")]
    increments: Vec<PathBuf>,
    /// Restore only this collection; can be repeated
    #[arg(long = "collection", value_name = "NAME")]
    collections: Vec<String>,
    /// Give the one --collection this name, and none of its aliases
    #[arg(long = "as", value_name = "OTHER")]
    target_name: Option<String>,
    /// Atomically replace the cluster's collections that have the names of restored ones
    #[arg(long)]
    replace: bool,
    /// Verify the backups and list the collections, without contacting a cluster
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

impl RestoreArgs {
    /// Returns the name that `source` gets in the cluster.
    fn get_target_name<'a>(&'a self, source: &'a DumpedCollection) -> &'a str {
        self.target_name.as_ref().unwrap_or(&source.name)
    }

    fn check_target_name(&self) -> Result<()> {
        let Some(name) = &self.target_name else {
            return Ok(());
        };
        ensure!(
            self.collections.len() == 1,
            "--as needs exactly one --collection, got {}",
            self.collections.len()
        );
        validate_collection_name(name).context("--as")?;
        ensure!(
            !is_staging_name(name),
            "--as: {} is reserved for the hidden collections of a restore",
            quote(name)
        );
        Ok(())
    }
}

struct StagedCollection {
    staging_name: String,
    source: DumpedCollection,
}

/// The selected collections, by their ids in the backup.
type StagedCollections = BTreeMap<u64, StagedCollection>;

/// Verifies a chain of backups, then makes the selected collections of the last one appear in a cluster
/// at one timestamp.
pub fn run_restore(args: RestoreArgs) -> Result<()> {
    args.check_target_name()?;
    let start = Instant::now();
    let locations = [&args.full].into_iter().chain(&args.increments);
    let inputs = locations.map(|location| BackupInput::open(location, true));
    let inputs = inputs.collect::<Result<_>>().context(UNCHANGED_MESSAGE)?;
    let cluster = (!args.dry_run)
        .then(|| Cluster::connect(&args.cluster))
        .transpose()?;
    let mut backups = open_backups(inputs, args.dry_run).context(UNCHANGED_MESSAGE)?;
    let last = backups.last().expect("there is a full backup");
    ensure!(
        !args.replace || last.header.scope.is_empty(),
        "{UNCHANGED_MESSAGE}: the backup has only the rows of the scope {}, so --replace would delete all others",
        last.header.scope
    );
    if let Some(final_header) = &last.final_header {
        check_selection(final_header.collections.iter(), &args)?;
    }
    let selected = select_collections(last.final_header.as_ref().unwrap_or(&last.header), &args);
    let header = last.header.clone();
    let Some(cluster) = cluster else {
        let result = backups.iter_mut().try_for_each(BackupReader::verify_rows);
        result.context(UNCHANGED_MESSAGE)?;
        let last = &backups[backups.len() - 1];
        check_selection(last.header.collections.iter(), &args)?;
        return print_collections(&last.name, &last.header).context("cannot write standard output");
    };

    check_cluster(&cluster, &selected, &args).context(UNCHANGED_MESSAGE)?;
    cluster.catch_interrupts()?;
    let mut restore = Restore {
        cluster: &cluster,
        args: &args,
        id: Uuid::now_v7(),
        staged: StagedCollections::new(),
        created_count: 0,
        watermark: header.watermark,
    };
    restore
        .define_collections(&header)
        .and_then(|()| restore.fill_collections(backups))
        .and_then(|()| check_selection(restore.staged.values().map(|staged| &staged.source), &args))
        .and_then(|()| restore.skip_foreign_aliases())
        .context(UNCHANGED_MESSAGE)
        .and_then(|()| commit_collections(&cluster, &restore.staged, &args))
        .inspect_err(|_| delete_staging_collections(&cluster, &restore.staged))?;
    let row_counts = restore
        .staged
        .values()
        .map(|staged| staged.source.row_count);
    print_message(format_args!(
        "restored {} rows of {} collections from watermark {} in {:.1?}",
        row_counts.sum::<u64>(),
        restore.staged.len(),
        restore.watermark,
        start.elapsed()
    ));
    Ok(())
}

/// Checks the chain, and verifies regular files before their upload. Any other backup is verified
/// during the upload, which also precedes the commit.
fn open_backups(inputs: Vec<BackupInput>, is_dry_run: bool) -> Result<Vec<BackupReader>> {
    let read_header = |input: BackupInput| input.read_header().map(BackupReader::suspend_download);
    let backups = inputs.into_iter().map(read_header);
    let backups = backups.collect::<Result<Vec<_>>>()?;
    check_chain(&backups)?;
    if is_dry_run {
        return Ok(backups);
    }
    backups
        .into_iter()
        .map(BackupReader::verify_in_advance)
        .collect()
}

/// Checks `--collection` against the `collections` of the last segment. Earlier ones may lack a name.
fn check_selection<'a>(
    collections: impl Iterator<Item = &'a DumpedCollection> + Clone,
    args: &RestoreArgs,
) -> Result<()> {
    for name in &args.collections {
        ensure!(
            collections.clone().any(|other| other.name == *name),
            "the backup has no collection {}; --dry-run lists its collections",
            quote(name)
        );
    }
    Ok(())
}

/// Returns the collections of `header` that `--collection` selects.
fn select_collections(header: &DumpHeader, args: &RestoreArgs) -> Vec<DumpedCollection> {
    let is_selected = |source: &&DumpedCollection| {
        args.collections.is_empty() || args.collections.contains(&source.name)
    };
    let mut selected = Vec::from_iter(header.collections.iter().filter(is_selected).cloned());
    // Applications that use an alias must keep reaching the live collection.
    for source in &mut selected {
        if args.get_target_name(source) != source.name {
            source.aliases.clear();
        }
    }
    selected
}

fn print_collections(name: &Path, header: &DumpHeader) -> io::Result<()> {
    let mut stdout = io::BufWriter::new(io::stdout());
    writeln!(
        stdout,
        "{} is intact, at watermark {}",
        name.display(),
        header.watermark
    )?;
    for collection in &header.collections {
        writeln!(
            stdout,
            "{}: {} rows, dimension {}, {}",
            collection.name, collection.row_count, collection.dimension, collection.metric
        )?;
    }
    stdout.flush()
}

/// Finds out before the upload whether the commit would be refused.
fn check_cluster(
    cluster: &Cluster,
    selected: &[DumpedCollection],
    args: &RestoreArgs,
) -> Result<()> {
    if !args.replace {
        for existing in cluster.list_collections()? {
            if (selected.iter()).any(|source| args.get_target_name(source) == existing.name) {
                bail!(
                    "collection {} exists; use a new cluster, or pass --replace, or another name with --as",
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

struct Restore<'a> {
    cluster: &'a Cluster,
    args: &'a RestoreArgs,
    id: Uuid,
    staged: StagedCollections,
    /// Numbers the staging collections.
    created_count: usize,
    watermark: u64,
}

impl Restore<'_> {
    fn create_staging_name(&mut self) -> String {
        self.created_count += 1;
        format_staging_name(self.id, self.created_count - 1)
    }

    /// Gives the staging collections the definitions in `header`.
    fn define_collections(&mut self, header: &DumpHeader) -> Result<()> {
        let selected = select_collections(header, self.args).into_iter();
        let selected = BTreeMap::from_iter(selected.map(|source| (source.id, source)));
        let dropped = self
            .staged
            .extract_if(.., |id, _| !selected.contains_key(id));
        delete_staging_collections(self.cluster, &dropped.collect());
        for (id, source) in selected {
            let previous = self.staged.remove(&id);
            let staging_name = match &previous {
                Some(previous) => previous.staging_name.clone(),
                None => self.create_staging_name(),
            };
            let collection = StagedCollection {
                staging_name,
                source,
            };
            let collection = self.staged.entry(id).or_insert(collection);
            define_collection(
                self.cluster,
                collection,
                previous.map(|previous| previous.source),
            )?;
        }
        self.watermark = header.watermark;
        Ok(())
    }

    /// With `--collection`, an alias that has moved to a collection outside the restore stays there.
    fn skip_foreign_aliases(&mut self) -> Result<()> {
        let names = &self.args.collections;
        if names.is_empty() {
            return Ok(());
        }
        let mut others = self.cluster.list_collections()?;
        others.retain(|other| !names.contains(&other.name));
        for staged in self.staged.values_mut() {
            staged.source.aliases.retain(|alias| {
                let owner = others.iter().find(|other| other.aliases.contains(alias));
                if let Some(owner) = owner {
                    let (alias, name) = (quote(alias), quote(&owner.name));
                    print_message(format_args!("alias {alias} stays with collection {name}"));
                }
                owner.is_none()
            });
        }
        Ok(())
    }

    fn fill_collections(&mut self, backups: Vec<BackupReader>) -> Result<()> {
        let (cluster, mut may_overwrite) = (self.cluster, backups.len() > 1);
        let mut uploader: Option<(u64, Uploader<'_>)> = None;
        let mut pruner: Option<(u64, Pruner<'_>)> = None;
        let mut keepalive = Keepalive::new(cluster, self.create_staging_name());
        let count_rows =
            |backup: &BackupReader| DumpValidator::new(&backup.header).count_remaining_rows();
        let progress = create_progress_bar(Some(backups.iter().map(count_rows).sum()));
        let (mut steps, mut row_count) = (spawn_reader(backups), 0);
        loop {
            let step = receive_step(cluster, &mut steps, &mut keepalive)?;
            let is_finished = |(id, _): &mut (u64, _)| !matches!(step, Some(Step::Upsert(next_id, _)) if next_id == *id);
            if let Some((_, mut uploader)) = uploader.take_if(is_finished) {
                uploader.flush()?;
            }
            if let Some(Step::Upsert(_, rows)) = &step {
                row_count += rows.len() as u64;
                report_progress(&progress, row_count, row_count);
            }
            match step {
                None => break,
                Some(Step::Upsert(id, rows)) if let Some(collection) = self.staged.get(&id) => {
                    let (_, uploader) = uploader.get_or_insert_with(|| {
                        (id, Uploader::new(cluster, &collection.staging_name))
                    });
                    rows.into_iter().try_for_each(|row| {
                        uploader.push(Upsert {
                            id: row.id,
                            vector: row.vector,
                            attributes: row.attributes,
                        })
                    })?;
                    if !may_overwrite {
                        keepalive.record_progress();
                    }
                }
                Some(Step::Prune(id, watermark, listing))
                    if let Some(collection) = self.staged.get(&id) =>
                {
                    let (name, row_count) = (&collection.staging_name, collection.source.row_count);
                    let (_, pruner) = match &mut pruner {
                        Some(current) if current.0 == id => current,
                        other => other.insert((id, Pruner::new(cluster, name, row_count)?)),
                    };
                    pruner.apply_listing(&listing, watermark)?;
                }
                Some(Step::Redefine(header)) => {
                    (pruner, may_overwrite) = (None, true);
                    self.define_collections(&header)?;
                }
                Some(_) => {}
            }
            keepalive.send_if_due()?;
        }
        drop(progress);
        keepalive.record_progress();
        for collection in self.staged.values() {
            wait_for_index(cluster, collection, &mut keepalive)?;
        }
        Ok(())
    }
}

/// Waits for the reader, and meanwhile handles signals and keeps the staging collections alive.
fn receive_step(
    cluster: &Cluster,
    messages: &mut mpsc::Receiver<Result<Option<Step>>>,
    keepalive: &mut Keepalive<'_>,
) -> Result<Option<Step>> {
    loop {
        let message = async { tokio::time::timeout(INPUT_POLL_INTERVAL, messages.recv()).await };
        match cluster.run_until_interrupt(message)? {
            Ok(message) => return message.context("the thread that reads the backup has ended")?,
            Err(_) => keepalive.send_if_due()?,
        }
    }
}

/// Creates `collection`, or changes the `previous` definition that it has.
fn define_collection(
    cluster: &Cluster,
    collection: &StagedCollection,
    previous: Option<DumpedCollection>,
) -> tidegate_core::Result<()> {
    let StagedCollection {
        staging_name,
        source,
    } = collection;
    match &previous {
        None => drop(cluster.write(CreateCollectionRequest {
            collection: staging_name.clone(),
            dimension: source.dimension,
            metric: source.metric.clone(),
            vector_type: source.vector_type.clone(),
            text_attributes: source.text_attributes.clone(),
            tenant_attribute: source.tenant_attribute.clone(),
            ..CreateCollectionRequest::default()
        })?),
        Some(previous) if previous.text_attributes != source.text_attributes => {
            let names = source.text_attributes.clone();
            cluster.write(UpdateCollectionRequest {
                expected_text_attributes: None,
                collection: staging_name.clone(),
                text_attributes: Some(TextAttributes { names }),
                options: None,
            })?;
        }
        Some(_) => {}
    }
    if source.index == previous.unwrap_or_default().index {
        return Ok(());
    }
    let result = cluster.write(RebuildIndexRequest {
        collection: staging_name.clone(),
        index: source.index.clone(),
        ..RebuildIndexRequest::default()
    });
    match result {
        Err(error) if error.code == ErrorCode::PermissionDenied => {
            print_message(format_args!(
                "collection {} gets the default kind of index; with an admin key, run `tidegate rebuild --index {}` on it",
                quote(&source.name),
                source.index
            ));
            Ok(())
        }
        result => result.map(drop),
    }
}

/// Returns once a replica can search all rows, so that the others can forward searches to it.
fn wait_for_index(
    cluster: &Cluster,
    collection: &StagedCollection,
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
        match cluster.run_until_interrupt(read_with_retries(&cluster.session, request.clone()))? {
            Err(error) if error.code == ErrorCode::NotReady => {
                print_message(format_args!(
                    "waiting for the index of {}: {error}",
                    quote(&collection.source.name)
                ));
            }
            result => return Ok(result.map(drop)?),
        }
    }
}

fn commit_collections(
    cluster: &Cluster,
    staged: &StagedCollections,
    args: &RestoreArgs,
) -> Result<()> {
    let collections = staged.values().map(|staged| RestoredCollection {
        staging_name: staged.staging_name.clone(),
        name: args.get_target_name(&staged.source).to_owned(),
        row_count: staged.source.row_count,
        aliases: staged.source.aliases.clone(),
    });
    let result = cluster.write(CommitRestoreRequest {
        collections: collections.collect(),
        replace: args.replace,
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
fn delete_staging_collections(cluster: &Cluster, staged: &StagedCollections) {
    for collection in staged.values() {
        let result = cluster.write_without_token(DeleteCollectionRequest {
            collection: collection.staging_name.clone(),
            options: None,
        });
        if result.is_err_and(|error| error.code != ErrorCode::NotFound) {
            return;
        }
    }
}
