//! Turns a console's event log into its record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tidecast_console::TimeSpent;
use tidecast_report::record::{ConsoleRecord, Outcome, Revocation};
use tidecast_report::{ConsoleMonitor, RecoveryWatch};
use tidecast_wire::ids::ChannelId;
use tidecast_wire::time::Time;

use super::event_log::LogEntry;

/// An event log, as far as it has been read.
pub(super) struct RecordBuilder {
    zero: Time,
    /// Waits count from its object's release.
    release: Duration,
    record: ConsoleRecord,
    monitor: Option<ConsoleMonitor>,
    recovery: Option<RecoveryWatch>,
    /// When the download returned, or was killed and not yet started again.
    stopped: Option<Duration>,
    returned: bool,
    received_bytes: u64,
    /// How long the lab has kept its decodes waiting.
    pub decode_wait: Duration,
    joined: BTreeSet<[u8; 8]>,
    /// When each of its latest keys comes into use.
    epochs: BTreeMap<u64, Duration>,
}

impl RecordBuilder {
    pub fn new(console: u32, zero: Time, release: Option<Duration>) -> Self {
        let record = ConsoleRecord { console, ..ConsoleRecord::default() };
        let (monitor, stopped, returned, received_bytes, joined, epochs) = Default::default();
        let release = release.unwrap_or_default();
        Self {
            zero,
            release,
            record,
            decode_wait: Duration::ZERO,
            monitor,
            recovery: None,
            stopped,
            returned,
            received_bytes,
            joined,
            epochs,
        }
    }

    /// Has it time the console's recovery, by what [`Self::holds`] is told.
    pub fn watching(self, recovery: RecoveryWatch) -> Self {
        Self { recovery: Some(recovery), ..self }
    }

    pub fn holds(&mut self, at: Time, bytes: u64) {
        self.recovery.iter_mut().for_each(|recovery| recovery.note(at - self.zero, bytes));
    }

    pub fn waited_with(&mut self, packets: u64) {
        self.record.waiting_packets = packets;
    }

    /// For a console that tells of no single blocks.
    pub fn delivered(&mut self, bytes: u64) {
        self.record.delivered_bytes = bytes;
    }

    pub fn takes_turn(&mut self, due: Time, now: Time) {
        self.monitor.iter_mut().for_each(|it| it.takes_turn(due - self.zero, now - self.zero));
    }

    /// For a light console, which is not woken while bytes come.
    pub fn flowed(&mut self, span: Range<Time>) {
        let span = span.start - self.zero..span.end - self.zero;
        self.monitor.iter_mut().for_each(|monitor| monitor.flowed(span.clone()));
    }

