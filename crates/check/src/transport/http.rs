//! The HTTP interface, written from the API reference.

use std::time::Duration;

use anyhow::Result;
use reqwest::{Client, Method, RequestBuilder, header};
use serde_json::{Value, json};
use tidegate_client::ConnectionOptions;

use super::{Reply, Request, RequestBody, get_index_name};
use crate::history::{Failure, Mutation, Query, ReadOptions, Search};
use crate::rows::{
    Filter, Key, format_id, generate_attribute_update, generate_attributes, list_text_attributes,
};
use crate::tenants::{TENANT_ATTRIBUTE, get_tenant};

pub(super) struct HttpTransport {
    url: String,
    client: Client,
}

impl HttpTransport {
    pub(super) fn new(url: &str, options: &ConnectionOptions) -> Result<Self> {
        let builder = options.create_http_builder(url)?.http1_only();
        Ok(Self {
            url: url.to_owned(),
            client: builder.build()?,
        })
    }

    pub(super) async fn send_json(
        &self,
        method: Method,
        path: &str,
        mut body: Value,
        timeout: Duration,
    ) -> Result<Reply, Failure> {
        remove_null_fields(&mut body);
        let has_query = matches!(method, Method::GET | Method::DELETE);
        let request = self
            .client
            .request(method, format!("{}{path}", self.url))
            .timeout(timeout);
        let request = match body {
            Value::Null => request,
            _ if has_query => request.query(&body),
            _ => request.json(&body),
        };
        receive_reply(request).await
    }

    pub(super) async fn post_text(
        &self,
        path: &str,
        text: String,
        timeout: Duration,
    ) -> Result<Reply, Failure> {
        let request = self
            .client
            .post(format!("{}{path}", self.url))
            .timeout(timeout);
        receive_reply(
            request
                .header(header::CONTENT_TYPE, "application/json")
                .body(text),
        )
        .await
    }

    pub(super) async fn get_text(&self, path: &str, timeout: Duration) -> Result<(u16, String)> {
        let response = self
            .client
            .get(format!("{}{path}", self.url))
            .timeout(timeout)
            .send()
            .await?;
        Ok((response.status().as_u16(), response.text().await?))
    }
}

async fn receive_reply(request: RequestBuilder) -> Result<Reply, Failure> {
    let response = request.send().await.map_err(|error| {
        if error.is_connect() {
            Failure::NotSent
        } else {
            Failure::NoResponse
        }
    })?;
    let status = response.status().as_u16();
    let bytes = response.bytes().await.map_err(|_| Failure::NoResponse)?;
    let describe = || Failure::Malformed(format!("{status} {}", String::from_utf8_lossy(&bytes)));
    match (status, serde_json::from_slice::<Value>(&bytes)) {
        (200..300, body) => Ok(Reply::Success(body.unwrap_or_default())),
        (_, Ok(mut body)) if is_documented_status(status, &body["error"]["code"]) => {
            Ok(Reply::Error(body["error"].take()))
        }
        _ => Err(describe()),
    }
}

fn is_documented_status(status: u16, code: &Value) -> bool {
    matches!(
        (status, code.as_str().unwrap_or_default()),
        (
            400,
            "INVALID_ARGUMENT" | "INVALID_TOKEN" | "REQUEST_EXPIRED"
        ) | (401, "UNAUTHENTICATED")
            | (403, "PERMISSION_DENIED")
            | (404, "NOT_FOUND")
            | (409, "ALREADY_EXISTS" | "FAILED_PRECONDITION")
            | (413, "INVALID_ARGUMENT")
            | (429, "OVERLOADED")
            | (503, "NOT_READY" | "UNAVAILABLE")
            | (504, "OUTCOME_UNKNOWN")
    )
}

/// Returns the method, path and body of `request`. Null fields stand for absent ones.
pub(super) fn encode_request(request: &Request<'_>) -> (Method, String, Value) {
    let (method, suffix, mut body) = match request.body {
        RequestBody::Write {
            request_id,
            mutation,
            timeout_ms,
        } => {
            let (method, suffix, mut body) = encode_mutation(request, mutation, timeout_ms);
            body["request_id"] = request_id.map(|id| id.to_string()).into();
            body["at_least_once"] = request_id.is_none().then_some(true).into();
            (method, suffix, body)
        }
        RequestBody::Read(options, Query::List(_)) => {
            let mut body = json!({"token": request.token});
            add_read_options(&mut body, options);
            return (Method::GET, "/v1/collections".into(), body);
        }
        RequestBody::Read(options, query) => {
            let (method, suffix, mut body) = encode_query(request, query);
            add_read_options(&mut body, options);
            (method, suffix, body)
        }
    };
    body["token"] = request.token.into();
    if method == Method::POST && suffix != "/rebuild" {
        body["tenant"] = request.get_tenant_field().into();
    }
    let resource = match request.body {
        RequestBody::Write {
            mutation: Mutation::SetAlias(_),
            ..
        } => "aliases",
        _ => "collections",
    };
    (
        method,
        format!("/v1/{resource}/{}{suffix}", request.collection),
        body,
    )
}

