//! Turns the named fields of a record into a row. All formats share these rules.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::de::{DeserializeSeed, Error as _, MapAccess, Visitor};
use serde_json::value::RawValue;
use tidegate_core::validation::{normalize_attributes, quote, validate_id, validate_vector};
use tidegate_core::{Error, Result};
use tidegate_proto::Upsert;

use super::InputArgs;

/// Above this, a float64 no longer tells neighboring integers apart.
const MAX_EXACT_INTEGER: f64 = (1_u64 << 53) as f64;

/// The fields of one JSON object.
#[derive(Default)]
pub(super) struct Record<'a> {
    pub vector: Option<Vec<f32>>,
    id: Option<&'a RawValue>,
    attributes: Option<&'a RawValue>,
    other_fields: BTreeMap<String, &'a RawValue>,
}

struct RecordSeed<'a>(&'a InputArgs);

impl<'de> DeserializeSeed<'de> for RecordSeed<'_> {
    type Value = Record<'de>;

    fn deserialize<D: serde::Deserializer<'de>>(
        self,
        deserializer: D,
    ) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for RecordSeed<'_> {
    type Value = Record<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("one JSON object on each line")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut record = Record::default();
        while let Some(name) = map.next_key::<String>()? {
            let is_repeated = if name == self.0.vector_field {
                let describe = |error| {
                    A::Error::custom(format!(
                        "{name} must be an array of float32 numbers: {error}"
                    ))
                };
                record
                    .vector
                    .replace(map.next_value().map_err(describe)?)
                    .is_some()
            } else if name == self.0.id_field {
                record.id.replace(map.next_value()?).is_some()
            } else if name == self.0.attributes_field {
                record.attributes.replace(map.next_value()?).is_some()
            } else {
                record
                    .other_fields
                    .insert(name.clone(), map.next_value()?)
                    .is_some()
            };
            if is_repeated {
                return Err(A::Error::custom(format!(
                    "field {} appears twice",
                    quote(&name)
                )));
            }
        }
        Ok(record)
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
        let result = RecordSeed(args)
            .deserialize(&mut deserializer)
            .and_then(|record| deserializer.end().map(|()| record));
        result.map_err(|error| {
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
        })
    }

    /// Applies every check that needs no collection.
    pub fn into_row(mut self, args: &InputArgs) -> Result<Upsert> {
        let create_missing_error = |name: &str, flag: &str| {
            let others = self
                .other_fields
                .keys()
                .take(20)
                .map(|name| quote(name))
                .collect::<Vec<_>>()
                .join(", ");
            let hint = format!("; if it is one of {others}, name it with {flag}");
            let hint = if others.is_empty() { "" } else { &hint };
            Error::invalid_argument(format!("field {} is missing or null{hint}", quote(name)))
        };
        let id = self
            .id
            .filter(|id| id.get() != "null")
            .ok_or_else(|| create_missing_error(&args.id_field, "--id-field"))?;
        let vector = self
            .vector
            .take()
            .ok_or_else(|| create_missing_error(&args.vector_field, "--vector-field"))?;
        let id = parse_id(&args.id_field, id.get())?;
        validate_id(&args.id_field, &id)?;
        validate_vector(&args.vector_field, &vector)?;
        Ok(Upsert {
            id,
            vector,
            attributes: self.merge_attributes(&args.attributes_field)?,
        })
    }

    fn merge_attributes(self, field: &str) -> Result<String> {
        // Tables usually store an object as a string of JSON.
        let text = match self.attributes.map(RawValue::get) {
            None | Some("null") => Cow::Borrowed(""),
            Some(json) => {
                serde_json::from_str::<String>(json).map_or(Cow::Borrowed(json), Cow::Owned)
            }
        };
        let attributes = normalize_attributes(field, &text)?;
        if self.other_fields.is_empty() {
            return Ok(attributes.into_owned());
        }
        let describe =
            |error: serde_json::Error| Error::invalid_argument(format!("{field}: {error}"));
        let mut merged: BTreeMap<String, &RawValue> =
            serde_json::from_str(&attributes).map_err(describe)?;
        // A table has no way to leave a field out, so null means absent.
        for (name, value) in self
            .other_fields
            .into_iter()
            .filter(|(_, value)| value.get() != "null")
        {
            if merged
                .get(&name)
                .is_some_and(|other| other.get() != value.get())
            {
                return Err(Error::invalid_argument(format!(
                    "{} has different values as a field and in {field}",
                    quote(&name)
                )));
            }
            merged.insert(name, value);
        }
        Ok(
            normalize_attributes(field, &serde_json::to_string(&merged).map_err(describe)?)?
                .into_owned(),
        )
    }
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
    match json.parse::<f64>() {
        Ok(number) if number.fract() == 0.0 && number.abs() < MAX_EXACT_INTEGER => {
            Ok((number as i64).to_string())
        }
        _ => Err(Error::invalid_argument(format!(
            "{field} must be a string or an exact integer, got {json:.80}"
        ))),
    }
}
