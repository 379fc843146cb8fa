//! Checks of request fields. Each error names the field and the value.
//!
//! `field` parameters take any [`Display`] value, so `format_args!` costs nothing on success.

mod attributes;

use std::fmt::Display;
use std::time::Duration;

use uuid::Uuid;

pub use self::attributes::{normalize_attributes, normalize_attributes_to_depth};
use crate::command::Upsert;
use crate::limits::{
    MAX_COLLECTION_NAME_BYTES, MAX_COMPONENT_MAGNITUDE, MAX_DIMENSION, MAX_ID_BYTES,
    MAX_TEXT_ATTRIBUTE_NAME_BYTES, MAX_TEXT_ATTRIBUTES, MAX_TIMEOUT_MS, MIN_COSINE_COMPONENT,
};
use crate::tenant::{decode_id, validate_tenant};
use crate::{CollectionSettings, Error, Metric, Result, SessionToken, VectorType};

/// Most characters of a user's text that an error message repeats.
const MAX_QUOTED_CHARACTERS: usize = 80;

/// Returns `text` escaped, quoted and shortened for an error message.
pub fn quote(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// Checks the `text_attributes` of a collection.
pub fn validate_text_attributes(names: &[String]) -> Result<()> {
    validate_range(
        "number of text_attributes",
        names.len(),
        0,
        MAX_TEXT_ATTRIBUTES,
    )?;
    for (index, name) in names.iter().enumerate() {
        let field = format_args!("text_attributes[{index}] size in bytes");
        validate_range(field, name.len(), 1, MAX_TEXT_ATTRIBUTE_NAME_BYTES)?;
        if names[..index].contains(name) {
            return Err(Error::invalid_argument(format!(
                "text_attributes[{index}] repeats the name {}",
                quote(name)
            )));
        }
    }
    Ok(())
}

/// Checks that `minimum <= value <= maximum`.
pub fn validate_range(
    field: impl Display,
    value: usize,
    minimum: usize,
    maximum: usize,
) -> Result<()> {
    if (minimum..=maximum).contains(&value) {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "{field} must be from {minimum} to the limit of {maximum}, got {value}"
    )))
}

/// Checks that `name` is a valid collection name: one URL path segment without control characters.
pub fn validate_collection_name(name: &str) -> Result<()> {
    validate_name("collection name", name)
}

/// Checks a `name` that stands for a collection in `field`.
pub fn validate_name(field: impl Display, name: &str) -> Result<()> {
    validate_range(
        format_args!("{field} length in bytes"),
        name.len(),
        1,
        MAX_COLLECTION_NAME_BYTES,
    )?;
    if name == "." || name == ".." || name.contains(|c: char| c == '/' || c.is_control()) {
        return Err(Error::invalid_argument(format!(
            "{field} must not be \".\" or \"..\", or contain \"/\" or a control character, got {}",
            quote(name)
        )));
    }
    Ok(())
}

/// Checks the length of a row id.
pub fn validate_id(field: impl Display, id: &str) -> Result<()> {
    validate_range(
        format_args!("{field} length in bytes"),
        id.len(),
        1,
        MAX_ID_BYTES,
    )
}

/// Checks an id in the form in which a collection stores it, which depends on whether it `has_tenants`.
#[inline]
pub fn validate_stored_id(field: impl Display, stored_id: &str, has_tenants: bool) -> Result<()> {
    if !has_tenants {
        return validate_id(field, stored_id);
    }
    let (tenant, id) = decode_id(stored_id).unwrap_or(("", stored_id));
    validate_tenant(format_args!("the tenant of {field}:"), tenant)?;
    validate_id(field, id)
}

/// Checks the properties of a vector that hold in every collection: length and magnitude.
pub fn validate_vector(field: impl Display, vector: &[f32]) -> Result<()> {
    validate_range(
        format_args!("{field} dimension"),
        vector.len(),
        1,
        MAX_DIMENSION,
    )?;
    let is_valid = |component: &f32| component.abs() <= MAX_COMPONENT_MAGNITUDE;
    // A fold without an early exit is vectorized.
    if vector
        .iter()
        .fold(true, |all, component| all & is_valid(component))
    {
        return Ok(());
    }
    let index = vector
        .iter()
        .take_while(|component| is_valid(component))
        .count();
    Err(Error::invalid_argument(format!(
        "{field}[{index}] must be finite with a magnitude of at most {MAX_COMPONENT_MAGNITUDE:e}, got {:e}",
        vector[index]
    )))
}

/// Checks a vector against a collection: its dimension, and a nonzero norm under cosine.
///
/// The result is the same on every processor, so the state machine may depend on it.
pub fn validate_vector_for_collection(
    field: impl Display,
    mut components: impl ExactSizeIterator<Item = f32>,
    settings: CollectionSettings,
) -> Result<()> {
    if components.len() != settings.dimension {
        return Err(Error::invalid_argument(format!(
            "{field} has dimension {}, but the collection has dimension {}",
            components.len(),
            settings.dimension
        )));
    }
    if settings.metric == Metric::Cosine
        && !components.any(|component| component.abs() >= MIN_COSINE_COMPONENT)
    {
        return Err(Error::invalid_argument(format!(
            "{field} is a zero vector (no component reaches {MIN_COSINE_COMPONENT:e}), which has no cosine similarity"
        )));
    }
    Ok(())
}

