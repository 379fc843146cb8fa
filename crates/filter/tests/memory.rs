//! The estimate of a filter's memory, against its allocations.

use tidegate_filter::{Filter, estimate_parsed_bytes};

#[test]
fn the_estimate_is_near_the_peak_memory_of_parsing() {
    for (template, item) in [
        (r#"{"a":[@]}"#, "1"),
        (r#"{"a":{"$in":[@]}}"#, "#"),
        (r#"{"a":{"$in":[@]}}"#, "#e30"),
        (r#"{"a":{"$nin":[@]}}"#, r#""{a:b,c:#}""#),
        (r#"{"$or":[{"a":{"$in":[@]}},{"a":{"$in":[@]}}]}"#, "#"),
        (r#"{"$or":[@]}"#, r#"{"a":#}"#),
        (r#"{"$or":[@]}"#, "{}"),
        (r#"{"$and":[@]}"#, r#"{"a":{"$ne":#}}"#),
        ("{@}", r#""a#":1"#),
    ] {
        for item_count in [1_000, 4_097] {
            let items = (1..=item_count).map(|index: u32| item.replace('#', &index.to_string()));
            let json = template.replace('@', &Vec::from_iter(items).join(","));
            let peak_bytes = allocation_counter::measure(|| drop(Filter::parse(&json))).bytes_max;
            let ratio = estimate_parsed_bytes(&json) as f64 / peak_bytes as f64;
            assert!(
                (0.75..4.0).contains(&ratio),
                "{ratio} for {item_count} of {item} in {template}"
            );
        }
    }
}
