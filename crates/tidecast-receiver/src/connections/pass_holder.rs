//! When a member shows its key pass, and to which edge.
//!
//! A whole crowd may lack a key at once, perhaps because the fleet has none. So for each key a
//! console goes round the fleet only once, at gaps that fill the time that it has left. One that
//! changes channel asks at that pace for as long as its last channel's keys would have lasted.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::key_pass::{Ask, KeyPass};
use tidecast_wire::message::{MAX_NOTICE_LEN, ToConsole};
use tidecast_wire::time::Time;

use super::Dialer;
use crate::stall::{PATIENCE, STALL};

/// It begins this long before its keys end, which is after its own edge would have sent the next.
const FIRST_LEAD: Range<Duration> = Duration::from_millis(3500)..Duration::from_millis(5000);
/// If its last key came by a pass too, it expects no other, and a crowd spreads over the epoch.
const LATER_LEAD: Range<Duration> = Duration::from_millis(4000)..Duration::from_millis(13_500);
/// The last try is a gap and this long before its keys end, since it leaves its channel early.
const LAST_LEAD: Duration = Duration::from_millis(500);
/// In a small fleet it tries this often all the same, in case datagrams are lost.
const FEWEST_TRIES: usize = 5;
/// The gap before it asks for more of the hash list, which edges allow beside its keys. It doubles with each request
/// that has no answer, up to so many times.
const HASHES_GAP: (Duration, u32) = (Duration::from_millis(300), 3);
/// So many such requests outlast a pass.
const MOST_UNANSWERED: u32 = 20;

/// What an answer to a pass has brought.
#[derive(PartialEq)]
pub(super) enum Answer {
    Hashes,
    KeysOrRefusal,
}

pub(super) struct PassHolder {
    pass: Option<KeyPass>,
    /// Its place in a crowd, from 0 to 1.
    turn: f64,
    /// Whether the pass came in answer to another, and whether the next one does.
    is_renewed: bool,
    is_answered: bool,
    /// The last edge that answered a pass or a probe, which is asked first.
    live_edge: Option<SocketAddr>,
    /// Whether that answer has just ended an outage.
    is_back: bool,
    /// The last epoch in which it has asked who sends its channel.
    asked_for_sources: u64,
    /// The place in the fleet of the next edge to ask.
    next_edge: usize,
    next_try: Time,
    /// When it began to ask for another channel.
    joining_since: Option<Time>,
    /// When the keys end of the channel that it is on, or was last on.
    keys_end: Time,
    due: Option<Time>,
    /// When it last asked for hashes, and how many of those requests in a row have had no answer.
    asked_for_hashes: (Time, u32),
    next_for_hashes: usize,
    /// The messages of an answer, until the download has them.
    answer: Option<Vec<u8>>,
}

impl PassHolder {
    pub fn new(seed: u64) -> Self {
        let (pass, is_renewed, live_edge, next_edge, next_try, due, answer) = Default::default();
        let turn = f64::from(seed as u32) / f64::from(u32::MAX);
        Self {
            pass,
            turn,
            is_renewed,
            live_edge,
            is_answered: false,
            is_back: false,
            asked_for_sources: 0,
            next_edge,
            next_try,
            joining_since: None,
            keys_end: Time::default(),
            due,
            asked_for_hashes: Default::default(),
            next_for_hashes: 0,
            answer,
        }
    }

    pub fn keep(&mut self, pass: KeyPass) {
        (self.pass, self.is_renewed) = (Some(pass), std::mem::take(&mut self.is_answered));
        self.asked_for_hashes.1 = self.asked_for_hashes.1.min(HASHES_GAP.1);
    }

    /// Takes in a datagram that starts like an answer.
    pub fn hear(&mut self, from: SocketAddr, datagram: &[u8]) -> Option<Answer> {
        let messages = self.pass.as_ref()?.open_answer(datagram)?;
        let answer = match ToConsole::decode(&mut &messages[..], MAX_NOTICE_LEN) {
            Ok(Some(ToConsole::Hashes { .. })) => Answer::Hashes,
            _ => Answer::KeysOrRefusal,
        };
        match answer {
            // A key that follows in the same batch takes its place.
            Answer::Hashes => self.asked_for_hashes.1 = 0,
            Answer::KeysOrRefusal => (self.pass, self.joining_since) = (None, None),
        }
        (self.answer, self.live_edge, self.is_answered) = (Some(messages), Some(from), true);
        Some(answer)
    }

