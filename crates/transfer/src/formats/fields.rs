//! Turns the named fields of a record into a row. All formats share these rules.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{DeserializeSeed, Error as _, IgnoredAny, MapAccess, Visitor};
use tidegate_core::validation::{normalize_attributes, quote, validate_id, validate_vector};
use tidegate_core::{Error, Result};
use tidegate_filter::json::JsonText;
use tidegate_proto::Upsert;

use super::InputArgs;

/// Above this, a float64 no longer tells neighboring integers apart.
const MAX_EXACT_INTEGER: f64 = (1_u64 << 53) as f64;

/// The JSON text of each member of an object, by its name.
type Fields<'a> = BTreeMap<Cow<'a, str>, &'a str>;

/// `json` must be a valid object.
fn split_fields(json: &str) -> Fields<'_> {
    let members = JsonText::new(json).iter_members().into_iter().flatten();
    members
        .map(|(name, value)| (name, value.as_str()))
        .collect()
}

/// The fields of one row.
pub(super) struct Record<'a> {
    pub vector: Option<Vec<f32>>,
    /// All but the vector.
    pub fields: Fields<'a>,
}

/// Validates an object and yields its vector.
struct VectorSeed<'a>(&'a InputArgs);

impl<'de> DeserializeSeed<'de> for VectorSeed<'_> {
    type Value = Option<Vec<f32>>;

    fn deserialize<D: serde::Deserializer<'de>>(
        self,
        deserializer: D,
    ) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for VectorSeed<'_> {
    type Value = Option<Vec<f32>>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("one JSON object on each line")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let (mut vector, mut names) = (None, BTreeSet::new());
        while let Some(name) = map.next_key::<String>()? {
            if name == self.0.vector_field {
                let describe = |error| {
                    A::Error::custom(format!(
                        "{name} must be an array of float32 numbers: {error}"
                    ))
                };
                vector = Some(map.next_value().map_err(describe)?);
            } else {
                map.next_value::<IgnoredAny>()?;
            }
            if let Some(name) = names.replace(name) {
                return Err(A::Error::custom(format!(
                    "field {} appears twice",
                    quote(&name)
                )));
            }
        }
        Ok(vector)
    }
}

impl<'a> Record<'a> {
    pub fn parse(json: &'a [u8], args: &InputArgs) -> Result<Self> {
        let text = str::from_utf8(json).map_err(|error| {
            Error::invalid_argument(format!(
                "byte {} is not valid UTF-8; convert the file to UTF-8",
                error.valid_up_to() + 1
            ))
        })?;
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let result = VectorSeed(args)
            .deserialize(&mut deserializer)
            .and_then(|vector| deserializer.end().map(|()| vector));
        let vector = result.map_err(|error| {
            let cause =
                format!("{:.300}", error.to_string()).replace(" at line 1 column ", " at column ");
            let hint = if text.trim_start().starts_with('[') {
                "; convert a JSON array to JSON Lines with `jq -c '.[]'`"
            } else if error.is_data() {
                ""
            } else {
                "; each line must be one complete JSON object"
            };
            Error::invalid_argument(format!("{cause} in {}{hint}", quote(text)))
        })?;
        let mut fields = split_fields(text);
        fields.remove(&*args.vector_field);
        Ok(Self { vector, fields })
    }

    /// Applies every check that needs no collection.
    pub fn into_row(mut self, args: &InputArgs) -> Result<Upsert> {
        // A table has no way to leave a field out, so null means absent.
        self.fields.retain(|_, value| *value != "null");
        let id = self.fields.remove(&*args.id_field);
        let attributes = self.fields.remove(&*args.attributes_field);
        let create_missing_error = |name: &str, flag: &str| {
            let others = self
                .fields
                .keys()
                .take(20)
                .map(|name| quote(name))
                .collect::<Vec<_>>()
                .join(", ");
            let hint = format!("; if it is one of {others}, name it with {flag}");
            let hint = if others.is_empty() { "" } else { &hint };
            Error::invalid_argument(format!("field {} is missing or null{hint}", quote(name)))
        };
        let id = id.ok_or_else(|| create_missing_error(&args.id_field, "--id-field"))?;
        let vector = self
            .vector
            .take()
            .ok_or_else(|| create_missing_error(&args.vector_field, "--vector-field"))?;
        let id = parse_id(&args.id_field, id)?;
        validate_id(&args.id_field, &id)?;
        validate_vector(&args.vector_field, &vector)?;
        Ok(Upsert {
            id,
            vector,
            attributes: merge_attributes(
                &args.attributes_field,
                attributes.unwrap_or_default(),
                self.fields,
            )?,
        })
    }
}

/// Returns the canonical text of the attributes `json` together with `other_fields`.
fn merge_attributes(field: &str, json: &str, other_fields: Fields<'_>) -> Result<String> {
    // Tables usually store an object as a string of JSON.
    let text = serde_json::from_str::<String>(json).map_or(Cow::Borrowed(json), Cow::Owned);
    let attributes = normalize_attributes(field, &text)?;
    if other_fields.is_empty() {
        return Ok(attributes.into_owned());
    }
    let mut merged = split_fields(&attributes);
    for (name, value) in other_fields {
        if merged.get(&name).is_some_and(|&other| other != value) {
            return Err(Error::invalid_argument(format!(
                "{} has different values as a field and in {field}",
                quote(&name)
            )));
        }
        merged.insert(name, value);
    }
    let members: Vec<_> = merged
        .iter()
        .map(|(name, value)| format!("{}:{value}", encode_string(name)))
        .collect();
    normalize_attributes(field, &format!("{{{}}}", members.join(","))).map(Cow::into_owned)
}

/// Returns `text` as a JSON string.
pub(super) fn encode_string(text: &str) -> String {
    serde_json::to_string(text).expect("a string always serializes")
}

/// ISO 8601 gives any other year a sign, with which filters would order it before all dates.
pub(super) fn has_four_digit_year(time: &str) -> bool {
    !time.starts_with(['+', '-'])
}

pub(super) fn create_time_error(field: &str) -> Error {
    Error::invalid_argument(format!(
        "{} has a time that is infinite or out of range; a date must be in the years 0 to 9999",
        quote(field)
    ))
}

/// Removes a fraction of zeros from a number that is too large for a float64, which it would become.
pub(super) fn trim_large_integer(number: &str) -> &str {
    let integer = number.trim_end_matches('0').strip_suffix('.');
    integer
        .filter(|integer| integer.len() > f64::DIGITS as usize)
        .unwrap_or(number)
}

/// An integer becomes its decimal digits, also when a data frame stored it as a float.
fn parse_id(field: &str, json: &str) -> Result<String> {
    if let Ok(id) = serde_json::from_str::<String>(json) {
        return Ok(id);
    }
    if json
        .strip_prefix('-')
        .unwrap_or(json)
        .bytes()
        .all(|byte| byte.is_ascii_digit())
    {
        return Ok(json.to_owned());
    }
    // Parsing would round a tiny fraction away.
    let is_whole = json.contains(['e', 'E']) || json.trim_end_matches('0').ends_with('.');
    match json.parse::<f64>() {
        Ok(number) if is_whole && number.fract() == 0.0 && number.abs() < MAX_EXACT_INTEGER => {
            Ok((number as i64).to_string())
        }
        _ => Err(Error::invalid_argument(format!(
            "{field} must be a string or an exact integer, got {json:.80}"
        ))),
    }
}
