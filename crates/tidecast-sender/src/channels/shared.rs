//! What an edge's session tables and its channel sender share.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use tidecast_wire::catalogue::{LayerIndex, Provider, Title};
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::title_id::TitleId;

use super::fitness::Fit;
use super::reach::Reach;
use super::regions::Regions;
use super::sources::SourceTable;
use crate::base::count::Count;
use crate::base::lock::lock;
use crate::base::pass_keys::PassKeys;
use crate::base::places::Places;
use crate::base::tally::Tally;
use crate::base::tuning::{CROWD, CROWD_ONE_IN};
use crate::base::waiting_list::WaitingList;
use crate::links::{EdgeLoads, LinkTable, Port};
use crate::stats::Stats;

/// One edge's common ground.
pub struct SharedState {
    pub(crate) stats: Arc<Stats>,
    pub(crate) limits: Limits,
    pub(crate) places: Places,
    /// Relays' reporting connections, and their count. They get in even when the edge is full.
    pub(crate) relay_places: (Places, Count),
    /// The same for holders of passes, who are counted and never refused.
    pub(crate) holder_places: Places,
    /// What seals its passes.
    pub pass_keys: PassKeys,
    most_holders: AtomicU64,
    pub(crate) port: Port,
    crowd: AtomicU64,
    room_for: AtomicU64,
    demand: Mutex<Demand>,
    waiting_list: Mutex<WaitingList>,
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

/// What this edge's consoles want. Session tables write it and the channel sender reads it.
#[derive(Default)]
pub(crate) struct Demand {
    pub titles: BTreeMap<TitleId, TitleDemand>,
    /// Set when a channel gains its first member or another layer here, so that its sender hears at once.
    pub news: bool,
    /// What they have shown of each sender, since the other edges were last told.
    pub reach: BTreeMap<IpAddr, Reach>,
    /// The same, link by link.
    pub regions: Regions,
}

#[derive(Default)]
pub(crate) struct TitleDemand {
    pub receivers: u32,
    /// Each channel's members.
    members: Vec<Tally>,
    /// Channels that a member was on when its connection ended, since the last heartbeat.
    pub abandoned: BTreeSet<ChannelIndex>,
}

/// What this edge's consoles want of one channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Wanted {
    pub members: u32,
    /// How many of its first layers any of them may use.
    pub layers: LayerIndex,
}

/// What the channel sender has made of the fleet's heartbeats. Session tables read it.
pub(crate) struct FleetView {
    /// Whether a majority of the fleet has been in touch lately.
    pub in_touch: bool,
    /// Whether its consoles stay, as they may after it has lost touch.
    pub keeps_members: bool,
    pub draining: bool,
    /// It is unfit only while other edges would serve its consoles well.
    pub fitness: Fit,
    /// Whether it lacks the CPU for its channels. Its consoles would take the gaps for a cap on multicast.
    pub is_stuttering: bool,
    pub links: Arc<LinkTable>,
    pub loads: EdgeLoads,
    pub sources: BTreeMap<TitleId, Arc<SourceTable>>,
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
            fitness: Fit::Fully,
            is_stuttering: false,
            links: Arc::new(LinkTable::new(map.into())),
            loads: EdgeLoads::default(),
            sources: BTreeMap::new(),
            handovers: 0,
        };
        stats.links.set(&fleet_view.links);
        let (places, relay_places, port, demand) = Default::default();
        Arc::new(Self {
            stats,
            limits,
            places,
            relay_places,
            holder_places: Places::default(),
            pass_keys: PassKeys::default(),
            most_holders: u64::MAX.into(),
            port,
            crowd: CROWD.into(),
            room_for: u64::MAX.into(),
            demand,
            waiting_list: Mutex::default(),
            fleet_view: Arc::new(fleet_view).into(),
        })
    }

    /// Says for how many consoles the edge's memory has room now. Those that it has already stay.
    pub fn set_room_for(&self, consoles: u64) {
        self.room_for.store(consoles, Relaxed);
    }

    pub(crate) fn most_connections(&self) -> u64 {
        self.limits.connections.min(self.room_for.load(Relaxed))
    }

    /// Says for how many holders of passes it has room. Any more are answered all the same, and not counted.
    pub fn set_room_for_holders(&self, holders: u64) {
        self.most_holders.store(holders, Relaxed);
    }

    pub(crate) fn most_holders(&self) -> u64 {
        self.most_holders.load(Relaxed)
    }

    /// Says what the edge's port carries. Its unicast then takes only what its channels leave.
    pub fn set_port_rate(&self, rate_bps: u64) {
        self.port.set_rate(rate_bps);
    }

    /// Says that packets are queueing in this machine for its port, which slows its unicast.
    pub fn note_port_queue(&self) {
        self.port.note_queue();
    }

    /// Whether the edge is in touch with its fleet and not draining.
    pub fn is_in_service(&self) -> bool {
        let fleet_view = self.fleet_view();
        fleet_view.in_touch && !fleet_view.draining
    }

    /// Has it treat so few members as a crowd, so that a simulation can play a part of one.
    pub fn set_crowd(&self, members: u64) {
        self.crowd.store(members, Relaxed);
    }

    /// Whether a title's members are to get their keys spread over the epoch.
    pub(crate) fn has_crowd(&self, title: &Title) -> bool {
        let crowd = self.crowd.load(Relaxed);
        self.stats.members.get() >= crowd
            && u64::from(self.demand().title(title).receivers) >= crowd / CROWD_ONE_IN
    }

    pub(crate) fn demand(&self) -> MutexGuard<'_, Demand> {
        lock(&self.demand)
    }

    pub(crate) fn waiting_list(&self) -> MutexGuard<'_, WaitingList> {
        lock(&self.waiting_list)
    }

    pub(crate) fn fleet_view(&self) -> Arc<FleetView> {
        lock(&self.fleet_view).clone()
    }

    pub(crate) fn publish(&self, fleet_view: FleetView) {
        self.stats.links.set(&fleet_view.links);
        *lock(&self.fleet_view) = Arc::new(fleet_view);
    }
}

impl Demand {
    pub fn title(&mut self, title: &Title) -> &mut TitleDemand {
        self.titles.entry(title.id()).or_insert_with(|| TitleDemand {
            members: vec![Tally::default(); title.plan.channels.len()],
            ..TitleDemand::default()
        })
    }

    /// Notes a change in the layers that a console may use of a channel. `None` is no member.
    pub fn move_member(
        &mut self,
        (title, channel): (&Title, ChannelIndex),
        from: Option<LayerIndex>,
        to: Option<LayerIndex>,
    ) {
        let members = &mut self.title(title).members[usize::from(channel)];
        let before = (members.consoles() > 0, members.most());
        from.inspect(|layers| members.remove(*layers));
        to.inspect(|layers| members.add(*layers));
        self.news |= (members.consoles() > 0, members.most()) > before;
    }
}

impl TitleDemand {
    /// One for each channel.
    pub fn wanted(&self) -> impl Iterator<Item = Wanted> {
        self.members.iter().map(|tally| Wanted { members: tally.consoles(), layers: tally.most() })
    }
}
