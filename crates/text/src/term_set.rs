//! The distinct terms of a query.

use std::fmt::Display;

use smallvec::{SmallVec, smallvec};
use tidegate_core::Result;
use tidegate_core::limits::MAX_TEXT_QUERY_BYTES;
use tidegate_core::validation::validate_range;

use crate::{NormalizedText, Term};

/// The distinct terms of a string.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TermSet {
    /// Ordered by [`get_sort_key`].
    terms: Vec<Box<str>>,
    /// Distinct.
    codes: Vec<Code>,
}

/// Words that digits or underscores join into pairs, such as `cve-2025-0167`. The fields have distinct
/// indexes of terms.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct Code {
    pub words: Vec<usize>,
    pub pairs: Vec<usize>,
}

/// Returns whether `term` has an ASCII digit or an underscore, which words of prose lack.
pub(crate) fn has_code_character(term: &str) -> bool {
    term.bytes()
        .any(|byte| byte.is_ascii_digit() || byte == b'_')
}

/// Returns the codes among the `occurrences` of the sorted `terms`.
fn list_codes(occurrences: &[Term<'_>], terms: &[&str]) -> Vec<Code> {
    // A pair follows its second word, so a code is a word, and then words that alternate with pairs.
    let is_joined = |index: usize| {
        let term = occurrences.get(index);
        term.is_some_and(|term| term.is_pair && has_code_character(term.text))
    };
    let (mut codes, mut start) = (Vec::new(), 0);
    while start < occurrences.len() {
        let mut end = start + 1;
        while !occurrences[start].is_pair && is_joined(end + 1) {
            end += 2;
        }
        if end > start + 1 {
            let [words, pairs] = [false, true].map(|is_pair| {
                let parts = occurrences[start..end].iter();
                let mut indexes =
                    Vec::from_iter(parts.filter(|part| part.is_pair == is_pair).map(|part| {
                        terms.partition_point(|term| get_sort_key(term) < get_sort_key(part.text))
                    }));
                indexes.sort_unstable();
                indexes.dedup();
                indexes
            });
            codes.push(Code { words, pairs });
        }
        start = end;
    }
    codes.sort_unstable();
    codes.dedup();
    codes
}

/// Most terms differ in length, which is cheaper to compare than their text.
fn get_sort_key(term: &str) -> (usize, &str) {
    (term.len(), term)
}

impl TermSet {
    /// Collects the terms of `text`.
    pub fn new(text: &str) -> Self {
        let text = NormalizedText::new(text);
        let occurrences = Vec::from_iter(text.iter_terms());
        let mut terms = Vec::from_iter(occurrences.iter().map(|term| term.text));
        terms.sort_unstable_by_key(|term| get_sort_key(term));
        terms.dedup();
        Self {
            codes: list_codes(&occurrences, &terms),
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

    pub(crate) fn get_codes(&self) -> &[Code] {
        &self.codes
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
