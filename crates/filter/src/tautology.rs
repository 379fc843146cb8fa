//! Recognizes filters that every possible row passes, such as `a = 1 or a != 1`.
//!
//! The search looks for a *counterexample*: results of the conditions that fail the filter and do not
//! contradict each other. It errs only toward finding one.
//!
//! It first assumes the results that need no choice. An attribute stays missing unless one of them
//! requires a value, and the search branches only on the choices that missing attributes do not
//! satisfy. Most long filters therefore need few branches or none.

use std::cell::Cell;
use std::collections::HashMap;

use tidegate_core::{Error, Result};

use crate::expression::{Comparison, Condition, Expression};
use crate::scalar::Scalar;

/// The steps after which the search fails, since the problem is coNP-complete. A step costs about as
/// much as comparing two conditions.
const MAX_STEPS: usize = 1 << 22;
/// The steps of looking an attribute up by its name.
const LOOKUP_STEPS: usize = 4;
/// The steps of a consistency check, apart from its comparisons.
const CHECK_STEPS: usize = 32;

/// A condition, and the result that it must have.
struct Literal<'a> {
    condition: &'a Condition,
    result: bool,
    /// Whether this literal or an earlier one rules out that the attribute is missing.
    is_value_required: bool,
    /// For an `In` list, the key that satisfied the last check. The next one starts there.
    key_index: Cell<usize>,
}

/// Operands of which at least one must have `result`.
#[derive(Clone, Copy)]
struct Choice<'a> {
    operands: &'a [Expression],
    result: bool,
}

#[derive(Default)]
struct StepCounter(Cell<usize>);

impl StepCounter {
    fn add_steps(&self, step_count: usize) {
        self.0.set(self.0.get() + step_count);
    }

    fn is_exhausted(&self) -> bool {
        self.0.get() > MAX_STEPS
    }
}

#[derive(Default)]
struct Search<'a> {
    literals: HashMap<&'a str, Vec<Literal<'a>>>,
    /// The choices on which the search has not branched.
    choices: Vec<Choice<'a>>,
    steps: StepCounter,
}

pub(crate) fn is_tautology(expression: &Expression) -> Result<bool> {
    let mut search = Search::default();
    match search.can_satisfy(expression, false) {
        false if search.steps.is_exhausted() => Err(Error::invalid_argument(
            "filter is too complex to verify that it does not match every row; \
             send its alternatives in separate requests",
        )),
        has_counterexample => Ok(!has_counterexample),
    }
}

impl<'a> Search<'a> {
    /// Returns whether `expression` can have `result` together with the literals and choices so far.
    /// It returns false once the steps are exhausted.
    fn can_satisfy(&mut self, expression: &'a Expression, result: bool) -> bool {
        if self.steps.is_exhausted() {
            return false;
        }
        let (choice_count, mut names) = (self.choices.len(), Vec::new());
        self.assume_result(expression, result, &mut names);
        names.sort_unstable();
        let is_satisfied = names
            .chunk_by(|left, right| left == right)
            .all(|names| is_consistent(&self.literals[names[0]], &self.steps))
            && self.can_satisfy_choices();
        self.choices.truncate(choice_count);
        for name in names {
            self.literals.entry(name).or_default().pop();
        }
        is_satisfied
    }

