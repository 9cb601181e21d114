//! What a download tells its application, its edge and the other titles on its line.

use std::time::Duration;

use tidecast_wire::code::ROW_BYTES;
use tidecast_wire::crowding::PathReport;
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::message::Measurements;
use tidecast_wire::reception::{Obstacle, Slowness};
use tidecast_wire::time::Time;

use super::Transfer;
use crate::account::Standing;
use crate::blocks::RelayedLine;
use crate::event::{Event, PathEstimate, Progress, TimeSpent};
use crate::membership::Channel;
use crate::outbox::Outbox;
use crate::policy::{LineUse, Wanted};
use crate::stall::PATIENCE;
use crate::tuning::{FULL, SILENCE};
use crate::ways::Yield;

impl Transfer {
    pub fn progress(&self) -> Progress {
        #[cfg(feature = "summaries")]
        if let Some(script) = &self.script {
            return script.progress(self);
        }
        Progress {
            proven_bytes: self.ledger.proven_bytes(),
            received_bytes: self.ledger.received_bytes(),
            total_bytes: self.layout.length(),
            multicast_bytes: (self.account.channel_packets + self.account.copies)
                * self.layout.symbol_size() as u64,
            unicast_bytes: self.account.unicast_bytes,
            mirror_bytes: 0,
            hash_bytes: self.account.hash_bytes,
            channels: self.membership.granted().map_or(0, Channel::delivering),
        }
    }

    /// Whether a relay is bringing it blocks.
    pub fn is_relayed(&self, now: Time) -> bool {
        #[cfg(feature = "summaries")]
        if let Some(script) = &self.script {
            return script.is_relayed();
        }
        let is_fed = self.fetches.last_piece().is_some_and(|at| now - at < PATIENCE);
        is_fed && self.fetches.sources.is_accepted()
    }

    pub fn measurements(&self, now: Time) -> Measurements {
        #[cfg(feature = "summaries")]
        if let Some(script) = &self.script {
            return script.measurements(now, self);
        }
        let channel = self.membership.granted();
        let missing = (self.ledger.needed_rows() * ROW_BYTES as u64) >> self.layout.block_log2();
        let heard_until = self.membership.read_delay.heard_until(now);
        let (line_bps, is_last) = (self.rate.line_bps().unwrap_or(0.0), self.ledger.is_complete());
        let line_bps = line_bps.max(self.relayed_line().best_bps);
        Measurements {
            cause: self.account.slowness(line_bps.max(self.lines.0)).filter(|_| is_last),
            elapsed_ms: (now - self.started).as_millis() as u64,
            missing_blocks: (missing as u32).max(u32::from(!self.ledger.is_complete())),
            channel_packets: self.account.channel_packets,
            unicast_bytes: self.account.unicast_bytes,
            line_bps: if is_last { self.account.line_bps(line_bps) } else { line_bps } as u64,
            channel_bps: channel.map_or(0.0, Channel::joined_bps) as u64,
            layers: self.layers_in_reach,
            is_idle: false,
            is_repair: self.is_repair,
            jammed: self.breaker.is_open(),
            repeater: self.repeater_in_use(),
            obstacle: match self.routes.takes_layers() {
                true => self.obstacle,
                false => Some(Obstacle::SlowMulticast),
            },
            // A jammed link has no room for more than is needed.
            path: if self.breaker.is_open() { PathReport::default() } else { self.path_report() },
            silent: channel.is_some_and(|channel| channel.silence(heard_until) > 2 * SILENCE),
        }
    }

    pub fn path_report(&self) -> PathReport {
        #[cfg(feature = "summaries")]
        if let Some(script) = &self.script {
            return script.path_report(self);
        }
        let is_on = self.membership.granted().is_some_and(|it| it.joined_bps() > 0.0);
        PathReport {
            held: if is_on { self.rate.layers() } else { LayerSet::NONE },
            has_found_line: self.rate.has_found_line() || self.relayed_line().is_found,
            is_sampling: is_on && self.status.advice.is_witness,
        }
    }

    /// What a relay has shown of its line, if that brings it all. Its edge shares links by lines.
    pub fn relayed_line(&self) -> RelayedLine {
        self.fetches.sources.relayed_line().filter(|_| self.is_by_unicast).unwrap_or_default()
    }

    pub fn joined_bps(&self) -> f64 {
        self.membership.granted().map_or(0.0, Channel::joined_bps)
    }

