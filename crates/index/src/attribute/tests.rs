use rand::prelude::*;
use serde_json::{Map, Value, json};
use tidegate_core::ClusterVersion;
use tidegate_filter::elision::elide_long_strings;

use super::*;
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;

const FIELD_NAMES: [&str; 8] = [
    "scalar",
    "mixed",
    "sparse",
    "absent",
    "nested.a",
    "nested.a.a",
    "nested.absent",
    "scalar.a",
];

/// Generates UUIDs and date-times that are often equal or adjacent. Each bit of `variations` lets one
/// part of their spelling vary.
fn generate_typed_string(rng: &mut StdRng, variations: u8) -> String {
    let mut choose_part = |bit: u8, parts: &[&'static str]| match variations & bit == bit {
        true => *parts.choose(rng).unwrap(),
        false => parts[0],
    };
    let uuid = [
        choose_part(0, &["0000000a", "20260301", "a0000000", "f0000000"]),
        "0000",
        "4000",
        "8000",
        choose_part(0, &["00000000000a", "000000000001"]),
    ]
    .join(choose_part(1, &["-", ""]));
    let date_time = [
        choose_part(0, &["2025-12-31", "2026-02-28", "2026-03-01", "2026-03-02"]),
        choose_part(2, &["T", " ", "t"]),
        choose_part(0, &["00:00", "07:00", "12:00", "23:59"]),
        choose_part(4, &[":00", ":00.000", ":00.5", ":59", ":60", ""]),
        choose_part(8, &["-05:00", "Z", "+00:00", "+14:00", ""]),
    ];
    match choose_part(0, &["uuid", "time", "time"]) {
        "time" => date_time.concat(),
        _ if choose_part(16, &["lower", "upper"]) == "upper" => uuid.to_uppercase(),
        _ => uuid,
    }
}

fn generate_scalar(rng: &mut StdRng) -> Value {
    match rng.random_range(0..9) {
        8 => json!(generate_typed_string(rng, u8::MAX)),
        0 => Value::Null,
        1 => json!(rng.random::<bool>()),
        2 | 3 => json!(rng.random_range(-3..4)),
        4 => json!(f64::from(rng.random_range(-6..7)) / 2.0),
        5 => json!(u64::MAX - rng.random_range(0..3)),
        6 => json!(["", "a", "a\0", "b"].choose(rng)),
        _ => json!("x".repeat(rng.random_range(38..42)) + ["", "a", "z"].choose(rng).unwrap()),
    }
}

fn generate_array(rng: &mut StdRng, length: Range<usize>) -> Value {
    (0..rng.random_range(length))
        .map(|_| generate_scalar(rng))
        .collect()
}

fn generate_nested_value(rng: &mut StdRng, depth: usize) -> Value {
    match rng.random_range(0..if depth == 0 { 8 } else { 24 }) {
        0 => generate_array(rng, 30..70),
        1..3 => generate_array(rng, 0..3),
        3..8 => generate_scalar(rng),
        8..14 => json!({"a": generate_nested_value(rng, depth - 1)}),
        14..18 => json!({"a": generate_nested_value(rng, depth - 1), "a.a": generate_scalar(rng)}),
        _ => json!([(); 2].map(|()| generate_nested_value(rng, depth - 1))),
    }
}

fn generate_attributes(rng: &mut StdRng) -> String {
    let mut attributes = Map::new();
    attributes.insert("scalar".into(), generate_scalar(rng));
    let mixed = match rng.random_range(0..12) {
        0 => json!({"a": 1}),
        1 => json!([[1], generate_scalar(rng)]),
        2 => generate_array(rng, 60..70),
        3..8 => generate_array(rng, 0..3),
        _ => generate_scalar(rng),
    };
    attributes.insert("mixed".into(), mixed);
    if rng.random() {
        attributes.insert("sparse".into(), generate_scalar(rng));
    }
    attributes.insert("nested".into(), generate_nested_value(rng, 3));
    for name in ["nested.a", "scalar.a"] {
        if rng.random_bool(0.2) {
            attributes.insert(name.into(), generate_nested_value(rng, 1));
        }
    }
    Value::Object(attributes).to_string()
}

