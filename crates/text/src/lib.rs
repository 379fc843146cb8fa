//! Text search: the terms of a string, an inverted index of them, BM25 and hybrid ranking.
//!
//! ```
//! use tidegate_text::TermSet;
//!
//! let terms = TermSet::new("ord-88213 CAFE");
//! assert!(terms.is_contained_in("Refund for the café, order ORD-88213."));
//! assert!(!terms.is_contained_in("The café has ORD-11111 and INV-88213."));
//! ```
//!
//! A delete can select rows by their terms, so all replicas must derive the same terms. The rules
//! of [`NormalizedText`], Unicode tables included, therefore belong to cluster version 4.

pub mod hybrid;
mod index;
mod normalization;
mod term_set;
mod tokenizer;

pub use index::{Bm25Query, Document, HitSink, Segment, TextIndex, TextReader};
pub use normalization::NormalizedText;
pub use term_set::TermSet;
pub use tokenizer::Term;
