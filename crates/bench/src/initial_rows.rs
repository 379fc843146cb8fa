//! The row versions before the timed part, as ranges. A load gives one range for each batch.

use serde::{Deserialize, Serialize};

use crate::args::Part;
use crate::rows::Version;

/// A lookup examines at most this many ranges.
const BLOCK_LENGTH: usize = 32;

/// Consecutive rows of one part, with the same revision and commit timestamp.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct RowRange {
    first_row: u32,
    last_row: u32,
    revision: u32,
    commit_timestamp: u64,
}

/// A version with its commit timestamp.
pub(crate) type CommittedVersion = (Version, u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct InitialRows {
    pub part: Part,
    ranges: Vec<RowRange>,
    /// For each block of the part's rows, the index of the first range that does not precede it.
    block_starts: Vec<u32>,
    row_count: usize,
}

impl InitialRows {
    /// `versions` must belong to `part`, and be ordered by row.
    pub fn new(part: Part, versions: impl IntoIterator<Item = CommittedVersion>) -> Self {
        let mut rows = Self {
            part,
            ..Self::default()
        };
        rows.extend(versions);
        rows
    }

    /// Like [`Self::new`], for rows after the last one.
    pub fn extend(&mut self, versions: impl IntoIterator<Item = CommittedVersion>) {
        for (Version { row, revision }, commit_timestamp) in versions {
            let last = self.ranges.last_mut();
            assert!(
                self.part.owns(row) && last.as_ref().is_none_or(|last| last.last_row < row),
                "row {row} is out of order, or not in {:?}",
                self.part
            );
            match last {
                Some(last)
                    if (
                        last.last_row + self.part.count,
                        last.revision,
                        last.commit_timestamp,
                    ) == (row, revision, commit_timestamp) =>
                {
                    last.last_row = row
                }
                _ => self.ranges.push(RowRange {
                    first_row: row,
                    last_row: row,
                    revision,
                    commit_timestamp,
                }),
            }
            let block_count = self.part.get_position(row) / BLOCK_LENGTH + 1;
            (self.block_starts).resize(block_count, self.ranges.len() as u32 - 1);
            self.row_count += 1;
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns `None` if `row` was absent or belongs to another part.
    pub fn find_version(&self, row: u32) -> Option<CommittedVersion> {
        let start = *(self.block_starts).get(self.part.get_position(row) / BLOCK_LENGTH)?;
        let mut ranges = self.ranges[start as usize..].iter();
        let range = ranges.find(|range| range.last_row >= row)?;
        let revision = range.revision;
        (range.first_row <= row && self.part.owns(row))
            .then_some((Version { row, revision }, range.commit_timestamp))
    }

    /// Returns the versions, ordered by row.
    pub fn iter_versions(&self) -> impl Iterator<Item = CommittedVersion> + Send {
        self.ranges.iter().flat_map(|range| {
            let rows = (range.first_row..range.last_row + 1).step_by(self.part.count as usize);
            let revision = range.revision;
            rows.map(move |row| (Version { row, revision }, range.commit_timestamp))
        })
    }

    /// Returns the versions, except those of the ascending `excluded_rows`.
    pub fn iter_other_versions(
        &self,
        excluded_rows: impl Iterator<Item = u32> + Send,
    ) -> impl Iterator<Item = CommittedVersion> + Send {
        let mut excluded_rows = excluded_rows.peekable();
        self.iter_versions().filter(move |(version, _)| {
            while excluded_rows.next_if(|&row| row < version.row).is_some() {}
            excluded_rows.peek() != Some(&version.row)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_hold_exactly_the_given_versions() {
        let part = Part { index: 1, count: 3 };
        let get_version = |row: u32| {
            let revision = u32::from(row.is_multiple_of(700));
            (part.owns(row) && row < 9000 && !(2000..2500).contains(&row) && row != 4000)
                .then_some((Version { row, revision }, u64::from(row / 1000)))
        };
        let expected = Vec::from_iter((0..10_000).filter_map(get_version));
        let rows = InitialRows::new(part, expected.clone());
        assert!(rows.ranges.len() < 20, "{:?}", rows.ranges);
        assert_eq!(rows.get_row_count(), expected.len());
        assert_eq!(Vec::from_iter(rows.iter_versions()), expected);
        for row in 0..10_000 {
            assert_eq!(rows.find_version(row), get_version(row));
        }
        let others = rows.iter_other_versions([0, 1, 1, 2, 4].into_iter());
        assert_eq!(Vec::from_iter(others), expected[2..]);
    }
}
