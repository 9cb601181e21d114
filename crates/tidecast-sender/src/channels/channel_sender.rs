//! An edge's part in sending the channels.
//!
//! A channel sender sends only while it has a lease and is in touch, both ways, with a majority of the
//! fleet. That is for the network's sake and not for safety: whatever it sends, and whenever, is
//! the one packet that its key and number stand for.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use super::carousel::Turn;
use super::election::SILENCE;
use super::link_review::LinkReview;
use super::title_state::TitleState;
use crate::heartbeat::{self, Item};
use crate::shared::{FleetView, SharedState};
use crate::{Air, Blocks, Moment};
use tidecast_wire::ids::{ChannelIndex, EdgeId};
use tidecast_wire::time::{FleetTime, Time};

const BEAT: Duration = Duration::from_millis(100);
/// The least time between heartbeats, and between reviews of who sends what.
const REVIEW: Duration = Duration::from_millis(10);
/// How often counts of members are repeated.
const REFRESH: Duration = Duration::from_millis(500);
/// How long an edge goes on serving consoles once it has lost touch with the majority.
const OUT_OF_TOUCH: Duration = Duration::from_millis(1500);
/// Titles that a heartbeat can name as lacking. An edge that lacks more is not ready.
const MAX_LACKING: usize = 64;
/// Packets sealed for one channel before they are handed over.
const BATCH_BYTES: usize = 64_000;

/// Sends the channels that fall to this edge, and keeps the session tables' fleet view current.
pub struct ChannelSender {
    me: EdgeId,
    source: IpAddr,
    shared: Arc<SharedState>,
    peers: BTreeMap<EdgeId, Peer>,
    title_states: BTreeMap<u32, TitleState>,
    links: LinkReview,
    draining: bool,
    ready: bool,
    last_in_touch: Option<Time>,
    last_review: Time,
    next_beat: Time,
    next_refresh: Time,
    buffer: Vec<u8>,
}

struct Peer {
    heard: Time,
    hears_me: bool,
    ready: bool,
    lacks: Vec<u32>,
    unicast_demand_bps: u64,
}

impl ChannelSender {
    /// A channel sender for edge `me`, whose channels come from `source`.
    pub fn new(me: EdgeId, source: IpAddr, shared: Arc<SharedState>) -> Self {
        Self {
            me,
            source,
            links: LinkReview::new(&shared),
            shared,
            peers: BTreeMap::new(),
            title_states: BTreeMap::new(),
            draining: false,
            ready: false,
            last_in_touch: None,
            last_review: Time::default(),
            next_beat: Time::default(),
            next_refresh: Time::default(),
            buffer: vec![0; BATCH_BYTES],
        }
    }

    /// Hands this edge's channels to their standbys, and has the session tables send consoles elsewhere.
    pub fn drain(&mut self) {
        if !self.draining {
            self.draining = true;
            self.next_beat = Time::default();
        }
    }

    /// Takes in another edge's heartbeat.
    pub fn hear(&mut self, now: Time, from: EdgeId, heartbeat: &[u8]) {
        match heartbeat::decode(heartbeat) {
            Ok(items) => items.into_iter().for_each(|item| self.hear_item(now, from, item)),
            Err(_) => self.shared.stats.dropped_heartbeats.add(1),
        }
    }

    /// Does what is due, and returns when it next has something to do.
    pub fn run(&mut self, moment: Moment<'_>, blocks: &mut dyn Blocks, air: &mut dyn Air) -> Time {
        let now = moment.now;
        if now >= self.last_review + REVIEW {
            self.review(moment, blocks, air);
        }
        let mut due = self.last_review + REVIEW;
        let Some((_, epoch)) = moment.lease().filter(|_| self.ready) else { return due };
        for title_state in self.title_states.values_mut().filter(|p| !p.is_quiet(now)) {
            let TitleState { channel_map, duties, parity, channel_status, .. } = title_state;
            let mut turn = Turn { now, channel_map, epoch, parity: *parity, blocks, air };
            for (channel, election) in (0..=ChannelIndex::MAX).zip(duties) {
                let Some(carousel) = &mut election.carousel else { continue };
                if self.links.muted && channel_status.shed.contains(&channel) {
                    continue;
                }
                let (sealed, repair) = carousel.transmit(&mut turn, &mut self.buffer);
                if sealed > 0 {
                    let group = channel_map.group(channel, self.source);
                    turn.air.send(
                        group,
                        &self.buffer[..sealed],
                        channel_map.title.layout.packet_len(),
                    );
                    self.shared.stats.multicast_bytes.add(sealed as u64);
                    self.shared.stats.channel_repair_bytes.add(repair as u64);
                }
                due = due.min(carousel.due());
            }
        }
        due
    }

    fn hear_item(&mut self, now: Time, from: EdgeId, item: Item) {
        match item {
            Item::Edge { ready, hears, lacks, unicast_demand_bps } => {
                let hears_me = hears.contains(&self.me);
                let peer = Peer { heard: now, hears_me, ready, lacks, unicast_demand_bps };
                self.peers.insert(from, peer);
            }
            Item::Links { poll, unicast_bits, capacity_bps } => {
                self.links.hear(now, from, poll, unicast_bits, capacity_bps);
            }
            Item::Receivers { title, .. }
            | Item::Members { title, .. }
            | Item::Abandoned { title, .. }
            | Item::Sending { title, .. }
            | Item::Short { title, .. } => {
                if let Some(title_state) = self.title_states.get_mut(&title) {
                    title_state.hear(now, from, &item);
                }
            }
        }
    }

