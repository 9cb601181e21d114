//! What the rate controller and its states are shown at a turn.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::estimator::Beliefs;
use super::gauge::{Congestion, Gauge};
use crate::path::{Gateway, Monitor, Window};
use crate::policy::layers::{LayerSet, Menu};
use crate::tuning::*;

/// What the edge says of the console's links. Their part of its loss and queue is already out of its samples.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkWord {
    /// Whether they have closed some of its layers.
    pub is_short: bool,
    pub is_full: bool,
    /// Whether one has lately been full, so that word of new trouble will soon follow that.
    pub is_crowded: bool,
    /// Whether one carries channels in a lower-effort class.
    pub is_lower_effort: bool,
    /// When a link's trouble began or grew, if word of that has just come.
    pub troubled_since: Option<Time>,
}

/// What the controller is told at each turn.
pub(crate) struct Conditions<'a> {
    pub now: Time,
    pub menu: Menu,
    pub link: LinkWord,
    /// The layers that earlier consoles of its home hold.
    pub housemates: LayerSet,
    pub monitor: &'a mut Monitor,
    pub gateway: &'a mut Gateway,
    /// Since when the layers that it last chose have been on the line, if they are.
    pub settled: Option<Time>,
    pub missing_bytes: u64,
    /// How long none of them has brought a packet.
    pub silence: Duration,
    /// The bytes that have come by unicast, and whether its links have room for more.
    pub unicast_bytes: u64,
    pub spare_unicast: bool,
    /// Whether the system says that routers ignore its joins and leaves.
    pub are_groups_stuck: bool,
}

/// What it makes of that, for its state to read.
pub(super) struct View<'a> {
    pub menu: Menu,
    pub beliefs: Beliefs,
    pub gauge: Gauge,
    pub is_crowded: bool,
    /// How long ago the console chose its layers or entered this state.
    pub age: Duration,
    /// Whether the layers have all brought a packet, or have had ample time to.
    pub is_settled: bool,
    /// Whether leaves have yet to be timed, on a gateway with groups to spare for that.
    pub may_retreat: bool,
    /// For how long packets have come since the layers were all on the line.
    pub heard: Duration,
    /// All the samples that are kept.
    pub samples: Window<'a>,
    /// The samples since those layers all came on the line.
    pub window: Window<'a>,
    /// Those of them since the layers that it left went off the line.
    pub clear: Window<'a>,
    /// The samples since it entered this state, whatever layers have opened or closed meanwhile.
    pub rested: Window<'a>,
    pub monitor: &'a Monitor,
}

impl View<'_> {
    /// The congestion that has lasted for `span`, as a queue or as loss past `least_loss`. Below a
    /// crowded link it must also have outlasted word of that link, while the open layers kept changing.
    pub fn congestion(&self, span: Duration, least_loss: f64) -> Option<Congestion> {
        let Self { gauge, clear, .. } = self;
        if !self.is_crowded {
            return gauge.congestion(clear, span, least_loss);
        }
        let is_troubled = |it: &Window<'_>| {
            gauge.queued(it) > 1.0 - MOSTLY || it.loss() > gauge.own_loss + least_loss
        };
        let has_lasted = self.rested.last(span + WORD_DELAY)?.halves().iter().all(is_troubled);
        let lately = if clear.covers(span) { span } else { gauge.span(6) };
        has_lasted.then(|| gauge.congestion(clear, lately, least_loss))?
    }

    /// What a busy bottleneck carries for all its flows, if that shows.
    pub fn train_bps(&self) -> Option<f64> {
        self.monitor.train_speed().map(|packets| packets * self.gauge.packet_bits)
    }

    /// The same, if it may be the rate of a line that is as overfull as this.
    pub fn line_train_bps(&self, reading: Congestion) -> Option<f64> {
        let is_busy =
            reading.carried < FULL && (reading.queue > 0.0 || reading.loss > HEAVY_LOSS / 2.0);
        // Far faster trains show only a wire's speed, on a line that hands packets over in batches.
        let is_likely =
            |bps: &f64| (LEAST_SHARE..1.0 / FULL).contains(&(reading.carried_bps / bps));
        self.train_bps().filter(|bps| is_busy && is_likely(bps))
    }

    /// The congestion that the latest packets show, if it is too plain to wait for samples.
    pub fn overfill(&self) -> Option<Congestion> {
        self.gauge.overfill(self.monitor.backlog()?)
    }

    /// Whether others are using the console's own line, which is as fast as ever. Only behind a token
    /// bucket do trains tell that from a full link, as a plain wire gives every train its own speed.
    pub fn has_rival(&self, reading: Congestion) -> bool {
        let Beliefs { alone_bps, line_bps, bucket, .. } = self.beliefs;
        let Some(train_bps) = self.train_bps() else { return false };
        let is_line =
            [alone_bps, line_bps].iter().any(|bps| (bps / train_bps - 1.0).abs() < PROBE_STEP.0);
        is_line && bucket > self.gauge.threshold() && reading.carried_bps < FULL * train_bps
    }

    /// The line's rate, if a cut has left a queue that another download on that line keeps up.
    pub fn shared_line_bps(&self) -> Option<f64> {
        let latest = self.clear.last(STEADY_SPAN / 3)?;
        let reading = self.gauge.read(&latest);
        let is_shared = reading.queue > 0.0 && latest.growth() > -LOSS && self.has_rival(reading);
        is_shared.then(|| self.train_bps())?
    }

    /// Whether its line has too little queue for another download to show in. That shows only as loss.
    pub fn is_policed(&self) -> bool {
        self.beliefs.is_policed && self.samples.queued(2.0 * self.gauge.threshold()) < LOSS
    }

    pub fn rate_bps(&self) -> f64 {
        self.gauge.rate_bps
    }
}
