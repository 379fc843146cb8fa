//! Checks that need no row data: watermarks, tokens, freshness, `on_lag` and error codes.

use std::collections::HashMap;

use super::real_time::RevealedTimestamps;
use super::report::{Promise, Report};
use crate::history::{
    Answer, Exchange, Failure, History, Mutation, OnLag, Operation, Query, ReadOptions, Timestamp,
};

const DEFAULT_MAX_STALENESS_MS: u32 = 5000;

/// Checks each operation against its own token and the writes acknowledged before it.
pub(super) fn check_envelopes(
    history: &History,
    acknowledged: &RevealedTimestamps,
    report: &mut Report,
) {
    for operation in &history.operations {
        if !operation.unnamed_own_keys.is_empty() {
            report.reject(
                Promise::OwnWrite,
                operation,
                "the returned token omits own rows".into(),
            );
        }
        match &operation.exchange {
            Exchange::Write {
                mutation, result, ..
            } => {
                check_write_response(operation, mutation, result, report);
            }
            Exchange::Read {
                options,
                query,
                result: Ok(answer),
            } => {
                if let Some(watermark) = answer.watermark.filter(|_| *query != Query::Dump) {
                    check_returned_token(operation, watermark, report);
                }
                check_answer(operation, options, answer, acknowledged, report);
            }
            Exchange::Read {
                result: Err(failure),
                ..
            } => {
                report.add_to_statistic("reads_failed", 1);
                let is_allowed = matches!(
                    failure,
                    Failure::NotSent
                        | Failure::NoResponse
                        | Failure::NotReady
                        | Failure::Overloaded
                );
                if !is_allowed {
                    let reason = format!("a valid read got {failure:?}");
                    report.reject(Promise::Contract, operation, reason);
                }
            }
        }
    }
    check_session_order(history, report);
}

fn check_write_response(
    operation: &Operation,
    mutation: &Mutation,
    result: &Result<Timestamp, Failure>,
    report: &mut Report,
) {
    let is_invalid = matches!(mutation, Mutation::Rows(changes) if changes.is_invalid);
    let is_allowed = match result {
        &Ok(timestamp) => {
            check_returned_token(operation, timestamp, report);
            !is_invalid
        }
        Err(Failure::InvalidArgument(_)) => is_invalid,
        Err(Failure::AlreadyExists) => matches!(mutation, Mutation::Create(_)),
        Err(Failure::FailedPrecondition) => matches!(mutation, Mutation::Rows(_)),
        Err(Failure::NotFound) => {
            !matches!(mutation, Mutation::Create(_) | Mutation::SetAlias(Some(_)))
        }
        Err(Failure::NotReady | Failure::Malformed(_)) => false,
        Err(_) => true,
    };
    if !is_allowed {
        report.reject(
            Promise::Contract,
            operation,
            format!("this write must not get {result:?}"),
        );
    }
}

fn check_returned_token(operation: &Operation, timestamp: Timestamp, report: &mut Report) {
    let required = timestamp.max(operation.sent_token.unwrap_or(0));
    if operation
        .returned_token
        .is_none_or(|returned| returned < required)
    {
        let reason = format!("the returned token does not cover {required}");
        report.reject(Promise::MonotonicSession, operation, reason);
    }
}

fn check_answer(
    operation: &Operation,
    options: &ReadOptions,
    answer: &Answer,
    acknowledged: &RevealedTimestamps,
    report: &mut Report,
) {
    let Some(watermark) = answer.watermark else {
        return report.reject(
            Promise::Watermark,
            operation,
            "the answer has no watermark".into(),
        );
    };
    if let Some(token) = operation.sent_token.filter(|&token| watermark < token) {
        let reason = format!("watermark {watermark} is below token {token}");
        report.reject(Promise::Watermark, operation, reason);
    }

    let mut check_freshness = |promise: Promise, age_ms: u32| {
        let required = acknowledged.get_maximum_before(operation, u64::from(age_ms) * 1000);
        if watermark < required {
            let reason = format!(
                "watermark {watermark} is below {required}, which was acknowledged more than \
                 {age_ms} ms before the read started"
            );
            report.reject(promise, operation, reason);
        }
    };
    if options.is_strong {
        check_freshness(Promise::StrongRead, 0);
        report.add_to_statistic("reads_strong", 1);
    } else {
        let bound_ms = options.max_staleness_ms.unwrap_or(DEFAULT_MAX_STALENESS_MS);
        check_freshness(Promise::StalenessBound, bound_ms);
    }

    if let (Some(served_by), Some(node_id)) = (&answer.served_by, &operation.node_id)
        && served_by != node_id
    {
        report.add_to_statistic("reads_forwarded", 1);
        if options.on_lag != OnLag::Auto {
            let reason = format!(
                "{node_id} forwarded to {served_by} despite {:?}",
                options.on_lag
            );
            report.reject(Promise::NeverSilentlyOld, operation, reason);
        }
    }
}

/// Checks that a read with a token is served at or above the session's earlier answers.
fn check_session_order(history: &History, report: &mut Report) {
    let mut sessions = HashMap::<_, Vec<(&Operation, Timestamp)>>::new();
    for operation in &history.operations {
        if operation.sent_token.is_some()
            && !matches!(
                operation.exchange,
                Exchange::Read {
                    query: Query::Dump,
                    ..
                }
            )
            && let Some(watermark) = super::get_watermark(operation)
        {
            let session = (operation.recorder, operation.session);
            sessions
                .entry(session)
                .or_default()
                .push((operation, watermark));
        }
    }
    for reads in sessions.values() {
        let earlier = RevealedTimestamps::new(reads.iter().copied(), 0);
        for &(operation, watermark) in reads {
            let previous = earlier.get_maximum_before(operation, 0);
            if watermark < previous {
                let reason = format!("watermark {watermark} follows {previous} in one session");
                report.reject(Promise::MonotonicSession, operation, reason);
            }
        }
    }
}
