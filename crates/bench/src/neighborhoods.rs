//! Orders the rows of a matrix so that adjacent rows are similar.
//!
//! The order is that of the leaves of a tree which splits each set in two by 2-means. It depends
//! only on the matrix, so every load machine derives the same one.

use rayon::prelude::*;
use tidegate_dataset::Matrix;
use tidegate_kernels::compute_dot;

const MAX_LEAF_ROWS: usize = 16;
const MAX_SAMPLE_ROWS: usize = 256;
const ITERATION_COUNT: usize = 4;

/// Returns the row indexes in tree order.
pub(crate) fn order_by_similarity(matrix: &Matrix) -> Vec<u32> {
    let row_count = matrix.get_row_count() as u32;
    let mut entries: Vec<_> = (0..row_count).map(|row| (0.0, row)).collect();
    split_recursively(matrix, &mut entries);
    entries.into_iter().map(|(_, row)| row).collect()
}

fn split_recursively(matrix: &Matrix, entries: &mut [(f32, u32)]) {
    if entries.len() <= MAX_LEAF_ROWS {
        return;
    }
    let stride = entries.len().div_ceil(MAX_SAMPLE_ROWS);
    let sample: Vec<_> = entries
        .iter()
        .step_by(stride)
        .map(|&(_, row)| matrix.get_row(row as usize))
        .collect();
    let (direction, threshold) = find_separating_plane(&sample);
    entries
        .par_iter_mut()
        .with_min_len(4096)
        .for_each(|(projection, row)| {
            *projection = compute_dot(matrix.get_row(*row as usize), &direction);
        });
    entries.par_sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    // The lower bound on each side limits the depth, also for identical rows.
    let margin = entries.len() / 8;
    let middle = entries
        .partition_point(|entry| entry.0 < threshold)
        .clamp(margin, entries.len() - margin);
    let (left, right) = entries.split_at_mut(middle);
    rayon::join(
        || split_recursively(matrix, left),
        || split_recursively(matrix, right),
    );
}

/// Returns the normal and offset of the plane halfway between two means of `rows`.
fn find_separating_plane(rows: &[&[f32]]) -> (Vec<f32>, f32) {
    let get_plane = |low: &[f32], high: &[f32]| {
        let direction: Vec<f32> = high.iter().zip(low).map(|(a, b)| a - b).collect();
        let threshold = (compute_dot(low, &direction) + compute_dot(high, &direction)) / 2.0;
        (direction, threshold)
    };
    let mut plane = get_plane(rows[0], rows[rows.len() / 2]);
    for _ in 0..ITERATION_COUNT {
        let mut sides = [0, 1].map(|_| (vec![0.0; rows[0].len()], 0.0_f32));
        for row in rows {
            let (sum, count) = &mut sides[usize::from(compute_dot(row, &plane.0) >= plane.1)];
            sum.iter_mut().zip(*row).for_each(|(sum, x)| *sum += x);
            *count += 1.0;
        }
        let [low, high] =
            sides.map(|(sum, count)| sum.iter().map(|x| x / count.max(1.0)).collect::<Vec<_>>());
        plane = get_plane(&low, &high);
    }
    plane
}
