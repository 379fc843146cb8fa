//! The Rust client of Tidegate.
//!
//! | Type | Job |
//! |---|---|
//! | [`Session`] | Carries and merges the session token. Applications start here. |
//! | [`Client`] | Discovers the members, routes by watermark and load, and retries safely. |
//! | [`Connection`] | One multiplexed stream to one node. Makes one attempt for each request. |
//!
//! Requests and responses are the messages in [`proto`].
//!
//! ```no_run
//! use tidegate_client::proto::Upsert;
//! use tidegate_client::{Client, ClientOptions, Metric};
//!
//! # async fn run() -> tidegate_client::Result<()> {
//! let client = Client::connect(["http://127.0.0.1:7420"], ClientOptions::default()).await?;
//! let session = client.create_session();
//! session.create_collection("notes", 2, Metric::Cosine).await?;
//! let note = Upsert { id: "n1".into(), vector: vec![0.6, 0.8], ..Upsert::default() };
//! session.upsert("notes", vec![note]).await?;
//! let response = session.search("notes", vec![0.6, 0.8], 10).await?;
//! assert_eq!(response.hits[0].id, "n1");
//! # Ok(())
//! # }
//! ```

mod binding;
mod call;
mod cancellable_call;
mod channel_pool;
mod client;
mod cluster;
mod connection;
mod download;
mod endpoint;
#[cfg(feature = "http")]
mod http;
mod pacer;
mod placements;
mod queue;
mod repeats;
mod round_trip;
mod router;
mod session;
mod subset;
mod upload;
mod write_admission;
mod write_limit;
mod write_share;

pub use binding::ClusterBinding;
pub use client::{Client, ClientOptions, ClientStatistics, Route, check_watermark};
pub use connection::{Connection, NodeHealth, PendingResponse};
pub use endpoint::{
    ConnectionOptions, CredentialArgs, connect_channel, is_tls_url, open_channel, prefetch_address,
};
pub use repeats::is_refused_repeat;
pub use session::{Session, TokenCell};
pub use subset::FleetPosition;
pub use tidegate_core::{Error, ErrorCode, Metric, Result, VectorType};
pub use tidegate_proto as proto;
