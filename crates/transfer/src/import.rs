//! `tidegate import`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tidegate_core::tenant::validate_tenant_attribute;
use tidegate_core::validation::{quote, validate_collection_name};
use tidegate_core::{CollectionSettings, Metric, VectorType};
use tidegate_filter::parse_tenant;
use tidegate_proto::{CreateCollectionRequest, Upsert};

use crate::cluster::{Cluster, ClusterArgs, parse_settings};
use crate::formats::{
    Format, InputArgs, InputFile, RowSource, VectorValidator, check_namespaces, list_input_files,
    open_source,
};
use crate::generated_ids::{IdConflict, find_stored_ids};
use crate::progress::{create_progress_bar, print_message, report_progress};
use crate::repeated_ids::IdSample;
use crate::staging::clean_up_abandoned_directories;
use crate::stream::{get_input_name, is_sequential_input};
use crate::tenants::assign_tenant;
use crate::upload::Uploader;

/// Takes 16 MiB.
const ID_SAMPLE_CAPACITY: usize = 1 << 20;

/// The arguments of `tidegate import`.
#[derive(Debug, clap::Args)]
pub struct ImportArgs {
    /// The files or Parquet directories to read in order, or - for JSON Lines on standard input
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The collection. If it does not exist, it is created with the dimension of the first row
    #[arg(long, value_name = "NAME", required_unless_present = "dry_run")]
    collection: Option<String>,
    /// The metric of a new collection: cosine, dot or l2 [default: cosine]
    #[arg(long)]
    metric: Option<Metric>,
    /// The type to which a new collection rounds vectors: float32 or float16 [default: float32]
    #[arg(long, value_name = "TYPE")]
    vector_type: Option<VectorType>,
    /// The attribute that has each row's tenant in a new collection, whose ids are then unique within a tenant
    #[arg(long, value_name = "NAME")]
    tenant_attribute: Option<String>,
    /// The tenant of all rows, for a collection with a tenant attribute [default: that attribute of each row]
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Report each invalid row and continue, instead of stopping at the first
    #[arg(long)]
    skip_invalid: bool,
    /// For NumPy files without ids, replace the existing rows that have the same row numbers
    #[arg(long)]
    overwrite: bool,
    /// Overwrite rows in a checksum dispute; a batch of a killed import can then replace newer rows for 125 s
    #[arg(long)]
    allow_disputed: bool,
    /// Only check the rows, without contacting a cluster
    #[arg(long)]
    dry_run: bool,
    /// The file format [default: by the file's extension]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    input: InputArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// The state of an import across its files.
struct Importer<'a> {
    args: &'a ImportArgs,
    /// Absent in a dry run.
    cluster: Option<(&'a Cluster, Uploader<'a>)>,
    validator: VectorValidator,
    tenant_attribute: Option<String>,
    has_collection: bool,
    row_count: u64,
    skipped_count: u64,
    file_index: usize,
    /// Present if there are several files.
    id_sample: Option<IdSample>,
}

