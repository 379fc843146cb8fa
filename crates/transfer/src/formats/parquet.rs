//! Apache Parquet. Every column but the vector is encoded as JSON, so that the same rules apply as
//! to JSON Lines.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow_array::cast::AsArray;
use arrow_array::types::Float32Type;
use arrow_array::{Array, ArrayRef, FixedSizeListArray, Float32Array, RecordBatch, StringArray};
use arrow_json::writer::{LineDelimited, WriterBuilder};
use arrow_schema::{DataType, Field, FieldRef, Schema, SchemaRef};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rayon::prelude::*;
use tidegate_core::Error;
use tidegate_core::validation::quote;
use tidegate_proto::Row;
use uuid::Uuid;

use super::decimals::DecimalEncoderFactory;
use super::fields::Record;
use super::infinity::InfinityEncoderFactory;
use super::pandas::{PandasMetadata, RangeIndex};
use super::parquet_json::{JsonEncoderFactory, check_json_columns};
use super::parquet_schema::create_reader_builder;
use super::parquet_times::{TimeEncoderFactory, check_times};
use super::partitions::InputFile;
use super::uuid_text::UuidEncoderFactory;
use super::{InputArgs, InputRow, Output, Position, RowSink, RowSource};

const BATCH_ROWS: usize = 2048;
const ROW_GROUP_BYTES: usize = 64 << 20;

/// pandas stores an unnamed index in columns with this prefix.
const PANDAS_INDEX_PREFIX: &str = "__index_level_";

fn create_component_field(is_nullable: bool) -> FieldRef {
    Arc::new(Field::new_list_field(DataType::Float32, is_nullable))
}

fn create_export_schema(dimension: i32) -> Schema {
    let vector_type = DataType::FixedSizeList(create_component_field(false), dimension);
    Schema::new(vec![
        Field::new("id", DataType::Utf8, false),
        Field::new("vector", vector_type, false),
        Field::new("attributes", DataType::Utf8, false),
    ])
}

/// Recognizes the exports of all releases by their writer and schema. A mark in the metadata would
/// survive when another program partitions an export.
fn is_export(builder: &ParquetRecordBatchReaderBuilder<File>) -> bool {
    let fields = builder.schema().fields();
    let writer = builder.metadata().file_metadata().created_by();
    writer.is_some_and(|writer| writer.starts_with("parquet-rs "))
        && matches!(
            fields.get(1).map(|field| field.data_type()),
            Some(&DataType::FixedSizeList(_, dimension)) if fields == create_export_schema(dimension).fields()
        )
}

/// An unreadable file is reported when it is opened.
pub(super) fn is_written_by_duckdb_before_1_5(path: &Path) -> bool {
    let file = File::open(path).ok();
    let builder = file.and_then(|file| create_reader_builder(file).ok());
    builder.is_some_and(|builder| {
        let writer = builder.metadata().file_metadata().created_by();
        let prefixes = ["v0.", "v1.0.", "v1.1.", "v1.2.", "v1.3.", "v1.4."];
        match writer.and_then(|writer| writer.strip_prefix("DuckDB version ")) {
            Some(version) => prefixes.iter().any(|prefix| version.starts_with(prefix)),
            None => writer == Some("DuckDB"),
        }
    })
}

pub(super) struct ParquetSource {
    reader: ParquetRecordBatchReader,
    vector_column: usize,
    other_columns: Vec<usize>,
    /// The name and JSON text of each partition column that the file itself lacks.
    partition_fields: Vec<(String, String)>,
    range_index: Option<RangeIndex>,
    row_count: u64,
    next_index: u64,
    args: InputArgs,
}

fn find_column(schema: &Schema, name: &str, flag: &str) -> Result<usize> {
    schema.index_of(name).ok().with_context(|| {
        let names: Vec<_> = schema
            .fields()
            .iter()
            .take(20)
            .map(|field| quote(field.name()))
            .collect();
        format!(
            "it has no column {}; name one of {} with {flag}",
            quote(name),
            names.join(", ")
        )
    })
}

fn find_range_index(schema: &Schema) -> Option<RangeIndex> {
    let index = PandasMetadata::from_schema(schema).find_range_index();
    index.filter(|index| schema.column_with_name(&index.name).is_none())
}

/// Refuses two files with the same range index. Arrow gives concatenated frames the range of the
/// first, whose length each file may have.
pub(super) fn check_range_indexes<'a>(files: impl Iterator<Item = &'a InputFile>) -> Result<()> {
    // An unreadable file is reported when it is opened.
    let read_index = |path| {
        let builder = create_reader_builder(File::open(path).ok()?).ok()?;
        find_range_index(builder.schema())
            .filter(|_| builder.metadata().file_metadata().num_rows() > 0)
    };
    let mut first_paths = HashMap::new();
    for file in files.filter(|file| file.path.is_file()) {
        let path = &file.path;
        if let Some(index) = read_index(path)
            && let Some(other_path) = first_paths.insert(index.clone(), path)
            && other_path.canonicalize()? != path.canonicalize()?
        {
            bail!(
                "{} and {} have the same pandas range index {}; write them with index=True, or import them separately if its values do repeat",
                other_path.display(),
                path.display(),
                quote(&index.name)
            );
        }
    }
    Ok(())
}

