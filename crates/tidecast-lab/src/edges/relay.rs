//! UDP relays between edges, which is where an `isolate` event cuts them apart.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

const MAX_DATAGRAM: usize = 65_535;
/// An edge dials from a few sockets, and from new ones after a restart.
const MAX_CALLERS: usize = 16;
/// An object fill comes in bursts far past a socket's default buffer.
const BUFFER_BYTES: usize = 4 << 20;

/// Carries what one edge sends to one peer, and the replies.
pub(crate) struct Relay {
    pub address: SocketAddr,
    open: Arc<AtomicBool>,
}

impl Relay {
    /// Listens on a free port of `ip` until the runtime ends.
    pub fn start(runtime: &Handle, ip: IpAddr, peer: SocketAddr) -> io::Result<Self> {
        let _context = runtime.enter();
        let front = bind(ip)?;
        let relay = Self { address: front.local_addr()?, open: Arc::new(AtomicBool::new(true)) };
        let open = relay.open.clone();
        runtime.spawn(async move {
            let Err(error) = forward(front, peer, open).await;
            tracing::error!(%error, %peer, "a relay between edges failed");
        });
        Ok(relay)
    }

    /// A closed relay drops everything.
    pub fn set_open(&self, open: bool) {
        self.open.store(open, Ordering::Relaxed);
    }
}

struct Caller {
    address: SocketAddr,
    upstream: Arc<UdpSocket>,
    replies: AbortHandle,
}

fn bind(ip: IpAddr) -> io::Result<Arc<UdpSocket>> {
    let socket = std::net::UdpSocket::bind((ip, 0))?;
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, BUFFER_BYTES)?;
    UdpSocket::from_std(socket).map(Arc::new)
}

async fn forward(
    front: Arc<UdpSocket>,
    peer: SocketAddr,
    open: Arc<AtomicBool>,
) -> io::Result<std::convert::Infallible> {
    let mut callers = VecDeque::<Caller>::new();
    let mut buffer = vec![0; MAX_DATAGRAM];
    loop {
        let (length, address) = front.recv_from(&mut buffer).await?;
        if !open.load(Ordering::Relaxed) {
            continue;
        }
        let known = callers.iter().position(|caller| caller.address == address);
        let caller = match known.and_then(|index| callers.remove(index)) {
            Some(caller) => caller,
            None => {
                let upstream = bind(front.local_addr()?.ip())?;
                let replies = reply(upstream.clone(), front.clone(), address, open.clone());
                Caller { address, upstream, replies: tokio::spawn(replies).abort_handle() }
            }
        };
        // A failed send is a lost packet, as on any network.
        let _ = caller.upstream.send_to(&buffer[..length], peer).await;
        callers.push_front(caller);
        callers.drain(callers.len().min(MAX_CALLERS)..).for_each(|idlest| idlest.replies.abort());
    }
}

async fn reply(from: Arc<UdpSocket>, via: Arc<UdpSocket>, to: SocketAddr, open: Arc<AtomicBool>) {
    let mut buffer = vec![0; MAX_DATAGRAM];
    while let Ok(length) = from.recv(&mut buffer).await {
        if open.load(Ordering::Relaxed) {
            let _ = via.send_to(&buffer[..length], to).await;
        }
    }
}
