//! Decides on a channel and its layers, and on what those leave to unicast.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::{Allowed, Transfer, cap};
use crate::event::Route;
use crate::home::Home;
use crate::membership::Channel;
use crate::outbox::{Command, Outbox};
use crate::path::LineMemory;
use crate::policy::{Conditions, HeadStart, Menu, Supply, Turn, Wanted, is_small};
use crate::routes::probed_layer;
use crate::tuning::{FEWEST_PACKETS, HASH_SHARE, MARGIN, SILENCE};

impl Transfer {
    /// Decides on a channel and its layers, and on whether unicast is to fill the line instead.
    pub(super) fn steer(
        &mut self,
        now: Time,
        awake_since: Time,
        allowed: Allowed,
        wanted: &Wanted,
        outbox: &mut Outbox,
    ) {
        if let Turn::Own { carried_bps: carried_bps @ 1.., .. } = wanted.turn
            && self.account.channel_packets == 0
            && self.rate.line_bps().is_none()
        {
            self.gateway.leaves_fast = Some(true);
            self.rate.start_from(now, carried_bps as f64);
        }
        self.recall(now, allowed.home.memory);
        // Layers make room for wanted blocks, unless unicast already has most of the line.
        let makes_room = self.rate.line_bps().is_some() && !self.rate.leaves_line_to_unicast();
        let [available_bps, line_bps] =
            [self.rate.available_bps(), self.line_bps().max(self.lines.0)]
                .map(|it| it.min(cap(allowed)));
        let (room_bps, extra_bps) =
            if makes_room { wanted.split_room(available_bps, line_bps) } else { (0.0, 0.0) };
        let most_bps = if room_bps > 0.0 { self.rate.available_bps() } else { f64::MAX };
        let kept = if self.fetches.awaited_hash_bytes() > 0 { HASH_SHARE } else { MARGIN };
        let is_unmeasured = self.rate.line_bps().is_none() && !self.rate.leaves_line_to_unicast();
        let extra_bps =
            if is_unmeasured { wanted.room(self.lines.0.min(cap(allowed))).0 } else { extra_bps };
        self.extra_bps = if extra_bps > 0.0 { extra_bps + room_bps } else { 0.0 };
        let layers_cap_bps = (1.0 - kept) * cap(allowed) / self.tunnel_overhead();
        let limit_bps = most_bps.min(layers_cap_bps - extra_bps) - room_bps;
        let menu = self.menu(now, limit_bps);

        let is_active = wanted.has_line() && !allowed.paused;
        let unproven = self.layout.length() - self.ledger.proven_bytes();
        let is_small = self.status.allows_bulk_unicast()
            && self.account.channel_packets == 0
            && is_small(unproven, self.lines.0);
        let has_use = allowed.multicast && !is_small && menu.has_any();
        let index = self.best_channel().filter(|_| has_use);
        let goes_first = is_active && self.gives_head_start(now, wanted);
        self.membership.choose(now, index.filter(|_| is_active && !goes_first), outbox);
        let was_by_unicast = self.is_by_unicast;
        // Asking for a channel is no reason to give up the block that is arriving.
        let lacks_channel = index.is_none()
            || !self.routes.takes_layers()
            || self.breaker.is_resting()
            || now < self.membership.refused_until
            || was_by_unicast && self.membership.granted().is_none();
        if let Some(menu) = self.pass_breaker(now, menu, outbox)
            && self.routes.takes_layers()
        {
            self.hold_layers((now, awake_since), menu, allowed.home, outbox);
        }
        self.routes.offer(allowed.home.router, &self.status.repeaters);
        self.review_routes(now, menu, outbox);
        self.is_by_unicast = is_active && (lacks_channel || self.rate.takes_unicast());
        if was_by_unicast && !self.is_by_unicast {
            self.fetches.cancel(outbox);
        }
        let (total_bps, free_bps) = self.budget(allowed);
        let (room_bps, others_share) = wanted.room(total_bps);
        self.lent_bps = free_bps.min(room_bps) * others_share;
        let reach_bps = self.rate.reach_bps().min(cap(allowed));
        let reach_bps = if self.routes.takes_layers() { reach_bps } else { 1.0 };
        // A probe of a repeater takes two layers.
        let probed = if self.routes.knows_repeater() {
            let plan = self.membership.plan();
            plan.layers.len().min(usize::from(probed_layer(&self.layout, plan, menu.open())) + 2)
        } else {
            0
        };
        self.layers_in_reach =
            if has_use { menu.layers_for(reach_bps).max(probed) as u8 } else { 0 };
    }

