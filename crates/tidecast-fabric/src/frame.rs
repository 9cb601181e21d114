//! The datagrams that pass between a fabric node and the processes around it.
//!
//! A frame is a [`Header`] and a body. A body of packets is a count, a table of [`Entry`], and then the payloads in the
//! same order, so a node can gather one from buffers that many consoles share. Integers are little-endian. Times are
//! nanoseconds of the sender's `CLOCK_BOOTTIME`.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"TCF\x02";

/// The largest frame.
pub const MAX_FRAME: usize = 58_000;
/// The largest UDP payload in a 1,500-byte IPv4 packet.
pub const MAX_PAYLOAD: usize = 1472;
/// The most packets in one frame.
pub const MAX_PACKETS: usize = 256;
/// The most groups that one socket may ask for.
pub const MAX_GROUPS: usize = 256;
/// The most sources for one group, as on Linux.
pub const MAX_SOURCES: usize = 10;
/// The `party` of a console that will take any free line.
pub const ANY_LINE: u32 = u32::MAX;

/// The current time, as frames carry it.
pub fn nanos_now() -> u64 {
    tidecast_net::now().0.as_nanos() as u64
}

/// Why a frame was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// It is shorter or longer than it says.
    #[error("the frame's length does not match its contents")]
    Length,
    /// It is not from this fabric, or not in this version of the format.
    #[error("the frame is from another fabric or version")]
    Foreign,
    /// A field is out of range.
    #[error("the frame has an invalid {0}")]
    Invalid(&'static str),
}

/// What a frame's body holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Packets.
    Packets = 0,
    /// Everything that the socket has joined, as a list of [`Join`]. It also attaches the socket.
    Joins = 1,
    /// Nothing: the socket is closing.
    Goodbye = 2,
    /// Nothing: one node has dialled another.
    Peer = 3,
}

/// Who sent a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// A fabric node, by its host's index.
    Node(u32),
    /// A console, by its line or [`ANY_LINE`].
    Console(u32),
    /// One of an edge's unicast sockets.
    Edge {
        /// The edge's address on the fabric.
        address: Ipv4Addr,
        /// Which socket this is.
        shard: u8,
        /// How many the edge has.
        shards: u8,
    },
    /// An edge's multicast socket, by its source address.
    Sender(Ipv4Addr),
}

/// The start of every frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// The fabric's ID.
    pub fabric: u32,
    /// What follows.
    pub kind: Kind,
    /// Who sent it.
    pub party: Party,
    /// Drawn anew by each socket, and echoed by its node. It tells a restarted process from the one before.
    pub session: u64,
    /// How many packets were sent this way before, so that the receiver can count those that never came.
    pub sequence: u64,
    /// When it was sent.
    pub sent: u64,
    /// From a socket, the version of its joins. From a node, the latest that it has heard.
    pub joins_version: u32,
    /// Packets from the node that this socket has lost although it kept reading.
    pub overrun: u32,
    /// Packets from the node that this socket has lost while it was not being read.
    pub stalled: u32,
}

impl Header {
    /// Its encoded length.
    pub const LEN: usize = 52;

    /// A header for a frame sent now, with every count at zero.
    pub fn new(fabric: u32, kind: Kind, party: Party, session: u64) -> Self {
        Self {
            fabric,
            kind,
            party,
            session,
            sequence: 0,
            sent: nanos_now(),
            joins_version: 0,
            overrun: 0,
            stalled: 0,
        }
    }

    /// Its bytes.
    pub fn encode(&self) -> [u8; Self::LEN] {
        let (role, number, shard, shards) = match self.party {
            Party::Node(host) => (0, host, 0, 0),
            Party::Console(line) => (1, line, 0, 0),
            Party::Edge { address, shard, shards } => (2, address.to_bits(), shard, shards),
            Party::Sender(address) => (3, address.to_bits(), 0, 0),
        };
        let mut bytes = [0; Self::LEN];
        let mut out = &mut bytes[..];
        out.put_slice(&MAGIC);
        out.put_u32_le(self.fabric);
        out.put_slice(&[self.kind as u8, role, shard, shards]);
        out.put_u32_le(number);
        [self.session, self.sequence, self.sent]
            .into_iter()
            .for_each(|field| out.put_u64_le(field));
        [self.joins_version, self.overrun, self.stalled]
            .into_iter()
            .for_each(|field| out.put_u32_le(field));
        bytes
    }

    /// Reads the header of a frame, which must belong to `fabric`.
    pub fn decode(frame: &[u8], fabric: u32) -> Result<Self, Malformed> {
        let mut bytes = frame.get(..Self::LEN).ok_or(Malformed::Length)?;
        if bytes.get_u32_le().to_le_bytes() != MAGIC || bytes.get_u32_le() != fabric {
            return Err(Malformed::Foreign);
        }
        let [kind, role, shard, shards] = bytes.get_u32_le().to_le_bytes();
        let kinds = [Kind::Packets, Kind::Joins, Kind::Goodbye, Kind::Peer];
        let kind = *kinds.get(usize::from(kind)).ok_or(Malformed::Invalid("kind"))?;
        let number = bytes.get_u32_le();
        let party = match role {
            0 => Party::Node(number),
            1 => Party::Console(number),
            2 if shard < shards => Party::Edge { address: number.into(), shard, shards },
            3 => Party::Sender(number.into()),
            _ => return Err(Malformed::Invalid("sender")),
        };
        let [session, sequence, sent] = std::array::from_fn(|_| bytes.get_u64_le());
        let [joins_version, overrun, stalled] = std::array::from_fn(|_| bytes.get_u32_le());
        // Far beyond any real count or uptime, and low enough that sums of them can't overflow.
        if sequence.max(sent) >= 1 << 60 {
            return Err(Malformed::Invalid("sequence or time"));
        }
        Ok(Self { fabric, kind, party, session, sequence, sent, joins_version, overrun, stalled })
    }
}

