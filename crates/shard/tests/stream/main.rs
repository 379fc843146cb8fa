//! Tests of the change stream, with real stores, publishers and copies, and a simulated log.

mod cluster;
mod commands;
mod model;
mod relays;
mod retention;
mod scenarios;
