//! Encodes Parquet times. Arrow would encode the text of an error as the value.

use arrow_array::cast::AsArray;
use arrow_array::timezone::Tz;
use arrow_array::types::IntervalDayTime;
use arrow_array::{Array, IntervalDayTimeArray};
use arrow_cast::display::{ArrayFormatter, FormatOptions, array_value_to_string};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder};
use arrow_schema::{ArrowError, DataType, FieldRef};
use chrono::{DateTime, Offset, SecondsFormat, TimeDelta};

use super::fields::{create_time_error, encode_string, has_four_digit_year};
use super::parquet_schema::{INT96_KEY, INTERVAL_KEY, get_value_field};

/// An encoder cannot fail, so it writes the name of the field between two of these bytes, which no
/// JSON text contains.
const ERROR_DELIMITER: u8 = 0;
const UNIX_EPOCH_JULIAN_DAY: i64 = 2_440_588;

/// Fails if a time of the encoded row `line` was out of range.
pub(super) fn check_times(line: &[u8]) -> tidegate_core::Result<()> {
    let name = line.split(|&byte| byte == ERROR_DELIMITER).nth(1);
    name.map_or(Ok(()), |name| {
        Err(create_time_error(&String::from_utf8_lossy(name)))
    })
}

/// Uses the same text as Arrow does for other timestamps.
fn format_int96(bytes: &[u8], time_zone: Option<Tz>) -> Option<String> {
    let nanoseconds = i64::from_le_bytes(*bytes.first_chunk()?);
    let days = i64::from(i32::from_le_bytes(*bytes.last_chunk()?)) - UNIX_EPOCH_JULIAN_DAY;
    let time = DateTime::UNIX_EPOCH
        .checked_add_signed(TimeDelta::days(days) + TimeDelta::nanoseconds(nanoseconds))?;
    Some(match time_zone.map(|zone| time.with_timezone(&zone)) {
        None => format!("{:?}", time.naive_utc()),
        Some(local) if local.offset().fix().local_minus_utc() % 60 == 0 => {
            local.to_rfc3339_opts(SecondsFormat::AutoSi, true)
        }
        Some(_) => time.to_rfc3339_opts(SecondsFormat::AutoSi, true),
    })
}

fn format_interval(bytes: &[u8]) -> Option<String> {
    let parts: [[u8; 4]; 3] = bytes.as_chunks().0.try_into().ok()?;
    let [months, days, milliseconds] = parts.map(i32::from_le_bytes);
    let day_time = IntervalDayTimeArray::from(vec![IntervalDayTime::new(days, milliseconds)]);
    let day_time = array_value_to_string(&day_time, 0).ok()?;
    Some(match (months, days, milliseconds) {
        (0, ..) => day_time,
        (_, 0, 0) => format!("{months} mons"),
        _ => format!("{months} mons {day_time}"),
    })
}

/// Returns the text of the value at an index, unless it is out of range.
type TimeFormatter<'a> = Box<dyn Fn(usize) -> Option<String> + 'a>;

fn create_formatter<'a>(
    field: &FieldRef,
    array: &'a dyn Array,
) -> Result<Option<TimeFormatter<'a>>, ArrowError> {
    if array.data_type().is_temporal() {
        let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
        // An instant can be in range although its local time is not.
        let format_in_utc = move |index| {
            let DataType::Timestamp(unit, Some(_)) = array.data_type() else {
                return None;
            };
            let utc_type = DataType::Timestamp(*unit, Some("UTC".into()));
            array_value_to_string(
                &arrow_cast::cast(&array.slice(index, 1), &utc_type).ok()?,
                0,
            )
            .ok()
        };
        return Ok(Some(Box::new(move |index| {
            let text = formatter.value(index).try_to_string().ok()?;
            match array.data_type() {
                DataType::Duration(_) => (text != "<invalid>").then_some(text),
                _ if has_four_digit_year(&text) => Some(text),
                _ => format_in_utc(index).filter(|text| has_four_digit_year(text)),
            }
        })));
    }
    let Some(values) = array.as_fixed_size_binary_opt() else {
        return Ok(None);
    };
    let metadata = get_value_field(field).metadata();
    Ok(if let Some(zone) = metadata.get(INT96_KEY) {
        let zone = (!zone.is_empty()).then(|| zone.parse()).transpose()?;
        Some(Box::new(move |index| {
            format_int96(values.value(index), zone).filter(|text| has_four_digit_year(text))
        }))
    } else if metadata.contains_key(INTERVAL_KEY) {
        Some(Box::new(|index| format_interval(values.value(index))))
    } else {
        None
    })
}

/// Encodes times, and leaves other values to the factory that it wraps. Each encoded row must pass
/// [`check_times`].
#[derive(Debug)]
pub(super) struct TimeEncoderFactory<F>(pub F);

struct TimeEncoder<'a> {
    name: &'a str,
    format_value: TimeFormatter<'a>,
}

impl Encoder for TimeEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        if let Some(text) = (self.format_value)(index) {
            output.extend(encode_string(&text).bytes());
        } else {
            output.push(ERROR_DELIMITER);
            output.extend(self.name.replace('\n', " ").bytes());
            output.push(ERROR_DELIMITER);
        }
    }
}

impl<F: EncoderFactory> EncoderFactory for TimeEncoderFactory<F> {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let Some(format_value) = create_formatter(field, array)? else {
            return self.0.make_default_encoder(field, array, options);
        };
        let encoder = Box::new(TimeEncoder {
            name: field.name(),
            format_value,
        });
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}
