//! The standard gRPC health service. `SERVING` means what a successful `/readyz` means, and for
//! the service name `writes` what a successful `/readyz/writes` means.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::SERVICE_NAME;
use crate::service::Service;

const WRITES_NAME: &str = "writes";
/// Readiness also expires with time, so `Watch` samples it.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct HealthService(pub Arc<Service>);

impl HealthService {
    fn get_status(&self, service_name: &str) -> ServingStatus {
        match service_name {
            "" | SERVICE_NAME if self.0.is_ready() => ServingStatus::Serving,
            "" | SERVICE_NAME => ServingStatus::NotServing,
            WRITES_NAME if self.0.is_ready_for_writes() => ServingStatus::Serving,
            WRITES_NAME => ServingStatus::NotServing,
            _ => ServingStatus::ServiceUnknown,
        }
    }
}

#[tonic::async_trait]
impl Health for HealthService {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        match self.get_status(&request.get_ref().service) {
            ServingStatus::ServiceUnknown => Err(Status::not_found(format!(
                "service must be empty, {SERVICE_NAME:?} or {WRITES_NAME:?}"
            ))),
            status => Ok(Response::new(HealthCheckResponse {
                status: status.into(),
            })),
        }
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let initial_state = (self.clone(), request.into_inner().service, None);
        let changes =
            futures::stream::unfold(initial_state, |(health, name, previous)| async move {
                loop {
                    let status = health.get_status(&name).into();
                    if previous != Some(status) {
                        let response = Ok(HealthCheckResponse { status });
                        return Some((response, (health, name, Some(status))));
                    }
                    if health.0.shutdown.is_cancelled() {
                        return None;
                    }
                    tokio::time::sleep(WATCH_INTERVAL).await;
                }
            });
        Ok(Response::new(changes.boxed()))
    }
}
