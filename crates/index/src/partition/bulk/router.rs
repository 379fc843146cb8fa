//! Routes a batch of projected rows through a tree of centroids. Each node multiplies all rows that
//! visit it at once, so a batch reads a node once.

use std::cell::RefCell;

use tidegate_kernels::{Int8Row, MAX_PANEL_COUNT, NearestVectors, Panel, PanelVisit};

const NO_CHILD: u32 = u32::MAX;

/// The centroids of up to [`tidegate_kernels::MAX_PANEL_LENGTH`] children.
#[derive(Default)]
pub(super) struct Node {
    panel: Panel,
    children: Vec<u32>,
}

impl Node {
    pub fn new(children: Vec<u32>, centroids: &[Int8Row]) -> Self {
        let panel = Panel::new(centroids);
        Self { panel, children }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.panel.get_memory_bytes() + size_of_val(&self.children[..])
    }
}

/// A child and its squared distance from a row.
#[derive(Clone, Copy)]
pub(super) struct Choice {
    pub child: u32,
    pub distance: f32,
}

/// The nodes of one level that each row of a batch has chosen, nearest first.
pub(super) struct Choices {
    /// `width` for each row. The last ones can be [`NO_CHILD`].
    values: Vec<Choice>,
    width: usize,
}

thread_local! {
    /// A counter for each node, which is zero between calls.
    static VISIT_COUNTS: RefCell<Vec<u32>> = const { RefCell::new(Vec::new()) };
}

impl Choices {
    /// Starts each row at its element of `roots`, if it has one.
    pub fn from_roots(roots: impl Iterator<Item = Option<u32>>) -> Self {
        let create_choice = |root: Option<u32>| Choice {
            child: root.unwrap_or(NO_CHILD),
            distance: 0.0,
        };
        Self {
            values: roots.map(create_choice).collect(),
            width: 1,
        }
    }

    pub fn iter_row(&self, row: usize) -> impl Iterator<Item = Choice> + Clone {
        let choices = self.values[row * self.width..][..self.width].iter();
        choices
            .copied()
            .take_while(|choice| choice.child != NO_CHILD)
    }

    /// Returns about the nearest `count` children of the chosen `nodes` for each of `rows`.
    pub fn choose_children(&self, nodes: &[Node], rows: &[Int8Row], count: usize) -> Self {
        assert!(
            self.width <= MAX_PANEL_COUNT && rows.len() <= u16::MAX.into(),
            "{} rows with {} choices each exceed the range of a visit",
            rows.len(),
            self.width
        );
        let mut nearest = vec![NearestVectors::default(); rows.len()];
        let (visits, ends) = self.sort_visits(nodes.len(), rows.len());
        let mut start = 0;
        for (node, end) in ends {
            let visits = &visits[std::mem::replace(&mut start, end)..end];
            (nodes[node as usize].panel).offer_vectors(rows, visits, &mut nearest);
        }
        let no_choice = Choice {
            child: NO_CHILD,
            distance: f32::INFINITY,
        };
        let mut values = vec![no_choice; rows.len() * count];
        NearestVectors::list_vectors(
            &nearest,
            count,
            #[inline(always)]
            |row, rank, vector| {
                let parent = self.values[row * self.width + vector.panel_number].child;
                values[row * count + rank] = Choice {
                    child: nodes[parent as usize].children[vector.position],
                    distance: vector.distance,
                };
            },
        );
        Self {
            values,
            width: count,
        }
    }

    /// Returns the visits ordered by node, and each visited node with the end of its visits.
    fn sort_visits(
        &self,
        node_count: usize,
        row_count: usize,
    ) -> (Vec<PanelVisit>, Vec<(u32, usize)>) {
        VISIT_COUNTS.with_borrow_mut(|counts| {
            counts.resize(counts.len().max(node_count), 0);
            let (mut ends, mut total) = (Vec::new(), 0);
            for choice in self.values.iter().filter(|choice| choice.child != NO_CHILD) {
                counts[choice.child as usize] += 1;
                if counts[choice.child as usize] == 1 {
                    ends.push((choice.child, 0));
                }
            }
            for (node, end) in &mut ends {
                total += std::mem::replace(&mut counts[*node as usize], total);
                *end = total as usize;
            }
            let mut visits = vec![PanelVisit::default(); total as usize];
            for row in 0..row_count {
                for (rank, choice) in self.iter_row(row).enumerate() {
                    let position = &mut counts[choice.child as usize];
                    visits[*position as usize] = PanelVisit {
                        row: row as u16,
                        panel_number: rank as u8,
                    };
                    *position += 1;
                }
            }
            ends.iter().for_each(|&(node, _)| counts[node as usize] = 0);
            (visits, ends)
        })
    }
}
