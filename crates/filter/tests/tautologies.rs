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
            [parsed.is_empty(), parsed.is_tautology().unwrap()],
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
        assert_eq!(
            parse_filter(&filter).is_tautology().unwrap(),
            expected,
            "{filter}"
        );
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
        assert_eq!(
            parse_filter(&filter).is_tautology().unwrap(),
            expected,
            "{filter}"
        );
    }
}

#[test]
fn a_match_implies_a_match_of_fewer_terms() {
    for (text, expected) in [("Refund", true), ("refund order", false)] {
        let filter =
            json!({"$or": [{"a": {"$match": text}}, {"a": {"$not": {"$match": "late refund"}}}]});
        assert_eq!(
            parse_filter(&filter).is_tautology().unwrap(),
            expected,
            "{filter}"
        );
    }
}

/// Returns the filter that a row passes unless it satisfies `premise` and fails `conclusion`.
fn parse_implication(premise: &Value, conclusion: &Value) -> Filter {
    parse_filter(&json!({"$or": [{"a": {"$not": premise}}, {"a": conclusion}]}))
}

#[test]
fn conditions_of_different_kinds_imply_each_other() {
    let (uuid, time) = (
        "0a1b2c3d-0000-4000-8000-00000000000f",
        "2026-03-01T12:00:00Z",
    );
    for (premise, conclusion) in [
        (json!({"$gt": false}), json!({"$eq": true})),
        (json!({"$match": "refund"}), json!({"$gte": ""})),
        (json!({"$eq": ["x", "y"]}), json!({"$eq": "x"})),
        (json!({"$eq": ["x"]}), json!({"$ne": ["y"]})),
        (json!({"$eq": "refund"}), json!({"$match": "refund"})),
        (json!({"$lte": ""}), json!({"$eq": ""})),
        (json!({"$gt": 1}), json!({"$gte": 1.0_f64.next_up()})),
        (
            json!({"$gt": 1_u64 << 60}),
            json!({"$gte": (1_u64 << 60) + 1}),
        ),
        (json!({"$eq": uuid}), json!({"$gte": uuid})),
        (json!({"$eq": time}), json!({"$lt": "2027"})),
        (json!({"$eq": time}), json!({"$gt": "2026-03-01T11:00:00Z"})),
    ] {
        let result = parse_implication(&premise, &conclusion).is_tautology();
        assert_eq!(result, Ok(true), "{premise} implies {conclusion}");
    }
}

#[test]
fn a_single_failing_value_suffices() {
    for (premise, conclusion) in [
        (json!({"$gt": 1}), json!({"$gt": 1.0_f64.next_up()})),
        (
            json!({"$gt": 1_u64 << 60}),
            json!({"$gt": (1_u64 << 60) + 1}),
        ),
        (json!({"$gt": "a"}), json!({"$gt": "a\0"})),
        (json!({"$gte": "late refund"}), json!({"$match": "late"})),
        (json!({"$match": "東京 Ord-88213"}), json!({"$lt": "z"})),
        (
            json!({"$eq": "9999-12-31T23:59:59-05:00"}),
            json!({"$eq": 1}),
        ),
        (
            json!({"$eq": "0000-01-01T00:00:00+05:00"}),
            json!({"$eq": 1}),
        ),
        (json!({"$eq": "2016-12-31T23:59:60.5Z"}), json!({"$eq": 1})),
        (
            json!({"$gt": "2026-03-01T12:00:00Z"}),
            json!({"$gte": "2026-03-01T08:00:00-05:00"}),
        ),
    ] {
        let result = parse_implication(&premise, &conclusion).is_tautology();
        assert_eq!(result, Ok(false), "{premise} does not imply {conclusion}");
    }
}

#[test]
fn the_largest_filters_are_decided_within_the_stack_and_the_step_limit() {
    let names = (1..2 * MAX_FILTER_CONDITIONS).map(|index| format!("a{index}"));
    let mut operands = Vec::from_iter(names.clone().map(|name| json!({name: [1]})));
    assert!(
        !parse_filter(&json!({"$or": operands}))
            .is_tautology()
            .unwrap()
    );
    operands.push(json!({"a1": {"$ne": [1]}}));
    assert!(
        parse_filter(&json!({"$or": operands}))
            .is_tautology()
            .unwrap()
    );

    // The search would try 2^499 combinations before it revises its first choice.
    let mut operands = Vec::from_iter(
        names
            .take(500)
            .map(|name| json!({name: {"$gt": 0, "$lt": 9}})),
    );
    operands.push(json!({"a1": {"$not": {"$gt": 0}}}));
    assert!(
        !parse_filter(&json!({"$or": operands}))
            .is_tautology()
            .unwrap()
    );
    operands.push(json!({"b": {"$nin": []}}));
    assert!(
        parse_filter(&json!({"$or": operands}))
            .is_tautology()
            .unwrap()
    );
}

/// Returns `operands` with `extra` before them, and with `extra` after them.
fn list_disjunctions(operands: &[Value], extra: &[Value]) -> [Filter; 2] {
    [[extra, operands], [operands, extra]]
        .map(|parts| parse_filter(&json!({"$or": parts.concat()})))
}

