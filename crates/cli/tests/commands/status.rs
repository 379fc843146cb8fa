//! `status` while another node answers at a member's URL.

use crate::harness::*;

#[test]
fn another_clusters_node_is_not_shown_as_a_member() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let mut command = create_command(&format!("cluster up --replicas 3 --base-port {port}"));
    let (_cluster, nodes) = start_cluster(&mut command, &directory.path().join("cluster"));
    let [reused_url, url] = [0, 1].map(|index| nodes[index]["url"].as_str().unwrap());
    kill_node(&nodes[0]);
    let mut command = create_command(&format!("serve --listen 127.0.0.1:{port} --data-dir"));
    let _other_node = Process::spawn(command.arg(directory.path().join("other")));
    wait_until_ready(reused_url);

    let table = expect_success(&mut create_command(&format!("status --url {url}")));
    let row = table.lines().find(|line| line.starts_with("r0")).unwrap();
    let cluster_id = get_status(reused_url)["cluster_id"].take();
    assert!(
        row.contains(cluster_id.as_str().unwrap()) && !row.contains("ready"),
        "{table}"
    );
}
