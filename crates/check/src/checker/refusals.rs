//! Checks that a write refused because of the stored state was refused for a true reason.
//!
//! A refusal has no timestamp. It must be true at some timestamp between the token that was sent
//! and the commit of the next write that started after the refusal arrived.

use std::collections::BTreeMap;

use super::aliases::AliasModel;
use super::model::CollectionModel;
use super::report::{Promise, Report};
use super::writes::{Outcome, Write};
use crate::history::{ALIAS, Failure, Mutation, RowChanges, Timestamp};

pub(super) fn check_refusals(
    writes: &[Write<'_>],
    models: &BTreeMap<u8, CollectionModel>,
    alias: &AliasModel,
    report: &mut Report,
) {
    let mut commits: Vec<_> = writes
        .iter()
        .filter_map(|write| match write.outcome {
            Outcome::Committed(timestamp) => Some((
                (write.first_copy.recorder, write.first_copy.start_us),
                timestamp,
            )),
            _ => None,
        })
        .collect();
    commits.sort_unstable();

    for write in writes {
        let Some((operation, failure)) = write.refusal else {
            continue;
        };
        let first = write.lowest_token;
        let next =
            commits.partition_point(|&(start, _)| start <= (operation.recorder, operation.end_us));
        let last = match commits.get(next) {
            Some(&((recorder, _), timestamp)) if recorder == operation.recorder => timestamp,
            _ => Timestamp::MAX - 1,
        };
        let collection = alias.resolve_throughout(operation.collection, first, last);
        let Some(model) = collection
            .filter(|&name| name != ALIAS)
            .and_then(|name| models.get(&name))
        else {
            continue;
        };
        let holds_other_conditions = |changes: &RowChanges| {
            changes
                .split_other_conditions()
                .is_none_or(|(other, conditions)| {
                    models
                        .get(&other)
                        .is_some_and(|model| model.holds_preconditions(&conditions, first, last))
                })
        };
        let incarnation = model
            .get_incarnation(first)
            .filter(|(lifetime, _)| lifetime.contains(last));
        let Some((_, existing_metric)) = incarnation.filter(|_| model.is_certain(last)) else {
            continue;
        };
        let promise = match (failure, write.mutation) {
            (Failure::NotFound, _) => Promise::NeverSilentlyOld,
            (Failure::AlreadyExists, &Mutation::Create(metric)) if metric == existing_metric => {
                Promise::Contract
            }
            (Failure::FailedPrecondition, Mutation::Rows(changes))
                if model.holds_preconditions(changes, first, last)
                    && holds_other_conditions(changes) =>
            {
                Promise::Precondition
            }
            _ => continue,
        };
        let reason = format!("{failure:?} was not true at any timestamp from {first} to {last}");
        report.reject(promise, operation, reason);
    }
}
