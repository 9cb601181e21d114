//! Asks the edge for trains of packets, which stop at once, where a channel may take 2 s to leave.
//!
//! | Purpose | Train |
//! |---|---|
//! | The line's capacity | Those of a [`Search`] |
//! | Whether leaves are slow | One that fills the room which a leave should have made |
//! | Whether a queue is real, and whether it is full | A short one, whose round trip is timed |

use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::probe::{Probe, ProbePacket};

use super::Lines;
use super::parameters::P;
use super::search::{Capacity, LineLoad, Search, Train, USUAL_BUCKET};
use super::train::Stamp;

/// The first train is a usual bucket of a middling line, within these packets. Fewer can't build
/// a queue that shows.
const FIRST_PACKETS: RangeInclusive<f64> = 5.0..=32.0;
/// A first packet is given up on after this many seconds, and two round trips.
const UNANSWERED: f64 = 0.3;
/// A first search makes a request that seems lost this many times more, which outlasts a burst of
/// loss. A join would fare no better meanwhile, and a guess at the line costs far more than the wait.
const REPEATS: u8 = 10;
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
    /// What the first search found, on an empty line.
    first: Option<Capacity>,
    repeats: u8,
}

/// What a probe found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outcome {
    Capacity(Capacity),
    /// Whether the line had the room that a leave should have made.
    Room {
        is_free: bool,
        /// The share of the train that was lost.
        loss: f64,
    },
    Queue {
        /// At most this many seconds of a round trip were spent in queues.
        delay: f64,
        /// Whether two trains running found no room.
        is_full: bool,
        /// The share of the last train that was.
        loss: f64,
    },
    /// The edge sent no train, or none arrived.
    Unanswered,
    /// A channel was joined or left meanwhile, which may be all that the train showed.
    Disturbed,
}

struct Flight {
    probe: Probe,
    purpose: Purpose,
    asked: f64,
    stamps: Vec<Stamp>,
    /// Whether its last packet has come.
    ended: bool,
    /// When anything else last came from the edge since, to show that it got the request.
    heard: Option<f64>,
    /// How much that was, in packets.
    others: f64,
}

enum Purpose {
    Capacity(Search),
    Room {
        /// If there is no room, this many of the train's packets are too many for the line.
        excess: f64,
        /// The channels that it leaves room for.
        joined_bps: f64,
    },
    Queue {
        /// A train that loses more than this share found no room.
        full_loss: f64,
        /// Whether the train before it found none.
        is_second: bool,
    },
}

impl Prober {
    pub fn new(lines: Lines, token: u64) -> Self {
        Self {
            lines,
            token,
            flight: None,
            unsent: false,
            least_round_trip: None,
            first: None,
            repeats: 0,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.flight.is_some()
    }

    /// About what measuring the capacity again would cost, in bits. Beside channels it takes
    /// longer trains than on an empty line.
    pub fn cost_bits(&self) -> f64 {
        (2.0 * self.bucket() + 2.0 * FIRST_PACKETS.end()) * self.lines.packet_bits
    }

    /// Starts measuring the capacity of the line.
    pub fn measure_capacity(&mut self, now: f64, load: LineLoad) {
        let search = Search::new(self.lines, load);
        self.start(now, self.burst(self.first_packets()), Purpose::Capacity(search));
    }

    /// How much more than a line of this rate carries must be sent, for a queue to show.
    pub fn room_test_bits(&self, line_bps: f64) -> f64 {
        let bits = self.lines.packet_bits;
        self.bucket() * bits + 2.0 * P.standing_queue(line_bps, bits) * line_bps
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
        let seconds = self.room_test_bits(line_bps) / (leaving_bps - line_bps * P.margin).max(1.0);
        if seconds < within && room_bps > 0.0 && room_bps < 3.0 * leaving_bps {
            let rate = room_bps / bits;
            self.start(
                now,
                Train::even(rate * seconds, rate),
                Purpose::Room { excess: excess * room_bps / (line_bps + leaving_bps), joined_bps },
            );
        }
    }

    /// Starts timing a round trip, with a train that fits in any queue with `room_bits` to spare.
    /// The queue is full if two such trains lose over `full_loss`.
    pub fn check_queue(&mut self, now: f64, room_bits: f64, full_loss: f64) {
        let packets = (room_bits / self.lines.packet_bits).clamp(1.0, *FIRST_PACKETS.end());
        self.start(now, self.burst(packets), Purpose::Queue { full_loss, is_second: false });
    }

    /// Notes that a packet of the connection has come.
    pub fn on_unicast(&mut self, arrived: f64, bits: f64) {
        if let Some(flight) = &mut self.flight {
            flight.heard = Some(arrived);
            flight.others += bits / self.lines.packet_bits;
        }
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
        // Nothing authenticates the time of sending, and no packet is sent before it is asked for.
        let sent = Duration::from_micros(packet.sent_micros.into()).as_secs_f64();
        if is_next && packet.index < flight.probe.packets && sent <= arrived - flight.asked {
            flight.stamps.push(Stamp { index: packet.index, sent, arrived, others: flight.others });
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
            None => {
                // The train may be queued behind what else is still coming.
                let since = flight.heard.map_or(flight.asked + UNANSWERED, |at| {
                    at.min(flight.asked + 5.0 * UNANSWERED)
                });
                since + 2.0 * self.least_round_trip.unwrap_or(UNANSWERED / 2.0) + 2.0 * quiet
            }
            Some(last) if flight.ended => last.arrived,
            Some(last) => {
                let left = f64::from(flight.probe.packets - last.index);
                last.arrived + quiet + left * bits / flight.probe.rate_bps as f64
            }
        })
    }

