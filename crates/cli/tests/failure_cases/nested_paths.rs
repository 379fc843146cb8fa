//! Every read selects the rows that a delete by the same nested path removes.

use anyhow::Result;
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;

use crate::fixture::*;

const ROW_COUNT: u64 = 60;

async fn check_reads_and_deletes(options: ClusterOptions) -> Result<()> {
    let fixture = Fixture::start_with(&options).await?;
    let mut rows = build_upserts((0..ROW_COUNT).map(|key| (key, key)));
    for key in 0..ROW_COUNT as usize {
        let id = key % 4;
        rows["upserts"][key]["attributes"] = match key % 3 {
            0 => json!({"customer": {"id": id}}),
            1 => json!({"customer": [{"id": 9}, {"id": id}]}),
            _ => json!({"customer.id": id, "customer": {"id": id + 1}}),
        };
    }
    for client in &fixture.clients {
        for (operator, is_equal) in [("$eq", true), ("$ne", false)] {
            let filter = json!({"customer.id": {operator: 1}});
            let expected = Vec::from_iter((0..ROW_COUNT).filter(|key| (key % 4 == 1) == is_equal));
            let token = client.write(rows.clone()).await?.token;
            let read = async |suffix, mut body: Value| {
                body["filter"] = filter.clone();
                client.read_locally(suffix, body, &token).await
            };
            assert_eq!(read("/count", json!({})).await?["count"], expected.len());
            for (suffix, body, field) in [
                ("/search", build_search(0, 100), "hits"),
                ("/scan", json!({}), "rows"),
            ] {
                let keys = collect_keys(get_array(&read(suffix, body).await?, field));
                assert_eq!(Vec::from_iter(keys), expected, "{suffix} with {filter}");
            }
            for delete in [
                json!({"delete_filter": filter}),
                json!({"delete_if": {"ids": format_ids(0..ROW_COUNT), "filter": filter}}),
            ] {
                client.write(rows.clone()).await?;
                let token = client.write(delete.clone()).await?.token;
                let remaining = collect_keys(&client.get_rows(0..ROW_COUNT, &token).await?);
                let deleted = Vec::from_iter((0..ROW_COUNT).filter(|key| !remaining.contains(key)));
                assert_eq!(deleted, expected, "{delete}");
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn reads_and_deletes_agree_on_one_node() -> Result<()> {
    check_reads_and_deletes(ClusterOptions::new(BINARY, 1)).await
}

#[tokio::test]
async fn reads_and_deletes_agree_on_shards() -> Result<()> {
    check_reads_and_deletes(ClusterOptions::new(BINARY, 1).with_shards(2, 1)).await
}
