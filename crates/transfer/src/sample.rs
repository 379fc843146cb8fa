//! Reads the first rows of import files, for `tidegate size`.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use tidegate_core::{CollectionSettings, Metric, VectorType};
use tidegate_proto::Upsert;

use crate::formats::{Format, InputArgs, VectorValidator, list_input_files, open_source};
use crate::stream::get_input_name;

/// The files of a sample, and the settings of its collection.
#[derive(Debug, clap::Args)]
pub struct SampleArgs {
    /// A random sample of the rows, in any files that import reads
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The most rows to read
    #[arg(long, value_name = "ROWS", default_value_t = 300_000)]
    sample_rows: usize,
    /// The metric of the collection: cosine, dot or l2
    #[arg(long, default_value_t = Metric::Cosine)]
    metric: Metric,
    /// The type to which the collection rounds vectors: float32 or float16
    #[arg(long, value_name = "TYPE", default_value_t)]
    vector_type: VectorType,
    /// The file format [default: by the file's extension]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    input: InputArgs,
}

/// Valid rows with distinct ids.
pub struct Sample {
    /// The dimension is zero if there is no row.
    pub settings: CollectionSettings,
    /// The first row of each id, in the order of the files.
    pub rows: Vec<Upsert>,
}

/// Reads the files of `args` until they end or the sample is full. An invalid row is an error.
pub fn read_sample(args: &SampleArgs) -> Result<Sample> {
    let SampleArgs {
        metric,
        vector_type,
        ..
    } = *args;
    let mut validator = VectorValidator {
        dimension: None,
        metric,
        vector_type,
    };
    let (mut rows, mut ids) = (Vec::new(), HashSet::new());
    'files: for file in list_input_files(&args.files, args.format)? {
        let name = get_input_name(&file.path).display();
        let describe_failure = || format!("cannot read {name}");
        let mut source =
            open_source(&file, &args.input, rows.len() as u64).with_context(describe_failure)?;
        source
            .infer_column_types(validator)
            .with_context(describe_failure)?;
        while let Some(chunk) = source.read_rows().with_context(describe_failure)? {
            for (position, row) in chunk {
                if rows.len() == args.sample_rows {
                    break 'files;
                }
                let row = row
                    .and_then(|row| validator.validate_row(row))
                    .map_err(|error| anyhow!("{name}, {position}: {}", error.message))?;
                rows.extend(ids.insert(row.id.clone()).then_some(row));
            }
        }
    }
    let dimension = validator.dimension.unwrap_or(0);
    let settings = CollectionSettings {
        dimension,
        metric,
        vector_type,
    };
    Ok(Sample { settings, rows })
}
