//! Searches with `group_by`.

use super::*;

const K: u32 = 3;
const SIZE: u32 = 2;

fn get_group(hit: &Hit) -> Option<u64> {
    GroupBy::Group.get_value(hit.attributes.unwrap())
}

/// Returns the first `size` hits of each of the first `k` groups of `hits`.
fn group_hits(hits: &[Hit], k: u32, size: u32) -> Vec<Hit> {
    let (mut groups, mut selected) = (Vec::new(), Vec::<Hit>::new());
    for hit in hits {
        if !groups.contains(&get_group(hit)) && groups.len() < k as usize {
            groups.push(get_group(hit));
        }
        let member_count = selected
            .iter()
            .filter(|other| get_group(other) == get_group(hit))
            .count();
        if groups.contains(&get_group(hit)) && member_count < size as usize {
            selected.push(*hit);
        }
    }
    selected
}

fn check_hits(hits: &[Hit], configure: impl FnOnce(&mut Search), expected: &[Promise]) {
    let mut search = Search {
        grouping: Some((GroupBy::Group, SIZE)),
        ..build_search(5, K)
    };
    configure(&mut search);
    let mut scenario = Scenario::new();
    scenario.add_search(search, DELETED, hits);
    scenario.assert_violations(expected);
}

#[test]
fn groups_must_be_full_and_within_their_limits() {
    let ranking = rank_rows(5, DELETED);
    for (k, size, expected) in [
        (K, SIZE, None),
        (K - 1, SIZE, Some(Promise::Eligibility)),
        (K, SIZE - 1, Some(Promise::Eligibility)),
        (K + 1, SIZE, Some(Promise::Contract)),
        (K, SIZE + 1, Some(Promise::Contract)),
    ] {
        for is_exact in [false, true] {
            check_hits(
                &group_hits(&ranking, k, size),
                |search| search.is_exact = is_exact,
                expected.as_slice(),
            );
        }
    }
}

#[test]
fn only_an_approximate_search_may_miss_a_better_row_and_no_own_row() {
    let ranking = rank_rows(5, DELETED);
    let count_members = |hit: &Hit| {
        ranking
            .iter()
            .filter(|other| get_group(other) == get_group(hit))
            .count()
    };
    let member = group_hits(&ranking, K, SIZE)
        .into_iter()
        .find(|hit| count_members(hit) > SIZE as usize)
        .unwrap();
    let without_member = ranking.iter().filter(|hit| hit.key != member.key);
    let without_group = ranking
        .iter()
        .filter(|hit| get_group(hit) != get_group(&member));
    for hits in [
        Vec::from_iter(without_member.copied()),
        Vec::from_iter(without_group.copied()),
    ] {
        let hits = group_hits(&hits, K, SIZE);
        check_hits(&hits, |_| {}, &[]);
        check_hits(
            &hits,
            |search| search.is_exact = true,
            &[Promise::Eligibility],
        );
        check_hits(
            &hits,
            |search| search.own_keys = vec![member.key],
            &[Promise::OwnWrite],
        );
    }
}

#[test]
fn a_hybrid_search_must_have_k_groups() {
    let mut ranking = rank_rows(5, DELETED);
    ranking
        .iter_mut()
        .for_each(|hit| hit.score = 1.0 / (1.0 + hit.score));
    let add_text = |search: &mut Search| {
        search.target = SearchTarget::Hybrid(
            QueryVector::EqualTo(5),
            QueryText {
                tag: None,
                version: 5,
            },
        );
    };
    check_hits(&group_hits(&ranking, K, SIZE), add_text, &[]);
    check_hits(
        &group_hits(&ranking, K - 1, SIZE),
        add_text,
        &[Promise::Eligibility],
    );
}
