//! The transition function for aliases. See `journal/decisions/rows/aliases.md`.
//!
//! An alias is part of its collection's definition, so checkpoints, checksums, state transfers and
//! change streams carry it. Moving one changes two definitions at one timestamp.

use std::sync::Arc;

use tidegate_core::command::restore::is_staging_name;
use tidegate_core::limits::MAX_ALIASES;
use tidegate_core::validation::{quote, validate_name, validate_range};
use tidegate_core::{Error, ErrorCode, Result};

use super::{State, create_catalog_entry};
use crate::CatalogChange;

pub(super) fn validate_alias_count(collection: &str, alias_count: usize) -> Result<()> {
    let field = format_args!("number of aliases of collection {}", quote(collection));
    validate_range(field, alias_count, 0, MAX_ALIASES)
}

impl State {
    /// Checks that `alias` is a valid name, which no collection has or may need.
    pub(super) fn check_alias_name(&self, alias: &str) -> Result<()> {
        validate_name("alias", alias)?;
        if is_staging_name(alias) {
            let message = format!("alias {} is a name that restores use", quote(alias));
            return Err(Error::invalid_argument(message));
        }
        if self.table_keys.contains_key(alias) {
            let message = format!("alias {} is the name of a collection", quote(alias));
            return Err(Error::new(ErrorCode::AlreadyExists, message));
        }
        Ok(())
    }

    /// Checks that the table `key` may get `alias`.
    pub(super) fn check_alias(&self, key: usize, alias: &str) -> Result<()> {
        self.check_alias_name(alias)?;
        let collection = &self.tables[key].collection;
        if is_staging_name(&collection.name) {
            return Err(Error::invalid_argument(format!(
                "collection {} belongs to a restore, and takes no alias",
                quote(&collection.name)
            )));
        }
        let other_aliases = collection.aliases.iter().filter(|other| *other != alias);
        validate_alias_count(&collection.name, other_aliases.count() + 1)
    }

    /// Returns an error with `code` if `name` is an alias. `consequence` ends its message.
    pub(super) fn refuse_alias(
        &self,
        name: &str,
        code: ErrorCode,
        consequence: &str,
    ) -> Result<()> {
        self.catalog.find_by_alias(name).map_or(Ok(()), |entry| {
            let (name, target) = (quote(name), quote(&entry.collection.name));
            let message = format!("{name} is an alias of collection {target}; {consequence}");
            Err(Error::new(code, message))
        })
    }

    /// Makes `alias` denote the table `target`, or none.
    pub(super) fn move_alias(&mut self, alias: &str, target: Option<usize>) {
        let source = self.find_key(alias);
        if source == target {
            return;
        }
        if let Some(key) = source {
            let mut aliases = self.tables[key].collection.aliases.clone();
            aliases.retain(|other| other != alias);
            self.set_aliases(key, aliases);
        }
        if let Some(key) = target {
            let mut aliases = self.tables[key].collection.aliases.clone();
            aliases.push(alias.to_owned());
            aliases.sort();
            self.set_aliases(key, aliases);
        }
    }

    pub(super) fn set_aliases(&mut self, key: usize, aliases: Vec<String>) {
        let table = &mut self.tables[key];
        if table.collection.aliases == aliases {
            return;
        }
        Arc::make_mut(&mut table.collection).aliases = aliases;
        self.catalog.insert(create_catalog_entry(table));
        let collection = Arc::clone(&table.collection);
        self.record_event(collection, CatalogChange::AliasesSet);
    }
}
