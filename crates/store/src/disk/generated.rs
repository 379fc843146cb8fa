//! Generated records, with which a test build holds more rows than its disk could.
//!
//! The rows of `tidegate bench --data text-like --dimension 768 --vector-type float16 --text-bytes 1000`
//! are functions of their id and revision. If [`DIRECTORY_VARIABLE`] is set, the record files stay
//! sparse, memory has the row version of each of their pages, and each read computes its field again.
//! No page counts as cached, and the disk reads and writes go to the file `scratch` in that directory.
//!
//! The feature is off in releases, because such a node can store no other long vector or string.
//! See `journal/decisions/verification/generated-records.md`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{env, io};

use rustix::fs::{Advice, fadvise};
use smallvec::SmallVec;
use tidegate_core::{VectorType, append_as_float16};
use tidegate_dataset::TextLikeGenerator;
use tidegate_dataset::rows::{Schema, Version};

use super::compute_checksum;
use super::pages::Pages;
use super::transfer::{Descriptors, Transfer};
use crate::file::add_path;
use crate::table::FileLocation;

/// Names the directory of the scratch file and of the [switches](Switch). Nodes can share one.
const DIRECTORY_VARIABLE: &str = "TIDEGATE_GENERATED_RECORDS";
/// The `--seed` of `tidegate bench`, which is 1 by default.
const SEED_VARIABLE: &str = "TIDEGATE_GENERATED_SEED";

const DIMENSION: usize = 768;
const SCHEMA: Schema = Schema {
    vector_type: VectorType::Float16,
    tenant_count: None,
    text_bytes: Some(1000),
};
/// A record of the workload takes one page, and starts with its vector.
const RECORD_BYTES: usize = 4096;
/// The size of the largest record file. A transfer keeps its offset in the scratch file.
const SCRATCH_BYTES: usize = 4 << 30;

const ADDRESS_BITS: u32 = 48;
/// The versions of this many adjacent pages are allocated together.
const CHUNK_LENGTH: usize = 1 << 18;
const SWITCH_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What a running node omits while a file of that name exists.
#[derive(Clone, Copy)]
pub enum Switch {
    /// `skip-reads`: the reads of the scratch file.
    SkipReads,
    /// `skip-writes`: its writes.
    SkipWrites,
    /// `skip-index-saves`: every save of an index, except by a purge.
    SkipIndexSaves,
}

const SWITCH_FILE_NAMES: [&str; 3] = ["skip-reads", "skip-writes", "skip-index-saves"];
static SWITCHES: [AtomicBool; 3] = [const { AtomicBool::new(false) }; _];

impl Switch {
    /// Returns false unless records are generated.
    pub fn is_set(self) -> bool {
        SWITCHES[self as usize].load(Ordering::Relaxed)
    }
}

fn read_switches(directory: &Path) {
    for (switch, name) in SWITCHES.iter().zip(SWITCH_FILE_NAMES) {
        switch.store(directory.join(name).exists(), Ordering::Relaxed);
    }
}

struct GeneratedRecords {
    generator: TextLikeGenerator,
    /// The [draw](Version::get_draw) of each record, by its mapped address.
    draw_chunks: Vec<OnceLock<Box<[AtomicU64]>>>,
    scratch: File,
    scratch_descriptors: Descriptors,
}

static RECORDS: OnceLock<GeneratedRecords> = OnceLock::new();

impl GeneratedRecords {
    fn get_draw(&self, address: usize) -> &AtomicU64 {
        let page = address / RECORD_BYTES;
        let create_chunk = || bytemuck::zeroed_slice_box(CHUNK_LENGTH);
        &self.draw_chunks[page / CHUNK_LENGTH].get_or_init(create_chunk)[page % CHUNK_LENGTH]
    }
}

/// Makes this process generate its records if the environment requests that.
pub(crate) fn read_environment() -> io::Result<()> {
    let directory = env::var_os(DIRECTORY_VARIABLE).filter(|_| !is_active());
    let Some(directory) = directory.map(PathBuf::from) else {
        return Ok(());
    };
    let seed = env::var(SEED_VARIABLE).unwrap_or("1".into());
    let seed = seed.parse().map_err(|_| {
        io::Error::other(format!("{SEED_VARIABLE} is {seed:?}, expected an integer"))
    })?;
    let path = directory.join("scratch");
    let scratch = File::options().read(true).write(true).open(&path);
    let scratch = scratch.map_err(|error| io::Error::other(add_path(&path)(error)))?;
    let chunk_count = (1 << ADDRESS_BITS) / RECORD_BYTES / CHUNK_LENGTH;
    let records = GeneratedRecords {
        generator: TextLikeGenerator::new(DIMENSION, seed),
        draw_chunks: (0..chunk_count).map(|_| OnceLock::new()).collect(),
        scratch,
        scratch_descriptors: Descriptors::open(&path)?,
    };
    RECORDS.get_or_init(|| records);
    tracing::warn!(?directory, seed, "records are generated, not stored");
    read_switches(&directory);
    let poll_switches = move || {
        loop {
            std::thread::sleep(SWITCH_POLL_INTERVAL);
            read_switches(&directory);
        }
    };
    let thread = std::thread::Builder::new().name("switches".into());
    thread.spawn(poll_switches).map(drop)
}

