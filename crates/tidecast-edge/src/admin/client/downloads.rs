//! Reading the edges' logs of downloads.

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures_util::future::join_all;
use tidecast_wire::ids::{EdgeId, Name};

use super::Client;
use crate::admin::LogEntry;
use crate::admin::link::{FLEET_WAIT, Link, answer, within};
use crate::admin::protocol::{Answer, Logged, Request};

impl Client {
    /// Hands over each edge's entries about a title or a build. Returns why any edge did not give all of them.
    pub fn read_logs(&self, title: &Name, take: impl FnMut(LogEntry)) -> BTreeMap<EdgeId, String> {
        let (take, request) = (RefCell::new(take), Request::Log { title: title.clone() });
        let read = async |edge| {
            let link = Link::connect(&self.fleet, edge).await?;
            let (_send, mut receive) = within(FLEET_WAIT, link.start(&request)).await?;
            loop {
                let Logged { entries } = within(FLEET_WAIT, answer(&mut receive)).await?;
                if entries.is_empty() {
                    return Answer::Ok(());
                }
                entries.into_iter().for_each(&mut *take.borrow_mut());
            }
        };
        let failure = async |edge| Some((edge, read(edge).await.err()?.to_string()));
        let edges = self.fleet.edges().iter().map(|edge| failure(edge.id));
        self.runtime.block_on(join_all(edges)).into_iter().flatten().collect()
    }
}
