//! Reads all rows of one or all collections at one watermark, for backups and exports.
//!
//! Rows leave in commit order, which is the same on every replica. A receiver that has the rows through
//! some timestamp, from an earlier backup or an interrupted dump, can therefore ask any node for the
//! rest. As in a [state transfer](tidegate_store::difference), deletes need no tombstones: the dump
//! lists a fingerprint of every id, and the receiver drops the rows that are not listed.
//!
//! A timestamp identifies those rows only while no history has been undone. The dump can therefore
//! start with a fingerprint of every row version, by which the receiver checks that it has them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint, fixed64};
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::validation::validate_collection_name;
use tidegate_core::{
    ClusterIdentity, ClusterVersion, CollectionId, Error, ErrorCode, Result, RowKey, SessionToken,
    Timestamp, VectorType, Watermark,
};
use tidegate_filter::Scope;
use tidegate_index::ReadTarget;
use tidegate_log::{ChecksumState, ReplicatedLog};
use tidegate_proto::{
    CollectionNames, DumpHeader, DumpRequest, DumpResponse, DumpedCollection, IdListing, OnLag,
    VERSION_FINGERPRINT_BYTES, VersionListing,
};
use tidegate_store::difference::compute_fingerprint;
use tidegate_store::disk::{DamagedRow, run_disk_read, try_background_read};
use tidegate_store::{Collection, Row, Slot, Snapshot, TableView};
use tokio::sync::OwnedSemaphorePermit;

use crate::LogNode;
use crate::gate::{GateOutcome, ReadRequirements};
use crate::reads::{attach_token, build_no_cluster_error};
use crate::tenant::{Tenant, refuse_tenant, validate_tenant_field};

/// Each dump keeps the row versions of its snapshot in memory.
pub(crate) const MAX_CONCURRENT_DUMPS: usize = 4;
const RETRY_AFTER_MS: u32 = 1000;

/// A message ends with the row that reaches this size.
const MESSAGE_BYTES: usize = 1 << 20;
const LISTING_LENGTH: usize = MESSAGE_BYTES / size_of::<u64>();
/// One pass over a collection sorts from this many rows to twice as many, at 16 bytes each.
const SORTED_ROW_COUNT: usize = 4 << 20;

/// A row's position in the order of a dump.
type Position = (Timestamp, Slot);

/// What a dump sends next. All but the header belong to the current collection.
enum Phase {
    Header,
    /// Lists the row versions from this key on.
    Versions(RowKey),
    /// Sorts the next rows after this position.
    Sorting(Position),
    /// Has rows from the last to the next, and the position after which others may remain.
    Rows(Vec<Position>, Option<Position>),
    Listing(RowKey),
    End,
}

/// The node from which a [`Dump`] reads.
#[derive(Clone)]
pub struct DumpSource {
    log: ReplicatedLog,
    refuses_disputed: bool,
    /// Whether the rows may be from a history that the cluster has abandoned.
    allows_fork: bool,
    /// The watermark and the collections of the dump, unless it allows disputed rows.
    checked_rows: Option<(Watermark, Arc<[CollectionId]>)>,
}

impl DumpSource {
    fn check_serving(&self) -> Result<()> {
        match self.allows_fork {
            true => self.log.check_not_divergent()?,
            false => self.log.check_serving()?,
        }
        if self.refuses_disputed && self.log.get_checksum_state() == ChecksumState::Disputed {
            return Err(Error::unavailable(
                "the node's checksum state is disputed, so its rows may be wrong; end the dispute, or \
                 use `tidegate export --allow-disputed`",
            ));
        }
        let Some((watermark, collections)) = &self.checked_rows else {
            return Ok(());
        };
        let disputed_rows = self.log.get_disputed_rows();
        let is_disputed = |&id: &CollectionId| disputed_rows.scope.contains(Some(id));
        disputed_rows.check_read(*watermark, || collections.iter().copied().find(is_disputed))
    }

    /// Fails if the rows that the dump has yielded may be wrong. The error is final, so that the
    /// receiver does not keep them and ask another node for the rest.
    pub fn check_sent_rows(&self) -> Result<()> {
        self.check_serving().map_err(|error| {
            let message = format!("the rows sent so far may be wrong: {}", error.message);
            Error::new(ErrorCode::FailedPrecondition, message)
        })
    }
}

