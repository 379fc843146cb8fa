//! `group_by` and lists in `include_attributes`, with and without shards.

use std::collections::HashMap;

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_client::{Client, ClientOptions};

use crate::harness::*;
use crate::text::{check_each_topology, send_strong_read};

/// Writes 300 rows, and returns the token. The higher a row's number, the further its vector is from `[1, 0]`.
async fn write_chunks(node: &TestNode) -> Value {
    node.send(Method::PATCH, NOTES, json!({"text_attributes": ["body"]}))
        .await
        .expect_success();
    let create_row = |number: u16| {
        let angle = f32::from(number) / 100.0;
        let mut attributes = json!({
            "body": format!("refund {}", "word ".repeat(usize::from(number % 90))),
            "run": number / 70,
            "ticket": {"id": number % 37, "owner": "a"},
            "title": format!("{:300}", number / 9),
        });
        if number % 4 != 1 {
            attributes["optional"] = json!(number / 30);
        }
        json!({"id": number.to_string(), "vector": [angle.cos(), angle.sin()], "attributes": attributes})
    };
    let upserts = Vec::from_iter((0..300).map(create_row));
    node.post(WRITE, json!({"upserts": upserts}))
        .await
        .expect_success()["token"]
        .take()
}

async fn search_hits(node: &TestNode, search: &Value) -> Vec<Value> {
    let mut found = send_strong_read(node, SEARCH, search.clone())
        .await
        .expect_success();
    serde_json::from_value(found["hits"].take()).unwrap()
}

/// Keeps the first `size` of `hits` for each of the first `k` values of `path`.
fn group_hits(mut hits: Vec<Value>, path: &str, k: usize, size: usize) -> Vec<Value> {
    let (pointer, mut counts) = (
        format!("/attributes/{}", path.replace('.', "/")),
        HashMap::new(),
    );
    hits.retain(|hit| {
        let key = hit
            .pointer(&pointer)
            .map_or_else(|| format!("row {}", hit["id"]), Value::to_string);
        (counts.len() < k || counts.contains_key(&key))
            && *counts
                .entry(key)
                .and_modify(|count| *count += 1)
                .or_insert(1)
                <= size
    });
    hits
}

#[tokio::test]
async fn a_grouped_search_has_the_best_rows_of_the_best_groups() {
    check_each_topology(async |node| {
        write_chunks(node).await;
        for mut search in [
            json!({"vector": [1, 0]}),
            json!({"id": "0", "exact": true, "filter": {"ticket.id": {"$gte": 5}}}),
            json!({"vector": [1, 0], "score_threshold": 0.5}),
        ] {
            search["k"] = json!(1000);
            let ranking = search_hits(node, &search).await;
            for path in ["run", "ticket.id", "title", "optional", "absent"] {
                for (k, size) in [(1, 1), (4, 1), (10, 3), (3, 100)] {
                    (search["k"], search["group_by"], search["group_size"]) =
                        (json!(k), json!(path), json!(size));
                    assert_eq!(
                        search_hits(node, &search).await,
                        group_hits(ranking.clone(), path, k, size),
                        "{search}"
                    );
                }
            }
        }
    })
    .await;
}

#[tokio::test]
async fn text_and_hybrid_searches_return_full_groups() {
    check_each_topology(async |node| {
        write_chunks(node).await;
        let text = json!({"query": "refund"});
        for mut search in [
            json!({"text": text}),
            json!({"text": text, "vector": [1, 0]}),
        ] {
            search["k"] = json!(1);
            let best_score = search_hits(node, &search).await[0]["score"]
                .as_f64()
                .unwrap();
            for (path, k, size, expected_count) in [
                ("run", 9, 1, 5),
                ("run", 5, 25, 120),
                ("ticket.id", 10, 8, 80),
            ] {
                (search["k"], search["group_by"], search["group_size"]) =
                    (json!(k), json!(path), json!(size));
                let hits = search_hits(node, &search).await;
                assert_eq!(hits.len(), expected_count, "{search}");
                assert_eq!(group_hits(hits.clone(), path, k, size), hits);
                let scores = Vec::from_iter(hits.iter().map(|hit| hit["score"].as_f64().unwrap()));
                assert!(
                    scores.is_sorted_by(|left, right| left >= right) && scores[0] >= best_score
                );
            }
        }
        let searches = json!([
            {"vector": [1, 0], "k": 3, "group_by": "run", "include_attributes": ["optional"]},
            {"text": text, "k": 2, "group_by": "run", "filter": {"run": {"$lt": 2}}},
        ]);
        let batch = send_strong_read(
            node,
            &format!("{SEARCH}/batch"),
            json!({"searches": searches}),
        )
        .await
        .expect_success();
        assert_eq!(get_ids(&batch["results"][0]["hits"]), ["0", "70", "140"]);
        assert_eq!(
            batch["results"][0]["hits"][1]["attributes"],
            json!({"optional": 2})
        );
        assert_eq!(get_ids(&batch["results"][1]["hits"]), ["0", "90"]);
    })
    .await;
}

