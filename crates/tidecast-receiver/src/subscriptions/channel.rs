//! One channel as a console sees it: the draft's states, unjoined, joined and retired, and its keys.

use std::net::{IpAddr, SocketAddr};

use super::companions::JoinedCompanion;
use super::sources::Sources;
use crate::Event;
use crate::blocks::ChannelReceiver;
use crate::outbox::{Outbox, Output};
use tidecast_wire::catalogue::groups::companion_group;
use tidecast_wire::companion::Companion;
use tidecast_wire::frame::{self, ChannelState, Frame, Reason};
use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::packet::Opener;
use tidecast_wire::secret::Secret;
use tidecast_wire::time::Time;

/// A channel that an edge has announced.
pub(super) struct Channel {
    pub id: ChannelId,
    pub group: SocketAddr,
    pub sources: Sources,
    header_secret: Secret,
    /// The last `MC_STATE` sent on this connection.
    pub state_sequence: u64,
    pub grant: Option<Box<Grant>>,
}

/// The keys to a channel, and its receiver while it is joined.
pub(crate) struct Grant {
    pub opener: Opener,
    /// The latest epoch whose key it holds.
    pub latest: u64,
    /// Whether the present edge has sent `MC_JOIN`, and so will send further keys.
    pub invited: bool,
    pub last_wanted: Time,
    pub receiver: Option<ChannelReceiver>,
    /// What `opener` holds, from which a companion's keys are derived.
    keys: Vec<ChannelKey>,
    pub companion: Option<JoinedCompanion>,
}

impl Grant {
    /// Forgets every key older than `sequence`.
    pub fn drop_keys_before(&mut self, sequence: u64) {
        self.opener.drop_keys_before(sequence);
        self.keys.retain(|key| key.sequence >= sequence);
        self.companion.iter_mut().for_each(|joined| joined.opener.drop_keys_before(sequence));
    }
}

impl Channel {
    pub fn new(announce: frame::Announce, standbys: &[IpAddr]) -> Self {
        Self {
            id: announce.channel,
            group: announce.group,
            sources: Sources::new(announce.source, standbys),
            header_secret: announce.header_secret,
            state_sequence: 0,
            grant: None,
        }
    }

    pub fn receiver(&self) -> Option<&ChannelReceiver> {
        self.grant.as_ref()?.receiver.as_ref()
    }

    /// Changes the sources, and the source filters of its joined groups with them.
    pub fn set_sources(&mut self, sources: Sources, outbox: &mut Outbox) {
        if sources.joined() != self.sources.joined() {
            self.groups()
                .for_each(|group| outbox.push(Output::Join(group, sources.joined().to_vec())));
        }
        self.sources = sources;
    }

    pub fn add_key(&mut self, now: Time, key: frame::Key, span: (Time, Time), outbox: &mut Outbox) {
        // An edge that sends keys also keeps the list of sources current.
        self.set_sources(self.sources.with_reserves(false), outbox);
        let grant = self.grant.get_or_insert_with(|| {
            let opener = Opener::new(self.id, &self.header_secret);
            Box::new(Grant {
                opener,
                latest: 0,
                invited: false,
                last_wanted: now,
                receiver: None,
                keys: Vec::new(),
                companion: None,
            })
        });
        let frame::Key { channel, sequence, from_packet_number, secret } = key;
        if !grant.opener.has_key(sequence) {
            grant.opener.add_key(sequence, from_packet_number, &secret);
            grant.latest = grant.latest.max(sequence);
            let (header_secret, (starts, ends)) = (self.header_secret.clone(), span);
            let key = ChannelKey { channel, header_secret, secret, sequence, from_packet_number };
            grant.companion.iter_mut().for_each(|joined| joined.add_key(&key));
            grant.keys.push(key.clone());
            grant.keys.retain(|key| grant.opener.has_key(key.sequence));
            outbox.event(Event::Key { key, starts, ends });
        }
    }