    fn review(&mut self, moment: Moment<'_>, blocks: &mut dyn Blocks, air: &mut dyn Air) {
        let now = moment.now;
        if now - self.last_review > SILENCE {
            // This edge was frozen. What it has just heard may have waited in a queue all along.
            self.peers.clear();
        }
        self.last_review = now;
        self.peers.retain(|_, peer| now - peer.heard < SILENCE);
        let mutual = self
            .peers
            .iter()
            .filter(|(edge, peer)| peer.hears_me && moment.catalogue.edges.contains_key(edge));
        let in_touch = 2 * (1 + mutual.count()) > moment.catalogue.edges.len()
            && moment.catalogue.edges.contains_key(&self.me);
        if in_touch {
            self.last_in_touch = Some(now);
        }

        let beat = now >= self.next_beat;
        let mut items = Vec::new();
        if beat {
            self.next_beat = now + BEAT;
            self.follow_catalogue(moment, blocks);
        }
        let unicast_demand_bps = self.gather_demand(now, beat, &mut items);
        let lacks = self.title_states.iter().filter(|(_, p)| !(p.held && p.reproducible));
        let lacks: Vec<u32> = lacks.map(|(title, _)| *title).take(MAX_LACKING).collect();
        self.ready =
            in_touch && !self.draining && moment.lease().is_some() && lacks.len() < MAX_LACKING;

        // Claims go out as they stood, so that a draining edge's standbys resume exactly.
        let fleet_now = moment.fleet_now.unwrap_or_default();
        if beat {
            self.title_states.values().for_each(|title_state| title_state.tell_claims(&mut items));
            let hears = self.peers.keys().copied().collect();
            items.push(Item::Edge { ready: self.ready, hears, lacks, unicast_demand_bps });
        }
        self.review_duties(now, fleet_now);
        if beat {
            items.push(self.review_links(now, fleet_now, unicast_demand_bps));
        }
        heartbeat::encode(&items).into_iter().for_each(|heartbeat| air.broadcast(heartbeat));
    }

    fn follow_catalogue(&mut self, moment: Moment<'_>, blocks: &mut dyn Blocks) {
        for title in moment.catalogue.titles.values() {
            if title.withdrawn {
                self.title_states.remove(&title.number);
                continue;
            }
            let title_state = self.title_states.entry(title.number);
            let title_state = title_state.or_insert_with(|| TitleState::new(moment.now, title));
            title_state.held = title_state.held || blocks.holds(&title.layout);
        }
    }

    /// Adds items for what this edge's consoles want, and returns their demand for unicast.
    fn gather_demand(&mut self, now: Time, beat: bool, items: &mut Vec<Item>) -> u64 {
        let mut demand = self.shared.demand();
        let unicast_demand_bps = demand.unicast_demand_bps;
        if !(std::mem::take(&mut demand.news) || beat) {
            return unicast_demand_bps;
        }
        let refresh = now >= self.next_refresh;
        if refresh {
            self.next_refresh = now + REFRESH;
        }
        demand.titles.retain(|title, demand| {
            if let Some(title_state) = self.title_states.get_mut(title) {
                let first = items.len();
                title_state.tell_demand(demand, refresh, items);
                items[first..].iter().for_each(|item| title_state.hear(now, self.me, item));
            }
            demand.receivers > 0
        });
        unicast_demand_bps
    }

    fn review_duties(&mut self, now: Time, fleet_now: FleetTime) {
        let mut sending = 0;
        for (title, title_state) in self.title_states.iter_mut().filter(|(_, p)| !p.is_quiet(now)) {
            let able_here = self.ready && title_state.held && title_state.reproducible;
            let able = |edge| match self.peers.get(&edge) {
                Some(peer) => peer.ready && !peer.lacks.contains(title),
                None => edge == self.me && able_here,
            };
            self.shared.stats.takeovers.add(title_state.review((now, fleet_now), self.me, &able));
            sending +=
                title_state.duties.iter().filter(|election| election.carousel.is_some()).count();
        }
        self.shared.stats.channels_sending.set(sending as u64);
    }

    /// Publishes a new fleet view, and returns this edge's word on the shared links.
    fn review_links(&mut self, now: Time, fleet_now: FleetTime, own_demand_bps: u64) -> Item {
        let mut busy: Vec<_> =
            self.title_states.values_mut().filter(|p| !p.is_quiet(now)).collect();
        let others =
            self.peers.iter().map(|(edge, peer)| (*edge, peer.unicast_demand_bps)).collect();
        let item = self.links.estimate((now, BEAT), (self.me, &self.shared), &busy, &others);
        let unicast_bps = self.links.allocate(
            (now, fleet_now),
            &self.shared,
            &mut busy,
            (own_demand_bps, &others),
        );
        self.shared.publish(FleetView {
            in_touch: self.last_in_touch.is_some_and(|at| now - at < OUT_OF_TOUCH),
            draining: self.draining,
            unicast_bps,
            channel_statuses: self
                .title_states
                .iter()
                .map(|(title, p)| (*title, p.channel_status.clone()))
                .collect(),
        });
        item
    }
}
