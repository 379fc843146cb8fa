use super::*;
use crate::conformance::define_conformance_tests;
use crate::conformance::fixture::{Fixture, TestedIndex, generate_data};

impl TestedIndex for GraphIndex {
    const MAX_MEMORY_GROWTH: f64 = 1.1;

    fn create(dimension: usize, metric: Metric) -> Self {
        Self::new(dimension, metric)
    }

    /// Asserts that every edge joins two nodes of its layer and is listed once at each end.
    fn assert_structure(&self, slots: &SlotSet) {
        let nodes = self.node_slots.lock();
        assert_eq!(self.get_entry_point().is_some(), slots.count_slots() > 0);
        for node in nodes.iter() {
            assert!(slots.contains(node));
            for layer in self.get_node_layers(node) {
                for neighbor in layer.iter_neighbors(node) {
                    assert!(nodes.contains(neighbor) && neighbor != node);
                    assert!(layer::get_level(neighbor) >= layer.get_level());
                    assert_eq!(
                        layer
                            .iter_neighbors(neighbor)
                            .filter(|&slot| slot == node)
                            .count(),
                        1
                    );
                }
            }
        }
    }
}

define_conformance_tests!(GraphIndex);

#[test]
fn identical_vectors_share_one_node() {
    let (mut rows, _) = generate_data(32, 600, |_, _| {});
    let copy = rows[0].clone();
    rows[..100].fill(copy);
    let fixture = Fixture::<GraphIndex>::build(Metric::Cosine, rows);
    assert_eq!(fixture.index.node_slots.lock().count_slots(), 501);
}
