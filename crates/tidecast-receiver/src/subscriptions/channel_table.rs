//! The channels that a console has asked for, holds keys to, is on, or has just left.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use super::channel::{Channel, Grant};
use super::companions::JoinedCompanion;
use super::sources::Sources;
use crate::blocks::ChannelReceiver;
use crate::keyring::Keyring;
use crate::outbox::Outbox;
use tidecast_wire::frame::{self, ChannelState, Reason};
use tidecast_wire::ids::{ChannelId, ChannelIndex};
use tidecast_wire::message::{MAX_GRANTS, Request};
use tidecast_wire::time::Time;

pub(crate) struct ChannelTable {
    pub keyring: Keyring,
    channels: BTreeMap<ChannelIndex, Channel>,
    /// The channels whose keys it holds. Every packet is looked up here.
    granted: Vec<(ChannelId, ChannelIndex)>,
    asked: BTreeMap<ChannelIndex, Time>,
    pub(super) trails: Vec<Trail>,
    /// From asking for a key to holding it.
    pub(super) grant_delay: Duration,
}

/// A channel just left, whose last packets may not have been handed over yet.
pub(super) struct Trail {
    id: ChannelId,
    pub index: ChannelIndex,
    pub grant: Box<Grant>,
    pub left: Time,
}

impl ChannelTable {
    pub fn new() -> Self {
        Self {
            keyring: Keyring::default(),
            channels: BTreeMap::new(),
            granted: Vec::new(),
            asked: BTreeMap::new(),
            trails: Vec::new(),
            grant_delay: Duration::from_millis(40),
        }
    }

    pub fn joined(&self) -> impl Iterator<Item = (ChannelIndex, &ChannelReceiver)> {
        self.granted.iter().filter_map(|(_, i)| Some((*i, self.channels[i].receiver()?)))
    }

    /// The receivers of the joined channels, and of those just left.
    pub fn receivers(&self) -> impl Iterator<Item = &ChannelReceiver> {
        let left = self.trails.iter().filter_map(|trail| trail.grant.receiver.as_ref());
        self.joined().map(|(_, receiver)| receiver).chain(left)
    }

    /// The grant under which to read a packet of channel `id` that came off the line at `arrived`.
    pub fn reader(&mut self, id: ChannelId, arrived: Time) -> Option<(ChannelIndex, &mut Grant)> {
        if let Some(trail) = self.trails.iter_mut().find(|t| t.id == id && arrived <= t.left) {
            return Some((trail.index, &mut trail.grant));
        }
        let &(_, index) = self.granted.iter().find(|(granted, _)| *granted == id)?;
        Some((index, self.channels.get_mut(&index)?.grant.as_mut()?))
    }

    /// The companion with this ID, of a channel that is joined or just left, and that channel.
    pub fn companion(&mut self, id: ChannelId) -> Option<(ChannelIndex, &mut JoinedCompanion)> {
        let has_it = |grant: &Grant| grant.companion.as_ref().is_some_and(|joined| joined.id == id);
        let mut granted = self.granted.iter().map(|(_, index)| *index);
        if let Some(index) = granted.find(|index| self.grant(*index).is_some_and(has_it)) {
            return Some((index, self.grant_mut(index)?.companion.as_mut()?));
        }
        let trail = self.trails.iter_mut().find(|trail| has_it(&trail.grant))?;
        Some((trail.index, trail.grant.companion.as_mut()?))
    }

    /// When the first of its keys to run out does so.
    pub fn keys_end(&self) -> Option<Time> {
        self.granted.iter().map(|(_, index)| self.key_end(*index)).min()
    }

    /// Whether it holds an epoch's key for every channel that the edge has put it on.
    pub fn has_keys(&self, sequence: u64) -> bool {
        let mut grants = self.granted.iter().filter_map(|(_, index)| self.grant(*index));
        grants.all(|grant| !grant.invited || grant.latest >= sequence)
    }

    /// Whether a new edge has yet to answer for a channel that the console is on.
    pub fn is_moving(&self) -> bool {
        self.joined().any(|(index, _)| self.is_asked(index))
    }

    pub fn announced(
        &mut self,
        index: ChannelIndex,
        announce: frame::Announce,
        standbys: &[IpAddr],
        outbox: &mut Outbox,
    ) {
        if self.granted.iter().any(|(_, i)| *i == index) {
            self.set_sources(index, announce.source, standbys, outbox);
        } else if self.is_asked(index) {
            self.channels.insert(index, Channel::new(announce, standbys));
        }
    }

    /// Follows a channel to other senders.
    pub fn set_sources(
        &mut self,
        index: ChannelIndex,
        sender: IpAddr,
        standbys: &[IpAddr],
        outbox: &mut Outbox,
    ) {
        if let Some(channel) = self.channels.get_mut(&index) {
            channel.set_sources(Sources::new(sender, standbys), outbox);
        }
    }

