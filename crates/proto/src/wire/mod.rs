//! Reads and writes the frames of `Multiplex` without an allocation for each request.
//!
//! The generated messages own their fields, which costs a search about 30 allocations. The tests
//! check that this module and the generated code agree byte for byte.

use std::borrow::Cow;

use prost::bytes::Bytes;
use prost::encoding::{
    DecodeContext, WireType, decode_key, decode_varint, encode_varint, encoded_len_varint,
    skip_field, uint64,
};
use prost::{DecodeError, Message};

use crate::{
    PartialQuery, PartialResult, ReadOptions, ScoreRowsRequest, SearchRequest, ShardSearchRequest,
    Upsert, WriteOptions, WriteRequest, response,
};

/// An operation whose requests are executed in batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants are those of `request::Body`")]
pub enum BatchKind {
    Write,
    Search,
    ShardSearch,
    ScoreRows,
}

/// A `Request` that has not been decoded. It shares the memory of its frame.
#[derive(Clone, Debug)]
pub struct EncodedRequest {
    /// The `id` field.
    pub id: u64,
    /// Present if the request ends with its only `body` field, of such an operation.
    pub kind: Option<BatchKind>,
    /// The whole `Request`.
    pub message: Bytes,
    body_length: usize,
}

impl EncodedRequest {
    /// Returns the message of the operation `kind`.
    pub fn get_body(&self) -> &[u8] {
        &self.message[self.message.len() - self.body_length..]
    }

    /// Returns false only if this `WriteRequest` is malformed or deletes fewer than `row_count` rows.
    pub fn may_delete_rows(&self, row_count: usize) -> bool {
        let mut max_count = 0;
        let result = visit_fields(self.get_body(), |number, _, value| {
            max_count += match number {
                3 => 1,
                6 => row_count,
                // Each id of `delete_if` has at least three bytes.
                7 => value.len() / 3,
                _ => 0,
            };
            Ok(())
        });
        result.is_ok() && max_count >= row_count
    }

    /// Returns the name of the collection, and the `key_hash` of a subquery. A malformed request, which
    /// fails when it is decoded, may lack them.
    pub fn find_origin(&self) -> (&[u8], Option<u64>) {
        let Some(query) = self.find_partial_query() else {
            return (find_fields(self.get_body(), [1])[0], None);
        };
        let [collection, key_hash] = find_fields(query, [6, 51]);
        let key_hash = key_hash.try_into().map_or(0, u64::from_le_bytes);
        (collection, Some(key_hash))
    }

    /// Returns the field `tenant` of a search or a subquery.
    pub fn find_tenant(&self) -> &[u8] {
        match self.find_partial_query() {
            Some(query) => find_fields(query, [24])[0],
            None => find_fields(self.get_body(), [10])[0],
        }
    }

    fn find_partial_query(&self) -> Option<&[u8]> {
        let query_field = match self.kind? {
            BatchKind::ShardSearch => 3,
            BatchKind::ScoreRows => 1,
            _ => return None,
        };
        Some(find_fields(self.get_body(), [query_field])[0])
    }
}

/// Returns the content of each field of `message` that `numbers` names, or no bytes if it has none.
fn find_fields<const COUNT: usize>(message: &[u8], numbers: [u32; COUNT]) -> [&[u8]; COUNT] {
    let mut contents = [&[][..]; COUNT];
    let _ = visit_fields(message, |number, wire_type, value| {
        if let Some(index) = numbers.iter().position(|&other| other == number) {
            contents[index] = match wire_type {
                WireType::LengthDelimited => strip_length(wire_type, value)?,
                _ => value,
            };
        }
        Ok(())
    });
    contents
}

/// Calls `visit` with the field number, the wire type and the encoded value of each field.
fn visit_fields<'a>(
    mut bytes: &'a [u8],
    mut visit: impl FnMut(u32, WireType, &'a [u8]) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    while !bytes.is_empty() {
        let (number, wire_type) = decode_key(&mut bytes)?;
        let value = bytes;
        if let (WireType::LengthDelimited, [length @ ..0x80, content @ ..]) = (wire_type, value)
            && let Some(rest) = content.get(usize::from(*length)..)
        {
            bytes = rest;
        } else {
            skip_field(wire_type, number, &mut bytes, DecodeContext::default())?;
        }
        visit(number, wire_type, &value[..value.len() - bytes.len()])?;
    }
    Ok(())
}

/// Returns a length-delimited `value` without its length.
#[inline]
fn strip_length(wire_type: WireType, mut value: &[u8]) -> Result<&[u8], DecodeError> {
    prost::encoding::check_wire_type(WireType::LengthDelimited, wire_type)?;
    decode_varint(&mut value).map(|_| value)
}

