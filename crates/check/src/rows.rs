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
/// One in this many versions has one of [`SHARED_VECTOR_COUNT`] vectors, so that hits tie.
const SHARED_VECTOR_INTERVAL: u64 = 32;
const SHARED_VECTOR_COUNT: u64 = 2;
const GROUP_COUNT: u64 = 8;
/// The `rank` attribute is uniform below this number.
pub const RANK_COUNT: u64 = 1000;
const TAG_COUNT: u64 = 5;
/// For each tag, its word in the attribute `note`, and another spelling for queries.
const TAG_WORDS: [(&str, &str); TAG_COUNT as usize] = [
    ("Café", "CAFE"),
    ("refund", "Refund"),
    ("Straße", "strasse"),
    ("ΟΔΌΣ", "οδος"),
    ("東", "東"),
];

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

/// Returns a number that is equal for versions with equal vectors.
pub fn get_vector_seed(version: Version) -> u64 {
    if hash_integer(version, 7).is_multiple_of(SHARED_VECTOR_INTERVAL) {
        (1 << 53) + hash_integer(version, 8) % SHARED_VECTOR_COUNT
    } else {
        version
    }
}

/// Returns the vector of `version` in a recorded workload, which other versions may share.
pub fn generate_workload_vector(version: Version, dimension: usize) -> Vec<f32> {
    generate_vector(get_vector_seed(version), dimension)
}

/// Returns a vector that no other `seed` gives: a point near one of a few topics, with a varying norm.
pub fn generate_vector(seed: u64, dimension: usize) -> Vec<f32> {
    let topic = u64::MAX - hash_integer(seed, 1) % TOPIC_COUNT;
    let scale = 1.0 + 0.25 * generate_component(seed, dimension);
    (0..dimension)
        .map(|index| {
            scale * (generate_component(topic, index) + 0.6 * generate_component(seed, index))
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

fn get_query_word(tag: u64) -> &'static str {
    TAG_WORDS[(tag % TAG_COUNT) as usize].1
}

fn is_urgent(version: Version) -> bool {
    hash_integer(version, 6).is_multiple_of(4)
}

/// Returns the attributes of `version`. `urgent` is present in a quarter of the rows, and so is
/// the top-level name `order.rank`, which hides a different nested value.
pub fn generate_attributes(version: Version) -> Value {
    let [first_word, second_word] = get_tags(version).map(|tag| TAG_WORDS[tag as usize].0);
    let mut attributes = json!({
        "version": version,
        "group": format!("group-{}", get_group(version)),
        "rank": get_rank(version),
        "tags": get_tags(version),
        "note": format!("{first_word}, {second_word}: ORD-{}", get_rank(version)),
        "source": "upsert",
        "order": {"rank": get_rank(version), "items": get_tags(version).map(|tag| json!({"tag": tag}))},
    });
    if is_urgent(version) {
        attributes["urgent"] = true.into();
        attributes["order.rank"] = get_rank(version).into();
        attributes["order"]["rank"] = (RANK_COUNT - 1 - get_rank(version)).into();
    }
    attributes
}

/// Returns the `text_attributes` of the collections. A change of their order rebuilds the text index.
pub fn list_text_attributes(is_reversed: bool) -> Vec<String> {
    let names = if is_reversed {
        ["unused", "note"]
    } else {
        ["note", "unused"]
    };
    names.map(str::to_owned).into()
}

/// Returns the update that turns the attributes of any version into those of `version`. It leaves
/// out `source`, which the merge must keep.
pub fn generate_attribute_update(version: Version) -> Value {
    let mut update = generate_attributes(version);
    update["urgent"] = is_urgent(version).then_some(true).into();
    update["order.rank"] = is_urgent(version).then(|| get_rank(version)).into();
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
            Self::EqualTo(version) => generate_workload_vector(version, dimension),
            Self::Near(version) => generate_workload_vector(version, dimension)
                .into_iter()
                .enumerate()
                .map(|(index, component)| component + 0.15 * generate_component(!version, index))
                .collect(),
        }
    }
}

/// The `text` of a search: the word of one tag, and the order number of one rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryText {
    /// The tag, if the query has a word.
    pub tag: Option<u64>,
    /// The version whose rank is the order number.
    pub version: Version,
}

