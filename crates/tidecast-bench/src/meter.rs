//! Watches what a home's line delivers.

use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

const TICK: Duration = Duration::from_millis(50);
/// A tick with less than this, which is 2 Mbit/s, had only the game and a connection's upkeep.
const BUSY_BYTES: u64 = 12_500;

pub struct Meter {
    end: Sender<()>,
    thread: JoinHandle<Result<Reading>>,
}

pub struct Reading {
    /// For the neighbours too.
    pub bytes: u64,
    pub last_busy: Instant,
}

impl Meter {
    /// Watches this thread's `eth0`.
    pub fn start() -> Result<Self> {
        let earlier = received_bytes()?;
        let (end, ended) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut reading = Reading { bytes: 0, last_busy: Instant::now() };
            loop {
                let is_last = ended.recv_timeout(TICK) != Err(RecvTimeoutError::Timeout);
                let before = std::mem::replace(&mut reading.bytes, received_bytes()? - earlier);
                if reading.bytes - before >= BUSY_BYTES {
                    reading.last_busy = Instant::now();
                }
                if is_last {
                    return Ok(reading);
                }
            }
        });
        Ok(Self { end, thread })
    }

    pub fn end(self) -> Result<Reading> {
        drop(self.end);
        self.thread.join().unwrap()
    }
}

fn received_bytes() -> Result<u64> {
    let table = fs::read_to_string("/proc/thread-self/net/dev")?;
    let count = table.split_once("eth0:").and_then(|(_, counts)| counts.split_whitespace().next());
    Ok(count.context("the home has no eth0")?.parse()?)
}
