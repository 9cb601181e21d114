//! UDP relays between edges, which add the delay between their sites, and where an `isolate` event cuts them apart.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

const MAX_DATAGRAM: usize = 65_535;
/// An edge dials from a few sockets, and from new ones after a restart.
const MAX_CALLERS: usize = 16;
/// An object fill comes in bursts far past a socket's default buffer.
const BUFFER_BYTES: usize = 4 << 20;
/// Datagrams on their way, past which more are lost.
const IN_FLIGHT: usize = 16_384;

/// Carries what one edge sends to one peer, and the replies.
pub(crate) struct Relay {
    pub address: SocketAddr,
    open: Arc<AtomicBool>,
}

impl Relay {
    /// Listens on a free port of `ip` until the runtime ends.
    pub fn start(
        runtime: &Handle,
        ip: IpAddr,
        peer: SocketAddr,
        delay: Duration,
    ) -> io::Result<Self> {
        let _context = runtime.enter();
        let front = bind(ip)?;
        let relay = Self { address: front.local_addr()?, open: Arc::new(AtomicBool::new(true)) };
        let (queue, in_flight) = mpsc::channel(IN_FLIGHT);
        let wire = Wire { open: relay.open.clone(), delay, queue };
        runtime.spawn(deliver(in_flight));
        runtime.spawn(async move {
            let Err(error) = forward(front, peer, wire).await;
            tracing::error!(%error, %peer, "a relay between edges failed");
        });
        Ok(relay)
    }

    /// A closed relay drops everything.
    pub fn set_open(&self, open: bool) {
        self.open.store(open, Ordering::Relaxed);
    }
}

/// The way between the two edges.
#[derive(Clone)]
struct Wire {
    open: Arc<AtomicBool>,
    delay: Duration,
    queue: mpsc::Sender<InFlight>,
}

/// A datagram, with when to send it, from which socket and to whom.
struct InFlight(Instant, Arc<UdpSocket>, SocketAddr, Vec<u8>);

impl Wire {
    /// A failed send is a lost packet, as on any network.
    async fn send(&self, via: &Arc<UdpSocket>, to: SocketAddr, datagram: &[u8]) {
        match (self.open.load(Ordering::Relaxed), self.delay) {
            (false, _) => {}
            (true, Duration::ZERO) => _ = via.send_to(datagram, to).await,
            (true, delay) => {
                _ = self.queue.try_send(InFlight(
                    Instant::now() + delay,
                    via.clone(),
                    to,
                    datagram.to_vec(),
                ));
            }
        }
    }
}

async fn deliver(mut in_flight: mpsc::Receiver<InFlight>) {
    while let Some(InFlight(due, via, to, datagram)) = in_flight.recv().await {
        sleep_until(due).await;
        let _ = via.send_to(&datagram, to).await;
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
    wire: Wire,
) -> io::Result<std::convert::Infallible> {
    let mut callers = VecDeque::<Caller>::new();
    let mut buffer = vec![0; MAX_DATAGRAM];
    loop {
        let (length, address) = front.recv_from(&mut buffer).await?;
        let known = callers.iter().position(|caller| caller.address == address);
        let caller = match known.and_then(|index| callers.remove(index)) {
            Some(caller) => caller,
            None => {
                let upstream = bind(front.local_addr()?.ip())?;
                let replies = reply(upstream.clone(), front.clone(), address, wire.clone());
                Caller { address, upstream, replies: tokio::spawn(replies).abort_handle() }
            }
        };
        wire.send(&caller.upstream, peer, &buffer[..length]).await;
        callers.push_front(caller);
        callers.drain(callers.len().min(MAX_CALLERS)..).for_each(|idlest| idlest.replies.abort());
    }
}

async fn reply(from: Arc<UdpSocket>, via: Arc<UdpSocket>, to: SocketAddr, wire: Wire) {
    let mut buffer = vec![0; MAX_DATAGRAM];
    while let Ok(length) = from.recv(&mut buffer).await {
        wire.send(&via, to, &buffer[..length]).await;
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[tokio::test]
    async fn a_datagram_and_its_reply_each_take_the_delay() {
        let (ip, delay) = (Ipv4Addr::LOCALHOST.into(), Duration::from_millis(30));
        let [caller, peer] = [(); 2].map(|()| bind(ip).unwrap());
        let relay =
            Relay::start(&Handle::current(), ip, peer.local_addr().unwrap(), delay).unwrap();
        let mut to = relay.address;
        for (sender, receiver) in [(&caller, &peer), (&peer, &caller)] {
            let sent = Instant::now();
            sender.send_to(b"ping", to).await.unwrap();
            (_, to) = receiver.recv_from(&mut [0; 4]).await.unwrap();
            assert!(sent.elapsed() >= delay);
        }
    }
}