    pub fn hear_probe_answer(&mut self, from: SocketAddr, ends_outage: bool) {
        self.live_edge = Some(from);
        self.is_back |= ends_outage;
    }

    pub fn take_answer(&mut self) -> Option<Vec<u8>> {
        self.answer.take()
    }

    /// The request that is due, if any. `request` has what to ask for, and when any keys end.
    pub fn show(
        &mut self,
        now: Time,
        request: Option<(Ask, Option<Time>)>,
        is_edge_late: bool,
        dialer: &mut Dialer,
    ) -> Option<(SocketAddr, Vec<u8>)> {
        self.due = None;
        let (joining_since, is_back) =
            (self.joining_since.take(), std::mem::take(&mut self.is_back));
        let (pass, (ask, keys_end)) = self.pass.as_ref().zip(request)?;
        let leads = if self.is_renewed && keys_end.is_some() { LATER_LEAD } else { FIRST_LEAD };
        let lead = leads.start + (leads.end - leads.start).mul_f64(self.turn);
        self.keys_end = keys_end.unwrap_or(self.keys_end);
        let start = match keys_end {
            Some(end) => end - lead,
            // An edge that answers decides on joins, and counts them on its links.
            None if dialer.need().is_none() && !is_edge_late => return None,
            None => {
                self.next_try = joining_since.map_or(Time::default(), |_| self.next_try);
                *self.joining_since.insert(joining_since.unwrap_or(now))
            }
        };
        let end = keys_end.unwrap_or(self.keys_end.max(start + lead));
        if is_back {
            // The crowd has just sent its probes. Half of the time is kept for more tries.
            let rest = PATIENCE.mul_f64(0.5 + self.turn / 2.0).min((end - LAST_LEAD - now) / 2);
            self.next_try = self.next_try.max(now + rest);
        }
        let (due, count) = (self.next_try.max(start), dialer.edges().len());
        self.due = Some(due).filter(|due| *due < end - LAST_LEAD && count > 0);
        self.due.filter(|due| now >= *due)?;
        let is_first = self.next_try < due;
        self.next_try = now + (lead - LAST_LEAD) / count.max(FEWEST_TRIES) as u32;
        self.due = Some(self.next_try);
        // An answer's address can be forged, so only one of the fleet's is believed.
        let live =
            self.live_edge.filter(|live| is_first && dialer.edges().any(|edge| edge == *live));
        let edge = live.or_else(|| dialer.give_turn(now)).or_else(|| {
            self.next_edge += 1;
            dialer.edges().nth(self.next_edge % count)
        })?;
        Some((edge, pass.request(ask)))
    }

    /// A request for the key that it has already, once for each key. The answer names the channel's
    /// sources, which the console can't otherwise learn if its sender and standbys died with its edge.
    pub fn ask_for_sources(&mut self, ask: Ask) -> Option<Vec<u8>> {
        let (pass, has) = self.pass.as_ref().zip(ask.has)?;
        (std::mem::replace(&mut self.asked_for_sources, has) != has)
            .then(|| pass.request(Ask { has: Some(has.saturating_sub(1)), ..ask }))
    }

    /// The request for the hash list from a span on, if one is due. A slow line adds its `line_delay` to each gap.
    pub fn ask_for_hashes(
        &mut self,
        (now, line_delay): (Time, Duration),
        from: Option<u32>,
        dialer: &Dialer,
    ) -> Option<(SocketAddr, Vec<u8>)> {
        let Some(from) = from.filter(|_| !dialer.is_outage()) else {
            // Most of a crowd soon has connections again, and is left the time for that.
            self.asked_for_hashes.0 = now + STALL.mul_f64(1.0 + self.turn);
            return None;
        };
        let (pass, (last, unanswered)) = (self.pass.as_ref()?, self.asked_for_hashes);
        let gap = HASHES_GAP.0.max(line_delay) * (1 << unanswered.min(HASHES_GAP.1));
        if now < last + gap || unanswered >= MOST_UNANSWERED {
            return None;
        }
        let live = dialer.edges().find(|edge| unanswered == 0 && self.live_edge == Some(*edge));
        let edge = live.or_else(|| {
            self.next_for_hashes += 1;
            dialer.edges().nth(self.next_for_hashes.checked_rem(dialer.edges().len())?)
        })?;
        self.asked_for_hashes = (now, unanswered + 1);
        Some((edge, pass.request(Ask::for_hashes(from))))
    }

    /// Whether its last answer came for a pass, and not over a connection.
    pub fn is_renewed(&self) -> bool {
        self.is_renewed
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}
