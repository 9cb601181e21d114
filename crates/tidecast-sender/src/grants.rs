//! The channels that one console holds keys for, and the rotation of those keys.
//!
//! Every key that leaves an edge leaves through [`Grants::send_key`], and only for a channel
//! that the console is on. The caller has checked the same catalogue for a revocation.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use super::Moment;
use super::channel_map::ChannelMap;
use super::channels::{SourceTable, Urgency};
use super::join_policer::JoinPolicer;
use super::laggards::Laggards;
use super::links::ChannelSet;
use super::reach::SilentSenders;
use super::shared::SharedState;
use tidecast_wire::catalogue::{EPOCH_LEAD, Epoch, Stack};
use tidecast_wire::frame::{self, ChannelState, Frame, Reason};
use tidecast_wire::ids::{ChannelId, ChannelIndex};
use tidecast_wire::keys::CHANNEL_SUITE;
use tidecast_wire::message::{MAX_GRANTS, Notice, ToConsole};
use tidecast_wire::numbering::Numbering;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::prefetch::prefetch;
use tidecast_wire::time::{FleetTime, Time};

/// The first members get the next key this long before the switch, and the last this much later.
const HANDOUT_LEAD: Duration = EPOCH_LEAD.saturating_sub(Duration::from_millis(500));
const HANDOUT_SPREAD: Duration = Duration::from_millis(2500);
/// A member that has not confirmed the next key this long before the switch is taken off.
const CONFIRM_LEAD: Duration = Duration::from_millis(1200);
/// A member always has this long to confirm, however late it was given the key.
const CONFIRM_WAIT: Duration = Duration::from_secs(2);
/// Reports are at most this far apart, and acknowledgements ride with them.
const MAX_ACK_DELAY: Duration = Duration::from_millis(6500);
/// A train that begins this soon after word of a leave may be a test of that leave.
const TESTED_WITHIN: Duration = Duration::from_millis(500);

