//! Checks of request fields. Each error names the field and the value.
//!
//! `field` parameters take any [`Display`] value, so `format_args!` costs nothing on success.

mod attributes;

use std::fmt::Display;
use std::time::Duration;

use uuid::Uuid;

pub use self::attributes::{normalize_attributes, normalize_attributes_to_depth};
use crate::limits::{
    MAX_COLLECTION_NAME_BYTES, MAX_COMPONENT_MAGNITUDE, MAX_DIMENSION, MAX_ID_BYTES,
    MAX_TIMEOUT_MS, MIN_COSINE_COMPONENT,
};
use crate::{CollectionSettings, Error, Metric, Result, SessionToken};

/// Most characters of a user's text that an error message repeats.
const MAX_QUOTED_CHARACTERS: usize = 80;

/// Returns `text` escaped, quoted and shortened for an error message.
pub fn quote(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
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
    validate_range(
        "collection name length in bytes",
        name.len(),
        1,
        MAX_COLLECTION_NAME_BYTES,
    )?;
    if name == "." || name == ".." || name.contains(|c: char| c == '/' || c.is_control()) {
        return Err(Error::invalid_argument(format!(
            "collection name must not be \".\" or \"..\", or contain \"/\" or a control character, got {}",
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
            let settings = CollectionSettings {
                dimension: 2,
                metric,
            };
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
