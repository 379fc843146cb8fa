//! Terms: the byte strings under which the attribute index lists a row.
//!
//! A *value term* is a field id, a type tag and the value, encoded so that byte order is value
//! order. A comparison is therefore a range of terms. Each row also has one *shape term*, which
//! lists the ids of its fields and so finds the rows that lack a field.

use std::ops::Range;

use smallvec::SmallVec;
use tidegate_filter::{Scalar, Time, TypedValue};
use xxhash_rust::xxh3::xxh3_64;

/// The term of a UUID starts with this many digits as text, which all its lowercase spellings share.
const UUID_PREFIX_LENGTH: usize = 8;
/// A longer string is stored as a prefix of this length and a hash.
const STRING_PREFIX_BYTES: usize = 40;

/// The first bytes of every shape term. No field has this id.
pub(super) const SHAPE_PREFIX: [u8; 2] = [0xff; 2];

/// A term, or a bound between terms.
pub(super) type Term = SmallVec<[u8; 24]>;

/// Identifies an attribute name within one collection.
pub(super) type FieldId = [u8; 2];

/// Names with a dot have the ids from this one, and come last in a shape term.
pub(super) const FIRST_PATH_FIELD: FieldId = [0x40, 0];

/// The type of a value.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Tag {
    Null,
    Boolean,
    Number,
    /// A string that is none of the next three.
    String,
    Uuid,
    Instant,
    LocalTime,
    /// An object, an empty array or a nested container.
    Container,
    /// A string that is [elided](tidegate_filter::elision). Its term has only its hash.
    LongString,
    /// An array whose elements are not indexed, so any condition may hold for it.
    LongArray,
}

/// Returns `field` as a number.
pub(super) fn get_field_number(field: FieldId) -> u32 {
    u16::from_be_bytes(field).into()
}

/// Returns the id in the terms of the arrays of `field`. Arrays have their own, so that the other
/// rows have one term each whatever the field holds.
pub(super) fn get_element_field(field: FieldId) -> FieldId {
    [field[0] | 0x80, field[1]]
}

/// Inverts [`get_element_field`], and returns any other id unchanged.
pub(super) fn get_scalar_field(field: FieldId) -> FieldId {
    [field[0] & !0x80, field[1]]
}

/// Returns the lowest term of type `tag` in a field.
pub(super) fn encode_tag(field: FieldId, tag: Tag) -> Term {
    Term::from_slice(&[field[0], field[1], tag as u8])
}

pub(super) fn encode_long_string(field: FieldId, hash: u32) -> Term {
    let mut term = encode_tag(field, Tag::LongString);
    term.extend_from_slice(&hash.to_be_bytes());
    term
}

