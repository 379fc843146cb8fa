//! `import`, `export`, `backup` and `restore` against running nodes.

mod increments;
mod interleaving;
mod proxy;
mod restore;
mod round_trip;
mod s3_faults;
mod s3_mock;
#[cfg(target_os = "linux")]
mod signals;
mod skipped_rows;
mod streams;
mod tenants;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tidegate_client::proto::{GetCollectionRequest, Upsert};
use tidegate_client::{ErrorCode, Metric};

use crate::harness::*;

struct Server<'a> {
    _process: Process,
    url: String,
    directory: &'a Path,
}

impl<'a> Server<'a> {
    fn start(directory: &'a Path) -> Self {
        let server = Self::spawn(directory, &[]);
        wait_until_ready(&server.url);
        server
    }

    fn spawn(directory: &'a Path, environment: &[(&str, &str)]) -> Self {
        let port = find_free_ports(1);
        let mut serve = create_command(&format!(
            "serve --listen 127.0.0.1:{port} --data-dir data-{port}"
        ));
        serve.envs(environment.iter().copied());
        Self {
            _process: Process::spawn(serve.current_dir(directory)),
            url: format!("http://127.0.0.1:{port}"),
            directory,
        }
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(&format!("{arguments} --url {}", self.url));
        command.current_dir(self.directory);
        command
    }

    #[track_caller]
    fn run(&self, arguments: &str) -> String {
        expect_success(&mut self.create_command(arguments))
    }

    #[track_caller]
    fn expect_failure(&self, arguments: &str, expected: &str) {
        expect_failure(&mut self.create_command(arguments), expected);
    }

    fn export_lines(&self, collection: &str) -> BTreeSet<String> {
        self.run(&format!("export - --collection {collection}"))
            .lines()
            .map(str::to_owned)
            .collect()
    }
}

fn format_line(id: u32, value: u32) -> String {
    format!(r#"{{"id":"{id}","vector":[1.5,{value}.0],"attributes":{{"text":"{value:0>200}"}}}}"#)
}

#[test]
fn last_row_of_each_id_wins_and_survives_every_format() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    // An id recurs both within a batch and in later ones.
    let lines: Vec<_> = (0..24_000)
        .map(|value| format_line(value / 2 % 6000, value))
        .collect();
    fs::write(directory.path().join("input.jsonl"), lines.join("\r\n")).unwrap();
    server.run("import input.jsonl --collection notes --metric l2");
    let expected: BTreeSet<_> = lines[12_001..].iter().step_by(2).cloned().collect();
    assert!(server.export_lines("notes") == expected);
    for format in ["jsonl", "parquet", "npy"] {
        server.run(&format!("export rows.{format} --collection notes"));
        server.run(&format!("import rows.{format} --collection {format}"));
        assert!(server.export_lines(format) == expected, "{format}");
    }
    server.expect_failure("export rows.npy --collection notes", "--overwrite");
    server.expect_failure("export other.npy --collection missing", "NOT_FOUND");
    server.expect_failure(
        "import rows.npy --collection notes --metric dot",
        "exists with metric l2",
    );
}

#[test]
fn import_reports_the_rows_that_replace_those_of_an_earlier_file() {
    let directory = tempfile::tempdir().unwrap();
    for (name, ids) in [("first.jsonl", [1, 1, 2]), ("second.jsonl", [1, 2, 3])] {
        let lines = ids.map(|id| format_line(id, 1));
        fs::write(directory.path().join(name), lines.join("\n")).unwrap();
    }
    let mut import = create_command("import first.jsonl second.jsonl --dry-run");
    let output = import.current_dir(directory.path()).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && message.contains("\n2 of them have the id of a row"),
        "{message}"
    );
}

