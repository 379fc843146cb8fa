//! Connects a [`TextIndex`] to the pipeline.
//!
//! The strings of all `text_attributes` of a row form one document, whose key is the row's slot. Each
//! part of the [image](crate::image) is a segment. Its header has the attribute names and the hash seed.
//!
//! With a `tenant_attribute`, a document has the tenant of its row's stored id, and a filter that selects
//! one tenant reads only its documents.

mod tail;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::RwLock;
use rayon::ThreadPool;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use tidegate_core::Timestamp;
use tidegate_core::preemption::{Cancelled, yield_thread};
use tidegate_filter::Filter;
use tidegate_filter::json::JsonText;
use tidegate_filter::path::find_values;
use tidegate_scheduler::yield_cpu;
use tidegate_store::disk::try_background_read;
use tidegate_store::{Collection, Row, Slot, TableView};
use tidegate_text::{Document, Segment, TermSet, TextIndex, TextReader};

use self::tail::TailCache;
use crate::checkpoint::parts::{ImageReader, ImageWriter};
use crate::context::EngineContext;
use crate::image::{ImageSink, Part, group_by_size, load_parts};
use crate::pipeline::backlog::Backlog;
use crate::pipeline::tracked_index::{DerivedIndex, TrackedIndex};
use crate::slot_set::SlotSet;

/// Searches visit every row of the tail, so rows leave it in small batches.
const MIN_BATCH_ROWS: usize = 128;
/// The rows that one thread inverts into a segment. Their postings fit its cache.
const CHUNK_ROWS: usize = 1_024;
/// The queue of expired rows shrinks to this length.
const MIN_EXPIRED_ROW_CAPACITY: usize = 1_024;
/// Looking an expired row up costs about as much as testing the visibility of this many documents.
const DOCUMENTS_PER_EXPIRED_ROW: usize = 16;

pub(crate) struct ManagedTextIndex {
    pub index: TextIndex,
    pub attribute_names: Vec<String>,
    pub tenant_attribute: Option<String>,
    /// The rows that have expired and that the segments may still have, in the order of their expiry.
    pub expired_rows: Backlog,
    tail_cache: TailCache,
    /// The rows that have an empty document, because their strings were damaged. They stay in the tail.
    damaged_slots: RwLock<BTreeSet<Slot>>,
    context: Arc<EngineContext>,
}

impl ManagedTextIndex {
    pub fn new(context: &Arc<EngineContext>, collection: &Collection) -> Self {
        Self {
            index: TextIndex::new(context.options.max_merge_bytes),
            attribute_names: collection.text_attributes.clone(),
            tenant_attribute: collection.tenant_attribute.clone(),
            expired_rows: Backlog::new(MIN_EXPIRED_ROW_CAPACITY, Timestamp::ZERO),
            tail_cache: TailCache::default(),
            damaged_slots: RwLock::default(),
            context: Arc::clone(context),
        }
    }

    pub fn tokenize_row(&self, attributes: &str) -> Document {
        let (attributes, mut strings) = (JsonText::new(attributes), Vec::new());
        for name in &self.attribute_names {
            for value in find_values(attributes, name) {
                let elements = value.iter_elements().into_iter().flatten();
                strings.extend(elements.chain([value]).filter_map(JsonText::to_string));
            }
        }
        Document::new(self.index.get_hash_seed(), strings)
    }

    /// Returns the tenant whose rows alone can pass `filter`.
    pub fn find_tenant<'a>(&self, filter: Option<&'a Filter>) -> Option<Cow<'a, str>> {
        filter?.find_tenant(self.tenant_attribute.as_deref()?)
    }

    /// Returns a reader of the segments' documents, or those of `tenant`, without their statistics.
    pub fn open_plain_reader(&self, tenant: Option<&str>) -> TextReader {
        self.index.open_reader(Vec::new()).select_tenant(tenant)
    }

    /// Returns the cost of excluding the expired rows from the statistics of `reader`, as a number of documents
    /// whose visibility is tested, and whether testing all of them is the cheaper way.
    pub fn estimate_expiry_cost(&self, reader: &TextReader) -> (usize, bool) {
        let lookup_cost = self.expired_rows.get_row_count() * DOCUMENTS_PER_EXPIRED_ROW;
        let document_count = reader.count_documents();
        (
            lookup_cost.min(document_count),
            lookup_cost > document_count,
        )
    }

    fn get_row_tenant<'a>(&self, row: &Row<'a>) -> Option<Cow<'a, str>> {
        (self.tenant_attribute.is_some()).then(|| crate::tenant::get_row_tenant(row.id))
    }

    /// Like [`tokenize_row`](Self::tokenize_row), but the document also has the tenant of `row`.
    fn tokenize_with_tenant(&self, row: &Row<'_>, attributes: &str) -> Document {
        let document = self.tokenize_row(attributes);
        match self.get_row_tenant(row) {
            Some(tenant) => document.with_tenant(self.index.get_hash_seed(), &tenant),
            None => document,
        }
    }

    fn create_document(&self, table: TableView<'_>, slot: Slot, row: &Row<'_>) -> Document {
        let attributes = try_background_read(|| row.attributes.read()).unwrap_or_else(|_| {
            table.record_substitution(slot);
            self.damaged_slots.write().insert(slot);
            "{}".into()
        });
        self.tokenize_with_tenant(row, &attributes)
    }
}

