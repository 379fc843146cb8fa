//! One replica on many machines. Log nodes order and store the rows; index nodes host shards of
//! the vector index, as the shard map in the log assigns them.