/// Calls `visit` with each request of the `RequestFrame` in `frame`.
pub fn split_frame(
    frame: &Bytes,
    mut visit: impl FnMut(EncodedRequest),
) -> Result<(), DecodeError> {
    visit_fields(frame, |number, wire_type, value| {
        if number != 1 {
            return Ok(());
        }
        let request = strip_length(wire_type, value)?;
        let (mut id, mut body, mut body_count) = (0, None, 0);
        visit_fields(request, |number, wire_type, mut value| {
            body = None;
            let kind = match number {
                1 => return uint64::merge(wire_type, &mut id, &mut value, Default::default()),
                2 => Some(BatchKind::Search),
                3 => Some(BatchKind::Write),
                14 => Some(BatchKind::ShardSearch),
                15 => Some(BatchKind::ScoreRows),
                _ => None,
            };
            body = kind.zip(strip_length(wire_type, value).ok());
            body_count += 1;
            Ok(())
        })?;
        let (kind, body) = body.filter(|_| body_count == 1).unzip();
        visit(EncodedRequest {
            id,
            kind,
            message: frame.slice_ref(request),
            body_length: body.unwrap_or_default().len(),
        });
        Ok(())
    })
}

/// A message that can be decoded into the buffers of an earlier one.
pub trait ReusableMessage: Message + Default {
    /// Resets every field, but keeps the buffers. A nested message may stay present, and empty.
    fn reset(&mut self) {
        self.clear();
    }

    /// Merges the `content` of the length-delimited field `number`, or returns false to leave that
    /// to the generated code.
    fn merge_content(&mut self, _number: u32, _content: &[u8]) -> Result<bool, DecodeError> {
        Ok(false)
    }

    /// Replaces the message by the one in `bytes`.
    fn decode_in_place(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        self.reset();
        merge_message(self, bytes, Self::merge_content).map(drop)
    }
}

fn merge_message<M: Message>(
    message: &mut M,
    bytes: &[u8],
    mut merge_content: impl FnMut(&mut M, u32, &[u8]) -> Result<bool, DecodeError>,
) -> Result<bool, DecodeError> {
    visit_fields(bytes, |number, wire_type, mut value| {
        if wire_type == WireType::LengthDelimited
            && merge_content(message, number, strip_length(wire_type, value)?)?
        {
            return Ok(());
        }
        message.merge_field(number, wire_type, &mut value, DecodeContext::default())
    })?;
    Ok(true)
}

/// Appends packed floats in one copy. The generated code pushes them one by one.
fn merge_floats(vector: &mut Vec<f32>, content: &[u8]) -> bool {
    let (components, []) = content.as_chunks() else {
        return false;
    };
    vector.extend(components.iter().copied().map(f32::from_le_bytes));
    true
}

macro_rules! implement_reusable_message {
    ($type:ident $(, vector: $vector_number:literal)? $(; $nested:ident: $number:literal)?) => {
        impl ReusableMessage for $type {
            $(fn reset(&mut self) {
                let mut nested = self.$nested.take();
                nested.iter_mut().for_each(ReusableMessage::reset);
                self.clear();
                self.$nested = nested;
            })?

            fn merge_content(&mut self, number: u32, content: &[u8]) -> Result<bool, DecodeError> {
                match number {
                    $($vector_number => Ok(merge_floats(&mut self.vector, content)),)?
                    $($number => {
                        let nested = self.$nested.get_or_insert_default();
                        merge_message(nested, content, ReusableMessage::merge_content)
                    })?
                    _ => Ok(false),
                }
            }
        }
    };
}

impl ReusableMessage for ReadOptions {}
impl ReusableMessage for WriteOptions {}
implement_reusable_message!(Upsert, vector: 2);
implement_reusable_message!(PartialQuery, vector: 7);
implement_reusable_message!(SearchRequest, vector: 2; options: 15);
implement_reusable_message!(ShardSearchRequest; query: 3);
implement_reusable_message!(ScoreRowsRequest; query: 1);

impl ReusableMessage for WriteRequest {
    fn decode_in_place(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        let (mut spare_upsert, mut options) = (self.upserts.pop(), self.options.take());
        options.iter_mut().for_each(Message::clear);
        self.clear();
        self.options = options;
        let merge_upsert = |request: &mut Self, number, content: &[u8]| {
            if number == 2 {
                let mut upsert = spare_upsert.take().unwrap_or_default();
                upsert.decode_in_place(content)?;
                request.upserts.push(upsert);
            }
            Ok(number == 2)
        };
        merge_message(self, bytes, merge_upsert).map(drop)
    }
}

/// A `Hit` that borrows its text.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields are those of `Hit`")]
pub struct HitRef<'a> {
    pub id: &'a str,
    pub score: f32,
    pub commit_timestamp: u64,
    pub attributes: Cow<'a, str>,
    pub tiny_score: f64,
    pub vector_score: Option<f32>,
    pub text_score: Option<f32>,
    pub tenant: &'a str,
}

