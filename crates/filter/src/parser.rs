//! Turns the JSON text of a filter into an [`Expression`].

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_FILTER_DEPTH};
use tidegate_core::validation::{quote, validate_range};
use tidegate_core::{ClusterVersion, Error, Result};
use tidegate_text::TermSet;

use crate::expression::{Comparison, Condition, Expression};
use crate::json::JsonText;
use crate::path::AttributeName;
use crate::scalar::Scalar;
use crate::value::Operand;

/// Longest filter text, in bytes.
pub const MAX_FILTER_BYTES: usize = 4 << 20;
/// Most conditions in one filter, which bounds the cost of testing a row. An `$in` list counts once,
/// and so does an `$or` of equalities on one attribute. From cluster version 3, so do two equalities
/// with an array, since a client may have to send two forms of one operand.
pub const MAX_FILTER_CONDITIONS: usize = 1_024;

/// Most `$match` conditions in one filter. Each of them tokenizes the row again.
const MAX_MATCH_CONDITIONS: usize = 64;

const SCALAR_TYPES: &str = "a string, a finite number, a boolean or null";

pub(crate) fn parse_filter(json: &str, version: ClusterVersion) -> Result<Expression> {
    validate_range("filter size in bytes", json.len(), 0, MAX_FILTER_BYTES)?;
    // Skipping a value does not recurse, so any nesting is safe here.
    serde_json::from_str::<IgnoredAny>(json).map_err(|error| {
        Error::invalid_argument(format!(
            "filter must be JSON, got {} ({error})",
            quote(json)
        ))
    })?;
    let expression = parse_object(JsonText::new(json), &Path::Root, 1, version)?;
    let mut condition_count = expression.sum_over_conditions(&|_| 1);
    if version >= ClusterVersion::V3 {
        let get_weight =
            |condition: &_| 1 + usize::from(matches!(condition, Condition::EqualsArray(_)));
        let array_count = expression.sum_over_conditions(&get_weight) - condition_count;
        condition_count -= array_count / 2;
    }
    validate_range(
        "filter condition count",
        condition_count,
        1,
        MAX_FILTER_CONDITIONS,
    )?;
    validate_range(
        "filter $match count",
        expression.count_matches(),
        0,
        MAX_MATCH_CONDITIONS,
    )?;
    Ok(expression)
}

