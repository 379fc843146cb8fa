//! The ids and attributes of the benchmark's rows.
//!
//! A row is a number. Each upsert gives it a new revision, which is stored in the attributes and
//! determines the vector, so a hit identifies the exact version that produced it.

use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;
use serde::{Deserialize, Serialize};
use tidegate_core::VectorType;

use crate::notes::get_note_text;

const ID_PREFIX: &str = "note-";
const TEAMS: [&str; 8] = [
    "accounts", "billing", "devices", "network", "orders", "returns", "security", "shipping",
];
const PRIORITY_COUNT: u32 = 5;

/// One version of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// The number in the id.
    pub row: u32,
    /// Zero for a loaded row.
    pub revision: u32,
}

impl Version {
    /// Returns the number from which the version's vector and text are derived.
    pub fn get_draw(self) -> u64 {
        u64::from(self.revision) << 32 | u64::from(self.row)
    }

    /// The inverse of [`Self::get_draw`].
    pub fn from_draw(draw: u64) -> Self {
        Self {
            row: draw as u32,
            revision: (draw >> 32) as u32,
        }
    }

    /// Like [`Schema::parse_version`], but it reads `attributes` only up to the revision.
    pub fn parse_unverified(id: &str, attributes: &str) -> Option<Self> {
        let member = attributes.split(',').nth(1)?;
        Some(Self {
            row: id.strip_prefix(ID_PREFIX)?.parse().ok()?,
            revision: member.strip_prefix(r#""revision":"#)?.parse().ok()?,
        })
    }
}

#[derive(Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
struct Attributes<'a> {
    priority: u32,
    revision: u32,
    team: &'a str,
    #[serde(default, deserialize_with = "parse_tenant")]
    tenant: Option<u32>,
    text: Option<&'a str>,
}

/// A `tenant_attribute` needs a string.
fn parse_tenant<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Option<u32>, D::Error> {
    let number = <&str>::deserialize(input)?.parse();
    number.map(Some).map_err(serde::de::Error::custom)
}

impl<'a> Attributes<'a> {
    /// Parses the attributes of the default [`Schema`] as written, which is faster than general JSON.
    fn parse_as_written(text: &'a str) -> Option<Self> {
        let split_number = |text: &'a str| {
            let (digits, rest) = text.split_at(text.bytes().position(|byte| byte == b',')?);
            Some((digits.parse().ok()?, rest))
        };
        let (priority, rest) = split_number(text.strip_prefix(r#"{"priority":"#)?)?;
        let (revision, rest) = split_number(rest.strip_prefix(r#","revision":"#)?)?;
        let (team, rest) = rest.strip_prefix(r#","team":""#)?.split_once('"')?;
        (rest == "}").then_some(Self {
            priority,
            revision,
            team,
            tenant: None,
            text: None,
        })
    }
}

/// The vector type and the optional attributes of the rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// The type of the stored components.
    pub vector_type: VectorType,
    /// The number of values of the attribute `tenant`.
    pub tenant_count: Option<u32>,
    /// The size of the attribute `text`.
    pub text_bytes: Option<u32>,
}

impl Schema {
    /// Returns the tenant of every version of `row`. The sizes of tenants follow Zipf's law.
    pub fn get_tenant(self, row: u32) -> Option<u32> {
        let end = f64::from(self.tenant_count? + 1);
        Some(end.powf(SplitMix64::seed_from_u64(row.into()).random()) as u32)
    }

    fn get_attributes(self, version: Version) -> Attributes<'static> {
        let mixed = version.row.wrapping_add(version.revision);
        let get_text = |byte_count| {
            let hash = SplitMix64::seed_from_u64(version.get_draw()).random();
            get_note_text(hash, byte_count as usize)
        };
        Attributes {
            priority: mixed % PRIORITY_COUNT,
            revision: version.revision,
            team: TEAMS[mixed as usize % TEAMS.len()],
            tenant: self.get_tenant(version.row),
            text: self.text_bytes.map(get_text),
        }
    }

    /// Returns the attributes of `version` as JSON.
    pub fn format_attributes(self, version: Version) -> String {
        // No value needs an escape, and a JSON library would spend a microsecond to test the text.
        let Attributes {
            priority,
            revision,
            team,
            tenant,
            text,
        } = self.get_attributes(version);
        let mut json = format!(r#"{{"priority":{priority},"revision":{revision},"team":"{team}""#);
        if let Some(tenant) = tenant {
            json += &format!(r#","tenant":"{tenant}""#);
        }
        match text {
            Some(text) => [&json, r#","text":""#, text, r#""}"#].concat(),
            None => json + "}",
        }
    }

    /// Returns `None` unless the benchmark could have written this id with these attributes.
    pub fn parse_version(self, id: &str, attributes: &str) -> Option<Version> {
        let attributes = Attributes::parse_as_written(attributes)
            .or_else(|| serde_json::from_str(attributes).ok())?;
        let version = Version {
            row: id.strip_prefix(ID_PREFIX)?.parse().ok()?,
            revision: attributes.revision,
        };
        (self.get_attributes(version) == attributes).then_some(version)
    }
}

/// Returns the id of `row`.
pub fn format_id(row: u32) -> String {
    format!("{ID_PREFIX}{row}")
}

/// Returns the filter that matches the rows of `tenant`.
pub fn format_tenant_filter(tenant: u32) -> String {
    format!(r#"{{"tenant":"{tenant}"}}"#)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL_SCHEMA: Schema = Schema {
        vector_type: VectorType::Float16,
        tenant_count: Some(99),
        text_bytes: Some(1000),
    };

    #[test]
    fn attributes_identify_their_row_and_revision() {
        let version = Version {
            row: 17,
            revision: 3,
        };
        for schema in [Schema::default(), FULL_SCHEMA] {
            let parse = |row, attributes: &str| schema.parse_version(&format_id(row), attributes);
            let attributes = schema.format_attributes(version);
            assert_eq!(parse(17, &attributes), Some(version));
            assert_eq!(parse(17, &attributes.replace(':', ": ")), Some(version));
            assert_eq!(
                Version::parse_unverified(&format_id(17), &attributes),
                Some(version)
            );
            assert_eq!(parse(18, &attributes), None);
            assert_eq!(parse(17, "{}"), None);
        }
        let changed_text = FULL_SCHEMA.format_attributes(version).replacen(' ', "x", 1);
        assert_eq!(
            FULL_SCHEMA.parse_version(&format_id(17), &changed_text),
            None
        );
    }

    #[test]
    fn tenant_sizes_follow_zipfs_law() {
        let mut row_counts = [0; 99];
        for row in 0..100_000 {
            row_counts[FULL_SCHEMA.get_tenant(row).unwrap() as usize - 1] += 1;
        }
        assert!((14_500..15_500).contains(&row_counts[0]), "{row_counts:?}");
        assert!((150..300).contains(&row_counts[98]), "{row_counts:?}");
    }
}
