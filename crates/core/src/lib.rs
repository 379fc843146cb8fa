//! Types shared by all Tidegate crates.
