//! Logistic regression of a missed share on the features of a search.

use serde::{Deserialize, Serialize};

use crate::stopping::{FEATURE_COUNT, Features};

/// The features and a constant.
const INPUT_COUNT: usize = FEATURE_COUNT + 1;
const MIN_OBSERVATION_COUNT: usize = 32;
const MAX_ITERATION_COUNT: usize = 25;
/// The fit ends when no weight changes by more than the minimum. The maximum keeps it from diverging.
const MIN_STEP: f64 = 0.01;
const MAX_STEP: f64 = 1.5;
/// The penalty on the squared weights of the standardized features.
const RIDGE_PENALTY: f64 = 0.1;
/// The missed shares are raised by this much in all, so that samples without a miss give a finite fit.
const PRIOR_MISS_SUM: f32 = 0.02;
/// An observation with this prediction has half the weight of one near zero. Only low predictions
/// end a search, so they must be the most accurate.
const HALF_WEIGHT_PREDICTION: f32 = 0.1;
/// Predictions extend beyond the observed range of a feature by this share of it, plus a constant.
const RANGE_MARGIN: f32 = 0.15;
const MIN_RANGE_MARGIN: f32 = 0.05;

type Inputs = [f32; INPUT_COUNT];
/// The rows of a linear system, each followed by its right-hand side.
type LinearSystem = [[f64; INPUT_COUNT + 1]; INPUT_COUNT];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Regression {
    weights: Features,
    bias: f32,
    min_features: Features,
    max_features: Features,
}

impl Regression {
    /// Fits `observations` of features and a missed share. Returns `None` if they are too few.
    pub fn fit(observations: &[(&Features, f32)]) -> Option<Self> {
        if observations.len() < MIN_OBSERVATION_COUNT {
            return None;
        }
        let count = observations.len() as f32;
        let iter_values = |index: usize| observations.iter().map(move |pair| pair.0[index]);
        let means: Features = std::array::from_fn(|index| iter_values(index).sum::<f32>() / count);
        let scales: Features = std::array::from_fn(|index| {
            let squares = iter_values(index).map(|value| (value - means[index]).powi(2));
            ((squares.sum::<f32>() / count).sqrt() + MIN_RANGE_MARGIN).recip()
        });
        let standardized = Vec::from_iter(observations.iter().map(|&(features, missed_share)| {
            let inputs = std::array::from_fn(|index| match features.get(index) {
                Some(value) => (value - means[index]) * scales[index],
                None => 1.0,
            });
            (inputs, missed_share + PRIOR_MISS_SUM / count)
        }));
        let solution = find_weights(&standardized);
        let weights: Features = std::array::from_fn(|index| solution[index] * scales[index]);
        let ranges: [_; FEATURE_COUNT] = std::array::from_fn(|index| {
            let min = iter_values(index).fold(f32::INFINITY, f32::min);
            let max = iter_values(index).fold(f32::NEG_INFINITY, f32::max);
            let margin = RANGE_MARGIN * (max - min) + MIN_RANGE_MARGIN;
            (min - margin, max + margin)
        });
        let bias = solution[FEATURE_COUNT] - sum_products(&weights, &means);
        bias.is_finite().then(|| Self {
            weights,
            bias,
            min_features: ranges.map(|range| range.0),
            max_features: ranges.map(|range| range.1),
        })
    }

    /// Returns the expected missed share, or `None` if a feature is unlike all observations.
    pub fn predict(&self, features: &Features) -> Option<f32> {
        let ranges = self.min_features.iter().zip(&self.max_features);
        let mut pairs = ranges.zip(features);
        pairs
            .all(|((min, max), value)| (min..=max).contains(&value))
            .then(|| compute_sigmoid(self.bias + sum_products(&self.weights, features)))
    }
}

fn sum_products<const N: usize>(left: &[f32; N], right: &[f32; N]) -> f32 {
    left.iter()
        .zip(right)
        .map(|(left, right)| left * right)
        .sum()
}

fn compute_sigmoid(logit: f32) -> f32 {
    // The limit keeps subnormal numbers, which are slow, out of the fit.
    (1.0 + (-logit).min(25.0).exp()).recip()
}

