//! Compares rows that have records with their content checksums.
//!
//! A start computes the content checksum of every other row, so memory that changed before a checkpoint
//! shows as a load mismatch. It reads no record, so these rows are verified at other times:
//!
//! | When | A wrong row |
//! |---|---|
//! | A checkpoint writes its record, or copies its entry | fails the checkpoint, so a start loads it intact |
//! | The [scrubber](crate::scrubber) reaches it | restarts the process with a marker file |
//! | A start finds that marker | is loaded with the checksum of its actual content |

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::LazyLock;
use std::{fs, io};

use tidegate_core::CollectionId;
use tidegate_core::command::Upsert;
use tidegate_core::validation::quote;
use tidegate_filter::elision::{MAX_SHORT_STRING_BYTES, elide_long_strings, restore_with_fallback};

use crate::disk::PLACEHOLDER_BYTE;
use crate::file::{create_corruption_error, sync_directory};
use crate::parallel::map_in_parallel;
use crate::pins::PinRegistry;
use crate::state::State;
use crate::table::RowContent;
use crate::{Row, Slot, Snapshot, Store, TableView, VersionContent};

/// Exists from the discovery of a wrong or damaged record until no checkpoint refers to it.
const MARKER_FILE_NAME: &str = "damaged";

/// An operator creates it. It acts like the marker, and makes even a replica load placeholders.
const ACCEPTANCE_FILE_NAME: &str = "accept-damaged-records";

/// The content with which a start loads the rows that failed their verification.
pub(crate) type RowReplacements = BTreeMap<(CollectionId, Slot), VersionContent>;

/// What a start that finds the marker does with an unreadable record, or one with a wrong CRC-32.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DamagePolicy {
    Fail,
    LoadPlaceholder,
}

pub(crate) fn write_marker(directory: &Path) -> io::Result<()> {
    fs::File::create(directory.join(MARKER_FILE_NAME))?;
    sync_directory(directory)
}

pub(crate) fn has_marker(directory: &Path) -> io::Result<bool> {
    Ok(directory.join(MARKER_FILE_NAME).try_exists()? || is_damage_accepted(directory)?)
}

pub(crate) fn is_damage_accepted(directory: &Path) -> io::Result<bool> {
    directory.join(ACCEPTANCE_FILE_NAME).try_exists()
}

