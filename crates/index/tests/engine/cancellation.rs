//! A search stops soon after its executor has cancelled it.

use tidegate_core::preemption::{Cancelled, set_scheduler};
use tidegate_core::{IndexKind, Metric};
use tidegate_filter::Filter;
use tidegate_index::{SearchCost, SearchQuery};

use crate::fixture::*;

#[test]
fn a_cancelled_search_scans_only_its_first_lists() {
    const ROW_COUNT: usize = 40_000;
    let mut fixture = Fixture::new(IndexKind::default(), Metric::L2);
    let mut rows = generate_rows(0..ROW_COUNT as u64);
    // All rows are equally distant from the zero vector.
    for row in &mut rows {
        tidegate_kernels::normalize(&mut row.vector);
    }
    fixture.load(&rows);
    fixture.wait_until_indexed();
    let view = fixture.open_view();
    let filter = Filter::parse(r#"{"group": {"$lt": 6}}"#).unwrap();
    set_scheduler(|| Err(Cancelled));
    for filter in [None, Some(&filter)] {
        let query = SearchQuery {
            filter,
            ..build_query(&[0.0; DIMENSION], 10)
        };
        SearchCost::take_from_thread();
        // The executor would discard the result.
        drop(view.search(&query));
        let cost = SearchCost::take_from_thread();
        assert!(
            cost.entry_count < ROW_COUNT / 4 && cost.row_count < 500,
            "{filter:?}: {cost:?}"
        );
    }
}
