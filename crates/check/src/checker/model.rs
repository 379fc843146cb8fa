//! The state of each collection at every timestamp, replayed from the committed writes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use super::aliases::AliasModel;
use super::report::{Promise, Report};
use super::writes::{Outcome, Write};
use crate::history::{ALIAS, Mutation, RowChanges, Timestamp};
use crate::rows::{Filter, Key, Metric, Version};
use crate::tenants::TENANTS;

/// A half-open interval of timestamps.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lifetime {
    pub commit: Timestamp,
    /// `Timestamp::MAX` if nothing ended it.
    pub expiry: Timestamp,
}

impl Lifetime {
    fn starting_at(commit: Timestamp) -> Self {
        Self {
            commit,
            expiry: Timestamp::MAX,
        }
    }

    pub(super) fn contains(self, timestamp: Timestamp) -> bool {
        self.overlaps(timestamp, timestamp)
    }

    /// Returns whether any timestamp in `first..=last` is inside.
    pub(super) fn overlaps(self, first: Timestamp, last: Timestamp) -> bool {
        self.commit <= last && first < self.expiry
    }
}

/// One version of one row.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowVersion {
    pub key: Key,
    pub vector: Version,
    pub attributes: Version,
    pub lifetime: Lifetime,
}

/// The history of one collection name, through drops and re-creations.
#[derive(Default)]
pub(super) struct CollectionModel {
    /// The periods in which the collection existed, in order.
    incarnations: Vec<(Lifetime, Metric)>,
    /// The versions of each row, in order.
    versions: HashMap<Key, Vec<RowVersion>>,
    /// Above this timestamp, an unresolved write may have changed the row.
    row_certain_through: HashMap<Key, Timestamp>,
    /// Above this timestamp, an unresolved write may have created or dropped the collection.
    certain_through: Option<Timestamp>,
}