fn generate_filter(rng: &mut StdRng, depth: usize) -> Value {
    if depth > 0 && rng.random() {
        let operands = [
            generate_filter(rng, depth - 1),
            generate_filter(rng, depth - 1),
        ];
        return match rng.random_range(0..3) {
            0 => json!({"$and": operands}),
            1 => json!({"$or": operands}),
            _ => json!({"$not": operands[0]}),
        };
    }
    let operators = [
        "$eq", "$ne", "$in", "$nin", "$gt", "$gte", "$lt", "$lte", "$exists",
    ];
    let conditions: Map<_, _> = (0..rng.random_range(1..3))
        .map(|_| {
            let operator = *operators.choose(rng).unwrap();
            let operand = match operator {
                "$in" | "$nin" => generate_array(rng, 0..4),
                "$eq" | "$ne" if rng.random_bool(0.2) => generate_array(rng, 0..2),
                "$exists" => json!(rng.random::<bool>()),
                _ => generate_scalar(rng),
            };
            (operator.to_owned(), operand)
        })
        .collect();
    json!({*FIELD_NAMES.choose(rng).unwrap(): conditions})
}

/// An index and the rows that it should hold.
#[derive(Default)]
struct Model {
    index: AttributeIndex,
    rows: Vec<Option<(Timestamp, String)>>,
    timestamp: Timestamp,
}

