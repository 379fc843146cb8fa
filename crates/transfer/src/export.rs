//! `tidegate export`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use tidegate_core::ClusterVersion;
use tidegate_core::validation::validate_collection_name;
use tidegate_proto::DumpRequest;

use crate::cluster::ClusterArgs;
use crate::dump::{Dump, copy_messages};
use crate::formats::{Format, create_sink};
use crate::output::Output;
use crate::stale::describe_staleness;
use crate::stream::get_output_name;
use crate::tenants::Target;

/// The arguments of `tidegate export`.
#[derive(Debug, clap::Args)]
pub struct ExportArgs {
    /// The file or pipe to write, or - for standard output
    file: PathBuf,
    /// The collection to export
    #[arg(long, value_name = "NAME")]
    collection: String,
    /// Export only this tenant's rows
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    tenant: Option<String>,
    /// The file format [default: by the file's extension, or jsonl for a stream]
    #[arg(long)]
    format: Option<Format>,
    /// Replace the file if it exists
    #[arg(long)]
    overwrite: bool,
    /// Export the node's rows even if they differ from another replica's, and so may be wrong
    #[arg(long)]
    allow_disputed: bool,
    /// Export the newest rows that a running node has, even without a quorum; acknowledged writes may be missing
    #[arg(long)]
    allow_stale: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// Writes the rows of one collection, at one watermark that covers every acknowledged write, unless
/// `--allow-stale` is set.
pub fn run_export(args: ExportArgs) -> Result<()> {
    let start = Instant::now();
    validate_collection_name(&args.collection)?;
    let format = Format::resolve(args.format, &args.file)?;
    let (output, cluster) = Output::create_with_cluster(&args.file, args.overwrite, &args.cluster)?;
    let reporter = output.create_reporter()?;
    let request = DumpRequest {
        collection: args.collection.clone(),
        allow_disputed: args.allow_disputed,
        tenant: args.tenant.clone().unwrap_or_default(),
        max_cluster_version: ClusterVersion::CURRENT.to_number(),
        allow_stale: args.allow_stale,
        ..DumpRequest::default()
    };
    let mut dump = Dump::open(&cluster, &cluster.urls, &request)?;
    let entry = dump
        .header
        .collections
        .first()
        .context("the node sent no collection")?;
    let row_count = entry.row_count;
    let source = Target {
        collection: args.collection.clone(),
        has_tenants: !entry.tenant_attribute.is_empty(),
    };
    let mut sink = create_sink(format, output, [row_count, entry.dimension.into()])?;
    let describe_failure = || format!("cannot write {}", get_output_name(&args.file).display());
    copy_messages(
        reporter.create_progress_bar(row_count),
        || dump.receive_message(),
        |message| {
            let mut rows = message.decode_rows()?;
            // The attributes have the tenant.
            for row in rows.iter_mut().filter(|_| source.has_tenants) {
                row.id = source.split_id(&row.id).1.to_owned();
            }
            sink.write_rows(&rows).with_context(describe_failure)
        },
    )?;
    let paths = sink.finish().with_context(describe_failure)?;
    let paths: Vec<_> = paths.iter().map(|path| path.to_string_lossy()).collect();
    reporter.print_summary(format_args!(
        "exported {row_count} rows at watermark {} to {} in {:.1?}",
        dump.header.watermark,
        paths.join(" and "),
        start.elapsed()
    ));
    if args.allow_stale {
        reporter.print_summary(format_args!("{}", describe_staleness(&dump.header)));
    }
    Ok(())
}
