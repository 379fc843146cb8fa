//! The syntax tree of a filter, and its evaluation.

use std::mem::discriminant;

use crate::json::JsonText;
use crate::scalar::Scalar;

/// A Boolean combination of conditions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Expression {
    /// Every operand holds. True without operands.
    And(Vec<Expression>),
    /// Some operand holds. False without operands.
    Or(Vec<Expression>),
    /// The operand does not hold.
    Not(Box<Expression>),
    /// `condition` holds for the top-level attribute `name`.
    Attribute {
        /// The attribute's name, taken literally: a dot does not select a nested value.
        name: String,
        /// What its value must satisfy.
        condition: Condition,
    },
}

/// A test of one attribute.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Condition {
    /// The attribute is present, with any value.
    Exists,
    /// The value or one of its elements is in this sorted list. `null` also matches a missing
    /// attribute.
    In(Vec<Scalar<'static>>),
    /// The value is an array with exactly these elements, in this order.
    EqualsArray(Vec<Scalar<'static>>),
    /// The value or one of its elements has the operand's type and compares to it as given.
    Compare(Comparison, Scalar<'static>),
}

/// How a value must relate to an operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Comparison {
    /// `$gt`.
    Greater,
    /// `$gte`.
    GreaterOrEqual,
    /// `$lt`.
    Less,
    /// `$lte`.
    LessOrEqual,
}

impl Expression {
    /// Adds up `get_weight` over the conditions. An empty filter weighs 1.
    pub(crate) fn sum_over_conditions(&self, get_weight: &impl Fn(&Condition) -> usize) -> usize {
        match self {
            Self::And(operands) | Self::Or(operands) => operands
                .iter()
                .map(|operand| operand.sum_over_conditions(get_weight))
                .sum::<usize>()
                .max(1),
            Self::Not(operand) => operand.sum_over_conditions(get_weight),
            Self::Attribute { condition, .. } => get_weight(condition),
        }
    }

    pub(crate) fn matches(&self, attributes: &str) -> bool {
        match self {
            Self::And(operands) => operands.iter().all(|operand| operand.matches(attributes)),
            Self::Or(operands) => operands.iter().any(|operand| operand.matches(attributes)),
            Self::Not(operand) => !operand.matches(attributes),
            Self::Attribute { name, condition } => {
                match JsonText::new(attributes).find_member(name) {
                    Some(value) => condition.matches(value),
                    None => condition.matches_missing_attribute(),
                }
            }
        }
    }
}

impl Condition {
    /// Returns whether a row without the attribute satisfies the condition.
    pub fn matches_missing_attribute(&self) -> bool {
        matches!(self, Self::In(operands) if operands.first() == Some(&Scalar::Null))
    }

    fn matches(&self, value: JsonText<'_>) -> bool {
        match self {
            Self::Exists => true,
            Self::In(operands) => has_scalar(value, |scalar| {
                operands
                    .binary_search_by(|operand: &Scalar<'_>| operand.cmp(scalar))
                    .is_ok()
            }),
            Self::EqualsArray(operands) => value.iter_elements().is_some_and(|mut elements| {
                let is_next_element = |operand| {
                    elements.next().and_then(JsonText::to_scalar).as_ref() == Some(operand)
                };
                operands.iter().all(is_next_element) && elements.next().is_none()
            }),
            Self::Compare(comparison, operand) => has_scalar(value, |scalar| {
                discriminant(scalar) == discriminant(operand)
                    && match comparison {
                        Comparison::Greater => scalar > operand,
                        Comparison::GreaterOrEqual => scalar >= operand,
                        Comparison::Less => scalar < operand,
                        Comparison::LessOrEqual => scalar <= operand,
                    }
            }),
        }
    }
}

/// Returns whether `value` or one of its elements is a scalar that satisfies `predicate`.
#[inline]
fn has_scalar(value: JsonText<'_>, predicate: impl Fn(&Scalar<'_>) -> bool) -> bool {
    let is_match = |value: JsonText<'_>| value.to_scalar().is_some_and(|scalar| predicate(&scalar));
    match value.iter_elements() {
        Some(mut elements) => elements.any(is_match),
        None => is_match(value),
    }
}
