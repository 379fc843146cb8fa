//! The nodes that have connected to this one. They can be members that an old disk does not name.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::host::read_boot_time;

const MAX_RECENT_CALLER_COUNT: usize = 16;

pub(crate) struct Callers {
    /// The URLs of the most recent callers from any cluster, oldest first.
    recent_urls: VecDeque<String>,
    /// The URLs of all callers from this node's cluster, until the first admission.
    startup_urls: BTreeSet<String>,
    has_been_admitted: bool,
    /// On the boot clock.
    started_at: Duration,
}

impl Default for Callers {
    fn default() -> Self {
        Self {
            recent_urls: VecDeque::new(),
            startup_urls: BTreeSet::new(),
            has_been_admitted: false,
            started_at: read_boot_time(),
        }
    }
}

impl Callers {
    /// Returns the time for which callers have been recorded.
    pub(crate) fn get_uptime(&self) -> Duration {
        read_boot_time().saturating_sub(self.started_at)
    }

    pub(crate) fn record_caller(&mut self, url: String, is_own_cluster: bool) {
        if is_own_cluster && !self.has_been_admitted {
            self.startup_urls.insert(url.clone());
        }
        self.recent_urls.retain(|recent_url| *recent_url != url);
        if self.recent_urls.len() == MAX_RECENT_CALLER_COUNT {
            self.recent_urls.pop_front();
        }
        self.recent_urls.push_back(url);
    }

    /// Ends the startup. No disk is rolled back under a running process, so a restart of Raft
    /// within it awaits no caller.
    pub(crate) fn record_admission(&mut self) {
        self.has_been_admitted = true;
        self.startup_urls.clear();
    }

    pub(crate) fn has_been_admitted(&self) -> bool {
        self.has_been_admitted
    }

    pub(crate) fn list_recent_urls(&self) -> Vec<String> {
        self.recent_urls.iter().cloned().collect()
    }

    /// Returns the URLs that the first admission awaits like seeds.
    pub(crate) fn list_startup_urls(&self) -> BTreeSet<String> {
        self.startup_urls.clone()
    }
}
