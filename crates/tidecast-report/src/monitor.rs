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
    /// None once it has every block.
    waiting_since: Option<Duration>,
    last_ran: Duration,
    /// Its idle time around the last key switch for which it had no key.
    idle: Idle,
    evicted: Option<Duration>,
    channels: BTreeMap<[u8; 8], Membership>,
    seen: Observations,
}

/// A key switch that found a console joined with no key. Times are seconds from time 0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeylessSwitch {
    /// When its last key ended.
    pub at_s: f32,
    /// When it left the channel, got a key or ended.
    pub until_s: f32,
    /// The time around the switch in which it did not run.
    pub idle: Idle,
}

/// The time between two turns of a summary or light console, or two blocks or keys of a whole one.
///
/// If it covers the moment when a console should leave, and the console was due by then, its host held it up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Idle {
    /// When it last ran.
    pub ran_s: f32,
    /// When it had asked to run again. A whole console does not say.
    pub due_s: Option<f32>,
    /// When it did.
    pub woke_s: f32,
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
    keyless_switches: Vec<KeylessSwitch>,
    pub(crate) keyless_switches_not_kept: u32,
}

impl ConsoleMonitor {
    /// For a console whose waits count from `start`: its first process's, or its object's release.
    pub fn new(start: Duration) -> Self {
        let (last_ran, idle, evicted, channels, seen) = Default::default();
        let (silent_since, waiting_since) = (start, Some(start));
        Self { silent_since, waiting_since, last_ran, idle, evicted, channels, seen }
    }

    /// The lab gives a summary or light console the turn that was due at `due`.
    pub fn takes_turn(&mut self, due: Duration, now: Duration) {
        self.note_running(Some(due), now);
    }

    /// It needs no more blocks, so its read-back is no wait for one.
    pub fn has_every_block(&mut self, now: Duration) {
        self.end_wait(now);
        self.waiting_since = None;
    }

    /// A block that the console needed, coded or not, was authenticated.
    pub fn verified(&mut self, now: Duration) {
        self.end_silence(now);
        self.end_wait(now);
        self.note_running(None, now);
        self.seen.first_block.get_or_insert(now);
        self.seen.last_answer_was_refusal = false;
    }

    /// Blocks came without a break for all of this time.
    pub fn flowed(&mut self, span: Range<Duration>) {
        self.verified(span.start);
        self.silent_since = self.silent_since.max(span.end);
        self.waiting_since = self.waiting_since.map(|since| since.max(span.end));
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
        ended.end_wait(end);
        ended.seen
    }

    /// The console has shown that it is at work.
    pub fn end_silence(&mut self, now: Duration) {
        self.seen.silences.add(self.silent_since..now);
        self.silent_since = self.silent_since.max(now);
    }

    fn end_wait(&mut self, now: Duration) {
        if let Some(since) = &mut self.waiting_since {
            self.seen.waits.add(*since..now);
            *since = now.max(*since);
        }
    }

    fn note_running(&mut self, due: Option<Duration>, now: Duration) {
        let idle = self.last_ran..now;
        if self.channels.values().any(|it| it.joined && idle.contains(&it.keyed_until)) {
            let [ran_s, woke_s] = [idle.start, idle.end].map(|at| at.as_secs_f32());
            self.idle = Idle { ran_s, due_s: due.map(|at| at.as_secs_f32()), woke_s };
        }
        self.last_ran = self.last_ran.max(now);
    }

    fn pass_switches(&mut self, now: Duration) {
        self.note_running(None, now);
        for membership in self.channels.values_mut().filter(|membership| membership.joined) {
            while membership.keyed_until < now {
                self.seen.note_keyless_switch(KeylessSwitch {
                    at_s: membership.keyed_until.as_secs_f32(),
                    until_s: now.as_secs_f32(),
                    idle: self.idle,
                });
                membership.keyed_until += EPOCH_LENGTH;
            }
        }
        self.channels.retain(|_, membership| membership.keyed_until >= now);
    }
}

impl Observations {
    fn note_keyless_switch(&mut self, switch: KeylessSwitch) {
        // All channels switch together, though their keys' ends are estimated apart.
        let same_switch = |noted: &KeylessSwitch| {
            (noted.at_s - switch.at_s).abs() < EPOCH_LENGTH.as_secs_f32() / 2.0
        };
        if self.keyless_switches.iter().any(same_switch) {
            return;
        }
        if self.keyless_switches.len() < MAX_KEPT {
            self.keyless_switches.push(switch);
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

    /// The second at which its longest wait began, if that was kept.
    pub fn longest_wait_began(&self) -> Option<f64> {
        self.waits.kept_ms.first().map(|&(_, start)| seconds(start))
    }

    /// Key switches that found the console joined with no key, leaving out those while `stopped`.
    pub fn keyless_switches(&self, stopped: impl Fn(f64) -> bool) -> Vec<KeylessSwitch> {
        self.keyless_switches.iter().filter(|it| !stopped(it.at_s.into())).copied().collect()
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
