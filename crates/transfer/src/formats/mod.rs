//! The file formats of `import` and `export`.

mod csv;
mod csv_columns;
mod csv_quoting;
mod decimals;
mod directories;
mod fields;
mod infinity;
mod json_lines;
mod namespaces;
mod npy;
mod npz;
mod npz_columns;
mod pandas;
mod parquet;
mod parquet_json;
mod parquet_schema;
mod parquet_times;
mod partitions;
#[cfg(test)]
mod tests;
mod text_values;
mod uuid_text;

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use tidegate_core::validation::validate_row_vector;
use tidegate_core::{CollectionSettings, Metric, VectorType, command};
use tidegate_proto::{Row, Upsert};

pub(crate) use self::namespaces::check_namespaces;
pub(crate) use self::partitions::{InputFile, list_input_files};
use crate::output::Output;
use crate::stream::{get_input_name, is_sequential_input, is_stream};

/// A source reads about this many bytes at a time.
const CHUNK_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Format {
    Jsonl,
    Parquet,
    Npy,
    /// Import only
    Npz,
    /// Import only
    Csv,
}

fn is_gzip_path(path: &Path) -> bool {
    path.extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case("gz"))
}

impl Format {
    /// Returns `format`, or else the one that the extension of `path` denotes.
    pub fn resolve(format: Option<Self>, path: &Path) -> Result<Self> {
        let is_gzip = is_gzip_path(path);
        let uncompressed_path = if is_gzip {
            &path.with_extension("")
        } else {
            path
        };
        let extension = uncompressed_path
            .extension()
            .unwrap_or_default()
            .to_string_lossy()
            .to_lowercase();
        let format = match (format, extension.as_str()) {
            (Some(format), _) => format,
            (None, "jsonl" | "ndjson" | "json") => Self::Jsonl,
            (None, "parquet" | "pq") => Self::Parquet,
            (None, "npy") => Self::Npy,
            (None, "npz") => Self::Npz,
            (None, "csv" | "tsv") => Self::Csv,
            (None, _) if is_stream(path) => Self::Jsonl,
            (None, _) => bail!(
                "the extension of {} is not .jsonl, .parquet, .npy, .npz or .csv; pass --format if the file has one of these formats",
                path.display()
            ),
        };
        ensure!(
            !is_gzip || matches!(format, Self::Jsonl | Self::Csv | Self::Parquet),
            "a NumPy file cannot be read through gzip; decompress {}",
            path.display()
        );
        Ok(format)
    }
}

/// Refuses a `path` that can be read only once.
fn check_seekable_input(path: &Path) -> Result<()> {
    ensure!(
        !is_sequential_input(path),
        "{} must be a regular file; only rows in JSON Lines can be imported from a stream",
        get_input_name(path).display()
    );
    Ok(())
}

/// Says where the parts of a row are.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct InputArgs {
    /// The field or column with the id
    #[arg(long, value_name = "NAME", default_value = "id")]
    id_field: String,
    /// The field or column with the vector
    #[arg(long, value_name = "NAME", default_value = "vector")]
    vector_field: String,
    /// The field or column with an object of attributes. All other fields become attributes too
    #[arg(long, value_name = "NAME", default_value = "attributes")]
    attributes_field: String,
    /// A CSV column to import as text, whatever its cells look like; can be repeated
    #[arg(long = "text-field", value_name = "NAME")]
    text_fields: Vec<String>,
    /// Accept quoted CSV cells that span lines, even if the header is not quoted
    #[arg(long)]
    allow_multiline_cells: bool,
    /// For NAME.npy, a JSON Lines file with the id and attributes of each row [default:
    /// NAME.metadata.jsonl if it exists; otherwise the ids are the row numbers]
    #[arg(long, value_name = "FILE")]
    pub metadata: Option<PathBuf>,
    /// For NumPy files without ids, the id of the first row [default: 0]
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(..1 << 63))]
    pub first_id: Option<u64>,
}

/// The position of a row in its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Position {
    /// Counted from 1, as editors do.
    Line(u64),
    /// Counted from 0, as NumPy and pandas do.
    RowIndex(u64),
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(number) => write!(formatter, "line {number}"),
            Self::RowIndex(index) => write!(formatter, "row index {index}"),
        }
    }
}

/// A row that passed every check that needs no collection, or the reason why it is invalid.
pub(crate) type InputRow = (Position, tidegate_core::Result<Upsert>);

