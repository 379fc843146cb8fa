//! The nodes' int8 codes, and the distances that build and search the graph.
//!
//! | Metric | Code | Between nodes | From a query |
//! |---|---|---|---|
//! | `l2` | vector − center | squared Euclidean | the same |
//! | `cosine` | unit vector − center | squared Euclidean | the same |
//! | `dot` | vector | squared Euclidean after `x → x / |x|²` | negated dot product |
//!
//! The inversion under `dot` (the Möbius transformation of Zhou et al., 2019) makes the long
//! vectors, which win most searches, neighbors of each other, and still links the short ones.
//!
//! The center is the mean of the first batch. It only improves precision: whenever a Euclidean
//! estimate is too small for the codes to resolve, as among near-duplicates or far from the center,
//! it is recomputed from the float32 vectors.

use std::sync::OnceLock;

use tidegate_core::Metric;
use tidegate_kernels::{QuantizedQuery, QuantizedRows, compute_dot, compute_squared_l2, normalize};

use super::fingerprints::Fingerprint;
use super::layer::MAX_DEGREE;
use crate::vector_index::{Reranker, VectorSource};

/// Above this many squared quantization steps, a squared distance has a standard error under 2%.
const RESOLVED_SQUARED_STEPS: f32 = 1700.0;

/// Rounding adds 1/6 squared step a dimension to a squared distance. This keeps that near 4%.
const RESOLVED_SQUARED_STEPS_PER_DIMENSION: f32 = 4.0;

/// Unit vectors within this squared distance have cosines that float32 cannot tell apart.
const COSINE_RESOLUTION: f32 = 4e-7;

const CENTER_SAMPLE_LENGTH: usize = 1024;

/// The code of a query or node that distances are measured from. Reuse it to avoid allocation.
#[derive(Default)]
pub(super) struct CodeBuffer {
    code: QuantizedQuery,
    values: Vec<f32>,
}

/// The codes of the nodes, by slot.
pub(super) struct Codes {
    metric: Metric,
    dimension: f32,
    rows: QuantizedRows,
    center: OnceLock<Vec<f32>>,
}

impl Codes {
    pub(super) fn new(dimension: usize, metric: Metric) -> Self {
        let code_metric = if metric == Metric::Dot {
            Metric::Dot
        } else {
            Metric::L2
        };
        Self {
            metric,
            dimension: dimension as f32,
            rows: QuantizedRows::new(code_metric, dimension),
            center: OnceLock::new(),
        }
    }

    /// Reserves the slots through `max_slot`, and on the first call centers the codes on `slots`.
    pub(super) fn prepare_slots(&self, slots: &[u32], max_slot: u32, vectors: &dyn VectorSource) {
        self.rows.reserve_rows(max_slot as usize + 1);
        if self.metric != Metric::Dot {
            self.center
                .get_or_init(|| self.compute_center(slots, vectors));
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.rows.get_memory_bytes()
    }

    #[inline]
    pub(super) fn prefetch_code(&self, slot: u32) {
        self.rows.prefetch_row(slot as usize);
    }

    /// Encodes `vector` into `buffer`.
    pub(super) fn encode_vector(&self, vector: &[f32], buffer: &mut CodeBuffer) {
        self.copy_normalized(vector, &mut buffer.values);
        for (value, center) in buffer
            .values
            .iter_mut()
            .zip(self.center.get().into_iter().flatten())
        {
            *value -= center;
        }
        self.rows.encode_query(&buffer.values, &mut buffer.code);
    }

    /// Encodes `vector` into `slot`.
    pub(super) fn store_vector(&self, slot: u32, vector: &[f32], buffer: &mut CodeBuffer) {
        self.encode_vector(vector, buffer);
        self.rows.store_query(slot as usize, &buffer.code);
    }

    /// Returns the fingerprint that a query for `vector` has.
    pub(super) fn compute_fingerprint(
        &self,
        vector: &[f32],
        buffer: &mut CodeBuffer,
    ) -> Fingerprint {
        self.copy_normalized(vector, &mut buffer.values);
        Fingerprint::new(&buffer.values)
    }

    /// Returns the node in `slot` as a target.
    pub(super) fn load_node<'a>(
        &'a self,
        slot: u32,
        vectors: &'a dyn VectorSource,
        buffer: &'a mut CodeBuffer,
    ) -> Target<'a> {
        self.rows.load_query(slot as usize, &mut buffer.code);
        self.create_target(&buffer.code, Origin::Node { slot, vectors })
    }

    /// Returns the query of `reranker`, already encoded in `buffer`, as a target.
    pub(super) fn load_query<'a>(
        &'a self,
        buffer: &'a CodeBuffer,
        reranker: &'a dyn Reranker,
    ) -> Target<'a> {
        self.create_target(&buffer.code, Origin::Query(reranker))
    }

    /// Converts a distance from the reranker to the unit of a query's distances.
    pub(super) fn convert_reranker_distance(&self, distance: f32) -> f32 {
        match self.metric {
            Metric::Cosine => 2.0 + 2.0 * distance,
            Metric::Dot | Metric::L2 => distance,
        }
    }

    fn create_target<'a>(&'a self, code: &'a QuantizedQuery, origin: Origin<'a>) -> Target<'a> {
        // A node near enough to matter has about the same step as the target.
        let squared_steps =
            RESOLVED_SQUARED_STEPS + RESOLVED_SQUARED_STEPS_PER_DIMENSION * self.dimension;
        let exact_threshold = squared_steps * code.get_step().powi(2);
        Target {
            codes: self,
            code,
            origin,
            exact_threshold,
        }
    }

    fn copy_normalized(&self, vector: &[f32], output: &mut Vec<f32>) {
        vector.clone_into(output);
        if self.metric == Metric::Cosine {
            normalize(output);
        }
    }

    fn compute_center(&self, slots: &[u32], vectors: &dyn VectorSource) -> Vec<f32> {
        let sample = slots
            .iter()
            .step_by(slots.len().div_ceil(CENTER_SAMPLE_LENGTH));
        let weight = (sample.len() as f32).recip();
        let (mut center, mut vector) = (Vec::new(), Vec::new());
        for &slot in sample {
            self.copy_normalized(vectors.get_vector(slot), &mut vector);
            center.resize(vector.len(), 0.0);
            for (sum, value) in center.iter_mut().zip(&vector) {
                *sum += weight * value;
            }
        }
        center
    }
}

