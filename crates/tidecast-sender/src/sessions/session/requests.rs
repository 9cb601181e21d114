//! Answers a console's requests and reports.

use std::time::Duration;

use tidecast_wire::catalogue::KEY_LEAD;
use tidecast_wire::code::Detail;
use tidecast_wire::frame::Frame;
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::message::{
    CALM_REPORTS, Measurements, Message, Notice, PROMPT_REPORTS, Request, ToConsole, ToEdge,
};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::RelayRequest;

use super::{Context, Session, answer_complaint};
use crate::base::moment::Moment;
use crate::base::tuning::{BURST, JOIN_COST};
use crate::census::Routes;
use crate::links::Asking;
use crate::sessions::connections::Tell;
use crate::sessions::progress::OpenRates;
use crate::sessions::silence::hold_off;
use crate::sessions::strain::Strain;

impl Session {
    pub fn hear(
        &mut self,
        message: ToEdge<'_>,
        context: Context<'_>,
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        let Context { moment: moment @ Moment { now, .. }, shared, fleet_view, .. } = context;
        self.contact.note_message(now);
        let awaits_blocks =
            matches!(message, Message::Own(Request::Fetch(_) | Request::Stalled(_)));
        self.contact.is_owed_hold |=
            context.strain == Strain::Swamped && (awaits_blocks || !self.sends_little());
        // A complaint may have left before the offer came.
        if !matches!(message, Message::Own(Request::Stalled(_))) {
            self.identity.begin(moment.catalogue, tell);
        }
        if self.fetches.is_empty() {
            self.turn.since = now;
        }
        match message {
            Message::Draft(Frame::State(state)) => self.grants.note_state(&state, shared),
            Message::Draft(Frame::Limits(limits)) => self.grants.note_limits(&limits),
            Message::Draft(Frame::Ack(ack)) => {
                if let Some(sources) = fleet_view.sources.get(&self.grants.title().id()) {
                    let place = (&**sources, self.stack, self.attachment.link_name());
                    self.grants.note_heard(now, ack.channel, place, shared);
                }
            }
            Message::Own(Request::Join(channel)) => self.join(channel, context, tell)?,
            Message::Own(Request::HasKeys(last)) => {
                self.grants.note_confirmed(last, moment, shared)
            }
            Message::Own(Request::Report(measured)) => self.report(measured, context, tell),
            Message::Own(Request::Sample(sample)) => self.attachment.hear_sample(now, sample),
            Message::Own(Request::Moved(earlier)) => self.progress.earlier = Some(earlier),
            Message::Own(Request::ReportInterval(interval)) => {
                self.contact.expect_reports(interval)
            }
            Message::Own(Request::Hashes { from }) => self.fetches.push_hashes(from, Detail::Spans),
            Message::Own(Request::Outline { from }) => {
                self.fetches.push_hashes(from, Detail::Outline)
            }
            Message::Own(Request::CapHashes(bps)) => self.fetches.cap_hashes(now, bps),
            Message::Own(Request::Fetch(blocks)) => self.fetches.push_all(blocks, tell)?,
            Message::Own(Request::Relay(RelayRequest::Name { current, https, by_choice })) => {
                let (who, title) =
                    ((&self.identity, self.address, &self.attachment), self.grants.title());
                tell(ToConsole::Own(self.relays.name(
                    who,
                    (title, Asking { current, https, by_choice, now }),
                    moment,
                    &shared.stats.relays,
                )));
                self.give_pass(context, tell);
                // The next console's ticket must allow for this one's.
                self.attachment.update(now, self.needs(now));
            }
            Message::Own(Request::Allow(bps)) => self
                .fetches
                .allow(now, bps.min(fleet_view.links.map.description().fastest_line_bps)),
            Message::Own(Request::Allowance) => {
                self.is_owed_allowance = true;
                // In the answer to a pass, keys come first.
                if !self.is_visit() {
                    self.give_allowance(tell);
                }
            }
            Message::Own(Request::CancelFetches) => self.fetches.cancel(),
            // A console that is stalled may need the block that no edge has.
            Message::Own(Request::Stalled(_))
                if shared.stats.faults.is_lost(&self.identity.name) =>
            {
                return Err(Refusal::Lost);
            }
            Message::Own(Request::Stalled(_))
                if shared.stats.faults.is_unavailable(&self.identity.name) =>
            {
                return Err(Refusal::Filling);
            }
            // It would not ask if word to hold off had reached it.
            Message::Own(Request::Stalled(_)) if now < self.contact.jammed_until => {
                tell(ToConsole::Own(hold_off()))
            }
            Message::Own(Request::Stalled(waited)) => answer_complaint(waited, shared, tell),
            _ => return Err(Refusal::Misbehaved),
        }
        self.follow_links(context, tell);
        Ok(())
    }