    /// Joins for a channel's reserves too, until its next key or list of sources.
    pub(super) fn try_reserves(&mut self, index: ChannelIndex, outbox: &mut Outbox) {
        let channel = self.channel(index);
        channel.set_sources(channel.sources.with_reserves(true), outbox);
    }

    pub fn keyed(&mut self, now: Time, key: frame::Key, outbox: &mut Outbox) {
        let (Some(index), Some(span)) =
            (self.index_of(key.channel), self.keyring.span(key.sequence))
        else {
            return;
        };
        if !self.granted.contains(&(key.channel, index)) {
            if !self.is_asked(index) {
                return;
            }
            self.granted.push((key.channel, index));
        }
        self.channel(index).add_key(now, key, span, outbox);
    }

    pub fn acknowledge(&mut self, now: Time, outbox: &mut Outbox) {
        self.channels.values_mut().for_each(|channel| channel.acknowledge(now, outbox));
    }

    pub(super) fn granted(&self) -> Vec<ChannelIndex> {
        self.granted.iter().map(|(_, index)| *index).collect()
    }

    pub(super) fn grant(&self, index: ChannelIndex) -> Option<&Grant> {
        self.channels.get(&index)?.grant.as_deref()
    }

    pub(super) fn grant_mut(&mut self, index: ChannelIndex) -> Option<&mut Grant> {
        self.channels.get_mut(&index)?.grant.as_deref_mut()
    }

    pub(super) fn key_end(&self, index: ChannelIndex) -> Time {
        let span = self.grant(index).and_then(|grant| self.keyring.span(grant.latest));
        span.map_or(Time::default(), |(_, end)| end)
    }

    pub(super) fn index_of(&self, id: ChannelId) -> Option<ChannelIndex> {
        self.channels.iter().find(|(_, channel)| channel.id == id).map(|(index, _)| *index)
    }

    pub(super) fn is_asked(&self, index: ChannelIndex) -> bool {
        self.asked.contains_key(&index)
    }

    /// Asks for a channel's key, unless it has already, or holds all that it may.
    pub(super) fn ask(&mut self, now: Time, index: ChannelIndex, outbox: &mut Outbox) {
        if self.granted.len() + self.asked.len() < MAX_GRANTS && !self.is_asked(index) {
            self.asked.insert(index, now);
            outbox.send(Request::Join(index));
        }
    }

    /// Asks a new edge to take over the channels that the console is on.
    pub(super) fn ask_again(&mut self, now: Time, outbox: &mut Outbox) {
        self.asked.clear();
        for (index, channel) in &mut self.channels {
            channel.state_sequence = 0;
            channel.grant.take_if(|grant| grant.receiver.is_none());
            if let Some(grant) = &mut channel.grant {
                grant.invited = false;
                self.asked.insert(*index, now);
                outbox.send(Request::Join(*index));
            }
        }
        self.granted.retain(|(_, index)| self.channels[index].grant.is_some());
    }

    pub(super) fn invited(&mut self, now: Time, join: &frame::Join, outbox: &mut Outbox) {
        let Some(index) = self.index_of(join.channel) else { return };
        if let Some(asked) = self.asked.remove(&index) {
            let took = (now - asked).min(self.grant_delay * 3);
            self.grant_delay = (self.grant_delay * 3 + took) / 4;
        }
        if !self.channel(index).invite(now, join.key_sequence, outbox) {
            self.granted.retain(|(_, granted)| *granted != index);
        }
    }

    pub(super) fn refused(&mut self, index: ChannelIndex) {
        self.asked.remove(&index);
    }

    pub(super) fn join(
        &mut self,
        index: ChannelIndex,
        receiver: ChannelReceiver,
        outbox: &mut Outbox,
    ) {
        self.channel(index).join(receiver, outbox);
    }

    /// Tells the gateway of every joined group again.
    pub(super) fn renew(&self, outbox: &mut Outbox) {
        self.channels.values().for_each(|channel| channel.renew(outbox));
    }

    /// Gives a channel's key back, and returns whether it had to leave the channel too.
    pub(super) fn release(
        &mut self,
        now: Time,
        index: ChannelIndex,
        reason: Reason,
        outbox: &mut Outbox,
    ) -> bool {
        let Some(place) = self.granted.iter().position(|(_, i)| *i == index) else { return false };
        let (id, _) = self.granted.remove(place);
        // The edge hears this after any request that is under way, which voids its answer.
        self.asked.remove(&index);
        let Some(grant) = self.channel(index).release(now, reason, outbox) else { return false };
        self.trails.push(Trail { id, index, grant, left: now });
        true
    }

    /// Forgets a channel that has been released.
    pub(super) fn retire(&mut self, now: Time, index: ChannelIndex, outbox: &mut Outbox) {
        if let Some(mut channel) = self.channels.remove(&index) {
            outbox.send_soon(now, channel.state(ChannelState::Retired));
        }
    }

    pub(super) fn channel(&mut self, index: ChannelIndex) -> &mut Channel {
        self.channels.get_mut(&index).expect("only announced channels are granted")
    }
}
