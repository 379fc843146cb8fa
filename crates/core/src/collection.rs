//! Collection identity and settings.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::validation::quote;
use crate::{Error, Timestamp};

/// Identifies a collection by its creation timestamp, so a reused name is a different collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CollectionId(pub Timestamp);

impl fmt::Display for CollectionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The similarity measure of a collection. The variant order is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// Cosine similarity; higher is better.
    Cosine,
    /// Dot product; higher is better.
    Dot,
    /// Euclidean distance; lower is better.
    L2,
}

impl Metric {
    /// Returns the name used in the public API.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Cosine => "cosine",
            Self::Dot => "dot",
            Self::L2 => "l2",
        }
    }
}

impl fmt::Display for Metric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl FromStr for Metric {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        [Self::Cosine, Self::Dot, Self::L2]
            .into_iter()
            .find(|metric| metric.as_str() == name)
            .ok_or_else(|| {
                Error::invalid_argument(format!(
                    "metric must be cosine, dot or l2, got {}",
                    quote(name)
                ))
            })
    }
}

/// The structure of a vector index. The variant order is part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IndexKind {
    /// A proximity graph.
    Graph,
    /// Quantized posting lists under a hierarchy of centroids.
    #[default]
    Partitioned,
}

impl IndexKind {
    /// Returns the name used in the public API.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Graph => "graph",
            Self::Partitioned => "partitioned",
        }
    }
}

impl fmt::Display for IndexKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl FromStr for IndexKind {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        [Self::Graph, Self::Partitioned]
            .into_iter()
            .find(|kind| kind.as_str() == name)
            .ok_or_else(|| {
                Error::invalid_argument(format!(
                    "index must be graph or partitioned, got {}",
                    quote(name)
                ))
            })
    }
}

/// The settings that are fixed when a collection is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CollectionSettings {
    /// Number of components in each vector.
    pub dimension: usize,
    /// The similarity measure.
    pub metric: Metric,
}
