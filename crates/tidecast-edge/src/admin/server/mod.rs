//! The edge's side: answers admin calls, and hands other edges' requests to the store.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use quinn::{RecvStream, SendStream};
use serde::Serialize;
use tidecast_fleet::{Fleet, Service, rpc};
use tidecast_store::Store;
use tidecast_trust::{Certificate, EdgeConfig, Role};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::catalogue::groups::GroupRange;
use tidecast_wire::mtu::Mtu;
use tidecast_wire::token::TokenKeys;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::protocol::{
    Answer, Done, Failure, Locked, Network, Report, Request, Revocations, Revoked, TrustedKeys,
    Unmarked,
};
use super::{EdgeReport, TitleStatus, VERSION};
use crate::Stats;

mod network;
mod titles;
mod token_keys;

/// Streams served at once. More are closed unanswered, and their askers try another edge.
const MAX_STREAMS: usize = 1024;
/// How long an open stream may take to state its call.
const REQUEST_WAIT: Duration = Duration::from_secs(10);
/// So many of the longest identities fit one answer.
const REVOCATIONS_PAGE: usize = 100_000;
/// A command that hangs keeps other operators out for no longer than this.
const LONGEST_LOCK: Duration = Duration::from_secs(120);
/// How often an edge looks whether it should give the log what a new fleet starts with.
const SEED_INTERVAL: Duration = Duration::from_millis(200);