/// Yields the header and then the rows. Each step reads about 1 MiB, and may wait for the disk.
pub struct Dump {
    source: DumpSource,
    snapshot: Snapshot,
    identity: ClusterIdentity,
    /// Each with the timestamp through which its rows are left out.
    collections: Vec<(CollectionId, Timestamp)>,
    /// The aliases that the header may show.
    listed_aliases: HashSet<String>,
    scope: Option<Scope>,
    key_collections: Option<CollectionNames>,
    has_listing: bool,
    has_versions: bool,
    collection_index: usize,
    phase: Phase,
    _permit: OwnedSemaphorePermit,
}

/// Refuses a `collection` whose definition the backup command of release 0.3 would save in part.
fn check_version_3_definition(collection: &Collection) -> Result<()> {
    if collection.aliases.is_empty()
        && collection.text_attributes.is_empty()
        && collection.settings.vector_type == VectorType::Float32
    {
        return Ok(());
    }
    let message = "a collection has an alias, text_attributes or float16 vectors, which this backup \
                   would lose; use `tidegate backup` of release 0.4, or set max_cluster_version";
    Err(Error::new(ErrorCode::FailedPrecondition, message))
}

/// Returns the scope of the rows in `scope` that `tenant` has in `collection`.
fn restrict_scope(
    scope: Option<Scope>,
    collection: &Collection,
    tenant: &str,
) -> Result<Option<Scope>> {
    let attribute = collection.tenant_attribute.as_deref();
    let attribute = attribute.ok_or_else(|| refuse_tenant(tenant, &collection.name))?;
    Ok(match Tenant::select(attribute, tenant, scope.as_ref())? {
        Some(tenant) if !tenant.is_in_scope => Some(tenant.restrict_scope(scope.as_ref())),
        _ => scope,
    })
}

impl LogNode {
    /// Starts a dump once this node satisfies the request's read options. A dump of all collections
    /// has those with a name or an alias in `key_collections`, if that is present.
    pub async fn start_dump(
        &self,
        request: DumpRequest,
        key_collections: Option<&[String]>,
    ) -> Result<Dump> {
        let is_listed = |name: &String| key_collections.is_none_or(|names| names.contains(name));
        let options = request.options.unwrap_or_default();
        let mut scope = Scope::parse_field(&options.scope)?;
        validate_tenant_field(&request.tenant)?;
        let mut requirements = ReadRequirements::parse(&options)?;
        if requirements.on_lag == OnLag::Auto {
            requirements.on_lag = OnLag::Wait;
        }
        let name = Some(request.collection.as_str()).filter(|name| !name.is_empty());
        name.map(validate_collection_name).transpose()?;
        if name.is_none() && !request.tenant.is_empty() {
            return Err(Error::invalid_argument(
                "a dump with tenant needs a collection",
            ));
        }
        let permit = Arc::clone(&self.dump_permits)
            .try_acquire_owned()
            .map_err(|_| {
                let message = format!(
                    "node {} already runs {MAX_CONCURRENT_DUMPS} dumps",
                    self.reader.node_id
                );
                Error::overloaded(message, RETRY_AFTER_MS)
            })?;
        let forward = |_: Duration| async { Err(Error::unavailable("a dump is never forwarded")) };
        if !request.allow_stale {
            let gate = &self.reader.gate;
            let _: GateOutcome<_, ()> = gate
                .admit(&requirements, ReadTarget::Catalog, forward)
                .await?;
        } else if requirements.token.is_some() {
            return Err(Error::invalid_argument("allow_stale takes no token"));
        }

        let mut source = DumpSource {
            log: self.replica.log.clone(),
            refuses_disputed: request.refuse_disputed,
            allows_fork: request.allow_stale && request.allow_disputed,
            checked_rows: None,
        };
        source.check_serving()?;

        // A view would keep every later expired version too. The row store is at least as new, and
        // its snapshot keeps only the versions that it shows.
        let identity = self.replica.log.get_cluster_identity();
        let mut snapshot = self.replica.store.pin_latest();
        if !snapshot.is_complete() {
            return Err(Error::unavailable("the node is applying a state transfer"));
        }
        let identity = identity
            .filter(|&identity| self.replica.log.get_cluster_identity() == Some(identity))
            .ok_or_else(|| Error::unavailable("the node is changing its cluster or epoch"))?;
        let watermark = Watermark(snapshot.get_timestamp());
        let mut check_rows = |collections: &[CollectionId]| {
            source.checked_rows =
                (!request.allow_disputed).then(|| (watermark, collections.into()));
            source.check_serving()
        };
        let get_id = |table: TableView<'_>| table.get_collection().id;
        let listed_aliases: HashSet<String> = snapshot
            .list_tables()
            .flat_map(|table| table.get_collection().aliases.clone())
            .filter(is_listed)
            .collect();
        let collections: Vec<_> = match name {
            None => snapshot
                .list_tables()
                .filter(|table| !is_staging_name(&table.get_collection().name))
                .filter(|table| {
                    let collection = table.get_collection();
                    is_listed(&collection.name) || collection.aliases.iter().any(is_listed)
                })
                .map(get_id)
                .collect(),
            Some(name) => {
                let Some(table) = snapshot.find_table(name) else {
                    check_rows(&[])?;
                    let term = self
                        .replica
                        .log
                        .get_read_term()
                        .ok_or_else(|| build_no_cluster_error(watermark))?;
                    let token = SessionToken::extend(requirements.token, term, watermark.0);
                    let error = Error::collection_not_found(name);
                    return Err(attach_token(error, token.encode(), watermark));
                };
                vec![get_id(table)]
            }
        };
        check_rows(&collections)?;
        if name.is_none() && request.max_cluster_version < ClusterVersion::V4.to_number() {
            let mut tables = collections.iter().filter_map(|&id| snapshot.get_table(id));
            tables.try_for_each(|table| check_version_3_definition(table.get_collection()))?;
        }
        for table in collections.iter().filter_map(|&id| snapshot.get_table(id)) {
            let collection = table.get_collection();
            if collection.has_tenants()
                && request.max_cluster_version < ClusterVersion::V5.to_number()
            {
                let message = "a collection has a tenant_attribute, which this client would lose; use \
                               `tidegate` of release 0.5, or set max_cluster_version";
                return Err(Error::new(ErrorCode::FailedPrecondition, message));
            }
            if !request.tenant.is_empty() {
                scope = restrict_scope(scope, collection, &request.tenant)?;
            }
        }
        if let [id] = collections[..] {
            snapshot.restrict_to_collection(id);
        }
        let get_base = |id: CollectionId| {
            let base = request.base_timestamps.get(&id.0.0);
            (id, Timestamp(base.copied().unwrap_or(0)))
        };
        Ok(Dump {
            source,
            snapshot,
            identity,
            collections: collections.into_iter().map(get_base).collect(),
            listed_aliases,
            scope,
            key_collections: key_collections.map(|names| CollectionNames {
                names: names.to_vec(),
            }),
            has_listing: request.include_listing,
            has_versions: request.include_versions,
            collection_index: 0,
            phase: Phase::Header,
            _permit: permit,
        })
    }
}