#[tokio::test]
async fn an_own_row_wins_a_tie_within_its_group() {
    check_each_topology(async |node| {
        write_chunks(node).await;
        let row = json!({"id": "own", "vector": [0.7_f32.cos(), 0.7_f32.sin()], "attributes": {"run": 1.0}});
        let written = node.post(WRITE, json!({"upserts": [row]})).await.expect_success();
        let search = json!({"vector": [1, 0], "k": 3, "group_by": "run", "token": written["token"]});
        assert_eq!(get_ids(&search_hits(node, &search).await.into()), ["0", "own", "140"]);

        let client = Client::connect([&node.url], ClientOptions::default()).await.unwrap();
        let session = client.create_session();
        session.merge_token(written["token"].as_str().unwrap()).unwrap();
        let request = tidegate_proto::SearchRequest {
            collection: "notes".into(),
            vector: vec![1.0, 0.0],
            k: 3,
            group_by: "run".into(),
            options: Some(tidegate_proto::ReadOptions { timeout_ms: Some(60_000), ..Default::default() }),
            ..Default::default()
        };
        let hits = session.read(request).await.unwrap().hits;
        assert!(hits.iter().map(|hit| &hit.id).eq(["0", "own", "140"]));
    })
    .await;
}

#[tokio::test]
async fn reads_return_only_the_listed_attributes() {
    check_each_topology(async |node| {
        write_chunks(node).await;
        let filter = json!({"run": 0, "ticket.id": 0, "optional": 0});
        for (operation, list, mut read) in [
            ("search", "hits", json!({"vector": [1, 0], "k": 1})),
            (
                "search",
                "hits",
                json!({"vector": [1, 0], "k": 1, "group_by": "ticket.owner"}),
            ),
            (
                "search",
                "hits",
                json!({"text": {"query": "refund"}, "k": 1, "filter": filter}),
            ),
            ("get", "rows", json!({"ids": ["0"]})),
            ("scan", "rows", json!({"filter": filter})),
        ] {
            for (names, expected) in [
                (
                    json!(["run", "absent", "ticket.id"]),
                    Some(json!({"run": 0, "ticket": {"id": 0}})),
                ),
                (
                    json!(["title"]),
                    Some(json!({"title": format!("{:300}", 0)})),
                ),
                (json!([]), Some(json!({}))),
                (json!(false), None),
            ] {
                read["include_attributes"] = names;
                let found = send_strong_read(node, &format!("{NOTES}/{operation}"), read.clone())
                    .await
                    .expect_success();
                assert_eq!(get_ids(&found[list]), ["0"]);
                assert_eq!(
                    found[list][0].get("attributes"),
                    expected.as_ref(),
                    "{read}"
                );
            }
        }
    })
    .await;
}

#[tokio::test]
async fn invalid_groups_and_lists_are_refused() {
    let node = TestNode::start().await;
    for (mut search, fragment) in [
        (json!({"group_size": 2}), "needs group_by"),
        (json!({"group_by": ""}), "group_by"),
        (json!({"group_by": "$or"}), "$or"),
        (json!({"group_by": "a".repeat(1025)}), "1024"),
        (json!({"group_by": "a", "group_size": 0}), "group_size"),
        (json!({"group_by": "a", "group_size": 101}), "10000"),
        (json!({"include_attributes": "a"}), "include_attributes"),
        (json!({"include_attributes": [1]}), "include_attributes[0]"),
        (json!({"include_attributes": vec!["a"; 1001]}), "1000"),
    ] {
        (search["vector"], search["k"]) = (json!([1, 0]), json!(100));
        node.post(SEARCH, search).await.expect_invalid(&[fragment]);
    }
}
