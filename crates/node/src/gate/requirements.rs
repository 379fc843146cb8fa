//! The validated options of a read.

use std::time::Duration;

use tidegate_core::limits::{DEFAULT_MAX_STALENESS_MS, DEFAULT_READ_TIMEOUT_MS};
use tidegate_core::validation::parse_timeout;
use tidegate_core::{Error, Result, SessionToken};
use tidegate_proto::{Consistency, OnLag, ReadOptions};
use tokio::time::Instant;

/// What a read requires of the state that answers it.
#[derive(Clone, Debug)]
pub struct ReadRequirements {
    pub(crate) token: Option<SessionToken>,
    pub(crate) on_lag: OnLag,
    pub(crate) is_strong: bool,
    pub(crate) is_forwarded: bool,
    pub(crate) max_staleness: Duration,
    pub(crate) arrived_at: Instant,
    pub(crate) timeout: Duration,
    /// Whether the caller chose `timeout`, which then also ends a read that is running.
    pub(crate) is_deadline_strict: bool,
}

impl ReadRequirements {
    /// Validates the options of a read that arrives now.
    pub fn parse(options: &ReadOptions) -> Result<Self> {
        let refuse = |field: &str, value: i32| {
            Error::invalid_argument(format!("{field} has the unknown value {value}"))
        };
        let on_lag =
            OnLag::try_from(options.on_lag).map_err(|_| refuse("on_lag", options.on_lag))?;
        let consistency = Consistency::try_from(options.consistency)
            .map_err(|_| refuse("consistency", options.consistency))?;
        let max_staleness_ms = options.max_staleness_ms.unwrap_or(DEFAULT_MAX_STALENESS_MS);
        Ok(Self {
            token: options.parse_tokens()?,
            on_lag,
            is_strong: consistency == Consistency::Strong,
            is_forwarded: options.is_forwarded,
            max_staleness: Duration::from_millis(max_staleness_ms.into()),
            arrived_at: Instant::now(),
            is_deadline_strict: options.timeout_ms.is_some(),
            timeout: parse_timeout(options.timeout_ms.unwrap_or(DEFAULT_READ_TIMEOUT_MS))?,
        })
    }

    pub(crate) fn get_deadline(&self) -> Instant {
        self.arrived_at + self.timeout
    }
}
