//! The text index, compared with a scan of the rows.

use std::collections::BTreeMap;

use rand::prelude::*;
use tidegate_core::command::Operation;
use tidegate_core::limits::MAX_K;
use tidegate_core::{ErrorCode, IndexKind, Metric, RowKey};
use tidegate_filter::{Filter, GroupAttribute};
use tidegate_index::grouping::Grouping;
use tidegate_index::{IndexSet, ReadTarget, ReadView, SearchQuery, TextQuery};

use crate::fixture::*;

/// The attributes of each live row.
pub type Model = BTreeMap<u64, String>;

pub fn set_text_attributes(fixture: &mut Fixture, names: &[&str]) {
    let names = names.iter().map(|&name| name.to_owned()).collect();
    fixture.apply(Operation::from_text_attributes(names));
}

pub fn create_row(number: u64, attributes: String) -> TestRow {
    TestRow {
        attributes,
        ..TestRow::new(number, generate_vector(number))
    }
}

/// Upserts or deletes `row_count` random rows.
pub fn change_rows(fixture: &mut Fixture, model: &mut Model, row_count: usize, rng: &mut StdRng) {
    let numbers = (0..6_000).choose_multiple(rng, row_count);
    let (deletes, upserted_numbers) = numbers.split_at(row_count / 5);
    let upserts = Vec::from_iter(upserted_numbers.iter().map(|&number| {
        let [first, second, third, fourth] = [(); 4].map(|()| 500_f32.powf(rng.random()) as u32);
        let body = format!("W{first} w{second}\\nw{third} ORD-{number}");
        let group = number % 10;
        let attributes = format!(
            r#"{{"body":"{body}","group":{group},"notes":[{{"text":["w{fourth}","w1"]}}]}}"#
        );
        model.insert(number, attributes.clone());
        create_row(number, attributes)
    }));
    model.retain(|number, _| !deletes.contains(number));
    fixture.write(&upserts, deletes);
}

fn list_matches(model: &Model, filter: &Filter) -> Vec<u64> {
    let rows = model.iter().filter(|(_, row)| filter.matches(row));
    rows.map(|(&number, _)| number).collect()
}

pub fn check_filters(view: &ReadView, model: &Model) {
    for json in [
        r#"{"body":{"$match":"w1"}}"#,
        r#"{"body":{"$match":"w2 w3"}}"#,
        r#"{"body":{"$match":"ord-77"}}"#,
        r#"{"body":{"$match":"w9"},"group":3}"#,
        r#"{"notes.text":{"$match":"w40"}}"#,
        r#"{"notes.text":{"$match":"w1 w2"}}"#,
        r#"{"body":{"$not":{"$match":"w1"}},"group":{"$lt":2}}"#,
        r#"{"$or":[{"body":{"$match":"w90"}},{"group":4}]}"#,
    ] {
        let filter = Filter::parse(json).unwrap();
        let expected = list_matches(model, &filter);
        assert_eq!(view.count_rows(Some(&filter)), Ok(expected.len()), "{json}");
        let vector = generate_vector(1);
        let query = SearchQuery {
            filter: Some(&filter),
            ..build_query(&vector, 50)
        };
        let numbers = search_numbers(view, &query);
        assert_eq!(numbers.len(), expected.len().min(50), "{json}");
        assert!(numbers.iter().all(|number| expected.contains(number)));
    }
}

/// Runs `check` on old and new views while rows change, and after a restart.
fn check_under_churn(open_view: impl Fn(&Fixture) -> ReadView, check: impl Fn(&ReadView, &Model)) {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
    let (mut model, rng) = (Model::new(), &mut StdRng::seed_from_u64(1));
    change_rows(&mut fixture, &mut model, 4_000, rng);
    set_text_attributes(&mut fixture, &["body", "notes.text"]);
    for round in 0..12 {
        let (old_view, old_model) = (open_view(&fixture), model.clone());
        if round == 6 {
            set_text_attributes(&mut fixture, &["notes.text", "body"]);
        }
        for row_count in [1_500, 200, 7] {
            change_rows(&mut fixture, &mut model, row_count, rng);
        }
        check(&open_view(&fixture), &model);
        check(&old_view, &old_model);
    }
    check(&open_view(&Fixture::open(fixture.close())), &model);
}

#[test]
fn match_filters_select_the_rows_of_their_watermark() {
    check_under_churn(Fixture::open_view, check_filters);
}

