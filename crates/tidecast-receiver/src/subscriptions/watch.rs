//! Takes a console off channels that have failed it, and learns from how they failed.

use std::time::Duration;

use super::{AVOID, Subscriptions};
use crate::blocks::BlockTracker;
use crate::blocks::ChannelReceiver;
use crate::gateway::JOIN_SILENCE;
use crate::outbox::Outbox;
use crate::rate::SLOW_LEAVE;
use tidecast_wire::frame::Reason;
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::time::Time;

/// A channel that was flowing has failed after this long.
const FLOW_SILENCE: Duration = Duration::from_millis(1000);
/// A channel's standby takes over within this long, unless it has failed too.
const TAKEOVER: Duration = Duration::from_millis(550);
/// The gateway may have forgotten its groups when all are silent for this long.
/// It outlasts a brief cut of a shared link, after which a whole crowd would rejoin at once.
const FORGOTTEN: Duration = Duration::from_millis(650);
/// Groups that were joined afresh have this long to deliver.
const RENEWAL: Duration = Duration::from_millis(300);
/// While no multicast comes, one channel stays joined, and is changed this often.
const PROBE_SILENCE: Duration = Duration::from_secs(5);
/// A channel whose key has no successor is left this long before the key ends, and earlier by as
/// much as the console has lately been woken late.
const KEY_MARGIN: Duration = Duration::from_millis(400);
/// An old key is kept this long for late packets.
const KEY_GRACE: Duration = Duration::from_secs(1);

impl Subscriptions {
    /// Notes a channel's first packet since it was joined.
    pub fn first_packet(&mut self, arrived: Time, index: ChannelIndex) {
        let delivering = self.delivering_groups();
        let Some((_, receiver)) = self.channels.joined().find(|(i, _)| *i == index) else { return };
        let delay = (arrived - receiver.joined).saturating_sub(receiver.packet_interval() / 2);
        self.gateway.last_join = delay;
        if self.down_since.take().is_none() {
            self.gateway.join_worked(delay, delivering);
        }
        self.plan_at = self.plan_at.min(arrived + Duration::from_millis(20));
    }

    /// Leaves channels that are silent or about to be unreadable. The console was not listening
    /// before `awake_since`.
    pub fn watch(&mut self, now: Time, awake_since: Time, outbox: &mut Outbox) {
        self.watched = now;
        self.gateway.review(now);
        self.avoided.retain(|_, until| now < *until);
        let heard_until = self.read_delay.heard_until(now);
        let heard = self.channels.joined().filter_map(|(_, receiver)| receiver.last_heard);
        let delivering = heard.filter(|at| heard_until - *at < JOIN_SILENCE).count();
        self.renew_if_forgotten(now, heard_until, awake_since, outbox);
        if heard_until - awake_since > TAKEOVER {
            let is_silent = |receiver| reserves_due(receiver).is_some_and(|due| due < heard_until);
            let silent = self.channels.joined().filter(|(_, receiver)| is_silent(receiver));
            for index in silent.map(|(index, _)| index).collect::<Vec<_>>() {
                self.channels.try_reserves(index, outbox);
            }
        }
        // A channel that was joined all along may have come back.
        let heard = self.channels.joined().filter_map(|(_, receiver)| receiver.last_heard).max();
        self.down_since.take_if(|since| heard > Some(*since));
        if self.down_since.is_some() {
            self.gateway.multicast_is_down();
        }
        self.watch_keys(now, outbox);
        self.watch_companions(now, heard_until);
        for index in self.channels.granted() {
            let grant = self.channels.grant(index);
            let Some(receiver) = grant.and_then(|grant| grant.receiver.as_ref()) else {
                continue;
            };
            let ChannelReceiver { joined, last_heard, groups, .. } = *receiver;
            let silent = heard_until - last_heard.unwrap_or(joined).max(awake_since);
            if now - self.renewed < self.gateway.join_delay + RENEWAL {
                continue;
            }
            let past_limit = last_heard.is_none() && groups > self.gateway.max_groups;
            if !past_limit && silent <= self.patience(receiver) {
                continue;
            }
            self.release(now, index, Reason::HighLoss, outbox);
            let left_before = |(at, _): &(Time, _)| *at <= joined && joined - *at < SLOW_LEAVE;
            let was_hasty = last_heard.is_none()
                && !self.allowed_for_slow_leave(joined)
                && self.left.iter().any(left_before);
            if was_hasty && self.gateway.join_failed_after_leave(now, groups) {
                continue;
            }
            let at_gateway = last_heard.is_none() && delivering > 0;
            if delivering == 0 {
                self.down_since.get_or_insert(now);
            }
            let excused =
                last_heard.is_some() || (at_gateway && self.gateway.join_failed(now, groups));
            if !excused && self.stripes.len() > 1 {
                self.avoided.insert(index, now + AVOID);
            }
        }
    }

