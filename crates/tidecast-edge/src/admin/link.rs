//! The client's connections, and finding an edge that can act for the fleet.
//!
//! Each command connects afresh: a handshake is cheap, and a kept connection may lead to a dead edge.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use quinn::{RecvStream, SendStream};
use serde::de::DeserializeOwned;
use tidecast_archive::MAX_OBJECT;
use tidecast_fleet::{
    AdminConnection, Chain, HAS_EXPIRED, Service, admin_connect, admin_connect_patiently, rpc,
};
use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::protocol::{Answer, Done, Failure, Offered, Request};
use super::{Error, majority};

/// How long an edge has to shake hands, or to answer a question about itself.
pub(super) const EDGE_WAIT: Duration = Duration::from_secs(3);
/// How long a command is tried through elections and restarts.
pub(super) const FLEET_WAIT: Duration = Duration::from_secs(30);
/// How long a command that must not miss a fleet's return is tried.
const OUTAGE_WAIT: Duration = Duration::from_secs(90);
/// The pause before an edge is asked again.
pub(super) const RETRY: Duration = Duration::from_millis(200);
/// How long an answer that has begun may bring no byte.
const STALL: Duration = Duration::from_secs(10);
/// A request over this size gets the time that the line needs, and goes to one edge at a time.
const LONG_REQUEST: usize = 8 << 10;
/// The next edge gets it once the last has been silent for this long, or has had all of it for as long.
const STAGGER: Duration = Duration::from_secs(2);
/// The largest answer, which is a page of the history with its largest entry.
const MAX_ANSWER: usize = MAX_OBJECT + (1 << 20);

/// A connection to one edge.
#[derive(Debug)]
pub(super) struct Link(AdminConnection);

impl Link {
    pub async fn connect(fleet: &FleetDir, edge: EdgeId) -> Answer<Self> {
        within(EDGE_WAIT, async { admin_connect(fleet, edge).await.map(Self).map_err(failure) })
            .await
    }

    /// For a command that needs this edge, and so must outwait one that is busy.
    pub async fn connect_patiently(fleet: &FleetDir, edge: EdgeId) -> Answer<Self> {
        admin_connect_patiently(fleet, edge).await.map(Self).map_err(failure)
    }

    /// Fails, and sends nothing more, if the folder now knows the edge to be revoked.
    pub fn check(&self, fleet: &FleetDir) -> Answer<()> {
        self.0.check(fleet).map_err(failure)
    }

    /// Sends a request, and leaves the stream open for whatever follows it.
    pub async fn start(&self, request: &Request) -> Answer<(SendStream, RecvStream)> {
        let (mut send, receive) = self.0.open(Service::Admin).await.map_err(silent)?;
        rpc::send(&mut send, request).await.map_err(silent)?;
        Ok((send, receive))
    }

    /// The answer must begin within `wait` of the request. A long one then has as much time as the line needs.
    pub async fn ask<T: DeserializeOwned>(&self, request: &Request, wait: Duration) -> Answer<T> {
        self.ask_and_notify(request, wait, &Notify::new()).await
    }

    /// Gives the edge all that it lacks of a chain, unless it has a leader or another history.
    async fn offer(&self, chain: &Chain) -> Answer<()> {
        let mut after = chain.head();
        loop {
            let request = Request::Offer { after, sealed: chain.page_after(after.slot) };
            match self.ask(&request, FLEET_WAIT).await {
                Ok(Offered { head }) if head != after && chain.contains(head) => after = head,
                Ok(_) => return Ok(()),
                Err(failure) => return Err(failure),
            }
        }
    }

    /// Asks while no other edge is being sent a copy, since copies that share a slow line would all be late.
    async fn ask_in_turn<T: DeserializeOwned>(
        &self,
        request: &Request,
        line: &Mutex<()>,
    ) -> Answer<T> {
        let Done {} = self.ask(&Request::Ready {}, FLEET_WAIT).await?;
        let (turn, delivered) = (line.lock().await, Notify::new());
        let mut answer = pin!(self.ask_and_notify(request, FLEET_WAIT, &delivered));
        tokio::select! {
            answer = &mut answer => return answer,
            () = self.0.silence(STAGGER) => {}
            () = delivered.notified().then(|()| sleep(STAGGER)) => {}
        }
        drop(turn);
        answer.await
    }

