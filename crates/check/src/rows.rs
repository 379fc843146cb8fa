//! Row contents, queries and filters as pure functions of small integers.
//!
//! Every upsert carries a version number that no other upsert uses. Its vector and attributes are
//! derived from that number, so a history stores integers only, and a response identifies the
//! write that it came from. Scores and filters are evaluated here without the server's code.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// The number in a row id: key 7 is the id `row-7`.
pub type Key = u64;

/// The number that identifies one upsert of one row. Below 2^53, so that JSON keeps it exact.
pub type Version = u64;

const TOPIC_COUNT: u64 = 48;
const GROUP_COUNT: u64 = 8;
/// The `rank` attribute is uniform below this number.
pub const RANK_COUNT: u64 = 1000;
const TAG_COUNT: u64 = 5;

/// Returns the row id of `key`.
pub fn format_id(key: Key) -> String {
    format!("row-{key}")
}

/// Returns the key of a row id, or `None` if [`format_id`] cannot have produced it.
pub fn parse_id(id: &str) -> Option<Key> {
    id.strip_prefix("row-")?.parse().ok()
}

/// Hashes `value` within one of several independent streams (the SplitMix64 finalizer).
fn hash_integer(value: u64, stream: u64) -> u64 {
    let mut state = value
        .wrapping_mul(0x9E37_79B9_7F4A_7C15)
        .wrapping_add(stream.wrapping_mul(0xD1B5_4A32_D192_ED03));
    state = (state ^ (state >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    state ^ (state >> 31)
}

/// Returns a value in [-1, 1) determined by `seed` and `component`.
fn generate_component(seed: u64, component: usize) -> f32 {
    (hash_integer(seed, 100 + component as u64) >> 40) as f32 / (1 << 23) as f32 - 1.0
}

/// Returns the vector of `version`: a point near one of a few topics, with a varying norm.
pub fn generate_vector(version: Version, dimension: usize) -> Vec<f32> {
    let topic = u64::MAX - hash_integer(version, 1) % TOPIC_COUNT;
    let scale = 1.0 + 0.25 * generate_component(version, dimension);
    (0..dimension)
        .map(|index| {
            scale * (generate_component(topic, index) + 0.6 * generate_component(version, index))
        })
        .collect()
}

/// Returns a checksum of the exact bits of `vector`.
pub fn compute_vector_checksum(vector: &[f32]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for component in vector {
        hasher.update(&component.to_le_bytes());
    }
    hasher.finalize()
}

fn get_group(version: Version) -> u64 {
    hash_integer(version, 2) % GROUP_COUNT
}

fn get_rank(version: Version) -> u64 {
    hash_integer(version, 3) % RANK_COUNT
}

fn get_tags(version: Version) -> [u64; 2] {
    [4, 5].map(|stream| hash_integer(version, stream) % TAG_COUNT)
}

fn is_urgent(version: Version) -> bool {
    hash_integer(version, 6).is_multiple_of(4)
}

/// Returns the attributes of `version`. `urgent` is present in a quarter of the rows.
pub fn generate_attributes(version: Version) -> Value {
    let mut attributes = json!({
        "version": version,
        "group": format!("group-{}", get_group(version)),
        "rank": get_rank(version),
        "tags": get_tags(version),
        "source": "upsert",
    });
    if is_urgent(version) {
        attributes["urgent"] = true.into();
    }
    attributes
}

/// Returns the update that turns the attributes of any version into those of `version`. It leaves
/// out `source`, which the merge must keep.
pub fn generate_attribute_update(version: Version) -> Value {
    let mut update = generate_attributes(version);
    update["urgent"] = is_urgent(version).then_some(true).into();
    if let Some(fields) = update.as_object_mut() {
        fields.remove("source");
    }
    update
}

/// Returns the version whose attributes are exactly `attributes`, if there is one.
pub fn identify_attributes(attributes: &Value) -> Option<Version> {
    let version = attributes.get("version")?.as_u64()?;
    (*attributes == generate_attributes(version)).then_some(version)
}

/// The query vector of a search.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum QueryVector {
    /// The vector of this version, which need not have been written.
    EqualTo(Version),
    /// The vector of this version, perturbed.
    Near(Version),
}

impl QueryVector {
    /// Returns the components.
    pub fn generate(self, dimension: usize) -> Vec<f32> {
        match self {
            Self::EqualTo(version) => generate_vector(version, dimension),
            Self::Near(version) => generate_vector(version, dimension)
                .into_iter()
                .enumerate()
                .map(|(index, component)| component + 0.15 * generate_component(!version, index))
                .collect(),
        }
    }
}

/// A filter over [`generate_attributes`]. Together the variants use every filter operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Filter {
    /// Matches one version of one row.
    Version(Version),
    /// Matches an eighth of the rows. The number is reduced modulo the group count.
    Group(u64),
    /// Matches ranks in `start..end`. Ranks are uniform in `0..1000`.
    RankRange {
        /// The lowest matching rank.
        start: u64,
        /// The first rank above the range.
        end: u64,
    },
    /// Matches rows that have this tag or the `urgent` attribute.
    TagOrUrgent(u64),
    /// Matches rows outside this group and the next, with a rank from 1 to 899 other than 500.
    OutsideGroups(u64),
}

