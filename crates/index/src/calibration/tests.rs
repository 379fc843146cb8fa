//! Tests of the trainer on real indexes, without the calibrator's thread.

use std::sync::Arc;

use rand::prelude::*;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
use tidegate_store::{Slot, Store};

use super::IndexCalibration;
use super::fitting::{fit_model, requires_more_strictness};
use super::model::{MAX_STRICTNESS, Objective, SearchRule, StoppingModel};
use super::queries::{SampledQuery, SearchKind};
use super::sampler::Sampler;
use super::synthetic::draw_query;
use super::trace::{Sample, SampledIndex, Tracer, compute_missed_share, list_distances};
use super::trainer::{Trainer, Urgency};
use crate::collection::CollectionIndexes;
use crate::context::EngineContext;
use crate::pipeline::tracked_index::DerivedIndex;
use crate::read::top_hits::Neighbor;
use crate::{EngineOptions, SearchCost};

const ROW_COUNT: usize = 30_000;
const DIMENSION: usize = 64;

fn draw_vector(rng: &mut StdRng) -> Vec<f32> {
    Vec::from_iter((0..DIMENSION).map(|_| rng.random_range(-1.0_f32..1.0)))
}

/// Calls `run_test` with an index whose rows lie in `topic_count` topics.
fn run_with_sampler(topic_count: usize, run_test: impl FnOnce(Sampler<'_>, &mut StdRng)) {
    let (dimension, metric) = (DIMENSION, Metric::Cosine);
    let rng = &mut StdRng::seed_from_u64(1);
    let topics = Vec::from_iter((0..topic_count).map(|_| draw_vector(rng)));
    let rows = Vec::from_iter((0..ROW_COUNT).map(|row| {
        let pairs = topics[row % topics.len()].iter().zip(draw_vector(rng));
        (
            row.to_string(),
            Vec::from_iter(pairs.map(|(value, noise)| value + 0.3 * noise)),
        )
    }));
    let upserts = rows
        .iter()
        .map(|(id, vector)| Upsert::new(id, vector, "{}"));
    let commands = [
        Operation::from_settings(CollectionSettings::new(dimension, metric)),
        Operation::from_write(Write {
            upserts: upserts.collect(),
            ..Write::default()
        }),
    ]
    .map(|operation| {
        Command {
            request_id: None,
            collection: "rows",
            operation,
        }
        .encode()
    });
    let (store, mut writer) = Store::open_in_memory();
    writer.apply_batch(Timestamp(1), &commands);
    let (snapshot, directory) = (store.pin_latest(), tempfile::tempdir().unwrap());
    let table = snapshot.find_table("rows").unwrap();
    let context = EngineContext::new(
        EngineOptions::default(),
        directory.path().into(),
        Default::default(),
    );
    let indexes = &CollectionIndexes::new(
        &Arc::new(context),
        table.get_collection(),
        Timestamp::ZERO,
        None,
        None,
    );
    indexes
        .vectors
        .structure
        .insert(&Vec::from_iter(table.scan_slots()), table, None);
    run_test(
        Sampler {
            table,
            indexes,
            partial: None,
            tree: None,
            row_count: ROW_COUNT,
        },
        rng,
    );
}

fn create_query(vector: Vec<f32>, objective: Objective) -> SampledQuery {
    SampledQuery {
        vector: vector.into(),
        k: 10,
        objective,
        match_fraction: 1.0,
        ..SampledQuery::default()
    }
}

fn draw_on_topic_query(
    sampler: Sampler<'_>,
    objective: Objective,
    rng: &mut StdRng,
) -> SampledQuery {
    let (slot, vector) = sampler.draw_row(&mut SmallRng::from_rng(rng)).unwrap();
    SampledQuery {
        excluded_slot: Some(slot),
        ..create_query(vector, objective)
    }
}

fn run_steps(calibration: &IndexCalibration, sampler: Sampler<'_>, step_count: usize) {
    for _ in 0..step_count {
        Trainer::sample_query(calibration, sampler, 0);
        let mut trainer = calibration.trainer.lock();
        trainer.update_model(calibration, sampler.row_count, 0.0);
    }
}

fn find_urgency(
    calibration: &IndexCalibration,
    row_count: usize,
    change_count: u64,
) -> Option<Urgency> {
    calibration
        .trainer
        .lock()
        .find_urgency(calibration, row_count, change_count, true)
}

/// Returns the mean recall of `queries`, and their mean number of scanned entries and scored rows.
fn measure_searches(
    calibration: &IndexCalibration,
    sampler: Sampler<'_>,
    queries: &[SampledQuery],
) -> (f32, usize) {
    let rule = calibration.get_rule(ROW_COUNT, false).unwrap();
    let (mut missed_sum, mut cost_sum) = (0.0, 0);
    for query in queries {
        let expected = sampler.find_reference(query, MAX_STRICTNESS);
        SearchCost::take_from_thread();
        let hits = sampler.search(query, &mut rule.for_objective(query.objective), &[]);
        let cost = SearchCost::take_from_thread();
        let k = if query.objective == Objective::First {
            1
        } else {
            query.k
        };
        missed_sum += compute_missed_share(&expected, k, &list_distances(&hits));
        cost_sum += cost.entry_count + cost.row_count;
    }
    (
        1.0 - missed_sum / queries.len() as f32,
        cost_sum / queries.len(),
    )
}

#[test]
fn each_model_keeps_the_recall_of_unseen_queries_and_makes_easy_ones_cheap() {
    run_with_sampler(1_000, |sampler, rng| {
        let calibration = &IndexCalibration::default();
        let easy = [(); 100].map(|()| draw_on_topic_query(sampler, Objective::All, rng));
        let hard = [(); 300].map(|()| create_query(draw_vector(rng), Objective::All));
        let small_k = [(); 200].map(|()| create_query(draw_vector(rng), Objective::First));
        let reference_cost = measure_searches(calibration, sampler, &easy).1;
        for step_count in [0, 256, 1_600] {
            run_steps(calibration, sampler, step_count);
            let recall = measure_searches(calibration, sampler, &small_k).0;
            assert!(recall >= 0.98, "the best hit has a recall of {recall}");
            let [(easy_recall, cost), (hard_recall, _)] =
                [&easy[..], &hard].map(|queries| measure_searches(calibration, sampler, queries));
            assert!(
                easy_recall.min(hard_recall) >= 0.95,
                "{easy_recall} and {hard_recall} after {step_count} steps"
            );
            assert!(
                step_count == 0 || cost < reference_cost / 5,
                "{cost} of {reference_cost}"
            );
        }
    });
}

#[test]
fn a_filter_a_large_k_or_few_samples_make_a_search_stricter() {
    run_with_sampler(10_000, |sampler, rng| {
        let mut model = fit_model(&record_samples(sampler, 256, |_| {}), 1.0, 0.0);
        let queries = [(); 100].map(|()| create_query(draw_vector(rng), Objective::All));
        let mut measure_costs = |sample_count, k, is_filtered| {
            model.sample_count = sample_count;
            let rule = SearchRule::new(Arc::new(model.clone()), ROW_COUNT);
            SearchCost::take_from_thread();
            for query in &queries {
                let rule = &mut rule.for_search(query.objective, k, is_filtered);
                sampler.search(query, rule, &[]);
            }
            let cost = SearchCost::take_from_thread();
            (cost.entry_count, cost.row_count)
        };
        let baseline = measure_costs(3_600, 10, false);
        assert_eq!(measure_costs(512, 10, false), baseline);
        let [imprecise, filtered] =
            [false, true].map(|is_filtered| measure_costs(256, 10, is_filtered));
        assert_eq!(measure_costs(256, 11, false), filtered);
        assert!(imprecise.1 > baseline.1, "{imprecise:?} and {baseline:?}");
        assert!(
            filtered.0 > imprecise.0 && filtered.1 > imprecise.1,
            "{filtered:?} and {imprecise:?}"
        );
    });
}

#[test]
fn few_searches_between_two_small_groups_miss_most_of_their_neighbors() {
    run_with_sampler(ROW_COUNT / 12, |sampler, rng| {
        let calibration = &IndexCalibration::default();
        run_steps(calibration, sampler, 1_900);
        let failures = (0..3_000).filter(|_| {
            let [first, second] =
                [(); 2].map(|()| draw_on_topic_query(sampler, Objective::All, rng).vector);
            let vector = first.iter().zip(&second).map(|(a, b)| a + b).collect();
            let query = create_query(vector, Objective::All);
            measure_searches(calibration, sampler, &[query]).0 < 0.5
        });
        let failure_count = failures.count();
        assert!(failure_count <= 6, "{failure_count} of 3,000 searches");
    });
}

#[test]
fn a_best_hit_is_found_in_the_farther_of_two_topics() {
    run_with_sampler(20, |sampler, rng| {
        let calibration = &IndexCalibration::default();
        run_steps(calibration, sampler, 800);
        let queries = [(); 300].map(|()| {
            let row = rng.random_range(0..ROW_COUNT / 2);
            let [best, sibling, other] = [0, 20, 1].map(|offset| {
                sampler
                    .table
                    .read_vector(Slot::from_index(row + offset))
                    .unwrap()
            });
            let values = (0..DIMENSION).map(|index| {
                0.45 * best[index] + 0.55 * other[index] + 2.0 * (best[index] - sibling[index])
            });
            create_query(values.collect(), Objective::First)
        });
        let recall = measure_searches(calibration, sampler, &queries).0;
        assert!(recall >= 0.99, "the best hit has a recall of {recall}");
    });
}

#[test]
fn searches_with_a_bound_from_another_shard_find_the_rows_within_it() {
    run_with_sampler(1_000, |sampler, rng| {
        let calibration = &IndexCalibration::default();
        run_steps(calibration, sampler, 1_100);
        for hit_count in [1, 5] {
            let queries = [(); 400].map(|()| {
                let query = create_query(draw_vector(rng), Objective::Bounded);
                let distance_bound = Some(sampler.find_reference(&query, 1.0)[hit_count].distance);
                SampledQuery {
                    distance_bound,
                    ..query
                }
            });
            let recall = measure_searches(calibration, sampler, &queries).0;
            let missed_share_of_k = (1.0 - recall) * hit_count as f32 / 10.0;
            assert!(
                missed_share_of_k < 0.01,
                "recall {recall} of {hit_count} rows"
            );
        }
    });
}

#[test]
fn real_searches_that_miss_the_recall_are_reported_and_tighten_the_rule() {
    run_with_sampler(10_000, |sampler, rng| {
        let fitted = IndexCalibration::default();
        run_steps(&fitted, sampler, 256);
        // A saved model by which the first round suffices for any search.
        let mut model = StoppingModel::clone(&fitted.get_model().unwrap());
        model
            .predictors
            .iter_mut()
            .for_each(|predictor| predictor.limit = 10.0);
        model.sample_count = 10_000;
        for (objective, kind) in [
            (Objective::All, SearchKind::Top10),
            (Objective::First, SearchKind::SmallK),
        ] {
            let calibration = &IndexCalibration::default();
            calibration.restore_model(model.clone());
            let queries = [(); 150].map(|()| create_query(draw_vector(rng), objective));
            let is_tightened = queries.iter().any(|query| {
                calibration.queues[kind as usize].offer_query(|| query.clone());
                run_steps(calibration, sampler, 3);
                calibration.get_model().unwrap().strictness > 1.0
            });
            let recall = calibration.get_recall(kind).unwrap();
            assert!(is_tightened && recall < 0.93, "{kind:?}: recall {recall}");
            assert_eq!(
                find_urgency(calibration, ROW_COUNT, 0),
                Some(Urgency::Rate(1.0))
            );
            run_steps(calibration, sampler, 256);
            let recall = measure_searches(calibration, sampler, &queries).0;
            assert!(recall >= 0.95, "{kind:?}: recall {recall}");
        }
    });
}

/// Returns synthetic samples, whose expected hits have passed through `change_hit`.
fn record_samples(
    sampler: Sampler<'_>,
    count: usize,
    change_hit: impl Fn(&mut Neighbor),
) -> Vec<Sample> {
    let tracer = Tracer {
        index: &sampler,
        model: None,
        strictness: 1.0,
    };
    let rng = &mut SmallRng::seed_from_u64(1);
    Vec::from_iter((0..count).map(|_| {
        let query = draw_query(&sampler, rng).unwrap();
        let mut expected = sampler.find_reference(&query, 1.0);
        expected.iter_mut().for_each(&change_hit);
        tracer.record_sample(&query, &expected, rng)
    }))
}

#[test]
fn extra_recall_is_reached_by_hard_searches() {
    run_with_sampler(10_000, |sampler, rng| {
        let samples = record_samples(sampler, 1_500, |_| {});
        let queries = [(); 500].map(|()| create_query(draw_vector(rng), Objective::All));
        let [plain, raised] = [0.0, 0.02].map(|extra_recall| {
            let calibration = &IndexCalibration::default();
            calibration.restore_model(fit_model(&samples, 1.0, extra_recall));
            measure_searches(calibration, sampler, &queries).0
        });
        assert!(
            plain >= 0.95 && raised >= 0.97 && raised > plain + 0.004,
            "{plain} and {raised}"
        );
    });
}

#[test]
fn unreachable_recall_raises_the_strictness_until_searches_are_exact() {
    run_with_sampler(100, |sampler, _| {
        // These neighbors are nearer than any row that the index returns.
        let samples = record_samples(sampler, 64, |hit| hit.distance -= 1.0);
        let mut model = fit_model(&samples, 1.0, 0.0);
        while requires_more_strictness(&model, &samples) {
            model = fit_model(&samples, 2.0 * model.strictness, 0.0);
        }
        let calibration = IndexCalibration::default();
        calibration.restore_model(model);
        assert!(calibration.get_rule(ROW_COUNT, false).is_none());
    });
}

#[test]
fn a_restored_model_needs_no_samples_until_the_index_changes() {
    run_with_sampler(100, |sampler, _| {
        let [fitted, restored] = &<[IndexCalibration; 2]>::default();
        run_steps(fitted, sampler, 256);
        restored.restore_model(StoppingModel::clone(&fitted.get_model().unwrap()));
        for (row_count, change_count, expected) in [
            (ROW_COUNT, 0, None),
            (ROW_COUNT, 1_000, Some(Urgency::Rate(0.0))),
            (ROW_COUNT / 2, 0, Some(Urgency::Rate(1.0))),
            (ROW_COUNT * 2, 0, Some(Urgency::Rate(1.0))),
            (ROW_COUNT * 3, 0, Some(Urgency::Uncalibrated)),
        ] {
            assert_eq!(find_urgency(restored, row_count, change_count), expected);
        }
        let rules = [2, 3].map(|factor| restored.get_rule(factor * ROW_COUNT, false).unwrap());
        assert!(matches!(
            rules,
            [
                SearchRule::Predicted { margin: 2.0, .. },
                SearchRule::Reference { .. }
            ]
        ));
        assert!(restored.get_rule(3 * ROW_COUNT, true).is_none());
    });
}

#[test]
fn many_searches_make_an_imprecise_model_urgent_and_several_threads_can_sample_it() {
    run_with_sampler(100, |sampler, _| {
        let calibration = &IndexCalibration::default();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| run_steps(calibration, sampler, 64));
            }
        });
        assert_eq!(calibration.get_model().unwrap().sample_count, 256);
        (0..10_000).for_each(|_| calibration.record_search());
        calibration.trainer.lock().record_poll(ROW_COUNT, 0);
        for expected in [Urgency::Uncalibrated, Urgency::Rate(1.0)] {
            calibration.trainer.lock().record_poll(ROW_COUNT, 10_000);
            assert_eq!(find_urgency(calibration, ROW_COUNT, 0), Some(expected));
        }
    });
}

#[test]
fn only_a_large_or_often_searched_index_is_sampled() {
    let find_urgency = |is_eager: bool, search_count: usize| {
        let calibration = IndexCalibration::default();
        (0..search_count).for_each(|_| calibration.record_search());
        calibration
            .trainer
            .lock()
            .find_urgency(&calibration, 100_000, 0, is_eager)
    };
    assert_eq!(find_urgency(true, 0), Some(Urgency::Uncalibrated));
    assert_eq!(find_urgency(false, 100), None);
    assert_eq!(find_urgency(false, 1_000), Some(Urgency::Uncalibrated));
}
