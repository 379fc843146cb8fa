//! Compares the index with a direct evaluation of BM25, while documents come and go.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::prelude::*;
use tidegate_text::{Bm25Query, Document, HitSink, Segment, TermSet, TextIndex, TextReader};

struct TopScores {
    k: usize,
    key_divisor: u32,
    /// Best first.
    hits: Vec<(u32, f32)>,
}

impl HitSink for TopScores {
    fn get_threshold(&mut self) -> f32 {
        self.hits.get(self.k - 1).map_or(0.0, |hit| hit.1)
    }

    fn is_allowed(&self, key: u32) -> bool {
        key.is_multiple_of(self.key_divisor)
    }

    fn submit_hit(&mut self, key: u32, score: f32) {
        let index = self.hits.partition_point(|hit| hit.1 >= score);
        self.hits.insert(index, (key, score));
        self.hits.truncate(self.k);
    }
}

fn find_hits(query: &Bm25Query<'_>, k: usize, key_divisor: u32) -> Vec<(u32, f32)> {
    let hits = Vec::new();
    let mut sink = TopScores {
        k,
        key_divisor,
        hits,
    };
    query.search(&mut sink);
    sink.hits
}

/// Draws words with Zipf-like frequencies, and joins some of them into codes.
fn generate_text(random: &mut StdRng, word_count: usize) -> String {
    let generate_word = |_| match random.random_ratio(1, 5) {
        true => format!("c{}-", random.random_range(0..3)),
        false => format!("w{} ", 3_000_f32.powf(random.random()) as u32),
    };
    (0..word_count).map(generate_word).collect()
}

#[test]
fn scores_follow_the_bm25_formula() {
    let index = TextIndex::new(None);
    let texts = [
        "refund refund order",
        "order",
        "",
        "late order for a refund",
    ];
    let documents = Vec::from_iter(
        (0..).zip(texts.map(|text| Arc::new(Document::new(index.get_hash_seed(), [text])))),
    );
    index.insert(Segment::build(&documents[..3]));
    let reader = index.open_reader(documents[3..].to_vec());
    let query = Bm25Query::new(&reader, &TermSet::new("Refund absent"));
    let compute_score = |frequency: f32, length: f32| {
        let idf = (1.0_f32 + (3.0 - 2.0 + 0.5) / (2.0 + 0.5)).ln();
        idf * frequency * 2.2 / (frequency + 1.2 * (0.25 + 0.75 * length / 3.0))
    };
    let expected_hits = [(0, compute_score(2.0, 3.0)), (3, compute_score(1.0, 5.0))];
    let hits = find_hits(&query, 10, 1);
    assert_eq!(hits.len(), 2);
    for (hit, expected) in hits.iter().zip(expected_hits) {
        assert!(
            hit.0 == expected.0 && (hit.1 - expected.1).abs() < 1e-5,
            "{hit:?}"
        );
    }
}

fn check_queries(index: &TextIndex, rows: &BTreeMap<u32, (String, Document)>, random: &mut StdRng) {
    let reader = index.open_reader(Vec::new());
    for word_count in [1, 1, 2, 2, 3, 5, 12, 40] {
        let terms = TermSet::new(&generate_text(random, word_count));
        let mut keys = reader.find_matches(&terms);
        keys.sort_unstable();
        let matches = rows.iter().filter(|(_, row)| terms.is_contained_in(&row.0));
        assert_eq!(keys, Vec::from_iter(matches.map(|(&key, _)| key)));
        assert!(keys.len() <= reader.get_max_match_count(&terms));

        let query = Bm25Query::new(&reader, &terms);
        for (k, key_divisor) in [(1, 1), (10, 1), (10, 50), (300, 2)] {
            let allowed_rows = rows.iter().filter(|(key, _)| *key % key_divisor == 0);
            let mut expected =
                Vec::from_iter(allowed_rows.map(|(_, row)| query.score_document(&row.1)));
            expected.retain(|&score| score > 0.0);
            expected.sort_by(|left, right| right.total_cmp(left));
            expected.truncate(k);
            let hits = find_hits(&query, k, key_divisor);
            assert_eq!(Vec::from_iter(hits.iter().map(|hit| hit.1)), expected);
            for (key, score) in hits {
                assert_eq!(query.score_document(&rows[&key].1), score);
            }
        }
    }
}

