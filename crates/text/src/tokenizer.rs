//! Splits normalized text into terms.
//!
//! A *word* is a run of letters, digits and marks, or one character of a script that is written
//! without spaces. Every word is a term. So is a *pair* of adjacent words, with the text between them:
//!
//! - two characters of such scripts, as in `東京`;
//! - two runs joined by `_`, as in `o_rdonly`;
//! - two runs joined by one of `-./:#`, if either has an ASCII digit, as in `ord-88213`.
//!
//! A part of a longer code or sentence thus has no term that the whole lacks, and queries need no
//! rules of their own.

use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};

/// One occurrence of a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term<'a> {
    /// The normalized spelling.
    pub text: &'a str,
    /// Whether the term consists of two words, which are terms too.
    pub is_pair: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Separator,
    /// A character of a script that is written without spaces.
    Unspaced,
    Letter,
    Digit,
}

const ASCII_CLASSES: [Class; 128] = {
    let mut classes = [Class::Separator; 128];
    let mut byte = 0_u8;
    while byte.is_ascii() {
        if byte.is_ascii_digit() {
            classes[byte as usize] = Class::Digit;
        } else if byte.is_ascii_alphabetic() {
            classes[byte as usize] = Class::Letter;
        }
        byte += 1;
    }
    classes
};

/// Returns the class and the size of the first character of `text`, which is not ASCII.
fn classify_non_ascii(text: &str) -> Option<(Class, usize)> {
    use GeneralCategoryGroup::{Letter, Mark, Number};
    let character = text.chars().next()?;
    let class = match character {
        '\u{4e00}'..='\u{9fff}' => Class::Unspaced,
        _ if !matches!(character.general_category_group(), Letter | Mark | Number) => {
            Class::Separator
        }
        // Thai and Lao, Myanmar, Khmer.
        '\u{e00}'..='\u{eff}' | '\u{1000}'..='\u{109f}' | '\u{1780}'..='\u{17ff}' => {
            Class::Unspaced
        }
        // Hangul, whose particles are attached to their words.
        '\u{1100}'..='\u{11ff}' | '\u{ac00}'..='\u{d7ff}' => Class::Unspaced,
        // Kana, Bopomofo and rare ideographs.
        '\u{3000}'..='\u{4dbf}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}' => {
            Class::Unspaced
        }
        _ => Class::Letter,
    };
    Some((class, character.len_utf8()))
}

#[derive(Clone, Copy)]
struct Word {
    start: usize,
    end: usize,
    /// The highest class among its characters.
    class: Class,
}

pub(crate) struct Tokenizer<'a> {
    text: &'a str,
    last_word: Word,
    pending_pair: Option<&'a str>,
}

impl<'a> Tokenizer<'a> {
    pub fn new(text: &'a str) -> Self {
        Self {
            text,
            last_word: Word {
                start: 0,
                end: 0,
                class: Class::Separator,
            },
            pending_pair: None,
        }
    }

    /// Returns the class and the size of the character at `offset`.
    #[inline]
    fn classify_character(&self, offset: usize) -> Option<(Class, usize)> {
        match ASCII_CLASSES.get(usize::from(*self.text.as_bytes().get(offset)?)) {
            Some(&class) => Some((class, 1)),
            None => classify_non_ascii(&self.text[offset..]),
        }
    }

    #[inline]
    fn find_next_word(&self) -> Option<Word> {
        let mut start = self.last_word.end;
        let (mut class, mut end) = loop {
            match self.classify_character(start)? {
                (Class::Separator, size) => start += size,
                (class, size) => break (class, start + size),
            }
        };
        while class >= Class::Letter
            && let Some((next_class, size)) = self.classify_character(end)
            && next_class >= Class::Letter
        {
            class = class.max(next_class);
            end += size;
        }
        Some(Word { start, end, class })
    }

    #[inline]
    fn is_pair(&self, left: Word, right: Word) -> bool {
        let are_runs = left.class.min(right.class) >= Class::Letter;
        match &self.text.as_bytes()[left.end..right.start] {
            [] => left.class == Class::Unspaced && right.class == Class::Unspaced,
            [b'_'] => are_runs,
            [b'-' | b'.' | b'/' | b':' | b'#'] => {
                are_runs && left.class.max(right.class) == Class::Digit
            }
            _ => false,
        }
    }
}

impl<'a> Iterator for Tokenizer<'a> {
    type Item = Term<'a>;

    #[inline]
    fn next(&mut self) -> Option<Term<'a>> {
        if let Some(text) = self.pending_pair.take() {
            return Some(Term {
                text,
                is_pair: true,
            });
        }
        let word = self.find_next_word()?;
        if self.is_pair(self.last_word, word) {
            self.pending_pair = Some(&self.text[self.last_word.start..word.end]);
        }
        self.last_word = word;
        Some(Term {
            text: &self.text[word.start..word.end],
            is_pair: false,
        })
    }
}
