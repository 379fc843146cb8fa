//! Vectors in one row-major array.

/// Float32 vectors of one dimension, stored row after row.
#[derive(Clone, Debug, PartialEq)]
pub struct Matrix {
    /// The number of values in a row; never zero.
    pub dimension: usize,
    /// The values of all rows.
    pub values: Vec<f32>,
}

impl Matrix {
    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.values.len() / self.dimension
    }

    /// Returns row `index`. Panics if it is out of range.
    pub fn get_row(&self, index: usize) -> &[f32] {
        &self.values[index * self.dimension..][..self.dimension]
    }
}
