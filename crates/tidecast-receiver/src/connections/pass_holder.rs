//! When a member shows its key pass, and to which edge.
//!
//! A whole crowd may lack a key at once, perhaps because the fleet has none. So for each key a
//! console goes round the fleet only once, at gaps that fill the time that it has left.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::key_pass::{Ask, KeyPass};
use tidecast_wire::time::Time;

/// It begins this long before its keys end, which is after its own edge would have sent the next.
const FIRST_LEAD: Range<Duration> = Duration::from_millis(3500)..Duration::from_millis(5000);
/// If its last key came by a pass too, it expects no other, and a crowd spreads over the epoch.
const LATER_LEAD: Range<Duration> = Duration::from_millis(4000)..Duration::from_millis(13_500);
/// The last try is a gap and this long before its keys end, since it leaves its channel early.
const LAST_LEAD: Duration = Duration::from_millis(500);
/// In a small fleet it tries this often all the same, in case datagrams are lost.
const FEWEST_TRIES: usize = 5;

pub(super) struct PassHolder {
    pass: Option<KeyPass>,
    /// Its place in a crowd, from 0 to 1.
    turn: f64,
    /// Whether the pass came in answer to another.
    is_renewed: bool,
    /// The last edge that answered a pass or a probe, which is asked first.
    pub live_edge: Option<SocketAddr>,
    /// The last epoch in which it has asked who sends its channel.
    asked_for_sources: u64,
    /// The place in the fleet of the next edge to ask.
    next_edge: usize,
    next_try: Time,
    due: Option<Time>,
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
            asked_for_sources: 0,
            next_edge,
            next_try,
            due,
            answer,
        }
    }

    pub fn keep(&mut self, pass: KeyPass) {
        // An answer uses up its pass, so one that replaces another has come over a connection.
        self.is_renewed &= self.pass.replace(pass).is_none();
    }

    /// Takes in a datagram that starts like an answer.
    pub fn hear(&mut self, from: SocketAddr, datagram: &[u8]) {
        if let Some(messages) = self.pass.as_ref().and_then(|it| it.open_answer(datagram)) {
            (self.pass, self.is_renewed) = (None, true);
            (self.answer, self.live_edge) = (Some(messages), Some(from));
        }
    }

    pub fn take_answer(&mut self) -> Option<Vec<u8>> {
        self.answer.take()
    }

    /// The request that is due, if any. `keys` has when the console's keys end, and what to ask for.
    pub fn show(
        &mut self,
        now: Time,
        keys: Option<(Time, Ask)>,
        mut edges: impl ExactSizeIterator<Item = SocketAddr> + Clone,
    ) -> Option<(SocketAddr, Vec<u8>)> {
        self.due = None;
        let (pass, (end, ask)) = self.pass.as_ref().zip(keys)?;
        let leads = if self.is_renewed { LATER_LEAD } else { FIRST_LEAD };
        let lead = leads.start + (leads.end - leads.start).mul_f64(self.turn);
        let (due, count) = (self.next_try.max(end - lead), edges.len());
        self.due = Some(due).filter(|due| *due < end - LAST_LEAD && count > 0);
        self.due.filter(|due| now >= *due)?;
        let is_first = self.next_try < due;
        self.next_try = now + (lead - LAST_LEAD) / count.max(FEWEST_TRIES) as u32;
        self.due = Some(self.next_try);
        // An answer's address can be forged, so only one of the fleet's is believed.
        let live =
            self.live_edge.filter(|live| is_first && edges.clone().any(|edge| edge == *live));
        let edge = live.or_else(|| {
            self.next_edge += 1;
            edges.nth(self.next_edge % count)
        })?;
        Some((edge, pass.request(ask)))
    }

    /// A request for the key that it has already, once for each key. The answer names the channel's
    /// sources, which the console can't otherwise learn if its sender and standbys died with its edge.
    pub fn ask_for_sources(&mut self, ask: Ask) -> Option<Vec<u8>> {
        let pass = self.pass.as_ref()?;
        (std::mem::replace(&mut self.asked_for_sources, ask.has) != ask.has)
            .then(|| pass.request(Ask { has: ask.has.saturating_sub(1), ..ask }))
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}
