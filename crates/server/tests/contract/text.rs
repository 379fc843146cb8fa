//! Text search, with and without shards.

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_core::SessionToken;

use crate::harness::*;
use crate::sharding::ShardedCluster;

const BATCH_SEARCH: &str = "/v1/collections/notes/search/batch";
const COUNT: &str = "/v1/collections/notes/count";
const SCAN: &str = "/v1/collections/notes/scan";

/// Runs `check` on a single node, and on each role of a sharded cluster.
pub async fn check_each_topology(check: impl AsyncFn(&TestNode)) {
    tokio::join!(
        async { check(&TestNode::start().await).await },
        async {
            check(
                ShardedCluster::start(2, 2)
                    .await
                    .list_nodes()
                    .last()
                    .unwrap(),
            )
            .await
        },
        async {
            check(
                ShardedCluster::start(2, 2)
                    .await
                    .list_nodes()
                    .next()
                    .unwrap(),
            )
            .await
        },
    );
}

/// Writes 300 rows. The higher a row's number, the further its vector is from `[1, 0]`.
async fn write_tickets(node: &TestNode) {
    let create_row = |number: u16| {
        let angle = f32::from(number) / 100.0;
        let subject =
            ["Refund for the café", "Late delivery", "東京都の請求書"][usize::from(number % 3)];
        let attributes = json!({"body": format!("{subject}: ORD-88{number:03}"), "title": "Ticket", "group": number % 10});
        json!({"id": number.to_string(), "vector": [angle.cos(), angle.sin()], "attributes": attributes})
    };
    let upserts = Vec::from_iter((0..300).map(create_row));
    node.post(WRITE, json!({"upserts": upserts}))
        .await
        .expect_success();
}

pub async fn send_strong_read(node: &TestNode, path: &str, mut body: Value) -> Reply {
    (body["consistency"], body["timeout_ms"]) = (json!("strong"), json!(60_000));
    node.post(path, body).await
}

async fn search_ids(node: &TestNode, body: Value) -> Vec<String> {
    let response = send_strong_read(node, SEARCH, body).await.expect_success();
    let token: SessionToken = response["token"].as_str().unwrap().parse().unwrap();
    assert_ne!(token.get_term().term, 0);
    Vec::from_iter(get_ids(&response["hits"]).into_iter().map(str::to_owned))
}

async fn check_match_operator(node: &TestNode) {
    write_tickets(node).await;
    let build_filter = |text| json!({"body": {"$match": text}});
    for (text, expected_count, expected_ids) in [
        ("ord-88213 REFUND", 1, &["213"][..]),
        ("cafe", 100, &["0", "3"]),
        ("京都", 100, &["2", "5"]),
        ("refund delivery", 0, &[]),
    ] {
        let filter = build_filter(text);
        let count = send_strong_read(node, COUNT, json!({"filter": filter})).await;
        assert_eq!(count.expect_success()["count"], expected_count);
        let page = send_strong_read(node, SCAN, json!({"filter": filter})).await;
        assert_eq!(
            get_ids(&page.expect_success()["rows"]).len(),
            expected_count
        );
        let search = json!({"vector": [1, 0], "k": 2, "filter": filter});
        assert_eq!(search_ids(node, search).await, expected_ids);
    }

    let reply = node
        .post(WRITE, json!({"delete_filter": build_filter("?")}))
        .await;
    reply.expect_invalid(&["delete_filter", "$match"]);
    let delete_if = json!({"ids": ["1", "2"], "filter": build_filter("late")});
    let write = json!({"delete_filter": build_filter("café"), "delete_if": delete_if});
    assert_eq!(
        node.post(WRITE, write).await.expect_success()["deleted_count"],
        101
    );
    let filter = json!({"$not": build_filter("請求書")});
    assert_eq!(
        search_ids(node, json!({"vector": [1, 0], "k": 2, "filter": filter})).await,
        ["4", "7"]
    );
}

