//! Serves a share of an edge's consoles: admits or refuses them, and takes them in turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::admission::{in_service, standing};
use super::grants::Tell;
use super::hub::{Hub, Outlook};
use super::lineup::Lineup;
use super::member::{Member, Violation, answer_complaint};
use super::{Blocks, Lines, Moment};
use tidecast_wire::ids::Name;
use tidecast_wire::message::{Message, Notice, Offer, Request, ToConsole, ToEdge};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// Every console is looked at this often, a few of them at each tick.
const SWEEP: Duration = Duration::from_millis(500);
const TICK: RangeInclusive<Duration> = Duration::from_millis(10)..=Duration::from_millis(100);
/// How long a console has to shake hands and say hello, and to read a refusal.
const PATIENCE: Duration = Duration::from_secs(8);
/// Three packets that a new console times, to find its line's rate before it picks channels.
const PROBE_BYTES: usize = 3600;

/// Turns of unicast in one call, so that a busy desk still hears its consoles.
const TURNS_AT_ONCE: usize = 128;
/// How soon a console whose stream was full gets another turn.
const FULL_STREAM_WAIT: Duration = Duration::from_millis(2);

/// A connection's place at a desk. Keep them small: they index a vector.
pub type Seat = usize;

/// The consoles of one thread.
pub struct Desk {
    hub: Arc<Hub>,
    outlook: Arc<Outlook>,
    seats: Vec<Option<Occupant>>,
    lineups: BTreeMap<u32, Arc<Lineup>>,
    /// Consoles with fetches, by when their turn is. Entries that `turns` disowns are stale.
    waiting: BinaryHeap<Reverse<(Time, Seat)>>,
    turns: BTreeMap<Seat, Time>,
    /// When the edge's budget has covered all that this desk has sent.
    paid_at: Time,
    sweep_from: Seat,
    last_sweep: Time,
    strained: bool,
    rng: SmallRng,
}

enum Occupant {
    /// Not admitted, or no longer, and closed at this time.
    Visitor {
        until: Time,
        refused: bool,
    },
    Member(Box<Member>),
}