/// Replays `writes` in timestamp order. The result is keyed by collection number.
pub(super) fn build_models(
    writes: &[Write<'_>],
    alias: &AliasModel,
    report: &mut Report,
) -> BTreeMap<u8, CollectionModel> {
    let mut models = BTreeMap::<u8, CollectionModel>::new();
    for write in writes {
        models.entry(write.first_copy.collection).or_default();
    }
    let mut committed = Vec::new();
    for write in writes
        .iter()
        .filter(|write| !matches!(write.mutation, Mutation::SetAlias(_)))
    {
        let name = write.first_copy.collection;
        let lower_bound = match write.outcome {
            Outcome::Committed(timestamp) => match alias.resolve(name, timestamp) {
                Some(collection)
                    if TENANTS.contains(&collection)
                        && matches!(write.mutation, Mutation::Create(_)) =>
                {
                    committed.extend(TENANTS.map(|tenant| (timestamp, tenant, write)));
                    continue;
                }
                Some(collection) => {
                    committed.push((timestamp, collection, write));
                    continue;
                }
                None => timestamp - 1,
            },
            Outcome::Unresolved { lower_bound } => lower_bound,
            Outcome::Refused => continue,
        };
        for (_, model) in models
            .iter_mut()
            .filter(|&(&other, _)| [other, ALIAS].contains(&name))
        {
            model.add_uncertainty(write, lower_bound, writes);
        }
    }
    committed.sort_unstable_by_key(|&(timestamp, ..)| timestamp);
    for (timestamp, collection, write) in committed {
        report.add_to_statistic(
            "alias_writes_checked",
            (write.first_copy.collection == ALIAS).into(),
        );
        if let Mutation::Rows(changes) = write.mutation
            && let Some((other, conditions)) = changes.split_other_conditions()
        {
            report.add_to_statistic("other_collection_conditions_checked", 1);
            if let Some(key) = models
                .entry(other)
                .or_default()
                .find_failed_precondition(&conditions, timestamp)
            {
                let reason = format!(
                    "the write committed at {timestamp}, but the condition on key {key} of collection {other} was false"
                );
                report.reject(Promise::Precondition, write.first_copy, reason);
            }
        }
        let model = models.entry(collection).or_default();
        if let (Some(count), Mutation::Rows(changes)) = (write.deleted_count, write.mutation)
            && model.is_certain(timestamp)
        {
            let expected = model.count_deleted_rows(changes, timestamp);
            report.add_to_statistic("deleted_counts_checked", 1);
            if !expected.contains(&count) {
                let reason =
                    format!("deleted_count is {count} at {timestamp}, expected {expected:?}");
                report.reject(Promise::Snapshot, write.first_copy, reason);
            }
        }
        if model.is_certain(timestamp)
            && let Err((promise, reason)) = model.apply_mutation(write.mutation, timestamp)
        {
            let reason = format!("the write committed at {timestamp}, but {reason}");
            report.reject(promise, write.first_copy, reason);
        }
    }
    models
}

fn may_share_collection(left: &Write<'_>, right: &Write<'_>) -> bool {
    let names = [left, right].map(|write| write.first_copy.collection);
    names[0] == names[1] || names.contains(&ALIAS)
}

impl CollectionModel {
    fn add_uncertainty(
        &mut self,
        write: &Write<'_>,
        lower_bound: Timestamp,
        all_writes: &[Write<'_>],
    ) {
        let changes = match write.mutation {
            Mutation::Rows(changes) => changes,
            Mutation::RebuildIndex(_) | Mutation::SetTextAttributes(_) | Mutation::SetAlias(_) => {
                return;
            }
            Mutation::Create(_) | Mutation::Drop => {
                self.certain_through =
                    Some(lower_bound.min(self.certain_through.unwrap_or(u64::MAX)));
                return;
            }
        };
        let mut keys = changes.deletes.clone();
        keys.extend(changes.iterate_versions().map(|(key, _)| key));
        if let Some(filter) = changes.delete_filter {
            for other in all_writes {
                if let Mutation::Rows(other_changes) = other.mutation
                    && may_share_collection(write, other)
                {
                    let versions = other_changes.iterate_versions();
                    keys.extend(
                        versions
                            .filter_map(|(key, version)| filter.matches(version).then_some(key)),
                    );
                }
            }
        }
        for key in keys {
            let bound = self.row_certain_through.entry(key).or_insert(lower_bound);
            *bound = lower_bound.min(*bound);
        }
    }

    /// Applies a committed write, or returns why it cannot have succeeded.
    fn apply_mutation(
        &mut self,
        mutation: &Mutation,
        timestamp: Timestamp,
    ) -> Result<(), (Promise, String)> {
        match (mutation, self.get_metric(timestamp)) {
            (&Mutation::Create(metric), None) => {
                self.incarnations
                    .push((Lifetime::starting_at(timestamp), metric));
            }
            (&Mutation::Create(metric), Some(existing)) if metric == existing => {}
            (Mutation::Create(_), Some(existing)) => {
                return Err((
                    Promise::Snapshot,
                    format!("the collection had metric {existing:?}"),
                ));
            }
            (_, None) => return Err((Promise::Snapshot, "the collection did not exist".into())),
            (
                Mutation::RebuildIndex(_) | Mutation::SetTextAttributes(_) | Mutation::SetAlias(_),
                Some(_),
            ) => {}
            (Mutation::Drop, Some(_)) => {
                let incarnation = self.incarnations.last_mut().map(|(lifetime, _)| lifetime);
                let newest_versions = self.versions.values_mut().filter_map(|row| row.last_mut());
                for lifetime in newest_versions
                    .map(|row| &mut row.lifetime)
                    .chain(incarnation)
                {
                    lifetime.expiry = lifetime.expiry.min(timestamp);
                }
            }
            (Mutation::Rows(changes), Some(_)) => {
                let failed_key = self.find_failed_precondition(changes, timestamp);
                self.apply_row_changes(changes, timestamp);
                if let Some(key) = failed_key {
                    return Err((
                        Promise::Precondition,
                        format!("the precondition on key {key} was false"),
                    ));
                }
            }
        }
        Ok(())
    }

    fn has_matching_row(&self, key: Key, filter: Option<Filter>, timestamp: Timestamp) -> bool {
        let row = self.get_live_version(key, timestamp);
        row.zip(filter)
            .is_some_and(|(row, filter)| filter.matches(row.attributes))
    }

    /// Returns the possible numbers of rows that `changes` deletes, before it is applied.
    fn count_deleted_rows(
        &self,
        changes: &RowChanges,
        timestamp: Timestamp,
    ) -> RangeInclusive<u64> {
        let mut keys: HashSet<Key> = changes.deletes.iter().copied().collect();
        if changes.delete_filter.is_some() {
            keys.extend(self.versions.keys().chain(self.row_certain_through.keys()));
        }
        let (mut certain_count, mut uncertain_count) = (0, 0);
        for key in keys {
            if !self.is_row_certain(key, timestamp) {
                uncertain_count += 1;
            } else if let Some(row) = self.get_live_version(key, timestamp) {
                let is_named = changes.deletes.contains(&key)
                    && changes
                        .delete_if
                        .is_none_or(|filter| filter.matches(row.attributes));
                certain_count += u64::from(
                    is_named || self.has_matching_row(key, changes.delete_filter, timestamp),
                );
            }
        }
        certain_count..=certain_count + uncertain_count
    }

    /// Returns a row whose known state at `timestamp` contradicts a condition or an update.
    fn find_failed_precondition(&self, changes: &RowChanges, timestamp: Timestamp) -> Option<Key> {
        let get_commit = |key| {
            self.get_live_version(key, timestamp)
                .map_or(0, |row| row.lifetime.commit)
        };
        let conditions = changes
            .conditions
            .iter()
            .filter(|&&(key, expected)| get_commit(key) != expected);
        let updates = changes.updates.iter().filter(|&&(key, _)| {
            get_commit(key) == 0 || self.has_matching_row(key, changes.delete_filter, timestamp)
        });
        conditions
            .chain(updates)
            .map(|&(key, _)| key)
            .find(|&key| self.is_row_certain(key, timestamp))
    }

    /// Returns whether every condition and update of `changes` was valid throughout `first..=last`.
    pub(super) fn holds_preconditions(
        &self,
        changes: &RowChanges,
        first: Timestamp,
        last: Timestamp,
    ) -> bool {
        let mut keys = changes
            .conditions
            .iter()
            .chain(&changes.updates)
            .map(|&(key, _)| key);
        let is_unchanged = |key| {
            let newest = self.get_newest_version(key, last).map(|row| row.lifetime);
            self.is_row_certain(key, last)
                && newest.is_none_or(|row| {
                    !row.overlaps(first, last) || row.contains(first) && row.contains(last)
                })
        };
        keys.all(is_unchanged) && self.find_failed_precondition(changes, last).is_none()
    }

    fn apply_row_changes(&mut self, changes: &RowChanges, timestamp: Timestamp) {
        // An unresolved write may have replaced the vector that an update keeps. Then the new version is unknown.
        let updated = Vec::from_iter(changes.updates.iter().map(|&(key, attributes)| {
            let row = self
                .get_live_version(key, timestamp)
                .filter(|_| self.is_row_certain(key, timestamp));
            (key, row.map(|row| row.vector), attributes)
        }));
        if let Some(filter) = changes.delete_filter {
            for row in self.versions.values_mut().filter_map(|row| row.last_mut()) {
                if filter.matches(row.attributes) {
                    row.lifetime.expiry = row.lifetime.expiry.min(timestamp);
                }
            }
        }
        for (key, vector, attributes) in updated {
            match vector {
                Some(vector) => self.replace_row(key, vector, attributes, timestamp),
                None => self.expire_row(key, timestamp),
            }
        }
        for &key in &changes.deletes {
            if changes.delete_if.is_none()
                || self.has_matching_row(key, changes.delete_if, timestamp)
            {
                self.expire_row(key, timestamp);
            }
        }
        for &(key, version) in &changes.upserts {
            self.replace_row(key, version, version, timestamp);
        }
    }

    fn expire_row(&mut self, key: Key, timestamp: Timestamp) {
        if let Some(newest) = self.versions.get_mut(&key).and_then(|row| row.last_mut()) {
            newest.lifetime.expiry = newest.lifetime.expiry.min(timestamp);
        }
    }

    fn replace_row(&mut self, key: Key, vector: Version, attributes: Version, commit: Timestamp) {
        self.expire_row(key, commit);
        let lifetime = Lifetime::starting_at(commit);
        self.versions.entry(key).or_default().push(RowVersion {
            key,
            vector,
            attributes,
            lifetime,
        });
    }

    /// Returns whether the existence of the collection at `timestamp` is known.
    pub(super) fn is_certain(&self, timestamp: Timestamp) -> bool {
        self.certain_through.is_none_or(|bound| timestamp <= bound)
    }

    /// Returns whether the state of the row at `timestamp` is known.
    pub(super) fn is_row_certain(&self, key: Key, timestamp: Timestamp) -> bool {
        self.get_row_certainty_bound(key) >= timestamp
    }

    /// Returns the number of rows whose state at `timestamp` is unknown.
    pub(super) fn count_uncertain_rows(&self, timestamp: Timestamp) -> usize {
        self.row_certain_through
            .values()
            .filter(|&&bound| bound < timestamp)
            .count()
    }

    /// Returns the last timestamp at which the state of the row is known.
    pub(super) fn get_row_certainty_bound(&self, key: Key) -> Timestamp {
        self.row_certain_through
            .get(&key)
            .copied()
            .unwrap_or(Timestamp::MAX)
    }

    /// Returns the metric at `timestamp`, or `None` if the collection did not exist.
    pub(super) fn get_metric(&self, timestamp: Timestamp) -> Option<Metric> {
        self.get_incarnation(timestamp).map(|(_, metric)| metric)
    }

    /// Returns the period of existence that contains `timestamp`.
    pub(super) fn get_incarnation(&self, timestamp: Timestamp) -> Option<(Lifetime, Metric)> {
        let count = self
            .incarnations
            .partition_point(|(lifetime, _)| lifetime.commit <= timestamp);
        self.incarnations[..count]
            .last()
            .copied()
            .filter(|(lifetime, _)| lifetime.contains(timestamp))
    }

    /// Returns the newest version of the row committed at or before `timestamp`, live or not.
    pub(super) fn get_newest_version(&self, key: Key, timestamp: Timestamp) -> Option<&RowVersion> {
        let versions = self.versions.get(&key)?;
        versions[..versions.partition_point(|row| row.lifetime.commit <= timestamp)].last()
    }

    /// Returns the version of the row that is live at `timestamp`.
    pub(super) fn get_live_version(&self, key: Key, timestamp: Timestamp) -> Option<&RowVersion> {
        self.get_newest_version(key, timestamp)
            .filter(|row| row.lifetime.contains(timestamp))
    }

    /// Returns whether the row exists and passes `filter` from the commit of `row` through `last`.
    pub(super) fn matches_throughout<'model>(
        &'model self,
        mut row: &'model RowVersion,
        filter: Option<Filter>,
        last: Timestamp,
    ) -> bool {
        while filter.is_none_or(|filter| filter.matches(row.attributes)) {
            if row.lifetime.contains(last) {
                return true;
            }
            let Some(successor) = self.get_live_version(row.key, row.lifetime.expiry) else {
                break;
            };
            row = successor;
        }
        false
    }

    /// Returns the versions that are live at some timestamp in `first..=last`.
    pub(super) fn iterate_versions(
        &self,
        first: Timestamp,
        last: Timestamp,
    ) -> impl Iterator<Item = &RowVersion> {
        self.versions.values().flat_map(move |versions| {
            let start = versions.partition_point(|row| row.lifetime.expiry <= first);
            versions[start..]
                .iter()
                .take_while(move |row| row.lifetime.overlaps(first, last))
        })
    }
}
