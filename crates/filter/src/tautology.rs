//! Recognizes filters that every possible row passes, such as `a = 1 or a != 1`.
//!
//! The search looks for a *counterexample*: results of the conditions that fail the filter, and for
//! each attribute a *witness*, a value that has those results. Witnesses are tested by the code that
//! tests rows, so the search errs only toward finding no counterexample.
//!
//! It first assumes the results that need no choice. An attribute stays missing unless one of them
//! requires a value, and the search branches only on the choices that missing attributes do not
//! satisfy. Most long filters therefore need few branches or none.

use std::cell::Cell;
use std::collections::HashMap;

use tidegate_core::{Error, Result};

use crate::candidates::{has_candidate, list_values_with_key};
use crate::expression::{Comparison, Condition, Expression, are_arrays_equal};
use crate::scalar::Scalar;
use crate::value::{Operand, RowValue};

/// The steps after which the search fails, since the problem is coNP-complete. A step costs about as
/// much as comparing two conditions.
const MAX_STEPS: usize = 1 << 22;
/// The steps of looking an attribute up by its name.
const LOOKUP_STEPS: usize = 4;
/// The steps of a consistency check, apart from its comparisons.
const CHECK_STEPS: usize = 32;
/// The steps of creating a candidate, apart from copying its text.
const CANDIDATE_STEPS: usize = 4;
/// The bytes of a string that are copied or compared in one step.
const BYTES_PER_STEP: usize = 64;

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

/// Returns whether it finds an attribute that gives all `literals` their results before `steps` is exhausted.
fn is_consistent(literals: &[Literal<'_>], steps: &StepCounter) -> bool {
    if !is_value_required(literals) {
        return true;
    }
    steps.add_steps(CHECK_STEPS + literals.len());
    let mut passed_literals = literals.iter().filter(|literal| literal.result);
    let required_array = (passed_literals.clone()).find_map(|literal| match literal.condition {
        Condition::EqualsArray(elements) => Some(elements),
        _ => None,
    });
    if let Some(elements) = required_array {
        return (literals.iter())
            .all(|literal| test_array(literal.condition, elements, steps) == literal.result)
            && !steps.is_exhausted();
    }
    // The attribute is an array with a witness for each condition that must hold, and with an empty
    // object, so that it equals no array.
    let failures = list_failures(literals, steps);
    !failures.contains(&&Condition::Exists)
        && passed_literals.all(|literal| has_witness(literal, &failures, steps))
}

/// Returns the conditions that must fail, without the ranges that lie within others.
fn list_failures<'a>(literals: &[Literal<'a>], steps: &StepCounter) -> Vec<&'a Condition> {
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
    ranges.extend(failures);
    ranges
}

/// Returns whether it finds a value that satisfies the condition of `literal` and none of `failures`.
fn has_witness(literal: &Literal<'_>, failures: &[&Condition], steps: &StepCounter) -> bool {
    // Accepting a candidate ends the search, as the exhaustion of `steps` must.
    let is_witness = |value: &Operand| {
        steps.add_steps(CANDIDATE_STEPS);
        steps.is_exhausted()
            || test_value(literal.condition, value, steps)
                && !(failures.iter()).any(|failed| test_value(failed, value, steps))
    };
    let is_excluded_key = |key: &Scalar<'static>| {
        steps.add_steps(failures.len());
        let has_key = |failed: &&Condition| matches!(failed, Condition::In(keys) if keys.binary_search(key).is_ok());
        failures.iter().any(has_key)
    };
    let is_found = match literal.condition {
        Condition::Compare(..) | Condition::Match(_) => {
            has_candidate(literal.condition, failures, is_excluded_key, is_witness)
        }
        Condition::In(keys) => {
            let start = literal.key_index.get();
            (start..keys.len()).chain(0..start).any(|index| {
                literal.key_index.set(index);
                list_values_with_key(&keys[index]).iter().any(is_witness)
            })
        }
        Condition::Exists => true,
        Condition::EqualsArray(_) | Condition::InDigests(_) => false,
    };
    is_found && !steps.is_exhausted()
}

/// Returns whether an array of exactly `elements` satisfies `condition`, or any result once `steps`
/// is exhausted.
fn test_array(condition: &Condition, elements: &[Operand], steps: &StepCounter) -> bool {
    let mut elements = elements.iter().take_while(|_| !steps.is_exhausted());
    match condition {
        Condition::Exists => true,
        Condition::EqualsArray(operands) => {
            let elements = elements.inspect(|_| steps.add_steps(1));
            are_arrays_equal(elements.map(RowValue::from_operand).map(Some), operands)
        }
        _ => elements.any(|element| test_value(condition, element, steps)),
    }
}

fn test_value(condition: &Condition, value: &Operand, steps: &StepCounter) -> bool {
    let size_bytes = match &value.scalar {
        Scalar::String(text) => text.len(),
        _ => 0,
    };
    steps.add_steps(match condition {
        Condition::Match(_) => CANDIDATE_STEPS + size_bytes,
        _ => 1 + size_bytes / BYTES_PER_STEP,
    });
    condition.matches_value(&RowValue::from_operand(value))
}

/// Returns true only if the range `conclusion` has every value of the range `premise`.
fn is_implied(premise: &Condition, conclusion: &Condition) -> bool {
    let is_lower_bound =
        |comparison| matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual);
    match (premise, conclusion) {
        _ if premise == conclusion => true,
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
