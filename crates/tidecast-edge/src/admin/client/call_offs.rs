//! Finding out whether a call-off came too late.

use std::time::Instant;

use futures_util::future::select_ok;
use tidecast_wire::ids::Name;

use super::Client;
use crate::admin::link::{EDGE_WAIT, Link};
use crate::admin::protocol::{LateCallOffs, Request, TimedRelease};

impl Client {
    /// The releases of a title, or moves of a branch, that were still to come when a command `began`, and that were
    /// called off only after their times. It is `None` if no edge can say, as none of 0.7 can.
    pub fn late_call_offs(&self, name: &Name, began: Instant) -> Option<Vec<TimedRelease>> {
        let ask = async |edge| {
            let link = Link::connect(&self.fleet, edge).await?;
            let request = Request::LateCallOffs { name: name.clone(), age: began.elapsed() };
            link.ask::<LateCallOffs>(&request, EDGE_WAIT).await
        };
        let asked = self.fleet.edges().iter().map(|edge| Box::pin(ask(edge.id)));
        self.runtime.block_on(select_ok(asked)).ok().map(|(late, _)| late.releases)
    }
}
