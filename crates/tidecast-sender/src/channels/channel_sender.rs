//! An edge's part in sending the channels.
//!
//! An edge takes on channels only while it is in touch, both ways, with a majority of the fleet,
//! and keeps them while it has a lease. That is for the network's sake and not for safety:
//! whatever it sends, and whenever, is the one packet that its key and number stand for.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use super::candidates::Candidate;
use super::dealing::Holdings;
use super::election::{Change, Review};
use super::fitness::{Fit, Fitness, Standing};
use super::heartbeat::{self, Item};
use super::lacking;
use super::link_worker::{LinkWorker, Links};
use super::peers::{Peer, Peers, SILENCE};
use super::reach::{OwnReach, Reach};
use super::regions::{Counts, Miss};
use super::shared::{FleetView, SharedState};
use super::title_state::TitleState;
use super::transmitter::{Transmitter, Transmitters};
use crate::base::blocks::Blocks;
use crate::base::faults::Fault;
use crate::base::moment::Moment;
use crate::links::{ASKED_AT_ONCE, EdgeLoads};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;
use tidecast_wire::title_id::TitleId;

const BEAT: Duration = Duration::from_millis(100);
/// The least time between heartbeats, and between reviews of who sends what.
const REVIEW: Duration = Duration::from_millis(10);
/// How often an edge repeats what its members may use.
const REFRESH: Duration = Duration::from_millis(500);
/// An edge that is cut off and has no next key lets its members go this long before the switch,
/// so that they can get one elsewhere.
const LAST_CALL: Duration = Duration::from_secs(3);

/// Decides which channels this edge sends, and keeps the session tables' fleet view current.
pub struct ChannelSender {
    me: EdgeId,
    shared: Arc<SharedState>,
    peers: Peers,
    transmitters: Transmitters,
    fitness: Fitness,
    /// The addresses that its channels come from, and what consoles have shown of each.
    sources: Vec<(IpAddr, OwnReach)>,
    title_states: BTreeMap<TitleId, TitleState>,
    /// The title that each number in a heartbeat stands for, as of the last beat.
    numbered: BTreeMap<u32, TitleId>,
    links: Links,
    /// Counts the reviews in which a running channel had another sender.
    handovers: u64,
    /// Whether it has ever ranked the candidates. Until then it could name no sender to a console.
    has_ranked: bool,
    draining: bool,
    /// Its answers to other edges' questions, until the next heartbeat.
    answers: Vec<Item>,
    /// The edges whose claims it repeats.
    repeated: Vec<EdgeId>,
    started: Option<Time>,
    last_review: Time,
    next_beat: Time,
    next_refresh: Time,
}

impl ChannelSender {
    /// A channel sender for edge `me`, whose channels come from each of `sources`, and its first transmitter.
    pub fn new(me: EdgeId, sources: &[IpAddr], shared: Arc<SharedState>) -> (Self, Transmitter) {
        let mut channel_sender = Self {
            me,
            links: Links::new(me, shared.fleet_view().links.clone()),
            shared,
            peers: Peers::new(me),
            transmitters: Transmitters::default(),
            fitness: Fitness::default(),
            sources: sources.iter().map(|source| (*source, OwnReach::default())).collect(),
            title_states: BTreeMap::new(),
            numbered: BTreeMap::new(),
            handovers: 0,
            has_ranked: false,
            draining: false,
            answers: Vec::new(),
            repeated: Vec::new(),
            started: None,
            last_review: Time::default(),
            next_beat: Time::default(),
            next_refresh: Time::default(),
        };
        let transmitter = channel_sender.add_transmitter();
        (channel_sender, transmitter)
    }

    /// Makes one more transmitter, which gets its share of the channels that start from now on.
    pub fn add_transmitter(&mut self) -> Transmitter {
        let sources = self.sources.iter().map(|(source, _)| *source).collect();
        self.transmitters.add(sources, self.shared.stats.clone())
    }

    /// Leaves the links to a worker, which the caller must then run on another thread. There is only one.
    pub fn take_link_worker(&mut self) -> Option<LinkWorker> {
        self.links.worker.take()
    }

    /// Hands this edge's channels to their standbys, and has the session tables send consoles elsewhere.
    pub fn drain(&mut self) {
        if !self.draining {
            self.draining = true;
            self.next_beat = Time::default();
        }
    }

    /// Whether this edge has lately failed to keep its channels at their rates. Its faults say why.
    pub fn is_impaired(&self) -> bool {
        self.fitness.standing().impaired
    }

    /// Takes in another edge's heartbeat.
    pub fn hear(&mut self, now: Time, from: EdgeId, heartbeat: &[u8]) {
        match heartbeat::decode(heartbeat) {
            Ok(items) => items.into_iter().for_each(|item| self.hear_item(now, from, item)),
            Err(_) => self.shared.stats.dropped_heartbeats.add(1),
        }
    }

