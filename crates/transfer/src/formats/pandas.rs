//! What pandas records about a data frame in the metadata of a Parquet file.

use std::borrow::Cow;
use std::sync::LazyLock;

use arrow_schema::Schema;
use regex::{Captures, Regex};
use serde::Deserialize;
use serde_json::Value;

/// Null for a file from another program.
pub(super) struct PandasMetadata(Value);

/// A named index of evenly spaced integers, for which pandas writes no column.
#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
pub(super) struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    pub fn get_value(&self, row_index: u64) -> i128 {
        i128::from(self.start) + i128::from(row_index) * i128::from(self.step)
    }

    pub fn get_length(&self) -> u64 {
        self.stop
            .abs_diff(self.start)
            .div_ceil(self.step.unsigned_abs().max(1))
    }
}

/// Python writes NaN and infinities as words that JSON lacks.
fn replace_non_finite_numbers(text: &str) -> Cow<'_, str> {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"("(?:[^"\\]|\\.)*")|NaN|-?Infinity"#).expect("the pattern is valid")
    });
    PATTERN.replace_all(text, |captures: &Captures<'_>| {
        captures
            .get(1)
            .map_or("null", |string| string.as_str())
            .to_owned()
    })
}

impl PandasMetadata {
    pub fn from_schema(schema: &Schema) -> Self {
        let text = schema.metadata().get("pandas");
        let text = text.map(|text| replace_non_finite_numbers(text));
        Self(text.and_then(|text| text.parse().ok()).unwrap_or_default())
    }

    pub fn find_range_index(&self) -> Option<RangeIndex> {
        RangeIndex::deserialize(&self.0["index_columns"][0]).ok()
    }

    pub fn iter_column_names(&self) -> impl Iterator<Item = &str> {
        let columns = self.0["columns"].as_array().into_iter().flatten();
        columns.filter_map(|column| column["field_name"].as_str())
    }

    /// Returns a type such as `int64`. That of the values of a categorical column is not recorded.
    pub fn find_column_type(&self, name: &str) -> Option<&str> {
        let mut columns = self.0["columns"].as_array()?.iter();
        let column = columns.find(|column| column["field_name"] == name)?;
        column["pandas_type"]
            .as_str()
            .filter(|&name| name != "categorical")
    }
}