/// Serves the streams that other edges and admin commands open, until the fleet shuts down.
pub async fn serve(
    mut streams: mpsc::Receiver<(Certificate, Service, SendStream, RecvStream)>,
    fleet: Fleet,
    store: Store,
    stats: Arc<Stats>,
    config: EdgeConfig,
    drain: watch::Sender<bool>,
) {
    let (maintenance, first_token_keys) = (Mutex::default(), config.token_keys());
    let EdgeConfig { provider, channels, console_address, .. } = config;
    let (mtu, groups) = (channels.mtu, channels.group_range(console_address.ip()));
    let server = Arc::new(Server {
        fleet,
        store,
        stats,
        provider,
        mtu,
        groups,
        first_token_keys,
        drain,
        maintenance,
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(server.clone().seed_log());
    while let Some((caller, service, send, receive)) = streams.recv().await {
        while tasks.try_join_next().is_some() {}
        if tasks.len() < MAX_STREAMS {
            tasks.spawn(server.clone().dispatch(caller, service, send, receive));
        }
    }
}

struct Server {
    fleet: Fleet,
    store: Store,
    stats: Arc<Stats>,
    provider: Provider,
    /// What new titles get.
    mtu: Mtu,
    groups: GroupRange,
    /// What a log that has never had token keys gets.
    first_token_keys: TokenKeys,
    drain: watch::Sender<bool>,
    maintenance: Mutex<()>,
}

impl Server {
    async fn dispatch(
        self: Arc<Self>,
        caller: Certificate,
        service: Service,
        mut send: SendStream,
        mut receive: RecvStream,
    ) {
        match (caller.role(), service) {
            (Some(Role::Admin), Service::Admin) => {
                match timeout(REQUEST_WAIT, rpc::receive(&mut receive)).await {
                    Ok(Ok(request)) => self.answer(request, &caller, &mut send, &mut receive).await,
                    Ok(Err(tidecast_fleet::Error::Malformed(cause))) => {
                        let cause = format!(
                            "it runs Tidecast {VERSION}, which does not know this call: {cause}"
                        );
                        reply::<Done>(&mut send, Err(Failure::Incompatible(cause))).await;
                    }
                    _ => tracing::debug!("an admin stream brought no call"),
                }
            }
            // A removed edge's certificate stays valid, so membership is checked as well.
            (Some(Role::Edge(edge)), Service::Objects) => {
                if self.fleet.catalogue().borrow().edges.contains_key(&edge) {
                    self.store.serve(send, receive).await;
                }
            }
            _ => tracing::warn!(
                caller.holder,
                ?service,
                "refused a service that is not for this role"
            ),
        }
    }

    async fn answer(
        &self,
        request: Request,
        caller: &Certificate,
        send: &mut SendStream,
        receive: &mut RecvStream,
    ) {
        let fleet = &self.fleet;
        if request.needs_confirmed_caller()
            && let Err(failure) = agreed(fleet.confirm_caller(caller).boxed()).await
        {
            return reply::<Done>(send, Err(failure)).await;
        }
        match request {
            Request::Ready {} => reply(send, self.ready()).await,
            Request::Report { links, revoked } => {
                fleet.learn_revocations(&revoked);
                let revoked = fleet.credentials().stored_revocations();
                let draining = *self.drain.borrow();
                let edge = EdgeReport::gather(fleet, &self.store, &self.stats, draining);
                let titles = TitleStatus::gather(fleet, &self.store);
                let links = if links { self.stats.links.statuses() } else { Vec::new() };
                reply(send, Ok(Report { edge, titles, links, revoked })).await;
            }
            Request::Network {} => reply(send, self.network().map(|map| Network { map })).await,
            Request::SetNetwork { map } => confirm(send, fleet.set_network(map).boxed()).await,
            Request::TokenKeys {} => reply(send, Ok(TrustedKeys { keys: self.token_keys() })).await,
            Request::AddTokenKeys { keys } => {
                confirm(send, self.change_token_keys(fleet.add_token_keys(keys).boxed())).await
            }
            Request::RemoveTokenKey { key } => {
                confirm(send, self.change_token_keys(fleet.remove_token_key(key).boxed())).await
            }
            Request::Prepare { name, length, channels } => {
                reply(send, self.prepare(name, length, channels).await).await;
            }
            Request::Hold { name, layout } => {
                tokio::select! {
                    () = self.hold(&name, layout, send) => {}
                    _ = receive.read_to_end(0) => {}
                }
            }
            Request::Upload { layout, runs } => {
                reply(send, self.upload(layout, &runs, receive).await).await;
            }
            Request::Publish { name, layout, options } => {
                reply(send, self.publish(name, layout, options).await).await;
            }
            Request::Reschedule { name, release_at } => {
                reply(send, self.reschedule(name, release_at).await).await;
            }
            Request::Withdraw { name } => confirm(send, fleet.withdraw(name).boxed()).await,
            Request::Revoke { consoles } => {
                let epoch = agreed(fleet.revoke_as(consoles, Some(caller)).boxed()).await;
                reply(send, epoch.map(|epoch| Revoked { epoch })).await
            }
            Request::RevokePart { consoles } => {
                confirm(send, fleet.revoke_part(consoles, Some(caller)).boxed()).await
            }
            Request::Revocations { after } => {
                let page = agreed(fleet.revocations(after, REVOCATIONS_PAGE).boxed()).await;
                reply(send, page.map(|revocations| Revocations { revocations })).await
            }
            Request::Unrevoke { revocations } => {
                confirm(send, fleet.unrevoke(revocations).boxed()).await
            }
            Request::Mark { marks } => confirm(send, fleet.mark(marks).boxed()).await,
            Request::Unmarked { marks } => {
                let marks = agreed(fleet.unmarked(marks).boxed()).await;
                reply(send, marks.map(|marks| Unmarked { marks })).await
            }
            Request::Resume {} => confirm(send, fleet.resume().boxed()).await,
            Request::AddEdge { peer } => confirm(send, fleet.add_edge(peer).boxed()).await,
            Request::RemoveEdge { edge } => confirm(send, fleet.remove_edge(edge).boxed()).await,
            Request::ContinueWithout { edges } => {
                confirm(send, fleet.continue_without(edges).boxed()).await
            }
            Request::InstallCertificate { new } => {
                let installed = fleet.install_certificate(new).boxed().await;
                reply(send, installed.map(|()| Done {}).map_err(refused)).await
            }
            Request::Lock {} => self.lock(send, receive).await,
            Request::Drain {} => {
                // The answer has to be out before the edge goes.
                reply(send, Ok(Done {})).await;
                let _ = send.finish();
                let _ = timeout(REQUEST_WAIT, send.stopped()).await;
                self.drain.send_replace(true);
            }
        }
    }

    /// The first leader puts its own config's rates and token key in the log, so that every edge
    /// uses the same.
    async fn seed_log(self: Arc<Self>) {
        let catalogue = self.fleet.catalogue();
        while catalogue.borrow().network.is_none() || catalogue.borrow().token_keys.is_none() {
            let status = self.fleet.status();
            if status.caught_up
                && status.leader == Some(status.edge)
                && let Err(error) = tokio::try_join!(self.seed_network(), self.seed_token_keys())
            {
                tracing::debug!(%error, "the first map and token key are not in the log yet");
            }
            tokio::time::sleep(SEED_INTERVAL).await;
        }
    }

    fn ready(&self) -> Answer<Done> {
        let status = self.fleet.status();
        if status.caught_up && status.leader.is_some() {
            return Ok(Done {});
        }
        let waiting_for = status.waiting_for.unwrap_or_else(|| "a leader".into());
        Err(Failure::NotNow(format!("it is waiting for {waiting_for}")))
    }

    async fn lock(&self, send: &mut SendStream, receive: &mut RecvStream) {
        let Ok(_held) = self.maintenance.try_lock() else {
            let cause = "another operator is taking an edge out".into();
            return reply::<Locked>(send, Err(Failure::NotNow(cause))).await;
        };
        reply(send, Ok(Locked { voters: self.fleet.status().voters })).await;
        let _ = timeout(LONGEST_LOCK, receive.read_to_end(0)).await;
    }
}

/// A client that has gone away needs no answer, so a failure to send is not one.
async fn reply<T: Serialize>(send: &mut SendStream, answer: Answer<T>) {
    let _ = rpc::send(send, &answer).await;
}

fn refused(cause: impl ToString) -> Failure {
    Failure::Refused(cause.to_string())
}

/// A change to the log. These futures are boxed because they nest past the compiler's limit.
type Change<'a, T> = BoxFuture<'a, Result<T, tidecast_fleet::Error>>;

async fn agreed<T>(change: Change<'_, T>) -> Answer<T> {
    change.await.map_err(|error| match error {
        tidecast_fleet::Error::Rejected(_)
        | tidecast_fleet::Error::NotWaitingFor(_)
        | tidecast_fleet::Error::ShutOut(_) => refused(error),
        _ => Failure::NotNow(error.to_string()),
    })
}

async fn confirm(send: &mut SendStream, change: Change<'_, ()>) {
    reply(send, agreed(change).await.map(|()| Done {})).await;
}
