//! JSON Lines: one object for each row.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use rayon::prelude::*;
use serde::de::IgnoredAny;
use tidegate_core::Error;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_filter::json::JsonText;
use tidegate_proto::Row;

use super::fields::Record;
use super::{CHUNK_BYTES, InputArgs, InputRow, Output, Position, RowSink, RowSource, is_gzip_path};
use crate::stream::{is_sequential_input, open_input};

pub(super) const MAX_LINE_BYTES: usize = MAX_REQUEST_BYTES;
pub(super) const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

const ROW_END: &[u8] = b"}\n";

/// Rows that one task formats.
const ROWS_PER_TASK: usize = 64;

/// A line that is not blank.
pub(super) struct Line {
    pub number: u64,
    /// `None` if the line exceeds the limit.
    bytes: Option<Vec<u8>>,
    has_line_feed: bool,
}

impl Line {
    /// Returns whether the input ended before this line's JSON value did.
    fn is_truncated(&self) -> bool {
        let bytes = self.bytes.as_deref().filter(|_| !self.has_line_feed);
        bytes.is_some_and(|bytes| serde_json::from_slice::<IgnoredAny>(bytes).is_err())
    }

    pub fn parse(&self, args: &InputArgs) -> tidegate_core::Result<Record<'_>> {
        let bytes = self.bytes.as_deref().ok_or_else(|| {
            Error::invalid_argument(format!(
                "the line exceeds the limit of {MAX_LINE_BYTES} bytes; each line must be one JSON object"
            ))
        })?;
        Record::parse(bytes, args)
    }
}

/// UTF-8 text, and the size of its file if that is known.
type TextInput = (Box<dyn BufRead>, Option<u64>);

/// Opens UTF-8 text, or UTF-16 with a byte-order mark.
pub(super) fn open_text(path: &Path) -> Result<TextInput> {
    decode_file(open_input(path)?, path)
}

/// `path` only selects the compression.
pub(super) fn decode_file(file: File, path: &Path) -> Result<TextInput> {
    let metadata = file.metadata()?;
    ensure!(!metadata.is_dir(), "it is a directory");
    Ok(if is_gzip_path(path) {
        (decode_text(MultiGzDecoder::new(file)), None)
    } else {
        (
            decode_text(file),
            metadata.is_file().then_some(metadata.len()),
        )
    })
}

fn decode_text(input: impl Read + 'static) -> Box<dyn BufRead> {
    let decoder = DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(input);
    Box::new(BufReader::with_capacity(256 << 10, decoder))
}

pub(super) struct LineReader {
    reader: Box<dyn BufRead>,
    file_bytes: Option<u64>,
    read_bytes: u64,
    line_count: u64,
}

impl LineReader {
    pub fn new((reader, file_bytes): TextInput) -> Self {
        Self {
            reader,
            file_bytes,
            read_bytes: 0,
            line_count: 0,
        }
    }

    pub fn read_line(&mut self) -> io::Result<Option<Line>> {
        loop {
            let mut bytes = Vec::new();
            let length = self
                .reader
                .by_ref()
                .take(MAX_LINE_BYTES as u64 + 1)
                .read_until(b'\n', &mut bytes)?;
            if length == 0 {
                return Ok(None);
            }
            self.read_bytes += length as u64;
            self.line_count += 1;
            if length > MAX_LINE_BYTES && !bytes.ends_with(b"\n") {
                self.read_bytes += self.reader.skip_until(b'\n')? as u64;
                return Ok(Some(Line {
                    number: self.line_count,
                    bytes: None,
                    has_line_feed: false,
                }));
            }
            if bytes.starts_with(BYTE_ORDER_MARK) {
                bytes.drain(..BYTE_ORDER_MARK.len());
            }
            let has_line_feed = bytes.ends_with(b"\n");
            bytes.truncate(bytes.trim_ascii_end().len());
            if !bytes.is_empty() {
                return Ok(Some(Line {
                    number: self.line_count,
                    bytes: Some(bytes),
                    has_line_feed,
                }));
            }
        }
    }
}

