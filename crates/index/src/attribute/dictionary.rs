//! The attribute names of a collection, and the [terms](super::term) of its rows.

use std::io;
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidegate_filter::AttributeName;
use tidegate_filter::json::JsonText;
use tidegate_filter::path::{PATH_SEPARATOR, visit_nested_values};

use super::term::{self, FIRST_PATH_FIELD, FieldId, SHAPE_PREFIX, Tag, Term};
use super::value_summary::ValueSummary;
use crate::slot_set::BitSet;

/// Most names without a dot, and most paths, that one collection indexes. Filters on later fields
/// test rows one by one.
const MAX_FIELD_COUNT: usize = 4096;
/// Keeps one object whose names are data, such as user ids, from taking all paths.
const MAX_PATHS_PER_ROOT: usize = 1024;
const MAX_FIELD_NAME_BYTES: usize = 256;
/// A longer array gets one [`Tag::LongArray`] term, which bounds the index size per attribute.
pub(super) const MAX_ARRAY_ELEMENTS: usize = 64;

/// What the index knows of an attribute name.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Field {
    pub id: FieldId,
    /// The values that are not arrays. A row has at most one term of these.
    pub scalars: ValueSummary,
    /// The elements of arrays, whose terms have [an id of their own](term::get_element_field).
    pub elements: ValueSummary,
    /// A filter below cluster version 4 ignores nested values, so it cannot use such a field.
    has_nested_values: bool,
}

impl Field {
    /// Adds the `values` of one row to the summaries, and passes their terms to `emit`. Several
    /// values, as of a path through an array, count as one array of all their elements.
    #[inline]
    fn add_values(
        &mut self,
        values: &[JsonText<'_>],
        term: &mut Term,
        emit: &mut impl FnMut(&[u8]),
    ) {
        let is_scalar = matches!(values, [value] if value.iter_elements().is_none());
        let (id, summary) = match is_scalar {
            true => (self.id, &mut self.scalars),
            false => (term::get_element_field(self.id), &mut self.elements),
        };
        let mut add_term = |value: Option<JsonText<'_>>| {
            if let Some(scalar) = value.and_then(JsonText::to_scalar) {
                term::encode_scalar(id, &summary.add_scalar(scalar), term);
            } else if let Some(hash) = value.and_then(JsonText::to_string_hash) {
                summary.add_tag(Tag::LongString);
                *term = term::encode_long_string(id, hash);
            } else {
                let tag = value.map_or(Tag::LongArray, |_| Tag::Container);
                summary.add_tag(tag);
                *term = term::encode_tag(id, tag);
            }
            emit(term);
        };
        if is_scalar {
            return add_term(Some(values[0]));
        }
        // An empty array stands for itself, like a value that is not an array.
        let elements = values.iter().flat_map(|&value| {
            let mut elements = value.iter_elements().into_iter().flatten();
            [elements.next().unwrap_or(value)]
                .into_iter()
                .chain(elements)
        });
        match elements.clone().nth(MAX_ARRAY_ELEMENTS) {
            None => elements.for_each(|value| add_term(Some(value))),
            Some(_) => add_term(None),
        }
    }
}

/// The values of a row whose names are paths.
#[derive(Default)]
struct PathValues<'a> {
    paths: String,
    /// The range of each value's path in `paths`, and whether the value is nested.
    entries: Vec<(Range<usize>, bool, JsonText<'a>)>,
}

impl<'a> PathValues<'a> {
    /// Returns false if `path` is too long to be indexed.
    fn add_value(&mut self, path: &str, is_nested: bool, value: JsonText<'a>) -> bool {
        let is_indexed = path.len() <= MAX_FIELD_NAME_BYTES;
        if is_indexed {
            if self.entries.is_empty() {
                self.entries.reserve(16);
                self.paths.reserve(MAX_FIELD_NAME_BYTES);
            }
            let start = self.paths.len();
            self.paths.push_str(path);
            self.entries
                .push((start..self.paths.len(), is_nested, value));
        }
        is_indexed
    }

