//! The arrays of one part of an attribute index's [image](super::image).
//!
//! The first three are those of a [`Run`], whose slots are positions among the part's rows. Each further
//! array has the codes of one field, as 32-bit words: the field's number, and the entry of each posting.

use bytemuck::cast_slice;
use tidegate_store::Slot;

use super::codes::{CodedPosting, CodedRun, find_field_postings, merge_runs};
use super::quantizer::Quantizer;
use super::run::Run;
use super::term::{FieldId, get_field_number};

const RUN_ARRAY_COUNT: usize = 3;
const WORD_BYTES: usize = size_of::<u32>();

/// A part that is ready to be written.
pub(super) struct EncodedPart {
    pub run: Run,
    code_arrays: Vec<Vec<u32>>,
}

impl EncodedPart {
    /// Merges `runs` as [`merge_runs`] does, with the codes of `fields`. `read_entry` appends the entry
    /// of a posting to its second argument.
    pub fn merge(
        runs: &[&Run],
        map_slot: impl Fn(usize, Slot) -> Option<Slot>,
        fields: &[FieldId],
        read_entry: impl Fn(CodedPosting, &mut Vec<u32>),
    ) -> Self {
        let mut code_arrays =
            Vec::from_iter(fields.iter().map(|&field| vec![get_field_number(field)]));
        let run = merge_runs(runs, map_slot, fields, |posting| {
            read_entry(posting, &mut code_arrays[posting.field_index]);
        });
        Self { run, code_arrays }
    }

    pub fn list_arrays(&self) -> Vec<&[u8]> {
        let code_arrays = self.code_arrays.iter().map(|words| cast_slice(words));
        self.run
            .get_arrays()
            .into_iter()
            .chain(code_arrays)
            .collect()
    }
}

/// A part that has been read.
pub(super) struct DecodedPart {
    pub run: Run,
    codes: Vec<SavedCodes>,
}

struct SavedCodes {
    field: FieldId,
    first_posting: usize,
    /// `None` if the field has no posting.
    entry_word_count: Option<usize>,
    array: Vec<u8>,
}

impl SavedCodes {
    fn from_array(run: &Run, array: Vec<u8>) -> Option<Self> {
        let (number, entries) = array.split_first_chunk()?;
        let field = u16::try_from(u32::from_ne_bytes(*number))
            .ok()?
            .to_be_bytes();
        let postings = find_field_postings(run, field);
        Some(Self {
            field,
            first_posting: postings.start,
            entry_word_count: (entries.len() / WORD_BYTES).checked_div(postings.len()),
            array,
        })
    }

    fn read_entry(&self, posting: usize, words: &mut Vec<u32>) {
        let (all_words, _) = self.array[WORD_BYTES..].as_chunks();
        let word_count = self.entry_word_count.expect("the field has a posting");
        let entry = &all_words[(posting - self.first_posting) * word_count..][..word_count];
        words.extend(entry.iter().copied().map(u32::from_ne_bytes));
    }
}

impl DecodedPart {
    pub fn from_arrays(mut arrays: Vec<Vec<u8>>) -> Option<Self> {
        let code_arrays = arrays.split_off(RUN_ARRAY_COUNT.min(arrays.len()));
        let run = Run::from_arrays(arrays)?;
        let codes = (code_arrays.into_iter())
            .map(|array| SavedCodes::from_array(&run, array))
            .collect::<Option<_>>()?;
        Some(Self { run, codes })
    }

    /// Returns the part without the terms and the codes of the rows whose position fails `is_kept`.
    pub fn retain_rows(&self, is_kept: impl Fn(Slot) -> bool) -> EncodedPart {
        EncodedPart::merge(
            &[&self.run],
            |_, position| is_kept(position).then_some(position),
            &Vec::from_iter(self.codes.iter().map(|codes| codes.field)),
            |posting, words| self.codes[posting.field_index].read_entry(posting.index, words),
        )
    }

    /// Drops the codes of other fields, and returns `None` unless the part has those of all `fields`
    /// in the format of `quantizer`.
    pub fn select_codes(
        mut self,
        fields: &[FieldId],
        quantizer: Option<&Quantizer>,
    ) -> Option<Self> {
        let expected_count = quantizer.map(Quantizer::get_entry_word_count);
        self.codes.retain(|codes| {
            fields.contains(&codes.field)
                && (codes.entry_word_count.is_none() || codes.entry_word_count == expected_count)
        });
        (self.codes.len() == fields.len()).then_some(self)
    }

    /// Returns the run and its codes, with the row at each position in that one of `slots`.
    /// [`Slot::NONE`] drops a row.
    pub fn to_coded_run(&self, slots: &[Slot], quantizer: Option<&Quantizer>) -> CodedRun {
        let fields = Vec::from_iter(self.codes.iter().map(|codes| codes.field));
        CodedRun::merge(
            &[&self.run],
            |_, position| Some(slots[position.to_index()]).filter(|&slot| slot != Slot::NONE),
            (&fields, quantizer),
            |posting, words| self.codes[posting.field_index].read_entry(posting.index, words),
        )
    }
}
