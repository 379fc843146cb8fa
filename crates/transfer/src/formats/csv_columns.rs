//! Chooses the type of a CSV column from all its cells.

use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Result, bail};
use regex::Regex;
use tidegate_core::validation::quote;

use super::text_values::TextType;

/// What NumPy, R, spreadsheets and databases write for an absent number.
const MISSING_MARKERS: [&str; 6] = ["nan", "na", "n/a", "#n/a", "null", "\\n"];

fn is_missing_marker(cell: &str) -> bool {
    let cell = cell.trim_ascii();
    cell.is_empty()
        || MISSING_MARKERS
            .iter()
            .any(|marker| cell.eq_ignore_ascii_case(marker))
}

/// Returns whether `cell` stands for no value. In a text column, `NA` is a value.
pub(super) fn is_absent(cell: &str, column_type: TextType) -> bool {
    cell.is_empty() || (column_type != TextType::String && is_missing_marker(cell))
}

/// Accepts `17`, `17.0` and R's `1e+05`, but not `12e4`, which is more likely a hash.
fn is_whole_number(cell: &str) -> bool {
    match TextType::from_value(cell) {
        TextType::Integer => true,
        TextType::Float if cell.contains(['.', '+']) => cell
            .trim_ascii()
            .parse()
            .is_ok_and(|number: f64| number.fract() == 0.0),
        _ => false,
    }
}

/// A spelling of values other than text, which text can also have.
#[derive(Clone, Copy)]
enum Notation {
    LocalizedNumber,
    PostgresBoolean,
    PostgresArray,
}

impl Notation {
    fn from_cell(cell: &str) -> Option<Self> {
        static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
            let pattern = r"(?x)^[-+\u2212]?(
                [0-9]*([.'\s][0-9]{3})*,[0-9]+([eE][-+]?[0-9]+)?
                | [0-9]{1,3}(,[0-9]{3})+(\.[0-9]+)?
            )$";
            Regex::new(pattern).expect("the pattern is valid")
        });
        match cell.trim_ascii() {
            "t" | "f" => Some(Self::PostgresBoolean),
            // Python writes a dictionary with single quotes.
            cell if cell.starts_with('{') && cell.ends_with('}') && !cell.starts_with("{'") => {
                Some(Self::PostgresArray)
            }
            cell => NUMBER.is_match(cell).then_some(Self::LocalizedNumber),
        }
    }

    fn describe_remedy(self) -> &'static str {
        match self {
            Self::LocalizedNumber => "numbers with a comma; write numbers like 1234.5",
            Self::PostgresBoolean => "PostgreSQL's booleans; export it as to_json(column)",
            Self::PostgresArray => "PostgreSQL's arrays; export it as to_json(column)",
        }
    }
}

/// Describes the cells of one column.
#[derive(Default)]
pub(super) struct ColumnProfile {
    column_type: Option<TextType>,
    has_number: bool,
    cell_count: u64,
    /// The cells that have a letter and are no number.
    word_count: u64,
    /// The location and text of the first cell that is neither a number nor digits like `007`.
    first_text: Option<(String, String)>,
    whole_number_count: u64,
    /// The cells in which a spreadsheet shows an error such as `#NV`, or `-` for no number.
    placeholder_count: u64,
    has_missing_marker: bool,
    /// The location of the first `\N`.
    first_database_null: Option<String>,
    /// The number of cells in each [`Notation`].
    notation_counts: [u64; 3],
}

