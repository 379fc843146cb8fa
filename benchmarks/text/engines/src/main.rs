//! Compares the CPU time of `tidegate-text` and tantivy on the same notes and queries.
//!
//! Usage: `compare-text-engines SENTENCES_FILE NOTE_COUNT`. A note has two to six random lines of
//! the file, and every third note an order number.

use std::sync::Arc;

use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use tantivy::collector::TopDocs;
use tantivy::query::BooleanQuery;
use tantivy::schema::{INDEXED, IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::{Index, IndexWriter, ReloadPolicy, Term, doc};
use tidegate_text::{Bm25Query, Document, HitSink, Segment, TermSet, TextIndex};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_ROWS: usize = 128;
const QUERY_COUNT: usize = 1_000;

/// The ten best scores, ascending.
struct TopScores([f32; 10]);

impl HitSink for TopScores {
    fn get_threshold(&mut self) -> f32 {
        self.0[0]
    }

    fn is_allowed(&self, _key: u32) -> bool {
        true
    }

    fn submit_hit(&mut self, _key: u32, score: f32) {
        if score > self.0[0] {
            self.0[0] = score;
            self.0.sort_by(f32::total_cmp);
        }
    }
}

/// Returns the microseconds of process CPU time that `run` takes for each of `count` operations.
fn measure_cpu(count: usize, run: impl FnOnce()) -> f64 {
    let start = clock_gettime(ClockId::ProcessCPUTime);
    run();
    let elapsed = clock_gettime(ClockId::ProcessCPUTime) - start;
    (elapsed.tv_sec as f64 * 1e6 + elapsed.tv_nsec as f64 / 1e3) / count as f64
}

fn insert_notes(index: &TextIndex, keys: &[u32], notes: &[String]) {
    let hash_seed = index.get_hash_seed();
    let tokenize = |&key: &u32| (key, Document::new(hash_seed, [&notes[key as usize]]));
    index.insert(Segment::build(&Vec::from_iter(keys.iter().map(tokenize))));
    while index.compact() {}
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, path, note_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: compare-text-engines SENTENCES_FILE NOTE_COUNT".into());
    };
    let (text, note_count) = (std::fs::read_to_string(path)?, note_count.parse::<usize>()?);
    let (lines, random) = (Vec::from_iter(text.lines()), &mut StdRng::seed_from_u64(1));
    let notes = Vec::from_iter((0..note_count).map(|index| {
        let line_count = random.random_range(2..=6);
        let note = Vec::from_iter(lines.choose_multiple(random, line_count).copied()).join(" ");
        if index % 3 == 0 {
            format!("{note} ORD-{}", 100_000 + index)
        } else {
            note
        }
    }));
    println!(
        "{} bytes a note",
        notes.iter().map(String::len).sum::<usize>() / note_count
    );
    let keys = Vec::from_iter(0..note_count as u32);

    let index = TextIndex::new(None);
    let load_cost = measure_cpu(note_count, || {
        keys.chunks(BATCH_ROWS)
            .for_each(|keys| insert_notes(&index, keys, &notes));
    });
    let overwrite_cost = measure_cpu(note_count, || {
        for _ in 0..note_count / BATCH_ROWS {
            let keys = Vec::from_iter(keys.choose_multiple(random, BATCH_ROWS).copied());
            index.remove(&keys);
            insert_notes(&index, &keys, &notes);
        }
    });
    let row_bytes = index.get_memory_bytes() / note_count;
    println!(
        "tidegate: load {load_cost:.1} µs, overwrite {overwrite_cost:.1} µs, {row_bytes} bytes"
    );

    let mut schema = Schema::builder();
    let indexing = TextFieldIndexing::default().set_index_option(IndexRecordOption::WithFreqs);
    let body = schema.add_text_field(
        "body",
        TextOptions::default().set_indexing_options(indexing),
    );
    let id = schema.add_u64_field("id", INDEXED);
    let peer = Index::create_in_ram(schema.build());
    let mut writer: IndexWriter = peer.writer_with_num_threads(1, 2_000_000_000)?;
    let create_document = |key: u32| doc!(id => u64::from(key), body => &*notes[key as usize]);
    let load_cost = measure_cpu(note_count, || {
        for &key in &keys {
            writer.add_document(create_document(key)).unwrap();
        }
        writer.commit().unwrap();
    });
    let reader = peer
        .reader_builder()
        .reload_policy(ReloadPolicy::Manual)
        .try_into()?;
    let searcher = reader.searcher();
    let row_bytes = searcher.space_usage()?.total().get_bytes() / note_count as u64;
    let segment_count = searcher.segment_readers().len();
    println!("tantivy: load {load_cost:.1} µs, {row_bytes} bytes, {segment_count} segment");

    // Tidegate is searched after its overwrites and with a tail, and tantivy before them.
    let tail = notes[..BATCH_ROWS / 2]
        .iter()
        .map(|note| Arc::new(Document::new(index.get_hash_seed(), [note])));
    let tail = Vec::from_iter((0..).zip(tail));
    let mut tokenizer = peer.tokenizer_for_field(body)?;
    for word_count in [0, 1, 2, 4, 12] {
        let queries = Vec::from_iter((0..QUERY_COUNT).map(|_| {
            let words = notes
                .choose(random)
                .unwrap()
                .split(|c: char| !c.is_alphanumeric());
            let words = words.filter(|word| !word.is_empty()).skip(1);
            match word_count {
                0 => format!(
                    "ORD-{}",
                    100_000 + random.random_range(0..note_count / 3) * 3
                ),
                _ => Vec::from_iter(words.take(word_count)).join(" "),
            }
        }));
        for _ in 0..3 {
            let own_cost = measure_cpu(QUERY_COUNT, || {
                for query in &queries {
                    let reader = index.open_live_reader(None, tail.clone(), &[]);
                    let sink = &mut TopScores([0.0; 10]);
                    Bm25Query::new(&reader, &TermSet::new(query)).search(sink);
                    std::hint::black_box(sink);
                }
            });
            let peer_cost = measure_cpu(QUERY_COUNT, || {
                for query in &queries {
                    let mut terms = Vec::new();
                    tokenizer
                        .token_stream(query)
                        .process(&mut |token| terms.push(Term::from_field_text(body, &token.text)));
                    let query = BooleanQuery::new_multiterms_query(terms);
                    searcher
                        .search(&query, &TopDocs::with_limit(10).order_by_score())
                        .unwrap();
                }
            });
            println!(
                "{word_count} words (0 is a code): tidegate {own_cost:.0} µs, tantivy {peer_cost:.0} µs"
            );
        }
    }

    for batch_rows in [BATCH_ROWS, 3_000] {
        let overwrite_cost = measure_cpu(200 * batch_rows, || {
            for _ in 0..200 {
                for &key in keys.choose_multiple(random, batch_rows) {
                    writer.delete_term(Term::from_field_u64(id, key.into()));
                    writer.add_document(create_document(key)).unwrap();
                }
                writer.commit().unwrap();
                reader.reload().unwrap();
            }
        });
        println!("tantivy: overwrite {overwrite_cost:.1} µs, with {batch_rows} rows a commit");
    }
    Ok(())
}
