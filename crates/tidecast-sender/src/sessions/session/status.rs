//! Tells a console's links what it needs, and the console what they allow.

use std::net::IpAddr;
use std::time::Duration;

use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::crowding::{LinkAdvice, PathReport};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::message::{ChannelStatus, Notice, ToConsole};
use tidecast_wire::reception::Obstacle;
use tidecast_wire::time::Time;

use super::{Context, Session, is_edge_short};
use crate::base::moment::Moment;
use crate::base::tuning::SWEEP;
use crate::channels::shared::SharedState;
use crate::links::{Attachment, Class, Needs, Opening, Reception, Relayed};
use crate::sessions::connections::Tell;
use crate::sessions::identity::DEFAULT_MAX_CHANNELS;

impl Session {
    /// Follows changes in its address, the map, the feed, and what its links allow.
    pub fn review_links(&mut self, address: IpAddr, context: Context<'_>, tell: Tell<'_>) {
        let Context { moment, shared, fleet_view, .. } = context;
        if address != self.address || !self.attachment.is_in_place(&fleet_view.links, address) {
            let (links, title) = (fleet_view.links.clone(), self.grants.title());
            self.attachment = Attachment::new(
                moment.now,
                links,
                (address, self.stack),
                title,
                self.needs(moment.now),
            );
            (self.address, self.turn.bytes) = (address, 0);
            if let Some(counted) = &mut self.counted {
                counted.move_to(&shared.stats.census, self.attachment.link_name());
            }
        }
        self.follow_links(context, tell);
    }

    pub(super) fn needs(&self, now: Time) -> Needs {
        let lines = self.attachment.table().map.description();
        let line_bps = self.progress.line_bps().unwrap_or(lines.fastest_line_bps);
        let line_bps = line_bps.clamp(lines.slowest_line_bps, lines.fastest_line_bps);
        let is_fetching = !self.fetches.is_empty();
        let obstacle = self.progress.latest().0.obstacle;
        let is_unreached = !self.grants.is_member()
            || self.progress.is_silent()
            || obstacle == Some(Obstacle::SlowMulticast);
        let relay = self.relays.link_in_use().filter(|_| {
            !is_fetching && (is_unreached || self.progress.reception == Reception::Unreached)
        });
        Needs {
            layers: self.progress.layers(),
            channels: self.grants.channels(),
            line_bps,
            // A console on unicast may allow any rate, and leave the rest to congestion control.
            demand_bps: if is_fetching { self.fetches.rate_bps().min(2 * line_bps) } else { 0 },
            is_deaf: self.contact.shows_jam(now),
            home: self.home,
            relies_on_unicast: is_fetching && self.fetches.class() == Class::Bulk && is_unreached,
            relayed: relay.map(|link| Relayed {
                link,
                rate_bps: self.progress.unicast_bps,
                by_choice: self.relays.is_by_choice,
            }),
            reception: self.progress.reception,
            repeater: self.progress.latest().0.repeater.filter(|_| self.grants.is_member()),
            obstacle,
            path: self.progress.path(),
            claim: self.claim,
            ignores_gaps: self.identity.max_channels == DEFAULT_MAX_CHANNELS,
            lot: self.lot,
        }
    }

    /// Takes in what a new report means for its links.
    pub(super) fn follow_report(&mut self, path: PathReport) {
        self.progress.held = path.held & self.told_open();
        let (links, link) = (self.attachment.table(), self.attachment.link());
        self.claim = self.progress.claim(&self.grants.title().layout, links, link);
    }

