//! Tests of the row store through its public API.

mod checkpoints;
mod commands;
mod concurrency;
mod model;
mod purge;
mod retention;
mod support;