#[tokio::test]
async fn match_operator_selects_rows_without_an_index() {
    check_each_topology(check_match_operator).await;
}

async fn set_text_attributes(node: &TestNode, names: &[&str]) {
    let reply = node.send(Method::PATCH, NOTES, json!({"text_attributes": names}));
    reply.await.expect_success();
}

#[tokio::test]
async fn match_operator_selects_the_same_rows_with_an_index() {
    check_each_topology(async |node| {
        set_text_attributes(node, &["title", "body"]).await;
        check_match_operator(node).await;
    })
    .await;
}

#[tokio::test]
async fn text_attributes_are_set_at_creation_and_changed_later() {
    const TICKETS: &str = "/v1/collections/tickets";
    let node = TestNode::start().await;
    let create = |names: Value| {
        let settings = json!({"dimension": 2, "metric": "l2", "text_attributes": names});
        node.send(Method::PUT, TICKETS, settings)
    };
    let update =
        |names: Value| node.send(Method::PATCH, TICKETS, json!({"text_attributes": names}));
    let assert_names = async |expected: &[&str]| {
        let settings = node.get(&format!("{TICKETS}?consistency=strong")).await;
        assert_eq!(
            settings.expect_success()["text_attributes"],
            json!(expected)
        );
        let status = node.get("/v1/status").await.expect_success();
        let mut indexes = status["indexes"].as_array().unwrap().iter();
        assert_eq!(
            indexes.any(|index| index["name"] == "text"),
            !expected.is_empty()
        );
    };
    update(json!(["body"]))
        .await
        .expect_error(404, "NOT_FOUND", &["tickets"]);
    for names in [
        json!(["title", "body"]),
        json!(["body", "title"]),
        Value::Null,
    ] {
        create(names).await.expect_success();
    }
    create(json!(["body"])).await.expect_error(
        409,
        "ALREADY_EXISTS",
        &["text_attributes", "title"],
    );
    for (names, fragment) in [
        (json!("body"), "text_attributes"),
        (json!([""]), "text_attributes[0]"),
        (json!(["a", "a"]), "text_attributes[1]"),
        (json!(["a".repeat(256)]), "255"),
        (
            Value::from_iter((0..33).map(|number| number.to_string())),
            "32",
        ),
    ] {
        create(names.clone()).await.expect_invalid(&[fragment]);
        update(names).await.expect_invalid(&[fragment]);
    }
    update(Value::Null)
        .await
        .expect_invalid(&["text_attributes"]);
    assert_names(&["title", "body"]).await;
    for names in [&["note.body"][..], &[]] {
        update(json!(names)).await.expect_success();
        assert_names(names).await;
    }
}

#[tokio::test]
async fn text_alone_ranks_the_rows_with_a_term_by_bm25() {
    check_each_topology(async |node| {
        write_tickets(node).await;
        set_text_attributes(node, &["title", "body"]).await;
        let search = |query, k: u32| search_ids(node, json!({"text": {"query": query}, "k": k}));
        assert_eq!(search("late refund for 88213?", 1).await, ["213"]);
        assert_eq!(search("88213 88007", 10).await, ["7", "213"]);
        assert_eq!(search("京都", 1000).await.len(), 100);
        assert_eq!(search("TICKET", 1000).await.len(), 300);
        assert!(search("absent", 10).await.is_empty());
        assert!(search("?", 10).await.is_empty());
        let filtered = json!({"text": {"query": "88213 88007"}, "k": 9, "filter": {"group": 3}});
        assert_eq!(search_ids(node, filtered).await, ["213"]);

        let update = json!({"id": "1", "attributes": {"body": "See 88213"}});
        let write = json!({"deletes": ["213"], "updates": [update]});
        node.post(WRITE, write).await.expect_success();
        assert_eq!(search("88213 88001", 10).await, ["1"]);
        set_text_attributes(node, &["title"]).await;
        assert!(search("88213", 10).await.is_empty());
    })
    .await;
}

