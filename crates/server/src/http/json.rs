//! JSON and query string parsing with errors that name the field and the value, and the JSON
//! forms of timestamps, attributes and bounded lists.

use std::fmt;
use std::io::{self, Cursor, Write};
use std::marker::PhantomData;

use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, DeserializeOwned, IgnoredAny, MapAccess, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::error::Category;
use serde_json::ser::Formatter;
use serde_json::value::RawValue;
use tidegate_core::validation::quote;
use tidegate_core::{Error, Result};
use utoipa::ToSchema;

use super::reserved_keys::{escape_reserved_keys, restore_reserved_keys};
use super::vector::parse_with_double_precision;

/// Bytes on each side of a syntax error that its message repeats.
const EXCERPT_RADIUS: usize = 16;
const MAX_MESSAGE_BYTES: usize = 400;
/// No field accepts a longer string than a filter does.
const MAX_STRING_BYTES: usize = tidegate_filter::MAX_FILTER_BYTES;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Parses a request body, which must be a JSON object.
pub(super) fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
    if body.is_empty() {
        return Err(Error::invalid_argument(
            "request body is empty, expected a JSON object",
        ));
    }
    let body = &*escape_reserved_keys(body);
    let (body, description) = match find_overlong_string(body) {
        // Parsing ends at the opening quote, which leaves the path of the string's field.
        Some(offset) => (
            &body[..=offset],
            format!("a string must have at most the limit of {MAX_STRING_BYTES} bytes"),
        ),
        None => match parse_with_double_precision(|| serde_json::from_slice(body)) {
            Ok(Object(value)) => return Ok(value),
            Err(error) if error.classify() == Category::Data => (body, shorten(&error)),
            Err(error) => {
                let excerpt = quote(&get_excerpt(body, &error));
                (body, format!("{error}, near {excerpt}"))
            }
        },
    };
    // Tracking the path slows parsing, so only a body that failed is parsed with it.
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let path = match serde_path_to_error::deserialize::<_, Object<T>>(&mut deserializer) {
        Err(error) => shorten(error.path()),
        Ok(_) => String::new(),
    };
    let field = match path.trim_end_matches(['.', '?']) {
        "" => "request body",
        field => field,
    };
    Err(Error::invalid_argument(format!("{field}: {description}")))
}

/// Returns the offset of the first string in `body` that exceeds [`MAX_STRING_BYTES`].
///
/// serde escapes the whole of a string of the wrong type into its error, which can take seconds.
fn find_overlong_string(body: &[u8]) -> Option<usize> {
    if body.len() <= MAX_STRING_BYTES {
        return None;
    }
    let is_delimiter = |&offset: &usize| {
        let backslashes = body[..offset]
            .iter()
            .rev()
            .take_while(|&&byte| byte == b'\\');
        backslashes.count() % 2 == 0
    };
    let mut delimiters = memchr::memchr_iter(b'"', body).filter(is_delimiter);
    loop {
        let start = delimiters.next()?;
        if delimiters.next()? - (start + 1) > MAX_STRING_BYTES {
            return Some(start);
        }
    }
}

/// Formats the start of `value`, which may repeat megabytes of the request.
fn shorten(value: &impl fmt::Display) -> String {
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    let mut cursor = Cursor::new(&mut buffer[..]);
    let suffix = write!(cursor, "{value}").map_or("...", |()| "");
    let length = cursor.position() as usize;
    String::from_utf8_lossy(&buffer[..length]).into_owned() + suffix
}

fn get_excerpt(body: &[u8], error: &serde_json::Error) -> String {
    let mut lines = body.split(|byte| *byte == b'\n');
    let line = lines
        .nth(error.line().saturating_sub(1))
        .unwrap_or_default();
    let column = error.column().min(line.len());
    let range = column.saturating_sub(EXCERPT_RADIUS)..line.len().min(column + EXCERPT_RADIUS);
    String::from_utf8_lossy(&line[range]).into_owned()
}

