use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidegate_core::{ClusterIdentity, Metric};
use tidegate_dataset::Matrix;
use tidegate_kernels::ExactQuery;
use tidegate_placement::Projection;
use tidegate_store::difference::append_record;

use super::code::CenteredQuery;
use super::*;
use crate::placement::tests::load_rows;
use crate::{Layout, LayoutChoices, Placement, PlacementPolicy};

/// Adds the upsert of `id` to `table`, which thereby reaches `timestamp`.
pub(crate) fn append_upsert(
    table: &SketchTable,
    (layout, collection): (&Layout, CollectionId),
    (id, vector): (&str, &[f32]),
    shard: u32,
    timestamp: Timestamp,
) {
    let Placement::Neighborhood(neighborhoods) = layout.get_placement(collection) else {
        panic!("the collection is placed by hash");
    };
    let (mut encoder, mut bytes) = (SketchEncoder::default(), Vec::new());
    let record = SketchRecord {
        key: RowKey::from_id(id),
        collection,
        timestamp,
        shards: Some(RowShards::new(shard)),
        sketch: encoder.encode_vector(&neighborhoods.projection, vector),
    };
    append_record(&mut bytes, &record);
    table
        .append(ClusterIdentity::default(), timestamp, &[bytes.into()])
        .unwrap();
}

#[test]
fn a_bound_reaches_the_true_score_at_any_magnitude_and_excludes_unrelated_rows() {
    let mut rng = SmallRng::seed_from_u64(1);
    for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
        for (dimension, scale, offset) in [
            (1, 1.0, 0.0),
            (7, 1e-24, 0.0),
            (64, 1.0, 0.0),
            (65, 1e15, 0.0),
            (768, 1.0, 1e5),
        ] {
            let projection = Projection {
                metric,
                center: vec![if metric == Metric::L2 { offset } else { 0.01 }; dimension],
                scale: 1.0,
                max_norm: 1.0,
            };
            let mut perturb = |vector: &[f32], size: f32| -> Vec<f32> {
                vector
                    .iter()
                    .map(|value| value + size * scale * rng.random_range(-1.0..1.0))
                    .collect()
            };
            for noise in [0.0, 1e-3, 0.1, 1.0, 10.0].repeat(40) {
                let row = perturb(&vec![offset; dimension], 1.0);
                let query = perturb(&row, noise);
                let compute_score = |row: &[f32]| {
                    let distance = ExactQuery::new(metric, &query).compute_precise_distance(row);
                    (if metric == Metric::L2 {
                        distance.sqrt()
                    } else {
                        -distance
                    }) as f32
                };
                let mut encoder = SketchEncoder::default();
                let sketch = encoder.encode_vector(&projection, &row);
                let bound = RowBound {
                    key: RowKey(0),
                    shards: RowShards::new(0),
                    best_score: CenteredQuery::new(&projection, &query).bound_score(&sketch),
                };
                let case = format!("{metric:?}, dimension {dimension}, noise {noise}: {bound:?}");
                assert!(bound.can_reach(metric, compute_score(&row)), "{case}");
                if noise == 10.0 && dimension >= 64 && (offset == 0.0 || metric == Metric::L2) {
                    assert!(
                        !bound.can_reach(metric, compute_score(&perturb(&query, 5.0))),
                        "{case}"
                    );
                }
            }
        }
    }
}

#[test]
fn the_table_returns_the_version_at_the_watermark_until_it_is_evicted() {
    let rows = Matrix {
        dimension: 1,
        values: (0..100).map(|index| index as f32).collect(),
    };
    let (snapshot, collection) = load_rows(Metric::L2, &rows);
    let layout = Layout::train(
        &snapshot,
        LayoutChoices::new(2, PlacementPolicy::Neighborhood),
    )
    .0;
    let table = SketchTable::new(layout.get_id(), 0);
    let mut rng = SmallRng::seed_from_u64(2);
    let (mut ids, mut evicted_count) = (Vec::new(), 0);
    // The upsert at timestamp `number + 1` has the shard `number`.
    for number in 0..1000_usize {
        ids.push(rng.random_range(0..100).to_string());
        append_upsert(
            &table,
            (&layout, collection),
            (&ids[number], &[1.0]),
            number as u32,
            Timestamp(number as u64 + 1),
        );
        let visible_count = (number + 1).saturating_sub(rng.random_range(0..300));
        let id = rng.random_range(0..100).to_string();
        let query = SketchQuery {
            identity: ClusterIdentity::default(),
            watermark: Timestamp(visible_count as u64),
            layout: &layout,
            collection,
            vector: &[0.0],
            keys: &[RowKey::from_id(&id)],
        };
        let expected = ids[..visible_count].iter().rposition(|other| *other == id);
        let actual = table
            .bound_rows(query)
            .map(|bounds| bounds[0].shards.get_home() as usize);
        let is_evicted = actual.is_none() && expected.is_some_and(|version| version + 150 < number);
        assert!(actual == expected || is_evicted, "{actual:?}, {expected:?}");
        evicted_count += usize::from(is_evicted);

        let watermark = Timestamp(number as u64 + 2);
        assert!(
            table
                .bound_rows(SketchQuery { watermark, ..query })
                .is_none()
        );
        let identity = ClusterIdentity {
            epoch: 1,
            ..query.identity
        };
        assert!(
            table
                .bound_rows(SketchQuery { identity, ..query })
                .is_none()
        );
    }
    assert!(evicted_count > 100, "{evicted_count}");
}
