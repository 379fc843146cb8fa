//! Tests of the engine through its public API. Those that depend on the vector index run once for
//! each kind.

/// Declares a test of each index kind for every named function, which takes the kind.
macro_rules! test_each_kind {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use tidegate_core::IndexKind;

            #[test]
            fn graph() {
                super::$name(IndexKind::Graph);
            }

            #[test]
            fn partitioned() {
                super::$name(IndexKind::Partitioned);
            }
        }
    )*};
}

mod collisions;
mod concurrency;
mod filters;
mod fixture;
mod rare_searches;
mod recall;
mod recovery;
mod search;
mod unusual_vectors;
mod watermarks;
