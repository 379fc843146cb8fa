//! Tests of the row store through its public API.

mod checkpoints;
mod checksums;
mod clock_jumps;
mod commands;
mod concurrency;
mod model;
mod purge;
mod restore;
mod retention;
mod staged;
mod support;
