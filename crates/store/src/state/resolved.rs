//! The transition function for resolved changes.

use tidegate_core::limits::MAX_DIMENSION;
use tidegate_core::validation::{quote, validate_range, validate_stored_id};
use tidegate_core::{CollectionId, Error, Result, Timestamp};

use super::{BatchEffects, MAX_PROPOSED_TIMESTAMP, State};
use crate::deduplication::RequestRecord;
use crate::difference::Header;
use crate::table::{PREFETCH_GROUP_SIZE, prefetch_rows};
use crate::write::validate_upsert;
use crate::{Collection, Effect, Metadata, ResolvedChange};

impl State {
    pub fn apply_resolved(
        &mut self,
        timestamp: Timestamp,
        changes: &[ResolvedChange<'_>],
    ) -> Result<BatchEffects> {
        let applied = self.timestamp;
        validate_timestamp(timestamp, applied, MAX_PROPOSED_TIMESTAMP)?;
        for run in changes.chunk_by(|left, right| left.collection == right.collection) {
            let mut key = self.find_table_key(run[0].collection);
            for group in run.chunks(PREFETCH_GROUP_SIZE) {
                if let Some(key) = key {
                    let ids = group.iter().filter_map(|change| match change.effect {
                        Effect::Upsert(row) => Some(row.id),
                        Effect::Delete(id) => Some(id),
                        _ => None,
                    });
                    prefetch_rows(ids.map(|id| (&self.tables[key], id)));
                }
                for change in group {
                    validate_timestamp(change.timestamp, applied.next(), timestamp)?;
                    key = self.apply_change(change, key)?;
                }
            }
            self.changed_tables.extend(key);
        }
        self.timestamp = timestamp;
        Ok(self.take_effects())
    }

    /// Adds the metadata and the deduplication window of a source to the batch of `effects`.
    pub fn apply_header(
        &mut self,
        header: &Header,
        requests: &[RequestRecord],
        effects: &mut BatchEffects,
    ) {
        self.discard_prepared_writes();
        let create_entry = |(key, timestamp, value): &(String, Timestamp, Vec<u8>)| {
            let (timestamp, value) = (*timestamp, value[..].into());
            (key.clone(), Metadata { timestamp, value })
        };
        self.catalog.metadata = header.metadata.iter().map(create_entry).collect();
        self.catalog.rebuild_timestamps = header.rebuild_timestamps.iter().copied().collect();
        // An unsupported version stops the node before any reader sees it.
        self.catalog.get_cluster_version();
        effects.has_metadata_update = true;
        effects
            .catalogs
            .push((self.timestamp, self.catalog.clone().into()));
        let expiry = header.request_expiry.clone();
        self.requests
            .lock()
            .merge_records(requests, header.timestamp, expiry);
    }

    /// Applies `change` to the table `key`, and returns the key of its collection afterwards.
    fn apply_change(
        &mut self,
        change: &ResolvedChange<'_>,
        key: Option<usize>,
    ) -> Result<Option<usize>> {
        let timestamp = change.timestamp;
        if matches!(change.effect, Effect::Define(_) | Effect::Drop) {
            // The history of catalogs is ordered by timestamp.
            validate_timestamp(timestamp, self.timestamp, Timestamp::MAX)?;
            self.timestamp = timestamp;
        }
        match (&change.effect, key) {
            (Effect::Upsert(row), Some(key)) => {
                let table = &mut self.tables[key];
                validate_upsert(0, row, &table.collection)?;
                table.upsert(*row, timestamp);
            }
            (Effect::Delete(id), Some(key)) => {
                validate_stored_id("id", id, self.tables[key].collection.has_tenants())?;
                self.tables[key].delete(id, timestamp);
            }
            (Effect::Define(collection), Some(key)) => {
                let current = &self.tables[key].collection;
                let is_renamed = collection.name != current.name;
                let is_rebuilt =
                    **collection == **current || collection.index_kind != current.index_kind;
                if is_renamed {
                    self.validate_definition(change.collection, collection)?;
                    self.rename_collection(key, &collection.name);
                }
                self.set_text_attributes(key, &collection.text_attributes);
                self.set_aliases(key, collection.aliases.clone());
                if is_rebuilt {
                    self.set_index_kind(key, collection.index_kind);
                }
            }
            (Effect::Define(collection), None) => {
                self.validate_definition(change.collection, collection)?;
                self.create_collection((**collection).clone());
                return Ok(self.find_table_key(collection.id));
            }
            (Effect::Drop, Some(key)) => {
                self.drop_collection(key);
                return Ok(None);
            }
            (_, None) => {
                let id = change.collection;
                let message = format!("a change names collection {id}, which does not exist");
                return Err(Error::invalid_argument(message));
            }
        }
        Ok(key)
    }

    fn validate_definition(&self, id: CollectionId, collection: &Collection) -> Result<()> {
        validate_range("dimension", collection.settings.dimension, 1, MAX_DIMENSION)?;
        if collection.id != id || self.table_keys.contains_key(&collection.name) {
            return Err(Error::invalid_argument(format!(
                "the definition of collection {id} conflicts with collection {}",
                quote(&collection.name)
            )));
        }
        Ok(())
    }
}

fn validate_timestamp(timestamp: Timestamp, first: Timestamp, last: Timestamp) -> Result<()> {
    if (first..=last).contains(&timestamp) {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "timestamp must be between {first} and {last}, got {timestamp}"
    )))
}
