//! Keeps the JSON values in Parquet that Arrow changes: it quotes a JSON column's text, drops
//! the keys of a map's null values, and refuses keys that are not strings.

use arrow_array::cast::AsArray;
use arrow_array::{Array, LargeStringArray, MapArray};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_schema::{ArrowError, DataType, FieldRef};
use serde::de::IgnoredAny;
use tidegate_core::Error;
use tidegate_core::validation::quote;

use super::parquet_schema::{JSON_KEY, get_value_field};

/// An encoder cannot fail, so it writes the name of the field between two of these bytes, which no
/// JSON text contains.
const ERROR_DELIMITER: u8 = 1;

/// Fails if a JSON column of the encoded row `line` was invalid.
pub(super) fn check_json_columns(line: &[u8]) -> tidegate_core::Result<()> {
    let name = line.split(|&byte| byte == ERROR_DELIMITER).nth(1);
    name.map_or(Ok(()), |name| {
        let name = quote(&String::from_utf8_lossy(name));
        Err(Error::invalid_argument(format!(
            "column {name} has invalid JSON"
        )))
    })
}

/// Encodes JSON columns and maps, and leaves other values to the factory that it wraps. Each
/// encoded row must pass [`check_json_columns`].
#[derive(Debug)]
pub(super) struct JsonEncoderFactory<F>(pub F);

struct JsonEncoder<'a> {
    name: &'a str,
    texts: LargeStringArray,
}

impl Encoder for JsonEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        let text = self.texts.value(index);
        match serde_json::from_str::<IgnoredAny>(text) {
            // A row is one line. Valid JSON has line ends only as whitespace.
            Ok(_) => output.extend(text.replace('\n', " ").bytes()),
            Err(_) => {
                output.push(ERROR_DELIMITER);
                output.extend(self.name.replace('\n', " ").bytes());
                output.push(ERROR_DELIMITER);
            }
        }
    }
}

struct MapEncoder<'a> {
    maps: &'a MapArray,
    keys: NullableEncoder<'a>,
    /// Encloses each key. It is empty if `keys` writes strings.
    key_quote: &'static [u8],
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
            output.extend(self.key_quote);
            self.keys.encode(entry_index, output);
            output.extend(self.key_quote);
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
            Some(maps) => {
                let is_unquoted =
                    maps.key_type().is_numeric() || *maps.key_type() == DataType::Boolean;
                let fields = maps.entries().fields();
                Box::new(MapEncoder {
                    maps,
                    key_quote: if is_unquoted { b"\"" } else { b"" },
                    keys: make_encoder(&fields[0], maps.keys(), options)?,
                    values: make_encoder(&fields[1], maps.values(), options)?,
                })
            }
            _ if array.data_type().is_string()
                && get_value_field(field).metadata().contains_key(JSON_KEY) =>
            {
                let texts = arrow_cast::cast(array, &DataType::LargeUtf8)?;
                Box::new(JsonEncoder {
                    name: field.name(),
                    texts: texts.as_string().clone(),
                })
            }
            _ => return self.0.make_default_encoder(field, array, options),
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}
