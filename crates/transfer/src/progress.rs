//! Progress on standard error.

use std::fmt;
use std::io::{self, Write};

use indicatif::{ProgressBar, ProgressStyle};

/// Returns a bar that is drawn only on a terminal. `length` is in any unit, or unknown.
pub(crate) fn create_progress_bar(length: Option<u64>) -> ProgressBar {
    let (bar, template) = match length {
        Some(length) => (
            ProgressBar::new(length),
            "{msg} {wide_bar} {percent}%, {eta} left",
        ),
        None => (ProgressBar::no_length(), "{msg} {spinner} {elapsed}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    bar.with_style(style)
        .with_finish(indicatif::ProgressFinish::AndClear)
}

/// Unlike `eprintln!`, this does not abort the command if standard error is a closed pipe.
pub(crate) fn print_message(message: fmt::Arguments<'_>) {
    writeln!(io::stderr(), "{message}").ok();
}

pub(crate) fn report_progress(bar: &ProgressBar, position: u64, row_count: u64) {
    bar.set_message(format!("{} rows", indicatif::HumanCount(row_count)));
    bar.set_position(position);
}
