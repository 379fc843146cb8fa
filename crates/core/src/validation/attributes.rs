//! The canonical text of attributes: no whitespace, sorted distinct keys and minimal escapes.
//!
//! The text is rewritten token by token. `serde_json::Value` would round integers beyond 64 bits,
//! and both it and `RawValue` give the key `$serde_json::private::RawValue` a meaning, so neither
//! may be used on attributes. See `journal/decisions/rows/attribute-text.md`.

use std::borrow::Cow;
use std::fmt::Display;
use std::ops::Range;

use serde::de::{Error as _, IgnoredAny};
use smallvec::SmallVec;

use super::{quote, validate_range};
use crate::limits::{MAX_ATTRIBUTES_BYTES, MAX_ATTRIBUTES_DEPTH};
use crate::{Error, Result};

/// Checks that `json` is a JSON object within the limits, and returns its canonical text.
///
/// Empty text stands for `{}`. Of repeated keys, the last one is kept. Integers keep all their
/// digits, and other numbers are rounded to float64. Canonical text is returned unchanged.
pub fn normalize_attributes(field: impl Display, json: &str) -> Result<Cow<'_, str>> {
    normalize_attributes_to_depth(field, json, MAX_ATTRIBUTES_DEPTH)
}

/// Like [`normalize_attributes`], for at most `max_depth` nested objects and arrays.
pub fn normalize_attributes_to_depth(
    field: impl Display,
    json: &str,
    max_depth: usize,
) -> Result<Cow<'_, str>> {
    if json.is_empty() || json == "{}" {
        return Ok(Cow::Borrowed("{}"));
    }
    let validate_length = |length: usize| {
        validate_range(
            format_args!("{field} size in bytes"),
            length,
            0,
            MAX_ATTRIBUTES_BYTES,
        )
    };
    // The list of members is many times larger than the text, so text that cannot shrink to the
    // limit is refused first. An escape sequence shrinks by a factor of at most 6.
    if json.len() > MAX_ATTRIBUTES_BYTES {
        let significant_bytes = json
            .bytes()
            .filter(|byte| !byte.is_ascii_whitespace())
            .count();
        if significant_bytes > 6 * MAX_ATTRIBUTES_BYTES {
            validate_length(significant_bytes)?;
        }
    }
    let text = rewrite_object(json, max_depth).map_err(|error| {
        Error::invalid_argument(format!(
            "{field} must be a JSON object, got {} ({:.200})",
            quote(json),
            error.to_string()
        ))
    })?;
    validate_length(text.len())?;
    Ok(Cow::Owned(text))
}

/// A member of an open object.
struct Member<'a> {
    key: Cow<'a, str>,
    /// The offsets of its key and value in the output.
    range: Range<usize>,
}

fn rewrite_object(json: &str, max_depth: usize) -> serde_json::Result<String> {
    serde_json::from_str::<IgnoredAny>(json)?;
    let mut input = json.trim_ascii();
    if !input.starts_with('{') {
        return Err(serde_json::Error::custom("expected `{`"));
    }
    let mut output = String::with_capacity(input.len().min(MAX_ATTRIBUTES_BYTES));
    let mut members = SmallVec::<[Member; 8]>::new();
    // For each open object, the index of its first member. `None` stands for an array.
    let mut containers = SmallVec::<[Option<usize>; 4]>::new();
    while !input.is_empty() {
        let (token, rest) = input.split_at(find_token_length(input.as_bytes()));
        input = rest.trim_ascii_start();
        match token.as_bytes()[0] {
            b'"' => {
                let start = output.len();
                let key = write_string(token, &mut output)?;
                if input.starts_with(':') {
                    let range = start..start;
                    members.push(Member { key, range });
                }
                continue;
            }
            b'-' | b'0'..=b'9' => {
                write_number(token, &mut output)?;
                continue;
            }
            b'{' | b'[' if containers.len() == max_depth => {
                return Err(serde_json::Error::custom(format_args!(
                    "its depth exceeds the limit of {max_depth}"
                )));
            }
            b'{' | b'[' => containers.push((token == "{").then_some(members.len())),
            b'}' | b']' => {
                if let Some(first_index) = containers.pop().flatten() {
                    sort_members(&mut members[first_index..], &mut output);
                    members.truncate(first_index);
                }
            }
            _ => {}
        }
        output.push_str(token);
    }
    Ok(output)
}

/// `input` must start at a token of a valid JSON object.
fn find_token_length(input: &[u8]) -> usize {
    if input[0] != b'"' {
        let is_literal =
            |byte: &&u8| byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'-' | b'.');
        return input.iter().take_while(is_literal).count().max(1);
    }
    let mut offset = 1;
    loop {
        offset += memchr::memchr2(b'"', b'\\', &input[offset..]).expect("the string is closed");
        if input[offset] == b'"' {
            return offset + 1;
        }
        offset += 2;
    }
}

/// Returns the decoded string.
fn write_string<'a>(token: &'a str, output: &mut String) -> serde_json::Result<Cow<'a, str>> {
    if memchr::memchr(b'\\', token.as_bytes()).is_none() {
        output.push_str(token);
        return Ok(Cow::Borrowed(&token[1..token.len() - 1]));
    }
    let string: String = serde_json::from_str(token)?;
    output.push_str(&serde_json::to_string(&string)?);
    Ok(Cow::Owned(string))
}

