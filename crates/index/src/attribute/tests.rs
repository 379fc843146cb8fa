use rand::prelude::*;
use serde_json::{Map, Value, json};

use super::*;
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;

const FIELD_NAMES: [&str; 4] = ["scalar", "mixed", "sparse", "absent"];

fn generate_scalar(rng: &mut StdRng) -> Value {
    match rng.random_range(0..8) {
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
    fn replace_rows(&mut self, rows: Vec<(u32, String)>) {
        self.timestamp = self.timestamp.next();
        for (slot, attributes) in &rows {
            self.rows
                .resize(self.rows.len().max(*slot as usize + 1), None);
            let previous = self.rows[*slot as usize].replace((self.timestamp, attributes.clone()));
            self.index.remove(
                previous
                    .map(|(timestamp, _)| (*slot, (timestamp, 0)))
                    .into_iter(),
            );
        }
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
            scope.spawn(|| index.update_columns() | index.compact(|| None));
            for slot in rand::seq::index::sample(rng, rows.len(), 10) {
                index.remove(
                    rows[slot]
                        .take()
                        .map(|(timestamp, _)| (slot as u32, (timestamp, 0)))
                        .into_iter(),
                );
            }
        });
        let snapshot = model.index.get_snapshot();
        for _ in 0..50 {
            let text = generate_filter(rng, 3).to_string();
            let Ok(filter) = Filter::parse(&text) else {
                continue;
            };
            let selection = snapshot.select(&filter);
            if matches!(selection, Selection::All) {
                continue;
            }
            let conditions = std::slice::from_ref(&selection);
            model.index.record_column_use(conditions);
            let columns = ColumnFilter::new(conditions);
            let failures = [snapshot
                .create_selector()
                .select(filter.get_expression(), true)];
            let failure_columns = ColumnFilter::new(&failures);
            let (mut collected, mut listed) = (SlotSet::default(), SlotSet::default());
            selection.collect_into(&mut collected);
            selection.visit_lists(&mut |list| listed.extend(list.get_slots().iter().copied()));
            for (row, slot) in model.rows.iter().zip(0..) {
                if let Some((_, attributes)) = row.as_ref().filter(|(_, text)| filter.matches(text))
                {
                    assert!(
                        collected.contains(slot) && listed.contains(slot) && columns.contains(slot),
                        "{text} on {attributes}"
                    );
                } else if let Some((_, attributes)) = row {
                    assert!(failure_columns.contains(slot), "{text} on {attributes}");
                }
            }
        }
    }
    assert_eq!(model.index.get_snapshot().columns.len(), 2);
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
            let pass_count = (0..end).filter(|&slot| columns.contains(slot)).count();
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
        while model.index.compact(|| None) {}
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