impl Desk {
    /// An empty desk. The seed only spreads retry times.
    pub fn new(hub: Arc<Hub>, seed: u64) -> Self {
        Self {
            outlook: hub.outlook(),
            hub,
            seats: Vec::new(),
            lineups: BTreeMap::new(),
            waiting: BinaryHeap::new(),
            turns: BTreeMap::new(),
            paid_at: Time::default(),
            sweep_from: 0,
            last_sweep: Time::default(),
            strained: false,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Says whether this desk's thread is out of CPU. While it is, new consoles are refused.
    pub fn set_strained(&mut self, strained: bool) {
        self.strained = strained;
    }

    /// Whether a new console would be refused for want of room.
    pub fn is_full(&self) -> bool {
        self.strained || self.hub.stats.connections.get() >= self.hub.limits.connections
    }

    /// Counts keys, boards and other control messages against the edge's unicast budget. They
    /// never wait for it, and can put it only a little in debt.
    pub fn charge_control(&mut self, now: Time, bytes: usize) {
        if bytes > 0 {
            self.hub.charge_control(now, 8 * bytes as u64, self.outlook.unicast_bps);
        }
    }

    /// Seats a new connection.
    pub fn connect(&mut self, now: Time, seat: Seat) {
        self.disconnect(seat);
        if self.seats.len() <= seat {
            self.seats.resize_with(seat + 1, || None);
        }
        self.seats[seat] = Some(Occupant::Visitor { until: now + PATIENCE, refused: false });
    }

    /// Forgets a connection.
    pub fn disconnect(&mut self, seat: Seat) {
        self.turns.remove(&seat);
        if let Some(Occupant::Member(member)) = self.seats.get_mut(seat).and_then(Option::take) {
            member.depart(&self.hub);
        }
    }

    /// Takes in a console's message.
    pub fn hear(
        &mut self,
        moment: Moment<'_>,
        seat: Seat,
        message: ToEdge<'_>,
        blocks: &mut dyn Blocks,
        lines: &mut dyn Lines,
    ) {
        let outcome = match (self.seats.get_mut(seat).and_then(Option::as_mut), message) {
            (None | Some(Occupant::Visitor { refused: true, .. }), _) => return,
            (
                Some(Occupant::Visitor { .. }),
                Message::Own(Request::Hello { token, name, wants_probe }),
            ) => self.admit(moment, seat, (&token, name, wants_probe), blocks, lines),
            // A complaint overtakes a hello that was lost.
            (Some(Occupant::Visitor { .. }), Message::Own(Request::Stalled(waited))) => {
                return answer_complaint(waited, &self.hub, &mut |busy| lines.tell(seat, &busy));
            }
            (Some(Occupant::Visitor { .. }), _) => Err(Refusal::Misbehaved),
            (Some(Occupant::Member(member)), mut message) => {
                // A console can't see what unicast loses, and may be on no channel.
                if let Message::Own(Request::Crowded(percent)) = &mut message {
                    let unicast = lines.take_loss(seat);
                    *percent = if *percent == 0 { unicast } else { *percent };
                }
                member.standing(moment, &self.outlook).and_then(|()| {
                    let context = (moment, &*self.hub, &*self.outlook);
                    let heard =
                        member.hear(message, context, &mut |reply| lines.tell(seat, &reply));
                    heard.map_err(|Violation| Refusal::Misbehaved)
                })
            }
        };
        match outcome {
            Ok(()) => self.queue(moment.now, seat),
            Err(reason) => self.refuse(moment, seat, reason, lines),
        }
    }

    /// Turns a console away, and closes its connection once it has had time to read why.
    pub fn refuse(
        &mut self,
        moment: Moment<'_>,
        seat: Seat,
        reason: Refusal,
        lines: &mut dyn Lines,
    ) {
        match self.seats.get(seat) {
            None | Some(None | Some(Occupant::Visitor { refused: true, .. })) => return,
            Some(Some(Occupant::Member(member))) if reason == Refusal::Withdrawn => {
                member.grants.retire_all(&mut |retire| lines.tell(seat, &retire));
            }
            _ => {}
        }
        self.disconnect(seat);
        self.seats[seat] = Some(Occupant::Visitor { until: moment.now + PATIENCE, refused: true });
        self.hub.stats.refusals.add(1);
        self.hub.stats.dropped_messages.add((reason == Refusal::Misbehaved).into());
        let millis = match reason {
            // Another edge can probably serve at once.
            Refusal::Draining | Refusal::Filling | Refusal::NoQuorum => 20..300,
            Refusal::UnknownTitle | Refusal::NotReleased => 500..2500,
            _ => 2000..6000,
        };
        let retry_after = Duration::from_millis(self.rng.random_range(millis));
        let edges = if reason.is_final() { Vec::new() } else { edges(moment) };
        lines.tell(seat, &ToConsole::Own(Notice::Refused { reason, retry_after, edges }));
    }

    /// Does what is due, and returns when it next has something to do.
    pub fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        lines: &mut dyn Lines,
    ) -> Time {
        let tick = (SWEEP / self.seats.len().max(1) as u32).clamp(*TICK.start(), *TICK.end());
        if moment.now >= self.last_sweep + tick {
            self.outlook = self.hub.outlook();
            self.sweep(moment, lines);
        }
        let next_turn = self.serve_fetches(moment.now, blocks, lines);
        next_turn.into_iter().fold(self.last_sweep + tick, Time::min)
    }

    fn admit(
        &mut self,
        moment: Moment<'_>,
        seat: Seat,
        (token, name, wants_probe): (&str, Name, bool),
        blocks: &mut dyn Blocks,
        lines: &mut dyn Lines,
    ) -> Result<(), Refusal> {
        self.outlook = self.hub.outlook();
        // An edge that is alone has only its own wall clock, so it passes no final judgement.
        in_service(moment, &self.outlook)?;
        let console = lines.identify(token).ok_or(Refusal::BadToken)?;
        let title = standing(moment, &self.outlook, &console, &name)?;
        if title.release_at.is_some_and(|at| lines.wall_clock() < at) {
            return Err(Refusal::NotReleased);
        }
        let board = self.outlook.boards.get(&title.number).filter(|_| blocks.holds(&title.layout));
        let board = board.ok_or(Refusal::Filling)?.as_ref().clone();
        if self.strained {
            return Err(Refusal::Overloaded);
        }
        let room = (&self.hub.stats.connections, self.hub.limits.connections);
        let place =
            self.hub.places.take(&console, title.number, room).ok_or(Refusal::Overloaded)?;
        let provider = &self.hub.provider;
        if wants_probe && provider.slowest_line_bps < provider.fastest_line_bps {
            lines.tell(seat, &ToConsole::Padding(PROBE_BYTES));
        }
        let offer = Offer {
            layout: title.layout,
            stripes: title.stripes.clone(),
            slowest_line_bps: provider.slowest_line_bps,
            fastest_line_bps: provider.fastest_line_bps,
            edges: edges(moment),
            now: moment.fleet_now.unwrap_or_default(),
            board,
        };
        lines.tell(seat, &ToConsole::Own(Notice::Offer(Box::new(offer))));
        let lineup = self.lineups.entry(title.number).or_insert_with(|| Lineup::new(title).into());
        let member = Member::new(moment.now, (console, name), place, lineup.clone(), &self.hub);
        self.seats[seat] = Some(Occupant::Member(Box::new(member)));
        Ok(())
    }

    fn sweep(&mut self, moment: Moment<'_>, lines: &mut dyn Lines) {
        let elapsed = moment.now - std::mem::replace(&mut self.last_sweep, moment.now);
        let share = elapsed.div_duration_f64(SWEEP).min(1.0);
        for _ in 0..(self.seats.len() as f64 * share).ceil() as usize {
            let seat = self.sweep_from % self.seats.len();
            self.sweep_from = seat + 1;
            match &mut self.seats[seat] {
                Some(Occupant::Visitor { until, .. }) if *until <= moment.now => {
                    self.disconnect(seat);
                    lines.close(seat);
                }
                Some(Occupant::Member(member)) => {
                    match member.standing(moment, &self.outlook) {
                        Ok(()) => {
                            // Multiples of the golden ratio spread evenly, however many there are.
                            let turn = (seat as f64 * 0.618_033_988_749_895).fract() as f32;
                            let context = (moment, &*self.hub, &*member.lineup);
                            let tell: Tell<'_> = &mut |message| lines.tell(seat, &message);
                            member.grants.curb(context, tell);
                            member.grants.rotate(turn, context, tell);
                        }
                        Err(reason) => self.refuse(moment, seat, reason, lines),
                    }
                }
                _ => {}
            }
        }
    }

    /// Gives a console a turn, if it has fetches and no earlier one.
    fn queue(&mut self, earliest: Time, seat: Seat) {
        let Some(Occupant::Member(member)) = &self.seats[seat] else { return };
        let due = member.fetches.due();
        let turn =
            if member.urgent && due <= earliest { Time::default() } else { due.max(earliest) };
        if !member.fetches.is_empty() && self.turns.get(&seat).is_none_or(|queued| turn < *queued) {
            self.turns.insert(seat, turn);
            self.waiting.push(Reverse((turn, seat)));
        }
    }

    /// Serves consoles in turn while the edge's budget lasts. A console that wants little is
    /// never kept waiting for more than a round by those that want much.
    fn serve_fetches(
        &mut self,
        now: Time,
        blocks: &mut dyn Blocks,
        lines: &mut dyn Lines,
    ) -> Option<Time> {
        for _ in 0..TURNS_AT_ONCE {
            let &Reverse((turn, seat)) = self.waiting.peek()?;
            let due = turn.max(self.paid_at);
            if due > now {
                return Some(due);
            }
            self.waiting.pop();
            if self.turns.get(&seat) != Some(&turn) {
                continue;
            }
            self.turns.remove(&seat);
            let Some(Occupant::Member(member)) = &mut self.seats[seat] else { continue };
            if !lines.has_room(seat) {
                member.urgent = false;
                self.queue(now + FULL_STREAM_WAIT, seat);
                continue;
            }
            let layout = member.lineup.title.layout;
            let served = member
                .fetches
                .serve(now, &layout, blocks, &mut |data, whole| lines.supply(seat, &data, whole));
            member.urgent &= !served.finished;
            member.count_demand(&self.hub);
            let (stats, symbol) = (&self.hub.stats, layout.symbol_size() as u64);
            stats.unicast_bytes.add(served.symbols * symbol);
            stats.unicast_repair_bytes.add(served.repair_symbols * symbol);
            stats.delivered_bytes.add(served.symbols * symbol);
            let bits = served.symbols * layout.packet_bits();
            self.paid_at = self.hub.spend_unicast(now, bits, self.outlook.unicast_bps);
            self.queue(now, seat);
        }
        Some(now)
    }
}

fn edges(moment: Moment<'_>) -> Vec<SocketAddr> {
    moment.catalogue.edges.values().copied().collect()
}