/// Returns three alternatives that together match every row.
fn list_exhaustive_alternatives() -> [Value; 3] {
    [
        json!({"x": 1, "y": 1}),
        json!({"x": {"$ne": 1}}),
        json!({"y": {"$ne": 1}}),
    ]
}

#[test]
fn a_tautology_is_recognized_among_many_alternatives() {
    for count in [18, 500] {
        let create_pair = |index| json!({format!("a{index}"): 1, format!("b{index}"): 1});
        let operands = Vec::from_iter((0..count).map(create_pair));
        for filter in list_disjunctions(&operands, &list_exhaustive_alternatives()) {
            assert!(filter.is_tautology().unwrap());
        }
    }
}

#[test]
fn a_filter_that_exhausts_the_step_limit_is_refused() {
    // No missing attribute fails one of these pairs, so the search branches on each.
    let create_pair =
        |index| json!({format!("a{index}"): {"$ne": 1}, format!("b{index}"): {"$ne": 1}});
    let mut operands = list_exhaustive_alternatives().to_vec();
    operands.extend((0..500).map(create_pair));
    let filter = parse_filter(&json!({"$or": operands}));
    let error = filter.is_tautology().unwrap_err();
    assert!(error.message.contains("too complex"), "{error}");
}

#[test]
fn long_lists_of_ids_tenants_and_ranges_are_decided() {
    let format_tenant = |index: usize| format!("tenant-{index:04}");
    let format_time = |index: usize| format!("{}-01-01T00:00:00Z", 2000 + index);
    let shapes: [(usize, &dyn Fn(usize) -> Value); 11] = [
        (1, &|index| json!({"id": index})),
        (1, &|index| json!({"id": {"$ne": index}})),
        (1, &|index| json!({"id": {"$gt": index}})),
        (1, &|index| json!({format!("a{index}"): {"$exists": false}})),
        (
            2,
            &|index| json!({"tenant": format_tenant(index), "id": index}),
        ),
        (
            2,
            &|index| json!({"tenant": format_tenant(index), "id": {"$lt": index}}),
        ),
        (
            2,
            &|index| json!({"tenant": format_tenant(index), "id": {"$ne": index}}),
        ),
        (
            2,
            &|index| json!({"id": {"$gte": 10 * index, "$lt": 10 * index + 5}}),
        ),
        (2, &|index| json!({"id": {"$gte": index, "$lt": index + 1}})),
        (
            2,
            &|index| json!({"time": {"$gte": format_time(2 * index), "$lt": format_time(2 * index + 1)}}),
        ),
        (
            3,
            &|index| json!({"tenant": format_tenant(index), "id": {"$gte": index, "$lt": index + 9}}),
        ),
    ];
    let tenants = Vec::from_iter((0..MAX_FILTER_CONDITIONS / 2).map(format_tenant));
    let extras = [
        json!({"is_deleted": true}),
        json!({"id": null}),
        json!({"id": {"$exists": false}}),
        json!({"id": {"$not": {"$gte": 0}}}),
        json!({"time": {"$not": {"$gte": format_time(0)}}}),
        json!({"tenant": {"$nin": tenants}}),
    ];
    for (condition_count, create_operand) in shapes {
        let count = (MAX_FILTER_CONDITIONS - 1) / condition_count;
        let mut operands = Vec::from_iter((0..count).map(create_operand));
        for _ in 0..2 {
            for extra in extras.chunks(1) {
                for filter in list_disjunctions(&operands, extra) {
                    let result = filter.is_tautology();
                    assert_eq!(result, Ok(false), "{} or {}", operands[0], extra[0]);
                }
            }
            operands.reverse();
        }
        let complement = parse_filter(&json!({"$not": {"$or": operands}}));
        assert_eq!(complement.is_tautology(), Ok(false), "{}", operands[0]);
    }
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
    combine_leaves(leaf, 12)
}

fn generate_filter_of_three_attributes() -> impl Strategy<Value = Value> {
    let condition = prop::sample::select(vec![
        json!(1),
        json!({"$ne": 1}),
        json!({"$exists": true}),
        json!({"$exists": false}),
    ]);
    let leaf = ("[abc]", condition).prop_map(|(name, condition)| json!({name: condition}));
    combine_leaves(leaf, 24)
}

/// Returns filters on the attribute `a` with every operator.
fn generate_filter_with_operands(
    operands: Vec<Value>,
    texts: &'static [&'static str],
) -> impl Strategy<Value = Value> {
    let bounds = Vec::from_iter(operands.iter().filter(|value| !value.is_null()).cloned());
    let list = prop::collection::vec(prop::sample::select(operands), 0..=2);
    let condition = prop_oneof![
        1 => Just(json!({"$exists": true})),
        4 => list.clone().prop_map(|keys| json!({"$in": keys})),
        2 => list.prop_map(|elements| json!({"$eq": elements})),
        6 => (r"\$[gl]te?", prop::sample::select(bounds))
            .prop_map(|(operator, bound)| json!({operator: bound})),
        3 => prop::sample::select(texts).prop_map(|text| json!({"$match": text})),
    ];
    let leaf = (condition, any::<bool>()).prop_map(|(condition, is_negated)| match is_negated {
        true => json!({"a": {"$not": condition}}),
        false => json!({"a": condition}),
    });
    // Three conditions of a clause can require three separate elements.
    let clause = prop::collection::vec(leaf, 1..=3).prop_map(|leaves| json!({"$or": leaves}));
    prop::collection::vec(clause, 1..=2).prop_map(|clauses| json!({"$and": clauses}))
}

