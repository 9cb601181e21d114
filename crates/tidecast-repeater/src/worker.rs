//! A thread that copies packets to its share of the tunnels.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use tidecast_amt::{Change, Replicator, Tunnel, Upstream};
use tidecast_udp::Waker;

use crate::listener::Listener;
use crate::log::log;
use crate::memberships::Memberships;
use crate::metrics::{Metrics, WorkerFigures};
use crate::options::Options;

/// With this many orders waiting, the control thread waits too, and consoles repeat what it misses.
const ORDERS: usize = 1024;

pub(crate) enum Order {
    Change(Tunnel, Change),
    /// The index of the upstream interface. It comes once a second.
    Follow(Option<u32>),
}

/// The control thread's hold on a worker.
pub(crate) struct Worker {
    orders: SyncSender<Order>,
    waker: Waker,
}

impl Worker {
    pub fn start(
        index: usize,
        options: &Options,
        listener: Arc<Listener>,
        metrics: Metrics,
    ) -> io::Result<Self> {
        let ((sender, orders), waker) = (sync_channel(ORDERS), Waker::new()?);
        let copier = Copier {
            replicator: Replicator::new(options.rates_per_thread()),
            memberships: Memberships::new(options.channel_port.get())?,
            has_complained: false,
            listener,
            orders,
            waker: waker.clone(),
        };
        thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
            let Err(error) =
                copier.run(|figures| metrics.update(|all| all.workers[index] = figures));
            log(format_args!("error: cannot wait for packets: {error}"));
        })?;
        Ok(Self { orders: sender, waker })
    }

    pub fn order(&self, order: Order) -> io::Result<()> {
        self.orders.send(order).map_err(|_| io::Error::other("a worker has stopped"))?;
        self.waker.wake();
        Ok(())
    }
}

struct Copier {
    replicator: Replicator,
    memberships: Memberships,
    has_complained: bool,
    listener: Arc<Listener>,
    orders: Receiver<Order>,
    waker: Waker,
}

impl Copier {
    fn run(mut self, publish: impl Fn(WorkerFigures)) -> io::Result<Infallible> {
        let (started, mut due) = (Instant::now(), Duration::ZERO);
        loop {
            if self.replicator.is_idle() {
                self.waker.wait(iter::once(self.memberships.descriptor()), Duration::MAX)?;
            }
            // A worker that is late makes up no ticks. Its batches grow instead, and so cost less.
            let now = started.elapsed();
            due = now.max(due + Replicator::TICK);
            thread::sleep(due - now);
            self.obey();
            self.memberships.read_into(&mut self.replicator)?;
            self.replicator.tick(due, |batch| self.listener.send_batch(batch).is_ok());
            publish(WorkerFigures {
                traffic: self.replicator.traffic(),
                unjoined: self.memberships.unjoined(),
            });
        }
    }

    fn obey(&mut self) {
        for order in self.orders.try_iter().take(ORDERS) {
            match order {
                Order::Change(tunnel, change) => self.replicator.apply(tunnel, change),
                Order::Follow(interface) => {
                    self.memberships.follow(interface);
                    let failure = self.memberships.failure.take();
                    let is_news = !std::mem::replace(&mut self.has_complained, failure.is_some());
                    if let Some(error) = failure.filter(|_| is_news) {
                        log(format_args!(
                            "cannot join a group upstream, and will keep trying: {error}"
                        ));
                    }
                }
            }
        }
        while let Some(request) = self.replicator.poll_upstream() {
            match request {
                Upstream::Join(flow) => self.memberships.join(flow),
                Upstream::Leave(flow) => self.memberships.leave(flow),
            }
        }
    }
}