#[tokio::test]
async fn text_with_a_vector_fuses_both_rankings() {
    check_each_topology(async |node| {
        write_tickets(node).await;
        set_text_attributes(node, &["body"]).await;
        let code = "was order 88213 ever resolved?";
        let cases = [
            (
                json!({"vector": [1, 0], "text": {"query": code}}),
                ["213", "0"],
            ),
            (
                json!({"vector": [1, 0], "text": {"query": code, "weight": 0}}),
                ["0", "1"],
            ),
            (
                json!({"vector": [1, 0], "text": {"query": "88213", "weight": 0.3}}),
                ["0", "1"],
            ),
            (
                json!({"vector": [1, 0], "text": {"query": "?"}}),
                ["0", "1"],
            ),
            // Row 0 is the best by text, but has only the common word.
            (
                json!({
                    "vector": [-1, 0],
                    "text": {"query": "where is the parcel"},
                    "filter": {"$or": [{"body": {"$match": "88000"}}, {"body": {"$match": "late"}}]},
                }),
                ["298", "295"],
            ),
            (json!({"text": {"query": "88213 88007"}}), ["7", "213"]),
            (json!({"vector": [-1, 0]}), ["299", "298"]),
            (
                json!({"id": "0", "text": {"query": "88000 88213"}, "exact": true}),
                ["213", "1"],
            ),
        ];
        let mut searches = Vec::new();
        for (mut search, expected) in cases.clone() {
            search["k"] = json!(2);
            assert_eq!(search_ids(node, search.clone()).await, expected, "{search}");
            searches.push(search);
        }
        let batch = send_strong_read(node, BATCH_SEARCH, json!({"searches": searches}))
            .await
            .expect_success();
        for (index, (_, expected)) in cases.into_iter().enumerate() {
            let hits = &batch["results"][index]["hits"];
            assert_eq!(get_ids(hits), expected);
            assert_eq!(hits[0]["attributes"]["title"], "Ticket");
        }

        searches[7]["id"] = json!("absent");
        let reply = send_strong_read(node, BATCH_SEARCH, json!({"searches": searches})).await;
        assert!(reply.expect_error(404, "NOT_FOUND", &["searches[7]"])["watermark"].is_string());
    })
    .await;
}

/// Writes a row for each of `attributes`. The higher its index, the further its vector is from `[1, 0]`.
async fn write_indexed_rows(node: &TestNode, attributes: impl Iterator<Item = Value>) {
    let upserts = Vec::from_iter((0_u16..).zip(attributes).map(|(index, attributes)| {
        let angle = f32::from(index) / 500.0;
        json!({"id": index.to_string(), "vector": [angle.cos(), angle.sin()], "attributes": attributes})
    }));
    let reply = node.post(WRITE, json!({"upserts": upserts}));
    reply.await.expect_success();
    set_text_attributes(node, &["body"]).await;
}

#[tokio::test]
async fn a_group_of_a_hybrid_search_has_the_rows_between_the_rounds_of_a_ranking() {
    check_each_topology(async |node| {
        // Only a later round of the vector ranking finds the group "c".
        let create_attributes = |index| match index {
            3 | 500 | 501 => json!({"group": "b", "body": "hello"}),
            800 | 801 => json!({"group": "b", "body": "refund"}),
            999 => json!({"group": "c", "body": "hello"}),
            _ => json!({"group": "a", "body": "hello"}),
        };
        write_indexed_rows(node, (0..1_000).map(create_attributes)).await;
        for weight in [0.0, 0.001] {
            let search = json!({
                "vector": [1, 0], "text": {"query": "refund", "weight": weight},
                "k": 3, "group_by": "group", "group_size": 3, "exact": true,
            });
            let expected_ids = ["0", "1", "2", "3", "500", "501", "999"];
            assert_eq!(search_ids(node, search).await, expected_ids, "{weight}");
        }
    })
    .await;
}

