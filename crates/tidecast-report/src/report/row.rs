//! One console's line in `consoles.jsonl`.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use serde::Serialize;
use tidecast_fabric::{GameCounters, VideoCounters};
use tidecast_wire::ids::{ConsoleId, Name};

use super::merged::Merged;
use super::played::EventEffects;
use crate::monitor::KeylessSwitch;
use crate::population::{Console, ConsoleKind, Population};
use crate::record::{ConsoleRecord, Outcome, Revocation};
use crate::scenario::{LinkCopy, Scenario};

/// The stretch of a console that did not complete.
pub(super) const INCOMPLETE_STRETCH: f64 = 1e9;

/// What came of one console. Times are seconds from time 0.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Row {
    /// Its identity.
    pub console: ConsoleId,
    /// Its crowd.
    pub crowd: Name,
    /// Whether it got packets, summaries or neither.
    pub kind: ConsoleKind,
    /// What it wanted.
    pub object: Name,
    /// The link that its line hangs from, such as `metro.2`.
    pub link: String,
    /// The same, by number.
    #[serde(skip)]
    pub under: LinkCopy,
    /// Its downlink.
    pub line_bps: u64,
    /// When its process was first started, or was due to be.
    pub start_s: f64,
    /// How long after that its object was released, if it came early. Its stretch, waits and silences leave this out.
    pub early_s: f64,
    /// From the later of its start and the release to its first block, if it got one.
    pub start_delay_s: Option<f64>,
    /// When it ended.
    pub end_s: f64,
    /// How: `complete`, `refused` if that was its last answer, `revoked`, `killed` for good, or `unfinished`, as is a
    /// console with no record.
    pub outcome: Outcome,
    /// Bytes handed over that differ from the published object.
    pub wrong_bytes: u64,
    /// Rows that it took as authentic, and that were not the format's.
    pub bad_rows: u64,
    /// Its time over its line's. None if it was revoked, killed for good or light.
    pub stretch: Option<f64>,
    /// The stretch that a fluid schedule gives it, if it has one.
    pub bound: Option<f64>,
    /// Packets that its host lost between its line and its socket.
    pub unplanned_drops: u64,
    /// What its line delivered by multicast.
    pub multicast_bytes: u64,
    /// What its line delivered by unicast.
    pub unicast_bytes: u64,
    /// Packets that it sent.
    pub upstream_packets: u64,
    /// Those of them that it sent before the release.
    pub waiting_packets: u64,
    /// Its joins and leaves.
    pub membership_changes: u64,
    /// The mean time that a small packet would have waited in its line's queue.
    pub queue_delay_s: f64,
    /// The share of its line that a rival download got.
    pub rival_share: f64,
    /// How its home's game fared.
    #[serde(skip)]
    pub game: Option<Box<GameCounters>>,
    /// How its home's video did.
    #[serde(skip)]
    pub video: Option<Box<VideoCounters>>,
    /// The time of its line that channels took while it was stopped. Only whole consoles count it.
    pub unheard_s: f64,
    /// The longest time with neither a new block nor a refusal, less excused time and the retry times that an edge
    /// named.
    pub longest_silence_s: f64,
    /// The longest time with no new block, less excused time.
    pub longest_wait_s: f64,
    /// When the longest began. A summary or light console keeps that only from 5 s up.
    pub wait_began_s: Option<f64>,
    /// The longest that it took, from an event's end, to hold 90% of its earlier rate for 5 s.
    pub back_s: Option<f64>,
    /// The most progress that an event cost it.
    pub lost_s: Option<f64>,
    /// Refusals that it got.
    pub refusals: u32,
    /// Its private memory at its peak.
    pub peak_private_bytes: u64,
    /// When the operator asked to remove it.
    pub revoked_s: Option<f64>,
    /// If revoked, when a channel packet last opened under a key it held.
    pub last_decrypt_s: Option<f64>,
    /// If revoked, when one last did not.
    pub last_locked_out_s: Option<f64>,
    /// If revoked, when it last got a block that it needed, from a channel, a relay or an edge.
    pub last_block_s: Option<f64>,
    /// Packets that it opened from the epoch that should lock it out, or a later one.
    pub opened_after_lockout: u64,
    /// Key switches that found it running and joined, with no key.
    pub switches_without_key: u64,
    /// For each of those, when it last ran, was due and ran next. That tells its own fault from a stalled `host`.
    pub keyless: Vec<KeylessSwitch>,
    /// Times that it left its channels for want of a key.
    pub evictions: u32,
    /// The second at which it connected to each edge in turn, and that edge's number.
    pub connections: Vec<(f32, u16)>,
    /// Whether an edge was killed while it was connected to that.
    pub lost_edge: bool,
    /// Verified bytes handed to the application.
    pub delivered_bytes: u64,
    /// User and kernel time.
    pub cpu_s: f64,
    /// The time that its line needs for the bare bytes that it lacked. It goes by the Wi-Fi if that is slower, and by
    /// `rate` events on the line but not on links.
    pub ideal_s: f64,
    /// Where its time went, by cause.
    pub time_s: BTreeMap<String, f32>,
    /// False if it never started, or its host's record is missing.
    pub recorded: bool,
    /// The number of the host that recorded it.
    pub host: Option<u32>,
    /// Whether its host was set aside, so that it counts in no figure of time.
    pub set_aside: bool,
}