    fn visit_fields(mut self, mut visit: impl FnMut(&str, bool, &[JsonText<'a>]) -> bool) -> bool {
        let get_path = |range: &Range<usize>| &self.paths[range.clone()];
        self.entries.sort_unstable_by_key(|(range, is_nested, _)| {
            (range.len(), get_path(range), *is_nested)
        });
        let mut groups = self
            .entries
            .chunk_by(|left, right| get_path(&left.0) == get_path(&right.0));
        groups.all(|group| {
            // A top-level name hides the nested values.
            let (range, is_nested, _) = &group[0];
            let entries = group.iter().take_while(|entry| entry.1 == *is_nested);
            let values: SmallVec<[_; 8]> = entries.map(|entry| entry.2).collect();
            visit(get_path(range), *is_nested, &values)
        })
    }
}

/// Passes each name that a filter can test in a row to `visit`, with whether it is nested and its
/// values. Paths come last. Returns false as soon as `visit` does.
#[inline]
fn visit_fields(
    attributes: &str,
    mut visit: impl FnMut(&str, bool, &[JsonText<'_>]) -> bool,
) -> bool {
    let (mut path_values, mut path) = (PathValues::default(), String::new());
    let members = JsonText::new(attributes).iter_members();
    for (name, value) in members.into_iter().flatten() {
        if name.bytes().any(|byte| byte == PATH_SEPARATOR as u8) {
            path_values.add_value(&name, false, value);
        } else if !visit(&name, false, &[value]) {
            return false;
        }
        if name.len() < MAX_FIELD_NAME_BYTES && value.may_have_members() {
            path.clear();
            path.reserve(MAX_FIELD_NAME_BYTES);
            path.push_str(&name);
            visit_nested_values(value, &mut path, &mut |path, value| {
                path_values.add_value(path, true, value)
            });
        }
    }
    path_values.entries.is_empty() || path_values.visit_fields(visit)
}

/// A set of [field numbers](term::get_field_number).
pub(super) type FieldSet = BitSet<u32>;

/// The attribute names of one collection.
#[derive(Clone, Default)]
pub(super) struct FieldDictionary {
    fields: FxHashMap<Box<str>, Field>,
    field_ids: FieldSet,
    is_full: bool,
    /// The fields whose names are paths.
    path_count: usize,
    /// That number for each first name of a path.
    path_counts_by_root: FxHashMap<Box<str>, usize>,
}

impl FieldDictionary {
    pub fn get_field(&self, name: &str) -> Option<&Field> {
        self.fields.get(name)
    }

    pub fn has_paths(&self) -> bool {
        self.path_count > 0
    }

    /// Returns the field whose terms are the values that a condition on `name` tests.
    pub fn find_tested_field(&self, name: &AttributeName) -> Option<&Field> {
        self.get_field(name)
            .filter(|field| name.is_path() || !field.has_nested_values)
    }

    /// Returns whether no row has had a value at `name`.
    pub fn is_unused_name(&self, name: &str) -> bool {
        self.get_field(name).is_none() && self.can_add_field(name)
    }

    /// Returns whether a field called `name` would be added on its first use.
    fn can_add_field(&self, name: &str) -> bool {
        name.len() <= MAX_FIELD_NAME_BYTES
            && match name.split_once(PATH_SEPARATOR) {
                None => self.fields.len() - self.path_count < MAX_FIELD_COUNT,
                Some((root, _)) => {
                    self.path_count < MAX_FIELD_COUNT
                        && self.path_counts_by_root.get(root) < Some(&MAX_PATHS_PER_ROOT)
                }
            }
    }

    /// Returns whether a new name may be refused.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn get_field_ids(&self) -> &FieldSet {
        &self.field_ids
    }

    /// Serializes the fields that are in `field_ids`.
    pub fn encode(&self, field_ids: &FieldSet) -> Vec<u8> {
        let is_used = |field: &Field| field_ids.contains(term::get_field_number(field.id));
        let fields = Vec::from_iter(self.fields.iter().filter(|(_, field)| is_used(field)));
        postcard::to_extend(&fields, Vec::new()).expect("fields are serializable")
    }

    /// Inverts [`encode`](Self::encode), and also returns the rest of `bytes`.
    pub fn decode(bytes: &[u8]) -> io::Result<(Self, &[u8])> {
        let (fields, rest): (Vec<(&str, Field)>, _) =
            postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
        let mut dictionary = Self::default();
        for (name, field) in fields {
            dictionary.insert_field(name, field);
        }
        Ok((dictionary, rest))
    }

    fn add_field(&mut self, name: &str) {
        let first_id = if name.contains(PATH_SEPARATOR) {
            FIRST_PATH_FIELD
        } else {
            FieldId::default()
        };
        let mut number = term::get_field_number(first_id);
        while self.field_ids.contains(number) {
            number += 1;
        }
        let field = Field {
            id: (number as u16).to_be_bytes(),
            ..Field::default()
        };
        self.insert_field(name, field);
    }

    fn insert_field(&mut self, name: &str, field: Field) {
        if let Some((root, _)) = name.split_once(PATH_SEPARATOR) {
            let root_count = self.path_counts_by_root.entry(root.into()).or_default();
            *root_count += 1;
            self.is_full |= *root_count == MAX_PATHS_PER_ROOT;
            self.path_count += 1;
        }
        self.field_ids.insert(term::get_field_number(field.id));
        self.fields.insert(name.into(), field);
        self.is_full |= self.path_count.max(self.fields.len() - self.path_count) == MAX_FIELD_COUNT;
    }

    /// Adds the fields of `attributes`, and their values to the summaries.
    pub fn add_fields(&mut self, attributes: &str) {
        visit_fields(attributes, |name, is_nested, values| {
            if self.is_unused_name(name) {
                self.add_field(name);
            }
            if let Some(field) = self.fields.get_mut(name) {
                field.has_nested_values |= is_nested;
                field.add_values(values, &mut Term::new(), &mut |_| {});
            }
            true
        });
    }

    /// Passes each term of a row to `emit`.
    ///
    /// Returns `false`, after emitting only some terms, if the row needs
    /// [`add_fields`](Self::add_fields) first.
    pub fn extract_terms(&self, attributes: &str, mut emit: impl FnMut(&[u8])) -> bool {
        let mut shape = Term::from_slice(&SHAPE_PREFIX);
        let mut term = Term::new();
        let is_complete = visit_fields(attributes, |name, is_nested, values| {
            let Some(field) = self.get_field(name) else {
                return !self.can_add_field(name);
            };
            shape.extend_from_slice(&field.id);
            let mut updated_field = *field;
            updated_field.has_nested_values |= is_nested;
            updated_field.add_values(values, &mut term, &mut emit);
            updated_field == *field
        });
        if is_complete {
            emit(&shape);
        }
        is_complete
    }
}
