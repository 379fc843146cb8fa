//! Repairs rows whose long vector or attributes cannot be read from their file.
//!
//! 1. A reader or the [scrubber](crate::scrubber) finds a wrong checksum or an unreadable page.
//! 2. The [`VersionSource`] fetches the row from a peer. A later version serves too, if it has kept
//!    the damaged vector or long strings. The content checksum, which is in memory, proves the result.
//! 3. The table reads the row from the heap again, and the next checkpoint writes it elsewhere.
//!
//! A reader that cannot fail waits for steps 2 and 3. If the damaged content exists nowhere, an index
//! gets a [substitute](DamageHandling). Any other reader waits for a write that replaces or deletes the
//! row, and [restarts the process](crate::request_restart):
//!
//! | The version | Before the restart | The next start |
//! |---|---|---|
//! | has expired in this store | A checkpoint without it | is an ordinary one |
//! | cannot expire, because the writer waits for it | A marker file | [verifies every record](crate::verification) |

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tidegate_core::CollectionId;
use tidegate_filter::elision::restore_long_strings;

use crate::disk::{DamageHandling, compute_checksum, create_substitute, get_damage_handling};
use crate::table::Redirection;
use crate::verification::write_marker;
use crate::{Row, Slot, Store, TableView, request_restart};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A batch or a checkpoint that keeps the applied timestamp for this many attempts waits for the
/// damaged row. Elapsed time would also count a pause of the process.
const MAX_STALLED_ATTEMPT_COUNT: u32 = 20;

/// The stores of this process. A reader knows only the address of what it reads.
static STORES: Mutex<Vec<Weak<Store>>> = Mutex::new(Vec::new());

/// The former address and the content of the last repaired fields, for the readers that still have
/// such an address.
static REPAIRED_FIELDS: Mutex<VecDeque<(usize, Vec<u8>)>> = Mutex::new(VecDeque::new());
const MAX_REPAIRED_FIELD_COUNT: usize = 1024;

/// Damage tends to affect a block, so the records within this distance are verified too. They are
/// fewer than [`MAX_REPAIRED_FIELD_COUNT`].
const MAX_NEIGHBOR_DISTANCE_BYTES: usize = 64 << 10;

/// The stored form of a row version's vector, and its attributes.
pub type VersionContent = (Vec<u8>, String);

