//! What a console's reports say of its download.

use std::time::Duration;

use tidecast_wire::catalogue::LayerIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{CALM_REPORTS, Measurements, PROMPT_REPORTS};
use tidecast_wire::time::Time;

use crate::base::tuning::SMALL_FETCH_BLOCKS;
use crate::links::Reception;

/// A console that gets little multicast tries it again now and then, and is judged over this long.
const MEMORY: Duration = Duration::from_secs(30);
/// A move can cost half a second, so a download with less than this to go stays where it is.
const WORTH_MOVING: Duration = Duration::from_secs(60);

pub(super) struct Progress {
    /// The latest report, and when it came or the console did.
    latest: Option<Measurements>,
    at: Time,
    /// What it has got in about the last [`MEMORY`], from channels and by unicast.
    recent_bytes: [f64; 2],
    /// The rate at which bytes came between its last two reports.
    rate_bps: u64,
    /// The part of that which came by unicast.
    pub unicast_bps: u64,
    pub reception: Reception,
}

impl Progress {
    pub fn new(now: Time) -> Self {
        Self {
            latest: None,
            at: now,
            recent_bytes: [0.0; 2],
            rate_bps: 0,
            unicast_bps: 0,
            reception: Reception::Unknown,
        }
    }

    /// Takes in a report of a console that has had layers of `open_bps` open to it. Returns the bytes
    /// that channels and unicast have brought since the last.
    pub fn report(
        &mut self,
        now: Time,
        new: Measurements,
        layout: &Layout,
        open_bps: u64,
    ) -> (u64, u64) {
        let elapsed = now - std::mem::replace(&mut self.at, now);
        // Totals that go back to an earlier connection were counted there.
        let is_first_stay = Duration::from_millis(new.elapsed_ms) < elapsed + PROMPT_REPORTS;
        let Some(old) = self.latest.replace(new).or(is_first_stay.then(Measurements::default))
        else {
            return (0, 0);
        };
        let packets = new.channel_packets.saturating_sub(old.channel_packets);
        let by_channels = packets.saturating_mul(layout.symbol_size() as u64);
        let by_unicast = new.unicast_bytes.saturating_sub(old.unicast_bytes);
        let bits = 8.0 * (by_channels as f64 + by_unicast as f64);
        self.rate_bps = (bits / elapsed.max(PROMPT_REPORTS).as_secs_f64()) as u64;
        self.unicast_bps = (self.rate_bps as f64 * 8.0 * by_unicast as f64 / bits.max(1.0)) as u64;
        let kept = (-elapsed.div_duration_f64(MEMORY)).exp();
        let [channels, unicast] = &mut self.recent_bytes;
        (*channels, *unicast) =
            (*channels * kept + by_channels as f64, *unicast * kept + by_unicast as f64);
        // A console that takes only its first or last few blocks by unicast has no fault.
        let few_bytes = (SMALL_FETCH_BLOCKS * layout.block_size()) as f64;
        self.reception = match by_channels {
            _ if *unicast > channels.max(few_bytes) && open_bps > 0 => Reception::Unreached,
            0 => Reception::Unknown,
            _ if new.channel_bps < new.line_bps.min(open_bps) / 2 => Reception::Slowed,
            _ => Reception::Channels,
        };
        // A false report can only flatter this figure.
        (by_channels.min(layout.length()), by_unicast.min(layout.length()))
    }

    /// Whether it has come or reported so lately that no report need be due yet.
    pub fn is_fresh(&self, now: Time) -> bool {
        now - self.at <= CALM_REPORTS
    }

    /// How many of a channel's first layers it would use.
    pub fn layers(&self) -> LayerIndex {
        self.latest.map_or(LayerIndex::MAX, |latest| latest.layers)
    }

    /// What its line carries, if that has shown. One that is on no channel does not measure it.
    pub fn line_bps(&self) -> Option<u64> {
        self.latest
            .map(|latest| latest.line_bps.max(latest.channel_bps).max(self.rate_bps))
            .filter(|bps| *bps > 0)
    }

    pub fn is_silent(&self) -> bool {
        self.latest.is_some_and(|latest| latest.silent)
    }

    pub fn is_complete(&self) -> bool {
        self.latest.is_some_and(|latest| latest.missing_blocks == 0)
    }

    /// Whether enough of the download is left to pay for a move to another edge.
    pub fn is_worth_moving(&self, layout: &Layout) -> bool {
        self.latest.zip(self.line_bps()).is_some_and(|(latest, line_bps)| {
            let bits = 8.0 * f64::from(latest.missing_blocks) * layout.block_size() as f64;
            bits > WORTH_MOVING.as_secs_f64() * line_bps as f64
        })
    }

    /// The latest report, and when it came.
    pub fn latest(&self) -> (Measurements, Time) {
        (self.latest.unwrap_or_default(), self.at)
    }
}
