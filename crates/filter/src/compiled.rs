//! Evaluates a filter with many conditions in one pass over a row.
//!
//! Each attribute is found and decoded at most once, so the cost is about the sum of the sizes of
//! the filter and the row, not their product.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::expression::{Condition, Expression, are_arrays_equal, has_typed_key};
use crate::json::JsonText;
use crate::path::{PATH_SEPARATOR, visit_nested_values};
use crate::scalar::Scalar;
use crate::value::RowValue;

/// Sorting an array costs about as much as this many passes over it.
const SORT_PASS_COUNT: usize = 16;

/// An expression that refers to attributes by their index in `names`.
#[derive(Debug)]
pub(crate) struct CompiledExpression {
    /// Ordered by [`get_sort_key`].
    names: Vec<Arc<str>>,
    /// The names that are nested paths, in lexicographic order.
    paths: Vec<Arc<str>>,
    expression: Expression<NameReference>,
}

#[derive(Debug)]
struct NameReference {
    index: usize,
    is_path: bool,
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
        let (mut names, mut paths) = (Vec::new(), Vec::new());
        expression.visit_conditions(&mut |name, _| {
            if let Err(index) = find_name(&names, name) {
                names.insert(index, Arc::clone(&name.text));
            }
            paths.extend(name.is_path().then(|| Arc::clone(&name.text)));
        });
        paths.sort_unstable();
        paths.dedup();
        Self {
            expression: expression.map_names(&|name| NameReference {
                index: find_name(&names, name).expect("every name was added"),
                is_path: name.is_path(),
            }),
            names,
            paths,
        }
    }

    /// Returns whether a path leads into `value`, which is at `prefix`.
    fn has_path_into(&self, prefix: &str, value: JsonText<'_>) -> bool {
        let iter_prefix = || prefix.bytes().chain([PATH_SEPARATOR as u8]);
        value.may_have_members() && {
            let paths = &self.paths;
            let index = paths.partition_point(|path| path.bytes().lt(iter_prefix()));
            let suffix = paths.get(index).and_then(|path| path.strip_prefix(prefix));
            suffix.is_some_and(|suffix| suffix.starts_with(PATH_SEPARATOR))
        }
    }

    /// Adds the nested values of a top-level member to `cache`, which has an entry for each name.
    fn read_nested_values<'a>(&self, name: &str, text: JsonText<'a>, cache: &mut [Attribute<'a>]) {
        if self.has_path_into(name, text) {
            let mut path = String::with_capacity(64) + name;
            visit_nested_values(text, &mut path, &mut |path, value| {
                if let Ok(index) = find_name(&self.names, path) {
                    cache[index].add_text(value);
                }
                self.has_path_into(path, value)
            });
        }
    }

    /// Adds the work on arrays to `lookup_count`.
    pub fn matches(&self, attributes: &str, lookup_count: &mut usize) -> bool {
        let mut members = JsonText::new(attributes)
            .iter_members()
            .into_iter()
            .flatten();
        let mut cache: SmallVec<[_; 4]> = self.names.iter().map(|_| Attribute::Unread).collect();
        let mut nested_cache = SmallVec::<[_; 4]>::new();
        if !self.paths.is_empty() {
            nested_cache.resize_with(self.names.len(), || Attribute::Unread);
        }
        self.expression.evaluate(&mut |name, condition| {
            let &NameReference { index, is_path } = name;
            while matches!(cache[index], Attribute::Unread)
                && let Some((name, text)) = members.next()
            {
                if let Ok(member_index) = find_name(&self.names, &name)
                    && matches!(cache[member_index], Attribute::Unread)
                {
                    cache[member_index] = Attribute::Text(text);
                }
                if !self.paths.is_empty() {
                    self.read_nested_values(&name, text, &mut nested_cache);
                }
            }
            match &mut cache[index] {
                Attribute::Unread if is_path => {
                    nested_cache[index].matches(condition, lookup_count)
                }
                attribute => attribute.matches(condition, lookup_count),
            }
        })
    }
}

