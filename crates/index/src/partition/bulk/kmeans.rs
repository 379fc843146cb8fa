//! K-means with any number of clusters, on projected rows and on the current thread pool.
//!
//! Rows are first split recursively. Global iterations then route each row through a tree over all
//! centroids. They take the rows cluster by cluster, so the rows of a batch visit the same nodes.

use rand::prelude::*;
use rayon::prelude::*;
use tidegate_kernels::{Int8Matrix, MAX_PANEL_LENGTH, compute_dot};

use super::MIN_RESOLVED_SHARE;
use super::router::{Choice, Choices, Node};
use crate::partition::kmeans::{compute_exclusion_factor, compute_weight};

/// The indexes of some rows.
pub(super) type Cluster = Vec<u32>;

/// The rows, or the clusters, that one thread processes at a time.
const BATCH_LENGTH: usize = 512;
const CLUSTER_BATCH_LENGTH: usize = 64;

/// A split has at most this many parts, unless they are the final clusters.
const MAX_PART_COUNT: usize = 128;
const SAMPLE_ROWS_PER_PART: usize = 128;
const LOCAL_ITERATION_COUNT: usize = 4;
/// The iterations that improve the groups of centroids.
const GROUP_ITERATION_COUNT: usize = 3;

/// The mean children of a node, and the nodes that a row visits in each level of a global iteration.
const NODE_SIZE: usize = 44;
const BEAM: usize = 8;
/// A row moves to the best of this many nearest clusters, after weighting.
const CHOICE_COUNT: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct KMeans<'a> {
    pub rows: &'a Int8Matrix,
    /// Is called before each batch, and can sleep. Once it returns `false`, the results are arbitrary.
    pub should_continue: &'a (dyn Fn() -> bool + Sync),
}