/// Parses a query string.
pub(super) fn parse_query<T: DeserializeOwned>(query: &str) -> Result<T> {
    let pairs = form_urlencoded::parse(query.as_bytes());
    serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs)).map_err(|error| {
        let name = error.path().to_string();
        let value = { pairs }.find_map(|(key, value)| (key == name).then_some(value));
        let description = shorten(error.inner());
        // The value of an unknown parameter could be a credential.
        Error::invalid_argument(
            match value.filter(|_| !description.starts_with("unknown field")) {
                Some(value) => format!("query parameter {name}={}: {description}", quote(&value)),
                None => format!("query string: {description}"),
            },
        )
    })
}

pub(super) fn encode_json(value: &impl Serialize, capacity: usize) -> Bytes {
    let mut buffer = Vec::with_capacity(capacity);
    write_json(value, &mut buffer);
    buffer.into()
}

/// Returns the size of the output of [`encode_json`], without allocating it.
pub(super) fn measure_json(value: &impl Serialize) -> usize {
    struct ByteCounter(usize);

    impl Write for ByteCounter {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let mut counter = ByteCounter(0);
    write_json(value, &mut counter);
    counter.0
}

fn write_json(value: &impl Serialize, writer: &mut impl Write) {
    let mut serializer = serde_json::Serializer::with_formatter(&mut *writer, StoredJsonFormatter);
    value
        .serialize(&mut serializer)
        .expect("response types always serialize");
    writer.write_all(b"\n").expect("the writer is in memory");
}

pub(super) fn create_json_response(body: Bytes) -> Response {
    let mut response = Response::new(body.into());
    let content_type = HeaderValue::from_static("application/json");
    response.headers_mut().insert(CONTENT_TYPE, content_type);
    response
}

/// A JSON response.
pub(crate) struct Json<T>(pub T);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        create_json_response(encode_json(&self.0, 256))
    }
}

/// A 64-bit hybrid logical clock value as a decimal string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9]{1,20}$", example = "1886797248921600000")]
pub struct Timestamp(pub u64);

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

impl TryFrom<String> for Timestamp {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let create_error = |_| format!("expected a decimal timestamp, got {}", quote(&text));
        text.parse().map(Self).map_err(create_error)
    }
}

/// An unsigned integer. As in JSON Schema, `10.0` is one too.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Integer(pub u32);

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct IntegerVisitor;

        impl Visitor<'_> for IntegerVisitor {
            type Value = Integer;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                write!(formatter, "an integer from 0 to {}", u32::MAX)
            }

            fn visit_u64<E: de::Error>(self, number: u64) -> Result<Integer, E> {
                let create_error = |_| E::invalid_value(Unexpected::Unsigned(number), &self);
                number.try_into().map(Integer).map_err(create_error)
            }

            fn visit_f64<E: de::Error>(self, number: f64) -> Result<Integer, E> {
                let integer = Some(number as u32).filter(|integer| f64::from(*integer) == number);
                integer
                    .map(Integer)
                    .ok_or_else(|| E::invalid_value(Unexpected::Float(number), &self))
            }
        }

        deserializer.deserialize_u64(IntegerVisitor)
    }
}

/// JSON text from the store, which [`encode_json`] copies into a response without parsing it.
pub(super) struct StoredJson(String);

impl StoredJson {
    /// Returns `None` for empty text, which is how protobuf messages leave out a value.
    pub(super) fn from_text(text: String) -> Option<Self> {
        (!text.is_empty()).then_some(Self(text))
    }
}

impl Serialize for StoredJson {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0.as_bytes())
    }
}

/// Writes byte arrays verbatim. [`StoredJson`] is the only response type that serializes as one.
struct StoredJsonFormatter;

impl Formatter for StoredJsonFormatter {
    fn write_byte_array<W: Write + ?Sized>(
        &mut self,
        writer: &mut W,
        text: &[u8],
    ) -> io::Result<()> {
        writer.write_all(text)
    }
}

