//! Looks at each console in turn, for whatever is due to it unasked.

use std::time::Duration;

use tidecast_wire::catalogue::KEY_LEAD;
use tidecast_wire::message::ToConsole;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::{Time, TimeOfDay};

use super::{Entry, SessionTable, TICK, address_of};
use crate::base::blocks::Blocks;
use crate::base::moment::Moment;
use crate::base::tuning::{HOLD, LONG_ABSENCE, SLOWEST_SWEEP, SWEEP, SWEPT_AT_ONCE, TURNS_AT_ONCE};
use crate::channels::Urgency;
use crate::channels::fitness::Fit;
use crate::sessions::admission::{awaits_quorum_read, in_service, may_be_stale};
use crate::sessions::connections::{Connections, SessionId, Tell};
use crate::sessions::session::Context;
use crate::sessions::silence::{Verdict, hold_for_cpu, hold_off};
use crate::sessions::strain::Strain;
use crate::sessions::waiter::Outlook;

impl SessionTable {
    pub(super) fn sweep_sources(&mut self, elapsed: Duration, connections: &mut dyn Connections) {
        let (handover, left) = &mut self.handover;
        if std::mem::replace(handover, self.fleet_view.handovers) != *handover {
            *left = self.entries.len();
        }
        let share = (self.entries.len() as f64 * elapsed.div_duration_f64(*TICK.end())).ceil();
        let end = std::mem::replace(left, left.saturating_sub(share as usize));
        for session_id in *left..end {
            if let Some(Entry::Admitted(session)) = &mut self.entries[session_id] {
                let tell: Tell<'_> = &mut |message| connections.tell(session_id, &message);
                session.follow_sources(&self.fleet_view, Urgency::AtOnce, tell);
            }
        }
    }

    /// Sends the keys whose slots have come. They go ahead of any datagrams that are unread.
    pub(super) fn hand_out_keys(&mut self, moment: Moment<'_>, connections: &mut dyn Connections) {
        let due = self.key_slots.take_due(moment, moment.now - self.last_sweep, self.entries.len());
        let context = Context {
            moment,
            shared: &self.shared,
            fleet_view: &self.fleet_view,
            strain: self.strain,
            time: connections.time_of_day(),
            sealing_keys: &self.sealing_keys,
        };
        for (at, &session_id) in due.iter().enumerate() {
            self.prefetch_ahead(&due[at..]);
            // The sweep refuses one that has lost its standing.
            if let Some(Entry::Admitted(session)) = &mut self.entries[session_id]
                && session.key_slot().is_some()
                && session.standing(context).is_ok()
            {
                connections.prefetch(session_id);
                session.rotate(KEY_LEAD, context, &mut |key| connections.tell(session_id, &key));
            }
        }
    }

    pub(super) fn plan_sweep(&mut self, moment: Moment<'_>, time: TimeOfDay) {
        let elapsed = moment.now - std::mem::replace(&mut self.last_sweep, moment.now);
        let share = elapsed.div_duration_f64(SWEEP).min(1.0);
        self.unswept += (self.entries.len() as f64 * share).ceil() as usize;
        self.unswept = self.unswept.min(self.entries.len());
        let keys_share =
            if elapsed > LONG_ABSENCE { 1.0 } else { elapsed.div_duration_f64(SLOWEST_SWEEP) };
        self.overdue = (self.entries.len() as f64 * keys_share).ceil() as usize;
        if self.shared.stats.waiting.get() > 0 {
            self.outlook = Outlook::new((moment, time), (&self.shared, &self.fleet_view));
        }
        self.offers = if self.has_backlog { 0 } else { TURNS_AT_ONCE };
    }

