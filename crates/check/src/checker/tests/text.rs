//! Correct answers to text searches, and corruptions of them.

use super::*;

const TEXT: QueryText = QueryText {
    tag: Some(1),
    version: 1,
};

fn build_text_search(k: u32) -> Search {
    Search {
        target: SearchTarget::Text(TEXT),
        ..build_search(0, k)
    }
}

/// Ranks all rows that are live at `watermark`. Those without a term of [`TEXT`] score 0.125.
fn rank_by_text(watermark: Timestamp) -> Vec<Hit> {
    let mut hits = rank_rows(0, watermark);
    for hit in &mut hits {
        let [word_count, number_count] = TEXT.count_terms(hit.attributes.unwrap());
        hit.score = (1 + word_count + 3 * number_count) as f32 / 8.0;
    }
    hits.sort_by(|left, right| right.score.total_cmp(&left.score));
    hits
}

fn list_matches(watermark: Timestamp) -> Vec<Hit> {
    let mut hits = rank_by_text(watermark);
    hits.retain(|hit| hit.score > 0.125);
    hits
}

#[track_caller]
fn assert_violations(search: Search, hits: &[Hit], expected: &[Promise]) {
    let mut scenario = Scenario::new();
    scenario.add_search(search, DELETED, hits).sent_token = Some(DELETED);
    scenario.assert_violations(expected);
}

#[test]
fn a_text_search_must_return_the_best_live_rows_with_a_term() {
    let (hits, search) = (list_matches(DELETED), build_text_search(20));
    assert_violations(search.clone(), &hits, &[]);
    assert_violations(build_text_search(2), &hits[..2], &[]);

    assert_violations(search.clone(), &hits[1..], &[Promise::Eligibility]);
    assert_violations(
        search.clone(),
        &list_matches(LOADED)
            .into_iter()
            .filter(|hit| hit.key == 1)
            .chain(hits.clone())
            .collect::<Vec<_>>(),
        &[Promise::NoStaleRow],
    );
    assert_violations(search.clone(), &rank_by_text(DELETED), &[Promise::Snapshot]);
    let mut rescored_hits = hits.clone();
    rescored_hits.last_mut().unwrap().score /= 2.0;
    assert_violations(search, &rescored_hits, &[Promise::Snapshot]);
}

#[test]
fn a_row_with_more_terms_must_not_be_left_out() {
    let hits = list_matches(DELETED);
    // The first hit has the order number of this query too, and the second only its word.
    let text = QueryText {
        version: hits[0].attributes.unwrap(),
        ..TEXT
    };
    let search = Search {
        target: SearchTarget::Text(text),
        ..build_search(0, 1)
    };
    assert_violations(search.clone(), &hits[..1], &[]);
    assert_violations(search, &hits[1..2], &[Promise::Eligibility]);
}

#[test]
fn an_own_row_must_win_a_tie_in_a_text_search() {
    let hits = list_matches(DELETED);
    let (last, others) = hits.split_last().unwrap();
    let mut search = build_text_search(others.len() as u32);
    assert_violations(search.clone(), others, &[]);
    search.own_keys = vec![last.key];
    search.named_rows = Some(Vec::new());
    assert_violations(search, others, &[Promise::OwnWrite]);
}

#[test]
fn a_hybrid_search_must_also_return_rows_without_a_term() {
    let search = Search {
        target: SearchTarget::Hybrid(QueryVector::EqualTo(0), TEXT),
        ..build_search(0, 20)
    };
    assert_violations(search.clone(), &rank_by_text(DELETED), &[]);
    assert_violations(search, &list_matches(DELETED), &[Promise::Eligibility]);
}

#[test]
fn a_hit_must_pass_a_match_filter() {
    let filter = Filter::Words(1, 1);
    let search = Search {
        filter: Some(filter),
        ..build_search(0, 20)
    };
    let mut hits = rank_rows(0, DELETED);
    assert_violations(search.clone(), &hits, &[Promise::Snapshot]);
    hits.retain(|hit| filter.matches(hit.attributes.unwrap()));
    assert_violations(search, &hits, &[]);
}