#[test]
fn a_new_text_index_delays_no_other_read_and_then_makes_match_cheap() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
    let mut model = Model::new();
    change_rows(
        &mut fixture,
        &mut model,
        5_000,
        &mut StdRng::seed_from_u64(2),
    );
    fixture.wait_until_indexed();
    let (vector, filter) = (
        generate_vector(1),
        Filter::parse(r#"{"body":{"$match":"ORD-77"}}"#).unwrap(),
    );
    let query = SearchQuery {
        filter: Some(&filter),
        ..build_query(&vector, 10)
    };
    let inserted_rows = fixture.engine.get_status().inserted_rows;

    fixture.engine.set_paused(true);
    set_text_attributes(&mut fixture, &["body"]);
    assert!(fixture.engine.is_ready());
    assert!(fixture.open_view().is_bulk(&query));
    check_filters(&fixture.open_view(), &model);

    fixture.engine.set_paused(false);
    wait_until("the text index serves", || {
        (!fixture.open_view().is_bulk(&query)).then_some(())
    });
    assert_eq!(fixture.engine.get_status().inserted_rows, inserted_rows);
}

pub fn open_text_view(fixture: &Fixture) -> ReadView {
    let target = ReadTarget::Search {
        collection: COLLECTION,
        indexes: IndexSet::for_text_search(true),
    };
    let minimum = fixture.store.get_applied_timestamp();
    wait_until("the text index covers all writes", || {
        fixture.engine.open_view(target, minimum).ok()
    })
}

