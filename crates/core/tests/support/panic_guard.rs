//! Fails a test whose in-process node panics. Otherwise only the node's thread or task would end.

use std::sync::{Once, OnceLock};
use std::{panic, thread};

static NODE_PANIC: OnceLock<String> = OnceLock::new();

/// Panics when it is dropped if any code of this process outside a `tests` directory has panicked.
pub struct PanicGuard(());

impl PanicGuard {
    pub fn install() -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let previous_hook = panic::take_hook();
            panic::set_hook(Box::new(move |panic| {
                let location = panic.location();
                if location.is_none_or(|location| !location.file().contains("/tests/")) {
                    NODE_PANIC.get_or_init(|| panic.to_string());
                }
                previous_hook(panic);
            }));
        });
        Self(())
    }
}

impl Drop for PanicGuard {
    fn drop(&mut self) {
        if let Some(message) = NODE_PANIC.get().filter(|_| !thread::panicking()) {
            panic!("a thread or task of a node {message}");
        }
    }
}
