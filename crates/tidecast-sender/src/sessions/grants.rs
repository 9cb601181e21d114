//! The channels that one console holds keys for, and the rotation of those keys.
//!
//! A key is sent only for a channel that the console holds. The caller has checked the same
//! catalogue for a revocation. A member that lacks a key leaves its channel by itself: an order to
//! leave would come behind that key, on the same stream.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{Epoch, KEY_LEAD, LayerIndex, MAX_CHANNELS, Stack, Title};
use tidecast_wire::frame::{self, ChannelState, Frame};
use tidecast_wire::ids::{ChannelId, ChannelIndex, Name};
use tidecast_wire::message::{Notice, ToConsole};
use tidecast_wire::processor::prefetch;
use tidecast_wire::time::{FleetTime, Time};

use super::connections::Tell;
use super::keyring::Keyring;
use crate::base::moment::Moment;
use crate::channels::reach::SilentSenders;
use crate::channels::regions::Ballot;
use crate::channels::shared::SharedState;
use crate::channels::{SourceTable, Urgency};
use crate::links::Opening;

pub(super) struct Grants {
    keyring: Arc<Keyring>,
    /// Every channel announced on this connection.
    channels: Vec<Grant>,
    /// The console's own limit, from `MC_LIMITS`, and that frame's sequence number.
    limit: Option<(u64, usize)>,
    /// The latest epoch whose keys it was given, and the latest that it has confirmed.
    keyed: u64,
    confirmed: u64,
    silent_senders: SilentSenders,
    ballot: Ballot,
    /// Whether it has only a pass, and so is not one of the edge's limited members.
    is_by_pass: bool,
}

struct Grant {
    channel: ChannelIndex,
    id: ChannelId,
    /// While the console holds the channel: how many of its layers it may use.
    layers: Option<LayerIndex>,
    /// The sources that the console was last told.
    sources: Arc<[IpAddr]>,
    state_sequence: u64,
}

impl Grants {
    pub fn new(keyring: Arc<Keyring>, is_by_pass: bool) -> Self {
        let (channels, limit, keyed, confirmed, silent_senders, ballot) = Default::default();
        Self { keyring, channels, limit, keyed, confirmed, silent_senders, ballot, is_by_pass }
    }

    pub fn title(&self) -> &Title {
        self.keyring.title()
    }

    /// Whether it holds each channel.
    pub fn channels(&self) -> [bool; MAX_CHANNELS] {
        std::array::from_fn(|at| self.held().any(|grant| usize::from(grant.channel) == at))
    }

    pub fn holds(&self, channel: ChannelIndex) -> bool {
        self.held().any(|grant| grant.channel == channel)
    }

    pub fn is_member(&self) -> bool {
        self.held().next().is_some()
    }

    pub fn has_ever_joined(&self) -> bool {
        !self.channels.is_empty()
    }

    pub fn prefetch(&self) {
        prefetch(&self.channels[..]);
    }

    /// Puts the console on a channel, with every key that has been committed, unless it or the edge
    /// is at a limit. Call [`Self::allow`] next.
    pub fn grant(
        &mut self,
        (channel, sources): (ChannelIndex, &Arc<[IpAddr]>),
        most_members: u64,
        moment: Moment<'_>,
        shared: &SharedState,
        tell: Tell<'_>,
    ) -> bool {
        let Some((_, current)) = moment.lease() else { return false };
        let others = self.held().filter(|grant| grant.channel != channel).count();
        if sources.is_empty() || self.limit.is_some_and(|(_, most)| others >= most) {
            return false;
        }
        if self.is_member() {
            self.rotate(moment, KEY_LEAD, tell);
        } else if shared.stats.members.take_one_of(most_members) {
            self.keyed = 0;
            current_and_coming(moment).for_each(|epoch| self.open_epoch(epoch, tell));
            // It joins only once it has these keys, so it need not confirm them.
            self.confirmed = self.keyed;
        } else {
            return false;
        }
        // A console forgets a channel that it leaves, so each grant announces it.
        self.keyring.announce(channel, sources, tell);
        let place = self.place_of(channel);
        let grant = &mut self.channels[place];
        grant.sources = sources.clone();
        grant.set_layers(grant.layers.or(Some(0)), self.keyring.title(), shared);
        current_and_coming(moment).for_each(|epoch| self.keyring.send_key(channel, epoch, tell));
        tell(ToConsole::Draft(Frame::Join(frame::Join {
            channel: grant.id,
            limits_sequence: self.limit.map_or(0, |(sequence, _)| sequence),
            state_sequence: grant.state_sequence,
            key_sequence: current.sequence,
        })));
        true
    }

