//! Records the types and the formats of a field's values.
//!
//! UUIDs and date-times are indexed by what they denote, but any other string compares with their
//! text. The formats tell which of their terms such a bound certainly precedes or follows.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidegate_filter::{DateTime, Scalar, TypedValue};

use super::term::{self, FieldId, Tag, Term};

/// The first date-time in text order.
const MIN_DATE_TIME: [u8; 19] = *b"0000-01-01T00:00:00";
const DATE_LENGTH: usize = 10;
const MINUTE_PREFIX_LENGTH: usize = 16;
const DAY_SECONDS: i64 = 86_400;
/// The length of each prefix of a date-time, and the most seconds that share one such prefix.
const PREFIX_DURATIONS: [(usize, i64); 6] = [
    (MIN_DATE_TIME.len(), 1),
    (MINUTE_PREFIX_LENGTH, 60),
    (13, 3_600),
    (DATE_LENGTH, DAY_SECONDS),
    (7, 31 * DAY_SECONDS),
    (4, 366 * DAY_SECONDS),
];

/// Describes every value that was ever added.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ValueSummary {
    /// One bit for each [`Tag`].
    tags: u16,
    has_uppercase_uuids: bool,
    date_time_format: Option<DateTimeFormat>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct DateTimeFormat {
    /// The offsets of the instants. The minimum exceeds the maximum if there is none.
    min_offset_seconds: i32,
    max_offset_seconds: i32,
    /// The length up to which all texts have one layout, and so order by their local time.
    ordered_length: u8,
    separator: u8,
}

impl ValueSummary {
    pub fn is_empty(&self) -> bool {
        self.tags == 0
    }

    pub fn has_tag(&self, tag: Tag) -> bool {
        self.tags & 1 << tag as u8 != 0
    }

    #[inline]
    pub fn add_tag(&mut self, tag: Tag) {
        self.tags |= 1 << tag as u8;
    }

    /// Adds `scalar`, and returns the value that it is indexed by.
    #[inline]
    pub fn add_scalar<'a>(&mut self, mut scalar: Scalar<'a>) -> Scalar<'a> {
        if let Scalar::String(string) = &scalar {
            if let Some(date_time) = DateTime::parse(string.as_bytes()) {
                self.add_date_time(date_time, string.as_bytes());
                scalar = Scalar::Typed(date_time.to_typed_value());
            } else if let Some(uuid) = TypedValue::parse_string(string) {
                self.has_uppercase_uuids |= string.bytes().any(|byte| byte.is_ascii_uppercase());
                scalar = Scalar::Typed(uuid);
            }
        }
        self.add_tag(term::get_tag(&scalar));
        scalar
    }

    fn add_date_time(&mut self, date_time: DateTime, text: &[u8]) {
        let format = self.date_time_format.get_or_insert(DateTimeFormat {
            min_offset_seconds: i32::MAX,
            max_offset_seconds: i32::MIN,
            ordered_length: MIN_DATE_TIME.len() as u8,
            separator: text[DATE_LENGTH],
        });
        if let Some(offset_seconds) = date_time.offset_seconds {
            format.min_offset_seconds = format.min_offset_seconds.min(offset_seconds);
            format.max_offset_seconds = format.max_offset_seconds.max(offset_seconds);
        }
        if text[DATE_LENGTH] != format.separator {
            format.ordered_length = DATE_LENGTH as u8;
        } else if text[MINUTE_PREFIX_LENGTH] != b':' {
            format.ordered_length = format.ordered_length.min(MINUTE_PREFIX_LENGTH as u8);
        }
    }

    /// Returns the terms of UUIDs or date-times with `tag` whose text is not known to be less or
    /// greater than `bound`.
    pub fn find_unordered_terms(&self, field: FieldId, tag: Tag, bound: &[u8]) -> Range<Term> {
        let terms = match tag {
            Tag::Uuid => (!self.has_uppercase_uuids).then(|| term::get_uuid_terms(field, bound)),
            _ => self
                .date_time_format
                .and_then(|format| format.find_unordered_seconds(tag, bound))
                .map(|seconds| term::get_time_terms(field, tag, seconds)),
        };
        terms.unwrap_or_else(|| term::get_terms_of_type(field, tag))
    }
}

impl DateTimeFormat {
    /// Returns `None` if `bound` does not start with a year.
    fn find_unordered_seconds(self, tag: Tag, bound: &[u8]) -> Option<Range<i64>> {
        let ordered_length = usize::from(self.ordered_length);
        let max_length = match bound.get(DATE_LENGTH) {
            Some(&separator) if separator == self.separator => ordered_length,
            _ => DATE_LENGTH,
        };
        let local_seconds = PREFIX_DURATIONS
            .into_iter()
            .find_map(|(length, duration)| {
                let mut first_text = MIN_DATE_TIME;
                first_text[DATE_LENGTH] = self.separator;
                let prefix = bound.get(..length).filter(|_| length <= max_length)?;
                first_text[..length].copy_from_slice(prefix);
                let start = DateTime::parse(&first_text)?.local_time.seconds;
                let precedes_all = bound <= &first_text[..ordered_length] && bound != first_text;
                Some(start..start + if precedes_all { 0 } else { duration })
            })?;
        Some(match tag {
            Tag::Instant => {
                local_seconds.start - i64::from(self.max_offset_seconds)
                    ..local_seconds.end - i64::from(self.min_offset_seconds)
            }
            _ => local_seconds,
        })
    }
}
