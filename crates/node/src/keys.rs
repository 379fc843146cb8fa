//! The operations on the API keys in the log. The server generates and checks the keys.

use prost::Message;
use tidegate_core::command::{API_KEY_PREFIX, Operation};
use tidegate_core::limits::{MAX_KEY_COLLECTIONS, MAX_KEY_LIMIT, MAX_KEY_NAME_BYTES};
use tidegate_core::tagged::decode_known_fields;
use tidegate_core::validation::{quote, validate_collection_name, validate_range};
use tidegate_core::{Command, Error, Result};
use tidegate_filter::Scope;
use tidegate_index::{ReadTarget, ReadView};
use tidegate_proto::{
    CreateKeyRequest, DeleteKeyRequest, FindKeyRequest, FindKeyResponse, KeyDefinition,
    ListKeysRequest, ListKeysResponse, StoredKey,
};
use tidegate_store::{Metadata, exit_on_uninterpretable_entry};

use crate::reads::LocalRead;
use crate::writes::LogWrite;

const DIGEST_BYTES: usize = 32;

/// A name is part of its key, and so of a header.
fn validate_name(name: &str) -> Result<()> {
    validate_range(
        "key name length in bytes",
        name.len(),
        1,
        MAX_KEY_NAME_BYTES,
    )?;
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
    if name.starts_with('.') || !name.bytes().all(is_allowed) {
        return Err(Error::invalid_argument(format!(
            "key name must consist of ASCII letters, digits, \"-\", \"_\", \"@\" and, after its start, \".\", got {}",
            quote(name)
        )));
    }
    Ok(())
}

/// Validates `definition`, makes its scope compact and drops empty `limits`.
fn normalize_definition(mut definition: KeyDefinition) -> Result<KeyDefinition> {
    let is_limited = definition.collections.is_some() || definition.scope.is_some();
    match &*definition.role {
        "admin" if is_limited => {
            return Err(Error::invalid_argument(
                "role \"admin\" takes no collections and no scope, because it can create any key",
            ));
        }
        "read" | "write" | "admin" => {}
        role => {
            return Err(Error::invalid_argument(format!(
                "role must be \"read\", \"write\" or \"admin\", got {}",
                quote(role)
            )));
        }
    }
    if let Some(collections) = &definition.collections {
        let names = &collections.names;
        validate_range("number of collections", names.len(), 1, MAX_KEY_COLLECTIONS)?;
        names
            .iter()
            .try_for_each(|name| validate_collection_name(name))?;
    }
    if let Some(scope) = &mut definition.scope {
        *scope = Scope::parse(scope)?.as_str().to_owned();
    }
    let limits = definition.limits.unwrap_or_default();
    for (field, value) in [
        ("limits.concurrent_reads", limits.concurrent_reads),
        ("limits.writes_per_second", limits.writes_per_second),
    ] {
        value.map_or(Ok(()), |value| {
            validate_range(field, value as usize, 1, MAX_KEY_LIMIT)
        })?;
    }
    definition
        .limits
        .take_if(|limits| limits.encoded_len() == 0);
    Ok(definition)
}

fn encode_change(
    request_id: Option<[u8; 16]>,
    name: &str,
    value: Option<&[u8]>,
) -> Result<Vec<u8>> {
    validate_name(name)?;
    let command = Command {
        request_id,
        collection: name,
        operation: Operation::SetKey(value),
    };
    Ok(command.encode())
}

fn decode_key(metadata: &Metadata) -> StoredKey {
    decode_known_fields(&metadata.value)
        .unwrap_or_else(|error| exit_on_uninterpretable_entry(error))
}

impl LogWrite for CreateKeyRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        validate_range(
            "digest size in bytes",
            self.digest.len(),
            DIGEST_BYTES,
            DIGEST_BYTES,
        )?;
        let definition = normalize_definition(self.definition.clone().unwrap_or_default())?;
        let name = definition.name.clone();
        let key = StoredKey {
            definition: Some(definition),
            digest: self.digest.clone(),
        };
        encode_change(request_id, &name, Some(&key.encode_to_vec()))
    }

    fn may_affect_indexes(&self) -> bool {
        false
    }
}

impl LogWrite for DeleteKeyRequest {
    fn encode_command(&self, request_id: Option<[u8; 16]>) -> Result<Vec<u8>> {
        encode_change(request_id, &self.name, None)
    }

    fn may_affect_indexes(&self) -> bool {
        false
    }
}

impl LocalRead for ListKeysRequest {
    type Parsed = ();

    fn parse(&self) -> Result<()> {
        Ok(())
    }

    fn get_target(&self, (): &()) -> ReadTarget<'_> {
        ReadTarget::Catalog
    }

    fn is_bulk(&self, (): &(), _: &ReadView) -> bool {
        true
    }

    fn execute(&self, (): &(), view: &ReadView) -> Result<ListKeysResponse> {
        let entries = view.get_snapshot().list_metadata();
        let keys = entries
            .filter(|(key, _)| key.starts_with(API_KEY_PREFIX))
            .filter_map(|(_, metadata)| decode_key(metadata).definition);
        Ok(ListKeysResponse {
            keys: keys.collect(),
            receipt: None,
        })
    }
}

impl LocalRead for FindKeyRequest {
    type Parsed = ();

    fn parse(&self) -> Result<()> {
        Ok(())
    }

    fn get_target(&self, (): &()) -> ReadTarget<'_> {
        ReadTarget::Catalog
    }

    fn is_bulk(&self, (): &(), _: &ReadView) -> bool {
        false
    }

    fn execute(&self, (): &(), view: &ReadView) -> Result<FindKeyResponse> {
        let metadata_key = format!("{API_KEY_PREFIX}{}", self.name);
        let key = view
            .get_snapshot()
            .get_metadata(&metadata_key)
            .map(decode_key);
        // The time of this comparison could reveal only the digest, which is not the key.
        let key = key.filter(|key| key.digest == self.digest);
        Ok(FindKeyResponse {
            definition: key.and_then(|key| key.definition),
            receipt: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::ClusterVersion;
    use tidegate_proto::RequestLimits;

    use super::*;

    #[test]
    fn only_a_key_with_a_limit_requires_cluster_version_5() {
        for (concurrent_reads, expected) in
            [(None, ClusterVersion::V4), (Some(1), ClusterVersion::V5)]
        {
            let request = CreateKeyRequest {
                definition: Some(KeyDefinition {
                    name: "acme".into(),
                    role: "read".into(),
                    limits: Some(RequestLimits {
                        concurrent_reads,
                        writes_per_second: None,
                    }),
                    ..KeyDefinition::default()
                }),
                digest: vec![0; DIGEST_BYTES],
                options: None,
            };
            let command = request.encode_command(None).unwrap();
            let operation = Command::decode(&command).unwrap().operation;
            assert_eq!(operation.get_required_version(), expected);
        }
    }
}
