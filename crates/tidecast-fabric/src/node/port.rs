//! Frames to and from the sockets of edges and consoles on this host.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use crate::frame::{Gaps, Header, Kind, MAX_PACKETS, Party, Table};
use nix::sys::socket::{setsockopt, sockopt};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, recvfrom, sendmsg_addr};

use crate::Health;

const SOCKET_BUFFER: usize = 4 << 20;

/// A socket that sends frames, and hears from the kernel which of their receivers have gone.
pub(super) struct Port {
    socket: UdpSocket,
    fabric: u32,
    host: u32,
    pub health: Health,
}

/// The way to one attached socket.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outlet {
    pub address: SocketAddr,
    pub session: u64,
    pub joins_version: u32,
    sequence: u64,
}

impl Outlet {
    pub fn new(address: SocketAddr, header: &Header) -> Self {
        Self { address, session: header.session, joins_version: header.joins_version, sequence: 0 }
    }
}

impl Port {
    pub fn open(fabric: u32, host: usize) -> io::Result<Self> {
        let socket = tidecast_net::udp::bind((Ipv4Addr::LOCALHOST, 0).into(), SOCKET_BUFFER)?;
        setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
        Ok(Self { socket, fabric, host: host as u32, health: Health::default() })
    }

    /// Sends one frame. If that fails, the receiver reports the gap like any other.
    pub fn send<'a>(
        &mut self,
        outlet: &mut Outlet,
        table: &Table,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) {
        let header =
            Header::new(self.fabric, Kind::Packets, Party::Node(self.host), outlet.session);
        let header =
            Header { sequence: outlet.sequence, joins_version: outlet.joins_version, ..header }
                .encode();
        let mut parts = [IoSlice::new(&header); MAX_PACKETS + 2];
        parts[1] = IoSlice::new(table.as_bytes());
        let count = 2 + parts[2..]
            .iter_mut()
            .zip(payloads)
            .map(|(part, bytes)| *part = IoSlice::new(bytes))
            .count();
        let send = || {
            let mut control = SendAncillaryBuffer::default();
            sendmsg_addr(
                &self.socket,
                &outlet.address,
                &parts[..count],
                &mut control,
                SendFlags::empty(),
            )
        };
        // A refusal is news of an earlier frame, to someone else, and this one has not gone yet.
        while send() == Err(Errno::CONNREFUSED) {}
        outlet.sequence += table.count() as u64;
        self.health.packets += table.count() as u64;
    }

    /// An address at which a frame found the port closed.
    pub fn next_closed(&self) -> Option<SocketAddr> {
        let (_, _, address) = recvfrom(&self.socket, &mut [0; 0], RecvFlags::ERRQUEUE).ok()?;
        address?.try_into().ok()
    }
}

/// The account of what was lost between this node and one attached socket, both ways.
#[derive(Debug, Default)]
pub(super) struct Losses {
    gaps: Gaps,
    overrun: u32,
    stalled: u32,
}

impl Losses {
    /// Returns the unplanned drops that this frame shows.
    pub fn note(&mut self, header: &Header, packets: usize, health: &mut Health) -> u64 {
        let missing = self.gaps.note(header.sequence, packets);
        let overrun = u64::from(header.overrun.saturating_sub(self.overrun));
        health.packets += packets as u64;
        health.unplanned_drops = health.unplanned_drops.saturating_add(missing + overrun);
        health.stalled_drops += u64::from(header.stalled.saturating_sub(self.stalled));
        self.overrun = self.overrun.max(header.overrun);
        self.stalled = self.stalled.max(header.stalled);
        missing + overrun
    }
}