/// Makes the checks of [`validate_vector_for_collection`] and [`validate_vector`] on the vector of
/// `row`, as the collection would store it.
#[inline]
pub fn validate_row_vector(
    field: impl Display,
    row: &Upsert<'_>,
    settings: CollectionSettings,
) -> Result<()> {
    if (row.vector_type, settings.vector_type) == (VectorType::Float16, VectorType::Float32) {
        return Err(Error::vector_type_changed());
    }
    let magnitude = settings
        .vector_type
        .round_component(row.vector_type.find_max_magnitude(row.vector));
    if row.vector.len() == settings.dimension * row.vector_type.get_component_bytes()
        && magnitude <= MAX_COMPONENT_MAGNITUDE
        && (magnitude >= MIN_COSINE_COMPONENT || settings.metric != Metric::Cosine)
    {
        return Ok(());
    }
    explain_invalid_vector(&field, row, settings)
}

#[cold]
fn explain_invalid_vector(
    field: &dyn Display,
    row: &Upsert<'_>,
    settings: CollectionSettings,
) -> Result<()> {
    let (size_bytes, component_bytes) = (row.vector.len(), row.vector_type.get_component_bytes());
    if !size_bytes.is_multiple_of(component_bytes) {
        return Err(Error::invalid_argument(format!(
            "{field} size must be a multiple of {component_bytes} bytes, got {size_bytes}"
        )));
    }
    let (vector, vector_type) = (row.decode_vector(), settings.vector_type);
    if vector_type == VectorType::Float32 || vector.len() != settings.dimension {
        validate_vector_for_collection(field, vector.iter().copied(), settings)?;
    }
    validate_vector(field, &vector)?;
    let overflows = |&component: &f32| vector_type.round_component(component).is_infinite();
    Err(Error::invalid_argument(
        match vector.iter().position(overflows) {
            Some(index) => format!(
                "{field}[{index}] overflows vector_type float16, whose largest magnitude is 65504, got {}",
                vector[index]
            ),
            None => format!(
                "{field} is a zero vector in vector_type float16 (no component reaches 3e-8), which has no cosine similarity"
            ),
        },
    ))
}

/// Parses a `request_id`, which must be a UUIDv7.
pub fn parse_request_id(text: &str) -> Result<Uuid> {
    Uuid::try_parse(text)
        .ok()
        .filter(|id| id.get_version_num() == 7)
        .ok_or_else(|| {
            Error::invalid_argument(format!("request_id must be a UUIDv7, got {}", quote(text)))
        })
}

/// Parses a `token`. Empty text stands for no token.
pub fn parse_token(text: &str) -> Result<Option<SessionToken>> {
    (!text.is_empty()).then(|| text.parse()).transpose()
}

/// Checks a `timeout_ms` against its limit.
pub fn parse_timeout(timeout_ms: u32) -> Result<Duration> {
    validate_range(
        "timeout_ms",
        timeout_ms as usize,
        0,
        MAX_TIMEOUT_MS as usize,
    )?;
    Ok(Duration::from_millis(timeout_ms.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn non_finite_and_overflowing_components_are_named() {
        for value in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, 1e38, -1e18] {
            let error = validate_vector("vector", &[0.0, value]).unwrap_err();
            assert!(error.message.starts_with("vector[1] "), "{error}");
        }
    }

    #[test]
    fn largest_valid_vectors_have_a_finite_squared_distance() {
        let difference = 2.0 * MAX_COMPONENT_MAGNITUDE;
        assert!((difference * difference * MAX_DIMENSION as f32).is_finite());
    }

    #[test]
    fn zero_vector_is_refused_only_under_cosine() {
        for (metric, expected) in [
            (Metric::Cosine, false),
            (Metric::Dot, true),
            (Metric::L2, true),
        ] {
            let settings = CollectionSettings::new(2, metric);
            let result =
                validate_vector_for_collection("vector", [0.0, 1e-30].into_iter(), settings);
            assert_eq!(result.is_ok(), expected);
        }
    }

    #[test]
    fn request_id_must_be_version_7() {
        assert!(parse_request_id(&Uuid::now_v7().to_string()).is_ok());
        assert!(parse_request_id("3f2504e0-4f89-41d3-9a0c-0305e82c3301").is_err());
        assert!(parse_request_id("").is_err());
    }

    #[test]
    fn quoted_text_is_cut_at_a_character_boundary() {
        assert_eq!(
            quote(&"é".repeat(100)),
            format!("\"{}\"...", "é".repeat(80))
        );
    }
}
