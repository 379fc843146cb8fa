//! Turns the JSON text of a filter into an [`Expression`].

use std::fmt;

use serde::de::IgnoredAny;
use tidegate_core::limits::MAX_FILTER_DEPTH;
use tidegate_core::validation::{quote, validate_range};
use tidegate_core::{Error, Result};

use crate::expression::{Comparison, Condition, Expression};
use crate::json::JsonText;
use crate::scalar::Scalar;

/// Longest filter text, in bytes.
pub const MAX_FILTER_BYTES: usize = 4 << 20;
/// Most conditions in one filter, which bounds the cost of testing a row. An `$in` list counts once,
/// and so does an `$or` of equalities on one attribute.
pub const MAX_FILTER_CONDITIONS: usize = 1_024;

const SCALAR_TYPES: &str = "a string, a finite number, a boolean or null";

pub(crate) fn parse_filter(json: &str) -> Result<Expression> {
    validate_range("filter size in bytes", json.len(), 0, MAX_FILTER_BYTES)?;
    // Skipping a value does not recurse, so any nesting is safe here.
    serde_json::from_str::<IgnoredAny>(json).map_err(|error| {
        Error::invalid_argument(format!(
            "filter must be JSON, got {} ({error})",
            quote(json)
        ))
    })?;
    let expression = parse_object(JsonText::new(json), &Path::Root, 1)?;
    validate_range(
        "filter condition count",
        expression.sum_over_conditions(&|_| 1),
        1,
        MAX_FILTER_CONDITIONS,
    )?;
    Ok(expression)
}

/// The position of a value in the filter, for error messages.
enum Path<'a> {
    Root,
    Member(&'a Path<'a>, &'a str),
    Element(&'a Path<'a>, usize),
}

impl fmt::Display for Path<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root => formatter.write_str("filter"),
            Self::Member(parent, name) => write!(formatter, "{parent}.{name:.80}"),
            Self::Element(parent, index) => write!(formatter, "{parent}[{index}]"),
        }
    }
}

/// Parses `{name: condition, "$and": [...], ...}`, which is nested `depth` filters deep.
fn parse_object(value: JsonText<'_>, path: &Path<'_>, depth: usize) -> Result<Expression> {
    validate_depth(depth)?;
    let members = value
        .iter_members()
        .ok_or_else(|| build_type_error(path, "an object", value))?;
    let mut operands = Vec::new();
    for (name, value) in members {
        let path = Path::Member(path, &name);
        operands.push(match &*name {
            "$and" => join_all(parse_list(value, &path, depth)?),
            "$or" => join_any(parse_list(value, &path, depth)?),
            "$not" => negate(parse_object(value, &path, depth + 1)?),
            _ if name.starts_with('$') => {
                return Err(Error::invalid_argument(format!(
                    "{path} is not an attribute name or one of the operators $and, $or and $not"
                )));
            }
            _ if value.iter_members().is_some() => parse_operators(&name, value, &path, depth)?,
            _ => build_leaf(&name, parse_equality(value, &path)?),
        });
    }
    Ok(join_all(operands))
}

fn parse_list(value: JsonText<'_>, path: &Path<'_>, depth: usize) -> Result<Vec<Expression>> {
    value
        .iter_elements()
        .filter(|elements| elements.clone().next().is_some())
        .ok_or_else(|| build_type_error(path, "a non-empty array of filters", value))?
        .enumerate()
        .map(|(index, element)| parse_object(element, &Path::Element(path, index), depth + 1))
        .collect()
}

