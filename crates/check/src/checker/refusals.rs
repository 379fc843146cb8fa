//! Checks that a write refused because of the stored state was refused for a true reason.
//!
//! A refusal has no timestamp. It must be true at some timestamp between the token that was sent
//! and the commit of the next write that started after the refusal arrived.

use std::collections::BTreeMap;

use super::model::CollectionModel;
use super::report::{Promise, Report};
use super::writes::{Outcome, Write};
use crate::history::{Exchange, Failure, History, Timestamp};

pub(super) fn check_refusals(
    history: &History,
    writes: &[Write<'_>],
    models: &BTreeMap<u8, CollectionModel>,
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

    for operation in &history.operations {
        let Exchange::Write {
            result: Err(failure),
            ..
        } = &operation.exchange
        else {
            continue;
        };
        let model = &models[&operation.collection];
        let first = operation.sent_token.unwrap_or(0);
        let next =
            commits.partition_point(|&(start, _)| start <= (operation.recorder, operation.end_us));
        let last = match commits.get(next) {
            Some(&((recorder, _), timestamp)) if recorder == operation.recorder => timestamp,
            _ => Timestamp::MAX - 1,
        };
        if *failure == Failure::NotFound
            && model.is_certain(last)
            && model
                .get_incarnation(first)
                .is_some_and(|(lifetime, _)| lifetime.contains(last))
        {
            let reason = format!("NOT_FOUND, but the collection existed from {first} to {last}");
            report.reject(Promise::NeverSilentlyOld, operation, reason);
        }
    }
}
