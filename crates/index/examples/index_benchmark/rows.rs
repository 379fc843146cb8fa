//! The vectors under test, in huge pages like those of the row store.

use tidegate_dataset::{Generator, Matrix, read_npy};
use tidegate_index::vector_index::VectorSource;
use tidegate_kernels::{AlignedBuffer, prefetch, prefetch_pages};

use crate::Arguments;

/// Generated queries are draws from this index on, which no row reaches.
const FIRST_QUERY_INDEX: u64 = 1 << 40;

enum Origin {
    Generated {
        generator: Generator,
        next_index: u64,
    },
    Files {
        queries: Matrix,
    },
}

pub struct Rows {
    pub dimension: usize,
    pub values: AlignedBuffer<f32>,
    origin: Origin,
}

impl Rows {
    pub fn load(arguments: &Arguments) -> std::io::Result<Self> {
        let (rows, origin) = if let Some(directory) = &arguments.data {
            let queries = read_npy(directory.join("queries.npy"))?;
            (
                read_npy(directory.join("base.npy"))?,
                Origin::Files { queries },
            )
        } else {
            let mut generator = Generator::new(arguments.dimension, arguments.seed);
            if let Some(turnovers) = arguments.drift {
                generator = generator.with_drift((turnovers * arguments.rows as f64) as u64);
            }
            let rows = generator.generate_rows(0, arguments.rows);
            (
                rows,
                Origin::Generated {
                    generator,
                    next_index: arguments.rows as u64,
                },
            )
        };
        let mut values = AlignedBuffer::new(rows.values.len());
        values.copy_from_slice(&rows.values);
        Ok(Self {
            dimension: rows.dimension,
            values,
            origin,
        })
    }

    pub fn get_row_count(&self) -> usize {
        self.values.len() / self.dimension
    }

    /// Gives `slot` the next generated vector. Rows from a file stay as they are.
    pub fn replace_vector(&mut self, slot: u32) {
        if let Origin::Generated {
            generator,
            next_index,
        } = &mut self.origin
        {
            let vector = &mut self.values[slot as usize * self.dimension..][..self.dimension];
            generator.fill_vector(*next_index, vector);
            *next_index += 1;
        }
    }

    /// Returns up to `count` queries. Generated ones come from the current topics.
    pub fn create_queries(&self, count: usize) -> Matrix {
        let mut values = vec![0.0; count * self.dimension];
        match &self.origin {
            Origin::Generated {
                generator,
                next_index,
            } => {
                for (index, query) in (FIRST_QUERY_INDEX..).zip(values.chunks_mut(self.dimension)) {
                    generator.fill_vector_at(index, *next_index, query);
                }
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
}

impl VectorSource for Rows {
    fn get_vector(&self, slot: u32) -> &[f32] {
        &self.values[slot as usize * self.dimension..][..self.dimension]
    }

    fn prefetch_vector(&self, slot: u32) {
        prefetch(self.get_vector(slot));
    }

    fn prefetch_vector_pages(&self, slots: &[u32]) {
        for vector in slots.iter().map(|&slot| self.get_vector(slot)) {
            prefetch_pages(vector.as_ptr().cast(), size_of_val(vector));
        }
    }
}
