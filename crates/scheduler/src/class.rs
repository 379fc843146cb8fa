//! The classes of work, with their shares and priorities.

use std::ops::RangeInclusive;

/// A kind of work with its own share of the CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    /// What every write waits for: consensus, apply, change streams and the indexer's loop.
    Replication,
    /// Sockets and short reads.
    Interactive,
    /// What must keep up with the write rate: parallel indexing of new rows, row checkpoints.
    Ingest,
    /// Costly requests: long reads, large batches and large payloads.
    Bulk,
    /// What no request waits for: training, rebuilds, index files, scrubbing.
    Maintenance,
}

/// One value for each of [`WorkClass::PACED`].
pub(crate) type PerClass<T> = [T; 3];

/// The minimum and maximum share of the cores, beside interactive requests.
pub(crate) const SHARES: PerClass<RangeInclusive<f64>> = [0.5..=1.0, 0.0625..=0.875, 0.0625..=0.5];

impl WorkClass {
    /// The classes whose rate the scheduler limits.
    pub const PACED: PerClass<Self> = [Self::Ingest, Self::Bulk, Self::Maintenance];

    /// Returns the name of the class in thread names and metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Replication => "replication",
            Self::Interactive => "interactive",
            Self::Ingest => "ingest",
            Self::Bulk => "bulk",
            Self::Maintenance => "maintenance",
        }
    }

    /// Returns what the class adds to the nice value of the process. It orders the runnable threads
    /// between their yield points. If replication fell behind, every write would wait and every
    /// search would scan a longer tail. A paced thread still gets a seventh of a core that it shares
    /// with another program, which covers a minimum share.
    pub(crate) fn get_nice_increment(self) -> i32 {
        match self {
            Self::Replication => 0,
            Self::Interactive => 4,
            Self::Ingest | Self::Bulk | Self::Maintenance => 8,
        }
    }
}
