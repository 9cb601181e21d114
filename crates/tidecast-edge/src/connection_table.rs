//! One shard's links, by session ID, and which of them need attention.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::SystemTime;

use tidecast_fleet::Fleet;
use tidecast_quic::Connection;
use tidecast_sender::{Lines, SessionId};
use tidecast_trust::TokenVerifier;
use tidecast_wire::ids::ConsoleId;
use tidecast_wire::message::ToConsole;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::time::Time;

pub(crate) struct ConnectionTable {
    jacks: Vec<Option<Box<Jack>>>,
    /// Session ids with something to read or send.
    touched: Vec<SessionId>,
    /// Entries that are not their jack's `timer` or `later_timer` are stale.
    timers: BinaryHeap<Reverse<(Time, SessionId)>>,
    verifier: TokenVerifier,
    fleet: Fleet,
    /// Bytes of control messages that the session table has not yet been charged for.
    pub control_bytes: usize,
}

pub(crate) struct Jack {
    pub link: Connection,
    pub handshaking: bool,
    pub closing: bool,
    touched: bool,
    timer: Option<Time>,
    /// The timer that `timer` went ahead of. It is mostly the idle timeout, which would otherwise
    /// be queued again after every acknowledgement.
    later_timer: Option<Time>,
}

impl ConnectionTable {
    pub fn new(verifier: TokenVerifier, fleet: Fleet) -> Self {
        Self {
            jacks: Vec::new(),
            touched: Vec::new(),
            timers: BinaryHeap::new(),
            verifier,
            fleet,
            control_bytes: 0,
        }
    }

    pub fn plug(&mut self, link: Connection) -> SessionId {
        let session_id = link.handle().0;
        if self.jacks.len() <= session_id {
            self.jacks.resize_with(session_id + 1, || None);
        }
        let jack = Jack {
            link,
            handshaking: true,
            closing: false,
            touched: false,
            timer: None,
            later_timer: None,
        };
        self.jacks[session_id] = Some(Box::new(jack));
        self.touch(session_id);
        session_id
    }

    pub fn unplug(&mut self, session_id: SessionId) -> Option<Box<Jack>> {
        self.jacks.get_mut(session_id)?.take()
    }

    /// The jack at a session ID, which is noted as needing attention.
    pub fn touch(&mut self, session_id: SessionId) -> Option<&mut Jack> {
        let jack = self.jacks.get_mut(session_id)?.as_mut()?;
        if !std::mem::replace(&mut jack.touched, true) {
            self.touched.push(session_id);
        }
        Some(jack)
    }

    pub fn get(&mut self, session_id: SessionId) -> Option<&mut Jack> {
        self.jacks.get_mut(session_id)?.as_deref_mut()
    }

    pub fn next_touched(&mut self) -> Option<SessionId> {
        self.touched.pop()
    }

    /// Notes that a session ID has had its attention, and when it next needs some.
    pub fn settle(&mut self, session_id: SessionId) {
        let Some(Some(jack)) = self.jacks.get_mut(session_id) else { return };
        jack.touched = false;
        // A deadline that only moved later keeps its old timer, which saves work on every packet.
        if let Some(due) =
            jack.link.deadline().filter(|due| jack.timer.is_none_or(|set| *due < set))
        {
            jack.later_timer = jack.timer.replace(due);
            self.timers.push(Reverse((due, session_id)));
        }
    }

    /// Touches the session IDs whose timers have run out.
    pub fn ring_timers(&mut self, now: Time) {
        while let Some(&Reverse((due, session_id))) =
            self.timers.peek().filter(|next| next.0.0 <= now)
        {
            self.timers.pop();
            if let Some(jack) = self.get(session_id).filter(|jack| jack.timer == Some(due)) {
                jack.timer = jack.later_timer.take();
                match jack.link.deadline() {
                    Some(deadline) if deadline > now && !jack.touched => self.settle(session_id),
                    _ => drop(self.touch(session_id)),
                }
            }
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.timers.peek().map(|next| next.0.0)
    }
}

impl Lines for ConnectionTable {
    fn tell(&mut self, session_id: SessionId, message: &ToConsole<'_>) {
        self.control_bytes += self.touch(session_id).map_or(0, |jack| jack.link.send(message));
    }

    fn has_room(&mut self, session_id: SessionId) -> bool {
        self.touch(session_id).is_some_and(|jack| jack.link.has_room())
    }

    fn take_loss(&mut self, session_id: SessionId) -> u8 {
        self.get(session_id).map_or(0, |jack| jack.link.take_loss())
    }

    fn supply(
        &mut self,
        session_id: SessionId,
        message: &ToConsole<'_>,
        whole: Option<&Arc<ProvenBlock>>,
    ) {
        if let Some(jack) = self.touch(session_id) {
            jack.link.send_data(message, whole);
        }
    }

    fn close(&mut self, session_id: SessionId) {
        if let Some(jack) = self.touch(session_id) {
            jack.closing = true;
        }
    }

    fn identify(&self, token: &str) -> Option<ConsoleId> {
        let verdict = self.verifier.verify(token, self.fleet.wall_clock());
        verdict.inspect_err(|error| tracing::debug!(%error, "refusing a token")).ok()
    }

    fn wall_clock(&self) -> u64 {
        self.fleet.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }
}
