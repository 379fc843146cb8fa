//! Replaces collections by the staging collections of a restore. See `journal/atomic-restore.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidegate_core::command::restore::{RestoreCommit, is_staging_name};
use tidegate_core::validation::{quote, validate_collection_name};
use tidegate_core::{Error, ErrorCode, Result};

use super::{State, create_catalog_entry};
use crate::CatalogChange;

impl State {
    pub(super) fn check_restore(&self, commit: &RestoreCommit<'_>) -> Result<()> {
        let mut seen_names = BTreeSet::new();
        for (index, collection) in commit.collections.iter().enumerate() {
            let (staging_name, name) = (collection.staging_name, collection.name);
            validate_collection_name(name)?;
            let are_distinct = seen_names.insert(staging_name) && seen_names.insert(name);
            if !are_distinct || !is_staging_name(staging_name) || is_staging_name(name) {
                return Err(Error::invalid_argument(format!(
                    "collections[{index}] must pair a staging_name with an ordinary name, each used once, got {} and {}",
                    quote(staging_name),
                    quote(name)
                )));
            }
            let key = (self.table_keys.get(staging_name))
                .ok_or_else(|| Error::collection_not_found(staging_name))?;
            let row_count = self.tables[*key].get_row_count() as u64;
            if row_count != collection.row_count {
                let message = format!(
                    "collections[{index}].row_count is {}, but {} has {row_count} rows",
                    collection.row_count,
                    quote(staging_name)
                );
                return Err(Error::new(ErrorCode::FailedPrecondition, message));
            }
            if !commit.is_replacing && self.table_keys.contains_key(name) {
                let message = format!("collection {} exists, and replace is false", quote(name));
                return Err(Error::new(ErrorCode::AlreadyExists, message));
            }
        }
        Ok(())
    }

    /// `commit` must have passed [`check_restore`](Self::check_restore).
    pub(super) fn commit_restore(&mut self, commit: &RestoreCommit<'_>) {
        for collection in &commit.collections {
            if let Some(&key) = self.table_keys.get(collection.name) {
                self.drop_collection(key);
            }
            self.rename_collection(self.table_keys[collection.staging_name], collection.name);
        }
    }

    /// No collection may have `name`.
    pub(super) fn rename_collection(&mut self, key: usize, name: &str) {
        let table = &mut self.tables[key];
        self.table_keys.remove(&table.collection.name);
        self.catalog.remove(&table.collection);
        name.clone_into(&mut Arc::make_mut(&mut table.collection).name);
        self.table_keys.insert(name.to_owned(), key);
        self.catalog.insert(create_catalog_entry(table));
        let collection = Arc::clone(&table.collection);
        self.record_event(collection, CatalogChange::Renamed);
    }
}