#[test]
fn searches_are_exact_while_keys_are_reused_and_segments_merge() {
    let (index, is_finished) = (TextIndex::new(None), AtomicBool::new(false));
    let update_and_check = || {
        let mut random = StdRng::seed_from_u64(1);
        let mut rows = BTreeMap::new();
        for round in 1..=120 {
            let key_count = random.random_range(1..600);
            let keys = rand::seq::index::sample(&mut random, 20_000, key_count);
            let keys = Vec::from_iter(keys.iter().map(|key| key as u32));
            let is_removed = |key: &u32| rows.remove(key).is_some();
            index.remove(&Vec::from_iter(keys.iter().copied().filter(is_removed)));
            // The mean length differs between segments, so their bounds need conversion.
            let max_length = [4, 60, 15][round / 10 % 3];
            let inserted_keys = &keys[key_count / 8..];
            for &key in inserted_keys {
                let word_count = random.random_range(0..max_length);
                let text = generate_text(&mut random, word_count);
                rows.insert(
                    key,
                    (text.clone(), Document::new(index.get_hash_seed(), [text])),
                );
            }
            let batch = Vec::from_iter(inserted_keys.iter().map(|key| (*key, &rows[key].1)));
            index.insert(Segment::build(&batch));
            if round % 10 == 0 {
                check_queries(&index, &rows, &mut random);
            }
        }
        index.remove(&Vec::from_iter(rows.into_keys()));
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                index.compact();
                std::thread::yield_now();
            }
        });
        let result = scope.spawn(update_and_check).join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    while index.compact() {}
    let max_ordinal_bytes = 2 * 20_000 * size_of::<u32>();
    assert!(index.get_memory_bytes() <= max_ordinal_bytes);
}

#[test]
fn a_merged_segment_counts_no_document_of_the_tail_or_of_a_later_time() {
    let index = TextIndex::new(None);
    let documents = Vec::from_iter((0..10).map(|key| {
        let text = format!("refund {}", "late ".repeat(key as usize));
        (key, Arc::new(Document::new(index.get_hash_seed(), [text])))
    }));
    let terms = TermSet::new("refund late");
    let reader = index.open_reader(documents[..8].to_vec());
    let expected = Bm25Query::new(&reader, &terms).score_document(&documents[1].1);
    // Each document's timestamp is its key.
    for (timestamp, batch) in (0..).zip(documents.chunks(1)) {
        index.insert(Segment::build(batch).with_max_timestamp(timestamp));
    }
    while index.compact() {}
    assert!(index.list_segments().len() <= 2);
    let mut reader = index.open_live_reader(None, documents[6..8].to_vec(), &[]);
    reader.restrict_recent_segments(6, |key| key < 8);
    let score = Bm25Query::new(&reader, &terms).score_document(&documents[1].1);
    assert_eq!(score, expected);
}

/// Compares the hits of `reader` with those of a scan of `rows`, whose statistics are counted directly.
fn compare_with_scan(
    index: &TextIndex,
    reader: &TextReader,
    rows: Vec<(u32, Arc<Document>)>,
    terms: &TermSet,
) {
    let allowed_keys = Vec::from_iter(rows.iter().map(|row| row.0).filter(|key| key % 7 == 0));
    let empty_index = TextIndex::new(None);
    empty_index.set_hash_seed(index.get_hash_seed());
    let scan_reader = empty_index.open_reader(rows);
    let (query, scan_query) = (
        Bm25Query::new(reader, terms),
        Bm25Query::new(&scan_reader, terms),
    );
    let list_scores = |hits: Vec<(u32, f32)>| Vec::from_iter(hits.iter().map(|hit| hit.1));
    let expected = list_scores(find_hits(&scan_query, 20, 7));
    assert_eq!(list_scores(find_hits(&query, 20, 7)), expected, "{terms:?}");
    let mut sink = TopScores {
        k: 20,
        key_divisor: 7,
        hits: Vec::new(),
    };
    query.search_keys(index, &allowed_keys, &mut sink);
    assert_eq!(list_scores(sink.hits), expected, "{terms:?}");
}

