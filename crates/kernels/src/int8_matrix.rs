//! Vectors of one signed byte a dimension, which one thread owns or several only read.

use crate::int8::quantize_symmetric;
use crate::{AlignedBuffer, prefetch, run_vectorized};

/// The rows that [`Int8Matrix::get_rows`] prefetches ahead.
const PREFETCH_DISTANCE: usize = 8;

/// Row-major int8 vectors, each with its own step.
pub struct Int8Matrix {
    dimension: usize,
    codes: AlignedBuffer<i8>,
    steps: Vec<f32>,
}

/// A row of an [`Int8Matrix`], whose values are `codes * step`.
#[derive(Clone, Copy)]
pub struct Int8Row<'a> {
    pub(crate) codes: &'a [i8],
    pub(crate) step: f32,
    pub(crate) code_sum: f32,
    /// The squared norm of the values.
    pub squared_norm: f32,
}

/// Consecutive rows of an [`Int8Matrix`] that one thread sets.
pub struct Int8RowsMut<'a> {
    codes: &'a mut [i8],
    steps: &'a mut [f32],
}

impl Int8RowsMut<'_> {
    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.steps.len()
    }

    /// Rounds the consecutive `vectors`, one for each row.
    pub fn set_rows(&mut self, vectors: &[f32]) {
        assert_eq!(vectors.len(), self.codes.len(), "each row needs a vector");
        let dimension = (self.codes.len() / self.steps.len().max(1)).max(1);
        let rows = self.codes.chunks_mut(dimension).zip(&mut *self.steps);
        run_vectorized(
            #[inline(always)]
            || {
                for ((codes, step), vector) in rows.zip(vectors.chunks(dimension)) {
                    *step = quantize_symmetric(vector, i8::MAX.into(), codes);
                }
            },
        );
    }
}

impl Int8Matrix {
    /// Creates `row_count` zero vectors. Panics unless `dimension` is a multiple of 4.
    pub fn new(dimension: usize, row_count: usize) -> Self {
        assert!(
            dimension.is_multiple_of(4),
            "dimension is {dimension}, expected a multiple of 4"
        );
        Self {
            dimension,
            codes: AlignedBuffer::new(dimension * row_count),
            steps: vec![0.0; row_count],
        }
    }

    /// Rounds the consecutive `vectors`.
    pub fn from_vectors(dimension: usize, vectors: &[f32]) -> Self {
        let mut matrix = Self::new(dimension, vectors.len() / dimension);
        (matrix.split_rows(0, vectors.len().max(1))).for_each(|mut rows| rows.set_rows(vectors));
        matrix
    }

    /// Returns the number of values in a row.
    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.steps.len()
    }

    /// Divides the rows from `first_row` on into chunks of `chunk_length`.
    pub fn split_rows(
        &mut self,
        first_row: usize,
        chunk_length: usize,
    ) -> impl Iterator<Item = Int8RowsMut<'_>> {
        let codes = &mut self.codes[first_row * self.dimension..];
        (codes.chunks_mut(chunk_length * self.dimension))
            .zip(self.steps[first_row..].chunks_mut(chunk_length))
            .map(|(codes, steps)| Int8RowsMut { codes, steps })
    }

    /// Calls `visit` with the codes and the step of each of the rows `indexes`.
    #[inline(always)]
    fn visit_rows<'a>(&'a self, indexes: &[u32], mut visit: impl FnMut(&'a [i8], f32)) {
        let get_codes =
            |index: u32| &self.codes[index as usize * self.dimension..][..self.dimension];
        for position in 0..indexes.len() + PREFETCH_DISTANCE {
            if let Some(&index) = indexes.get(position) {
                prefetch(get_codes(index));
                prefetch(&self.steps[index as usize..=index as usize]);
            }
            if let Some(position) = position.checked_sub(PREFETCH_DISTANCE) {
                let index = indexes[position];
                visit(get_codes(index), self.steps[index as usize]);
            }
        }
    }

    /// Returns the rows `indexes`.
    pub fn get_rows(&self, indexes: &[u32]) -> Vec<Int8Row<'_>> {
        let mut rows = Vec::with_capacity(indexes.len());
        run_vectorized(
            #[inline(always)]
            || {
                self.visit_rows(
                    indexes,
                    #[inline(always)]
                    |codes, step| {
                        let (mut sum, mut square_sum) = (0, 0);
                        for &code in codes {
                            sum += i32::from(code);
                            square_sum += i32::from(code) * i32::from(code);
                        }
                        rows.push(Int8Row {
                            codes,
                            step,
                            code_sum: sum as f32,
                            squared_norm: square_sum as f32 * step * step,
                        });
                    },
                )
            },
        );
        rows
    }

    /// Returns every row.
    pub fn list_rows(&self) -> Vec<Int8Row<'_>> {
        self.get_rows(&Vec::from_iter(0..self.get_row_count() as u32))
    }

    /// Adds the mean of the rows `indexes` to `output`.
    pub fn add_mean(&self, indexes: &[u32], output: &mut [f32]) {
        let weight = (indexes.len() as f32).recip();
        run_vectorized(
            #[inline(always)]
            || {
                self.visit_rows(
                    indexes,
                    #[inline(always)]
                    |codes, step| {
                        let factor = step * weight;
                        for (sum, &code) in output.iter_mut().zip(codes) {
                            *sum += f32::from(code) * factor;
                        }
                    },
                )
            },
        );
    }
}
