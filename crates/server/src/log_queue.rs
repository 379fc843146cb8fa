//! Writes log lines on a thread of their own, so that a full pipe blocks no thread of the node.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Further lines are dropped.
const MAX_QUEUED_LINES: usize = 16_384;
/// The output counts as blocked once a line has waited this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);

static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns the number of log lines that this process has dropped.
pub(crate) fn get_dropped_line_count() -> u64 {
    DROPPED_LINE_COUNT.load(Ordering::Relaxed)
}

/// A bounded queue in front of an output. Each call of `write` is one line.
#[derive(Default)]
pub struct LogQueue {
    /// Each line with the time of its arrival. The first one stays until it is written.
    lines: Mutex<VecDeque<(Instant, Vec<u8>)>>,
    changed: Condvar,
}

impl LogQueue {
    /// Starts the thread that writes to `output` for the rest of the process.
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::<Self>::default();
        let (thread, writer) = (
            std::thread::Builder::new().name("logging".into()),
            queue.clone(),
        );
        thread.spawn(move || writer.write_lines(output))?;
        Ok(queue)
    }

    fn write_lines(&self, mut output: impl Write) {
        let mut lines = self.lines.lock();
        loop {
            self.changed
                .wait_while(&mut lines, |lines| lines.is_empty());
            let line = std::mem::take(&mut lines[0].1);
            // A full disk or a closed pipe must not stop the node.
            let _ = MutexGuard::unlocked(&mut lines, || output.write_all(&line));
            lines.pop_front();
            self.changed.notify_all();
        }
    }

    /// Waits until the lines queued so far are written, unless the output is blocked.
    pub fn wait_until_written(&self) {
        let (started_at, mut lines) = (Instant::now(), self.lines.lock());
        while let Some(&(queued_at, _)) = lines.front()
            && queued_at <= started_at
            && queued_at.elapsed() < STALL_TIMEOUT
        {
            self.changed
                .wait_until(&mut lines, queued_at + STALL_TIMEOUT);
        }
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut lines = self.lines.lock();
        if lines.len() < MAX_QUEUED_LINES {
            lines.push_back((Instant::now(), line.to_vec()));
            self.changed.notify_all();
        } else {
            DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.wait_until_written();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_full_pipe_drops_only_the_lines_beyond_the_queue() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start(writer).unwrap();
        let format_line = |index: usize| format!("{index:0>200}");
        let line_count = 2 * MAX_QUEUED_LINES;
        for index in 0..line_count {
            let line = format_line(index) + "\n";
            queue.as_ref().write_all(line.as_bytes()).unwrap();
        }
        queue.wait_until_written();
        let kept_count = line_count - get_dropped_line_count() as usize;
        assert!((MAX_QUEUED_LINES..line_count).contains(&kept_count));

        let lines = BufReader::new(reader).lines().take(kept_count);
        let lines = Vec::from_iter(lines.map(Result::unwrap));
        assert!(lines.is_sorted_by(|earlier, later| earlier < later));
        assert_eq!(
            lines[MAX_QUEUED_LINES - 1],
            format_line(MAX_QUEUED_LINES - 1)
        );
    }
}