    async fn ask_and_notify<T: DeserializeOwned>(
        &self,
        request: &Request,
        wait: Duration,
        delivered: &Notify,
    ) -> Answer<T> {
        let answer = async {
            let (mut send, mut stream) = within(wait, self.start(request)).await?;
            if is_long(request) && send.finish().is_ok() {
                tokio::select! {
                    _ = send.stopped() => delivered.notify_one(),
                    () = self.0.silence(STALL) => return Err(silent("it stopped taking the request")),
                }
            }
            drop(send);
            let length = rpc::receive_length(&mut stream, MAX_ANSWER).map_err(failure);
            let length = within(wait, length).await?;
            rpc::receive_body::<Answer<T>>(&mut stream, length, STALL).await.map_err(failure)?
        };
        answer.await.map_err(|failure| {
            self.0.why_shut_out().map_or(failure, |why| Failure::Refused(why.to_string()))
        })
    }
}

fn is_long(request: &Request) -> bool {
    rpc::length(request) > LONG_REQUEST
}

pub(super) async fn answer<T: DeserializeOwned>(stream: &mut RecvStream) -> Answer<T> {
    rpc::receive_within(stream, MAX_ANSWER).await.map_err(failure)?
}

/// Asks one edge about itself.
pub(super) async fn ask_edge<T: DeserializeOwned>(
    fleet: &FleetDir,
    edge: EdgeId,
    request: &Request,
) -> Answer<T> {
    Link::connect(fleet, edge).await?.ask(request, EDGE_WAIT).await
}

/// Asks the first edge to say that it is ready, and the next whenever that comes to nothing.
/// An [urgent](Request::is_urgent) request goes to each edge as soon as it says so.
pub(super) async fn ask_fleet<T: DeserializeOwned>(
    fleet: &FleetDir,
    request: &Request,
) -> Result<T, Error> {
    ask_fleet_if(fleet, request, || async { Ok(()) }).await
}

/// The same, with a check between each connection and a request that is not urgent.
pub(super) async fn ask_fleet_if<T: DeserializeOwned, F: Future<Output = Result<(), Error>>>(
    fleet: &FleetDir,
    request: &Request,
    check: impl Fn() -> F,
) -> Result<T, Error> {
    let probe = |edge, pause| async move {
        sleep(pause).await;
        let began = Instant::now();
        let link = admin_connect_patiently(fleet, edge).await;
        // An edge that was slow to shake hands will be slow to answer.
        let wait = EDGE_WAIT + began.elapsed();
        let presence = match link {
            Ok(_) => Presence::Alive,
            Err(tidecast_fleet::Error::Unreachable(_)) => Presence::Unknown,
            Err(_) => Presence::Absent,
        };
        let ready = async {
            let link = link.map(Link).map_err(failure)?;
            let Done {} = link.ask(&Request::Ready {}, wait).await?;
            Ok(match request.is_urgent() {
                true => Break(link.ask(request, FLEET_WAIT).await?),
                false => Continue(link),
            })
        };
        (edge, presence, ready.await)
    };
    let mut probes: FuturesUnordered<_> =
        fleet.edges().iter().map(|edge| probe(edge.id, Duration::ZERO)).collect();
    let (started, mut last_heard, mut incompatible) = (Instant::now(), None, None);
    let (mut refusals, mut absent, mut silence) = (Refusals::of(fleet), BTreeSet::new(), None);
    while let Ok(Some((edge, presence, ready))) =
        timeout_at(started + FLEET_WAIT, probes.next()).await
    {
        let outcome = match ready {
            Ok(Break(answer)) => Ok(answer),
            Ok(Continue(link)) => {
                check().await?;
                link.ask(request, FLEET_WAIT).await
            }
            Err(failure) => Err(failure),
        };
        match outcome {
            Ok(answer) => return Ok(answer),
            Err(Failure::Refused(cause)) if refusals.is_final(edge, &cause) => {
                return Err(Error::Refused(cause));
            }
            Err(Failure::Overtaken(cause)) => return Err(Error::Overtaken(cause)),
            Err(Failure::InForce) => return Err(Error::InForce),
            Err(Failure::Waiting) => return Err(Error::Waiting),
            Err(Failure::NameTaken { name, object }) => {
                return Err(Error::NameTaken { name, object: object.to_string() });
            }
            // During an upgrade, another edge may know the call.
            Err(Failure::Incompatible(cause)) => {
                incompatible = Some(Error::Incompatible(format!("edge {edge}: {cause}")));
                absent.insert(edge);
                continue;
            }
            Err(Failure::Silent(cause)) if presence != Presence::Alive => {
                silence = Some(format!("edge {edge}: {cause}"));
                _ = if presence == Presence::Absent {
                    absent.insert(edge)
                } else {
                    absent.remove(&edge)
                };
                // Silence shows nothing, since an edge may be too busy even to shake hands.
                let is_hopeless = last_heard.is_none() && absent.len() == fleet.edges().len();
                if is_hopeless && started.elapsed() >= EDGE_WAIT {
                    break;
                }
            }
            Err(cause) => last_heard = Some(format!("edge {edge}: {cause}")),
        }
        if started.elapsed() >= FLEET_WAIT {
            break;
        }
        probes.push(probe(edge, RETRY));
    }
    Err(incompatible.unwrap_or(match last_heard {
        Some(cause) => Error::NoQuorum { waited: started.elapsed(), cause },
        None => Error::Unreachable(silence.unwrap_or_else(|| "none shook hands".into())),
    }))
}

