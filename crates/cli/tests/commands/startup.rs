//! A node that is loading its rows. A named pipe in place of a row file blocks the load.

use std::fs;
use std::process::Command;
use std::time::Duration;

use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};
use tidegate_client::{Connection, ConnectionOptions, open_channel};
use tidegate_core::ErrorCode;
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{SearchRequest, StatusRequest, WriteRequest, convert_status_to_error};

use crate::harness::*;

const API_KEY: &str = "admin-key-for-the-tests";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::test]
async fn a_loading_node_answers_probes_and_refuses_other_requests() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(1);
    let url = format!("http://127.0.0.1:{port}");
    let options = ConnectionOptions {
        api_key: Some(API_KEY.into()),
        ..ConnectionOptions::default()
    };
    let mut serve = create_command(&format!("serve --listen 127.0.0.1:{port} --data-dir ."));
    serve
        .current_dir(&directory)
        .env("TIDEGATE_ADMIN_KEY", API_KEY);
    let http = ConnectionOptions::default()
        .create_http_builder(&url)
        .unwrap()
        .build()
        .unwrap();
    let send_request = async |method, path: &str, api_key: &str| {
        let request = http.request(method, format!("{url}{path}"));
        let request = request.bearer_auth(api_key).timeout(REQUEST_TIMEOUT);
        let response = request.send().await?;
        anyhow::Ok((response.status().as_u16(), response.json::<Value>().await?))
    };
    let wait_for_status = async |pointer: &str, expected: Value| {
        let result = tidegate_check::wait::wait_until(pointer, async || {
            let (_, status) = send_request(Method::GET, "/v1/status", API_KEY).await?;
            anyhow::ensure!(status.pointer(pointer) == Some(&expected), "{status}");
            Ok(status)
        });
        result.await.unwrap()
    };
    let mut process = Process::spawn(&mut serve);
    wait_for_status("/is_ready", json!(true)).await;
    let token = save_note(&connect(&url, options.clone()).await).await;
    process.stop(Signal::TERM);

    let paths = tidegate_check::faults::disk::list_files(directory.path()).unwrap();
    let mut paths = paths.into_iter();
    let path = paths.find(|path| path.extension() == Some("rows".as_ref()));
    let path = path.unwrap();
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    expect_success(Command::new("mkfifo").arg(&path));
    let _process = Process::spawn(&mut serve);

    let status = wait_for_status("/catch_up/total", json!(content.len())).await;
    assert_eq!(status["catch_up"]["phase"], "loading");
    assert!(status["is_ready"] == false && status["is_voter"] == false);
    let write_path = "/v1/collections/notes/write";
    for (method, path, api_key, expected) in [
        (Method::GET, "/healthz", "invalid", (200, None)),
        (Method::GET, "/readyz", "invalid", (503, Some("NOT_READY"))),
        (
            Method::GET,
            "/v1/status",
            "invalid",
            (401, Some("UNAUTHENTICATED")),
        ),
        (
            Method::POST,
            write_path,
            API_KEY,
            (503, Some("UNAVAILABLE")),
        ),
    ] {
        let (status_code, body) = send_request(method, path, api_key).await.unwrap();
        assert_eq!((status_code, body["error"]["code"].as_str()), expected);
    }
    for (method, path) in [
        (Method::GET, ""),
        (Method::GET, "/notes"),
        (Method::POST, "/notes/search"),
        (Method::POST, "/notes/search/batch"),
        (Method::POST, "/notes/get"),
        (Method::POST, "/notes/count"),
        (Method::POST, "/notes/scan"),
    ] {
        let path = format!("/v1/collections{path}");
        let (_, body) = send_request(method, &path, API_KEY).await.unwrap();
        assert_eq!(body["error"]["code"], "NOT_READY", "{path}");
    }
    let error = Connection::new(&url, &options)
        .unwrap()
        .call(WriteRequest::default())
        .await;
    assert_eq!(error.unwrap_err().code, ErrorCode::Unavailable);
    let mut keyless_client = TidegateClient::new(open_channel(&url, &options).unwrap());
    let error = keyless_client.status(StatusRequest {}).await.unwrap_err();
    assert_eq!(
        convert_status_to_error(&error).unwrap().code,
        ErrorCode::Unauthenticated
    );
    let search = keyless_client.search(SearchRequest::default());
    let error = convert_status_to_error(&search.await.unwrap_err());
    assert_eq!(error.unwrap().code, ErrorCode::NotReady);

    fs::write(&path, content).unwrap();
    wait_for_status("/is_ready", json!(true)).await;
    let session = connect(&url, options).await;
    session.merge_token(&token).unwrap();
    let response = session.search("notes", vec![1.0, 2.0], 1).await.unwrap();
    assert_eq!(response.hits[0].id, "note");
}
