//! Notices when channels bring nothing, and works out the likeliest cause.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tidecast_net::MulticastPath;
use tidecast_wire::time::Time;

use crate::NoMulticast;

/// Longer than a slow gateway takes to join, or a standby to take over.
const PATIENCE: Duration = Duration::from_secs(3);
/// More multicast than a home's own chatter, and more unicast than could all be in small packets.
const EVIDENCE_BYTES: u64 = 30_000;

#[derive(Default)]
pub(crate) struct Diagnosis {
    /// The UDP payload of the title's channel packets.
    pub packet_len: usize,
    joined: BTreeSet<SocketAddr>,
    last_review: Time,
    /// All of this is since the last channel packet.
    silence: Silence,
}

#[derive(Default)]
struct Silence {
    /// The time spent joined to some group.
    lasted: Duration,
    /// The machine's count of multicast bytes when it began.
    counted: Option<u64>,
    unicast_bytes: u64,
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

    pub fn heard_channel(&mut self) {
        self.silence = Silence::default();
    }

    pub fn heard_unicast(&mut self, len: usize) {
        self.silence.unicast_bytes += len as u64;
        self.silence.largest_unicast = self.silence.largest_unicast.max(len);
    }

    /// Returns the cause once in each silence. `path` asks the system, which is done only then.
    pub fn review(&mut self, now: Time, path: impl Fn() -> MulticastPath) -> Option<NoMulticast> {
        let (elapsed, silence) =
            (now - std::mem::replace(&mut self.last_review, now), &mut self.silence);
        if self.joined.is_empty() || silence.reported {
            return None;
        }
        // A console that was asleep, or joined only just now, has not listened for all that time.
        silence.lasted += elapsed.min(PATIENCE / 6);
        if silence.lasted > PATIENCE / 3 && silence.counted.is_none() {
            silence.counted = Some(path().multicast_bytes);
        }
        // With unicast down too, multicast is not what is wrong.
        if silence.lasted < PATIENCE || silence.unicast_bytes < EVIDENCE_BYTES {
            return None;
        }
        silence.reported = true;
        let MulticastPath { interface, toward_edges, multicast_bytes } = path();
        let arrived = multicast_bytes.saturating_sub(silence.counted.unwrap_or(u64::MAX));
        Some(match (silence.refusal.take(), interface, toward_edges) {
            (Some(refusal), ..) => NoMulticast::JoinRefused(refusal),
            (_, Some(joined_on), Some(toward_edges)) if joined_on != toward_edges => {
                NoMulticast::WrongInterface { joined_on, toward_edges }
            }
            _ if silence.largest_unicast < self.packet_len => NoMulticast::PacketSize {
                channel: self.packet_len,
                largest: silence.largest_unicast,
            },
            _ if arrived > EVIDENCE_BYTES => {
                NoMulticast::Firewall { port: self.joined.first()?.port() }
            }
            _ => NoMulticast::NotDelivered,
        })
    }
}
