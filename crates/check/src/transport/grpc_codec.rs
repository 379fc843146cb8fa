//! Encodes requests as gRPC messages, and converts responses to the JSON form of the HTTP interface.

use serde_json::{Value, json};
use tidegate_proto::{self as proto, request, response};

use super::{Reply, Request, RequestBody, get_index_name};
use crate::history::{Failure, Mutation, OnLag, Query, ReadOptions, Search};
use crate::rows::{
    Filter, Key, format_id, generate_attribute_update, generate_attributes, list_text_attributes,
};
use crate::tenants::{TENANT_ATTRIBUTE, get_tenant};

fn format_ids(keys: &[Key]) -> Vec<String> {
    keys.iter().copied().map(format_id).collect()
}

fn format_tenant(request: &Request<'_>) -> String {
    request.get_tenant_field().unwrap_or_default().to_owned()
}

pub(super) fn encode_request(request: &Request<'_>) -> request::Body {
    let token = request.token.unwrap_or_default().to_owned();
    match request.body {
        RequestBody::Write {
            request_id,
            mutation,
            timeout_ms,
        } => {
            let request_id = request_id.map(|id| id.to_string()).unwrap_or_default();
            let options = proto::WriteOptions {
                scope: String::new(),
                at_least_once: request_id.is_empty(),
                is_restore_limited: false,
                tokens: Vec::new(),
                token,
                request_id,
                timeout_ms: Some(timeout_ms),
            };
            encode_mutation(request, mutation, Some(options))
        }
        RequestBody::Read(options, query) => {
            encode_query(request, query, Some(encode_read_options(options, token)))
        }
    }
}

pub(super) fn encode_dump(request: &Request<'_>, options: &ReadOptions) -> proto::DumpRequest {
    let token = request.token.unwrap_or_default().to_owned();
    proto::DumpRequest {
        collection: request.collection.to_owned(),
        tenant: format_tenant(request),
        options: Some(encode_read_options(options, token)),
        max_cluster_version: tidegate_core::ClusterVersion::CURRENT.to_number(),
        ..Default::default()
    }
}

fn format_filter(filter: Option<Filter>) -> String {
    filter
        .map(|filter| filter.to_json().to_string())
        .unwrap_or_default()
}

fn encode_mutation(
    request: &Request<'_>,
    mutation: &Mutation,
    options: Option<proto::WriteOptions>,
) -> request::Body {
    let collection = request.collection.to_owned();
    match mutation {
        Mutation::Create(metric) => {
            request::Body::CreateCollection(proto::CreateCollectionRequest {
                tenant_attribute: request.tenant.map_or("", |_| TENANT_ATTRIBUTE).to_owned(),
                collection,
                dimension: request.dimension as u32,
                metric: format!("{metric:?}").to_lowercase(),
                vector_type: String::new(),
                text_attributes: list_text_attributes(false),
                options,
            })
        }
        &Mutation::SetTextAttributes(is_reversed) => {
            let names = list_text_attributes(is_reversed);
            request::Body::UpdateCollection(proto::UpdateCollectionRequest {
                expected_text_attributes: None,
                collection,
                text_attributes: Some(proto::TextAttributes { names }),
                options,
            })
        }
        &Mutation::SetAlias(Some(target)) => request::Body::SetAlias(proto::SetAliasRequest {
            name: collection,
            collection: request.format_other_name(target),
            options,
        }),
        Mutation::SetAlias(None) => request::Body::DeleteAlias(proto::DeleteAliasRequest {
            name: collection,
            options,
        }),
        Mutation::Drop => request::Body::DeleteCollection(proto::DeleteCollectionRequest {
            collection,
            options,
        }),
        &Mutation::RebuildIndex(is_graph) => {
            let index = get_index_name(is_graph).to_owned();
            request::Body::RebuildIndex(proto::RebuildIndexRequest {
                collection,
                index,
                options,
            })
        }
        Mutation::Rows(changes) => {
            let upserts = changes.upserts.iter().map(|&(key, version)| proto::Upsert {
                id: format_id(key),
                vector: request.build_vector(changes, version),
                attributes: generate_attributes(version).to_string(),
            });
            let updates = changes.updates.iter().map(|&(key, version)| proto::Update {
                id: format_id(key),
                attributes: generate_attribute_update(version).to_string(),
            });
            let conditions =
                changes
                    .iterate_conditions()
                    .map(|(collection, key, commit_timestamp)| proto::Condition {
                        tenant: collection
                            .and_then(get_tenant)
                            .unwrap_or_default()
                            .to_owned(),
                        collection: collection
                            .map(|number| request.format_other_name(number))
                            .unwrap_or_default(),
                        id: format_id(key),
                        commit_timestamp,
                    });
            request::Body::Write(proto::WriteRequest {
                tenant: format_tenant(request),
                read_watermark: None,
                max_deleted_count: None,
                collection,
                upserts: upserts.collect(),
                deletes: format_ids(changes.get_unconditional_deletes()),
                delete_if: changes.delete_if.map(|filter| proto::ConditionalDelete {
                    ids: format_ids(&changes.deletes),
                    filter: format_filter(Some(filter)),
                }),
                updates: updates.collect(),
                conditions: conditions.collect(),
                delete_filter: format_filter(changes.delete_filter),
                options,
            })
        }
    }
}