/// Takes the consoles' records out of `merged`.
pub(super) fn rows(scenario: &Scenario, population: &Population, merged: &mut Merged) -> Vec<Row> {
    let fleet_down = merged.played.fleet_down(scenario);
    let mut records = mem::take(&mut merged.consoles);
    let row = |(number, console): (u32, &Console)| {
        let effects = merged.played.effects(scenario, &fleet_down, number, console);
        let recorded = records.contains_key(&number);
        let record = records.remove(&number).unwrap_or_else(|| ConsoleRecord {
            start: console.arrives,
            end: console.arrives.max(merged.ended),
            ..ConsoleRecord::default()
        });
        let lost_edge = merged.played.killed_its_edge(scenario, &record);
        Row { recorded, lost_edge, ..Row::new(scenario, console, record, &effects) }
    };
    let mut rows = Vec::from_iter((0..).zip(&population.consoles).map(row));
    for host in &merged.machines.0 {
        host.consoles.iter().for_each(|&number| rows[number as usize].host = Some(host.number));
    }
    for &number in merged.machines.set_aside().flat_map(|host| &host.consoles) {
        rows[number as usize].set_aside = true;
    }
    rows
}

impl Row {
    /// If revoked, when it last opened a packet or got a block.
    pub(super) fn last_served_s(&self) -> Option<f64> {
        self.last_decrypt_s.into_iter().chain(self.last_block_s).reduce(f64::max)
    }

    fn new(
        scenario: &Scenario,
        console: &Console,
        record: ConsoleRecord,
        effects: &EventEffects,
    ) -> Self {
        let object = &scenario.objects[console.object];
        let (start_s, end_s) = (seconds(record.start), seconds(record.end));
        let from_s = start_s.max(object.release_at.map_or(0.0, seconds));
        let wifi = scenario.crowds[console.crowd].line_kind.wifi;
        let line_bps =
            wifi.map_or(f64::MAX, |wifi| wifi.mean_rate_bps()).min(console.line_bps as f64);
        let ideal_s = effects.line_needs(from_s, 8.0 * console.lacks as f64 / line_bps);
        let seen = &record.observations;
        let outcome = match record.outcome {
            Outcome::Unfinished if seen.last_answer_was_refusal => Outcome::Refused,
            outcome => outcome,
        };
        let revocation = record.revocation.as_ref();
        let keyless = seen.keyless_switches(|at| effects.stopped(at));
        Self {
            console: console.name(scenario),
            crowd: scenario.crowds[console.crowd].name.clone(),
            kind: console.kind,
            object: object.name.clone(),
            link: scenario.name_of(console.under),
            under: console.under,
            line_bps: console.line_bps,
            start_s,
            early_s: to_micros(from_s.min(end_s) - start_s).max(0.0),
            start_delay_s: seen.first_block.map(|at| to_micros(seconds(at) - from_s)),
            end_s,
            outcome,
            wrong_bytes: record.wrong_bytes,
            bad_rows: record.bad_rows,
            stretch: match outcome {
                // Its time follows a script, and would only flatter the others.
                _ if console.kind == ConsoleKind::Light => None,
                Outcome::Complete => Some((end_s - from_s) / ideal_s),
                Outcome::Refused | Outcome::Unfinished => Some(INCOMPLETE_STRETCH),
                Outcome::Revoked | Outcome::Killed => None,
            },
            bound: None,
            unplanned_drops: record.unplanned_drops,
            multicast_bytes: record.multicast_bytes,
            unicast_bytes: record.unicast_bytes,
            upstream_packets: record.upstream_packets,
            waiting_packets: record.waiting_packets,
            membership_changes: record.membership_changes,
            queue_delay_s: seconds(record.queue_delay),
            rival_share: record.rival_share,
            game: record.game,
            video: record.video,
            unheard_s: to_micros(8.0 * record.unheard_bytes as f64 / console.line_bps as f64),
            longest_silence_s: to_micros(seen.longest_silence(|gap| effects.excused(gap))),
            longest_wait_s: to_micros(seen.longest_wait(|gap| effects.excused(gap))),
            wait_began_s: seen.longest_wait_began(),
            back_s: record.recovery.map(|it| to_micros(it.back_s.into())),
            lost_s: record.recovery.map(|it| to_micros(it.lost_s.into())),
            refusals: seen.refusals,
            peak_private_bytes: record.peak_private_bytes,
            revoked_s: revocation.map(|revocation| seconds(revocation.asked)),
            last_decrypt_s: revocation.and_then(|revocation| revocation.last_decrypt).map(seconds),
            last_locked_out_s: revocation.and_then(|it| it.last_locked_out).map(seconds),
            last_block_s: revocation.and_then(|it| it.last_block).map(seconds),
            opened_after_lockout: revocation.map_or(0, opened_after_lockout),
            switches_without_key: keyless.len() as u64 + u64::from(seen.keyless_switches_not_kept),
            keyless,
            evictions: seen.evictions,
            delivered_bytes: record.delivered_bytes,
            cpu_s: seconds(record.cpu),
            ideal_s,
            time_s: record.time_spent,
            connections: record.connections,
            lost_edge: false,
            recorded: true,
            host: None,
            set_aside: false,
        }
    }
}

fn opened_after_lockout(revocation: &Revocation) -> u64 {
    let since = |epoch| revocation.opened.range(epoch..).map(|(_, packets)| packets).sum();
    revocation.locked_out_from.map_or(0, since)
}

pub(super) fn seconds(time: Duration) -> f64 {
    to_micros(time.as_secs_f64())
}

/// Drops digits that mean nothing.
pub(super) fn to_micros(seconds: f64) -> f64 {
    (seconds * 1e6).round() / 1e6
}

/// The index of a nearest-rank percentile among `count` sorted values.
pub(super) fn rank(percent: usize, count: usize) -> usize {
    (percent * count).div_ceil(100).saturating_sub(1)
}
