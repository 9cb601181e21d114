//! An HTTPS server, for an edge's tunnels and a relay's blocks.

mod send_queue;
pub(crate) mod tunnels;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::{set_tcp_congestion, set_tcp_user_timeout};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidecast_net::now;
use tidecast_sender::NEWCOMER_COST;
use tidecast_wire::https::ALPN;
use tidecast_wire::pacer::Pacer;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// How long a connection has for its handshake, and for each request to come or answer to be read.
const HANDSHAKE: Duration = Duration::from_secs(5);
const IDLE: Duration = Duration::from_secs(30);
/// One address may take one in this many of the connections. It may be a cache, or many homes.
const ADDRESS_SHARE: u64 = 8;
/// Connections that are being refused take no more than one in this many of its file descriptors.
const REFUSALS_SHARE: u64 = 4;
/// The longest head of a request, and what is gathered of an answer before it is written.
const BUFFER_BYTES: usize = 64 << 10;
/// Connections that wait for each thread, which takes so many in a quarter of a second. The kernel
/// turns the rest of a crowd away more cheaply.
const BACKLOG: u32 = 512;
/// The pause after `accept` fails.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Serves until it is dropped, on threads of its own, so that no crowd can hold up anything else.
pub struct HttpsServer {
    runtime: Option<Runtime>,
    /// Whether the kernel lets it use BBR. Cubic takes a Wi-Fi line's losses for congestion.
    pub has_bbr: bool,
}

/// How much an [`HttpsServer`] takes.
pub struct HttpsLimits {
    /// Its threads.
    pub threads: usize,
    /// How far they give way to the process's others.
    pub niceness: i32,
    /// Its connections. They also take no more than half of the process's file descriptors.
    pub connections: u64,
    /// How many more it takes, past any limit, only to say that it is full.
    pub refusals: u64,
}

/// A client. Its connection counts against the limits for as long as this is kept.
pub struct Peer {
    /// Where it connects from.
    pub address: SocketAddr,
    /// Whether it is past a limit, and is to be told so at once.
    pub is_refused: bool,
    counts: Arc<Mutex<Counts>>,
}

/// Connections in all and from each address, of those that are served and those that are refused.
type Counts = [(u64, HashMap<IpAddr, u64>); 2];

impl HttpsServer {
    /// Listens on each address, and gives each request to `answer`.
    pub fn start<B, F>(
        addresses: impl IntoIterator<Item = SocketAddr>,
        (mut tls, limits): (rustls::ServerConfig, HttpsLimits),
        answer: impl Fn(Request<Incoming>, Arc<Peer>) -> F + Clone + Send + 'static,
    ) -> io::Result<Self>
    where
        B: Body<Data: Send, Error: std::error::Error + Send + Sync> + Send + 'static,
        F: Future<Output = Response<B>> + Send + 'static,
    {
        let HttpsLimits { threads, niceness, connections, refusals } = limits;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(threads).max_blocking_threads(32 * threads).thread_name("https");
        let runtime = runtime.on_thread_start(move || _ = rustix::process::nice(niceness));
        let mut server = Self { runtime: Some(runtime.enable_all().build()?), has_bbr: true };
        let _context = server.runtime.as_ref().map(Runtime::enter);

        tls.alpn_protocols = vec![ALPN.to_vec()];
        let (tls, counts) = (TlsAcceptor::from(Arc::new(tls)), Arc::default());
        let descriptors = most_descriptors() / 2;
        let refusals = refusals.min(descriptors / REFUSALS_SHARE);
        let most = [connections.min(descriptors - refusals), refusals];
        let addresses = Vec::from_iter(addresses);
        let has_ipv4 = addresses.iter().any(SocketAddr::is_ipv4);
        for address in addresses {
            let (listener, tls, counts, answer) = (
                listen(address, threads, has_ipv4)?,
                tls.clone(),
                Arc::clone(&counts),
                answer.clone(),
            );
            if let Err(error) = set_tcp_congestion(&listener, "bbr") {
                tracing::warn!(%error, "TCP can't use BBR: run `modprobe tcp_bbr` and restart");
                server.has_bbr = false;
            }
            tokio::spawn(async move {
                let mut newcomers = Pacer::default();
                loop {
                    if newcomers.free_at() > now() {
                        sleep(newcomers.free_at() - now()).await;
                    }
                    let Ok((stream, address)) = listener.accept().await else {
                        sleep(ACCEPT_RETRY).await;
                        continue;
                    };
                    if has_hung_up(&stream) {
                        continue;
                    }
                    newcomers.spend(now(), NEWCOMER_COST.0 / threads as u32, NEWCOMER_COST.1);
                    if let Some(peer) = Peer::admit(address, &counts, most) {
                        tokio::spawn(converse((stream, peer), tls.clone(), answer.clone()));
                    }
                }
            });
        }
        drop(_context);
        Ok(server)
    }
}

