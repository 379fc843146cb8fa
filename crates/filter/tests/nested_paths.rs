//! Nested paths, against examples and against a model that flattens each row.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};
use tidegate_core::ClusterVersion;
use tidegate_filter::Filter;

/// Returns the result of the direct evaluation, after checking that the compiled one agrees.
fn evaluate_filter(filter: &Value, row: &Value, version: ClusterVersion) -> bool {
    let [direct, compiled] = [1, 4].map(|count| {
        let text = json!({"$and": vec![filter; count]}).to_string();
        let filter = Filter::parse_at_version(&text, version).unwrap();
        filter.matches(&row.to_string())
    });
    assert_eq!(direct, compiled, "{filter} on {row}");
    direct
}

#[test]
fn a_row_without_the_top_level_name_is_tested_at_the_path() {
    for (row, is_literal_match, is_path_match) in [
        (json!({"a": {"b": {"c": 7}}}), false, true),
        (json!({"a": {"b": {"c": 8}}}), false, false),
        (json!({"a": {"b": {"c": [6, 7]}}}), false, true),
        (
            json!({"a": [1, {"b": {"c": 6}}, {"b": [{"c": 7}]}]}),
            false,
            true,
        ),
        (json!({"a": [[{"b": {"c": 7}}]]}), false, false),
        (json!({"a": {"b.c": 7}}), false, true),
        (json!({"a.b": {"c": 7}}), false, true),
        (json!({"a": {"b": 7}, "c": 7, "ab": {"c": 7}}), false, false),
        (json!({"a.b.c": 7, "a": {"b": {"c": 8}}}), true, true),
        (json!({"a": {"b": {"c": 7}}, "a.b.c": null}), false, false),
    ] {
        for (version, expected) in [
            (ClusterVersion::V3, is_literal_match),
            (ClusterVersion::V4, is_path_match),
        ] {
            let results = [json!({"a.b.c": 7}), json!({"a.b.c": {"$ne": 7}})]
                .map(|filter| evaluate_filter(&filter, &row, version));
            assert_eq!(results, [expected, !expected], "{row} at version {version}");
        }
    }
}

#[test]
fn a_difference_keeps_the_meaning_of_each_version() {
    let text = r#"{"a.b": {"$gt": 0, "$lt": 9}}"#;
    let [literal, nested] = [ClusterVersion::V3, ClusterVersion::V4]
        .map(|version| Filter::parse_at_version(text, version).unwrap());
    let difference = nested.subtract(&literal);
    assert!(difference.matches(r#"{"a":{"b":1}}"#));
    assert!(!difference.matches(r#"{"a.b":1}"#));
}

fn generate_row() -> impl Strategy<Value = Value> {
    let generate_object = |value| {
        prop::collection::btree_map(r"a|a|b|b|a\.b|é?", value, 0..4).prop_map(Value::from_iter)
    };
    let scalar = prop_oneof![1 => Just(Value::Null), 4 => (0..3).prop_map(Value::from)];
    let value = scalar.prop_recursive(4, 32, 3, move |value| {
        let array = prop::collection::vec(value.clone(), 0..3).prop_map(Value::from);
        prop_oneof![array, generate_object(value)]
    });
    generate_object(value.boxed())
}

/// Appends the path and the value of every member below `value`.
fn flatten_value(prefix: &str, value: &Value, members: &mut Vec<(String, Value)>) {
    let objects = value
        .as_array()
        .map_or(std::slice::from_ref(value), Vec::as_slice);
    for (name, member) in objects.iter().filter_map(Value::as_object).flatten() {
        members.push((format!("{prefix}{name}"), member.clone()));
        flatten_value(&format!("{prefix}{name}."), member, members);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        cases: ProptestConfig::default().cases.max(1_000),
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_path_matches_if_one_of_its_values_would_at_the_top_level(row in generate_row()) {
        let mut members = Vec::new();
        flatten_value("", &row, &mut members);
        for path in ["a.a", "a.b", "a.b.a", "b.a.b", "a.", ".b", "é.é"] {
            let values = match row.get(path) {
                Some(value) => vec![value],
                None => members.iter().filter(|member| member.0 == path).map(|member| &member.1).collect(),
            };
            let mut flat_rows = Vec::from_iter(values.iter().map(|value| json!({"x": value})));
            flat_rows.extend(values.is_empty().then(|| json!({})));
            let conditions =
                [json!(1), json!(null), json!([]), json!([1]), json!({"$gt": 0}), json!({"$exists": true})];
            for condition in conditions {
                let flat_filter = Filter::parse(&json!({"x": condition}).to_string()).unwrap();
                let expected = flat_rows.iter().any(|row| flat_filter.matches(&row.to_string()));
                let filter = json!({path: condition});
                let result = evaluate_filter(&filter, &row, ClusterVersion::V4);
                prop_assert_eq!(result, expected, "{} on {}", filter, row);
            }
        }
    }
}
