//! Keeps consoles' connections while the edge has no majority.
//!
//! Dropping them would cost a handshake each when it returns, and that is when the fleet has least
//! time. So a console that can't be served is *suspended*: it keeps its session and its place, is
//! refused every few seconds, and may move to an edge that can serve. It gets no block or ticket
//! until the sweep has checked it again.

use tidecast_wire::message::{Notice, ToConsole};
use tidecast_wire::refusal::Refusal;

use super::{Entry, SessionTable};
use crate::base::moment::Moment;
use crate::base::tuning::{HOLD, PATIENCE_IN_OUTAGE};
use crate::sessions::connections::{Connections, SessionId};
use crate::sessions::lull::Lull;

impl SessionTable {
    /// Refuses a console for want of a majority, and keeps its connection unless it has gone.
    pub(super) fn suspend(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        connections: &mut dyn Connections,
    ) {
        self.lulls[session_id] = Lull::default();
        if self.outage.suspended.insert(session_id, moment.now).is_none() {
            self.shared.stats.count_refusal(Refusal::NoQuorum);
            connections.tell(session_id, &ToConsole::Own(Notice::Suspended));
        } else if moment.now - connections.last_heard(session_id) > PATIENCE_IN_OUTAGE {
            self.disconnect(session_id);
            return connections.close(session_id);
        }
        // One that had no offer knows only the edges of its profile.
        let edges = match self.entries[session_id] {
            Some(Entry::Waiting(..)) => {
                super::edges(moment, super::address_of(session_id, connections))
            }
            _ => Vec::new(),
        };
        let refusal = Notice::Refused {
            reason: Refusal::NoQuorum,
            retry_after: HOLD,
            edges,
            lacks_cpu: None,
        };
        connections.tell(session_id, &ToConsole::Own(refusal));
    }

    /// Takes back all that QUIC still holds for consoles. They ask for it again, and are checked then.
    pub(super) fn drop_unsent_data(&mut self, connections: &mut dyn Connections) {
        for (session_id, entry) in self.entries.iter_mut().enumerate() {
            if let Some(Entry::Admitted(session)) = entry
                && session.drop_fetches()
            {
                connections.drop_data(session_id);
            }
        }
    }

    /// Takes a suspended console back. The caller must check its standing before anything else.
    pub(super) fn resume(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        connections: &mut dyn Connections,
    ) -> Result<(), Refusal> {
        let renewal = self.outage.unjudged.remove(&session_id);
        self.outage.forget(session_id);
        self.outage.last_sign = Some(moment.now);
        match &mut self.entries[session_id] {
            Some(Entry::Admitted(session)) => session.contact.heard = moment.now,
            Some(Entry::Waiting(waiter, _)) => waiter.tell_again(),
            _ => unreachable!("only a console that has a place is suspended"),
        }
        let resumed = Notice::Resumed(moment.fleet_now.expect("the edge has a lease"));
        connections.tell(session_id, &ToConsole::Own(resumed));
        self.queue(moment.now, session_id);
        renewal.map_or(Ok(()), |token| self.renew(moment, (session_id, token), connections))
    }
}
