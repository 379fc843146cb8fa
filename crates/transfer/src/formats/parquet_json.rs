//! Keeps the JSON values in Parquet that Arrow changes: it quotes a JSON column's text, and drops
//! the keys of a map's null values.

use arrow_array::cast::AsArray;
use arrow_array::{Array, LargeStringArray, MapArray};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_schema::{ArrowError, DataType, FieldRef};
use serde::de::IgnoredAny;

use super::parquet_schema::{JSON_KEY, get_value_field};

/// Encodes JSON columns and maps, and leaves other values to the factory that it wraps.
#[derive(Debug)]
pub(super) struct JsonEncoderFactory<F>(pub F);

struct JsonEncoder(LargeStringArray);

impl Encoder for JsonEncoder {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        let text = self.0.value(index);
        match serde_json::from_str::<IgnoredAny>(text) {
            // A row is one line. Valid JSON has line ends only as whitespace.
            Ok(_) => output.extend(text.replace('\n', " ").bytes()),
            // The parser of the row refuses this.
            Err(_) => output.extend(b"<invalid JSON>"),
        }
    }
}

struct MapEncoder<'a> {
    maps: &'a MapArray,
    keys: NullableEncoder<'a>,
    values: NullableEncoder<'a>,
}

impl Encoder for MapEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        let [start, end] = [index, index + 1].map(|index| self.maps.offsets()[index] as usize);
        output.push(b'{');
        for entry_index in start..end {
            if entry_index > start {
                output.push(b',');
            }
            self.keys.encode(entry_index, output);
            output.push(b':');
            match self.values.is_null(entry_index) {
                true => output.extend(b"null"),
                false => self.values.encode(entry_index, output),
            }
        }
        output.push(b'}');
    }
}

impl<F: EncoderFactory> EncoderFactory for JsonEncoderFactory<F> {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let encoder: Box<dyn Encoder> = match array.as_map_opt() {
            Some(maps) if maps.key_type().is_string() => {
                let fields = maps.entries().fields();
                Box::new(MapEncoder {
                    maps,
                    keys: make_encoder(&fields[0], maps.keys(), options)?,
                    values: make_encoder(&fields[1], maps.values(), options)?,
                })
            }
            _ if array.data_type().is_string()
                && get_value_field(field).metadata().contains_key(JSON_KEY) =>
            {
                let texts = arrow_cast::cast(array, &DataType::LargeUtf8)?;
                Box::new(JsonEncoder(texts.as_string().clone()))
            }
            _ => return self.0.make_default_encoder(field, array, options),
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}
