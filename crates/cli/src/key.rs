//! `tidegate key`.

use std::io::{self, Write};

use clap::Subcommand;
use tidegate_client::proto::{
    CollectionNames, Consistency, KeyDefinition, ListKeysRequest, ReadOptions, RequestLimits,
};
use tidegate_transfer::connect_to_cluster;

use crate::admin_client::NodeArgs;

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Create a key and print it. This revokes an earlier key with the same name
    Create {
        /// Name of the key, which logs show
        name: String,
        /// What the key may do
        #[arg(long, value_parser = ["read", "write", "admin"])]
        role: String,
        /// A collection or alias that the key may use; repeat it for more [default: all]
        #[arg(long = "collection", value_name = "NAME")]
        collections: Option<Vec<String>>,
        /// The attributes of the rows that the key may use, such as '{"tenant": "acme"}'
        #[arg(long, value_name = "JSON")]
        scope: Option<String>,
        /// The most reads of the key that each node runs at once [default: no limit]
        #[arg(long, value_name = "COUNT")]
        concurrent_reads: Option<u32>,
        /// The most rows a second that the key may write through each node [default: no limit]
        #[arg(long, value_name = "RATE")]
        writes_per_second: Option<u32>,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Revoke a key
    Delete {
        /// Name of the key
        name: String,
        #[command(flatten)]
        node: NodeArgs,
    },
    /// Print the name, role, collections, scope and any limits of each key, separated by tabs
    List(NodeArgs),
}

/// Returns a further column for each limit.
fn format_limits(limits: RequestLimits) -> String {
    let columns = [
        ("concurrent_reads", limits.concurrent_reads),
        ("writes_per_second", limits.writes_per_second),
    ];
    String::from_iter(
        (columns.into_iter()).filter_map(|(name, value)| Some(format!("\t{name}={}", value?))),
    )
}

pub async fn run(command: KeyCommand) -> anyhow::Result<()> {
    let (KeyCommand::Create { node, .. }
    | KeyCommand::Delete { node, .. }
    | KeyCommand::List(node)) = &command;
    let session = connect_to_cluster(&node.url, &node.credentials)
        .await?
        .create_session();
    match command {
        KeyCommand::Create {
            name,
            role,
            collections,
            scope,
            concurrent_reads,
            writes_per_second,
            ..
        } => {
            let limits = RequestLimits {
                concurrent_reads,
                writes_per_second,
            };
            let definition = KeyDefinition {
                name,
                role,
                collections: collections.map(|names| CollectionNames { names }),
                scope,
                limits: (limits != RequestLimits::default()).then_some(limits),
            };
            let key = session.create_key(definition).await?;
            writeln!(io::stdout(), "{key}")?;
        }
        KeyCommand::Delete { name, .. } => {
            session.delete_key(&name).await?;
            writeln!(io::stdout(), "the key fails on every node within 5 s")?;
        }
        KeyCommand::List(_) => {
            let options = Some(ReadOptions {
                consistency: Consistency::Strong.into(),
                ..ReadOptions::default()
            });
            for key in session.read(ListKeysRequest { options }).await?.keys {
                let collections = key
                    .collections
                    .map_or("-".to_owned(), |list| list.names.join(","));
                let scope = key.scope.as_deref().unwrap_or("-");
                let limits = format_limits(key.limits.unwrap_or_default());
                writeln!(
                    io::stdout(),
                    "{}\t{}\t{collections}\t{scope}{limits}",
                    key.name,
                    key.role
                )?;
            }
        }
    }
    Ok(())
}
