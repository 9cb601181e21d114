//! Serves a share of an edge's consoles: admits or refuses them, and takes them in turn.

mod admitting;
mod outage;
mod passes;
mod receipts;
mod renewals;
mod sweep;

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_quic::{Availability, Probe};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::key_pass::SealingKey;
use tidecast_wire::message::{Message, Notice, Request, ToConsole, ToEdge, WAITING_REPORTS};
use tidecast_wire::processor::prefetch;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::RelayRequest;
use tidecast_wire::time::Time;

use super::admission::{afford_handshake, edges, in_service, may_be_stale, takes_newcomers};
use super::connections::{Connections, SessionId, Tell};
use super::identity::Identity;
use super::key_slots::KeySlots;
use super::keyring::Keyrings;
use super::listed_relays::ListedRelays;
use super::lull::Lull;
use super::outage::Outage;
use super::overload::Overload;
use super::pass_holders::PassHolders;
use super::relay_session::RelaySession;
use super::session::{Context, Session, answer_complaint};
use super::silence::Silence;
use super::strain::Strain;
use super::turns::Turns;
use super::waiter::{Outlook, Rest, Waiter};
use crate::base::blocks::Blocks;
use crate::base::moment::Moment;
use crate::base::tuning::{
    HELLO_PATIENCE, LONG_PAUSE, MESSAGES_A_TURN, SWAMPED_TURN, SWEEP, TURNS_AT_ONCE,
};
use crate::channels::shared::{FleetView, SharedState};

/// The time between ticks. After a handover, members that are not joined for the new sender are
/// told within the longer.
const TICK: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_millis(100);

/// The consoles of one thread.
pub struct SessionTable {
    shared: Arc<SharedState>,
    fleet_view: Arc<FleetView>,
    entries: Vec<Option<Entry>>,
    /// One for each entry.
    lulls: Vec<Lull>,
    keyrings: Keyrings,
    key_slots: KeySlots,
    holders: PassHolders,
    sealing_keys: Arc<[SealingKey]>,
    receipts: VecDeque<Receipt>,
    turns: Turns,
    sweep_from: SessionId,
    last_sweep: Time,
    /// How many consoles the sweep should have looked at by now, and has not.
    unswept: usize,
    /// How many of those can't wait for the socket to be read.
    overdue: usize,
    /// The last handover that it knows of, and how many consoles it has yet to check since.
    handover: (u64, usize),
    silence: Silence,
    outage: Outage,
    relays: ListedRelays,
    /// The edges' addresses, for consoles on IPv4 and on IPv6.
    edges: [BTreeMap<EdgeId, SocketAddr>; 2],
    strain: Strain,
    overload: Overload,
    /// When the next turn of unicast may be, while it is swamped or has a backlog.
    swamped_turn: Time,
    outlook: Outlook,
    /// How many more consoles that have waited may get their offers in this tick.
    offers: usize,
    has_backlog: bool,
    rng: SmallRng,
}

/// A console that has finished, and waits to be told that it is counted.
struct Receipt {
    session_id: SessionId,
    /// How many records of finished downloads the edge had made, with its own.
    records: u64,
    until: Time,
}

enum Entry {
    /// Not admitted, or no longer, and closed at this time.
    Unadmitted {
        until: Time,
        refused: bool,
    },
    Waiting(Box<Waiter>, Rest),
    Admitted(Box<Session>),
    Relay(Box<RelaySession>),
}

