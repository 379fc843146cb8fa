//! Gives Parquet UUIDs their standard text. Arrow encodes them like any bytes, without hyphens.

use arrow_array::cast::AsArray;
use arrow_array::{Array, FixedSizeBinaryArray};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder};
use arrow_schema::{ArrowError, DataType, FieldRef};
use uuid::Uuid;

use super::parquet_schema::get_value_field;

/// Encodes UUIDs, and leaves other values to the factory that it wraps.
#[derive(Debug)]
pub(super) struct UuidEncoderFactory<F>(pub F);

struct UuidEncoder<'a>(&'a FixedSizeBinaryArray);

impl Encoder for UuidEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        let uuid = Uuid::from_slice(self.0.value(index)).expect("each value has 16 bytes");
        output.push(b'"');
        output.extend(
            uuid.hyphenated()
                .encode_lower(&mut Uuid::encode_buffer())
                .bytes(),
        );
        output.push(b'"');
    }
}

impl<F: EncoderFactory> EncoderFactory for UuidEncoderFactory<F> {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if *array.data_type() != DataType::FixedSizeBinary(16)
            || get_value_field(field).extension_type_name() != Some("arrow.uuid")
        {
            return self.0.make_default_encoder(field, array, options);
        }
        let encoder = Box::new(UuidEncoder(array.as_fixed_size_binary()));
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}
