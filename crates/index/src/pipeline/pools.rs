//! The thread pools of the indexer.

use std::io;

use rayon::ThreadPool;
use tidegate_scheduler::WorkClass;
use tidegate_store::disk::{DamageHandling, set_damage_handling};

/// A pool for a node that serves requests, and one for a node that does not.
pub(crate) struct IndexPools {
    /// Half of the cores, at the indexer's priority. Searches cost more while an index lags, so a pool
    /// that they outranked would never end an overload.
    pub serving: ThreadPool,
    /// All cores, at the priority and the rate of [`WorkClass::Ingest`]. New indexes also use it.
    pub bulk: ThreadPool,
}

impl IndexPools {
    pub fn start(core_count: usize) -> io::Result<Self> {
        let start_pool = |class: WorkClass, name, thread_count| {
            let pool = class.build_thread_pool(name, thread_count)?;
            pool.broadcast(|_| set_damage_handling(DamageHandling::RecordedSubstitute));
            io::Result::Ok(pool)
        };
        Ok(Self {
            serving: start_pool(WorkClass::Replication, "index-tail", core_count.div_ceil(2))?,
            bulk: start_pool(WorkClass::Ingest, "index-pool", core_count)?,
        })
    }
}