    /// Brings its links up to date, and tells the console of any change that it would act on. The
    /// rest can wait for its next keys.
    pub(super) fn follow_links(
        &mut self,
        context @ Context { moment, shared, .. }: Context<'_>,
        tell: Tell<'_>,
    ) {
        self.is_edge_short = is_edge_short(context);
        let channel_bps = self.progress.latest().0.channel_bps;
        let most_bps = if self.grants.is_member() { self.attachment.open_bps() } else { 0 };
        self.fetches.channel_bps = channel_bps.min(most_bps);
        self.attachment.update(moment.now, self.needs(moment.now));
        self.contact.is_link_jammed = self.attachment.is_jammed();
        let (layers, opening) = (self.progress.layers(), self.attachment.opening());
        let advice = self.attachment.advice(moment.now);
        self.grants.allow(layers, opening, shared);
        self.follow_relays(moment.now, shared);
        self.relays.follow_share(moment.now, &self.attachment, tell);
        let (told, told_spare, then) = self.told;
        let usable = |opening: Opening| opening.map(|open| open.min(layers.max(1)));
        // Where a link is not watched and has other witnesses, one can wait for its next keys to learn that it is one.
        let is_needed = self.attachment.has_few_members() && advice.is_witness;
        let acts_on = |it: LinkAdvice| {
            (it.gaps & LayerSet::first(layers), it.is_witness && is_needed, it.beat)
        };
        let told_full_until = then + Duration::from_millis(self.told_advice.full_ms.into());
        let is_between_relays =
            |has_relays| (has_relays || told_spare.1) && !self.fetches.is_empty();
        let wait = match (opening, self.unicast()) {
            // Its reports are answered, and on a jammed link there is no room for more.
            _ if self.progress.latest().0.jammed => return,
            _ if self.was_told_of_jam != self.attachment.is_jammed() => SWEEP,
            _ if self.attachment.full_until() > told_full_until.max(moment.now) + SWEEP => {
                Duration::ZERO
            }
            _ if usable(opening) != usable(told) => SWEEP,
            _ if acts_on(advice) != acts_on(self.told_advice) => SWEEP,
            // A relay takes these fetches off the edge, and they must not pass for a slow line's meanwhile.
            (_, unicast) if unicast != told_spare && is_between_relays(unicast.1) => SWEEP,
            news if news != (told, told_spare) => EPOCH_LENGTH,
            _ => return,
        };
        if moment.now - then >= wait {
            self.send_channel_status(moment, tell);
        }
    }

    pub(super) fn follow_relays(&mut self, now: Time, shared: &SharedState) {
        self.relays.update(
            now,
            (&self.identity, self.address, &self.attachment),
            (self.grants.title(), !self.fetches.is_empty()),
            &shared.stats.relays,
        );
    }

    fn told_open(&self) -> LayerSet {
        LayerSet::first(self.told.0[0]).without(self.told_advice.gaps)
    }

    /// Whether the edge has bulk unicast for it, and whether a relay has.
    fn unicast(&self) -> (bool, bool) {
        let has_spare = self.attachment.has_spare_unicast() && !self.is_edge_short;
        (has_spare && !self.is_visit(), self.relays.has_any)
    }

    pub fn send_channel_status(&mut self, moment: Moment<'_>, tell: Tell<'_>) {
        tell(ToConsole::Own(Notice::ChannelStatus(self.channel_status(moment))));
    }

    pub(super) fn channel_status(&mut self, moment: Moment<'_>) -> ChannelStatus {
        let (opening, (spare_unicast, has_relays)) = (self.attachment.opening(), self.unicast());
        let open = self.attachment.open();
        let gained = self.attachment.likely_held(open, self.claim).without(self.told_open());
        if !self.progress.held.is_empty() {
            self.progress.held = self.progress.held & open | gained;
        }
        self.told = (opening, (spare_unicast, has_relays), moment.now);
        self.was_told_of_jam = self.attachment.is_jammed();
        self.told_advice = self.attachment.advice(moment.now);
        // Most of a jammed link's trips may be unheard, so none starts again while it is held off.
        let is_waiting =
            self.progress.latest().0.jammed && self.contact.is_held_for_outage(moment.now);
        let channels = self.grants.title().plan.channels_within(self.most_channels());
        let open_layers = opening[..channels].to_vec();
        ChannelStatus {
            at: moment.fleet_now.unwrap_or_default(),
            open_layers,
            spare_unicast,
            has_relays,
            advice: self.told_advice,
            jammed: self.was_told_of_jam || is_waiting,
            repeaters: self.attachment.repeaters().iter().map(|(_, address)| *address).collect(),
        }
    }
}