/// Writes 1,000 rows in groups of 5. The text "refund" ranks the rows from 900 first, then those from
/// 100 to 109, then the others from 2 on. Rows 0 and 1 lack it.
async fn write_refund_rows(node: &TestNode) {
    let create_attributes = |index: usize| {
        let body = match index {
            0..2 => "hello",
            900.. => "refund refund refund",
            100..110 => "refund refund hello",
            _ => "refund hello hello",
        };
        json!({"body": body, "group": index / 5, "index": index})
    };
    write_indexed_rows(node, (0..1_000).map(create_attributes)).await;
}

async fn search_hits(node: &TestNode, search: &Value) -> Vec<Value> {
    let reply = send_strong_read(node, SEARCH, search.clone()).await;
    serde_json::from_value(reply.expect_success()["hits"].take()).unwrap()
}

#[tokio::test]
async fn hybrid_hits_have_the_scores_of_the_separate_searches() {
    check_each_topology(async |node| {
        write_refund_rows(node).await;
        // The first weight selects rows that only the vector ranking has, the second the opposite.
        for (weight, group_by) in [(0.1, None), (0.9, None), (0.9, Some("group"))] {
            let text = json!({"query": "refund", "weight": weight});
            let search = json!({"vector": [1, 0], "text": text, "k": 4, "group_by": group_by, "exact": true});
            let hits = search_hits(node, &search).await;
            assert_eq!(hits.len(), 4);
            for hit in hits {
                let index: usize = hit["id"].as_str().unwrap().parse().unwrap();
                for (field, mut search) in [
                    ("vector_score", json!({"vector": [1, 0], "exact": true})),
                    ("text_score", json!({"text": {"query": "refund"}})),
                ] {
                    (search["k"], search["filter"]) = (json!(1), json!({"index": index}));
                    let separate = search_hits(node, &search).await.pop();
                    assert!(separate.iter().all(|hit| hit.get(field).is_none()));
                    let expected = separate.map_or(0.0, |hit| hit["score"].as_f64().unwrap());
                    let actual = hit[field].as_f64().unwrap();
                    assert!((actual - expected).abs() < 1e-6, "{hit}: {expected}");
                }
            }
        }
    })
    .await;
}

#[tokio::test]
async fn min_vector_score_drops_rows_before_the_best_are_taken() {
    check_each_topology(async |node| {
        write_refund_rows(node).await;
        // Returns a search that admits the rows below `row_count`.
        let create_search = |row_count: u16, k: usize| {
            let min_score = ((f32::from(row_count) - 0.5) / 500.0).cos();
            let text = json!({"query": "refund", "weight": 0.9});
            json!({"vector": [1, 0], "text": text, "k": k, "min_vector_score": min_score, "exact": true})
        };
        // With this `k`, the text ranking ends among the rows that have the term once.
        let mut unlimited = create_search(1_000, 60);
        unlimited["min_vector_score"].take();
        let all_hits = search_hits(node, &unlimited).await;
        assert_eq!(all_hits[0]["id"], "900");
        for row_count in [7, 103, 903] {
            let search = create_search(row_count, 60);
            let hits = search_hits(node, &search).await;
            assert_eq!(hits.len(), usize::from(row_count).min(60));
            let is_within = |hit: &&Value| hit["attributes"]["index"].as_u64() < Some(row_count.into());
            assert!(hits.iter().all(|hit| is_within(&hit)));
            let expected = Vec::from_iter(all_hits.iter().filter(is_within).cloned());
            assert_eq!(hits[..expected.len()], expected);
        }
        assert_eq!(search_ids(node, create_search(103, 60)).await[..3], ["100", "101", "102"]);

        let mut grouped = create_search(7, 3);
        (grouped["group_by"], grouped["group_size"]) = (json!("group"), json!(4));
        let mut unrelated = create_search(7, 3);
        (unrelated["vector"], unrelated["exact"]) = (json!([0, -1]), json!(false));
        let batch = json!({"searches": [grouped, unrelated]});
        let batch = send_strong_read(node, BATCH_SEARCH, batch).await.expect_success();
        let mut ids = get_ids(&batch["results"][0]["hits"]);
        ids.sort_unstable();
        assert_eq!(ids, ["0", "1", "2", "3", "5", "6"]);
        assert_eq!(batch["results"][1]["hits"], json!([]));
    })
    .await;
}