impl QueryText {
    /// Returns the value of `text.query`.
    pub fn generate(self) -> String {
        format!(
            "{} #{}?",
            self.tag.map_or("", get_query_word),
            get_rank(self.version)
        )
    }

    /// Returns how often the `note` of `version` has each of the two terms. All notes are equally long.
    pub fn count_terms(self, version: Version) -> [usize; 2] {
        let is_queried = |&tag: &u64| self.tag.is_some_and(|queried| queried % TAG_COUNT == tag);
        [
            get_tags(version).into_iter().filter(is_queried).count(),
            (get_rank(version) == get_rank(self.version)).into(),
        ]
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
    /// Matches rows whose `note` has the words of both tags.
    Words(u64, u64),
    /// Matches a group by `$match`, on an attribute without a text index.
    GroupTerm(u64),
    /// Matches rows whose `note` has the order number for this rank.
    OrderNumber(u64),
    /// Matches the rows of [`Self::RankRange`] through a nested path.
    NestedRankRange {
        /// The lowest matching rank.
        start: u64,
        /// The first rank above the range.
        end: u64,
    },
    /// Matches rows without this tag, through a path into an array.
    WithoutNestedTag(u64),
}

impl Filter {
    /// Returns a similar filter with a nested path, if there is one. It needs cluster version 4.
    pub fn to_nested(self) -> Self {
        match self {
            Self::RankRange { start, end } => Self::NestedRankRange { start, end },
            Self::TagOrUrgent(tag) => Self::WithoutNestedTag(tag),
            _ => self,
        }
    }

    /// Returns the filter in the API's syntax.
    pub fn to_json(self) -> Value {
        let format_group = |group: u64| format!("group-{}", group % GROUP_COUNT);
        match self {
            Self::Version(version) => json!({"version": {"$eq": version}}),
            Self::Words(first, second) => {
                let words = [first, second].map(get_query_word).join(" ");
                json!({"note": {"$match": words}})
            }
            Self::GroupTerm(group) => json!({"group": {"$match": format_group(group)}}),
            Self::OrderNumber(rank) => json!({"note": {"$match": format!("ord-{rank}")}}),
            Self::Group(group) => json!({"group": format_group(group)}),
            Self::RankRange { start, end } => json!({"rank": {"$gte": start, "$lt": end}}),
            Self::NestedRankRange { start, end } => {
                json!({"order.rank": {"$gte": start, "$lt": end}})
            }
            Self::WithoutNestedTag(tag) => json!({"order.items.tag": {"$ne": tag % TAG_COUNT}}),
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
            Self::Words(first, second) => [first, second]
                .iter()
                .all(|tag| get_tags(version).contains(&(tag % TAG_COUNT))),
            Self::OrderNumber(rank) => get_rank(version) == rank,
            Self::Group(group) | Self::GroupTerm(group) => {
                get_group(version) == group % GROUP_COUNT
            }
            Self::RankRange { start, end } | Self::NestedRankRange { start, end } => {
                (start..end).contains(&get_rank(version))
            }
            Self::WithoutNestedTag(tag) => !get_tags(version).contains(&(tag % TAG_COUNT)),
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

/// An attribute of [`generate_attributes`] that a search groups by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupBy {
    /// Has fewer values than most searches ask for.
    Group,
    /// Has a value for every few rows.
    Rank,
    /// Gives the groups of [`Self::Rank`], through a nested path.
    NestedRank,
    /// Has one value, which most rows lack.
    Urgent,
}

impl GroupBy {
    /// Every attribute.
    pub const ALL: [Self; 4] = [Self::Group, Self::Rank, Self::NestedRank, Self::Urgent];

    /// Returns the value of `group_by`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Group => "group",
            Self::Rank => "rank",
            Self::NestedRank => "order.rank",
            Self::Urgent => "urgent",
        }
    }

    /// Returns a number for the attribute's value in `version`, if that has one.
    pub fn get_value(self, version: Version) -> Option<u64> {
        match self {
            Self::Group => Some(get_group(version)),
            Self::Rank | Self::NestedRank => Some(get_rank(version)),
            Self::Urgent => is_urgent(version).then_some(0),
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
