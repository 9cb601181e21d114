//! Keeps a console on the companions of its channels, while its loss calls for them.

use std::time::Duration;

use super::Subscriptions;
use crate::blocks::BlockTracker;
use crate::outbox::Outbox;
use tidecast_wire::companion::{Companion, Parity, Protection};
use tidecast_wire::ids::{ChannelId, ChannelIndex};
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::packet::Opener;
use tidecast_wire::time::Time;

/// With fewer groups, too few would be left for channels to fill the line.
const FEWEST_GROUPS: usize = 6;
/// A companion that has brought nothing for this long was never joined. It outlasts the report
/// that asks the fleet for it.
const JOIN_SILENCE: Duration = Duration::from_secs(4);

/// A companion that the console has joined.
pub(crate) struct JoinedCompanion {
    pub companion: Companion,
    pub id: ChannelId,
    pub opener: Opener,
    /// Until its first packet: when it was joined, and how many groups that made.
    awaited: Option<(Time, usize)>,
    heard: bool,
}

impl JoinedCompanion {
    /// `keys` are those held of its channel. With none, it could not be read.
    pub fn new(companion: Companion, keys: &[ChannelKey], joined: (Time, usize)) -> Option<Self> {
        let ChannelKey { channel: id, header_secret, .. } = companion.key(keys.first()?);
        let opener = Opener::new(id, &header_secret);
        let mut joined = Self { companion, id, opener, awaited: Some(joined), heard: false };
        keys.iter().for_each(|key| joined.add_key(key));
        Some(joined)
    }

    /// Takes a key of its channel.
    pub fn add_key(&mut self, channel_key: &ChannelKey) {
        let key = self.companion.key(channel_key);
        self.opener.add_key(key.sequence, key.from_packet_number, &key.secret);
    }

    pub fn open<'a>(&mut self, packet: &'a mut [u8]) -> Option<Parity<'a>> {
        let opened = self.opener.open(packet).ok()?;
        (self.awaited, self.heard) = (None, true);
        self.companion.read(opened.number, opened.payload).ok()
    }
}

impl Subscriptions {
    /// Takes the protection that the console's loss calls for, if its gateway has the groups.
    pub fn want_protection(&mut self, now: Time, wanted: Option<Protection>) {
        let protection = wanted.filter(|_| self.gateway.max_groups >= FEWEST_GROUPS);
        if std::mem::replace(&mut self.protection, protection) != protection {
            self.plan_at = now;
        }
    }

    /// What a channel takes of the line for each bit of its own.
    pub(super) fn line_cost(&self) -> f64 {
        1.0 + self.protection.map_or(0.0, Protection::share)
    }

    /// How many channels the gateway has room for.
    pub(super) fn max_channels(&self) -> usize {
        self.gateway.max_groups / if self.protection.is_some() { 2 } else { 1 }
    }

    /// The groups that are joined.
    pub(super) fn groups(&self) -> usize {
        self.channels.joined().count() + self.companions().count()
    }

    /// Those of them that have delivered.
    pub(super) fn delivering_groups(&self) -> usize {
        self.flowing().count() + self.companions().filter(|joined| joined.heard).count()
    }

    /// Puts every joined channel on the companion that the console now wants, or on none.
    pub(super) fn join_companions(
        &mut self,
        now: Time,
        blocks: &mut BlockTracker,
        outbox: &mut Outbox,
    ) {
        for index in self.joined_channels() {
            let companion =
                self.protection.map(|p| Companion::new(&self.layout, self.stripe(index), p));
            let groups = self.groups() + 1;
            self.channels.channel(index).set_companion(companion, (now, groups), outbox);
            blocks.protect(index, companion);
        }
    }

    /// Learns the gateway's limit from companions that stay silent beside their channels.
    pub(super) fn watch_companions(&mut self, now: Time, heard_until: Time) {
        let (delivering, packet_bits) = (self.delivering_groups(), self.layout.packet_bits());
        for index in self.joined_channels() {
            let Some(grant) = self.channels.grant_mut(index) else { continue };
            let last_heard = grant.receiver.as_ref().and_then(|receiver| receiver.last_heard);
            let Some(joined) = &mut grant.companion else { continue };
            let patience =
                JOIN_SILENCE + 4 * time_to_send(packet_bits, joined.companion.rate_bps());
            let is_overdue = |(at, _): &mut (Time, usize)| {
                last_heard.is_some_and(|heard| heard.min(heard_until) - *at > patience)
            };
            if let Some((_, groups)) = joined.awaited.take_if(is_overdue) {
                self.gateway.join_failed(now, groups.max(delivering + 1));
                self.plan_at = now;
            }
        }
    }

    fn joined_channels(&self) -> Vec<ChannelIndex> {
        self.channels.joined().map(|(index, _)| index).collect()
    }

    fn companions(&self) -> impl Iterator<Item = &JoinedCompanion> {
        self.channels
            .joined()
            .filter_map(|(index, _)| self.channels.grant(index)?.companion.as_ref())
    }
}