fn encode_query(
    request: &Request<'_>,
    query: &Query,
    options: Option<proto::ReadOptions>,
) -> request::Body {
    let collection = request.collection.to_owned();
    match query {
        Query::Describe => request::Body::GetCollection(proto::GetCollectionRequest {
            collection,
            options,
        }),
        Query::List(_) => request::Body::ListCollections(proto::ListCollectionsRequest { options }),
        Query::Dump => unreachable!("a dump has its own call"),
        Query::Get(keys) => request::Body::Get(proto::GetRequest {
            collection,
            tenant: format_tenant(request),
            ids: format_ids(keys),
            options,
            ..Default::default()
        }),
        Query::Search(search) => {
            let proto::Query {
                vector,
                k,
                filter,
                exact,
                include_attributes,
                id,
                text,
                score_threshold,
                min_vector_score,
                group_by,
                group_size,
                attribute_names,
            } = encode_search(search, request.dimension);
            request::Body::Search(proto::SearchRequest {
                tenant: format_tenant(request),
                collection,
                vector,
                k,
                filter,
                exact,
                include_attributes,
                id,
                text,
                score_threshold,
                min_vector_score,
                group_by,
                group_size,
                attribute_names,
                options,
            })
        }
        Query::BatchSearch(searches) => {
            let searches = searches
                .iter()
                .map(|search| encode_search(search, request.dimension))
                .collect();
            request::Body::BatchSearch(proto::BatchSearchRequest {
                tenant: format_tenant(request),
                collection,
                searches,
                options,
            })
        }
        &Query::Count(filter) => request::Body::Count(proto::CountRequest {
            tenant: format_tenant(request),
            collection,
            filter: format_filter(filter),
            options,
        }),
        Query::Scan(page) => request::Body::Scan(proto::ScanRequest {
            collection,
            tenant: format_tenant(request),
            filter: format_filter(page.filter),
            limit: Some(page.limit),
            cursor: page.cursor.clone().unwrap_or_default(),
            options,
            ..Default::default()
        }),
    }
}

fn encode_search(search: &Search, dimension: usize) -> proto::Query {
    let (vector, key, text) = search.target.to_fields();
    proto::Query {
        vector: vector.map_or_else(Vec::new, |vector| vector.generate(dimension)),
        id: key.map(format_id).unwrap_or_default(),
        text: text.map(|text| proto::TextQuery {
            query: text.generate(),
            weight: None,
        }),
        k: search.k,
        filter: format_filter(search.filter),
        exact: search.is_exact,
        include_attributes: (!search.includes_attributes).then_some(false),
        score_threshold: search.score_threshold,
        min_vector_score: None,
        group_by: search
            .grouping
            .map_or("", |(group_by, _)| group_by.get_name())
            .to_owned(),
        group_size: search.grouping.map(|(_, size)| size),
        attribute_names: None,
    }
}

fn encode_read_options(options: &ReadOptions, token: String) -> proto::ReadOptions {
    let mut encoded = proto::ReadOptions {
        token,
        timeout_ms: options.timeout_ms,
        max_staleness_ms: options.max_staleness_ms,
        ..Default::default()
    };
    encoded.set_on_lag(match options.on_lag {
        OnLag::Auto => proto::OnLag::Auto,
        OnLag::Wait => proto::OnLag::Wait,
        OnLag::Fail => proto::OnLag::Fail,
    });
    if options.is_strong {
        encoded.set_consistency(proto::Consistency::Strong);
    }
    encoded
}