impl Importer<'_> {
    /// Returns the description of the invalid row that stopped the import, if any.
    fn import_file(
        &mut self,
        path: &Path,
        mut source: Box<dyn RowSource>,
    ) -> Result<Option<String>> {
        let progress = create_progress_bar(source.get_length());
        let is_insert_only = source.has_generated_ids() && !self.args.overwrite;
        // Comparing first stops the import before it sends the batches that follow a conflict.
        let may_collide = is_insert_only && self.has_collection;
        self.set_insert_only(is_insert_only)?;
        let describe_failure = || format!("cannot read {}", path.display());
        source
            .infer_column_types(self.validator)
            .with_context(describe_failure)?;
        while let Some(mut rows) = source.read_rows().with_context(describe_failure)? {
            if let Some(attribute) = &self.tenant_attribute {
                let assign = |row| assign_tenant(row, attribute, self.args.tenant.as_deref());
                rows = Vec::from_iter(
                    (rows.into_iter()).map(|(position, row)| (position, row.and_then(assign))),
                );
            }
            let mut stored_ids = HashSet::new();
            if may_collide && let Some((cluster, uploader)) = &self.cluster {
                let valid_rows = rows.iter().flat_map(|(_, row)| row).collect();
                stored_ids = cluster.run_until_interrupt(find_stored_ids(
                    &cluster.session,
                    &uploader.target,
                    self.validator.vector_type,
                    valid_rows,
                ))??;
            }
            for (position, row) in rows {
                match row.and_then(|row| self.validator.validate_row(row)) {
                    Ok(row) if stored_ids.contains(&row.id) => self.row_count += 1,
                    Ok(row) => self.import_row(row)?,
                    Err(error) => {
                        let description =
                            format!("{}, {position}: {}", path.display(), error.message);
                        if !self.args.skip_invalid {
                            return Ok(Some(description));
                        }
                        self.skipped_count += 1;
                        progress.suspend(|| print_message(format_args!("skipped {description}")));
                    }
                }
            }
            report_progress(&progress, source.get_position(), self.row_count);
        }
        Ok(None)
    }

    fn set_insert_only(&mut self, is_insert_only: bool) -> Result<()> {
        self.cluster.as_mut().map_or(Ok(()), |(_, uploader)| {
            uploader.set_insert_only(is_insert_only, self.validator.vector_type)
        })
    }

    /// Adds `path` and the remedies to an [`IdConflict`].
    fn explain_error(&self, path: &Path, error: anyhow::Error) -> anyhow::Error {
        let (Some(conflict), Some((cluster, _))) =
            (error.downcast_ref::<IdConflict>(), &self.cluster)
        else {
            return error;
        };
        let next_id = conflict
            .find_next_id(cluster)
            .map_or("NUMBER".to_owned(), |id| id.to_string());
        anyhow!(
            "cannot import {}: {conflict}; pass --first-id {next_id} to continue after its largest id, or --overwrite to replace its rows",
            path.display()
        )
    }

    fn import_row(&mut self, row: Upsert) -> Result<()> {
        self.row_count += 1;
        if let Some(sample) = &mut self.id_sample {
            sample.add_id(&row.id, self.file_index);
        }
        let Some((cluster, uploader)) = &mut self.cluster else {
            return Ok(());
        };
        if !std::mem::replace(&mut self.has_collection, true) {
            cluster.write(CreateCollectionRequest {
                collection: self.args.collection.clone().unwrap_or_default(),
                dimension: row.vector.len() as u32,
                metric: self.validator.metric.to_string(),
                vector_type: self.validator.vector_type.to_string(),
                tenant_attribute: self.tenant_attribute.clone().unwrap_or_default(),
                ..CreateCollectionRequest::default()
            })?;
        }
        uploader.push(row)
    }
}

/// Returns the settings and the `tenant_attribute` of the collection or alias `name` if it exists.
fn find_settings(
    cluster: &Cluster,
    name: &str,
    args: &ImportArgs,
) -> Result<Option<(CollectionSettings, Option<String>)>> {
    validate_collection_name(name)?;
    let Some(collection) = cluster.list_collections()?.into_iter().find(|collection| {
        collection.name == name || collection.aliases.iter().any(|alias| alias == name)
    }) else {
        return Ok(None);
    };
    let settings = parse_settings(&collection)?;
    if let Some(metric) = args.metric.filter(|&metric| metric != settings.metric) {
        bail!(
            "--metric is {metric}, but collection {} exists with metric {}",
            quote(name),
            settings.metric
        );
    }
    if let Some(vector_type) = args
        .vector_type
        .filter(|&other| other != settings.vector_type)
    {
        bail!(
            "--vector-type is {vector_type}, but collection {} exists with vector_type {}",
            quote(name),
            settings.vector_type
        );
    }
    let tenant_attribute = Some(collection.tenant_attribute).filter(|name| !name.is_empty());
    if let Some(other) = &args.tenant_attribute
        && args.tenant_attribute != tenant_attribute
    {
        bail!(
            "--tenant-attribute is {}, but collection {} exists with tenant_attribute {}",
            quote(other),
            quote(name),
            tenant_attribute.as_deref().map_or("none".to_owned(), quote)
        );
    }
    Ok(Some((settings, tenant_attribute)))
}

