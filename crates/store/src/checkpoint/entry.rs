//! The encoding of one row in a segment, without its inline vector.
//!
//! | Part | Bytes | Present |
//! |---|---|---|
//! | Commit timestamp; id length and flags; attribute length | 8, 4, 4 | Always |
//! | Id; attributes, which are elided if they have a record | | Always |
//! | Content checksum | 4 | With either flag |
//! | Extent and CRC-32 of the vector | 5, 4 | With [`VECTOR_FLAG`] |
//! | Extent, CRC-32 and size of the attributes | 5, 4, 4 | With [`ATTRIBUTES_FLAG`] |
//!
//! Cluster versions 2 and 3 have no flags.

use tidegate_core::Timestamp;
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_STORED_ID_BYTES};

use super::records::Extent;

/// The commit timestamp and the two lengths.
pub(super) const ENTRY_HEADER_BYTES: usize = 16;

const VECTOR_FLAG: u32 = 1 << 31;
const ATTRIBUTES_FLAG: u32 = 1 << 30;

#[derive(Clone, Copy)]
pub(super) struct VectorReference {
    /// Absent in an erased entry.
    pub extent: Option<Extent>,
    pub checksum: u32,
}

#[derive(Clone, Copy)]
pub(super) struct AttributesReference {
    /// Absent if the attributes follow the vector in its extent.
    pub extent: Option<Extent>,
    pub checksum: u32,
    pub size_bytes: usize,
}

pub(super) struct Entry<'a> {
    pub commit_timestamp: Timestamp,
    pub id: &'a str,
    pub attributes: &'a str,
    /// It is stored only if the row has a record. Otherwise a start computes it.
    pub content_checksum: u32,
    pub vector_reference: Option<VectorReference>,
    pub attributes_reference: Option<AttributesReference>,
}

fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

fn take_u32(bytes: &mut &[u8]) -> Option<u32> {
    take_array(bytes).map(u32::from_le_bytes)
}

fn take_text<'a>(bytes: &mut &'a [u8], length: u32, max_length: usize) -> Option<&'a str> {
    let length = Some(length as usize).filter(|&length| length <= max_length)?;
    str::from_utf8(bytes.split_off(..length)?).ok()
}

impl<'a> Entry<'a> {
    pub fn has_records(&self) -> bool {
        self.vector_reference.is_some() || self.attributes_reference.is_some()
    }

    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        let flags = self.vector_reference.map_or(0, |_| VECTOR_FLAG)
            | self.attributes_reference.map_or(0, |_| ATTRIBUTES_FLAG);
        output.extend(self.commit_timestamp.0.to_le_bytes());
        output.extend((self.id.len() as u32 | flags).to_le_bytes());
        output.extend((self.attributes.len() as u32).to_le_bytes());
        output.extend_from_slice(self.id.as_bytes());
        output.extend_from_slice(self.attributes.as_bytes());
        if self.has_records() {
            output.extend(self.content_checksum.to_le_bytes());
        }
        if let Some(reference) = self.vector_reference {
            output.extend(Extent::encode(reference.extent));
            output.extend(reference.checksum.to_le_bytes());
        }
        if let Some(reference) = self.attributes_reference {
            output.extend(Extent::encode(reference.extent));
            output.extend(reference.checksum.to_le_bytes());
            output.extend((reference.size_bytes as u32).to_le_bytes());
        }
    }

    /// Removes the first entry from `bytes`. Returns `None` if it is malformed.
    #[inline]
    pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
        let commit_timestamp = Timestamp(u64::from_le_bytes(take_array(bytes)?));
        let (id_word, attribute_bytes) = (take_u32(bytes)?, take_u32(bytes)?);
        let flags = id_word & (VECTOR_FLAG | ATTRIBUTES_FLAG);
        let mut entry = Self {
            commit_timestamp,
            id: take_text(bytes, id_word - flags, MAX_STORED_ID_BYTES)?,
            attributes: take_text(bytes, attribute_bytes, MAX_ATTRIBUTES_BYTES)?,
            content_checksum: if flags == 0 { 0 } else { take_u32(bytes)? },
            vector_reference: None,
            attributes_reference: None,
        };
        if flags & VECTOR_FLAG != 0 {
            entry.vector_reference = Some(VectorReference {
                extent: Extent::decode(take_array(bytes)?),
                checksum: take_u32(bytes)?,
            });
        }
        if flags & ATTRIBUTES_FLAG != 0 {
            entry.attributes_reference = Some(AttributesReference {
                extent: Extent::decode(take_array(bytes)?),
                checksum: take_u32(bytes)?,
                size_bytes: take_u32(bytes)? as usize,
            });
        }
        Some(entry)
    }
}
