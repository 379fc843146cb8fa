//! BM25's statistics count each row of the view's watermark once, wherever the indexer is.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use rand::prelude::*;
use tidegate_core::limits::MAX_K;
use tidegate_core::preemption::set_scheduler;
use tidegate_core::{IndexKind, Metric};
use tidegate_filter::Scope;
use tidegate_index::{ReadView, SearchQuery, TextQuery};

use crate::fixture::*;
use crate::text::{Model, change_rows, create_row, open_text_view, set_text_attributes};

const ROW_COUNT: u64 = 400;

thread_local! {
    /// The fixture whose indexer empties the tail when the search on this thread next yields.
    static PAUSED_FIXTURE: RefCell<Option<Rc<Fixture>>> = const { RefCell::new(None) };
}

fn write_rows(fixture: &mut Fixture, numbers: Range<u64>) {
    let rows = Vec::from_iter(numbers.map(|number| {
        let words = "late ".repeat(number as usize % 5);
        let attributes = format!(r#"{{"body":"refund {words}","tenant":"a"}}"#);
        create_row(number, attributes)
    }));
    fixture.write(&rows, &[]);
}

/// Returns a paused fixture with `ROW_COUNT` rows, of which the last `tail_count` are in the tail.
fn create_fixture(tail_count: u64) -> Fixture {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
    set_text_attributes(&mut fixture, &["body"]);
    write_rows(&mut fixture, 0..ROW_COUNT - tail_count);
    drop(open_text_view(&fixture));
    fixture.wait_until_indexed();
    fixture.engine.set_paused(true);
    write_rows(&mut fixture, ROW_COUNT - tail_count..ROW_COUNT);
    fixture
}

fn index_tail(fixture: &Fixture) {
    fixture.engine.set_paused(false);
    fixture.wait_until_indexed();
}

/// Calls `check` with a text search and a hybrid search, each without and with a scope.
fn check_each_search(check: impl Fn(&dyn Fn(&ReadView) -> Vec<f32>)) {
    let text = TextQuery::parse("refund late", None).unwrap();
    let (vector, scope) = (
        generate_vector(1),
        Scope::parse(r#"{"tenant":"a"}"#).unwrap(),
    );
    for vector in [&[], &vector[..]] {
        for scope in [None, Some(&scope)] {
            let query = SearchQuery {
                text: Some(&text),
                filter: scope.map(Scope::get_filter),
                scope,
                is_exact: true,
                ..build_query(vector, ROW_COUNT as usize)
            };
            check(&|view| {
                let scores = Vec::from_iter(view.search(&query).unwrap().map(|hit| hit.score));
                assert_eq!(scores.len(), query.k);
                scores
            });
        }
    }
}

#[test]
fn a_row_that_leaves_the_tail_during_a_search_counts_once() {
    set_scheduler(|| {
        PAUSED_FIXTURE.take().inspect(|fixture| index_tail(fixture));
        Ok(())
    });
    let indexed_fixture = create_fixture(0);
    check_each_search(|list_scores| {
        let expected = list_scores(&open_text_view(&indexed_fixture));
        let fixture = Rc::new(create_fixture(200));
        let view = open_text_view(&fixture);
        // The search yields after it has copied the tail, and before it opens the segments.
        PAUSED_FIXTURE.set(Some(Rc::clone(&fixture)));
        let scores = list_scores(&view);
        assert!(PAUSED_FIXTURE.take().is_none());
        assert_eq!(scores, expected);
    });
}

#[test]
fn rows_that_are_indexed_after_the_watermark_do_not_count() {
    check_each_search(|list_scores| {
        let mut fixture = create_fixture(0);
        let view = open_text_view(&fixture);
        let expected = list_scores(&view);
        write_rows(&mut fixture, ROW_COUNT..2 * ROW_COUNT);
        index_tail(&fixture);
        assert_eq!(list_scores(&view), expected);
    });
}

/// A load also drops the saved rows that the replay has not reached, and then indexes them again.
#[test]
fn rows_that_a_load_drops_from_the_saved_index_do_not_count() {
    // A smaller collection is not saved.
    let extra_numbers = 2_000..2_200;
    let mut indexed_fixture = create_fixture(0);
    write_rows(&mut indexed_fixture, ROW_COUNT..extra_numbers.start);
    index_tail(&indexed_fixture);
    let mut fixture = create_fixture(0);
    write_rows(&mut fixture, ROW_COUNT..extra_numbers.end);
    index_tail(&fixture);

    // The saved index misses the deletes, as after a crash.
    let directory = fixture.close();
    let [index_path, saved_path] = ["indexes", "saved"].map(|name| directory.path().join(name));
    std::fs::rename(&index_path, &saved_path).unwrap();
    let mut fixture = Fixture::open(directory);
    fixture.write(&[], &Vec::from_iter(extra_numbers));
    let directory = fixture.close();
    std::fs::remove_dir_all(&index_path).unwrap();
    std::fs::rename(&saved_path, &index_path).unwrap();
    let fixture = Fixture::open(directory);
    drop(open_text_view(&fixture));
    fixture.wait_until_indexed();
    check_each_search(|list_scores| {
        let expected = list_scores(&open_text_view(&indexed_fixture));
        assert_eq!(list_scores(&open_text_view(&fixture)), expected);
    });
}

#[test]
fn deleted_rows_and_replaced_versions_do_not_count() {
    let indexed_fixture = create_fixture(0);
    // With few expired rows a reader looks each one up, and with many it tests every document.
    for extra_count in [3, 90] {
        let mut fixture = create_fixture(0);
        let extra_numbers = ROW_COUNT..ROW_COUNT + extra_count;
        // The rows of one write share a segment, of which too few expire for a rewrite.
        write_rows(&mut fixture, 0..extra_numbers.end);
        index_tail(&fixture);
        let old_view = open_text_view(&fixture);
        let check_scores = |fixture: &Fixture| {
            check_each_search(|list_scores| {
                let expected = list_scores(&open_text_view(&indexed_fixture));
                assert_eq!(list_scores(&open_text_view(fixture)), expected);
            });
        };
        fixture.write(&[], &Vec::from_iter(extra_numbers));
        write_rows(&mut fixture, 1..3);
        fixture.wait_until_indexed();
        // The old view keeps the expired rows in the index.
        check_scores(&fixture);
        let old_watermark = old_view.get_watermark().0;
        drop(old_view);
        wait_until("the old watermark has expired", || {
            fixture.engine.open_view_at(SEARCH, old_watermark).err()
        });
        check_scores(&fixture);
    }
}

#[test]
fn rows_that_expire_after_the_watermark_count() {
    check_each_search(|list_scores| {
        let mut fixture = create_fixture(0);
        let view = open_text_view(&fixture);
        let expected = list_scores(&view);
        fixture.write(&[], &[1, 2, 3]);
        index_tail(&fixture);
        assert_eq!(list_scores(&view), expected);
    });
}

#[test]
fn scores_under_churn_equal_those_of_an_index_of_the_live_rows() {
    let text = TextQuery::parse("w1 w2 w40", None).unwrap();
    let query = SearchQuery {
        text: Some(&text),
        ..build_query(&[], 100)
    };
    let list_scores = |fixture: &Fixture| {
        let view = open_text_view(fixture);
        Vec::from_iter(view.search(&query).unwrap().map(|hit| hit.score))
    };
    let create_empty_fixture = || {
        let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
        set_text_attributes(&mut fixture, &["body"]);
        fixture
    };
    let (mut fixture, mut model) = (create_empty_fixture(), Model::new());
    let mut rng = StdRng::seed_from_u64(1);
    for row_count in [3_000, 20, 600, 5, 1_500, 40] {
        change_rows(&mut fixture, &mut model, row_count, &mut rng);
        let scores = list_scores(&fixture);
        let mut new_fixture = create_empty_fixture();
        let rows = (model.iter()).map(|(&number, text)| create_row(number, text.clone()));
        new_fixture.load(&Vec::from_iter(rows));
        let expected = list_scores(&new_fixture);
        assert_eq!([&scores, &list_scores(&fixture)], [&expected; 2]);
    }
}

#[test]
fn a_tenant_gets_the_scores_of_the_collection_by_filter_and_its_own_by_scope() {
    let create_empty_fixture = || {
        let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
        set_text_attributes(&mut fixture, &["body"]);
        fixture
    };
    let is_tenant_row = |number: u64| number % 100 == 7;
    let scope = Scope::parse(r#"{"tenant":7}"#).unwrap();
    let text = TextQuery::parse("refund w1 w3 w20", None).unwrap();
    let query = SearchQuery {
        text: Some(&text),
        ..build_query(&[], MAX_K)
    };
    let list_hits = |view: &ReadView, query: SearchQuery<'_>| {
        let hits = view.search(&query).unwrap();
        Vec::from_iter(hits.map(|hit| (hit.id.parse::<u64>().unwrap(), hit.score)))
    };
    let (mut fixture, mut model) = (create_empty_fixture(), Model::new());
    let rng = &mut StdRng::seed_from_u64(1);
    for row_count in [1_000, 300, 20, 600, 5] {
        let numbers = (0..MAX_K as u64).choose_multiple(rng, row_count);
        let rows = Vec::from_iter(numbers.into_iter().map(|number| {
            let [first, second] = [(); 2].map(|()| 50_f32.powf(rng.random()) as u32);
            let tenant = number % 100;
            let attributes = format!(r#"{{"body":"refund w{first} w{second}","tenant":{tenant}}}"#);
            model.insert(number, attributes.clone());
            create_row(number, attributes)
        }));
        fixture.write(&rows, &[]);
        let mut tenant_fixture = create_empty_fixture();
        let tenant_rows = model.iter().filter(|(number, _)| is_tenant_row(**number));
        let tenant_rows = tenant_rows.map(|(&number, text)| create_row(number, text.clone()));
        tenant_fixture.load(&Vec::from_iter(tenant_rows));

        let view = open_text_view(&fixture);
        let mut filtered_hits = list_hits(&view, query);
        filtered_hits.retain(|hit| is_tenant_row(hit.0));
        let scoped_hits = list_hits(&open_text_view(&tenant_fixture), query);
        // The rows may be in the tail at first, and are in the segments afterwards.
        for _ in 0..2 {
            for (query_scope, expected) in [(None, &filtered_hits), (Some(&scope), &scoped_hits)] {
                let query = SearchQuery {
                    filter: Some(scope.get_filter()),
                    scope: query_scope,
                    ..query
                };
                assert_eq!(&list_hits(&view, query), expected);
            }
            fixture.wait_until_indexed();
        }
    }
}
