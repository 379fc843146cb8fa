//! `tidegate backup`, and the format of a backup.
//!
//! A backup is one checksummed file, whose byte stream is the length-delimited messages of one or more
//! dumps, its *segments*. Each has the rows that the base backup and the earlier segments lack. A
//! segment that has any such predecessor also lists all ids. Only the last segment must be complete,
//! and the backup has the state at its watermark. A complete segment ends with its [`VersionList`].
//! See `journal/decisions/rows/incremental-backups.md`.

mod multipart;
mod output;
mod reader;
mod sink;
mod versions;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidegate_proto::{DumpHeader, DumpRequest};
use tidegate_store::file::{FileFormat, FileSummary};
use uuid::Uuid;

use self::multipart::{LostUpload, Upload, UploadState};
use self::output::BackupOutput;
pub(crate) use self::reader::{BackupInput, BackupReader};
use self::sink::{PartialFile, Sink, VERSIONS_SUFFIX, append_suffix, create_sink};
use self::versions::VersionList;
use crate::cluster::{Cluster, ClusterArgs};
use crate::connection::refresh_members;
use crate::dump::{Dump, copy_messages};
use crate::dump_message::DumpMessage;
use crate::output::{Output, OutputReporter};
use crate::progress::print_message;
use crate::s3::{S3Object, is_s3_url};
use crate::stale::describe_staleness;
use crate::stream::{get_output_name, is_stream};

const BACKUP_FORMAT: FileFormat = FileFormat {
    magic: *b"TGBACKUP",
    version: 3,
};
/// Version 1 has a single segment, without ids. Version 2 has no collection with tenants, whose ids
/// its readers would misread.
const OLDEST_FORMAT_VERSION: u32 = 1;

/// The state for `--resume` is saved whenever the backup has doubled, from this size on.
const MIN_SAVE_INTERVAL_BYTES: u64 = 4 << 20;
/// Ends a backup whose failures, or the cluster's writes, outpace it.
const MAX_ATTEMPTS_WITHOUT_PROGRESS: usize = 20;
/// An interrupted backup waits this long for a node.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

/// The arguments of `tidegate backup`.
#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    /// The file or pipe to write, - for standard output, or s3://BUCKET/KEY
    target: PathBuf,
    /// Save only the changes since this backup or increment of the same cluster
    #[arg(long, value_name = "EARLIER")]
    base: Option<PathBuf>,
    /// Keep an unfinished backup beside the target, and continue one that is there
    #[arg(long)]
    resume: bool,
    /// Replace the target if it exists
    #[arg(long)]
    overwrite: bool,
    /// Save the newest rows that a running node has, even without a quorum; acknowledged writes may be missing
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// What the next segment depends on. `--resume` stores it.
#[derive(Default, Serialize, Deserialize)]
struct ResumeState {
    backup_id: String,
    base_id: String,
    /// The cluster id and the epoch of the base or of the first segment.
    history: Option<(u64, u32)>,
    /// Their [`DumpHeader::scope`].
    #[serde(default)]
    scope: Option<String>,
    /// By collection id: the backup or its base has every live row through this timestamp.
    saved_timestamps: BTreeMap<u64, u64>,
    /// That of the bytes which were durable when this state was last saved.
    summary: FileSummary,
    /// Whether a node has reported that the rows it sent may be wrong.
    #[serde(default)]
    has_suspect_rows: bool,
    #[serde(flatten)]
    upload: UploadState,
}

impl ResumeState {
    /// `base` is the header of the base's last segment.
    fn from_base(base: Option<&DumpHeader>) -> Self {
        let backup_id = Uuid::now_v7().to_string();
        let Some(header) = base else {
            return Self {
                backup_id,
                ..Self::default()
            };
        };
        let ids = header.collections.iter().map(|collection| collection.id);
        Self {
            backup_id,
            history: Some((header.cluster_id, header.epoch)),
            saved_timestamps: ids.map(|id| (id, header.watermark)).collect(),
            base_id: header.backup_id.clone(),
            scope: Some(header.scope.clone()),
            ..Self::default()
        }
    }

