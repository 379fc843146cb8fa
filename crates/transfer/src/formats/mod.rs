//! The file formats of `import` and `export`.

mod fields;
mod infinity;
mod json_lines;
mod npy;
mod parquet;
#[cfg(test)]
mod tests;
mod uuid_text;

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use tidegate_proto::{Row, Upsert};

use crate::output::{Output, STANDARD_STREAM};

/// A source reads about this many bytes at a time.
const CHUNK_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Format {
    Jsonl,
    Parquet,
    Npy,
}

impl Format {
    /// Returns `format`, or else the one that the extension of `path` denotes.
    pub fn resolve(format: Option<Self>, path: &Path) -> Result<Self> {
        let is_stream = path == Path::new(STANDARD_STREAM);
        let extension = path
            .extension()
            .unwrap_or_default()
            .to_string_lossy()
            .to_lowercase();
        let format = match (format, extension.as_str()) {
            (Some(format), _) => format,
            (None, "jsonl" | "ndjson" | "json") => Self::Jsonl,
            (None, "parquet" | "pq") => Self::Parquet,
            (None, "npy") => Self::Npy,
            (None, _) if is_stream => Self::Jsonl,
            (None, _) => bail!(
                "the extension of {} is not .jsonl, .parquet or .npy; pass --format if the file has one of these formats",
                path.display()
            ),
        };
        ensure!(
            !is_stream || format == Self::Jsonl,
            "only JSON Lines can use a standard stream; name a file"
        );
        Ok(format)
    }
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
    /// For NAME.npy, a JSON Lines file with the id and attributes of each row [default:
    /// NAME.metadata.jsonl if it exists; otherwise the ids are the row numbers]
    #[arg(long, value_name = "FILE")]
    pub metadata: Option<PathBuf>,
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

pub(crate) trait RowSource {
    /// Returns the next rows, or `None` at the end. An error means that the file is unreadable.
    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>>;

    /// Returns the size of the input in any unit, if it is known.
    fn get_length(&self) -> Option<u64>;

    /// Returns how much was read, in the unit of [`get_length`](Self::get_length).
    fn get_position(&self) -> u64;
}

pub(crate) trait RowSink {
    fn write_rows(&mut self, rows: &[Row]) -> Result<()>;

    /// Completes the files, moves them to their paths and returns those.
    fn finish(self: Box<Self>) -> Result<Vec<PathBuf>>;
}

/// Rows without ids are numbered from `first_row_number`.
pub(crate) fn open_source(
    format: Format,
    path: &Path,
    args: &InputArgs,
    first_row_number: u64,
) -> Result<Box<dyn RowSource>> {
    ensure!(
        format == Format::Npy || args.metadata.is_none(),
        "--metadata applies only to .npy files"
    );
    Ok(match format {
        Format::Jsonl => Box::new(json_lines::JsonLinesSource::open(path, args)?),
        Format::Parquet => Box::new(parquet::ParquetSource::open(path, args)?),
        Format::Npy => Box::new(npy::NpySource::open(path, args, first_row_number)?),
    })
}

/// `shape` is the number of rows and their dimension.
pub(crate) fn create_sink(
    format: Format,
    path: &Path,
    is_overwriting: bool,
    shape: [u64; 2],
) -> Result<Box<dyn RowSink>> {
    let output = Output::create(path, is_overwriting)?;
    Ok(match format {
        Format::Jsonl => Box::new(json_lines::JsonLinesSink::new(output, true)),
        Format::Parquet => Box::new(parquet::ParquetSink::new(output, shape[1] as i32)?),
        Format::Npy => {
            let metadata_output = Output::create(&npy::get_metadata_path(path), is_overwriting)?;
            Box::new(npy::NpySink::new(output, metadata_output, shape)?)
        }
    })
}