/// Returns the weights that fit `observations`, by iteratively reweighted least squares.
fn find_weights(observations: &[(Inputs, f32)]) -> Inputs {
    let mut weights = [0.0; INPUT_COUNT];
    weights[FEATURE_COUNT] = -2.0;
    for _ in 0..MAX_ITERATION_COUNT {
        let (mut hessian, mut gradient) = ([[0.0; INPUT_COUNT]; INPUT_COUNT], [0.0; INPUT_COUNT]);
        for (inputs, missed_share) in observations {
            let prediction = compute_sigmoid(sum_products(&weights, inputs));
            let weight = HALF_WEIGHT_PREDICTION / (HALF_WEIGHT_PREDICTION + prediction);
            let error = f64::from(weight * (missed_share - prediction));
            let curvature = f64::from(weight * prediction * (1.0 - prediction));
            let inputs = inputs.map(f64::from);
            for ((row, sum), input) in hessian.iter_mut().zip(&mut gradient).zip(inputs) {
                *sum += error * input;
                for (sum, other) in row.iter_mut().zip(&inputs) {
                    *sum += curvature * input * other;
                }
            }
        }
        let step = solve_system(std::array::from_fn(|index| {
            let mut row = [gradient[index]; INPUT_COUNT + 1];
            row[..INPUT_COUNT].copy_from_slice(&hessian[index]);
            row[index] += RIDGE_PENALTY;
            if index < FEATURE_COUNT {
                row[INPUT_COUNT] -= RIDGE_PENALTY * f64::from(weights[index]);
            }
            row
        }));
        let length = step.iter().fold(0.0, |max, value| value.abs().max(max));
        for (weight, step) in weights.iter_mut().zip(step) {
            *weight += (step * (MAX_STEP / length).min(1.0)) as f32;
        }
        if length < MIN_STEP {
            break;
        }
    }
    weights
}

/// Solves a positive definite `system` by Gauss-Jordan elimination.
fn solve_system(mut system: LinearSystem) -> [f64; INPUT_COUNT] {
    for pivot in 0..INPUT_COUNT {
        let pivot_row = system[pivot].map(|value| value / system[pivot][pivot]);
        for row in &mut system {
            *row = std::array::from_fn(|column| row[column] - row[pivot] * pivot_row[column]);
        }
        system[pivot] = pivot_row;
    }
    system.map(|row| row[INPUT_COUNT])
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn fit_outcomes(get_probability: impl Fn(&Features) -> f32) -> (Vec<Features>, Regression) {
        let rng = &mut StdRng::seed_from_u64(1);
        let features = Vec::from_iter((0..20_000).map(|_| {
            let mut features: Features = std::array::from_fn(|_| rng.random_range(2.0..4.0));
            // Constant and duplicate features must not make the system singular.
            (features[2], features[3]) = (7.0, features[0]);
            features
        }));
        let observations = features.iter().map(|features| {
            (
                features,
                f32::from(rng.random::<f32>() < get_probability(features)),
            )
        });
        let regression = Regression::fit(&Vec::from_iter(observations)).unwrap();
        (features, regression)
    }

    #[test]
    fn predicts_the_probabilities_only_within_the_observed_ranges() {
        let get_probability =
            |features: &Features| compute_sigmoid(2.0 * features[0] - features[1] - 5.0);
        let (mut features, regression) = fit_outcomes(get_probability);
        for features in &features[..100] {
            let ratio = regression.predict(features).unwrap() / get_probability(features);
            assert!((0.6..1.6).contains(&ratio), "the ratio is {ratio}");
        }
        features[0][5] = 5.0;
        assert_eq!(regression.predict(&features[0]), None);
    }

    #[test]
    fn uniform_outcomes_give_a_finite_fit() {
        for expected in [0.0, 1.0] {
            let (features, regression) = fit_outcomes(|_| expected);
            let prediction = regression.predict(&features[0]).unwrap();
            assert!((prediction - expected).abs() < 0.001, "{prediction}");
        }
    }
}
