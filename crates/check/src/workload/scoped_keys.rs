//! Creates an API key for each tenant, whose scope implies the tenant.

use anyhow::{Context as _, Result, bail};
use serde_json::json;
use uuid::Uuid;

use super::WorkloadOptions;
use crate::tenants::{TENANT_ATTRIBUTE, TENANTS, get_tenant};
use crate::transport::{Endpoint, Method, Reply};
use crate::wait::{PROGRESS_TIMEOUT, wait_until};

/// Returns the keys in the order of [`TENANTS`]. There are none unless the run has tenants and an API key.
pub(super) async fn create_scoped_keys(
    options: &WorkloadOptions,
    endpoint: &Endpoint,
) -> Result<Vec<String>> {
    let mut keys = Vec::new();
    for number in TENANTS.filter(|_| options.tenants && endpoint.get_options().api_key.is_some()) {
        let path = format!(
            "/v1/keys/{}-{}-{number}",
            options.collection_prefix, options.recorder
        );
        let body = json!({
            "role": "write",
            "scope": {TENANT_ATTRIBUTE: get_tenant(number)},
            "request_id": Uuid::now_v7().to_string(),
        });
        let reply = wait_until(&path, async || {
            match endpoint
                .send_json(Method::PUT, &path, body.clone(), PROGRESS_TIMEOUT)
                .await
            {
                Ok(Reply::Success(reply)) => Ok(reply),
                other => bail!("{other:?}"),
            }
        });
        let reply = reply.await?;
        keys.push(
            reply["key"]
                .as_str()
                .context("the response has no key")?
                .to_owned(),
        );
    }
    Ok(keys)
}
