//! The ids and attributes of the benchmark's rows.
//!
//! A row is a number. Each upsert gives it a new revision, which is stored in the attributes and
//! determines the vector, so a hit identifies the exact version that produced it.

use serde::Deserialize;

const ID_PREFIX: &str = "note-";
const TEAMS: [&str; 8] = [
    "accounts", "billing", "devices", "network", "orders", "returns", "security", "shipping",
];
const PRIORITY_COUNT: u32 = 5;

/// One version of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version {
    pub row: u32,
    /// Zero for a loaded row.
    pub revision: u32,
}

#[derive(Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
struct Attributes<'a> {
    priority: u32,
    revision: u32,
    team: &'a str,
}

impl<'a> Attributes<'a> {
    /// Parses the text of [`Version::format_attributes`], which is faster than general JSON.
    fn parse_as_written(text: &'a str) -> Option<Self> {
        let split_number = |text: &'a str| {
            let (digits, rest) = text.split_at(text.bytes().position(|byte| byte == b',')?);
            Some((digits.parse().ok()?, rest))
        };
        let (priority, rest) = split_number(text.strip_prefix(r#"{"priority":"#)?)?;
        let (revision, rest) = split_number(rest.strip_prefix(r#","revision":"#)?)?;
        let team = rest.strip_prefix(r#","team":""#)?.strip_suffix(r#""}"#)?;
        Some(Self {
            priority,
            revision,
            team,
        })
    }
}

impl Version {
    fn get_attributes(self) -> Attributes<'static> {
        let mixed = self.row.wrapping_add(self.revision);
        Attributes {
            priority: mixed % PRIORITY_COUNT,
            revision: self.revision,
            team: TEAMS[mixed as usize % TEAMS.len()],
        }
    }

    pub fn format_attributes(self) -> String {
        let Attributes {
            priority,
            revision,
            team,
        } = self.get_attributes();
        format!(r#"{{"priority":{priority},"revision":{revision},"team":"{team}"}}"#)
    }

    /// Returns `None` unless the benchmark could have written this id with these attributes.
    pub fn parse(id: &str, attributes: &str) -> Option<Self> {
        let attributes = Attributes::parse_as_written(attributes)
            .or_else(|| serde_json::from_str(attributes).ok())?;
        let version = Self {
            row: id.strip_prefix(ID_PREFIX)?.parse().ok()?,
            revision: attributes.revision,
        };
        (version.get_attributes() == attributes).then_some(version)
    }
}

pub(crate) fn format_id(row: u32) -> String {
    format!("{ID_PREFIX}{row}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attributes_identify_their_row_and_revision() {
        let version = Version {
            row: 17,
            revision: 3,
        };
        let attributes = version.format_attributes();
        assert_eq!(Version::parse(&format_id(17), &attributes), Some(version));
        let spaced = attributes.replace(':', ": ");
        assert_eq!(Version::parse(&format_id(17), &spaced), Some(version));
        assert_eq!(Version::parse(&format_id(18), &attributes), None);
        assert_eq!(Version::parse(&format_id(17), "{}"), None);
    }
}
