//! Protobuf decoding with bounded memory.
//!
//! An empty element of a repeated field takes 2 bytes on the wire and up to 200 in memory, so the
//! elements of a large message are counted before any is allocated.

use std::collections::HashMap;
use std::sync::LazyLock;

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost::{DecodeError, Message};
use prost_types::field_descriptor_proto::Label;
use prost_types::{FieldDescriptorProto, FileDescriptorSet};
use tidegate_core::limits::MAX_IDS_PER_REQUEST;
use tidegate_core::{Error, Result};
use tidegate_proto::FILE_DESCRIPTOR_SET;

/// The most strings and messages in all repeated fields of one message.
pub(super) const MAX_ELEMENT_COUNT: usize = 250_000;
const MIN_ELEMENT_BYTES: usize = 2;

/// The fields of each message type, by its name without the package.
static FIELDS_BY_TYPE: LazyLock<HashMap<String, Vec<FieldDescriptorProto>>> = LazyLock::new(|| {
    FileDescriptorSet::decode(FILE_DESCRIPTOR_SET)
        .expect("the build script wrote valid descriptors")
        .file
        .into_iter()
        .flat_map(|file| file.message_type)
        .map(|message| (message.name().to_owned(), message.field))
        .collect()
});

/// Decodes `bytes` as the message type `type_name`.
pub(super) fn decode_message<M: Message + Default>(type_name: &str, bytes: &[u8]) -> Result<M> {
    decode_message_with(type_name, bytes, || M::decode(bytes))
}

/// Like [`decode_message`], but `decode` decodes the `bytes`.
pub(super) fn decode_message_with<M>(
    type_name: &str,
    bytes: &[u8],
    decode: impl FnOnce() -> Result<M, DecodeError>,
) -> Result<M> {
    let convert_error = |error| Error::invalid_argument(format!("invalid {type_name}: {error}"));
    if bytes.len() > MAX_ELEMENT_COUNT * MIN_ELEMENT_BYTES {
        let element_count = count_elements(type_name, bytes).map_err(convert_error)?;
        check_element_count(type_name, element_count)?;
    }
    decode().map_err(convert_error)
}

pub(super) fn check_element_count(type_name: &str, element_count: usize) -> Result<()> {
    if element_count <= MAX_ELEMENT_COUNT {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "{type_name} has {element_count} elements in its repeated fields; the limit is \
         {MAX_IDS_PER_REQUEST} ids a request and {MAX_ELEMENT_COUNT} elements a message"
    )))
}

/// No message type contains itself, so the schema bounds the recursion.
fn count_elements(type_name: &str, mut bytes: &[u8]) -> Result<usize, DecodeError> {
    let Some(fields) = FIELDS_BY_TYPE.get(type_name) else {
        return Ok(0);
    };
    let mut element_count = 0;
    while !bytes.is_empty() {
        let (tag, wire_type) = decode_key(&mut bytes)?;
        let mut value = bytes;
        skip_field(wire_type, tag, &mut bytes, DecodeContext::default())?;
        let field = fields.iter().find(|field| field.number() as u32 == tag);
        if let (Some(field), WireType::LengthDelimited) = (field, wire_type) {
            element_count += usize::from(field.label() == Label::Repeated);
            if let Some((_, field_type_name)) = field.type_name().rsplit_once('.') {
                let length = decode_varint(&mut value)? as usize;
                element_count += count_elements(field_type_name, &value[..length])?;
            }
        }
    }
    Ok(element_count)
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{Operation, Request, RequestFrame, WriteRequest};

    use super::*;

    fn decode_frame_with_deletes(request_count: usize) -> Result<RequestFrame> {
        let write = WriteRequest {
            deletes: vec!["id".to_owned(); MAX_IDS_PER_REQUEST],
            ..Default::default()
        };
        let body = Some(write.into_body());
        let requests = vec![Request { id: 1, body }; request_count];
        decode_message("RequestFrame", &RequestFrame { requests }.encode_to_vec())
    }

    #[test]
    fn nested_elements_count_toward_the_limit() {
        assert_eq!(decode_frame_with_deletes(24).unwrap().requests.len(), 24);
        let error = decode_frame_with_deletes(25).unwrap_err();
        assert!(error.message.contains("250025 elements"), "{error}");
    }
}
