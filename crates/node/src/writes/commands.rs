//! Validates write requests and encodes them as log commands.
//!
//! Checks that need the collection's settings are made when the command is applied.

use std::borrow::Cow;
use std::collections::HashSet;

use smallvec::SmallVec;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::limits::{MAX_DIMENSION, MAX_IDS_PER_REQUEST, MAX_OWN_ROWS};
use tidegate_core::validation::{
    normalize_attributes, quote, validate_collection_name, validate_id, validate_range,
    validate_vector,
};
use tidegate_core::{CollectionSettings, Command, Error, Result, RowKey};
use tidegate_proto::{CreateCollectionRequest, DeleteCollectionRequest, WriteRequest};

use super::LogWrite;

fn encode<'a>(
    request_id: Option<[u8; 16]>,
    collection: &'a str,
    operation: Operation<'a>,
) -> Result<Vec<u8>> {
    validate_collection_name(collection)?;
    Ok(Command {
        request_id,
        collection,
        operation,
    }
    .encode())
}

impl LogWrite for CreateCollectionRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        let dimension = self.dimension as usize;
        validate_range("dimension", dimension, 1, MAX_DIMENSION)?;
        let settings = CollectionSettings {
            dimension,
            metric: self.metric.parse()?,
        };
        encode(
            request_id,
            &self.collection,
            Operation::CreateCollection(settings),
        )
    }
}

impl LogWrite for DeleteCollectionRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        encode(request_id, &self.collection, Operation::DropCollection)
    }
}

impl LogWrite for WriteRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        validate_ids(self)?;
        let mut attributes: SmallVec<[Cow<'_, str>; 1]> =
            SmallVec::with_capacity(self.upserts.len());
        for (index, upsert) in self.upserts.iter().enumerate() {
            validate_vector(format_args!("upserts[{index}].vector"), &upsert.vector)?;
            attributes.push(normalize_attributes(
                format_args!("upserts[{index}].attributes"),
                &upsert.attributes,
            )?);
        }
        let upserts = self.upserts.iter().zip(&attributes);
        let write = Write {
            upserts: upserts
                .map(|(upsert, attributes)| Upsert::new(&upsert.id, &upsert.vector, attributes))
                .collect(),
            deletes: self.deletes.iter().map(String::as_str).collect(),
        };
        encode(request_id, &self.collection, Operation::Write(write))
    }

    fn get_own_rows(&self) -> SmallVec<[RowKey; 2]> {
        self.upserts
            .iter()
            .rev()
            .take(MAX_OWN_ROWS)
            .map(|upsert| RowKey::from_id(&upsert.id))
            .collect()
    }
}

/// Checks the number of ids, their lengths, and that none is named twice.
fn validate_ids(request: &WriteRequest) -> Result<()> {
    let id_count = request.upserts.len() + request.deletes.len();
    validate_range(
        "number of ids (upserts plus deletes)",
        id_count,
        0,
        MAX_IDS_PER_REQUEST,
    )?;
    let mut seen = (id_count > 1).then(|| HashSet::with_capacity(id_count));
    let upserts = request.upserts.iter().map(|upsert| upsert.id.as_str());
    let upserts = upserts
        .enumerate()
        .map(|(index, id)| ("upserts", index, ".id", id));
    let deletes = request
        .deletes
        .iter()
        .enumerate()
        .map(|(index, id)| ("deletes", index, "", id.as_str()));
    for (list, index, suffix, id) in upserts.chain(deletes) {
        validate_id(format_args!("{list}[{index}]{suffix}"), id)?;
        if seen.as_mut().is_some_and(|seen| !seen.insert(id)) {
            return Err(Error::invalid_argument(format!(
                "{list}[{index}]{suffix} names the id {} a second time in one write",
                quote(id)
            )));
        }
    }
    Ok(())
}