    pub(super) fn sweep(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) {
        let most = SWEPT_AT_ONCE.max(std::mem::take(&mut self.overdue));
        let count = if self.has_backlog { self.unswept.min(most) } else { self.unswept };
        self.unswept -= count;
        self.overload.note(moment.now, self.is_strained() || self.fleet_view.fitness < Fit::Fully);
        if self.strain == Strain::Swamped {
            self.overload.note_swamped(moment.now);
        }
        let time = connections.time_of_day();
        let mut due = Vec::new();
        for _ in 0..count {
            let session_id = self.sweep_from % self.entries.len();
            self.sweep_from = session_id + 1;
            if session_id == 0 {
                self.look_at(&std::mem::take(&mut due), moment, blocks, connections);
                self.silence.end_sweep(moment.now);
            }
            let may_pass = match &self.entries[session_id] {
                None => true,
                Some(_) if self.outage.has_suspended(session_id) => false,
                Some(Entry::Waiting(_, rest)) => rest.lasts(self.outlook, time),
                Some(_) => {
                    self.lulls[session_id].lasts(moment.now, &self.fleet_view.links)
                        && !self.is_deaf(moment.now, session_id, connections)
                        && self.silence.pass_over(moment.now)
                }
            };
            due.extend((!may_pass).then_some(session_id));
        }
        self.look_at(&due, moment, blocks, connections);
    }

    fn look_at(
        &mut self,
        due: &[SessionId],
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) {
        for (at, &session_id) in due.iter().enumerate() {
            self.prefetch_ahead(&due[at..]);
            let mut verdict = Ok(());
            if !self.outage.has_suspended(session_id) {
                self.review_contact(moment.now, session_id, connections);
            } else if in_service(moment, &self.fleet_view, connections).is_ok() {
                verdict = self.resume(moment, session_id, connections);
            }
            let verdict =
                verdict.and_then(|()| self.review(moment, session_id, blocks, connections));
            let suspension = self.outage.has_suspended(session_id).then_some(Refusal::NoQuorum);
            match (verdict.err().or(suspension), &self.entries[session_id]) {
                (Some(Refusal::NoQuorum), _)
                    if !self.outage.is_word_due(moment.now, session_id) => {}
                (Some(reason), _) => self.refuse(moment, session_id, reason, connections),
                (None, Some(Entry::Admitted(session))) => {
                    self.lulls[session_id] = session.lull(moment.now).unwrap_or_default();
                }
                (None, _) => {}
            }
        }
    }

    /// Few sessions are in cache, so those that come soon start to load.
    fn prefetch_ahead(&self, coming: &[SessionId]) {
        coming.get(4).into_iter().for_each(|&session_id| self.prefetch(session_id));
        match coming.get(2).and_then(|&session_id| self.entries[session_id].as_ref()) {
            Some(Entry::Admitted(session)) => session.prefetch_parts(),
            Some(Entry::Waiting(waiter, _)) => waiter.prefetch_parts(),
            _ => {}
        }
    }

