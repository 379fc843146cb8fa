//! NumPy arrays. Ids and attributes are in a JSON Lines file beside the array.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use npyz::half::f16;
use npyz::{DType, NpyFile, NpyReader, NpyWriter, Order, TypeChar, WriteOptions, WriterBuilder};
use rayon::prelude::*;
use tidegate_core::Error;
use tidegate_core::limits::MAX_DIMENSION;
use tidegate_core::validation::{validate_range, validate_vector};
use tidegate_proto::{Row, Upsert};

use super::json_lines::{JsonLinesSink, Line, LineReader, decode_file};
use super::{CHUNK_BYTES, InputArgs, InputRow, Output, Position, RowSink, RowSource};

/// The header of a two-dimensional array of floats is far shorter. The limit keeps a damaged one
/// from costing memory, or parsing time that grows exponentially with its nesting.
const MAX_HEADER_BYTES: u32 = 4096;
const MAX_HEADER_BRACKETS: usize = 8;

pub(super) fn get_metadata_path(path: &Path) -> PathBuf {
    path.with_extension("metadata.jsonl")
}

/// Appends the given number of values from the given element index on.
type ValueReader = Box<dyn FnMut(u64, usize, &mut Vec<f32>) -> io::Result<()>>;

fn create_value_reader<T: npyz::Deserialize + 'static>(
    mut reader: NpyReader<T, BufReader<File>>,
    convert: impl Fn(T) -> f32 + 'static,
) -> ValueReader {
    Box::new(move |start, count, values| {
        reader.seek_to(start)?;
        reader
            .by_ref()
            .take(count)
            .try_for_each(|value| value.map(|value| values.push(convert(value))))
    })
}

/// Returns the offset of the values.
pub(super) fn check_header(file: impl Read) -> Result<u64> {
    let mut prefix = Vec::new();
    file.take(MAX_HEADER_BYTES.into())
        .read_to_end(&mut prefix)?;
    let (length, text) = match prefix.strip_prefix(b"\x93NUMPY") {
        Some([1, _, low, high, text @ ..]) => (u32::from_le_bytes([*low, *high, 0, 0]), text),
        Some([_, _, first, second, third, fourth, text @ ..]) => {
            (u32::from_le_bytes([*first, *second, *third, *fourth]), text)
        }
        _ => bail!("it does not start with the header of a .npy file"),
    };
    let count_brackets = |text: &[u8]| text.iter().filter(|byte| b"([{".contains(byte)).count();
    ensure!(
        text.get(..length as usize)
            .is_some_and(|text| count_brackets(text) <= MAX_HEADER_BRACKETS),
        "its header is truncated or does not describe a plain array"
    );
    Ok((prefix.len() - text.len()) as u64 + u64::from(length))
}

pub(super) struct NpySource {
    read_values: ValueReader,
    order: Order,
    row_count: u64,
    dimension: usize,
    next_index: u64,
    first_row_number: u64,
    metadata: Option<(PathBuf, LineReader)>,
    args: InputArgs,
}

impl NpySource {
    pub fn open(path: &Path, args: &InputArgs, first_row_number: u64) -> Result<Self> {
        Self::from_file(File::open(path)?, path, args, first_row_number)
    }

    /// `file` was opened at `path`.
    pub fn from_file(
        file: File,
        path: &Path,
        args: &InputArgs,
        first_row_number: u64,
    ) -> Result<Self> {
        let metadata = MetadataFile::open(path, args)?;
        // An export moves the array aside while it changes the metadata file, and a failed one moves
        // it back last. The order of these checks covers both.
        check_file_identity(path, Some(&file))?;
        check_file_identity(&metadata.path, metadata.file.as_ref())?;
        Self::from_pair(file, metadata, args, first_row_number)
    }

