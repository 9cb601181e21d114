//! Asking one edge for its counts, which costs the fleet far less than its whole status.

use tidecast_wire::ids::EdgeId;

use super::Client;
use crate::StatsSnapshot;
use crate::admin::certificates;
use crate::admin::link::{EDGE_WAIT, Link};
use crate::admin::protocol::{Detail, Report};

impl Client {
    /// What this edge has counted, if it answers.
    pub fn stats_of(&self, edge: EdgeId) -> Option<StatsSnapshot> {
        let request = certificates::report_request(&self.fleet, false, Detail::Brief);
        let ask = async {
            let link = Link::connect(&self.fleet, edge).await.ok()?;
            link.ask::<Report>(&request, EDGE_WAIT).await.ok()
        };
        let report = self.runtime.block_on(async { tokio::time::timeout(EDGE_WAIT, ask).await });
        Some(report.ok()??.edge.stats)
    }
}