impl From<&HitRef<'_>> for crate::Hit {
    fn from(hit: &HitRef<'_>) -> Self {
        Self {
            id: hit.id.to_owned(),
            score: hit.score,
            commit_timestamp: hit.commit_timestamp,
            attributes: hit.attributes.to_string(),
            tiny_score: hit.tiny_score,
            vector_score: hit.vector_score,
            text_score: hit.text_score,
            tenant: hit.tenant.to_owned(),
        }
    }
}

/// Appends the response to the request `id` to `frame`, an encoded `ResponseFrame`.
pub struct ResponseWriter<'a> {
    /// The `id` of the request.
    pub id: u64,
    /// The responses so far.
    pub frame: &'a mut Vec<u8>,
}

impl ResponseWriter<'_> {
    /// Writes any response.
    pub fn write_body(self, body: response::Body) {
        let (id, body) = (self.id, Some(body));
        let response = crate::Response { id, body };
        let length = response.encoded_len();
        encode_header(1, length, self.frame);
        self.frame.reserve(length);
        response.encode_raw(self.frame);
    }

    /// Writes a `SearchResponse`.
    pub fn write_search(self, hits: &[HitRef<'_>], watermark: u64, token: &str, served_by: &str) {
        self.write_message(2, |buffer| {
            encode_hits(hits, buffer);
            encode_nested(15, buffer, |buffer| {
                uint64::encode(1, &watermark, buffer);
                encode_text(2, token, buffer);
                encode_text(3, served_by, buffer);
            });
        });
    }

    /// Writes a `WriteResponse`.
    pub fn write_commit(self, commit_timestamp: u64, token: &str, deleted_count: Option<u64>) {
        self.write_message(3, |buffer| {
            uint64::encode(1, &commit_timestamp, buffer);
            encode_text(2, token, buffer);
            if let Some(count) = &deleted_count {
                uint64::encode(3, count, buffer);
            }
        });
    }

    /// Writes a `PartialResult` that has `hits` and the other fields of `result`.
    pub fn write_partial_result(self, hits: &[HitRef<'_>], result: &PartialResult) {
        self.write_message(14, |buffer| {
            encode_hits(hits, buffer);
            result.encode_raw(buffer);
        });
    }

    fn write_message(self, number: u32, encode: impl FnOnce(&mut Vec<u8>)) {
        encode_nested(1, self.frame, |buffer| {
            uint64::encode(1, &self.id, buffer);
            encode_nested(number, buffer, encode);
        });
    }
}

/// Returns the size of the first response in `frame`, which a [`ResponseWriter`] has written.
pub fn measure_first_response(frame: &[u8]) -> usize {
    let length = decode_varint(&mut &frame[1..]).expect("a response has a length");
    1 + encoded_len_varint(length) + length as usize
}

fn encode_hits(hits: &[HitRef<'_>], buffer: &mut Vec<u8>) {
    for hit in hits {
        encode_nested(1, buffer, |buffer| {
            encode_text(1, hit.id, buffer);
            let mut fields = [create_key(2, WireType::ThirtyTwoBit); 14];
            fields[1..5].copy_from_slice(&hit.score.to_le_bytes());
            fields[5] = create_key(3, WireType::SixtyFourBit);
            fields[6..].copy_from_slice(&hit.commit_timestamp.to_le_bytes());
            buffer.extend_from_slice(&fields);
            encode_text(4, &hit.attributes, buffer);
            if hit.tiny_score != 0.0 {
                prost::encoding::double::encode(5, &hit.tiny_score, buffer);
            }
            if let Some(score) = &hit.vector_score {
                prost::encoding::float::encode(6, score, buffer);
            }
            if let Some(score) = &hit.text_score {
                prost::encoding::float::encode(7, score, buffer);
            }
            encode_text(8, hit.tenant, buffer);
        });
    }
}

#[inline]
fn encode_header(number: u32, length: usize, buffer: &mut Vec<u8>) {
    let key = create_key(number, WireType::LengthDelimited);
    if length < 0x80 {
        buffer.extend_from_slice(&[key, length as u8]);
    } else {
        buffer.push(key);
        encode_varint(length as u64, buffer);
    }
}

/// Every field that this module writes has a `number` below 16, and therefore a key of one byte.
const fn create_key(number: u32, wire_type: WireType) -> u8 {
    (number as u8) << 3 | wire_type as u8
}

#[inline]
fn encode_text(number: u32, text: &str, buffer: &mut Vec<u8>) {
    if !text.is_empty() {
        encode_header(number, text.len(), buffer);
        buffer.extend_from_slice(text.as_bytes());
    }
}

/// Encodes a message whose length is not known before. It moves if that needs more than one byte.
fn encode_nested(number: u32, buffer: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
    encode_header(number, 0, buffer);
    let start = buffer.len();
    encode(buffer);
    let end = buffer.len();
    let length = (end - start) as u64;
    let shift = encoded_len_varint(length) - 1;
    if shift > 0 {
        buffer.resize(end + shift, 0);
        buffer.copy_within(start..end, start + shift);
    }
    encode_varint(length, &mut &mut buffer[start - 1..]);
}

#[cfg(test)]
mod tests;
