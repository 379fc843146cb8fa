//! Generated rows enter through each interface and leave unchanged through all.

use std::collections::BTreeMap;

use rand::prelude::*;
use tidegate_client::proto::{GetRequest, WriteRequest};
use tidegate_client::{ConnectionOptions, connect_channel};
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_ATTRIBUTES_DEPTH, MAX_COMPONENT_MAGNITUDE};
use tidegate_proto::tidegate_client::TidegateClient;

use super::*;

const DIMENSION: usize = 3;
const ROWS_PER_INTERFACE: usize = 200;
const SERDE_KEY: &str = "$serde_json::private::RawValue";

#[rustfmt::skip]
const STRINGS: [&str; 16] = [
    "", " ", "id", "vector", "attributes", "null", "{\"a\":1}", "007", "\\", "\0\r\n", "\u{feff}",
    "\u{2028}", "e\u{301}", "$eq", "$serde_json::private::Number", SERDE_KEY,
];

fn generate_string(random: &mut StdRng) -> String {
    match random.random_range(0..4) {
        0 => (0..3).map(|_| random.random::<char>()).collect(),
        1 => (0..5).map(|_| random.random_range('\0'..='\x7f')).collect(),
        _ => (*STRINGS.choose(random).unwrap()).to_owned(),
    }
}

fn generate_value(random: &mut StdRng, depth: usize) -> String {
    match random.random_range(0..if depth == 0 { 5 } else { 7 }) {
        0 => (*["null", "true", "false", "-0.0", "1.0", "[]"]
            .choose(random)
            .unwrap())
        .to_owned(),
        1 => (random.random::<i128>() >> random.random_range(0..128)).to_string(),
        2 => ((1_i128 << 64) + random.random_range(-2..3)).to_string(),
        3 => json!(f64::from_bits(random.random())).to_string(),
        4 => json!(generate_string(random)).to_string(),
        5 => format!(
            "[{}]",
            [(); 2]
                .map(|()| generate_value(random, depth - 1))
                .join(",")
        ),
        _ => generate_object(random, depth - 1),
    }
}

/// Returns compact text with sorted keys, which is the form that reads return.
fn generate_object(random: &mut StdRng, depth: usize) -> String {
    let members: BTreeMap<_, _> = (0..random.random_range(0..6))
        .map(|_| (generate_string(random), generate_value(random, depth)))
        .collect();
    let members: Vec<_> = members
        .iter()
        .map(|(key, value)| format!("{}:{value}", json!(key)))
        .collect();
    format!("{{{}}}", members.join(","))
}

