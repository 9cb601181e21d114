//! A channel that an edge has announced: its keys, its sources, and the layers that are joined.

#[cfg(test)]
mod fixture;
mod recount;
#[cfg(feature = "summaries")]
mod summary;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidecast_wire::catalogue::groups::layer_group;
use tidecast_wire::catalogue::{EPOCH_LENGTH, Plan};
use tidecast_wire::code::ReceivedRow;
use tidecast_wire::crowding::Sampling;
use tidecast_wire::frame::{self, Frame};
use tidecast_wire::ids::{ChannelId, ChannelIndex, LayerIndex, layer_id, split_layer_id};
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::layout::Layout;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::packet::{Opener, SkipNotice, channel_id_of, tagged_symbol};
use tidecast_wire::schedule::Schedule;
use tidecast_wire::secret::Secret;
use tidecast_wire::tesla::{self, Anchor};
use tidecast_wire::time::Time;

use super::authenticator::Authenticator;
use super::flow_queues::FlowQueues;
use super::holes::Holes;
use super::keyring::Epoch;
use super::layer::Layer;
use super::packet::{Packet, Verdict};
use super::sampler::Sampler;
use super::sources::Sources;
use crate::event::Event;
use crate::outbox::Outbox;
use crate::path::{Arrival, Gateway};
use crate::routes::{Target, probed_layer};
use crate::tuning::{DOUBT, HEAVY_LOSS, LEAST_STEP, RETRY, SILENCE, SLOW_LEAVE};

/// What a channel's packets turn out to be.
pub(crate) enum Heard<'a> {
    /// One counts towards delay and loss.
    Arrival(Arrival),
    /// These symbols are an edge's. The listener may exchange the row's buffer for another.
    Row(&'a mut ReceivedRow),
    /// Forgeries have begun, so arrivals until now may have been false.
    Forgery,
}

