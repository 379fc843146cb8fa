//! Evaluates one filter on many rows, rejecting most of them without parsing their attributes.
//!
//! If the filter requires an attribute to equal one of a few strings, a matching row contains one of
//! them literally, or else it contains an escape sequence.

use std::collections::HashSet;
use std::sync::OnceLock;
use std::time::Duration;

use memchr::memmem::Finder;
use parking_lot::Mutex;
use tidegate_core::command::cost::estimate_copy_cost;
use tidegate_filter::{Condition, Expression, Filter, Scalar, Scope};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Row;
use crate::disk::{DamagedRow, try_optional_read};

/// The cost of reading long attributes from a disk, together with those of other rows.
const RECORD_READ_COST: Duration = Duration::from_micros(5);

/// More substring searches than this cost as much as parsing the row.
const MAX_LITERAL_COUNT: usize = 4;

/// Copying a row's attributes takes this many times as long as searching them.
const SEARCH_COST_DIVISOR: usize = 4;

/// Returns the cost of evaluating all of `filter` on a row with `attribute_bytes`.
pub(crate) fn estimate_match_cost(filter: &Filter, attribute_bytes: usize) -> Duration {
    Duration::from_nanos(filter.estimate_row_cost(attribute_bytes) as u64)
}

pub(crate) struct FilterMatcher {
    filter: Filter,
    /// Absent if the filter requires no string.
    literals: Option<Vec<Finder<'static>>>,
    /// See [`Self::exclude_shared_rows`].
    scope: Option<Scope>,
    /// The keys of the row versions that have matched, among those whose long strings were read.
    long_matches: Mutex<Vec<u64>>,
    /// See [`Self::set_first_matches`].
    first_matches: OnceLock<HashSet<u64>>,
}

impl FilterMatcher {
    pub fn new(filter: Filter) -> Self {
        let create_finder = |literal| Finder::new(literal).into_owned();
        let literals = find_required_literals(filter.get_expression());
        Self {
            literals: literals.map(|literals| literals.into_iter().map(create_finder).collect()),
            filter,
            scope: None,
            long_matches: Mutex::default(),
            first_matches: OnceLock::new(),
        }
    }

    /// Also rejects the rows that a key with `scope` could not have written, which other scopes can
    /// read too. The filter must include the scope's conditions, so that their long strings are read.
    pub fn exclude_shared_rows(self, scope: Option<&Scope>) -> Self {
        let scope = scope.cloned();
        Self { scope, ..self }
    }

    pub fn get_filter(&self) -> &Filter {
        &self.filter
    }

    /// Returns the same as [`Filter::matches`], and subtracts the cost from `budget`.
    #[inline]
    pub fn matches(&self, row: Row<'_>, budget: &mut Duration) -> bool {
        if !row.attributes.is_read_by(&self.filter) {
            return self.matches_text(row.attributes.get_elided(), budget);
        }
        *budget = budget.saturating_sub(RECORD_READ_COST);
        self.test_long_strings(row, |attributes| self.matches_text(attributes, budget))
    }

    /// Like [`Self::matches`], but ignores [`Self::exclude_shared_rows`].
    pub fn matches_in_any_scope(&self, row: Row<'_>) -> bool {
        match row.attributes.is_read_by(&self.filter) {
            true => self.test_long_strings(row, |attributes| self.filter.matches(attributes)),
            false => self.filter.matches(row.attributes.get_elided()),
        }
    }

    fn test_long_strings(&self, row: Row<'_>, test: impl FnOnce(&str) -> bool) -> bool {
        // Result files hold these keys, so the hash must not change.
        let key = xxh3_64_with_seed(row.id.as_bytes(), row.commit_timestamp.0);
        let stored = try_optional_read(|| row.attributes.read());
        let is_match = match (stored, self.first_matches.get()) {
            (Ok(attributes), None) => test(&attributes),
            (Ok(attributes), Some(_)) if !row.has_placeholder_string() => test(&attributes),
            (_, Some(keys)) => return keys.contains(&key),
            (Err(DamagedRow), None) => (self.filter.match_elided(row.attributes.get_elided()))
                // The test of a scope needs the whole object.
                .filter(|&is_match| !is_match || self.scope.is_none())
                .unwrap_or_else(|| test(&row.attributes.read())),
        };
        if is_match {
            self.long_matches.lock().push(key);
        }
        is_match
    }

