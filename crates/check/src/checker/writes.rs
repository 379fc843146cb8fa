//! Groups the copies of each write and decides whether and when it committed.
//!
//! A write is committed if a copy was acknowledged or a read returned one of its versions. It is
//! refused if one copy got a final refusal, or no copy can have applied. Otherwise it is unresolved: it may have committed
//! at any timestamp above a lower bound, or never.

use std::collections::{HashMap, HashSet};

use super::real_time::RevealedTimestamps;
use super::report::{Promise, Report};
use crate::history::{
    ALIAS, AnswerBody, Exchange, Failure, History, Mutation, Operation, Query, Timestamp,
};
use crate::rows::{Key, Version};

/// All copies of one `request_id`.
pub(super) struct Write<'history> {
    /// The copy that was sent first.
    pub first_copy: &'history Operation,
    pub mutation: &'history Mutation,
    pub outcome: Outcome,
    pub deleted_count: Option<u64>,
    /// A copy that was refused because of the stored state or its own content.
    pub refusal: Option<(&'history Operation, &'history Failure)>,
    /// The lowest T among the copies.
    pub lowest_token: Timestamp,
    is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outcome {
    Committed(Timestamp),
    Refused,
    /// If the write committed, its timestamp is greater than `lower_bound`.
    Unresolved {
        lower_bound: Timestamp,
    },
}

/// Returns every write in `history` and reports violations of P9, P10 and the refusal rule.
pub(super) fn resolve_writes<'history>(
    history: &'history History,
    acknowledged: &RevealedTimestamps,
    watermarks: &RevealedTimestamps,
    report: &mut Report,
) -> Vec<Write<'history>> {
    let mut writes = group_copies(history, report);
    resolve_from_reads(history, &mut writes, report);

    let mut by_timestamp = HashMap::new();
    for write in &mut writes {
        let copy = write.first_copy;
        let acknowledged_before = acknowledged.get_maximum_before(copy, 0);
        let served_before = watermarks.get_maximum_before(copy, 0);
        match &mut write.outcome {
            Outcome::Refused => {}
            Outcome::Unresolved { lower_bound } => {
                *lower_bound = acknowledged_before.max(served_before);
            }
            &mut Outcome::Committed(timestamp) => {
                if timestamp <= acknowledged_before {
                    let reason = format!(
                        "commit timestamp {timestamp} is not above {acknowledged_before}, which \
                         was acknowledged before the write started"
                    );
                    report.reject(Promise::CommitOrder, copy, reason);
                } else if timestamp <= served_before {
                    let reason = format!(
                        "commit timestamp {timestamp} is not above watermark {served_before}, \
                         which was served before the write started"
                    );
                    report.reject(Promise::Snapshot, copy, reason);
                }
                if let Some(other) = by_timestamp.insert(timestamp, copy) {
                    let reason = format!("commit timestamp {timestamp} is shared with {other:?}");
                    report.reject(Promise::CommitOrder, copy, reason);
                }
            }
        }
    }
    raise_lower_bounds(history, &mut writes);

    for write in &writes {
        let name = match (write.outcome, write.is_acknowledged) {
            (Outcome::Committed(_), true) => "writes_acknowledged",
            (Outcome::Committed(_), false) => "writes_resolved_by_reads",
            (Outcome::Refused, _) => "writes_refused",
            (Outcome::Unresolved { .. }, _) => "writes_unresolved",
        };
        report.add_to_statistic(name, 1);
    }
    writes
}

fn group_copies<'history>(history: &'history History, report: &mut Report) -> Vec<Write<'history>> {
    let mut copies: Vec<_> = history
        .operations
        .iter()
        .filter_map(|operation| match &operation.exchange {
            Exchange::Write {
                request_id,
                mutation,
                result,
            } => Some((*request_id, operation, mutation, result)),
            Exchange::Read { .. } => None,
        })
        .collect();
    copies.sort_unstable_by_key(|&(request_id, operation, ..)| (request_id, operation.start_us));

    let mut writes = Vec::new();
    for group in copies.chunk_by(|left, right| left.0 == right.0) {
        let (_, first_copy, mutation, _) = group[0];
        let tokens = group
            .iter()
            .map(|(_, copy, ..)| copy.sent_token.unwrap_or(0));
        let mut write = Write {
            first_copy,
            mutation,
            outcome: Outcome::Refused,
            deleted_count: group.iter().find_map(|(_, copy, ..)| copy.deleted_count),
            refusal: None,
            lowest_token: tokens.min().unwrap_or(0),
            is_acknowledged: false,
        };
        report.add_to_statistic("write_copies_repeated", group.len() - 1);
        let omits_request_id =
            matches!(mutation, Mutation::Rows(changes) if changes.omits_request_id);
        report.add_to_statistic("writes_without_request_id", omits_request_id.into());
        let mut may_have_applied = false;
        for &(_, copy, _, result) in group {
            if let (Some(first), Some(count)) = (write.deleted_count, copy.deleted_count)
                && first != count
            {
                let reason = format!("copies report deleted_count {first} and {count}");
                report.reject(Promise::AtMostOnce, copy, reason);
            }
            match (result, write.outcome) {
                (&Ok(timestamp), Outcome::Committed(first)) if timestamp != first => {
                    let reason = format!("copies committed at {first} and {timestamp}");
                    report.reject(Promise::AtMostOnce, copy, reason);
                }
                (&Ok(timestamp), _) => write.outcome = Outcome::Committed(timestamp),
                (Err(failure), _) if failure.is_final() => write.refusal = Some((copy, failure)),
                (Err(failure), _) => may_have_applied |= failure.is_indefinite(),
            }
        }
        let is_invalid = matches!(mutation, Mutation::Rows(changes) if changes.is_invalid);
        match (write.outcome, write.refusal) {
            (Outcome::Committed(timestamp), Some((copy, _))) => {
                let reason = format!("this copy was refused, but another committed at {timestamp}");
                report.reject(Promise::AtMostOnce, copy, reason);
                write.refusal = None;
            }
            (Outcome::Refused, None) if may_have_applied && !is_invalid => {
                write.outcome = Outcome::Unresolved { lower_bound: 0 };
            }
            _ => {}
        }
        write.is_acknowledged = matches!(write.outcome, Outcome::Committed(_));
        writes.push(write);
    }
    writes
}