fn format_ids(keys: &[Key]) -> Value {
    keys.iter().copied().map(format_id).collect()
}

fn encode_mutation(
    request: &Request<'_>,
    mutation: &Mutation,
    timeout_ms: u32,
) -> (Method, &'static str, Value) {
    match mutation {
        Mutation::Create(metric) => {
            let mut body = json!({"dimension": request.dimension, "metric": metric});
            body["text_attributes"] = list_text_attributes(false).into();
            body["tenant_attribute"] = request.tenant.map(|_| TENANT_ATTRIBUTE).into();
            (Method::PUT, "", body)
        }
        &Mutation::SetTextAttributes(is_reversed) => (
            Method::PATCH,
            "",
            json!({"text_attributes": list_text_attributes(is_reversed)}),
        ),
        &Mutation::SetAlias(Some(target)) => (
            Method::PUT,
            "",
            json!({"collection": request.format_other_name(target)}),
        ),
        Mutation::Drop | Mutation::SetAlias(None) => (Method::DELETE, "", json!({})),
        &Mutation::RebuildIndex(is_graph) => (
            Method::POST,
            "/rebuild",
            json!({"index": get_index_name(is_graph)}),
        ),
        Mutation::Rows(changes) => {
            let upserts = changes.upserts.iter().map(|&(key, version)| {
                json!({
                    "id": format_id(key),
                    "vector": request.build_vector(changes, version),
                    "attributes": generate_attributes(version),
                })
            });
            let updates = changes.updates.iter().map(|&(key, version)| {
                let attributes = generate_attribute_update(version);
                json!({"id": format_id(key), "attributes": attributes})
            });
            let conditions = changes
                .iterate_conditions()
                .map(|(collection, key, commit)| {
                    let mut condition =
                        json!({"id": format_id(key), "commit_timestamp": commit.to_string()});
                    condition["collection"] = collection
                        .map(|number| request.format_other_name(number))
                        .into();
                    condition["tenant"] = collection.and_then(get_tenant).into();
                    remove_null_fields(&mut condition);
                    condition
                });
            let mut body = json!({
                "upserts": upserts.collect::<Value>(),
                "updates": updates.collect::<Value>(),
                "conditions": conditions.collect::<Value>(),
                "delete_filter": changes.delete_filter.map(Filter::to_json),
                "deletes": format_ids(changes.get_unconditional_deletes()),
                "timeout_ms": timeout_ms,
            });
            if let Some(filter) = changes.delete_if {
                body["delete_if"] =
                    json!({"ids": format_ids(&changes.deletes), "filter": filter.to_json()});
            }
            (Method::POST, "/write", body)
        }
    }
}

fn encode_query(request: &Request<'_>, query: &Query) -> (Method, &'static str, Value) {
    match query {
        Query::Describe => (Method::GET, "", json!({})),
        Query::List(_) | Query::Dump => unreachable!("{query:?} has no path under a collection"),
        Query::Get(keys) => (Method::POST, "/get", json!({"ids": format_ids(keys)})),
        Query::Search(search) => (
            Method::POST,
            "/search",
            encode_search(search, request.dimension),
        ),
        Query::BatchSearch(searches) => {
            let searches = searches
                .iter()
                .map(|search| encode_search(search, request.dimension));
            (
                Method::POST,
                "/search/batch",
                json!({"searches": searches.collect::<Value>()}),
            )
        }
        Query::Count(filter) => (
            Method::POST,
            "/count",
            json!({"filter": filter.map(Filter::to_json)}),
        ),
        Query::Scan(page) => {
            let filter = page.filter.map(Filter::to_json);
            (
                Method::POST,
                "/scan",
                json!({"filter": filter, "limit": page.limit, "cursor": page.cursor}),
            )
        }
    }
}

fn encode_search(search: &Search, dimension: usize) -> Value {
    let mut body = json!({
        "k": search.k,
        "group_by": search.grouping.map(|(group_by, _)| group_by.get_name()),
        "group_size": search.grouping.map(|(_, size)| size),
        "filter": search.filter.map(Filter::to_json),
        "exact": search.is_exact.then_some(true),
        "include_attributes": (!search.includes_attributes).then_some(false),
        "score_threshold": search.score_threshold,
    });
    let (vector, key, text) = search.target.to_fields();
    body["vector"] = vector.map(|vector| vector.generate(dimension)).into();
    body["id"] = key.map(format_id).into();
    body["text"] = text.map(|text| json!({"query": text.generate()})).into();
    remove_null_fields(&mut body);
    body
}

fn remove_null_fields(body: &mut Value) {
    if let Some(fields) = body.as_object_mut() {
        fields.retain(|_, value| !value.is_null());
    }
}

fn add_read_options(body: &mut Value, options: &ReadOptions) {
    body["on_lag"] = json!(options.on_lag);
    body["consistency"] = options.is_strong.then_some("strong").into();
    body["max_staleness_ms"] = options.max_staleness_ms.into();
    body["timeout_ms"] = options.timeout_ms.into();
}