    pub fn take_long_matches(&self) -> Vec<u64> {
        std::mem::take(&mut self.long_matches.lock())
    }

    /// Makes a row with a damaged string or a placeholder match if it is in `keys`, which
    /// [`Self::take_long_matches`] returned before the string was lost.
    pub fn set_first_matches(&self, keys: Vec<u64>) {
        self.first_matches.get_or_init(|| HashSet::from_iter(keys));
    }

    /// Returns whether a row can match although its attributes do not.
    pub fn has_first_matches(&self) -> bool {
        (self.first_matches.get()).is_some_and(|keys| !keys.is_empty())
    }

    #[inline]
    fn matches_text(&self, attributes: &str, budget: &mut Duration) -> bool {
        let bytes = attributes.as_bytes();
        let is_candidate = self.literals.as_ref().is_none_or(|literals| {
            literals.iter().any(|literal| literal.find(bytes).is_some())
                || memchr::memchr(b'\\', bytes).is_some()
        });
        if !is_candidate {
            *budget = budget.saturating_sub(estimate_copy_cost(bytes.len() / SEARCH_COST_DIVISOR));
            return false;
        }
        let (is_match, nanoseconds) = self.filter.match_with_cost(attributes);
        *budget = budget.saturating_sub(Duration::from_nanos(nanoseconds as u64));
        is_match && (self.scope.iter()).all(|scope| scope.check_upsert("row", attributes).is_ok())
    }
}

/// Returns strings of which every row that passes `expression` has at least one as a value.
fn find_required_literals(expression: &Expression) -> Option<Vec<&str>> {
    let literals = match expression {
        // The longer the shortest literal, the fewer rows contain one by chance.
        Expression::And(operands) => operands
            .iter()
            .filter_map(find_required_literals)
            .max_by_key(|literals| literals.iter().map(|literal| literal.len()).min())?,
        Expression::Or(operands) => operands
            .iter()
            .map(find_required_literals)
            .collect::<Option<Vec<_>>>()?
            .concat(),
        Expression::Attribute {
            condition: Condition::In(values),
            ..
        } => values
            .iter()
            .map(|value| match value {
                Scalar::String(text) => Some(&**text),
                _ => None,
            })
            .collect::<Option<_>>()?,
        Expression::Attribute { .. } | Expression::Not(_) => return None,
    };
    (literals.len() <= MAX_LITERAL_COUNT).then_some(literals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_equals_that_of_the_filter() {
        let values = [
            r#""red""#,
            r#""r\u0065d""#,
            r#""a\"b""#,
            r#""""#,
            r#"["blue","red"]"#,
            "1",
            "null",
        ];
        let rows = values
            .iter()
            .flat_map(|a| values.map(|b| format!(r#"{{"a":{a},"b":{b}}}"#)));
        let rows: Vec<_> = rows.chain(["{}".to_owned()]).collect();
        for (json, has_literals) in [
            (r#"{"a":"red"}"#, true),
            (r#"{"a":"a\"b"}"#, true),
            (r#"{"a":""}"#, true),
            (r#"{"a":{"$in":["blue","x"]},"b":1}"#, true),
            (r#"{"$or":[{"a":"blue"},{"b":"red"}]}"#, true),
            (r#"{"$or":[{"a":"blue"},{"b":1}]}"#, false),
            (r#"{"a":{"$in":["blue",null]}}"#, false),
            (r#"{"a":{"$ne":"red"}}"#, false),
            ("{}", false),
        ] {
            let filter = Filter::parse(json).unwrap();
            let matcher = FilterMatcher::new(filter.clone());
            assert_eq!(matcher.literals.is_some(), has_literals, "{json}");
            assert!(rows.iter().any(|row| filter.matches(row)), "{json}");
            for row in &rows {
                let is_match = matcher.matches_text(row, &mut Duration::default());
                assert_eq!(is_match, filter.matches(row), "{json} on {row}");
            }
        }
    }
}