#[test]
fn live_and_subset_readers_score_like_a_scan_of_their_documents() {
    const KEY_COUNT: u32 = 48_000;
    let (index, random) = (TextIndex::new(None), &mut StdRng::seed_from_u64(2));
    let create_row = |key, random: &mut StdRng| {
        let word_count = random.random_range(0..12);
        let text = generate_text(random, word_count);
        (key, Arc::new(Document::new(index.get_hash_seed(), [text])))
    };
    // The lists of `w1` to `w9` are dense, and those of the next words are long enough for a cache.
    let mut rows = BTreeMap::from_iter((0..KEY_COUNT).map(|key| create_row(key, random)));
    index.insert(Segment::build(&Vec::from_iter(rows.clone())));
    // More segments than tags.
    for key in KEY_COUNT..KEY_COUNT + 300 {
        let row = create_row(key, random);
        index.insert(Segment::build(std::slice::from_ref(&row)));
        rows.extend([row]);
    }
    for (round, change_count) in [3, 14, 20, 2_000, 5, 25, 12_000, 30, 7]
        .into_iter()
        .enumerate()
    {
        // The sink of this test cannot reject an expired row, so none has an allowed key.
        let expired_keys =
            (rows.keys().copied().filter(|key| key % 7 != 0)).choose_multiple(random, 50);
        let old_reader = index.open_live_reader(None, Vec::new(), &expired_keys);
        expired_keys.iter().for_each(|key| _ = rows.remove(key));
        let terms = TermSet::new(&format!("w1 w11 w12 {}", generate_text(random, round)));
        // A newer reader moves the cached counts past the checkpoint of `old_reader`.
        index.remove(&expired_keys[..20]);
        let new_reader = index.open_live_reader(None, Vec::new(), &expired_keys);
        for reader in [&new_reader, &old_reader] {
            compare_with_scan(&index, reader, Vec::from_iter(rows.clone()), &terms);
        }
        index.remove(&expired_keys[20..]);

        let divisor = [1, 3, 100][round % 3];
        let members = Vec::from_iter(rows.clone().into_iter().filter(|row| row.0 % divisor == 0));
        let reader =
            index.open_subset_reader(Vec::new(), &Vec::from_iter(members.iter().map(|row| row.0)));
        compare_with_scan(&index, &reader, members, &terms);

        let keys = rows.keys().copied().choose_multiple(random, change_count);
        index.remove(&keys);
        let batch = Vec::from_iter(keys.iter().map(|&key| create_row(key, random)));
        index.insert(Segment::build(&batch));
        rows.extend(batch);
        while round >= 2 && index.compact() {}
    }
}

#[test]
fn a_tenant_reader_scores_and_matches_like_a_scan_of_its_documents() {
    const KEY_COUNT: usize = 30_000;
    let (mut index, random) = (TextIndex::new(None), &mut StdRng::seed_from_u64(3));
    let hash_seed = index.get_hash_seed();
    // The tenant, the text and the document of each key. Tenant 1 is large enough for dense lists.
    let mut rows = BTreeMap::<u32, (String, String, Arc<Document>)>::new();
    for (round, change_count) in [25_000, 9_000, 40, 3, 700, 8_000].into_iter().enumerate() {
        let keys = rand::seq::index::sample(random, KEY_COUNT, change_count);
        let keys = Vec::from_iter(keys.iter().map(|key| key as u32));
        index.remove(&Vec::from_iter(
            keys.iter()
                .copied()
                .filter(|key| rows.remove(key).is_some()),
        ));
        for keys in keys.chunks(1_000) {
            for &key in keys {
                let tenant = (2_000_f32.powf(random.random::<f32>().powi(2)) as u32).to_string();
                let word_count = random.random_range(0..12);
                let text = generate_text(random, word_count);
                let document = Document::new(hash_seed, [&text]).with_tenant(hash_seed, &tenant);
                rows.insert(key, (tenant, text, Arc::new(document)));
            }
            index.insert(Segment::build(&Vec::from_iter(
                keys.iter().map(|key| (*key, &*rows[key].2)),
            )));
        }
        while round != 1 && index.compact() {}
        if round == 4 {
            let saved = Segment::extract(&index.list_segments(), |_| true, || {});
            let arrays = Vec::from_iter(saved.get_arrays().into_iter().map(<[u8]>::to_vec));
            index = TextIndex::new(None);
            index.set_hash_seed(hash_seed);
            index.insert(Segment::from_arrays(saved.get_keys().to_vec(), arrays).unwrap());
        }
        // The sink of this test cannot reject an expired row, so none has an allowed key.
        let expired_keys =
            (rows.keys().copied().filter(|key| key % 7 != 0)).choose_multiple(random, 900);
        let (listed_keys, invisible_keys) = expired_keys.split_at(600);
        for tenant in [
            None,
            Some("1"),
            Some("2"),
            Some("9"),
            Some("150"),
            Some("absent"),
        ] {
            let mut members = Vec::from_iter(
                rows.iter()
                    .filter(|(_, row)| tenant.is_none_or(|tenant| row.0 == tenant)),
            );
            let terms = TermSet::new(&format!("w1 {}", generate_text(random, round % 2)));
            let reader = index.open_reader(Vec::new()).select_tenant(tenant);
            let mut keys = reader.find_matches(&terms);
            keys.sort_unstable();
            let matches = members
                .iter()
                .filter(|(_, row)| terms.is_contained_in(&row.1));
            assert_eq!(keys, Vec::from_iter(matches.map(|(key, _)| **key)));
            assert!(keys.len() <= reader.get_max_match_count(&terms));

            let mut reader = index.open_live_reader(tenant, Vec::new(), listed_keys);
            reader.restrict_recent_segments(0, |key| !invisible_keys.contains(&key));
            members.retain(|(key, _)| !expired_keys.contains(key));
            let members =
                Vec::from_iter(members.iter().map(|(key, row)| (**key, Arc::clone(&row.2))));
            let terms = TermSet::new(&format!("w1 w11 {}", generate_text(random, 2 * round)));
            compare_with_scan(&index, &reader, members, &terms);
        }
    }
}
