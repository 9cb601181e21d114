//! What a receiver asks its program to do.

use std::ffi::c_char;
use std::mem::offset_of;
use std::net::{IpAddr, SocketAddr};
use std::ptr;

use crate::arguments::{Growable, invalid};
use crate::event::Event;
use crate::status::Result;
use crate::title::Title;

/// An IP address and a port. This struct never grows.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Address {
    /// In network order. An IPv4 address has the first four.
    pub bytes: [u8; 16],
    /// 4 or 6.
    pub version: u16,
    /// In the machine's own order.
    pub port: u16,
}

/// One thing to do. Fields that its kind does not name are 0. What it points to lasts until the next
/// `tidecast_receiver_poll`.
#[repr(C)]
pub struct Action {
    /// `sizeof(tidecast_action)`.
    pub size: usize,
    /// What to do.
    pub kind: ActionKind,
    /// A generation's number, or for `OPEN` how many the title has.
    pub generation: u32,
    /// A time on your clock, in microseconds.
    pub until: u64,
    /// A place in the title.
    pub offset: u64,
    /// A datagram, block or row, or a connection's next bytes.
    pub bytes: *const u8,
    /// How many `bytes` or `sources` there are.
    pub length: usize,
    /// The addresses that a group's packets may come from.
    pub sources: *const Address,
    /// An edge's name in the DNS.
    pub host: *const c_char,
    /// What the name stands for.
    pub title: *const Title,
    /// What happened.
    pub event: *const Event,
    /// An edge, a relay, or a multicast group.
    pub address: Address,
    /// The number of a TCP connection. None is used twice.
    pub connection: u32,
}

/// The kinds of action. The numbers never change, and a kind that you don't know can be ignored.
#[repr(i32)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ActionKind {
    /// Wait for datagrams or a decode, but not past `until`. Pass in all that came, and poll again.
    Wait = 0,
    /// Send `bytes` as one UDP datagram to `address`, always from the same port. It may be dropped.
    Send = 1,
    /// Look `host` up, and give each of its addresses, with `address.port`, to
    /// `tidecast_receiver_add_edge`.
    Resolve = 2,
    /// Join the group `address` for these `sources`. If it is joined already they replace its sources,
    /// and those that stay must not be interrupted. A join that fails needs no answer.
    Join = 3,
    /// Leave the group `address`.
    Leave = 4,
    /// The `title` is known. Before the next poll, pass in what you hold of it, with
    /// `tidecast_receiver_hold_block` and `tidecast_receiver_hold_row`.
    Open = 5,
    /// Store `bytes`, which are one whole, proven block, at `offset`.
    Write = 6,
    /// Keep `bytes`, which are a row of at most 16,409 bytes, with the others of its `generation`.
    KeepRow = 7,
    /// Decode a `generation` on another thread, and then call `tidecast_receiver_decoded`.
    Decode = 8,
    /// Forget the rows of a `generation`. Sync its blocks first, or a power cut could cost them.
    DiscardRows = 9,
    /// Something has happened that needs no answer: see `event`.
    Event = 10,
    /// The download is complete, and its connections are closed.
    Done = 11,
    /// Begin a TCP `connection` to `address`, with no Nagle delay, and don't wait for it. Call
    /// `tidecast_receiver_tcp_connected` once it is made.
    TcpConnect = 12,
    /// Send `bytes` on a `connection`. They are few, so if its buffer is full, say that it has ended.
    TcpSend = 13,
    /// Close a `connection`. This comes for each, even if it has failed or ended.
    TcpClose = 14,
    /// Every block has been proven and handed over, so the copy can be used. `DONE` follows once the
    /// fleet has counted the download: mostly in a round trip, and always within 8 s.
    Verified = 15,
}

// SAFETY: integers and nullable pointers that fill whole words, and a kind that may be 0.
unsafe impl Growable for Action {
    const FIRST_SIZE: usize = offset_of!(Self, connection) + size_of::<u32>();
}

impl Action {
    pub(crate) fn of(kind: ActionKind) -> Self {
        Self {
            size: size_of::<Self>(),
            kind,
            generation: 0,
            until: 0,
            offset: 0,
            bytes: ptr::null(),
            length: 0,
            sources: ptr::null(),
            host: ptr::null(),
            title: ptr::null(),
            event: ptr::null(),
            address: Address::default(),
            connection: 0,
        }
    }

    pub(crate) fn with_bytes(kind: ActionKind, bytes: &[u8]) -> Self {
        Self { bytes: bytes.as_ptr(), length: bytes.len(), ..Self::of(kind) }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        let (bytes, version) = match address.ip() {
            IpAddr::V4(ip) => ((u128::from(ip.to_bits()) << 96).to_be_bytes(), 4),
            IpAddr::V6(ip) => (ip.octets(), 6),
        };
        Self { bytes, version, port: address.port() }
    }
}

impl Address {
    pub(crate) fn checked(&self, name: &str) -> Result<SocketAddr> {
        let [a, b, c, d, ..] = self.bytes;
        match self.version {
            4 => Ok(([a, b, c, d], self.port).into()),
            6 => Ok((IpAddr::from(self.bytes).to_canonical(), self.port).into()),
            other => Err(invalid(name, format!("has a `version` of {other}, and not 4 or 6"))),
        }
    }
}
