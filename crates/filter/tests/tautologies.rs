//! The recognition of filters that every possible row passes.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};
use tidegate_filter::{Filter, MAX_FILTER_CONDITIONS};

fn parse_filter(filter: &Value) -> Filter {
    Filter::parse(&filter.to_string()).unwrap()
}

#[test]
fn empty_lists_are_folded() {
    for (filter, expected) in [
        (json!({"a": {"$nin": []}}), true),
        (
            json!({"a": {"$not": {"$in": []}}, "b.c": {"$nin": []}}),
            true,
        ),
        (json!({"$not": {"a": {"$in": []}, "b": 1}}), true),
        (json!({"$or": [{"b": 1}, {"a": {"$nin": []}}]}), true),
        (json!({"a": {"$nin": []}, "b": 1}), false),
        (json!({"a": {"$in": []}}), false),
        (json!({"a": {"$ne": []}}), false),
    ] {
        let parsed = parse_filter(&filter);
        assert_eq!(
            [parsed.is_empty(), parsed.is_tautology()],
            [expected; 2],
            "{filter}"
        );
    }
}

#[test]
fn every_row_is_outside_a_range_without_values() {
    for (range, expected) in [
        (json!({"$lt": ""}), true),
        (json!({"$lt": false}), true),
        (json!({"$gt": true}), true),
        (json!({"$lte": ""}), false),
        (json!({"$lt": "a"}), false),
        (json!({"$lt": true}), false),
        (json!({"$gt": false}), false),
    ] {
        let filter = json!({"a": {"$not": range}});
        assert_eq!(parse_filter(&filter).is_tautology(), expected, "{filter}");
    }
}

#[test]
fn typed_bounds_imply_each_other_only_if_their_text_does_too() {
    let earlier = "2026-03-01T12:00:00Z";
    for (later, expected) in [
        ("2026-03-01T13:00:00Z", true),
        ("2026-03-01T08:00:00-05:00", false),
    ] {
        let filter = json!({"$or": [{"a": {"$gt": earlier}}, {"a": {"$not": {"$gt": later}}}]});
        assert_eq!(parse_filter(&filter).is_tautology(), expected, "{filter}");
    }
}

#[test]
fn a_match_implies_a_match_of_fewer_terms() {
    for (text, expected) in [("Refund", true), ("refund order", false)] {
        let filter =
            json!({"$or": [{"a": {"$match": text}}, {"a": {"$not": {"$match": "late refund"}}}]});
        assert_eq!(parse_filter(&filter).is_tautology(), expected, "{filter}");
    }
}

#[test]
fn the_largest_filters_are_decided_within_the_stack_and_the_step_limit() {
    let names = (1..2 * MAX_FILTER_CONDITIONS).map(|index| format!("a{index}"));
    let mut operands = Vec::from_iter(names.clone().map(|name| json!({name: [1]})));
    assert!(!parse_filter(&json!({"$or": operands})).is_tautology());
    operands.push(json!({"a1": {"$ne": [1]}}));
    assert!(parse_filter(&json!({"$or": operands})).is_tautology());

    // The search would try 2^499 combinations before it revises its first choice.
    let mut operands = Vec::from_iter(
        names
            .take(500)
            .map(|name| json!({name: {"$gt": 0, "$lt": 9}})),
    );
    operands.push(json!({"a1": {"$not": {"$gt": 0}}}));
    assert!(!parse_filter(&json!({"$or": operands})).is_tautology());
    operands.push(json!({"b": {"$nin": []}}));
    assert!(parse_filter(&json!({"$or": operands})).is_tautology());
}

fn generate_filter() -> impl Strategy<Value = Value> {
    let keys = prop::sample::subsequence(vec![json!(null), json!(1), json!(3)], 0..=3);
    let condition = prop_oneof![
        1 => Just(json!({"$exists": true})),
        3 => keys.prop_map(|keys| json!({"$in": keys})),
        3 => (r"\$[gl]te?", prop::sample::select(vec![1, 3]))
            .prop_map(|(operator, bound)| json!({operator: bound})),
    ];
    let leaf = (condition, any::<bool>()).prop_map(|(condition, is_negated)| match is_negated {
        true => json!({"a": {"$not": condition}}),
        false => json!({"a": condition}),
    });
    leaf.prop_recursive(3, 12, 4, |filter| {
        prop_oneof![
            filter.clone().prop_map(|filter| json!({"$not": filter})),
            (r"\$(and|or|or)", prop::collection::vec(filter, 2..4))
                .prop_map(|(operator, operands)| json!({operator: operands})),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        cases: ProptestConfig::default().cases.max(20_000),
        ..ProptestConfig::default()
    })]

    /// The rows have every combination of the values that the operands can distinguish.
    #[test]
    fn a_filter_is_a_tautology_exactly_if_every_row_passes(filter in generate_filter()) {
        let values = ["null", "0", "1", "2", "3", "4"];
        let format_row = |mask: usize| {
            let indexes = (0..values.len()).filter(|index| mask >> index & 1 == 1);
            format!(r#"{{"a":[{}]}}"#, Vec::from_iter(indexes.map(|index| values[index])).join(","))
        };
        let parsed = parse_filter(&filter);
        let expected =
            parsed.matches("{}") && (0..1 << values.len()).all(|mask| parsed.matches(&format_row(mask)));
        prop_assert_eq!(parsed.is_tautology(), expected, "{}", filter);
    }
}
