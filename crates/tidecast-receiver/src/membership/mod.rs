//! Keeps a console on the channel and layers that it has decided on, and reads their packets.

mod authenticator;
mod channel;
mod flow_queues;
mod holes;
mod keyring;
mod layer;
mod numbers;
mod order;
mod packet;
mod read_delay;
mod sampler;
mod sources;
mod symbol_queue;

use std::net::IpAddr;
use std::time::Duration;

use tidecast_wire::catalogue::{EPOCH_LENGTH, Plan};
use tidecast_wire::frame::{self, ChannelState, Reason};
use tidecast_wire::ids::{ChannelId, ChannelIndex};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::Request;
use tidecast_wire::time::Time;

pub(crate) use self::channel::{Channel, Heard, Listener};
use self::keyring::Keyring;
use self::read_delay::ReadDelay;
pub(crate) use self::sampler::Trouble;
use self::sources::Sources;
use crate::outbox::Outbox;
use crate::tuning::SPARSE_PACKETS;

/// A channel whose key has no successor is left this long before the key ends, and earlier by as
/// much as the console has lately been woken late.
const KEY_MARGIN: Duration = Duration::from_millis(400);

pub(crate) struct Membership {
    layout: Layout,
    plan: Plan,
    pub keyring: Keyring,
    pub read_delay: ReadDelay,
    /// The channel that the edge has yet to answer for.
    asked: Option<ChannelIndex>,
    channel: Option<Channel>,
    /// The channel that it has decided on.
    chosen: Option<ChannelIndex>,
    /// Set while it reads the answer to a join by its pass.
    is_joining_by_pass: bool,
    /// The number of the last `MC_STATE`, of any channel.
    state_sequence: u64,
    /// Until when the edge refuses joins.
    pub refused_until: Time,
    /// When the layers of the last channel were left.
    pub released_at: Option<Time>,
}

