//! A client's TLS connections. Each has a thread, which connects, encrypts and decrypts.

use std::collections::BTreeMap;
use std::io::{self, BufRead, IoSlice, Write};
use std::iter;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::net::sockopt::set_tcp_user_timeout;
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType, sendmsg};
use rustls::{ClientConfig, ClientConnection};
use tidecast_net::Waker;
use tidecast_receiver::{Client, StreamCommand, StreamId};
use tidecast_threads::{Stack, spawn};

/// How long a connection may take to open, or leave its bytes unacknowledged.
const PATIENCE: Duration = Duration::from_secs(8);
/// A thread hands over up to about this much at once, and this many of those may wait.
const BATCH: (usize, usize) = (256 << 10, 8);
/// How long a download that has ended waits for its last report to be sent.
const LINGER: Duration = Duration::from_millis(100);

pub(crate) struct Streams {
    /// Whether the last one could not be started.
    pub lacks_thread: bool,
    /// Wakes the thread that owns this.
    waker: Waker,
    open: BTreeMap<StreamId, Stream>,
    failures: (Sender<Failure>, Receiver<Failure>),
}

/// A server, and why its stream failed.
type Failure = (SocketAddr, io::Error);

struct Stream {
    sent: Sender<Vec<u8>>,
    waker: Waker,
    received: Receiver<Vec<u8>>,
}

/// The other end of a [`Stream`], on its thread.
struct Pump {
    sent: Receiver<Vec<u8>>,
    own_waker: Waker,
    received: SyncSender<Vec<u8>>,
    owners_waker: Waker,
}

impl Streams {
    pub fn new(waker: Waker) -> Self {
        Self { lacks_thread: false, waker, open: BTreeMap::new(), failures: mpsc::channel() }
    }

    pub fn take_failures(&mut self) -> impl Iterator<Item = Failure> {
        self.failures.1.try_iter()
    }

    /// Returns the stream if it could not be opened.
    pub fn obey(&mut self, command: StreamCommand) -> Result<(), StreamId> {
        match command {
            StreamCommand::Open(id, to, tls, name) => {
                let stream = self.connect(to, *tls, name);
                self.lacks_thread =
                    stream.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
                self.open.insert(id, stream.map_err(|_| id)?);
            }
            // One that has ended says so when it is read.
            StreamCommand::Send(id, bytes) => {
                if let Some(stream) = self.open.get(&id).filter(|it| it.sent.send(bytes).is_ok()) {
                    stream.waker.wake();
                }
            }
            StreamCommand::Close(id) => drop(self.open.remove(&id).map(Stream::close)),
        }
        Ok(())
    }

    /// Hands over a bounded amount of what has arrived. A stream that has just connected gives no
    /// bytes, and one that has ended gives `None`.
    pub fn receive(&mut self, each: &mut dyn FnMut(StreamId, Option<&[u8]>)) {
        self.open.retain(|&id, stream| {
            for _ in 0..=BATCH.1 {
                match stream.received.try_recv() {
                    Ok(bytes) => each(id, Some(&bytes)),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => {
                        each(id, None);
                        return false;
                    }
                }
            }
            true
        });
    }

    fn connect(&self, to: SocketAddr, tls: ClientConfig, name: String) -> io::Result<Stream> {
        let name = name.try_into().map_err(io::Error::other)?;
        let tls = ClientConnection::new(tls.into(), name).map_err(io::Error::other)?;
        let (sent, received, waker) = (mpsc::channel(), mpsc::sync_channel(BATCH.1), Waker::new()?);
        let (own_waker, owners_waker) = (waker.clone(), self.waker.clone());
        let pump = Pump { sent: sent.1, own_waker, received: received.0, owners_waker };
        let failures = self.failures.0.clone();
        spawn("tidecast-https", Stack::Usual, move || {
            if let Err(error) = pump.run(to, tls) {
                tracing::debug!(%to, %error, "an HTTPS connection has ended");
                let _owner_has_gone = failures.send((to, error));
            }
            drop(pump.received);
            pump.owners_waker.wake();
        })?;
        Ok(Stream { sent: sent.0, waker, received: received.1 })
    }

    /// Carries out all that a client asks of its streams.
    pub fn serve(&mut self, client: &mut Client) {
        while let Some(command) = client.poll_stream() {
            if let Err(stream) = self.obey(command) {
                client.handle_stream(tidecast_net::now(), stream, None);
            }
        }
    }
}

impl Drop for Streams {
    fn drop(&mut self) {
        let end = Instant::now() + LINGER;
        for received in std::mem::take(&mut self.open).into_values().map(Stream::close) {
            while end
                .checked_duration_since(Instant::now())
                .is_some_and(|left| received.recv_timeout(left).is_ok())
            {}
        }
    }
}