    /// Answers `MC_JOIN`, and returns whether the channel can now be joined.
    pub fn invite(&mut self, now: Time, key_sequence: u64, outbox: &mut Outbox) -> bool {
        match self.grant.as_mut().filter(|grant| grant.opener.has_key(key_sequence)) {
            Some(grant) => {
                (grant.invited, grant.last_wanted) = (true, now);
                if grant.receiver.is_some() {
                    outbox.send_with_next(self.state(ChannelState::Joined));
                }
                true
            }
            None => {
                self.release(now, Reason::UnsynchronizedProperties, outbox);
                false
            }
        }
    }

    pub fn join(&mut self, receiver: ChannelReceiver, outbox: &mut Outbox) {
        let Some(grant) = &mut self.grant else { return };
        grant.receiver = Some(receiver);
        outbox.push(Output::Join(self.group, self.sources.joined().to_vec()));
        outbox.event(Event::Joined {
            channel: self.id,
            group: self.group,
            sources: self.sources.all().to_vec(),
        });
        outbox.send_with_next(self.state(ChannelState::Joined));
    }

    /// Changes the companion of a joined channel. `joined` is the time, and how many groups it makes.
    pub fn set_companion(
        &mut self,
        companion: Option<Companion>,
        joined: (Time, usize),
        outbox: &mut Outbox,
    ) {
        let Some(grant) = &mut self.grant else { return };
        if grant.companion.as_ref().map(|joined| joined.companion) == companion {
            return;
        }
        let group =
            |joined: &JoinedCompanion| companion_group(self.group, joined.companion.protection());
        grant.companion.iter().for_each(|old| outbox.push(Output::Leave(group(old))));
        grant.companion =
            companion.and_then(|companion| JoinedCompanion::new(companion, &grant.keys, joined));
        if let Some(new) = &grant.companion {
            outbox.push(Output::Join(group(new), self.sources.joined().to_vec()));
        }
    }

    /// Tells the gateway of its joined groups again.
    pub fn renew(&self, outbox: &mut Outbox) {
        for group in self.groups() {
            outbox.push(Output::Leave(group));
            outbox.push(Output::Join(group, self.sources.joined().to_vec()));
        }
    }

    /// Sends the acknowledgements that have built up, with the next message.
    pub fn acknowledge(&mut self, now: Time, outbox: &mut Outbox) {
        let Some(receiver) = self.grant.as_mut().and_then(|grant| grant.receiver.as_mut()) else {
            return;
        };
        let (ranges, delay) =
            (receiver.take_acknowledgements(), now - receiver.last_heard.unwrap_or(now));
        if !ranges.is_empty() {
            outbox.send_with_next(Frame::Ack(frame::Ack { channel: self.id, delay, ranges }));
        }
    }

    /// Leaves the group and tells the edge. Returns the grant, if the group was joined.
    pub fn release(
        &mut self,
        now: Time,
        reason: Reason,
        outbox: &mut Outbox,
    ) -> Option<Box<Grant>> {
        self.acknowledge(now, outbox);
        self.groups().for_each(|group| outbox.push(Output::Leave(group)));
        let joined = self.grant.take().filter(|grant| grant.receiver.is_some());
        let state = if joined.is_some() {
            // An edge only tells a console to leave when it has not confirmed a key.
            let for_want_of_key =
                matches!(reason, Reason::UnsynchronizedProperties | Reason::RequestedByServer);
            outbox.event(Event::Left { channel: self.id, for_want_of_key });
            ChannelState::Left(reason)
        } else {
            ChannelState::DeclinedJoin(reason)
        };
        outbox.send_soon(now, self.state(state));
        joined
    }

    pub fn state(&mut self, state: ChannelState) -> Frame {
        self.state_sequence += 1;
        Frame::State(frame::State { channel: self.id, sequence: self.state_sequence, state })
    }

    /// The groups that are joined: its own, and its companion's.
    fn groups(&self) -> impl Iterator<Item = SocketAddr> {
        let companion = self.grant.as_ref().and_then(|grant| grant.companion.as_ref());
        let companion =
            companion.map(|joined| companion_group(self.group, joined.companion.protection()));
        self.receiver().map(|_| self.group).into_iter().chain(companion)
    }
}
