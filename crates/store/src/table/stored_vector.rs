//! Access to the vector of a row version, verified if it is read from a file.

/// The vector of a [`Row`](super::Row). Holding one reads none of its components.
#[derive(Clone, Copy, Debug)]
pub struct StoredVector<'a> {
    components: &'a [f32],
    /// The checksum that `components` had when they were written, if they lie in a file mapping.
    checksum: Option<u32>,
}

impl<'a> StoredVector<'a> {
    pub(super) fn new(components: &'a [f32], checksum: Option<u32>) -> Self {
        Self {
            components,
            checksum,
        }
    }

    /// Returns the size of the components.
    #[inline]
    pub fn get_size_bytes(self) -> usize {
        size_of_val(self.components)
    }

    /// Returns the components as they were written.
    ///
    /// # Panics
    ///
    /// Panics if they come from a checkpoint file that was damaged after it was loaded. That stops
    /// the node, whose next start detects the damage and replaces the rows from a peer.
    #[inline]
    pub fn read(self) -> &'a [f32] {
        if let Some(expected) = self.checksum {
            let actual = compute_checksum(bytemuck::cast_slice(self.components));
            assert!(
                actual == expected,
                "a row checkpoint file is damaged: a vector has checksum {actual:08x}, \
                 expected {expected:08x}"
            );
        }
        self.components
    }
}

impl PartialEq for StoredVector<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.read() == other.read()
    }
}

pub(super) fn compute_checksum(vector: &[u8]) -> u32 {
    crc32fast::hash(vector)
}
