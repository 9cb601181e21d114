//! Shows the choice of a route how the download is going, and carries out its decisions.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::code::ROW_BYTES;
use tidecast_wire::ids::LayerIndex;
use tidecast_wire::reception::RepeaterInUse;
use tidecast_wire::time::Time;

use super::Transfer;
use crate::outbox::Outbox;
use crate::policy::{Menu, RateController};
use crate::routes::{Reception, Switch};
use crate::tuning::{CAP_TEST, HEAVY_LOSS, SAMPLE, SLOW_LEAVE};

impl Transfer {
    pub(super) fn review_routes(&mut self, now: Time, menu: Menu, outbox: &mut Outbox) {
        let reception = self.reception(now, menu);
        let is_given_up = reception.as_ref().is_some_and(|it| it.is_given_up);
        self.routes.note_outage(now, is_given_up || self.membership.granted().is_none());
        let Some(reception) = reception else {
            return self.routes.rest(now, outbox);
        };
        if self.rate.is_stuck() {
            return;
        }
        // Any layer would keep a collapsed link full.
        let is_held = now < self.links.held_until && !self.links.edge_lacks_cpu;
        if (self.breaker.suspects_link(now) || is_held) && !self.routes.takes_layers() {
            return;
        }
        let Some(switch) = self.routes.review(&reception, outbox) else { return };
        tracing::debug!(at = ?now.0, ?switch, "changing routes");
        if let Some(channel) = self.membership.granted_mut() {
            channel.hold(now, |_| false, (&self.gateway, false), outbox);
            channel.sampler.forget();
        }
        let (Switch::Failover(route) | Switch::Trial(route) | Switch::Back(route)) = switch;
        self.routes.switch(now, route, &mut self.gateway, outbox);
        self.monitor.forget();
        // No packet will prompt the turn that joins layers through a repeater.
        if route.repeater().is_some() {
            self.hurry();
        }
        // Unicast that has stood in goes on until packets come. Otherwise the route is measured afresh.
        if !self.rate.is_silent() || !self.routes.takes_layers() {
            self.rate = RateController::new(now, self.lines.0, self.layout.packet_bits() as f64);
        }
        if matches!(switch, Switch::Failover(_)) {
            self.has_recalled &= self.account.channel_packets > 0;
        } else {
            self.route_clear_at = now + reception.clears_in;
        }
    }

    /// The one layer to hold in place of rate control's, until the route has shown that it carries that.
    pub(super) fn first_step(&self, now: Time) -> Option<LayerIndex> {
        let plan = self.membership.plan();
        let rate = |layer: &LayerIndex| plan.rate_bps(&self.layout, *layer) as f64;
        let highest =
            self.rate.layers().iter().last().filter(|_| self.rate.line_bps().is_none())?;
        let most_bps = self.routes.first_step_bps(self.route_clock(now), rate(&highest))?;
        (0..highest).rfind(|layer| rate(layer) <= most_bps)
    }

    /// How many times its own size a channel packet takes of the line.
    pub(super) fn tunnel_overhead(&self) -> f64 {
        // Inlined, it tests an absent address's family, which Valgrind reports in applications.
        #[inline(never)]
        fn added(repeater: SocketAddr) -> usize {
            tidecast_amt::overhead(repeater.ip())
        }
        let bytes = self.routes.current().repeater().map_or(0, added);
        1.0 + (8 * bytes) as f64 / self.layout.packet_bits() as f64
    }

    pub(super) fn repeater_in_use(&self) -> Option<RepeaterInUse> {
        let address = self.routes.current().repeater()?;
        let place = self.status.repeaters.iter().position(|named| *named == address);
        Some(RepeaterInUse { named: place.map(|place| place as u8) })
    }

    /// See [`Reception::clock`].
    fn route_clock(&self, now: Time) -> Time {
        match self.routes.takes_layers() {
            true => self.membership.read_delay.latest - self.pauses.excused(),
            false => now,
        }
    }

    /// The time up to which a lack of packets counts as a silence.
    pub(super) fn silent_until(&self, now: Time) -> Time {
        let heard_until = self.membership.read_delay.heard_until(now);
        // No packet can be waiting behind others yet, and a needless try of another route costs little.
        if self.account.channel_packets == 0 { now - SAMPLE.0 } else { heard_until }
    }

    fn reception(&self, now: Time, menu: Menu) -> Option<Reception> {
        let takes_layers = self.routes.takes_layers();
        let channel =
            self.membership.granted().filter(|it| it.joined_bps() > 0.0 || !takes_layers)?;
        let heard_until = self.silent_until(now);
        let (packet_bits, joined_bps) = (self.layout.packet_bits(), channel.joined_bps());
        let usual_gap = Duration::from_secs_f64(3.0 * packet_bits as f64 / joined_bps.max(1.0));
        // Blocks count as the channel packets that would have brought as much.
        let packets = match takes_layers {
            true => self.account.channel_packets,
            false => self.account.unicast_bytes / self.layout.symbol_size() as u64,
        };
        let clears_in = self.gateway.leave_delay() + self.queue().min(SLOW_LEAVE);
        let most_bps = menu.only(self.status.open(channel.index)).most_bps();
        // Where unicast has shown that the line has more room, any rate is poor.
        let has_room = self.rate.leaves_line_to_unicast() && !self.rate.is_silent();
        let is_doubled = self.account.latest.is_doubled();
        let line_bps = if has_room || is_doubled { most_bps } else { self.lines.0.min(most_bps) };
        // A link that drops little is not why layers bring a fraction of any line.
        let link_loss = self.links.part.loss;
        let is_starved = link_loss < HEAVY_LOSS && self.routes.is_starved(self.lines.0, link_loss);
        let may_be_link = self.links.is_full() && !is_starved;
        let awaits_joins =
            (channel.delivering() == 0 || self.rate.is_rising()) && !self.gateway.lag().is_zero();
        // When a pause ends, the layers that it left meanwhile come again too, unseen, and crowd out the rest.
        let lingering = now - self.gateway.leave_delay();
        let awaits_leaves =
            self.pauses.has_long_one_since(lingering) && channel.has_left_since(lingering);
        Some(Reception {
            now,
            clock: self.route_clock(now),
            target: channel.probe_target(self.status.open(channel.index)),
            silence: channel.silence(heard_until).saturating_sub(usual_gap),
            is_given_up: self.rate.is_silent()
                && channel.silence(heard_until) > self.gateway.patience() + usual_gap,
            is_rising: self.rate.is_rising(),
            is_steady: self.rate.is_steady(),
            measured_bps: self.rate.measured_bps(),
            capacity_bps: self.rate.capacity_bps(),
            flowing_bps: channel.flowing_bps(),
            is_doubled,
            awaits_gateway: takes_layers && (awaits_joins || awaits_leaves),
            queue: self
                .queue()
                .max(Duration::from_secs_f64(self.monitor.last_queue.clamp(0.0, 60.0))),
            bits: packets * packet_bits,
            needed_bits: 8.0 * (self.ledger.needed_rows() * ROW_BYTES as u64) as f64,
            poor_bps: (1.0 - CAP_TEST) * line_bps,
            most_bps,
            is_lower_effort: self.status.advice.lower_effort,
            is_crowded: self.status.advice.is_crowded,
            has_wanted_blocks: !self.is_by_unicast && self.fetches.on_order() > 0,
            lines_bps: self.lines,
            clears_in: if takes_layers { clears_in } else { Duration::ZERO },
            spare_unicast: self.status.allows_bulk_unicast()
                && !self.rate.follows_housemate()
                && !self.breaker.blames_link()
                && !may_be_link,
        })
    }
}
