//! An edge's part in sending the channels.
//!
//! A station sends only while it has a lease and is in touch, both ways, with a majority of the
//! fleet. That is for the network's sake and not for safety: whatever it sends, and whenever, is
//! the one packet that its key and number stand for.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use super::capacity::Capacity;
use super::carousel::Turn;
use super::duty::SILENCE;
use super::heartbeat::{self, Item};
use super::hub::{Hub, Outlook};
use super::programme::Programme;
use super::rationing::Rationing;
use super::{Air, Blocks, Moment};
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

/// Sends the channels that fall to this edge, and keeps the desks' outlook current.
pub struct Station {
    me: EdgeId,
    source: IpAddr,
    hub: Arc<Hub>,
    peers: BTreeMap<EdgeId, Peer>,
    programmes: BTreeMap<u32, Programme>,
    rationing: Rationing,
    capacity: Capacity,
    /// Whether shed channels are silent, though they still have members.
    muted: bool,
    /// Other edges' own estimates of the narrowest link.
    estimates: BTreeMap<EdgeId, u64>,
    /// The fleet's unicast since the last heartbeat, and this edge's count of bytes then.
    unicast: (u64, u64),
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

impl Station {
    /// A station for edge `me`, whose channels come from `source`.
    pub fn new(me: EdgeId, source: IpAddr, hub: Arc<Hub>) -> Self {
        Self {
            me,
            source,
            rationing: Rationing::new(hub.provider),
            capacity: Capacity::default(),
            muted: false,
            estimates: BTreeMap::new(),
            unicast: (0, 0),
            hub,
            peers: BTreeMap::new(),
            programmes: BTreeMap::new(),
            draining: false,
            ready: false,
            last_in_touch: None,
            last_review: Time::default(),
            next_beat: Time::default(),
            next_refresh: Time::default(),
            buffer: vec![0; BATCH_BYTES],
        }
    }