/// Replaces `term` with the term of `scalar`.
#[inline]
pub(super) fn encode_scalar(field: FieldId, scalar: &Scalar<'_>, term: &mut Term) {
    term.clear();
    term.extend_from_slice(&[field[0], field[1], get_tag(scalar) as u8]);
    match scalar {
        Scalar::Null => {}
        Scalar::Boolean(boolean) => term.push(u8::from(*boolean)),
        Scalar::Number(number) => append_trimmed_bytes(&number.to_ordered_bytes(), term),
        Scalar::Typed(TypedValue::Uuid(bytes)) => {
            let (prefix, rest) = bytes.split_at(UUID_PREFIX_LENGTH / 2);
            let digits = prefix.iter().flat_map(|byte| [byte >> 4, byte & 0xf]);
            term.extend(digits.map(|digit| b"0123456789abcdef"[usize::from(digit)]));
            term.extend_from_slice(rest);
        }
        Scalar::Typed(TypedValue::Instant(time) | TypedValue::LocalTime(time)) => {
            append_time(*time, term);
        }
        Scalar::Typed(TypedValue::LargeInteger(_)) => {
            unreachable!("a large integer is indexed as the nearest float")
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

/// Dropping trailing zeros keeps the order and halves the size of a typical integer.
#[inline]
fn append_trimmed_bytes(bytes: &[u8], term: &mut Term) {
    let zero_count = bytes.iter().rev().take_while(|&&byte| byte == 0).count();
    term.extend_from_slice(&bytes[..bytes.len() - zero_count]);
}

fn append_time(time: Time, term: &mut Term) {
    // 40 bits hold every year of four digits.
    term.extend_from_slice(&(time.seconds + (1 << 39)).to_be_bytes()[3..]);
    append_trimmed_bytes(&time.attoseconds.to_be_bytes(), term);
}

#[inline]
pub(super) fn get_tag(scalar: &Scalar<'_>) -> Tag {
    match scalar {
        Scalar::Null => Tag::Null,
        Scalar::Boolean(_) => Tag::Boolean,
        Scalar::Number(_) | Scalar::Typed(TypedValue::LargeInteger(_)) => Tag::Number,
        Scalar::Typed(TypedValue::Uuid(_)) => Tag::Uuid,
        Scalar::Typed(TypedValue::Instant(_)) => Tag::Instant,
        Scalar::Typed(TypedValue::LocalTime(_)) => Tag::LocalTime,
        Scalar::String(_) => Tag::String,
    }
}

/// Returns whether the term of `scalar` identifies it and orders as it does.
pub(super) fn has_exact_term(scalar: &Scalar<'_>) -> bool {
    match scalar {
        Scalar::String(string) => string.len() <= STRING_PREFIX_BYTES,
        Scalar::Number(number) => !number.is_large(),
        _ => true,
    }
}

/// Returns the range that holds only the term of `scalar`.
pub(super) fn get_equal_terms(field: FieldId, scalar: &Scalar<'_>) -> Range<Term> {
    let mut start = Term::new();
    encode_scalar(field, scalar, &mut start);
    get_single_term(start)
}

/// Returns the range that holds only `start`.
pub(super) fn get_single_term(start: Term) -> Range<Term> {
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
    if has_exact_term(scalar) || get_tag(scalar) == Tag::Number {
        return equal_terms;
    }
    get_terms_with_prefix(&equal_terms.start[..equal_terms.start.len() - size_of::<u64>()])
}

/// Returns the terms of the lowercase UUIDs whose text is not known to be less or greater than `text`.
pub(super) fn get_uuid_terms(field: FieldId, text: &[u8]) -> Range<Term> {
    let mut start = encode_tag(field, Tag::Uuid);
    start.extend_from_slice(&text[..text.len().min(UUID_PREFIX_LENGTH)]);
    if text.len() <= UUID_PREFIX_LENGTH {
        start.clone()..start
    } else {
        get_terms_with_prefix(&start)
    }
}

/// Returns the terms of the instants or the local times within `seconds`.
pub(super) fn get_time_terms(field: FieldId, tag: Tag, seconds: Range<i64>) -> Range<Term> {
    let encode_bound = |seconds| {
        let (mut term, attoseconds) = (encode_tag(field, tag), 0);
        append_time(
            Time {
                seconds,
                attoseconds,
            },
            &mut term,
        );
        term
    };
    encode_bound(seconds.start)..encode_bound(seconds.end)
}

pub(super) fn get_terms_of_type(field: FieldId, tag: Tag) -> Range<Term> {
    get_terms_with_prefix(&encode_tag(field, tag))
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

/// Returns the end of the shapes that follow `shape` and differ from it only in their paths, or
/// `None` if it has no path.
pub(super) fn find_path_variants_end(shape: &[u8]) -> Option<Term> {
    let (fields, _) = shape[SHAPE_PREFIX.len()..].as_chunks();
    let index = fields.iter().position(|&field| field >= FIRST_PATH_FIELD)?;
    let mut end = Term::from_slice(&shape[..SHAPE_PREFIX.len() + size_of_val(&fields[..index])]);
    end.push(0xff);
    Some(end)
}

/// Returns whether rows with the term `shape` have the field.
pub(super) fn has_field(shape: &[u8], field: FieldId) -> bool {
    shape.as_chunks().0.contains(&field)
}
