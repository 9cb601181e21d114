//! The facts that a run's hosts tell each other, over QUIC with mutual TLS, by way of host 0.
//!
//! No host tells another what to do. Each works that out from the scenario and these facts.

mod coordinator;
#[cfg(any(fuzzing, test))]
pub mod fuzzing;

use std::net::SocketAddr;
use std::sync::{Arc, mpsc as std_mpsc};
use std::time::Duration;

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Endpoint, RecvStream, SendStream, TransportConfig};
use serde::{Deserialize, Serialize};
use tidecast_fleet::rpc;
use tidecast_trust::{EdgeConfig, FleetDir, edge_server_name};
use tidecast_wire::ids::EdgeId;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::error::{At, Error, cannot};
use crate::hosts::Hosts;
use crate::play::Input;
use coordinator::Coordinator;

const ALPN: &[u8] = b"tidecast-lab/1";
/// A host that is silent for this long is lost.
const SILENCE: Duration = Duration::from_secs(20);
const REDIAL: Duration = Duration::from_secs(2);
const DIAL_FOR: Duration = Duration::from_secs(180);
const COORDINATOR_TICK: Duration = Duration::from_millis(100);
/// Every host dials host 0 at once, and answers each fact at once. The default buffer holds about 100 packets.
const SOCKET_BUFFER: usize = 16 << 20;
const QUEUE: usize = 4096;

type Failure = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Fact {
    /// From host 0: the fleet serves, and holds its objects.
    FleetUp,
    /// From any host: it could start now.
    Ready,
    /// Every host is ready, and this second of the day is time 0.
    TimeZero(u64),
    /// From any host: how many of its consoles an event could hit.
    Downloading { event: usize, count: u32 },
    /// Those counts, by host.
    Counts { event: usize, counts: Vec<u32> },
    /// From host 0: who was the sender or the leader at an event.
    EdgeWas { event: usize, edge: Option<u16> },
    /// From any host: its consoles have all ended.
    Finished,
    /// Every host has finished or is lost, or time is up.
    Over,
    /// The run can't start.
    Failed(String),
}

/// What a host says first. `run` is a digest of everything that hosts must agree on.
#[derive(Serialize, Deserialize)]
struct Hello {
    host: usize,
    run: [u8; 32],
}

/// What reaches the coordinator: a host's fact, or `None` when the host is lost.
type Told = (usize, Option<Fact>);

pub(crate) struct Exchange {
    me: usize,
    told: mpsc::Sender<Told>,
    task: JoinHandle<()>,
    runtime: Handle,
}

impl Exchange {
    /// Every fact that concerns all hosts comes back as [`Input::Heard`].
    pub fn start(
        runtime: &Handle,
        hosts: &Hosts,
        fleet: &FleetDir,
        run: [u8; 32],
        inputs: std_mpsc::Sender<Input>,
    ) -> Result<Self, Error> {
        let _context = runtime.enter();
        let (told, inbox) = mpsc::channel(QUEUE);
        let (me, address) = (hosts.me, hosts.exchange_address());
        let task = if hosts.is_first() {
            let endpoint = listen(fleet, address)?;
            let coordinator = Coordinator::new(hosts.count(), hosts.edge_hosts);
            runtime.spawn(gather(endpoint, coordinator, run, told.clone(), inbox, inputs))
        } else {
            let endpoint = dialler(fleet, (hosts.ips[me], 0).into())?;
            runtime.spawn(async move {
                let hello = Hello { host: me, run };
                if let Err(cause) = attend(&endpoint, address, hello, inbox, &inputs).await {
                    let failed = Fact::Failed(format!("host 0 can't be reached: {cause}"));
                    let _ = inputs.send(Input::Heard(failed));
                }
                endpoint.wait_idle().await;
            })
        };
        Ok(Self { me, told, task, runtime: runtime.clone() })
    }

    /// With host 0 out of reach, nobody hears it.
    pub fn tell(&self, fact: Fact) {
        let _ = self.told.blocking_send((self.me, Some(fact)));
    }
}

/// Gives the last facts a moment to arrive.
impl Drop for Exchange {
    fn drop(&mut self) {
        let _ = self.told.blocking_send((self.me, None));
        let _ = self.runtime.block_on(async { timeout(REDIAL, &mut self.task).await });
    }
}

fn transport() -> Arc<TransportConfig> {
    let mut transport = TransportConfig::default();
    transport.max_idle_timeout(SILENCE.try_into().ok()).keep_alive_interval(Some(SILENCE / 8));
    Arc::new(transport)
}

