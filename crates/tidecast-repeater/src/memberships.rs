//! A worker's memberships on the upstream interface.
//!
//! Each flow has a socket of its own. No limit on a socket's groups or sources is then in the way,
//! each has a whole receive buffer, and closing it is the leave. The kernel joins upstream once,
//! however many workers ask.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use tidecast_amt::ip::Datagram;
use tidecast_amt::{Flow, Replicator};
use tidecast_udp::{Reader, options};

/// About 60 ms of the fastest ordinary layer.
const BUFFER: usize = 2 << 20;
const SOCKETS_PER_TICK: usize = 256;

pub(crate) struct Memberships {
    port: u16,
    interface: Option<u32>,
    /// By the number of the socket's descriptor.
    joined: BTreeMap<u64, (Flow, UdpSocket)>,
    unjoined: BTreeSet<Flow>,
    /// Why the last join failed, until that is taken.
    pub failure: Option<io::Error>,
    epoll: OwnedFd,
    reader: Reader,
}

impl Memberships {
    pub fn new(port: u16) -> io::Result<Self> {
        let (interface, joined, unjoined, failure, reader) = Default::default();
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        Ok(Self { port, interface, joined, unjoined, failure, epoll, reader })
    }

    /// It is readable when any flow has a packet.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }

    pub fn unjoined(&self) -> usize {
        self.unjoined.len()
    }

    /// Moves every flow if the interface is another, and tries again those that could not be joined.
    pub fn follow(&mut self, interface: Option<u32>) {
        if std::mem::replace(&mut self.interface, interface) != interface {
            self.unjoined.extend(std::mem::take(&mut self.joined).into_values().map(|it| it.0));
        }
        std::mem::take(&mut self.unjoined).into_iter().for_each(|flow| self.join(flow));
    }

    pub fn join(&mut self, flow: Flow) {
        if let Err(error) = self.open(flow) {
            self.failure = Some(error);
            self.unjoined.insert(flow);
        }
    }

    pub fn leave(&mut self, flow: Flow) {
        self.joined.retain(|_, (joined, _)| *joined != flow);
        self.unjoined.remove(&flow);
    }

    /// Hands over what has arrived, as far as there is room. The sockets take turns, so that an
    /// overload costs the fastest flows first.
    pub fn read_into(&mut self, replicator: &mut Replicator) -> io::Result<()> {
        let Self { port, joined, epoll, reader, .. } = self;
        let mut ready = Vec::with_capacity(SOCKETS_PER_TICK);
        epoll::wait(&*epoll, spare_capacity(&mut ready), Some(&Timespec::default()))?;
        while !ready.is_empty() {
            ready.retain(|event| {
                let (flow, socket) = &joined[&{ event.data }.u64()];
                // An error is one packet's, and the next tick reads on.
                let Some(Ok(Some(run))) = replicator.has_room().then(|| reader.read(socket)) else {
                    return false;
                };
                let (from, to) = (run.from, SocketAddr::new(flow.group, *port));
                // A console could send to the group from below, in an edge's name.
                if Some(run.interface) == self.interface {
                    for payload in run.packets {
                        replicator.receive(Datagram { from, to, payload }, run.age);
                    }
                }
                true
            });
        }
        Ok(())
    }

    fn open(&mut self, flow: Flow) -> io::Result<()> {
        let interface = self.interface.ok_or(rustix::io::Errno::NODEV)?;
        let group = SocketAddr::new(flow.group, self.port);
        let socket = tidecast_udp::bind_for_groups(group, BUFFER)?;
        options::join_source(&socket, interface, flow.group, flow.source)?;
        let key = socket.as_raw_fd() as u64;
        epoll::add(&self.epoll, &socket, epoll::EventData::new_u64(key), epoll::EventFlags::IN)?;
        self.joined.insert(key, (flow, socket));
        Ok(())
    }
}
