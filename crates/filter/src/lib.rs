//! The filter language: MongoDB-style conditions on the attributes of a row.
//!
//! ```
//! let filter = tidegate_filter::Filter::parse(r#"{"team": "billing", "created": {"$gte": 17}}"#)?;
//! assert!(filter.matches(r#"{"created":20,"team":["billing","sales"]}"#));
//! assert!(!filter.matches(r#"{"team":"billing"}"#));
//! # Ok::<(), tidegate_core::Error>(())
//! ```
//!
//! - A condition holds for an array if it holds for any element. `$eq` with an array operand
//!   compares the whole array.
//! - `$ne`, `$nin` and `$not` are exact negations, so they match rows that lack the attribute.
//! - `null` equals `null` and a missing attribute.
//! - Comparisons match only values of the operand's type. Numbers compare exactly, and strings by
//!   code point.
//! - From cluster version 2, two UUIDs, date-times or large integers compare as a [`TypedValue`].
//! - From cluster version 4, a row without the top-level name `a.b` is tested at that nested [path].
//!
//! Evaluation reads the attribute text in place and is deterministic, so a filter can be part of a
//! log entry.

mod candidates;
mod compiled;
pub mod elision;
mod expression;
mod group;
pub mod json;
mod memory;
mod parser;
pub mod path;
mod projection;
mod scalar;
mod scope;
mod tautology;
mod tenant;
mod tenant_value;
mod typed_value;
mod value;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use compiled::CompiledExpression;
pub use expression::{Comparison, Condition, Expression};
pub use group::{GroupAttribute, GroupValue, GroupValues};
pub use memory::estimate_parsed_bytes;
pub use parser::{MAX_FILTER_BYTES, MAX_FILTER_CONDITIONS};
pub use path::AttributeName;
pub use projection::Projection;
pub use scalar::{Number, Scalar};
pub use scope::Scope;
pub use tenant::normalize_tenant;
pub use tenant_value::{insert_tenant, parse_tenant, read_tenant};
use tidegate_core::limits::MAX_ATTRIBUTES_DEPTH;
use tidegate_core::{ClusterVersion, Result};
pub use typed_value::{DateTime, LargeInteger, Time, TypedValue};
pub use value::Operand;

/// Up to this many conditions, reading a row for each is faster than caching its attributes.
const MAX_UNCOMPILED_CONDITIONS: usize = 3;
/// Tokenizing ASCII text costs as much as this many passes over it. Other text costs up to 8 times more.
const PASSES_PER_MATCH: usize = 8;
/// Decoding one value of an array and testing it, or one binary search in an array.
const LOOKUP_NANOSECONDS: usize = 40;

/// A parsed filter. Filters that differ only in whitespace are equal, and clones share their memory.
#[derive(Clone, Debug)]
pub struct Filter {
    expression: Arc<Expression>,
    condition_count: usize,
    /// The most passes over a row's attributes that one test takes.
    pass_count: usize,
    /// See [`Self::count_operands`].
    operand_count: usize,
    compiled: Option<Arc<CompiledExpression>>,
}

impl PartialEq for Filter {
    fn eq(&self, other: &Self) -> bool {
        self.expression == other.expression
    }
}

impl Eq for Filter {}

impl Hash for Filter {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.expression.hash(hasher);
    }
}

impl Filter {
    fn new(expression: Expression) -> Self {
        let condition_count = expression.sum_over_conditions(&|_| 1);
        // Each level of a path is read again, and each array equality visits all values of its path.
        let (mut max_depth, mut array_equality_count) = (0, 0);
        expression.visit_conditions(&mut |name, condition| {
            if name.is_path() {
                max_depth = max_depth.max(name.matches(path::PATH_SEPARATOR).count());
                array_equality_count += usize::from(matches!(condition, Condition::EqualsArray(_)));
            }
        });
        Self {
            operand_count: expression.sum_over_conditions(&|condition| match condition {
                Condition::In(operands) => operands.len().max(1),
                Condition::EqualsArray(operands) => operands.len().max(1),
                Condition::InDigests(digests) => digests.len(),
                _ => 1,
            }),
            pass_count: 1
                + max_depth.min(MAX_ATTRIBUTES_DEPTH)
                + array_equality_count
                + PASSES_PER_MATCH * expression.count_matches(),
            compiled: (condition_count > MAX_UNCOMPILED_CONDITIONS)
                .then(|| Arc::new(CompiledExpression::new(&expression))),
            condition_count,
            expression: Arc::new(expression),
        }
    }

    /// Parses the JSON text of a filter.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT`, naming the path and the value, if `json` is malformed or exceeds a limit.
    pub fn parse(json: &str) -> Result<Self> {
        Self::parse_at_version(json, ClusterVersion::CURRENT)
    }

    /// Parses a filter with the meaning that it has at `version`, as a log entry requires.
    pub fn parse_at_version(json: &str, version: ClusterVersion) -> Result<Self> {
        parser::parse_filter(json, version).map(Self::new)
    }

    /// Parses a result of [`GroupAttribute::format_filter`] that is not empty.
    pub fn parse_group_filter(json: &str) -> Result<Self> {
        parser::parse_group_filter(json).map(Self::new)
    }

