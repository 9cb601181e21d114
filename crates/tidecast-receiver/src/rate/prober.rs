//! Asks the edge for trains of packets, which stop at once, where a channel may take 2 s to leave.
//!
//! | Purpose | Train |
//! |---|---|
//! | The line's capacity | Each twice as long as the last, until one outlasts the line's token bucket |
//! | Whether leaves are slow | One that fills the room which a leave should have made |
//! | Whether a queue is real | One packet, whose round trip is timed |

use std::time::Duration;

use tidecast_wire::probe::{MOST_LINES, Probe, ProbePacket};

use super::Lines;
use super::parameters::P;
use super::train::{self, Reading, Stamp};

/// The first train lasts about this many seconds on a middling line, within these packets.
const FIRST_TRAIN: f64 = 0.02;
const FIRST_PACKETS: std::ops::RangeInclusive<f64> = 4.0..=32.0;
/// However small the object, a probe may cost this many packets.
const LEAST_ALLOWANCE: f64 = 96.0;
/// A first packet is given up on after this many seconds, and two round trips.
const UNANSWERED: f64 = 0.3;
/// The longest that packets are held back for a batch.
const LONGEST_BATCH: f64 = 0.02;

pub(super) struct Prober {
    lines: Lines,
    /// The last train's token. Its low byte counts trains, so that stragglers are known too.
    token: u64,
    flight: Option<Flight>,
    /// Whether `flight` has yet to be asked for.
    unsent: bool,
    least_round_trip: Option<f64>,
    /// Packets that the line passes at once beyond its rate.
    bucket: f64,
    policed: bool,
}

/// What a probe found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outcome {
    Capacity(Capacity),
    /// Whether the line had the room that a leave should have made.
    Room(bool),
    /// At most this many seconds of a round trip were spent in queues.
    Queue(f64),
    /// The edge sent no train, or none arrived.
    Unanswered,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Capacity {
    pub bps: f64,
    /// How far off it may be, as a share.
    pub error: f64,
    pub policed: bool,
}

struct Flight {
    probe: Probe,
    purpose: Purpose,
    asked: f64,
    stamps: Vec<Stamp>,
    /// Whether its last packet has come.
    ended: bool,
}

enum Purpose {
    Capacity(Search),
    /// If the leave is slow, this many of the train's packets are too many for the line.
    Room(f64),
    Queue,
}

/// The trains of one measurement of capacity.
#[derive(Default)]
struct Search {
    /// What else is on the line, in packets a second.
    load: f64,
    arrivals: Vec<f64>,
    best: Option<Reading>,
    longest_passed: f64,
    silent: u8,
}

