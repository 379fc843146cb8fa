//! Terms: the byte strings under which the attribute index lists a row.
//!
//! A *value term* is a field id, a type tag and the value, encoded so that byte order is value
//! order. A comparison is therefore a range of terms. Each row also has one *shape term*, which
//! lists the ids of its fields and so finds the rows that lack a field.

use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidegate_filter::Scalar;
use tidegate_filter::json::JsonText;
use xxhash_rust::xxh3::xxh3_64;

/// Most fields that one collection indexes. Filters on later fields test rows one by one.
const MAX_FIELD_COUNT: usize = 4096;
const MAX_FIELD_NAME_BYTES: usize = 256;
/// A longer array gets one [`Tag::LongArray`] term, which bounds the index size per attribute.
const MAX_ARRAY_ELEMENTS: usize = 64;
/// A longer string is stored as a prefix of this length and a hash.
const STRING_PREFIX_BYTES: usize = 40;

/// The first bytes of every shape term. No field has this id.
pub(super) const SHAPE_PREFIX: [u8; 2] = [0xff; 2];

/// A term, or a bound between terms.
pub(super) type Term = SmallVec<[u8; 24]>;

/// Identifies an attribute name within one collection.
pub(super) type FieldId = [u8; 2];

/// The type of a value.
#[derive(Clone, Copy)]
pub(super) enum Tag {
    Null,
    Boolean,
    Number,
    String,
    /// An object, an empty array or a nested container.
    Container,
    /// An array whose elements are not indexed, so any condition may hold for it.
    LongArray,
}

/// What the index knows of an attribute name.
#[derive(Clone, Copy)]
pub(super) struct Field {
    pub id: FieldId,
    /// Whether any row has held an array in it.
    pub has_arrays: bool,
}

/// The attribute names of one collection.
#[derive(Clone, Default)]
pub(super) struct FieldDictionary {
    fields: FxHashMap<Box<str>, Field>,
}

impl FieldDictionary {
    pub fn get_field(&self, name: &str) -> Option<Field> {
        self.fields.get(name).copied()
    }

    /// Returns whether a field called `name` would be added on its first use.
    pub fn can_add_field(&self, name: &str) -> bool {
        self.fields.len() < MAX_FIELD_COUNT && name.len() <= MAX_FIELD_NAME_BYTES
    }

    /// Adds the fields of `attributes`, and records which of them hold arrays.
    pub fn add_fields(&mut self, attributes: &str) {
        for (name, value) in JsonText::new(attributes)
            .iter_members()
            .into_iter()
            .flatten()
        {
            let has_arrays = value.iter_elements().is_some();
            if let Some(field) = self.fields.get_mut(&*name) {
                field.has_arrays |= has_arrays;
            } else if self.can_add_field(&name) {
                let id = (self.fields.len() as u16).to_be_bytes();
                self.fields.insert(name.into(), Field { id, has_arrays });
            }
        }
    }

    /// Passes each term of a row to `emit`.
    ///
    /// Returns `false`, after emitting only some terms, if the row needs
    /// [`add_fields`](Self::add_fields) first.
    pub fn extract_terms(&self, attributes: &str, mut emit: impl FnMut(&[u8])) -> bool {
        let mut shape = Term::from_slice(&SHAPE_PREFIX);
        let mut term = Term::new();
        for (name, value) in JsonText::new(attributes)
            .iter_members()
            .into_iter()
            .flatten()
        {
            let Some(field) = self.get_field(&name) else {
                if self.can_add_field(&name) {
                    return false;
                }
                continue;
            };
            shape.extend_from_slice(&field.id);
            let mut emit_value = |value: JsonText<'_>| {
                match value.to_scalar() {
                    Some(scalar) => encode_scalar(field.id, &scalar, &mut term),
                    None => term = encode_tag(field.id, Tag::Container),
                }
                emit(&term);
            };
            match value.iter_elements() {
                None => emit_value(value),
                Some(_) if !field.has_arrays => return false,
                Some(elements) => match elements.clone().take(MAX_ARRAY_ELEMENTS + 1).count() {
                    0 => emit_value(value),
                    1..=MAX_ARRAY_ELEMENTS => elements.for_each(emit_value),
                    _ => emit(&encode_tag(field.id, Tag::LongArray)),
                },
            }
        }
        emit(&shape);
        true
    }
}

