//! Source-specific memberships, spread over as many sockets as the kernel's limits call for.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use super::{SOCKET_BUFFER, options, wildcard};
use crate::udp;
use crate::wait::MAX_WATCHED;

/// One place in a wait is for the unicast socket.
const MAX_SOCKETS: usize = MAX_WATCHED - 1;

pub(super) struct Groups {
    interface: u32,
    pub(super) sockets: Vec<GroupSocket>,
}

pub(super) struct GroupSocket {
    pub(super) socket: UdpSocket,
    pub(super) joined: Vec<IpAddr>,
    bound: SocketAddr,
}

impl Groups {
    pub(super) fn new(interface: u32) -> Self {
        Self { interface, sockets: Vec::new() }
    }

    pub(super) fn join(&mut self, group: SocketAddr, sources: &[IpAddr]) -> io::Result<()> {
        self.leave(group);
        let bound = wildcard(group, group.port());
        // A socket takes 20 groups unless the system says otherwise, and only trying tells when it is full.
        for socket in self.sockets.iter_mut().filter(|socket| socket.bound == bound) {
            match socket.join(self.interface, group.ip(), sources) {
                Err(error)
                    if matches!(error.raw_os_error(), Some(libc::ENOBUFS | libc::ENOMEM)) => {}
                outcome => return outcome,
            }
        }
        if self.sockets.len() == MAX_SOCKETS {
            return Err(io::Error::new(io::ErrorKind::QuotaExceeded, "too many groups are joined"));
        }
        let mut socket = GroupSocket::bind(bound)?;
        socket.join(self.interface, group.ip(), sources)?;
        self.sockets.push(socket);
        Ok(())
    }

    pub(super) fn leave(&mut self, group: SocketAddr) {
        for socket in self.sockets.iter_mut().filter(|socket| socket.bound.port() == group.port()) {
            if let Some(index) = socket.joined.iter().position(|&joined| joined == group.ip()) {
                socket.joined.swap_remove(index);
                // This fails only if the interface has gone, and the membership with it.
                let _ = options::leave_group(&socket.socket, self.interface, group.ip());
            }
        }
        self.sockets.retain(|socket| !socket.joined.is_empty());
    }
}

impl GroupSocket {
    fn bind(bound: SocketAddr) -> io::Result<Self> {
        let socket = udp::open(bound, SOCKET_BUFFER)?;
        // Every console on this machine listens on the groups' one port.
        socket.set_reuse_address(true)?;
        if bound.is_ipv6() {
            socket.set_only_v6(true)?;
        }
        options::receive_own_groups(&socket, bound.ip())?;
        options::receive_stamped_batches(&socket)?;
        udp::bind_to(&socket, bound)?;
        Ok(Self { socket: socket.into(), joined: Vec::new(), bound })
    }

    /// Joins for every source or for none.
    fn join(&mut self, interface: u32, group: IpAddr, sources: &[IpAddr]) -> io::Result<()> {
        let outcome = sources
            .iter()
            .try_for_each(|&source| options::join_source(&self.socket, interface, group, source));
        match outcome {
            Ok(()) => self.joined.push(group),
            Err(_) => drop(options::leave_group(&self.socket, interface, group)),
        }
        outcome
    }
}
