//! Collections with a `tenant_attribute`.

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};
use tidegate_core::{ErrorCode, RowKey, SessionToken};
use tidegate_proto::{GetRequest, ReadOptions, SearchRequest, Upsert, WriteOptions, WriteRequest};

use crate::harness::*;
use crate::keys::{User, retry_call, start_cluster};
use crate::security::ADMIN_KEY;

/// Replaces `notes` with a collection that has tenants, of which `a` and `b` both have the id `1`.
async fn create_tenants(node: &TestNode) -> User<'_> {
    let admin = User(node, ADMIN_KEY);
    admin.delete(NOTES).await.expect_success();
    let settings = json!({"dimension": 2, "metric": "cosine", "text_attributes": ["body"], "tenant_attribute": "org"});
    admin.put(NOTES, settings).await.expect_success();
    let create_row = |(tenant, id, slope): (&str, &str, u32)| {
        let attributes = json!({"org": tenant, "body": "refund", "ticket": slope % 2});
        json!({"id": id, "vector": [10, slope], "attributes": attributes})
    };
    let rows = [
        ("a", "1", 1),
        ("a", "2", 2),
        ("a", "3", 3),
        ("b", "1", 4),
        ("b", "b2", 5),
    ];
    let write = json!({"upserts": rows.map(create_row)});
    admin.write(write).await.expect_success();
    admin
}

/// Returns `TENANT/ID` for each hit or row of the read `action`. Those of a scan are sorted.
async fn read_rows(user: &User<'_>, action: &str, body: Value) -> Vec<String> {
    let body = user.read(action, body).await.expect_success();
    let mut names = name_rows(body.get("hits").unwrap_or(&body["rows"]));
    if action == "scan" {
        names.sort();
    }
    names
}

fn name_rows(rows: &Value) -> Vec<String> {
    let name_row = |row: &Value| {
        let [tenant, id] = ["tenant", "id"].map(|field| row[field].as_str().unwrap());
        format!("{tenant}/{id}")
    };
    rows.as_array().unwrap().iter().map(name_row).collect()
}

/// Runs `check` without shards, and through an index node.
macro_rules! test_with_and_without_shards {
    ($($check:ident),+) => {$(
        mod $check {
            #[tokio::test]
            async fn without_shards() {
                super::$check(&super::start_cluster(0).await[0]).await;
            }

            #[tokio::test]
            async fn through_an_index_node() {
                super::$check(&super::start_cluster(2).await[1]).await;
            }
        }
    )+};
}

test_with_and_without_shards!(check_reads, check_writes, check_scoped_key, check_frames);

