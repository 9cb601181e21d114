//! The TCP connections between nodes, so that a host which is late loses nothing.
//!
//! Every host dials the hosts of edges, and two of those share one connection, which the later one
//! dials. Acknowledgements then travel with the frames that go the other way.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tidecast_net::Waker;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::sleep;

use crate::Fabric;
use crate::frame::{Header, Kind, Party};
use crate::node::spawn;

/// Frames for a host that has left this much unread are dropped, and it counts them when it goes on.
const MAX_UNSENT_BYTES: usize = 1 << 30;
/// With this many frames unread, a node reads no more, and they wait with their senders.
const MAX_UNREAD_FRAMES: usize = 256;
const REDIAL: Duration = Duration::from_millis(200);

/// A node's ends of its connections. Dropping it closes them.
pub(in crate::node) struct Wires {
    outgoing: FxHashMap<usize, Outgoing>,
    incoming: mpsc::Receiver<(usize, Vec<u8>)>,
    /// The thread ends when this sender is dropped.
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

struct Outgoing {
    frames: mpsc::UnboundedSender<Unsent>,
    room: Arc<Semaphore>,
}

/// A frame in parts, which several hosts' frames may share.
struct Unsent {
    parts: Vec<Bytes>,
    room: OwnedSemaphorePermit,
}

/// The thread's side of the way to one host.
struct Wire {
    host: usize,
    unsent: mpsc::UnboundedReceiver<Unsent>,
    incoming: mpsc::Sender<(usize, Vec<u8>)>,
    switch: Waker,
}

impl Wires {
    /// Listens on `address` if this host has edges. `switch` is woken for each frame that comes.
    pub fn start(
        fabric: &Fabric,
        (me, address): (usize, SocketAddr),
        switch: &Waker,
    ) -> io::Result<Self> {
        let (received, incoming) = mpsc::channel(MAX_UNREAD_FRAMES);
        let mut wires = Self { outgoing: FxHashMap::default(), incoming, thread: None };
        let (hosts, edge_hosts) = (&fabric.placement.hosts, &fabric.placement.edge_hosts);
        if hosts.len() == 1 {
            return Ok(wires);
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let hello = Header::new(fabric.id, Kind::Peer, Party::Node(me as u32), 0).encode();
        let (has_edges, mut callers) = (edge_hosts.contains(&me), FxHashMap::default());
        for host in
            (0..hosts.len()).filter(|&it| it != me && (has_edges || edge_hosts.contains(&it)))
        {
            let (frames, unsent) = mpsc::unbounded_channel();
            let room = Arc::new(Semaphore::new(MAX_UNSENT_BYTES));
            wires.outgoing.insert(host, Outgoing { frames, room });
            let wire = Wire { host, unsent, incoming: received.clone(), switch: switch.clone() };
            if edge_hosts.contains(&host) && (host < me || !has_edges) {
                runtime.spawn(wire.dial(hosts[host], hello));
            } else {
                let (caller, calls) = mpsc::channel(1);
                callers.insert(host as u32, caller);
                runtime.spawn(wire.answer(calls));
            }
        }
        if !callers.is_empty() {
            let _context = runtime.enter();
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            runtime.spawn(accept(socket.listen(hosts.len() as u32)?, fabric.id, callers.into()));
        }
        let (stop, stopped) = oneshot::channel();
        wires.thread = Some((stop, spawn("fabric-wires", move || _ = runtime.block_on(stopped))?));
        Ok(wires)
    }

    /// Queues a frame. It waits for as long as the host can't be reached.
    pub fn send(&self, host: usize, parts: Vec<Bytes>) {
        let Some(Outgoing { frames, room }) = self.outgoing.get(&host) else { return };
        let length = u32::try_from(parts.iter().map(Bytes::len).sum::<usize>()).unwrap_or(u32::MAX);
        if let Ok(room) = Arc::clone(room).try_acquire_many_owned(length) {
            let _fails_only_once_stopped = frames.send(Unsent { parts, room });
        }
    }

    /// The next frame that has come, and its host.
    pub fn receive(&mut self) -> Option<(usize, Vec<u8>)> {
        self.incoming.try_recv().ok()
    }
}

impl Drop for Wires {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            let _has_said_why_it_panicked = thread.join();
        }
    }
}

/// Hands each connection to the wire of the host that it says it is from.
async fn accept(
    listener: TcpListener,
    fabric: u32,
    callers: Arc<FxHashMap<u32, mpsc::Sender<TcpStream>>>,
) {
    loop {
        let Ok((mut stream, _)) = listener.accept().await else {
            sleep(REDIAL).await;
            continue;
        };
        let callers = Arc::clone(&callers);
        tokio::spawn(async move {
            let mut hello = [0; Header::LEN];
            stream.read_exact(&mut hello).await.ok()?;
            let Party::Node(host) = Header::decode(&hello, fabric).ok()?.party else { return None };
            callers.get(&host)?.send(stream).await.ok()
        });
    }
}

impl Wire {
    async fn dial(mut self, address: SocketAddr, hello: [u8; Header::LEN]) {
        loop {
            if let Ok(mut stream) = TcpStream::connect(address).await
                && stream.write_all(&hello).await.is_ok()
            {
                let _the_host_has_gone = self.carry(stream).await;
            }
            sleep(REDIAL).await;
        }
    }

    async fn answer(mut self, mut calls: mpsc::Receiver<TcpStream>) {
        while let Some(stream) = calls.recv().await {
            let _the_host_has_gone = self.carry(stream).await;
        }
    }

    async fn carry(&mut self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.split();
        let Self { host, unsent, incoming, switch } = self;
        tokio::select! {
            result = read(reader, *host, incoming, switch) => result,
            result = write(writer, unsent) => result,
        }
    }
}

async fn read(
    reader: ReadHalf<'_>,
    host: usize,
    incoming: &mpsc::Sender<(usize, Vec<u8>)>,
    switch: &Waker,
) -> io::Result<()> {
    let mut reader = BufReader::new(reader);
    loop {
        let length = reader.read_u32_le().await? as usize;
        if length > MAX_UNSENT_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut frame = Vec::with_capacity(length);
        if (&mut reader).take(length as u64).read_to_end(&mut frame).await? < length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        incoming.send((host, frame)).await.map_err(io::Error::other)?;
        switch.wake();
    }
}

async fn write(
    mut writer: WriteHalf<'_>,
    unsent: &mut mpsc::UnboundedReceiver<Unsent>,
) -> io::Result<()> {
    while let Some(Unsent { parts, room }) = unsent.recv().await {
        let length = (room.num_permits() as u32).to_le_bytes();
        let parts = parts.iter().map(|part| IoSlice::new(part));
        let mut slices = Vec::from_iter([IoSlice::new(&length)].into_iter().chain(parts));
        let mut left = &mut slices[..];
        while !left.is_empty() {
            let written = writer.write_vectored(left).await?;
            IoSlice::advance_slices(&mut left, written);
        }
    }
    Ok(())
}
