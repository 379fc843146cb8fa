//! Finds the cluster version that an encoded API key requires.

use prost::Message;

use crate::ClusterVersion;

/// The fields of the gRPC schema's `StoredKey` and `KeyDefinition` that version 4 lacks. A replica of that
/// version exits when it decodes one of them.
#[derive(Message)]
struct LaterKeyFields {
    #[prost(message, optional, tag = 1)]
    definition: Option<LaterDefinitionFields>,
}

#[derive(Message)]
struct LaterDefinitionFields {
    #[prost(bytes, optional, tag = 5)]
    limits: Option<Vec<u8>>,
}

pub(super) fn get_required_version(encoded_key: &[u8]) -> ClusterVersion {
    let key = LaterKeyFields::decode(encoded_key).ok();
    match key.and_then(|key| key.definition?.limits) {
        Some(_) => ClusterVersion::V5,
        None => ClusterVersion::V4,
    }
}