async fn check_reads(node: &TestNode) {
    let admin = &create_tenants(node).await;
    let collection = admin.get(&format!("{NOTES}?consistency=strong")).await;
    assert_eq!(collection.expect_success()["tenant_attribute"], "org");
    let (vector, text) = (json!([1, 0]), json!({"query": "refund"}));
    let all = ["a/1", "a/2", "a/3", "b/1", "b/b2"];
    let cases: [(_, _, &[&str]); _] = [
        ("search", json!({"vector": vector, "k": 9}), &all),
        (
            "search",
            json!({"vector": vector, "k": 9, "include_attributes": false}),
            &all,
        ),
        (
            "search",
            json!({"vector": vector, "k": 9, "tenant": "b"}),
            &all[3..],
        ),
        (
            "search",
            json!({"vector": vector, "k": 1, "tenant": "b", "exact": true}),
            &["b/1"],
        ),
        (
            "search",
            json!({"vector": vector, "k": 9, "tenant": "a", "filter": {"ticket": 1}}),
            &["a/1", "a/3"],
        ),
        (
            "search",
            json!({"vector": vector, "k": 9, "tenant": "a", "filter": {"org": "b"}}),
            &[],
        ),
        (
            "search",
            json!({"vector": vector, "k": 9, "tenant": "absent"}),
            &[],
        ),
        (
            "search",
            json!({"id": "1", "k": 9, "tenant": "b"}),
            &["b/b2"],
        ),
        (
            "search",
            json!({"id": "1", "k": 9, "tenant": "a"}),
            &["a/2", "a/3"],
        ),
        (
            "search",
            json!({"vector": vector, "k": 9, "tenant": "a", "group_by": "ticket"}),
            &all[..2],
        ),
        (
            "search",
            json!({"vector": vector, "k": 9, "group_by": "org"}),
            &["a/1", "b/1"],
        ),
        (
            "search",
            json!({"text": text, "k": 9, "tenant": "b"}),
            &all[3..],
        ),
        ("search", json!({"text": text, "k": 9}), &all),
        (
            "search",
            json!({"text": text, "vector": vector, "k": 9, "tenant": "b"}),
            &all[3..],
        ),
        (
            "search",
            json!({"text": text, "id": "1", "k": 9, "tenant": "b"}),
            &["b/b2"],
        ),
        (
            "get",
            json!({"ids": ["b2", "2", "1"], "tenant": "b"}),
            &["b/b2", "b/1"],
        ),
        ("scan", json!({"include_attributes": false}), &all),
        (
            "scan",
            json!({"tenant": "a", "filter": {"ticket": 0}}),
            &["a/2"],
        ),
    ];
    for (action, body, expected) in cases {
        assert_eq!(
            read_rows(admin, action, body.clone()).await,
            expected,
            "{body}"
        );
    }
    for (body, expected) in [(json!({}), 5), (json!({"tenant": "b"}), 2)] {
        assert_eq!(
            admin.read("count", body).await.expect_success()["count"],
            expected
        );
    }
    let searches = json!([{"id": "1", "k": 9}, {"vector": vector, "k": 1}]);
    let batch = admin.read("search/batch", json!({"tenant": "b", "searches": searches}));
    let results = &batch.await.expect_success()["results"];
    assert_eq!(
        [0, 1].map(|index| name_rows(&results[index]["hits"])),
        [["b/b2"], ["b/1"]]
    );

    let (mut body, mut names) = (json!({"tenant": "a", "limit": 1}), Vec::new());
    while names.is_empty() || !body["cursor"].is_null() {
        let page = admin.read("scan", body.clone()).await.expect_success();
        names.extend(name_rows(&page["rows"]));
        body["cursor"] = page["next_cursor"].clone();
    }
    names.sort();
    assert_eq!(names, all[..3]);

    let reply = admin
        .read("search", json!({"id": "2", "k": 1, "tenant": "b"}))
        .await;
    reply.expect_error(404, "NOT_FOUND", &[r#"id "2" of tenant "b" does not"#]);
    for (action, body) in [
        ("search", json!({"id": "1", "k": 1})),
        ("get", json!({"ids": ["1"]})),
    ] {
        admin
            .read(action, body)
            .await
            .expect_invalid(&["tenant is missing", "\"org\""]);
    }
    for tenant in [
        json!(""),
        json!(null),
        json!("a\0"),
        json!("a".repeat(256)),
        json!("2024-01-01T00:00:00Z"),
    ] {
        admin
            .read("count", json!({"tenant": tenant}))
            .await
            .expect_invalid(&["tenant"]);
    }
    for (action, mut body) in [
        ("search", json!({"vector": vector, "k": 1})),
        ("count", json!({})),
        ("scan", json!({})),
        ("get", json!({"ids": ["1"]})),
        ("write", json!({"deletes": ["1"]})),
    ] {
        body["tenant"] = json!("a");
        let path = format!("/v1/collections/secrets/{action}");
        admin
            .send(Method::POST, &path, body)
            .await
            .expect_invalid(&["has no tenant_attribute"]);
    }
}

async fn check_writes(node: &TestNode) {
    let admin = &create_tenants(node).await;
    let (long_tenant, long_id) = ("t".repeat(255), "i".repeat(512));
    let row = json!({"id": long_id, "vector": [1, 0], "attributes": {"a": 1, "z": 2}});
    let written = admin
        .write(json!({"tenant": long_tenant, "upserts": [row]}))
        .await
        .expect_success();
    let token: SessionToken = written["token"].as_str().unwrap().parse().unwrap();
    let key = RowKey::from_id(&tidegate_core::tenant::encode_id(&long_tenant, &long_id));
    assert_eq!(Vec::from_iter(token.iter_own_rows()), [key]);
    let read = admin.read("get", json!({"tenant": long_tenant, "ids": [long_id]}));
    let expected = json!({"a": 1, "org": long_tenant, "z": 2});
    assert_eq!(
        read.await.expect_success()["rows"][0]["attributes"],
        expected
    );

    let create_upsert =
        |id: &str, attributes| json!({"id": id, "vector": [1, 0], "attributes": attributes});
    let update = |attributes| json!([{"id": "1", "attributes": attributes}]);
    let repeated = create_upsert("1", json!({"org": "a"}));
    for (body, fragment) in [
        (
            json!({"upserts": [create_upsert("1", json!({}))]}),
            "must have a string",
        ),
        (
            json!({"upserts": [create_upsert("1", json!({"org": 7}))]}),
            "must have a string",
        ),
        (
            json!({"upserts": [create_upsert("1", json!({"org": ["a"]}))]}),
            "must have a string",
        ),
        (
            json!({"upserts": [create_upsert("1", json!({"org": "a\0"}))]}),
            "U+0000",
        ),
        (
            json!({"upserts": [repeated, repeated]}),
            r#"id "1" of tenant "a" a second time"#,
        ),
        (
            json!({"tenant": "b", "upserts": [repeated]}),
            "never changes",
        ),
        (
            json!({"tenant": "a", "upserts": [create_upsert(&"i".repeat(513), json!({}))]}),
            "512",
        ),
        (
            json!({"tenant": "a", "updates": update(json!({"org": "b"}))}),
            "never changes",
        ),
        (
            json!({"tenant": "a", "updates": update(json!({"org": null}))}),
            "never changes",
        ),
        (json!({"updates": update(json!({}))}), "tenant is missing"),
        (json!({"deletes": ["a\u{0}1"]}), "tenant is missing"),
        (
            json!({"delete_if": {"ids": ["1"], "filter": {"ticket": 1}}}),
            "tenant is missing",
        ),
        (
            json!({"conditions": [{"id": "1", "commit_timestamp": "0"}]}),
            "tenant is missing",
        ),
        (
            json!({"tenant": "a", "delete_filter": {}}),
            "must have a condition",
        ),
    ] {
        admin.write(body).await.expect_invalid(&[fragment]);
    }

    let require_absence = |id| json!({"id": id, "commit_timestamp": "0"});
    let foreign =
        json!({"collection": "notes", "tenant": "b", "id": "b2", "commit_timestamp": "0"});
    for (path, body) in [
        (
            WRITE,
            json!({"tenant": "b", "conditions": [require_absence("2"), require_absence("b2")]}),
        ),
        (
            WRITE,
            json!({"tenant": "a", "conditions": [require_absence("b2"), foreign]}),
        ),
        (
            "/v1/collections/secrets/write",
            json!({"conditions": [require_absence("b2"), foreign]}),
        ),
    ] {
        let reply = admin.send(Method::POST, path, body).await;
        reply.expect_error(
            409,
            "FAILED_PRECONDITION",
            &[r#"conditions[1] requires row "b2" of tenant "b""#],
        );
    }
    let reply = admin
        .write(json!({"tenant": "c", "updates": update(json!({}))}))
        .await;
    reply.expect_error(409, "FAILED_PRECONDITION", &[r#"row "1" of tenant "c""#]);

    for (body, expected_count) in [
        (
            json!({"tenant": "b", "updates": update(json!({"org": "b", "ticket": 7}))}),
            0,
        ),
        (
            json!({"tenant": "a", "delete_if": {"ids": ["1"], "filter": {"ticket": 7}}}),
            0,
        ),
        (json!({"tenant": "a", "deletes": ["2", "b2"]}), 1),
        (json!({"tenant": "b", "delete_filter": {"ticket": 1}}), 1),
        (json!({"delete_filter": {"z": 2}}), 1),
    ] {
        let reply = admin.write(body.clone()).await.expect_success();
        assert_eq!(reply["deleted_count"], expected_count, "{body}");
    }
    assert_eq!(
        read_rows(admin, "scan", json!({})).await,
        ["a/1", "a/3", "b/1"]
    );

    // Filters equate the spellings of a UUID, so they are one tenant.
    let uuid = "550e8400-e29b-41d4-a716-446655440000";
    for tenant in [uuid.to_uppercase(), uuid.replace('-', "")] {
        let write = json!({"tenant": tenant, "upserts": [create_upsert("1", json!({}))]});
        admin.write(write).await.expect_success();
    }
    assert_eq!(
        read_rows(admin, "scan", json!({"tenant": uuid})).await,
        [format!("{uuid}/1")]
    );
}

async fn check_scoped_key(node: &TestNode) {
    let admin = &create_tenants(node).await;
    let key = admin
        .create_key("a", json!({"role": "write", "scope": {"org": "a"}}))
        .await;
    let user = &User(node, &key);
    let own = ["a/1", "a/2", "a/3"];
    let text_search = json!({"text": {"query": "refund"}, "k": 9});
    for (action, body) in [
        ("search", json!({"vector": [1, 0], "k": 9})),
        ("search", json!({"vector": [1, 0], "k": 9, "tenant": "a"})),
        ("search", text_search.clone()),
        ("scan", json!({})),
        ("get", json!({"ids": ["1", "2", "b2", "3", "b\u{0}1"]})),
    ] {
        assert_eq!(read_rows(user, action, body).await, own);
    }
    assert_eq!(
        read_rows(user, "search", json!({"id": "1", "k": 9})).await,
        own[1..]
    );
    let hits = user
        .read("search", text_search.clone())
        .await
        .expect_success()["hits"]
        .take();
    let rows = Vec::from_iter((0..20).map(
        |id| json!({"id": id.to_string(), "vector": [1, 0], "attributes": {"body": "other words"}}),
    ));
    admin
        .write(json!({"tenant": "c", "upserts": rows}))
        .await
        .expect_success();
    for (reader, tenant) in [(user, "a"), (admin, "a")] {
        let mut body = text_search.clone();
        body["tenant"] = json!(tenant);
        assert_eq!(
            reader.read("search", body).await.expect_success()["hits"],
            hits
        );
    }

    // The answer is the same whether or not the other tenant has the row, or exists.
    for (tenant, id) in [("b", "b2"), ("absent", "absent")] {
        let reply = user.read("search", json!({"id": id, "k": 1})).await;
        reply.expect_error(404, "NOT_FOUND", &["of tenant \"a\""]);
        let condition = json!({"id": id, "commit_timestamp": "0"});
        let reply = user
            .write(json!({"deletes": [id], "conditions": [condition]}))
            .await;
        assert_eq!(reply.expect_success()["deleted_count"], 0);
        let reply = user
            .write(json!({"updates": [{"id": id, "attributes": {}}]}))
            .await;
        reply.expect_error(409, "FAILED_PRECONDITION", &["does not exist"]);
        let row = json!({"id": id, "vector": [1, 0], "attributes": {"org": tenant}});
        for reply in [
            user.read(
                "search",
                json!({"vector": [1, 0], "k": 1, "tenant": tenant}),
            )
            .await,
            user.read(
                "search",
                json!({"text": {"query": "a"}, "k": 1, "tenant": tenant}),
            )
            .await,
            user.read("get", json!({"ids": [id], "tenant": tenant}))
                .await,
            user.read("count", json!({"tenant": tenant})).await,
            user.read("scan", json!({"tenant": tenant})).await,
            user.write(json!({"deletes": [id], "tenant": tenant})).await,
            user.write(json!({"upserts": [row]})).await,
            user.write(
                json!({"conditions": [{"id": id, "tenant": tenant, "commit_timestamp": "0"}]}),
            )
            .await,
        ] {
            reply.expect_error(403, "PERMISSION_DENIED", &[]);
        }
    }
    let (connection, get) = (
        user.connect(),
        GetRequest {
            collection: "notes".to_owned(),
            ids: vec!["1".to_owned()],
            id_tenants: vec!["b".to_owned()],
            ..GetRequest::default()
        },
    );
    let result = retry_call(async || connection.call(get.clone()).await).await;
    assert_eq!(result.err(), Some(ErrorCode::PermissionDenied));

    let write =
        json!({"delete_filter": {"body": "refund"}, "upserts": [{"id": "b2", "vector": [1, 0]}]});
    assert_eq!(user.write(write).await.expect_success()["deleted_count"], 3);
    let scan = json!({"filter": {"org": {"$ne": "c"}}});
    assert_eq!(
        read_rows(admin, "scan", scan).await,
        ["a/b2", "b/1", "b/b2"]
    );

    let key = admin
        .create_key("number", json!({"role": "write", "scope": {"org": 7}}))
        .await;
    let reply = User(node, &key)
        .write(json!({"tenant": "b", "deletes": ["1"]}))
        .await;
    reply.expect_error(403, "PERMISSION_DENIED", &["must be a string"]);
}

/// The requests of a frame are decoded and restricted in a batch.
async fn check_frames(node: &TestNode) {
    let admin = create_tenants(node).await;
    let definition = json!({"role": "write", "collections": ["notes"], "scope": {"org": "b"}});
    let key = admin.create_key("b", definition).await;
    let connection = &User(node, &key).connect();
    let run_session = async |(collection, tenant): (&str, &str)| {
        let write = WriteRequest {
            collection: collection.to_owned(),
            tenant: tenant.to_owned(),
            upserts: vec![Upsert {
                id: "2".to_owned(),
                vector: vec![1.0, 0.0],
                attributes: String::new(),
            }],
            options: Some(WriteOptions {
                request_id: create_request_id(),
                ..WriteOptions::default()
            }),
            ..WriteRequest::default()
        };
        let written = retry_call(async || connection.call(write.clone()).await).await;
        let search = SearchRequest {
            collection: collection.to_owned(),
            tenant: tenant.to_owned(),
            vector: vec![1.0, 0.0],
            k: 9,
            options: Some(ReadOptions {
                token: written.clone().unwrap_or_default().token,
                ..ReadOptions::default()
            }),
            ..SearchRequest::default()
        };
        let found = retry_call(async || connection.call(search.clone()).await).await;
        let hits = found.map(|response| response.hits.into_iter());
        let names =
            hits.map(|hits| Vec::from_iter(hits.map(|hit| hit.tenant + "/" + &hit.id)).join(" "));
        (written.err(), names)
    };
    let sessions = [
        ("notes", ""),
        ("notes", "b"),
        ("notes", "a"),
        ("secrets", ""),
    ];
    let allowed = (None, Ok("b/2 b/1 b/b2".to_owned()));
    let denied = (
        Some(ErrorCode::PermissionDenied),
        Err(ErrorCode::PermissionDenied),
    );
    let expected = [allowed.clone(), allowed, denied.clone(), denied];
    assert_eq!(join_all(sessions.map(run_session)).await, expected);
}

#[tokio::test]
async fn a_tenant_attribute_is_fixed_at_creation_and_follows_an_alias() {
    const CURRENT: &str = "/v1/collections/current";
    let nodes = start_cluster(0).await;
    let admin = create_tenants(&nodes[0]).await;
    let create_settings =
        |name| json!({"dimension": 2, "metric": "cosine", "tenant_attribute": name});
    admin
        .put(NOTES, create_settings(json!("org")))
        .await
        .expect_success();
    for name in [json!("other"), json!(null)] {
        let reply = admin.put(NOTES, create_settings(name)).await;
        reply.expect_error(409, "ALREADY_EXISTS", &["tenant_attribute \"org\""]);
    }
    for name in ["", "$org", "org.id", &"o".repeat(256)] {
        admin
            .put(CURRENT, create_settings(json!(name)))
            .await
            .expect_invalid(&["tenant_attribute"]);
    }

    let (path, request_id) = (format!("{CURRENT}/write"), create_request_id());
    let write = json!({"tenant": "b", "deletes": ["1"], "request_id": request_id});
    let mut results = Vec::new();
    // The repeat gets the first result, although the alias then has no tenants.
    for collection in ["notes", "secrets"] {
        admin
            .put("/v1/aliases/current", json!({"collection": collection}))
            .await
            .expect_success();
        let reply = admin
            .send(Method::POST, &path, write.clone())
            .await
            .expect_success();
        results.push((
            reply["commit_timestamp"].clone(),
            reply["deleted_count"].clone(),
        ));
    }
    assert_eq!((&results[0], &results[0].1), (&results[1], &json!(1)));
}