/// What a target is, and where its exact distances come from.
#[derive(Clone, Copy)]
enum Origin<'a> {
    Node {
        slot: u32,
        vectors: &'a dyn VectorSource,
    },
    Query(&'a dyn Reranker),
}

/// A query or node that distances are measured from.
#[derive(Clone, Copy)]
pub(super) struct Target<'a> {
    codes: &'a Codes,
    code: &'a QuantizedQuery,
    origin: Origin<'a>,
    /// Euclidean estimates at or below this are recomputed in float32.
    exact_threshold: f32,
}

impl Target<'_> {
    #[inline]
    pub(super) fn prefetch_code(&self, slot: u32) {
        self.codes.prefetch_code(slot);
    }

    /// Returns the distances to at most [`MAX_DEGREE`] `slots`, padded with zeros.
    #[inline]
    pub(super) fn compute_distances(&self, slots: &[u32]) -> [f32; MAX_DEGREE] {
        let mut distances = [0.0; MAX_DEGREE];
        let rows = &self.codes.rows;
        rows.estimate_distances(self.code, slots, &mut distances[..slots.len()]);
        let pairs = distances.iter_mut().zip(slots);
        match (self.codes.metric, self.origin) {
            (Metric::Dot, Origin::Query(_)) => {}
            (Metric::Dot, Origin::Node { .. }) => pairs.for_each(|(distance, &slot)| {
                let (a, b) = (
                    self.code.get_squared_norm(),
                    rows.get_squared_norm(slot as usize),
                );
                let euclidean = self.refine_estimate(slot, a + b + 2.0 * *distance);
                // Dividing by the larger norm first cannot overflow.
                *distance =
                    euclidean / a.max(b).max(f32::MIN_POSITIVE) / a.min(b).max(f32::MIN_POSITIVE);
            }),
            _ => pairs
                .for_each(|(distance, &slot)| *distance = self.refine_estimate(slot, *distance)),
        }
        distances
    }

    /// Returns whether this is a node that every query scores like the one `distance` away in `slot`.
    pub(super) fn is_duplicate_of(&self, slot: u32, distance: f32) -> bool {
        let Origin::Node {
            slot: own_slot,
            vectors,
        } = self.origin
        else {
            return false;
        };
        // Squared distances between tiny vectors underflow to zero, so compare the values.
        distance <= COSINE_RESOLUTION
            && (self.codes.metric == Metric::Cosine
                || vectors.get_vector(own_slot) == vectors.get_vector(slot))
    }

    /// Returns the standard error of `distance`, which was computed from this query to `slot`.
    pub(super) fn estimate_error(&self, slot: u32, distance: f32) -> f32 {
        // Rounding is uniform within a step, so its variance is 1/12 squared step.
        let (rows, index) = (&self.codes.rows, slot as usize);
        let [query_noise, row_noise] =
            [self.code.get_step(), rows.get_step(index)].map(|step| step / 12f32.sqrt());
        match self.codes.metric {
            Metric::Dot => {
                query_noise * rows.get_squared_norm(index).sqrt()
                    + row_noise * self.code.get_squared_norm().sqrt()
            }
            _ if distance > self.exact_threshold => {
                let variance = query_noise.powi(2) + row_noise.powi(2);
                2.0 * distance.sqrt() * variance.sqrt() + self.codes.dimension * variance / 2.0
            }
            Metric::Cosine => COSINE_RESOLUTION,
            Metric::L2 => distance * f32::EPSILON,
        }
    }

    /// Returns the squared Euclidean distance to `slot`, which is `estimate` if that is precise.
    #[inline]
    fn refine_estimate(&self, slot: u32, estimate: f32) -> f32 {
        if estimate > self.exact_threshold {
            return estimate;
        }
        self.compute_exact_distance(slot)
            .unwrap_or(estimate)
            .max(0.0)
    }

    /// Returns the squared Euclidean distance to `slot`, or `None` if a query cannot see that row.
    #[inline(never)]
    fn compute_exact_distance(&self, slot: u32) -> Option<f32> {
        let (a, b) = match self.origin {
            Origin::Query(reranker) => {
                return Some(
                    self.codes
                        .convert_reranker_distance(reranker.compute_distance(slot)?),
                );
            }
            Origin::Node {
                slot: own_slot,
                vectors,
            } => (vectors.get_vector(own_slot), vectors.get_vector(slot)),
        };
        if self.codes.metric != Metric::Cosine {
            return Some(compute_squared_l2(a, b));
        }
        let [aa, bb, ab] = [(a, a), (b, b), (a, b)].map(|(a, b)| f64::from(compute_dot(a, b)));
        Some((2.0 - 2.0 * ab / (aa * bb).sqrt()) as f32).filter(|distance| distance.is_finite())
    }
}
