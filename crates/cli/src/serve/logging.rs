//! Sends a node's log events and panics to standard error.

use std::backtrace::Backtrace;
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;

use tidegate_server::LogQueue;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer};

use super::settings::LogFormat;

const DEFAULT_LOG_FILTER: &str = "warn,openraft=off,tidegate=info";

/// Flushes the queue when it is dropped, and after each error, which can precede an abort.
pub struct LogFlusher(Arc<LogQueue>);

impl<S: Subscriber> Layer<S> for LogFlusher {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() == Level::ERROR {
            self.0.wait_until_written();
        }
    }
}

impl Drop for LogFlusher {
    fn drop(&mut self) {
        self.0.wait_until_written();
    }
}

/// Installs the global subscriber and the panic hook. Keep the result until the process exits.
pub fn start_logging(format: Option<LogFormat>) -> io::Result<LogFlusher> {
    let queue = LogQueue::start(io::stderr())?;
    let formatter = tracing_subscriber::fmt::layer()
        .with_writer(queue.clone())
        .with_ansi(io::stderr().is_terminal());
    let formatter = match format {
        Some(LogFormat::Json) => formatter.json().flatten_event(true).boxed(),
        Some(LogFormat::Text) | None => formatter.boxed(),
    };
    tracing_subscriber::registry()
        .with(formatter)
        .with(LogFlusher(queue.clone()))
        .with(EnvFilter::try_from_env("TIDEGATE_LOG").unwrap_or(DEFAULT_LOG_FILTER.into()))
        .init();

    let panic_queue = queue.clone();
    std::panic::set_hook(Box::new(move |panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let name = thread.name().unwrap_or_default();
        let message = format!("thread '{name}' {panic}\n{backtrace}\n");
        let _ = panic_queue.as_ref().write_all(message.as_bytes());
        panic_queue.wait_until_written();
        // Only release builds abort by themselves.
        std::process::abort();
    }));
    Ok(LogFlusher(queue))
}