impl ColumnProfile {
    pub fn add_cell(&mut self, path: &Path, row_index: u64, cell: &str) {
        let format_location = || format!("{}, row index {row_index}", path.display());
        if cell == "\\N" {
            self.first_database_null.get_or_insert_with(format_location);
        }
        if is_missing_marker(cell) {
            self.has_missing_marker = true;
            return;
        }
        self.column_type = Some(TextType::widen_column(self.column_type, cell));
        if let Some(notation) = Notation::from_cell(cell) {
            self.notation_counts[notation as usize] += 1;
        }
        self.cell_count += 1;
        self.placeholder_count += u64::from(cell.trim_ascii() == "-" || cell.starts_with('#'));
        self.whole_number_count += u64::from(is_whole_number(cell));
        if matches!(
            TextType::from_value(cell),
            TextType::Integer | TextType::Float
        ) {
            self.has_number = true;
        } else if !cell.bytes().all(|byte| byte.is_ascii_digit()) {
            self.word_count += u64::from(cell.contains(char::is_alphabetic));
            self.first_text
                .get_or_insert_with(|| (format_location(), cell.to_owned()));
        }
    }

    /// Refuses numbers among which some are spelled like `1,5` or `$3`: as text they would match no
    /// range filter, and their values are ambiguous.
    pub fn choose_type(self, name: &str) -> Result<TextType> {
        if let Some((location, cell)) = &self.first_text
            && self.has_number
            && 2 * self.word_count < self.cell_count
        {
            let name = quote(name);
            bail!(
                "column {name} has numbers, but {location} has {}; write numbers like 1234.5, or pass --text-field {name}",
                quote(cell)
            );
        }
        match self.column_type {
            Some(TextType::String) if let Some(notation) = self.find_notation() => {
                let (name, remedy) = (quote(name), notation.describe_remedy());
                bail!("column {name} seems to have {remedy}, or pass --text-field {name}")
            }
            None | Some(TextType::String) => self.choose_text_type(name),
            Some(column_type) => Ok(column_type),
        }
    }

    /// A spreadsheet's numbers can have errors such as `#DIV/0!` among them.
    fn find_notation(&self) -> Option<Notation> {
        let get_count = |notation: Notation| self.notation_counts[notation as usize];
        if 2 * get_count(Notation::LocalizedNumber) > self.cell_count - self.placeholder_count {
            return Some(Notation::LocalizedNumber);
        }
        [Notation::PostgresBoolean, Notation::PostgresArray]
            .into_iter()
            .find(|&notation| get_count(notation) == self.cell_count)
    }

    /// Returns whether a cell that is a valid id as text may be invalid as `id_type`.
    pub fn may_have_invalid_id(&self, id_type: TextType) -> bool {
        id_type == TextType::Float || (id_type != TextType::String && self.has_missing_marker)
    }

    /// Ids are numbers only if all are whole, so `1.0` stays text beside `1.10`.
    pub fn choose_id_type(&self, name: &str) -> Result<TextType> {
        self.column_type
            .filter(|_| self.whole_number_count == self.cell_count)
            .map_or_else(|| self.choose_text_type(name), Ok)
    }

    /// Refuses `\N`: it is either a value, or a null in a file whose text has backslash escapes.
    fn choose_text_type(&self, name: &str) -> Result<TextType> {
        if let Some(location) = &self.first_database_null {
            let name = quote(name);
            bail!(
                "column {name} is text, but {location} has \\N, which is null in a database's text format; export the table as CSV, or pass --text-field {name} to keep it as text"
            );
        }
        Ok(TextType::String)
    }
}

/// Finds text that spaces extend to the width of its column's padded name.
pub(super) struct Alignment {
    /// In characters. Absent unless the name is padded and all cells are as wide.
    width: Option<usize>,
    has_trailing_space: bool,
}

impl Alignment {
    pub fn new(padded_name: &str) -> Self {
        Self {
            width: padded_name
                .ends_with(' ')
                .then(|| padded_name.chars().count()),
            has_trailing_space: false,
        }
    }

    pub fn add_cell(&mut self, cell: &str) {
        self.width = self.width.filter(|&width| width == cell.chars().count());
        self.has_trailing_space |= cell.ends_with(' ')
            && !is_absent(cell, TextType::Float)
            && TextType::from_value(cell) == TextType::String;
    }

    pub fn has_padded_text(&self) -> bool {
        self.width.is_some() && self.has_trailing_space
    }
}