    /// Hands rate control what an earlier download found, unless it has looked for itself by now.
    fn recall(&mut self, now: Time, memory: Option<LineMemory>) {
        let is_fresh = self.rate.layers().is_empty() && self.rate.line_bps().is_none();
        let Some(memory) = memory.filter(|_| is_fresh && !self.has_recalled) else { return };
        self.has_recalled = true;
        if self.routes.current() == Route::Native {
            self.gateway.recall(now, &memory);
        }
        self.rate.recall(
            now,
            &LineMemory { rate_bps: memory.rate_bps.min(2 * self.lines.1 as u64), ..memory },
        );
    }

    pub fn line_memory(&self) -> Option<LineMemory> {
        let has_waited = self.rate.is_silent() && self.rate.layers().height() == 1;
        if has_waited && self.account.channel_packets == 0 {
            return Some(LineMemory { lacks_multicast: true, ..LineMemory::default() });
        }
        let memory = self.rate.memory()?;
        Some(if self.routes.current() == Route::Native {
            self.gateway.remember(memory)
        } else {
            memory
        })
    }

    /// Whether wanted blocks have the whole line, since no channel has been joined yet.
    fn gives_head_start(&mut self, now: Time, wanted: &Wanted) -> bool {
        let is_spare = self.status.allows_bulk_unicast();
        let is_hurried = wanted.has_pending_hurry() && wanted.has_budget(&self.layout, is_spare);
        if !is_hurried || self.account.channel_packets > 0 {
            return false;
        }
        let supply =
            Supply { bytes: self.account.unicast_bytes + self.account.hash_bytes, is_spare };
        let head_start = HeadStart::new(now, &self.layout, self.lines, supply);
        self.head_start.get_or_insert(head_start).goes_on(now, supply)
    }

    /// What all the titles on its line may take together, and what its layers leave of that.
    pub(super) fn budget(&self, allowed: Allowed) -> (f64, f64) {
        let joined_bps = self.membership.granted().map_or(0.0, Channel::joined_bps);
        // Where unicast fills the line, its own congestion control finds what that takes.
        let is_measured = joined_bps > 0.0 && !self.rate.leaves_line_to_unicast();
        let line_bps = if is_measured { self.rate.available_bps() } else { self.lines.1 };
        let line_bps = match self.extra_bps > 0.0 && is_measured {
            true => joined_bps + self.extra_bps,
            false => line_bps,
        };
        let total_bps = line_bps.min(cap(allowed));
        // Layers that bring nothing may still load the line, but must not starve what does come.
        let layers_bps =
            if self.rate.is_silent() { joined_bps.min(total_bps / 2.0) } else { joined_bps };
        // Only a rate that was measured has the layers in it.
        let free_bps = if is_measured { total_bps } else { cap(allowed) } - layers_bps;
        (total_bps, free_bps.clamp(0.0, total_bps))
    }

    /// What its layers and its loans leave of the application's cap.
    pub(super) fn unicast_cap(&self, allowed: Allowed) -> f64 {
        let joined_bps = self.membership.granted().map_or(0.0, Channel::joined_bps);
        (cap(allowed) - joined_bps - self.lent_bps).max(MARGIN * cap(allowed))
    }

    /// Every layer that it could use, if its links had them all open.
    fn menu(&self, now: Time, limit_bps: f64) -> Menu {
        let plan = self.membership.plan();
        let rate = |layer: usize| plan.rate_bps(&self.layout, layer as u8).max(1) as f64;
        let rates: Vec<_> = (0..plan.layers.len()).map(rate).collect();
        let mut menu = Menu::new(&rates, self.gateway.max_groups(now));
        (menu.limit_bps, menu.leave_delay) = (limit_bps, self.gateway.leave_delay().as_secs_f64());
        menu.least_bps =
            (FEWEST_PACKETS * self.layout.packet_bits() as f64).min(self.lines.0 / 2.0);
        // The spare costs a shared link its whole rate, so it is only for a gateway that needs it.
        if self.gateway.is_small() { menu } else { menu.first(plan.ordinary_layers()) }
    }

