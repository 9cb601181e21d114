//! Invites a console to another edge. It keeps its connection until that edge has shown that it has room.

use tidecast_wire::ids::EdgeId;
use tidecast_wire::message::{Notice, ToConsole};

use super::{Context, Session};
use crate::base::tuning::INVITATION_GAP;
use crate::sessions::connections::Tell;

impl Session {
    /// Invites it to its link's home edge, once.
    pub(super) fn send_home(&mut self, context: Context<'_>, tell: Tell<'_>) {
        if self.invited.is_none()
            && self.is_worth_moving()
            && let Some(home) = self.attachment.better_edge(&context.fleet_view.loads)
        {
            self.invite(home, context, tell);
        }
    }

    /// Where it should go if this edge has no time for it. A link's consoles all go to the same, which keeps
    /// the link on few edges.
    pub fn refuge(&self, context: Context<'_>) -> Option<EdgeId> {
        let (now, loads) = (context.moment.now, &context.fleet_view.loads);
        if !self.is_worth_moving() || self.invited.is_some_and(|(at, _)| now - at < INVITATION_GAP)
        {
            return None;
        }
        let (homes, link) = (&self.attachment.table().homes, self.attachment.link());
        let others = loads.connections.keys().copied().filter(|edge| Some(*edge) != loads.me);
        let tried = self.invited.map(|(_, edge)| edge);
        homes.first(link, others.filter(|edge| Some(*edge) != tried)).or(tried)
    }

    pub fn send_away(&mut self, edge: EdgeId, context: Context<'_>, tell: Tell<'_>) {
        self.contact.sent_away = Some(context.moment.now);
        self.invite(edge, context, tell);
    }

    fn is_worth_moving(&self) -> bool {
        !self.is_visit() && self.progress.is_worth_moving(&self.grants.title().layout)
    }

    fn invite(&mut self, edge: EdgeId, context: Context<'_>, tell: Tell<'_>) {
        if let Some(address) = context.moment.catalogue.edges_on(self.stack).get(&edge) {
            self.invited = Some((context.moment.now, edge));
            context.shared.stats.invitations.add(1);
            tell(ToConsole::Own(Notice::HomeEdge(*address)));
        }
    }
}