    /// Timestamps are comparable only within one cluster and epoch.
    fn check_history(&mut self, header: &DumpHeader) -> Result<()> {
        let (cluster_id, epoch) = *self
            .history
            .get_or_insert((header.cluster_id, header.epoch));
        ensure!(
            cluster_id == header.cluster_id,
            "the earlier backup is of cluster {cluster_id:016x}, not {:016x}; start a full backup",
            header.cluster_id
        );
        ensure!(
            epoch == header.epoch,
            "the cluster has had a forced recovery since the earlier backup; start a full backup"
        );
        let scope = self.scope.get_or_insert_with(|| header.scope.clone());
        ensure!(
            *scope == header.scope,
            "the earlier backup's API key has the scope {scope:?}, and this one {:?}; start a full backup",
            header.scope
        );
        Ok(())
    }
}

/// Refuses a key that may not read all collections of the `earlier` segment, if there is one. A
/// restore would take the others for deleted.
fn check_key_collections(earlier: &DumpHeader, header: &DumpHeader) -> Result<()> {
    if let Some(allowed) = header
        .key_collections
        .as_ref()
        .filter(|_| earlier.has_versions)
    {
        let earlier_names = earlier.key_collections.as_ref().map(|list| &list.names);
        ensure!(
            earlier_names
                .is_some_and(|names| names.iter().all(|name| allowed.names.contains(name))),
            "the API key is limited to the collections {:?}, and that of the earlier backup could read others; \
             use that key, or start a full backup",
            allowed.names
        );
    }
    Ok(())
}

struct BackupWriter {
    output: BackupOutput,
    /// The context of an error of `output`.
    error_context: String,
    state: ResumeState,
    saved_bytes: u64,
    written_row_count: u64,
    /// Those of the latest segment, or else of the base. The backup and its base have each of these
    /// rows through `state.saved_timestamps`.
    versions: VersionList,
    /// Where `--resume` keeps `versions`.
    versions_location: Option<PathBuf>,
    has_saved_versions: bool,
    /// Whether the node of the latest dump lists row versions, without which no segment can follow.
    can_continue: bool,
    allows_stale: bool,
}

/// Writes a backup without rows at `location`, from which a later command can read `versions`.
fn save_versions(versions: &mut VersionList, location: &Path) -> Result<()> {
    let mut header = DumpHeader {
        has_listing: false,
        ..versions.header.clone()
    };
    for collection in &mut header.collections {
        collection.omitted_row_count = collection.row_count;
    }
    let mut output = BackupOutput::new(create_sink(location)?, None);
    output.write_header(header)?;
    output.write_versions(versions)?;
    output.commit().map(drop)
}

impl BackupWriter {
    fn write_message(&mut self, collection_id: u64, message: &DumpMessage) -> Result<()> {
        self.output.write_message(&message.bytes)?;
        self.written_row_count += message.outline.rows.len() as u64;
        if let Some(row) = message.outline.rows.last() {
            // The next message may have further rows of the same write.
            let timestamp = row.commit_timestamp - 1;
            self.state.saved_timestamps.insert(collection_id, timestamp);
        }
        let interval = self.saved_bytes.max(MIN_SAVE_INTERVAL_BYTES);
        let summary = self.output.summary;
        if let Some(max_interval) = self.output.sink.get_max_save_interval_bytes()
            && self.can_continue
            && summary.size_bytes >= self.saved_bytes + interval.min(max_interval)
            && let Some(location) = &self.versions_location
        {
            // The new versions are valid for the previous state too, so they are saved first.
            if !std::mem::replace(&mut self.has_saved_versions, true) {
                save_versions(&mut self.versions, location)?;
            }
            (self.saved_bytes, self.state.summary) = (summary.size_bytes, summary);
            self.output.sink.save_state(&mut self.state)?;
        }
        Ok(())
    }

    fn create_request(&self) -> DumpRequest {
        DumpRequest {
            base_timestamps: self.state.saved_timestamps.clone().into_iter().collect(),
            include_listing: self.state.history.is_some(),
            include_versions: true,
            refuse_disputed: true,
            allow_stale: self.allows_stale,
            max_cluster_version: tidegate_core::ClusterVersion::CURRENT.to_number(),
            ..DumpRequest::default()
        }
    }

