//! Works out the likeliest cause when channels bring nothing, or no edge answers.

use std::collections::BTreeSet;
use std::io;
use std::io::ErrorKind::{AddrNotAvailable, HostUnreachable, NetworkDown, NetworkUnreachable};
use std::net::SocketAddr;
use std::time::Duration;

use tidecast_net::{MulticastPath, SocketCounters};
use tidecast_wire::packet::SkipNotice;
use tidecast_wire::time::Time;

use crate::{Event, NoMulticast, Route, Wait};

/// Longer than a slow gateway takes to join, or a standby to take over.
const PATIENCE: Duration = Duration::from_secs(3);
/// Multicast comes back later than unicast after a cut, so unicast must have worked for as long as a join may take.
const UNICAST_LEAD: Duration = PATIENCE;
/// More multicast than a home's own chatter, and more unicast than could all be in small packets.
const EVIDENCE_BYTES: u64 = 30_000;
/// Sends that have all failed for this long are why no edge answers. It is time to try both families.
const ALL_SENDS_FAIL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Diagnosis {
    /// The UDP payload of the title's channel packets.
    pub packet_len: usize,
    joined: BTreeSet<SocketAddr>,
    /// Whether channels come through a repeater, so that native joins are only probes.
    is_repeated: bool,
    last_review: Time,
    /// All of this is since the last channel packet.
    silence: Silence,
    sends: SocketCounters,
    /// When the first send failed, of those since the last that did not.
    failing_since: Option<Time>,
}

#[derive(Default)]
struct Silence {
    /// The time spent joined to some group.
    lasted: Duration,
    /// The part of that time since unicast was seen to work.
    beside_unicast: Duration,
    /// The machine's count of multicast bytes when it began.
    counted: Option<u64>,
    /// By UDP, and by TCP, which shows nothing of the packet sizes that pass.
    unicast_bytes: u64,
    stream_bytes: u64,
    largest_unicast: usize,
    refusal: Option<String>,
    reported: bool,
}

impl Diagnosis {
    pub fn joined(&mut self, group: SocketAddr, outcome: io::Result<()>) {
        self.joined.insert(group);
        if let Err(error) = outcome {
            self.silence.refusal = Some(error.to_string());
        }
    }

    pub fn left(&mut self, group: SocketAddr) {
        self.joined.remove(&group);
    }

    /// Takes the socket's counters after each send.
    pub fn sent(&mut self, now: Time, counters: SocketCounters) {
        let has_failed = counters.send_failures > self.sends.send_failures;
        self.failing_since = has_failed.then(|| self.failing_since.unwrap_or(now));
        self.sends = counters;
    }

    /// Puts the blame on the console's own system, if that is where its packets stop.
    pub fn explain(&self, now: Time, event: Event) -> Event {
        let is_local = self.failing_since.is_some_and(|since| now - since >= ALL_SENDS_FAIL);
        if !is_local || !matches!(event, Event::Waiting(Wait::NoAnswer { .. })) {
            return event;
        }
        let error = self.sends.last_send_error;
        Event::Waiting(match io::Error::from_raw_os_error(error).kind() {
            NetworkUnreachable | HostUnreachable | NetworkDown | AddrNotAvailable => Wait::NoRoute,
            _ => Wait::SendsRefused(error),
        })
    }

    pub fn rerouted(&mut self, route: Route) {
        (self.is_repeated, self.silence) = (route != Route::Native, Silence::default());
    }

    pub fn heard_channel(&mut self, datagram: &[u8]) {
        // A notice is small, and passes where the path's MTU stops every packet.
        if SkipNotice::decode(datagram).is_none() {
            self.silence = Silence::default();
        }
    }

    pub fn heard_unicast(&mut self, len: usize) {
        self.silence.unicast_bytes += len as u64;
        self.silence.largest_unicast = self.silence.largest_unicast.max(len);
    }

    pub fn heard_stream(&mut self, len: usize) {
        self.silence.stream_bytes += len as u64;
    }

    /// Returns the cause once in each silence. `path` asks the system, which is done only then.
    pub fn review(&mut self, now: Time, path: impl Fn() -> MulticastPath) -> Option<NoMulticast> {
        let (elapsed, silence) =
            (now - std::mem::replace(&mut self.last_review, now), &mut self.silence);
        if self.joined.is_empty() || silence.reported || self.is_repeated {
            return None;
        }
        // A console that was asleep, or joined only just now, has not listened for all that time.
        silence.lasted += elapsed.min(PATIENCE / 6);
        if silence.lasted > PATIENCE / 3 && silence.counted.is_none() {
            silence.counted = Some(path().multicast_bytes);
        }
        // With unicast down too, multicast is not what is wrong.
        if silence.unicast_bytes.max(silence.stream_bytes) >= EVIDENCE_BYTES {
            silence.beside_unicast += elapsed.min(PATIENCE / 6);
        }
        if silence.lasted < PATIENCE || silence.beside_unicast < UNICAST_LEAD {
            return None;
        }
        silence.reported = true;
        let MulticastPath { interface, toward_edges, multicast_bytes, joins_name_no_source } =
            path();
        let arrived = multicast_bytes.saturating_sub(silence.counted.unwrap_or(u64::MAX));
        Some(match (silence.refusal.take(), interface, toward_edges) {
            (Some(refusal), ..) => NoMulticast::JoinRefused(refusal),
            (_, Some(joined_on), Some(toward_edges)) if joined_on != toward_edges => {
                NoMulticast::WrongInterface { joined_on, toward_edges }
            }
            (_, Some(interface), _) if joins_name_no_source => NoMulticast::OldQuerier(interface),
            _ if silence.largest_unicast < self.packet_len
                && silence.unicast_bytes > silence.stream_bytes =>
            {
                NoMulticast::PacketSize {
                    channel: self.packet_len,
                    largest: silence.largest_unicast,
                }
            }
            _ if arrived > EVIDENCE_BYTES => {
                NoMulticast::Firewall { port: self.joined.first()?.port() }
            }
            _ => NoMulticast::NotDelivered,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second in which a cause is given, and that cause, if `hear` runs from the tenth on.
    fn cause(hear: fn(&mut Diagnosis)) -> Option<(u64, NoMulticast)> {
        let mut diagnosis = Diagnosis { packet_len: 1400, ..Diagnosis::default() };
        diagnosis.joined(([232, 0, 0, 1], 4434).into(), Ok(()));
        (0..60_000).step_by(100).find_map(|millis| {
            if millis >= 10_000 {
                (0..100).for_each(|_| hear(&mut diagnosis));
            }
            let cause = diagnosis.review(Time(Duration::from_millis(millis)), Default::default);
            Some((millis / 1000, cause?))
        })
    }

    #[test]
    fn tcp_shows_that_unicast_works_and_nothing_of_packet_sizes() {
        let by_relay = cause(|it| (it.heard_stream(5000), it.heard_unicast(400)).0);
        assert_eq!(by_relay, Some((12, NoMulticast::NotDelivered)));
        let too_large = NoMulticast::PacketSize { channel: 1400, largest: 1200 };
        assert_eq!(cause(|it| it.heard_unicast(1200)), Some((12, too_large)));
        assert_eq!(cause(|_| {}), None);
    }
}
