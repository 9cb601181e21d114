//! The edge's side: answers admin calls, and hands other edges' requests to the store.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use quinn::{RecvStream, SendStream};
use serde::Serialize;
use tidecast_fleet::{Edit, Fleet, Rejection, Service, Stamp, rpc};
use tidecast_store::Store;
use tidecast_trust::{Certificate, EdgeConfig, Role};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::catalogue::groups::GroupRange;
use tidecast_wire::mtu::Mtu;
use tidecast_wire::token::TokenKeys;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::maintenance::{LONGEST_LOCK, LOST_LOCK};
use super::protocol::{
    Answer, Detail, Done, Failure, Held, Locked, Lockout, LogEnd, Network, Report, Request,
    Revocations, Standings, Subjects, TimeOfDay, Titles, ToDo, TrustedKeys, Unmarked, Whole,
};
use super::{EdgeReport, MAX_ADVICE, TitleStatus, VERSION};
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
/// How long a revocation waits for a majority's word on how far the log reaches.
const BRIEF_READ: Duration = Duration::from_millis(400);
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
        has_heard_owner: AtomicBool::new(false),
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
    /// Whether the fleet's own folder has said which certificates are revoked, since this edge started.
    has_heard_owner: AtomicBool,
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
        if let Err(failure) = self.admit(&request, caller).await {
            return reply::<Done>(send, Err(failure)).await;
        }
        match request {
            Request::Ready {} => reply(send, self.ready(caller)).await,
            Request::Edges { roster } => {
                // A named admin's folder is not told when others change the edges.
                if is_owner(caller) {
                    fleet.hear_owner(roster);
                }
                reply(send, Ok(Done {})).await;
            }
            Request::Report { links, revoked, detail } => {
                fleet.learn_revocations(&revoked);
                self.has_heard_owner.fetch_or(is_owner(caller), Relaxed);
                let revoked = fleet.credentials().stored_revocations();
                if detail == Detail::Probed {
                    self.store.probe_copies().await;
                }
                let draining = *self.drain.borrow();
                let edge = EdgeReport::gather(fleet, &self.store, &self.stats, draining);
                let links = if links {
                    self.stats.links.statuses(&self.stats.outcomes())
                } else {
                    Vec::new()
                };
                let catalogue = self.fleet.catalogue().borrow().clone();
                let (titles, relays) = match detail {
                    Detail::Brief => Default::default(),
                    Detail::Full | Detail::Probed => (
                        TitleStatus::gather(fleet, &self.store, &self.stats),
                        self.stats.relays.statuses(&catalogue, *fleet.wall_clock().start()),
                    ),
                };
                reply(send, Ok(Report { edge, titles, links, relays, revoked })).await;
            }
            Request::Seen { at_once } => reply(send, self.log_end(at_once).await).await,
            Request::TimeOfDay {} => {
                let (earliest, latest) = fleet.wall_clock().into_inner();
                reply(send, Ok(TimeOfDay { earliest, latest })).await
            }
            Request::Revoke { ref consoles, .. }
                if let catalogue = { fleet.catalogue().borrow().clone() }
                    && let Err(why) =
                        crate::memory::check_room(consoles, &catalogue, &self.stats) =>
            {
                reply::<()>(send, Err(Failure::Refused(why))).await
            }
            Request::Titles {} => reply(send, Ok(Titles { titles: self.titles() })).await,
            Request::Network {} => reply(send, self.network().map(|map| Network { map })).await,
            Request::SetNetwork { stamp, map } => {
                confirm(send, self.edit(stamp, Edit::SetNetwork(map))).await
            }
            Request::TokenKeys {} => reply(send, Ok(TrustedKeys { keys: self.token_keys() })).await,
            Request::AddTokenKeys { stamp, keys } => {
                confirm(send, self.change_token_keys(stamp, Edit::AddTokenKeys(keys))).await
            }
            Request::RemoveTokenKey { stamp, key } => {
                confirm(send, self.change_token_keys(stamp, Edit::RemoveTokenKey(key))).await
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
            Request::Upload { layout, runs, waits } => {
                let done = self.upload(layout, &runs, waits.then_some(send), receive).await;
                reply(send, done).await;
            }
            Request::Keep { layout } => reply(send, self.keep(layout).await).await,
            Request::Publish { stamp, name, layout, options } => {
                reply(send, self.publish(stamp, name, layout, options).await).await;
            }
            Request::Reschedule { stamp, name, release_at } => {
                reply(send, self.reschedule(stamp, name, release_at).await).await;
            }
            Request::Withdraw { stamp, name } => {
                confirm(send, self.edit(stamp, Edit::Withdraw(name))).await
            }
            Request::Revoke { stamp, consoles } => {
                reply(send, agreed(fleet.revoke(stamp, consoles, Some(caller)).boxed()).await).await
            }
            Request::AwaitLockout { revocation } => {
                let epoch = agreed(fleet.await_lockout(revocation).boxed()).await;
                reply(send, epoch.map(|epoch| Lockout { epoch })).await
            }
            Request::Revocations { after } => {
                let page = agreed(fleet.revocations(after, REVOCATIONS_PAGE).boxed()).await;
                reply(send, page.map(|revocations| Revocations { revocations })).await
            }
            Request::Unrevoke { stamp, revocations } => {
                confirm(send, self.edit(stamp, Edit::Unrevoke(revocations))).await
            }
            Request::Subjects {} => {
                let subjects = agreed(fleet.subjects().boxed()).await;
                reply(send, subjects.map(|subjects| Subjects { subjects })).await
            }
            Request::Standings { subjects } => {
                let standings = agreed(fleet.standings(&subjects).boxed()).await;
                reply(send, standings.map(|standings| Standings { standings })).await
            }
            Request::Restore { stamp, facts } => {
                confirm(send, self.change_token_keys(stamp, Edit::Restore(facts))).await
            }
            Request::WholeSince { place } => {
                let until = agreed(fleet.whole_until(place).boxed()).await;
                reply(send, until.map(|until| Whole { until })).await
            }
            Request::Show { showing } => {
                reply(send, agreed(fleet.show(showing).boxed()).await).await
            }
            Request::ToDo {} => {
                let advice = agreed(fleet.advice(MAX_ADVICE).boxed()).await;
                reply(send, advice.map(|advice| ToDo { advice })).await
            }
            Request::Held {} => {
                reply(send, agreed(fleet.hold().boxed()).await.map(|hold| Held { hold })).await
            }
            Request::Members {} => reply(send, agreed(fleet.members().boxed()).await).await,
            Request::Mark { marks } => confirm(send, fleet.mark(marks).boxed()).await,
            Request::Unmarked { marks } => {
                let marks = agreed(fleet.unmarked(marks).boxed()).await;
                reply(send, marks.map(|marks| Unmarked { marks })).await
            }
            Request::HoldUnlessMarked { marks } => {
                confirm(send, fleet.hold_unless_marked(marks).boxed()).await
            }
            Request::Resume { stamp } => confirm(send, self.edit(stamp, Edit::Resume)).await,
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

    /// A fleet that is held may also have forgotten which admins are revoked. Only its own folder, where
    /// they were revoked, can tell it, so the other admins wait for that.
    async fn admit(&self, request: &Request, caller: &Certificate) -> Answer<()> {
        let needs_majority = request.needs_confirmed_caller();
        if needs_majority {
            agreed(self.fleet.confirm_caller(caller).boxed()).await?;
        }
        if request.reads_catalogue() {
            agreed(self.fleet.catch_up().boxed()).await?;
        }
        if !request.is_a_change() || is_owner(caller) || self.has_heard_owner.load(Relaxed) {
            return Ok(());
        }
        let hold = match needs_majority {
            true => agreed(self.fleet.hold().boxed()).await?,
            false => self.fleet.status().hold,
        };
        hold.map_or(Ok(()), |_| Err(refused(owner_first(caller))))
    }

    async fn log_end(&self, at_once: bool) -> Answer<LogEnd> {
        let current = agreed(self.fleet.seen().boxed());
        let seen = match at_once {
            true => timeout(BRIEF_READ, current).await.ok().and_then(Result::ok),
            false => Some(current.await?),
        };
        Ok(match seen {
            Some(seen) => LogEnd { seen, is_current: true },
            None => LogEnd { seen: self.fleet.seen_at_once().boxed().await, is_current: false },
        })
    }

    fn edit(&self, stamp: Stamp, edit: Edit) -> Change<'_, ()> {
        self.fleet.edit(stamp, edit).boxed()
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

    fn ready(&self, caller: &Certificate) -> Answer<Done> {
        let status = self.fleet.status();
        if status.current && status.leader.is_some() {
            return Ok(Done {});
        }
        if status.hold.is_some() && !is_owner(caller) && !self.has_heard_owner.load(Relaxed) {
            return Err(Failure::NotNow(owner_first(caller)));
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
        if let Ok(Err(_)) = timeout(LONGEST_LOCK, receive.read_to_end(0)).await {
            tokio::time::sleep(LOST_LOCK).await;
        }
    }
}

fn owner_first(caller: &Certificate) -> String {
    format!(
        "the fleet is held, and can't tell whether {} has been revoked. First run `tidecast \
         status` with the fleet's own folder, whose certificate is that of `admin`",
        caller.holder
    )
}

fn is_owner(caller: &Certificate) -> bool {
    caller.holder == Role::Admin.name()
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
        tidecast_fleet::Error::Rejected(Rejection::Overtaken(_)) => {
            Failure::Overtaken(error.to_string())
        }
        tidecast_fleet::Error::Rejected(Rejection::NameTaken { name, object }) => {
            Failure::NameTaken { name, object }
        }
        tidecast_fleet::Error::Rejected(_)
        | tidecast_fleet::Error::NotWaitingFor(_)
        | tidecast_fleet::Error::ShutOut(_) => refused(error),
        _ => Failure::NotNow(error.to_string()),
    })
}

async fn confirm(send: &mut SendStream, change: Change<'_, ()>) {
    reply(send, agreed(change).await.map(|()| Done {})).await;
}
