//! Carries the datagrams of consoles whose homes block UDP.
//!
//! A shard gets them from its socket like any others, so such a console is checked, limited and
//! counted by the same code. Its address has its own IP, and the tunnel's number as its flow label,
//! which no address from the kernel has.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, UPGRADE};
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tidecast_net::{Datagram, Socket, SocketCounters, Transport, Waker, now};
use tidecast_quic::Availability;
use tidecast_sender::shard_of;
use tidecast_wire::https::{TUNNEL, put_datagram, take_datagram};
use tidecast_wire::key_pass;
use tidecast_wire::time::Time;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;

use super::send_queue::{FIRST_WINDOW, SendQueue, TcpCounters};
use super::{HttpsLimits, HttpsServer, Peer, lock};

/// Datagrams that may wait for each shard, and batches of them for each tunnel. More are lost.
const WAITING: (usize, usize) = (4096, 32);
/// A console that waits for a release sends something twice in this long.
const IDLE: Duration = Duration::from_secs(60);
const READ_BYTES: usize = 2048;
/// Tunnels that may be open beyond the limit on consoles, so that a shard can tell those that it is
/// full. As many again may be open past the limits on TCP, and are told so here.
pub(crate) const MARGIN: u64 = 256;
/// The seconds that such a console is told to wait, and how long it has to read that and to show its key pass.
const REFUSAL: (Range<u64>, Duration) = (3..9, Duration::from_secs(2));

type Arrival = (Time, SocketAddr, Vec<u8>);
type Outlets = Arc<Mutex<HashMap<SocketAddr, Outlet>>>;

/// The way into one tunnel.
struct Outlet {
    batches: mpsc::Sender<Vec<u8>>,
    /// The most bytes that QUIC may have in flight there.
    window: Arc<AtomicU64>,
}

struct Tunnels {
    opened: AtomicU32,
    outlets: Outlets,
    shards: Vec<(Sender<Arrival>, Waker)>,
}

/// A shard's socket, with its share of the tunnels.
struct Tunnelled {
    udp: Box<dyn Transport>,
    arrivals: Receiver<Arrival>,
    outlets: Outlets,
}

/// Accepts tunnels at `addresses`, and joins them to the shards' sockets.
pub(crate) fn start(
    (addresses, sockets): (impl IntoIterator<Item = SocketAddr>, Vec<Socket>),
    settings: (rustls::ServerConfig, HttpsLimits),
) -> io::Result<(HttpsServer, Vec<Socket>)> {
    let (outlets, mut shards) = (Outlets::default(), Vec::new());
    let join = |socket: Socket| {
        let (queue, arrivals) = crossbeam_channel::bounded(WAITING.0);
        shards.push((queue, socket.waker()));
        socket.wrap(|udp| Tunnelled { udp, arrivals, outlets: outlets.clone() })
    };
    let sockets = sockets.into_iter().map(join).collect();
    let tunnels = Arc::new(Tunnels { opened: 0.into(), outlets, shards });
    let answer = move |request, peer| std::future::ready(tunnels.clone().answer(request, peer));
    Ok((HttpsServer::start(addresses, settings, answer)?, sockets))
}

impl Tunnels {
    fn answer(self: Arc<Self>, request: Request<Incoming>, peer: Arc<Peer>) -> Response<String> {
        let (path, protocol) = TUNNEL;
        let is_for_tunnel = request.uri().path() == path
            && request.headers().get(UPGRADE).is_some_and(|it| it == protocol);
        let response = match is_for_tunnel {
            true => {
                tokio::spawn(self.carry(request, peer));
                let response = Response::builder().status(StatusCode::SWITCHING_PROTOCOLS);
                response.header(CONNECTION, "upgrade").header(UPGRADE, protocol)
            }
            false => Response::builder().status(StatusCode::NOT_FOUND),
        };
        response.body(String::new()).expect("its fields are valid")
    }