pub(crate) fn is_active() -> bool {
    RECORDS.get().is_some()
}

/// Records which row version is at `location`. Its `attributes` may be elided.
pub(crate) fn record_version(location: FileLocation<'_>, id: &str, attributes: &str) {
    if let Some(records) = RECORDS.get() {
        let version = Version::parse_unverified(id, attributes)
            .unwrap_or_else(|| panic!("row {id:?} is not from tidegate bench"));
        let address = location.file.get_bytes().as_ptr().addr() + location.offset;
        (records.get_draw(address)).store(version.get_draw(), Ordering::Release);
    }
}

/// Writes the vector of each page of `copies` to its position in `buffer`, if records are generated.
/// Several at a time cost two thirds of what [`generate_field`] does.
pub(super) fn fill_copies(copies: &[(Pages, usize)], buffer: &mut [u8]) {
    const GROUP_LENGTH: usize = 4;
    let Some(records) = RECORDS.get() else {
        return;
    };
    let (mut draws, mut positions) = (Vec::new(), Vec::new());
    for &(pages, position) in copies {
        for offset in (0..pages.get_size_bytes()).step_by(RECORD_BYTES) {
            draws.push(
                records
                    .get_draw(pages.start + offset)
                    .load(Ordering::Acquire),
            );
            positions.push(position + offset);
        }
    }
    let (mut values, mut bytes) = ([0.0; GROUP_LENGTH * DIMENSION], Vec::new());
    for (draws, positions) in draws
        .chunks(GROUP_LENGTH)
        .zip(positions.chunks(GROUP_LENGTH))
    {
        let values = &mut values[..draws.len() * DIMENSION];
        records.generator.fill_vectors(draws, values);
        bytes.clear();
        append_as_float16(bytemuck::cast_slice(values), &mut bytes);
        for (vector, &position) in bytes.chunks(bytes.len() / draws.len()).zip(positions) {
            buffer[position..][..vector.len()].copy_from_slice(vector);
        }
    }
}

/// Returns the content of the `mapped` field, if records are generated. Panics unless it has `checksum`.
pub(crate) fn generate_field(mapped: &[u8], checksum: u32) -> Option<Vec<u8>> {
    let (records, address) = (RECORDS.get()?, mapped.as_ptr().addr());
    let draw = records.get_draw(address).load(Ordering::Acquire);
    let mut bytes = Vec::new();
    if address.is_multiple_of(RECORD_BYTES) {
        let mut vector = [0.0; DIMENSION];
        records.generator.fill_vector(draw, &mut vector);
        append_as_float16(bytemuck::cast_slice(&vector), &mut bytes);
    } else {
        bytes = SCHEMA.format_attributes(Version::from_draw(draw)).into();
    }
    assert!(
        compute_checksum(&bytes) == checksum,
        "{:?} was not written by the text workload with the seed in {SEED_VARIABLE}",
        Version::from_draw(draw)
    );
    Some(bytes)
}

/// Extends the record file `file` to `end` without writing it, and returns the file that takes its
/// writes, unless they are skipped.
pub(crate) fn redirect_writes(file: &File, end: u64) -> io::Result<Option<&File>> {
    let Some(records) = RECORDS.get() else {
        return Ok(Some(file));
    };
    if file.metadata()?.len() < end {
        file.set_len(end)?;
    }
    Ok((!Switch::SkipWrites.is_set()).then_some(&records.scratch))
}

/// Makes `transfers` read the scratch file past the page cache, or removes them.
pub(super) fn redirect_reads(transfers: &mut SmallVec<[Transfer<'_>; 32]>) {
    if Switch::SkipReads.is_set() {
        transfers.clear();
    } else if let Some(records) = RECORDS.get() {
        for transfer in transfers {
            (transfer.descriptors, transfer.should_cache) = (&records.scratch_descriptors, false);
        }
    }
}

/// Starts a read of the scratch file instead of one of `pages`, and returns whether it has replaced that.
pub(super) fn redirect_read_ahead(pages: Pages) -> bool {
    if let Some(records) = RECORDS.get().filter(|_| !Switch::SkipReads.is_set()) {
        let offset = (pages.start % SCRATCH_BYTES) as u64;
        let length = (pages.get_size_bytes() as u64).try_into().ok();
        for advice in [Advice::DontNeed, Advice::WillNeed] {
            // It is only advice, so a refusal is ignored.
            let _ = fadvise(&records.scratch, offset, length, advice);
        }
    }
    is_active()
}