impl Filter {
    /// Returns the filter in the API's syntax.
    pub fn to_json(self) -> Value {
        let format_group = |group: u64| format!("group-{}", group % GROUP_COUNT);
        match self {
            Self::Version(version) => json!({"version": {"$eq": version}}),
            Self::Group(group) => json!({"group": format_group(group)}),
            Self::RankRange { start, end } => json!({"rank": {"$gte": start, "$lt": end}}),
            Self::TagOrUrgent(tag) => json!({"$or": [
                {"tags": {"$in": [tag % TAG_COUNT]}},
                {"urgent": {"$exists": true}},
            ]}),
            Self::OutsideGroups(group) => json!({"$and": [
                {"group": {"$nin": [format_group(group), format_group(group + 1)]}},
                {"rank": {"$not": {"$gt": 899}}},
                {"rank": {"$ne": 500, "$gt": 0, "$lte": 950}},
            ]}),
        }
    }

    /// Returns whether the attributes of `version` pass the filter.
    pub fn matches(self, version: Version) -> bool {
        match self {
            Self::Version(expected) => version == expected,
            Self::Group(group) => get_group(version) == group % GROUP_COUNT,
            Self::RankRange { start, end } => (start..end).contains(&get_rank(version)),
            Self::TagOrUrgent(tag) => {
                get_tags(version).contains(&(tag % TAG_COUNT)) || is_urgent(version)
            }
            Self::OutsideGroups(group) => {
                let rank = get_rank(version);
                ![group % GROUP_COUNT, (group + 1) % GROUP_COUNT].contains(&get_group(version))
                    && (1..900).contains(&rank)
                    && rank != 500
            }
        }
    }
}

/// The similarity measure of a collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// Cosine similarity.
    Cosine,
    /// Dot product.
    Dot,
    /// Euclidean distance.
    L2,
}

impl Metric {
    /// Every metric.
    pub const ALL: [Self; 3] = [Self::Cosine, Self::Dot, Self::L2];

    /// Returns the score that the API specifies for `vector` under `query`.
    pub fn compute_score(self, query: &[f32], vector: &[f32]) -> f32 {
        let compute_dot = |left, right| sum_pairs(left, right, |x, y| x * y);
        match self {
            Self::Cosine => {
                compute_dot(query, vector)
                    / (compute_dot(query, query) * compute_dot(vector, vector)).sqrt()
            }
            Self::Dot => compute_dot(query, vector),
            Self::L2 => sum_pairs(query, vector, |x, y| (x - y) * (x - y)).sqrt(),
        }
    }

    /// Maps a score to a scale on which larger is better.
    pub fn to_similarity(self, score: f32) -> f32 {
        if self == Self::L2 { -score } else { score }
    }
}

/// Sums `term` over the pairs of components, in independent lanes so that the loop is vectorized.
fn sum_pairs(left: &[f32], right: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
    let ((left_chunks, left_rest), (right_chunks, right_rest)) =
        (left.as_chunks::<4>(), right.as_chunks::<4>());
    let mut lanes = [0.0; 4];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        lanes = std::array::from_fn(|lane| lanes[lane] + term(left[lane], right[lane]));
    }
    let rest = left_rest.iter().zip(right_rest).map(|(&x, &y)| term(x, y));
    lanes.into_iter().chain(rest).sum()
}

/// Returns how far two correct float32 evaluations of `score` may differ by rounding.
pub fn get_score_tolerance(score: f32) -> f32 {
    5e-5 * (1.0 + score.abs())
}
