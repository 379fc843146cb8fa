//! Estimates the memory of a filter from its text, so that it can be charged before it is allocated.

use crate::json::find_string_end;

/// One element of a list, as an operand or as its keys.
const ELEMENT_BYTES: usize = 96;
/// One condition or one nested filter, in both syntax trees and in the lists that build them.
const NODE_BYTES: usize = 320;

/// Returns about the most memory that parsing `json` and keeping the filter takes. It can be over
/// 40 times the size of `json`, which may be any text.
pub fn estimate_parsed_bytes(json: &str) -> usize {
    let (bytes, mut offset, mut total_bytes) = (json.as_bytes(), 0, json.len());
    while let Some(byte) = bytes.get(offset) {
        match byte {
            b'"' => offset = find_string_end(bytes, offset).unwrap_or(bytes.len()) - 1,
            b',' => total_bytes += ELEMENT_BYTES,
            b':' | b'{' => total_bytes += NODE_BYTES,
            _ => {}
        }
        offset += 1;
    }
    total_bytes
}
