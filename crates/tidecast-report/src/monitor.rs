//! What a lab console notes about itself as it runs, in bounded space.
//!
//! A console is not told of events, so it keeps its long gaps as they happened. The report takes
//! the excused time out of them later. Whatever does not fit is kept as an upper bound, so running
//! out of room can fail a good run but never pass a bad one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::ids::ChannelId;

/// Gaps that are kept however short they are.
const ALWAYS_KEPT: usize = 4;
/// Gaps this long are kept too, since only excused time stands between them and a broken promise.
const LONG_GAP_MS: u32 = 5000;
/// The most gaps, and the most key switches without a key, that are kept with their times.
const MAX_KEPT: usize = 64;

/// Watches one console's events. Every time is measured from time 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConsoleMonitor {
    silent_since: Duration,
    waiting_since: Duration,
    evicted: Option<Duration>,
    channels: BTreeMap<[u8; 8], Membership>,
    seen: Observations,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Membership {
    joined: bool,
    /// The first key switch for which the console has no key.
    keyed_until: Duration,
}

/// What a [`ConsoleMonitor`] saw.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Observations {
    silences: Gaps,
    waits: Gaps,
    pub(crate) first_block: Option<Duration>,
    pub(crate) refusals: u32,
    pub(crate) last_answer_was_refusal: bool,
    pub(crate) evictions: u32,
    keyless_switches_ms: Vec<u32>,
    keyless_switches_not_kept: u32,
}

impl ConsoleMonitor {
    /// For a console whose waits count from `start`: its first process's, or its object's release.
    pub fn new(start: Duration) -> Self {
        let (channels, seen) = Default::default();
        Self { silent_since: start, waiting_since: start, evicted: None, channels, seen }
    }

    /// A block that the console needed, coded or not, was authenticated.
    pub fn verified(&mut self, now: Duration) {
        self.end_silence(now);
        self.seen.waits.add(self.waiting_since..now);
        self.waiting_since = self.waiting_since.max(now);
        self.seen.first_block.get_or_insert(now);
        self.seen.last_answer_was_refusal = false;
    }

    /// Blocks came without a break for all of this time.
    pub fn flowed(&mut self, span: Range<Duration>) {
        self.verified(span.start);
        self.silent_since = self.silent_since.max(span.end);
        self.waiting_since = self.waiting_since.max(span.end);
    }

    /// An edge refused the console, and perhaps named a time to retry.
    pub fn refused(&mut self, now: Duration, retry_after: Option<Duration>) {
        self.end_silence(now);
        let retry_at = now.saturating_add(retry_after.unwrap_or_default());
        self.silent_since = self.silent_since.max(retry_at);
        self.seen.refusals += 1;
        self.seen.last_answer_was_refusal = true;
    }

    /// The console was given a key for `channel` that lasts until `ends`.
    pub fn key(&mut self, now: Duration, channel: ChannelId, ends: Duration) {
        self.pass_switches(now);
        let membership = self.channels.entry(channel.0).or_default();
        membership.keyed_until = membership.keyed_until.max(ends);
    }

    /// The console joined a channel.
    pub fn joined(&mut self, now: Duration, channel: ChannelId) {
        self.pass_switches(now);
        // With no key at all, the next switch is at most an epoch away.
        let keyless = Membership { joined: true, keyed_until: now + EPOCH_LENGTH };
        self.channels.entry(channel.0).or_insert(keyless).joined = true;
    }

    /// The console left a channel.
    pub fn left(&mut self, now: Duration, channel: ChannelId, for_want_of_key: bool) {
        self.pass_switches(now);
        if let Some(membership) = self.channels.get_mut(&channel.0) {
            membership.joined = false;
        }
        // Leaving several channels for one switch is one member sent to unicast.
        if for_want_of_key && self.evicted.is_none_or(|last| now >= last + EPOCH_LENGTH / 2) {
            self.evicted = Some(now);
            self.seen.evictions += 1;
        }
    }

    /// The console's process is a new one, with none of the old one's joins or keys.
    pub fn restarted(&mut self) {
        self.channels.clear();
    }