impl Model {
    /// Creates one row for each JSON text in `values`, with the attribute `value`.
    fn from_values(values: impl Iterator<Item = impl std::fmt::Display>) -> Self {
        let mut model = Self::default();
        let rows = values.map(|value| format!(r#"{{"value":{value}}}"#));
        model.replace_rows((0..).zip(rows).collect());
        model
    }

    /// Checks the selections of a filter and of its negation, at each version.
    fn check_selections(&self, text: &str) {
        let snapshot = self.index.get_snapshot();
        let versions = [ClusterVersion::V1, ClusterVersion::V2, ClusterVersion::V4];
        for filter in versions
            .iter()
            .flat_map(|&version| Filter::parse_at_version(text, version))
        {
            for is_negated in [false, true] {
                let selection = snapshot
                    .create_selector()
                    .select(filter.get_expression(), is_negated);
                if matches!(selection, Selection::All) {
                    continue;
                }
                let conditions = std::slice::from_ref(&selection);
                self.index.record_column_use(conditions);
                let columns = ColumnFilter::new(conditions);
                let (mut collected, mut listed) = (SlotSet::default(), SlotSet::default());
                selection.collect_into(&mut collected);
                selection.visit_lists(&mut |list| listed.extend(list.get_slots().iter().copied()));
                for (row, slot) in self.rows.iter().zip(0..) {
                    if let Some((_, attributes)) = row
                        && filter.matches(attributes) != is_negated
                    {
                        assert!(
                            collected.contains(Slot(slot))
                                && listed.contains(Slot(slot))
                                && columns.contains(Slot(slot)),
                            "{text} on {attributes}, is_negated: {is_negated}"
                        );
                    }
                }
            }
        }
    }

    fn replace_rows(&mut self, rows: Vec<(u32, String)>) {
        let rows = Vec::from_iter(rows.into_iter().map(|(slot, row)| (Slot(slot), row)));
        self.timestamp = self.timestamp.next();
        for (slot, attributes) in &rows {
            self.rows
                .resize(self.rows.len().max(slot.to_index() + 1), None);
            let previous = self.rows[slot.to_index()].replace((self.timestamp, attributes.clone()));
            self.index.remove(
                previous
                    .map(|(timestamp, _)| (*slot, (timestamp, 0)))
                    .into_iter(),
            );
        }
        let rows = Vec::from_iter(rows.into_iter().map(|(slot, attributes)| {
            let mut elided = String::new();
            let is_long = elide_long_strings(&attributes, &mut elided);
            (slot, if is_long { elided } else { attributes })
        }));
        let rows = rows.iter().map(|(slot, attributes)| (*slot, &**attributes));
        self.index
            .insert(self.index.build_batch(rows), (self.timestamp, 0));
    }

    fn count_selected_slots(&self, filter: &str) -> usize {
        self.index
            .get_snapshot()
            .select(&Filter::parse(filter).unwrap())
            .get_list_length()
    }
}

#[test]
fn elided_strings_are_selected_by_every_condition_and_equalities_stay_selective() {
    let long_values =
        Vec::from_iter((0..20).map(|index| json!(format!("{index}\n{}", "x".repeat(300)))));
    let arrays = long_values.iter().map(|value| json!([value, "short"]));
    let values =
        long_values
            .iter()
            .cloned()
            .chain(arrays)
            .chain([json!("short"), json!(1), json!({})]);
    let model = Model::from_values(values);
    let long = &long_values[7];
    for operand in [long, &json!("short"), &json!("5"), &json!(1)] {
        for operator in ["$eq", "$ne", "$gt", "$gte", "$lt", "$lte"] {
            model.check_selections(&json!({"value": {operator: operand}}).to_string());
        }
    }
    for condition in [
        json!([long, "short"]),
        json!({"$in": [long, 1, long_values[3]]}),
        json!({"$match": "7"}),
    ] {
        model.check_selections(&json!({"value": condition}).to_string());
    }
    assert_eq!(
        model.count_selected_slots(&json!({"value": long}).to_string()),
        2
    );
}

#[test]
fn selections_hold_every_match_under_churn_and_concurrent_compaction() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut model = Model::default();
    for _ in 0..100 {
        let slots = rand::seq::index::sample(rng, 300, 40);
        model.replace_rows(
            slots
                .iter()
                .map(|slot| (slot as u32, generate_attributes(rng)))
                .collect(),
        );
        let (index, rows) = (&model.index, &mut model.rows);
        std::thread::scope(|scope| {
            scope.spawn(|| index.update_columns() | index.compact());
            for slot in rand::seq::index::sample(rng, rows.len(), 10) {
                index.remove(
                    rows[slot]
                        .take()
                        .map(|(timestamp, _)| (Slot::from_index(slot), (timestamp, 0)))
                        .into_iter(),
                );
            }
        });
        for _ in 0..100 {
            model.check_selections(&generate_filter(rng, 3).to_string());
        }
    }
    assert_eq!(model.index.get_snapshot().columns.len(), 6);
}

#[test]
fn selections_hold_every_match_for_each_mix_of_spellings_and_each_prefix() {
    let rng = &mut StdRng::seed_from_u64(2);
    for variations in 0..32 {
        let model =
            Model::from_values((0..200).map(|_| json!(generate_typed_string(rng, variations))));
        for _ in 0..300 {
            let mut bound = generate_typed_string(rng, u8::MAX);
            if rng.random() {
                bound.truncate(rng.random_range(0..22));
                bound += ["", "", "~", "!"].choose(rng).unwrap();
            }
            let operator = *["$eq", "$gt", "$gte", "$lt", "$lte"].choose(rng).unwrap();
            model.check_selections(&json!({"value": {operator: bound}}).to_string());
            model.index.update_columns();
        }
    }
}

#[test]
fn selections_hold_every_match_among_large_integers() {
    let numbers = [
        "18446744073709551615",
        "18446744073709551616",
        "18446744073709551617",
        "1.8446744073709552e19",
        "-9223372036854775808",
        "-9223372036854775809",
    ];
    let model = Model::from_values(numbers.iter());
    for number in numbers {
        for operator in ["$eq", "$gt", "$gte", "$lt", "$lte"] {
            model.check_selections(&format!(r#"{{"value": {{"{operator}": {number}}}}}"#));
            model.index.update_columns();
        }
    }
}

#[test]
fn instants_and_their_prefixes_select_only_their_rows() {
    let format_hour = |hour| format!("2026-03-{:02}T{:02}:00:00-05:00", 1 + hour / 24, hour % 24);
    let model = Model::from_values((0..31 * 24).map(|hour| json!(format_hour(hour))));
    for (start, end, expected) in [
        ("2026-03-10T12:00:00Z", "2026-03-10T16:00:00+01:00", 3),
        ("2026-03-10", "2026-03-11", 24),
        ("2026-03-10T12", "2026-03-10T14", 2),
    ] {
        let filter = json!({"value": {"$gte": start, "$lt": end}}).to_string();
        assert_eq!(model.count_selected_slots(&filter), expected, "{filter}");
    }
}

#[test]
fn a_path_selects_only_its_rows() {
    let model = Model::from_values(
        (0..1_000).map(|id| json!({"id": id, "items": [{"tag": id % 10}, {"tag": 10}]})),
    );
    for (filter, expected) in [
        (r#"{"value.id": {"$gte": 500, "$lt": 510}}"#, 10),
        (r#"{"value.items.tag": 3}"#, 100),
        (r#"{"value.id": null}"#, 0),
        (r#"{"value.absent": 1}"#, 0),
    ] {
        assert_eq!(model.count_selected_slots(filter), expected, "{filter}");
    }
}

#[test]
fn an_object_with_ever_new_names_leaves_the_other_fields_indexed() {
    let create_value = |id: u32| json!({(id % 5_000).to_string(): 1, format!("a{}", id % 211): 1, format!("b{}", id % 199): 1});
    let mut model = Model::from_values((0..40_000).map(create_value));
    model.replace_rows(vec![(0, r#"{"late":1,"other":{"id":1}}"#.into())]);
    for filter in [r#"{"late":1}"#, r#"{"other.id":1}"#, r#"{"value":null}"#] {
        assert_eq!(model.count_selected_slots(filter), 1, "{filter}");
    }
    model.check_selections(r#"{"value.4999":1}"#);
}

#[test]
fn one_array_adds_only_itself_to_a_range() {
    let numbers = (0..10_000).map(|number| json!(number));
    let model = Model::from_values(numbers.chain([json!([0, 9_999])]));
    let filter = r#"{"value": {"$gte": 500, "$lt": 510}}"#;
    assert_eq!(model.count_selected_slots(filter), 11);
    (0..8).for_each(|_| model.check_selections(filter));
    model.index.update_columns();
    let snapshot = model.index.get_snapshot();
    let columns = ColumnFilter::new(&[snapshot.select(&Filter::parse(filter).unwrap())]);
    assert!(columns.contains(Slot(10_000)));
    assert!(columns.estimate_fraction() < 0.01);
}

#[test]
fn a_negation_excludes_the_arrays_that_have_other_elements_too() {
    let get_state = |slot| if slot % 100 == 0 { "live" } else { "archived" };
    let mut model = Model::from_values((0..1_000).map(|slot| json!([get_state(slot), "topic"])));
    model.replace_rows(vec![(1, r#"{"value":["topic"]}"#.into())]);
    let snapshot = model.index.get_snapshot();
    let selection = snapshot.select(&Filter::parse(r#"{"value": {"$ne": "archived"}}"#).unwrap());
    let mut slots = SlotSet::default();
    selection.collect_into(&mut slots);
    assert!(slots.contains(Slot(1)));
    assert_eq!(slots.count_slots(), 11);
    assert!(selection.estimate_fraction(1_000) < 0.02);
    assert!(selection.has_selective_exclusion());
}

#[test]
fn the_difference_of_two_intervals_selects_only_its_rows() {
    let model = Model::from_values(0..10_000);
    let [first, second] = [3_000, 2_990].map(|start| {
        let filter = json!({"value": {"$gte": start, "$lt": start + 4_000}});
        Filter::parse(&filter.to_string()).unwrap()
    });
    let snapshot = model.index.get_snapshot();
    assert_eq!(
        snapshot.select(&first.subtract(&second)).get_list_length(),
        10
    );
}

#[test]
fn a_filter_with_too_many_posting_lists_selects_all_rows() {
    let mut model = Model::default();
    let build_row = |slot| (slot, format!(r#"{{"f{slot}":1}}"#));
    model.replace_rows((0..2_000).map(build_row).collect());
    let filter = json!({"$or": vec![json!({"f0": {"$exists": false}}); 1_000]});
    assert_eq!(model.count_selected_slots(&filter.to_string()), usize::MAX);
}

#[test]
fn columns_reject_most_other_rows_as_values_and_slots_grow() {
    let mut model = Model::default();
    let build_row = |slot: u32| {
        let status = if slot.is_multiple_of(10) {
            "open"
        } else {
            "closed"
        };
        let attributes = match slot % 4 {
            0 => json!({"created": slot, "status": status}),
            _ => json!({"created": slot, "status": status, "owner": slot % 7}),
        };
        (slot, attributes.to_string())
    };
    for end in (2_000..=10_000).step_by(2_000) {
        model.replace_rows((end - 2_000..end).map(build_row).collect());
        for filter in [
            json!({"created": {"$gte": end - 200}}),
            json!({"status": {"$ne": "closed"}}),
            json!({"owner": {"$exists": false}, "created": {"$lt": 1_000}}),
            json!({"$or": [{"owner": {"$in": [1, 3]}}, {"status": "open"}]}),
        ] {
            let filter = Filter::parse(&filter.to_string()).unwrap();
            let previous_snapshot = model.index.get_snapshot();
            for _ in 0..8 {
                model
                    .index
                    .record_column_use(&[previous_snapshot.select(&filter)]);
            }
            while model.index.update_columns() {}
            let snapshot = model.index.get_snapshot();
            let columns = ColumnFilter::new(&[snapshot.select(&filter)]);
            let pass_count = (0..end)
                .filter(|&slot| columns.contains(Slot(slot)))
                .count();
            let match_count = (0..end)
                .filter(|&slot| filter.matches(&build_row(slot).1))
                .count();
            let expected = match_count..match_count + end as usize / 100;
            assert!(expected.contains(&pass_count), "{filter:?}: {pass_count}");
            let estimate = columns.estimate_fraction() * end as f32;
            assert!(
                (0.8..1.25).contains(&(estimate / pass_count as f32)),
                "{filter:?}: {estimate}"
            );
        }
    }
}

#[test]
fn selective_filters_select_few_slots() {
    let mut model = Model::default();
    let build_row = |slot: u32| {
        let mut attributes = json!({
            "created": slot, "status": if slot == 7 { "open" } else { "closed" },
            "url": format!("https://example.com/{}/{slot}", "long/".repeat(20)), "owner": 1,
        });
        if slot == 9 {
            attributes.as_object_mut().unwrap().remove("owner");
        }
        (slot, attributes.to_string())
    };
    model.replace_rows((0..1_000).map(build_row).collect());
    let url_filter =
        json!({"url": format!("https://example.com/{}/5", "long/".repeat(20))}).to_string();
    for (filter, expected) in [
        (r#"{"created": {"$gte": 500, "$lt": 510}}"#, 10),
        (r#"{"status": {"$ne": "closed"}}"#, 1),
        (r#"{"owner": {"$exists": false}}"#, 1),
        (
            r#"{"$not": {"created": {"$gte": 3}}, "status": "closed"}"#,
            3,
        ),
        (r#"{"unknown": 1}"#, 0),
        (&url_filter, 1),
    ] {
        assert_eq!(model.count_selected_slots(filter), expected, "{filter}");
    }
}

#[test]
fn memory_is_bounded_under_churn_and_for_huge_attributes() {
    let mut model = Model::default();
    let huge_value = json!({"text": "x".repeat(5_000), "array": (0..500).collect::<Vec<_>>()});
    for round in 0..400u32 {
        let build_row = |offset| {
            let mut attributes = if offset == 0 {
                huge_value.clone()
            } else {
                json!({})
            };
            attributes["unique"] = json!(round * 50 + offset);
            ((round * 50 + offset) % 1_000, attributes.to_string())
        };
        model.replace_rows((0..50).map(build_row).collect());
        while model.index.compact() {}
        assert!(model.index.get_memory_bytes() < 1_000 * 40);
        assert!(model.index.get_snapshot().runs.len() < 20);
    }
}

#[test]
fn fields_beyond_the_dictionary_limit_select_all_rows() {
    let mut model = Model::default();
    model.replace_rows(
        (0..5_000)
            .map(|slot| (slot, format!(r#"{{"f{slot}":1}}"#)))
            .collect(),
    );
    assert_eq!(model.count_selected_slots(r#"{"f10": 1}"#), 1);
    assert_eq!(model.count_selected_slots(r#"{"f4999": 1}"#), usize::MAX);
}

#[test]
fn a_selection_visits_a_bounded_number_of_shapes() {
    let mut model = Model::default();
    let build_row = |slot: u32| {
        let flags = (0..12).filter(|bit| slot >> bit & 1 == 1);
        let mut attributes = Map::from_iter(flags.map(|bit| (format!("flag{bit}"), json!(true))));
        attributes.insert("status".into(), json!(u8::from(slot == 7)));
        (slot, Value::Object(attributes).to_string())
    };
    model.replace_rows((0..4_096).map(build_row).collect());
    for (condition_count, expected) in [(1, 1), (100, usize::MAX)] {
        let filter = json!({"$or": Vec::from_iter((0..condition_count).map(|index| json!({"status": {"$nin": [0, index + 2]}})))});
        assert_eq!(model.count_selected_slots(&filter.to_string()), expected);
    }
}
