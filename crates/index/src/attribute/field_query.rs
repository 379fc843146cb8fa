//! Translates one condition into ranges of [terms](super::term).

use std::collections::BTreeSet;
use std::ops::Range;

use tidegate_filter::elision::hash_string;
use tidegate_filter::{Comparison, Condition, Operand, Scalar, TypedValue};

use super::term::{self, FieldId, Tag, Term};
use super::value_summary::ValueSummary;

/// The rows that have a term in `ranges`, and optionally those that lack the field.
pub(super) struct FieldQuery {
    pub field: FieldId,
    /// Ascending and disjoint.
    pub ranges: Vec<Range<Term>>,
    pub includes_missing: bool,
}

impl FieldQuery {
    /// Requires `other` too. No row may have two terms of the field.
    pub fn intersect_with(&mut self, other: &Self) {
        let (mut left, mut right) = (&self.ranges[..], &other.ranges[..]);
        let mut ranges = Vec::new();
        while let ([first, ..], [second, ..]) = (left, right) {
            let common = (&first.start).max(&second.start)..(&first.end).min(&second.end);
            if !common.is_empty() {
                ranges.push(common.start.clone()..common.end.clone());
            }
            if first.end < second.end {
                left = &left[1..];
            } else {
                right = &right[1..];
            }
        }
        self.ranges = ranges;
        self.includes_missing &= other.includes_missing;
    }
}

/// The terms of a field's scalars, or those of its arrays.
#[derive(Clone, Copy)]
pub(super) struct FieldTerms<'a> {
    pub field: FieldId,
    pub summary: &'a ValueSummary,
}

impl FieldTerms<'_> {
    /// Builds the query for a superset of the rows with these terms that pass the condition.
    pub fn build_query(self, condition: &Condition, is_negated: bool) -> FieldQuery {
        let ranges = match is_negated {
            _ if self.summary.is_empty() => Vec::new(),
            false => self.find_matching_terms(condition, false),
            true => subtract_ranges(
                term::get_terms_with_prefix(&self.field),
                self.find_matching_terms(condition, true),
            ),
        };
        FieldQuery {
            field: self.field,
            ranges,
            includes_missing: false,
        }
    }

    /// Returns the terms for which `condition` certainly holds if `is_certain` is set, and otherwise
    /// those for which it may hold.
    pub fn find_matching_terms(self, condition: &Condition, is_certain: bool) -> Vec<Range<Term>> {
        let mut ranges = Vec::new();
        match condition {
            // A term does not tell which words its string has.
            Condition::Match(_) if is_certain => {}
            Condition::Exists | Condition::Match(_) => {
                return vec![term::get_terms_with_prefix(&self.field)];
            }
            Condition::In(keys) => {
                let find_terms = |key| self.find_equal_terms(key, is_certain);
                ranges.extend(keys.iter().filter_map(find_terms));
                // Terms order differently, and several keys can have one term.
                ranges.sort_by(|left, right| left.start.cmp(&right.start));
                ranges.dedup();
            }
            Condition::InDigests(_) => {}
            Condition::EqualsArray(_) if is_certain => {}
            Condition::EqualsArray(operands) => ranges.extend(match operands.first() {
                Some(operand) => self.find_equal_terms(&operand.scalar, false),
                None => Some(term::get_terms_of_type(self.field, Tag::Container)),
            }),
            Condition::Compare(comparison, bound) => {
                let tags: &[Tag] = match &bound.scalar {
                    Scalar::String(_) => &[Tag::String, Tag::Uuid, Tag::Instant, Tag::LocalTime],
                    scalar => &[term::get_tag(scalar)],
                };
                for &tag in tags.iter().filter(|&&tag| self.summary.has_tag(tag)) {
                    ranges.push(self.find_compared_terms(tag, *comparison, bound, is_certain));
                }
            }
        }
        if !is_certain && self.summary.has_tag(Tag::LongString) {
            ranges.extend(self.find_long_string_terms(condition));
        }
        if !is_certain && self.summary.has_tag(Tag::LongArray) {
            ranges.push(term::get_terms_of_type(self.field, Tag::LongArray));
        }
        ranges
    }

    /// Returns the ascending terms of the long strings for which `condition` may hold.
    fn find_long_string_terms(self, condition: &Condition) -> Vec<Range<Term>> {
        let find_hash = |key: &Scalar<'_>| match key {
            Scalar::String(string) => Some(hash_string(string)),
            _ => None,
        };
        let hashes: BTreeSet<u32> = match condition {
            Condition::In(keys) => keys.iter().filter_map(find_hash).collect(),
            Condition::InDigests(digests) => digests.iter().map(|&digest| digest as u32).collect(),
            Condition::EqualsArray(operands) => operands
                .iter()
                .take(1)
                .filter_map(|operand| find_hash(&operand.scalar))
                .collect(),
            Condition::Compare(_, bound) if !matches!(bound.scalar, Scalar::String(_)) => {
                return Vec::new();
            }
            _ => return vec![term::get_terms_of_type(self.field, Tag::LongString)],
        };
        let terms = hashes
            .into_iter()
            .map(|hash| term::encode_long_string(self.field, hash));
        terms.map(term::get_single_term).collect()
    }

    fn find_equal_terms(self, key: &Scalar<'_>, is_certain: bool) -> Option<Range<Term>> {
        if let Scalar::String(string) = key
            && let Some(typed) = TypedValue::parse_string(string)
        {
            // The key is one spelling, and the term covers all of them.
            return self
                .find_equal_terms(&Scalar::Typed(typed), false)
                .filter(|_| !is_certain);
        }
        // The float that a large integer rounds to is a key too, and has its term.
        let has_term = !matches!(key, Scalar::Typed(TypedValue::LargeInteger(_)))
            && self.summary.has_tag(term::get_tag(key))
            && (!is_certain || term::has_exact_term(key));
        has_term.then(|| term::get_equal_terms(self.field, key))
    }

    fn find_compared_terms(
        self,
        tag: Tag,
        comparison: Comparison,
        bound: &Operand,
        is_certain: bool,
    ) -> Range<Term> {
        let mut keys = [&bound.scalar].into_iter().chain(&bound.typed);
        let key = keys.find(|key| term::get_tag(key) == tag);
        let boundary = match (key, &bound.scalar) {
            (None, Scalar::String(text)) => {
                self.summary
                    .find_unordered_terms(self.field, tag, text.as_bytes())
            }
            (Some(key), _) | (None, key) => term::get_unordered_terms(self.field, key),
        };
        let includes_boundary = if key.is_some_and(term::has_exact_term) {
            matches!(
                comparison,
                Comparison::GreaterOrEqual | Comparison::LessOrEqual
            )
        } else {
            !is_certain
        };
        let is_greater = matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual);
        let limit = if is_greater == includes_boundary {
            boundary.start
        } else {
            boundary.end
        };
        let of_type = term::get_terms_of_type(self.field, tag);
        if is_greater {
            limit..of_type.end
        } else {
            of_type.start..limit
        }
    }
}

/// Returns the parts of `whole` outside `holes`, which are ascending and within it.
fn subtract_ranges(whole: Range<Term>, holes: Vec<Range<Term>>) -> Vec<Range<Term>> {
    let mut ranges = Vec::with_capacity(holes.len() + 1);
    let mut start = whole.start;
    for hole in holes {
        ranges.push(std::mem::replace(&mut start, hole.end)..hole.start);
    }
    ranges.push(start..whole.end);
    ranges
}