    /// Writes `dump` as a segment, and returns its header.
    fn write_segment(
        &mut self,
        mut dump: Dump<'_>,
        reporter: &OutputReporter,
    ) -> Result<DumpHeader> {
        self.state.check_history(&dump.header)?;
        check_key_collections(&self.versions.header, &dump.header)?;
        let (watermark, earlier_watermark) =
            (dump.header.watermark, self.versions.header.watermark);
        ensure!(
            !self.allows_stale || watermark >= earlier_watermark,
            "the newest running node has watermark {watermark}, and the earlier backup the later \
             {earlier_watermark}; keep that backup, or start a full one"
        );
        self.can_continue = dump.header.has_versions;
        if dump.header.has_versions {
            self.versions = VersionList::receive_from_dump(&mut dump, &mut self.versions)?;
            self.has_saved_versions = false;
        }
        let header = DumpHeader {
            backup_id: self.state.backup_id.clone(),
            base_id: self.state.base_id.clone(),
            ..dump.header.clone()
        };
        self.output
            .write_header(header.clone())
            .with_context(|| self.error_context.clone())?;
        copy_messages(
            reporter.create_progress_bar(dump.validator.count_remaining_rows()),
            || dump.receive_message(),
            |message| {
                let collection = &header.collections[message.outline.collection_index as usize];
                self.write_message(collection.id, &message)
                    .with_context(|| self.error_context.clone())
            },
        )?;
        Ok(header)
    }

    /// Writes segments until one is complete, and returns its header.
    fn write_segments(
        &mut self,
        cluster: &Cluster,
        reporter: &OutputReporter,
    ) -> Result<DumpHeader> {
        (cluster.runtime).spawn(refresh_members(cluster.client.clone()));
        let mut dump = Dump::open(cluster, &cluster.urls, &self.create_request())?;
        let (mut min_row_count, mut attempt_count) = (u64::MAX, 0);
        loop {
            // A node drops its dump during each long wait for the target, however often that occurs.
            let row_count = dump.validator.count_remaining_rows();
            if row_count < min_row_count {
                (min_row_count, attempt_count) = (row_count, 0);
            }
            attempt_count += 1;
            let may_retry = attempt_count < MAX_ATTEMPTS_WITHOUT_PROGRESS;
            match self.write_segment(dump, reporter) {
                Err(error) if is_retryable(&error) && self.can_continue && may_retry => {
                    reporter
                        .print_summary(format_args!("{error:#}; continuing at a new watermark"));
                    dump = reopen_dump(cluster, &self.create_request())?;
                }
                result => return result,
            }
        }
    }

    /// Returns the size of the backup.
    fn commit(mut self) -> Result<u64> {
        self.output.write_versions(&mut self.versions)?;
        self.output.commit()
    }
}

fn is_retryable(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<tidegate_core::Error>();
    error.is_some_and(|error| error.code.is_retryable())
}

/// Returns whether the node has ended its dump because the rows that it sent may be wrong.
fn reports_suspect_rows(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<tidegate_core::Error>();
    error.is_some_and(|error| error.code == tidegate_core::ErrorCode::FailedPrecondition)
}

/// Opens a dump on any member, waiting up to [`RECONNECT_TIMEOUT`] for one.
fn reopen_dump<'a>(cluster: &'a Cluster, request: &DumpRequest) -> Result<Dump<'a>> {
    let deadline = Instant::now() + RECONNECT_TIMEOUT;
    loop {
        let mut urls = cluster.urls.clone();
        for (_, connection) in cluster.client.list_members() {
            if !urls.iter().any(|url| url == connection.get_url()) {
                urls.push(connection.get_url().to_owned());
            }
        }
        match Dump::open(cluster, &urls, request) {
            Err(error) if is_retryable(&error) && Instant::now() < deadline => {
                cluster
                    .run_until_interrupt(async { tokio::time::sleep(RECONNECT_INTERVAL).await })?;
            }
            result => return result,
        }
    }
}

/// The destination of a backup, with the state of an unfinished one there.
struct Target {
    sink: Box<dyn Sink>,
    earlier_state: Option<ResumeState>,
    reporter: OutputReporter,
}

