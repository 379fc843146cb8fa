//! The distinct terms of a query.

use std::fmt::Display;

use smallvec::{SmallVec, smallvec};
use tidegate_core::Result;
use tidegate_core::limits::MAX_TEXT_QUERY_BYTES;
use tidegate_core::validation::validate_range;

use crate::NormalizedText;

/// The distinct terms of a string.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TermSet {
    /// Ordered by [`get_sort_key`].
    terms: Vec<Box<str>>,
}

/// Most terms differ in length, which is cheaper to compare than their text.
fn get_sort_key(term: &str) -> (usize, &str) {
    (term.len(), term)
}

impl TermSet {
    /// Collects the terms of `text`.
    pub fn new(text: &str) -> Self {
        let text = NormalizedText::new(text);
        let mut terms: Vec<_> = text.iter_terms().map(|term| term.text).collect();
        terms.sort_unstable_by_key(|term| get_sort_key(term));
        terms.dedup();
        Self {
            terms: terms.into_iter().map(Box::from).collect(),
        }
    }

    /// Collects the terms of the request field `field`.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if `text` exceeds [`MAX_TEXT_QUERY_BYTES`].
    pub fn parse(field: impl Display, text: &str) -> Result<Self> {
        validate_range(
            format_args!("{field} size in bytes"),
            text.len(),
            0,
            MAX_TEXT_QUERY_BYTES,
        )?;
        Ok(Self::new(text))
    }

    /// Iterates over the terms, shortest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &str> {
        self.terms.iter().map(|term| &**term)
    }

    /// Returns the number of terms.
    pub fn len(&self) -> usize {
        self.terms.len()
    }

    /// Returns whether there is no term.
    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    /// Returns whether `text` has every term.
    pub fn is_contained_in(&self, text: &str) -> bool {
        let Some(longest_term) = self.terms.last() else {
            return true;
        };
        let text = NormalizedText::new(text);
        // A substring search rejects most strings several times faster than the tokenizer.
        if memchr::memmem::find(text.as_str().as_bytes(), longest_term.as_bytes()).is_none() {
            return false;
        }
        let mut is_missing: SmallVec<[bool; 32]> = smallvec![true; self.len()];
        let mut missing_count = self.len();
        text.iter_terms().any(|term| {
            let key = get_sort_key(term.text);
            if let Ok(index) = self
                .terms
                .binary_search_by_key(&key, |other| get_sort_key(other))
            {
                missing_count -= usize::from(std::mem::take(&mut is_missing[index]));
            }
            missing_count == 0
        })
    }
}