enum Attribute<'a> {
    /// Not among the members that were read so far.
    Unread,
    Text(JsonText<'a>),
    /// The values of a path that has several.
    Texts(Vec<JsonText<'a>>),
    Scalar(RowValue<'a>),
    Array(Array<'a>),
    /// An object, or another value that only `$exists` matches.
    Incomparable,
}

impl<'a> Attribute<'a> {
    fn add_text(&mut self, text: JsonText<'a>) {
        match self {
            Self::Text(first) => *self = Self::Texts(vec![*first, text]),
            Self::Texts(texts) => texts.push(text),
            _ => *self = Self::Text(text),
        }
    }

    #[inline]
    fn matches(&mut self, condition: &Condition, lookup_count: &mut usize) -> bool {
        match self {
            Self::Unread => condition.matches_missing_attribute(),
            _ if matches!(condition, Condition::Exists) => true,
            Self::Text(text) => {
                *self = match text.iter_elements() {
                    Some(_) => Self::Array(Array::new(&[*text], lookup_count)),
                    None => RowValue::new(*text).map_or(Self::Incomparable, Self::Scalar),
                };
                self.matches(condition, lookup_count)
            }
            Self::Texts(texts) => {
                *self = Self::Array(Array::new(texts, lookup_count));
                self.matches(condition, lookup_count)
            }
            Self::Scalar(value) => condition.matches_value(value),
            Self::Array(array) => array.matches(condition, lookup_count),
            Self::Incomparable => false,
        }
    }
}

/// The scalars of an array, or of all values of a path.
struct Array<'a> {
    values: Vec<RowValue<'a>>,
    /// The part of `values` from each array that has only scalars.
    array_ranges: SmallVec<[Range<usize>; 1]>,
    pass_count: usize,
    order: Option<Box<ArrayOrder>>,
}

impl<'a> Array<'a> {
    fn new(texts: &[JsonText<'a>], lookup_count: &mut usize) -> Self {
        let (mut values, mut array_ranges) = (Vec::new(), SmallVec::new());
        for &text in texts {
            let Some(elements) = text.iter_elements() else {
                values.extend(RowValue::new(text));
                continue;
            };
            let mut range = values.len()..values.len();
            values.extend(
                elements
                    .inspect(|_| range.end += 1)
                    .filter_map(RowValue::new),
            );
            array_ranges.extend((range.end == values.len()).then_some(range));
        }
        *lookup_count += values.len();
        Self {
            array_ranges,
            values,
            pass_count: 0,
            order: None,
        }
    }

    fn matches(&mut self, condition: &Condition, lookup_count: &mut usize) -> bool {
        let values = &self.values;
        if let Condition::EqualsArray(operands) = condition {
            let mut arrays = self.array_ranges.iter().map(|range| &values[range.clone()]);
            return arrays.any(|array| {
                let elements = array.iter().inspect(|_| *lookup_count += 1);
                are_arrays_equal(elements.map(Some), operands)
            });
        }
        self.pass_count += 1;
        let can_use_order = match condition {
            Condition::In(keys) => keys.len() <= values.len(),
            _ => matches!(condition, Condition::Compare(..)),
        };
        if !can_use_order || self.pass_count.min(values.len()) <= SORT_PASS_COUNT {
            let mut values = values.iter().inspect(|_| *lookup_count += 1);
            return values.any(|value| condition.matches_value(value));
        }
        if let Condition::In(keys) = condition {
            *lookup_count += keys.len();
        }
        let order = self
            .order
            .get_or_insert_with(|| Box::new(ArrayOrder::new(values)));
        match condition {
            Condition::In(keys) if has_typed_key(keys) => {
                contains_any(&order.by_key, |index| values[index].get_key(), keys)
            }
            Condition::In(keys) => {
                contains_any(&order.by_scalar, |index| &values[index].scalar, keys)
            }
            _ => order
                .extremes
                .iter()
                .any(|&index| condition.matches_value(&values[index])),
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