/// Fetches the version `row` of a collection from another replica, or else a later version. It may
/// block, and must read only the row's id, commit timestamp and checksum.
///
/// These error kinds have a meaning: `NotFound` if no peer has the row, `InvalidData` if those that
/// have it cannot read it either, `NotConnected` if a later call may succeed, and `Interrupted` if the
/// node is stopping.
pub type VersionSource =
    Box<dyn Fn(CollectionId, &Row<'_>) -> io::Result<VersionContent> + Send + Sync>;

/// What [`Store::start_scrubbing`] sets.
pub(crate) type RepairHandle = OnceLock<(VersionSource, mpsc::SyncSender<usize>)>;

/// Counts the threads in a section of code.
#[derive(Default)]
pub(crate) struct ActivityCounter(Arc<()>);

impl ActivityCounter {
    /// Counts the caller until it drops the result.
    pub fn enter(&self) -> Arc<()> {
        Arc::clone(&self.0)
    }

    fn is_active(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

pub(crate) fn register_store(store: &Arc<Store>) {
    let mut stores = STORES.lock();
    stores.retain(|other| other.strong_count() > 0);
    stores.push(Arc::downgrade(store));
}

fn list_stores() -> Vec<Arc<Store>> {
    STORES.lock().iter().filter_map(Weak::upgrade).collect()
}

/// Starts the repair of the damaged field at the mapped `address`, without waiting for it.
pub(crate) fn report_damage(address: usize) {
    for store in list_stores() {
        if let Some((_, sender)) = store.repair.get() {
            // If the queue is full, a later read reports the address again.
            let _ = sender.try_send(address);
        }
    }
}

fn record_repaired_field(address: Option<usize>, bytes: &[u8]) {
    let mut repaired_fields = REPAIRED_FIELDS.lock();
    repaired_fields.extend(address.map(|address| (address, bytes.to_vec())));
    if repaired_fields.len() > MAX_REPAIRED_FIELD_COUNT {
        repaired_fields.pop_front();
    }
}

fn find_repaired_field(address: usize, checksum: u32) -> Option<Vec<u8>> {
    let is_field =
        |field: &&(usize, Vec<u8>)| field.0 == address && compute_checksum(&field.1) == checksum;
    Some(REPAIRED_FIELDS.lock().iter().find(is_field)?.1.clone())
}

/// Returns `elided` with the long strings that it shares with a peer's version of the damaged `row`,
/// or `None` if it needs another one.
#[cold]
pub(crate) fn restore_from_peers(
    collection: CollectionId,
    row: &Row<'_>,
    elided: &str,
) -> Option<String> {
    let address = row.attributes.get_long_bytes()?.get_address();
    let fetch_attributes = |store: &Arc<Store>| {
        let (source, _) = store.repair.get().filter(|_| store.has_file_at(address))?;
        Some(source(collection, row).ok()?.1)
    };
    let attributes = list_stores().iter().find_map(fetch_attributes);
    restore_long_strings(elided, &attributes.unwrap_or_default())
}

/// Returns what the damaged `mapped_bytes` held when they had `checksum`. If they exist nowhere, it
/// follows the thread's [`DamageHandling`]. Calls [`request_restart`] if the node stops first.
#[cold]
pub(crate) fn recover_bytes(mapped_bytes: &[u8], checksum: u32) -> Vec<u8> {
    let address = mapped_bytes.as_ptr().addr();
    let may_substitute = get_damage_handling() != DamageHandling::Wait;
    list_stores()
        .iter()
        .for_each(|store| store.wait_for_repair(address, checksum, may_substitute));
    if let Some(bytes) = find_repaired_field(address, checksum) {
        return bytes;
    }
    if may_substitute {
        return create_substitute(mapped_bytes.len());
    }
    for store in list_stores()
        .iter()
        .filter(|store| store.has_file_at(address) && !store.storage.is_checkpoint_thread())
    {
        if let Err(error) = store.wait_for_checkpoint(store.get_applied_timestamp()) {
            tracing::warn!(%error, "the next start may read the damaged row again");
        }
    }
    request_restart("a row checkpoint file is damaged at a deleted row")
}

impl TableView<'_> {
    /// Starts the repair of each damaged field of the visible `slot`. Returns whether it has one.
    pub(crate) fn report_damaged_fields(self, slot: Slot) -> bool {
        let row = self.get_row(slot).expect("the slot is visible");
        let addresses = self.slots.list_mapped_addresses(slot, &row);
        let fields = addresses
            .into_iter()
            .zip(self.slots.read_fields(slot, &row));
        let damaged_addresses =
            fields.filter_map(|(address, content)| address.filter(|_| content.is_err()));
        damaged_addresses.map(report_damage).count() > 0
    }
}

impl Store {
    /// Returns whether background work waits for a damaged row. Only a write may end that wait.
    pub fn is_waiting_for_repair(&self) -> bool {
        self.repair_waiters.is_active()
    }

    /// Restarts the process, whose next start verifies every record.
    fn restart_with_marker(&self, cause: io::Error) -> ! {
        if let Some(Err(error)) = self.get_directory().map(write_marker) {
            tracing::warn!(%error, "cannot mark the row files as damaged");
        }
        request_restart(format!("a row checkpoint file is damaged: {cause}"))
    }

    fn has_file_at(&self, address: usize) -> bool {
        let snapshot = self.pin_latest();
        snapshot
            .list_tables()
            .any(|table| table.slots.has_file_at(address))
    }

    /// Returns once no live row has a damaged field at the mapped `address`, or its content with
    /// `checksum` is known. If the caller `may_substitute` it, that no peer has it suffices.
    fn wait_for_repair(&self, address: usize, checksum: u32, may_substitute: bool) {
        let mut waiter = None;
        let (mut stalled_timestamp, mut stalled_attempt_count) = (self.get_applied_timestamp(), 0);
        while let Err(error) = self.repair_address(address)
            && find_repaired_field(address, checksum).is_none()
        {
            let applied = self.get_applied_timestamp();
            let is_writing =
                self.running_batches.is_active() || self.storage.is_checkpoint_thread();
            if error.kind() != io::ErrorKind::NotFound
                || !is_writing
                || applied != stalled_timestamp
            {
                (stalled_timestamp, stalled_attempt_count) = (applied, 0);
            }
            stalled_attempt_count += 1;
            match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::InvalidData if may_substitute => {
                    return tracing::error!(%error, "a row stays damaged");
                }
                io::ErrorKind::NotConnected | io::ErrorKind::InvalidData => {}
                io::ErrorKind::NotFound if stalled_attempt_count <= MAX_STALLED_ATTEMPT_COUNT => {}
                io::ErrorKind::Interrupted => {
                    request_restart(format!("a row checkpoint file is damaged: {error}"))
                }
                _ => self.restart_with_marker(error),
            }
            waiter.get_or_insert_with(|| {
                tracing::error!(%error, "waiting for the repair of a damaged row, or for its deletion");
                self.repair_waiters.enter()
            });
            thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Repairs the live row that has a field at the mapped `address`, if there is one, and the damaged
    /// rows around it. Finding them scans the table.
    pub(crate) fn repair_address(&self, address: usize) -> io::Result<()> {
        let (snapshot, mut rows) = (self.pin_latest(), Vec::new());
        for table in snapshot
            .list_tables()
            .filter(|table| table.slots.has_file_at(address))
        {
            rows.extend(
                table
                    .read_rows(table.iter_slots())
                    .filter_map(|(slot, row)| {
                        let addresses = table
                            .slots
                            .list_mapped_addresses(slot, &row)
                            .into_iter()
                            .flatten();
                        let distance = addresses.map(|other| other.abs_diff(address)).min()?;
                        (distance < MAX_NEIGHBOR_DISTANCE_BYTES).then_some((distance, table, slot))
                    }),
            );
        }
        for &(_, table, slot) in rows.iter().filter(|row| row.0 == 0) {
            self.repair_row(table, slot)?;
        }
        // Scrubbing repeats a repair that fails here.
        let _ = rows
            .into_iter()
            .try_for_each(|(_, table, slot)| self.scrub_row(table, slot));
        Ok(())
    }

    /// Repairs the fields of `slot` if they are damaged. Restarts the process if the row is wrong.
    pub(crate) fn scrub_row(&self, table: TableView<'_>, slot: Slot) -> io::Result<()> {
        match table.verify_content(slot) {
            Ok(true) => Ok(()),
            Ok(false) => self.restart_with_marker(table.create_mismatch_error(slot)),
            Err(error) => {
                tracing::error!(%error, "scrubbing has found a damaged row");
                self.repair_row(table, slot)
            }
        }
    }

    /// Replaces the external fields of the visible `slot` by copies from a peer.
    pub(crate) fn repair_row(&self, table: TableView<'_>, slot: Slot) -> io::Result<()> {
        let (collection, row) = (
            table.get_collection(),
            table.get_row(slot).expect("the slot is visible"),
        );
        let (vector, attributes) = self.restore_content(table, slot, &row).map_err(|error| {
            let message = format!("cannot repair {}: {error}", table.describe_row(slot));
            io::Error::new(error.kind(), message)
        })?;
        let fields = [&vector[..], attributes.as_bytes()];
        for (address, bytes) in table
            .slots
            .list_mapped_addresses(slot, &row)
            .into_iter()
            .zip(fields)
        {
            record_repaired_field(address, bytes);
        }
        self.storage.record_repair(collection.id, slot);
        Redirection::new(table.slots, table.pin).redirect_to_heap(slot, fields);
        tracing::warn!(
            collection = collection.name,
            "repaired a damaged row from a peer"
        );
        Ok(())
    }

    /// Returns the content of `row`, from its intact fields and from a peer's version of it.
    fn restore_content(
        &self,
        table: TableView<'_>,
        slot: Slot,
        row: &Row<'_>,
    ) -> io::Result<VersionContent> {
        let (source, _) = self
            .repair
            .get()
            .ok_or_else(|| io::Error::other("the store has no peer"))?;
        let (peer_vector, peer_attributes) = source(table.get_collection().id, row)?;
        let [vector, attributes] = table.slots.read_fields(slot, row);
        let vector = vector.map_or(peer_vector, Vec::from);
        let attributes = attributes
            .ok()
            .and_then(|bytes| String::from_utf8(bytes.into_owned()).ok())
            .or_else(|| restore_long_strings(row.attributes.get_elided(), &peer_attributes));
        let is_same_content = |attributes: &String| {
            row.has_content([&vector, attributes.as_bytes()])
                && vector.len() == row.vector.get_size_bytes()
                && attributes.len() == row.attributes.get_size_bytes()
        };
        // Strings with one hash are told apart only by the peer's own text.
        let attributes = attributes
            .into_iter()
            .chain([peer_attributes])
            .find(is_same_content);
        let create_error = || {
            // An update that replaces the lost strings needs only the vector, which its CRC-32 proves.
            record_repaired_field(table.slots.list_mapped_addresses(slot, row)[0], &vector);
            io::Error::new(
                io::ErrorKind::NotFound,
                "the peers have overwritten its content",
            )
        };
        let attributes = attributes.ok_or_else(create_error)?;
        Ok((vector, attributes))
    }
}
