//! The ids, addresses and command lines of the nodes of a cluster on this machine.

use std::ffi::OsString;
use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use anyhow::{Context, anyhow};
use serde::Serialize;
use tidegate_node::NodeRole;

const ZONES: [&str; 3] = ["a", "b", "c"];
const LOG_TAIL_LINE_COUNT: usize = 5;

/// A node as `cluster.json` describes it.
#[derive(Serialize)]
pub struct NodeSpec {
    pub id: String,
    role: &'static str,
    replica: u32,
    /// Whether it has `--standby`. It may have been promoted since.
    #[serde(skip)]
    pub(super) is_standby: bool,
    zone: &'static str,
    pub url: String,
    pub pid: u32,
    data_dir: PathBuf,
    pub(super) command: Vec<String>,
    pub(super) log_file: PathBuf,
}

/// What all nodes of a local cluster have in common.
pub struct NodePlanner<'a> {
    pub directory: &'a Path,
    pub scheme: &'a str,
    /// The port of each replica's log node.
    pub log_ports: &'a [u16],
    /// The port of each standby. Their replica numbers follow those of the founders.
    pub standby_ports: &'a [u16],
    /// Seeds besides those log nodes.
    pub extra_seed_urls: &'a [String],
}

impl NodePlanner<'_> {
    /// Describes the log nodes. Each has seeds, so none founds a cluster itself.
    pub fn plan_log_nodes(&self, arguments: &[OsString]) -> anyhow::Result<Vec<NodeSpec>> {
        let plan_node = |(replica, &port)| self.plan_node(replica, NodeRole::Log, port, arguments);
        (0..)
            .zip(self.iter_replica_ports())
            .map(plan_node)
            .collect()
    }

    fn iter_replica_ports(&self) -> impl Iterator<Item = &u16> {
        self.log_ports.iter().chain(self.standby_ports)
    }

    /// Describes one index node for each of `ports`, in equal numbers for each replica.
    pub fn plan_index_nodes(
        &self,
        ports: &[u16],
        arguments: &[OsString],
    ) -> anyhow::Result<Vec<NodeSpec>> {
        let count_per_replica = (ports.len() / self.log_ports.len()) as u32;
        let plan_node = |(number, &port): (u32, _)| {
            let role = NodeRole::Index {
                number,
                has_fixed_replica: true,
            };
            self.plan_node(number / count_per_replica, role, port, arguments)
        };
        (0..).zip(ports).map(plan_node).collect()
    }

    fn plan_node(
        &self,
        replica: u32,
        role: NodeRole,
        port: u16,
        arguments: &[OsString],
    ) -> anyhow::Result<NodeSpec> {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
        let get_url = |port: &u16| format!("{}://127.0.0.1:{port}", self.scheme);
        let mut seeds = Vec::from_iter(self.iter_replica_ports().map(get_url));
        seeds.retain(|url| !self.extra_seed_urls.contains(url));
        seeds.extend_from_slice(self.extra_seed_urls);
        let id = role.format_node_id(replica);
        let (url, zone) = (get_url(&port), ZONES[replica as usize % ZONES.len()]);
        let data_dir = self.directory.join(&id);
        let flags: [(&str, OsString); 6] = [
            ("--data-dir", data_dir.clone().into()),
            ("--listen", format!("127.0.0.1:{port}").into()),
            ("--advertise-url", url.clone().into()),
            ("--replica", replica.to_string().into()),
            ("--zone", zone.into()),
            ("--seeds", seeds.join(",").into()),
        ];
        let (role_name, role_flag) = match role {
            NodeRole::Log => ("log", None),
            NodeRole::Index { number, .. } => {
                ("index", Some(("--index-node", number.to_string().into())))
            }
        };
        let flags = flags.into_iter().chain(role_flag);
        let is_standby = self.standby_ports.contains(&port);
        let command = [std::env::current_exe()?.into(), "serve".into()]
            .into_iter()
            .chain(flags.flat_map(|(flag, value)| [flag.into(), value]))
            .chain(is_standby.then(|| "--standby".into()))
            .chain(arguments.iter().cloned())
            .map(OsString::into_string)
            .collect::<Result<_, _>>()
            .map_err(|argument| anyhow!("path {argument:?} is not valid UTF-8"))?;
        Ok(NodeSpec {
            log_file: self.directory.join(format!("{id}.log")),
            id,
            is_standby,
            role: role_name,
            replica,
            zone,
            url,
            pid: 0,
            data_dir,
            command,
        })
    }
}

impl NodeSpec {
    /// Describes how the node ended, with the last lines of its log.
    pub(super) fn describe_exit(&self, status: ExitStatus) -> anyhow::Error {
        let log = fs::read_to_string(&self.log_file).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        anyhow!(
            "{} stopped ({status}); {:?} ends with:\n{tail}",
            self.id,
            self.log_file
        )
    }
}
