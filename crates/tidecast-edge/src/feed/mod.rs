//! The feed of addresses, which edges keep on their disks and pass to each other outside the fleet's history.
//!
//! The rules are those of [`Replica`]. This gives it a disk, streams and quorum reads.

mod exchange;
mod files;
pub(crate) mod note;
mod report;
mod room;

use std::collections::HashMap;
use std::future::pending;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
pub use tidecast_fleet::feed::FeedKind;
use tidecast_fleet::feed::{
    Confirmed, FeedError, Input, Lead, Offer, Output, Replica, Standing, Ticket, Update,
};
use tidecast_fleet::{Fleet, MemoryLimit};
use tidecast_wire::network_map::Feed;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};
use tokio::time::sleep;

pub(crate) use self::exchange::receive_table;
use self::files::Files;
pub use self::report::FeedReport;
pub(crate) use self::report::warnings;
use crate::Stats;

/// Questions beyond these are answered all the same, and prompt nothing.
const WAITING_EVENTS: usize = 256;

type Caller = oneshot::Sender<Result<Confirmed, FeedError>>;

enum Event {
    Input(Input),
    Update(Update, Caller),
}

/// One edge's copy of the feed.
pub(crate) struct Keeper {
    fleet: Fleet,
    memory: Option<MemoryLimit>,
    offer: watch::Receiver<Offer>,
    events: mpsc::Sender<Event>,
}

/// Does what the replica asks for.
struct Driver {
    keeper: Arc<Keeper>,
    stats: Arc<Stats>,
    files: Arc<Mutex<Files>>,
    offer: watch::Sender<Offer>,
    events: mpsc::Receiver<Event>,
    work: JoinSet<Input>,
    fetch: Option<AbortHandle>,
    callers: HashMap<u64, Caller>,
    calls: u64,
}

impl Keeper {
    /// Reads the feed from the disk, and has the edge place consoles by it. The future keeps it from then on.
    pub async fn open(
        fleet: Fleet,
        stats: Arc<Stats>,
        folder: &Path,
        memory: Option<MemoryLimit>,
    ) -> (Arc<Self>, impl Future<Output = ()> + use<>) {
        let (folder, own_stats) = (folder.to_owned(), stats.clone());
        let (files, kept) = blocking(move || {
            let (files, kept) = Files::open(folder, |bytes| room::fits(memory, bytes));
            own_stats.links.set_feed(kept.held.feed.clone());
            (files, kept)
        })
        .await;
        let replica = Replica::new(fleet.status().edge, kept);
        let (offer, offered) = watch::channel(replica.offer());
        let (sender, events) = mpsc::channel(WAITING_EVENTS);
        let keeper = Arc::new(Self { fleet, memory, offer: offered, events: sender });
        let (files, (work, fetch, callers, calls)) = (Arc::new(files.into()), Default::default());
        let driver = Driver {
            keeper: keeper.clone(),
            stats,
            files,
            offer,
            events,
            work,
            fetch,
            callers,
            calls,
        };
        (keeper, driver.run(replica.into()).boxed())
    }

    /// What it tells other edges.
    pub fn standing(&self) -> Standing {
        self.offer.borrow().standing(tidecast_net::now())
    }

    /// Fails unless a command's table of this size can be taken, and the result be replaced in its turn.
    pub fn check_room(&self, kind: FeedKind, bytes: u64) -> Result<(), FeedError> {
        let needed = room::to_keep(&self.offer.borrow().held.feed, kind, bytes);
        room::fits(self.memory, needed).then_some(()).ok_or(FeedError::NoRoom)
    }

    /// Makes an update, as the leader. It returns once most voters have stored it.
    pub async fn update(&self, update: Update) -> Result<Confirmed, FeedError> {
        let (caller, answer) = oneshot::channel();
        self.events.send(Event::Update(update, caller)).await.ok();
        answer.await.unwrap_or(Err(FeedError::NotLeader))
    }

    /// The ticket of a command that begins now, if the leader gives any. A quorum read must come first.
    pub async fn ticket(&self) -> Result<Option<Ticket>, FeedError> {
        Ok(if self.fleet.feed_view().allows_feed { self.lead().await?.ticket } else { None })
    }

    /// A feed with every update that was confirmed before the call, and with no other. A quorum read must come first.
    pub async fn confirmed(&self) -> Result<Feed, FeedError> {
        if !self.fleet.feed_view().allows_feed {
            return Ok(Feed::default());
        }
        let lead = self.lead().await?;
        self.offer.borrow().confirmed_by(&lead)
    }

    async fn lead(&self) -> Result<Lead, FeedError> {
        let (leader, term) = self.fleet.feed_view().leader.ok_or(FeedError::NotLevel)?;
        let standing = match leader == self.fleet.status().edge {
            true => self.standing(),
            false => self.ask(leader).await?,
        };
        standing.lead_of(term).cloned()
    }
}

impl Driver {
    async fn run(mut self, mut replica: Box<Replica>) {
        loop {
            let input = self.next_input(replica.tick_within()).await;
            let (view, stats) = (self.keeper.fleet.feed_view(), self.stats.clone());
            let outputs;
            (replica, outputs) = blocking(move || {
                let outputs = replica.handle(input, &view, &mut rand::rng());
                // Finding the links of a large feed takes too long for the runtime's threads.
                for output in &outputs {
                    if let Output::Serve(feed) = output {
                        stats.links.set_feed(feed.clone());
                    }
                }
                (replica, outputs)
            })
            .await;
            self.offer.send_replace(replica.offer());
            outputs.into_iter().for_each(|output| self.perform(output));
        }
    }

    async fn next_input(&mut self, tick_within: Duration) -> Input {
        if let Some((call, _)) = self.callers.extract_if(|_, caller| caller.is_closed()).next() {
            return Input::Abandoned(call);
        }
        tokio::select! {
            Some(event) = self.events.recv() => self.input_of(event),
            Some(Ok(input)) = self.work.join_next() => input,
            () = sleep(tick_within) => Input::Tick,
        }
    }

    fn input_of(&mut self, event: Event) -> Input {
        match event {
            Event::Input(input) => input,
            Event::Update(update, caller) => {
                self.calls += 1;
                self.callers.insert(self.calls, caller);
                Input::Update(self.calls, update)
            }
        }
    }

    fn perform(&mut self, output: Output) {
        let keeper = self.keeper.clone();
        match output {
            Output::Ask(edge) => {
                let standing = async move { keeper.ask(edge).await.ok().map(Box::new) };
                self.work.spawn(standing.map(move |it| Input::Answered(edge, it)));
            }
            Output::Fetch { number, edge, have } => {
                let delivery = async move { keeper.fetch(edge, have).await.map(Box::new) };
                let fetch = self.work.spawn(delivery.map(move |it| Input::Fetched(number, it)));
                self.fetch.replace(fetch).inspect(|earlier| earlier.abort());
            }
            Output::Store(kept) => {
                let files = self.files.clone();
                let save = move || files.lock().expect("no save panics").save(&kept);
                self.work
                    .spawn_blocking(move || Input::Stored(save().map_err(|it| it.to_string())));
            }
            Output::Read(number) => {
                let read =
                    async move { Input::Read(number, keeper.fleet.catch_up().await.is_ok()) };
                self.work.spawn(read.boxed());
            }
            Output::Serve(_) => {}
            Output::Answer(call, answer) => {
                self.callers.remove(&call).map(|caller| caller.send(answer));
            }
        }
    }
}

/// It never returns if the runtime is shutting down.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_cancelled() => pending().await,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}
