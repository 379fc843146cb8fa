//! Recognizes filters that every possible row passes, such as `a = 1 or a != 1`.
//!
//! The search looks for a *counterexample*: results of the conditions that fail the filter and do not
//! contradict each other. It errs only toward finding one.

use std::collections::HashMap;

use crate::expression::{Comparison, Condition, Expression};
use crate::scalar::Scalar;

/// The steps after which a counterexample is assumed, since the problem is coNP-complete.
const MAX_STEPS: usize = 1 << 17;

/// A condition, and the result that it must have.
type Literal<'a> = (&'a Condition, bool);

/// A stack of operands that must each have `result`.
#[derive(Clone, Copy)]
struct Goals<'a, 'b> {
    operands: &'a [Expression],
    result: bool,
    next: Option<&'b Goals<'a, 'b>>,
}

struct Search<'a> {
    literals: HashMap<&'a str, Vec<Literal<'a>>>,
    step_count: usize,
}

pub(crate) fn is_tautology(expression: &Expression) -> bool {
    let mut search = Search {
        literals: HashMap::new(),
        step_count: 0,
    };
    !search.can_satisfy(Goals {
        operands: std::slice::from_ref(expression),
        result: false,
        next: None,
    })
}

impl<'a> Search<'a> {
    fn can_satisfy(&mut self, mut goals: Goals<'a, '_>) -> bool {
        let (mut expression, operands) = loop {
            match (goals.operands.split_first(), goals.next) {
                (Some(split), _) => break split,
                (None, Some(next)) => goals = *next,
                (None, None) => return true,
            }
        };
        self.step_count += 1;
        if self.step_count > MAX_STEPS {
            return true;
        }
        let (mut result, remaining) = (goals.result, Goals { operands, ..goals });
        while let Expression::Not(operand) = expression {
            (expression, result) = (operand, !result);
        }
        let add_goals = |operands| Goals {
            operands,
            result,
            next: Some(&remaining),
        };
        match (expression, result) {
            (Expression::And(operands), true) | (Expression::Or(operands), false) => {
                self.can_satisfy(add_goals(operands))
            }
            (Expression::And(operands), false) | (Expression::Or(operands), true) => operands
                .chunks(1)
                .any(|operand| self.can_satisfy(add_goals(operand))),
            (Expression::Attribute { name, condition }, _) => {
                let literals = self.literals.entry(name).or_default();
                literals.push((condition, result));
                let is_satisfied =
                    is_consistent(literals, &mut self.step_count) && self.can_satisfy(remaining);
                self.literals.entry(name).or_default().pop();
                is_satisfied
            }
            (Expression::Not(_), _) => unreachable!("the loop has removed the negations"),
        }
    }
}

