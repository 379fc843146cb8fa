//! Tagged fields, which let a stored record gain a field without a new format.
//!
//! Postcard encodes fields by position. A record that may grow is a Protocol Buffers message
//! instead: a new field takes an unused tag, and has its default value in older records.

use prost::bytes::{Buf, BufMut};
use prost::encoding::{self, DecodeContext, WireType};
use prost::{DecodeError, Message};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::command::encode_value;

/// A message inside a postcard record. Decoding fails on an unknown field, since a replica that
/// ignored one would differ from the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tagged<M>(pub M);

impl<M: Message> Tagged<M> {
    /// Wraps `message`, unless all its fields have their default values.
    pub fn from_nonempty(message: M) -> Option<Self> {
        (message.encoded_len() > 0).then_some(Self(message))
    }
}

impl<M: Message> Serialize for Tagged<M> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.encode_to_vec())
    }
}

impl<'de, M: Message + Default> Deserialize<'de> for Tagged<M> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        decode_known_fields(bytes)
            .map(Self)
            .map_err(D::Error::custom)
    }
}

/// Decodes a message that prost has encoded, and fails if it has an unknown field.
pub fn decode_known_fields<M: Message + Default>(bytes: &[u8]) -> Result<M, String> {
    let message = M::decode(bytes).map_err(|error| error.to_string())?;
    if message.encoded_len() != bytes.len() {
        return Err("the message has an unknown field".to_owned());
    }
    Ok(message)
}

/// Lets serde types be fields of a message, as `#[prost(message, ...)]`. Each becomes a message
/// whose one field holds its postcard encoding. The calling crate must depend on `prost`.
#[macro_export]
macro_rules! impl_postcard_message {
    ($($type:ty),+) => {$(
        impl prost::Message for $type {
            fn encode_raw(&self, buffer: &mut impl prost::bytes::BufMut) {
                $crate::tagged::encode_field(self, buffer);
            }

            fn merge_field(
                &mut self,
                _tag: u32,
                wire_type: prost::encoding::WireType,
                buffer: &mut impl prost::bytes::Buf,
                context: prost::encoding::DecodeContext,
            ) -> std::result::Result<(), prost::DecodeError> {
                *self = $crate::tagged::decode_field(wire_type, buffer, context)?;
                Ok(())
            }

            fn encoded_len(&self) -> usize {
                $crate::tagged::measure_field(self)
            }

            fn clear(&mut self) {
                *self = Self::default();
            }
        }
    )+};
}

const POSTCARD_TAG: u32 = 1;

#[doc(hidden)]
pub fn encode_field(value: &impl Serialize, buffer: &mut impl BufMut) {
    encoding::bytes::encode(POSTCARD_TAG, &encode_value(value), buffer);
}

#[doc(hidden)]
pub fn measure_field(value: &impl Serialize) -> usize {
    encoding::bytes::encoded_len(POSTCARD_TAG, &encode_value(value))
}

#[doc(hidden)]
pub fn decode_field<T: DeserializeOwned>(
    wire_type: WireType,
    buffer: &mut impl Buf,
    context: DecodeContext,
) -> Result<T, DecodeError> {
    let mut bytes = Vec::new();
    encoding::bytes::merge(wire_type, &mut bytes, buffer, context)?;
    #[allow(deprecated, reason = "prost has no other constructor")]
    postcard::from_bytes(&bytes).map_err(|error| DecodeError::new(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;

    #[derive(PartialEq, Message)]
    struct OldRecord {
        #[prost(message, required, tag = 1)]
        timestamp: Timestamp,
    }

    #[derive(PartialEq, Message)]
    struct NewRecord {
        #[prost(message, required, tag = 1)]
        timestamp: Timestamp,
        #[prost(uint32, tag = 2)]
        count: u32,
    }

    #[test]
    fn a_missing_field_has_its_default_and_an_unknown_one_is_an_error() {
        let timestamp = Timestamp(7);
        let encode_new = |count| encode_value(&Tagged(NewRecord { timestamp, count }));
        let old_bytes = encode_value(&Tagged(OldRecord { timestamp }));
        assert_eq!(old_bytes, encode_new(0));
        let Tagged::<NewRecord>(decoded) = postcard::from_bytes(&old_bytes).unwrap();
        assert_eq!((decoded.timestamp, decoded.count), (timestamp, 0));
        assert!(postcard::from_bytes::<Tagged<OldRecord>>(&encode_new(1)).is_err());
    }
}