    /// Closes the books on channels that were left, once their last packets are in.
    pub fn end_trails(&mut self, now: Time, blocks: &mut BlockTracker) {
        let heard_until = self.read_delay.heard_until(now);
        for trail in self.channels.trails.extract_if(.., |trail| trail.left < heard_until) {
            blocks.left(trail.index, self.stripes[usize::from(trail.index)].range());
        }
    }

    /// When [`Self::watch`] or [`Self::end_trails`] must not be late.
    pub fn deadline(&self) -> Option<Time> {
        let wait = self.read_delay.delay + Duration::from_millis(1);
        let trails = self.channels.trails.iter().map(|trail| trail.left + wait);
        // A silent channel's reserves must be tried while there is still time for them to deliver.
        let reserves = self.channels.joined().filter_map(|(_, receiver)| reserves_due(receiver));
        let reserves = reserves.map(|due| due + wait).filter(|due| *due > self.watched);
        trails
            .chain(reserves)
            .chain(self.channels.keys_end().map(|end| end - self.key_margin()))
            .min()
    }

    fn watch_keys(&mut self, now: Time, outbox: &mut Outbox) {
        let oldest = self.channels.keyring.oldest_in_use(now - KEY_GRACE).unwrap_or_default();
        for index in self.channels.granted() {
            if now + self.key_margin() >= self.channels.key_end(index) {
                self.release(now, index, Reason::UnsynchronizedProperties, outbox);
                self.avoided.insert(index, now + self.key_margin());
            } else if let Some(grant) = self.channels.grant_mut(index) {
                grant.drop_keys_before(oldest);
            }
        }
    }

    fn key_margin(&self) -> Duration {
        KEY_MARGIN + self.read_delay.delay
    }

    /// How long a channel may be silent.
    fn patience(&self, receiver: &ChannelReceiver) -> Duration {
        let patience = match receiver.last_heard {
            None if self.down_since.is_some() => PROBE_SILENCE,
            None => self.gateway.patience(receiver.groups),
            Some(_) => FLOW_SILENCE,
        };
        patience + receiver.packet_interval() * 4
    }

    /// Joins every group afresh, once, when several channels fall silent together. They come from
    /// different edges, so the likeliest cause is a gateway that has forgotten them.
    fn renew_if_forgotten(
        &mut self,
        now: Time,
        heard_until: Time,
        awake_since: Time,
        outbox: &mut Outbox,
    ) {
        let heard = || self.channels.joined().filter_map(|(_, receiver)| receiver.last_heard);
        let Some(last) = heard().max().filter(|_| heard().count() > 1) else { return };
        if heard_until - last.max(awake_since) > FORGOTTEN && self.renewed < last {
            self.renewed = now;
            self.channels.renew(outbox);
        }
    }
}

/// When a channel's standby should have been heard, even if a packet or two were lost.
fn reserves_due(receiver: &ChannelReceiver) -> Option<Time> {
    let interval = receiver.packet_interval();
    Some(receiver.last_heard? + (TAKEOVER + interval).max(interval * 3))
}
