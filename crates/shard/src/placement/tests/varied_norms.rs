//! Rows whose shard the weights of a query do not predict.

use tidegate_placement::ShardDistance;

use super::*;
use crate::Placement;

const DIMENSION: usize = 256;

/// Generates vectors around 64 topics, which form groups with a common offset each.
struct TopicGenerator {
    rng: SmallRng,
    group_means: Vec<Vec<f32>>,
    topics: Vec<Vec<f32>>,
}

fn add_noise(rng: &mut SmallRng, center: &[f32], noise: f32) -> Vec<f32> {
    Vec::from_iter(
        center
            .iter()
            .map(|value| value + rng.random_range(-noise..=noise)),
    )
}

fn collect_rows(values: impl Iterator<Item = f32>) -> Matrix {
    Matrix {
        dimension: DIMENSION,
        values: values.collect(),
    }
}

impl TopicGenerator {
    fn new(group_count: usize, group_offset: f32) -> Self {
        let mut rng = SmallRng::seed_from_u64(1);
        let group_means = Vec::from_iter(
            (0..group_count).map(|_| add_noise(&mut rng, &[0.0; DIMENSION], group_offset)),
        );
        let means = group_means.iter().cycle().take(64);
        let topics = Vec::from_iter(means.map(|mean| add_noise(&mut rng, mean, 1.0)));
        Self {
            rng,
            group_means,
            topics,
        }
    }

    /// Returns `row_count` rows, each multiplied by a result of `draw_scale`.
    fn generate_rows(
        &mut self,
        row_count: usize,
        draw_scale: impl Fn(&mut SmallRng) -> f32,
    ) -> Matrix {
        collect_rows((0..row_count).flat_map(|_| {
            let topic = &self.topics[self.rng.random_range(0..self.topics.len())];
            let scale = draw_scale(&mut self.rng);
            add_noise(&mut self.rng, topic, 1.2)
                .into_iter()
                .map(move |value| scale * value)
        }))
    }

    /// Returns `row_count` rows near the mean of the first group.
    fn generate_central_rows(&mut self, row_count: usize) -> Matrix {
        collect_rows(
            (0..row_count).flat_map(|_| add_noise(&mut self.rng, &self.group_means[0], 0.05)),
        )
    }
}

impl Fixture {
    /// Adds `rows` without training again.
    fn insert_rows(&mut self, rows: Matrix) {
        let layout = self.prober.get_layout();
        self.row_shards
            .extend(assign_rows(layout, self.collection, &rows));
        self.rows.values.extend(rows.values);
    }
}

/// Asserts that the first searches after the insertion of `hubs` keep their recall, at no more cost.
#[track_caller]
fn assert_hubs_are_found(mut generator: TopicGenerator, metric: Metric, k: usize, hubs: Matrix) {
    let mut fixture = Fixture::train(metric, generator.generate_rows(4000, |_| 1.0));
    fixture.k = k;
    let hub_count = fixture
        .row_shards
        .iter()
        .filter(|shards| shards.is_hub())
        .count();
    assert!(hub_count <= 20, "{hub_count} ordinary rows are hubs");
    fixture.run_searches(&generator.generate_rows(2000, |_| 1.0), None);
    fixture.insert_rows(hubs);
    let (shard_count, recall) = fixture.run_searches(&generator.generate_rows(300, |_| 1.0), None);
    assert!(
        shard_count < 3.0 && recall >= 0.98,
        "{shard_count} shards, recall {recall}"
    );
}

#[test]
fn new_long_rows_are_found_under_dot() {
    for (k, hub_count, scale) in [(10, 100, 4.0), (1, 1, 30.0)] {
        let mut generator = TopicGenerator::new(1, 0.0);
        let hubs = generator.generate_rows(hub_count, |_| scale);
        assert_hubs_are_found(generator, Metric::Dot, k, hubs);
    }
}

#[test]
fn new_long_rows_orthogonal_to_every_topic_are_found_under_dot() {
    let mut generator = TopicGenerator::new(1, 2.0);
    let topic_dimension = DIMENSION * 3 / 4;
    for topic in &mut generator.topics {
        topic[topic_dimension..].fill(0.0);
    }
    let hubs = collect_rows((0..100).flat_map(|_| {
        let mut vector = add_noise(&mut generator.rng, &[0.0; DIMENSION], 60.0);
        vector[..topic_dimension].fill(0.0);
        vector
    }));
    assert_hubs_are_found(generator, Metric::Dot, 1, hubs);
}

#[test]
fn new_rows_near_zero_are_found_under_l2() {
    let mut generator = TopicGenerator::new(1, 0.0);
    let hubs = generator.generate_central_rows(20);
    assert_hubs_are_found(generator, Metric::L2, 10, hubs);
}

#[test]
fn one_new_row_near_zero_is_the_best_hit_under_l2() {
    let mut generator = TopicGenerator::new(1, 0.0);
    let hubs = generator.generate_central_rows(1);
    assert_hubs_are_found(generator, Metric::L2, 1, hubs);
}

#[test]
fn new_rows_near_the_mean_are_found_under_cosine() {
    let mut generator = TopicGenerator::new(1, 4.0);
    let hubs = generator.generate_central_rows(20);
    assert_hubs_are_found(generator, Metric::Cosine, 10, hubs);
}

#[test]
fn new_rows_near_the_mean_of_half_of_the_topics_are_found() {
    let mut generator = TopicGenerator::new(2, 1.5);
    let hubs = generator.generate_central_rows(20);
    assert_hubs_are_found(generator, Metric::L2, 10, hubs);
}

#[test]
fn every_row_is_the_best_hit_for_its_own_vector() {
    let rows = TopicGenerator::new(1, 0.0)
        .generate_rows(4000, |rng| 10_f32.powf(rng.random_range(-1.0..1.0)));
    let mut fixture = Fixture::train(Metric::L2, rows);
    fixture.k = 1;
    let Placement::Neighborhood(trained) = fixture
        .prober
        .get_layout()
        .get_placement(fixture.collection)
    else {
        panic!("the collection is placed by hash");
    };
    let mut neighborhoods = trained.clone();
    for overlap in [None, Some(ShardDistance::from_share(0.125))] {
        neighborhoods.overlap = overlap;
        let mut layout = Layout::new(1, SHARD_COUNT);
        layout.set_placement(
            fixture.collection,
            Placement::Neighborhood(neighborhoods.clone()),
        );
        fixture.row_shards = assign_rows(&layout, fixture.collection, &fixture.rows);
        fixture.prober = Prober::new(Arc::new(layout));
        assert_eq!(
            fixture.run_searches(&fixture.rows, None).1,
            1.0,
            "overlap {overlap:?}"
        );
    }
}
