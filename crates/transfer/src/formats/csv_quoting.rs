//! Enforces the quoting rules of CSV. The `csv` crate accepts any text, so after a stray quote it
//! would read the following rows as one cell.

use std::io::{self, BufRead, Cursor, Read};

use super::json_lines::{BYTE_ORDER_MARK, MAX_LINE_BYTES};

/// A longer line is checked in several parts.
const MAX_PART_BYTES: u64 = 64 << 10;

pub(super) const QUOTING_HINT: &str =
    "enclose such a cell in quotes and double each quote in it, as PostgreSQL's FORMAT csv does";

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    RecordStart,
    CellStart,
    /// In the spaces at the start of a cell.
    Padding,
    Unquoted,
    Quoted,
    /// After a quote that closes its cell unless another one follows.
    AfterQuote,
    /// In the spaces after a closing quote.
    Closed,
}

/// Passes text on until a quoted cell does not end at a delimiter or a line end. It removes the
/// byte-order mark that an appended file leaves at the start of a record.
pub(super) struct QuotingValidator {
    text: Box<dyn BufRead>,
    delimiter: u8,
    checked_part: Cursor<Vec<u8>>,
    state: State,
    previous_byte: u8,
    line_number: u64,
    /// The first line that is not empty.
    header_line_number: Option<u64>,
    /// The line in which the latest quoted cell starts.
    quote_line_number: u64,
    /// Whether an unquoted cell has started with spaces and a quote.
    pub has_padded_quote: bool,
    /// Whether a name in the header is quoted.
    pub has_quoted_header: bool,
    quoted_bytes: usize,
}

impl QuotingValidator {
    pub fn new(text: Box<dyn BufRead>, delimiter: u8) -> Self {
        Self {
            text,
            delimiter,
            checked_part: Cursor::default(),
            state: State::RecordStart,
            previous_byte: 0,
            line_number: 1,
            header_line_number: None,
            quote_line_number: 0,
            has_padded_quote: false,
            has_quoted_header: false,
            quoted_bytes: 0,
        }
    }

    fn create_error(&self, cause: &str) -> io::Error {
        io::Error::other(format!(
            "line {}: a cell starts with a quote, but {cause}; {QUOTING_HINT}",
            self.quote_line_number
        ))
    }

    fn check_byte(&mut self, byte: u8) -> io::Result<()> {
        if !matches!(byte, b'\r' | b'\n') {
            self.header_line_number.get_or_insert(self.line_number);
        }
        self.state = match (self.state, byte) {
            (State::Quoted, b'"') => State::AfterQuote,
            (State::Quoted, _) | (State::AfterQuote, b'"') => {
                self.quoted_bytes += 1;
                if self.quoted_bytes > MAX_LINE_BYTES {
                    let cause = format!("has no closing quote within {MAX_LINE_BYTES} bytes");
                    return Err(self.create_error(&cause));
                }
                State::Quoted
            }
            (State::RecordStart | State::CellStart, b'"') => {
                (self.quote_line_number, self.quoted_bytes) = (self.line_number, 0);
                self.has_quoted_header |= self.header_line_number == Some(self.line_number);
                State::Quoted
            }
            (_, b'\r' | b'\n') => State::RecordStart,
            _ if byte == self.delimiter => State::CellStart,
            (State::AfterQuote | State::Closed, b' ') => State::Closed,
            (State::AfterQuote | State::Closed, _) => {
                let cause = format!(
                    "continues after its closing quote in line {}",
                    self.line_number
                );
                return Err(self.create_error(&cause));
            }
            (State::RecordStart | State::CellStart | State::Padding, b' ') => State::Padding,
            (State::Padding, b'"') => {
                self.has_padded_quote = true;
                State::Unquoted
            }
            _ => State::Unquoted,
        };
        self.line_number +=
            u64::from(byte == b'\r' || (byte == b'\n' && self.previous_byte != b'\r'));
        self.previous_byte = byte;
        Ok(())
    }

    fn read_part(&mut self) -> io::Result<Vec<u8>> {
        let mut part = Vec::new();
        self.text
            .by_ref()
            .take(MAX_PART_BYTES)
            .read_until(b'\n', &mut part)?;
        if part.is_empty() && self.state == State::Quoted {
            return Err(self.create_error("has no closing quote before the end of the file"));
        }
        while self.state == State::RecordStart && part.starts_with(BYTE_ORDER_MARK) {
            part.drain(..BYTE_ORDER_MARK.len());
        }
        part.iter().try_for_each(|&byte| self.check_byte(byte))?;
        Ok(part)
    }
}

impl Read for QuotingValidator {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.checked_part.fill_buf()?.is_empty() {
            self.checked_part = Cursor::new(self.read_part()?);
        }
        self.checked_part.read(buffer)
    }
}
