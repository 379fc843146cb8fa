//! Replaces collections by the staging collections of a restore. See `journal/decisions/rows/atomic-restore.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidegate_core::command::restore::{RestoreCommit, RestoredAlias, is_staging_name};
use tidegate_core::validation::{quote, validate_collection_name};
use tidegate_core::{Error, ErrorCode, Result};

use super::aliases::validate_alias_count;
use super::{State, create_catalog_entry};
use crate::CatalogChange;

impl State {
    pub(super) fn check_restore(
        &self,
        commit: &RestoreCommit<'_>,
        aliases: &[RestoredAlias<'_>],
    ) -> Result<()> {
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
            let key = self
                .table_keys
                .get(staging_name)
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
            self.refuse_alias(
                name,
                ErrorCode::AlreadyExists,
                "delete it before the restore",
            )?;
        }
        let mut alias_counts = vec![0; commit.collections.len()];
        for alias in aliases {
            self.check_alias_name(alias.name)?;
            let alias_count = alias_counts.get_mut(alias.collection_index);
            let Some(alias_count) = alias_count.filter(|_| seen_names.insert(alias.name)) else {
                return Err(Error::invalid_argument(format!(
                    "alias {} must belong to one restored collection, and be the name of none",
                    quote(alias.name)
                )));
            };
            *alias_count += 1;
            if !commit.is_replacing {
                self.refuse_alias(alias.name, ErrorCode::AlreadyExists, "replace is false")?;
            }
        }
        for (collection, alias_count) in commit.collections.iter().zip(alias_counts) {
            let current_aliases = self.get_aliases(collection.name).iter();
            let kept_aliases = current_aliases.filter(|alias| !seen_names.contains(alias.as_str()));
            validate_alias_count(collection.name, alias_count + kept_aliases.count())?;
        }
        Ok(())
    }

    fn get_aliases(&self, name: &str) -> &[String] {
        let entry = self.catalog.find_by_name(name);
        entry.map_or(&[], |entry| &entry.collection.aliases)
    }

    /// `commit` must have passed [`check_restore`](Self::check_restore). A replaced collection
    /// passes its aliases on, so that applications keep working.
    pub(super) fn commit_restore(
        &mut self,
        commit: &RestoreCommit<'_>,
        aliases: &[RestoredAlias<'_>],
    ) {
        for collection in &commit.collections {
            let kept_aliases = self.get_aliases(collection.name).to_vec();
            if let Some(&key) = self.table_keys.get(collection.name) {
                self.drop_collection(key);
            }
            let key = self.table_keys[collection.staging_name];
            self.rename_collection(key, collection.name);
            self.set_aliases(key, kept_aliases);
        }
        for alias in aliases {
            let key = self.table_keys[commit.collections[alias.collection_index].name];
            self.move_alias(alias.name, Some(key));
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