    pub fn line_use(&self, wanted: &Wanted) -> LineUse {
        let is_on = self.membership.granted().is_some() || self.membership.released_at.is_some();
        let is_clear = self.rate.is_steady() && self.gateway.leaves_fast == Some(true);
        let carried_bps = self.rate.line_bps().filter(|_| wanted.has_line());
        LineUse {
            lacks_wanted: wanted.lacks_any(),
            wanted_bps: wanted.asked_bps() as u64,
            lent_bps: self.lent_bps as u64,
            line_bps: self.rate.available_bps().max(self.lines.0) as u64,
            clears_in: if is_on { self.known_leave_delay() } else { Duration::ZERO },
            carried_bps: carried_bps.map(|bps| if is_clear { bps as u64 } else { 0 }),
        }
    }

    /// The rate of its line, or its best guess at that.
    pub fn line_bps(&self) -> f64 {
        self.rate.line_bps().unwrap_or(0.0).max(self.rate.available_bps())
    }

    pub fn queue(&self) -> Duration {
        Duration::from_secs_f64(self.monitor.queue().clamp(0.0, 60.0))
    }

    pub fn time_spent(&self) -> TimeSpent {
        self.account.time_spent(&self.layout, self.ledger.received_bytes(), self.line_bps())
    }

    /// See [`Yield`].
    pub fn yield_of_way(&self) -> Option<Yield> {
        let is_provider_free = self.status.spare_unicast && !self.is_held_by_link();
        let is_by_edge = !self.fetches.sources.is_accepted();
        (self.is_by_unicast && is_by_edge && is_provider_free).then(|| Yield {
            useful_bits: self.account.useful_bits(&self.layout),
            missing_bits: 8.0 * (self.ledger.needed_rows() * ROW_BYTES as u64) as f64,
            slowest_line_bps: self.lines.0,
        })
    }

    fn is_held_by_link(&self) -> bool {
        self.links.is_full() || self.status.jammed || self.breaker.blames_link()
    }

    /// The likeliest reason if the line is not full of useful bytes now.
    fn cause(&self, now: Time, is_restrained: bool) -> Slowness {
        let (latest, advice) = (self.account.latest, self.status.advice);
        let is_held_back = self.joined_bps() < FULL * self.rate.available_bps();
        let is_short =
            (advice.is_short || advice.is_crowded) && (is_held_back || self.is_by_unicast);
        match () {
            () if is_restrained => Slowness::Console,
            () if self.is_held_by_link() => Slowness::SharedLink,
            () if now - self.last_progress > 2 * SILENCE => Slowness::Outage,
            () if self.rate.is_stuck() => Slowness::OldQuerier,
            () if latest.is_doubled() => Slowness::DoubledMulticast,
            () if is_short => Slowness::SharedLink,
            () if self.is_by_unicast => Slowness::Unicast,
            () if self.rate.is_sharing() => Slowness::OtherDownload,
            () if !self.gateway.lag().is_zero() => Slowness::SlowJoins,
            () if latest.is_lossy() => Slowness::Loss,
            () => Slowness::Line,
        }
    }

    /// The application or the disk may have `restrained` it.
    pub(super) fn account_for(&mut self, now: Time, is_restrained: bool, outbox: &mut Outbox) {
        let line_bps = self.line_bps();
        if self.ledger.needed_rows() == 0 {
            self.account.pause();
            self.account.decoding = (now - self.last_needed).as_secs_f64();
        } else {
            self.last_needed = now;
            let is_filled = self.rate.line_bps().is_some() && self.joined_bps() >= FULL * line_bps;
            let standing = Standing {
                line_bps: line_bps.max(self.lines.0),
                is_full: self.is_by_unicast || is_filled,
                cause: self.cause(now, is_restrained),
            };
            let cause = self.account.review(now, &self.layout, standing);
            // The application knows of its own caps, and is told apart when nothing comes.
            let cause = cause.filter(|it| !matches!(it, Slowness::Console | Slowness::Outage));
            // A line that it is still finding has not slowed.
            let has_slowed = self.rate.available_bps() < FULL * line_bps.max(self.lines.0);
            let cause = cause.filter(|it| *it != Slowness::Line || has_slowed);
            if let Some(cause) = cause.filter(|it| self.told_cause.replace(*it) != Some(*it)) {
                outbox.event(Event::Slow(cause));
            }
        }
        let estimate = PathEstimate {
            line_bps: line_bps as u64,
            budget_bps: self.rate.available_bps() as u64,
            max_groups: self.gateway.max_groups(now),
            leave_delay: self.gateway.leave_delay(),
            falling_back: self.is_by_unicast && self.ledger.needed_rows() > 0,
        };
        if std::mem::replace(&mut self.estimate, estimate) != estimate {
            outbox.event(Event::Adapted(estimate));
        }
    }
}