/// Returns whether `filter` passes a row without `a`, and every row in which `a` is one of
/// `values`, an array of up to two of them, or an array of three different ones.
fn passes_all_rows(filter: &Filter, values: &[Value]) -> bool {
    let values = Vec::from_iter(values.iter().map(Value::to_string));
    let passes = |value: &str| filter.matches(&format!(r#"{{"a":{value}}}"#));
    filter.matches("{}")
        && passes("[]")
        && values.iter().all(|value| passes(value))
        && values.iter().all(|first| {
            passes(&format!("[{first}]"))
                && (values.iter()).all(|second| passes(&format!("[{first},{second}]")))
        })
        && (0..values.len()).all(|third| {
            (0..third).all(|second| {
                let suffix = format!("{},{}]", values[second], values[third]);
                (values[..second].iter()).all(|first| passes(&format!("[{first},{suffix}")))
            })
        })
}

fn list_plain_operands() -> Vec<Value> {
    Vec::clone(
        json!([null, false, true, 1, "", "b", "b d"])
            .as_array()
            .unwrap(),
    )
}

/// Returns a value for each combination of results that conditions on [`list_plain_operands`] and
/// on the terms `b` and `d` can have.
fn list_plain_values() -> Vec<Value> {
    let mut values = list_plain_operands();
    values.extend([json!({}), json!(0), json!(2)]);
    for prefix in ["a", "b a", "c"] {
        values.extend(["", " b", " d", " b d"].map(|terms| json!(format!("{prefix}{terms}"))));
    }
    values
}

fn list_typed_operands() -> Vec<Value> {
    let operands = json!([
        "2026-03-01T12:00:00Z",
        "2026-03-01T08:00:00-05:00",
        "0A1B2C3D-0000-4000-8000-00000000000F",
        "2026",
        1e20,
    ]);
    Vec::clone(operands.as_array().unwrap())
}

/// Returns the typed operands, other spellings of them, and their neighbors in both orders.
fn list_typed_values() -> Vec<Value> {
    let mut values = list_typed_operands();
    let others = json!([
        {},
        0,
        1e21,
        "",
        "z",
        "0B",
        "2026-03-01T09",
        "2026-03-01T12:00:00Z ",
        "2026-03-01T13:00:00Z",
        "0a1b2c3d-0000-4000-8000-00000000000f",
        "2026-03-01T02:00:00Z",
        "2026-03-01T12:30:00Z",
        "2026-03-01T14:00:00Z",
    ]);
    values.extend_from_slice(others.as_array().unwrap());
    values
}

fn combine_leaves(
    leaf: impl Strategy<Value = Value> + 'static,
    leaf_count: u32,
) -> impl Strategy<Value = Value> {
    leaf.prop_recursive(3, leaf_count, 4, |filter| {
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
        prop_assert_eq!(parsed.is_tautology().unwrap(), expected, "{}", filter);
    }

    #[test]
    fn the_search_is_exact_for_every_operator(
        filter in generate_filter_with_operands(list_plain_operands(), &["b", "d", "b d"]),
    ) {
        let parsed = parse_filter(&filter);
        let expected = passes_all_rows(&parsed, &list_plain_values());
        prop_assert_eq!(parsed.is_tautology().unwrap(), expected, "{}", filter);
    }

    #[test]
    fn the_search_is_exact_for_typed_operands(
        filter in generate_filter_with_operands(list_typed_operands(), &["b"]),
    ) {
        let parsed = parse_filter(&filter);
        let mut values = list_typed_values();
        values.extend(["0 b", "1 b", "2026 b", "2026-03-01T09 b", "b"].map(Value::from));
        let expected = passes_all_rows(&parsed, &values);
        prop_assert_eq!(parsed.is_tautology().unwrap(), expected, "{}", filter);
    }

    /// In the rows, each attribute is missing, 1 or 2.
    #[test]
    fn the_search_is_exact_over_several_attributes(filter in generate_filter_of_three_attributes()) {
        let format_row = |number: usize| {
            let members = [("a", number % 3), ("b", number / 3 % 3), ("c", number / 9)];
            Value::from_iter(members.into_iter().filter(|&(_, value)| value > 0)).to_string()
        };
        let parsed = parse_filter(&filter);
        let expected = (0..27).all(|number| parsed.matches(&format_row(number)));
        prop_assert_eq!(parsed.is_tautology().unwrap(), expected, "{}", filter);
    }
}
