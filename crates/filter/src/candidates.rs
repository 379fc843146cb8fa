//! Proposes values that may satisfy one condition and fail some others.
//!
//! The least such value of a range is the least of its type or a bound, or follows one of those
//! and the excluded keys after it. The caller tests each candidate, so a wrong one does no harm.

use std::iter::successors;

use crate::expression::Condition;
use crate::scalar::{Number, Scalar};
use crate::typed_value::TypedValue;
use crate::value::Operand;

/// Returns values whose [key](crate::value::RowValue::get_key) is `key`. Of a date-time it returns
/// only the spellings that are about the least and the greatest as text, and that in UTC.
pub(crate) fn list_values_with_key(key: &Scalar<'static>) -> Vec<Operand> {
    match key {
        Scalar::String(text) => vec![create_string_value(text.to_string())],
        Scalar::Typed(TypedValue::LargeInteger(integer)) => vec![Operand {
            scalar: Scalar::Number(integer.get_nearest()),
            typed: Some(key.clone()),
        }],
        Scalar::Typed(value) => {
            Vec::from_iter((value.list_spellings().into_iter()).map(create_string_value))
        }
        _ => vec![Operand {
            scalar: key.clone(),
            typed: None,
        }],
    }
}

fn create_string_value(text: String) -> Operand {
    Operand {
        typed: TypedValue::parse_string(&text).map(Scalar::Typed),
        scalar: Scalar::String(text.into()),
    }
}

/// Returns whether `is_witness` accepts one of the candidates for `condition`, which is a `Compare`
/// or a `Match`. `failures` are the conditions that the value must fail. `is_excluded_key` returns
/// whether one of their lists has a key.
pub(crate) fn has_candidate(
    condition: &Condition,
    failures: &[&Condition],
    is_excluded_key: impl Fn(&Scalar<'static>) -> bool,
    is_witness: impl Fn(&Operand) -> bool,
) -> bool {
    let (least, suffix) = match condition {
        Condition::Compare(_, bound) => (get_least_value(&bound.scalar), None),
        Condition::Match(terms) => {
            let terms = terms.iter().flat_map(|term| ["\0", term]);
            (Scalar::String("".into()), Some(String::from_iter(terms)))
        }
        _ => unreachable!("only a range or a match has unlisted values"),
    };
    let has_witness_at = |start: Scalar<'static>| {
        let has_witness = |key: &_| list_values_with_key(key).iter().any(&is_witness);
        let get_next_key = |key: &_| is_excluded_key(key).then(|| get_successor(key))?;
        has_witness(&start)
            || successors(get_successor(&start), get_next_key).any(|key| has_witness(&key))
    };
    let has_witness_from = |start: Scalar<'static>| match (&start, &suffix) {
        (Scalar::String(text), Some(suffix)) => {
            has_witness_at(Scalar::String(format!("{text}{suffix}").into()))
                || has_witness_at(start)
        }
        _ => has_witness_at(start),
    };
    let bounds = [condition].into_iter().chain(failures.iter().copied());
    let bounds = bounds.filter_map(|condition| match condition {
        Condition::Compare(_, bound) if bound.scalar.has_same_type(&least) => Some(bound),
        _ => None,
    });
    let keys = bounds.flat_map(|bound| [&bound.scalar].into_iter().chain(&bound.typed));
    let mut starts = [&least].into_iter().chain(keys);
    starts.clone().cloned().any(has_witness_from)
        || starts.any(|start| match start {
            Scalar::String(text) => {
                iter_later_strings(text).any(|text| has_witness_from(Scalar::String(text.into())))
            }
            _ => false,
        })
}

/// Returns strings above `text` that lack some of its terms, which its successors all have.
fn iter_later_strings(text: &str) -> impl Iterator<Item = String> {
    let increment_character = |(offset, character): (usize, char)| {
        let next = (character..=char::MAX).nth(1)?;
        Some(format!("{}{next}", &text[..offset]))
    };
    (text.char_indices().filter_map(increment_character)).chain([format!("{text}0")])
}

fn get_least_value(value: &Scalar<'static>) -> Scalar<'static> {
    match value {
        Scalar::Boolean(_) => Scalar::Boolean(false),
        Scalar::Number(_) => Scalar::Number(Number::MIN),
        _ => Scalar::String("".into()),
    }
}

/// Returns the least value above `key` that has its type.
fn get_successor(key: &Scalar<'static>) -> Option<Scalar<'static>> {
    match key {
        Scalar::Null | Scalar::Boolean(true) => None,
        Scalar::Boolean(false) => Some(Scalar::Boolean(true)),
        Scalar::Number(number) => number.get_successor().map(Scalar::Number),
        Scalar::String(text) => Some(Scalar::String(format!("{text}\0").into())),
        Scalar::Typed(value) => value.get_successor().map(Scalar::Typed),
    }
}