impl Drop for HttpsServer {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Peer {
    fn admit(
        address: SocketAddr,
        counts: &Arc<Mutex<Counts>>,
        most: [u64; 2],
    ) -> Option<Arc<Self>> {
        let admit = |is_refused: bool| {
            let kind = usize::from(is_refused);
            let (all, by_address) = &mut lock(counts)[kind];
            let own = by_address.get(&address.ip()).copied().unwrap_or(0);
            (*all < most[kind] && own < most[kind].div_ceil(ADDRESS_SHARE)).then(|| {
                *all += 1;
                by_address.insert(address.ip(), own + 1);
                Arc::new(Self { address, is_refused, counts: counts.clone() })
            })
        };
        admit(false).or_else(|| admit(true))
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        let (all, by_address) = &mut lock(&self.counts)[usize::from(self.is_refused)];
        *all -= 1;
        if let Entry::Occupied(own) = by_address.entry(self.address.ip()).and_modify(|it| *it -= 1)
            && *own.get() == 0
        {
            own.remove();
        }
    }
}

async fn converse<B, F>(
    (stream, peer): (TcpStream, Arc<Peer>),
    tls: TlsAcceptor,
    answer: impl Fn(Request<Incoming>, Arc<Peer>) -> F,
) -> io::Result<()>
where
    B: Body<Error: std::error::Error + Send + Sync> + 'static,
    F: Future<Output = Response<B>>,
{
    stream.set_nodelay(true)?;
    set_tcp_user_timeout(&stream, IDLE.as_millis() as u32)?;
    let stream = TokioIo::new(timeout(HANDSHAKE, tls.accept(stream)).await??);
    let service = service_fn(move |request| {
        let response = answer(request, peer.clone());
        async { Ok::<_, Infallible>(response.await) }
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE).max_buf_size(BUFFER_BYTES);
    http.serve_connection(stream, service).with_upgrades().await.map_err(io::Error::other)
}

/// A server that was frozen or late finds the hellos of clients that have since gone to another.
fn has_hung_up(stream: &impl AsFd) -> bool {
    poll(&mut [PollFd::new(stream, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}

fn listen(address: SocketAddr, threads: usize, has_ipv4: bool) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() && has_ipv4 {
        // `[::]` would otherwise claim the port in IPv4 too.
        rustix::net::sockopt::set_ipv6_v6only(&socket, true)?;
    }
    let named = |error: io::Error| io::Error::new(error.kind(), format!("TCP {address}: {error}"));
    socket.bind(address).and_then(|()| socket.listen(BACKLOG * threads as u32)).map_err(named)
}

/// Raises the process's limit on open files as far as it may, and returns it.
fn most_descriptors() -> u64 {
    let most = getrlimit(Resource::Nofile).maximum;
    let _stays_lower = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{SyncSender, sync_channel};

    use rustls::server::{ClientHello, ResolvesServerCert};

    use super::*;

    /// Tells the name in each hello twice. The server's thread is held up until both are taken.
    #[derive(Debug)]
    struct Hellos(SyncSender<String>);

    impl ResolvesServerCert for Hellos {
        fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<rustls::sign::CertifiedKey>> {
            (0..2).try_for_each(|_| self.0.send(hello.server_name()?.into()).ok()).and(None)
        }
    }

    #[test]
    fn a_server_that_was_held_up_shakes_no_hands_with_a_client_that_has_left() {
        let (hellos, names) = sync_channel(0);
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ServerConfig::builder_with_provider(provider.clone());
        let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let limits = HttpsLimits { threads: 1, niceness: 0, connections: 64, refusals: 0 };
        let settings = (tls.with_cert_resolver(Arc::new(Hellos(hellos))), limits);
        // No other test uses this address, so its port stays free.
        let address = std::net::TcpListener::bind("127.2.6.2:0").unwrap().local_addr().unwrap();
        let answer = |_, _| async { Response::new(String::new()) };
        let _server = HttpsServer::start([address], settings, answer).unwrap();
        let greet = |name: &'static str| {
            let tls = rustls::ClientConfig::builder_with_provider(provider.clone());
            let tls = tls.with_safe_default_protocol_versions().unwrap();
            let tls =
                tls.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
            let mut tls =
                rustls::ClientConnection::new(tls.into(), name.try_into().unwrap()).unwrap();
            let mut stream = std::net::TcpStream::connect(address).unwrap();
            tls.write_tls(&mut stream).unwrap();
            stream
        };
        let next = |()| names.recv_timeout(IDLE).unwrap();
        let _first = greet("first");
        assert_eq!(next(()), "first");
        greet("gone").shutdown(std::net::Shutdown::Both).unwrap();
        let _second = greet("second");
        assert_eq!([(); 3].map(next), ["first", "second", "second"]);
        let _third = greet("third");
        assert_eq!(next(()), "third");
    }

    #[test]
    fn a_client_that_has_left_is_known_before_its_hello_is_read() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        io::Write::write_all(&mut client, b"hello").unwrap();
        let (stream, _) = listener.accept().unwrap();
        stream.peek(&mut [0]).unwrap();
        assert!(!has_hung_up(&stream));
        drop(client);
        let after_a_pause = |_| {
            std::thread::sleep(ACCEPT_RETRY);
            has_hung_up(&stream)
        };
        assert!((0..600).any(after_a_pause));
    }

    #[test]
    fn one_address_takes_only_its_share_of_the_connections() {
        let counts = Arc::default();
        let admit = |host: u8| Peer::admit(([192, 0, 2, host], 1).into(), &counts, [16, 0]);
        let first = Vec::from_iter((0..5).filter_map(|_| admit(0)));
        let others = Vec::from_iter((1..50).filter_map(admit));
        assert_eq!((first.len(), others.len()), (2, 14));
        drop((first, others));
        assert_eq!(*lock(&counts), Counts::default());
    }

    #[test]
    fn a_few_connections_past_either_limit_are_taken_to_be_refused() {
        let counts = Arc::default();
        let admit = |host: u8| Peer::admit(([192, 0, 2, host], 1).into(), &counts, [2, 2]);
        let peers = [0, 0, 0, 1, 2, 3].map(admit);
        let are_refused = peers.each_ref().map(|peer| peer.as_ref().map(|it| it.is_refused));
        assert_eq!(are_refused, [Some(false), Some(true), None, Some(false), Some(true), None]);
    }
}
