//! Keeps an infinite Parquet value from being imported as null, which is how Arrow encodes it.

use std::sync::LazyLock;

use arrow_array::cast::AsArray;
use arrow_array::{Array, Float64Array};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_schema::{ArrowError, DataType, FieldRef};

static DEFAULT_OPTIONS: LazyLock<EncoderOptions> = LazyLock::new(EncoderOptions::default);

/// Encodes an infinity, at any depth, as a number that the validation of its row refuses.
#[derive(Debug)]
pub(super) struct InfinityEncoderFactory;

struct InfinityEncoder<'a> {
    values: Float64Array,
    default_encoder: NullableEncoder<'a>,
}

impl Encoder for InfinityEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        if self.values.value(index).is_infinite() {
            output.extend(b"1e999");
        } else {
            self.default_encoder.encode(index, output);
        }
    }
}

impl EncoderFactory for InfinityEncoderFactory {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        _options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if !array.data_type().is_floating() {
            return Ok(None);
        }
        let encoder = Box::new(InfinityEncoder {
            values: arrow_cast::cast(array, &DataType::Float64)?
                .as_primitive()
                .clone(),
            default_encoder: make_encoder(field, array, &DEFAULT_OPTIONS)?,
        });
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}
