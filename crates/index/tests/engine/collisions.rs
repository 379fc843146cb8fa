//! Rows whose ids have the same `RowKey`.

use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{IndexKind, Metric, RowKey};
use tidegate_index::SearchQuery;

use crate::fixture::*;

/// XXH3 multiplies the two halves of a block, each combined with a constant. These exchange the factors.
const IDS: [&str; 2] = [
    "$_DY\x17,%.$_DY\x17,%.-colliding-row-0",
    "\u{829}L\u{e9}\u{cc}\u{829}L\u{e9}\u{cc}-colliding-row-0",
];

fn write_colliding_rows(fixture: &mut Fixture, vectors: [&[f32]; 2]) {
    assert_eq!(RowKey::from_id(IDS[0]), RowKey::from_id(IDS[1]));
    let upserts = IDS.into_iter().zip(vectors);
    fixture.apply(Operation::from_write(Write {
        upserts: upserts
            .map(|(id, vector)| Upsert::new(id, vector, "{}"))
            .collect(),
        ..Write::default()
    }));
    fixture.wait_until_indexed();
}

fn search_ids(fixture: &Fixture, query: &SearchQuery<'_>) -> Vec<String> {
    let view = fixture.open_view();
    Vec::from_iter(view.search(query).unwrap().map(|hit| hit.id.to_owned()))
}

#[test]
fn every_row_with_an_own_key_is_scored() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let vector = generate_vector(0);
    // Among 2,000 equal rows, no index would pick the colliding ones.
    let rows = Vec::from_iter((0..2_000).map(|number| TestRow::new(number, vector.clone())));
    fixture.load(&rows[..1_000]);
    write_colliding_rows(&mut fixture, [&vector, &vector]);
    fixture.load(&rows[1_000..]);
    fixture.wait_until_indexed();
    let query = SearchQuery {
        own_rows: &[RowKey::from_id(IDS[0])],
        ..build_query(&vector, 2)
    };
    let mut ids = search_ids(&fixture, &query);
    ids.sort();
    assert_eq!(ids, IDS);
}

#[test]
fn a_restart_does_not_give_a_row_the_entry_of_another() {
    let vector = generate_vector(1 << 20);
    let opposite = Vec::from_iter(vector.iter().map(|component| -component));
    let vectors = [&opposite[..], &vector];
    for (deleted, kept) in [(0, 1), (1, 0)] {
        let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
        write_colliding_rows(&mut fixture, vectors);
        fixture.load(&generate_rows(0..5_000));
        fixture.wait_until_indexed();
        fixture.engine.shutdown();
        fixture.apply(Operation::from_write(Write {
            deletes: [IDS[deleted]].into(),
            ..Write::default()
        }));

        let fixture = Fixture::open(fixture.close());
        fixture.wait_until_indexed();
        // So the search can find the row only by its loaded entry.
        assert_eq!(fixture.engine.get_status().inserted_rows, 0);
        let ids = search_ids(&fixture, &build_query(vectors[kept], 1));
        assert_eq!(ids, [IDS[kept]]);
    }
}
