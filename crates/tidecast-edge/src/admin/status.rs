//! The state of the whole fleet, put together from what each edge says.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use tidecast_trust::FleetDir;
use tidecast_wire::ids::{EdgeId, Name};
use tokio::time::{Instant, timeout_at};

use super::link::{EDGE_WAIT, ask_edge};
use super::protocol::{Answer, Request};
use super::{EdgeReport, TitleStatus, majority};
use crate::StatsSnapshot;

/// How much longer than the first edge to answer the others may take.
const STRAGGLER_WAIT: Duration = Duration::from_millis(400);

/// The fleet's state. Sums are over the edges that answered.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Whether a majority of the edges are serving consoles.
    pub can_serve: bool,
    /// The edge that coordinates the fleet, if it answered.
    pub leader: Option<EdgeId>,
    /// The sequence number of the keys in use.
    pub key_epoch: Option<u64>,
    /// Channels being sent.
    pub channels: u64,
    /// Consoles connected.
    pub connections: u64,
    /// Consoles on one channel or more.
    pub members: u64,
    /// Bytes that the edges sent to consoles since they started.
    pub sent_bytes: u64,
    /// Bytes that consoles received, which is what unicast alone would have sent.
    pub delivered_bytes: u64,
    /// The difference: what multicast kept off the backbone.
    pub backbone_saved_bytes: u64,
    /// Every edge in the operator's folder.
    pub edges: Vec<EdgeStatus>,
    /// Every title, by name.
    pub titles: Vec<TitleStatus>,
}

/// One edge, as the operator finds it.
#[derive(Clone, Debug, Serialize)]
pub struct EdgeStatus {
    /// Which.
    pub id: EdgeId,
    /// Where it was asked.
    pub address: SocketAddr,
    /// What it said.
    pub report: Option<EdgeReport>,
    /// Why it said nothing.
    pub error: Option<String>,
}

type Reply = Answer<(EdgeReport, Vec<TitleStatus>)>;

pub(super) async fn gather(fleet: &FleetDir) -> Status {
    let ask = |edge| async move { (edge, ask_edge(fleet, edge, &Request::Report).await) };
    let mut asked: FuturesUnordered<_> = fleet.edges().iter().map(|edge| ask(edge.id)).collect();
    let mut replies = BTreeMap::<EdgeId, Reply>::new();
    let mut deadline = Instant::now() + EDGE_WAIT;
    while let Ok(Some((edge, reply))) = timeout_at(deadline, asked.next()).await {
        if reply.is_ok() {
            deadline = deadline.min(Instant::now() + STRAGGLER_WAIT);
        }
        replies.insert(edge, reply);
    }

    let mut titles = BTreeMap::new();
    let edges = fleet.admin_addresses().into_iter().map(|(id, address)| {
        let (report, error) = match replies.remove(&id) {
            Some(Ok((report, its_titles))) => {
                its_titles.into_iter().for_each(|title| merge(&mut titles, title));
                (Some(report), None)
            }
            Some(Err(failure)) => (None, Some(failure.to_string())),
            None => (None, Some("no answer".into())),
        };
        EdgeStatus { id, address, report, error }
    });
    summarise(edges.collect(), titles.into_values().collect())
}

/// Titles only ever appear and get withdrawn, so the union of the edges' views is the newest.
fn merge(titles: &mut BTreeMap<Name, TitleStatus>, title: TitleStatus) {
    titles
        .entry(title.name.clone())
        .and_modify(|known| {
            known.withdrawn |= title.withdrawn;
            known.held_by.extend(&title.held_by);
        })
        .or_insert(title);
}

fn summarise(edges: Vec<EdgeStatus>, titles: Vec<TitleStatus>) -> Status {
    let reports = || edges.iter().filter_map(|edge| edge.report.as_ref());
    let sum = |figure: fn(&StatsSnapshot) -> u64| reports().map(|r| figure(&r.stats)).sum::<u64>();
    let views = || reports().map(|report| &report.fleet);
    // A leader that has been cut off goes on saying that it leads, but in an older term.
    let newest = views().max_by_key(|view| (view.term, view.leader == Some(view.edge)));
    let voters = views().max_by_key(|view| view.applied).map_or(0, |view| view.voters.len());
    let serving = reports().filter(|report| report.health.takes_consoles()).count();
    let sent_bytes = sum(|stats| stats.multicast_bytes + stats.unicast_bytes);
    let delivered_bytes = sum(|stats| stats.delivered_bytes);
    Status {
        can_serve: serving >= majority(voters),
        leader: newest.and_then(|view| view.leader.filter(|&leader| leader == view.edge)),
        key_epoch: views().filter_map(|view| view.epoch).max(),
        channels: sum(|stats| stats.channels_sending),
        connections: sum(|stats| stats.connections),
        members: sum(|stats| stats.members),
        sent_bytes,
        delivered_bytes,
        backbone_saved_bytes: delivered_bytes.saturating_sub(sent_bytes),
        edges,
        titles,
    }
}