    /// Has its channels' senders send the layers that it would use, as far as they are open.
    pub fn allow(&mut self, layers: LayerIndex, opening: Opening, shared: &SharedState) {
        for grant in self.channels.iter_mut().filter(|grant| grant.layers.is_some()) {
            let layers = layers.min(opening[usize::from(grant.channel)]);
            grant.set_layers(Some(layers), self.keyring.title(), shared);
        }
    }

    /// Sends a member the keys that it lacks, of the epochs that start within `lead`. Returns
    /// whether there were any.
    pub fn rotate(&mut self, moment: Moment<'_>, lead: Duration, tell: Tell<'_>) -> bool {
        let Some(now) = moment.fleet_now.filter(|_| self.is_member()) else { return false };
        let before = self.keyed;
        for epoch in
            current_and_coming(moment).filter(|e| e.sequence > before && e.start - now <= lead)
        {
            self.open_epoch(epoch, tell);
            self.held().for_each(|grant| self.keyring.send_key(grant.channel, epoch, tell));
        }
        self.keyed > before
    }

    /// Counts the holder of a pass on one channel, or on none. Call [`Self::allow`] next.
    pub fn hold_only(&mut self, channel: Option<ChannelIndex>, shared: &SharedState) {
        channel.inspect(|channel| _ = self.place_of(*channel));
        for grant in &mut self.channels {
            let layers = (channel == Some(grant.channel)).then(|| grant.layers.unwrap_or(0));
            grant.set_layers(layers, self.keyring.title(), shared);
        }
    }

    /// Sends a holder its channel's sources and the key after the one that it `has`. With none, it gets what a new
    /// member would. Returns when the last key ends, if there is any.
    pub fn give_by_pass(
        &mut self,
        (channel, sources): (ChannelIndex, &[IpAddr]),
        has: Option<u64>,
        moment: Moment<'_>,
        tell: Tell<'_>,
    ) -> Option<FleetTime> {
        match has {
            Some(_) => tell_sources(channel, sources, tell),
            None => self.keyring.announce(channel, sources, tell),
        }
        let lacked = current_and_coming(moment).filter(|epoch| Some(epoch.sequence) > has);
        let mut end = None;
        for epoch in lacked.take(if has.is_some() { 1 } else { usize::MAX }) {
            self.open_epoch(epoch, tell);
            self.keyring.send_key(channel, epoch, tell);
            end = Some(epoch.end);
        }
        // Nothing goes unasked, so no key of its is late.
        self.confirmed = u64::MAX;
        end
    }

    pub fn note_confirmed(&mut self, sequence: u64, moment: Moment<'_>, shared: &SharedState) {
        let sequence = sequence.min(self.keyed);
        if sequence > self.confirmed {
            self.confirmed = sequence;
            let epoch = current_and_coming(moment).find(|epoch| epoch.sequence == sequence);
            if let Some((epoch, now)) = epoch.zip(moment.fleet_now) {
                let took = now - (epoch.start - KEY_LEAD);
                shared.stats.key_handout_ms.set(took.as_millis() as u64);
            }
        }
    }

    /// Counts a member once if it has not confirmed the key that is in use.
    pub fn count_lateness(&mut self, moment: Moment<'_>, shared: &SharedState) {
        if let Some((_, current)) = moment.lease()
            && self.confirmed < current.sequence
            && self.is_member()
        {
            self.confirmed = current.sequence;
            shared.stats.late_keys.add(1);
        }
    }

    /// Tells the console of changes in its channels' sources that are this urgent at least.
    pub fn follow_sources(
        &mut self,
        (table, stack): (&SourceTable, Stack),
        least: Urgency,
        tell: Tell<'_>,
    ) {
        for grant in self.channels.iter_mut().filter(|grant| grant.layers.is_some()) {
            grant.follow_sources(table.of(grant.channel, stack), least, tell);
        }
    }

    pub fn note_limits(&mut self, limits: &frame::Limits) {
        if self.limit.is_none_or(|(sequence, _)| limits.sequence > sequence) {
            self.limit = Some((limits.sequence, limits.max_joined_count as usize));
        }
    }

    pub fn note_state(&mut self, state: &frame::State, shared: &SharedState) {
        if let Some(place) = self.channels.iter().position(|grant| grant.id == state.channel)
            && state.sequence > self.channels[place].state_sequence
        {
            self.channels[place].state_sequence = state.sequence;
            if state.state != ChannelState::Joined {
                self.release(place, shared);
            }
        }
    }

