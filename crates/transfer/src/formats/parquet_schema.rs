//! Chooses the types with which Parquet columns are read, where Arrow's defaults lose values.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use arrow_schema::{DataType, FieldRef, Fields, Schema};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor, Type, TypePtr};
use tidegate_core::validation::quote;

/// Field metadata that marks the bytes of an INT96 timestamp. Its value is the time zone or empty.
pub(super) const INT96_KEY: &str = "tidegate:int96";
/// Field metadata that marks the bytes of an interval.
pub(super) const INTERVAL_KEY: &str = "tidegate:interval";
/// Field metadata that marks the text of a JSON value.
pub(super) const JSON_KEY: &str = "tidegate:json";
const RAW_VALUE_BYTES: i32 = 12;

/// Arrow's timestamps lack either the range or the precision of INT96, and its reader drops the
/// months of an interval.
fn is_read_as_bytes(column: &Type) -> bool {
    column.get_physical_type() == PhysicalType::INT96
        || column.get_basic_info().converted_type() == ConvertedType::INTERVAL
}

/// Declares the columns that are read as bytes as plain byte arrays, which have the same encoding.
fn convert_physical_type(node: &TypePtr) -> Result<TypePtr> {
    let info = node.get_basic_info();
    Ok(match &**node {
        Type::GroupType { fields, .. } => Arc::new(Type::GroupType {
            basic_info: info.clone(),
            fields: fields
                .iter()
                .map(convert_physical_type)
                .collect::<Result<_>>()?,
        }),
        column if is_read_as_bytes(column) => Arc::new(
            Type::primitive_type_builder(info.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY)
                .with_length(RAW_VALUE_BYTES)
                .with_repetition(info.repetition())
                .with_id(info.has_id().then(|| info.id()))
                .build()?,
        ),
        _ => Arc::clone(node),
    })
}

/// Arrow would read the binary encoding of a variant as a struct.
fn refuse_variants(node: &Type) -> Result<()> {
    let Type::GroupType { basic_info, fields } = node else {
        return Ok(());
    };
    ensure!(
        !matches!(
            basic_info.logical_type_ref(),
            Some(LogicalType::Variant { .. })
        ),
        "column {} is a VARIANT; cast it to JSON",
        quote(node.name())
    );
    fields.iter().try_for_each(|field| refuse_variants(field))
}

struct FieldConverter<'a> {
    /// The Parquet columns of the remaining leaf fields.
    columns: std::slice::Iter<'a, ColumnDescPtr>,
    /// The time zone of INT96 columns that name none.
    default_time_zone: &'a str,
}

impl FieldConverter<'_> {
    fn convert_fields(&mut self, fields: &Fields) -> Result<Fields> {
        fields
            .iter()
            .map(|field| self.convert_field(field))
            .collect()
    }

    fn convert_field(&mut self, original: &FieldRef) -> Result<FieldRef> {
        let mut field = (**original).clone();
        ensure!(
            field.extension_type_name() != Some("pandas.period"),
            "column {} has pandas periods; convert it with astype(str)",
            quote(field.name())
        );
        let data_type = match original.data_type() {
            // The reader supports neither all value types nor keys that are narrow for a batch.
            DataType::Dictionary(_, values) => {
                return self.convert_field(&Arc::new(field.with_data_type((**values).clone())));
            }
            DataType::Struct(fields) => DataType::Struct(self.convert_fields(fields)?),
            DataType::Map(entries, is_sorted) => {
                let entries = self.convert_field(entries)?;
                if let DataType::Struct(fields) = entries.data_type()
                    && let Some(key_type) = fields.first().map(|key| key.data_type())
                {
                    ensure!(
                        !key_type.is_nested() && !key_type.is_floating(),
                        "column {} has a map with keys of type {key_type}; cast them to strings",
                        quote(field.name())
                    );
                }
                DataType::Map(entries, *is_sorted)
            }
            DataType::List(item) => DataType::List(self.convert_field(item)?),
            DataType::LargeList(item) => DataType::LargeList(self.convert_field(item)?),
            DataType::ListView(item) => DataType::ListView(self.convert_field(item)?),
            DataType::LargeListView(item) => DataType::LargeListView(self.convert_field(item)?),
            DataType::FixedSizeList(item, length) => {
                DataType::FixedSizeList(self.convert_field(item)?, *length)
            }
            leaf_type => match self.columns.next() {
                Some(column) if is_read_as_bytes(column.self_type()) => {
                    let (key, value) = match leaf_type {
                        DataType::Timestamp(_, zone) => {
                            (INT96_KEY, zone.as_deref().unwrap_or(self.default_time_zone))
                        }
                        _ => (INTERVAL_KEY, ""),
                    };
                    field
                        .metadata_mut()
                        .insert(key.to_owned(), value.to_owned());
                    DataType::FixedSizeBinary(RAW_VALUE_BYTES)
                }
                Some(column) if column.converted_type() == ConvertedType::JSON => {
                    field
                        .metadata_mut()
                        .insert(JSON_KEY.to_owned(), String::new());
                    leaf_type.clone()
                }
                Some(column) if column.converted_type() == ConvertedType::ENUM => DataType::Utf8,
                _ => leaf_type.clone(),
            },
        };
        Ok(Arc::new(field.with_data_type(data_type)))
    }
}

/// Names the column if Arrow cannot parse the schema that Polars records for 128-bit integers. In
/// the Parquet schema they are 16 bytes without a type.
fn explain_schema_error(file: &File, error: ParquetError) -> anyhow::Error {
    if error.to_string().contains("bit width of 128")
        && let Ok(metadata) = ParquetMetaDataReader::new().parse_and_finish(file)
        && let Some(column) = metadata
            .file_metadata()
            .schema_descr()
            .columns()
            .iter()
            .find(|column| column.type_length() == 16 && column.logical_type_ref().is_none())
    {
        return anyhow!(
            "column {} has 128-bit integers; cast them to 64 bits, decimals or strings",
            quote(&column.path().parts()[0])
        );
    }
    error.into()
}

pub(super) fn create_reader_builder(file: File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let mut metadata = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())
        .map_err(|error| explain_schema_error(&file, error))?;
    let (schema, physical_schema) = (metadata.schema(), metadata.parquet_schema());
    refuse_variants(physical_schema.root_schema())?;
    let is_from_spark = schema
        .metadata()
        .keys()
        .any(|key| key.starts_with("org.apache.spark."));
    let mut converter = FieldConverter {
        columns: physical_schema.columns().iter(),
        default_time_zone: if is_from_spark { "UTC" } else { "" },
    };
    let fields = converter.convert_fields(schema.fields())?;
    if fields != *schema.fields() {
        let root = convert_physical_type(&physical_schema.root_schema_ptr())?;
        let options = ArrowReaderOptions::new()
            .with_parquet_schema(Arc::new(SchemaDescriptor::new(root)))
            .with_schema(Arc::new(Schema::new_with_metadata(
                fields,
                schema.metadata().clone(),
            )));
        metadata = ArrowReaderMetadata::load(&file, options)?;
    }
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(
        file, metadata,
    ))
}

/// Returns the field of the values in `field`. For the values of a list or map, Arrow passes an
/// encoder factory the field of the container.
pub(super) fn get_value_field(field: &FieldRef) -> &FieldRef {
    match field.data_type() {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::ListView(item)
        | DataType::LargeListView(item)
        | DataType::FixedSizeList(item, _) => get_value_field(item),
        DataType::Map(entries, _) => match entries.data_type() {
            DataType::Struct(fields) => fields.last().map_or(field, get_value_field),
            _ => field,
        },
        _ => field,
    }
}
