//! A queue in front of a server's log, so that nothing which serves consoles waits for its reader.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

/// How long a program that is ending waits for a reader that takes nothing.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(2);

/// Lines on their way to a thread that writes them. Each write is one line, which is dropped if the
/// queue is full.
pub struct LogQueue {
    lines: Sender<Vec<u8>>,
    room: usize,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    queued_bytes: AtomicUsize,
    dropped_lines: AtomicUsize,
}

impl LogQueue {
    /// Starts a queue of `room` bytes. Once the reader has caught up, `report` is told how many lines
    /// were dropped, if any.
    pub fn start(
        mut out: impl Write + Send + 'static,
        room: usize,
        report: impl Fn(usize) + Send + 'static,
    ) -> io::Result<Self> {
        let (lines, queued) = mpsc::channel::<Vec<u8>>();
        let queue = Self { lines, room, counts: Arc::default() };
        let counts = queue.counts.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            for line in queued {
                let _nowhere_to_report_it = out.write_all(&line);
                if counts.queued_bytes.fetch_sub(line.len(), Relaxed) - line.len() <= room / 2
                    && let dropped @ 1.. = counts.dropped_lines.swap(0, Relaxed)
                {
                    report(dropped);
                }
            }
        })?;
        Ok(queue)
    }

    /// Waits until the queue is empty, or its reader has stopped.
    pub fn drain(&self) {
        let (mut least, mut progressed) = (usize::MAX, Instant::now());
        while least > 0 && progressed.elapsed() < PATIENCE {
            thread::sleep(POLL);
            let left = self.counts.queued_bytes.load(Relaxed);
            if left < least {
                (least, progressed) = (left, Instant::now());
            }
        }
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let take_room = |queued| Some(queued + line.len()).filter(|bytes| *bytes <= self.room);
        match self.counts.queued_bytes.fetch_update(Relaxed, Relaxed, take_room) {
            Ok(_) => _ = self.lines.send(line.to_vec()),
            Err(_) => _ = self.counts.dropped_lines.fetch_add(1, Relaxed),
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_reader_that_stops_holds_up_nobody_and_each_line_is_written_or_counted() {
        const LINES: usize = 100_000;
        let ((reader, writer), (report, reported)) = (io::pipe().unwrap(), mpsc::channel());
        let queue =
            LogQueue::start(writer, 4096, move |lines| report.send(lines).unwrap()).unwrap();
        (0..LINES)
            .for_each(|number| (&queue).write_all(format!("{number:099}\n").as_bytes()).unwrap());
        queue.drain();
        drop(queue);

        let numbers = BufReader::new(reader).lines().map(|line| line.unwrap().parse().unwrap());
        let numbers: Vec<usize> = numbers.collect();
        assert!(numbers[0] == 0 && numbers.is_sorted() && numbers.len() < LINES);
        assert_eq!(numbers.len() + reported.iter().sum::<usize>(), LINES);
    }
}
