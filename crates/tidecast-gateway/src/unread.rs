//! Asks the kernel how many bytes a client has not read, with `sock_diag(7)`.
//!
//! A slow response would take minutes to fill a client's socket buffer, so waiting for a write to
//! block tells nothing. A client on this machine has its socket here, and that can be looked at too.

use std::net::{IpAddr, SocketAddr};

use rustix::net::netlink::SOCK_DIAG;
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, recv, send, socket_with,
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
/// The length of `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_LEN: u32 = 72;
/// Where `idiag_rqueue` is in an answer. `idiag_wqueue` follows it.
const QUEUES_OFFSET: usize = 72;

/// The two ends of a client's TCP connection.
#[derive(Clone, Copy)]
pub(crate) struct Ends {
    pub gateway: SocketAddr,
    pub client: SocketAddr,
}

impl Ends {
    /// The bytes that were written to the connection, and are known not to have been read.
    pub fn unread(&self) -> u64 {
        let unacknowledged = || queues(self.gateway, self.client).map_or(0, |[_, sending]| sending);
        // A delayed acknowledgement leaves bytes in the sender's queue that have been read.
        match queues(self.client, self.gateway) {
            Some([0, _]) => 0,
            Some([received, _]) => u64::from(received) + u64::from(unacknowledged()),
            None => unacknowledged().into(),
        }
    }
}

/// The bytes in a socket's receive queue and send queue, if it is on this machine.
fn queues(local: SocketAddr, remote: SocketAddr) -> Option<[u32; 2]> {
    let address = |end: SocketAddr| match end.ip().to_canonical() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let family = if local.ip().to_canonical().is_ipv4() {
        AddressFamily::INET
    } else {
        AddressFamily::INET6
    };
    let (sequence_and_process, any_state, any_interface, no_cookie) =
        ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    let request = [
        &REQUEST_LEN.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_process,
        &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &any_state,
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &address(local),
        &address(remote),
        &any_interface,
        &no_cookie,
    ];
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let kernel =
        socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(SOCK_DIAG)).ok()?;
    send(&kernel, &request.concat(), SendFlags::empty()).ok()?;
    let mut answer = [0; QUEUES_OFFSET + 8];
    recv(&kernel, &mut answer, RecvFlags::empty()).ok()?;
    // With no such connection, the answer is an error, or a socket that listens on that port.
    let is_it = answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes()
        && answer[22..24] == remote.port().to_be_bytes();
    let words = answer[QUEUES_OFFSET..].as_chunks().0;
    is_it.then(|| [0, 1].map(|at| u32::from_ne_bytes(words[at])))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn it_counts_what_a_local_client_has_not_read() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, from) = listener.accept().unwrap();
        let ends = Ends { gateway: server.local_addr().unwrap(), client: from };
        server.write_all(&[7; 1000]).unwrap();
        client.read_exact(&mut [0; 400]).unwrap();
        assert!([600, 1600].contains(&ends.unread()), "{}", ends.unread());
        client.read_exact(&mut [0; 600]).unwrap();
        assert_eq!(ends.unread(), 0);
        assert_eq!(queues(ends.gateway, "127.0.0.1:9".parse().unwrap()), None);
    }
}
