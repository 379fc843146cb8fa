//! Finds the ids that several inputs of an import share, in bounded memory.
//!
//! An [`IdSample`] keeps the ids whose hashes are in a range, and halves that range when it is full.
//! One sample gives an estimate, and samples of adjacent ranges give an exact answer.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::Result;

const HASH_COUNT: u128 = 1 << 64;

fn compute_hash(seed: u8, id: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, id))
}

/// With 96 bits, a collision among a billion ids has a probability of 1e-11.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    hash: u64,
    second_hash: u32,
    input_index: u32,
}

impl Entry {
    fn has_same_id(&self, other: &Self) -> bool {
        (self.hash, self.second_hash) == (other.hash, other.second_hash)
    }
}

pub(crate) struct IdSample {
    entries: Vec<Entry>,
    /// The most entries, of 16 bytes each.
    capacity: usize,
    first_hash: u128,
    hash_count: u128,
}

impl IdSample {
    pub fn new(capacity: usize) -> Self {
        Self {
            entries: Vec::new(),
            capacity,
            first_hash: 0,
            hash_count: HASH_COUNT,
        }
    }

    fn contains_hash(&self, hash: u64) -> bool {
        (self.first_hash..self.first_hash + self.hash_count).contains(&hash.into())
    }

    fn create_entry(&self, id: &str, input_index: usize) -> Option<Entry> {
        let hash = compute_hash(0, id);
        self.contains_hash(hash).then(|| Entry {
            hash,
            second_hash: compute_hash(1, id) as u32,
            input_index: input_index as u32,
        })
    }

    pub fn add_id(&mut self, id: &str, input_index: usize) {
        if self.entries.len() >= self.capacity {
            self.sort_entries();
            while self.entries.len() > self.capacity * 3 / 4 && self.hash_count > 1 {
                self.hash_count /= 2;
                let is_kept = |entry: &Entry| self.contains_hash(entry.hash);
                self.entries.truncate(self.entries.partition_point(is_kept));
            }
        }
        self.entries.extend(self.create_entry(id, input_index));
    }

    fn sort_entries(&mut self) {
        self.entries.sort_unstable();
        self.entries.dedup();
    }

    /// Returns the pairs of entries that have one id and different inputs.
    fn iter_repeats(&mut self) -> impl Iterator<Item = [Entry; 2]> {
        self.sort_entries();
        let pairs = self.entries.array_windows().copied();
        pairs.filter(|[first, second]| first.has_same_id(second))
    }

    /// Returns whether the sample has all ids.
    pub fn is_complete(&self) -> bool {
        self.hash_count == HASH_COUNT
    }

    /// Returns how often an input has an id of an earlier one. It is exact for a complete sample.
    pub fn estimate_repeat_count(&mut self) -> u128 {
        self.iter_repeats().count() as u128 * (HASH_COUNT / self.hash_count)
    }
}

/// Returns an id that two inputs have, and their indexes. `read_ids` passes every id and the index of
/// its input to its argument. It is called about twice for each `capacity` ids.
pub(crate) fn find_repeated_id(
    capacity: usize,
    read_ids: impl Fn(&mut dyn FnMut(&str, usize)) -> Result<()>,
) -> Result<Option<(String, [usize; 2])>> {
    let mut sample = IdSample::new(capacity);
    while sample.first_hash < HASH_COUNT {
        read_ids(&mut |id, input_index| sample.add_id(id, input_index))?;
        let repeat = sample.iter_repeats().next();
        if let Some(pair) = repeat {
            let mut repeated_id = String::new();
            read_ids(&mut |id, input_index| {
                if sample.create_entry(id, input_index) == Some(pair[0]) {
                    id.clone_into(&mut repeated_id);
                }
            })?;
            return Ok(Some((
                repeated_id,
                pair.map(|entry| entry.input_index as usize),
            )));
        }
        sample.entries.clear();
        sample.first_hash += sample.hash_count;
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 64;

    #[test]
    fn single_repeat_is_found_among_more_ids_than_fit_in_memory() {
        for repeated_id in (0..1000).step_by(37).map(Some).chain([None]) {
            let read_ids = |add_id: &mut dyn FnMut(&str, usize)| {
                // A repeat within one input does not count.
                for (ids, input_index) in [(0..1000, 0), (0..1000, 0), (1000..2000, 1)] {
                    ids.for_each(|id| add_id(&id.to_string(), input_index));
                }
                repeated_id.inspect(|id| add_id(&id.to_string(), 2));
                Ok(())
            };
            let expected = repeated_id.map(|id| (id.to_string(), [0, 2]));
            assert_eq!(find_repeated_id(CAPACITY, read_ids).unwrap(), expected);
        }
    }

    #[test]
    fn full_sample_estimates_the_repeats_within_its_capacity() {
        let mut sample = IdSample::new(CAPACITY * CAPACITY);
        for (ids, input_index) in [(0..100_000, 0), (50_000..150_000, 1)] {
            for id in ids {
                sample.add_id(&id.to_string(), input_index);
                assert!(sample.entries.len() <= sample.capacity);
            }
        }
        assert!(!sample.is_complete());
        assert!((45_000..55_000).contains(&sample.estimate_repeat_count()));
    }
}
