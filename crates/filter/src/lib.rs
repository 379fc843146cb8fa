//! The filter language: MongoDB-style conditions on the top-level attributes of a row.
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
//! - Comparisons match only values of the operand's type. Numbers compare exactly, 64-bit integers
//!   included; strings compare by code point.
//!
//! Evaluation reads the attribute text in place and is deterministic, so a filter can be part of a
//! log entry.

mod expression;
pub mod json;
mod parser;
mod scalar;

use std::hash::{Hash, Hasher};

pub use expression::{Comparison, Condition, Expression};
pub use parser::{MAX_FILTER_BYTES, MAX_FILTER_CONDITIONS};
pub use scalar::{Number, Scalar};
use tidegate_core::Result;

/// A parsed filter. Filters that differ only in whitespace are equal.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Filter {
    expression: Expression,
}

impl Filter {
    /// Parses the JSON text of a filter.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT`, naming the path and the value, if `json` is malformed or exceeds a limit.
    pub fn parse(json: &str) -> Result<Self> {
        parser::parse_filter(json).map(|expression| Self { expression })
    }

    /// Returns whether a row passes. `attributes` is a JSON object without duplicate names.
    pub fn matches(&self, attributes: &str) -> bool {
        self.expression.matches(attributes)
    }

    /// Returns whether the filter has no condition, as `{}` has, and so passes every row.
    pub fn is_empty(&self) -> bool {
        matches!(&self.expression, Expression::And(operands) if operands.is_empty())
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
            .map(|operand| Self {
                expression: operand.clone(),
            })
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

    /// Returns the filter that passes the rows that pass this one and fail `other`. Each way to fail
    /// is a conjunction of its own, in which an index can intersect the ranges of one attribute.
    pub fn subtract(&self, other: &Self) -> Self {
        let conjuncts = self.get_conjuncts();
        let failures = (other.get_conjuncts().iter())
            .filter(|conjunct| !conjuncts.contains(conjunct))
            .map(|conjunct| {
                let failure = Expression::Not(Box::new(conjunct.clone()));
                Expression::And(conjuncts.iter().cloned().chain([failure]).collect())
            });
        Self {
            expression: Expression::Or(failures.collect()),
        }
    }

    /// Returns the expressions that must all hold.
    fn get_conjuncts(&self) -> &[Expression] {
        match &self.expression {
            Expression::And(operands) => operands,
            expression => std::slice::from_ref(expression),
        }
    }

    /// Counts the values that the filter compares with, each of which costs one index lookup.
    pub fn count_operands(&self) -> usize {
        self.expression
            .sum_over_conditions(&|condition| match condition {
                Condition::In(operands) => operands.len().max(1),
                _ => 1,
            })
    }

    /// Returns the syntax tree.
    pub fn get_expression(&self) -> &Expression {
        &self.expression
    }
}
