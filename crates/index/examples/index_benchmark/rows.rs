//! The vectors under test: stored in huge pages like those of the row store, or computed on demand.

use std::borrow::Cow;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cpu_time::ThreadTime;
use rayon::prelude::*;
use tidegate_dataset::{Generator, Matrix, TextLikeGenerator, read_npy};
use tidegate_index::vector_index::VectorSource;
use tidegate_kernels::{
    AlignedBuffer, compute_squared_l2, prefetch, prefetch_ahead, prefetch_pages,
};
use tidegate_store::Slot;

use crate::Arguments;

/// Generated queries are draws from this index on, which no row reaches.
const FIRST_QUERY_INDEX: u64 = 1 << 40;

/// The vectors that are computed between two readings of the CPU clock.
const GENERATION_BATCH_LENGTH: usize = 32;

/// The clusters of a sorted load.
const PIVOT_COUNT: usize = 64;

enum Origin {
    Topics(Generator),
    /// No vector is stored. `draws` has the generator's index for each slot.
    TextLike {
        generator: TextLikeGenerator,
        draws: Vec<u32>,
    },
    Files {
        queries: Matrix,
    },
}

pub struct Rows {
    pub dimension: usize,
    pub row_count: usize,
    values: AlignedBuffer<f32>,
    origin: Origin,
    next_draw: u64,
    read_count: AtomicU64,
    generation_nanoseconds: AtomicU64,
}

impl Rows {
    pub fn load(arguments: &Arguments) -> std::io::Result<Self> {
        let (mut dimension, mut row_count) = (arguments.dimension, arguments.rows);
        let (stored_values, origin) = if let Some(directory) = &arguments.data {
            let rows = read_npy(directory.join("base.npy"))?;
            (dimension, row_count) = (rows.dimension, rows.get_row_count());
            let queries = read_npy(directory.join("queries.npy"))?;
            (rows.values, Origin::Files { queries })
        } else if arguments.text_like {
            let generator = TextLikeGenerator::new(dimension, arguments.seed);
            let draws = (0..row_count as u32).collect();
            (Vec::new(), Origin::TextLike { generator, draws })
        } else {
            let mut generator = Generator::new(dimension, arguments.seed);
            if let Some(turnovers) = arguments.drift {
                generator = generator.with_drift((turnovers * row_count as f64) as u64);
            }
            let rows = generator.generate_rows(0, row_count);
            (rows.values, Origin::Topics(generator))
        };
        let mut values = AlignedBuffer::new(stored_values.len());
        values.copy_from_slice(&stored_values);
        Ok(Self {
            dimension,
            row_count,
            values,
            origin,
            next_draw: row_count as u64,
            read_count: AtomicU64::new(0),
            generation_nanoseconds: AtomicU64::new(0),
        })
    }

    /// Returns how many vectors have been read.
    pub fn get_read_count(&self) -> u64 {
        self.read_count.load(Ordering::Relaxed)
    }

    /// Returns the CPU time that computing vectors on demand has taken.
    pub fn get_generation_time(&self) -> Duration {
        Duration::from_nanos(self.generation_nanoseconds.load(Ordering::Relaxed))
    }

    /// Gives `slot` the next generated vector. Rows from a file stay as they are.
    pub fn replace_vector(&mut self, slot: Slot) {
        match &mut self.origin {
            Origin::Topics(generator) => {
                let vector = &mut self.values[slot.to_index() * self.dimension..][..self.dimension];
                generator.fill_vector(self.next_draw, vector);
            }
            Origin::TextLike { draws, .. } => draws[slot.to_index()] = self.next_draw as u32,
            Origin::Files { .. } => {}
        }
        self.next_draw += 1;
    }

    /// Sorts `slots` by the nearest of the first rows.
    pub fn sort_by_cluster(&self, slots: &mut [Slot]) {
        let pivots = slots.iter().take(PIVOT_COUNT);
        let pivots = Vec::from_iter(pivots.map(|&slot| self.read_vector(slot)));
        slots.par_sort_by_cached_key(|&slot| {
            let vector = self.read_vector(slot);
            (0..pivots.len())
                .min_by_key(|&pivot| compute_squared_l2(&vector, &pivots[pivot]).to_bits())
        });
    }

    /// Returns up to `count` queries. Generated ones come from the current topics.
    pub fn create_queries(&self, count: usize) -> Matrix {
        let mut values = vec![0.0; count * self.dimension];
        let outputs = (FIRST_QUERY_INDEX..).zip(values.chunks_mut(self.dimension));
        match &self.origin {
            Origin::Topics(generator) => outputs
                .for_each(|(index, query)| generator.fill_vector_at(index, self.next_draw, query)),
            Origin::TextLike { generator, .. } => {
                outputs.for_each(|(index, query)| generator.fill_vector(index, query))
            }
            Origin::Files { queries } => {
                values = queries.values[..values.len().min(queries.values.len())].to_vec()
            }
        }
        Matrix {
            dimension: self.dimension,
            values,
        }
    }

    fn get_stored_vector(&self, slot: Slot) -> &[f32] {
        &self.values[slot.to_index() * self.dimension..][..self.dimension]
    }

    /// Visits the stored vectors of `slots`, and prefetches those that follow.
    fn read_stored_vectors(&self, slots: &[Slot], visit: &mut dyn FnMut(&[f32])) {
        let vector_bytes = self.dimension * size_of::<f32>();
        let start_pages = |slots: &[Slot]| {
            for &slot in slots {
                prefetch_pages(self.get_stored_vector(slot).as_ptr().cast(), vector_bytes);
            }
        };
        let start_lines = |slot| prefetch(self.get_stored_vector(slot));
        prefetch_ahead(slots, vector_bytes, start_pages, start_lines)
            .for_each(|slot| visit(self.get_stored_vector(slot)));
    }
}

impl VectorSource for Rows {
    fn read_vector(&self, slot: Slot) -> Cow<'_, [f32]> {
        if !self.values.is_empty() {
            return Cow::Borrowed(self.get_stored_vector(slot));
        }
        let mut values = Vec::new();
        self.read_vectors(&[slot], &mut |vector| values.extend(vector));
        Cow::Owned(values)
    }

    fn read_vectors(&self, slots: &[Slot], visit: &mut dyn FnMut(&[f32])) {
        self.read_count
            .fetch_add(slots.len() as u64, Ordering::Relaxed);
        let Origin::TextLike { generator, draws } = &self.origin else {
            return self.read_stored_vectors(slots, visit);
        };
        let mut values = Vec::new();
        for slots in slots.chunks(GENERATION_BATCH_LENGTH) {
            let start_time = ThreadTime::now();
            let indexes = Vec::from_iter(slots.iter().map(|slot| draws[slot.to_index()].into()));
            values.resize(slots.len() * self.dimension, 0.0);
            generator.fill_vectors(&indexes, &mut values);
            self.generation_nanoseconds
                .fetch_add(start_time.elapsed().as_nanos() as u64, Ordering::Relaxed);
            values.chunks(self.dimension).for_each(&mut *visit);
        }
    }
}