fn generate_rows(random: &mut StdRng, interface: &str) -> Vec<Upsert> {
    let generate_row = |index| Upsert {
        id: format!(
            "{}{interface}{index}{}",
            generate_string(random),
            generate_string(random)
        ),
        vector: std::iter::repeat_with(|| f32::from_bits(random.random()))
            .filter(|component| component.abs() <= MAX_COMPONENT_MAGNITUDE)
            .take(DIMENSION)
            .collect(),
        attributes: generate_object(random, 3),
    };
    let mut rows: Vec<_> = (0..ROWS_PER_INTERFACE).map(generate_row).collect();
    let [opening, closing] = ["[", "]"].map(|text| text.repeat(MAX_ATTRIBUTES_DEPTH - 1));
    rows[0].attributes = format!(r#"{{"a":{opening}{closing}}}"#);
    rows[1].attributes = format!(r#"{{"a":"{}"}}"#, "x".repeat(MAX_ATTRIBUTES_BYTES - 8));
    // The last one changes if its shortest text is parsed as float64 and then rounded.
    rows[0].vector = vec![-0.0, f32::from_bits(1), 7.038531e-26];
    rows[1].vector = vec![MAX_COMPONENT_MAGNITUDE; DIMENSION];
    rows
}

/// Returns the members of the JSON object of `row`.
fn format_members(row: &Upsert) -> String {
    let vector = serde_json::to_string(&row.vector).unwrap();
    format!(
        r#""id":{},"vector":{vector},"attributes":{}"#,
        json!(row.id),
        row.attributes
    )
}

fn format_objects(rows: &[Upsert], separator: &str) -> String {
    let objects: Vec<_> = rows
        .iter()
        .map(|row| format!("{{{}}}", format_members(row)))
        .collect();
    objects.join(separator)
}

pub async fn post_json(url: &str, body: String) -> String {
    let builder = ConnectionOptions::default()
        .create_http_builder(url)
        .unwrap();
    let response = builder
        .build()
        .unwrap()
        .post(url)
        .body(body)
        .send()
        .await
        .unwrap();
    let (status, text) = (response.status(), response.text().await.unwrap());
    assert!(status.is_success(), "{text}");
    text
}

async fn assert_all_interfaces_return(url: &str, collection: &str, expected: &[Upsert]) {
    let ids: Vec<_> = expected.iter().map(|row| row.id.clone()).collect();
    let collection_url = format!("{url}/v1/collections/{collection}");
    for (operation, body) in [
        (
            "get",
            json!({"ids": ids, "consistency": "strong", "timeout_ms": 60_000}),
        ),
        ("scan", json!({"limit": 1000})),
    ] {
        let text = post_json(&format!("{collection_url}/{operation}"), body.to_string()).await;
        for row in expected {
            assert!(
                text.contains(&format_members(row)),
                "{operation} of {collection}: {row:?}"
            );
        }
    }
    let search = json!({"vector": [0, 0, 0], "k": 1000, "exact": true}).to_string();
    let text = post_json(&format!("{collection_url}/search"), search).await;
    for row in expected {
        assert!(
            text.contains(&format!(r#""attributes":{}}}"#, row.attributes)),
            "{row:?}"
        );
    }

    let request = GetRequest {
        collection: collection.to_owned(),
        ids,
        options: None,
        ..Default::default()
    };
    let channel = connect_channel(url, &Default::default()).await.unwrap();
    let session = connect(url, Default::default()).await;
    let convert_to_bits = |vector: &[f32]| Vec::from_iter(vector.iter().copied().map(f32::to_bits));
    for response in [
        session.read(request.clone()).await.unwrap(),
        TidegateClient::new(channel)
            .get(request)
            .await
            .unwrap()
            .into_inner(),
    ] {
        assert_eq!(response.rows.len(), expected.len(), "{collection}");
        for (actual, expected) in response.rows.iter().zip(expected) {
            assert_eq!(
                (
                    &actual.id,
                    convert_to_bits(&actual.vector),
                    &actual.attributes
                ),
                (
                    &expected.id,
                    convert_to_bits(&expected.vector),
                    &expected.attributes
                ),
                "{collection}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rows_from_each_interface_survive_every_read_export_and_restore() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    let url = &server.url;
    let mut random = StdRng::seed_from_u64(12);
    let [rust_rows, grpc_rows, mut http_rows, file_rows] =
        ["rust", "grpc", "http", "file"].map(|interface| generate_rows(&mut random, interface));
    // HTTP refuses this key at the start of an object.
    http_rows.retain(|row| !row.attributes.contains(&format!("{{\"{SERDE_KEY}")));
    let expected = [&rust_rows[..], &grpc_rows, &http_rows, &file_rows].concat();

    let session = connect(url, Default::default()).await;
    session
        .create_collection("notes", DIMENSION as u32, Metric::L2)
        .await
        .unwrap();
    session.upsert("notes", rust_rows).await.unwrap();
    let mut request = WriteRequest {
        collection: "notes".to_owned(),
        upserts: grpc_rows,
        ..WriteRequest::default()
    };
    request.options.get_or_insert_default().request_id = uuid::Uuid::now_v7().to_string();
    let channel = connect_channel(url, &Default::default()).await.unwrap();
    TidegateClient::new(channel).write(request).await.unwrap();
    let (upserts, request_id) = (format_objects(&http_rows, ","), uuid::Uuid::now_v7());
    let body = format!(r#"{{"upserts":[{upserts}],"request_id":"{request_id}"}}"#);
    post_json(&format!("{url}/v1/collections/notes/write"), body).await;
    fs::write(
        directory.path().join("input.jsonl"),
        format_objects(&file_rows, "\n"),
    )
    .unwrap();
    server.run("import input.jsonl --collection notes");
    assert_all_interfaces_return(url, "notes", &expected).await;

    for format in ["jsonl", "parquet", "npy"] {
        server.run(&format!("export rows.{format} --collection notes"));
        server.run(&format!(
            "import rows.{format} --collection {format} --metric l2"
        ));
        assert_all_interfaces_return(url, format, &expected).await;
    }
    server.run("backup all.backup");
    session
        .delete("notes", vec![expected[0].id.clone()])
        .await
        .unwrap();
    server.run("restore all.backup --replace");
    assert_all_interfaces_return(url, "notes", &expected).await;
}
