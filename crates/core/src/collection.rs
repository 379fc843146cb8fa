//! Collection identity and settings.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::tagged::Tagged;
use crate::validation::quote;
use crate::{ClusterVersion, Error, Timestamp, VectorType};

/// Identifies a collection by its creation timestamp, so a reused name is a different collection.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CollectionId(pub Timestamp);

impl fmt::Display for CollectionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The similarity measure of a collection. The variant order is part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// Cosine similarity; higher is better.
    #[default]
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "StoredSettings", from = "StoredSettings")]
pub struct CollectionSettings {
    /// Number of components in each vector.
    pub dimension: usize,
    /// The similarity measure.
    pub metric: Metric,
    /// The type to which vectors are rounded.
    pub vector_type: VectorType,
}

crate::impl_postcard_message!(
    Timestamp,
    CollectionId,
    IndexKind,
    VectorType,
    CollectionSettings
);

impl CollectionSettings {
    /// Returns the default settings for `dimension` and `metric`.
    pub fn new(dimension: usize, metric: Metric) -> Self {
        Self::from_fields(dimension, metric, TaggedSettings::default())
    }

    /// Returns the first cluster version that has these settings.
    pub fn get_required_version(self) -> ClusterVersion {
        match self.to_tagged_fields() {
            None => ClusterVersion::V1,
            Some(_) => ClusterVersion::V4,
        }
    }

    /// Returns the size of a stored vector.
    #[inline]
    pub fn get_vector_bytes(self) -> usize {
        self.dimension * self.vector_type.get_component_bytes()
    }

    fn from_fields(
        dimension: usize,
        metric: Metric,
        TaggedSettings { vector_type }: TaggedSettings,
    ) -> Self {
        Self {
            dimension,
            metric,
            vector_type: vector_type.unwrap_or_default(),
        }
    }

    fn to_tagged_fields(self) -> Option<Tagged<TaggedSettings>> {
        let Self {
            dimension: _,
            metric: _,
            vector_type,
        } = self;
        Tagged::from_nonempty(TaggedSettings {
            vector_type: (vector_type != VectorType::default()).then_some(vector_type),
        })
    }
}

impl fmt::Display for CollectionSettings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            dimension,
            metric,
            vector_type,
        } = self;
        write!(
            formatter,
            "dimension {dimension} and metric {metric} (vector_type {vector_type})"
        )
    }
}

/// The settings that cluster version 3 lacks.
#[derive(prost::Message)]
struct TaggedSettings {
    #[prost(message, optional, tag = 1)]
    vector_type: Option<VectorType>,
}

/// While the tagged fields have their defaults, this is the encoding of cluster versions 1 to 3.
/// So older nodes can read such settings, and compute the same checksum of them.
#[derive(Serialize, Deserialize)]
struct StoredSettings(usize, SettingsSuffix);

#[derive(Serialize, Deserialize)]
enum SettingsSuffix {
    Cosine,
    Dot,
    L2,
    Tagged(Metric, Tagged<TaggedSettings>),
}

impl From<CollectionSettings> for StoredSettings {
    fn from(settings: CollectionSettings) -> Self {
        let suffix = match (settings.metric, settings.to_tagged_fields()) {
            (Metric::Cosine, None) => SettingsSuffix::Cosine,
            (Metric::Dot, None) => SettingsSuffix::Dot,
            (Metric::L2, None) => SettingsSuffix::L2,
            (metric, Some(fields)) => SettingsSuffix::Tagged(metric, fields),
        };
        Self(settings.dimension, suffix)
    }
}

impl From<StoredSettings> for CollectionSettings {
    fn from(StoredSettings(dimension, suffix): StoredSettings) -> Self {
        match suffix {
            SettingsSuffix::Cosine => Self::new(dimension, Metric::Cosine),
            SettingsSuffix::Dot => Self::new(dimension, Metric::Dot),
            SettingsSuffix::L2 => Self::new(dimension, Metric::L2),
            SettingsSuffix::Tagged(metric, fields) => {
                Self::from_fields(dimension, metric, fields.0)
            }
        }
    }
}
