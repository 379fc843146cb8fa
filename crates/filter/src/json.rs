//! Reads JSON text in place, without building a tree.
//!
//! A filter is evaluated for every candidate row, and usually needs one attribute of it. This
//! reader skips the others without allocating. It expects text that `serde_json` has validated; on
//! other text it returns arbitrary values, but it terminates and does not panic.

use std::borrow::Cow;

use crate::scalar::{Number, Scalar};

/// The text of one JSON value, without surrounding whitespace.
#[derive(Clone, Copy, Debug)]
pub struct JsonText<'a>(&'a str);

impl<'a> JsonText<'a> {
    /// Wraps the text of a value.
    pub fn new(text: &'a str) -> Self {
        Self(text.trim_ascii())
    }

    /// Returns the text.
    pub fn as_str(self) -> &'a str {
        self.0
    }

    /// Decodes a scalar. Returns `None` for an array, an object, a number that overflows float64
    /// and a string with an unpaired surrogate.
    #[inline]
    pub fn to_scalar(self) -> Option<Scalar<'a>> {
        match self.0.as_bytes().first()? {
            b'"' => self.to_string().map(Scalar::String),
            b't' => Some(Scalar::Boolean(true)),
            b'f' => Some(Scalar::Boolean(false)),
            b'n' => Some(Scalar::Null),
            b'[' | b'{' => None,
            _ => Number::parse(self.0).map(Scalar::Number),
        }
    }

    /// Decodes a string. Returns `None` for any other value, and for an unpaired surrogate.
    #[inline]
    pub fn to_string(self) -> Option<Cow<'a, str>> {
        let content = self.0.strip_prefix('"')?.strip_suffix('"')?;
        if content.bytes().any(|byte| byte == b'\\') {
            serde_json::from_str(self.0).ok().map(Cow::Owned)
        } else {
            Some(Cow::Borrowed(content))
        }
    }

    /// Iterates over the elements of an array, or returns `None` for any other value.
    #[inline]
    pub fn iter_elements(self) -> Option<impl Iterator<Item = JsonText<'a>> + Clone> {
        self.0.strip_prefix('[').map(Values)
    }

    /// Returns whether `is_match` holds for an element of an array, or for any other value itself.
    #[inline]
    pub fn has_element(self, mut is_match: impl FnMut(JsonText<'a>) -> bool) -> bool {
        match self.iter_elements() {
            Some(mut elements) => elements.any(is_match),
            None => is_match(self),
        }
    }

    /// Returns false only if the value neither is an object nor contains one.
    #[inline]
    pub fn may_have_members(self) -> bool {
        self.0.starts_with(['{', '[']) && self.0.contains('{')
    }

    /// Iterates over the names and values of an object, or returns `None` for any other value.
    /// An unpaired surrogate leaves a name undecoded.
    #[inline]
    pub fn iter_members(self) -> Option<impl Iterator<Item = (Cow<'a, str>, JsonText<'a>)>> {
        let mut values = Values(self.0.strip_prefix('{')?);
        Some(std::iter::from_fn(move || {
            let name = values.next()?;
            Some((
                name.to_string().unwrap_or(Cow::Borrowed(name.0)),
                values.next()?,
            ))
        }))
    }

    /// Returns the value of the first member called `name`.
    #[inline]
    pub fn find_member(self, name: &str) -> Option<JsonText<'a>> {
        self.iter_members()?
            .find_map(|(member_name, value)| (member_name == name).then_some(value))
    }
}

/// The unread part of an array or object. The names of an object count as values.
#[derive(Clone)]
struct Values<'a>(&'a str);

impl<'a> Iterator for Values<'a> {
    type Item = JsonText<'a>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let bytes = self.0.as_bytes();
        let start = bytes.iter().position(|&byte| !is_separator(byte))?;
        let end = match bytes[start] {
            b']' | b'}' => return None,
            b'"' => find_string_end(bytes, start)?,
            b'[' | b'{' => find_container_end(bytes, start)?,
            _ => {
                let is_end = |&byte: &u8| is_separator(byte) || byte == b']' || byte == b'}';
                start + bytes[start..].iter().position(is_end)?
            }
        };
        let value = self.0.get(start..end)?;
        self.0 = self.0.get(end..)?;
        Some(JsonText(value))
    }
}

#[inline]
fn is_separator(byte: u8) -> bool {
    byte <= b' ' || byte == b',' || byte == b':'
}

/// Returns the offset after the string whose opening quote is at `start`.
#[inline]
pub(crate) fn find_string_end(bytes: &[u8], start: usize) -> Option<usize> {
    let mut offset = start + 1;
    loop {
        match bytes.get(offset)? {
            b'"' => return Some(offset + 1),
            b'\\' => offset += 2,
            _ => offset += 1,
        }
    }
}

/// Returns the offset after the array or object whose opening bracket is at `start`.
fn find_container_end(bytes: &[u8], start: usize) -> Option<usize> {
    let mut depth = 1usize;
    let mut offset = start + 1;
    while depth > 0 {
        match bytes.get(offset)? {
            b'"' => offset = find_string_end(bytes, offset)? - 1,
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            _ => {}
        }
        offset += 1;
    }
    Some(offset)
}