    pub fn from_pair(
        mut file: File,
        metadata: MetadataFile,
        args: &InputArgs,
        first_row_number: u64,
    ) -> Result<Self> {
        let header_bytes = check_header(&file)?;
        file.rewind()?;
        let file_bytes = file.metadata()?.len();
        let array = NpyFile::new(BufReader::with_capacity(64 << 10, file))
            .context("its header does not describe an array of numbers")?;
        let &[row_count, dimension] = array.shape() else {
            bail!(
                "its shape must be (rows, dimension), got {:?}",
                array.shape()
            );
        };
        validate_range("dimension", dimension as usize, 1, MAX_DIMENSION)?;
        let (order, dtype) = (array.order(), array.dtype());
        let (type_char, value_bytes) = match &dtype {
            DType::Plain(scalar) => (scalar.type_char(), scalar.size_field()),
            _ => (TypeChar::RawData, 0),
        };
        let read_values = match (type_char, value_bytes) {
            (TypeChar::Float, 2) => create_value_reader(array.data()?, f16::to_f32),
            (TypeChar::Float, 4) => create_value_reader(array.data()?, |value: f32| value),
            (TypeChar::Float, 8) => create_value_reader(array.data()?, |value: f64| value as f32),
            (TypeChar::Int, 1) => create_value_reader::<i8>(array.data()?, f32::from),
            (TypeChar::Uint, 1) => create_value_reader::<u8>(array.data()?, f32::from),
            _ => bail!(
                "its dtype must be float16, float32, float64, int8 or uint8, got {}",
                dtype.descr()
            ),
        };
        let array_bytes = row_count
            .saturating_mul(dimension * value_bytes)
            .saturating_add(header_bytes);
        ensure!(
            array_bytes >= file_bytes,
            "it has {} bytes after its first array of {row_count} rows; save all rows as one array",
            file_bytes - array_bytes
        );
        ensure!(
            array_bytes == file_bytes,
            "it is truncated: {file_bytes} bytes cannot hold the shape ({row_count}, {dimension})"
        );
        let metadata = metadata.into_reader(row_count)?;
        let dimension = dimension as usize;
        Ok(Self {
            read_values,
            order,
            row_count,
            dimension,
            next_index: 0,
            first_row_number,
            metadata,
            args: args.clone(),
        })
    }

    fn read_vectors(&mut self, count: usize) -> io::Result<Vec<Vec<f32>>> {
        let mut values = Vec::with_capacity(count * self.dimension);
        if self.order == Order::C {
            (self.read_values)(
                self.next_index * self.dimension as u64,
                count * self.dimension,
                &mut values,
            )?;
            return Ok(values.chunks(self.dimension).map(<[f32]>::to_vec).collect());
        }
        for column in 0..self.dimension as u64 {
            (self.read_values)(
                column * self.row_count + self.next_index,
                count,
                &mut values,
            )?;
        }
        Ok((0..count)
            .map(|row| values[row..].iter().step_by(count).copied().collect())
            .collect())
    }
}

/// Fails unless `path` still names `file`, or is still absent.
fn check_file_identity(path: &Path, file: Option<&File>) -> Result<()> {
    let [opened, current] = [file.map(File::metadata).transpose()?, path.metadata().ok()]
        .map(|metadata| metadata.map(|metadata| (metadata.dev(), metadata.ino())));
    ensure!(
        opened == current,
        "{} was replaced while it was being opened; repeat the command",
        path.display()
    );
    Ok(())
}

/// The metadata file of an array, if it has one. It is opened once, because its path can be replaced.
pub(super) struct MetadataFile {
    pub path: PathBuf,
    pub file: Option<File>,
}

