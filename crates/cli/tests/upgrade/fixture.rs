//! Stopped clusters that earlier releases wrote. `fixtures/create.py` made their archives.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidegate_check::cluster::{LocalCluster, Node, NodeDescription};

use crate::{get_current_binary, post_request};

pub struct Fixture {
    /// Its nodes start with the current binary.
    pub cluster: LocalCluster,
    /// The `rows` of each collection, the last `token` and any `layout`, from the earlier release.
    pub expected: Value,
    directory: TempDir,
}

impl Fixture {
    pub async fn extract(version: u32, name: &str) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let archive = format!("tests/upgrade/fixtures/version-{version}-{name}.tar.xz");
        let status = Command::new("tar")
            .args(["--no-same-owner", "--exclude=reserve", "-xf"])
            .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(&archive))
            .current_dir(&directory)
            .status()?;
        ensure!(status.success(), "cannot extract {archive}");
        let text = std::fs::read_to_string(directory.path().join("fixture.json"))?;
        let text = text.replace("$ROOT", &directory.path().display().to_string());
        let mut expected: Value = serde_json::from_str(&text)?;
        let mut nodes: Vec<NodeDescription> = serde_json::from_value(expected["nodes"].take())?;
        for node in &mut nodes {
            node.command[0] = get_current_binary().display().to_string();
            node.set_flag("--threads", "2".into())?;
        }
        Ok(Self {
            cluster: LocalCluster::from_stopped_nodes(nodes, directory.path()).await?,
            expected,
            directory,
        })
    }

    pub fn get_backup_path(&self) -> PathBuf {
        self.directory.path().join("backup")
    }

    /// Starts the stopped nodes, and waits until all serve at the current cluster version.
    pub async fn start_nodes(&mut self) -> Result<()> {
        self.cluster.heal().await?;
        self.cluster.wait_until_healthy().await?;
        self.cluster.wait_until_upgraded().await.map(drop)
    }

    /// Asserts that `node` accepts the stored token, and returns the stored rows.
    pub async fn assert_rows(&self, node: &Node) -> Result<()> {
        self.compare_rows(node, &self.expected["token"], &["commit_timestamp"])
            .await
    }

    /// Compares the ids, vectors, attributes and `extra_fields` of all rows.
    pub async fn compare_rows(
        &self,
        node: &Node,
        token: &Value,
        extra_fields: &[&str],
    ) -> Result<()> {
        for (name, expected_rows) in self.expected["rows"].as_object().context("no rows")? {
            let expected_rows = expected_rows.as_array().context("no rows")?;
            let rows = scan_rows(node, name, token).await?;
            assert!(!rows.is_empty());
            assert_eq!(rows.len(), expected_rows.len(), "{name}");
            for (row, expected) in rows.iter().zip(expected_rows) {
                for field in ["id", "vector", "attributes"].iter().chain(extra_fields) {
                    assert_eq!(row[field], expected[field], "{name}: {row}");
                }
            }
        }
        Ok(())
    }
}

impl Drop for Fixture {
    /// With the nodes' flush records, the next copy of the archive would be a rollback.
    fn drop(&mut self) {
        let result = self.cluster.stop();
        let result = result.and(remove_flush_records(self.directory.path()));
        assert!(result.is_ok() || std::thread::panicking(), "{result:?}");
    }
}

/// Removes the flush records of all data directories in `directory`.
fn remove_flush_records(directory: &Path) -> Result<()> {
    for entry in std::fs::read_dir(directory)? {
        for path in Node::find_flush_records(&entry?.path())? {
            std::fs::remove_file(path)?;
        }
    }
    Ok(())
}

async fn scan_rows(node: &Node, name: &str, token: &Value) -> Result<Vec<Value>> {
    let (mut rows, mut request) = (Vec::new(), json!({"token": token, "limit": 1000}));
    loop {
        let mut page = post_request(node, name, "scan", request.clone()).await?;
        rows.append(page["rows"].as_array_mut().context("no rows")?);
        request["cursor"] = page["next_cursor"].take();
        if request["cursor"].is_null() {
            return Ok(rows);
        }
    }
}