impl Dump {
    /// Returns the source, which must be checked before each message is sent, and at the end.
    pub fn get_source(&self) -> &DumpSource {
        &self.source
    }

    /// Appends the next `DumpResponse` to `buffer`, or returns false after the last one.
    ///
    /// # Errors
    ///
    /// At a damaged row that no peer has: `FAILED_PRECONDITION` on a single node, or else `UNAVAILABLE`,
    /// because the peers may have deleted the row. The dump must then be dropped.
    pub fn encode_next_message(&mut self, buffer: &mut Vec<u8>) -> Result<bool> {
        if self.source.log.list_members().len() > 1 {
            let message = "a row is damaged, and no peer has it; the node's log names it";
            return try_background_read(|| self.run_phases(buffer))
                .map_err(|_| Error::unavailable(message));
        }
        let (has_message, _) =
            run_disk_read(|| self.run_phases(buffer)).map_err(DamagedRow::to_sole_member_error)?;
        Ok(has_message)
    }

    fn run_phases(&mut self, buffer: &mut Vec<u8>) -> bool {
        let start_length = buffer.len();
        while buffer.len() == start_length {
            let phase = std::mem::replace(&mut self.phase, Phase::End);
            let Some(phase) = self.run_phase(phase, buffer) else {
                return false;
            };
            self.phase = phase;
        }
        true
    }