    /// What the circuit breaker leaves of a menu. While that is open, the console holds no layer.
    /// What it has come to believe on a jammed link is wrong, so it forgets that.
    fn pass_breaker(&mut self, now: Time, mut menu: Menu, outbox: &mut Outbox) -> Option<Menu> {
        let packet_bits = self.layout.packet_bits() as f64;
        let joined_bps = self.membership.granted().map_or(0.0, Channel::joined_bps);
        let plan = self.membership.plan();
        let lowest_bps = plan.layers.first().map_or(0, |_| plan.rate_bps(&self.layout, 0) + 1);
        let least = menu.least_bps.max(lowest_bps as f64);
        let heard_until = self.membership.read_delay.heard_until(now);
        // What its own slow leaves crowd out is no sign of a collapse, and a trip would not hasten them.
        self.breaker.crowded_out = 1.0 - self.rate.room_beside_leaves(now);
        let due_bps = joined_bps * (1.0 - self.breaker.crowded_out);
        // Nor would it hasten leaves that are ignored.
        let can_relieve = !self.rate.is_stuck() || self.breaker.is_open();
        if can_relieve
            && self.breaker.review(heard_until, due_bps / packet_bits, least / packet_bits)
        {
            outbox.commands.push_back(Command::Ping);
        }
        if self.breaker.is_open() || self.breaker.is_resting() {
            if self.breaker.blames_link() {
                self.rate.forget(now);
            }
            self.monitor.forget();
            self.membership.granted_mut()?.hold(now, |_| false, (&self.gateway, false), outbox);
            return None;
        }
        menu.limit_bps = menu.limit_bps.min(self.breaker.limit(least / packet_bits) * packet_bits);
        Some(menu)
    }

    fn hold_layers(
        &mut self,
        (now, awake_since): (Time, Time),
        menu: Menu,
        home: Home,
        outbox: &mut Outbox,
    ) {
        let heard_until = self.membership.read_delay.heard_until(now);
        let silent_until = self.silent_until(now);
        let is_clear = now >= self.route_clear_at
            && self.membership.released_at.is_none_or(|at| now - at >= self.known_leave_delay());
        let Some(channel) = self.membership.granted_mut().filter(|_| is_clear) else { return };
        let loss =
            if self.rate.is_stuck() { 1.0 } else { self.monitor.since(now - 2 * SILENCE).loss() };
        channel.watch(now, (heard_until, awake_since), (&mut self.gateway, loss), outbox);
        self.gateway.is_masked = self.pauses.is_recent(now) || self.links.is_full();
        let are_groups_stuck = self.routes.current() == Route::Native
            && home.old_querier.is_some_and(|since| !self.gateway.has_joined_since(since));
        let held = self.rate.layers();
        let layers = self.rate.decide(Conditions {
            now,
            menu: menu.only(self.status.open(channel.index)),
            link: self.links.word(now, menu, (&self.status, channel.index), &mut self.monitor),
            housemates: channel.layers_on(self.routes.housemates_groups(now)),
            monitor: &mut self.monitor,
            gateway: &mut self.gateway,
            settled: channel.settled(|layer| held.contains(layer)),
            missing_bytes: self.layout.length().saturating_sub(self.ledger.received_bytes()),
            silence: channel.time_unmeasured(silent_until),
            unicast_bytes: self.account.unicast_bytes,
            spare_unicast: self.status.allows_bulk_unicast(),
            are_groups_stuck,
        });
        let limits = (&self.gateway, self.rate.may_overfill());
        let first_step = self.first_step(now);
        let wanted = |layer| first_step.map_or(layers.contains(layer), |first| layer == first);
        self.membership
            .granted_mut()
            .into_iter()
            .for_each(|it| it.hold(now, wanted, limits, outbox));
    }

    /// How long a leave takes, if it has been seen to be slow. A gateway with few groups is
    /// presumed slow, as it drops a join that comes too soon.
    pub(super) fn known_leave_delay(&self) -> Duration {
        let is_known = self.gateway.leaves_fast.is_some() || self.gateway.is_small();
        if is_known { self.gateway.leave_delay() } else { Duration::ZERO }
    }
}