/// Upserts the rows of the files into one collection. Of rows with the same id, the last one wins.
pub fn run_import(args: ImportArgs) -> Result<()> {
    let start = Instant::now();
    ensure!(
        args.files.len() == 1 || args.input.metadata.is_none(),
        "--metadata applies to one file, got {}",
        args.files.len()
    );
    // A killed export may have moved a file aside.
    for path in args.files.iter().filter(|path| !path.exists()) {
        clean_up_abandoned_directories(path);
    }
    let files = list_input_files(&args.files, args.format)?;
    let open_file = |file: &InputFile, previous_row_count: u64| {
        let first_row_number = args.input.first_id.unwrap_or(0) + previous_row_count;
        open_source(file, &args.input, first_row_number)
            .with_context(|| format!("cannot read {}", file.path.display()))
    };
    // A missing file or column is found before any row is written. A pipe can be read only once.
    for file in &files {
        if !is_sequential_input(&file.path) {
            open_file(file, 0)?;
        }
    }
    check_namespaces(&files, &args.input)?;

    let name = args.collection.as_deref().unwrap_or_default();
    let cluster = (!args.dry_run)
        .then(|| Cluster::connect(&args.cluster))
        .transpose()?;
    let (settings, tenant_attribute) = cluster
        .as_ref()
        .map_or(Ok(None), |cluster| find_settings(cluster, name, &args))?
        .unzip();
    let tenant_attribute = tenant_attribute.flatten().or(args.tenant_attribute.clone());
    (tenant_attribute.as_deref()).map_or(Ok(()), validate_tenant_attribute)?;
    if let Some(tenant) = &args.tenant {
        parse_tenant("--tenant", tenant)?;
        ensure!(
            tenant_attribute.is_some() || args.dry_run,
            "--tenant needs a collection with a tenant_attribute; --tenant-attribute sets that of a new one"
        );
    }
    let metric = settings.map(|settings| settings.metric).or(args.metric);
    let vector_type = settings
        .map(|settings| settings.vector_type)
        .or(args.vector_type);
    let mut importer = Importer {
        args: &args,
        validator: VectorValidator {
            dimension: settings.map(|settings| settings.dimension),
            metric: metric.unwrap_or(Metric::Cosine),
            vector_type: vector_type.unwrap_or_default(),
        },
        has_collection: settings.is_some(),
        cluster: cluster.as_ref().map(|cluster| {
            (
                cluster,
                Uploader::new(cluster, name)
                    .with_allow_disputed(args.allow_disputed)
                    .with_tenants(tenant_attribute.is_some()),
            )
        }),
        tenant_attribute,
        row_count: 0,
        skipped_count: 0,
        file_index: 0,
        id_sample: (files.len() > 1).then(|| IdSample::new(ID_SAMPLE_CAPACITY)),
    };
    if let Some((cluster, uploader)) = &importer.cluster {
        cluster.exit_after_interrupt(uploader.pending_writes.clone())?;
    }
    let mut result = Ok(None);
    for file in &files {
        let source = open_file(file, importer.row_count + importer.skipped_count);
        result = source
            .and_then(|source| importer.import_file(get_input_name(&file.path), source))
            // A conflict must be reported for the file that has it.
            .and_then(|invalid_row| importer.set_insert_only(false).map(|()| invalid_row))
            .map_err(|error| importer.explain_error(&file.path, error));
        if !matches!(result, Ok(None)) {
            break;
        }
        importer.file_index += 1;
    }
    let Importer {
        cluster,
        row_count,
        skipped_count,
        id_sample,
        ..
    } = importer;
    let verb = if args.dry_run { "checked" } else { "imported" };
    let mut warning = "";
    if let Some((cluster, mut uploader)) = cluster {
        result = result.and_then(|invalid_row| uploader.flush().map(|()| invalid_row));
        warning = cluster.runtime.block_on(uploader.pending_writes.close());
    }
    let invalid_row = result.map_err(|error| {
        let cause = error.downcast_ref::<tidegate_core::Error>();
        let is_retryable = cause.is_some_and(|cause| cause.code.is_retryable());
        let hint = if is_retryable {
            "; repeating the import is safe"
        } else {
            ""
        };
        error.context(format!(
            "stopped after reading {row_count} rows{hint}{warning}"
        ))
    })?;
    if let Some(description) = invalid_row {
        bail!(
            "{description}\n{verb} the {row_count} rows before it; correct the row and repeat the command, or pass --skip-invalid"
        );
    }
    ensure!(row_count > 0, "the input has no valid row");
    let skipped = if args.skip_invalid {
        format!(", skipped {skipped_count}")
    } else {
        String::new()
    };
    print_message(format_args!(
        "{verb} {row_count} rows{skipped} in {:.1?}",
        start.elapsed()
    ));
    if let Some(mut sample) = id_sample
        && let repeat_count @ 1.. = sample.estimate_repeat_count()
    {
        let qualifier = if sample.is_complete() { "" } else { "about " };
        print_message(format_args!(
            "{qualifier}{repeat_count} of them have the id of a row in an earlier file, and replace that row"
        ));
    }
    Ok(())
}