/// Returns the lowest term of type `tag` in a field.
pub(super) fn encode_tag(field: FieldId, tag: Tag) -> Term {
    Term::from_slice(&[field[0], field[1], tag as u8])
}

/// Replaces `term` with the term of `scalar`.
#[inline]
pub(super) fn encode_scalar(field: FieldId, scalar: &Scalar<'_>, term: &mut Term) {
    term.clear();
    term.extend_from_slice(&[field[0], field[1], get_tag(scalar) as u8]);
    match scalar {
        Scalar::Null => {}
        Scalar::Boolean(boolean) => term.push(u8::from(*boolean)),
        Scalar::Number(number) => {
            // Dropping trailing zeros keeps the order and halves the size of a typical integer.
            let bytes = number.to_ordered_bytes();
            let zero_count = bytes.iter().rev().take_while(|&&byte| byte == 0).count();
            term.extend_from_slice(&bytes[..bytes.len() - zero_count]);
        }
        Scalar::String(string) if string.len() <= STRING_PREFIX_BYTES => {
            term.extend_from_slice(string.as_bytes());
        }
        Scalar::String(string) => {
            term.extend_from_slice(&string.as_bytes()[..STRING_PREFIX_BYTES]);
            term.extend_from_slice(&xxh3_64(string.as_bytes()).to_be_bytes());
        }
    }
}

pub(super) fn get_tag(scalar: &Scalar<'_>) -> Tag {
    match scalar {
        Scalar::Null => Tag::Null,
        Scalar::Boolean(_) => Tag::Boolean,
        Scalar::Number(_) => Tag::Number,
        Scalar::String(_) => Tag::String,
    }
}

/// Returns whether the term of `scalar` identifies it and orders as it does.
pub(super) fn has_exact_term(scalar: &Scalar<'_>) -> bool {
    !matches!(scalar, Scalar::String(string) if string.len() > STRING_PREFIX_BYTES)
}

/// Returns the range that holds only the term of `scalar`.
pub(super) fn get_equal_terms(field: FieldId, scalar: &Scalar<'_>) -> Range<Term> {
    let mut start = Term::new();
    encode_scalar(field, scalar, &mut start);
    let mut end = start.clone();
    end.push(0);
    start..end
}

/// Returns whether `range` can hold only one term.
pub(super) fn is_single_term(range: &Range<Term>) -> bool {
    range.end.strip_suffix(&[0]) == Some(&range.start[..])
}

/// Returns the terms that are not known to be less or greater than `scalar`.
pub(super) fn get_unordered_terms(field: FieldId, scalar: &Scalar<'_>) -> Range<Term> {
    let equal_terms = get_equal_terms(field, scalar);
    if has_exact_term(scalar) {
        return equal_terms;
    }
    get_terms_with_prefix(&equal_terms.start[..equal_terms.start.len() - size_of::<u64>()])
}

/// Returns the terms that start with `prefix`, which must have a byte other than 0xff.
pub(super) fn get_terms_with_prefix(prefix: &[u8]) -> Range<Term> {
    let mut end = Term::from_slice(prefix);
    while let Some(byte) = end.pop() {
        if let Some(next_byte) = byte.checked_add(1) {
            end.push(next_byte);
            break;
        }
    }
    Term::from_slice(prefix)..end
}

/// Returns whether rows with the term `shape` have the field.
pub(super) fn has_field(shape: &[u8], field: FieldId) -> bool {
    shape.as_chunks().0.contains(&field)
}
