//! Portable kernels. They define the results that the other instruction sets must match.

use crate::int8::CodeLine;

#[inline]
pub(crate) fn run<R>(body: impl FnOnce() -> R) -> R {
    body()
}

/// Calls `emit(position, dot product)` for `query` and each of `rows`.
#[inline]
pub(crate) fn compute_int8_dots<'a>(
    query: &[CodeLine],
    rows: impl Iterator<Item = &'a [CodeLine]>,
    mut emit: impl FnMut(usize, i32),
) {
    for (position, row) in rows.enumerate() {
        let pairs = query
            .iter()
            .zip(row)
            .flat_map(|(a, b)| a.0.iter().zip(&b.0));
        emit(
            position,
            pairs.map(|(&a, &b)| i32::from(a) * i32::from(b)).sum(),
        );
    }
}