/// Returns false only if no attribute gives all `literals` their results.
fn is_consistent(literals: &[Literal<'_>], step_count: &mut usize) -> bool {
    let holds_if_missing =
        |&(condition, result): &Literal| condition.matches_missing_attribute() == result;
    if literals.iter().all(holds_if_missing) {
        *step_count += literals.len() / 16;
        return true;
    }
    let iter_conditions = |expected| {
        let literals = literals.iter().filter(move |literal| literal.1 == expected);
        literals.map(|literal| literal.0)
    };
    *step_count += literals.len() * literals.len() / 16;
    let failures = Vec::from_iter(iter_conditions(false).map(|failed| {
        close_range(failed, |key| {
            iter_conditions(false).any(|other| matches_key(other, key))
        })
    }));
    let mut is_excluded = |implies: &dyn Fn(&Condition) -> bool| {
        *step_count += literals.len();
        *step_count <= MAX_STEPS && failures.iter().any(implies)
    };
    // An array can have a separate element for each condition that must hold.
    !is_excluded(&|failed| *failed == Condition::Exists)
        && !iter_conditions(true).any(|passed| match passed {
            _ if is_empty_range(passed) => true,
            _ if is_excluded(&|failed| is_implied(passed, failed)) => true,
            Condition::In(keys) => keys
                .iter()
                .all(|key| is_excluded(&|failed| matches_key(failed, key))),
            // Two failed ranges can together cover the type of `bound`.
            Condition::Compare(_, bound) => failures
                .iter()
                .filter_map(|failed| invert_range(failed, &bound.scalar))
                .any(|range| is_excluded(&|failed| is_implied(&range, failed))),
            _ => false,
        })
}

/// Returns whether `condition` is a range beyond the least or the greatest value of a type.
fn is_empty_range(condition: &Condition) -> bool {
    let Condition::Compare(comparison, bound) = condition else {
        return false;
    };
    match (comparison, &bound.scalar) {
        (Comparison::Less, Scalar::String(text)) => text.is_empty(),
        (Comparison::Less, Scalar::Boolean(value)) => !value,
        (Comparison::Greater, Scalar::Boolean(value)) => *value,
        _ => false,
    }
}

/// Returns `condition`, with its bound included if it is a range and `is_included` accepts that bound.
fn close_range(condition: &Condition, is_included: impl Fn(&Scalar<'static>) -> bool) -> Condition {
    let mut condition = condition.clone();
    if let Condition::Compare(comparison, bound) = &mut condition
        && bound.typed.is_none()
        && is_included(&bound.scalar)
    {
        *comparison = match comparison {
            Comparison::Greater | Comparison::GreaterOrEqual => Comparison::GreaterOrEqual,
            Comparison::Less | Comparison::LessOrEqual => Comparison::LessOrEqual,
        };
    }
    condition
}

/// Returns the range of the other values, if `condition` is a range of the type of `value`.
fn invert_range(condition: &Condition, value: &Scalar<'_>) -> Option<Condition> {
    let Condition::Compare(comparison, bound) = condition else {
        return None;
    };
    let inverse = match comparison {
        Comparison::Greater => Comparison::LessOrEqual,
        Comparison::GreaterOrEqual => Comparison::Less,
        Comparison::Less => Comparison::GreaterOrEqual,
        Comparison::LessOrEqual => Comparison::Greater,
    };
    bound
        .scalar
        .has_same_type(value)
        .then(|| Condition::Compare(inverse, bound.clone()))
}

/// Returns true only if `conclusion` holds for every value that satisfies `premise`.
fn is_implied(premise: &Condition, conclusion: &Condition) -> bool {
    let is_lower_bound =
        |comparison| matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual);
    match (premise, conclusion) {
        _ if premise == conclusion => true,
        (Condition::Match(first), Condition::Match(second)) => {
            // Both sets have the same order.
            let mut terms = first.iter();
            second.iter().all(|term| terms.any(|other| other == term))
        }
        (Condition::Compare(first, first_bound), Condition::Compare(second, second_bound)) => {
            let is_within = |first_bound: &Scalar, second_bound| {
                second.accepts_ordering(first_bound.compare_within_type(second_bound))
            };
            // A value is compared as typed or as text, so both orders must agree.
            let is_typed_within = match (&first_bound.typed, &second_bound.typed) {
                (Some(first_bound), Some(second_bound)) => is_within(first_bound, second_bound),
                (first, second) => first.is_none() && second.is_none(),
            };
            is_lower_bound(*first) == is_lower_bound(*second)
                && is_typed_within
                && is_within(&first_bound.scalar, &second_bound.scalar)
        }
        _ => false,
    }
}

/// Returns true only if `condition` holds for every value that equals `key`.
fn matches_key(condition: &Condition, key: &Scalar<'static>) -> bool {
    match condition {
        Condition::In(keys) => keys.binary_search(key).is_ok(),
        Condition::Compare(comparison, bound) if bound.typed.is_none() => {
            comparison.accepts_ordering(key.compare_within_type(&bound.scalar))
        }
        _ => false,
    }
}