/// Returns whether the first valid row of the file at `path` has the attribute `name`, or no row is valid.
pub(super) fn has_attribute(path: &Path, args: &InputArgs, name: &str) -> Result<bool> {
    let mut lines = LineReader::new(open_text(path)?);
    while let Some(line) = lines.read_line()? {
        if let Ok(row) = line.parse(args).and_then(|record| record.into_row(args)) {
            let mut members = JsonText::new(&row.attributes)
                .iter_members()
                .into_iter()
                .flatten();
            return Ok(members.any(|(other, _)| other == name));
        }
    }
    Ok(true)
}

pub(super) struct JsonLinesSource {
    lines: LineReader,
    args: InputArgs,
    is_stream: bool,
}

impl JsonLinesSource {
    pub fn open(path: &Path, args: &InputArgs) -> Result<Self> {
        Ok(Self {
            lines: LineReader::new(open_text(path)?),
            args: args.clone(),
            is_stream: is_sequential_input(path),
        })
    }
}

impl RowSource for JsonLinesSource {
    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>> {
        let (mut lines, end) = (Vec::new(), self.lines.read_bytes + CHUNK_BYTES as u64);
        while self.lines.read_bytes < end
            && let Some(line) = self.lines.read_line()?
        {
            // Any number of rows may be missing, so `--skip-invalid` must not count this as one.
            ensure!(
                !(self.is_stream && line.is_truncated()),
                "it is truncated: line {} has no line feed and is not complete JSON",
                line.number
            );
            lines.push(line);
        }
        let args = &self.args;
        let parse = |line: &Line| {
            (
                Position::Line(line.number),
                line.parse(args).and_then(|record| record.into_row(args)),
            )
        };
        Ok((!lines.is_empty()).then(|| lines.par_iter().map(parse).collect()))
    }

    fn get_length(&self) -> Option<u64> {
        self.lines.file_bytes
    }

    fn get_position(&self) -> u64 {
        self.lines.read_bytes
    }
}

/// Withholds the last [`ROW_END`] until it finishes, so that the reader of a stream gets a syntax
/// error after a failed export.
pub(super) struct JsonLinesSink {
    output: Output,
    has_vectors: bool,
    withheld_bytes: &'static [u8],
}

impl JsonLinesSink {
    pub fn new(output: Output, has_vectors: bool) -> Self {
        Self {
            output,
            has_vectors,
            withheld_bytes: &[],
        }
    }

    /// Ends the last row, and returns the output to commit.
    pub fn finish_rows(mut self) -> io::Result<Output> {
        self.output.file.write_all(self.withheld_bytes)?;
        Ok(self.output)
    }
}

fn format_rows(rows: &[Row], has_vectors: bool) -> io::Result<Vec<u8>> {
    let mut text = Vec::new();
    for row in rows {
        text.extend(br#"{"id":"#);
        serde_json::to_writer(&mut text, &row.id)?;
        if has_vectors {
            text.extend(br#","vector":"#);
            serde_json::to_writer(&mut text, &row.vector)?;
        }
        write!(text, r#","attributes":{}"#, row.attributes)?;
        text.extend(ROW_END);
    }
    Ok(text)
}

impl RowSink for JsonLinesSink {
    fn write_rows(&mut self, rows: &[Row]) -> Result<()> {
        let has_vectors = self.has_vectors;
        let texts: io::Result<Vec<_>> = rows
            .par_chunks(ROWS_PER_TASK)
            .map(|rows| format_rows(rows, has_vectors))
            .collect();
        let texts = texts?;
        let parts = std::iter::once(self.withheld_bytes).chain(texts.iter().map(Vec::as_slice));
        if let Some(bytes) = Vec::from_iter(parts).concat().strip_suffix(ROW_END) {
            self.output.file.write_all(bytes)?;
            self.withheld_bytes = ROW_END;
        }
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<Vec<PathBuf>> {
        Ok(vec![self.finish_rows()?.commit()?])
    }
}
