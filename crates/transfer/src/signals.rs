//! Lets a command finish its cleanup after a signal, and then ends the process by that signal.

use std::{io, mem, process, ptr};

use anyhow::{Result, bail};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::SetOnce;

/// A shell reports this plus the signal's number for a command that a signal has ended.
const SIGNAL_EXIT_CODE_BASE: i32 = 128;

static RECEIVED_SIGNAL: SetOnce<i32> = SetOnce::const_new();

#[expect(unsafe_code, reason = "no safe interface reads the action of a signal")]
fn is_ignored(kind: SignalKind) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and a null action changes nothing.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(kind.as_raw_value(), ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

/// Runs `cleanup` at the first SIGINT, SIGTERM or SIGHUP, and then [`exit_if_interrupted`].
///
/// A further SIGINT ends the cleanup. The others do not, because `timeout` and a closed terminal
/// send them twice. SIGHUP stays ignored under `nohup`.
pub(crate) fn handle_signals(
    runtime: &Runtime,
    cleanup: impl Future<Output = ()> + Send + 'static,
) -> io::Result<()> {
    let _context = runtime.enter();
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let hangup = Some(SignalKind::hangup()).filter(|&kind| !is_ignored(kind));
    let mut hangups = hangup.map(signal).transpose()?;
    runtime.spawn(async move {
        let kind = tokio::select! {
            _ = interrupts.recv() => SignalKind::interrupt(),
            _ = terminations.recv() => SignalKind::terminate(),
            Some(()) = async { hangups.as_mut()?.recv().await } => SignalKind::hangup(),
        };
        RECEIVED_SIGNAL.set(kind.as_raw_value()).ok();
        tokio::select! {
            () = cleanup => {}
            _ = interrupts.recv() => {}
        }
        exit_if_interrupted();
    });
    Ok(())
}

/// Fails as soon as [`handle_signals`] has caught a signal.
pub(crate) async fn run_until_interrupt<T>(future: impl Future<Output = T>) -> Result<T> {
    tokio::select! {
        biased;
        _ = RECEIVED_SIGNAL.wait() => bail!("interrupted by a signal"),
        output = future => Ok(output),
    }
}

/// Ends the process by the signal that a command has caught, if any. A shell would otherwise
/// continue its script.
pub fn exit_if_interrupted() {
    let Some(&signal) = RECEIVED_SIGNAL.get() else {
        return;
    };
    // The first process of a container cannot die of its own signals.
    if process::id() != 1 {
        signal_hook::low_level::emulate_default_handler(signal).ok();
    }
    process::exit(SIGNAL_EXIT_CODE_BASE + signal);
}
