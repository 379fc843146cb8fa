//! Names some of the derived indexes of a collection.

bitflags::bitflags! {
    /// Some of the derived indexes of a collection.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct IndexSet: u8 {
        /// The attribute index.
        const ATTRIBUTES = 1;
        /// The vector index.
        const VECTORS = 1 << 1;
        /// A vector index that is being built, and takes over once it has caught up.
        const NEW_VECTORS = 1 << 2;
        /// The text index.
        const TEXT = 1 << 3;
        /// The text index after a change of `text_attributes`, until it has caught up once. Only
        /// text searches wait for it.
        const NEW_TEXT = 1 << 4;
        /// An attribute index that is being built, and takes over once it has caught up.
        const NEW_ATTRIBUTES = 1 << 5;
    }
}

impl IndexSet {
    /// The indexes that decide whether the node is ready, and whether writers must slow down.
    pub(crate) const SERVING: Self = Self::ATTRIBUTES.union(Self::VECTORS).union(Self::TEXT);
    /// The indexes that are built beside a serving one.
    pub(crate) const REPLACEMENTS: Self = Self::NEW_VECTORS.union(Self::NEW_ATTRIBUTES);

    /// Returns the indexes that a ranking by text needs.
    pub fn for_text_search(has_filter: bool) -> Self {
        let mut indexes = Self::TEXT | Self::NEW_TEXT;
        indexes.set(Self::ATTRIBUTES, has_filter);
        indexes
    }

    /// Returns the indexes that an approximate vector search needs.
    pub const fn for_vector_search(has_filter: bool) -> Self {
        if has_filter {
            Self::VECTORS.union(Self::ATTRIBUTES)
        } else {
            Self::VECTORS
        }
    }
}