impl Prober {
    pub fn new(lines: Lines, token: u64) -> Self {
        Self {
            lines,
            token,
            flight: None,
            unsent: false,
            least_round_trip: None,
            bucket: 0.0,
            policed: false,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.flight.is_some()
    }

    /// About what measuring the capacity again would cost, in bits.
    pub fn cost_bits(&self) -> f64 {
        (2.0 * self.bucket + self.first_packets()) * self.lines.packet_bits
    }

    /// Starts measuring the capacity of a line that already carries `load_bps`.
    pub fn measure_capacity(&mut self, now: f64, load_bps: f64) {
        let search = Search { load: load_bps / self.lines.packet_bits, ..Search::default() };
        self.start(now, self.first_packets(), self.burst_rate(), Purpose::Capacity(search));
    }

    /// Starts filling the room beside `joined_bps`, of which `leaving_bps` is only there if leaves
    /// are fast. It does nothing if that would cost much, or take over `within` seconds to show.
    pub fn test_room(
        &mut self,
        now: f64,
        line_bps: f64,
        (joined_bps, leaving_bps): (f64, f64),
        within: f64,
    ) {
        let bits = self.lines.packet_bits;
        let room_bps = line_bps * (1.0 - P.margin) - joined_bps;
        let excess = 2.0 * P.standing_queue(line_bps, bits) * line_bps / bits;
        let seconds = (self.bucket + excess) * bits / (leaving_bps - line_bps * P.margin).max(1.0);
        if seconds < within && room_bps > 0.0 && room_bps < 3.0 * leaving_bps {
            let rate = room_bps / bits;
            self.start(
                now,
                rate * seconds,
                rate,
                Purpose::Room(excess * room_bps / (line_bps + leaving_bps)),
            );
        }
    }

    /// Starts timing a round trip.
    pub fn time_round_trip(&mut self, now: f64) {
        self.start(now, 1.0, self.burst_rate(), Purpose::Queue);
    }

    /// The request to send, if there is one.
    pub fn poll_request(&mut self) -> Option<Probe> {
        let unsent = std::mem::take(&mut self.unsent);
        self.flight.as_ref().filter(|_| unsent).map(|flight| flight.probe)
    }

    /// Takes in a packet, and returns whether it is of one of its trains.
    pub fn on_packet(&mut self, arrived: f64, packet: &ProbePacket) -> bool {
        let flight = self.flight.as_mut().filter(|flight| flight.probe.token == packet.token);
        let Some(flight) = flight else { return packet.token >> 8 == self.token >> 8 };
        // A packet that was overtaken is passed over, like one that was lost.
        let is_next = flight.stamps.last().is_none_or(|last| last.index < packet.index);
        if is_next && packet.index < flight.probe.packets {
            let sent = Duration::from_micros(packet.sent_micros.into()).as_secs_f64();
            flight.stamps.push(Stamp { index: packet.index, sent, arrived });
            flight.ended = packet.is_last;
        }
        true
    }

    /// When the train under way is taken to have ended.
    pub fn deadline(&self) -> Option<f64> {
        let flight = self.flight.as_ref()?;
        let bits = self.lines.packet_bits;
        let quiet = LONGEST_BATCH + 3.0 * bits / self.lines.slowest_bps;
        Some(match flight.stamps.last() {
            None => flight.asked + UNANSWERED + 2.0 * self.least_round_trip.unwrap_or(0.0) + quiet,
            Some(last) if flight.ended => last.arrived,
            Some(last) => {
                let left = f64::from(flight.probe.packets - last.index);
                last.arrived + quiet + left * bits / flight.probe.rate_bps as f64
            }
        })
    }

    /// Ends the train if it is over, and returns the outcome unless another train follows.
    pub fn poll_outcome(&mut self, now: f64) -> Option<Outcome> {
        self.deadline().filter(|deadline| now >= *deadline)?;
        let Flight { probe, purpose, asked, stamps, ended } = self.flight.take()?;
        let round_trip = stamps.first().map(|first| first.arrived - first.sent - asked);
        let least = round_trip.into_iter().chain(self.least_round_trip).reduce(f64::min);
        let known = std::mem::replace(&mut self.least_round_trip, least);
        // An edge with no unicast to spare answers with one packet.
        let declined = ended && probe.packets > 1 && stamps[stamps.len() - 1].index == 0;
        match (purpose, round_trip.zip(known)) {
            (Purpose::Capacity(search), _) if declined => Some(self.conclude(search, false)),
            (Purpose::Capacity(search), _) => self.search(now, search, probe, &stamps),
            (Purpose::Room(excess), Some(_)) if !declined => {
                Some(Outcome::Room(self.had_room(probe, excess, &stamps)))
            }
            (Purpose::Queue, Some((round_trip, least))) => {
                Some(Outcome::Queue((round_trip - least).max(0.0)))
            }
            _ => Some(Outcome::Unanswered),
        }
    }

    fn search(
        &mut self,
        now: f64,
        mut search: Search,
        probe: Probe,
        stamps: &[Stamp],
    ) -> Option<Outcome> {
        let (bits, packets) = (self.lines.packet_bits, f64::from(probe.packets));
        let (rate, fastest) = (probe.rate_bps as f64 / bits, self.lines.fastest_bps / bits);
        search.arrivals.extend(stamps.iter().map(|stamp| stamp.arrived));
        // A faster reading is of the wire behind the bucket.
        let reading = train::read(stamps).filter(|reading| {
            reading.rate < fastest * (1.0 + P.same_rate + reading.error.min(0.5))
        });
        let next = match (reading, stamps.last()) {
            (_, None) => {
                search.silent += 1;
                (packets, rate)
            }
            (Some(reading), _) => {
                search.best =
                    search.best.filter(|best| best.error < reading.error).or(Some(reading));
                // A gentler train lasts longer before it overflows the queue.
                (2.0 * packets, reading.rate * if reading.policed { 2.0 } else { 1.4 })
            }
            // A policer has cut the train off. It has had about a round trip to refill.
            (None, Some(last)) if f64::from(last.index) < 0.8 * packets => {
                let refill = self.least_round_trip.unwrap_or(0.0).max(FIRST_TRAIN);
                (2.0 * packets, rate.min(2.0 * stamps.len() as f64 / refill))
            }
            (None, Some(_)) => {
                search.longest_passed = packets;
                (2.0 * packets, 2.0 * rate)
            }
        };
        let object = self.lines.object_bits / bits;
        let affordable =
            search.arrivals.len() as f64 + next.0 <= LEAST_ALLOWANCE.max(object * P.probe_limit);
        let error = search.best.map_or(f64::MAX, |best| best.error);
        // Other traffic would share a gentler train's queue, so it would show no capacity.
        let wanted = if search.load > 0.0 {
            P.same_rate
        } else {
            P.margin.max(P.probe_exchange * next.0 / object).min(P.same_rate)
        };
        let outlasts_any_bucket = search.best.is_none() && packets > fastest * 10.0 * FIRST_TRAIN;
        if error <= wanted || search.silent == 2 || !affordable || outlasts_any_bucket {
            let exhausted = search.silent < 2;
            return Some(self.conclude(search, exhausted));
        }
        let rate =
            if search.load > 0.0 { self.burst_rate() } else { next.1.min(self.burst_rate()) };
        self.start(now, next.0, rate, Purpose::Capacity(search));
        None
    }

    /// The best that a search has found. One that is `exhausted` met no bottleneck at all.
    fn conclude(&mut self, search: Search, exhausted: bool) -> Outcome {
        let bits = self.lines.packet_bits;
        let capacity = match search.best.filter(|best| best.error < 0.5) {
            // The rest of the load came between the train's packets.
            Some(Reading { rate, sent_rate, error, policed }) => {
                Capacity { bps: rate * (1.0 + search.load / sent_rate) * bits, error, policed }
            }
            None if exhausted && search.load == 0.0 => {
                let bps = search.longest_passed * bits / FIRST_TRAIN;
                Capacity {
                    bps: bps.max(self.lines.slowest_bps),
                    error: f64::INFINITY,
                    policed: false,
                }
            }
            None => return Outcome::Unanswered,
        };
        if search.load == 0.0 {
            (self.bucket, self.policed) =
                (deepest_burst(&search.arrivals, capacity.bps / bits), capacity.policed);
        }
        Outcome::Capacity(Capacity { bps: capacity.bps.min(self.lines.fastest_bps), ..capacity })
    }

    /// Whether a train ended as promptly as it began, and with its packets.
    fn had_room(&self, probe: Probe, excess: f64, stamps: &[Stamp]) -> bool {
        if self.policed {
            return f64::from(probe.packets) - (stamps.len() as f64) < excess / 4.0;
        }
        let delay = |stamps: &[Stamp]| {
            stamps.iter().map(|stamp| stamp.arrived - stamp.sent).fold(f64::MAX, f64::min)
        };
        let end = stamps.len().saturating_sub((excess / 3.0).ceil() as usize);
        let whole = stamps
            .last()
            .is_some_and(|last| f64::from(probe.packets - last.index) < excess / 3.0 + 1.0);
        whole && delay(&stamps[end..]) - delay(stamps) < P.queue_delay * 0.75
    }

    fn start(&mut self, now: f64, packets: f64, rate: f64, purpose: Purpose) {
        let rate_bps = (rate * self.lines.packet_bits).max(self.lines.slowest_bps / 10.0) as u64;
        self.token = (self.token & !0xff) | (self.token.wrapping_add(1) & 0xff);
        let probe = Probe { token: self.token, packets: packets.ceil() as u32, rate_bps };
        self.flight = Some(Flight { probe, purpose, asked: now, stamps: Vec::new(), ended: false });
        self.unsent = true;
    }

    fn first_packets(&self) -> f64 {
        let middling = (self.lines.slowest_bps * self.lines.fastest_bps).sqrt();
        (middling * FIRST_TRAIN / self.lines.packet_bits)
            .clamp(*FIRST_PACKETS.start(), *FIRST_PACKETS.end())
    }

    fn burst_rate(&self) -> f64 {
        MOST_LINES as f64 * self.lines.fastest_bps / self.lines.packet_bits
    }
}

/// The most packets that came in any span beyond what `rate` accounts for.
fn deepest_burst(arrivals: &[f64], rate: f64) -> f64 {
    let beyond = arrivals.windows(2).scan(0.0, |beyond: &mut f64, pair| {
        *beyond = (*beyond + 1.0 - (pair[1] - pair[0]) * rate).max(0.0);
        Some(*beyond)
    });
    beyond.fold(0.0, f64::max)
}
