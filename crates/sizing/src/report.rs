//! The output of the command.

use std::fmt;

use serde::Serialize;

use crate::measurement::Measurement;
use crate::model::{Cluster, GIB, MachineUse, Target};

#[derive(Serialize)]
pub struct Report {
    pub target: Target,
    pub sample: Measurement,
    pub cluster: Cluster,
}

impl Report {
    fn write_machine(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        name: &str,
        machine: &MachineUse,
    ) -> fmt::Result {
        let MachineUse {
            search_cores,
            write_cores,
            ..
        } = machine;
        let condition = if self.target.zones > 1 {
            ", with a zone down"
        } else {
            ""
        };
        write!(
            formatter,
            "\n\nEach {name}{condition}:\
             \n  Cores   {search_cores:.1} for searches and {write_cores:.1} for writes\
             \n  Memory  {:.1} GiB, without the page cache\
             \n  Disk    {:.0} GB; {:.0} reads/s; {:.0} MB/s written",
            machine.memory_bytes / GIB,
            (machine.disk_bytes / 1e9).ceil(),
            machine.disk_reads_per_second,
            machine.written_bytes_per_second / 1e6,
        )?;
        match machine.find_shortage(&self.target) {
            Some(resource) => write!(formatter, "\n  It needs a machine with more {resource}."),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            target,
            sample,
            cluster,
        } = self;
        write!(
            formatter,
            "Measured on {} rows of {} dimensions:\
             \n  Memory  {:.0} bytes a row in the store, {:.0} in the vector index, {:.0} in the attribute index, {:.0} in the text index\
             \n  Files   {:.0} bytes a row\
             \n  Search  {:.0} µs, {:.0} index entries, {:.0} rows from files\
             \n\nExtrapolated to {} rows: {} machines of {} cores and {} GiB",
            sample.indexed_rows,
            sample.dimension,
            sample.store_memory_bytes,
            sample.vector_index_bytes,
            sample.attribute_index_bytes,
            sample.text_index_bytes,
            sample.file_bytes,
            sample.search_us,
            sample.entries_per_search,
            sample.reads_per_search,
            target.rows,
            cluster.machines,
            target.machine_cores,
            target.machine_memory_gib,
        )?;
        let Some(log_node) = &cluster.log_node else {
            write!(formatter, ", one for each replica.")?;
            return self.write_machine(formatter, "replica", &cluster.search_machine);
        };
        let Cluster { shards, copies, .. } = cluster;
        write!(
            formatter,
            ".\nA replica has a log node and {} index nodes: --shards {shards} --copies {copies}.",
            shards * copies
        )?;
        self.write_machine(formatter, "index node", &cluster.search_machine)?;
        self.write_machine(formatter, "log node", log_node)
    }
}