fn write_number(token: &str, output: &mut String) -> serde_json::Result<()> {
    let is_integer = token != "-0" && token.bytes().skip(1).all(|byte| byte.is_ascii_digit());
    if !is_integer || token.len() > f64::MAX_10_EXP as usize {
        // This refuses every number beyond the range of float64, integers included.
        let number: serde_json::Number = token.parse()?;
        if !is_integer {
            output.push_str(&number.to_string());
            return Ok(());
        }
    }
    output.push_str(token);
    Ok(())
}

/// Orders `members`, which end `output`, by key, and keeps the last one with each key.
fn sort_members(members: &mut [Member<'_>], output: &mut String) {
    if members.is_sorted_by(|left, right| left.key < right.key) {
        return;
    }
    let start = members[0].range.start;
    let text = output.split_off(start);
    let mut next_start = text.len() + ",".len();
    for member in members.iter_mut().rev() {
        member.range = member.range.start - start..next_start - ",".len();
        next_start = member.range.start;
    }
    members.sort_by(|left, right| left.key.cmp(&right.key));
    for repetitions in members.chunk_by(|left, right| left.key == right.key) {
        output.push_str(&text[repetitions[repetitions.len() - 1].range.clone()]);
        output.push(',');
    }
    output.pop();
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn normalize_text(json: &str) -> Result<String> {
        normalize_attributes("attributes", json).map(Cow::into_owned)
    }

    #[test]
    fn attributes_are_compacted() {
        assert_eq!(normalize_text("").unwrap(), "{}");
        assert_eq!(
            normalize_text(r#"{ "a": 1, "a": "\u0041" }"#).unwrap(),
            r#"{"a":"A"}"#
        );
        let overflowing_integer = format!(r#"{{"a":{}}}"#, "9".repeat(309));
        for json in [
            "[]",
            "null",
            "{",
            "{} {}",
            r#"{"a":1e999}"#,
            r#"{"a":"\ud800"}"#,
            &overflowing_integer,
        ] {
            assert!(normalize_text(json).is_err(), "{json}");
        }
    }

    #[test]
    fn long_integers_and_keys_that_serde_reserves_are_unchanged() {
        for json in [
            r#"{"a":18446744073709551617,"b":[-340282366920938463463374607431768211457]}"#,
            r#"{"$serde_json::private::RawValue":1}"#,
            r#"{"a":{"$serde_json::private::RawValue":"[1]"}}"#,
            r#"{"a":[{"$serde_json::private::Number":"1"}]}"#,
        ] {
            assert_eq!(normalize_text(json).unwrap(), json);
        }
    }

    #[test]
    fn size_limit_applies_to_the_compact_form() {
        let build_json = |length: usize| format!("{{ \"a\": \"{}\" }}", "x".repeat(length - 8));
        assert!(normalize_text(&build_json(MAX_ATTRIBUTES_BYTES)).is_ok());
        let error = normalize_text(&build_json(MAX_ATTRIBUTES_BYTES + 1)).unwrap_err();
        assert!(error.message.contains("65536"), "{error}");
    }

    #[test]
    fn depth_limit_is_that_of_serde() {
        for depth in [MAX_ATTRIBUTES_DEPTH, MAX_ATTRIBUTES_DEPTH + 1] {
            let json = format!("{}1{}", r#"{"a":"#.repeat(depth), "}".repeat(depth));
            let is_valid = depth == MAX_ATTRIBUTES_DEPTH;
            assert_eq!(normalize_text(&json).is_ok(), is_valid);
            assert_eq!(json.parse::<serde_json::Value>().is_ok(), is_valid);
        }
    }

    fn generate_object(random: &mut StdRng, depth: usize) -> String {
        const STRINGS: [&str; 10] = [
            "",
            "a",
            r"\u0061",
            "b",
            "é",
            r"\n",
            r#"\":"#,
            r"\\",
            r"\/",
            r"\ud83d\ude00",
        ];
        const LITERALS: [&str; 9] = [
            "null", "true", "-0", "17", "1.50", "1E+2", "-2e-400", "1e22", "[ ]",
        ];
        let members: Vec<_> = (0..random.random_range(0..5))
            .map(|_| {
                let value = match random.random_range(0..if depth == 0 { 2 } else { 4 }) {
                    0 => (*LITERALS.choose(random).unwrap()).to_owned(),
                    1 => format!("\"{}\"", STRINGS.choose(random).unwrap()),
                    2 => generate_object(random, depth - 1),
                    _ => format!("[\"b\" ,{},\"a\"]", generate_object(random, depth - 1)),
                };
                format!("\"{}\"\t: {value}", STRINGS.choose(random).unwrap())
            })
            .collect();
        format!(" {{{}\r}}", members.join("\n,"))
    }

    #[test]
    fn ordinary_objects_get_the_text_that_serde_gives_them() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let json = generate_object(&mut random, 3);
            let expected = json.parse::<serde_json::Value>().unwrap().to_string();
            assert_eq!(normalize_text(&json).unwrap(), expected, "{json}");
            assert_eq!(normalize_text(&expected).unwrap(), expected);
        }
    }
}
