//! What an edge's session tables and its channel sender share.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use super::channels::SourceTable;
use super::links::{EdgeLoads, LinkTable};
use super::places::Places;
use super::reach::Reach;
use super::stats::Stats;
use tidecast_wire::catalogue::{Provider, Title};
use tidecast_wire::companion::Protection;
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::message::{ChannelStatus, LOSS_BUCKETS};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::time::Time;

/// Distinct shortfalls of one title that wait for the next heartbeat.
const MAX_TALLIED_SHORTFALLS: usize = 4096;

/// One edge's common ground.
pub struct SharedState {
    pub(super) stats: Arc<Stats>,
    pub(super) limits: Limits,
    pub(super) places: Places,
    demand: Mutex<Demand>,
    fleet_view: Mutex<Arc<FleetView>>,
}

/// How many consoles an edge takes.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Past this many members, joins are refused and sent to unicast.
    pub members: u64,
    /// Past this many connections, consoles are refused.
    pub connections: u64,
}

/// What this edge's consoles want, by title number. Session tables write it and the channel sender reads it.
#[derive(Default)]
pub(super) struct Demand {
    pub titles: BTreeMap<u32, TitleDemand>,
    /// Set when a channel gains its first member here, so that its sender hears at once.
    pub news: bool,
    /// What they have shown of each sender, since the other edges were last told.
    pub reach: BTreeMap<IpAddr, Reach>,
}

#[derive(Default)]
pub(super) struct TitleDemand {
    pub receivers: u32,
    pub members: Vec<u32>,
    /// Channels that a member was on when its connection ended, since the last heartbeat.
    pub abandoned: BTreeSet<ChannelIndex>,
    /// Channels whose leaves a train may be testing, and when the last such train ends.
    pub tested: BTreeMap<ChannelIndex, Time>,
    /// Member-seconds since the last heartbeat, by source symbols lost in a block.
    pub losses: [f32; LOSS_BUCKETS],
    /// The companions that members have asked for since the last heartbeat.
    pub protections: BTreeSet<Protection>,
    /// Members short since the last heartbeat, by channel and the packet number that they need.
    pub shortfalls: BTreeMap<(ChannelIndex, u64), u32>,
}

/// What the channel sender has made of the fleet's heartbeats. Session tables read it.
pub(super) struct FleetView {
    /// Whether a majority of the fleet has been in touch lately.
    pub in_touch: bool,
    /// Whether its consoles stay, as they may after it has lost touch.
    pub keeps_members: bool,
    pub draining: bool,
    /// Whether it serves consoles badly, while other edges would serve them well.
    pub unfit: bool,
    pub links: Arc<LinkTable>,
    pub loads: EdgeLoads,
    /// Each title's parity and positions. What is open depends on a console's links.
    pub channel_statuses: BTreeMap<u32, Arc<ChannelStatus>>,
    pub sources: BTreeMap<u32, Arc<SourceTable>>,
    /// Rises when a running channel gets another sender.
    pub handovers: u64,
}

impl SharedState {
    /// A shared state with no consoles. Until the log has a map, it goes by `provider`.
    ///
    /// # Panics
    ///
    /// If one of the provider's rates is 0, or its slowest line is faster than its fastest.
    pub fn new(stats: Arc<Stats>, limits: Limits, provider: Provider) -> Arc<Self> {
        let map = NetworkMap::simplest(&provider).expect("a config's rates are checked");
        let fleet_view = FleetView {
            in_touch: false,
            keeps_members: false,
            draining: false,
            unfit: false,
            links: Arc::new(LinkTable::new(map.into())),
            loads: EdgeLoads::default(),
            channel_statuses: BTreeMap::new(),
            sources: BTreeMap::new(),
            handovers: 0,
        };
        let (places, demand) = Default::default();
        Arc::new(Self { stats, limits, places, demand, fleet_view: Arc::new(fleet_view).into() })
    }

    /// Whether the edge is in touch with its fleet and not draining.
    pub fn is_in_service(&self) -> bool {
        let fleet_view = self.fleet_view();
        fleet_view.in_touch && !fleet_view.draining
    }

    pub(super) fn demand(&self) -> MutexGuard<'_, Demand> {
        lock(&self.demand)
    }

    pub(super) fn fleet_view(&self) -> Arc<FleetView> {
        lock(&self.fleet_view).clone()
    }

    pub(super) fn publish(&self, fleet_view: FleetView) {
        *lock(&self.fleet_view) = Arc::new(fleet_view);
    }
}

impl Demand {
    pub fn title(&mut self, title: &Title) -> &mut TitleDemand {
        self.titles.entry(title.number).or_insert_with(|| TitleDemand {
            members: vec![0; title.stripes.len()],
            ..TitleDemand::default()
        })
    }
}

impl TitleDemand {
    /// Each channel's members. One whose leave is being tested has at least one.
    pub fn counts(&self) -> impl Iterator<Item = u32> {
        let channels = (0..).zip(&self.members);
        channels.map(|(channel, count)| u32::from(self.tested.contains_key(&channel)).max(*count))
    }

    pub fn count_shortfall(&mut self, channel: ChannelIndex, number: u64) {
        if let Some(count) = self.shortfalls.get_mut(&(channel, number)) {
            *count += 1;
        } else if self.shortfalls.len() < MAX_TALLIED_SHORTFALLS {
            self.shortfalls.insert((channel, number), 1);
        }
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the whole program")
}
