//! Unusual vectors neither damage the index nor reach the log.

use anyhow::{Result, anyhow};
use serde_json::{Value, json};
use tidegate_check::rows::{QueryVector, generate_vector};
use tidegate_check::transport::{Method, Reply};
use tidegate_proto::WriteOptions;
use tidegate_proto::request::Body;
use tidegate_proto::{SearchRequest, Upsert, WriteRequest};
use uuid::Uuid;

use crate::fixture::*;

#[tokio::test]
async fn identical_vectors_do_not_trap_searches() -> Result<()> {
    for kind in INDEX_KINDS {
        check_identical_vectors(kind).await?;
    }
    Ok(())
}

async fn check_identical_vectors(kind: &str) -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let client = &fixture.clients[0];
    let mut copies = build_upserts((0..1000).map(|key| (key, key)));
    for copy in copies["upserts"].as_array_mut().expect("an array") {
        copy["vector"] = generate_vector(0, DIMENSION).into();
    }
    client.write(copies).await?;
    let loaded = client.load_rows(1000..6000).await?;

    client.switch_index(kind).await?;

    let mut found_count = 0;
    for version in (1000..6000).step_by(25) {
        let mut search = json!({"vector": QueryVector::Near(version).generate(DIMENSION), "k": 10});
        let approximate = client
            .read_locally("/search", search.clone(), &loaded.token)
            .await?;
        search["exact"] = true.into();
        let exact = client
            .read_locally("/search", search, &loaded.token)
            .await?;
        let tenth_distance = get_array(&exact, "hits")[9]["score"].as_f64();
        let hits = get_array(&approximate, "hits").iter();
        found_count += hits
            .filter(|hit| hit["score"].as_f64() <= tenth_distance)
            .count();
    }
    assert!(
        found_count >= 1900,
        "{kind}: {found_count} of 2000 true neighbors were found"
    );

    let deleted = client.delete_rows([0]).await?;
    for key in (1..1000).step_by(37) {
        let mut search = build_search(0, 10);
        search["filter"] = json!({"version": key});
        assert_eq!(
            list_hit_keys(
                &client
                    .read_locally("/search", search, &deleted.token)
                    .await?
            ),
            [key]
        );
    }
    Ok(())
}

/// Returns whether `reply` is a success. A failure must be a refusal, and a score must be finite.
fn check_reply(reply: &Reply) -> bool {
    match reply {
        Reply::Success(body) => {
            let hits = body["hits"].as_array().into_iter().flatten();
            let mut scores = hits.map(|hit| hit["score"].as_f64().map(|score| score as f32));
            assert!(
                scores.all(|score| score.is_some_and(f32::is_finite)),
                "{body}"
            );
        }
        Reply::Error(error) => assert_eq!(error["code"], "INVALID_ARGUMENT"),
    }
    reply.get_error_code().is_none()
}

#[tokio::test]
async fn non_finite_values_are_refused_or_scored_finitely() -> Result<()> {
    let mut fixture = Fixture::start(1).await?;
    let client = fixture.clients[0].clone();
    client.load_rows(0..20).await?;
    let (write_path, search_path) = (
        format!("{COLLECTION_PATH}/write"),
        format!("{COLLECTION_PATH}/search"),
    );

    for literal in [
        "NaN",
        "Infinity",
        "-Infinity",
        "\"NaN\"",
        "null",
        "1e999",
        "1e39",
        "1e38",
        "-1e38",
    ] {
        let vector = format!("[{}]", [literal; DIMENSION].join(","));
        let request_id = Uuid::now_v7();
        for (path, text) in [
            (
                &write_path,
                format!(
                    r#"{{"upserts": [{{"id": "row-100", "vector": {vector}}}], "request_id": "{request_id}"}}"#
                ),
            ),
            (&search_path, format!(r#"{{"vector": {vector}, "k": 30}}"#)),
        ] {
            let reply = client.0.post_text(path, text, REQUEST_TIMEOUT).await;
            let is_accepted = check_reply(&reply.map_err(|failure| anyhow!("{failure:?}"))?);
            assert!(
                !is_accepted || literal.ends_with("1e38"),
                "{path} accepted {literal}"
            );
        }
    }
    for value in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, 1e38, -1e38] {
        let (collection, vector) = ("notes".to_owned(), vec![value; DIMENSION]);
        let upserts = vec![Upsert {
            id: "row-101".into(),
            vector: vector.clone(),
            ..Upsert::default()
        }];
        for message in [
            Body::Write(WriteRequest {
                collection: collection.clone(),
                upserts,
                options: Some(WriteOptions {
                    request_id: Uuid::now_v7().to_string(),
                    ..WriteOptions::default()
                }),
                ..WriteRequest::default()
            }),
            Body::Search(SearchRequest {
                collection,
                vector,
                k: 30,
                ..SearchRequest::default()
            }),
        ] {
            let reply = client.0.send_message(message, REQUEST_TIMEOUT).await;
            let is_accepted = check_reply(&reply.map_err(|failure| anyhow!("{failure:?}"))?);
            assert!(!is_accepted || value.is_finite(), "gRPC accepted {value}");
        }
    }

    // Whatever was accepted must replay, and must score finitely.
    fixture.restart_cluster().await?;
    let response: Value = client
        .call_until_success(Method::POST, "/search", build_search(0, 30))
        .await?;
    assert_eq!(list_hit_keys(&response)[0], 0);
    assert!(check_reply(&Reply::Success(response)));
    Ok(())
}
