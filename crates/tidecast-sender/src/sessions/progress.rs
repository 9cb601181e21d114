//! What a console's reports say of its download.

use std::time::Duration;

use tidecast_wire::catalogue::LayerIndex;
use tidecast_wire::crowding::PathReport;
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{CALM_REPORTS, Measurements, PROMPT_REPORTS, Reported};
use tidecast_wire::network_map::LinkIndex;
use tidecast_wire::time::Time;

use crate::base::tuning::SMALL_FETCH_BLOCKS;
use crate::census::Bytes;
use crate::links::{Claim, LinkTable, Reception};

/// A console that gets little multicast tries it again now and then, and is judged over this long.
const MEMORY: Duration = Duration::from_secs(30);
/// A move can cost half a second, so a download with less than this to go stays where it is.
const WORTH_MOVING: Duration = Duration::from_secs(60);

/// The rate of the layers that are open to a console.
#[derive(Clone, Copy, Default)]
pub(super) struct OpenRates {
    pub now_bps: u64,
    /// What it would be if no link had less room than the map says. A console is slowed by such a link too.
    pub by_map_bps: u64,
}

pub(super) struct Progress {
    /// The latest report, and when it came or the console did.
    latest: Option<Measurements>,
    at: Time,
    /// What its earlier edges were told, if it has had any.
    pub earlier: Option<Reported>,
    /// What it has got in about the last [`MEMORY`], from channels and by unicast.
    recent_bytes: [f64; 2],
    /// The rate at which bytes came between its last two reports.
    rate_bps: u64,
    /// The part of that which came by unicast.
    pub unicast_bps: u64,
    pub reception: Reception,
    /// The open layers that it last reported, or those that it is likely to hold since it was told of a change.
    pub held: LayerSet,
    has_ever_found_line: bool,
}

impl Progress {
    pub fn new(now: Time) -> Self {
        Self {
            latest: None,
            at: now,
            earlier: None,
            recent_bytes: [0.0; 2],
            rate_bps: 0,
            unicast_bps: 0,
            reception: Reception::Unknown,
            held: LayerSet::NONE,
            has_ever_found_line: false,
        }
    }

    /// How much longer a report has taken to be read than the last one did.
    pub fn lateness(&self, now: Time, elapsed_ms: u64) -> Duration {
        let between = elapsed_ms.saturating_sub(self.latest().0.elapsed_ms);
        (now - self.at).saturating_sub(Duration::from_millis(between))
    }

    /// Takes in a report. Returns the bytes that it has not reported to any edge before.
    pub fn report(
        &mut self,
        now: Time,
        new: Measurements,
        layout: &Layout,
        open: OpenRates,
    ) -> Bytes {
        self.has_ever_found_line |= new.path.has_found_line;
        let elapsed = now - std::mem::replace(&mut self.at, now);
        // Totals that go back to an earlier connection show no rate.
        let is_first_stay = self.earlier.is_none()
            && Duration::from_millis(new.elapsed_ms) < elapsed + PROMPT_REPORTS;
        let Some(old) = self.latest.replace(new).or(is_first_stay.then(Measurements::default))
        else {
            return self.since_earlier(layout);
        };
        let (by_channels, by_unicast) = self.since(old.channel_packets, old.unicast_bytes, layout);
        // Reports that come close together are too short a measure, so the last rate fills in the rest.
        let span = elapsed.max(PROMPT_REPORTS).as_secs_f64();
        let rate = |bytes: f64, last_bps: u64| {
            ((8.0 * bytes + last_bps as f64 * (span - elapsed.as_secs_f64())) / span) as u64
        };
        self.rate_bps = rate(by_channels as f64 + by_unicast as f64, self.rate_bps);
        self.unicast_bps = rate(by_unicast as f64, self.unicast_bps);
        let kept = (-elapsed.div_duration_f64(MEMORY)).exp();
        let [channels, unicast] = &mut self.recent_bytes;
        (*channels, *unicast) =
            (*channels * kept + by_channels as f64, *unicast * kept + by_unicast as f64);
        // A console that takes only its first or last few blocks by unicast has no fault.
        let few_bytes = (SMALL_FETCH_BLOCKS * layout.block_size()) as f64;
        self.reception = match by_channels {
            _ if *unicast > channels.max(few_bytes) && open.now_bps > 0 => Reception::Unreached,
            0 => Reception::Unknown,
            _ if new.channel_bps < new.line_bps.min(open.by_map_bps) / 2 => Reception::Slowed,
            _ => Reception::Channels,
        };
        (by_channels, by_unicast)
    }

    /// The bytes in its latest report that its earlier edges were not told of.
    pub fn since_earlier(&self, layout: &Layout) -> Bytes {
        // A console of 0.6 names only its last report that was acknowledged, and a later one may be counted.
        let earlier = self.earlier.filter(|it| it.is_latest);
        earlier
            .map(|it| self.since(it.channel_packets, it.unicast_bytes, layout))
            .unwrap_or_default()
    }

    fn since(&self, channel_packets: u64, unicast_bytes: u64, layout: &Layout) -> Bytes {
        let (latest, _) = self.latest();
        let packets = latest.channel_packets.saturating_sub(channel_packets);
        let by_channels = packets.saturating_mul(layout.symbol_size() as u64);
        (by_channels, latest.unicast_bytes.saturating_sub(unicast_bytes))
    }

    /// What its earlier edges were told, if its next report is its first since it left them.
    pub fn before_move(&self) -> Option<Reported> {
        self.earlier.filter(|_| self.latest.is_none())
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

    /// What still holds of its last report on its path.
    pub fn path(&self) -> PathReport {
        let path = self.latest().0.path;
        // A home that gets no packet sends no sample, which would pass for calm.
        PathReport { held: self.held, is_sampling: path.is_sampling && !self.is_silent(), ..path }
    }

    /// Its claim on a full link, if it has one of these lines.
    pub fn claim(&self, layout: &Layout, links: &LinkTable, link: LinkIndex) -> Claim {
        Claim::new(
            self.latest.as_ref(),
            layout,
            (self.line_bps().unwrap_or(0), self.has_ever_found_line),
            links.lines(),
            || links.fastest_line_bps(link),
        )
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

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;

    use super::*;

    #[test]
    fn reports_that_come_close_together_show_the_true_rate() {
        let layout = Layout::new(ObjectId([1; 32]), 1 << 30, 14).unwrap();
        let mut progress = Progress::new(Time::default());
        for elapsed_ms in [2000, 2500, 3000, 3750] {
            let unicast_bytes = 1000 * elapsed_ms;
            let report = Measurements { elapsed_ms, unicast_bytes, ..Measurements::default() };
            progress.report(
                Time(Duration::from_millis(elapsed_ms)),
                report,
                &layout,
                OpenRates::default(),
            );
            assert_eq!(progress.unicast_bps, 8_000_000);
        }
    }
}
