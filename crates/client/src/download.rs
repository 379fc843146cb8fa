//! Finds the large response that a stream is receiving, before its frame is complete.

use std::time::{Duration, Instant};

use prost::encoding::{WireType, decode_key, decode_varint};

const LARGE_RESPONSE_BYTES: usize = 64 << 10;
const RESPONSES_KEY: (u32, WireType) = (1, WireType::LengthDelimited);
const ID_KEY: (u32, WireType) = (1, WireType::Varint);

/// The response to the request `id`, of which a part has arrived.
#[derive(Clone, Copy)]
pub(crate) struct Download {
    pub id: u64,
    pub started_at: Instant,
    pub received_at: Instant,
    total_bytes: usize,
    remaining_bytes: usize,
}

impl Download {
    /// Extrapolates the mean rate since `started_at`.
    pub fn estimate_remaining_time(&self, now: Instant) -> Duration {
        let received_bytes = (self.total_bytes - self.remaining_bytes).max(1);
        (now - self.started_at).mul_f64(self.remaining_bytes as f64 / received_bytes as f64)
    }
}

/// Reads the headers of the gRPC messages in a response body, and of the fields of large ones.
#[derive(Default)]
pub(crate) struct DownloadScanner {
    header: Vec<u8>,
    /// The bytes before the next header.
    skipped_bytes: usize,
    /// The bytes of the current message from the next header on.
    message_bytes: usize,
    download: Option<Download>,
}

impl DownloadScanner {
    /// Returns the large response within which `chunk`, the next part of the body, ends.
    pub fn scan_chunk(&mut self, mut chunk: &[u8], now: Instant) -> Option<Download> {
        while let Some(rest) = chunk.get(self.skipped_bytes..) {
            (self.skipped_bytes, self.download) = (0, None);
            let (&byte, rest) = rest.split_first()?;
            chunk = rest;
            self.header.push(byte);
            if self.parse_header(now).is_some() {
                self.header.clear();
            }
        }
        self.skipped_bytes -= chunk.len();
        let download = self.download.as_mut()?;
        (download.received_at, download.remaining_bytes) = (now, self.skipped_bytes);
        self.download
    }

    /// Returns `None` while `header` is incomplete.
    fn parse_header(&mut self, now: Instant) -> Option<()> {
        if self.message_bytes == 0 {
            let [_compression_flag, length @ ..] = <[u8; 5]>::try_from(&*self.header).ok()?;
            match u32::from_be_bytes(length) as usize {
                length @ ..LARGE_RESPONSE_BYTES => self.skipped_bytes = length,
                length => self.message_bytes = length,
            }
            return Some(());
        }
        let mut rest = &*self.header;
        let (key, value) = (decode_key(&mut rest).ok()?, decode_varint(&mut rest).ok()?);
        let length = match key.1 {
            WireType::LengthDelimited => self.message_bytes.min(value as usize),
            _ => self.message_bytes,
        };
        let field_bytes = (self.header.len() - rest.len() + length).min(self.message_bytes);
        if key == RESPONSES_KEY
            && length >= LARGE_RESPONSE_BYTES
            && decode_key(&mut rest).ok()? == ID_KEY
        {
            self.download = Some(Download {
                id: decode_varint(&mut rest).ok()?,
                started_at: now,
                received_at: now,
                total_bytes: field_bytes,
                remaining_bytes: field_bytes,
            });
        }
        self.message_bytes -= field_bytes;
        self.skipped_bytes = field_bytes.saturating_sub(self.header.len());
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use tidegate_core::Error;
    use tidegate_proto::{Response, ResponseFrame, response};

    use super::*;

    fn encode_frame(sizes_by_id: &[(u64, usize)]) -> Vec<u8> {
        let responses = sizes_by_id.iter().map(|&(id, size_bytes)| Response {
            id,
            body: Some(response::Body::Error(
                Error::unavailable("x".repeat(size_bytes)).into(),
            )),
        });
        let frame = ResponseFrame {
            responses: responses.collect(),
            state: Some(Default::default()),
            received_bytes: None,
        };
        let length = (frame.encoded_len() as u32).to_be_bytes();
        [&[0], &length[..], &frame.encode_to_vec()].concat()
    }

    #[test]
    fn only_large_responses_are_found_at_any_chunk_size() {
        let body = [
            encode_frame(&[(1, 10)]),
            encode_frame(&[(2, 10), (300, 100_000), (4, 1000), (u64::MAX, 100_000)]),
            encode_frame(&[]),
            encode_frame(&[(6, 100_000)]),
        ]
        .concat();
        for chunk_bytes in [1, 3, 1000, 16 << 10] {
            let (mut scanner, now) = (DownloadScanner::default(), Instant::now());
            let scan_chunk = |chunk| Some(scanner.scan_chunk(chunk, now)?.id);
            let mut ids = Vec::from_iter(body.chunks(chunk_bytes).map(scan_chunk));
            ids.dedup();
            assert_eq!(ids.last(), Some(&None));
            assert_eq!(
                Vec::from_iter(ids.into_iter().flatten()),
                [300, u64::MAX, 6]
            );
        }
    }
}