/// What an attempt to connect has shown of an edge.
#[derive(Clone, Copy, PartialEq)]
enum Presence {
    Alive,
    Unknown,
    /// It is not running, or is not this fleet's.
    Absent,
}

/// Asks every edge at once, dead ones again and again, and takes the first answer.
pub(super) async fn ask_all<T: DeserializeOwned>(
    fleet: &FleetDir,
    request: &Request,
) -> Result<T, Error> {
    ask_rest(fleet, &[], None, request).await
}

/// The same of all but some edges. Each is first offered a chain, on the same connection.
pub(super) async fn ask_rest<T: DeserializeOwned>(
    fleet: &FleetDir,
    except: &[EdgeId],
    offered: Option<&Chain>,
    request: &Request,
) -> Result<T, Error> {
    let line = &is_long(request).then(Mutex::default);
    let ask = |edge, pause| async move {
        sleep(pause).await;
        let answer = async {
            let link = Link::connect_patiently(fleet, edge).await?;
            if let Some(chain) = offered {
                link.offer(chain).await?;
            }
            match line {
                Some(line) => link.ask_in_turn(request, line).await,
                None => link.ask(request, FLEET_WAIT).await,
            }
        };
        (edge, answer.await)
    };
    let edges = fleet.edges().iter().filter(|edge| !except.contains(&edge.id));
    let mut asked: FuturesUnordered<_> = edges.map(|edge| ask(edge.id, Duration::ZERO)).collect();
    let (deadline, mut cause) = (Instant::now() + OUTAGE_WAIT, String::new());
    let mut refusals = Refusals::of(fleet);
    while let Ok(Some((edge, outcome))) = timeout_at(deadline, asked.next()).await {
        match outcome {
            Ok(answer) => return Ok(answer),
            Err(Failure::Refused(cause)) if refusals.is_final(edge, &cause) => {
                return Err(Error::Refused(cause));
            }
            Err(Failure::Overtaken(cause)) => return Err(Error::Overtaken(cause)),
            Err(Failure::Incompatible(cause)) if asked.is_empty() => {
                return Err(Error::Incompatible(format!("edge {edge}: {cause}")));
            }
            Err(Failure::Incompatible(_)) => continue,
            Err(failure) => cause = format!("edge {edge}: {failure}"),
        }
        asked.push(ask(edge, RETRY));
    }
    Err(Error::NoQuorum { waited: OUTAGE_WAIT, cause })
}

/// Tells the fleet's refusal from that of one edge whose clock is wrong.
struct Refusals {
    majority: usize,
    say_expired: BTreeSet<EdgeId>,
}

impl Refusals {
    fn of(fleet: &FleetDir) -> Self {
        Self { majority: majority(fleet.edges().len()), say_expired: BTreeSet::new() }
    }

    fn is_final(&mut self, edge: EdgeId, cause: &str) -> bool {
        !cause.ends_with(HAS_EXPIRED)
            || (self.say_expired.insert(edge) && self.say_expired.len() >= self.majority)
    }
}

pub(super) async fn within<T>(wait: Duration, work: impl Future<Output = Answer<T>>) -> Answer<T> {
    let late = |_| silent(format_args!("no answer within {} s", wait.as_secs()));
    timeout(wait, work).await.map_err(late)?
}

fn failure(error: tidecast_fleet::Error) -> Failure {
    match error {
        tidecast_fleet::Error::Version(_) | tidecast_fleet::Error::Malformed(_) => {
            Failure::Incompatible(error.to_string())
        }
        _ => silent(error),
    }
}

fn silent(cause: impl ToString) -> Failure {
    Failure::Silent(cause.to_string())
}
