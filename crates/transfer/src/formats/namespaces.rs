//! Pinecone's layout, in which each directory is a namespace with its own ids.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, bail};
use tidegate_core::validation::quote;

use super::parquet::read_ids;
use super::{Format, InputArgs, InputFile};
use crate::repeated_ids::find_repeated_id;

/// In other files, a later directory with the same ids is a revision, whose rows win.
const PINECONE_VECTOR_FIELD: &str = "values";
/// Takes 128 MiB.
const SAMPLE_CAPACITY: usize = 8 << 20;

/// Refuses an id that two namespaces have, because one collection would keep only one of the rows.
pub(crate) fn check_namespaces(files: &[InputFile], args: &InputArgs) -> Result<()> {
    if args.vector_field != PINECONE_VECTOR_FIELD {
        return Ok(());
    }
    let (mut namespace_indexes, mut inputs) = (HashMap::new(), Vec::new());
    for file in files.iter().filter(|file| file.format == Format::Parquet) {
        let directory = file.path.with_file_name(".").canonicalize()?;
        // A directory like `day=1` is a partition of its namespace.
        let is_namespace = |path: &&Path| {
            (path.file_name()).is_none_or(|name| !name.as_encoded_bytes().contains(&b'='))
        };
        let namespace = directory.ancestors().find(is_namespace).map(Path::to_owned);
        let next_index = inputs.len();
        let index = *namespace_indexes.entry(namespace).or_insert(next_index);
        inputs.push((&file.path, index));
    }
    if namespace_indexes.len() < 2 {
        return Ok(());
    }
    let repeat = find_repeated_id(SAMPLE_CAPACITY, |add_id| {
        inputs.iter().try_for_each(|&(path, index)| {
            read_ids(path, &args.id_field, |id| add_id(id, index))
                .with_context(|| format!("cannot read {}", path.display()))
        })
    })?;
    if let Some((id, indexes)) = repeat {
        let [first, second] = indexes.map(|index| inputs[index].0.with_file_name(""));
        bail!(
            "the Pinecone namespaces {} and {} both have the id {}, and a collection keeps one row for each id; \
             import each directory with its own command, and its own --tenant or --collection",
            first.display(),
            second.display(),
            quote(&id)
        );
    }
    Ok(())
}
