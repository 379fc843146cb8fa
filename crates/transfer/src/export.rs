//! `tidegate export`.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use tidegate_core::validation::validate_collection_name;

use crate::cluster::{Cluster, ClusterArgs};
use crate::dump::Dump;
use crate::formats::{Format, create_sink};
use crate::output::STANDARD_STREAM;
use crate::progress::{create_progress_bar, report_progress};

/// The arguments of `tidegate export`.
#[derive(Debug, clap::Args)]
pub struct ExportArgs {
    /// The file to write, or - for JSON Lines on standard output
    file: PathBuf,
    /// The collection to export
    #[arg(long, value_name = "NAME")]
    collection: String,
    /// The file format [default: by the file's extension]
    #[arg(long)]
    format: Option<Format>,
    /// Replace the file if it exists
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// Writes the rows of one collection, at one watermark that covers every acknowledged write.
pub fn run_export(args: ExportArgs) -> Result<()> {
    let start = Instant::now();
    validate_collection_name(&args.collection)?;
    let format = Format::resolve(args.format, &args.file)?;
    let cluster = Cluster::connect(&args.cluster)?;
    let mut dump = Dump::open(&cluster, &args.collection)?;
    let entry = dump
        .header
        .collections
        .first()
        .context("the node sent no collection")?;
    if args.file != Path::new(STANDARD_STREAM) {
        cluster.catch_interrupts()?;
    }
    let mut sink = create_sink(
        format,
        &args.file,
        args.overwrite,
        [entry.row_count, entry.dimension.into()],
    )?;
    let describe_failure = || format!("cannot write {}", args.file.display());
    let (progress, mut row_count) = (create_progress_bar(Some(entry.row_count)), 0);
    while let Some(message) = dump.receive_message()? {
        sink.write_rows(&message.rows)
            .with_context(describe_failure)?;
        row_count += message.rows.len() as u64;
        report_progress(&progress, row_count, row_count);
    }
    let paths = sink.finish().with_context(describe_failure)?;
    drop(progress);
    let paths: Vec<_> = paths.iter().map(|path| path.to_string_lossy()).collect();
    eprintln!(
        "exported {row_count} rows at watermark {} to {} in {:.1?}",
        dump.header.watermark,
        paths.join(" and "),
        start.elapsed()
    );
    Ok(())
}
