//! Reads of cached, uncached and damaged pages.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::prelude::*;
use tempfile::NamedTempFile;

use super::pages::Pages;
use super::scope::BATCH;
use super::*;

const RECORD_BYTES: usize = 3072;
const RECORD_COUNT: usize = 1000;

/// An unreadable page fails every concurrent read of the process, so one fixture exists at a time.
static FIXTURE_LOCK: Mutex<()> = Mutex::new(());

struct Fixture {
    file: NamedTempFile,
    content: Vec<u8>,
    mapping: Arc<MappedFile>,
    _guard: MutexGuard<'static, ()>,
}

impl Fixture {
    /// Creates a file of random records, and evicts it unless its file system is in memory.
    fn new() -> Self {
        let (file, mut content) = (
            NamedTempFile::new().unwrap(),
            vec![0; RECORD_BYTES * RECORD_COUNT],
        );
        StdRng::seed_from_u64(1).fill(&mut content[..]);
        file.as_file().write_all_at(&content, 0).unwrap();
        file.as_file().sync_all().unwrap();
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(file.as_file(), 0, None, rustix::fs::Advice::DontNeed).unwrap();
        let mapping = MappedFile::open(file.path()).unwrap();
        Self {
            file,
            content,
            mapping,
            _guard: FIXTURE_LOCK.lock(),
        }
    }

    fn get_file(&self) -> &File {
        self.file.as_file()
    }

    fn get_mapped(&self, index: usize) -> &[u8] {
        &self.mapping.get_bytes()[index * RECORD_BYTES..][..RECORD_BYTES]
    }

    fn is_cached(&self, index: usize) -> bool {
        Pages::from_bytes(self.get_mapped(index)).are_cached()
    }

    fn get_expected(&self, index: usize) -> &[u8] {
        &self.content[index * RECORD_BYTES..][..RECORD_BYTES]
    }

    fn get_stored_bytes(&self, index: usize) -> StoredBytes<'_> {
        let checksum = compute_checksum(self.get_expected(index));
        StoredBytes::new(self.get_mapped(index), Some(checksum))
    }

    /// Returns whether the record at `index` is read as it was written.
    fn check_record(&self, index: usize) -> bool {
        self.get_stored_bytes(index).read() == self.get_expected(index)
    }

    /// Announces and reads the records at `indexes`. Returns the number of batches.
    fn read_records(&self, mut indexes: impl Iterator<Item = usize> + Clone) -> u64 {
        let read = || {
            for index in indexes.clone() {
                request_bytes(self.get_mapped(index).as_ptr().addr(), RECORD_BYTES);
            }
            assert!(indexes.all(|index| self.check_record(index)));
            BATCH.with_borrow(|batch| batch.counts.batch_count)
        };
        run_disk_read(read).unwrap().0
    }
}

fn check_one_batch_copies_all_records() {
    let fixture = Fixture::new();
    let indexes = Vec::from_iter(
        (0..RECORD_COUNT)
            .rev()
            .step_by(64)
            .filter(|&index| !fixture.is_cached(index)),
    );
    let read = || {
        for &index in &indexes {
            request_bytes(fixture.get_mapped(index).as_ptr().addr(), RECORD_BYTES);
        }
        for &index in &indexes {
            assert!(fixture.check_record(index));
            let mapped = fixture.get_mapped(index);
            BATCH.with_borrow(|batch| {
                assert_eq!(batch.counts.batch_count, 1);
                assert_eq!(batch.get_copy(mapped), Some(mapped));
            });
        }
    };
    assert_eq!(run_disk_read(read), Ok(((), !indexes.is_empty())));
}

#[test]
fn announced_records_are_read_in_one_batch() {
    check_one_batch_copies_all_records();
}

#[test]
#[cfg(target_os = "linux")]
fn a_thread_without_io_uring_reads_the_same_batch() {
    transfer::ring::RING.set(None);
    check_one_batch_copies_all_records();
}

#[test]
fn more_records_than_one_batch_holds_are_all_read() {
    for stride in [1, 5] {
        let batch_count = Fixture::new().read_records((0..RECORD_COUNT).step_by(stride));
        assert!(batch_count < (RECORD_COUNT / stride) as u64);
    }
    let fixture = Fixture::new();
    let read_unannounced = || (0..RECORD_COUNT).all(|index| fixture.check_record(index));
    assert!(run_disk_read(read_unannounced).unwrap().0);
}

#[test]
fn a_background_batch_reads_its_copies_instead_of_the_mapping() {
    let fixture = Fixture::new();
    let indexes = Vec::from_iter(
        (0..RECORD_COUNT)
            .step_by(64)
            .filter(|&index| !fixture.is_cached(index)),
    );
    let fields = || indexes.iter().map(|&index| fixture.get_stored_bytes(index));
    assert_eq!(
        run_disk_read(|| should_read_in_batches(fields())),
        Ok((false, false))
    );
    read_in_batch(fields(), || {
        fixture.get_file().set_len(0).unwrap();
        assert!(indexes.iter().all(|&index| fixture.check_record(index)));
    });
    BATCH.with_borrow(|batch| assert_eq!(batch.get_copy(fixture.get_mapped(0)), None));
}

