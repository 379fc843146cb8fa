//! A projected copy of a tree's centroids, which finds the nearest lists of many rows at once.

use rayon::prelude::*;
use tidegate_kernels::{Int8Matrix, MAX_PANEL_LENGTH, Projection};

use super::router::{Choices, Node};
use super::{MIN_RESOLVED_SHARE, ProjectedRows};
use crate::partition::layer::Band;
use crate::partition::placement::MIN_LONG_DIMENSION;
use crate::partition::tree::{LEVEL_COUNT, TOP_LEVEL, Tree};
use crate::partition::writer::Writer;
use crate::slot_set::BitSet;

/// The lists that a row chooses in each level. Long vectors are harder to route.
const BEAMS: [usize; LEVEL_COUNT] = [8, 12, 8, 8];
const LONG_BEAMS: [usize; LEVEL_COUNT] = [14, 16, 14, 8];

pub(in crate::partition) struct TreeRouter {
    pub(super) projection: Projection,
    /// For each level above 0, a node for each list.
    nodes: [Vec<Node>; LEVEL_COUNT],
    /// The lists whose nodes lack no live child.
    current_lists: [BitSet<u32>; LEVEL_COUNT],
    /// The parent of the top layer's lists of each band.
    roots: Vec<Node>,
    root_bands: Vec<Band>,
    memory_bytes: usize,
}

/// The candidate lists of a batch of rows.
pub(in crate::partition) struct RoutedRows {
    choices: Choices,
    min_distances: Vec<f32>,
}

impl RoutedRows {
    /// Returns the lists of `row`, or none if the projection is too coarse to rank them.
    pub fn iter_lists(&self, row: usize) -> impl Iterator<Item = u32> {
        let choices = self.choices.iter_row(row);
        let is_resolved = (choices.clone().next())
            .is_some_and(|nearest| nearest.distance > self.min_distances[row]);
        choices.filter_map(move |choice| is_resolved.then_some(choice.child))
    }
}

impl TreeRouter {
    pub(super) fn new(projection: Projection) -> Self {
        Self {
            memory_bytes: projection.get_memory_bytes(),
            projection,
            nodes: Default::default(),
            current_lists: Default::default(),
            roots: Vec::new(),
            root_bands: Vec::new(),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Notes that the live children of `list`, whose `level` is above 0, have changed.
    pub fn invalidate_list(&mut self, level: usize, list: u32) {
        self.current_lists[level].remove(list);
    }

    fn create_node(&self, tree: &Tree, level: usize, children: Vec<u32>) -> Node {
        let bands = children
            .iter()
            .map(|&list| tree.layers[level].get_band(list));
        let centroids = &tree.load_centroids(level, &children);
        let projected = ProjectedRows::new(&self.projection, tree, centroids, bands.collect());
        let dimension = self.projection.get_output_dimension();
        let centroids = Int8Matrix::from_vectors(dimension, &projected.values);
        Node::new(children, &centroids.list_rows())
    }

    /// Makes the nodes match the tree of `writer`, on the current thread pool.
    pub(super) fn update_nodes(&mut self, writer: &Writer) {
        let (tree, layers) = (writer.tree, &writer.state.layers);
        for level in 1..LEVEL_COUNT {
            let mut lists = layers[level].live_lists.clone();
            lists.extend(layers[level].training.draining_lists.iter().copied());
            lists.subtract(&self.current_lists[level]);
            let create_node = |list: u32| {
                let members = writer.get_members(level, list).into_iter();
                let mut children = Vec::from_iter(members.map(|member| member.0));
                // A draining list of centroids still leads to live lists of rows.
                children.retain(|&child| level > 1 || layers[0].live_lists.contains(child));
                (list, self.create_node(tree, level - 1, children))
            };
            let lists = Vec::from_iter(lists.iter()).into_par_iter();
            let new_nodes: Vec<_> = lists.map(create_node).collect();
            let nodes = &mut self.nodes[level];
            nodes.resize_with(nodes.len().max(layers[level].lists.len()), Node::default);
            for (list, node) in new_nodes {
                self.current_lists[level].insert(list);
                nodes[list as usize] = node;
            }
        }
        let get_band = |&list: &u32| tree.layers[TOP_LEVEL].get_band(list);
        let mut lists = Vec::from_iter(layers[TOP_LEVEL].live_lists.iter());
        lists.extend(&layers[TOP_LEVEL].training.draining_lists);
        lists.sort_unstable_by_key(get_band);
        let bands = lists.chunk_by(|a, b| get_band(a) == get_band(b));
        // The rows of a band without a root take the tree's own descent.
        let bands = bands.filter(|lists| lists.len() <= MAX_PANEL_LENGTH);
        let create_root = |lists: &[u32]| self.create_node(tree, TOP_LEVEL, lists.to_vec());
        let roots = bands.map(|lists| (get_band(&lists[0]), create_root(lists)));
        (self.root_bands, self.roots) = roots.unzip();
        let nodes = self.nodes.iter().flatten().map(Node::get_memory_bytes);
        self.memory_bytes = self.projection.get_memory_bytes() + nodes.sum::<usize>();
    }

    /// Finds the lists nearest to each of the consecutive rotated `vectors`.
    pub fn route_rows(&self, tree: &Tree, vectors: &[f32]) -> RoutedRows {
        let ProjectedRows {
            values,
            bands,
            are_represented,
        } = ProjectedRows::from_rows(&self.projection, tree, vectors);
        let matrix = Int8Matrix::from_vectors(self.projection.get_output_dimension(), &values);
        let rows = matrix.list_rows();
        let roots = bands.iter().zip(are_represented).map(|(band, is_routed)| {
            let root = self.root_bands.binary_search(band).ok()?;
            is_routed.then_some(root as u32)
        });
        let beams = match tree.get_dimension() {
            ..MIN_LONG_DIMENSION => BEAMS,
            _ => LONG_BEAMS,
        };
        let mut choices = Choices::from_roots(roots);
        choices = choices.choose_children(&self.roots, &rows, beams[TOP_LEVEL]);
        for level in (1..LEVEL_COUNT).rev() {
            choices = choices.choose_children(&self.nodes[level], &rows, beams[level - 1]);
        }
        let min_distances = rows.iter().map(|row| MIN_RESOLVED_SHARE * row.squared_norm);
        RoutedRows {
            choices,
            min_distances: min_distances.collect(),
        }
    }
}
