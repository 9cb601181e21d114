//! Once the consoles have gone, every count at every edge returns to zero.

use std::time::Duration;

use tidecast_sender::heartbeat::{self, Item};
use tidecast_wire::time::Time;

use super::Breach;
use crate::edge::Edge;

/// Longer than the time in which an edge repeats all its counts.
const QUIET: Duration = Duration::from_secs(1);

/// The last count above zero that any edge's heartbeat carried, and when.
#[derive(Default)]
pub(crate) struct Leftovers(Option<(&'static str, Time)>);

impl Leftovers {
    pub fn heartbeat(&mut self, now: Time, heartbeat: &[u8]) {
        for item in heartbeat::decode(heartbeat).expect("an edge's own heartbeat is well formed") {
            match item {
                Item::Edge { connections: 1.., .. } => self.0 = Some(("connections", now)),
                Item::Link(link) if link.is_in_use() => self.0 = Some(("demand on a link", now)),
                Item::Members { layers: 1.., .. } => self.0 = Some(("a channel's members", now)),
                _ => {}
            }
        }
    }

    pub fn verdict(&self, now: Time, edges: &[Edge]) -> Result<(), Breach> {
        let alive = edges.iter().filter(|edge| edge.process.is_some());
        let gauges = alive.filter_map(|edge| edge.stats.last()).flat_map(|stats| {
            [
                ("connections", &stats.connections),
                ("members", &stats.members),
                ("holders of passes", &stats.pass_holders),
                ("channels sending", &stats.channels_sending),
            ]
        });
        let counted = gauges.filter(|(_, count)| count.get() > 0).map(|(what, _)| what).next();
        let told = self.0.filter(|(_, at)| now - *at < QUIET).map(|(what, _)| what);
        counted.or(told).map_or(Ok(()), |what| Err(Breach::Leftover { what }))
    }
}
