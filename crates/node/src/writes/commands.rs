//! Validates the requests that change collections and aliases, and encodes them as log commands.
//!
//! Checks that need the collection's settings are made when the command is applied.

use tidegate_core::command::restore::is_staging_name;
use tidegate_core::command::{CollectionDefinition, Operation};
use tidegate_core::limits::MAX_DIMENSION;
use tidegate_core::tenant::validate_tenant_attribute;
use tidegate_core::validation::{
    validate_collection_name, validate_name, validate_range, validate_text_attributes,
};
use tidegate_core::{CollectionSettings, Command, Error, Result, VectorType};
use tidegate_log::Preconditions;
use tidegate_proto::{
    CreateCollectionRequest, DeleteAliasRequest, DeleteCollectionRequest, RebuildIndexRequest,
    SetAliasRequest, UpdateCollectionRequest,
};

use super::LogWrite;
use crate::restore::is_restore_limited;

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
            vector_type: VectorType::parse_field(&self.vector_type)?,
        };
        validate_text_attributes(&self.text_attributes)?;
        let tenant_attribute = Some(&self.tenant_attribute).filter(|name| !name.is_empty());
        tenant_attribute.map_or(Ok(()), |name| validate_tenant_attribute(name))?;
        let operation = Operation::DefineCollection(CollectionDefinition {
            settings: Some(settings),
            text_attributes: Some(self.text_attributes.clone()).filter(|names| !names.is_empty()),
            tenant_attribute: tenant_attribute.cloned(),
        });
        encode(request_id, &self.collection, operation)
    }

    fn get_preconditions(&self) -> Option<Preconditions> {
        Some(Preconditions {
            is_count_limited: !is_staging_name(&self.collection)
                || is_restore_limited(&self.options),
            ..Preconditions::default()
        })
    }
}

impl LogWrite for UpdateCollectionRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        let Some(text_attributes) = &self.text_attributes else {
            return Err(Error::invalid_argument("text_attributes is missing"));
        };
        validate_text_attributes(&text_attributes.names)?;
        if let Some(expected) = &self.expected_text_attributes {
            validate_text_attributes(&expected.names)?;
        }
        let operation = Operation::from_text_attributes(text_attributes.names.clone());
        encode(request_id, &self.collection, operation)
    }

    fn get_preconditions(&self) -> Option<Preconditions> {
        let expected = self.expected_text_attributes.as_ref();
        Some(Preconditions {
            text_attributes: expected.map(|expected| expected.names.clone()),
            ..Preconditions::default()
        })
    }
}

impl LogWrite for DeleteCollectionRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        encode(request_id, &self.collection, Operation::DropCollection)
    }
}

impl LogWrite for SetAliasRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        validate_name("alias", &self.name)?;
        encode(
            request_id,
            &self.collection,
            Operation::SetAlias(&self.name),
        )
    }
}

impl LogWrite for DeleteAliasRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        validate_name("alias", &self.name)?;
        encode(request_id, &self.name, Operation::DeleteAlias)
    }
}

impl LogWrite for RebuildIndexRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        let kind = (!self.index.is_empty())
            .then(|| self.index.parse())
            .transpose()?;
        encode(request_id, &self.collection, Operation::SetIndexKind(kind))
    }
}
