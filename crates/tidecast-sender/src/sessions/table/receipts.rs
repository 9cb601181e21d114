//! Tells a console that its finished download is counted, once that will outlast this edge.

use std::time::Duration;

use tidecast_wire::message::{Notice, ToConsole};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::{Receipt, SessionTable};
use crate::finished::KEPT_WITHIN;
use crate::sessions::connections::{Connections, SessionId};

const LOOK_EVERY: Duration = Duration::from_millis(5);

impl SessionTable {
    pub(super) fn finish(
        &mut self,
        now: Time,
        session_id: SessionId,
        connections: &mut dyn Connections,
    ) {
        self.dismiss(now, session_id, None);
        let (records, until) = (self.shared.stats.intake().made(), now + KEPT_WITHIN);
        self.receipts.push_back(Receipt { session_id, records, until });
        self.give_receipts(now, connections);
    }

    /// Returns when to look again.
    pub(super) fn give_receipts(
        &mut self,
        now: Time,
        connections: &mut dyn Connections,
    ) -> Option<Time> {
        let is_due =
            |it: &mut Receipt| self.shared.stats.intake().is_kept(it.records) || now >= it.until;
        while let Some(Receipt { session_id, records, .. }) = self.receipts.pop_front_if(is_due) {
            let notice = match self.shared.stats.intake().is_kept(records) {
                true => Notice::Counted,
                false => Notice::Refused {
                    reason: Refusal::NoQuorum,
                    retry_after: LOOK_EVERY,
                    edges: Vec::new(),
                    lacks_cpu: None,
                },
            };
            connections.tell(session_id, &ToConsole::Own(notice));
        }
        self.receipts.front().map(|_| now + LOOK_EVERY)
    }
}