#[tokio::test]
async fn a_code_that_no_hit_has_does_not_raise_the_weight_of_the_text() {
    check_each_topology(async |node| {
        let query = "refund for the order ORD-88213";
        let create_attributes = |index: usize| match index {
            0 => json!({"team": "shipping", "body": query}),
            1..100 => json!({"team": "billing", "body": "hello"}),
            _ => json!({"team": "billing", "body": format!("for the{}", " x".repeat(index - 100))}),
        };
        write_indexed_rows(node, (0..200).map(create_attributes)).await;
        for mut search in [
            json!({"id": "0"}),
            json!({"vector": [1, 0], "filter": {"team": "billing"}}),
        ] {
            (search["text"], search["k"]) = (json!({"query": query}), json!(3));
            assert_eq!(search_ids(node, search).await, ["1", "2", "3"]);
        }
    })
    .await;
}

#[tokio::test]
async fn a_long_row_with_a_whole_code_outranks_short_rows_with_its_parts() {
    check_each_topology(async |node| {
        let padding = " word".repeat(2_000);
        let create_attributes = |index: usize| {
            let body = match index {
                0..50 => format!("Fix CVE-2025-{}", 1_000 + index),
                50..100 => "Sent 2024-01-15".to_owned(),
                100..150 => "Sent 2025-01-16".to_owned(),
                150..200 => "INV-88213".to_owned(),
                997 => format!("CVE-2025-0167{padding}"),
                998 => format!("2025-01-15{padding}"),
                999 => format!("ORD-88213{padding}"),
                _ => "hello".to_owned(),
            };
            json!({"body": body})
        };
        write_indexed_rows(node, (0..1_000).map(create_attributes)).await;
        for (query, expected_id) in [
            ("CVE-2025-0167", "997"),
            ("what is cve-2025-0167?", "997"),
            ("2025-01-15", "998"),
            ("ORD-88213", "999"),
        ] {
            let mut search = json!({"text": {"query": query}, "k": 1});
            assert_eq!(search_ids(node, search.clone()).await, [expected_id]);
            (search["vector"], search["text"]["weight"]) = (json!([1, 0]), json!(0.9));
            assert_eq!(search_ids(node, search).await, [expected_id]);
        }
    })
    .await;
}

#[tokio::test]
async fn invalid_text_searches_are_refused() {
    let node = TestNode::start().await;
    for (mut search, fragment) in [
        (json!({"text": {"query": "a"}}), "no text_attributes"),
        (
            json!({"text": {"query": "a"}, "vector": [1, 0]}),
            "no text_attributes",
        ),
        (
            json!({"text": {"query": "a"}, "score_threshold": 0.5}),
            "score_threshold",
        ),
        (
            json!({"text": {"query": "a", "weight": 1.5}}),
            "text.weight",
        ),
        (json!({"text": {"query": "a", "boost": 1}}), "boost"),
        (json!({"text": {"query": ""}}), "text.query"),
        (json!({"text": {"query": "a".repeat(16_385)}}), "16384"),
        (json!({"text": "a"}), "text"),
        (
            json!({"text": {"query": "a"}, "min_vector_score": 0.5}),
            "min_vector_score 0.5 needs",
        ),
        (
            json!({"vector": [1, 0], "min_vector_score": 0.5}),
            "min_vector_score 0.5 needs",
        ),
        (
            json!({"text": {"query": "a"}, "vector": [1, 0], "min_vector_score": "0.5"}),
            "min_vector_score",
        ),
    ] {
        search["k"] = json!(1);
        send_strong_read(&node, SEARCH, search)
            .await
            .expect_invalid(&[fragment]);
    }
}
