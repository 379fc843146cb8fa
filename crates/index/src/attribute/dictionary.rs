//! The attribute names of a collection, and the [terms](super::term) of its rows.

use rustc_hash::FxHashMap;
use tidegate_filter::json::JsonText;

use super::term::{self, FieldId, SHAPE_PREFIX, Tag, Term};
use super::value_summary::ValueSummary;

/// Most fields that one collection indexes. Filters on later fields test rows one by one.
const MAX_FIELD_COUNT: usize = 4096;
const MAX_FIELD_NAME_BYTES: usize = 256;
/// A longer array gets one [`Tag::LongArray`] term, which bounds the index size per attribute.
const MAX_ARRAY_ELEMENTS: usize = 64;

/// What the index knows of an attribute name.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Field {
    pub id: FieldId,
    /// The values that are not arrays. A row has at most one term of these.
    pub scalars: ValueSummary,
    /// The elements of arrays, whose terms have [an id of their own](term::get_element_field).
    pub elements: ValueSummary,
}

impl Field {
    /// Adds `value` to the summaries, and passes its terms to `emit`.
    #[inline]
    fn add_value(&mut self, value: JsonText<'_>, term: &mut Term, emit: &mut impl FnMut(&[u8])) {
        let elements = value.iter_elements();
        let (id, summary) = match elements {
            None => (self.id, &mut self.scalars),
            Some(_) => (term::get_element_field(self.id), &mut self.elements),
        };
        let mut add_term = |value: JsonText<'_>, container_tag| {
            match value.to_scalar() {
                Some(scalar) => term::encode_scalar(id, &summary.add_scalar(scalar), term),
                None => {
                    summary.add_tag(container_tag);
                    *term = term::encode_tag(id, container_tag);
                }
            }
            emit(term);
        };
        let Some(elements) = elements else {
            return add_term(value, Tag::Container);
        };
        match elements.clone().take(MAX_ARRAY_ELEMENTS + 1).count() {
            0 => add_term(value, Tag::Container),
            1..=MAX_ARRAY_ELEMENTS => elements.for_each(|value| add_term(value, Tag::Container)),
            _ => add_term(value, Tag::LongArray),
        }
    }
}

/// The attribute names of one collection.
#[derive(Clone, Default)]
pub(super) struct FieldDictionary {
    fields: FxHashMap<Box<str>, Field>,
}

impl FieldDictionary {
    pub fn get_field(&self, name: &str) -> Option<&Field> {
        self.fields.get(name)
    }

    /// Returns whether a field called `name` would be added on its first use.
    pub fn can_add_field(&self, name: &str) -> bool {
        self.fields.len() < MAX_FIELD_COUNT && name.len() <= MAX_FIELD_NAME_BYTES
    }

    /// Adds the fields of `attributes`, and their values to the summaries.
    pub fn add_fields(&mut self, attributes: &str) {
        let members = JsonText::new(attributes).iter_members();
        for (name, value) in members.into_iter().flatten() {
            if self.get_field(&name).is_none() && self.can_add_field(&name) {
                let field = Field {
                    id: (self.fields.len() as u16).to_be_bytes(),
                    ..Field::default()
                };
                self.fields.insert(Box::from(&*name), field);
            }
            if let Some(field) = self.fields.get_mut(&*name) {
                field.add_value(value, &mut Term::new(), &mut |_| {});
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
        let members = JsonText::new(attributes).iter_members();
        for (name, value) in members.into_iter().flatten() {
            let Some(field) = self.get_field(&name) else {
                if self.can_add_field(&name) {
                    return false;
                }
                continue;
            };
            shape.extend_from_slice(&field.id);
            let mut updated_field = *field;
            updated_field.add_value(value, &mut term, &mut emit);
            if updated_field != *field {
                return false;
            }
        }
        emit(&shape);
        true
    }
}
