//! The encoding of the sequences of records in spool files, transfers and change streams.

use serde::{Deserialize, Serialize};
use tidegate_core::{Error, Result};

/// Appends `record` to `bytes`.
#[inline]
pub fn append_record(bytes: &mut Vec<u8>, record: &impl Serialize) {
    postcard::to_io(record, bytes).expect("every sequence in a record has a known length");
}

/// Passes each record in `bytes` to `accept`.
pub fn read_records<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
    mut accept: impl FnMut(T),
) -> Result<()> {
    while !bytes.is_empty() {
        let (record, rest) = take_record(bytes)?;
        accept(record);
        bytes = rest;
    }
    Ok(())
}

/// Returns the first record in `bytes`, and the bytes after it.
#[inline]
pub fn take_record<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes)
        .map_err(|error| Error::invalid_argument(format!("a change record is malformed: {error}")))
}