/// Compares the commit timestamp of every returned version with the outcome of its write.
fn resolve_from_reads(history: &History, writes: &mut [Write<'_>], report: &mut Report) {
    let mut write_by_version = HashMap::<Version, usize>::new();
    for (index, write) in writes.iter().enumerate() {
        if let Mutation::Rows(changes) = write.mutation {
            write_by_version.extend(
                changes
                    .iterate_versions()
                    .map(|(_, version)| (version, index)),
            );
        }
    }
    for operation in &history.operations {
        let Exchange::Read {
            result: Ok(answer), ..
        } = &operation.exchange
        else {
            continue;
        };
        let mut observe = |version: Version, timestamp: Timestamp| {
            let Some(&index) = write_by_version.get(&version) else {
                return;
            };
            let write = &mut writes[index];
            match write.outcome {
                Outcome::Unresolved { .. } => write.outcome = Outcome::Committed(timestamp),
                Outcome::Committed(expected) if expected == timestamp => {}
                Outcome::Committed(expected) => {
                    let reason =
                        format!("version {version} committed at {expected} and at {timestamp}");
                    report.reject(Promise::AtMostOnce, operation, reason);
                }
                Outcome::Refused => {
                    let reason = format!(
                        "version {version} is visible, but every copy of {:?} was refused",
                        write.first_copy
                    );
                    report.reject(Promise::RefusedWrite, operation, reason);
                    // Report the cause once, not again as an unknown version in every later read.
                    write.outcome = Outcome::Committed(timestamp);
                }
            }
        };
        match &answer.body {
            AnswerBody::Rows(rows) | AnswerBody::Page(rows, _) => {
                rows.iter()
                    .for_each(|row| observe(row.attributes, row.commit_timestamp));
            }
            AnswerBody::Hits(hits) => {
                for hit in hits.iter().flatten() {
                    if let Some(version) = hit.attributes {
                        observe(version, hit.commit_timestamp);
                    }
                }
            }
            AnswerBody::NotFound | AnswerBody::Settings(_) | AnswerBody::Count(_) => {}
        }
    }
}

/// Uses absent rows to show that an unresolved write had not committed by some watermark.
///
/// If nothing can have removed a row that the write upserts, a get that omits the row at W proves
/// that the write is not at or below W.
fn raise_lower_bounds(history: &History, writes: &mut [Write<'_>]) {
    let mut removable_rows = HashSet::<(u8, Key)>::new();
    let mut dropped_collections = HashSet::new();
    let mut delete_filters = HashSet::new();
    let mut unresolved_by_row = HashMap::<(u8, Key), Vec<usize>>::new();
    for (index, write) in writes.iter().enumerate() {
        let collection = write.first_copy.collection;
        match write.mutation {
            Mutation::Create(_)
            | Mutation::RebuildIndex(_)
            | Mutation::SetTextAttributes(_)
            | Mutation::SetAlias(_) => {}
            Mutation::Drop => {
                dropped_collections.insert(collection);
            }
            Mutation::Rows(changes) => {
                removable_rows.extend(changes.deletes.iter().map(|&key| (collection, key)));
                delete_filters.extend(changes.delete_filter);
                if matches!(write.outcome, Outcome::Unresolved { .. }) {
                    for &(key, _) in &changes.upserts {
                        unresolved_by_row
                            .entry((collection, key))
                            .or_default()
                            .push(index);
                    }
                }
            }
        }
    }
    let unresolved_keys: HashSet<Key> = unresolved_by_row.keys().map(|&(_, key)| key).collect();
    for write in writes.iter() {
        let Mutation::Rows(changes) = write.mutation else {
            continue;
        };
        for (key, version) in changes.iterate_versions() {
            if unresolved_keys.contains(&key)
                && delete_filters.iter().any(|filter| filter.matches(version))
            {
                removable_rows.insert((write.first_copy.collection, key));
            }
        }
    }
    // A write through the alias may have changed any collection.
    unresolved_by_row.retain(|&(collection, key), _| {
        collection != ALIAS
            && !dropped_collections.contains(&collection)
            && [collection, ALIAS]
                .iter()
                .all(|&name| !removable_rows.contains(&(name, key)))
    });

    for operation in &history.operations {
        let Exchange::Read {
            query: Query::Get(keys),
            result: Ok(answer),
            ..
        } = &operation.exchange
        else {
            continue;
        };
        let (AnswerBody::Rows(rows), Some(watermark)) = (&answer.body, answer.watermark) else {
            continue;
        };
        for &key in keys {
            let Some(indexes) = unresolved_by_row.get(&(operation.collection, key)) else {
                continue;
            };
            if rows.iter().any(|row| row.key == key) {
                continue;
            }
            for &index in indexes {
                if let Outcome::Unresolved { lower_bound } = &mut writes[index].outcome {
                    *lower_bound = watermark.max(*lower_bound);
                }
            }
        }
    }
}
