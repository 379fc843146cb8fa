//! Access to the vector of a row version.

use std::borrow::Cow;

use tidegate_core::VectorType;
use tidegate_kernels::ExactQuery;

use crate::disk::StoredBytes;

/// The vector of a [`Row`](super::Row). Holding one reads none of its components.
/// [`disk`](crate::disk) describes a read of one that is uncached or damaged.
#[derive(Clone, Copy, Debug)]
pub struct StoredVector<'a> {
    bytes: StoredBytes<'a>,
    vector_type: VectorType,
}

impl<'a> StoredVector<'a> {
    /// `bytes` must be aligned for `vector_type`.
    #[inline]
    pub(super) fn new(bytes: StoredBytes<'a>, vector_type: VectorType) -> Self {
        Self { bytes, vector_type }
    }

    /// Returns the type of the stored components.
    #[inline]
    pub fn get_type(self) -> VectorType {
        self.vector_type
    }

    /// Returns the size of the stored components.
    #[inline]
    pub fn get_size_bytes(self) -> usize {
        self.bytes.get_size_bytes()
    }

    /// Returns the size of the components if they are in memory, and 0 if they are in a file.
    pub fn get_heap_size_bytes(self) -> usize {
        self.bytes.get_heap_bytes().map_or(0, <[u8]>::len)
    }

    /// Returns the size of what [`read`](Self::read) returns.
    #[inline]
    pub fn get_float32_size_bytes(self) -> usize {
        self.get_size_bytes() / self.vector_type.get_component_bytes() * size_of::<f32>()
    }

    /// Returns the stored components.
    #[inline]
    pub fn read_bytes(self) -> Cow<'a, [u8]> {
        self.bytes.read()
    }

    /// Returns the components as float32 values.
    #[inline]
    pub fn read(self) -> Cow<'a, [f32]> {
        match self.bytes.get_heap_bytes() {
            Some(bytes) => self.vector_type.decode_vector(bytes),
            None => self
                .bytes
                .visit(|bytes| self.vector_type.decode_vector(bytes).into_owned().into()),
        }
    }

    pub(crate) fn get_stored_bytes(self) -> StoredBytes<'a> {
        self.bytes
    }

    /// Returns the exact distance from `query`.
    #[inline]
    pub fn compute_distance(self, query: &ExactQuery) -> f64 {
        self.bytes.visit(|bytes| match self.vector_type {
            VectorType::Float32 => query.compute_precise_distance(bytemuck::cast_slice(bytes)),
            VectorType::Float16 => query.compute_float16_distance(bytemuck::cast_slice(bytes)),
        })
    }
}

impl PartialEq for StoredVector<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.read() == other.read()
    }
}