fn check_text_searches(view: &ReadView, model: &Model) {
    for (words, other_condition) in [
        ("w300 77", "{}"),
        ("w2 w40", r#"{"group":3}"#),
        ("w1", r#"{"body":{"$match":"ORD-78"}}"#),
    ] {
        let conditions = words.split(' ').flat_map(|word| {
            ["body", "notes.text"].map(|name| format!(r#"{{"{name}":{{"$match":"{word}"}}}}"#))
        });
        let conditions = Vec::from_iter(conditions).join(",");
        let json = format!(r#"{{"$or":[{conditions}],"$and":[{other_condition}]}}"#);
        let (text, filter) = (
            TextQuery::parse(words, None).unwrap(),
            Filter::parse(other_condition).unwrap(),
        );
        let query = SearchQuery {
            text: Some(&text),
            filter: Some(&filter),
            ..build_query(&[], 1_000)
        };
        let mut numbers = search_numbers(view, &query);
        numbers.sort_unstable();
        assert_eq!(
            numbers,
            list_matches(model, &Filter::parse(&json).unwrap()),
            "{json}"
        );
    }
}

#[test]
fn text_searches_return_the_rows_of_their_watermark() {
    check_under_churn(open_text_view, check_text_searches);
}

#[test]
fn own_rows_win_ties_in_the_tail_and_in_the_index() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
    set_text_attributes(&mut fixture, &["body"]);
    drop(open_text_view(&fixture));
    fixture.engine.set_paused(true);
    let rows = (0..1_000).map(|number| create_row(number, r#"{"body":"refund"}"#.to_owned()));
    fixture.load(&Vec::from_iter(rows));
    let (text, own_rows) = (
        TextQuery::parse("refund", None).unwrap(),
        ["500", "999"].map(RowKey::from_id),
    );
    let query = SearchQuery {
        text: Some(&text),
        own_rows: &own_rows,
        ..build_query(&[], 2)
    };
    assert_eq!(
        search_numbers(&open_text_view(&fixture), &query),
        [500, 999]
    );
    fixture.engine.set_paused(false);
    fixture.wait_until_indexed();
    assert_eq!(
        search_numbers(&open_text_view(&fixture), &query),
        [500, 999]
    );
}

#[test]
fn an_unknown_hit_of_a_shard_is_refused_with_a_watermark_and_a_retry_delay() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
    set_text_attributes(&mut fixture, &["body"]);
    let (text, row) = (
        TextQuery::parse("refund", None).unwrap(),
        create_row(0, "{}".to_owned()),
    );
    let query = SearchQuery {
        text: Some(&text),
        vector_hits: Some(&[("unknown".to_owned(), 1.0)]),
        ..build_query(&row.vector, 1)
    };
    let view = open_text_view(&fixture);
    let error = view.search(&query).err().unwrap();
    assert_eq!(error.code, ErrorCode::NotReady);
    assert_eq!(error.watermark, Some(view.get_watermark()));
    assert!(error.retry_after_ms.is_some());
}

#[test]
fn the_rows_that_fill_a_group_of_a_hybrid_search_are_ranked_by_both_scores() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::L2);
    set_text_attributes(&mut fixture, &["body"]);
    let create_vector = |distance: u64| [vec![distance as f32], vec![0.0; DIMENSION - 1]].concat();
    // Row 0 is the best by both scores. The rest of its group is in neither ranking.
    let rows = Vec::from_iter((0..210).map(|number| {
        let (group, body) = match number {
            0 => (0, "refund refund"),
            1..=199 => (number, "refund"),
            201 | 209 => (0, "refund of a late order"),
            _ => (0, "order"),
        };
        TestRow {
            number,
            vector: create_vector(number),
            attributes: format!(r#"{{"body":"{body}","group":{group}}}"#),
        }
    }));
    fixture.load(&rows);
    let (view, vector) = (open_text_view(&fixture), create_vector(0));
    let attribute = &GroupAttribute::parse("group").unwrap();
    for (weight, expected) in [
        (0.0, ["0", "200", "201"]),
        (0.04, ["0", "201", "200"]),
        (0.9, ["0", "201", "209"]),
    ] {
        let text = TextQuery::parse("refund", Some(weight)).unwrap();
        let query = SearchQuery {
            text: Some(&text),
            grouping: Some(Grouping {
                attribute,
                size: 3,
                is_fused: false,
            }),
            is_exact: true,
            ..build_query(&vector, 1)
        };
        let hits = view.search(&query).unwrap();
        let (ids, scores): (Vec<_>, Vec<_>) = hits.map(|hit| (hit.id, hit.score)).unzip();
        assert_eq!(ids, expected, "weight {weight}");
        let is_descending = scores.is_sorted_by(|left, right| left > right);
        assert!(is_descending && scores[2] > 0.0, "{scores:?}");
    }
}

#[test]
fn a_hybrid_search_finds_the_best_row_among_many_that_tie_in_one_ranking() {
    let text = TextQuery::parse("refund", Some(0.5)).unwrap();
    // All rows have the same text, or all have the same vector.
    for are_vectors_equal in [false, true] {
        let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::L2);
        set_text_attributes(&mut fixture, &["body"]);
        let rows = Vec::from_iter((0..200).map(|number| {
            let extra_count = usize::from(are_vectors_equal) * (number as usize).abs_diff(100);
            TestRow {
                number,
                vector: generate_vector(if are_vectors_equal { 100 } else { number }),
                attributes: format!(r#"{{"body":"refund{}"}}"#, " late".repeat(extra_count)),
            }
        }));
        fixture.load(&rows);
        let query = SearchQuery {
            text: Some(&text),
            is_exact: true,
            ..build_query(&rows[100].vector, 10)
        };
        let view = open_text_view(&fixture);
        let hits = Vec::from_iter(view.search(&query).unwrap().map(|hit| (hit.id, hit.score)));
        assert_eq!(hits[0], ("100", 1.0), "equal vectors: {are_vectors_equal}");
        assert!(hits.iter().all(|hit| hit.1 > 0.5), "{hits:?}");
    }
}

#[test]
fn a_hybrid_search_finds_the_rows_that_tie_in_both_rankings() {
    let text = TextQuery::parse("refund", Some(0.5)).unwrap();
    for (tie_count, is_exact) in [(300, false), (300, true), (MAX_K as u64 + 300, true)] {
        let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::L2);
        set_text_attributes(&mut fixture, &["body"]);
        // The first rows have the query's text, the last rows its vector, and 3 rows have both.
        let shared_numbers = tie_count - 3..tie_count;
        let numbers = (0..shared_numbers.start).chain(tie_count..tie_count + 300);
        let rows = Vec::from_iter(numbers.chain(shared_numbers.clone()).map(|number| {
            let body = if number < tie_count {
                "refund"
            } else {
                "order"
            };
            TestRow {
                number,
                vector: generate_vector(number.min(shared_numbers.start)),
                attributes: format!(r#"{{"body":"{body}"}}"#),
            }
        }));
        fixture.load(&rows);
        let vector = generate_vector(shared_numbers.start);
        let query = SearchQuery {
            text: Some(&text),
            is_exact,
            ..build_query(&vector, 10)
        };
        let view = open_text_view(&fixture);
        let best_hits = view.search(&query).unwrap().filter(|hit| hit.score == 1.0);
        let mut numbers = Vec::from_iter(best_hits.map(|hit| hit.id.parse::<u64>().unwrap()));
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(shared_numbers), "exact: {is_exact}");
    }
}

#[test]
fn a_grouped_hybrid_search_scores_the_vectors_that_an_earlier_round_omitted() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::L2);
    set_text_attributes(&mut fixture, &["body"]);
    let create_vector = |distance: u64| [vec![distance as f32], vec![0.0; DIMENSION - 1]].concat();
    // The first 300 rows have the query's vector, and only 3 groups.
    let rows = Vec::from_iter((0..600).map(|number| {
        let body = if number == 250 { "refund" } else { "order" };
        let ticket = if number < 300 { number % 3 } else { number };
        TestRow {
            number,
            vector: create_vector(number.saturating_sub(299)),
            attributes: format!(r#"{{"body":"{body}","ticket":{ticket}}}"#),
        }
    }));
    fixture.load(&rows);
    let (view, vector) = (open_text_view(&fixture), create_vector(0));
    let text = TextQuery::parse("refund", Some(0.4)).unwrap();
    let query = SearchQuery {
        text: Some(&text),
        grouping: Some(Grouping {
            attribute: &GroupAttribute::parse("ticket").unwrap(),
            size: 1,
            is_fused: false,
        }),
        is_exact: true,
        ..build_query(&vector, 10)
    };
    let best_hit = view.search(&query).unwrap().next().unwrap();
    assert_eq!((best_hit.id, best_hit.score), ("250", 1.0));
}

#[test]
fn a_hybrid_search_grouped_by_an_array_returns_k_groups() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::L2);
    set_text_attributes(&mut fixture, &["body"]);
    let create_vector = |distance: u64| [vec![distance as f32], vec![0.0; DIMENSION - 1]].concat();
    // Row 5 is the best only after fusion, and then its group has all rows of both rankings.
    let rows = Vec::from_iter((0..200).map(|number| {
        let (tags, body) = match number {
            5 => ("[-1]".to_owned(), "refund late"),
            98 | 99 => (format!("[{number},-1]"), "refund"),
            0..100 => (format!("[{number},-1]"), "order"),
            _ => (format!("[{number}]"), "order"),
        };
        TestRow {
            number,
            vector: create_vector(number),
            attributes: format!(r#"{{"body":"{body}","tags":{tags}}}"#),
        }
    }));
    fixture.load(&rows);
    let (view, vector) = (open_text_view(&fixture), create_vector(0));
    let text = TextQuery::parse("refund", Some(0.5)).unwrap();
    let query = SearchQuery {
        text: Some(&text),
        grouping: Some(Grouping {
            attribute: &GroupAttribute::parse("tags").unwrap(),
            size: 1,
            is_fused: false,
        }),
        is_exact: true,
        ..build_query(&vector, 3)
    };
    let ids = Vec::from_iter(view.search(&query).unwrap().map(|hit| hit.id));
    assert_eq!(ids, ["5", "100", "101"]);
}

#[test]
fn a_grouped_hybrid_search_with_one_weighted_ranking_selects_the_rows_of_that_ranking() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::L2);
    set_text_attributes(&mut fixture, &["body"]);
    let rng = &mut StdRng::seed_from_u64(1);
    // No two rows tie by text. A few groups have most rows, so that a ranking needs several rounds.
    let rows = Vec::from_iter((0..800).map(|number| {
        let padding = " x".repeat(number as usize);
        let groups = [2, 4, 8].map(|skew| (12.0 * rng.random::<f32>().powi(8 * skew)) as u32);
        let [first, second, third] = groups;
        let attributes =
            format!(r#"{{"body":"refund{padding}","a":{first},"b":{second},"c":{third}}}"#);
        create_row(number, attributes)
    }));
    fixture.load(&rows);
    let view = open_text_view(&fixture);
    let list_numbers = |query: &SearchQuery<'_>| {
        let mut numbers = search_numbers(&view, query);
        numbers.sort_unstable();
        numbers
    };
    let [without_text, with_text] =
        [0.0, 1.0].map(|weight| TextQuery::parse("refund", Some(weight)).unwrap());
    for index in 0..60 {
        let vector = generate_vector(1_000 + index);
        let attribute = &GroupAttribute::parse(["a", "b", "c"][index as usize % 3]).unwrap();
        let vector_query = SearchQuery {
            grouping: Some(Grouping {
                attribute,
                size: rng.random_range(1..6),
                is_fused: false,
            }),
            is_exact: true,
            ..build_query(&vector, rng.random_range(1..12))
        };
        let text_query = SearchQuery {
            vector: &[],
            text: Some(&with_text),
            ..vector_query
        };
        for (text, single_query) in [(&without_text, vector_query), (&with_text, text_query)] {
            let query = SearchQuery {
                text: Some(text),
                ..vector_query
            };
            assert_eq!(
                list_numbers(&query),
                list_numbers(&single_query),
                "{query:?}"
            );
        }
    }
}
