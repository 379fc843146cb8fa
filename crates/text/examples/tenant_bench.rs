//! Measures the index with and without tenants: the CPU time of its merges, its memory, and a search of
//! 12 words in one tenant of 10,000 documents.
//!
//! Usage: `tenant_bench DOCUMENT_COUNT TENANT_COUNT`. With 0 tenants, the search seeks the same documents by key.
//! Documents have 170 words. The frequencies of words and the sizes of the other tenants follow Zipf's law.

use std::fmt::Write;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rand::prelude::*;
use tidegate_text::{Bm25Query, Document, HitSink, Segment, TermSet, TextIndex};

const SEARCHED_COUNT: u32 = 10_000;
const BATCH_LENGTH: usize = 1_024;
const BUILDER_COUNT: usize = 3;
const HIT_COUNT: usize = 41;
const QUERY_COUNT: u32 = 300;

/// The best scores, descending.
struct TopScores(Vec<f32>);

impl HitSink for TopScores {
    fn get_threshold(&mut self) -> f32 {
        self.0.get(HIT_COUNT - 1).copied().unwrap_or(0.0)
    }

    fn is_allowed(&self, _key: u32) -> bool {
        true
    }

    fn submit_hit(&mut self, _key: u32, score: f32) {
        let index = self.0.partition_point(|&other| other >= score);
        self.0.insert(index, score);
        self.0.truncate(HIT_COUNT);
    }
}

fn generate_text(rng: &mut SmallRng, word_count: usize) -> String {
    let mut text = String::new();
    for _ in 0..word_count {
        write!(text, "{} ", 200_000_f32.powf(rng.random()) as u32).unwrap();
    }
    text
}

fn main() {
    let arguments = std::env::args()
        .skip(1)
        .map(|text| text.parse::<u32>().unwrap());
    let [document_count, tenant_count] = Vec::from_iter(arguments).try_into().unwrap();
    let index = TextIndex::new(None);
    let (hash_seed, stride) = (index.get_hash_seed(), document_count / SEARCHED_COUNT);
    let build_segment = |keys: &[u32]| {
        let rng = &mut SmallRng::from_os_rng();
        Segment::build(&Vec::from_iter(keys.iter().map(|&key| {
            let document = Document::new(hash_seed, [generate_text(rng, 170)]);
            let tenant = (tenant_count as f32).powf(rng.random()) as u32;
            match (tenant_count, key % stride) {
                (0, _) => (key, document),
                (_, 0) => (key, document.with_tenant(hash_seed, "searched")),
                _ => (key, document.with_tenant(hash_seed, &tenant.to_string())),
            }
        })))
    };
    let mut merge_time = Duration::ZERO;
    let mut insert_keys = |keys: &[u32]| {
        let (sender, receiver) = mpsc::sync_channel(4 * BUILDER_COUNT);
        std::thread::scope(|scope| {
            for (first_index, sender) in vec![sender; BUILDER_COUNT].into_iter().enumerate() {
                let batches = keys
                    .chunks(BATCH_LENGTH)
                    .skip(first_index)
                    .step_by(BUILDER_COUNT);
                scope.spawn(move || {
                    batches.for_each(|keys| sender.send(build_segment(keys)).unwrap())
                });
            }
            for segment in receiver {
                index.insert(segment);
                let start_time = Instant::now();
                while index.compact() {}
                merge_time += start_time.elapsed();
            }
        });
    };
    let rng = &mut SmallRng::from_os_rng();
    let mut keys = Vec::from_iter(0..document_count);
    insert_keys(&keys);
    keys.shuffle(rng);
    let overwritten_keys = &keys[..keys.len() / 10];
    index.remove(overwritten_keys);
    insert_keys(overwritten_keys);
    let bytes_per_document = index.get_memory_bytes() / document_count as usize;

    let searched_keys = Vec::from_iter((0..SEARCHED_COUNT).map(|number| number * stride));
    let (mut search_time, mut evicting_bytes) = (Duration::ZERO, vec![0_u8; 64 << 20]);
    for _ in 0..QUERY_COUNT {
        // At a server's rates, the index is not in the CPU's caches.
        (evicting_bytes.iter_mut().step_by(64)).for_each(|byte| *byte = byte.wrapping_add(1));
        let (terms, mut hits) = (TermSet::new(&generate_text(rng, 12)), TopScores(Vec::new()));
        let start_time = Instant::now();
        let reader = match tenant_count {
            0 => index.open_subset_reader(Vec::new(), &searched_keys),
            _ => index.open_live_reader(Some("searched"), Vec::new(), &[]),
        };
        Bm25Query::new(&reader, &terms).search(&mut hits);
        search_time += start_time.elapsed();
        assert_eq!(hits.0.len(), HIT_COUNT);
    }
    std::hint::black_box(evicting_bytes);
    println!(
        "{document_count} documents, {tenant_count} tenants, {} segments: {bytes_per_document} bytes and {:.1?} of merges a document, {:.0?} a search",
        index.list_segments().len(),
        merge_time / (document_count + overwritten_keys.len() as u32),
        search_time / QUERY_COUNT
    );
}
