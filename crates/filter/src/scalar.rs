//! The values that filters compare.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use num_bigint::BigInt;
use num_traits::FromPrimitive;

use crate::typed_value::TypedValue;

/// A JSON number that compares exactly, whether it was written as an integer or not.
#[derive(Clone, Copy, Debug)]
pub struct Number {
    /// The nearest float64. It is finite and never negative zero.
    nearest: f64,
    /// The value minus `nearest`, which is nonzero only for integers beyond 2^53.
    remainder: i16,
}

impl Number {
    pub(crate) const MIN: Self = Self {
        nearest: f64::MIN,
        remainder: 0,
    };

    /// Parses a JSON number, or returns `None` if it is malformed or overflows float64.
    ///
    /// Integers within the range of `i64` or `u64` are kept exactly. Others round to float64.
    pub fn parse(text: &str) -> Option<Self> {
        let integer = text
            .parse::<i64>()
            .map(i128::from)
            .or_else(|_| text.parse::<u64>().map(i128::from));
        let (nearest, remainder) = match integer {
            Ok(integer) if integer.unsigned_abs() <= 1 << 53 => (integer as i64 as f64, 0),
            Ok(integer) => (integer as f64, (integer - integer as f64 as i128) as i16),
            // Adding zero turns negative zero into zero.
            Err(_) => (text.parse::<f64>().ok()? + 0.0, 0),
        };
        nearest.is_finite().then_some(Self { nearest, remainder })
    }

    /// Returns whether different integers can round to this number.
    #[inline]
    pub fn is_large(self) -> bool {
        self.remainder == 0 && (self.nearest >= u64::MAX as f64 || self.nearest <= i64::MIN as f64)
    }

    /// Returns the exact value of a [large](Self::is_large) number.
    pub(crate) fn to_integer(self) -> BigInt {
        BigInt::from_f64(self.nearest).expect("the number is finite")
    }

    /// Returns the least number above this one.
    pub(crate) fn get_successor(self) -> Option<Self> {
        let integer = (self.nearest as i128).saturating_add(self.remainder.into());
        if integer.unsigned_abs() >= 1 << 53
            && (i64::MIN.into()..=u64::MAX.into()).contains(&integer)
        {
            return Self::parse(&(integer + 1).to_string());
        }
        let nearest = self.nearest.next_up() + 0.0;
        nearest.is_finite().then_some(Self {
            nearest,
            remainder: 0,
        })
    }

    /// Returns bytes whose lexicographic order is the numeric order.
    pub fn to_ordered_bytes(self) -> [u8; 10] {
        let bits = self.nearest.to_bits();
        // The order of the pair (largest float64 not above the value, excess over it) is numeric,
        // and its bytes end in zeros for most values.
        let mut ordered_bits = if self.nearest < 0.0 {
            !bits
        } else {
            bits | 1 << 63
        };
        let mut excess = i32::from(self.remainder);
        if excess < 0 {
            ordered_bits -= 1;
            excess += (self.nearest - self.nearest.next_down()) as i32;
        }
        let mut bytes = [0; 10];
        bytes[..8].copy_from_slice(&ordered_bits.to_be_bytes());
        bytes[8..].copy_from_slice(&excess.to_be_bytes()[2..]);
        bytes
    }
}

impl Ord for Number {
    fn cmp(&self, other: &Self) -> Ordering {
        self.nearest
            .total_cmp(&other.nearest)
            .then(self.remainder.cmp(&other.remainder))
    }
}

impl PartialOrd for Number {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Number {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Number {}

impl Hash for Number {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.nearest.to_bits(), self.remainder).hash(hasher);
    }
}

/// A JSON value that is neither an array nor an object. Values order by type, then by value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scalar<'a> {
    /// `null`.
    Null,
    /// `false` or `true`.
    Boolean(bool),
    /// A number.
    Number(Number),
    /// A string, with its escapes decoded.
    String(Cow<'a, str>),
    /// What a string or a number denotes. The JSON reader does not return this variant.
    Typed(TypedValue),
}

impl Scalar<'_> {
    /// Returns whether `other` has the same variant, and the same [`TypedValue`] variant.
    #[inline]
    pub fn has_same_type(&self, other: &Scalar<'_>) -> bool {
        match (self, other) {
            (Scalar::Typed(left), Scalar::Typed(right)) => {
                discriminant(left) == discriminant(right)
            }
            _ => discriminant(self) == discriminant(other),
        }
    }

    /// Returns `None` if `other` has another type.
    #[inline]
    pub(crate) fn compare_within_type(&self, other: &Scalar<'_>) -> Option<Ordering> {
        self.has_same_type(other).then(|| self.cmp(other))
    }

    /// Copies a borrowed string.
    pub fn into_owned(self) -> Scalar<'static> {
        match self {
            Self::Null => Scalar::Null,
            Self::Boolean(boolean) => Scalar::Boolean(boolean),
            Self::Number(number) => Scalar::Number(number),
            Self::String(string) => Scalar::String(Cow::Owned(string.into_owned())),
            Self::Typed(value) => Scalar::Typed(value),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_and_their_bytes_order_exactly() {
        let ascending = [
            "-1e300",
            "-9223372036854775808",
            "-9223372036854775807",
            "-9007199254740993",
            "-9007199254740992",
            "-0.5",
            "0",
            "5e-324",
            "1",
            "9007199254740992.0",
            "9007199254740993",
            "9007199254740994",
            "9007199254740995",
            "18446744073709551614",
            "18446744073709551615",
            "18446744073709551616",
        ]
        .map(|text| Number::parse(text).unwrap());
        for pair in ascending.windows(2) {
            assert!(pair[0] < pair[1], "{pair:?}");
            assert!(
                pair[0].to_ordered_bytes() < pair[1].to_ordered_bytes(),
                "{pair:?}"
            );
        }
    }

    #[test]
    fn spellings_of_one_number_are_equal() {
        for (left, right) in [("1", "1.0"), ("-0", "0"), ("-0.0", "0"), ("1e2", "100")] {
            assert_eq!(Number::parse(left), Number::parse(right));
        }
        assert_eq!(Number::parse("1e999"), None);
    }
}
