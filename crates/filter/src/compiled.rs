//! Evaluates a filter with many conditions in one pass over a row.
//!
//! Each attribute is found and decoded at most once, so the cost is about the sum of the sizes of
//! the filter and the row, not their product.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::expression::{Condition, Expression, are_arrays_equal, has_typed_key};
use crate::json::JsonText;
use crate::scalar::Scalar;
use crate::value::RowValue;

/// Sorting an array costs about as much as this many passes over it.
const SORT_PASS_COUNT: usize = 16;

/// An expression that refers to attributes by their index in `names`.
#[derive(Debug)]
pub(crate) struct CompiledExpression {
    /// Ordered by [`get_sort_key`].
    names: Vec<Arc<str>>,
    expression: Expression<usize>,
}

/// Most names differ in length, which is cheaper to compare than their text.
fn get_sort_key(name: &str) -> (usize, &str) {
    (name.len(), name)
}

fn find_name(names: &[Arc<str>], name: &str) -> Result<usize, usize> {
    names.binary_search_by_key(&get_sort_key(name), |other| get_sort_key(other))
}

impl CompiledExpression {
    pub fn new(expression: &Expression) -> Self {
        let mut names = Vec::new();
        expression.visit_names(&mut |name| {
            if let Err(index) = find_name(&names, name) {
                names.insert(index, Arc::clone(name));
            }
        });
        Self {
            expression: expression
                .map_names(&|name| find_name(&names, name).expect("every name was added")),
            names,
        }
    }

    pub fn matches(&self, attributes: &str) -> bool {
        let mut members = (JsonText::new(attributes).iter_members().into_iter()).flatten();
        let mut cache: SmallVec<[_; 4]> = self.names.iter().map(|_| Attribute::Unread).collect();
        self.expression.evaluate(&mut |&index, condition| {
            while matches!(cache[index], Attribute::Unread)
                && let Some((name, text)) = members.next()
            {
                if let Ok(member_index) = find_name(&self.names, &name)
                    && matches!(cache[member_index], Attribute::Unread)
                {
                    cache[member_index] = Attribute::Text(text);
                }
            }
            cache[index].matches(condition)
        })
    }
}

enum Attribute<'a> {
    /// Not among the members that were read so far.
    Unread,
    Text(JsonText<'a>),
    Scalar(RowValue<'a>),
    Array(Array<'a>),
    /// An object, or another value that only `$exists` matches.
    Incomparable,
}

impl Attribute<'_> {
    #[inline]
    fn matches(&mut self, condition: &Condition) -> bool {
        match self {
            Self::Unread => condition.matches_missing_attribute(),
            _ if matches!(condition, Condition::Exists) => true,
            Self::Text(text) => {
                *self = match text.iter_elements() {
                    Some(elements) => Self::Array(Array::new(elements)),
                    None => RowValue::new(*text).map_or(Self::Incomparable, Self::Scalar),
                };
                self.matches(condition)
            }
            Self::Scalar(value) => condition.matches_value(value),
            Self::Array(array) => array.matches(condition),
            Self::Incomparable => false,
        }
    }
}

struct Array<'a> {
    values: Vec<RowValue<'a>>,
    has_only_scalars: bool,
    pass_count: usize,
    order: Option<Box<ArrayOrder>>,
}

impl<'a> Array<'a> {
    fn new(elements: impl Iterator<Item = JsonText<'a>>) -> Self {
        let mut element_count = 0;
        let elements = elements.inspect(|_| element_count += 1);
        let values: Vec<_> = elements.filter_map(RowValue::new).collect();
        Self {
            has_only_scalars: values.len() == element_count,
            values,
            pass_count: 0,
            order: None,
        }
    }

    fn matches(&mut self, condition: &Condition) -> bool {
        let values = &self.values;
        if let Condition::EqualsArray(operands) = condition {
            return self.has_only_scalars && are_arrays_equal(values.iter().map(Some), operands);
        }
        self.pass_count += 1;
        let is_long_list = matches!(condition, Condition::In(keys) if keys.len() > values.len());
        if is_long_list || self.pass_count.min(values.len()) <= SORT_PASS_COUNT {
            return values.iter().any(|value| condition.matches_value(value));
        }
        let order = (self.order).get_or_insert_with(|| Box::new(ArrayOrder::new(values)));
        match condition {
            Condition::In(keys) if has_typed_key(keys) => {
                contains_any(&order.by_key, |index| values[index].get_key(), keys)
            }
            Condition::In(keys) => {
                contains_any(&order.by_scalar, |index| &values[index].scalar, keys)
            }
            _ => (order.extremes.iter()).any(|&index| condition.matches_value(&values[index])),
        }
    }
}

/// Returns whether one of `keys` is at one of `indexes`, which are ordered by `get_key`.
fn contains_any<'a>(
    indexes: &[usize],
    get_key: impl Fn(usize) -> &'a Scalar<'a>,
    keys: &'a [Scalar<'a>],
) -> bool {
    let find_key = |key| indexes.binary_search_by_key(&key, |&index| get_key(index));
    keys.iter().any(|key| find_key(key).is_ok())
}

/// Indexes of the values of an array.
struct ArrayOrder {
    by_key: Vec<usize>,
    by_scalar: Vec<usize>,
    /// The minimum and maximum of each type in both orders, which decide every comparison.
    extremes: Vec<usize>,
}

impl ArrayOrder {
    fn new(values: &[RowValue<'_>]) -> Self {
        let get_scalar = |index: &usize| &values[*index].scalar;
        let get_key = |index: &usize| values[*index].get_key();
        let mut by_scalar: Vec<_> = (0..values.len()).collect();
        by_scalar.sort_unstable_by_key(get_scalar);
        let mut by_key = by_scalar.clone();
        by_key.sort_unstable_by_key(get_key);
        let mut extremes = Vec::new();
        for indexes in by_key.chunk_by(|left, right| get_key(left).has_same_type(get_key(right))) {
            extremes.extend([indexes[0], indexes[indexes.len() - 1]]);
            extremes.extend(indexes.iter().copied().min_by_key(get_scalar));
            extremes.extend(indexes.iter().copied().max_by_key(get_scalar));
        }
        Self {
            by_key,
            by_scalar,
            extremes,
        }
    }
}
