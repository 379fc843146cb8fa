//! A message of a dump or a backup, whose rows stay encoded until they are needed.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use prost::Message;
use tidegate_proto::{DumpHeader, DumpRequest, DumpResponse, IdListing, Row, VersionListing};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

/// A `DumpResponse` without the content of its rows.
#[derive(Message)]
pub(crate) struct Outline {
    #[prost(message, tag = 1)]
    pub header: Option<DumpHeader>,
    #[prost(uint32, tag = 2)]
    pub collection_index: u32,
    #[prost(message, repeated, tag = 3)]
    pub rows: Vec<RowOutline>,
    #[prost(message, tag = 4)]
    pub listing: Option<IdListing>,
    #[prost(message, tag = 5)]
    pub versions: Option<VersionListing>,
}

#[derive(Message)]
pub(crate) struct RowOutline {
    #[prost(fixed64, tag = 4)]
    pub commit_timestamp: u64,
}

pub(crate) struct DumpMessage {
    /// An encoded `DumpResponse`.
    pub bytes: Bytes,
    pub outline: Outline,
}

impl DumpMessage {
    pub fn parse(bytes: Bytes) -> Result<Self, prost::DecodeError> {
        let outline = Outline::decode(&bytes[..])?;
        Ok(Self { bytes, outline })
    }

    pub fn decode_rows(&self) -> Result<Vec<Row>> {
        Ok(DumpResponse::decode(&self.bytes[..])?.rows)
    }
}

/// The codec of the `Dump` call.
pub(crate) struct DumpCodec;

impl Codec for DumpCodec {
    type Encode = DumpRequest;
    type Decode = DumpMessage;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for DumpCodec {
    type Item = DumpRequest;
    type Error = Status;

    fn encode(&mut self, request: DumpRequest, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        request
            .encode(buffer)
            .map_err(|error| Status::internal(error.to_string()))
    }
}

impl Decoder for DumpCodec {
    type Item = DumpMessage;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<DumpMessage>, Status> {
        let message = DumpMessage::parse(buffer.copy_to_bytes(buffer.remaining()));
        message
            .map(Some)
            .map_err(|error| Status::internal(error.to_string()))
    }
}

/// Checks that the messages of a dump hold exactly the rows and ids that its header announces.
pub(crate) struct DumpValidator {
    /// The rows and the listed ids still expected for each collection.
    remaining_counts: Vec<[u64; 2]>,
}

impl DumpValidator {
    pub fn new(header: &DumpHeader) -> Self {
        let remaining_counts = header.collections.iter().map(|collection| {
            let row_count = collection.row_count;
            [
                row_count.saturating_sub(collection.omitted_row_count),
                row_count * u64::from(header.has_listing),
            ]
        });
        Self {
            remaining_counts: remaining_counts.collect(),
        }
    }

    pub fn count_remaining_rows(&self) -> u64 {
        self.remaining_counts.iter().map(|counts| counts[0]).sum()
    }

    /// `None` stands for the end of the dump.
    pub fn check_message(&mut self, message: Option<&DumpMessage>) -> Result<()> {
        let Some(DumpMessage { outline, .. }) = message else {
            let missing_count: u64 = self.remaining_counts.iter().flatten().sum();
            ensure!(
                missing_count == 0,
                "the last {missing_count} rows are missing"
            );
            return Ok(());
        };
        let counts = self
            .remaining_counts
            .get_mut(outline.collection_index as usize);
        let counts = counts.context("rows belong to a collection that the header does not list")?;
        let id_count = outline
            .listing
            .as_ref()
            .map_or(0, |listing| listing.fingerprints.len());
        for (remaining, count) in counts.iter_mut().zip([outline.rows.len(), id_count]) {
            *remaining = remaining
                .checked_sub(count as u64)
                .context("a collection has more rows than announced")?;
        }
        Ok(())
    }
}