    /// Returns whether a row passes. `attributes` is a JSON object without duplicate names.
    pub fn matches(&self, attributes: &str) -> bool {
        self.match_with_cost(attributes).0
    }

    /// Like [`matches`](Self::matches), and also returns about the nanoseconds that it took. They
    /// are computed from the work that was done, so every replica gets the same.
    #[inline]
    pub fn match_with_cost(&self, attributes: &str) -> (bool, usize) {
        let mut lookup_count = 0;
        let is_match = match &self.compiled {
            Some(compiled) => compiled.matches(attributes, &mut lookup_count),
            None => self.expression.matches(attributes, &mut lookup_count),
        };
        let cost = self.estimate_cost(attributes.len(), lookup_count);
        (is_match, cost)
    }

    /// Estimates the nanoseconds that [`matches`](Self::matches) takes for a row with
    /// `attribute_bytes` of attributes, if it evaluates every condition, and looks up each
    /// operand in an array. Decoding an array of short values can add 20 times its size.
    pub fn estimate_row_cost(&self, attribute_bytes: usize) -> usize {
        let max_lookup_count = self.condition_count * attribute_bytes / 2;
        self.estimate_cost(attribute_bytes, self.operand_count.min(max_lookup_count))
    }

    /// The cost of a condition includes one lookup.
    #[inline]
    fn estimate_cost(&self, attribute_bytes: usize, lookup_count: usize) -> usize {
        const CONDITION_NANOSECONDS: usize = 12;
        attribute_bytes * self.pass_count
            + CONDITION_NANOSECONDS * self.condition_count
            + LOOKUP_NANOSECONDS * lookup_count.saturating_sub(self.condition_count)
    }

    /// Returns whether the filter is `{}` or reduces to it, and so passes every row.
    pub fn is_empty(&self) -> bool {
        self.expression.find_constant_result() == Some(true)
    }

    /// Like [`is_empty`](Self::is_empty), but also recognizes conditions that complement each other,
    /// which can take tens of milliseconds. It returns false only if it has found a row that fails the
    /// filter. It can miss one that needs a special spelling of a date-time, a string in a narrow
    /// range without certain terms, or several arrays at one nested path.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if the filter is too complex to decide within the step limit.
    pub fn is_tautology(&self) -> Result<bool> {
        Ok(self.is_empty() || tautology::is_tautology(&self.expression)?)
    }

    /// Returns each condition of the form `$eq` or `$in` that every matching row must satisfy, if
    /// the filter is a conjunction.
    pub fn iter_required_equalities(&self) -> impl Iterator<Item = Self> + '_ {
        let operands = self.get_conjuncts();
        operands
            .iter()
            .filter(|operand| {
                operands.len() > 1
                    && matches!(
                        operand,
                        Expression::Attribute {
                            condition: Condition::In(_),
                            ..
                        }
                    )
            })
            .map(|operand| Self::new(operand.clone()))
    }

    /// Hashes the filter without the operands of the comparisons that every matching row must
    /// satisfy. So filters that differ only in a time bound have the same *shape*.
    pub fn hash_shape(&self, hasher: &mut impl Hasher) {
        for conjunct in self.get_conjuncts() {
            match conjunct {
                Expression::Attribute {
                    name,
                    condition: Condition::Compare(comparison, _),
                } => (name, comparison).hash(hasher),
                _ => conjunct.hash(hasher),
            }
        }
    }

    /// Returns the filter that passes the rows that pass this one and fail `other`. Its size is at
    /// most the sum of theirs.
    pub fn subtract(&self, other: &Self) -> Self {
        let conjuncts = self.get_conjuncts();
        // Filters of one shape have their common conjuncts at the same indexes.
        let failures = other
            .get_conjuncts()
            .iter()
            .enumerate()
            .filter(|&(index, conjunct)| conjuncts.get(index) != Some(conjunct))
            .map(|(_, conjunct)| Expression::Not(Box::new(conjunct.clone())));
        let failure = Expression::Or(failures.collect());
        Self::new(Expression::And(
            conjuncts.iter().cloned().chain([failure]).collect(),
        ))
    }

    /// Returns the filter that passes the rows that pass both this one and `other`.
    pub fn intersect(&self, other: &Self) -> Self {
        let operands = vec![
            self.get_expression().clone(),
            other.get_expression().clone(),
        ];
        Self::new(parser::join_all(operands))
    }

    /// Returns the expressions that must all hold.
    fn get_conjuncts(&self) -> &[Expression] {
        match self.get_expression() {
            Expression::And(operands) => operands,
            expression => std::slice::from_ref(expression),
        }
    }

    /// Counts the values that the filter compares with, each of which costs one index lookup.
    pub fn count_operands(&self) -> usize {
        self.operand_count
    }

    /// Returns whether the filter has a `$match` condition.
    pub fn has_match(&self) -> bool {
        self.expression.count_matches() > 0
    }

    /// Returns the syntax tree.
    pub fn get_expression(&self) -> &Expression {
        &self.expression
    }
}