    pub(super) fn review(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Result<(), Refusal> {
        let consoles = self.entries.len();
        match &mut self.entries[session_id] {
            Some(Entry::Waiting(waiter, rest)) => {
                let (at, address) =
                    ((moment, connections.time_of_day()), address_of(session_id, connections));
                let tell: Tell<'_> = &mut |message| connections.tell(session_id, &message);
                if !waiter.review(at, (&self.shared, &self.fleet_view), tell)? {
                    *rest = waiter.rest(self.outlook);
                    return Ok(());
                }
                if awaits_quorum_read(moment, &waiter.identity, connections) {
                    return in_service(moment, &self.fleet_view, connections);
                }
                // Those that it had no time for come in as newcomers do, only if there is room.
                if self.offers > 0
                    && (!waiter.is_overdue() || !self.is_strained())
                    && self.afford_handshake(moment.now, address)
                {
                    self.offers -= 1;
                    return self.end_wait(moment, session_id, blocks, connections);
                }
            }
            Some(Entry::Relay(relay)) if relay.is_silent(moment.now) => {
                return Err(Refusal::Misbehaved);
            }
            Some(Entry::Unadmitted { until, .. }) if *until <= moment.now => {
                self.disconnect(session_id);
                connections.close(session_id);
            }
            Some(Entry::Admitted(session)) => {
                let context = Context {
                    moment,
                    shared: &self.shared,
                    fleet_view: &self.fleet_view,
                    strain: self.strain,
                    time: connections.time_of_day(),
                    sealing_keys: &self.sealing_keys,
                };
                let (address, time) =
                    (address_of(session_id, connections), connections.time_of_day());
                session.standing(context)?;
                session.note_last_heard(moment.now, || connections.last_heard(session_id));
                let is_stale = may_be_stale(&self.fleet_view, connections);
                if is_stale && session.needs_unicast(moment.now) {
                    return Err(Refusal::NoQuorum);
                }
                let tell: Tell<'_> = &mut |message| connections.tell(session_id, &message);
                if !is_stale {
                    session.offer_owed_tickets(tell);
                }
                session.identity.warn_of_expiry(time, tell);
                // Multiples of the golden ratio spread evenly, however many there are.
                let turn = (session_id as f64 * 0.618_033_988_749_895).fract() as f32;
                session.review(turn, context, tell);
                if self.overload.has_lasted(moment.now)
                    && let Some(edge) = session.refuge(context)
                    && self.overload.afford_invitation(moment.now, consoles)
                {
                    session.send_away(edge, context, tell);
                }
                // Recounting a crowd that waits for unicast would keep a shard behind.
                if !self.has_backlog {
                    session.review_links(address, context, tell);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn is_deaf(&self, now: Time, session_id: SessionId, connections: &mut dyn Connections) -> bool {
        // One that has not been heard since an outage began or ended may have left during it.
        !self.overload.doubts_deafness(now)
            && connections.is_deaf(session_id, now)
            && self.outage.changed.is_none_or(|at| connections.last_heard(session_id) >= at)
    }

    fn review_contact(
        &mut self,
        now: Time,
        session_id: SessionId,
        connections: &mut dyn Connections,
    ) {
        let is_deaf = self.is_deaf(now, session_id, connections);
        let Some(Entry::Admitted(session)) = &mut self.entries[session_id] else { return };
        if session.contact.is_held(now) {
            // Its few packets may be bare acknowledgements.
            session.contact.heard = session.contact.heard.max(connections.last_heard(session_id));
        }
        // A thread whose socket overflows knows nothing of its consoles' lines.
        if self.strain == Strain::Swamped {
            self.silence.note_outage(now);
        }
        session.contact.is_deaf = is_deaf && !session.contact.may_be_gone(now);
        if session.contact.is_deaf && session.has_backlog(connections.acknowledged_bits(session_id))
        {
            session.contact.note_flood_of_data(now);
        }
        session.contact.may_have_left = self.overload.may_hide_leaving(now, session.contact.heard);
        let verdict = self.silence.review(now, session_id, &mut session.contact);
        if now < session.contact.jammed_until {
            connections.expect_silence(session_id, session.contact.jammed_until);
            if session.drop_fetches() {
                connections.drop_data(session_id);
            }
        }
        match verdict {
            Verdict::Nothing => {}
            Verdict::Hold => {
                connections.expect_silence(session_id, now + HOLD);
                let contact = &mut session.contact;
                let is_jammed = contact.is_link_jammed || now < contact.jammed_until;
                contact.is_held_for_cpu = self.strain >= Strain::Full && !is_jammed;
                let hold = if contact.is_held_for_cpu { hold_for_cpu() } else { hold_off() };
                connections.tell(session_id, &ToConsole::Own(hold));
            }
            Verdict::Tell(notice) => connections.tell(session_id, &ToConsole::Own(notice)),
            Verdict::Close => {
                // Its channels have been kept through its silence, which was time enough to find another edge.
                session.grants.release_all(&self.shared);
                self.disconnect(session_id);
                connections.close(session_id);
            }
        }
    }

    pub(super) fn call_silent(&mut self, now: Time, connections: &mut dyn Connections) {
        for session_id in self.silence.take_turns(now, self.entries.len()) {
            if let Some(Entry::Admitted(session)) = &mut self.entries[session_id]
                && let Some(notice) = self.silence.call(now, session_id, &mut session.contact)
            {
                connections.tell(session_id, &ToConsole::Own(notice));
            }
        }
    }
}