impl Membership {
    pub fn new(layout: Layout, plan: Plan) -> Self {
        Self {
            layout,
            state_sequence: 0,
            plan,
            keyring: Keyring::default(),
            read_delay: ReadDelay::new(),
            asked: None,
            channel: None,
            chosen: None,
            is_joining_by_pass: false,
            refused_until: Time::default(),
            released_at: None,
        }
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The channel that it holds or has asked for.
    pub fn index(&self) -> Option<ChannelIndex> {
        self.channel.as_ref().map(|channel| channel.index).or(self.asked)
    }

    /// The channel whose keys it holds.
    pub fn granted(&self) -> Option<&Channel> {
        self.channel.as_ref().filter(|channel| channel.is_granted)
    }

    pub fn granted_mut(&mut self) -> Option<&mut Channel> {
        self.channel.as_mut().filter(|channel| channel.is_granted)
    }

    /// Gives up any other channel, and asks for this one.
    pub fn choose(&mut self, now: Time, index: Option<ChannelIndex>, outbox: &mut Outbox) {
        self.chosen = index;
        if self.index() != index {
            self.release(now, Reason::Unspecified, outbox);
        }
        let may_ask = outbox.may_ask() && now >= self.refused_until && self.index().is_none();
        if let Some(index) = index.filter(|_| may_ask) {
            self.asked = Some(index);
            outbox.send(Request::Join(index));
        }
    }

    /// The channel that it has decided on.
    pub fn chosen(&self) -> Option<ChannelIndex> {
        self.chosen
    }

    /// The answer to a join by its pass has come, unless it has joined otherwise since.
    pub fn await_keys_by_pass(&mut self) {
        self.is_joining_by_pass = self.granted().is_none();
    }

    /// Joins any channel whose keys that answer has brought. Its own edge is asked too, or it would send no more.
    pub fn join_by_pass(&mut self, outbox: &mut Outbox) {
        let channel = self.channel.as_mut().filter(|it| it.last_sequence().is_some());
        let Some(channel) = channel.filter(|_| self.is_joining_by_pass) else {
            return self.is_joining_by_pass = false;
        };
        (channel.is_granted, self.is_joining_by_pass) = (true, false);
        self.refused_until = Time::default();
        if outbox.may_ask() && self.asked.replace(channel.index).is_none() {
            outbox.send(Request::Join(channel.index));
        }
    }

    /// Asks a new edge to take over the channel that the console is on.
    pub fn reconnected(&mut self, now: Time, outbox: &mut Outbox) {
        self.channel.take_if(|channel| !channel.is_granted);
        (self.asked, self.refused_until) = (self.channel.as_ref().map(|it| it.index), now);
        self.asked.into_iter().for_each(|index| outbox.send(Request::Join(index)));
    }

    /// Whether a new edge has yet to answer for the channel that the console is on.
    pub fn is_moving(&self) -> bool {
        self.asked.is_some() && self.granted().is_some()
    }

    /// Returns whether the channel has another sender now.
    pub fn announced(
        &mut self,
        index: ChannelIndex,
        announce: frame::Announce,
        standbys: &[IpAddr],
        outbox: &mut Outbox,
    ) -> bool {
        if self.channel.as_ref().is_some_and(|channel| channel.id == announce.channel) {
            return self.set_sources(index, announce.source, standbys, outbox);
        }
        if self.asked.or(self.chosen.filter(|_| self.is_joining_by_pass)) == Some(index) {
            // A fleet that was restored may have published the title again, under other IDs.
            self.channel.iter_mut().for_each(|old| old.leave_all(Time::default(), false, outbox));
            let sources = self.sources(announce.source, standbys, outbox);
            self.channel = Some(Channel::new(self.layout, &self.plan, index, announce, sources));
        }
        false
    }

    /// Follows a channel to other senders, and returns whether the first of them is another.
    pub fn set_sources(
        &mut self,
        index: ChannelIndex,
        sender: IpAddr,
        standbys: &[IpAddr],
        outbox: &mut Outbox,
    ) -> bool {
        let sources = self.sources(sender, standbys, outbox);
        let channel = self.channel_at(index);
        channel.is_some_and(|channel| channel.set_sources(sources, outbox))
    }

    fn sources(&self, sender: IpAddr, standbys: &[IpAddr], outbox: &Outbox) -> Sources {
        let packets: u32 = self.plan.layers.iter().sum();
        let is_sparse = u64::from(packets) < SPARSE_PACKETS * EPOCH_LENGTH.as_secs();
        Sources::new(sender, standbys).outlasting(outbox.edge.filter(|_| is_sparse))
    }

    pub fn channel_at(&mut self, index: ChannelIndex) -> Option<&mut Channel> {
        self.channel.as_mut().filter(|channel| channel.index == index)
    }

    /// Returns whether the fleet's epoch numbers have gone back.
    pub fn keyed(&mut self, key: frame::Key, outbox: &mut Outbox) -> bool {
        let channel = self.channel.as_mut().filter(|channel| channel.id == key.channel);
        let Some((channel, epoch)) = channel.zip(self.keyring.epoch(key.sequence)) else {
            return false;
        };
        let is_recounted = channel.is_recounted_by(&key, epoch);
        if is_recounted {
            channel.forget_numbers();
        }
        channel.add_key(key, epoch, outbox);
        is_recounted
    }

    /// Answers `MC_JOIN`.
    pub fn invited(&mut self, now: Time, join: &frame::Join, outbox: &mut Outbox) {
        let Some(channel) = self.channel.as_mut().filter(|it| it.id == join.channel) else {
            // It gave the channel up before it had an ID to say so by.
            let declined = ChannelState::DeclinedJoin(Reason::Unspecified);
            return outbox.send_soon(now, self.state(join.channel, declined));
        };
        self.asked = None;
        if channel.has_key(join.key_sequence) {
            channel.is_granted = true;
            outbox.send_with_next(self.state(join.channel, ChannelState::Joined));
        } else {
            self.release(now, Reason::UnsynchronizedProperties, outbox);
        }
    }

    pub fn refused(&mut self, now: Time, index: ChannelIndex, wait: Duration, outbox: &mut Outbox) {
        if self.asked == Some(index) {
            self.release(now, Reason::Unspecified, outbox);
            self.refused_until = now + wait.max(KEY_MARGIN);
        }
    }

    /// Obeys `MC_LEAVE` or `MC_RETIRE`, unless the console has asked for the channel again since.
    pub fn dismissed(&mut self, now: Time, id: ChannelId, outbox: &mut Outbox) {
        if self.asked.is_none() && self.channel.as_ref().is_some_and(|channel| channel.id == id) {
            self.release(now, Reason::RequestedByServer, outbox);
        }
    }

    /// When its last key runs out.
    pub fn keys_end(&self) -> Option<Time> {
        self.granted().map(Channel::keys_end)
    }

    /// When it must leave unless another key has come.
    pub fn deadline(&self) -> Option<Time> {
        self.keys_end().map(|end| end - KEY_MARGIN - self.read_delay.delay)
    }

    /// Leaves a channel that is about to be unreadable.
    pub fn watch_keys(&mut self, now: Time, outbox: &mut Outbox) {
        if self.deadline().is_some_and(|deadline| now >= deadline) {
            self.release(now, Reason::UnsynchronizedProperties, outbox);
            self.refused_until = self.refused_until.max(now + KEY_MARGIN);
        }
    }

    /// Leaves every layer, and gives the channel's keys back.
    pub fn release(&mut self, now: Time, reason: Reason, outbox: &mut Outbox) {
        // The edge hears this after any request that is under way, which voids its answer.
        self.asked = None;
        let is_granted = self.granted().is_some();
        let state = if is_granted { ChannelState::Left } else { ChannelState::DeclinedJoin };
        if let Some(mut channel) = self.channel.take() {
            outbox.send_soon(now, self.state(channel.id, state(reason)));
            self.released_at = self.released_at.max((channel.joined_bps() > 0.0).then_some(now));
            channel.leave_all(now, reason == Reason::UnsynchronizedProperties, outbox);
        }
    }

    fn state(&mut self, channel: ChannelId, state: ChannelState) -> frame::Frame {
        self.state_sequence += 1;
        frame::Frame::State(frame::State { channel, sequence: self.state_sequence, state })
    }
}
