//! A row in a command, and its rounding to float16.
//!
//! A command names its collection, which can be recreated before the command is applied. So a row
//! states the type of its vector: the length alone would not tell `2 * n` float16 components from
//! `n` float32 ones. The store rounds a float32 row for a float16 collection. It refuses the
//! opposite with [`Error::vector_type_changed`], and the accepting node then proposes the float32 row.
//!
//! [`Error::vector_type_changed`]: crate::Error::vector_type_changed

use std::borrow::Cow;
use std::fmt;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Command, Operation, serialize_bytes};
use crate::{VectorType, append_as_float16};

/// A whole row.
///
/// It is encoded as `(id, vector, attributes)`. Cluster version 4 adds
/// `(id, [], vector_type, vector, attributes)`: no earlier node logs an empty vector.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Upsert<'a> {
    /// The row id.
    pub id: &'a str,
    /// Little-endian components, without alignment.
    pub vector: &'a [u8],
    /// The type of the components.
    pub vector_type: VectorType,
    /// A compact JSON object.
    pub attributes: &'a str,
}

impl<'a> Upsert<'a> {
    /// Creates an upsert that borrows its fields.
    pub fn new(id: &'a str, vector: &'a [f32], attributes: &'a str) -> Self {
        Self {
            id,
            vector: bytemuck::cast_slice(vector),
            vector_type: VectorType::Float32,
            attributes,
        }
    }

    /// Returns the components of the vector.
    pub fn decode_vector(&self) -> Cow<'a, [f32]> {
        self.vector_type.decode_vector(self.vector)
    }
}

impl Command<'_> {
    /// Returns the `encoded` command with its float32 vectors rounded to float16. Returns `None` if it
    /// has no vector, or if one overflows, so that the store's refusal can name the value.
    pub fn round_to_float16(encoded: &[u8]) -> Option<Vec<u8>> {
        let mut rounded_bytes = Vec::with_capacity(encoded.len() / 2);
        let mut command = Command::decode(encoded).ok()?;
        let Operation::ChangeRows(changes) = &mut command.operation else {
            return None;
        };
        let upserts = &mut changes.write.upserts;
        for upsert in &*upserts {
            append_as_float16(upsert.vector, &mut rounded_bytes);
        }
        let mut remaining_bytes = &rounded_bytes[..];
        for upsert in upserts {
            upsert.vector = remaining_bytes.split_off(..upsert.vector.len() / 2)?;
            upsert.vector_type = VectorType::Float16;
        }
        let is_finite = VectorType::Float16
            .find_max_magnitude(&rounded_bytes)
            .is_finite();
        (is_finite && !rounded_bytes.is_empty()).then(|| command.encode())
    }
}

#[derive(Serialize)]
struct RawBytes<'a>(#[serde(serialize_with = "serialize_bytes")] &'a [u8]);

impl Serialize for Upsert<'_> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            id,
            vector,
            vector_type,
            attributes,
        } = *self;
        if vector_type == VectorType::Float32 && !vector.is_empty() {
            (id, RawBytes(vector), attributes).serialize(serializer)
        } else {
            (id, RawBytes(&[]), vector_type, RawBytes(vector), attributes).serialize(serializer)
        }
    }
}

struct UpsertVisitor;

impl<'de> Visitor<'de> for UpsertVisitor {
    type Value = Upsert<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an upsert")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Upsert<'de>, A::Error> {
        let create_error = || A::Error::custom("an upsert lacks a field");
        let (id, vector): (_, &[u8]) = fields.next_element()?.ok_or_else(create_error)?;
        let (vector_type, vector) = match vector {
            [] => fields.next_element()?.ok_or_else(create_error)?,
            vector => (VectorType::Float32, vector),
        };
        let attributes = fields.next_element()?.ok_or_else(create_error)?;
        Ok(Upsert {
            id,
            vector,
            vector_type,
            attributes,
        })
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Upsert<'a> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, UpsertVisitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::encode_value;

    #[test]
    fn both_encodings_are_stable() {
        let float32 = Upsert::new("a", &[1.0], "{}");
        let float16 = Upsert {
            vector: &[0, 0x3c],
            vector_type: VectorType::Float16,
            ..float32
        };
        for (upsert, expected) in [
            (float32, &b"\x01a\x04\0\0\x80\x3f\x02{}"[..]),
            (float16, b"\x01a\0\x01\x02\0\x3c\x02{}"),
            (Upsert::new("a", &[], "{}"), b"\x01a\0\0\0\x02{}"),
        ] {
            assert_eq!(encode_value(&upsert), expected);
            assert_eq!(postcard::from_bytes(expected), Ok(upsert));
        }
    }
}