    /// Ends the train if it is over, and returns the outcome unless another train follows.
    /// Channels now take `taken_bps`: more if leaves are slow, and less if they are fast.
    pub fn poll_outcome(&mut self, now: f64, taken_bps: RangeInclusive<f64>) -> Option<Outcome> {
        // A request that a packet prompted goes only now, as packets are handed over late.
        self.flight.iter_mut().filter(|_| self.unsent).for_each(|flight| flight.asked = now);
        self.deadline().filter(|deadline| now >= *deadline)?;
        let Flight { probe, purpose, asked, stamps, ended, heard, .. } = self.flight.take()?;
        let round_trip = stamps.first().map(|first| first.arrived - first.sent - asked);
        let least = round_trip.into_iter().chain(self.least_round_trip).reduce(f64::min);
        let known = std::mem::replace(&mut self.least_round_trip, least);
        // An edge with no unicast to spare answers with one packet.
        let declined = ended && probe.packets > 1 && stamps[stamps.len() - 1].index == 0;
        let loss = 1.0 - stamps.len() as f64 / f64::from(probe.packets);
        let is_lost = stamps.is_empty() && heard.is_none() && self.first.is_none();
        match (purpose, round_trip.zip(known)) {
            (Purpose::Capacity(search), _) if is_lost && self.repeats < REPEATS => {
                self.repeats += 1;
                self.start(now, self.train_of(probe), Purpose::Capacity(search));
                None
            }
            (Purpose::Capacity(search), _) if declined => {
                Some(search.conclude().map_or(Outcome::Unanswered, Outcome::Capacity))
            }
            (Purpose::Capacity(search), _) => self.search(now, search, probe, &stamps),
            (Purpose::Room { excess, joined_bps }, Some(_)) if !declined => {
                Some(match self.had_room(probe, excess, &stamps) {
                    Some(true) if *taken_bps.end() < joined_bps * (1.0 - P.margin) => {
                        Outcome::Disturbed
                    }
                    Some(false) if *taken_bps.start() > joined_bps * (1.0 + P.margin) => {
                        Outcome::Disturbed
                    }
                    Some(is_free) => Outcome::Room { is_free, loss },
                    None => Outcome::Unanswered,
                })
            }
            (Purpose::Queue { full_loss, is_second }, times)
                if heard.is_some() || times.is_some() =>
            {
                let is_full = !declined && probe.packets > 1 && loss > full_loss;
                // One spell of interference can take a whole train.
                if is_full && !is_second {
                    self.start(
                        now,
                        self.burst(probe.packets.into()),
                        Purpose::Queue { full_loss, is_second: true },
                    );
                    return None;
                }
                let delay = times
                    .map_or(f64::INFINITY, |(round_trip, least)| (round_trip - least).max(0.0));
                Some(Outcome::Queue { delay, is_full, loss: if declined { 0.0 } else { loss } })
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
        let last = self.train_of(probe);
        if let Some(next) = search.next(last, stamps, self.least_round_trip.unwrap_or(0.0)) {
            self.start(now, next, Purpose::Capacity(search));
            return None;
        }
        if let Some(again) = search.retry() {
            self.start(now, self.burst(self.first_packets()), Purpose::Capacity(again));
            return None;
        }
        let capacity = search.conclude();
        self.first = self.first.or(capacity);
        Some(capacity.map_or(Outcome::Unanswered, Outcome::Capacity))
    }

    fn bucket(&self) -> f64 {
        self.first.map_or(0.0, |first| first.bucket)
    }

    /// Whether a train ended as promptly as it began. It can't tell if the train's end was lost,
    /// except behind a policer, where loss is the only sign.
    fn had_room(&self, probe: Probe, excess: f64, stamps: &[Stamp]) -> Option<bool> {
        let lost = f64::from(probe.packets) - stamps.len() as f64;
        if self.first.is_some_and(|first| first.policed) {
            return Some(lost < excess / 4.0);
        }
        let line_bps = self.first.map_or(self.lines.fastest_bps, |first| first.bps);
        let packet_time = self.lines.packet_bits / line_bps;
        let own_delay = |stamp: &Stamp| stamp.arrived - stamp.sent - stamp.others * packet_time;
        let delay = |stamps: &[Stamp]| stamps.iter().map(own_delay).fold(f64::MAX, f64::min);
        let end = stamps.len().saturating_sub((excess / 3.0).ceil() as usize);
        let whole = stamps
            .last()
            .is_some_and(|last| f64::from(probe.packets - last.index) < excess / 3.0 + 1.0);
        let standing = P.standing_queue(line_bps, self.lines.packet_bits);
        let is_prompt = delay(&stamps[end..]) - delay(&stamps[..end.max(1)]) < standing * 0.75;
        (whole || !is_prompt).then_some(is_prompt)
    }

    fn train_of(&self, probe: Probe) -> Train {
        let rate = probe.rate_bps as f64 / self.lines.packet_bits;
        Train { packets: probe.packets.into(), head: probe.head.into(), rate }
    }

    fn burst(&self, packets: f64) -> Train {
        Train::even(packets, self.lines.burst_rate())
    }

    fn start(&mut self, now: f64, Train { packets, head, rate }: Train, purpose: Purpose) {
        let rate_bps = (rate * self.lines.packet_bits).max(self.lines.slowest_bps / 10.0) as u64;
        self.token = (self.token & !0xff) | (self.token.wrapping_add(1) & 0xff);
        let probe = Probe {
            token: self.token,
            packets: packets.ceil() as u32,
            rate_bps,
            head: head as u32,
        };
        self.flight = Some(Flight {
            probe,
            purpose,
            asked: now,
            stamps: Vec::new(),
            ended: false,
            heard: None,
            others: 0.0,
        });
        self.unsent = true;
    }

    fn first_packets(&self) -> f64 {
        let middling = (self.lines.slowest_bps * self.lines.fastest_bps).sqrt();
        (middling * USUAL_BUCKET / self.lines.packet_bits)
            .clamp(*FIRST_PACKETS.start(), *FIRST_PACKETS.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_that_claims_an_impossible_time_is_passed_over() {
        let mut prober = Prober::new(
            Lines {
                slowest_bps: 1e7,
                fastest_bps: 1e8,
                least_channel_bps: 1e6,
                packet_bits: 1e4,
                object_bits: 1e9,
            },
            7,
        );
        prober.check_queue(60.0, 0.0, 0.5);
        let token = prober.poll_request().unwrap().token;
        for (sent_micros, stamps) in [(u32::MAX, 0), (30_000, 0), (0, 1)] {
            prober.on_packet(60.02, &ProbePacket { token, index: 0, is_last: true, sent_micros });
            assert_eq!(prober.flight.as_ref().unwrap().stamps.len(), stamps);
        }
    }
}