    /// Notes that the console has acknowledged a packet of a channel. It is credited to the present
    /// sender, of which the console may not have been told yet.
    pub fn note_heard(
        &mut self,
        now: Time,
        id: ChannelId,
        (table, stack, link): (&SourceTable, Stack, &Name),
        shared: &SharedState,
    ) {
        if let Some(grant) = self.channels.iter().find(|grant| grant.id == id)
            && let Some(&sender) = table.of(grant.channel, stack).first()
        {
            let mut demand = shared.demand();
            self.silent_senders.note_block(now, sender, &mut demand.reach);
            demand.regions.count(&mut self.ballot, link, sender, true);
        }
    }

    /// Notes that the console hears nothing on its channels.
    pub fn note_silence(
        &mut self,
        now: Time,
        (table, stack, link): (&SourceTable, Stack, &Name),
        shared: &SharedState,
    ) {
        let joined = self.channels.iter().filter(|grant| grant.layers.is_some());
        for &sender in joined.filter_map(|grant| table.of(grant.channel, stack).first()) {
            let mut demand = shared.demand();
            self.silent_senders.note_silence(now, sender, &mut demand.reach);
            demand.regions.count(&mut self.ballot, link, sender, false);
        }
    }

    /// Ends its channels. Its keys last a while yet, but the channels are not kept up for it.
    pub fn retire_all(&mut self, shared: &SharedState, tell: Tell<'_>) {
        for place in 0..self.channels.len() {
            let channel = self.channels[place].id;
            tell(ToConsole::Draft(Frame::Retire(frame::Retire { channel })));
            self.release(place, shared);
        }
    }

    /// Gives up the channels of a console that is gone, and may still be listening to them.
    pub fn abandon(&mut self, shared: &SharedState) {
        let held = self.held().map(|grant| grant.channel);
        shared.demand().title(self.title()).abandoned.extend(held);
        self.release_all(shared);
    }

    pub fn release_all(&mut self, shared: &SharedState) {
        (0..self.channels.len()).for_each(|place| self.release(place, shared));
    }

    fn held(&self) -> impl Iterator<Item = &Grant> {
        self.channels.iter().filter(|grant| grant.layers.is_some())
    }

    fn place_of(&mut self, channel: ChannelIndex) -> usize {
        let known = self.channels.iter().position(|grant| grant.channel == channel);
        known.unwrap_or_else(|| {
            let (id, sources) = (self.keyring.channel_id(channel), Arc::default());
            self.channels.reserve_exact(1);
            self.channels.push(Grant { channel, id, layers: None, sources, state_sequence: 0 });
            self.channels.len() - 1
        })
    }

    fn release(&mut self, place: usize, shared: &SharedState) {
        let was_member = self.is_member();
        self.channels[place].set_layers(None, self.keyring.title(), shared);
        if was_member && !self.is_member() && !self.is_by_pass {
            shared.stats.members.give_one_back();
        }
    }

    fn open_epoch(&mut self, &Epoch { sequence, start, end, .. }: &Epoch, tell: Tell<'_>) {
        self.keyed = sequence;
        tell(ToConsole::Own(Notice::Epoch { sequence, start, end }));
    }
}

impl Grant {
    fn set_layers(&mut self, layers: Option<LayerIndex>, title: &Title, shared: &SharedState) {
        let before = std::mem::replace(&mut self.layers, layers);
        if before != layers {
            shared.demand().move_member((title, self.channel), before, layers);
        }
    }

    fn follow_sources(&mut self, current: &Arc<[IpAddr]>, least: Urgency, tell: Tell<'_>) {
        if Urgency::of(&self.sources, current) >= Some(least) {
            self.sources = current.clone();
            tell_sources(self.channel, current, tell);
        }
    }
}

fn tell_sources(channel: ChannelIndex, sources: &[IpAddr], tell: Tell<'_>) {
    if let [sender, ref standbys @ ..] = *sources {
        tell(ToConsole::Own(Notice::Sources { channel, sender, standbys: standbys.into() }));
    }
}

/// The epoch in use and those that start within [`KEY_LEAD`], oldest first.
pub(super) fn current_and_coming(moment: Moment<'_>) -> impl Iterator<Item = &Epoch> {
    let is_near = |epoch: &Epoch, now| now < epoch.end && epoch.start - now <= KEY_LEAD;
    let epochs = moment.catalogue.epochs.iter();
    epochs.filter(move |epoch| moment.fleet_now.is_some_and(|now| is_near(epoch, now)))
}
