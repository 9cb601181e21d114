//! How a console asks an edge whether it would be admitted, without the cost of a handshake.
//!
//! Both datagrams are shaped like a long header of a reserved version (RFC 9000, section 15). An
//! answer is never longer than its probe, so it can't amplify an attack. Neither is authenticated.

use std::time::Duration;

use tidecast_wire::refusal::Refusal;

/// The shortest probe, which says nothing of its sender. Relays are asked with it.
pub const PROBE: &[u8] = b"\xc0\x1a\x1a\x1a\x1a\0\0tidecast/1?";
/// A probe that says more begins with this. An edge of 0.6 answers no longer form of the shortest. It takes this for a
/// key pass that has failed, and answers that as a probe.
const LONG_PROBE: &[u8] = b"\xc0\x1a\x1a\x1a\x1a\0\0k?tidecast/";
/// An answer has this, and then a byte of its own.
pub(crate) const STEM: &[u8] = PROBE.split_at(PROBE.len() - 1).0;

/// What a console says of itself in a probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Probe {
    /// Whether channels or a relay are bringing it blocks, so that it can do without a place.
    pub has_data: bool,
    /// Whether an edge that has no majority is keeping its connection.
    pub is_suspended: bool,
    /// Whether it has its turn in the queue already, and so is to be given no other.
    pub has_turn: bool,
    /// Whether it is a relay or a publisher, which a full edge admits. Only its hello can prove that.
    pub goes_first: bool,
    /// Whether it understands [`Availability::LinkBusy`].
    pub knows_busy_links: bool,
    /// How long it has queued. That is sent in whole seconds, up to about 18 hours.
    pub waited: Duration,
}

impl Probe {
    /// One that only tests the path to an edge.
    pub const OF_PATH: Self = Self {
        has_data: true,
        is_suspended: false,
        has_turn: true,
        goes_first: false,
        knows_busy_links: false,
        waited: Duration::ZERO,
    };

    /// What it says, for a datagram of another kind to carry.
    pub fn to_bytes(self) -> [u8; 3] {
        let flags = u8::from(self.has_data)
            | u8::from(self.is_suspended) << 1
            | u8::from(self.has_turn) << 2
            | u8::from(self.goes_first) << 3
            | u8::from(self.knows_busy_links) << 4;
        let [high, low] = u16::try_from(self.waited.as_secs()).unwrap_or(u16::MAX).to_be_bytes();
        [flags, high, low]
    }

    /// The reverse. Flags that this build doesn't know are ignored.
    pub fn from_bytes([flags, high, low]: [u8; 3]) -> Self {
        let [has_data, is_suspended, has_turn, goes_first, knows_busy_links] =
            [0, 1, 2, 3, 4].map(|bit| flags >> bit & 1 == 1);
        let waited = Duration::from_secs(u16::from_be_bytes([high, low]).into());
        Self { has_data, is_suspended, has_turn, goes_first, knows_busy_links, waited }
    }

    /// The datagram that asks.
    pub fn to_datagram(self) -> Vec<u8> {
        [LONG_PROBE, &self.to_bytes()].concat()
    }

    /// What a datagram says, if it is a probe. Bytes that a later version may add are ignored.
    pub fn from_datagram(datagram: &[u8]) -> Option<Self> {
        match datagram.strip_prefix(LONG_PROBE) {
            Some(said) => said.first_chunk().copied().map(Self::from_bytes),
            None => datagram.starts_with(PROBE).then(Self::default),
        }
    }
}

/// What an edge says of itself in answer to a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Availability {
    /// It takes new consoles.
    Open,
    /// It takes them, but has stopped hearing most of those that it has.
    Congested,
    /// It would refuse this console, for want of room. The
    /// console should wait this long to ask again, which is sent in whole seconds up to 127.
    Full(Duration),
    /// It has room, but the console's links have none for a handshake. The wait is sent in whole seconds up to 31.
    LinkBusy(Duration),
    /// It has no majority, and so can serve nobody.
    NoQuorum,
    /// It is being taken out of service.
    Draining,
}

impl Availability {
    /// The longest wait that an edge names, and that a console believes.
    pub const LONGEST_WAIT: Duration = Duration::from_secs(30);
    /// The longest that a console waits for having heard that an edge is out of service.
    pub const OUTAGE_WAIT: Duration = Duration::from_secs(2);
    const FULL: u8 = 0x80;
    const LINK_BUSY: u8 = 0x40;

    /// If the console is to queue, why, and how long it should wait to ask again.
    pub fn queueing(self) -> Option<(Refusal, Duration)> {
        match self {
            Self::Full(wait) => Some((Refusal::Overloaded, wait)),
            Self::LinkBusy(wait) => Some((Refusal::Congested, wait)),
            Self::Open | Self::Congested | Self::NoQuorum | Self::Draining => None,
        }
    }

    /// Why the edge is out of service, if it is.
    pub fn outage(self) -> Option<Refusal> {
        match self {
            Self::NoQuorum => Some(Refusal::NoQuorum),
            Self::Draining => Some(Refusal::Draining),
            Self::Open | Self::Congested | Self::Full(_) | Self::LinkBusy(_) => None,
        }
    }

    /// The datagram that says this in answer to a probe.
    pub fn to_answer(self) -> Vec<u8> {
        let byte = match self {
            Self::Open => b'!',
            Self::Congested => b'~',
            Self::Full(wait) => Self::FULL | wait.as_secs().min(127) as u8,
            Self::LinkBusy(wait) => Self::LINK_BUSY | wait.as_secs().min(31) as u8,
            Self::NoQuorum => b'-',
            Self::Draining => b'.',
        };
        [STEM, &[byte]].concat()
    }

    /// What a datagram says, if it is the answer to a probe.
    pub fn from_answer(datagram: &[u8]) -> Option<Self> {
        match *datagram.strip_prefix(STEM)? {
            [b'!'] => Some(Self::Open),
            [b'~'] => Some(Self::Congested),
            [b'-'] => Some(Self::NoQuorum),
            [b'.'] => Some(Self::Draining),
            [byte] if byte >= Self::FULL => {
                Some(Self::Full(Duration::from_secs((byte - Self::FULL).into())))
            }
            [byte] if byte & !31 == Self::LINK_BUSY => {
                Some(Self::LinkBusy(Duration::from_secs((byte & 31).into())))
            }
            _ => None,
        }
    }
}

/// Whether a datagram starts like a probe or an answer to one.
pub fn is_probe_or_answer(datagram: &[u8]) -> bool {
    datagram.starts_with(STEM) || datagram.starts_with(LONG_PROBE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_keeps_what_it_says_and_the_shortest_is_a_newcomers() {
        let probe = Probe {
            is_suspended: true,
            goes_first: true,
            waited: Duration::from_secs(900),
            ..Probe::OF_PATH
        };
        let longer = [probe.to_datagram(), vec![7; 9]].concat();
        assert_eq!(Probe::from_datagram(&longer), Some(probe));
        assert_eq!(Probe::from_datagram(PROBE), Some(Probe::default()));
    }

    #[test]
    fn no_answer_is_longer_than_the_shortest_probe_or_passes_for_one() {
        use Availability::*;
        let wait = Availability::LONGEST_WAIT;
        for said in [Open, Congested, Full(wait), LinkBusy(wait), NoQuorum, Draining] {
            let answer = said.to_answer();
            assert_eq!(Availability::from_answer(&answer), Some(said));
            assert!(answer.len() <= PROBE.len() && Probe::from_datagram(&answer).is_none());
        }
    }
}
