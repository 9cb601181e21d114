//! The edge's side: answers admin commands, and hands other edges' requests to the store.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use quinn::{RecvStream, SendStream};
use serde::Serialize;
use tidecast_fleet::{Fleet, Service, rpc};
use tidecast_sender::plan::{self, Plan};
use tidecast_store::Store;
use tidecast_trust::Role;
use tidecast_wire::catalogue::{Provider, Title};
use tidecast_wire::descriptor::reference_digest;
use tidecast_wire::ids::{BlockIndex, Name, ObjectId};
use tidecast_wire::layout::{BLOCK_LOG2, Layout};
use tidecast_wire::secret::Secret;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::protocol::{Answer, Failure, FleetView, PublishOptions, Request};
use super::{EdgeReport, TitleStatus};
use crate::Stats;

/// Streams served at once. More are closed unanswered, and their askers try another edge.
const MAX_STREAMS: usize = 1024;
/// How long an open stream may take to state its request.
const REQUEST_WAIT: Duration = Duration::from_secs(10);
/// The least time between two reports of a held object's progress.
const PROGRESS_GAP: Duration = Duration::from_millis(20);

/// Serves the streams that other edges and admin commands open, until the fleet shuts down.
pub async fn serve(
    mut streams: mpsc::Receiver<(Role, Service, SendStream, RecvStream)>,
    fleet: Fleet,
    store: Store,
    stats: Arc<Stats>,
    provider: Provider,
    drain: watch::Sender<bool>,
) {
    let server = Arc::new(Server { fleet, store, stats, provider, drain });
    let mut tasks = JoinSet::new();
    while let Some((role, service, send, receive)) = streams.recv().await {
        while tasks.try_join_next().is_some() {}
        if tasks.len() < MAX_STREAMS {
            tasks.spawn(server.clone().dispatch(role, service, send, receive));
        }
    }
}

struct Server {
    fleet: Fleet,
    store: Store,
    stats: Arc<Stats>,
    provider: Provider,
    drain: watch::Sender<bool>,
}

impl Server {
    async fn dispatch(
        self: Arc<Self>,
        role: Role,
        service: Service,
        send: SendStream,
        mut receive: RecvStream,
    ) {
        match (role, service) {
            (Role::Admin, Service::Admin) => {
                match timeout(REQUEST_WAIT, rpc::receive(&mut receive)).await {
                    Ok(Ok(request)) => self.answer(request, send, receive).await,
                    _ => tracing::debug!("an admin stream brought no readable request"),
                }
            }
            // A removed edge's certificate stays valid, so membership is checked as well.
            (Role::Edge(edge), Service::Objects) => {
                if self.fleet.catalogue().borrow().edges.contains_key(&edge) {
                    self.store.serve(send, receive).await;
                }
            }
            _ => tracing::warn!(?role, ?service, "refused a service that is not for this role"),
        }
    }

    async fn answer(&self, request: Request, mut send: SendStream, mut receive: RecvStream) {
        let (fleet, send) = (&self.fleet, &mut send);
        match request {
            Request::Ready => reply(send, self.ready()).await,
            Request::Report => {
                let draining = *self.drain.borrow();
                let report = EdgeReport::gather(fleet, &self.store, &self.stats, draining);
                reply(send, Ok((report, TitleStatus::gather(fleet, &self.store)))).await;
            }
            Request::FleetView { name, length, channels } => {
                reply(send, self.fleet_view(&name, length, channels).await).await;
            }
            Request::Hold { name, layout } => {
                tokio::select! {
                    () = self.hold(&name, layout, send) => {}
                    _ = receive.read_to_end(0) => {}
                }
            }
            Request::Upload { layout, first } => {
                reply(send, self.upload(layout, first, &mut receive).await).await;
            }
            Request::Publish { name, layout, options } => {
                reply(send, self.publish(name, layout, options).await).await;
            }
            Request::Withdraw(name) => {
                reply(send, agreed(fleet.withdraw(name).boxed()).await).await
            }
            Request::Revoke(consoles) => {
                reply(send, agreed(fleet.revoke(consoles).boxed()).await).await
            }
            Request::AddEdge(peer) => reply(send, agreed(fleet.add_edge(peer).boxed()).await).await,
            Request::RemoveEdge(edge) => {
                reply(send, agreed(fleet.remove_edge(edge).boxed()).await).await
            }
            Request::Drain => {
                // The answer has to be out before the edge goes.
                reply(send, Ok(())).await;
                let _ = send.finish();
                let _ = timeout(REQUEST_WAIT, send.stopped()).await;
                self.drain.send_replace(true);
            }
        }
    }

