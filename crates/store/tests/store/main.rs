//! Tests of the row store through its public API.

mod aliases;
mod checkpoints;
mod checksums;
mod clock_jumps;
mod commands;
mod concurrency;
mod damage;
mod difference;
#[cfg(target_os = "linux")]
mod file_systems;
mod first_results;
mod float16;
mod model;
mod placeholders;
mod purge;
mod record_erasure;
mod records;
mod restore;
mod retention;
mod staged;
mod support;
mod vacancies;
mod vectors;