#[test]
fn second_npy_without_ids_does_not_overwrite_the_first() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    for (name, value) in [("first", 1), ("second", 2)] {
        fs::write(directory.path().join("input.jsonl"), format_line(1, value)).unwrap();
        server.run("import input.jsonl --collection source");
        server.run(&format!("export {name}.npy --collection source"));
        fs::remove_file(directory.path().join(format!("{name}.metadata.jsonl"))).unwrap();
    }
    let format_row =
        |(id, value)| format!(r#"{{"id":"{id}","vector":[1.5,{value}.0],"attributes":{{}}}}"#);
    server.run("import first.npy --collection notes");
    server.run("import first.npy --collection notes");
    server.expect_failure("import second.npy --collection notes", "--first-id 1 ");
    server.run("import second.npy --collection notes --first-id 1");
    assert_eq!(
        server.export_lines("notes"),
        [(0, 1), (1, 2)].map(format_row).into()
    );
    server.run("import second.npy --collection notes --overwrite");
    assert_eq!(
        server.export_lines("notes"),
        [(0, 2), (1, 2)].map(format_row).into()
    );
    server.expect_failure(
        "import input.jsonl first.npy --collection mixed",
        "the id \"1\"",
    );
}

#[test]
fn kubernetes_pod_has_its_temporary_directory_on_the_data_volume() {
    let manifest = include_str!("../../../../deploy/kubernetes/cluster.yaml");
    let find_value = |prefix: &str| Some(manifest.split_once(prefix)?.1.split_once(" }")?.0);
    // The root file system is read-only, and a large backup needs a temporary file.
    let data_path = find_value("{ name: data, mountPath: ").unwrap();
    assert_eq!(find_value("{ name: TMPDIR, value: "), Some(data_path));
}

#[test]
fn backups_and_exports_are_private() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    fs::write(directory.path().join("input.jsonl"), format_line(1, 1)).unwrap();
    server.run("import input.jsonl --collection notes");
    server.run("export rows.npy --collection notes");
    server.run("backup all.backup");
    for name in ["rows.npy", "rows.metadata.jsonl", "all.backup"] {
        let mode = directory.path().join(name).metadata().unwrap().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
}

#[test]
fn import_stops_at_an_invalid_row_or_skips_it() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    let lines = [
        format_line(1, 1),
        json!({"id": 2, "vector": [1]}).to_string(),
        format_line(3, 3),
    ];
    fs::write(directory.path().join("input.jsonl"), lines.join("\n")).unwrap();
    let expected =
        "input.jsonl, line 2: vector has dimension 1, but the collection has dimension 2";
    server.expect_failure("import input.jsonl --dry-run", expected);
    server.expect_failure(
        "import input.jsonl missing.jsonl --collection notes",
        "missing.jsonl",
    );
    server.expect_failure("export - --collection notes", "NOT_FOUND");
    server.expect_failure("import input.jsonl --collection notes", expected);
    assert_eq!(server.export_lines("notes"), [lines[0].clone()].into());
    server.run("import input.jsonl --collection notes --skip-invalid");
    assert_eq!(
        server.export_lines("notes"),
        [lines[0].clone(), lines[2].clone()].into()
    );
}