    /// Hands this edge's channels to their standbys, and has the desks send consoles elsewhere.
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
            Err(_) => self.hub.stats.dropped_heartbeats.add(1),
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
        for programme in self.programmes.values_mut().filter(|p| !p.is_quiet(now)) {
            let Programme { lineup, duties, parity, board, .. } = programme;
            let mut turn = Turn { now, lineup, epoch, parity: *parity, blocks, air };
            for (channel, duty) in (0..=ChannelIndex::MAX).zip(duties) {
                let Some(carousel) = &mut duty.carousel else { continue };
                if self.muted && board.shed.contains(&channel) {
                    continue;
                }
                let (sealed, repair) = carousel.transmit(&mut turn, &mut self.buffer);
                if sealed > 0 {
                    let group = lineup.group(channel, self.source);
                    turn.air.send(group, &self.buffer[..sealed], lineup.title.layout.packet_len());
                    self.hub.stats.multicast_bytes.add(sealed as u64);
                    self.hub.stats.channel_repair_bytes.add(repair as u64);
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
                self.capacity.hear(now, poll);
                self.unicast.0 = self.unicast.0.saturating_add(unicast_bits);
                self.estimates.insert(from, capacity_bps);
            }
            Item::Takers { title, .. }
            | Item::Members { title, .. }
            | Item::Abandoned { title, .. }
            | Item::Sending { title, .. }
            | Item::Short { title, .. } => {
                if let Some(programme) = self.programmes.get_mut(&title) {
                    programme.hear(now, from, &item);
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
        let lacks = self.programmes.iter().filter(|(_, p)| !(p.held && p.reproducible));
        let lacks: Vec<u32> = lacks.map(|(title, _)| *title).take(MAX_LACKING).collect();
        self.ready =
            in_touch && !self.draining && moment.lease().is_some() && lacks.len() < MAX_LACKING;

        // Claims go out as they stood, so that a draining edge's standbys resume exactly.
        let fleet_now = moment.fleet_now.unwrap_or_default();
        if beat {
            self.programmes.values().for_each(|programme| programme.tell_claims(&mut items));
            let hears = self.peers.keys().copied().collect();
            items.push(Item::Edge { ready: self.ready, hears, lacks, unicast_demand_bps });
        }
        self.review_duties(now, fleet_now);
        if beat {
            items.push(self.review_links(now));
            self.publish_outlook(now, fleet_now, unicast_demand_bps);
        }
        heartbeat::encode(&items).into_iter().for_each(|heartbeat| air.broadcast(heartbeat));
    }

    fn follow_catalogue(&mut self, moment: Moment<'_>, blocks: &mut dyn Blocks) {
        for title in moment.catalogue.titles.values() {
            if title.withdrawn {
                self.programmes.remove(&title.number);
                continue;
            }
            let programme = self.programmes.entry(title.number);
            let programme = programme.or_insert_with(|| Programme::new(moment.now, title));
            programme.held = programme.held || blocks.holds(&title.layout);
        }
    }

    /// Adds items for what this edge's consoles want, and returns their demand for unicast.
    fn gather_demand(&mut self, now: Time, beat: bool, items: &mut Vec<Item>) -> u64 {
        let mut tally = self.hub.tally();
        let unicast_demand_bps = tally.unicast_demand_bps;
        if !(std::mem::take(&mut tally.news) || beat) {
            return unicast_demand_bps;
        }
        let refresh = now >= self.next_refresh;
        if refresh {
            self.next_refresh = now + REFRESH;
        }
        tally.titles.retain(|title, tally| {
            if let Some(programme) = self.programmes.get_mut(title) {
                let first = items.len();
                programme.tell_demand(tally, refresh, items);
                items[first..].iter().for_each(|item| programme.hear(now, self.me, item));
            }
            tally.takers > 0
        });
        unicast_demand_bps
    }

    fn review_duties(&mut self, now: Time, fleet_now: FleetTime) {
        let mut sending = 0;
        for (title, programme) in self.programmes.iter_mut().filter(|(_, p)| !p.is_quiet(now)) {
            let able_here = self.ready && programme.held && programme.reproducible;
            let able = |edge| match self.peers.get(&edge) {
                Some(peer) => peer.ready && !peer.lacks.contains(title),
                None => edge == self.me && able_here,
            };
            self.hub.stats.takeovers.add(programme.review((now, fleet_now), self.me, &able));
            sending += programme.duties.iter().filter(|duty| duty.carousel.is_some()).count();
        }
        self.hub.stats.channels_sending.set(sending as u64);
    }

    /// Brings the narrowest link's rate up to date, and returns this edge's word on it.
    fn review_links(&mut self, now: Time) -> Item {
        let poll = std::mem::take(&mut self.hub.tally().poll);
        let sent = self.hub.stats.unicast_bytes.get();
        let (others_bits, sent_before) = std::mem::replace(&mut self.unicast, (0, sent));
        let unicast_bits = 8 * (sent - sent_before);
        let unicast_bps = (others_bits as f64 + unicast_bits as f64) / BEAT.as_secs_f64();
        let load_bps = self.multicast_bps(now, self.muted).saturating_add(unicast_bps as u64);
        let configured_bps = self.hub.provider.narrowest_link_bps;
        self.capacity.hear(now, poll);
        let capacity_bps = self.capacity.review(now, load_bps, configured_bps);
        // All go by the first edge's estimate, as a tier that is open at one edge loads the link.
        self.estimates.retain(|edge, _| self.peers.contains_key(edge));
        let first = self.estimates.range(..self.me).next();
        self.rationing.link_bps = first.map_or(capacity_bps, |(_, bps)| configured_bps.min(*bps));
        self.hub.stats.link_estimate_bps.set(self.rationing.link_bps);
        Item::Links { poll, unicast_bits, capacity_bps }
    }

    fn multicast_bps(&self, now: Time, muted: bool) -> u64 {
        self.programmes.values().filter(|p| !p.is_quiet(now)).map(|p| p.active_bps(muted)).sum()
    }

    fn publish_outlook(&mut self, now: Time, fleet_now: FleetTime, own_demand_bps: u64) {
        let multicast_bps = self.multicast_bps(now, self.muted);
        let mut busy: Vec<_> = self.programmes.values_mut().filter(|p| !p.is_quiet(now)).collect();
        let titles: Vec<_> =
            busy.iter().map(|p| (&p.lineup.title.stripes[..], p.takers())).collect();
        let mut tiers = self.rationing.open_tiers(&titles, multicast_bps);
        let shed = self.rationing.shed(&titles, &mut tiers);
        let others: Vec<_> = self.peers.values().map(|peer| peer.unicast_demand_bps).collect();
        let unicast_bps = self.rationing.unicast_bps(multicast_bps, own_demand_bps, &others);
        // Each console has its turn, so a few that ask for much can't take the room from the rest.
        let takers: u64 = titles.iter().map(|(_, takers)| u64::from(*takers)).sum();
        let turn_bps = self.rationing.unicast_bps(multicast_bps, 1, &[]) / takers.max(1);
        let has_room =
            own_demand_bps < unicast_bps || turn_bps >= self.hub.provider.slowest_line_bps;
        let spare_unicast = self.rationing.spare_unicast(&titles, has_room);
        for ((programme, open_tier), shed) in busy.iter_mut().zip(tiers).zip(shed) {
            programme.take_stock((now, fleet_now), self.me, open_tier, spare_unicast, shed);
        }
        self.muted = self.rationing.is_swamped(self.multicast_bps(now, false));
        self.hub.publish(Outlook {
            in_touch: self.last_in_touch.is_some_and(|at| now - at < OUT_OF_TOUCH),
            draining: self.draining,
            unicast_bps,
            boards: self.programmes.iter().map(|(title, p)| (*title, p.board.clone())).collect(),
        });
    }
}
