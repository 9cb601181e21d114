//! One shard's connections, by session ID, and which of them need attention.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem;
use std::net::SocketAddr;
use std::ops::Range;

use tidecast_quic::Connection;
use tidecast_wire::processor::prefetch;
use tidecast_wire::time::Time;

use crate::sessions::SessionId;

#[derive(Default)]
pub(super) struct ConnectionTable {
    entries: Vec<Option<Box<Entry>>>,
    summaries: Vec<Option<Summary>>,
    /// Connections that may have something to read, or have ended.
    unread: Vec<SessionId>,
    /// Connections that may have something to send.
    unsent: Vec<SessionId>,
    /// Timers that are not their entry's `timer` or `later_timer` are stale.
    timers: BinaryHeap<Reverse<(Time, SessionId)>>,
}

/// What the session table asks about every connection twice a second. It is kept apart, since most
/// connections are idle and out of cache.
#[derive(Clone)]
pub(super) struct Summary {
    pub address: SocketAddr,
    pub deafness: Range<Time>,
    /// Whether it came in as a relay's.
    is_relay: bool,
}

pub(super) struct Entry {
    pub connection: Connection,
    pub handshaking: bool,
    pub closing: bool,
    /// When the last packet came.
    pub heard: Time,
    unread: bool,
    unsent: bool,
    timer: Option<Time>,
    /// The timer that `timer` went ahead of. It is mostly the idle timeout, which would otherwise
    /// be queued again after every acknowledgement.
    later_timer: Option<Time>,
}

impl ConnectionTable {
    pub fn insert(&mut self, connection: Connection, is_relay: bool) -> SessionId {
        let session_id = connection.handle().0;
        if self.entries.len() <= session_id {
            self.entries.resize_with(session_id + 1, || None);
            self.summaries.resize(session_id + 1, None);
        }
        let address = connection.remote_address();
        self.summaries[session_id] =
            Some(Summary { address, deafness: Range::default(), is_relay });
        let (closing, unread, unsent, timer, later_timer) = Default::default();
        let entry = Entry {
            connection,
            handshaking: true,
            heard: Time::default(),
            closing,
            unread,
            unsent,
            timer,
            later_timer,
        };
        self.entries[session_id] = Some(Box::new(entry));
        self.mark_unread(session_id);
        session_id
    }

    pub fn remove(&mut self, session_id: SessionId) -> Option<Box<Entry>> {
        *self.summaries.get_mut(session_id)? = None;
        self.entries[session_id].take()
    }

    /// A connection as it was when it last had its turn to send.
    pub fn summary(&self, session_id: SessionId) -> Option<&Summary> {
        self.summaries.get(session_id)?.as_ref()
    }

    pub fn is_relay(&self, session_id: SessionId) -> bool {
        self.summary(session_id).is_some_and(|summary| summary.is_relay)
    }

    pub fn get_mut(&mut self, session_id: SessionId) -> Option<&mut Entry> {
        self.entries.get_mut(session_id)?.as_deref_mut()
    }

    pub fn mark_unread(&mut self, session_id: SessionId) -> Option<&mut Entry> {
        let entry = self.entries.get_mut(session_id)?.as_mut()?;
        // QUIC is about to touch most of it, and would wait for memory at every step.
        prefetch(&**entry);
        if !mem::replace(&mut entry.unread, true) {
            self.unread.push(session_id);
        }
        Some(entry)
    }

    pub fn mark_unsent(&mut self, session_id: SessionId) -> Option<&mut Entry> {
        let entry = self.entries.get_mut(session_id)?.as_mut()?;
        if !mem::replace(&mut entry.unsent, true) {
            self.unsent.push(session_id);
        }
        Some(entry)
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// The next connection to read. Reading gives it acknowledgements or credit to send.
    pub fn pop_unread(&mut self) -> Option<SessionId> {
        let session_id = self.unread.pop()?;
        if let Some(entry) = self.mark_unsent(session_id) {
            entry.unread = false;
        }
        Some(session_id)
    }

    /// The connection to send from, until [`Self::pop_unsent`].
    pub fn peek_unsent(&self) -> Option<SessionId> {
        self.unsent.last().copied()
    }

    /// Notes that this connection has sent all that it can.
    pub fn pop_unsent(&mut self, now: Time) {
        let Some(session_id) = self.unsent.pop() else { return };
        let Some(entry) = &mut self.entries[session_id] else { return };
        entry.unsent = false;
        let summary = self.summaries[session_id].as_mut().expect("each entry has one");
        summary.address = entry.connection.remote_address();
        summary.deafness = entry.connection.deafness(now);
        // Its timers have now run, and may have ended it.
        if entry.connection.is_over() {
            self.mark_unread(session_id);
        } else {
            self.set_timer(session_id);
        }
    }

    /// Marks the connections whose timers have run out as unsent.
    pub fn expire_timers(&mut self, now: Time) {
        while let Some(&Reverse((due, session_id))) =
            self.timers.peek().filter(|next| next.0.0 <= now)
        {
            self.timers.pop();
            if let Some(entry) = self.get_mut(session_id).filter(|entry| entry.timer == Some(due)) {
                entry.timer = entry.later_timer.take();
                match entry.connection.deadline() {
                    Some(deadline) if deadline > now && !entry.unsent => self.set_timer(session_id),
                    _ => drop(self.mark_unsent(session_id)),
                }
            }
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.timers.peek().map(|next| next.0.0)
    }

    fn set_timer(&mut self, session_id: SessionId) {
        let Some(Some(entry)) = self.entries.get_mut(session_id) else { return };
        // A deadline that only moved later keeps its old timer, which saves work on every packet.
        if let Some(due) =
            entry.connection.deadline().filter(|due| entry.timer.is_none_or(|set| *due < set))
        {
            entry.later_timer = entry.timer.replace(due);
            self.timers.push(Reverse((due, session_id)));
        }
    }
}