    /// Appends at most one message to `buffer`, and returns the next phase.
    fn run_phase(&mut self, phase: Phase, buffer: &mut Vec<u8>) -> Option<Phase> {
        let mut message = DumpResponse {
            collection_index: self.collection_index as u32,
            ..DumpResponse::default()
        };
        let get_table = || {
            self.snapshot
                .get_table(self.collections[self.collection_index].0)
        };
        let next_phase = match phase {
            Phase::End => return None,
            Phase::Header => {
                message.header = Some(self.build_header());
                message.encode_raw(buffer);
                return Some(match self.has_versions {
                    true => self.start_versions(),
                    false => self.start_collection(),
                });
            }
            Phase::Versions(first_key) => {
                let (versions, next_key) = self.list_versions(get_table()?, first_key);
                if !versions.fingerprints.is_empty() {
                    message.versions = Some(versions);
                    message.encode_raw(buffer);
                }
                return Some(next_key.map(Phase::Versions).unwrap_or_else(|| {
                    self.collection_index += 1;
                    self.start_versions()
                }));
            }
            Phase::Sorting(after) => {
                let positions = self.iter_positions(get_table()?, after);
                let (positions, is_complete) = sort_first_items(positions, SORTED_ROW_COUNT);
                let last = positions.first().copied().filter(|_| !is_complete);
                Some(Phase::Rows(positions, last))
            }
            Phase::Rows(positions, last) if positions.is_empty() => {
                let listing = self.has_listing.then_some(Phase::Listing(RowKey(0)));
                last.map(Phase::Sorting).or(listing)
            }
            Phase::Rows(mut positions, last) => {
                buffer.reserve(MESSAGE_BYTES * 9 / 8);
                message.encode_raw(buffer);
                let (slots, mut row_count) = (positions.iter().rev().map(|&(_, slot)| slot), 0);
                for (_, row) in get_table()?.read_rows_with_vectors(slots) {
                    encode_row(row, buffer);
                    row_count += 1;
                    if buffer.len() >= MESSAGE_BYTES {
                        break;
                    }
                }
                positions.truncate(positions.len() - row_count);
                Some(Phase::Rows(positions, last))
            }
            Phase::Listing(first_key) => {
                let listing = message
                    .listing
                    .insert(self.list_ids(get_table()?, first_key));
                let next_key = listing.last_key.checked_add(1);
                message.encode_raw(buffer);
                next_key.map(|key| Phase::Listing(RowKey(key)))
            }
        };
        Some(next_phase.unwrap_or_else(|| {
            self.collection_index += 1;
            self.start_collection()
        }))
    }

    /// The rows of the first collection follow the versions of the last.
    fn start_versions(&mut self) -> Phase {
        if self.collection_index < self.collections.len() {
            return Phase::Versions(RowKey(0));
        }
        self.collection_index = 0;
        self.start_collection()
    }

    fn start_collection(&self) -> Phase {
        let collection = self.collections.get(self.collection_index);
        collection.map_or(Phase::End, |&(_, base)| {
            Phase::Sorting((base, Slot(u32::MAX)))
        })
    }

    fn is_in_scope(&self, table: TableView<'_>, slot: Slot) -> bool {
        self.scope.iter().all(|scope| {
            let row = table.get_row(slot);
            row.is_some_and(|row| row.attributes.matches(scope.get_filter()))
        })
    }

    /// Returns the positions of the rows that follow `after`, in no particular order.
    fn iter_positions(
        &self,
        table: TableView<'_>,
        after: Position,
    ) -> impl Iterator<Item = Position> {
        let get_position = move |slot| Some((table.get_lifetime(slot)?.commit_timestamp, slot));
        let positions = table.scan_slots().filter_map(get_position);
        positions.filter(move |&position| position > after && self.is_in_scope(table, position.1))
    }

    /// Returns the versions from `first_key` on, and the first key of the next listing.
    fn list_versions(
        &self,
        table: TableView<'_>,
        first_key: RowKey,
    ) -> (VersionListing, Option<RowKey>) {
        let base = self.collections[self.collection_index].1;
        let (mut versions, mut next_key) = (Vec::<(u64, u64, bool)>::new(), None);
        let slots = table.scan_by_key(first_key).map(|(_, slot)| slot);
        for (_, row) in table.read_rows(slots.filter(|&slot| self.is_in_scope(table, slot))) {
            let key = RowKey::from_id(row.id);
            if versions.len() >= LISTING_LENGTH && versions[versions.len() - 1].0 < key.0 {
                next_key = Some(key);
                break;
            }
            versions.push((
                key.0,
                row.compute_fingerprint(),
                row.commit_timestamp <= base,
            ));
        }
        // Rows that share a key get the same order on every replica.
        versions.sort_unstable();
        let mut listing = VersionListing::default();
        for (_, fingerprint, is_omitted) in versions {
            let bytes = &fingerprint.to_le_bytes()[..VERSION_FINGERPRINT_BYTES];
            listing.fingerprints.extend(bytes);
            if is_omitted {
                listing.omitted_fingerprints.extend(bytes);
            }
        }
        (listing, next_key)
    }

    fn list_ids(&self, table: TableView<'_>, first_key: RowKey) -> IdListing {
        let (mut fingerprints, mut last_key) = (Vec::new(), u64::MAX);
        let slots = table.scan_by_key(first_key).map(|(_, slot)| slot);
        for (_, row) in table.read_rows(slots.filter(|&slot| self.is_in_scope(table, slot))) {
            let key = RowKey::from_id(row.id).0;
            if key > last_key {
                return IdListing {
                    last_key,
                    fingerprints,
                };
            }
            fingerprints.push(compute_fingerprint(row.id, table.get_timestamp(), 0));
            if fingerprints.len() == LISTING_LENGTH {
                last_key = key;
            }
        }
        IdListing {
            last_key: u64::MAX,
            fingerprints,
        }
    }

