//! In a collection with `tenant_attribute`, a tenant's text search is that of a collection of its own rows.

use std::collections::BTreeMap;

use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::command::{CollectionDefinition, Operation, Upsert, Write};
use tidegate_core::limits::MAX_K;
use tidegate_core::tenant::{decode_id, encode_id};
use tidegate_core::{CollectionSettings, IndexKind, Metric};
use tidegate_filter::{Filter, Scope};
use tidegate_index::{ReadView, SearchQuery, TextQuery};

use crate::fixture::*;
use crate::text::{create_row, open_text_view, set_text_attributes};

/// A filter compares the second by what it denotes.
const TENANTS: [&str; 3] = ["large", "550E8400-E29B-41D4-A716-446655440000", "small"];
const ID_COUNTS: [u64; 3] = [MAX_K as u64, 300, 10];

/// The attributes of each live row, by tenant and id.
type Model = BTreeMap<(&'static str, u64), String>;

fn create_tenant_fixture() -> Fixture {
    let mut fixture = Fixture::open(TempDir::new().unwrap());
    fixture.apply(Operation::DefineCollection(CollectionDefinition {
        settings: Some(CollectionSettings::new(DIMENSION, Metric::Cosine)),
        text_attributes: Some(vec!["body".into()]),
        tenant_attribute: Some("tenant".into()),
    }));
    fixture
}

/// Deletes each row without attributes, and upserts the others.
fn write_rows(fixture: &mut Fixture, rows: &[(&str, u64, Option<String>)]) {
    let rows = Vec::from_iter(rows.iter().map(|(tenant, number, attributes)| {
        (
            encode_id(tenant, &number.to_string()),
            generate_vector(*number),
            attributes,
        )
    }));
    let (mut upserts, mut deletes) = (Vec::new(), Vec::new());
    for (id, vector, attributes) in &rows {
        match attributes {
            Some(attributes) => upserts.push(Upsert::new(id, vector, attributes)),
            None => deletes.push(id.as_str()),
        }
    }
    let write = Write {
        upserts: upserts.into_iter().collect(),
        deletes: deletes.into_iter().collect(),
    };
    fixture.apply(Operation::from_tenant_write(Some("tenant"), write));
}

/// Upserts or deletes each id of each tenant with `probability`.
fn change_rows(fixture: &mut Fixture, model: &mut Model, probability: f64, rng: &mut StdRng) {
    let mut rows = Vec::new();
    for (tenant, id_count) in TENANTS.into_iter().zip(ID_COUNTS) {
        for number in 0..id_count {
            let [first, second] = [(); 2].map(|()| 50_f32.powf(rng.random()) as u32);
            let body = format!(
                "{}w{first} w{second}",
                "refund ".repeat(rng.random_range(0..3))
            );
            let team = number % 30;
            let attributes = format!(r#"{{"body":"{body}","team":{team},"tenant":"{tenant}"}}"#);
            if rng.random_bool(probability) {
                rows.push((tenant, number, rng.random_bool(0.9).then_some(attributes)));
            }
        }
    }
    for (tenant, number, attributes) in rows.clone() {
        model.remove(&(tenant, number));
        model.extend(attributes.map(|attributes| ((tenant, number), attributes)));
    }
    write_rows(fixture, &rows);
}

/// Returns the ids without their tenants, and the scores, of a text search and of a hybrid search.
fn list_hits(view: &ReadView, filter: &str, scope: Option<&str>) -> [Vec<(String, f32)>; 2] {
    let text = TextQuery::parse("refund w1 w3 w20", None).unwrap();
    let (filter, scope) = (
        Filter::parse(filter).unwrap(),
        scope.map(|json| Scope::parse(json).unwrap()),
    );
    [Vec::new(), generate_vector(1)].map(|vector| {
        let query = SearchQuery {
            text: Some(&text),
            filter: Some(&filter),
            scope: scope.as_ref(),
            is_exact: true,
            ..build_query(&vector, MAX_K)
        };
        let get_id = |id| decode_id(id).map_or(id, |(_, id)| id).to_owned();
        Vec::from_iter((view.search(&query).unwrap()).map(|hit| (get_id(hit.id), hit.score)))
    })
}

/// Returns a collection without tenants that has the rows of `tenant`, or else all rows.
fn create_reference_fixture(model: &Model, tenant: Option<&str>) -> Fixture {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::Cosine);
    set_text_attributes(&mut fixture, &["body"]);
    let rows = (0..)
        .zip(model)
        .filter_map(|(index, (key, attributes))| match tenant {
            Some(tenant) => (key.0 == tenant).then(|| create_row(key.1, attributes.clone())),
            None => Some(create_row(index, attributes.clone())),
        });
    fixture.load(&Vec::from_iter(rows));
    fixture
}

fn check_searches(views: &[ReadView], model: &Model) {
    for tenant in TENANTS {
        let reference = create_reference_fixture(model, Some(tenant));
        let equality = format!(r#"{{"tenant":"{tenant}"}}"#);
        let team_equality = format!(r#"{{"team":3,"tenant":"{tenant}"}}"#);
        let match_filter = format!(r#"{{"body":{{"$match":"refund w2"}},"tenant":"{tenant}"}}"#);
        for (filter, scope) in [
            (&equality, None),
            (&equality, Some(&*equality)),
            (&team_equality, None),
            (&team_equality, Some(&team_equality)),
            (&team_equality, Some(r#"{"team":3}"#)),
            (&match_filter, None),
        ] {
            let expected = list_hits(&open_text_view(&reference), filter, scope);
            for view in views {
                assert_eq!(
                    list_hits(view, filter, scope),
                    expected,
                    "{filter} {scope:?}"
                );
                let count = view.count_rows(Some(&Filter::parse(filter).unwrap()));
                assert_eq!(count, Ok(expected[1].len()), "{filter}");
            }
        }
    }
    let list_scores = |view: &ReadView| {
        let [hits, _] = list_hits(view, "{}", None);
        Vec::from_iter(hits.into_iter().map(|(_, score)| score))
    };
    let expected = list_scores(&open_text_view(&create_reference_fixture(model, None)));
    (views.iter()).for_each(|view| assert_eq!(list_scores(view), expected));
}

#[test]
fn scores_depend_only_on_the_tenants_rows_under_churn_and_after_a_purge_and_a_restart() {
    let (mut fixture, mut model) = (create_tenant_fixture(), Model::new());
    let rng = &mut StdRng::seed_from_u64(1);
    change_rows(&mut fixture, &mut model, 1.0, rng);
    for probability in [0.5, 0.01, 0.2, 0.03] {
        // The old view keeps expired rows in the index, and precedes rows that the index has.
        let (old_view, old_model) = (open_text_view(&fixture), model.clone());
        fixture.engine.set_paused(true);
        change_rows(&mut fixture, &mut model, probability, rng);
        check_searches(&[open_text_view(&fixture)], &model);
        fixture.engine.set_paused(false);
        fixture.wait_until_indexed();
        check_searches(&[open_text_view(&fixture)], &model);
        check_searches(&[old_view], &old_model);
    }
    let mut fixture = Fixture::open(fixture.close());
    fixture.wait_until_indexed();
    change_rows(&mut fixture, &mut model, 0.01, rng);
    fixture.wait_until_indexed();
    fixture.engine.purge_files().unwrap();
    let fixture = Fixture::open(fixture.close());
    fixture.wait_until_indexed();
    // The vector index saves nothing of a tenant without codes.
    let listed_row_count = model.keys().filter(|key| key.0 == "small").count() as u64;
    assert_eq!(fixture.engine.get_status().inserted_rows, listed_row_count);
    check_searches(&[open_text_view(&fixture)], &model);
}

#[test]
fn the_search_of_a_small_tenant_stays_short_beside_a_large_tenant() {
    let mut fixture = create_tenant_fixture();
    let body = Vec::from_iter((0..30).map(|index| format!("w{index}"))).join(" ");
    for (tenant, row_count) in [("large", 4_000), ("small", 10)] {
        let attributes = format!(r#"{{"body":"{body}","tenant":"{tenant}"}}"#);
        let rows = (0..row_count).map(|number| (tenant, number, Some(attributes.clone())));
        write_rows(&mut fixture, &Vec::from_iter(rows));
    }
    fixture.wait_until_indexed();
    let text = TextQuery::parse(&body, None).unwrap();
    for (tenant, expected) in [("large", true), ("small", false)] {
        let scope = Scope::parse(&format!(r#"{{"tenant":"{tenant}"}}"#)).unwrap();
        let query = SearchQuery {
            text: Some(&text),
            filter: Some(scope.get_filter()),
            scope: Some(&scope),
            ..build_query(&[], 10)
        };
        assert_eq!(
            open_text_view(&fixture).is_bulk(&query),
            expected,
            "{tenant}"
        );
    }
}
