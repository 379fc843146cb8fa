//! The `$match` operator.

use serde_json::{Value, json};
use tidegate_core::{ClusterVersion, ErrorCode};
use tidegate_filter::Filter;

#[test]
fn one_string_of_the_attribute_must_have_all_terms() {
    let condition = json!({"note.body": {"$match": "ord-88213 CAFE"}});
    // Four conditions make a compiled filter.
    let filters = [json!({"$and": vec![&condition; 4]}), condition];
    for (row, expected) in [
        (r#"{"note.body":"Caf\u00e9\nORD-88213"}"#, true),
        (r#"{"note":{"body":"ORD-88213, café"}}"#, true),
        (
            r#"{"note":[{"body":"x"},{"body":[1,"cafe ORD-88213"]}]}"#,
            true,
        ),
        (r#"{"note":{"body":["cafe","ORD-88213"]}}"#, false),
        (
            r#"{"note":{"body":"cafe ORD-88213"},"note.body":"x"}"#,
            false,
        ),
        (r#"{"note":{"body":{"text":"cafe ORD-88213"}}}"#, false),
        (r#"{"note.body":88213,"title":"cafe ORD-88213"}"#, false),
        ("{}", false),
    ] {
        for filter in &filters {
            let is_match =
                |filter: &Value| Filter::parse(&filter.to_string()).unwrap().matches(row);
            assert_eq!(is_match(filter), expected, "{filter} on {row}");
            assert_eq!(is_match(&json!({"$not": filter})), !expected);
        }
    }
}

#[test]
fn invalid_operands_are_refused() {
    let build_filter = |operand: Value| json!({"body": {"$match": operand}});
    for (filter, fragment) in [
        (
            build_filter(json!("")),
            "filter.body.$match must be a string with a letter",
        ),
        (build_filter(json!("?! --")), "?! --"),
        (build_filter(json!(88213)), "got 88213"),
        (build_filter(json!(["a"])), "must be a string"),
        (build_filter(json!("a".repeat(16_385))), "16384"),
        (
            json!({"$or": vec![build_filter(json!("a")); 65]}),
            "$match count",
        ),
    ] {
        let error = Filter::parse(&filter.to_string()).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        assert!(error.message.contains(fragment), "{}", error.message);
    }
}

#[test]
fn the_operator_needs_cluster_version_4() {
    let parse = |version| Filter::parse_at_version(r#"{"body":{"$match":"a"}}"#, version);
    assert!(parse(ClusterVersion::V4).is_ok());
    assert_eq!(
        parse(ClusterVersion::V3).unwrap_err().code,
        ErrorCode::FailedPrecondition
    );
}
