//! Moves rows between files and a running cluster: `import`, `export`, `backup` and `restore`.
//!
//! All four commands stream, so their memory does not grow with the input. They use only the public
//! API: rows leave through the `Dump` call, at one watermark, and arrive through ordinary writes.
//! An output file appears only once it is complete.

mod backup;
mod cluster;
mod connection;
mod dump;
mod dump_message;
mod export;
mod formats;
mod generated_ids;
mod import;
mod keepalive;
mod output;
mod overwrite;
mod pending_writes;
mod progress;
mod repeated_ids;
mod restore;
mod s3;
mod sample;
mod signals;
mod staging;
mod stale;
mod stream;
mod tenants;
mod unnamed_file;
mod upload;
mod upload_window;

pub use backup::{BackupArgs, run_backup};
pub use connection::{STATUS_TIMEOUT, connect_to_cluster, find_single_cluster};
pub use export::{ExportArgs, run_export};
pub use import::{ImportArgs, run_import};
pub use restore::{RestoreArgs, run_restore};
pub use sample::{Sample, SampleArgs, read_sample};
pub use signals::exit_if_interrupted;
pub use stale::describe_time;