pub(super) type Tell<'a> = &'a mut dyn FnMut(ToConsole<'_>);

#[derive(Default)]
pub(super) struct Grants {
    /// Every channel announced on this connection.
    channels: Vec<Grant>,
    /// The console's own limit, from `MC_LIMITS`, and that frame's sequence number.
    limit: Option<(u64, usize)>,
    /// The latest epoch whose keys it was given, and when.
    keyed: (u64, Time),
    confirmed: u64,
    join_policer: JoinPolicer,
    silent_senders: SilentSenders,
}

struct Grant {
    channel: ChannelIndex,
    id: ChannelId,
    held: bool,
    /// The sources that the console was last told.
    sources: Arc<[IpAddr]>,
    state_sequence: u64,
    /// The slot of its last shortfall, so that each counts once.
    last_short: Option<u64>,
    /// When the console last left it by choice.
    left_at: Option<Time>,
}

impl Grants {
    fn held(&self) -> impl Iterator<Item = &Grant> {
        self.channels.iter().filter(|grant| grant.held)
    }

    pub fn channels(&self) -> ChannelSet {
        self.held().map(|grant| grant.channel).collect()
    }

    pub fn prefetch(&self) {
        prefetch(&self.channels[..]);
    }

    pub fn is_member(&self) -> bool {
        self.held().next().is_some()
    }

    pub fn holds(&self, id: ChannelId) -> bool {
        self.held().any(|grant| grant.id == id)
    }

    pub fn note_limits(&mut self, limits: &frame::Limits) {
        if self.limit.is_none_or(|(sequence, _)| limits.sequence > sequence) {
            self.limit = Some((limits.sequence, limits.max_joined_count as usize));
        }
    }

    pub fn note_confirmed(&mut self, sequence: u64) {
        self.confirmed = self.confirmed.max(sequence.min(self.keyed.0));
    }

    /// Whether a shortfall is for a channel that the console is on, and later than its last.
    pub fn is_new_shortfall(&mut self, channel: ChannelIndex, number: u64) -> bool {
        let slot = Some(Numbering::slot(number));
        let grant = self.channels.iter_mut().find(|grant| grant.held && grant.channel == channel);
        grant.filter(|grant| slot > grant.last_short).map(|grant| grant.last_short = slot).is_some()
    }

    /// Puts the console on a channel, unless it or the edge is at a limit.
    pub fn grant(
        &mut self,
        channel: ChannelIndex,
        sources: &Arc<[IpAddr]>,
        (moment, shared, channel_map): (Moment<'_>, &SharedState, &ChannelMap),
        tell: Tell<'_>,
    ) -> bool {
        let Some((fleet_now, current)) = moment.lease() else { return false };
        let most = self.limit.map_or(MAX_GRANTS, |(_, most)| most.min(MAX_GRANTS));
        if sources.is_empty()
            || self.held().count() >= most
            || moment.now < self.join_policer.barred_until
        {
            return false;
        }
        let first = !self.is_member();
        if first && !shared.stats.members.take_one_of(shared.limits.members) {
            return false;
        }
        let id = channel_map.descriptor(channel).channel_id();
        let known = self.channels.iter().position(|grant| grant.channel == channel);
        let place = known.unwrap_or_else(|| {
            tell(announcement(channel_map, channel, sources[0]));
            tell(ToConsole::Own(Notice::Announced { id, channel, standbys: sources[1..].into() }));
            self.channels.push(Grant {
                channel,
                id,
                held: false,
                sources: sources.clone(),
                state_sequence: 0,
                last_short: None,
                left_at: None,
            });
            self.channels.len() - 1
        });
        self.channels[place].follow_sources(sources, Urgency::WithNextKey, tell);
        if !std::mem::replace(&mut self.channels[place].held, true) {
            let mut demand = shared.demand();
            let members = &mut demand.title(&channel_map.title).members[usize::from(channel)];
            *members += 1;
            demand.news |= *members == 1;
        }

        // Once the handout is over, or has reached this console, a new channel needs both keys.
        let next = moment.catalogue.epoch_after(fleet_now).filter(|next| {
            self.keyed.0 == next.sequence || (first && handout_time(next, 1.0) <= fleet_now)
        });
        if first {
            // Its joins vouch for the present key, so it has until the next switch to confirm.
            (self.keyed, self.confirmed) = ((0, moment.now), current.sequence);
        }
        for epoch in [Some(current), next].into_iter().flatten() {
            self.open_epoch(moment.now, epoch, tell);
            Self::send_key(channel_map, channel, epoch, tell);
        }
        tell(ToConsole::Draft(Frame::Join(frame::Join {
            channel: id,
            limits_sequence: self.limit.map_or(0, |(sequence, _)| sequence),
            state_sequence: self.channels[place].state_sequence,
            key_sequence: current.sequence,
        })));
        true
    }

    /// Tells the console of changes in its channels' sources that are this urgent at least.
    pub fn follow_sources(
        &mut self,
        (table, stack): (&SourceTable, Stack),
        least: Urgency,
        tell: Tell<'_>,
    ) {
        for grant in self.channels.iter_mut().filter(|grant| grant.held) {
            grant.follow_sources(table.of(grant.channel, stack), least, tell);
        }
    }

    pub fn note_state(
        &mut self,
        now: Time,
        state: &frame::State,
        shared: &SharedState,
        channel_map: &ChannelMap,
    ) {
        let Some(place) = self.channels.iter().position(|grant| grant.id == state.channel) else {
            return;
        };
        if state.sequence > self.channels[place].state_sequence {
            self.channels[place].state_sequence = state.sequence;
            if state.state == ChannelState::Left(Reason::HighLoss) {
                self.silent_senders.note_silence(now, self.channels[place].sources[0]);
            }
            if state.state == ChannelState::Left(Reason::Unspecified) && self.channels[place].held {
                self.channels[place].left_at = Some(now);
            }
            if state.state != ChannelState::Joined {
                self.release(place, shared, channel_map);
            }
        }
    }

    /// Has the channels that the console has just left sent until its train ends. A channel that
    /// stopped would make room on the line, and a slow leave would test as fast.
    pub fn note_train(
        &self,
        (now, ends): (Time, Time),
        shared: &SharedState,
        channel_map: &ChannelMap,
    ) {
        let is_new = |grant: &&Grant| grant.left_at.is_some_and(|at| now - at < TESTED_WITHIN);
        for grant in self.channels.iter().filter(is_new) {
            let mut demand = shared.demand();
            let title = demand.title(&channel_map.title);
            let until = title.tested.entry(grant.channel).or_default();
            *until = ends.max(*until);
            demand.news |= title.members[usize::from(grant.channel)] == 0;
        }
    }

    /// Notes that the console has acknowledged a block of a channel.
    pub fn note_block(&mut self, now: Time, id: ChannelId, shared: &SharedState) {
        if let Some(grant) = self.channels.iter().find(|grant| grant.id == id) {
            self.silent_senders.note_block(now, grant.sources[0], &mut shared.demand().reach);
        }
    }

    /// Takes the console off its channels if it has held too many for too long.
    pub fn curb(
        &mut self,
        (moment, shared, channel_map): (Moment<'_>, &SharedState, &ChannelMap),
        fastest_line_bps: u64,
        tell: Tell<'_>,
    ) {
        let rates =
            self.held().map(|grant| channel_map.descriptor(grant.channel).stripe().rate_bps);
        let lines = rates.sum::<u64>() as f64 / fastest_line_bps as f64;
        if self.join_policer.review(moment.now, lines) {
            self.dismiss(shared, channel_map, tell);
        }
    }

    /// Hands out the next key when this console's turn comes, `turn` of the way through the
    /// handout, and takes it off its channels if it does not confirm. Returns whether it sent keys.
    pub fn rotate(
        &mut self,
        turn: f32,
        laggards: &mut Laggards,
        (moment, shared, channel_map): (Moment<'_>, &SharedState, &ChannelMap),
        tell: Tell<'_>,
    ) -> bool {
        let Some((fleet_now, current)) = moment.lease().filter(|_| self.is_member()) else {
            return false;
        };
        let next = moment.catalogue.epoch_after(fleet_now);
        let needed = next.filter(|next| next.start - CONFIRM_LEAD <= fleet_now).unwrap_or(current);
        let late = self.confirmed < self.keyed.0 && moment.now - self.keyed.1 > CONFIRM_WAIT;
        laggards.count(late);
        if late && self.confirmed < needed.sequence && !laggards.are_excused(moment.now) {
            shared.stats.evictions.add(1);
            self.dismiss(shared, channel_map, tell);
            return false;
        }
        let keyed_before = self.keyed.0;
        let due = next.filter(|next| handout_time(next, turn) <= fleet_now);
        for epoch in [Some(current), due].into_iter().flatten() {
            if self.open_epoch(moment.now, epoch, tell) {
                self.held()
                    .for_each(|grant| Self::send_key(channel_map, grant.channel, epoch, tell));
            }
        }
        self.keyed.0 > keyed_before
    }

    /// How long after the handout began the console has confirmed, if it was given the key in it.
    pub fn handout_took(&self, sequence: u64, moment: Moment<'_>) -> Option<Duration> {
        let fleet_now = moment.fleet_now?;
        let next = moment.catalogue.epoch_after(fleet_now).filter(|e| e.sequence == sequence)?;
        let given = fleet_now - (moment.now - self.keyed.1);
        let scheduled = given <= handout_time(next, 1.0) + Duration::from_millis(500);
        scheduled.then(|| fleet_now - handout_time(next, 0.0))
    }

    pub fn retire_all(&self, tell: Tell<'_>) {
        for grant in &self.channels {
            tell(ToConsole::Draft(Frame::Retire(frame::Retire { channel: grant.id })));
        }
    }

    /// Gives up the channels of a console that is gone, and may still be listening to them.
    pub fn abandon(&mut self, shared: &SharedState, channel_map: &ChannelMap) {
        shared
            .demand()
            .title(&channel_map.title)
            .abandoned
            .extend(self.held().map(|grant| grant.channel));
        self.release_all(shared, channel_map);
    }

    fn dismiss(&mut self, shared: &SharedState, channel_map: &ChannelMap, tell: Tell<'_>) {
        for grant in self.held() {
            let (channel, state_sequence) = (grant.id, grant.state_sequence);
            tell(ToConsole::Draft(Frame::Leave(frame::Leave { channel, state_sequence })));
        }
        self.release_all(shared, channel_map);
    }

    pub fn release_all(&mut self, shared: &SharedState, channel_map: &ChannelMap) {
        (0..self.channels.len()).for_each(|place| self.release(place, shared, channel_map));
    }

    fn release(&mut self, place: usize, shared: &SharedState, channel_map: &ChannelMap) {
        let grant = &mut self.channels[place];
        if std::mem::take(&mut grant.held) {
            shared.demand().title(&channel_map.title).members[usize::from(grant.channel)] -= 1;
            if !self.is_member() {
                shared.stats.members.give_one_back();
            }
        }
    }

    /// Tells the console of an epoch, and returns whether it was news.
    fn open_epoch(&mut self, now: Time, epoch: &Epoch, tell: Tell<'_>) -> bool {
        let &Epoch { sequence, start, end, .. } = epoch;
        let news = sequence > self.keyed.0;
        if news {
            self.keyed = (sequence, now);
            tell(ToConsole::Own(Notice::Epoch { sequence, start, end }));
        }
        news
    }

    fn send_key(channel_map: &ChannelMap, channel: ChannelIndex, epoch: &Epoch, tell: Tell<'_>) {
        let descriptor = channel_map.descriptor(channel);
        tell(ToConsole::Draft(Frame::Key(frame::Key {
            channel: descriptor.channel_id(),
            sequence: epoch.sequence,
            from_packet_number: descriptor.numbering().first_number(epoch.sequence),
            secret: descriptor.secret(epoch),
        })));
    }
}

impl Grant {
    fn follow_sources(&mut self, current: &Arc<[IpAddr]>, least: Urgency, tell: Tell<'_>) {
        if Urgency::of(&self.sources, current) >= Some(least) {
            self.sources = current.clone();
            let (channel, sender, standbys) = (self.channel, current[0], current[1..].into());
            tell(ToConsole::Own(Notice::Sources { channel, sender, standbys }));
        }
    }
}

/// Whether the next keys are being handed out, give or take the time between two looks at a member.
pub(super) fn is_handout(Moment { fleet_now, catalogue, .. }: Moment<'_>) -> bool {
    let margin = Duration::from_millis(500);
    let next = fleet_now.and_then(|now| Some((now, catalogue.epoch_after(now)?)));
    next.is_some_and(|(now, next)| {
        (handout_time(next, 0.0) - margin..handout_time(next, 1.0) + margin).contains(&now)
    })
}

fn handout_time(epoch: &Epoch, turn: f32) -> FleetTime {
    epoch.start - (HANDOUT_LEAD - HANDOUT_SPREAD.mul_f32(turn))
}

fn announcement(
    channel_map: &ChannelMap,
    channel: ChannelIndex,
    source: IpAddr,
) -> ToConsole<'static> {
    let descriptor = channel_map.descriptor(channel);
    let rate_bps = channel_map.title.stripes[usize::from(channel)].rate_bps;
    let layout = descriptor.layout();
    let block_bits = layout.source_symbols(0) as u64 * layout.packet_bits();
    ToConsole::Draft(Frame::Announce(frame::Announce {
        channel: descriptor.channel_id(),
        source,
        group: channel_map.group(channel, source),
        cipher_suite: CHANNEL_SUITE.tls_number(),
        header_secret: descriptor.header_secret(),
        max_rate_kibps: rate_bps.div_ceil(1024),
        // Blocks are proven whole, and only time brings an acknowledgement forward.
        max_authentication_delay: time_to_send(block_bits, rate_bps),
        max_ack_delay: MAX_ACK_DELAY,
        ack_eliciting_threshold: u32::MAX.into(),
        reordering_threshold: 0,
    }))
}