impl MetadataFile {
    pub fn open(array_path: &Path, args: &InputArgs) -> Result<Self> {
        let path = args
            .metadata
            .clone()
            .unwrap_or_else(|| get_metadata_path(array_path));
        super::check_seekable_input(&path)?;
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && args.metadata.is_none() => {
                None
            }
            result => Some(result.with_context(|| format!("cannot read {}", path.display()))?),
        };
        Ok(Self { path, file })
    }

    /// The lines are counted first, because one missing line would give every later vector a wrong id.
    fn into_reader(self, row_count: u64) -> Result<Option<(PathBuf, LineReader)>> {
        let (path, Some(mut file)) = (self.path, self.file) else {
            return Ok(None);
        };
        let describe_failure = || format!("cannot read {}", path.display());
        let text = decode_file(file.try_clone()?, &path).with_context(describe_failure)?;
        let (mut lines, mut line_count) = (LineReader::new(text), 0);
        while lines.read_line().with_context(describe_failure)?.is_some() {
            line_count += 1;
        }
        ensure!(
            line_count == row_count,
            "it has {row_count} rows, but {} describes {line_count}",
            path.display()
        );
        file.rewind().with_context(describe_failure)?;
        let lines = LineReader::new(decode_file(file, &path)?);
        Ok(Some((path, lines)))
    }
}

fn combine_row(
    vector: Vec<f32>,
    line: &Line,
    path: &Path,
    args: &InputArgs,
) -> tidegate_core::Result<Upsert> {
    validate_vector("vector", &vector)?;
    let row = line
        .parse(args)
        .and_then(|mut record| match record.vector.replace(vector) {
            Some(_) => Err(Error::invalid_argument(format!(
                "{} must not appear in metadata",
                args.vector_field
            ))),
            None => record.into_row(args),
        });
    row.map_err(|error| {
        Error::invalid_argument(format!(
            "{}, line {}: {}",
            path.display(),
            line.number,
            error.message
        ))
    })
}

impl RowSource for NpySource {
    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>> {
        let max_count = CHUNK_BYTES / (self.dimension * size_of::<f32>() + 64);
        let count = (self.row_count - self.next_index).min(max_count as u64);
        if count == 0 {
            return Ok(None);
        }
        let vectors = self.read_vectors(count as usize)?;
        let indexes = self.next_index..self.next_index + count;
        self.next_index += count;
        let rows: Vec<_> = match &mut self.metadata {
            Some((path, lines)) => {
                let read_line = |_| {
                    lines
                        .read_line()?
                        .with_context(|| format!("{} ends early", path.display()))
                };
                let lines = indexes.clone().map(read_line).collect::<Result<Vec<_>>>()?;
                let args = &self.args;
                vectors
                    .into_par_iter()
                    .zip(&lines)
                    .map(|(vector, line)| combine_row(vector, line, path, args))
                    .collect()
            }
            None => {
                let create_row = |(vector, index): (Vec<f32>, u64)| {
                    validate_vector("vector", &vector)?;
                    Ok(Upsert {
                        id: (self.first_row_number + index).to_string(),
                        vector,
                        attributes: "{}".into(),
                    })
                };
                vectors
                    .into_iter()
                    .zip(indexes.clone())
                    .map(create_row)
                    .collect()
            }
        };
        Ok(Some(indexes.map(Position::RowIndex).zip(rows).collect()))
    }

    fn get_length(&self) -> Option<u64> {
        Some(self.row_count)
    }

    fn get_position(&self) -> u64 {
        self.next_index
    }

    fn has_generated_ids(&self) -> bool {
        self.metadata.is_none()
    }
}

pub(super) struct NpySink {
    output: Output,
    writer: NpyWriter<f32, BufWriter<File>>,
    metadata: JsonLinesSink,
}

impl NpySink {
    pub fn new(output: Output, metadata_output: Output, shape: [u64; 2]) -> Result<Self> {
        let writer = WriteOptions::new()
            .default_dtype()
            .shape(&shape)
            .writer(output.create_writer()?)
            .begin_nd()?;
        Ok(Self {
            output,
            writer,
            metadata: JsonLinesSink::new(metadata_output, false),
        })
    }
}

impl RowSink for NpySink {
    fn write_rows(&mut self, rows: &[Row]) -> Result<()> {
        rows.iter()
            .try_for_each(|row| self.writer.extend(row.vector.iter().copied()))?;
        self.metadata.write_rows(rows)
    }

    fn finish(self: Box<Self>) -> Result<Vec<PathBuf>> {
        self.writer.finish()?;
        self.output.commit_pair(self.metadata.finish_rows()?)
    }
}
