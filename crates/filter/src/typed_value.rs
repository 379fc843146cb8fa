//! Values that JSON has no type for, and that filters recognize by their text.
//!
//! A delete filter in the log must mean the same in every build. The grammar is therefore defined
//! here, not by a library, and changing it requires a new cluster version.

use std::cmp::Ordering;

use chrono::{Datelike, NaiveDate, Timelike};
use num_bigint::BigInt;

use crate::scalar::Number;

/// A UUID, a date-time or a large integer. Values of one variant order by what they denote.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TypedValue {
    /// A string with a hyphenated UUID in any case, or with 32 lowercase hexadecimal digits.
    Uuid([u8; 16]),
    /// A string with a date, a time and an offset, converted to UTC.
    Instant(Time),
    /// A string with a date and a time to the second, but no offset.
    LocalTime(Time),
    /// An integer at or beyond the limits of 64 bits.
    LargeInteger(LargeInteger),
}

impl TypedValue {
    /// Returns the UUID or the date-time that `string` denotes.
    #[inline]
    pub fn parse_string(string: &str) -> Option<Self> {
        match DateTime::parse(string.as_bytes()) {
            Some(date_time) => Some(date_time.to_typed_value()),
            None => parse_uuid(string.as_bytes()).map(Self::Uuid),
        }
    }

    /// Returns some of the strings that denote this value.
    pub(crate) fn list_spellings(&self) -> Vec<String> {
        const MAX_OFFSET_SECONDS: i64 = 86_340;
        match self {
            Self::Uuid(bytes) => {
                let text = uuid::Uuid::from_bytes(*bytes).to_string();
                vec![text.to_ascii_uppercase(), text.replace('-', ""), text]
            }
            Self::Instant(time) => [
                (0, "Z"),
                (-MAX_OFFSET_SECONDS, "-23:59"),
                (MAX_OFFSET_SECONDS, "+23:59"),
            ]
            .into_iter()
            .filter_map(|(offset_seconds, suffix)| Some(time.format_at(offset_seconds)? + suffix))
            .collect(),
            Self::LocalTime(time) => Vec::from_iter(time.format_at(0)),
            Self::LargeInteger(_) => Vec::new(),
        }
    }

    /// Returns the next value of this variant. It returns `None` at the end of a second.
    pub(crate) fn get_successor(&self) -> Option<Self> {
        let get_next_time = |time: &Time| {
            let attoseconds = time.attoseconds + 1;
            (!attoseconds.is_multiple_of(ATTOSECONDS_PER_SECOND)).then_some(Time {
                attoseconds,
                ..*time
            })
        };
        Some(match self {
            Self::Uuid(bytes) => {
                Self::Uuid(u128::from_be_bytes(*bytes).checked_add(1)?.to_be_bytes())
            }
            Self::Instant(time) => Self::Instant(get_next_time(time)?),
            Self::LocalTime(time) => Self::LocalTime(get_next_time(time)?),
            Self::LargeInteger(integer) => {
                let exact = integer.exact.as_deref().cloned();
                let text =
                    (exact.unwrap_or_else(|| integer.nearest.to_integer()) + 1_u8).to_string();
                let nearest = Number::parse(&text).filter(|number| number.is_large())?;
                Self::LargeInteger(LargeInteger::parse(&text, nearest)?)
            }
        })
    }
}

fn parse_uuid(text: &[u8]) -> Option<[u8; 16]> {
    // Without hyphens the text can be any hash, whose case may be significant.
    let is_candidate =
        text.len() == 36 || text.len() == 32 && !text.iter().any(u8::is_ascii_uppercase);
    let uuid = is_candidate.then(|| uuid::Uuid::try_parse_ascii(text).ok())??;
    Some(uuid.into_bytes())
}

/// A time since 1970-01-01T00:00:00.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time {
    /// Whole seconds, without leap seconds.
    pub seconds: i64,
    /// The fraction in units of 10^-18 s. It exceeds one second during a leap second.
    pub attoseconds: u64,
}

impl Time {
    /// Formats the local time at `offset_seconds` from this one, without the offset.
    fn format_at(self, offset_seconds: i64) -> Option<String> {
        let time = chrono::DateTime::from_timestamp(self.seconds + offset_seconds, 0)?;
        Some(format!(
            "{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:018}",
            time.year(),
            time.month(),
            time.day(),
            time.hour(),
            time.minute(),
            u64::from(time.second()) + self.attoseconds / ATTOSECONDS_PER_SECOND,
            self.attoseconds % ATTOSECONDS_PER_SECOND,
        ))
    }
}

/// A date-time as it was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DateTime {
    /// The time before the offset is subtracted.
    pub local_time: Time,
    /// The offset from UTC.
    pub offset_seconds: Option<i32>,
}

const FRACTION_DIGIT_COUNT: u32 = 18;
const ATTOSECONDS_PER_SECOND: u64 = 10u64.pow(FRACTION_DIGIT_COUNT);

