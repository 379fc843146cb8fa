//! Replaces the long strings of a row by their hashes, so that the rest can stay in memory.
//!
//! In *elided* text, such a value is [`HASH_PREFIX`] and 8 hexadecimal digits, which no JSON value
//! resembles. [`JsonText`] reads it as a value that is neither a scalar nor a container. Row files
//! hold elided text, so the hash must not change.

use std::collections::HashMap;
use std::fmt::Write;
use std::ops::Range;

use memchr::memchr2;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::json::JsonText;
use crate::path::has_value_at;
use crate::{Condition, Expression, Filter, Projection, TypedValue};

/// A string whose JSON text has more bytes between its quotes is long.
pub const MAX_SHORT_STRING_BYTES: usize = 256;

const HASH_PREFIX: char = '#';
const HASH_TEXT_BYTES: usize = 9;

/// With more conditions, finding those on long strings costs more than reading the strings.
const MAX_EXAMINED_CONDITIONS: usize = 256;

/// Returns the hash that stands for `string` if it is long.
pub fn hash_string(string: &str) -> u32 {
    xxh3_64(string.as_bytes()) as u32
}

/// Returns a hash that identifies `string`, if that is long. Its low 32 bits are its [`hash_string`].
pub(crate) fn compute_digest(string: &str) -> Option<u128> {
    (string.len() > MAX_SHORT_STRING_BYTES)
        .then(|| xxh3_128(string.as_bytes()) << 32 | u128::from(hash_string(string)))
}

/// Replaces `elided` with the elided form of `json`. Returns false if it has no long string.
#[inline]
pub fn elide_long_strings(json: &str, elided: &mut String) -> bool {
    json.len() > MAX_SHORT_STRING_BYTES && write_elided_text(json, elided)
}

fn write_elided_text(json: &str, elided: &mut String) -> bool {
    elided.clear();
    let mut copied_bytes = 0;
    visit_long_strings(json, |range, hash| {
        let prefix = &json[copied_bytes..range.start];
        write!(elided, "{prefix}{HASH_PREFIX}{hash:08x}").expect("a string accepts any text");
        copied_bytes = range.end;
    });
    elided.push_str(if copied_bytes > 0 {
        &json[copied_bytes..]
    } else {
        ""
    });
    copied_bytes > 0
}

/// Replaces each hash in `elided` with the long string of `json` that has it. Returns `None` if
/// there is none. Hashes can collide, so the caller must verify the result.
pub fn restore_long_strings(elided: &str, json: &str) -> Option<String> {
    restore_with_fallback(elided, json, None)
}

/// Like [`restore_long_strings`], but the JSON text `fallback` replaces a hash that has no string.
/// `json` may be damaged.
pub fn restore_with_fallback(
    mut elided: &str,
    json: &str,
    fallback: Option<&str>,
) -> Option<String> {
    let (mut strings, mut restored) = (HashMap::new(), String::new());
    visit_long_strings(json, |range, hash| _ = strings.insert(hash, &json[range]));
    while let Some(start) = elided.find(['"', HASH_PREFIX]) {
        restored.push_str(&elided[..start]);
        let (text, end) = if elided[start..].starts_with(HASH_PREFIX) {
            let end = start + HASH_TEXT_BYTES;
            let hash = u32::from_str_radix(elided.get(start + 1..end)?, 16).ok()?;
            (strings.get(&hash).copied().or(fallback)?, end)
        } else {
            let (_, end, _) = find_next_string(elided, start)?;
            (&elided[start..end], end)
        };
        restored.push_str(text);
        elided = &elided[end..];
    }
    Some(restored + elided)
}

/// Passes the range of each long string value of `json`, with its quotes, and its hash to `visit`.
#[inline]
fn visit_long_strings(json: &str, mut visit: impl FnMut(Range<usize>, u32)) {
    let mut offset = 0;
    while let Some((start, end, has_escapes)) = find_next_string(json, offset) {
        offset = end;
        let content = &json[start + 1..end - 1];
        if content.len() <= MAX_SHORT_STRING_BYTES || json[end..].trim_start().starts_with(':') {
            continue;
        }
        let string = match has_escapes {
            true => JsonText::new(&json[start..end]).to_string(),
            false => Some(content.into()),
        };
        // A date-time equals its other spellings, which have other hashes.
        if let Some(string) = string.filter(|string| TypedValue::parse_string(string).is_none()) {
            visit(start..end, hash_string(&string));
        }
    }
}

/// Returns the start and end of the first string from `offset` on, with its quotes, and whether it
/// has escape sequences.
fn find_next_string(json: &str, offset: usize) -> Option<(usize, usize, bool)> {
    let bytes = json.as_bytes();
    let start = offset + bytes[offset..].iter().position(|&byte| byte == b'"')?;
    let (mut end, mut has_escapes) = (start + 1, false);
    loop {
        end += memchr2(b'"', b'\\', bytes.get(end..)?)? + 1;
        if bytes[end - 1] == b'"' {
            return Some((start, end, has_escapes));
        }
        (end, has_escapes) = (end + 1, true);
    }
}

impl JsonText<'_> {
    /// Returns the [hash](hash_string) of an elided string, or `None` for any other value.
    #[inline]
    pub fn to_string_hash(self) -> Option<u32> {
        u32::from_str_radix(self.as_str().strip_prefix(HASH_PREFIX)?, 16).ok()
    }
}

impl Projection {
    /// Returns false only if [`apply`](Self::apply) gives the same result for `elided` as for the
    /// attributes that it was made from.
    pub fn needs_long_strings(&self, elided: &str) -> bool {
        self.apply(elided).contains(HASH_PREFIX)
    }
}