    async fn carry(self: Arc<Self>, request: Request<Incoming>, peer: Arc<Peer>) {
        let Ok(stream) = hyper::upgrade::on(request).await else { return };
        let parts = stream.downcast::<TokioIo<TlsStream<TcpStream>>>().expect("the server made it");
        let socket = parts.io.inner().as_raw_fd();
        let (reader, mut writer) = tokio::io::split(parts.io.into_inner());
        let mut reader = AsyncReadExt::chain(&parts.read_buf[..], reader);
        let number = self.opened.fetch_add(1, Relaxed).max(1);
        let ip = match peer.address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let address = SocketAddrV6::new(ip, peer.address.port(), number, 0).into();
        let (outlet, mut batches) = mpsc::channel(WAITING.1);
        if peer.is_refused {
            let (mut full, wait) = (Vec::new(), Duration::from_secs(rand::random_range(REFUSAL.0)));
            put_datagram(&mut full, &Availability::Full(wait).to_answer());
            outlet.try_send(full).expect("the channel is new");
        }
        let window = Arc::new(AtomicU64::new(FIRST_WINDOW));
        lock(&self.outlets).insert(address, Outlet { batches: outlet, window: window.clone() });

        let up = async {
            let mut bytes = Vec::with_capacity(READ_BYTES);
            while let Ok(Ok(1..)) = timeout(IDLE, reader.read_buf(&mut bytes)).await {
                let mut rest = &bytes[..];
                while let Some(datagram) = take_datagram(&mut rest) {
                    if peer.is_refused && !key_pass::is_request(datagram) {
                        continue;
                    }
                    // A connection may have begun by UDP, or in another tunnel.
                    let shard = shard_of(datagram, self.shards.len());
                    let (queue, waker) =
                        &self.shards[shard.unwrap_or(number as usize % self.shards.len())];
                    let _lost_if_full = queue.try_send((now(), address, datagram.to_vec()));
                    waker.wake();
                }
                bytes.drain(..bytes.len() - rest.len());
                // No console sends a datagram of this size.
                if bytes.len() >= READ_BYTES {
                    break;
                }
            }
        };
        let down = async {
            let mut queue = SendQueue::default();
            while let Some(batch) = batches.recv().await
                && writer.write_all(&batch).await.is_ok()
                && writer.flush().await.is_ok()
            {
                window.store(queue.window(now(), TcpCounters::of(socket)), Relaxed);
            }
        };
        tokio::select! {
            () = up => {},
            () = down => {},
            () = sleep(REFUSAL.1), if peer.is_refused => {},
        }
        lock(&self.outlets).remove(&address);
    }
}

impl Transport for Tunnelled {
    fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize) {
        if !is_tunnel(to) {
            return self.udp.send(to, packets, segment_size);
        }
        let mut batch =
            Vec::with_capacity(packets.len() + 2 * packets.len().div_ceil(segment_size));
        packets.chunks(segment_size).for_each(|packet| put_datagram(&mut batch, packet));
        lock(&self.outlets).get(&to).map(|outlet| outlet.batches.try_send(batch));
    }

    fn send_window(&self, to: SocketAddr) -> Option<u64> {
        is_tunnel(to).then(|| Some(lock(&self.outlets).get(&to)?.window.load(Relaxed)))?
    }

    fn receive(
        &mut self,
        waker: &Waker,
        deadline: Time,
        each: &mut dyn FnMut(Datagram<'_>),
    ) -> io::Result<bool> {
        let is_behind = self.udp.receive(waker, deadline, each)?;
        for (arrived, from, mut bytes) in self.arrivals.try_iter().take(WAITING.0) {
            each(Datagram { from, multicast: false, arrived, bytes: &mut bytes });
        }
        Ok(is_behind)
    }

    fn join(&mut self, group: SocketAddr, sources: &[IpAddr]) -> io::Result<()> {
        self.udp.join(group, sources)
    }

    fn leave(&mut self, group: SocketAddr) {
        self.udp.leave(group);
    }

    fn counters(&self) -> SocketCounters {
        self.udp.counters()
    }
}

fn is_tunnel(address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V6(address) if address.flowinfo() != 0)
}