impl ParquetSource {
    pub fn open(file: &InputFile, args: &InputArgs) -> Result<Self> {
        let builder = create_reader_builder(File::open(&file.path)?)?;
        let schema = builder.schema();
        let row_count = builder.metadata().file_metadata().num_rows().max(0) as u64;
        let pandas = PandasMetadata::from_schema(schema);
        let is_absent = |name: &str| schema.column_with_name(name).is_none();
        let mut range_index = find_range_index(schema);
        // Each file of a partitioned data frame repeats the range of the whole frame.
        if let Some(index) = range_index.take_if(|index| index.get_length() != row_count)
            && row_count > 0
        {
            bail!(
                "it has only a part of the pandas range index {}, so its values are unknown; write it with index=True",
                quote(&index.name)
            );
        }
        let is_lost = |name: &&str| {
            is_absent(name)
                && !name.starts_with(PANDAS_INDEX_PREFIX)
                && !file.partitions.iter().any(|other| other.name == *name)
        };
        if file.has_unnamed_directory
            && let Some(name) = pandas.iter_column_names().find(is_lost)
        {
            bail!(
                "it lacks the column {} of its data frame, whose value may be the name of a directory; write it with partitioning_flavor=\"hive\", or name the files of one directory at a time to import them without that column",
                quote(name)
            );
        }
        let partition_fields: Vec<_> = file
            .partitions
            .iter()
            .filter(|partition| partition.is_inside_input || !is_export(&builder))
            .filter(|partition| is_absent(&partition.name))
            .map(|partition| (partition.name.clone(), partition.encode_value(&pandas)))
            .collect();
        let has_external_id = range_index
            .iter()
            .map(|index| &index.name)
            .chain(partition_fields.iter().map(|(name, _)| name))
            .any(|name| *name == args.id_field);
        let id_column = (!has_external_id)
            .then(|| find_column(schema, &args.id_field, "--id-field"))
            .transpose()?;
        let vector_column = find_column(schema, &args.vector_field, "--vector-field")?;
        match schema.field(vector_column).data_type() {
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _)
                if item.data_type().is_numeric() => {}
            other => bail!(
                "column {} must be a list of numbers, got {other}",
                quote(&args.vector_field)
            ),
        }
        let is_kept = |&index: &usize| {
            Some(index) == id_column
                || (index != vector_column
                    && !schema.field(index).name().starts_with(PANDAS_INDEX_PREFIX))
        };
        Ok(Self {
            vector_column,
            other_columns: (0..schema.fields().len()).filter(is_kept).collect(),
            partition_fields,
            range_index,
            row_count,
            next_index: 0,
            args: args.clone(),
            reader: builder.with_batch_size(BATCH_ROWS).build()?,
        })
    }
}

/// Returns the columns at `indexes`. A binary id column becomes text, since JSON would make it
/// hexadecimal, and an id that is not UTF-8 becomes null.
fn select_fields(batch: &RecordBatch, indexes: &[usize], id_field: &str) -> Result<RecordBatch> {
    let select_field = |&index: &usize| {
        let field = batch.schema_ref().field(index);
        let (name, column) = (field.name(), batch.column(index));
        let column: ArrayRef = match column.data_type() {
            DataType::FixedSizeBinary(16) if name == id_field => {
                let format_uuid =
                    |bytes: Option<&[u8]>| Some(Uuid::from_slice(bytes?).ok()?.to_string());
                Arc::new(StringArray::from_iter(
                    column.as_fixed_size_binary().iter().map(format_uuid),
                ))
            }
            // The shortest text of a large float32 has other digits than its value.
            DataType::Float32 if name == id_field => arrow_cast::cast(column, &DataType::Float64)?,
            data_type if name == id_field && data_type.is_binary() => arrow_cast::cast(
                &arrow_cast::cast(column, &DataType::Binary)?,
                &DataType::Utf8,
            )?,
            _ => Arc::clone(column),
        };
        // The metadata of the field marks a UUID column.
        Ok((
            field
                .clone()
                .with_data_type(column.data_type().clone())
                .with_nullable(true),
            column,
        ))
    };
    if indexes.is_empty() {
        return Ok(batch.project(indexes)?);
    }
    let (fields, columns): (Vec<_>, Vec<_>) =
        indexes.iter().map(select_field).collect::<Result<_>>()?;
    Ok(RecordBatch::try_new(
        Arc::new(Schema::new(fields)),
        columns,
    )?)
}

/// Passes each value of the column `id_field`, if the file has one, to `add_id`.
pub(super) fn read_ids(path: &Path, id_field: &str, mut add_id: impl FnMut(&str)) -> Result<()> {
    let builder = create_reader_builder(File::open(path)?)?;
    let Ok(index) = builder.schema().index_of(id_field) else {
        return Ok(());
    };
    let mask = ProjectionMask::roots(builder.parquet_schema(), [index]);
    for batch in builder.with_projection(mask).build()? {
        let batch = select_fields(&batch?, &[0], id_field)?;
        let ids = arrow_cast::cast(batch.column(0), &DataType::Utf8)?;
        ids.as_string::<i32>()
            .iter()
            .flatten()
            .for_each(&mut add_id);
    }
    Ok(())
}

