//! Parses the components of vectors.
//!
//! serde_json converts a decimal of up to 15 digits to `f64` with one division, but has that shortcut
//! for `f32` only up to 7 digits. So a component is parsed as `f64` and then rounded. In the rare
//! case that rounding twice could change a component, the body is parsed again as `f32`.

use std::cell::Cell;
use std::fmt;

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use tidegate_core::limits::MAX_DIMENSION;

use super::json::BoundedList;

/// The number of low significand bits of an `f64` that an `f32` lacks.
const DISCARDED_BIT_COUNT: u32 = f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS;

thread_local! {
    /// Set during the first attempt of [`parse_with_double_precision`], until a component is ambiguous.
    static IS_DOUBLE_PRECISION: Cell<bool> = const { Cell::new(false) };
}

/// Returns the result of `parse`, which deserializes each [`Vector`] faster than outside this call.
/// It may call `parse` twice.
pub(super) fn parse_with_double_precision<T>(parse: impl Fn() -> T) -> T {
    IS_DOUBLE_PRECISION.set(true);
    let result = parse();
    if IS_DOUBLE_PRECISION.replace(false) {
        return result;
    }
    drop(result);
    parse()
}

/// The nearest `f32` to each number of a JSON array.
pub(super) struct Vector(pub Vec<f32>);

impl Vector {
    /// Returns no components for `None`.
    pub(super) fn into_elements(vector: Option<Self>) -> Vec<f32> {
        vector.map(|vector| vector.0).unwrap_or_default()
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !IS_DOUBLE_PRECISION.get() {
            return BoundedList::<f32, MAX_DIMENSION>::deserialize(deserializer)
                .map(|list| Self(list.0));
        }
        let list = BoundedList::<RoundedComponent, MAX_DIMENSION>::deserialize(deserializer)?;
        Ok(Self(list.0.into_iter().map(|value| value.0).collect()))
    }
}

/// Returns whether every decimal whose nearest `f64` is `number` has `number as f32` as its nearest
/// `f32`. That can fail only halfway between two `f32` values, and outside their normal range.
fn is_unambiguous(number: f64) -> bool {
    let is_normal = (f64::from(f32::MIN_POSITIVE)..=f64::from(f32::MAX)).contains(&number.abs());
    let is_halfway = number.to_bits().trailing_zeros() == DISCARDED_BIT_COUNT - 1;
    (is_normal && !is_halfway) || number == 0.0
}

struct RoundedComponent(f32);

impl<'de> Deserialize<'de> for RoundedComponent {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_f64(ComponentVisitor).map(Self)
    }
}

struct ComponentVisitor;

impl Visitor<'_> for ComponentVisitor {
    type Value = f32;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("f32")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<f32, E> {
        Ok(number as f32)
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<f32, E> {
        Ok(number as f32)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<f32, E> {
        if !is_unambiguous(number) {
            IS_DOUBLE_PRECISION.set(false);
            return Err(E::custom("the component must be parsed as f32"));
        }
        Ok(number as f32)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Compares the bits, or the error message, with those of serde_json's own `f32` parser.
    fn assert_parses_like_f32(number: &str) {
        let json = format!("[0.25,{number},-3]");
        let convert = |result: serde_json::Result<Vec<f32>>| {
            result
                .map(|vector| Vec::from_iter(vector.into_iter().map(f32::to_bits)))
                .map_err(|error| error.to_string())
        };
        let actual = parse_with_double_precision(|| serde_json::from_str::<Vector>(&json));
        let expected = convert(serde_json::from_str(&json));
        assert_eq!(convert(actual.map(|vector| vector.0)), expected, "{json}");
    }

    #[test]
    fn boundary_values_and_errors_equal_those_of_f32() {
        let numbers = r#"0 -0 -0.0 16777217 16777217.0 -9007199791611905 18446744073709551615
            36893490346442358785 7.038531e-26 1.000000059604644775390625
            1.00000005960464477539062500001 3.4028235e38 3.4028235677973366e38 3.5e38 1e39 -1e999
            1.17549428e-38 1e-45 7.0064923216240854e-46 1e-400 null true "1" [1] 1. 01 NaN"#;
        numbers.split_whitespace().for_each(assert_parses_like_f32);
    }

    #[test]
    fn decimals_near_a_halfway_point_round_once() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..5000 {
            let lower = f32::from_bits(random.random_range(0..f32::MAX.to_bits()));
            let halfway = f64::from(lower).midpoint(lower.next_up().into());
            assert_parses_like_f32(&format!("{lower:e}"));
            for number in [lower.into(), halfway.next_down(), halfway, -halfway] {
                assert_parses_like_f32(&format!("{number:e}"));
                assert_parses_like_f32(&format!("{number:.25e}"));
            }
        }
    }

    #[test]
    fn ordinary_components_are_parsed_once() {
        let parse_count = Cell::new(0);
        let vector = parse_with_double_precision(|| {
            parse_count.set(parse_count.get() + 1);
            serde_json::from_str::<Vector>("[0.0, -0.012345679, 0.10000000149011612, 1e-7, 2]")
        });
        assert_eq!(vector.unwrap().0, [0.0, -0.012345679, 0.1, 1e-7, 2.0]);
        assert_eq!(parse_count.get(), 1);
    }
}
