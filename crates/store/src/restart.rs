//! Requests for a restart of the process, from threads that cannot continue with damaged files.
//!
//! A start reloads the rows and everything derived from them, and replaces damaged files from a peer.

use std::fmt::Display;
use std::sync::{OnceLock, mpsc};
use std::thread;

static SENDER: OnceLock<mpsc::Sender<String>> = OnceLock::new();

/// Returns the receiver of the causes passed to [`request_restart`]. Its owner must end or replace
/// the process after the first one.
///
/// # Panics
///
/// Panics on the second call.
pub fn subscribe_to_restart_requests() -> mpsc::Receiver<String> {
    let (sender, receiver) = mpsc::channel();
    SENDER.set(sender).expect("there is only one subscriber");
    receiver
}

/// Blocks the calling thread until the subscriber has ended or replaced the process.
///
/// # Panics
///
/// Panics with `cause` if there is no subscriber.
#[cold]
pub fn request_restart(cause: impl Display) -> ! {
    match SENDER.get().map(|sender| sender.send(cause.to_string())) {
        Some(Ok(())) => loop {
            thread::park();
        },
        _ => panic!("{cause}"),
    }
}
