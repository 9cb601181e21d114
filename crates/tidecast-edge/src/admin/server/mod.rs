//! The edge's side: answers admin calls, and hands other edges' requests to the store.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::future::{BoxFuture, FutureExt};
use quinn::{RecvStream, SendStream};
use serde::Serialize;
use tidecast_archive::Location;
use tidecast_fleet::{
    Command, Edit, Fleet, Intent, Outcome, Rejection, Service, Stamp, Standing, rpc,
};
use tidecast_store::Store;
use tidecast_trust::{Certificate, EdgeConfig, KeySearch, Role};
use tidecast_wire::catalogue::groups::GroupRange;
use tidecast_wire::catalogue::{Catalogue, Provider};
use tidecast_wire::mtu::Mtu;
use tidecast_wire::network_map::MAX_MAP_BYTES;
use tidecast_wire::token::TokenKeys;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::finished::Finished;
use super::maintenance::{LONGEST_LOCK, LOST_LOCK};
use super::protocol::{
    Answer, Detail, Done, Edited, Entries, Failure, Head, Locked, Lockout, Network, Offered,
    Recognised, Report, Request, Revocations, RevokedCertificates, Studios, TimeOfDay, TrustedKeys,
    WORST_LINKS,
};
use super::repeaters::Repeaters;
use super::{EdgeReport, TitleStatus, VERSION};
use crate::Stats;
use crate::download_log::DownloadLog;
use crate::feed::{FeedReport, Keeper};
use crate::totals::{self, finished, finished_file};

mod archive;
mod branches;
mod call_offs;
mod copies;
mod downloads;
mod feed;
mod indexes;
mod losses;
mod network;
mod products;
mod reads;
mod studios;
mod titles;
mod token_keys;