/// Parses `{name: [included, excluded]}`, which are each `[values, digests]`.
pub(crate) fn parse_group_filter(json: &str) -> Result<Expression> {
    let groups: BTreeMap<String, [(&RawValue, Vec<u128>); 2]> = serde_json::from_str(json)
        .map_err(|error| Error::invalid_argument(format!("group_filter is malformed: {error}")))?;
    let (version, mut operands) = (ClusterVersion::CURRENT, Vec::new());
    for (name, lists) in groups {
        let name = AttributeName::new(&name, version);
        for ((values, mut digests), is_excluded) in lists.into_iter().zip([false, true]) {
            let (values, mut leaves) = (JsonText::new(values.get()), Vec::new());
            if count_elements(values) > 0 {
                leaves.push(build_leaf(
                    &name,
                    parse_membership(values, &Path::Root, version)?,
                ));
            }
            if !digests.is_empty() {
                digests.sort_unstable();
                leaves.push(build_leaf(&name, Condition::InDigests(Arc::new(digests))));
            }
            match is_excluded {
                true => operands.extend(leaves.into_iter().map(negate)),
                false => operands.extend((!leaves.is_empty()).then(|| join_any(leaves))),
            }
        }
    }
    Ok(join_all(operands))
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
fn parse_object(
    value: JsonText<'_>,
    path: &Path<'_>,
    depth: usize,
    version: ClusterVersion,
) -> Result<Expression> {
    validate_depth(depth)?;
    let members = value
        .iter_members()
        .ok_or_else(|| build_type_error(path, "an object", value))?;
    let mut operands = Vec::new();
    for (name, value) in members {
        let path = Path::Member(path, &name);
        if version >= ClusterVersion::V2 {
            let field = format_args!("{path} name size in bytes");
            validate_range(field, name.len(), 0, MAX_ATTRIBUTES_BYTES)?;
        }
        operands.push(match &*name {
            "$and" => join_all(parse_list(value, &path, depth, version)?),
            "$or" => join_any(parse_list(value, &path, depth, version)?),
            "$not" => negate(parse_object(value, &path, depth + 1, version)?),
            _ if name.starts_with('$') => {
                return Err(Error::invalid_argument(format!(
                    "{path} is not an attribute name or one of the operators $and, $or and $not"
                )));
            }
            _ if value.iter_members().is_some() => parse_operators(
                &AttributeName::new(&name, version),
                value,
                &path,
                depth,
                version,
            )?,
            _ => build_leaf(
                &AttributeName::new(&name, version),
                parse_equality(value, &path, version)?,
            ),
        });
    }
    Ok(join_all(operands))
}

fn parse_list(
    value: JsonText<'_>,
    path: &Path<'_>,
    depth: usize,
    version: ClusterVersion,
) -> Result<Vec<Expression>> {
    value
        .iter_elements()
        .filter(|elements| elements.clone().next().is_some())
        .ok_or_else(|| build_type_error(path, "a non-empty array of filters", value))?
        .enumerate()
        .map(|(index, element)| {
            parse_object(element, &Path::Element(path, index), depth + 1, version)
        })
        .collect()
}

/// Parses `{"$gte": 1, "$lt": 9, ...}`, the conditions on the attribute `name`.
fn parse_operators(
    name: &AttributeName,
    value: JsonText<'_>,
    path: &Path<'_>,
    depth: usize,
    version: ClusterVersion,
) -> Result<Expression> {
    validate_depth(depth)?;
    let mut operands = Vec::new();
    for (operator, operand) in value.iter_members().into_iter().flatten() {
        let path = Path::Member(path, &operator);
        let compare = |comparison| match Operand::new(operand, version)
            .filter(|bound| bound.scalar != Scalar::Null)
        {
            None => Err(build_type_error(
                &path,
                "a string, a finite number or a boolean",
                operand,
            )),
            Some(bound) => Ok(build_leaf(name, Condition::Compare(comparison, bound))),
        };
        operands.push(match &*operator {
            "$eq" => build_leaf(name, parse_equality(operand, &path, version)?),
            "$ne" => negate(build_leaf(name, parse_equality(operand, &path, version)?)),
            "$in" => build_leaf(name, parse_membership(operand, &path, version)?),
            "$nin" => negate(build_leaf(name, parse_membership(operand, &path, version)?)),
            "$gt" => compare(Comparison::Greater)?,
            "$gte" => compare(Comparison::GreaterOrEqual)?,
            "$lt" => compare(Comparison::Less)?,
            "$lte" => compare(Comparison::LessOrEqual)?,
            "$exists" => match operand.to_scalar() {
                Some(Scalar::Boolean(true)) => build_leaf(name, Condition::Exists),
                Some(Scalar::Boolean(false)) => negate(build_leaf(name, Condition::Exists)),
                _ => return Err(build_type_error(&path, "a boolean", operand)),
            },
            "$match" => build_leaf(name, parse_match(operand, &path, version)?),
"$not" => negate(parse_operators(name, operand, &path, depth + 1, version)?),
            _ => {
                return Err(Error::invalid_argument(format!(
                    "{path} is not one of the operators $eq, $ne, $in, $nin, $gt, $gte, $lt, $lte, \
                         $exists, $match and $not; test a nested value by its path, as in {{\"a.b\": 1}}"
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

fn parse_equality(
    value: JsonText<'_>,
    path: &Path<'_>,
    version: ClusterVersion,
) -> Result<Condition> {
    if value.iter_elements().is_none() {
        let operand = parse_operand(value, path, version)?;
        return Ok(Condition::In(Arc::new(operand.into_keys().collect())));
    }
    let mut operands = Vec::with_capacity(count_elements(value));
    parse_operands(value, path, version, |operand| operands.push(operand))?;
    Ok(Condition::EqualsArray(Arc::new(operands)))
}

fn parse_membership(
    value: JsonText<'_>,
    path: &Path<'_>,
    version: ClusterVersion,
) -> Result<Condition> {
    let mut keys = Vec::with_capacity(count_elements(value));
    parse_operands(value, path, version, |operand| {
        keys.extend(operand.into_keys())
    })?;
    Ok(build_membership(keys))
}

fn parse_match(value: JsonText<'_>, path: &Path<'_>, version: ClusterVersion) -> Result<Condition> {
    version.check_feature(ClusterVersion::V4, "$match")?;
    let terms = TermSet::parse(path, &value.to_string().unwrap_or_default())?;
    if terms.is_empty() {
        return Err(build_type_error(
            path,
            "a string with a letter or a digit",
            value,
        ));
    }
    Ok(Condition::Match(Arc::new(terms)))
}

fn parse_operand(value: JsonText<'_>, path: &Path<'_>, version: ClusterVersion) -> Result<Operand> {
    Operand::new(value, version).ok_or_else(|| build_type_error(path, SCALAR_TYPES, value))
}

/// A list that grew would take up to three times its size.
fn count_elements(value: JsonText<'_>) -> usize {
    value.iter_elements().map_or(0, Iterator::count)
}

/// Passes each element of the array `value` to `add_operand`.
fn parse_operands(
    value: JsonText<'_>,
    path: &Path<'_>,
    version: ClusterVersion,
    mut add_operand: impl FnMut(Operand),
) -> Result<()> {
    let elements = value
        .iter_elements()
        .ok_or_else(|| build_type_error(path, "an array", value))?;
    for (index, element) in elements.enumerate() {
        add_operand(parse_operand(
            element,
            &Path::Element(path, index),
            version,
        )?);
    }
    Ok(())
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
    operands.shrink_to(2 * operands.len());
    Condition::In(Arc::new(operands))
}

fn build_leaf(name: &AttributeName, condition: Condition) -> Expression {
    Expression::Attribute {
        name: name.clone(),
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
pub(crate) fn join_all(operands: Vec<Expression>) -> Expression {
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
            Arc::make_mut(values).append(Arc::make_mut(next_values));
            true
        }
        _ => false,
    });
    for operand in &mut operands {
        if let Expression::Attribute { condition, .. } = operand
            && let Condition::In(values) = condition
        {
            *condition = build_membership(std::mem::take(Arc::make_mut(values)));
        }
    }
    <[_; 1]>::try_from(operands).map_or_else(Expression::Or, |[operand]| operand)
}
