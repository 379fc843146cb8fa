//! The semantics and the errors of the filter language, and fuzzing of its parser.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};
use tidegate_core::{ClusterVersion, ErrorCode};
use tidegate_filter::json::JsonText;
use tidegate_filter::{Filter, MAX_FILTER_BYTES, MAX_FILTER_CONDITIONS};

#[test]
fn follows_mongodb_semantics() {
    let attributes = json!({
        "team": "billing", "created": 17, "urgent": true, "tags": ["a", "b"], "sizes": [1, 9],
        "empty": [], "owner": null, "nested": {"team": "x]"}, "q\"é": "line\n", "a.b": 1,
        "large": 9_007_199_254_740_993u64,
    })
    .to_string();
    let cases = [
        (r#"{}"#, true),
        (r#"{"team": "billing", "created": 17.0}"#, true),
        (r#"{"team": "billing", "created": 18}"#, false),
        (r#"{"team": "x]"}"#, false),
        (r#"{"created": "17"}"#, false),
        (r#"{"urgent": 1}"#, false),
        (r#"{"urgent": {"$gt": false}}"#, true),
        (r#"{"created": {"$gte": 17, "$lt": 17.5}}"#, true),
        (r#"{"created": {"$gt": 17}}"#, false),
        (r#"{"created": {"$lt": "a"}}"#, false),
        (r#"{"team": {"$gt": "bill", "$lte": "billing"}}"#, true),
        (r#"{"large": 9007199254740992}"#, false),
        (r#"{"large": {"$gt": 9007199254740992.0}}"#, true),
        (r#"{"tags": "b"}"#, true),
        (r#"{"tags": {"$ne": "b"}}"#, false),
        (r#"{"tags": ["a", "b"]}"#, true),
        (r#"{"tags": ["b", "a"]}"#, false),
        (r#"{"tags": ["a"]}"#, false),
        (r#"{"tags": {"$in": ["z", "a"]}}"#, true),
        (r#"{"tags": {"$nin": ["z", "a"]}}"#, false),
        (r#"{"tags": {"$in": []}}"#, false),
        (r#"{"sizes": {"$gt": 4, "$lt": 5}}"#, true),
        (
            r#"{"empty": {"$exists": true, "$ne": null, "$eq": []}}"#,
            true,
        ),
        (r#"{"owner": null, "absent": null}"#, true),
        (r#"{"owner": {"$exists": false}}"#, false),
        (
            r#"{"absent": {"$ne": 1, "$nin": [2], "$not": {"$gt": 0}, "$exists": false}}"#,
            true,
        ),
        (r#"{"absent": {"$lte": 0}}"#, false),
        (
            r#"{"nested": {"$exists": true}, "nested.team": "x]", "a.b": 1}"#,
            true,
        ),
        (r#"{"q\"\u00e9": "line\u000a"}"#, true),
        (
            r#"{"$or": [{"team": "z"}, {"team": "billing"}, {"team": "a"}]}"#,
            true,
        ),
        (
            r#"{"$and": [{"team": "billing"}, {"$not": {"created": 17}}]}"#,
            false,
        ),
        (r#"{"created": {"$gt": 20}, "created": {"$lt": 30}}"#, false),
    ];
    for (text, expected) in cases {
        assert_eq!(
            Filter::parse(text).unwrap().matches(&attributes),
            expected,
            "{text}"
        );
    }
}

#[test]
fn errors_name_the_path_and_the_value() {
    let cases = [
        ("", "filter must be JSON"),
        ("[1]", "filter must be an object, got [1]"),
        (r#"{"$nor": []}"#, "filter.$nor is not"),
        (r#"{"$or": []}"#, "filter.$or must be a non-empty array"),
        (
            r#"{"$and": [{}, 3]}"#,
            "filter.$and[1] must be an object, got 3",
        ),
        (r#"{"a": {"$regex": "x"}}"#, "filter.a.$regex is not"),
        (r#"{"a": {"b": 1}}"#, "filter.a.b is not"),
        (r#"{"a": {}}"#, "filter.a must be an object with"),
        (
            r#"{"a": {"$in": 5}}"#,
            "filter.a.$in must be an array, got 5",
        ),
        (
            r#"{"a": {"$in": [[1]]}}"#,
            "filter.a.$in[0] must be a string",
        ),
        (r#"{"a": {"$gt": null}}"#, "filter.a.$gt must be a string"),
        (r#"{"a": {"$not": 1}}"#, "filter.a.$not must be an object"),
        (
            r#"{"a": {"$exists": 1}}"#,
            "filter.a.$exists must be a boolean, got 1",
        ),
        (r#"{"a": 1e999}"#, "got 1e999"),
    ];
    for (text, expected) in cases {
        let error = Filter::parse(text).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        assert!(error.message.contains(expected), "{text}: {error}");
    }
}

#[test]
fn limits_are_enforced_and_named() {
    let nest = |prefix: &str, leaf: &str, suffix: &str, count| {
        format!("{}{leaf}{}", prefix.repeat(count), suffix.repeat(count))
    };
    assert!(Filter::parse(&nest(r#"{"$and":["#, r#"{"a":{"$gt":1}}"#, "]}", 15)).is_ok());
    let cases = [
        (nest(r#"{"$and":["#, r#"{"a":1}"#, "]}", 16), 16),
        (nest(r#"{"$not":"#, "{}", "}", 200_000), 16),
        (
            format!(
                r#"{{"a":{}}}"#,
                nest(r#"{"$not":"#, r#"{"$eq":1}"#, "}", 16)
            ),
            16,
        ),
        (
            format!(r#"{{"$or":[{}{{}}]}}"#, "{},".repeat(MAX_FILTER_CONDITIONS)),
            MAX_FILTER_CONDITIONS,
        ),
        (" ".repeat(MAX_FILTER_BYTES + 1), MAX_FILTER_BYTES),
    ];
    for (text, limit) in cases {
        let error = Filter::parse(&text).unwrap_err();
        assert!(
            error.message.contains(&format!("limit of {limit}")),
            "{error}"
        );
    }
}

/// Generates JSON whose member names are mostly operators, so that much of it parses as a filter.
fn generate_json() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        (-2..3i64).prop_map(Value::from),
        any::<u64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        r#"[a"\\\]},:é\n ]{0,3}"#.prop_map(Value::from),
    ];
    scalar.prop_recursive(5, 24, 3, |value| {
        let name = r#"a|b|["\\]|\$(and|or|not|eq|ne|in|nin|gt|gte|lt|lte|exists)"#;
        prop_oneof![
            1 => prop::collection::vec(value.clone(), 0..3).prop_map(Value::from),
            2 => prop::collection::btree_map(name, value, 0..3).prop_map(Value::from_iter),
        ]
    })
}

fn rebuild_value(text: JsonText<'_>) -> Value {
    if let Some(elements) = text.iter_elements() {
        elements.map(rebuild_value).collect()
    } else if let Some(members) = text.iter_members() {
        members
            .map(|(name, value)| (name, rebuild_value(value)))
            .collect()
    } else {
        serde_json::from_str(text.as_str()).unwrap()
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        // PROPTEST_CASES selects a longer run.
        cases: ProptestConfig::default().cases.max(4_000),
        ..ProptestConfig::default()
    })]

    #[test]
    fn reader_agrees_with_serde_json(value in generate_json()) {
        for text in [format!("{value}"), format!("{value:#}")] {
            prop_assert_eq!(&rebuild_value(JsonText::new(&text)), &value);
        }
    }

    #[test]
    fn negation_and_whitespace_are_consistent(filter in generate_json(), attributes in generate_json()) {
        let compact = Filter::parse(&filter.to_string()).ok();
        prop_assert_eq!(&compact, &Filter::parse(&format!("{filter:#}")).ok());
        if let Some(compact) = compact {
            let negation = Filter::parse(&json!({"$not": filter}).to_string()).unwrap();
            let attributes = attributes.to_string();
            prop_assert_ne!(compact.matches(&attributes), negation.matches(&attributes));
        }
    }

    #[test]
    fn corrupted_text_is_refused_unless_it_is_json(
        value in generate_json(),
        edits in prop::collection::vec((any::<prop::sample::Index>(), r#"["\\\[\]{},:éu0 ]?"#), 1..4),
    ) {
        let mut characters: Vec<String> = value.to_string().chars().map(String::from).collect();
        for (index, replacement) in edits {
            *index.get_mut(&mut characters) = replacement;
        }
        let text = characters.concat();
        if Filter::parse(&text).is_ok() {
            prop_assert!(serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok());
        }
        // As attributes, the same text must not make the reader panic.
        Filter::parse(r#"{"$or": [{"a": 1}, {"b": [1]}]}"#).unwrap().matches(&text);
    }
}

#[test]
fn a_difference_passes_the_rows_that_only_the_first_filter_passes() {
    let filters = [
        r#"{"a": {"$gte": 1, "$lt": 4}, "b": 1}"#,
        r#"{"a": {"$gte": 2, "$lt": 5}, "b": 1}"#,
        r#"{"a": {"$gte": 2}}"#,
        r#"{"$or": [{"a": 1}, {"b": 2}]}"#,
        "{}",
    ]
    .map(|text| Filter::parse(text).unwrap());
    for (first, second) in filters
        .iter()
        .flat_map(|a| filters.iter().map(move |b| (a, b)))
    {
        let difference = first.subtract(second);
        for a in ["0", "1", "2", "4", "5", "[0,9]", "null"] {
            for row in [1, 2].map(|b| format!(r#"{{"a":{a},"b":{b}}}"#)) {
                let expected = first.matches(&row) && !second.matches(&row);
                assert_eq!(
                    difference.matches(&row),
                    expected,
                    "{difference:?} on {row}"
                );
            }
        }
    }
}

#[test]
fn a_difference_is_no_larger_than_both_filters() {
    let [first, second] = [0, 5_000].map(|offset| {
        let mut conditions = vec![json!({"team": {"$in": Vec::from_iter(0..2_000)}})];
        conditions.extend((0..1_000).map(|index| json!({"time": {"$gt": offset + index}})));
        Filter::parse(&json!({"$and": conditions}).to_string()).unwrap()
    });
    assert_eq!(first.subtract(&second).count_operands(), 4_000);
}

/// A node validates a delete at the current version, and replicas apply it at version 2.
#[test]
fn only_version_3_counts_two_array_equalities_as_one_condition() {
    for (condition, version_3_factor) in [(r#"{"a":[1]}"#, 2), (r#"{"a":{"$gt":1}}"#, 1)] {
        for (version, factor) in [
            (ClusterVersion::V1, 1),
            (ClusterVersion::V2, 1),
            (ClusterVersion::V3, version_3_factor),
            // The store parses at version 3, and exits if a node has accepted more.
            (ClusterVersion::CURRENT, version_3_factor),
        ] {
            let limit = factor * MAX_FILTER_CONDITIONS;
            for count in [limit, limit + 1] {
                let text = format!(r#"{{"$or":[{}]}}"#, vec![condition; count].join(","));
                let result = Filter::parse_at_version(&text, version);
                assert_eq!(result.is_ok(), count == limit);
            }
        }
    }
}

#[test]
fn a_match_finds_any_element_of_a_long_array_after_many_other_conditions_on_it() {
    let words = Vec::from_iter((10..50).map(|number| format!("word{number}")));
    let mut conditions = Vec::from_iter((0..20).map(|bound| json!({"tags": {"$lt": bound}})));
    conditions.push(json!({"tags": {"$match": "word30"}}));
    let filter = Filter::parse(&json!({"$or": conditions}).to_string()).unwrap();
    assert!(filter.matches(&json!({"tags": words}).to_string()));
}
