//! Gives a console its key pass, and serves the session of one that has shown it.

use std::net::IpAddr;

use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::key_pass::{Ask, Errand, KeyPass};
use tidecast_wire::message::{MAX_REQUEST_LEN, Message, Notice, Request, ToConsole, ToEdge};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::FleetTime;

use super::{Context, Session};
use crate::base::pass_keys::chosen;
use crate::base::tuning::PASS_RENEWAL;
use crate::channels::shared::{Limits, SharedState};
use crate::sessions::connections::Tell;

/// No more of a request's messages are read.
const MAX_MESSAGES: usize = 12;

impl Session {
    /// Sends a pass, unless its last is fresh. The console's standing must have been checked at this moment.
    pub fn give_pass(&mut self, context: Context<'_>, tell: Tell<'_>) {
        let Context { moment, sealing_keys, time, .. } = context;
        let Some(key) = chosen(sealing_keys, moment.catalogue, time) else { return };
        let is_fresh = |(id, made): ([u8; 4], u64)| {
            id == key.id() && made.abs_diff(time.earliest) < 2 * PASS_RENEWAL
        };
        // A pass nearly doubles a message of keys, and a jammed link needs its room for refusals.
        if self.is_visit() || self.pass.is_some_and(is_fresh) || self.attachment.is_jammed() {
            return;
        }
        if let Some(terms) = self.identity.terms(self.grants.title(), moment.catalogue, time) {
            self.pass = Some((key.id(), time.earliest));
            tell(ToConsole::Own(Notice::KeyPass(KeyPass::new(&terms, key, time.earliest))));
        }
    }

    /// Replaces a pass that goes by an earlier token, now or as soon as the console may be served.
    pub fn give_new_pass(&mut self, context: Context<'_>, tell: Tell<'_>) {
        self.pass = None;
        if self.standing(context).is_ok() {
            self.give_pass(context, tell);
        }
    }

    /// Whether it has a pass in place of a connection.
    pub fn is_visit(&self) -> bool {
        self.identity.is_by_pass
    }

    /// Whether its identity has so many later sessions that this one has lost its place.
    pub fn is_superseded(&self) -> bool {
        self.place.is_lost()
    }

    /// Acts on a holder's messages as on a connection's. Its standing must have been checked at this moment.
    pub fn hear_visit(
        &mut self,
        (ask, from): (&Ask, IpAddr),
        context: Context<'_>,
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        let channels = self.grants.title().plan.channels.len();
        if ask.channel.is_some_and(|channel| usize::from(channel) >= channels) {
            return Err(Refusal::Misbehaved);
        }
        self.grants.hold_only(ask.channel, context.shared);
        self.review_links(from, context, tell);
        self.hear_all(ask, |_| true, context, tell)
    }

    /// Answers the last request again, and takes no note of its reports or of where it came from.
    pub fn answer_copy(
        &mut self,
        ask: &Ask,
        context: Context<'_>,
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        self.hear_all(ask, |it| matches!(it, Message::Own(Request::Relay(_))), context, tell)
    }

    fn hear_all(
        &mut self,
        ask: &Ask,
        is_heard: fn(&ToEdge<'_>) -> bool,
        context: Context<'_>,
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        let mut messages = &ask.messages[..];
        for _ in 0..MAX_MESSAGES {
            let message = ToEdge::decode(&mut messages, MAX_REQUEST_LEN);
            let Some(message) = message.map_err(|_| Refusal::Misbehaved)? else { break };
            if needs_connection(&message) {
                return Err(Refusal::Misbehaved);
            } else if is_heard(&message) {
                self.hear(message, context, tell)?;
            }
        }
        Ok(())
    }

    /// Sends the keys that a holder asks for, if there are any. Returns when the last ends.
    pub fn give_keys_by_pass(
        &mut self,
        (channel, errand): (ChannelIndex, &Errand),
        Context { moment, shared, fleet_view, .. }: Context<'_>,
        tell: Tell<'_>,
    ) -> Option<FleetTime> {
        let sources = fleet_view.sources.get(&self.grants.title().id())?.of(channel, self.stack);
        // Holders take no places, so only a limit on members that is lower than that on places binds them. One that
        // has had channel packets is a member already, and only changes its channel.
        let Limits { members, connections } = shared.limits;
        let is_member = self.progress.latest().0.channel_packets > 0;
        let has_room = is_member || members >= connections || shared.stats.members.get() < members;
        let may_join = !sources.is_empty()
            && has_room
            && self.attachment.opening()[usize::from(channel)] > 0
            && !self.attachment.is_jammed();
        let has = match *errand {
            Errand::NextKey(has) => Some(has),
            Errand::Join if may_join => None,
            _ => return None,
        };
        self.grants.give_by_pass((channel, sources), has, moment, tell)
    }

    /// Follows its links between two of its requests. The next answer tells it of any change.
    pub fn review_visit(&mut self, context: Context<'_>) {
        self.review_links(self.address, context, &mut |_| {});
    }

    /// Gives back all that a holder counted for.
    pub fn end_visit(mut self, shared: &SharedState) {
        self.grants.release_all(shared);
        self.depart(shared, None);
    }
}

/// Whether a message is about blocks, or about what an errand stands in for.
fn needs_connection(message: &ToEdge<'_>) -> bool {
    use Request::{Allow, CancelFetches, CapHashes, Fetch, Hashes, Join, Stalled};
    matches!(
        message,
        Message::Own(
            Join(_)
                | Fetch(_)
                | Allow(_)
                | Stalled(_)
                | Hashes { .. }
                | CapHashes(_)
                | CancelFetches
        )
    )
}
