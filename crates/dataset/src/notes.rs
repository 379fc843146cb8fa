//! The note text of the benchmark's rows: excerpts of one corpus of invented words.

use std::sync::LazyLock;

use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;

const CORPUS_BYTES: usize = 8 << 20;
const WORD_COUNT: u32 = 50_000;

/// ASCII words whose frequencies follow Zipf's law. Frequent words are short.
static CORPUS: LazyLock<String> = LazyLock::new(|| {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    let words =
        Vec::from_iter((1..=WORD_COUNT).map(|rank| {
            String::from_iter((0..2 + rank.ilog(4)).map(|_| rng.random_range('a'..='z')))
        }));
    let ranks = Zipf::new(f64::from(WORD_COUNT), 1.0).expect("the word count is positive");
    let mut corpus = String::new();
    while corpus.len() < CORPUS_BYTES {
        corpus.push_str(&words[rng.sample(ranks) as usize - 1]);
        corpus.push(' ');
    }
    corpus
});

/// Returns the `byte_count` bytes of text that `hash` selects. They need no escapes in JSON.
pub(crate) fn get_note_text(hash: u64, byte_count: usize) -> &'static str {
    &CORPUS[hash as usize % (CORPUS_BYTES - byte_count)..][..byte_count]
}