impl DateTime {
    /// Parses `YYYY-MM-DDThh:mm[:ss[.f…]][Z|±hh[[:]mm[:ss]]]`. Text with neither seconds nor an offset is
    /// only the prefix of a date-time.
    #[inline]
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (start, rest) = text.split_first_chunk::<16>()?;
        if [start[4], start[7], start[13]] != *b"--:" || !matches!(start[10], b'T' | b't' | b' ') {
            return None;
        }
        let ((second, mut attoseconds), offset) = match rest {
            [] => return None,
            [b':', rest @ ..] => parse_seconds(rest)?,
            _ => ((0, 0), rest),
        };
        if second == 60 {
            attoseconds += ATTOSECONDS_PER_SECOND;
        }
        let parse_field = |offset: usize| Some(parse_digits(&start[offset..offset + 2])? as u32);
        let year = parse_digits(&start[..4])? as i32;
        let date = NaiveDate::from_ymd_opt(year, parse_field(5)?, parse_field(8)?)?;
        let time = date.and_hms_opt(parse_field(11)?, parse_field(14)?, second.min(59))?;
        Some(Self {
            local_time: Time {
                seconds: time.and_utc().timestamp(),
                attoseconds,
            },
            offset_seconds: match offset {
                [] => None,
                _ => Some(parse_offset(offset)?),
            },
        })
    }

    /// Returns the instant, or the local time if there is no offset.
    #[inline]
    pub fn to_typed_value(self) -> TypedValue {
        match self.offset_seconds {
            None => TypedValue::LocalTime(self.local_time),
            Some(offset_seconds) => TypedValue::Instant(Time {
                seconds: self.local_time.seconds - i64::from(offset_seconds),
                ..self.local_time
            }),
        }
    }
}

/// Parses `ss[.f…]` into the second and its attoseconds, and returns the remaining text too.
fn parse_seconds(text: &[u8]) -> Option<((u32, u64), &[u8])> {
    let (digits, rest) = text.split_at_checked(2)?;
    let second = parse_digits(digits).filter(|&second| second <= 60)? as u32;
    let [b'.', b'0'..=b'9', ..] = rest else {
        return Some(((second, 0), rest));
    };
    let length = rest[1..].iter().take_while(|byte| byte.is_ascii_digit());
    let (mut fraction, rest) = rest[1..].split_at(length.count());
    while let [significant @ .., b'0'] = fraction {
        fraction = significant;
    }
    let scale = 10u64.pow(FRACTION_DIGIT_COUNT.checked_sub(fraction.len() as u32)?);
    Some(((second, parse_digits(fraction)? * scale), rest))
}

fn parse_offset(text: &[u8]) -> Option<i32> {
    let (sign, digits) = match text {
        b"Z" | b"z" => return Some(0),
        [b'+', digits @ ..] => (1, digits),
        [b'-', digits @ ..] => (-1, digits),
        _ => return None,
    };
    let (minutes, seconds): (&[u8], &[u8]) = match digits {
        [_, _] | [_, _, _, _] => (&digits[2..], &[]),
        [_, _, b':', _, _] => (&digits[3..], &[]),
        [_, _, b':', _, _, b':', _, _] => (&digits[3..5], &digits[6..]),
        _ => return None,
    };
    let hours = parse_digits(&digits[..2]).filter(|&hours| hours < 24)?;
    let minutes = parse_digits(minutes).filter(|&minutes| minutes < 60)?;
    let seconds = parse_digits(seconds).filter(|&seconds| seconds < 60)?;
    Some(sign * (3_600 * hours + 60 * minutes + seconds) as i32)
}

/// Parses at most 19 decimal digits.
#[inline]
fn parse_digits(digits: &[u8]) -> Option<u64> {
    digits.iter().try_fold(0, |value, digit| {
        digit
            .is_ascii_digit()
            .then(|| 10 * value + u64::from(digit - b'0'))
    })
}

/// An integer of any length.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LargeInteger {
    nearest: Number,
    /// How the integer compares with `nearest`. With it, the derived order is numeric.
    direction: Ordering,
    /// Absent if it equals `nearest`, so that a short float is not expanded to hundreds of digits.
    exact: Option<Box<BigInt>>,
}

impl LargeInteger {
    pub(crate) fn get_nearest(&self) -> Number {
        self.nearest
    }

    /// Returns the value of the [large](Number::is_large) float `nearest`.
    pub(crate) fn from_float(nearest: Number) -> Self {
        Self {
            nearest,
            direction: Ordering::Equal,
            exact: None,
        }
    }

    /// Parses a JSON number that rounds to `nearest`. Returns `None` if it has a fraction or an exponent.
    pub(crate) fn parse(text: &str, nearest: Number) -> Option<Self> {
        let exact: BigInt = text.parse().ok()?;
        let direction = exact.cmp(&nearest.to_integer());
        let exact = direction.is_ne().then(|| Box::new(exact));
        Some(Self {
            nearest,
            direction,
            exact,
        })
    }
}
