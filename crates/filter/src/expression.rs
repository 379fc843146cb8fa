//! The syntax tree of a filter, and its evaluation.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::sync::Arc;

use tidegate_text::TermSet;

use crate::elision::compute_digest;
use crate::json::JsonText;
use crate::path::{AttributeName, has_value_at};
use crate::scalar::Scalar;
use crate::value::{Operand, RowValue};

/// A Boolean combination of conditions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Expression<Name = AttributeName> {
    /// Every operand holds. True without operands.
    And(Vec<Self>),
    /// Some operand holds. False without operands.
    Or(Vec<Self>),
    /// The operand does not hold.
    Not(Box<Self>),
    /// `condition` holds for the attribute `name`, or for one of the values of a nested path.
    Attribute {
        /// The attribute's name.
        name: Name,
        /// What its value must satisfy.
        condition: Condition,
    },
}

/// A test of one attribute. Clones share their lists.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Condition {
    /// The attribute is present, with any value.
    Exists,
    /// The value or one of its elements is in this sorted list. `null` also matches a missing
    /// attribute. If the list has a [`Scalar::Typed`], values are looked up by what they denote.
    In(Arc<Vec<Scalar<'static>>>),
    /// The value is an array with exactly these elements, in this order.
    EqualsArray(Arc<Vec<Operand>>),
    /// The value or one of its elements has the operand's type and compares to it as given.
    Compare(Comparison, Operand),
    /// The value or one of its elements is a string with all these terms, of which there is at least one.
    Match(Arc<TermSet>),
    /// The value or one of its elements is a long string whose digest is in this sorted list. The low
    /// 32 bits of a digest are the string's [hash](crate::elision::hash_string). Only the filter of
    /// a grouped search has this condition.
    InDigests(Arc<Vec<u128>>),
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

impl Comparison {
    #[inline]
    pub(crate) fn accepts_ordering(self, ordering: Option<Ordering>) -> bool {
        ordering.is_some_and(|ordering| match self {
            Self::Greater => ordering.is_gt(),
            Self::GreaterOrEqual => ordering.is_ge(),
            Self::Less => ordering.is_lt(),
            Self::LessOrEqual => ordering.is_le(),
        })
    }
}

impl<Name> Expression<Name> {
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

    /// Returns the result for every row, if empty filters and empty lists alone decide it.
    pub(crate) fn find_constant_result(&self) -> Option<bool> {
        self.evaluate_partially(&|expression| {
            matches!(expression, Self::Attribute { condition: Condition::In(keys), .. } if keys.is_empty())
                .then_some(false)
        })
    }

    /// Returns the result if the [`Self::Attribute`]s for which `find_result` has one decide it.
    pub(crate) fn evaluate_partially(
        &self,
        find_result: &impl Fn(&Self) -> Option<bool>,
    ) -> Option<bool> {
        let evaluate_operand = |operand: &Self| operand.evaluate_partially(find_result);
        let (operands, deciding_result) = match self {
            Self::And(operands) => (operands, false),
            Self::Or(operands) => (operands, true),
            Self::Not(operand) => return Some(!evaluate_operand(operand)?),
            Self::Attribute { .. } => return find_result(self),
        };
        let mut is_constant = true;
        for result in operands.iter().map(evaluate_operand) {
            if result == Some(deciding_result) {
                return result;
            }
            is_constant &= result.is_some();
        }
        is_constant.then_some(!deciding_result)
    }

    pub(crate) fn visit_conditions(&self, visit: &mut impl FnMut(&Name, &Condition)) {
        match self {
            Self::And(operands) | Self::Or(operands) => {
                operands
                    .iter()
                    .for_each(|operand| operand.visit_conditions(visit));
            }
            Self::Not(operand) => operand.visit_conditions(visit),
            Self::Attribute { name, condition } => visit(name, condition),
        }
    }

    /// Counts the `$match` conditions.
    pub(crate) fn count_matches(&self) -> usize {
        let mut match_count = 0;
        self.visit_conditions(&mut |_, condition| {
            match_count += usize::from(matches!(condition, Condition::Match(_)))
        });
        match_count
    }

    pub(crate) fn map_names<T>(&self, convert: &impl Fn(&Name) -> T) -> Expression<T> {
        let map_operand = |operand: &Self| operand.map_names(convert);
        match self {
            Self::And(operands) => Expression::And(operands.iter().map(map_operand).collect()),
            Self::Or(operands) => Expression::Or(operands.iter().map(map_operand).collect()),
            Self::Not(operand) => Expression::Not(Box::new(map_operand(operand))),
            Self::Attribute { name, condition } => Expression::Attribute {
                name: convert(name),
                condition: condition.clone(),
            },
        }
    }

    pub(crate) fn evaluate(&self, is_match: &mut impl FnMut(&Name, &Condition) -> bool) -> bool {
        match self {
            Self::And(operands) => operands.iter().all(|operand| operand.evaluate(is_match)),
            Self::Or(operands) => operands.iter().any(|operand| operand.evaluate(is_match)),
            Self::Not(operand) => !operand.evaluate(is_match),
            Self::Attribute { name, condition } => is_match(name, condition),
        }
    }
}

impl Expression {
    /// Reads `attributes` once for each condition, which is fastest for a few conditions.
    /// Adds the values that it tests to `lookup_count`.
    pub(crate) fn matches(&self, attributes: &str, lookup_count: &mut usize) -> bool {
        let attributes = JsonText::new(attributes);
        self.evaluate(&mut |name, condition| {
            if name.is_path() {
                return condition.matches_path(attributes, name, lookup_count);
            }
            match attributes.find_member(name) {
                Some(value) => condition.matches_text(value, lookup_count),
                None => condition.matches_missing_attribute(),
            }
        })
    }
}

impl Condition {
    /// Returns whether a row without the attribute satisfies the condition.
    pub fn matches_missing_attribute(&self) -> bool {
        matches!(self, Self::In(operands) if operands.first() == Some(&Scalar::Null))
    }

    fn matches_path(&self, attributes: JsonText<'_>, path: &str, lookup_count: &mut usize) -> bool {
        let mut nested_result = None;
        for (name, value) in attributes.iter_members().into_iter().flatten() {
            if name == path {
                return self.matches_text(value, lookup_count);
            }
            if nested_result != Some(true) {
                let mut is_match =
                    |value| *nested_result.insert(self.matches_text(value, lookup_count));
                has_value_at(path, (&name, value), &mut is_match);
            }
        }
        nested_result.unwrap_or_else(|| self.matches_missing_attribute())
    }

    fn matches_text(&self, text: JsonText<'_>, lookup_count: &mut usize) -> bool {
        // Without a typed operand, the JSON scalar suffices and is cheaper to build.
        match self {
            Self::Exists => true,
            Self::EqualsArray(operands) => text.iter_elements().is_some_and(|elements| {
                let elements = elements.inspect(|_| *lookup_count += 1);
                are_arrays_equal(elements.map(RowValue::new), operands)
            }),
            Self::Match(terms) => test_elements(text, lookup_count, |text| {
                text.to_string()
                    .is_some_and(|string| terms.is_contained_in(&string))
            }),
            Self::In(keys) if !has_typed_key(keys) => test_elements(text, lookup_count, |text| {
                text.to_scalar()
                    .is_some_and(|scalar| contains_key(keys, &scalar))
            }),
            Self::Compare(comparison, operand) if operand.typed.is_none() => {
                test_elements(text, lookup_count, |text| {
                    text.to_scalar().is_some_and(|scalar| {
                        comparison.accepts_ordering(scalar.compare_within_type(&operand.scalar))
                    })
                })
            }
            _ => test_elements(text, lookup_count, |text| {
                RowValue::new(text).is_some_and(|value| self.matches_value(&value))
            }),
        }
    }

    /// Returns whether the condition holds for a scalar attribute, or for an array with `value` in it.
    #[inline]
    pub(crate) fn matches_value(&self, value: &RowValue<'_>) -> bool {
        match self {
            Self::Exists => true,
            Self::EqualsArray(_) => false,
            Self::Match(terms) => {
                matches!(&value.scalar, Scalar::String(string) if terms.is_contained_in(string))
            }
            Self::InDigests(digests) => matches!(&value.scalar, Scalar::String(string)
                if compute_digest(string).is_some_and(|digest| digests.binary_search(&digest).is_ok())),
            Self::In(keys) if has_typed_key(keys) => contains_key(keys, value.get_key()),
            Self::In(keys) => contains_key(keys, &value.scalar),
            Self::Compare(comparison, operand) => {
                comparison.accepts_ordering(value.compare_with(operand))
            }
        }
    }
}

/// Like [`JsonText::has_element`], and adds the calls of `is_match` to `lookup_count`.
#[inline]
fn test_elements<'a>(
    text: JsonText<'a>,
    lookup_count: &mut usize,
    is_match: impl Fn(JsonText<'a>) -> bool,
) -> bool {
    text.has_element(|element| {
        *lookup_count += 1;
        is_match(element)
    })
}

#[inline]
fn contains_key<'a>(sorted_keys: &[Scalar<'a>], key: &Scalar<'a>) -> bool {
    sorted_keys.binary_search(key).is_ok()
}

#[inline]
pub(crate) fn has_typed_key(sorted_keys: &[Scalar<'_>]) -> bool {
    matches!(sorted_keys.last(), Some(Scalar::Typed(_)))
}

/// `elements` has `None` for an element that is not a scalar.
pub(crate) fn are_arrays_equal<'a>(
    mut elements: impl Iterator<Item = Option<impl Borrow<RowValue<'a>>>>,
    operands: &[Operand],
) -> bool {
    let is_next_element = |operand| {
        elements
            .next()
            .flatten()
            .is_some_and(|value| value.borrow().compare_with(operand) == Some(Ordering::Equal))
    };
    operands.iter().all(is_next_element) && elements.next().is_none()
}
