//! How filters compare UUIDs, date-times and large integers, at each cluster version.

use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use tidegate_core::ClusterVersion::{self, V1, V2};
use tidegate_filter::Filter;

const OPERATORS: [&str; 6] = ["$eq", "$ne", "$gt", "$gte", "$lt", "$lte"];

/// Each sequence ascends, and each of its groups has the spellings of one value.
const SEQUENCES: [&[&[&str]]; 4] = [
    &[
        &[
            r#""a0000000-0000-4000-8000-00000000000b""#,
            r#""A0000000-0000-4000-8000-00000000000B""#,
            r#""a000000000004000800000000000000b""#,
            r#""\u0061000000000004000800000000000000b""#,
        ],
        &[r#""a0000000-0001-4000-8000-000000000000""#],
        &[r#""B0000000-0000-4000-8000-000000000000""#],
    ],
    &[
        &[r#""0000-01-01T00:00:00+23:59""#],
        &[
            r#""1880-01-01T00:00:00-04:56:02""#,
            r#""1880-01-01T04:56:02Z""#,
        ],
        &[r#""2016-12-31T23:59:59.9Z""#],
        &[r#""2016-12-31T23:59:60Z""#],
        &[r#""2017-01-01T00:00:00Z""#],
        &[r#""2026-03-02T01:59:59.999999999+14:00""#],
        &[
            r#""2026-03-01T12:00:00Z""#,
            r#""2026-03-01t12:00:00z""#,
            r#""2026-03-01T12:00Z""#,
            r#""2026-03-01 12:00:00+00""#,
            r#""2026-03-01T12:00:00.00000000000000000000+00:00""#,
            r#""2026-03-01T07:00:00.000-05:00""#,
            r#""2026-03-01T17:30:00+0530""#,
        ],
        &[r#""2026-03-01T12:00:00.000000000001Z""#],
        &[
            r#""2026-03-01T07:00:00.500-05:00""#,
            r#""2026-03-01T12:00:00.5Z""#,
        ],
        &[r#""9999-12-31T23:59:59-23:59""#],
    ],
    &[
        &[r#""2026-03-01T12:00:00""#, r#""2026-03-01 12:00:00.000""#],
        &[
            r#""2026-03-01T12:00:00.500""#,
            r#""2026-03-01T12:00:00.500000""#,
        ],
        &[r#""2026-03-01 13:00:00""#],
    ],
    &[
        &["-100000000000000000001"],
        &["-9223372036854775809"],
        &["-9223372036854775808"],
        &["0", "0.0"],
        &["18446744073709551615"],
        &["18446744073709551616"],
        &["18446744073709551617"],
        &["99999999999999999999"],
        &["100000000000000000000"],
    ],
];

fn is_match(value: &str, operator: &str, operand: &str, version: ClusterVersion) -> bool {
    let text = format!(r#"{{"a": {{"{operator}": {operand}}}}}"#);
    let filter = Filter::parse_at_version(&text, version).unwrap();
    filter.matches(&format!(r#"{{"a":{value}}}"#))
}

#[test]
fn values_compare_by_what_they_denote() {
    for sequence in SEQUENCES {
        let values = sequence
            .iter()
            .enumerate()
            .flat_map(|(rank, group)| group.iter().map(move |text| (rank, text)));
        for (value_rank, value) in values.clone() {
            for (operand_rank, operand) in values.clone() {
                let order = value_rank.cmp(&operand_rank);
                let expected = [
                    order.is_eq(),
                    order.is_ne(),
                    order.is_gt(),
                    order.is_ge(),
                    order.is_lt(),
                    order.is_le(),
                ];
                let actual = OPERATORS.map(|operator| is_match(value, operator, operand, V2));
                assert_eq!(actual, expected, "{value} against {operand}");
                let (array, list) = (format!("[{value}]"), format!("[{operand}]"));
                for operator in ["$in", "$eq"] {
                    assert_eq!(is_match(&array, operator, &list, V2), order.is_eq());
                }
            }
        }
    }
}

#[test]
fn version_1_compares_text_and_rounds_large_integers() {
    for group in [SEQUENCES[0][0], SEQUENCES[1][6], SEQUENCES[2][0]] {
        assert!(is_match(group[0], "$eq", group[0], V1));
        assert!(!is_match(group[0], "$eq", group[1], V1));
    }
    let (later, earlier) = (
        r#""2026-03-01T10:00:00-05:00""#,
        r#""2026-03-01T12:00:00Z""#,
    );
    assert!(is_match(later, "$lt", earlier, V1));
    assert!(is_match(
        "18446744073709551616",
        "$eq",
        "18446744073709551617",
        V1
    ));
}

#[test]
fn other_pairs_of_strings_compare_as_text_at_every_version() {
    for (value, operand) in [
        ("2026-03-01T23:00:00-05:00", "2026-03-02"),
        ("2026-03-01T23:00:00-05:00", "2026-03"),
        ("2026-03-01T00:00:00Z", "2026-03-01"),
        ("2026-03-01T12:00:00", "2026-03-01T12:00"),
        ("2026-03-01T12:00:00Z", "2026-03-01T12:00:00"),
        ("2026-02-29T12:00:00Z", "2026-03-01T12:00:00Z"),
        ("2026-02-28T24:00:00Z", "2026-03-01T00:00:00Z"),
        ("2026-03-01T12:00:00Z ", "2026-03-01T12:00:00Z"),
        ("2026-03-01T12:00:00.Z", "2026-03-01T12:00:00Z"),
        (
            "D41D8CD98F00B204E9800998ECF8427E",
            "d41d8cd98f00b204e9800998ecf8427e",
        ),
        (
            "d41d-8cd98f00-b204-e980-0998ecf8427e",
            "d41d8cd98f00b204e9800998ecf8427e",
        ),
    ] {
        for (value, operand) in [(value, operand), (operand, value)] {
            let texts = [value, operand].map(|string| format!("{string:?}"));
            for version in [V1, V2] {
                assert!(!is_match(&texts[0], "$eq", &texts[1], version), "{texts:?}");
                let is_less = is_match(&texts[0], "$lt", &texts[1], version);
                assert_eq!(is_less, value < operand, "{texts:?}");
            }
        }
    }
}

#[test]
fn an_integer_matches_the_float_that_version_1_stored_for_it() {
    assert!(is_match("1e20", "$eq", "100000000000000000001", V2));
    assert!(is_match("100000000000000000000", "$eq", "1e20", V2));
    assert!(!is_match("100000000000000000001", "$eq", "1e20", V2));
}

#[test]
fn a_filter_that_reduces_to_no_condition_is_empty() {
    for (text, expected) in [
        (r#"{"$and": [{}, {}]}"#, true),
        (r#"{"$or": [{"a": 1}, {}]}"#, true),
        (r#"{"$not": {"a": 1, "$not": {}}}"#, true),
        (r#"{"$and": [{"a": 1}, {}]}"#, false),
        (r#"{"$not": {}}"#, false),
    ] {
        assert_eq!(Filter::parse(text).unwrap().is_empty(), expected, "{text}");
    }
}

fn generate_scalar() -> impl Strategy<Value = String> {
    let mut texts = SEQUENCES.concat().concat();
    texts.extend(["true", "1e20", r#""2026-03-01""#, r#""text""#]);
    select(texts).prop_map(String::from)
}

fn generate_array(max_length: usize) -> impl Strategy<Value = String> {
    prop::collection::vec(generate_scalar(), 0..=max_length)
        .prop_map(|elements| format!("[{}]", elements.join(",")))
}

fn generate_condition() -> impl Strategy<Value = String> {
    let comparison = prop_oneof![
        4 => (select(&OPERATORS), generate_scalar()),
        2 => (select(&["$eq", "$in", "$nin"]), generate_array(2)),
        1 => select(vec![("$exists", "true".into()), ("$eq", "null".into())]),
    ];
    (select(&["a", "a", "a", "bb", "absent"]), comparison).prop_map(
        |(name, (operator, operand))| format!(r#"{{"{name}": {{"{operator}": {operand}}}}}"#),
    )
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        cases: 1_000,
        ..ProptestConfig::default()
    })]

    #[test]
    fn many_conditions_give_the_results_that_each_gives_alone(
        array in generate_array(40),
        value in prop_oneof![generate_scalar(), generate_array(1), r"\{\}|null|\[0,\[\]\]"],
        conditions in prop::collection::vec(generate_condition(), 80),
        version in select(&[V1, V2]),
    ) {
        let row = format!(r#"{{"bb":{value},"other":1,"a":{array}}}"#);
        let evaluate = |text: &str| Filter::parse_at_version(text, version).unwrap().matches(&row);
        let true_conditions: Vec<_> = conditions.into_iter()
            .map(|text| if evaluate(&text) { text } else { format!(r#"{{"$not": {text}}}"#) })
            .collect();
        let conjunction = format!(r#"{{"$and": [{}]}}"#, true_conditions.join(","));
        prop_assert!(evaluate(&conjunction));
    }
}