fn listen(fleet: &FleetDir, address: SocketAddr) -> Result<Endpoint, Error> {
    let (mut tls, _) = EdgeConfig::load(fleet.edge_config_path(EdgeId(0)))?.peer_tls()?;
    tls.alpn_protocols = vec![ALPN.to_vec()];
    let tls = QuicServerConfig::try_from(tls).map_err(cannot("set up TLS"))?;
    let mut config = quinn::ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(transport());
    let runtime = Arc::new(quinn::TokioRuntime);
    tidecast_net::udp::bind(address, SOCKET_BUFFER)
        .and_then(|socket| {
            Endpoint::new(quinn::EndpointConfig::default(), Some(config), socket, runtime)
        })
        .to("listen for the other hosts")
}

fn dialler(fleet: &FleetDir, address: SocketAddr) -> Result<Endpoint, Error> {
    let mut tls = fleet.admin_tls()?;
    tls.alpn_protocols = vec![ALPN.to_vec()];
    let tls = QuicClientConfig::try_from(tls).map_err(cannot("set up TLS"))?;
    let mut config = quinn::ClientConfig::new(Arc::new(tls));
    config.transport_config(transport());
    let mut endpoint = Endpoint::client(address).to("use this host's address")?;
    endpoint.set_default_client_config(config);
    Ok(endpoint)
}

/// Host 0's side.
async fn gather(
    endpoint: Endpoint,
    mut coordinator: Coordinator,
    run: [u8; 32],
    told: mpsc::Sender<Told>,
    mut inbox: mpsc::Receiver<Told>,
    inputs: std_mpsc::Sender<Input>,
) {
    let (known, _) = watch::channel(Vec::new());
    let (started, mut tick) = (Instant::now(), tokio::time::interval(COORDINATOR_TICK));
    loop {
        tokio::select! {
            Some(incoming) = endpoint.accept() => {
                tokio::spawn(serve(incoming, run, told.clone(), known.subscribe()));
            }
            Some((host, fact)) = inbox.recv() => match fact {
                Some(fact) => coordinator.add(host, fact, started.elapsed()),
                None if host == 0 => break,
                None => coordinator.lose(host),
            },
            _ = tick.tick() => {}
        }
        for fact in coordinator.conclusions(started.elapsed()) {
            let _ = inputs.send(Input::Heard(fact.clone()));
            known.send_modify(|known| known.push(fact));
        }
    }
    // Each host hangs up once it has heard that the run is over.
    known.closed().await;
}

async fn serve(
    incoming: quinn::Incoming,
    run: [u8; 32],
    told: mpsc::Sender<Told>,
    known: watch::Receiver<Vec<Fact>>,
) -> Result<(), Failure> {
    let (mut send, mut receive) = incoming.await?.accept_bi().await?;
    let Hello { host, run: its_run } = rpc::receive(&mut receive).await?;
    if its_run != run || host == 0 {
        let problem = format!("host {host} has another scenario, seed, host list or option");
        told.send((0, Some(Fact::Failed(problem)))).await?;
        return pass_on(known, &mut send).await;
    }
    tokio::select! {
        _ = pass_on(known, &mut send) => {}
        _ = hear(&mut receive, async |fact| told.send((host, Some(fact))).await.is_ok()) => {}
    }
    Ok(told.send((host, None)).await?)
}

/// Sends all that is known so far, and then each new fact.
async fn pass_on(
    mut known: watch::Receiver<Vec<Fact>>,
    send: &mut SendStream,
) -> Result<(), Failure> {
    for next in 0.. {
        let fact = known.wait_for(|known| known.len() > next).await?[next].clone();
        rpc::send(send, &fact).await?;
    }
    Ok(())
}

async fn hear<F: Future<Output = bool>>(
    receive: &mut RecvStream,
    go_on: impl Fn(Fact) -> F,
) -> Result<(), Failure> {
    while go_on(rpc::receive(receive).await?).await {}
    Ok(())
}

/// Any other host's side.
async fn attend(
    endpoint: &Endpoint,
    first: SocketAddr,
    hello: Hello,
    mut inbox: mpsc::Receiver<Told>,
    inputs: &std_mpsc::Sender<Input>,
) -> Result<(), Failure> {
    let (name, started) = (edge_server_name(EdgeId(0)).to_str().into_owned(), Instant::now());
    let connection = loop {
        match timeout(REDIAL * 3, endpoint.connect(first, &name)?).await {
            Ok(Err(quinn::ConnectionError::TransportError(wrong_bundle))) => Err(wrong_bundle)?,
            Ok(Ok(connection)) => break connection,
            _ if started.elapsed() > DIAL_FOR => Err("it never answered")?,
            Ok(Err(_)) => sleep(REDIAL).await,
            Err(_) => {}
        }
    };
    let (mut send, mut receive) = connection.open_bi().await?;
    rpc::send(&mut send, &hello).await?;
    let speak = async {
        while let Some((_, Some(fact))) = inbox.recv().await {
            rpc::send(&mut send, &fact).await?;
        }
        send.finish()?;
        Ok(send.stopped().await.map(drop)?)
    };
    tokio::select! {
        result = speak => result,
        result = hear(&mut receive, async |fact| inputs.send(Input::Heard(fact)).is_ok()) => result,
    }
}