    fn ready(&self) -> Answer<()> {
        let status = self.fleet.status();
        if status.caught_up && status.leader.is_some() {
            return Ok(());
        }
        let waiting_for = status.waiting_for.unwrap_or_else(|| "a leader".into());
        Err(Failure::NotNow(format!("it is waiting for {waiting_for}")))
    }

    async fn fleet_view(
        &self,
        name: &Name,
        length: u64,
        channels: Option<u32>,
    ) -> Answer<FleetView> {
        let title = self.title(name);
        let published = title.as_ref().map(|title| title.layout);
        let live = title.is_some_and(|title| !title.withdrawn);
        let block_log2 = match published {
            Some(layout) if layout.length() == length => layout.block_log2(),
            _ => self.plan(length, channels).await?.block_log2,
        };
        let edges = self.fleet.catalogue().borrow().edges.keys().copied().collect();
        Ok(FleetView { block_log2, edges, published, live })
    }

    async fn hold(&self, name: &Name, layout: Layout, send: &mut SendStream) {
        let hold = match self.store.hold(layout).await {
            Ok(hold) => hold,
            Err(error) => return reply::<()>(send, Err(refused(error))).await,
        };
        let mut changes = hold.holding();
        let report = async {
            loop {
                let holding = changes.borrow_and_update().clone();
                reply(send, Ok(holding)).await;
                sleep(PROGRESS_GAP).await;
                if changes.changed().await.is_err() {
                    return;
                }
            }
        };
        // A command that exits may leave its stream to time out, which must not delay a withdrawal.
        let release = async {
            let listed = |title: &Arc<Title>| title.layout == layout && !title.withdrawn;
            let mut catalogues = self.fleet.catalogue();
            let _ = catalogues.wait_for(|now| now.titles.get(name).is_some_and(listed)).await;
            drop(hold);
        };
        tokio::join!(report, release);
    }

    async fn upload(&self, layout: Layout, first: BlockIndex, from: &mut RecvStream) -> Answer<()> {
        let hold = self.store.hold(layout).await.map_err(refused)?;
        hold.receive(first, from).await.map_err(refused)
    }

    async fn publish(
        &self,
        name: Name,
        layout: Layout,
        options: PublishOptions,
    ) -> Answer<TitleStatus> {
        let title = match self.title(&name) {
            // A repeat. The log still has the last word, since this edge's catalogue may lag.
            Some(title) if title.layout == layout => {
                Title { release_at: options.release_at, ..Title::clone(&title) }
            }
            _ => self.new_title(layout, options).await?,
        };
        let title = agreed(self.fleet.publish(name.clone(), title).boxed()).await?;
        tracing::info!(name = name.as_str(), object = %layout.object(), "published");
        Ok(TitleStatus::new(name, &title))
    }

    async fn new_title(&self, layout: Layout, options: PublishOptions) -> Answer<Title> {
        let Plan { block_log2, stripes } = self.plan(layout.length(), options.channels).await?;
        if block_log2 != layout.block_log2() {
            return Err(refused(format_args!(
                "the object is stored in blocks of 2^{} bytes, and this edge plans for 2^{block_log2}; \
                 do all edges have the same [provider]?",
                layout.block_log2()
            )));
        }
        Ok(Title {
            number: 0,
            layout,
            stripes,
            incarnation: Secret::new(rand::random()),
            reference: reference_digest(&layout),
            senders: Vec::new(),
            release_at: options.release_at,
            withdrawn: false,
        })
    }

    async fn plan(&self, length: u64, channels: Option<u32>) -> Answer<Plan> {
        // Only the length is in question here, and the largest blocks suit every length.
        Layout::new(ObjectId([0; 32]), length, *BLOCK_LOG2.end()).map_err(refused)?;
        if channels == Some(0) {
            return Err(refused("a title needs one channel at least"));
        }
        let provider = self.provider;
        let plan = tokio::task::spawn_blocking(move || plan::derive(length, &provider, channels));
        plan.await.map_err(|error| Failure::NotNow(error.to_string()))
    }

    fn title(&self, name: &Name) -> Option<Arc<Title>> {
        self.fleet.catalogue().borrow().titles.get(name).cloned()
    }
}

/// A client that has gone away needs no answer, so a failure to send is not one.
async fn reply<T: Serialize>(send: &mut SendStream, answer: Answer<T>) {
    let _ = rpc::send(send, &answer).await;
}

fn refused(cause: impl ToString) -> Failure {
    Failure::Refused(cause.to_string())
}

/// Asks the log. Its futures are boxed because they nest past the compiler's limit.
async fn agreed<T>(change: BoxFuture<'_, Result<T, tidecast_fleet::Error>>) -> Answer<T> {
    change.await.map_err(|error| match error {
        tidecast_fleet::Error::Rejected(_) => refused(error),
        _ => Failure::NotNow(error.to_string()),
    })
}