impl SessionTable {
    /// An empty session table. The seed only spreads retry times and passes.
    pub fn new(shared: Arc<SharedState>, seed: u64) -> Self {
        Self {
            fleet_view: shared.fleet_view(),
            shared,
            entries: Vec::new(),
            lulls: Vec::new(),
            keyrings: BTreeMap::new(),
            key_slots: KeySlots::default(),
            holders: PassHolders::new(seed),
            sealing_keys: Arc::default(),
            receipts: VecDeque::new(),
            turns: Turns::default(),
            sweep_from: 0,
            last_sweep: Time::default(),
            unswept: 0,
            overdue: 0,
            handover: (0, 0),
            silence: Silence::default(),
            outage: Outage::default(),
            relays: Default::default(),
            edges: Default::default(),
            strain: Strain::None,
            overload: Overload::default(),
            swamped_turn: Time::default(),
            outlook: Outlook::default(),
            offers: 0,
            has_backlog: false,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Says how short of CPU this session table's thread is.
    pub fn set_strain(&mut self, strain: Strain) {
        self.strain = strain;
    }

    /// Says whether datagrams are waiting to be read. Offers and unicast then wait, as each draws
    /// more datagrams, and consoles whose own are answered late repeat them.
    pub fn set_backlog(&mut self, has_backlog: bool) {
        self.has_backlog = has_backlog;
    }

    /// Notes that a console sent something that the thread had no time for. It may be told to hold off.
    pub fn note_flood(&mut self, arrived: Time, session_id: SessionId) {
        if let Some(Some(Entry::Admitted(session))) = self.entries.get_mut(session_id) {
            session.contact.note_shed(arrived);
            session.contact.is_owed_hold |= !session.sends_little();
            if session.contact.is_owed_hold {
                self.lulls[session_id] = Lull::default();
            }
        }
    }

    /// How it would receive a console at this address.
    pub fn availability(
        &self,
        moment: Moment<'_>,
        (address, probe): (IpAddr, Probe),
        connections: &dyn Connections,
    ) -> Availability {
        let now = moment.now;
        let has_room = self.fleet_view.links.has_room_for_handshake(now, address.to_canonical());
        let refusal = takes_newcomers(moment, &self.fleet_view, connections).err();
        if refusal == Some(Refusal::Draining) {
            Availability::Draining
        } else if refusal.is_some() || probe.is_suspended && self.outage.is_ending(now) {
            Availability::NoQuorum
        } else if !probe.goes_first && (self.is_strained() || self.free_places() == 0) {
            Availability::Full(Duration::ZERO)
        } else if !has_room {
            Availability::LinkBusy(Duration::ZERO)
        } else if self.silence.is_total_outage(now) {
            Availability::Congested
        } else {
            Availability::Open
        }
    }

    /// Whether its thread is out of CPU.
    pub fn is_strained(&self) -> bool {
        self.strain >= Strain::Full
    }

    /// For how many more consoles the edge has room.
    pub fn free_places(&self) -> u64 {
        self.shared.most_connections().saturating_sub(self.shared.stats.connections.get())
    }

    /// Whether any new console would be refused.
    pub fn refuses_all(&self) -> bool {
        self.is_strained() || self.free_places() == 0 || self.outage.is_on
    }

    /// Whether a console that shook hands from this address would be.
    pub fn would_refuse(&self, now: Time, from: SocketAddr) -> bool {
        self.refuses_all() || self.shared.waiting_list().kept_from(now, from) >= self.free_places()
    }

    /// The relays in the map.
    pub fn relays(&self) -> &ListedRelays {
        &self.relays
    }

    /// Whether the links to an address have room for a handshake. If so, it is charged to them.
    pub fn afford_handshake(&self, now: Time, address: IpAddr) -> bool {
        afford_handshake(&self.fleet_view, now, address)
    }

    /// Notes a new connection.
    pub fn connect(&mut self, now: Time, session_id: SessionId) {
        self.disconnect(session_id);
        if self.entries.len() <= session_id {
            self.entries.resize_with(session_id + 1, || None);
            self.lulls.resize(session_id + 1, Lull::default());
        }
        self.entries[session_id] =
            Some(Entry::Unadmitted { until: now + HELLO_PATIENCE, refused: false });
    }

    /// Forgets a connection.
    pub fn disconnect(&mut self, session_id: SessionId) {
        self.remove(session_id, None);
    }

    /// Starts to load a session that is about to get a message.
    pub fn prefetch(&self, session_id: SessionId) {
        match self.entries.get(session_id) {
            Some(Some(Entry::Admitted(session))) => prefetch(&**session),
            Some(Some(Entry::Waiting(waiter, _))) => prefetch(&**waiter),
            _ => {}
        }
    }

    /// Takes in a console's message.
    pub fn hear(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        message: ToEdge<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) {
        self.swamped_turn = self.swamped_turn - SWAMPED_TURN / MESSAGES_A_TURN;
        let context = Context {
            moment,
            shared: &self.shared,
            fleet_view: &self.fleet_view,
            strain: self.strain,
            time: connections.time_of_day(),
            sealing_keys: &self.sealing_keys,
        };
        let is_stale = in_service(moment, &self.fleet_view, connections) == Err(Refusal::NoQuorum);
        let outcome = match (self.entries.get_mut(session_id).and_then(Option::as_mut), message) {
            (None | Some(Entry::Unadmitted { refused: true, .. }), _) => return,
            (
                Some(Entry::Unadmitted { .. }),
                Message::Own(Request::Hello {
                    token,
                    name,
                    grace,
                    max_channels,
                    only_looks,
                    wants_proof,
                    installed,
                    knows_runs,
                }),
            ) => {
                self.fleet_view = self.shared.fleet_view();
                // An edge that is alone has only its own wall clock, so it passes no final judgement.
                takes_newcomers(moment, &self.fleet_view, connections)
                    .and_then(|()| {
                        Identity::accept((&token, name, grace), moment.catalogue, connections)
                    })
                    .map(|who| {
                        who.following(
                            max_channels,
                            [only_looks, wants_proof].map(|it| it == Some(true)),
                        )
                    })
                    .map(|who| who.having(installed).knowing_runs(knows_runs == Some(true)))
                    .inspect(|who| who.confirm(&token, session_id, connections))
                    .and_then(|who| self.admit(moment, (session_id, who), blocks, connections))
            }
            (
                Some(entry @ Entry::Unadmitted { .. }),
                Message::Own(Request::Relay(RelayRequest::Hello(credential))),
            ) => in_service(moment, &self.fleet_view, connections)
                .and_then(|()| RelaySession::accept(&credential, moment, &self.shared))
                .map(|relay| *entry = Entry::Relay(relay.into())),
            (Some(Entry::Relay(relay)), message) => {
                in_service(moment, &self.fleet_view, connections).and_then(|()| {
                    let heard = (message, address_of(session_id, connections));
                    let times = (moment, connections.time_of_day().earliest);
                    let tell: Tell<'_> = &mut |reply| connections.tell(session_id, &reply);
                    relay.hear(
                        heard,
                        times,
                        (&self.shared.stats.relays, &self.fleet_view.links),
                        tell,
                    )
                })
            }
            // A complaint overtakes a hello that was lost.
            (Some(Entry::Unadmitted { .. }), Message::Own(Request::Stalled(waited))) => {
                let tell: Tell<'_> = &mut |busy| connections.tell(session_id, &busy);
                return answer_complaint(waited, &self.shared, tell);
            }
            (Some(Entry::Unadmitted { .. }), _) => Err(Refusal::Misbehaved),
            (
                Some(Entry::Waiting(..) | Entry::Admitted(_)),
                Message::Own(Request::RenewToken(token)),
            ) => self.renew(moment, (session_id, token), connections),
            (Some(Entry::Waiting(waiter, rest)), _) => return waiter.hear_check(rest),
            (Some(Entry::Admitted(_)), Message::Own(Request::Stalled(waited)))
                if is_stale && self.outage.may_be_brief(moment.now, session_id) =>
            {
                let tell: Tell<'_> = &mut |busy| connections.tell(session_id, &busy);
                return answer_complaint(waited, &self.shared, tell);
            }
            (Some(Entry::Admitted(session)), Message::Own(Request::Stalled(_)))
                if session.due().is_some() && is_stale || self.outage.has_suspended(session_id) =>
            {
                Err(Refusal::NoQuorum)
            }
            // It can't count the other edges' consoles, nor know who is revoked.
            (Some(Entry::Admitted(_)), Message::Own(Request::Allowance)) if is_stale => Ok(()),
            // It gives no ticket, as it sends no block.
            (Some(Entry::Admitted(session)), Message::Own(Request::Relay(_))) if is_stale => {
                session.owe_tickets();
                Ok(())
            }
            (Some(Entry::Admitted(session)), message) => {
                if let Message::Own(Request::Stalled(_)) = message {
                    self.silence.hear_complaint(moment.now, session_id, &mut session.contact);
                }
                let needs_answer =
                    matches!(message, Message::Own(Request::Join(_) | Request::Stalled(_)));
                match session.standing(context) {
                    Err(reason) if reason != Refusal::NoQuorum || needs_answer => Err(reason),
                    // A session that outlasts an outage must not have missed what its console did meanwhile.
                    _ => {
                        session.hear(message, context, &mut |it| connections.tell(session_id, &it))
                    }
                }
            }
        };
        if matches!(&self.entries[session_id], Some(Entry::Admitted(it)) if it.calm_until(moment.now).is_none())
        {
            self.lulls[session_id] = Lull::default();
        }
        let is_complete =
            matches!(&self.entries[session_id], Some(Entry::Admitted(it)) if it.is_complete());
        match outcome {
            Ok(()) if is_complete => self.finish(moment.now, session_id, connections),
            Ok(()) => self.queue(moment.now, session_id),
            Err(reason) => self.refuse(moment, session_id, reason, connections),
        }
    }

    /// Turns a console away, and closes its connection once it has had time to read why. One that has a place
    /// keeps it through an outage.
    pub fn refuse(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        reason: Refusal,
        connections: &mut dyn Connections,
    ) {
        let has_place = |it: &Entry| matches!(it, Entry::Admitted(_) | Entry::Waiting(..));
        if reason == Refusal::NoQuorum
            && self.entries.get(session_id).and_then(Option::as_ref).is_some_and(has_place)
        {
            return self.suspend(moment, session_id, connections);
        }
        let mut millis = match reason {
            // Another edge can probably serve at once.
            Refusal::Draining | Refusal::Filling | Refusal::NoQuorum => 20..300,
            Refusal::UnknownTitle | Refusal::NotReleased | Refusal::TokenNotYetValid => 500..2500,
            // A console of 0.6 does not know that this is final.
            Refusal::Outsider => 30_000..60_000,
            _ => 2000..6000,
        };
        match self.entries.get_mut(session_id) {
            None | Some(None | Some(Entry::Unadmitted { refused: true, .. })) => return,
            Some(Some(Entry::Admitted(session)))
                if matches!(reason, Refusal::Withdrawn | Refusal::NotReleased) =>
            {
                let tell: Tell<'_> = &mut |retire| connections.tell(session_id, &retire);
                session.grants.retire_all(&self.shared, tell);
            }
            // There is no room for it to wait here, so it waits as long without a connection.
            Some(Some(Entry::Waiting(waiter, _)))
                if matches!(reason, Refusal::UnknownTitle | Refusal::NotReleased) =>
            {
                let wait = waiter.left(connections.time_of_day()).min(2 * WAITING_REPORTS);
                millis.end += wait.as_millis() as u64;
                millis.start += wait.as_millis() as u64 / 2;
            }
            _ => {}
        }
        self.dismiss(moment.now, session_id, Some(reason));
        self.shared.stats.count_refusal(reason);
        self.shared.stats.dropped_messages.add((reason == Refusal::Misbehaved).into());
        let retry_after = Duration::from_millis(self.rng.random_range(millis));
        let address = address_of(session_id, connections);
        let edges = if reason.is_final() { Vec::new() } else { edges(moment, address) };
        connections.tell(
            session_id,
            &ToConsole::Own(Notice::Refused { reason, retry_after, edges, lacks_cpu: None }),
        );
    }

    /// Does what is due, and returns when it next has something to do.
    pub fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Time {
        let tick = (SWEEP / self.entries.len().max(1) as u32).clamp(*TICK.start(), *TICK.end());
        if moment.now >= self.last_sweep + tick {
            if moment.now - self.last_sweep > LONG_PAUSE {
                self.drop_unsent_data(connections);
            }
            self.fleet_view = self.shared.fleet_view();
            self.outage.review(moment.now, in_service(moment, &self.fleet_view, connections));
            self.relays.follow(&moment.catalogue.network);
            self.follow_edges(moment.catalogue);
            self.shared.port.review(moment.now, self.shared.stats.multicast_bytes.get());
            self.shared.port.share_among(self.fleet_view.links.fetching());
            self.review_passes(moment, moment.now - self.last_sweep, connections);
            self.sweep_sources(moment.now - self.last_sweep, connections);
            self.hand_out_keys(moment, connections);
            self.plan_sweep(moment, connections.time_of_day());
        }
        self.sweep(moment, blocks, connections);
        self.call_silent(moment.now, connections);
        let next_turn = match may_be_stale(&self.fleet_view, connections) {
            true => None,
            false => self.serve_fetches(moment, blocks, connections),
        };
        let deadlines =
            [next_turn, self.silence.deadline(), self.give_receipts(moment.now, connections)];
        deadlines.into_iter().flatten().fold(self.last_sweep + tick, Time::min)
    }

    /// Ends a session, and leaves its console time to read a last word.
    fn dismiss(&mut self, now: Time, session_id: SessionId, refusal: Option<Refusal>) {
        self.remove(session_id, refusal);
        self.entries[session_id] =
            Some(Entry::Unadmitted { until: now + HELLO_PATIENCE, refused: true });
    }

    fn remove(&mut self, session_id: SessionId, refusal: Option<Refusal>) {
        let shared = &*self.shared;
        self.lulls.get_mut(session_id).map(std::mem::take);
        self.outage.forget(session_id);
        match self.entries.get_mut(session_id).and_then(Option::take) {
            Some(Entry::Admitted(session)) => session.depart(shared, refusal),
            Some(Entry::Unadmitted { refused: true, .. }) => {
                self.receipts.retain(|receipt| receipt.session_id != session_id)
            }
            Some(Entry::Relay(relay)) => relay.end(shared),
            Some(Entry::Waiting(waiter, _)) => {
                let (identity, place) = waiter.end(shared);
                shared.places.give_back(identity.console, &place, &shared.stats.connections);
            }
            _ => {}
        }
    }

    /// Gives a console a turn, if it has fetches.
    fn queue(&mut self, earliest: Time, session_id: SessionId) {
        if let Some(Entry::Admitted(session)) = &self.entries[session_id]
            && let Some(due) = session.due()
        {
            self.turns.push(session_id, due.max(earliest), session.is_mid_block());
        }
    }

    /// Serves consoles in turn as their links allow. A console that wants little is
    /// never kept waiting for more than a round by those that want much. Returns when the next turn is.
    fn serve_fetches(
        &mut self,
        moment @ Moment { now, .. }: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Option<Time> {
        let is_behind = self.has_backlog || self.strain == Strain::Swamped;
        for _ in 0..TURNS_AT_ONCE {
            let next = (!is_behind || self.swamped_turn <= now).then(|| self.turns.pop(now));
            let Some(session_id) = next.flatten() else { break };
            let Some(Entry::Admitted(session)) = &mut self.entries[session_id] else { continue };
            // It gets another turn once it has been checked again.
            if self.outage.has_suspended(session_id) {
                continue;
            }
            let context = Context {
                moment,
                shared: &self.shared,
                fleet_view: &self.fleet_view,
                strain: self.strain,
                time: connections.time_of_day(),
                sealing_keys: &self.sealing_keys,
            };
            let again = match session.standing(context) {
                Ok(()) => session.serve((now, session_id), &self.shared, blocks, connections),
                // The sweep refuses it.
                Err(_) => now + SWEEP,
            };
            self.queue(again, session_id);
            // A turn that sent nothing counts too, as it may have begun a read from disk.
            self.swamped_turn = now + SWAMPED_TURN;
        }
        let is_swamped = self.strain == Strain::Swamped;
        self.turns.next().map(|turn| if is_swamped { turn.max(self.swamped_turn) } else { turn })
    }
}

fn address_of(session_id: SessionId, connections: &dyn Connections) -> IpAddr {
    let address = connections.address(session_id);
    address.map_or(Ipv6Addr::UNSPECIFIED.into(), |address| address.ip().to_canonical())
}
