//! Reads an array of a NumPy archive as a column of JSON values.

use std::fs::File;
use std::io::{self, BufReader};

use anyhow::{Result, bail};
use chrono::{DateTime, NaiveDate, TimeDelta};
use npyz::half::f16;
use npyz::{DType, NpyFile, TimeUnits, TypeChar};
use serde::Serialize;
use tidegate_core::Error;
use tidegate_core::validation::quote;

use super::fields::{create_time_error, encode_string, has_four_digit_year};

const NOT_A_TIME: i64 = i64::MIN;

/// Yields the JSON text of each value of a column, or the reason why its row is invalid.
pub(super) type ColumnReader = Box<dyn Iterator<Item = io::Result<tidegate_core::Result<String>>>>;

/// NaN becomes null, and an infinity a number that the validation of its row refuses.
fn encode_float(value: impl Into<f64> + Serialize + Copy) -> serde_json::Result<String> {
    if value.into().is_infinite() {
        return Ok("1e999".to_owned());
    }
    encode_value(value)
}

/// The shortest text of a large float32 has other digits than its value.
fn encode_float_id(value: f32) -> serde_json::Result<String> {
    encode_float(f64::from(value))
}

fn encode_float16(value: f16) -> serde_json::Result<String> {
    encode_float(value.to_f32())
}

fn encode_value(value: impl Serialize) -> serde_json::Result<String> {
    serde_json::to_string(&value)
}

fn convert_duration(count: i64, unit: TimeUnits) -> Option<TimeDelta> {
    match unit {
        TimeUnits::Week => TimeDelta::try_weeks(count),
        TimeUnits::Day => TimeDelta::try_days(count),
        TimeUnits::Hour => TimeDelta::try_hours(count),
        TimeUnits::Minute => TimeDelta::try_minutes(count),
        TimeUnits::Second => TimeDelta::try_seconds(count),
        TimeUnits::Millisecond => TimeDelta::try_milliseconds(count),
        TimeUnits::Microsecond => Some(TimeDelta::microseconds(count)),
        TimeUnits::Nanosecond => Some(TimeDelta::nanoseconds(count)),
        _ => None,
    }
}

fn format_duration(count: i64, unit: TimeUnits) -> Option<String> {
    if let TimeUnits::Year | TimeUnits::Month = unit {
        let sign = if count < 0 { "-" } else { "" };
        return Some(format!("{sign}P{}{}", count.unsigned_abs(), unit.to_str()));
    }
    Some(convert_duration(count, unit)?.to_string())
}

fn format_date_time(count: i64, unit: TimeUnits) -> Option<String> {
    let get_time = || {
        DateTime::UNIX_EPOCH
            .naive_utc()
            .checked_add_signed(convert_duration(count, unit)?)
    };
    let text = match unit {
        TimeUnits::Year => format_date_time(count.checked_mul(12)?, TimeUnits::Month)?,
        TimeUnits::Month => {
            let year = (1970 + count.div_euclid(12)).try_into().ok()?;
            NaiveDate::from_ymd_opt(year, count.rem_euclid(12) as u32 + 1, 1)?.to_string()
        }
        TimeUnits::Week | TimeUnits::Day => get_time()?.date().to_string(),
        _ => format!("{:?}", get_time()?),
    };
    has_four_digit_year(&text).then_some(text)
}

pub(super) fn open_column(file: File, name: &str, is_id: bool) -> Result<ColumnReader> {
    let mut array = NpyFile::new(BufReader::new(file))?;
    if let DType::Plain(scalar) = array.dtype()
        && let Some(unit) = scalar.time_units()
    {
        let format_time = match scalar.type_char() {
            TypeChar::TimeDelta => format_duration,
            _ => format_date_time,
        };
        let name = name.to_owned();
        let encode_time = move |count| match count {
            NOT_A_TIME => Ok("null".to_owned()),
            _ => Ok(encode_string(
                &format_time(count, unit).ok_or_else(|| create_time_error(&name))?,
            )),
        };
        return Ok(Box::new(
            array
                .data::<i64>()?
                .map(move |count| count.map(&encode_time)),
        ));
    }
    if matches!(array.dtype(), DType::Plain(scalar) if scalar.type_char() == TypeChar::ByteStr) {
        let error = Error::invalid_argument(format!("array {} is not valid UTF-8", quote(name)));
        let encode_bytes = move |bytes: Vec<u8>| {
            str::from_utf8(&bytes)
                .map(encode_string)
                .map_err(|_| error.clone())
        };
        return Ok(Box::new(
            array.data()?.map(move |bytes| bytes.map(&encode_bytes)),
        ));
    }
    macro_rules! try_types {
        ($encode:ident: $($type:ty),*) => {$(
            array = match array.try_data::<$type>() {
                Ok(values) => return Ok(Box::new(values.map(|value| Ok(Ok($encode(value?)?))))),
                Err(array) => array,
            };
        )*};
    }
    if is_id {
        try_types!(encode_float_id: f32);
    }
    try_types!(encode_value: String, bool, i8, i16, i32, i64, u8, u16, u32, u64);
    try_types!(encode_float16: f16);
    try_types!(encode_float: f32, f64);
    bail!(
        "array {} must hold integers, float16, float32, float64, booleans, times or text, got {}",
        quote(name),
        array.dtype().descr()
    )
}