    fn join(
        &mut self,
        channel: ChannelIndex,
        context @ Context { moment, shared, fleet_view, .. }: Context<'_>,
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        let title = self.grants.title();
        if usize::from(channel) >= title.plan.channels.len() || self.most_channels() == 0 {
            return Err(Refusal::Misbehaved);
        }
        let is_open = self.attachment.opening()[usize::from(channel)] > 0;
        // Each member adds a deadline. Refusing those of a dead edge would only make a flood of unicast.
        let is_first = !self.grants.has_ever_joined() && self.progress.earlier.is_none();
        let goes_first = self.identity.is_early();
        self.fetches.is_rationed =
            is_open && is_first && !goes_first && context.strain >= Strain::Full;
        let most_members = if goes_first { u64::MAX } else { shared.limits.members };
        let granted = is_open
            && !self.fetches.is_rationed
            && self.joins.try_spend(moment.now, JOIN_COST, BURST)
            && fleet_view.sources.get(&title.id()).is_some_and(|sources| {
                let channel = (channel, sources.of(channel, self.stack));
                self.grants.grant(channel, most_members, moment, shared, tell)
            });
        if granted {
            self.follow_keys(context, tell);
        } else {
            shared.stats.joins_refused.add(1);
            if !is_open {
                self.send_channel_status(moment, tell);
            }
            let retry_after = if is_open { PROMPT_REPORTS } else { Duration::ZERO };
            tell(ToConsole::Own(Notice::JoinRefused { channel, retry_after }));
        }
        Ok(())
    }

    fn report(&mut self, measured: Measurements, context: Context<'_>, tell: Tell<'_>) {
        let Context { moment, shared, fleet_view, .. } = context;
        let (layout, open_bps) = (self.grants.title().layout, self.attachment.open_bps());
        let open = OpenRates { now_bps: open_bps, by_map_bps: self.attachment.open_by_map_bps() };
        shared.stats.reports.add(1);
        if measured.jammed {
            self.answer_jam(measured.elapsed_ms, moment, tell);
        }
        let before_move = self.progress.before_move();
        let bytes = self.progress.report(moment.now, measured, &layout, open);
        // A holder may have reported elsewhere since its last request here, and says how much.
        let bytes = if self.is_visit() { self.progress.since_earlier(&layout) } else { bytes };
        self.follow_report(measured.path);
        let was_relayed = before_move.is_some_and(|earlier| earlier.relayed);
        let is_relayed = was_relayed || self.needs(moment.now).relayed.is_some();
        let routes = Routes { is_repeated: measured.repeater.is_some(), is_relayed };
        self.count_bytes(moment.now, bytes, routes, &shared.stats);
        self.counted.iter_mut().for_each(|it| it.report(&measured, &layout, routes, open_bps));
        if measured.silent
            && let Some(sources) = fleet_view.sources.get(&self.grants.title().id())
        {
            let place = (&**sources, self.stack, self.attachment.link_name());
            self.grants.note_silence(moment.now, place, shared);
        }
        if !self.progress.is_complete() {
            self.rotate(self.key_slot().unwrap_or(KEY_LEAD), context, tell);
        }
        self.send_home(context, tell);
    }

    /// Tells a console whose circuit breaker is open to hold off, or else that it may start again.
    /// That waits for its second report, by when its neighbours have had their say.
    fn answer_jam(&mut self, elapsed_ms: u64, moment: Moment<'_>, tell: Tell<'_>) {
        let is_new = !self.progress.latest().0.jammed;
        // An edge that has been paused reads of trips that its own silence caused, long ago.
        // One that has not was kept from hearing of them by the jam itself.
        let is_late = self.progress.lateness(moment.now, elapsed_ms) >= CALM_REPORTS;
        if is_new && !(is_late && self.contact.has_edge_just_slept(moment.now)) {
            self.contact.note_trip(moment.now);
        }
        if self.attachment.is_jammed() {
            tell(ToConsole::Own(self.contact.hold_for_jam(moment.now)));
        } else if !is_new
            && moment.now > self.progress.latest().1
            && !self.contact.is_held_for_outage(moment.now)
        {
            self.send_channel_status(moment, tell);
        }
    }
}