/// One packet's row in a frame's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Toward a node, the destination. From a node, the source.
    pub address: SocketAddrV4,
    /// The group to which it was sent, if it is multicast.
    pub group: Option<Ipv4Addr>,
    /// From a node, when the packet arrived. Toward a node it is zero: the header's time stamps them all.
    pub arrived: u64,
    /// The payload's length.
    pub len: u16,
}

impl Entry {
    const LEN: usize = 20;
}

/// The count and table of a frame being built. The payloads follow it.
#[derive(Debug)]
pub struct Table {
    bytes: Vec<u8>,
    payload_bytes: usize,
}

impl Default for Table {
    fn default() -> Self {
        Self { bytes: vec![0; 2], payload_bytes: 0 }
    }
}

impl Table {
    /// How many packets it lists.
    pub fn count(&self) -> usize {
        self.bytes.len() / Entry::LEN
    }

    /// Adds a row, unless the frame is full.
    pub fn push(&mut self, entry: Entry) -> bool {
        let payload_bytes = self.payload_bytes + usize::from(entry.len);
        if self.count() == MAX_PACKETS
            || Header::LEN + self.bytes.len() + Entry::LEN + payload_bytes > MAX_FRAME
        {
            return false;
        }
        self.payload_bytes = payload_bytes;
        let mut row = [0; Entry::LEN];
        row[..8].copy_from_slice(&entry.arrived.to_le_bytes());
        row[8..12].copy_from_slice(&entry.address.ip().to_bits().to_le_bytes());
        row[12..14].copy_from_slice(&entry.address.port().to_le_bytes());
        row[14..16].copy_from_slice(&entry.len.to_le_bytes());
        row[16..].copy_from_slice(&entry.group.map_or(0, Ipv4Addr::to_bits).to_le_bytes());
        self.bytes.extend_from_slice(&row);
        let count = self.count() as u16;
        self.bytes[..2].copy_from_slice(&count.to_le_bytes());
        true
    }

    /// What goes between the header and the payloads.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Empties it for the next frame.
    pub fn clear(&mut self) {
        self.bytes.truncate(2);
        self.bytes.fill(0);
        self.payload_bytes = 0;
    }
}

/// A cursor over the packets of a checked frame. It holds no borrow, so payloads can be changed in place.
#[derive(Clone, Debug)]
pub struct Packets {
    rows: Range<usize>,
    payload: usize,
}

impl Packets {
    /// Checks a whole frame of [`Kind::Packets`].
    pub fn check(frame: &[u8]) -> Result<Self, Malformed> {
        let table = Header::LEN + 2;
        let count =
            usize::from(frame.get(Header::LEN..table).ok_or(Malformed::Length)?.get_u16_le());
        let payload = table + count * Entry::LEN;
        if payload > frame.len() {
            return Err(Malformed::Length);
        }
        let packets = Self { rows: table..payload, payload };
        let mut walk = packets.clone();
        while let Some((_, payload)) = walk.next(frame) {
            if payload.len() > MAX_PAYLOAD {
                return Err(Malformed::Invalid("packet length"));
            }
        }
        if walk.payload == frame.len() { Ok(packets) } else { Err(Malformed::Length) }
    }

    /// How many packets are left.
    pub fn remaining(&self) -> usize {
        self.rows.len() / Entry::LEN
    }

    /// The next packet of `frame`, which must be the one checked, and where its payload is.
    pub fn next(&mut self, frame: &[u8]) -> Option<(Entry, Range<usize>)> {
        let mut row = frame[self.rows.clone()].get(..Entry::LEN)?;
        self.rows.start += Entry::LEN;
        let arrived = row.get_u64_le();
        let address = SocketAddrV4::new(row.get_u32_le().into(), row.get_u16_le());
        let len = row.get_u16_le();
        let group = Some(Ipv4Addr::from(row.get_u32_le())).filter(Ipv4Addr::is_multicast);
        let entry = Entry { address, group, arrived, len };
        let start = self.payload;
        self.payload += usize::from(entry.len);
        Some((entry, start..self.payload))
    }
}

/// One group that a socket has joined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// Differs for each join that the socket makes, so a leave and rejoin can't pass for no change.
    pub serial: u32,
    /// The group.
    pub group: Ipv4Addr,
    /// The sources that it wants to hear, the most needed first. They may change under one serial.
    pub sources: Vec<Ipv4Addr>,
}

impl Join {
    /// Reads a whole frame of [`Kind::Joins`].
    pub fn decode_all(frame: &[u8]) -> Result<Vec<Self>, Malformed> {
        let body = frame.get(Header::LEN..).ok_or(Malformed::Length)?;
        let joins: Vec<Self> = postcard::from_bytes(body).map_err(|_| Malformed::Length)?;
        let valid = |join: &Self| {
            join.group.is_multicast()
                && join.sources.len() <= MAX_SOURCES
                && (1..join.sources.len()).all(|at| !join.sources[..at].contains(&join.sources[at]))
        };
        if joins.len() <= MAX_GROUPS && joins.iter().all(valid) {
            Ok(joins)
        } else {
            Err(Malformed::Invalid("join"))
        }
    }
}

/// Counts the packets that a sender numbered but that never came.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gaps {
    expected: u64,
}

impl Gaps {
    /// Notes a frame of `count` packets, and returns how many are missing just before it.
    pub fn note(&mut self, sequence: u64, count: usize) -> u64 {
        let missing = sequence.saturating_sub(self.expected);
        self.expected = self.expected.max(sequence + count as u64);
        missing
    }
}