/// JSON text of a request that passes through unparsed. The node validates it.
#[derive(Deserialize)]
#[serde(transparent)]
pub(super) struct RawJson(Box<RawValue>);

impl RawJson {
    /// Returns empty text for `None`.
    pub(super) fn into_text(json: Option<Self>) -> String {
        json.map_or_else(String::new, |json| {
            restore_reserved_keys(Box::<str>::from(json.0).into())
        })
    }
}

/// Keeps `null` as a value, which `Option` would take for an absent field.
pub(super) fn deserialize_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(input).map(Some)
}

/// An optional string whose protobuf form cannot tell empty from absent.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct NonEmptyString(String);

impl NonEmptyString {
    /// Returns empty text for `None`.
    pub(super) fn into_text(value: Option<Self>) -> String {
        value.map_or_else(String::new, |value| value.0)
    }
}

impl TryFrom<String> for NonEmptyString {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.is_empty() {
            return Err("expected a string that is not empty, got \"\"");
        }
        Ok(Self(text))
    }
}

/// A struct that must be written as a JSON object. serde would also accept an array of its fields.
pub(super) struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ObjectVisitor<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
            type Value = Object<T>;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a JSON object")
            }

            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Object<T>, A::Error> {
                T::deserialize(MapAccessDeserializer::new(map)).map(Object)
            }
        }

        deserializer.deserialize_map(ObjectVisitor(PhantomData))
    }
}

/// A list that is refused while it is parsed, so that excess elements are never allocated.
pub(super) struct BoundedList<T, const LIMIT: usize>(pub Vec<T>);

impl<T, const LIMIT: usize> BoundedList<T, LIMIT> {
    /// Returns no elements for `None`.
    pub(super) fn into_elements(list: Option<Self>) -> Vec<T> {
        list.map(|list| list.0).unwrap_or_default()
    }
}

impl<'de, T: Deserialize<'de>, const LIMIT: usize> Deserialize<'de> for BoundedList<T, LIMIT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ListVisitor<T, const LIMIT: usize>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>, const LIMIT: usize> Visitor<'de> for ListVisitor<T, LIMIT> {
            type Value = Vec<T>;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("an array")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
                let mut elements = Vec::with_capacity(256 / size_of::<T>());
                while elements.len() < LIMIT {
                    match sequence.next_element()? {
                        Some(element) => elements.push(element),
                        None => return Ok(elements),
                    }
                }
                let mut length = LIMIT;
                while sequence.next_element::<IgnoredAny>()?.is_some() {
                    length += 1;
                }
                if length == LIMIT {
                    return Ok(elements);
                }
                Err(de::Error::custom(format_args!(
                    "length must be at most the limit of {LIMIT}, got {length}"
                )))
            }
        }

        deserializer
            .deserialize_seq(ListVisitor::<T, LIMIT>(PhantomData))
            .map(Self)
    }
}

/// The body or query string of an endpoint that takes none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoFields {}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    struct Row {
        id: String,
        attributes: Option<RawJson>,
    }

    #[test]
    fn key_that_serde_json_reserves_is_kept() {
        for key in [
            "$serde_json::private::RawValue",
            "$serde_json::private::RawValue__",
            r"\u0024serde_json\u003A:private::RawValu\u0065",
            r#"\"$serde_json::private::RawValue_"#,
        ] {
            let attributes = format!(r#"{{"{key}" :{{"{key}":"{key}"}}}}"#);
            let body = format!(r#"{{"id":"{key}","attributes":{attributes}}}"#);
            let row: Row = parse_body(body.as_bytes()).unwrap();
            let expected_id: String = serde_json::from_str(&format!("\"{key}\"")).unwrap();
            assert_eq!(row.id, expected_id);
            assert_eq!(RawJson::into_text(row.attributes), attributes);
        }
    }
}