/// Parses attribute text. Invalid text becomes a string, which matches no version.
fn parse_attributes(text: &str) -> Value {
    if text.is_empty() {
        return Value::Null;
    }
    serde_json::from_str(text).unwrap_or_else(|_| text.into())
}

fn convert_hits(hits: &[proto::Hit]) -> Value {
    let hits = hits.iter().map(|hit| {
        json!({
            "id": hit.id,
            "tenant": hit.tenant,
            "score": hit.score,
            "commit_timestamp": hit.commit_timestamp.to_string(),
            "attributes": parse_attributes(&hit.attributes),
        })
    });
    json!({"hits": Value::from_iter(hits)})
}

fn convert_rows(rows: &[proto::Row]) -> Value {
    Value::from_iter(rows.iter().map(|row| {
        json!({
            "id": row.id,
            "tenant": row.tenant,
            "vector": row.vector,
            "commit_timestamp": row.commit_timestamp.to_string(),
            "attributes": parse_attributes(&row.attributes),
        })
    }))
}

/// Converts the messages of a dump that ended without an error.
pub(super) fn decode_dump(messages: Vec<proto::DumpResponse>) -> Result<Reply, Failure> {
    let header = messages.first().and_then(|message| message.header.clone());
    let header = header.ok_or_else(|| Failure::Malformed("the dump has no header".into()))?;
    let rows = Vec::from_iter(messages.into_iter().flat_map(|message| message.rows));
    let expected_count: u64 = header.collections.iter().map(|entry| entry.row_count).sum();
    if rows.len() as u64 != expected_count {
        let reason = format!("the dump has {} rows after {header:?}", rows.len());
        return Err(Failure::Malformed(reason));
    }
    let mut fields = json!({"watermark": header.watermark.to_string()});
    fields["rows"] = convert_rows(&rows);
    Ok(Reply::Success(fields))
}

pub(super) fn decode_response(body: response::Body) -> Result<Reply, Failure> {
    let (mut fields, receipt) = match body {
        response::Body::Error(error) => {
            return Ok(Reply::Error(json!({
                "code": error.code,
                "message": error.message,
                "watermark": error.watermark.map(|watermark| watermark.to_string()),
                "token": error.token,
                "retry_after_ms": error.retry_after_ms,
            })));
        }
        response::Body::Write(write) => {
            let commit_timestamp = write.commit_timestamp.to_string();
            (
                json!({"commit_timestamp": commit_timestamp, "token": write.token,
                    "deleted_count": write.deleted_count}),
                None,
            )
        }
        response::Body::Search(search) => (convert_hits(&search.hits), search.receipt),
        response::Body::BatchSearch(batch) => {
            let results = batch
                .results
                .iter()
                .map(|result| convert_hits(&result.hits));
            (json!({"results": Value::from_iter(results)}), batch.receipt)
        }
        response::Body::Get(get) => (json!({"rows": convert_rows(&get.rows)}), get.receipt),
        response::Body::Count(count) => (json!({"count": count.count}), count.receipt),
        response::Body::Scan(page) => {
            let next_cursor = Some(page.next_cursor).filter(|cursor| !cursor.is_empty());
            (
                json!({"rows": convert_rows(&page.rows), "next_cursor": next_cursor}),
                page.receipt,
            )
        }
        response::Body::GetCollection(settings) => {
            let metric = settings.collection.map(|collection| collection.metric);
            (json!({"metric": metric}), settings.receipt)
        }
        response::Body::ListCollections(list) => {
            let collections = list
                .collections
                .iter()
                .map(|collection| json!({"name": collection.name, "metric": collection.metric}));
            (
                json!({"collections": Value::from_iter(collections)}),
                list.receipt,
            )
        }
        other => return Err(Failure::Malformed(format!("{other:?}"))),
    };
    if let Some(receipt) = receipt {
        fields["watermark"] = receipt.watermark.to_string().into();
        fields["token"] = receipt.token.into();
        fields["served_by"] = receipt.served_by.into();
    }
    Ok(Reply::Success(fields))
}
