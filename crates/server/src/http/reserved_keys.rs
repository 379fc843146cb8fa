//! serde_json refuses a raw value with the object key [`RESERVED_KEY`]. While a body is parsed, each
//! key that consists of it and any underscores therefore has one more underscore.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::{Regex, bytes};

const RESERVED_KEY: &str = "$serde_json::private::RawValue";

/// Matches each spelling of such a key that ends with `suffix`. The groups surround `suffix`.
fn create_pattern(suffix: &str) -> String {
    let spell_character = |character: char| {
        let code = u32::from(character);
        format!(r"(?:\x{code:02x}|\\u(?i:{code:04x}))")
    };
    let key: String = RESERVED_KEY.chars().map(spell_character).collect();
    format!(r#"(?-u)("{key}_*){suffix}("\s*:)"#)
}

/// Every spelling of the key starts with one of these bytes.
fn may_contain_key(json: &[u8]) -> bool {
    memchr::memchr2(b'$', b'\\', json).is_some()
}

pub(super) fn escape_reserved_keys(json: &[u8]) -> Cow<'_, [u8]> {
    static PATTERN: LazyLock<bytes::Regex> =
        LazyLock::new(|| create_pattern("").parse().expect("the pattern is valid"));
    if !may_contain_key(json) {
        return Cow::Borrowed(json);
    }
    PATTERN.replace_all(json, b"${1}_$2")
}

pub(super) fn restore_reserved_keys(json: String) -> String {
    static PATTERN: LazyLock<Regex> =
        LazyLock::new(|| create_pattern("_").parse().expect("the pattern is valid"));
    if !may_contain_key(json.as_bytes()) {
        return json;
    }
    match PATTERN.replace_all(&json, "$1$2") {
        Cow::Borrowed(_) => json,
        Cow::Owned(restored) => restored,
    }
}
