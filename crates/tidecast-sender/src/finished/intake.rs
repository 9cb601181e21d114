//! Where shards leave their records, so that none waits for the set.

use std::collections::HashMap;
use std::time::Duration;

use tidecast_wire::ids::ConsoleId;
use tidecast_wire::time::Time;
use twox_hash::XxHash3_64;

use super::record::Record;
use crate::base::places::CONNECTIONS_PER_IDENTITY;

/// If no other edge has a record by then, its console is sent to report to another.
pub const KEPT_WITHIN: Duration = Duration::from_secs(2);
/// The time for which a console's ration lasts.
const PERIOD: Duration = Duration::from_mins(1);
/// The most downloads that count for one console in that time, so that it can't crowd others out of the set.
const MOST_OF_A_CONSOLE: u32 = 1000;

/// The records that the set has yet to take.
#[derive(Debug, Default)]
pub(crate) struct Intake {
    records: Vec<Record>,
    /// How many records there have been, and how many of the first of them another edge has.
    made: u64,
    kept: u64,
    /// Whether anything takes them. Until then, consoles wait for no copy.
    is_shared: bool,
    /// The downloads in this period of each console, and of each console and title, by their hashes.
    used: HashMap<u64, u32>,
    period_ends: Time,
}

/// The records that an edge has made since the last batch.
#[derive(Clone, Debug)]
pub struct Batch {
    /// How many it has made in all, by which it is told that another edge has them.
    pub number: u64,
    /// They are in this edge's set.
    pub records: Vec<Record>,
}

/// Bounds how often a console can have finished a title.
#[derive(Clone, Copy)]
pub(crate) struct Ration<'a> {
    pub console: &'a ConsoleId,
    pub title_bytes: u64,
    pub fastest_line_bps: u64,
}

impl Intake {
    /// Counts a download against its console's ration, and returns whether that had room.
    pub fn allows(&mut self, now: Time, record: &Record, ration: Ration<'_>) -> bool {
        if now >= self.period_ends {
            (self.used, self.period_ends) = (HashMap::new(), now + PERIOD);
        }
        // Each connection can finish a download that was under way, and then as many as a line carries.
        let carried = ration.fastest_line_bps / 8 * PERIOD.as_secs() / ration.title_bytes.max(1);
        let most_of_title = (1 + carried).saturating_mul(CONNECTIONS_PER_IDENTITY as u64);
        let console = XxHash3_64::oneshot(ration.console.as_str().as_bytes());
        let title = XxHash3_64::oneshot_with_seed(console, record.place.title.as_str().as_bytes());
        let limits = [(title, most_of_title), (console, MOST_OF_A_CONSOLE.into())];
        limits.into_iter().all(|(key, most)| {
            let used = self.used.entry(key).or_default();
            *used = used.saturating_add(1);
            u64::from(*used) <= most
        })
    }

    pub fn push(&mut self, record: Record) {
        self.records.push(record);
        self.made += 1;
    }

    /// The new records, and how many there have been with them.
    pub fn take(&mut self) -> (Vec<Record>, u64) {
        self.is_shared = true;
        (std::mem::take(&mut self.records), self.made)
    }

    pub fn made(&self) -> u64 {
        self.made
    }

    pub fn note_kept(&mut self, made: u64) {
        self.kept = self.kept.max(made);
    }

    pub fn is_kept(&self, made: u64) -> bool {
        !self.is_shared || self.kept >= made
    }
}
