//! Removes the differences between spellings of a word: case, accents and compatibility forms.
//!
//! Nothing here may use the Unicode tables of `std`, which change with the compiler.

use caseless::Caseless;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, GeneralCategoryGroup, UnicodeGeneralCategory};

use crate::tokenizer::{Term, Tokenizer};

/// A string in NFKC, case-folded and without accents. Each of its terms is a substring of it.
#[derive(Clone, Debug)]
pub struct NormalizedText(String);

impl NormalizedText {
    /// Normalizes `text`.
    pub fn new(mut text: &str) -> Self {
        let mut output = String::with_capacity(text.len());
        if !text.is_ascii() {
            while let Some(start) = text.find(needs_tables) {
                output.push_str(&text[..start]);
                text = &text[start..];
                let end = text.find(|character| !needs_tables(character));
                let (run, rest) = text.split_at(end.unwrap_or(text.len()));
                output.extend(normalize_characters(run));
                text = rest;
            }
        }
        output.push_str(text);
        output.make_ascii_lowercase();
        Self(output)
    }

    /// Returns the normalized string.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Iterates over the terms, with repetitions.
    pub fn iter_terms(&self) -> impl Iterator<Item = Term<'_>> {
        Tokenizer::new(&self.0)
    }
}

/// ASCII and the common ideographs neither decompose nor compose with a mark that is kept.
fn needs_tables(character: char) -> bool {
    !matches!(character, '\0'..='\x7f' | '\u{4e00}'..='\u{9fff}')
}

fn normalize_characters(text: &str) -> impl Iterator<Item = char> {
    text.chars()
        .map(replace_punctuation)
        .nfkd()
        .default_case_fold()
        .nfkd()
        .filter(|&character| !is_ignored(character))
        .flat_map(replace_latin_letter)
        .nfc()
}

/// Unifies dashes, and keeps a symbol such as `™` from decomposing into letters of the word before it.
fn replace_punctuation(character: char) -> char {
    match character {
        '\u{2010}'..='\u{2013}' | '\u{2212}' => '-',
        // Zero width space.
        '\u{200b}' => ' ',
        // Radicals, which PDF files substitute for ideographs.
        '\u{2e80}'..='\u{2fdf}' => character,
        _ if character.general_category_group() == GeneralCategoryGroup::Symbol => ' ',
        _ => character,
    }
}

/// Returns whether `character` is an optional mark or is invisible. The vowel signs of Indic
/// scripts and the voicing marks of kana distinguish words, so they are kept.
fn is_ignored(character: char) -> bool {
    match character {
        // Combining diacritical marks, and the Arabic tatweel.
        '\u{300}'..='\u{36f}' | '\u{1ab0}'..='\u{1aff}' | '\u{1dc0}'..='\u{1dff}' => true,
        '\u{20d0}'..='\u{20ff}' | '\u{fe20}'..='\u{fe2f}' | '\u{640}' => true,
        // Variation selectors.
        '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}' => true,
        _ => match character.general_category() {
            GeneralCategory::Format => true,
            // The vowel points of Hebrew and Arabic.
            GeneralCategory::NonspacingMark => matches!(character, '\u{590}'..='\u{6ff}'),
            _ => false,
        },
    }
}

/// Replaces a Latin letter that has no decomposition by its usual ASCII spelling.
fn replace_latin_letter(character: char) -> impl Iterator<Item = char> {
    let (first, second) = match character {
        'æ' => ('a', Some('e')),
        'œ' => ('o', Some('e')),
        'þ' => ('t', Some('h')),
        'ð' | 'đ' => ('d', None),
        'ħ' => ('h', None),
        'ı' => ('i', None),
        'ł' => ('l', None),
        'ø' => ('o', None),
        _ => (character, None),
    };
    std::iter::once(first).chain(second)
}
