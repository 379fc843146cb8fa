//! Keeps the digits of a whole Parquet decimal, which Arrow encodes with a fraction of zeros.

use arrow_array::Array;
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder};
use arrow_schema::{ArrowError, FieldRef};

use super::fields::trim_large_integer;

/// Encodes decimals, and leaves other values to the factory that it wraps.
#[derive(Debug)]
pub(super) struct DecimalEncoderFactory<F>(pub F);

struct DecimalEncoder<'a>(ArrayFormatter<'a>);

impl Encoder for DecimalEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        output.extend(trim_large_integer(&self.0.value(index).to_string()).bytes());
    }
}

impl<F: EncoderFactory> EncoderFactory for DecimalEncoderFactory<F> {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if !array.data_type().is_decimal() {
            return self.0.make_default_encoder(field, array, options);
        }
        let encoder = DecimalEncoder(ArrayFormatter::try_new(array, &FormatOptions::new())?);
        Ok(Some(NullableEncoder::new(
            Box::new(encoder),
            array.nulls().cloned(),
        )))
    }
}
