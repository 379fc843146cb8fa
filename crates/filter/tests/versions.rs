//! Pins the operators of each cluster version. Every replica parses the filter of a write, so an
//! operator may be accepted only from a version that no release without it supports.

use std::collections::BTreeSet;

use tidegate_core::ClusterVersion;
use tidegate_filter::Filter;

/// Returns the words with a `$` in the parser's source that it accepts as operators at `version`.
fn list_accepted_operators(version: ClusterVersion) -> String {
    let words = include_str!("../src/parser.rs")
        .split(|c: char| c != '$' && c != '_' && !c.is_alphanumeric());
    let is_accepted = |operator: &&str| {
        [
            "1",
            "true",
            r#""a""#,
            "[1]",
            "[1,2]",
            r#"{"a":1}"#,
            r#"[{"a":1}]"#,
            r#"{"$eq":1}"#,
        ]
        .iter()
        .any(|operand| {
            let condition = format!(r#"{{"{operator}":{operand}}}"#);
            [format!(r#"{{"a":{condition}}}"#), condition]
                .iter()
                .any(|json| Filter::parse_at_version(json, version).is_ok())
        })
    };
    let operators = BTreeSet::from_iter(
        words
            .filter(|word| word.starts_with('$'))
            .filter(is_accepted),
    );
    Vec::from_iter(operators).join(" ")
}

#[test]
fn each_cluster_version_keeps_its_operators() {
    for version in (1..).map_while(|number| ClusterVersion::from_number(number).ok()) {
        let expected = match version {
            ClusterVersion::V1 | ClusterVersion::V2 | ClusterVersion::V3 => {
                "$and $eq $exists $gt $gte $in $lt $lte $ne $nin $not $or"
            }
            ClusterVersion::V4 | ClusterVersion::V5 => {
                "$and $eq $exists $gt $gte $in $lt $lte $match $ne $nin $not $or"
            }
        };
        assert_eq!(
            list_accepted_operators(version),
            expected,
            "version {version}"
        );
    }
}
