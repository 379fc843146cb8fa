//! Import, export, backup and restore of a collection with tenants.

use super::*;

const TENANTS: [&str; 3] = ["acme", "globex", "initech"];

fn format_row(tenant: &str, id: u32, value: u32) -> String {
    format!(r#"{{"id":"{id}","vector":[1.5,{value}.0],"attributes":{{"org":"{tenant}"}}}}"#)
}

/// Writes `input.jsonl`, in which each of `ids` has a row for every tenant, and returns its lines.
fn write_input(directory: &Path, ids: std::ops::Range<u32>, value: u32) -> BTreeSet<String> {
    let lines =
        Vec::from_iter(ids.flat_map(|id| TENANTS.map(|tenant| format_row(tenant, id, value))));
    fs::write(directory.join("input.jsonl"), lines.join("\n")).unwrap();
    lines.into_iter().collect()
}

#[test]
fn import_and_export_keep_the_equal_ids_of_tenants() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    // The second import replaces rows, subject to conditions on many tenants.
    for (value, arguments) in [(1, " --tenant-attribute org"), (2, "")] {
        let expected = write_input(directory.path(), 0..100, value);
        server.run(&format!("import input.jsonl --collection notes{arguments}"));
        assert!(server.export_lines("notes") == expected);
    }
    let expected = BTreeSet::from_iter((0..100).map(|id| format_row("acme", id, 2)));
    assert!(server.export_lines("notes --tenant acme") == expected);

    fs::write(
        directory.path().join("namespace.jsonl"),
        r#"{"id":"0","vector":[1.5,3]}"#,
    )
    .unwrap();
    server.run("import namespace.jsonl --collection notes --tenant hooli");
    assert_eq!(
        server.export_lines("notes --tenant hooli"),
        [format_row("hooli", 0, 3)].into()
    );
    server.run("import namespace.jsonl --collection plain");
    for (arguments, expected) in [
        (
            "import namespace.jsonl --collection notes",
            "line 1: attributes must have a string",
        ),
        (
            "import input.jsonl --collection notes --tenant acme",
            "line 2: --tenant is \"acme\"",
        ),
        (
            "import input.jsonl --collection notes --tenant-attribute team",
            "tenant_attribute \"org\"",
        ),
        (
            "import input.jsonl --collection plain --tenant acme",
            "--tenant needs",
        ),
        (
            "export - --collection plain --tenant acme",
            "has no tenant_attribute",
        ),
    ] {
        server.expect_failure(arguments, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_restore_keeps_tenants_and_the_deletes_of_an_increment() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = [(); 2].map(|()| Server::start(directory.path()));
    write_input(directory.path(), 0..100, 1);
    source.run("import input.jsonl --collection notes --tenant-attribute org");
    source.run("backup full");

    let session = connect(&source.url, Default::default()).await;
    let long_id = "i".repeat(512);
    for (tenant, id) in TENANTS.into_iter().zip(["1", "2"]) {
        let session = session.with_tenant(tenant).unwrap();
        session.delete("notes", vec![id.to_owned()]).await.unwrap();
        let row = Upsert {
            id: long_id.clone(),
            vector: vec![1.0, 0.0],
            attributes: String::new(),
        };
        session.upsert("notes", vec![row]).await.unwrap();
    }
    source.run("backup increment --base full");
    target.run("restore full increment");
    assert!(target.export_lines("notes") == source.export_lines("notes"));

    let session = connect(&target.url, Default::default()).await;
    let ids = vec!["1".to_owned(), "2".to_owned(), long_id.clone()];
    let response = session.with_tenant("acme").unwrap().get("notes", ids).await;
    let rows = response.unwrap().rows.into_iter();
    assert_eq!(Vec::from_iter(rows.map(|row| row.id)), ["2", &long_id]);
}
