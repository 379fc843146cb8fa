//! `tidegate rebuild`.

use clap::Args;
use tidegate_client::Route;
use tidegate_client::proto::RebuildIndexRequest;
use tidegate_transfer::connect_to_cluster;

use crate::admin_client::NodeArgs;

#[derive(Args)]
pub struct RebuildArgs {
    /// Name of the collection
    collection: String,
    /// Kind of the new index: partitioned, or its alias graph [default: that of new collections]
    #[arg(long, value_name = "KIND")]
    index: Option<String>,
    #[command(flatten)]
    node: NodeArgs,
}

pub async fn run(args: RebuildArgs) -> anyhow::Result<()> {
    let request = RebuildIndexRequest {
        collection: args.collection,
        index: args.index.unwrap_or_default(),
        options: None,
    };
    let client = connect_to_cluster(&args.node.url, &args.node.credentials).await?;
    client.write(request, &Route::Any).await?;
    println!("every replica is building the new index; `tidegate status` shows the progress");
    Ok(())
}
