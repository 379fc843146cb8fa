//! Tests of the engine through its public API.

mod cancellation;
mod collisions;
mod concurrency;
mod damage;
mod disk_reads;
mod filter_images;
mod filters;
mod fixture;
mod images;
mod rare_searches;
mod recall;
mod recovery;
mod search;
mod tail;
mod tenant_text;
mod tenant_vectors;
mod text;
mod text_statistics;
mod unusual_vectors;
mod watermarks;
