//! `tidegate size`. CPU time depends on the machine and is not asserted.

use std::path::Path;

use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{create_command, expect_failure, expect_success};

const LOAD: &str = "--search-rate 0 --write-rate 1000 --warmup 0";

/// Writes rows of 16 dimensions with 300 bytes of text to `sample.jsonl`.
fn write_sample(directory: &Path, row_count: usize) {
    let mut rng = StdRng::seed_from_u64(1);
    let lines = (0..row_count).map(|id| {
        let vector = Vec::from_iter((0..16).map(|_| rng.random_range(1..100)));
        let text = format!("note {id:05} ").repeat(28);
        json!({"id": id.to_string(), "vector": vector, "text": text}).to_string() + "\n"
    });
    std::fs::write(directory.join("sample.jsonl"), String::from_iter(lines)).unwrap();
}

#[test]
fn size_measures_a_sample_and_shards_what_one_machine_cannot_hold() {
    let directory = tempfile::tempdir().unwrap();
    write_sample(directory.path(), 11_000);
    let flags =
        "--rows 100000000 --machine-memory-gib 24 --sample-rows 10000 --text-attribute text";
    let mut command = create_command(&format!("size sample.jsonl {LOAD} {flags} --json"));
    let output = expect_success(command.current_dir(directory.path()));
    let report: Value = serde_json::from_str(&output).unwrap();
    let get_figure = |name: &str| report["sample"][name].as_f64().unwrap();

    assert_eq!(report["sample"]["indexed_rows"], 8_000, "{report}");
    // The text is in the files, and not in the memory of the store.
    assert!(
        (380.0..400.0).contains(&get_figure("row_bytes")),
        "{report}"
    );
    assert!(get_figure("file_bytes") > 380.0, "{report}");
    assert!(
        (150.0..250.0).contains(&get_figure("store_memory_bytes")),
        "{report}"
    );
    for name in [
        "vector_index_bytes",
        "attribute_index_bytes",
        "text_index_bytes",
    ] {
        assert!(get_figure(name) > 0.0, "{name}: {report}");
    }
    let shard_count = report["cluster"]["shards"].as_u64().unwrap();
    assert!(shard_count > 1, "{report}");
    assert_eq!(
        report["cluster"]["machines"],
        3 * (1 + shard_count),
        "{report}"
    );
}

#[test]
fn size_refuses_a_small_or_invalid_sample() {
    let directory = tempfile::tempdir().unwrap();
    let expect_error = |flags: &str, expected| {
        let mut command = create_command(&format!("size {flags} --rows 1000000 {LOAD}"));
        expect_failure(command.current_dir(directory.path()), expected);
    };
    write_sample(directory.path(), 5);
    std::fs::write(
        directory.path().join("short.jsonl"),
        r#"{"id": "a", "vector": [1]}"#,
    )
    .unwrap();
    expect_error(
        "sample.jsonl sample.jsonl",
        "5 rows with distinct ids, expected at least 10000",
    );
    expect_error("sample.jsonl short.jsonl", "short.jsonl, line 1");
    expect_error("absent.jsonl", "absent.jsonl");
    expect_error("sample.jsonl --replicas 2", "--zones is 3");
}