    fn build_header(&self) -> DumpHeader {
        let describe = |&(id, base): &(CollectionId, Timestamp)| {
            let table = self.snapshot.get_table(id)?;
            let (collection, mut row_count, mut omitted_row_count) = (table.get_collection(), 0, 0);
            for (timestamp, _) in self.iter_positions(table, (Timestamp::ZERO, Slot(0))) {
                row_count += 1;
                omitted_row_count += u64::from(timestamp <= base);
            }
            Some(DumpedCollection {
                id: id.0.0,
                name: collection.name.clone(),
                aliases: collection
                    .aliases
                    .iter()
                    .filter(|&alias| self.listed_aliases.contains(alias))
                    .cloned()
                    .collect(),
                vector_type: collection.settings.vector_type.to_string(),
                text_attributes: collection.text_attributes.clone(),
                tenant_attribute: collection.tenant_attribute.clone().unwrap_or_default(),
                dimension: collection.settings.dimension as u32,
                metric: collection.settings.metric.to_string(),
                index: collection
                    .index_kind
                    .map_or_else(String::new, |kind| kind.to_string()),
                row_count,
                omitted_row_count,
            })
        };
        DumpHeader {
            watermark: self.snapshot.get_timestamp().0,
            collections: self.collections.iter().filter_map(describe).collect(),
            cluster_id: self.identity.cluster_id,
            epoch: self.identity.epoch,
            has_listing: self.has_listing,
            has_versions: self.has_versions,
            key_collections: self.key_collections.clone(),
            scope: self.scope.as_ref().map_or("", Scope::as_str).to_owned(),
            ..DumpHeader::default()
        }
    }
}

/// Returns the smallest of the distinct `items` in descending order, and whether those are all. It
/// returns at least `count` unless they are all, and holds at most twice as many.
fn sort_first_items<T: Ord + Copy>(items: impl Iterator<Item = T>, count: usize) -> (Vec<T>, bool) {
    let (mut first_items, mut bound) = (Vec::new(), None);
    for item in items {
        if bound.is_some_and(|bound| item >= bound) {
            continue;
        }
        first_items.push(item);
        if first_items.len() == 2 * count {
            bound = Some(*first_items.select_nth_unstable(count).1);
            first_items.truncate(count);
        }
    }
    first_items.sort_unstable_by(|left, right| right.cmp(left));
    (first_items, bound.is_none())
}

/// Appends `row` as an element of `DumpResponse.rows`. The generated code would copy each field
/// twice, and the vector one component at a time.
fn encode_row(row: Row<'_>, buffer: &mut Vec<u8>) {
    let vector = match row.vector.get_type() {
        VectorType::Float32 => row.vector.read_bytes(),
        VectorType::Float16 => row
            .vector
            .read()
            .iter()
            .flat_map(|value| value.to_le_bytes())
            .collect(),
    };
    let attributes = row.attributes.read();
    let fields = [row.id.as_bytes(), &vector, attributes.as_bytes()];
    let measure_field = |field: &[u8]| 1 + encoded_len_varint(field.len() as u64) + field.len();
    let timestamp = row.commit_timestamp.0;
    let length =
        fields.map(measure_field).iter().sum::<usize>() + fixed64::encoded_len(4, &timestamp);
    encode_key(3, WireType::LengthDelimited, buffer);
    encode_varint(length as u64, buffer);
    for (number, field) in (1..).zip(fields) {
        encode_key(number, WireType::LengthDelimited, buffer);
        encode_varint(field.len() as u64, buffer);
        buffer.extend_from_slice(field);
    }
    fixed64::encode(4, &timestamp, buffer);
}

#[cfg(test)]
mod tests {
    use super::sort_first_items;

    #[test]
    fn repeated_passes_yield_every_item_once_and_in_order() {
        let mut sorted = Vec::new();
        loop {
            let after = sorted.last().copied();
            let items = (0..1000).map(|index| index * 37 % 1000);
            let (next, is_complete) =
                sort_first_items(items.filter(|&item| Some(item) > after), 16);
            assert!(next.len() < 32 && (is_complete || next.len() >= 16));
            sorted.extend(next.iter().rev());
            if is_complete {
                break;
            }
        }
        assert_eq!(sorted, Vec::from_iter(0..1000));
    }
}