#[test]
#[should_panic = "a row checkpoint file is damaged"]
fn a_background_batch_verifies_its_copies() {
    let fixture = Fixture::new();
    fixture.get_file().set_len(0).unwrap();
    let fields = [fixture.get_stored_bytes(7)].into_iter();
    read_in_batch(fields, || fixture.check_record(7));
}

#[test]
fn a_cached_read_is_cancelled_instead_of_reading_the_disk() {
    let fixture = Fixture::new();
    let was_cached = fixture.is_cached(7);
    let read = || run_cached_read(|| fixture.check_record(7));
    assert_eq!(read(), Ok(was_cached.then_some(true)));
    assert_eq!(fixture.is_cached(7), was_cached);
    assert!(fixture.check_record(7));
    assert_eq!(read(), Ok(Some(true)));
}

#[test]
fn a_thread_samples_its_tests_until_one_fails() {
    let (fixture, heap_bytes) = (Fixture::new(), [1]);
    let ranges = [&heap_bytes[..], fixture.get_mapped(0)].map(Pages::from_bytes);
    let mut batch = batch::PageBatch::default();
    let mut run_read = |ranges: &[Pages]| {
        batch.finish_read();
        ranges.iter().all(|&pages| batch.test_pages(pages))
    };
    let is_cached = fixture.is_cached(0);
    assert_eq!(run_read(&ranges), is_cached);
    assert!((0..batch::MIN_TRUSTED_TEST_COUNT).all(|_| run_read(&ranges[..1])));
    assert!(run_read(&ranges), "the second range is not tested");
    assert_eq!(run_read(&ranges[1..]), is_cached);
    assert_eq!(run_read(&ranges), is_cached);
}

#[test]
fn a_read_with_a_small_cache_samples_its_tests_after_misses() {
    let (fixture, heap_bytes) = (Fixture::new(), [1]);
    let (cached, mapped) = (
        Pages::from_bytes(&heap_bytes),
        Pages::from_bytes(fixture.get_mapped(0)),
    );
    let mut batch = batch::PageBatch::default();
    // Returns how many ranges are read from the disk although they are cached.
    let mut count_needless_reads = |miss_count, cache_share| {
        batch.finish_read();
        (0..miss_count).for_each(|_| _ = batch.sample_pages(mapped, || cache_share));
        (0..100)
            .filter(|_| !batch.sample_pages(cached, || cache_share))
            .count()
    };
    let miss_count = batch::MAX_TESTED_MISS_COUNT;
    let expected_count = if fixture.is_cached(0) {
        0
    } else {
        batch::SAMPLING_INTERVAL - miss_count
    };
    assert_eq!(count_needless_reads(miss_count, 0.05), expected_count);
    assert_eq!(count_needless_reads(miss_count - 1, 0.05), 0);
    assert_eq!(count_needless_reads(miss_count, 0.5), 0);
}

#[test]
fn background_work_reads_announced_records_in_one_batch() {
    let fixture = Fixture::new();
    let indexes = (0..RECORD_COUNT).step_by(64);
    let indexes = Vec::from_iter(indexes.filter(|&index| !fixture.is_cached(index)));
    background::run_with_batches(|| {
        for &index in &indexes {
            request_bytes(fixture.get_mapped(index).as_ptr().addr(), RECORD_BYTES);
        }
        for &index in &indexes {
            assert!(fixture.check_record(index));
            assert_eq!(BATCH.with_borrow(|batch| batch.counts.batch_count), 1);
            // The first access has copied all of them.
            fixture.get_file().set_len(0).unwrap();
        }
    });
}

#[test]
fn changed_and_unreadable_records_fail_only_their_reads() {
    let fixture = Fixture::new();
    fixture
        .get_file()
        .write_all_at(b"damage", 7 * RECORD_BYTES as u64)
        .unwrap();
    // A page beyond the end raises the same signal as one with an I/O error.
    fixture
        .get_file()
        .set_len(500 * RECORD_BYTES as u64)
        .unwrap();
    for index in [7, 900] {
        assert_eq!(
            run_disk_read(|| fixture.check_record(index)),
            Err(DamagedRow)
        );
        assert!(!matches!(
            run_cached_read(|| fixture.check_record(index)),
            Ok(Some(_))
        ));
        fixture.read_records(8..500);
    }
}

#[test]
#[should_panic = "a row checkpoint file is damaged"]
fn background_work_stops_at_an_unreadable_record() {
    let fixture = Fixture::new();
    fixture.get_file().set_len(0).unwrap();
    fixture.check_record(7);
}