/// Checks vectors against the settings of the target collection.
#[derive(Clone, Copy)]
pub(crate) struct VectorValidator {
    /// For a new collection, absent until the first valid row.
    pub dimension: Option<usize>,
    pub metric: Metric,
    pub vector_type: VectorType,
}

impl VectorValidator {
    pub fn validate_row(&mut self, row: Upsert) -> tidegate_core::Result<Upsert> {
        let settings = CollectionSettings {
            dimension: self.dimension.unwrap_or(row.vector.len()),
            metric: self.metric,
            vector_type: self.vector_type,
        };
        validate_row_vector(
            "vector",
            &command::Upsert::new(&row.id, &row.vector, ""),
            settings,
        )?;
        self.dimension = Some(settings.dimension);
        Ok(row)
    }
}

pub(crate) trait RowSource {
    /// Must precede the first read. Rows that `validator` refuses do not affect the types.
    fn infer_column_types(&mut self, _validator: VectorValidator) -> Result<()> {
        Ok(())
    }

    /// Returns the next rows, or `None` at the end. An error means that the file is unreadable.
    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>>;

    /// Returns the size of the input in any unit, if it is known.
    fn get_length(&self) -> Option<u64>;

    /// Returns how much was read, in the unit of [`get_length`](Self::get_length).
    fn get_position(&self) -> u64;

    /// Returns whether the ids are row numbers, which the user did not choose.
    fn has_generated_ids(&self) -> bool {
        false
    }
}

pub(crate) trait RowSink {
    fn write_rows(&mut self, rows: &[Row]) -> Result<()>;

    /// Completes the files, moves them to their paths and returns those.
    fn finish(self: Box<Self>) -> Result<Vec<PathBuf>>;
}

/// Rows without ids are numbered from `first_row_number`.
pub(crate) fn open_source(
    file: &InputFile,
    args: &InputArgs,
    first_row_number: u64,
) -> Result<Box<dyn RowSource>> {
    let (format, path) = (file.format, &*file.path);
    ensure!(
        matches!(format, Format::Npy | Format::Npz) || args.metadata.is_none(),
        "--metadata applies only to .npy and .npz files"
    );
    ensure!(
        format == Format::Csv || args.text_fields.is_empty(),
        "--text-field applies only to CSV files"
    );
    Ok(match format {
        Format::Jsonl => {
            file.check_partition_columns(|name| {
                Ok(name == args.id_field || json_lines::has_attribute(path, args, name)?)
            })?;
            Box::new(json_lines::JsonLinesSource::open(path, args)?)
        }
        Format::Parquet => Box::new(parquet::ParquetSource::open(file, args)?),
        Format::Csv => {
            let source = csv::CsvSource::open(path, &file.csv_table, args)?;
            file.check_partition_columns(|name| Ok(source.has_column(name)))?;
            Box::new(source)
        }
        Format::Npz => Box::new(npz::NpzSource::open(path, args, first_row_number)?),
        Format::Npy => Box::new(npy::NpySource::open(path, args, first_row_number)?),
    })
}

/// `shape` is the number of rows and their dimension.
pub(crate) fn create_sink(
    format: Format,
    output: Output,
    shape: [u64; 2],
) -> Result<Box<dyn RowSink>> {
    let path = &output.path;
    let metadata_path = npy::get_metadata_path(path);
    ensure!(
        format != Format::Npy || !(is_stream(path) || is_stream(&metadata_path)),
        "a NumPy export is two regular files; export JSON Lines or Parquet to a stream"
    );
    ensure!(
        !is_gzip_path(path) || format != Format::Jsonl,
        "export does not compress {}; pipe the output of `tidegate export -` to gzip",
        path.display()
    );
    ensure!(
        format != Format::Npy || Format::resolve(None, path).ok() == Some(Format::Npy),
        "{} must end in .npy, because the name of its metadata file omits the extension",
        path.display()
    );
    Ok(match format {
        Format::Csv | Format::Npz => {
            bail!("CSV and .npz are for import only; export to .jsonl, .parquet or .npy")
        }
        Format::Jsonl => Box::new(json_lines::JsonLinesSink::new(output, true)),
        Format::Parquet => {
            output.refuse_terminal()?;
            Box::new(parquet::ParquetSink::new(output, shape[1] as i32)?)
        }
        Format::Npy => {
            let metadata_output = Output::create(&metadata_path, output.is_overwriting)?;
            Box::new(npy::NpySink::new(output, metadata_output, shape)?)
        }
    })
}