    /// What was seen, if the download ended at `end`.
    pub fn observations(&self, end: Duration) -> Observations {
        let mut ended = self.clone();
        ended.pass_switches(end);
        ended.end_silence(end);
        ended.seen.waits.add(self.waiting_since..end);
        ended.seen
    }

    /// The console has shown that it is at work.
    pub fn end_silence(&mut self, now: Duration) {
        self.seen.silences.add(self.silent_since..now);
        self.silent_since = self.silent_since.max(now);
    }

    fn pass_switches(&mut self, now: Duration) {
        for membership in self.channels.values_mut().filter(|membership| membership.joined) {
            while membership.keyed_until < now {
                self.seen.note_keyless_switch(millis(membership.keyed_until));
                membership.keyed_until += EPOCH_LENGTH;
            }
        }
        self.channels.retain(|_, membership| membership.keyed_until >= now);
    }
}

impl Observations {
    fn note_keyless_switch(&mut self, at_ms: u32) {
        // All channels switch together, though their keys' ends are estimated apart.
        let same_switch = |&noted: &u32| noted.abs_diff(at_ms) < millis(EPOCH_LENGTH) / 2;
        if self.keyless_switches_ms.iter().any(same_switch) {
            return;
        }
        if self.keyless_switches_ms.len() < MAX_KEPT {
            self.keyless_switches_ms.push(at_ms);
        } else {
            self.keyless_switches_not_kept += 1;
        }
    }

    /// For a console that is never paused. It keeps the times of only a few long gaps, and an
    /// upper bound in whole `unit`s on the rest.
    pub(crate) fn rounded_up(mut self, unit: Duration) -> Self {
        for gaps in [&mut self.silences, &mut self.waits] {
            let long = gaps.kept_ms.partition_point(|&(length, _)| length >= LONG_GAP_MS);
            let next = gaps.kept_ms.drain(long.min(ALWAYS_KEPT)..).next().unwrap_or_default();
            gaps.longest_other_ms =
                gaps.longest_other_ms.max(next.0).next_multiple_of(millis(unit));
        }
        self.keyless_switches_not_kept += self.keyless_switches_ms.drain(..).len() as u32;
        self
    }

    /// The longest silence in seconds, where `excused` gives the seconds to leave out of a span.
    pub fn longest_silence(&self, excused: impl Fn(Range<f64>) -> f64) -> f64 {
        self.silences.longest(excused)
    }

    /// The same, where refusals and their retry times don't count as an answer.
    pub fn longest_wait(&self, excused: impl Fn(Range<f64>) -> f64) -> f64 {
        self.waits.longest(excused)
    }

    /// Key switches that found the console joined with no key, leaving out those while `stopped`.
    pub fn keyless_switches(&self, stopped: impl Fn(f64) -> bool) -> u64 {
        let running = self.keyless_switches_ms.iter().filter(|&&at| !stopped(seconds(at)));
        running.count() as u64 + u64::from(self.keyless_switches_not_kept)
    }
}

/// The longest gaps between answers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Gaps {
    /// Lengths and starts, longest first.
    kept_ms: Vec<(u32, u32)>,
    longest_other_ms: u32,
}

impl Gaps {
    fn add(&mut self, gap: Range<Duration>) {
        let length = millis(gap.end.saturating_sub(gap.start));
        if length <= self.longest_other_ms {
            return;
        }
        let place = self.kept_ms.partition_point(|&(kept, _)| kept >= length);
        self.kept_ms.insert(place, (length, millis(gap.start)));
        let count = self.kept_ms.len();
        let shortest = self.kept_ms[count - 1].0;
        if count > MAX_KEPT || (count > ALWAYS_KEPT && shortest < LONG_GAP_MS) {
            self.kept_ms.pop();
            self.longest_other_ms = shortest;
        }
    }

    fn longest(&self, excused: impl Fn(Range<f64>) -> f64) -> f64 {
        let net = self.kept_ms.iter().map(|&(length, start)| {
            seconds(length) - excused(seconds(start)..seconds(start) + seconds(length))
        });
        net.fold(seconds(self.longest_other_ms), f64::max)
    }
}

fn millis(time: Duration) -> u32 {
    time.as_millis().try_into().unwrap_or(u32::MAX)
}

fn seconds(millis: u32) -> f64 {
    f64::from(millis) / 1e3
}