impl KMeans<'_> {
    /// Returns clusters of about `cluster_size` of `members`. Rows that are not
    /// [resolved](Self::is_resolved) stay together.
    pub fn split_rows(self, members: &[u32], cluster_size: f32) -> Vec<Cluster> {
        let count = (members.len() as f32 / cluster_size).round() as usize;
        if count <= 1 || !(self.should_continue)() {
            return vec![members.to_vec()];
        }
        let is_final = count <= MAX_PANEL_LENGTH;
        let count = match is_final {
            true => count,
            false => count.div_ceil(MAX_PART_COUNT).min(MAX_PART_COUNT),
        };
        let rng = &mut SmallRng::seed_from_u64(members[0].into());
        let sample = members.choose_multiple(rng, SAMPLE_ROWS_PER_PART * count);
        let sample = Vec::from_iter(sample.copied());
        if !self.is_resolved(&sample) {
            return vec![members.to_vec()];
        }
        let seeds = Vec::from_iter(sample[..count].iter().map(|&row| vec![row]));
        let mut parts = self.iterate_locally(self.assign_rows(&seeds, &sample));
        if sample.len() < members.len() {
            parts = self.assign_rows(&parts, members);
        }
        if is_final || parts.len() == 1 {
            return parts;
        }
        let parts = parts.into_par_iter().with_max_len(1);
        parts
            .flat_map_iter(|part| self.split_rows(&part, cluster_size))
            .collect()
    }

    /// Returns whether the rows `members` differ by far more than their rounding errors.
    pub fn is_resolved(self, members: &[u32]) -> bool {
        let mut mean = vec![0.0; self.rows.get_dimension()];
        self.rows.add_mean(members, &mut mean);
        let rows = self.rows.get_rows(members);
        let squared_norms = rows.iter().map(|row| row.squared_norm / rows.len() as f32);
        compute_dot(&mean, &mean) < (1.0 - MIN_RESOLVED_SHARE) * squared_norms.sum::<f32>()
    }

    /// Improves at most [`MAX_PANEL_LENGTH`] `clusters` by comparing each row with all of them.
    pub fn iterate_locally(self, mut clusters: Vec<Cluster>) -> Vec<Cluster> {
        for _ in 0..LOCAL_ITERATION_COUNT {
            let root = create_root(&self.compute_means(&clusters));
            clusters = self.reassign_rows(&[vec![root]], clusters);
            clusters.retain(|cluster| !cluster.is_empty());
        }
        clusters
    }

    /// Improves any number of `clusters`.
    pub fn iterate_globally(
        self,
        mut clusters: Vec<Cluster>,
        iteration_count: usize,
    ) -> Vec<Cluster> {
        // The nodes of each level, from the lowest. They keep their children through all iterations.
        let mut levels: Vec<Vec<Cluster>> = Vec::new();
        for _ in 0..iteration_count {
            let (mut means, mut nodes) = (self.compute_means(&clusters), Vec::new());
            while means.get_row_count() > MAX_PANEL_LENGTH {
                let upper = KMeans {
                    rows: &means,
                    ..self
                };
                if levels.len() == nodes.len() {
                    levels.push(upper.group_rows(NODE_SIZE, 0));
                }
                let groups = &levels[nodes.len()];
                let create_node =
                    |group: &Cluster| Node::new(group.clone(), &means.get_rows(group));
                nodes.push(groups.par_iter().map(create_node).collect());
                means = upper.compute_means(groups);
            }
            nodes.push(vec![create_root(&means)]);
            clusters = self.reassign_rows(&nodes, clusters);
        }
        clusters.retain(|cluster| !cluster.is_empty());
        clusters
    }

    /// Divides all rows, which are centroids, into groups of about `size` for the layer above.
    pub fn group_centroids(self, size: usize) -> Vec<Cluster> {
        self.group_rows(size, GROUP_ITERATION_COUNT)
    }

    fn group_rows(self, size: usize, iteration_count: usize) -> Vec<Cluster> {
        let rows = Vec::from_iter(0..self.rows.get_row_count() as u32);
        let groups = self.iterate_globally(self.split_rows(&rows, size as f32), iteration_count);
        let groups = groups.iter().flat_map(|rows| rows.chunks(MAX_PANEL_LENGTH));
        groups.map(<[u32]>::to_vec).collect()
    }

    pub fn compute_means(self, clusters: &[Cluster]) -> Int8Matrix {
        let dimension = self.rows.get_dimension();
        let mut means = Int8Matrix::new(dimension, clusters.len());
        let outputs = Vec::from_iter(means.split_rows(0, CLUSTER_BATCH_LENGTH));
        let batches = clusters.par_chunks(CLUSTER_BATCH_LENGTH).zip(outputs);
        batches.for_each(|(clusters, mut output)| {
            let mut values = vec![0.0; clusters.len() * dimension];
            if (self.should_continue)() {
                for (cluster, mean) in clusters.iter().zip(values.chunks_mut(dimension)) {
                    self.rows.add_mean(cluster, mean);
                }
            }
            output.set_rows(&values);
        });
        means
    }

    /// Routes `members` through `levels`, from the last. `choose` gets a row's element of `labels`
    /// and its nearest clusters, and returns its new label.
    fn label_rows(
        self,
        levels: &[Vec<Node>],
        (members, labels): (&[u32], &mut [u32]),
        count: usize,
        choose: impl Fn(u32, &mut dyn Iterator<Item = Choice>) -> Option<Choice> + Sync,
    ) {
        let batches = (members.par_chunks(BATCH_LENGTH)).zip(labels.par_chunks_mut(BATCH_LENGTH));
        batches.for_each(|(members, labels)| {
            if !(self.should_continue)() {
                return;
            }
            let rows = self.rows.get_rows(members);
            let mut choices = Choices::from_roots(members.iter().map(|_| Some(0)));
            for (level, nodes) in levels.iter().enumerate().rev() {
                let count = if level == 0 { count } else { BEAM };
                choices = choices.choose_children(nodes, &rows, count);
            }
            for (row, label) in labels.iter_mut().enumerate() {
                let choice = choose(*label, &mut choices.iter_row(row));
                *label = choice.map_or(*label, |choice| choice.child);
            }
        });
    }

    /// Divides `members` by the nearest mean of at most [`MAX_PANEL_LENGTH`] `clusters`.
    fn assign_rows(self, clusters: &[Cluster], members: &[u32]) -> Vec<Cluster> {
        let levels = [vec![create_root(&self.compute_means(clusters))]];
        let mut labels = vec![0; members.len()];
        self.label_rows(&levels, (members, &mut labels), 1, |_, choices| {
            choices.next()
        });
        let mut clusters = collect_clusters(clusters.len(), members, &labels);
        clusters.retain(|cluster| !cluster.is_empty());
        clusters
    }

    /// Does one iteration with Hartigan's weights. The result keeps the positions of empty clusters.
    fn reassign_rows(self, levels: &[Vec<Node>], clusters: Vec<Cluster>) -> Vec<Cluster> {
        let members = clusters.concat();
        let mean_size = members.len() as f32 / clusters.len() as f32;
        let (mut labels, mut weights) = (Vec::with_capacity(members.len()), Vec::new());
        for (label, cluster) in (0..).zip(clusters) {
            let size = cluster.len() as f32;
            labels.resize(labels.len() + cluster.len(), label);
            weights.push(match cluster.len() {
                0 => [f32::INFINITY; 2],
                _ => [1.0, compute_exclusion_factor(size.max(2.0))]
                    .map(|factor| factor * compute_weight(size, mean_size)),
            });
        }
        let choose = |label, choices: &mut dyn Iterator<Item = Choice>| {
            choices.min_by_key(|&Choice { child, distance }| {
                (distance * weights[child as usize][usize::from(child == label)]).to_bits()
            })
        };
        self.label_rows(levels, (&members, &mut labels), CHOICE_COUNT, choose);
        collect_clusters(weights.len(), &members, &labels)
    }
}

fn create_root(means: &Int8Matrix) -> Node {
    let children = Vec::from_iter(0..means.get_row_count() as u32);
    Node::new(children, &means.list_rows())
}

fn collect_clusters(cluster_count: usize, members: &[u32], labels: &[u32]) -> Vec<Cluster> {
    let mut sizes = vec![0; cluster_count];
    labels.iter().for_each(|&label| sizes[label as usize] += 1);
    let mut clusters = Vec::from_iter(sizes.into_iter().map(Vec::with_capacity));
    for (&member, &label) in members.iter().zip(labels) {
        clusters[label as usize].push(member);
    }
    clusters
}