    /// What it has, decoded or not.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes.max(self.record.delivered_bytes)
    }

    pub fn is_complete(&self) -> bool {
        self.record.outcome == Outcome::Complete
    }

    pub fn is_member(&self) -> bool {
        !self.joined.is_empty()
    }

    pub fn add(&mut self, at: Time, note: LogEntry) {
        let (at, record) = (at - self.zero, &mut self.record);
        let monitor = self.monitor.get_or_insert_with(|| {
            record.start = at;
            ConsoleMonitor::new(at.max(self.release))
        });
        match note {
            LogEntry::ConsoleSetup(_) => {}
            LogEntry::Started => self.stopped = self.stopped.filter(|_| self.returned),
            LogEntry::Killed => {
                monitor.restarted();
                self.joined.clear();
                self.stopped.get_or_insert(at);
            }
            // It may have completed just as the lab picked it.
            LogEntry::Revoked if record.outcome == Outcome::Complete => {}
            LogEntry::Revoked => {
                record.outcome = Outcome::Revoked;
                record.revocation = Some(Revocation { asked: at, ..Revocation::default() });
            }
            LogEntry::Block { bytes, .. } => {
                monitor.verified(at);
                record.delivered_bytes += u64::from(bytes);
            }
            LogEntry::Received(bytes) => {
                monitor.verified(at);
                self.received_bytes = bytes;
                record.revocation.iter_mut().for_each(|it| it.last_block = Some(at));
                // Until its library lets go, progress on a channel stands for a packet that opened.
                let in_use = self.epochs.iter().rev().find(|&(_, &starts)| starts <= at);
                if let Some((&sequence, _)) = in_use.filter(|_| !self.joined.is_empty()) {
                    self.opened(at, sequence, 1);
                }
            }
            LogEntry::WrongBytes(bytes) => record.wrong_bytes += bytes,
            LogEntry::BadRows(rows) => record.bad_rows += rows,
            LogEntry::WaitedToDecode(time) => self.decode_wait += time,
            LogEntry::DiskProgress | LogEntry::FromMirror => monitor.end_silence(at),
            LogEntry::HasEveryBlock => monitor.has_every_block(at),
            LogEntry::Refused { retry_after } => monitor.refused(at, retry_after),
            LogEntry::Connected(edge) => record.connections.push((at.as_secs_f32(), edge)),
            LogEntry::Joined(join) => {
                monitor.joined(at, ChannelId(join.channel));
                self.joined.insert(join.channel);
            }
            LogEntry::Left { channel, for_want_of_key } => {
                // One that is being removed is meant to want for a key.
                let evicted = for_want_of_key && record.revocation.is_none();
                monitor.left(at, ChannelId(channel), evicted);
                self.joined.remove(&channel);
            }
            LogEntry::Key { key, starts, ends } => {
                monitor.key(at, key.channel, ends - self.zero);
                self.epochs.insert(key.sequence, starts - self.zero);
                self.epochs.retain(|&sequence, _| sequence + 3 >= key.sequence);
            }
            LogEntry::PrivateBytes(bytes) => {
                record.peak_private_bytes = record.peak_private_bytes.max(bytes);
            }
            LogEntry::Ended(_) if self.returned => {}
            LogEntry::Ended(time) => {
                (self.stopped, self.returned) = (Some(at), true);
                self.joined.clear();
                if let Some(mut time) = time.filter(|_| record.revocation.is_none()) {
                    let early = self.release.saturating_sub(record.start);
                    time.waiting = (time.waiting - early.as_secs_f64()).max(0.0);
                    // A wait before the last packet has cost the download nothing.
                    let queued = self.decode_wait.as_secs_f64().min(time.decoding);
                    time.decoding -= queued;
                    (record.outcome, record.time_spent) = (Outcome::Complete, causes(&time));
                    if queued > 0.0 {
                        record.time_spent.insert("waiting_to_decode".into(), queued as f32);
                    }
                }
            }
            LogEntry::Opened { sequence, packets } => self.opened(at, sequence, packets),
            LogEntry::LockedOut => {
                if let Some(revocation) = &mut record.revocation {
                    revocation.last_locked_out = Some(at);
                }
            }
        }
    }

    fn opened(&mut self, at: Duration, sequence: u64, packets: u64) {
        if let Some(revocation) = &mut self.record.revocation {
            revocation.last_decrypt = Some(at);
            *revocation.opened.entry(sequence).or_default() += packets;
        }
    }

    /// The record of a console whose last process ended at `end`.
    pub fn finish(self, end: Duration, killed_for_good: bool) -> ConsoleRecord {
        let mut record = self.record;
        let download_end = self.stopped.filter(|_| self.returned || killed_for_good).unwrap_or(end);
        record.observations =
            self.monitor.map(|monitor| monitor.observations(download_end)).unwrap_or_default();
        let is_complete = record.outcome == Outcome::Complete;
        record.recovery = self.recovery.and_then(|it| it.finish(download_end, is_complete));
        record.end = if record.outcome == Outcome::Revoked { end } else { download_end };
        if killed_for_good && record.outcome == Outcome::Unfinished {
            record.outcome = Outcome::Killed;
        }
        record
    }
}

/// The library's account by name, to the hundredth of a second, which keeps records small.
fn causes(time: &TimeSpent) -> BTreeMap<String, f32> {
    let named = serde_json::to_value(time).and_then(serde_json::from_value);
    let mut causes: BTreeMap<String, f32> = named.unwrap_or_default();
    causes.values_mut().for_each(|seconds| *seconds = (*seconds * 100.0).round() / 100.0);
    causes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A console that waits for a decode is to fetch blocks meanwhile.
    #[test]
    fn a_wait_for_a_turn_to_decode_excuses_no_silence() {
        let mut builder = RecordBuilder::new(0, Time::default(), None);
        for (second, entry) in [
            (0, LogEntry::Started),
            (1, LogEntry::Received(1000)),
            (21, LogEntry::WaitedToDecode(Duration::from_secs(20))),
            (22, LogEntry::Ended(Some(Box::default()))),
        ] {
            builder.add(Time(Duration::from_secs(second)), entry);
        }
        let record = builder.finish(Duration::from_secs(30), false);
        assert_eq!(record.outcome, Outcome::Complete);
        let silence = record.observations.longest_silence(|_| 0.0);
        assert_eq!(silence, 21.0);
    }

    #[test]
    fn a_read_back_is_no_wait_for_a_block_but_the_time_before_it_is() {
        let mut builder = RecordBuilder::new(0, Time::default(), None);
        for (second, entry) in [
            (0, LogEntry::Started),
            (1, LogEntry::Received(1000)),
            (5, LogEntry::HasEveryBlock),
            (40, LogEntry::Ended(Some(Box::default()))),
        ] {
            builder.add(Time(Duration::from_secs(second)), entry);
        }
        let seen = builder.finish(Duration::from_secs(40), false).observations;
        assert_eq!((seen.longest_wait(|_| 0.0), seen.longest_silence(|_| 0.0)), (4.0, 39.0));
    }
}
