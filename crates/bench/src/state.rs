//! The file of `--state`, with which a run reads back only the rows that the previous one wrote.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::args::Part;
use crate::collection::Collection;
use crate::initial_rows::{CommittedVersion, InitialRows};
use crate::record::{load_file, save_file};
use crate::vectors::DataSettings;

const SIGNATURE: &[u8; 8] = b"TGSTATE1";
/// This many of the other rows are read too, to notice that the file is outdated.
const TESTED_ROW_COUNT: usize = 1000;

#[derive(Serialize, Deserialize)]
pub(crate) struct State {
    pub data: DataSettings,
    pub initial_rows: InitialRows,
    /// The rows that may differ from `initial_rows`, in ascending order.
    pub written_rows: Vec<u32>,
}

impl State {
    pub fn save(&self, path: &Path) -> Result<()> {
        save_file(path, SIGNATURE, self)
    }

    /// Returns the current versions of the rows of `part`, by the file at `path`.
    pub async fn read_rows(
        path: &Path,
        collection: &Collection,
        part: Part,
    ) -> Result<InitialRows> {
        let state: Self = load_file(path, SIGNATURE)?;
        let rows = state.update_rows(collection, part).await;
        rows.with_context(|| format!("cannot use --state {}", path.display()))
    }

    async fn update_rows(&self, collection: &Collection, part: Part) -> Result<InitialRows> {
        let Self {
            data,
            initial_rows,
            written_rows,
        } = self;
        ensure!(
            *data == collection.vectors.settings
                && [Part::WHOLE_RUN, part].contains(&initial_rows.part),
            "it has {data:?} and {:?}",
            initial_rows.part
        );
        let iter_unchanged = || {
            let versions = initial_rows.iter_other_versions(written_rows.iter().copied());
            versions.filter(|(version, _)| part.owns(version.row))
        };
        let stride = initial_rows.get_row_count() / TESTED_ROW_COUNT + 1;
        let expected = Vec::from_iter(iter_unchanged().step_by(stride));
        let get_row = |(version, _): &CommittedVersion| version.row;
        let actual = collection.read_versions(expected.iter().map(get_row));
        ensure!(
            actual.try_concat().await? == expected,
            "another run has changed the collection; remove the file"
        );
        let rows = written_rows.iter().copied().filter(|&row| part.owns(row));
        let written = collection.read_versions(rows).try_concat().await?;
        let versions =
            iter_unchanged().merge_by(written, |left, right| get_row(left) < get_row(right));
        Ok(InitialRows::new(part, versions))
    }
}