/// Streams served at once. More are closed unanswered, and their askers try another edge.
const MAX_STREAMS: usize = 1024;
/// An admin's largest call has a map.
const MAX_ADMIN_CALL: usize = MAX_MAP_BYTES + rpc::MAX_MESSAGE;
/// How long an open stream may bring no byte of its call.
const REQUEST_WAIT: Duration = Duration::from_secs(10);
/// So many of the longest identities fit one answer.
const REVOCATIONS_PAGE: usize = 100_000;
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
    let memory = crate::memory::of_edge(config.threads);
    let (feed, keep_feed) =
        Keeper::open(fleet.clone(), stats.clone(), &config.data_dir, memory).await;
    let server = Arc::new(Server {
        feed,
        download_log: DownloadLog::new(&config.data_dir, fleet.clone(), stats.clone()).into(),
        fleet,
        store,
        stats,
        archive: Location::here(&config.archive),
        provider,
        mtu,
        groups,
        first_token_keys,
        drain,
        maintenance,
        copies: Default::default(),
        loss: Default::default(),
        call_offs: Default::default(),
        samples: Default::default(),
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(server.clone().seed_log());
    tasks.spawn(keep_feed);
    tasks.spawn(server.download_log.clone().keep());
    tasks.spawn(server.clone().keep_indexes());
    tasks.spawn(server.clone().show_loss());
    tasks.spawn(server.samples.clone().keep(server.stats.clone()));
    tasks.spawn(server.clone().follow_call_offs());
    let saved = server.copies.load(&config.data_dir).await;
    tasks.spawn(server.clone().keep_copies_of_absent(config.data_dir.clone(), saved));
    let Server { fleet, stats, .. } = &*server;
    finished_file::load(&config.data_dir, stats).await;
    tasks.spawn(finished_file::keep_saved(config.data_dir, stats.clone()));
    tasks.spawn(finished::share(fleet.clone(), stats.clone()));
    tasks.spawn(totals::share(fleet.clone(), stats.clone()));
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
    feed: Arc<Keeper>,
    download_log: Arc<DownloadLog>,
    archive: Location,
    provider: Provider,
    /// What new titles get.
    mtu: Mtu,
    groups: GroupRange,
    /// What a log that has never had token keys gets.
    first_token_keys: TokenKeys,
    drain: watch::Sender<bool>,
    maintenance: Mutex<()>,
    copies: copies::Kept,
    loss: losses::Finding,
    samples: Arc<super::recent::Samples>,
    call_offs: Mutex<call_offs::CallOffs>,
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
            (Some(role @ (Role::Admin | Role::Studio)), Service::Admin) => {
                let limit = if role == Role::Admin { MAX_ADMIN_CALL } else { rpc::MAX_MESSAGE };
                match rpc::receive_steadily(&mut receive, limit, REQUEST_WAIT).await {
                    Ok(request) => self.answer(request, &caller, &mut send, &mut receive).await,
                    Err(tidecast_fleet::Error::Malformed(cause)) => {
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
            (Some(Role::Edge(edge)), Service::Totals) => {
                _ = timeout(REQUEST_WAIT, self.take_in_totals(edge, send, receive)).await
            }
            (Some(Role::Edge(edge)), Service::Feed) => {
                _ = self.feed.answer(edge, send, receive).await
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
            Request::Ready {} => reply(send, self.ready()).await,
            Request::Report { links, revoked, detail } => {
                fleet.learn_revocations(&revoked);
                let revoked = fleet.credentials().stored_revocations();
                if detail == Detail::Probed {
                    self.store.probe_copies().await;
                }
                let draining = *self.drain.borrow();
                let mut edge = EdgeReport::gather(fleet, &self.store, &self.stats, draining);
                edge.last_minute = self.samples.last_minute(&edge.stats);
                let feed = FeedReport::of(self.feed.standing());
                let edge = EdgeReport { feed: feed.origin(), feed_state: Some(feed), ..edge };
                let mut rates = if links { self.stats.link_rates() } else { Vec::new() };
                let mut links = if links {
                    self.stats.link_statuses(&self.stats.outcomes())
                } else {
                    Vec::new()
                };
                let catalogue = self.fleet.catalogue().borrow().clone();
                let (mut titles, relays) = match detail {
                    Detail::Brief => Default::default(),
                    Detail::Probed => {
                        (TitleStatus::wanted(fleet, &self.store, &self.stats), Vec::new())
                    }
                    Detail::Full | Detail::Live => (
                        TitleStatus::through_restarts(fleet, &self.store, &self.stats),
                        self.stats.relays.statuses(&catalogue, *fleet.wall_clock().start()),
                    ),
                };
                if detail == Detail::Live {
                    titles.retain(|title| !title.withdrawn);
                    links.truncate(WORST_LINKS);
                    rates = links.iter().map(|link| (link.name.clone(), link.rate_bps)).collect();
                }
                let members = fleet.known_members();
                let finished = Finished::of(&self.stats, &titles, rates);
                let repeaters = match detail {
                    Detail::Brief | Detail::Probed => None,
                    Detail::Full | Detail::Live => Repeaters::gather(fleet, &self.stats),
                };
                let report =
                    Report { edge, members, titles, links, relays, revoked, finished, repeaters };
                reply(send, Ok(report)).await;
            }
            Request::Head {} => {
                let time = fleet.stamp_time();
                let head = |place| Head { place, members: fleet.known_members(), time };
                reply(send, agreed(fleet.seen().boxed()).await.map(head)).await
            }
            Request::Confirmed { after, .. } => {
                reply(
                    send,
                    agreed(fleet.confirmed_after(after).boxed())
                        .await
                        .map(|sealed| Entries { sealed }),
                )
                .await
            }
            Request::OwnCopy { after, .. } => reply(send, self.own_copy(after).await).await,
            Request::LeaveArchive { next, place, .. } => {
                reply(send, self.leave_archive(next, place).await).await
            }
            Request::Offer { after, sealed } => {
                let head = agreed(fleet.offer(after, sealed).boxed()).await;
                reply(send, head.map(|head| Offered { head })).await
            }
            Request::NoteLoss { lacked } => {
                self.note_loss(lacked).await;
                reply(send, Ok(Done {})).await
            }
            Request::TimeOfDay {} => {
                let (earliest, latest) = fleet.wall_clock().into_inner();
                reply(send, Ok(TimeOfDay { earliest, latest })).await
            }
            Request::Titles { committed, of } => {
                reply(send, studios::visible(self.titles(committed, of), caller)).await
            }
            Request::Figures {} => reply(send, self.figures(caller)).await,
            Request::Copies { edges } => {
                reply(send, Ok(self.copies.of(&edges, caller, &self.stats).await)).await
            }
            Request::Branches { committed } => {
                reply(send, Ok(self.branches(committed, &caller.prefix()).await)).await
            }
            Request::SetBranch { stamp, name, to } => {
                reply(send, self.set_branch(stamp, name, to).await).await
            }
            Request::LateCallOffs { name, age } => {
                reply(send, self.late_call_offs(&name, age).await).await
            }
            Request::GiveProduct { stamp, names, product } => {
                reply(send, self.give_product(stamp, (names, caller), product).await).await
            }
            Request::Pass { serial } => reply(send, self.pass(caller, serial)).await,
            Request::Network { committed } => {
                reply(send, self.network(committed).map(|map| Network { map })).await
            }
            Request::SetNetwork { stamp, map } => {
                confirm(send, self.edit(stamp, Edit::SetNetwork(map))).await
            }
            Request::FeedTicket {} => reply(send, self.feed_ticket().await).await,
            Request::Feed { kind, bytes, ticket } => {
                let fed = self.take_feed(kind, bytes, ticket, send, receive).await;
                reply(send, fed).await
            }
            Request::Log { title } => self.send_log(title, send).await,
            Request::LinksOf { address } => reply(send, self.links_of(address).await).await,
            Request::TokenKeys { committed } => {
                reply(send, Ok(TrustedKeys { keys: self.token_keys(committed) })).await
            }
            Request::IsByTokenKey { signature } => {
                let keys = self.token_keys(true);
                let is_trusted = keys.values().any(|key| KeySearch::is_by(&signature, &key.public));
                reply(send, Ok(Recognised { is_trusted })).await
            }
            Request::AddTokenKeys { stamp, keys } => {
                confirm(send, self.change_token_keys(stamp, Edit::AddTokenKeys(keys))).await
            }
            Request::RemoveTokenKey { stamp, key } => {
                confirm(send, self.change_token_keys(stamp, Edit::RemoveTokenKey(key))).await
            }
            Request::Studios {} => {
                let state = fleet.committed();
                let studios = state.studios.values().cloned().collect();
                let titles_before = state.titles_before_studios();
                reply(send, Ok(Studios { studios, titles_before })).await
            }
            Request::AddStudio { stamp, studio, in_place_of } => {
                confirm(send, self.edit(stamp, Edit::AddStudio { studio, in_place_of })).await
            }
            Request::Prepare { name, length, channels } => {
                reply(send, self.prepare(name, length, channels).await).await;
            }
            Request::Read { name, range } => reply(send, self.excerpt(&name, range).await).await,
            Request::Hold { name, layout } => {
                let copy = self.copy_for(caller, Some(&name), layout);
                tokio::select! {
                    () = self.hold(&name, copy, send) => {}
                    _ = receive.read_to_end(0) => {}
                }
            }
            Request::Upload { name, layout, runs, basis } => {
                let copy = self.copy_for(caller, name.as_ref(), layout);
                let done = self.upload((copy, basis), &runs, send, receive).await;
                reply(send, done).await;
            }
            Request::Keep { name, layout } => {
                reply(send, self.keep(self.copy_for(caller, name.as_ref(), layout)).await).await
            }
            Request::Publish { stamp, name, layout, options, index } => {
                reply(send, self.publish(stamp, (name, caller), layout, (options, index)).await)
                    .await;
            }
            Request::Reschedule { stamp, name, release_at } => {
                reply(send, self.reschedule(stamp, name, release_at).await).await;
            }
            Request::Withdraw { stamp, name } => {
                confirm(send, self.edit(stamp, Edit::Withdraw(name))).await
            }
            Request::Revoke { stamp, consoles, rest } => {
                let intent = Intent { rest, ..Intent::default() };
                reply(send, agreed(self.edit_with(stamp, Edit::Revoke(consoles), intent)).await)
                    .await
            }
            Request::AwaitLockout { revocation, stamp } => {
                let epoch = agreed(fleet.await_lockout(revocation).boxed()).await;
                let is_confirmed = stamp.is_some_and(|stamp| fleet.confirmed().has_made(stamp));
                reply(send, epoch.map(|epoch| Lockout { epoch, is_confirmed })).await
            }
            Request::Revocations { after } => {
                let page = agreed(fleet.revocations(after, REVOCATIONS_PAGE).boxed()).await;
                reply(send, page.map(|consoles| Revocations { consoles })).await
            }
            Request::Unrevoke { stamp, consoles, rest } => {
                let intent = Intent { rest, ..Intent::default() };
                confirm(send, self.edit_with(stamp, Edit::Unrevoke(consoles), intent)).await
            }
            Request::HasEdited { edit } => {
                reply(send, Ok(Edited { has: fleet.has_edited(&edit) })).await
            }
            Request::IsRevoked { console } => {
                let consoles =
                    Vec::from_iter(fleet.catalogue().borrow().revoked.get(&console).cloned());
                reply(send, Ok(Revocations { consoles })).await
            }
            Request::RevokeCertificates { stamp, lists } => {
                // This drops any list that the authority has not signed.
                fleet.learn_revocations(&lists);
                confirm(
                    send,
                    self.edit(stamp, Edit::RevokeCertificates(fleet.credentials().revocations())),
                )
                .await
            }
            Request::FollowRevocations {} => tokio::select! {
                () = self.tell_revocations(send) => {}
                _ = receive.read_to_end(0) => {}
            },
            Request::Members {} => reply(send, agreed(fleet.members().boxed()).await).await,
            Request::AddEdge { stamp, edge } => {
                confirm(send, self.edit(stamp, Edit::AddEdge(edge))).await
            }
            Request::RemoveEdge { edge } => confirm(send, fleet.remove_edge(edge).boxed()).await,
            Request::ContinueWithout { edges, .. } => {
                reply(send, agreed(fleet.continue_without(edges).boxed()).await.map(|()| Done {}))
                    .await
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

    async fn admit(&self, request: &Request, caller: &Certificate) -> Answer<()> {
        if request.needs_owner() && caller.holder != Role::Admin.name() {
            return Err(refused("that takes the fleet's own folder"));
        }
        if request.needs_confirmed_caller() {
            agreed(self.fleet.confirm_caller(caller).boxed()).await?;
        }
        if request.reads_catalogue() {
            agreed(self.fleet.catch_up().boxed()).await?;
        }
        if request.reads().is_some_and(|reads| reads < self.fleet.committed().format) {
            return Err(refused(format!(
                "this command is too old to read the fleet's history. Upgrade it to Tidecast {VERSION}"
            )));
        }
        if let Some(studio) = caller.studio() {
            studios::check_call(&studio, request)?;
            self.admit_studio(studio, request).await?;
        }
        Ok(())
    }

    fn edit(&self, stamp: Stamp, edit: Edit) -> Change<'_, Outcome> {
        self.edit_with(stamp, edit, Intent::default())
    }

    fn edit_with(&self, stamp: Stamp, edit: Edit, intent: Intent) -> Change<'_, Outcome> {
        let latest = self.fleet.wall_clock().end().duration_since(UNIX_EPOCH).unwrap_or_default();
        let intent = Intent { time: Some((self.seconds(), latest.as_secs() + 1)), ..intent };
        self.fleet.edit(stamp, Command { edit, intent }).boxed()
    }

    /// What consoles are served by, or with `committed`, what they will be once every change is confirmed.
    fn catalogue(&self, committed: bool) -> Arc<Catalogue> {
        match committed {
            true => self.fleet.committed().catalogue,
            false => self.fleet.catalogue().borrow().clone(),
        }
    }

    /// The first leader puts its own config's rates and token key in the log, so that every edge
    /// uses the same. Any leader adds the certificates that were revoked while there was none.
    async fn seed_log(self: Arc<Self>) {
        loop {
            let status = self.fleet.status();
            if status.caught_up
                && status.leader == Some(status.edge)
                && let Err(error) = tokio::try_join!(
                    self.seed_network(),
                    self.seed_token_keys(),
                    self.fleet.seed_revoked_certificates()
                )
            {
                tracing::debug!(%error, "the first map and token key are not in the log yet");
            }
            tokio::time::sleep(SEED_INTERVAL).await;
        }
    }

    fn ready(&self) -> Answer<Done> {
        let status = self.fleet.status();
        if status.current && status.leader.is_some() {
            return Ok(Done {});
        }
        let waiting_for = status.waiting_for.unwrap_or_else(|| "a leader".into());
        Err(Failure::NotNow(format!("it is waiting for {waiting_for}")))
    }

    async fn tell_revocations(&self, send: &mut SendStream) {
        let mut learnt = self.fleet.revocations_learnt();
        loop {
            let lists = self.fleet.credentials().revocations();
            reply(send, Ok(RevokedCertificates { lists })).await;
            if learnt.changed().await.is_err() {
                return;
            }
        }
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
        | tidecast_fleet::Error::OldFormat(_)
        | tidecast_fleet::Error::CantGoOn(_)
        | tidecast_fleet::Error::ShutOut(_) => refused(error),
        _ => Failure::NotNow(error.to_string()),
    })
}

async fn confirmed(change: Change<'_, Outcome>) -> Answer<Done> {
    let Outcome { standing, position } = agreed(change).await?;
    tokio::time::sleep(position.clones_stop_in).await;
    match standing {
        Standing::Confirmed => Ok(Done {}),
        Standing::InForce => Err(Failure::InForce),
        Standing::Waiting => Err(Failure::Waiting),
    }
}

async fn confirm(send: &mut SendStream, change: Change<'_, Outcome>) {
    reply(send, confirmed(change).await).await;
}