impl RowSource for ParquetSource {
    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>> {
        let first_index = self.next_index;
        let describe_position = || format!("after row index {first_index}");
        let Some(batch) = self
            .reader
            .next()
            .transpose()
            .with_context(describe_position)?
        else {
            return Ok(None);
        };
        self.next_index += batch.num_rows() as u64;
        let vector_type = DataType::LargeList(create_component_field(true));
        let vectors = arrow_cast::cast(batch.column(self.vector_column), &vector_type)?;
        let vectors = vectors.as_list::<i64>();
        let components = vectors.values().as_primitive::<Float32Type>();
        let encoder_factory = TimeEncoderFactory(UuidEncoderFactory(DecimalEncoderFactory(
            InfinityEncoderFactory,
        )));
        let mut writer = WriterBuilder::new()
            .with_encoder_factory(Arc::new(JsonEncoderFactory(encoder_factory)))
            .build::<_, LineDelimited>(Vec::new());
        let fields = select_fields(&batch, &self.other_columns, &self.args.id_field)
            .with_context(describe_position)?;
        writer.write(&fields).with_context(describe_position)?;
        let id_columns = [&batch, &fields].map(|batch| batch.column_by_name(&self.args.id_field));
        writer.finish()?;
        let text = writer.into_inner();
        let lines: Vec<_> = text
            .split(|&byte| byte == b'\n')
            .take(batch.num_rows())
            .collect();
        let Self {
            args,
            partition_fields,
            range_index,
            ..
        } = &*self;
        let create_row = |index: usize, line: &[u8]| {
            let range_field = range_index.as_ref().map(|range| {
                (
                    range.name.clone(),
                    range.get_value(first_index + index as u64).to_string(),
                )
            });
            if let [Some(stored_ids), Some(text_ids)] = id_columns
                && stored_ids.is_valid(index)
                && text_ids.is_null(index)
            {
                return Err(Error::invalid_argument(format!(
                    "column {} is not valid UTF-8",
                    quote(&args.id_field)
                )));
            }
            check_times(line)?;
            check_json_columns(line)?;
            let mut record = Record::parse(line, args)?;
            // Of two directories with one column name, the nearer one comes first.
            for (name, json) in range_field.iter().chain(partition_fields) {
                record.fields.entry(name.into()).or_insert(json);
            }
            if vectors.is_valid(index) {
                let range =
                    vectors.offsets()[index] as usize..vectors.offsets()[index + 1] as usize;
                if components.null_count() > 0
                    && let Some(offset) = range.clone().position(|index| components.is_null(index))
                {
                    return Err(Error::invalid_argument(format!(
                        "{}[{offset}] is null",
                        args.vector_field
                    )));
                }
                record.vector = Some(components.values()[range].to_vec());
            }
            record.into_row(args)
        };
        let rows = lines.into_par_iter().enumerate();
        Ok(Some(
            rows.map(|(index, line)| {
                (
                    Position::RowIndex(first_index + index as u64),
                    create_row(index, line),
                )
            })
            .collect(),
        ))
    }

    fn get_length(&self) -> Option<u64> {
        Some(self.row_count)
    }

    fn get_position(&self) -> u64 {
        self.next_index
    }
}

pub(super) struct ParquetSink {
    output: Output,
    writer: ArrowWriter<BufWriter<File>>,
    schema: SchemaRef,
    dimension: i32,
}

impl ParquetSink {
    pub fn new(output: Output, dimension: i32) -> Result<Self> {
        let schema = Arc::new(create_export_schema(dimension));
        // Ids and vector components rarely repeat, and no query prunes by them.
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::None)
            .set_max_row_group_bytes(Some(ROW_GROUP_BYTES))
            .build();
        let writer = ArrowWriter::try_new(
            output.create_writer()?,
            Arc::clone(&schema),
            Some(properties),
        )?;
        Ok(Self {
            output,
            writer,
            schema,
            dimension,
        })
    }
}

impl RowSink for ParquetSink {
    fn write_rows(&mut self, rows: &[Row]) -> Result<()> {
        let components = rows
            .iter()
            .map(|row| &row.vector[..])
            .collect::<Vec<_>>()
            .concat();
        let components = Arc::new(Float32Array::from(components));
        let batch = RecordBatch::try_new(
            Arc::clone(&self.schema),
            vec![
                Arc::new(StringArray::from_iter_values(
                    rows.iter().map(|row| &row.id),
                )),
                Arc::new(FixedSizeListArray::try_new(
                    create_component_field(false),
                    self.dimension,
                    components,
                    None,
                )?),
                Arc::new(StringArray::from_iter_values(
                    rows.iter().map(|row| &row.attributes),
                )),
            ],
        )?;
        Ok(self.writer.write(&batch)?)
    }

    fn finish(self: Box<Self>) -> Result<Vec<PathBuf>> {
        self.writer.into_inner()?.flush()?;
        Ok(vec![self.output.commit()?])
    }
}