pub(crate) trait Listener: FnMut(Heard<'_>) {}
impl<F: FnMut(Heard<'_>)> Listener for F {}

pub(crate) struct Channel {
    layout: Layout,
    plan: Plan,
    pub index: ChannelIndex,
    pub id: ChannelId,
    group: SocketAddr,
    header_secret: Secret,
    sources: Sources,
    /// Whether an edge has sent `MC_JOIN`.
    pub is_granted: bool,
    /// In the order in which they came.
    keys: Vec<(ChannelKey, Epoch)>,
    authenticator: Authenticator,
    /// Each comes just before its epoch's key.
    last_anchor: Option<(u64, Anchor)>,
    queues: FlowQueues,
    holes: Holes,
    pub sampler: Sampler,
    layers: Vec<Option<Box<Layer>>>,
    /// Since when it has been on some layer with no packet, and when it last joined afresh for that.
    silent_since: Time,
    renewed: Time,
    /// Until when only packets that have proved true count as arrivals.
    wary_until: Time,
    /// When the latest packet that proved true, or the first forgery since, came.
    proven: Time,
}

impl Channel {
    pub(super) fn new(
        layout: Layout,
        plan: &Plan,
        index: ChannelIndex,
        announce: frame::Announce,
        sources: Sources,
    ) -> Self {
        Self {
            layout,
            plan: plan.clone(),
            index,
            id: announce.channel,
            group: announce.group,
            header_secret: announce.header_secret,
            sources,
            is_granted: false,
            keys: Vec::new(),
            last_anchor: None,
            authenticator: Authenticator::new(announce.channel, plan.layers.len()),
            layers: plan.layers.iter().map(|_| None).collect(),
            queues: FlowQueues::default(),
            holes: Holes::default(),
            sampler: Sampler::new(index),
            silent_since: Time::default(),
            renewed: Time::default(),
            wary_until: Time::default(),
            proven: Time::default(),
        }
    }

    /// Opens a packet in place, if it can, and returns whether that is a copy of one that it has had.
    pub fn hear(
        &mut self,
        arrived: Time,
        packet: &mut [u8],
        listener: &mut impl Listener,
    ) -> Option<bool> {
        let (_, index) = split_layer_id(channel_id_of(packet)?);
        let layer = self.layers.get_mut(usize::from(index))?.as_mut()?;
        let opened = layer.opener.open(packet).ok()?;
        let number = opened.number;
        let tagged = tagged_symbol(&self.layout, layer.id, number, opened.payload).ok()?;
        // A copy of an earlier packet does not show that its layer still flows.
        let advance = layer.opened.note(number);
        if advance.is_some() {
            if layer.left.is_none() {
                layer.heard = Some((layer.heard.map_or(arrived, |(first, _)| first), arrived));
            }
            self.silent_since = self.silent_since.max(arrived);
        }
        let epochs = u32::try_from(layer.schedule.sequence(number)).ok()?;
        let due = EPOCH_LENGTH * epochs + layer.schedule.due(number);
        let quickest = || {
            self.layers
                .iter()
                .flatten()
                .filter(|it| it.left.is_none())
                .map(|it| it.packet_interval)
                .min()
        };
        self.holes.note(due, || quickest().unwrap_or_default());
        let layer = self.layers[usize::from(index)].as_mut()?;
        if let Some(mut advance) = advance.filter(|_| arrived >= self.wary_until) {
            if advance > 0 && std::mem::take(&mut layer.has_skipped) {
                advance -=
                    self.holes.excuse(&mut layer.excused, layer.packet_interval).min(advance - 1);
            }
            let own = arrival(&self.keys, layer, arrived, number, advance)?;
            let is_held = layer.left.is_none();
            listener(Heard::Arrival(if is_held { self.queues.note(index, own) } else { own }));
        }
        let (interval, column) = (layer.schedule.interval(number), layer.schedule.column(number));
        let packet = Packet { arrived, layer: index, number, interval, due, tag: tagged.tag };
        // Forgeries could fill the gaps in a sample, or make its slot seem over.
        if advance.is_some() && layer.left.is_none() && arrived >= self.wary_until {
            self.sampler.note(&packet, layer.sampling);
        }
        self.authenticator.hold(packet, tagged.symbol);
        if let Some(key) = tesla::disclosed(&self.layout, column, tagged.symbol) {
            self.authenticate(&packet, key, listener);
        }
        // Among forgeries, the true packet is often the second to have its number.
        Some(advance.is_none() && arrived >= self.wary_until)
    }

    /// Takes in a notice, and returns since when its layer has flowed, if it is to be believed.
    pub fn hear_notice(&mut self, arrived: Time, notice: SkipNotice) -> Option<Time> {
        let is_meant = |it: &Layer| it.id == ChannelId(notice.layer) && it.heard.is_some();
        let layer = self.layers.iter_mut().flatten().find(|it| is_meant(it));
        let layer = layer.filter(|_| arrived >= self.wary_until)?;
        layer.has_skipped = true;
        self.sampler.note_skip();
        layer.heard.map(|(first, _)| first)
    }

    /// The console was not running for so long, which is no silence of its layers.
    pub fn note_absence(&mut self, now: Time, absence: Duration) {
        for since in [&mut self.silent_since, &mut self.proven] {
            *since = (*since + absence).min(now);
        }
    }

    fn authenticate(&mut self, by: &Packet, key: tesla::ChainKey, listener: &mut impl Listener) {
        let packet_time = self.layout.packet_bits() as f64 / self.joined_bps().max(1.0);
        let Self { layout, keys, layers, wary_until, proven, sampler, .. } = self;
        self.authenticator.disclose(by, key, packet_time, |packet, symbol, verdict| {
            let Packet { arrived, number, .. } = *packet;
            let is_wary = arrived < *wary_until;
            match (verdict, &mut layers[usize::from(packet.layer)]) {
                (Verdict::Forged, _) => {
                    *wary_until = arrived + DOUBT;
                    if !is_wary {
                        *proven = arrived;
                        sampler.forget();
                        listener(Heard::Forgery);
                    }
                }
                (Verdict::True, Some(layer)) => {
                    let Some(advance) = layer.authenticated.note(number) else { return };
                    *proven = arrived.max(*proven);
                    if is_wary {
                        layer.opened.highest = layer.authenticated.highest;
                        let arrival = arrival(keys, layer, arrived, number, advance);
                        arrival.into_iter().for_each(|it| listener(Heard::Arrival(it)));
                    }
                    let place = layer.row.place_of(&layer.schedule, number);
                    layer.row.add(layout, place, symbol, &mut |row| listener(Heard::Row(row)));
                }
                _ => {}
            }
        });
    }

    /// Hands over the rows that it has begun, which a slow layer may take long to finish.
    pub fn flush(&mut self, listener: &mut impl Listener) {
        for layer in self.layers.iter_mut().flatten() {
            layer.row.flush(&mut |row| listener(Heard::Row(row)));
        }
    }

    /// Leaves the layers that are not `wanted`, and joins those that are, as the gateway has room.
    /// Unless it may `overfill` the line, a join also waits for room on that.
    pub fn hold(
        &mut self,
        now: Time,
        wanted: impl Fn(LayerIndex) -> bool,
        (gateway, overfill): (&Gateway, bool),
        outbox: &mut Outbox,
    ) {
        let indices = 0..self.layers.len() as LayerIndex;
        for index in indices.clone().filter(|index| !wanted(*index)) {
            self.leave(now, index, false, outbox);
        }
        for index in indices.rev().filter(|index| wanted(*index)) {
            let layer = self.layers[usize::from(index)].as_deref();
            if layer.is_some_and(|layer| layer.left.is_none()) {
                continue;
            }
            let is_leaving =
                |it: &Layer| it.left.is_some_and(|at| now - at < gateway.leave_delay());
            let others = self.layers().filter(|(at, it)| is_leaving(it) && !wanted(*at));
            let (leaving, leaving_bps) =
                others.fold((0, 0.0), |(count, bps), (_, it)| (count + 1, bps + it.rate_bps));
            let leaving = if gateway.is_small() { leaving } else { 0 };
            let has_room = self.joined().count() + leaving < gateway.max_groups(now)
                && (overfill || leaving_bps <= LEAST_STEP * self.joined_bps());
            if has_room || layer.is_some_and(is_leaving) {
                self.join(now, index, outbox);
            }
        }
    }

    /// Since when the line has carried just the `wanted` layers, as far as the console can see.
    pub fn settled(&self, wanted: impl Fn(LayerIndex) -> bool) -> Option<Time> {
        let rate = |index| self.plan.rate_bps(&self.layout, index) as f64;
        let layers = (0..self.layers.len() as LayerIndex).filter(|index| wanted(*index));
        // A layer that adds less than a step is too slow to wait for.
        let least_bps = LEAST_STEP * layers.clone().map(rate).sum::<f64>();
        let mut major = layers.filter(|index| rate(*index) >= least_bps);
        major.try_fold(Time::default(), |settled, index| {
            let layer = self.layers[usize::from(index)].as_ref().filter(|it| it.left.is_none())?;
            Some(settled.max(layer.heard?.0))
        })
    }

    /// Deals with layers that bring nothing. Every packet up to `heard_until` has been read, and
    /// the console was not listening before `awake_since`. Under heavy `loss` the gateway is not to blame.
    pub fn watch(
        &mut self,
        now: Time,
        (heard_until, awake_since): (Time, Time),
        (gateway, loss): (&mut Gateway, f64),
        outbox: &mut Outbox,
    ) {
        self.silent_since = self.silent_since.max(awake_since);
        self.proven = self.proven.max(awake_since);
        let quickest = self.joined().map(|layer| layer.packet_interval).min();
        let Some(quickest) = quickest else { return self.silent_since = now };
        if self.silence(heard_until) > gateway.patience() + quickest * 3 {
            if self.renewed <= self.silent_since || now - self.renewed > RETRY {
                self.renew(now, outbox);
            }
            return;
        }
        let delivering = self.joined().filter(|layer| layer.heard.is_some()).count();
        if let Some(join) = self.joined().filter_map(join_delay).max_by_key(|(_, at)| *at) {
            gateway.join_worked(join, delivering);
        }
        // Only a packet of another layer shows that this one should have had one too.
        let (others_heard, since) = (self.silent_since, self.renewed.max(awake_since));
        for index in 0..self.layers.len() as LayerIndex {
            let slot = &mut self.layers[usize::from(index)];
            slot.take_if(|layer| layer.left.is_some_and(|at| now - at > SLOW_LEAVE));
            let Some(layer) = slot.as_ref().filter(|layer| layer.left.is_none()) else { continue };
            let last = layer.heard.map_or(layer.joined, |(_, last)| last).max(since);
            let patience = if layer.heard.is_some() { RETRY } else { gateway.patience() };
            if others_heard - last > patience + layer.packet_interval * 5 {
                if layer.heard.is_none() && loss < HEAVY_LOSS {
                    gateway.join_failed(now, layer.joined_as.0, layer.joined_as.1);
                }
                self.leave(now, index, false, outbox);
                // A group that never delivered takes no room.
                self.layers[usize::from(index)] = None;
            }
        }
    }

    /// How long it had been on some layer with no packet, by `heard_until`.
    pub fn silence(&self, heard_until: Time) -> Duration {
        if self.joined().next().is_some() {
            heard_until - self.silent_since
        } else {
            Duration::ZERO
        }
    }

    /// How long no packet has counted as an arrival. Among forgeries only those that prove true do.
    pub fn time_unmeasured(&self, heard_until: Time) -> Duration {
        let is_wary = heard_until < self.wary_until && self.joined().next().is_some();
        let unproven = if is_wary { heard_until - self.proven } else { Duration::ZERO };
        self.silence(heard_until).max(unproven)
    }

    pub fn joined_bps(&self) -> f64 {
        self.joined().map(|layer| layer.rate_bps).sum()
    }

    /// The rate of those layers that have brought something since they were joined.
    pub fn flowing_bps(&self) -> f64 {
        self.joined().filter(|layer| layer.heard.is_some()).map(|layer| layer.rate_bps).sum()
    }

    /// The lowest `open` layer that can show within a second whether another route works.
    pub fn probe_target(&self, open: LayerSet) -> Target {
        let layer = probed_layer(&self.layout, &self.plan, open);
        let rate_bps = self.plan.rate_bps(&self.layout, layer).max(1);
        let has_next = open.contains(layer + 1) && self.layers.len() > usize::from(layer) + 1;
        Target {
            group: layer_group(self.group, layer),
            sources: self.sources.joined().to_vec(),
            packet_interval: time_to_send(self.layout.packet_bits(), rate_bps),
            next_group: has_next.then(|| layer_group(self.group, layer + 1)),
        }
    }

    /// Its layers that are on any of these groups.
    pub fn layers_on(&self, groups: &[IpAddr]) -> LayerSet {
        let is_on = |layer: &LayerIndex| groups.contains(&layer_group(self.group, *layer).ip());
        (0..self.layers.len() as LayerIndex).filter(is_on).fold(LayerSet::NONE, LayerSet::with)
    }

    pub fn has_left_since(&self, time: Time) -> bool {
        self.layers().any(|(_, layer)| layer.left > Some(time))
    }

    /// How many of its layers have brought something since they were joined.
    pub fn delivering(&self) -> usize {
        self.joined().filter(|layer| layer.heard.is_some()).count()
    }

    /// An `MC_ACK` of a late packet, which shows that the channel's sender is heard.
    pub fn acknowledgement(&self, now: Time) -> Option<Frame> {
        let fastest = self.joined().filter(|layer| layer.heard.is_some()).last()?;
        let (number, delay) = (fastest.authenticated.highest?, now - fastest.heard?.1);
        let ack = frame::Ack { channel: self.id, delay, ranges: vec![number..=number] };
        (delay < 2 * SILENCE).then_some(Frame::Ack(ack))
    }

    pub fn anchor(&mut self, sequence: u64, anchor: Anchor) {
        self.authenticator.anchor(sequence, anchor);
        self.last_anchor = Some((sequence, anchor));
    }

    pub fn has_key(&self, sequence: u64) -> bool {
        self.keys.iter().any(|(key, _)| key.sequence == sequence)
    }

    /// The epoch of its last key.
    pub fn last_sequence(&self) -> Option<u64> {
        self.keys.iter().max_by_key(|(_, epoch)| epoch.ends).map(|(key, _)| key.sequence)
    }

    pub(super) fn keys_end(&self) -> Time {
        self.keys.iter().map(|(_, epoch)| epoch.ends).max().unwrap_or_default()
    }

    pub(super) fn add_key(&mut self, key: frame::Key, epoch: Epoch, outbox: &mut Outbox) {
        // An edge that sends keys also keeps the list of sources current.
        self.set_sources(self.sources.with_reserves(false), outbox);
        let frame::Key { channel, sequence, from_packet_number, secret } = key;
        if self.keys.iter().any(|(held, _)| (held.sequence, &held.secret) == (sequence, &secret)) {
            return;
        }
        let header_secret = self.header_secret.clone();
        let key = ChannelKey { channel, header_secret, secret, sequence, from_packet_number };
        for (index, layer) in (0..).zip(&mut self.layers) {
            if let Some(layer) = layer {
                give_key(layer, key.for_layer(&self.plan, index), epoch, outbox);
            }
        }
        // A fleet that has restarted skips the epochs that were to come.
        self.keys.retain(|(held, then)| {
            held.sequence > sequence || held.sequence < sequence && then.ends <= epoch.ends
        });
        self.keys.drain(..self.keys.len().saturating_sub(Opener::MAX_KEYS - 1));
        self.keys.push((key, epoch));
    }

    /// Changes the source filters of its groups, and returns whether the sender is another.
    pub(super) fn set_sources(&mut self, sources: Sources, outbox: &mut Outbox) -> bool {
        if sources.joined() != self.sources.joined() {
            for layer in self.joined() {
                outbox.join(layer.group, sources.joined());
            }
        }
        let has_moved =
            std::mem::replace(&mut self.sources, sources).all()[0] != self.sources.all()[0];
        if has_moved {
            self.sampler.forget();
        }
        has_moved
    }

    pub(super) fn leave_all(&mut self, now: Time, for_want_of_key: bool, outbox: &mut Outbox) {
        for index in 0..self.layers.len() as LayerIndex {
            self.leave(now, index, for_want_of_key, outbox);
        }
    }

    /// Joins afresh, in case the gateway has forgotten the groups, and for the reserves too, in
    /// case the sender, its standby and the console's own edge have failed together.
    fn renew(&mut self, now: Time, outbox: &mut Outbox) {
        (self.renewed, self.sources) = (now, self.sources.with_reserves(true));
        for layer in self.joined() {
            outbox.leave(layer.group);
            outbox.join(layer.group, self.sources.joined());
        }
    }

    fn join(&mut self, now: Time, index: LayerIndex, outbox: &mut Outbox) {
        let Some((first, _)) = self.keys.first() else { return };
        let id = layer_id(self.id, index);
        let rate_bps = self.plan.rate_bps(&self.layout, index).max(1) as f64;
        let has_left = self.layers().any(|(_, layer)| layer.left.is_some());
        // A layer that was just left keeps its numbers, so that no packet of it counts twice.
        let old = self.layers[usize::from(index)].take();
        let (authenticated, row) = old.map(|it| (it.authenticated, it.row)).unwrap_or_default();
        let schedule = Schedule::new(&self.layout, &self.plan, self.index, index);
        let mut layer = Box::new(Layer {
            id,
            group: layer_group(self.group, index),
            rate_bps,
            packet_interval: Duration::from_secs_f64(self.layout.packet_bits() as f64 / rate_bps),
            schedule,
            sampling: Sampling::new(schedule),
            opener: Opener::new(id, &first.for_layer(&self.plan, index).header_secret),
            joined: now,
            joined_as: (self.joined().count() + 1, has_left),
            heard: None,
            left: None,
            has_skipped: false,
            excused: self.holes.total(),
            opened: Default::default(),
            authenticated,
            row,
        });
        for (key, epoch) in self.keys.iter().filter(|(_, epoch)| epoch.ends + SILENCE > now) {
            give_key(&mut layer, key.for_layer(&self.plan, index), *epoch, outbox);
        }
        if self.joined().next().is_none() {
            (self.silent_since, self.proven) = (now, now);
        }
        outbox.join(layer.group, self.sources.joined());
        let sources = self.sources.all().to_vec();
        outbox.event(Event::Joined { channel: id, group: layer.group, sources });
        self.layers[usize::from(index)] = Some(layer);
    }

    fn leave(&mut self, now: Time, index: LayerIndex, for_want_of_key: bool, outbox: &mut Outbox) {
        let layer = self.layers[usize::from(index)].as_mut();
        if let Some(layer) = layer.filter(|layer| layer.left.is_none()) {
            layer.left = Some(now);
            self.queues.leave(index);
            self.sampler.leave(index);
            outbox.leave(layer.group);
            outbox.event(Event::Left { channel: layer.id, for_want_of_key });
        }
    }

    fn layers(&self) -> impl Iterator<Item = (LayerIndex, &Layer)> {
        (0..).zip(&self.layers).filter_map(|(index, layer)| Some((index, layer.as_deref()?)))
    }

    fn joined(&self) -> impl Iterator<Item = &Layer> {
        self.layers().map(|(_, layer)| layer).filter(|layer| layer.left.is_none())
    }
}

fn give_key(layer: &mut Layer, key: ChannelKey, epoch: Epoch, outbox: &mut Outbox) {
    layer.opener.add_key(key.sequence, key.from_packet_number, &key.secret);
    outbox.event(Event::Key { key, starts: epoch.starts, ends: epoch.ends });
}

/// How long a layer's join took, and when it was made.
fn join_delay(layer: &Layer) -> Option<(Duration, Time)> {
    let delay = (layer.heard?.0 - layer.joined).saturating_sub(layer.packet_interval);
    Some((delay, layer.joined))
}

fn arrival(
    keys: &[(ChannelKey, Epoch)],
    layer: &Layer,
    at: Time,
    number: u64,
    advance: u64,
) -> Option<Arrival> {
    let sequence = layer.schedule.sequence(number);
    let (_, epoch) = keys.iter().find(|(key, _)| key.sequence == sequence)?;
    let due = epoch.start + layer.schedule.due(number);
    Some(Arrival { at, lateness: at.0.as_secs_f64() - due.0.as_secs_f64(), advance })
}