    /// Does what is due, and returns when it next has something to do. `broadcast` sends a
    /// heartbeat to every other edge.
    pub fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        broadcast: &mut dyn FnMut(Vec<u8>),
    ) -> Time {
        if moment.now >= self.last_review + REVIEW {
            let items = self.review(moment, blocks);
            heartbeat::encode(&items).into_iter().for_each(broadcast);
        }
        self.last_review + REVIEW
    }

    fn hear_item(&mut self, now: Time, from: EdgeId, item: Item) {
        match item {
            Item::Edge {
                ready,
                hears,
                lacks,
                connections,
                vouches,
                impaired,
                missed_percent,
                unheard,
                uptime,
            } => {
                let (hears_me, standing) =
                    (hears.contains(&self.me), Standing { impaired, missed_percent, unheard });
                self.shared.stats.relays.hear_edge(now, from, uptime);
                self.peers.hear(
                    from,
                    Peer {
                        heard: now,
                        hears_me,
                        hears,
                        ready,
                        standing,
                        lacks,
                        vouches,
                        connections,
                    },
                );
            }
            Item::AlsoLacks { page, bits } => self.peers.also_lacking.hear(now, from, page, bits),
            Item::Link(item) => self.links.hear(now, from, item),
            Item::Relay(item) => self.shared.stats.relays.hear(now, from, item),
            Item::Reach { source, reach } => {
                self.hear_reach(now, source, reach);
            }
            Item::Unreached { source, link, is_only_sender } => {
                self.hear_unreached(now, &Miss { source, link, is_only_sender })
            }
            Item::Departed(departed) => {
                let downloads: Vec<_> =
                    self.shared.stats.outcome_counter().find(now, &departed).collect();
                if !downloads.is_empty() {
                    self.answers.push(Item::Found { asker: from, downloads });
                }
            }
            Item::Found { asker, downloads } if asker == self.me => {
                self.shared.stats.outcome_counter().note_found(&downloads)
            }
            Item::Found { .. } => {}
            Item::SealingKey(shared) => self.shared.pass_keys.hear(shared),
            Item::Suspect(link) => {
                let counts = self.shared.demand().regions.last_poll_of(&link);
                self.answers.extend(counts.into_iter().map(
                    |(source, Counts { hearing, missing })| Item::Polled {
                        link: link.clone(),
                        source,
                        hearing,
                        missing,
                    },
                ));
            }
            Item::Polled { link, source, hearing, missing } => self.shared.demand().regions.hear(
                &link,
                (source, from),
                Counts { hearing, missing },
            ),
            Item::Repeated { edge, title, channel, claim: (term, layers, standby, released) } => {
                if edge != self.me && !self.peers.is_heard(edge) {
                    let claim = Item::Sending { title, channel, term, layers, standby, released };
                    self.hear_item(now, edge, claim);
                }
            }
            Item::Members { title, .. }
            | Item::Abandoned { title, .. }
            | Item::Sending { title, .. } => {
                if let Item::Sending { channel, term, layers, standby, released, .. } = item
                    && self.repeated.contains(&from)
                {
                    let claim = (term, layers, standby, released);
                    self.answers.push(Item::Repeated { edge: from, title, channel, claim });
                }
                let id = self.numbered.get(&title);
                if let Some(title_state) = id.and_then(|id| self.title_states.get_mut(id)) {
                    title_state.hear(now, from, &item);
                }
            }
        }
    }

    fn hear_reach(&mut self, now: Time, source: IpAddr, mut reach: Reach) {
        // An acknowledgement that crossed a handover may be of the next sender's packets.
        reach.heard &= self.shared.stats.channels_sending.get() > 0;
        let own = self.sources.iter_mut().filter(|(own, _)| *own == source);
        own.for_each(|(_, own)| own.hear(now, reach));
    }

    fn hear_unreached(&mut self, now: Time, miss: &Miss) {
        let own = self.sources.iter_mut().filter(|(own, _)| *own == miss.source);
        own.for_each(|(_, own)| own.hear_unreached(now, miss));
    }

    /// Returns the items to tell the other edges. The fleet's own come before the consoles'.
    fn review(&mut self, moment: Moment<'_>, blocks: &mut dyn Blocks) -> Vec<Item> {
        let now = moment.now;
        let elapsed = now - std::mem::replace(&mut self.last_review, now);
        // After a freeze the standbys have this edge's channels, and what it has just heard may
        // have waited in a queue all along.
        let frozen = elapsed > SILENCE;
        if frozen {
            self.peers.forget_all();
            self.title_states.values_mut().for_each(TitleState::stop_sending);
        }
        self.peers.review(moment);
        self.shared.stats.brief_loads().forget_past(now);
        self.shared.stats.queued.set(self.shared.waiting_list().count(now));
        self.fitness.review(now, elapsed, self.transmitters.renew(now), &self.shared.stats.faults);
        self.fitness.review_reach(now, &self.sources, &self.shared.stats.faults);

        let beat = now >= self.next_beat;
        if beat {
            self.next_beat = now + BEAT;
            self.follow_catalogue(moment, blocks);
        }
        let mut demand_items = Vec::new();
        self.gather_demand(moment, beat, &mut demand_items);
        let can_send = moment.lease().is_some()
            && moment.catalogue.edges.contains_key(&self.me)
            && !self.draining
            && !self.peers.is_left_out()
            && (frozen || !self.transmitters.is_any_hung(now));
        let ready = can_send && self.peers.is_in_touch();

        let mut items = Vec::new();
        let running = self.title_states.values().filter(|title| !title.is_quiet(now));
        let holdings =
            Holdings::new(running.filter_map(|it| it.holding(now, &self.peers)).collect());
        if beat {
            blocks.keep_warm(holdings.of(self.me));
        }
        self.fitness.ration_shedding(now, self.shared.stats.channels_sending.get());
        let moved = self.review_titles(moment, (can_send, ready), (beat, &holdings), &mut items);
        self.handovers += u64::from(moved);
        self.has_ranked |= beat && self.peers.is_certain();
        if beat {
            let Standing { impaired, missed_percent, unheard } = self.fitness.standing();
            let (hears, vouches) = (self.peers.hears(), self.peers.vouches(now));
            let connections = self.shared.stats.connections.get();
            let unsendable = self.title_states.iter().filter(|(_, it)| !it.is_sendable());
            let mut unsendable =
                Vec::from_iter(unsendable.map(|(title, _)| title.number().on_the_wire()));
            unsendable.sort_unstable();
            let (lacks, pages) = lacking::tell(&unsendable);
            items.extend(pages);
            items.push(Item::Edge {
                ready,
                hears,
                lacks,
                connections,
                vouches,
                impaired,
                missed_percent,
                unheard,
                uptime: Some(now - *self.started.get_or_insert(now)),
            });
            let keys = self.shared.pass_keys.tell(now, moment.catalogue);
            items.extend(keys.into_iter().map(Item::SealingKey));
            demand_items.append(&mut self.answers);
            self.repeated = self.peers.cut_from_another();
            let links = self.links.run(moment, self.peers.is_certain());
            demand_items.extend(links.into_iter().map(Item::Link));
            let relays = self.shared.stats.relays.review(now, moment.catalogue.network.as_ref());
            demand_items.extend(relays.into_iter().map(Item::Relay));
        }
        if beat || moved {
            self.publish_fleet_view(moment);
        }
        items.extend(demand_items);
        items
    }

    fn follow_catalogue(&mut self, moment: Moment<'_>, blocks: &mut dyn Blocks) {
        let served = moment.catalogue.titles.values().filter(|title| !title.withdrawn);
        self.numbered =
            served.clone().map(|title| (title.number.on_the_wire(), title.id())).collect();
        self.title_states.retain(|id, _| self.numbered.get(&id.number().on_the_wire()) == Some(id));
        for title in served {
            let title_state = self.title_states.entry(title.id());
            let title_state = title_state.or_insert_with(|| TitleState::new(moment.now, title));
            // This edge has missed a withdrawal, after which another publisher brought the title back.
            if title_state.channel_map.title.copy() != title.copy() {
                *title_state = TitleState::new(moment.now, title);
            }
            title_state.precoded = title.plan.channels.is_empty() || blocks.can_send(&title.copy());
        }
        // Checking many titles at once would look like a freeze.
        let unchecked = self.title_states.values_mut().rev().filter(|title| title.is_unchecked());
        unchecked.take(1).for_each(TitleState::check_reference);
    }

    /// Adds items for what this edge's consoles want.
    fn gather_demand(&mut self, moment: Moment<'_>, beat: bool, items: &mut Vec<Item>) {
        let (now, shared) = (moment.now, self.shared.clone());
        let mut demand = shared.demand();
        let is_pressing = std::mem::take(&mut demand.news)
            && demand.titles.iter().any(|(title, demand)| {
                self.title_states.get(title).is_some_and(|state| state.has_pressing_news(demand))
            });
        if !(is_pressing || beat) {
            return;
        }
        let refresh = now >= self.next_refresh;
        if refresh {
            self.next_refresh = now + REFRESH;
            let reach = std::mem::take(&mut demand.reach);
            reach.iter().for_each(|(source, shown)| self.hear_reach(now, *source, *shown));
            items.extend(reach.into_iter().map(|(source, reach)| Item::Reach { source, reach }));
            let (misses, suspects) = demand.regions.review(now);
            items.extend(suspects.into_iter().map(Item::Suspect));
            for miss in misses {
                self.hear_unreached(now, &miss);
                let Miss { source, link, is_only_sender } = miss;
                items.push(Item::Unreached { source, link, is_only_sender });
            }
            let is_listed = |title: &_| moment.catalogue.titles.contains_key(title);
            let departed =
                shared.stats.outcome_counter().ask(now, self.peers.is_certain(), is_listed);
            items.extend(departed.chunks(ASKED_AT_ONCE).map(|it| Item::Departed(it.into())));
            let unclaimed = shared.stats.outcome_counter().take_unclaimed();
            unclaimed.into_iter().for_each(|record| shared.stats.count_checked(record));
        }
        demand.titles.retain(|title, demand| {
            if let Some(title_state) = self.title_states.get_mut(title) {
                let first = items.len();
                title_state.tell_demand(demand, refresh, items);
                items[first..].iter().for_each(|item| title_state.hear(now, self.me, item));
            }
            demand.receivers > 0
        });
    }

    /// Holds each busy title's elections and adds this edge's claims to `items`. Returns whether
    /// a running channel has another sender.
    fn review_titles(
        &mut self,
        moment: Moment<'_>,
        (can_send, ready): (bool, bool),
        (beat, holdings): (bool, &Holdings),
        items: &mut Vec<Item>,
    ) -> bool {
        let (now, me, peers, own_standing) =
            (moment.now, self.me, &self.peers, self.fitness.standing());
        let (mut sending, mut moved) = (0, false);
        for (&title, title_state) in
            self.title_states.iter_mut().filter(|(_, t)| beat || !t.is_quiet(now))
        {
            let sendable = title_state.is_sendable();
            let candidacy = |edge| match edge == me {
                true => (ready && sendable).then_some(own_standing),
                false => peers.standing(edge, title.number().on_the_wire()),
            };
            if peers.is_certain() {
                let (mut candidates, mut absent) = (Vec::new(), Vec::new());
                for (&edge, address) in &moment.catalogue.edges {
                    let standing = candidacy(edge);
                    let Standing { impaired, unheard, .. } = standing.unwrap_or_default();
                    let list = if standing.is_some() { &mut candidates } else { &mut absent };
                    let fit = holdings.fit(&title_state.channel_map.title, edge);
                    list.push(Candidate { edge, source: address.ip(), impaired, unheard, fit });
                }
                title_state.set_candidates(candidates, absent);
            }
            let review = Review {
                now,
                me,
                can_send: can_send && sendable,
                peers,
                candidacy: &candidacy,
                fitness: &self.fitness,
                channel_map: &title_state.channel_map.clone(),
                transmitters: &self.transmitters,
            };
            let changes = title_state.review(&review);
            let takeovers = changes.iter().filter(|change| **change == Change::TookOver).count();
            self.shared.stats.takeovers.add(takeovers as u64);
            if beat || !changes.is_empty() {
                title_state.tell_claims(now, me, items);
            }
            if beat || !changes.is_empty() || std::mem::take(&mut title_state.has_new_claim) {
                moved |= title_state.review_sources(now, peers, moment.catalogue);
            }
            sending += title_state.channels_sending();
        }
        self.shared.stats.channels_sending.set(sending as u64);
        moved
    }

    fn publish_fleet_view(&self, moment: Moment<'_>) {
        let cut_off = self.peers.is_cut_off(moment.now);
        let keys_end = moment.catalogue.epochs.last().map(|epoch| epoch.end).unwrap_or_default();
        let keys_run_out = moment.fleet_now.is_none_or(|now| now + LAST_CALL >= keys_end);
        let state = |number| self.title_states.get(self.numbered.get(&number)?);
        let can_send = |number| state(number).is_some_and(TitleState::is_sendable);
        let own_load = (self.me, self.shared.stats.connections.get());
        self.shared.publish(FleetView {
            in_touch: !cut_off && self.has_ranked,
            keeps_members: !(cut_off && (self.peers.is_left_out() || keys_run_out)),
            draining: self.draining,
            fitness: if self.peers.are_fit() { self.fitness.to_serve() } else { Fit::Fully },
            is_stuttering: self.shared.stats.faults.has(Fault::Stuttering),
            links: self.links.table(),
            loads: EdgeLoads {
                limit: self.shared.limits.members.min(self.shared.most_connections()),
                me: Some(self.me),
                connections: self.peers.loads(can_send).chain([own_load]).collect(),
            },
            sources: self
                .title_states
                .iter()
                .map(|(title, t)| (*title, t.sources.clone()))
                .collect(),
            handovers: self.handovers,
        });
    }
}