#[test]
fn write_key_restores_a_collection_with_a_chosen_index() {
    const KEY: &str = "write-key-for-the-tests";
    let directory = tempfile::tempdir().unwrap();
    let target = Server::spawn(directory.path(), &[("TIDEGATE_WRITE_KEY", KEY)]);
    let source = Server::start(directory.path());
    fs::write(directory.path().join("input.jsonl"), format_line(1, 1)).unwrap();
    source.run("import input.jsonl --collection notes");
    source.run("rebuild notes --index graph");
    source.run("backup all.backup");

    let mut status = target.create_command(&format!("status --api-key {KEY}"));
    wait_until(|| status.output().unwrap().status.success());
    target.run(&format!("restore all.backup --api-key {KEY}"));
    let lines = target.run(&format!("export - --collection notes --api-key {KEY}"));
    assert_eq!(lines.trim_end(), format_line(1, 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_under_writes_restores_one_snapshot_into_a_cluster_that_refuses_old_tokens() {
    const ROW_COUNT: u32 = 8000;
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = [(); 2].map(|()| Server::start(directory.path()));
    let session = connect(&source.url, Default::default()).await;
    let token = save_note(&session).await;
    for name in ["busy", "empty"] {
        session
            .create_collection(name, 128, Metric::Dot)
            .await
            .unwrap();
    }
    // Each write replaces all rows, which span several messages of a dump.
    let create_rows = |round: u32| -> Vec<_> {
        let create_row = |id: u32| Upsert {
            id: id.to_string(),
            vector: vec![round as f32; 128],
            ..Default::default()
        };
        (0..ROW_COUNT).map(create_row).collect()
    };
    session.upsert("busy", create_rows(0)).await.unwrap();
    let writes = tokio::spawn(async move {
        for round in 1.. {
            // An overloaded node may refuse a write, which then changes nothing.
            let _ = session.upsert("busy", create_rows(round)).await;
        }
    });
    source.run("backup all.backup");
    writes.abort();

    let mut bytes = fs::read(directory.path().join("all.backup")).unwrap();
    *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
    fs::write(directory.path().join("damaged.backup"), bytes).unwrap();
    target.expect_failure("restore damaged.backup", "is corrupt");
    assert!(
        target
            .run("restore all.backup --dry-run")
            .contains("empty: 0 rows, dimension 128, dot")
    );
    target.run("restore all.backup");
    target.expect_failure("restore all.backup", "--replace");
    target.run("restore all.backup --replace --collection notes");

    let get_round =
        |line: &String| serde_json::from_str::<Value>(line).unwrap()["vector"][0].to_string();
    let lines = target.export_lines("busy");
    assert_eq!(
        (
            lines.len(),
            lines.iter().map(get_round).collect::<BTreeSet<_>>().len()
        ),
        (ROW_COUNT as usize, 1)
    );
    assert!(target.export_lines("empty").is_empty());
    assert_eq!(target.export_lines("notes"), source.export_lines("notes"));
    let session = connect(&target.url, Default::default()).await;
    session.merge_token(&token).unwrap();
    assert_eq!(
        session
            .search("notes", vec![1.0, 2.0], 1)
            .await
            .unwrap_err()
            .code,
        ErrorCode::InvalidToken
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_restore_keeps_the_text_attributes() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = [(); 2].map(|()| Server::start(directory.path()));
    let row = json!({"id": "a", "vector": [1, 0], "attributes": {"body": "Refund ORD-88213"}});
    fs::write(directory.path().join("input.jsonl"), row.to_string()).unwrap();
    source.run("import input.jsonl --collection notes");
    let session = connect(&source.url, Default::default()).await;
    session
        .set_text_attributes("notes", vec!["body".to_owned()])
        .await
        .unwrap();
    source.run("backup all.backup");
    target.run("restore all.backup");

    let session = connect(&target.url, Default::default()).await;
    let request = GetCollectionRequest {
        collection: "notes".to_owned(),
        options: None,
    };
    let collection = session.read(request).await.unwrap().collection.unwrap();
    assert_eq!(collection.text_attributes, ["body"]);
    for vector in [None, Some(vec![0.0, 1.0])] {
        let response = session.search_text("notes", "88213", vector, 1).await;
        assert_eq!(response.unwrap().hits[0].id, "a");
    }
}

#[test]
fn an_import_sets_the_vector_type_and_a_restore_keeps_it() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = [(); 2].map(|()| Server::start(directory.path()));
    let rows = [
        json!({"id": "a", "vector": [2049]}),
        json!({"id": "b", "vector": [1e5]}),
    ];
    fs::write(
        directory.path().join("input.jsonl"),
        rows.map(|row| row.to_string()).join("\n"),
    )
    .unwrap();
    source.run("import input.jsonl --collection notes --vector-type float16 --skip-invalid");
    source.run("backup all.backup");
    target.run("restore all.backup");
    // It fails if the collection has another type.
    target.run("import input.jsonl --collection notes --vector-type float16 --skip-invalid");
    target.run("export output.jsonl --collection notes");
    let output = fs::read(directory.path().join("output.jsonl")).unwrap();
    let row: serde_json::Value = serde_json::from_slice(&output).unwrap();
    assert_eq!(row["vector"][0].as_f64(), Some(2048.0));
}