    fn can_satisfy_choices(&mut self) -> bool {
        let is_open = |choice: &Choice<'_>| {
            let mut operands = choice.operands.iter();
            !operands.any(|operand| self.holds_if_missing(operand, choice.result))
        };
        let Some(index) = self.choices.iter().rposition(is_open) else {
            return true;
        };
        let choice = self.choices.remove(index);
        let mut operands = choice.operands.iter();
        let is_satisfied = operands.any(|operand| self.can_satisfy(operand, choice.result));
        self.choices.insert(index, choice);
        is_satisfied
    }

    /// Adds the literals and choices that give `expression` its `result`, and appends the attribute
    /// of each literal to `names`.
    fn assume_result(
        &mut self,
        expression: &'a Expression,
        result: bool,
        names: &mut Vec<&'a str>,
    ) {
        self.steps.add_steps(2 * LOOKUP_STEPS);
        match (expression, result) {
            (Expression::Not(operand), _) => self.assume_result(operand, !result, names),
            (Expression::And(operands), true) | (Expression::Or(operands), false) => {
                for operand in operands {
                    self.assume_result(operand, result, names);
                }
            }
            (Expression::And(operands), false) | (Expression::Or(operands), true) => {
                self.choices.push(Choice { operands, result });
            }
            (Expression::Attribute { name, condition }, _) => {
                let is_value_required = !self.holds_if_missing(expression, result);
                self.literals.entry(name).or_default().push(Literal {
                    condition,
                    result,
                    is_value_required,
                    key_index: Cell::new(0),
                });
                names.push(name);
            }
        }
    }

    /// Returns whether the attributes that can be missing suffice to give `expression` its `result`.
    fn holds_if_missing(&self, expression: &Expression, result: bool) -> bool {
        self.steps.add_steps(LOOKUP_STEPS);
        let holds = |operand| self.holds_if_missing(operand, result);
        match (expression, result) {
            (Expression::Not(operand), _) => self.holds_if_missing(operand, !result),
            (Expression::And(operands), true) | (Expression::Or(operands), false) => {
                operands.iter().all(holds)
            }
            (Expression::And(operands), false) | (Expression::Or(operands), true) => {
                operands.iter().any(holds)
            }
            (Expression::Attribute { name, condition }, _) => {
                condition.matches_missing_attribute() == result
                    && !(self.literals.get::<str>(name))
                        .is_some_and(|literals| is_value_required(literals))
            }
        }
    }
}

fn is_value_required(literals: &[Literal<'_>]) -> bool {
    literals.last().is_some_and(|last| last.is_value_required)
}

/// Returns false only if no attribute gives all `literals` their results, or `steps` is exhausted.
fn is_consistent(literals: &[Literal<'_>], steps: &StepCounter) -> bool {
    if !is_value_required(literals) {
        return true;
    }
    steps.add_steps(CHECK_STEPS + literals.len());
    let (mut failures, mut ranges) = (Vec::new(), Vec::new());
    for literal in literals.iter().filter(|literal| !literal.result) {
        let failed = literal.condition;
        if !matches!(failed, Condition::Compare(..)) {
            failures.push(failed);
            continue;
        }
        // Only the widest ranges matter, which are usually two for each type.
        steps.add_steps(2 * ranges.len());
        if !ranges.iter().any(|&range| is_implied(failed, range)) {
            ranges.retain(|&range| !is_implied(range, failed));
            ranges.push(failed);
        }
    }
    let ranges = Vec::from_iter(ranges.iter().map(|range| {
        close_range(range, |key| {
            steps.add_steps(failures.len() + ranges.len());
            let mut others = failures.iter().chain(&ranges);
            others.any(|other| matches_key(other, key))
        })
    }));
    failures.extend(&ranges);
    let is_excluded = |implies: &dyn Fn(&Condition) -> bool| {
        steps.add_steps(1 + failures.len());
        steps.is_exhausted() || failures.iter().any(|failed| implies(failed))
    };
    let is_impossible = |literal: &Literal<'_>| match literal.condition {
        passed if is_empty_range(passed) => true,
        passed if is_excluded(&|failed| is_implied(passed, failed)) => true,
        Condition::In(keys) => {
            let start = literal.key_index.get();
            (start..keys.len()).chain(0..start).all(|index| {
                literal.key_index.set(index);
                is_excluded(&|failed| matches_key(failed, &keys[index]))
            })
        }
        // Two failed ranges can together cover the type of `bound`.
        Condition::Compare(_, bound) => ranges
            .iter()
            .filter_map(|failed| invert_range(failed, &bound.scalar))
            .any(|range| is_excluded(&|failed| is_implied(&range, failed))),
        _ => false,
    };
    // An array can have a separate element for each condition that must hold.
    !is_excluded(&|failed| *failed == Condition::Exists)
        && !(literals.iter()).any(|literal| literal.result && is_impossible(literal))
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