fn open_target(args: &BackupArgs) -> Result<(Target, Cluster)> {
    let object = is_s3_url(&args.target).then(|| S3Object::from_url(&args.target));
    let object = object.transpose()?;
    if object.is_none() && !args.resume {
        let (output, cluster) =
            Output::create_with_cluster(&args.target, args.overwrite, &args.cluster)?;
        output.refuse_terminal()?;
        let target = Target {
            reporter: output.create_reporter()?,
            sink: Box::new(output),
            earlier_state: None,
        };
        return Ok((target, cluster));
    }
    ensure!(
        !is_stream(&args.target),
        "--resume needs a file or an s3:// URL, not a stream"
    );
    let cluster = Cluster::connect(&args.cluster)?;
    let (sink, earlier_state): (Box<dyn Sink>, _) = match object {
        Some(object) => {
            let (upload, state) = Upload::open(object, args.overwrite, args.resume)
                .with_context(|| format!("cannot create {}", args.target.display()))?;
            (Box::new(upload), state)
        }
        None => {
            let (file, state) = PartialFile::open(&args.target, args.overwrite)?;
            (Box::new(file), state)
        }
    };
    cluster.catch_interrupts()?;
    let reporter = OutputReporter::UNRESTRICTED;
    Ok((
        Target {
            sink,
            earlier_state,
            reporter,
        },
        cluster,
    ))
}

/// Saves all collections, or their changes since a base, at one watermark that covers every acknowledged write,
/// unless `--allow-stale` is set.
pub fn run_backup(args: BackupArgs) -> Result<()> {
    match write_backup(&args) {
        Err(error) if args.resume && error.is::<LostUpload>() => {
            print_message(format_args!("{LostUpload}; starting again"));
            write_backup(&args)
        }
        result => result,
    }
}

fn write_backup(args: &BackupArgs) -> Result<()> {
    let (start, name) = (Instant::now(), get_output_name(&args.target).display());
    let get_identity = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
    ensure!(
        is_stream(&args.target)
            || args.base.as_deref().map(get_identity) != Some(get_identity(&args.target)),
        "{name} is also --base, without which the increment could not be restored"
    );
    // After `2>&1`, a message would corrupt a stream.
    let reports_retries = !is_stream(&args.target);
    let read_versions = |location: &Path| {
        VersionList::read_from_backup(BackupInput::open(location, reports_retries)?)
    };
    let mut versions = args.base.as_deref().map(read_versions).transpose()?;
    let mut state = ResumeState::from_base(versions.as_ref().map(|base| &base.header));
    let versions_location = append_suffix(&args.target, VERSIONS_SUFFIX);
    let (
        Target {
            sink,
            earlier_state,
            reporter,
        },
        cluster,
    ) = open_target(args)?;
    let summary = earlier_state.as_ref().map(|earlier| earlier.summary);
    if let Some(earlier) = earlier_state {
        ensure!(
            !earlier.has_suspect_rows,
            "the unfinished backup has rows that may be wrong; delete {name}.resume to start again"
        );
        ensure!(
            earlier.base_id == state.base_id,
            "the unfinished backup has another --base; delete {name}.resume to start again"
        );
        versions = Some(read_versions(&versions_location).with_context(|| {
            format!("cannot continue the unfinished backup; delete {name}.resume to start again")
        })?);
        reporter.print_summary(format_args!(
            "continuing after {} bytes",
            earlier.summary.size_bytes
        ));
        state = earlier;
    }
    let mut writer = BackupWriter {
        output: BackupOutput::new(sink, summary),
        error_context: format!("cannot write {name}"),
        saved_bytes: state.summary.size_bytes,
        state,
        written_row_count: 0,
        versions: versions.unwrap_or_default(),
        versions_location: args.resume.then_some(versions_location),
        has_saved_versions: false,
        can_continue: false,
        allows_stale: args.allow_stale,
    };
    let result = writer.write_segments(&cluster, &reporter);
    if result.as_ref().is_err_and(reports_suspect_rows) {
        writer.state.has_suspect_rows = true;
        writer.output.sink.save_state(&mut writer.state)?;
    }
    let header = result?;
    let (row_count, error_context) = (writer.written_row_count, writer.error_context.clone());
    let size_bytes = writer.commit().context(error_context)?;
    reporter.print_summary(format_args!(
        "saved {row_count} rows of {} collections at watermark {} to {name}, {size_bytes} bytes, in {:.1?}",
        header.collections.len(),
        header.watermark,
        start.elapsed()
    ));
    if args.allow_stale {
        reporter.print_summary(format_args!("{}", describe_staleness(&header)));
    }
    Ok(())
}