impl TrackedIndex<ManagedTextIndex> {
    /// Returns a superset of the rows at `watermark` whose terms the segments lack.
    fn list_tail_slots(&self, watermark: Timestamp) -> Vec<Slot> {
        let mut slots = self.backlog.copy_tail(watermark);
        let damaged_slots = self.structure.damaged_slots.read();
        slots.retain(|slot| !damaged_slots.contains(slot));
        slots.extend(&*damaged_slots);
        slots
    }

    /// Returns the documents of `rows`, which are in the tail.
    fn tokenize_tail(
        &self,
        rows: &[(Slot, Row<'_>)],
    ) -> Result<Vec<(u32, Arc<Document>)>, Cancelled> {
        let tail_cache = &self.structure.tail_cache;
        let mut tail = Vec::with_capacity(rows.len());
        for ((slot, row), cached) in rows.iter().zip(tail_cache.find_documents(rows)) {
            let document = match cached {
                Some(document) => document,
                None => {
                    let attributes = row.attributes.read();
                    let document = Arc::new(self.structure.tokenize_with_tenant(row, &attributes));
                    // A read from a file gives zeros if this request is about to be discarded.
                    if matches!(attributes, Cow::Borrowed(_)) {
                        tail_cache.insert_document(
                            *slot,
                            row.commit_timestamp,
                            Arc::clone(&document),
                        );
                    }
                    yield_thread()?;
                    document
                }
            };
            tail.push((slot.0, document));
        }
        Ok(tail)
    }

    /// Returns a reader that has every visible row of `table`, which the index must cover, or only those
    /// of `tenant`. Its statistics count each of them once, and no other row.
    pub fn open_reader(
        &self,
        table: TableView<'_>,
        tenant: Option<&str>,
    ) -> Result<TextReader, Cancelled> {
        let structure = &self.structure;
        let mut slots = self.list_tail_slots(table.get_timestamp());
        slots.retain(|&slot| table.is_visible(slot));
        let mut rows = Vec::from_iter(table.read_rows(slots.into_iter()));
        if tenant.is_some() {
            rows.retain(|(_, row)| structure.get_row_tenant(row).as_deref() == tenant);
        }
        let tail = self.tokenize_tail(&rows)?;
        // The indexer runs meanwhile, so the segments can have rows of the tail, and later ones.
        let mut min_timestamp = (rows.iter().map(|(_, row)| row.commit_timestamp))
            .fold(table.get_timestamp().next(), Timestamp::min);
        let (_, tests_all_documents) =
            structure.estimate_expiry_cost(&structure.open_plain_reader(tenant));
        let mut expired_slots = Vec::new();
        if tests_all_documents {
            min_timestamp = Timestamp::ZERO;
        } else {
            // A row leaves this queue only after its removal, so the queue must be copied first.
            expired_slots = structure.expired_rows.copy_tail(table.get_timestamp());
            expired_slots.retain(|&slot| !table.is_visible(slot));
        }
        let expired_keys = bytemuck::cast_slice(&expired_slots);
        let mut reader = structure.index.open_live_reader(tenant, tail, expired_keys);
        reader.restrict_recent_segments(min_timestamp.0, |key| table.is_visible(Slot(key)));
        Ok(reader)
    }

    /// Returns a reader of only the rows in `slots`, which must be distinct and visible in `table`.
    pub fn open_subset_reader(
        &self,
        table: TableView<'_>,
        mut slots: Vec<Slot>,
    ) -> Result<TextReader, Cancelled> {
        let tail_slots = FxHashSet::from_iter(self.list_tail_slots(table.get_timestamp()));
        let rows =
            Vec::from_iter(table.read_rows(slots.extract_if(.., |slot| tail_slots.contains(slot))));
        let tail = self.tokenize_tail(&rows)?;
        Ok((self.structure.index).open_subset_reader(tail, bytemuck::cast_slice(&slots)))
    }

    /// Returns a superset of the rows of `tenant` at `watermark` whose attribute `name` has all `terms`, or
    /// `None` if the index cannot tell, or would have to test over `max_count` rows.
    pub fn select_slots(
        &self,
        watermark: Timestamp,
        name: &str,
        terms: &TermSet,
        tenant: Option<&str>,
        max_count: usize,
    ) -> Option<Vec<Slot>> {
        let floor = self.backlog.get_floor();
        let is_indexed = self
            .structure
            .attribute_names
            .iter()
            .any(|other| other == name);
        if !is_indexed || floor == Timestamp::MAX || watermark < floor {
            return None;
        }
        let mut slots = self.list_tail_slots(watermark);
        let reader = self.structure.open_plain_reader(tenant);
        (reader.get_max_match_count(terms) <= max_count).then(|| {
            slots.extend_from_slice(Slot::from_numbers(&reader.find_matches(terms)));
            slots
        })
    }
}

impl DerivedIndex for ManagedTextIndex {
    fn get_name(&self) -> &'static str {
        "text"
    }

    fn load(&self, image: &ImageReader<'_>, thread_pool: &ThreadPool) -> io::Result<SlotSet> {
        let (names, hash_seed): (Vec<String>, u64) =
            postcard::from_bytes(&image.header.index_state).map_err(io::Error::other)?;
        if names != self.attribute_names {
            // The image is that of an index which a change of `text_attributes` has dropped.
            return Err(io::ErrorKind::NotFound.into());
        }
        self.index.set_hash_seed(hash_seed);
        let decode =
            |_, part: Part| Segment::from_arrays(bytemuck::cast_vec(part.slots), part.arrays);
        let mut slots = SlotSet::default();
        load_parts(image, thread_pool, decode, |mut segments| {
            for segment in &mut segments {
                segment.retain_keys(|key| Slot(key) != Slot::NONE && slots.insert(Slot(key)));
            }
            // A removed document may be a live row that the replay indexes again.
            let segments = segments.into_par_iter();
            let segments = segments.map(Segment::discard_removed_documents);
            for segment in thread_pool.install(|| segments.collect::<Vec<_>>()) {
                self.index.insert(segment);
            }
        });
        self.context
            .request_compaction(image.table.get_collection().id);
        Ok(slots)
    }

    fn save(&self, image: &mut ImageWriter<'_>) -> io::Result<()> {
        let segments = match image.get_unsaved_slots() {
            Some(slots) => self
                .index
                .find_segments(&Vec::from_iter(slots.iter().map(u32::from))),
            None => self.index.list_segments(),
        };
        for group in group_by_size(&segments, |segment| segment.get_memory_bytes()) {
            let unsaved_slots = image.get_unsaved_slots();
            let is_included = |key| {
                unsaved_slots.is_none_or(|slots| slots.contains(Slot(key)))
                    && image.is_live(Slot(key))
            };
            let segment = Segment::extract(group, is_included, yield_cpu);
            image.write_part(
                Slot::from_numbers(segment.get_keys()),
                &segment.get_arrays(),
            )?;
        }
        let state = (&self.attribute_names, self.index.get_hash_seed());
        image.header.index_state =
            postcard::to_extend(&state, Vec::new()).map_err(io::Error::other)?;
        Ok(())
    }

    fn erase_rows(&self, part: Part) -> Option<Part> {
        let old = Segment::from_arrays(bytemuck::cast_vec(part.slots), part.arrays)?;
        let new = Segment::extract(&[Arc::new(old)], |key| Slot(key) != Slot::NONE, yield_cpu);
        Some(Part {
            slots: Slot::from_numbers(new.get_keys()).to_vec(),
            arrays: Vec::from_iter(new.get_arrays().into_iter().map(<[u8]>::to_vec)),
        })
    }

    fn insert(&self, slots: &[Slot], table: TableView<'_>, thread_pool: Option<&ThreadPool>) {
        let insert_chunk = |slots: &[Slot]| {
            let rows = Vec::from_iter(table.read_rows_with_attributes(slots.iter().copied()));
            let documents = rows.iter().zip(self.tail_cache.find_documents(&rows)).map(
                |((slot, row), cached)| {
                    let tokenize = || Arc::new(self.create_document(table, *slot, row));
                    (slot.0, cached.unwrap_or_else(tokenize))
                },
            );
            let max_timestamp = rows.iter().map(|(_, row)| row.commit_timestamp.0).max();
            let segment = Segment::build(&Vec::from_iter(documents));
            self.index
                .insert(segment.with_max_timestamp(max_timestamp.unwrap_or(0)));
            if let Some((_, last_row)) = rows.last() {
                self.tail_cache.evict_documents(last_row.commit_timestamp);
            }
        };
        match thread_pool {
            Some(pool) => pool.install(|| slots.par_chunks(CHUNK_ROWS).for_each(insert_chunk)),
            None => slots.chunks(CHUNK_ROWS).for_each(insert_chunk),
        }
    }

    fn accepts_partial_batches(&self) -> bool {
        true
    }

    fn get_min_batch_rows(&self) -> usize {
        MIN_BATCH_ROWS
    }

    fn remove(&self, slots: &[Slot], _table: TableView<'_>, _thread_pool: Option<&ThreadPool>) {
        self.index.remove(bytemuck::cast_slice(slots));
        let damaged_slots = &mut *self.damaged_slots.write();
        slots.iter().for_each(|slot| _ = damaged_slots.remove(slot));
    }

    fn maintain(&self, table: TableView<'_>, _indexed_slots: &SlotSet, _pool: &ThreadPool) -> bool {
        if self.index.is_compaction_due() {
            self.context.request_compaction(table.get_collection().id);
        }
        false
    }

    fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes()
    }
}