impl Stream {
    /// What it returns is disconnected once the thread has ended.
    fn close(self) -> Receiver<Vec<u8>> {
        drop(self.sent);
        self.waker.wake();
        self.received
    }
}

impl Pump {
    fn run(&self, to: SocketAddr, mut tls: ClientConnection) -> io::Result<()> {
        let mut socket = begin_to_connect(to)?;
        let (mut is_connected, mut has_request, mut is_readable) = (false, false, false);
        loop {
            // Requests are far smaller than any buffer, so a full one is an error.
            let ended = loop {
                match self.sent.try_recv() {
                    Ok(bytes) => tls.writer().write_all(&bytes)?,
                    Err(ended) => break ended,
                }
                has_request = true;
            };
            if is_connected && has_request {
                write(&mut tls, &socket)?;
            }
            if ended == TryRecvError::Disconnected {
                return Ok(());
            }
            if !is_connected {
                is_connected = self.own_waker.wait_to_write(socket.as_fd())?;
                socket.take_error()?.map_or(Ok(()), Err)?;
                if is_connected && self.received.send(Vec::new()).is_ok() {
                    self.owners_waker.wake();
                }
            } else if std::mem::take(&mut is_readable) {
                let mut bytes = Vec::new();
                let outcome = read(&mut tls, &mut socket, &mut bytes);
                // The owner may have closed the stream, which the next turn finds.
                if !bytes.is_empty() && self.received.send(bytes).is_ok() {
                    self.owners_waker.wake();
                }
                outcome?;
            } else {
                is_readable = self.own_waker.wait(iter::once(socket.as_fd()), Duration::MAX)? != 0;
            }
        }
    }
}

/// The socket can be written to once it has connected or failed. Until then, closing it ends that.
fn begin_to_connect(to: SocketAddr) -> io::Result<TcpStream> {
    let family = if to.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket =
        TcpStream::from(rustix::net::socket_with(family, SocketType::STREAM, flags, None)?);
    socket.set_nodelay(true)?;
    set_tcp_user_timeout(&socket, PATIENCE.as_millis() as u32)?;
    match rustix::net::connect(&socket, &to) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket),
        Err(error) => Err(error.into()),
    }
}

/// Sends all that waits.
fn write(tls: &mut ClientConnection, socket: &TcpStream) -> io::Result<()> {
    while tls.wants_write() {
        tls.write_tls(&mut NoSignal(socket))?;
    }
    Ok(())
}

/// A `TcpStream`'s own vectored write raises SIGPIPE if the server has gone, which ends a program in C.
struct NoSignal<'a>(&'a TcpStream);

impl Write for NoSignal<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        Ok(sendmsg(self.0, parts, &mut Default::default(), SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Appends a batch of what is waiting.
fn read(tls: &mut ClientConnection, socket: &mut TcpStream, out: &mut Vec<u8>) -> io::Result<()> {
    while out.len() < BATCH.0 {
        match tls.read_tls(socket) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
            outcome => outcome?,
        };
        tls.process_new_packets().map_err(io::Error::other)?;
        while let Ok(bytes @ [_, ..]) = tls.reader().into_first_chunk() {
            out.extend_from_slice(bytes);
            let length = bytes.len();
            tls.reader().consume(length);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener};

    use super::*;

    /// Rust ignores the signal, but one that is blocked still waits to be seen.
    #[allow(unsafe_code, reason = "no library that we use wraps signal masks")]
    fn raises_sigpipe(work: impl FnOnce()) -> bool {
        // SAFETY: zeroes are an empty set, and each call is given that set alone.
        unsafe {
            let mut set: libc::sigset_t = std::mem::zeroed();
            libc::sigaddset(&raw mut set, libc::SIGPIPE);
            libc::pthread_sigmask(libc::SIG_BLOCK, &raw const set, std::ptr::null_mut());
            work();
            libc::sigpending(&raw mut set);
            libc::sigismember(&raw const set, libc::SIGPIPE) == 1
        }
    }

    #[test]
    fn a_write_to_a_closed_connection_raises_no_signal() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(server.local_addr().unwrap()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let tls = ClientConfig::builder_with_provider(provider.into());
        let tls = tls.with_safe_default_protocol_versions().unwrap();
        let tls = tls.with_root_certificates(rustls::RootCertStore::empty());
        let name = "edge".try_into().unwrap();
        let mut tls = ClientConnection::new(tls.with_no_client_auth().into(), name).unwrap();
        assert!(!raises_sigpipe(|| {
            assert_eq!(write(&mut tls, &socket).unwrap_err().kind(), io::ErrorKind::BrokenPipe);
        }));
    }
}
