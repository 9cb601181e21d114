//! Reviews an edge's links, on the channel sender's thread or on one of its own.
//!
//! A large map takes longer to review than a heartbeat may be late.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::heartbeat::{self, Item};
use crate::base::lock::lock;
use crate::base::moment::Moment;
use crate::links::{Letters, LinkItem, LinkReview, LinkTable};

/// The time between a worker's runs.
const RUN: Duration = Duration::from_millis(80);
/// The most items that wait for it. Later ones are lost, as a heartbeat may be.
const MOST_WAITING: usize = 100_000;

/// Divides an edge's links, and tells the other edges of them.
pub struct LinkWorker {
    review: LinkReview,
    desk: Arc<Desk>,
}

/// Where a worker and its channel sender leave things for each other.
struct Desk {
    heard: Mutex<Vec<(Time, EdgeId, LinkItem)>>,
    in_touch: AtomicBool,
    table: Mutex<Arc<LinkTable>>,
}

/// The channel sender's part, which has the worker until that is taken.
pub(super) struct Links {
    desk: Arc<Desk>,
    pub worker: Option<LinkWorker>,
}

impl LinkWorker {
    /// Does what is due, and returns when to run again. `send` sends a heartbeat to one edge, or with none to every other.
    pub fn run(
        &mut self,
        moment: Moment<'_>,
        send: &mut dyn FnMut(Option<EdgeId>, Vec<u8>),
    ) -> Time {
        let Letters { for_all, for_one } = self.review(moment);
        let for_one = for_one.into_iter().map(|(edge, items)| (Some(edge), items));
        for (edge, items) in [(None, for_all)].into_iter().chain(for_one) {
            let items = Vec::from_iter(items.into_iter().map(Item::Link));
            heartbeat::encode(&items).into_iter().for_each(|it| send(edge, it));
        }
        moment.now + RUN
    }

    fn review(&mut self, moment: Moment<'_>) -> Letters {
        let heard = std::mem::take(&mut *lock(&self.desk.heard));
        heard.into_iter().for_each(|(at, from, item)| self.review.hear(at, from, item));
        let letters = self.review.run(moment, self.desk.in_touch.load(Relaxed));
        // The last table may be large, and is dropped after the lock.
        let _last = std::mem::replace(&mut *lock(&self.desk.table), self.review.table());
        letters
    }
}

impl Links {
    /// Starts on `table`, until the log has a map.
    pub fn new(me: EdgeId, table: Arc<LinkTable>) -> Self {
        let review = LinkReview::new(me, table.clone());
        let (heard, in_touch) = Default::default();
        let desk = Arc::new(Desk { heard, in_touch, table: table.into() });
        Self { worker: Some(LinkWorker { review, desk: desk.clone() }), desk }
    }

    pub fn table(&self) -> Arc<LinkTable> {
        lock(&self.desk.table).clone()
    }

    pub fn hear(&self, now: Time, from: EdgeId, item: LinkItem) {
        let mut heard = lock(&self.desk.heard);
        if heard.len() < MOST_WAITING {
            heard.push((now, from, item));
        }
    }

    /// Notes whether the edge is in touch with the others. Unless its worker has been taken, it runs
    /// that, and returns what to tell them all.
    pub fn run(&mut self, moment: Moment<'_>, in_touch: bool) -> Vec<LinkItem> {
        self.desk.in_touch.store(in_touch, Relaxed);
        let Some(worker) = &mut self.worker else { return Vec::new() };
        let Letters { mut for_all, for_one } = worker.review(moment);
        for_all.extend(for_one.into_values().flatten());
        for_all
    }
}
