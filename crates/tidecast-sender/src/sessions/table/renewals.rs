//! Takes a new token from a console that has a place, even during an outage.

use tidecast_wire::refusal::Refusal;

use super::{Entry, SessionTable};
use crate::base::moment::Moment;
use crate::sessions::connections::{Connections, SessionId, Tell};
use crate::sessions::session::Context;
use crate::sessions::waiter::Rest;

impl SessionTable {
    /// A token that only a majority could judge is kept until the console is resumed. The one before may have
    /// expired by then.
    pub(super) fn renew(
        &mut self,
        moment: Moment<'_>,
        (session_id, token): (SessionId, String),
        connections: &mut dyn Connections,
    ) -> Result<(), Refusal> {
        self.outage.unjudged.remove(&session_id);
        let Self { shared, fleet_view, sealing_keys, entries, .. } = self;
        let (strain, time) = (self.strain, connections.time_of_day());
        let context = Context { moment, shared, fleet_view, strain, time, sealing_keys };
        let outcome = match &mut entries[session_id] {
            Some(Entry::Waiting(waiter, rest)) => {
                *rest = Rest::default();
                waiter.identity.renew(&token, moment, session_id, connections)
            }
            Some(Entry::Admitted(session)) => {
                session.identity.renew(&token, moment, session_id, connections).map(|()| {
                    let tell: Tell<'_> = &mut |it| connections.tell(session_id, &it);
                    session.identity.give_proof(moment.catalogue, tell);
                    session.give_new_pass(context, tell);
                })
            }
            _ => unreachable!("it has a place"),
        };
        if outcome == Err(Refusal::NoQuorum) {
            self.outage.unjudged.insert(session_id, token);
        }
        outcome
    }
}
