//! Rows that only the settings of the collection make invalid.

use super::*;

#[test]
fn csv_row_that_the_collection_refuses_does_not_change_column_types() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    fs::write(directory.path().join("input.jsonl"), format_line(1, 1)).unwrap();
    server.run("import input.jsonl --collection notes --metric cosine");
    let text = "id,vector,open\n2,[1],x\n3,[0 0],x\n1,[1 2],true\n";
    fs::write(directory.path().join("input.csv"), text).unwrap();
    server.run("import input.csv --collection notes --skip-invalid");
    let expected = r#"{"id":"1","vector":[1.0,2.0],"attributes":{"open":true}}"#;
    assert_eq!(server.export_lines("notes"), [expected.to_owned()].into());
}
