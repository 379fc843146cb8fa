//! Rounds a vector to 4 bits a component, and bounds its score from the result.
//!
//! The arithmetic is in float64, in which no float32 vector overflows or underflows.

use std::array::from_fn;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidegate_core::Metric;
use tidegate_kernels::run_vectorized;
use tidegate_placement::Projection;

/// The codes 0 to 15 stand for multiples of the step around this.
const MIDDLE_CODE: f64 = 7.5;
/// Exceeds the relative rounding error of a float32 score of 4,096 components.
const SCORE_TOLERANCE: f64 = 1e-3;
const LANE_COUNT: usize = 8;

type Components = SmallVec<[f64; 128]>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Sketch<'a> {
    step: f32,
    /// At least the distance from the rounded vector to the true one.
    error: f32,
    /// The first half of the components in the low bits, and the second in the high bits.
    codes: &'a [u8],
}

/// Keeps the buffers of successive sketches.
#[derive(Default)]
pub(crate) struct SketchEncoder {
    components: Components,
    codes: Vec<u8>,
}

impl SketchEncoder {
    pub fn encode_vector(&mut self, projection: &Projection, vector: &[f32]) -> Sketch<'_> {
        center_vector(projection, vector, &mut self.components);
        let max_magnitude = self
            .components
            .iter()
            .fold(0.0, |max, value| value.abs().max(max));
        let step = ((max_magnitude / (MIDDLE_CODE + 0.5)) as f32).max(f32::MIN_POSITIVE);
        let inverse_step = f64::from(step).recip();
        let round = |value: &f64| ((value * inverse_step + MIDDLE_CODE + 0.5) as u8).min(15);
        let (low, high) = self.components.split_at(self.components.len() / 2);
        self.codes.clear();
        self.codes.extend(
            low.iter()
                .zip(high)
                .map(|(low, high)| round(low) | round(high) << 4),
        );
        let mut sketch = Sketch {
            step,
            error: 0.0,
            codes: &self.codes,
        };
        let mut error = sketch.measure_distance(&self.components);
        if projection.metric == Metric::Dot {
            error += SCORE_TOLERANCE * compute_length(vector);
        }
        sketch.error = (error as f32).next_up();
        sketch
    }
}

impl Sketch<'_> {
    fn measure_distance(&self, components: &[f64]) -> f64 {
        self.sum_terms(components, |rounded, value| {
            (rounded - value) * (rounded - value)
        })
        .sqrt()
    }

    /// Sums `compute_term` over each rounded component and the same one of `components`.
    fn sum_terms(&self, components: &[f64], compute_term: impl Fn(f64, f64) -> f64) -> f64 {
        let decode = |code: u8| (f64::from(code) - MIDDLE_CODE) * f64::from(self.step);
        let add_pair = |code: u8, low, high| {
            compute_term(decode(code & 15), low) + compute_term(decode(code >> 4), high)
        };
        let (low, high) = components.split_at(self.codes.len());
        run_vectorized(
            #[inline(always)]
            || {
                let code_chunks = self.codes.as_chunks::<LANE_COUNT>().0;
                let [low_chunks, high_chunks] =
                    [low, high].map(|half| half.as_chunks::<LANE_COUNT>().0);
                let mut lanes = [0.0; LANE_COUNT];
                for ((codes, low), high) in code_chunks.iter().zip(low_chunks).zip(high_chunks) {
                    lanes =
                        from_fn(|lane| lanes[lane] + add_pair(codes[lane], low[lane], high[lane]));
                }
                (code_chunks.len() * LANE_COUNT..low.len())
                    .map(|index| add_pair(self.codes[index], low[index], high[index]))
                    .chain(lanes)
                    .sum()
            },
        )
    }
}

/// A query in the space of the sketches.
pub(super) struct CenteredQuery {
    metric: Metric,
    components: Components,
    length: f64,
}

impl CenteredQuery {
    pub fn new(projection: &Projection, vector: &[f32]) -> Self {
        let mut components = Components::new();
        center_vector(projection, vector, &mut components);
        Self {
            metric: projection.metric,
            components,
            length: compute_length(vector),
        }
    }

    /// Returns a score that the row of `sketch` cannot beat.
    pub fn bound_score(&self, sketch: &Sketch<'_>) -> f64 {
        let (error, underflow) = (f64::from(sketch.error), f64::from(f32::MIN_POSITIVE));
        let get_min_distance = || (sketch.measure_distance(&self.components) - error).max(0.0);
        match self.metric {
            Metric::L2 => get_min_distance() * (1.0 - SCORE_TOLERANCE) - underflow,
            Metric::Cosine => 1.0 - get_min_distance().powi(2) / 2.0 + SCORE_TOLERANCE,
            Metric::Dot => {
                let dot = sketch.sum_terms(&self.components, |rounded, value| rounded * value);
                dot + self.length * error + underflow
            }
        }
    }
}

/// Removes what the rows have in common, which would take up the codes' range. Pads the result to an
/// even length.
fn center_vector(projection: &Projection, vector: &[f32], components: &mut Components) {
    let (factor, center_factor) = match projection.metric {
        Metric::L2 => (1.0, 1.0),
        Metric::Cosine => (compute_length(vector).recip(), 1.0),
        Metric::Dot => (1.0, 0.0),
    };
    let pairs = vector.iter().zip(&projection.center);
    components.clear();
    components
        .extend(pairs.map(|(&value, &center)| {
            f64::from(value) * factor - f64::from(center) * center_factor
        }));
    components.resize(vector.len().next_multiple_of(2), 0.0);
}

fn compute_length(vector: &[f32]) -> f64 {
    let squares = vector.iter().map(|&value| f64::from(value).powi(2));
    squares.sum::<f64>().sqrt()
}