impl Filter {
    /// Returns false only if [`matches`](Self::matches) gives the same result for `elided` as for
    /// the attributes that it was made from.
    pub fn needs_long_strings(&self, elided: &str) -> bool {
        let mut members = JsonText::new(elided).iter_members().into_iter().flatten();
        self.condition_count > MAX_EXAMINED_CONDITIONS
            || members.any(|(name, value)| {
                value.as_str().starts_with([HASH_PREFIX, '[', '{'])
                    && self.expression.tests_long_string(&name, value)
            })
    }

    /// Returns the result of [`matches`](Self::matches) for the attributes that `elided` was made
    /// from, if the conditions that test no long string decide it.
    #[cold]
    pub fn match_elided(&self, elided: &str) -> Option<bool> {
        self.expression.evaluate_partially(&|condition| {
            let mut members = JsonText::new(elided).iter_members().into_iter().flatten();
            let is_unknown = members.any(|(name, value)| condition.tests_long_string(&name, value));
            (!is_unknown).then(|| condition.matches(elided, &mut 0))
        })
    }
}

impl Expression {
    fn tests_long_string(&self, member_name: &str, value: JsonText<'_>) -> bool {
        let mut is_elided =
            |value: JsonText<'_>| value.has_element(|element| element.to_string_hash().is_some());
        let mut is_tested = false;
        self.visit_conditions(&mut |name, condition| {
            is_tested = is_tested
                || (!matches!(condition, Condition::Exists)
                    && has_value_at(name, (member_name, value), &mut is_elided));
        });
        is_tested
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_strings_are_restored_from_any_object_that_has_them() {
        let [first, second] = ["wörd ", r##"\"#a\" "##].map(|word| word.repeat(60));
        let json =
            format!(r##"{{"#":"#0123abcd\"","a":"{first}","b":["{second}",{{"c":"{first}"}}]}}"##);
        let mut elided = String::new();
        assert!(elide_long_strings(&json, &mut elided));
        let other = format!(r#"{{"x":"{second}","y":1,"z":"{first}"}}"#);
        assert_eq!(restore_long_strings(&elided, &other), Some(json));
        assert_eq!(
            restore_long_strings(&elided, &format!(r#"{{"a":"{first}"}}"#)),
            None
        );
    }

    #[test]
    fn a_filter_that_needs_no_long_string_has_the_same_result_on_elided_text() {
        let long = format!(r#"wörd \"quoted\" {}\\"#, "text ".repeat(60));
        let values = [
            r#""LONG""#,
            r#"["red","LONG"]"#,
            r#"{"c":"LONG","d":"red"}"#,
            r#"[{"c":["LONG"]},{"LONG":1}]"#,
            r##""#0123abcd""##,
            r#""red""#,
        ];
        let conditions = [
            r#""red""#,
            r#""LONG""#,
            r#"["red","LONG"]"#,
            r#"{"$ne":"LONG"}"#,
            r#"{"$gt":"s"}"#,
            r#"{"$match":"quoted"}"#,
            r#"{"$exists":true}"#,
            "null",
        ];
        let (mut elided, mut counts) = (String::new(), [0; 2]);
        for (a, b) in values.iter().flat_map(|a| values.map(|b| (a, b))) {
            let row = format!(r#"{{"a":{a},"b.c":{b}}}"#).replace("LONG", &long);
            assert_eq!(elide_long_strings(&row, &mut elided), row.len() > 300);
            for name in ["a", "a.c", "a.d", "b", "b.c"]
                .iter()
                .filter(|_| row.len() > 300)
            {
                for condition in conditions {
                    let json = format!(r#"{{"{name}":{condition}}}"#).replace("LONG", &long);
                    let filter = Filter::parse(&json).unwrap();
                    let is_needed = filter.needs_long_strings(&elided);
                    assert!(is_needed || filter.matches(&elided) == filter.matches(&row));
                    assert!(!is_needed || !["a.d", "b"].contains(name), "{json}");
                    counts[usize::from(is_needed)] += 1;
                }
            }
        }
        assert!(counts.iter().all(|&count| count > 100), "{counts:?}");
    }

    #[test]
    fn the_short_attributes_can_decide_a_filter_that_tests_a_long_string() {
        let row = format!(r#"{{"page":1,"text":"{}"}}"#, "word ".repeat(60));
        let mut elided = String::new();
        assert!(elide_long_strings(&row, &mut elided));
        for (json, expected) in [
            (r#"{TEXT}"#, None),
            (r#"{"page":1,TEXT}"#, None),
            (r#"{"page":2,TEXT}"#, Some(false)),
            (r#"{"$or":[{TEXT},{"page":1}]}"#, Some(true)),
            (r#"{"$or":[{TEXT},{"page":2}]}"#, None),
            (r#"{"page":{"$ne":1},TEXT}"#, Some(false)),
            (r#"{"page":1,"text":{"$ne":"word"}}"#, None),
        ] {
            let json = json.replace("TEXT", r#""text":{"$match":"word"}"#);
            let filter = Filter::parse(&json).unwrap();
            assert_eq!(filter.match_elided(&elided), expected, "{json}");
        }
    }

    #[test]
    fn the_elided_form_is_stable_and_keeps_names() {
        let (long, mut elided) = ("x".repeat(257), String::new());
        assert!(elide_long_strings(
            &format!(r#"{{"{long}":"{long}","b":1}}"#),
            &mut elided
        ));
        assert_eq!(elided.replace(&long, "LONG"), r#"{"LONG":#4f0af996,"b":1}"#);
    }
}