/// Parses `{"$gte": 1, "$lt": 9, ...}`, the conditions on the attribute `name`.
fn parse_operators(
    name: &str,
    value: JsonText<'_>,
    path: &Path<'_>,
    depth: usize,
) -> Result<Expression> {
    validate_depth(depth)?;
    let mut operands = Vec::new();
    for (operator, operand) in value.iter_members().into_iter().flatten() {
        let path = Path::Member(path, &operator);
        let compare = |comparison| match operand.to_scalar() {
            None | Some(Scalar::Null) => Err(build_type_error(
                &path,
                "a string, a finite number or a boolean",
                operand,
            )),
            Some(scalar) => Ok(build_leaf(
                name,
                Condition::Compare(comparison, scalar.into_owned()),
            )),
        };
        operands.push(match &*operator {
            "$eq" => build_leaf(name, parse_equality(operand, &path)?),
            "$ne" => negate(build_leaf(name, parse_equality(operand, &path)?)),
            "$in" => build_leaf(name, build_membership(parse_scalars(operand, &path)?)),
            "$nin" => negate(build_leaf(
                name,
                build_membership(parse_scalars(operand, &path)?),
            )),
            "$gt" => compare(Comparison::Greater)?,
            "$gte" => compare(Comparison::GreaterOrEqual)?,
            "$lt" => compare(Comparison::Less)?,
            "$lte" => compare(Comparison::LessOrEqual)?,
            "$exists" => match operand.to_scalar() {
                Some(Scalar::Boolean(true)) => build_leaf(name, Condition::Exists),
                Some(Scalar::Boolean(false)) => negate(build_leaf(name, Condition::Exists)),
                _ => return Err(build_type_error(&path, "a boolean", operand)),
            },
            "$not" => negate(parse_operators(name, operand, &path, depth + 1)?),
            _ => {
                return Err(Error::invalid_argument(format!(
                    "{path} is not one of the operators $eq, $ne, $in, $nin, $gt, $gte, $lt, $lte, \
                         $exists and $not; filters do not apply to nested objects"
                )));
            }
        });
    }
    if operands.is_empty() {
        return Err(build_type_error(
            path,
            "an object with at least one operator",
            value,
        ));
    }
    Ok(join_all(operands))
}

fn validate_depth(depth: usize) -> Result<()> {
    validate_range("filter depth", depth, 1, MAX_FILTER_DEPTH)
}

fn parse_equality(value: JsonText<'_>, path: &Path<'_>) -> Result<Condition> {
    if value.iter_elements().is_some() {
        parse_scalars(value, path).map(Condition::EqualsArray)
    } else {
        parse_scalar(value, path).map(|scalar| Condition::In(vec![scalar]))
    }
}

fn parse_scalar(value: JsonText<'_>, path: &Path<'_>) -> Result<Scalar<'static>> {
    value
        .to_scalar()
        .map(Scalar::into_owned)
        .ok_or_else(|| build_type_error(path, SCALAR_TYPES, value))
}

fn parse_scalars(value: JsonText<'_>, path: &Path<'_>) -> Result<Vec<Scalar<'static>>> {
    value
        .iter_elements()
        .ok_or_else(|| build_type_error(path, "an array", value))?
        .enumerate()
        .map(|(index, element)| parse_scalar(element, &Path::Element(path, index)))
        .collect()
}

fn build_type_error(path: &Path<'_>, expected: &str, value: JsonText<'_>) -> Error {
    Error::invalid_argument(format!(
        "{path} must be {expected}, got {:.80}",
        value.as_str()
    ))
}

fn build_membership(mut operands: Vec<Scalar<'static>>) -> Condition {
    operands.sort_unstable();
    operands.dedup();
    Condition::In(operands)
}

fn build_leaf(name: &str, condition: Condition) -> Expression {
    Expression::Attribute {
        name: name.to_owned(),
        condition,
    }
}

fn negate(expression: Expression) -> Expression {
    match expression {
        Expression::Not(operand) => *operand,
        _ => Expression::Not(Box::new(expression)),
    }
}

/// Builds a conjunction without nested conjunctions.
fn join_all(operands: Vec<Expression>) -> Expression {
    let mut flattened = Vec::with_capacity(operands.len());
    for operand in operands {
        match operand {
            Expression::And(nested) => flattened.extend(nested),
            _ => flattened.push(operand),
        }
    }
    <[_; 1]>::try_from(flattened).map_or_else(Expression::And, |[operand]| operand)
}

/// Builds a disjunction. Adjacent equalities on one attribute become one list, which is evaluated
/// by binary search.
fn join_any(mut operands: Vec<Expression>) -> Expression {
    operands.dedup_by(|next, previous| match (previous, next) {
        (
            Expression::Attribute {
                name,
                condition: Condition::In(values),
            },
            Expression::Attribute {
                name: next_name,
                condition: Condition::In(next_values),
            },
        ) if name == next_name => {
            values.append(next_values);
            true
        }
        _ => false,
    });
    for operand in &mut operands {
        if let Expression::Attribute { condition, .. } = operand
            && let Condition::In(values) = condition
        {
            *condition = build_membership(std::mem::take(values));
        }
    }
    <[_; 1]>::try_from(operands).map_or_else(Expression::Or, |[operand]| operand)
}