pub(crate) fn remove_marker(directory: &Path) -> io::Result<()> {
    for path in [MARKER_FILE_NAME, ACCEPTANCE_FILE_NAME].map(|name| directory.join(name)) {
        if path.try_exists()? {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

/// Returns the JSON text that replaces a lost string. It is long, so that the elided attributes show
/// whether a filter tests it.
fn create_placeholder_string() -> String {
    format!("\"{}\"", "?".repeat(MAX_SHORT_STRING_BYTES + 1))
}

impl Row<'_> {
    /// Returns whether a placeholder has replaced one of the row's long strings. It reads no file.
    pub(crate) fn has_placeholder_string(&self) -> bool {
        static ELIDED_PLACEHOLDER: LazyLock<String> = LazyLock::new(|| {
            let mut elided = String::new();
            elide_long_strings(&create_placeholder_string(), &mut elided);
            elided
        });
        self.attributes.has_long_strings()
            && self.attributes.get_elided().contains(&*ELIDED_PLACEHOLDER)
    }

    /// Returns whether the row was written with its id and these `fields`, its vector and attributes.
    pub(crate) fn has_content(&self, [vector, attributes]: [&[u8]; 2]) -> bool {
        str::from_utf8(attributes).is_ok_and(|attributes| {
            let upsert = Upsert {
                id: self.id,
                vector,
                vector_type: self.vector.get_type(),
                attributes,
            };
            let mut buffer = String::new();
            let content = RowContent::from_upsert(upsert, &mut buffer);
            content.checksum == self.content_checksum
                && content.elided_attributes == self.attributes.get_elided()
        })
    }
}

impl TableView<'_> {
    /// Returns false if `slot` holds a row with other content than it was written with. Fails if one
    /// of its records is damaged.
    pub(crate) fn verify_content(self, slot: Slot) -> io::Result<bool> {
        let Some(row) = self.get_row(slot) else {
            return Ok(true);
        };
        let [vector, attributes] = self.slots.read_fields(slot, &row);
        Ok(row.has_content([&vector?, &attributes?]))
    }

    /// Returns the id of the visible `slot` and the name of its collection, for a message.
    pub(crate) fn describe_row(self, slot: Slot) -> String {
        let id = self.get_row(slot).expect("the slot is visible").id;
        let name = &self.get_collection().name;
        format!("row {} of collection {}", quote(id), quote(name))
    }

    pub(crate) fn create_mismatch_error(self, slot: Slot) -> io::Error {
        let row = self.describe_row(slot);
        let message = format!("{row} has other content than it was written with");
        io::Error::new(io::ErrorKind::InvalidData, message)
    }

    /// Returns the intact fields of `slot`, and a placeholder for a damaged vector or long string.
    fn create_replacement(self, slot: Slot) -> VersionContent {
        let row = self.get_row(slot).expect("the slot is visible");
        let [vector, attributes] = self.slots.read_fields(slot, &row);
        let attributes = attributes
            .ok()
            .and_then(|bytes| String::from_utf8(bytes.into_owned()).ok());
        let restore_attributes = || {
            let damaged = self
                .slots
                .read_unverified_attributes(slot, &row)
                .unwrap_or_default();
            let (elided, placeholder) = (row.attributes.get_elided(), create_placeholder_string());
            restore_with_fallback(
                elided,
                &String::from_utf8_lossy(&damaged),
                Some(&placeholder),
            )
        };
        (
            vector.map_or_else(
                |_| vec![PLACEHOLDER_BYTE; row.vector.get_size_bytes()],
                Vec::from,
            ),
            attributes
                .or_else(restore_attributes)
                .unwrap_or_else(|| "{}".into()),
        )
    }
}

fn pin_state(state: &State) -> Snapshot {
    Snapshot(PinRegistry::new(state.timestamp, state.catalog.clone()).pin_latest())
}

/// Calls `visit` on all cores for each slot of the tables with files. Returns its outputs, or an error.
fn visit_slots<T: Send>(
    snapshot: &Snapshot,
    visit: impl Fn(TableView<'_>, Slot) -> io::Result<Option<T>> + Sync,
) -> io::Result<Vec<T>> {
    const TASK_SLOT_COUNT: usize = 4096;
    let tables = snapshot
        .list_tables()
        .filter(|table| table.slots.has_files());
    let tasks = tables.flat_map(|table| {
        table
            .iter_slots()
            .step_by(TASK_SLOT_COUNT)
            .map(move |slot| (table, slot))
    });
    let results = map_in_parallel(tasks.collect(), |(table, first_slot)| {
        let slots = (first_slot.0..).take(TASK_SLOT_COUNT);
        let outputs = slots.filter_map(|slot| visit(table, Slot(slot)).transpose());
        outputs.collect::<io::Result<Vec<_>>>()
    });
    let outputs = results.into_iter().collect::<io::Result<Vec<_>>>()?;
    Ok(outputs.into_iter().flatten().collect())
}

/// Reads every record of `state`, and returns the rows that must be loaded with other content.
pub(crate) fn list_replacements(
    state: &State,
    policy: DamagePolicy,
) -> io::Result<RowReplacements> {
    let replacements = visit_slots(&pin_state(state), |table, slot| {
        let error = match table.verify_content(slot) {
            Ok(true) => return Ok(None),
            Ok(false) => table.create_mismatch_error(slot),
            Err(error) if policy == DamagePolicy::Fail => return Err(error),
            Err(error) => error,
        };
        tracing::error!(%error, "loading wrong content for {}", table.describe_row(slot));
        let key = (table.get_collection().id, slot);
        Ok(Some((key, table.create_replacement(slot))))
    })?;
    Ok(replacements.into_iter().collect())
}

/// Reads every record of `state`, on all cores, and fails if one is damaged or its row is wrong.
pub(crate) fn verify_records(state: &State) -> io::Result<()> {
    verify_snapshot(&pin_state(state))
}

fn verify_snapshot(snapshot: &Snapshot) -> io::Result<()> {
    let verify_row = |table: TableView<'_>, slot| match table.verify_content(slot)? {
        true => Ok(None::<()>),
        false => Err(table.create_mismatch_error(slot)),
    };
    visit_slots(snapshot, verify_row).map(drop)
}

impl Store {
    /// Reads every record, on all cores. Fails if one is damaged or its row is wrong, or if the store
    /// was opened with such a row.
    pub fn verify_records(&self) -> io::Result<()> {
        if let Some(directory) = self.get_directory()
            && has_marker(directory)?
        {
            return Err(create_corruption_error(directory, "it has a wrong row"));
        }
        verify_snapshot(&self.pin_latest())
    }
}
