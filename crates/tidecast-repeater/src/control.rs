//! The thread that answers consoles.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use tidecast_amt::{Housemates, Rejection, Relay, Tunnel, probe};
use tidecast_udp::{Reader, Run, Waker};

use crate::interfaces::Interfaces;
use crate::listener::Listener;
use crate::log::log;
use crate::metrics::Metrics;
use crate::options::Options;
use crate::worker::{Order, Worker};

/// How often flows are expired, and the interfaces are read again.
const REVIEW: Duration = Duration::from_secs(1);
const READS_PER_TURN: usize = 64;

pub(crate) struct Control<'a> {
    options: &'a Options,
    listener: &'a Listener,
    relay: Relay,
    /// Only a repeater that serves its own subnets is taken to be a home's.
    housemates: Option<Housemates>,
    interfaces: Option<Interfaces>,
    workers: Vec<Worker>,
    /// Gives each tunnel its worker.
    hasher: RandomState,
    metrics: Metrics,
}

impl<'a> Control<'a> {
    pub fn new(
        options: &'a Options,
        listener: &'a Listener,
        workers: Vec<Worker>,
        metrics: Metrics,
    ) -> io::Result<Self> {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret)?;
        let (relay, hasher) = (Relay::new(options.policy(), secret), RandomState::new());
        let housemates = options.serve.is_empty().then(Housemates::default);
        Ok(Self {
            options,
            listener,
            relay,
            housemates,
            interfaces: None,
            workers,
            hasher,
            metrics,
        })
    }

    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let (mut reader, waker, sockets) =
            (Reader::default(), Waker::new()?, &self.listener.sockets);
        let (started, mut next_review) = (Instant::now(), Duration::ZERO);
        loop {
            waker.wait(
                sockets.iter().map(AsFd::as_fd),
                next_review.saturating_sub(started.elapsed()),
            )?;
            let now = started.elapsed();
            let is_review = now >= next_review;
            if is_review {
                next_review = now + REVIEW;
                self.relay.expire(now);
                self.follow_interfaces()?;
            }
            let mut has_stale = false;
            for socket in sockets {
                for _ in 0..READS_PER_TURN {
                    let Some(run) = reader.read(socket)? else { break };
                    // A message that has waited out a pause keeps a flow only as long as it would have then.
                    let (arrived, is_stale) =
                        (started.elapsed().saturating_sub(run.age), run.age >= REVIEW);
                    if let Err(rejection) = self.answer(arrived, run) {
                        self.metrics.update(|all| *all.rejected.entry(rejection).or_default() += 1);
                    }
                    has_stale |= is_stale;
                }
            }
            if has_stale {
                self.relay.expire(started.elapsed());
            }
            while let Some((tunnel, change)) = self.relay.poll_change() {
                let worker = self.hasher.hash_one(tunnel) as usize % self.workers.len();
                self.workers[worker].order(Order::Change(tunnel, change))?;
                self.housemates.iter_mut().for_each(|it| it.apply(tunnel, change));
            }
            for (tunnel, news) in self.housemates.iter_mut().flat_map(|it| it.take_news(is_review))
            {
                let _it_is_repeated = self.listener.send(tunnel, &news);
            }
            self.metrics.update(|all| {
                (all.tunnels, all.flows) = (self.relay.tunnels(), self.relay.flows())
            });
        }
    }

    fn answer(&mut self, now: Duration, mut run: Run<'_>) -> Result<(), Rejection> {
        // A neighbour upstream may have an address that is also one of the home's, as link-local ones are.
        let mut subnets = self.interfaces.iter().flat_map(|it| &it.subnets);
        let may_ask = !self.options.serve.is_empty()
            || subnets
                .any(|(index, subnet)| *index == run.interface && subnet.contains(&run.from.ip()));
        let relay = run.to.filter(|_| may_ask).ok_or(Rejection::Stranger)?;
        let (tunnel, message) =
            (Tunnel { gateway: run.from, relay }, run.packets.next().unwrap_or_default());
        let is_from_edge = self.options.sources.iter().any(|edges| edges.contains(&run.from.ip()));
        let answer = match probe::answer(message, relay).filter(|_| is_from_edge) {
            None => self.relay.handle(now, tunnel, message)?,
            to_probe => to_probe,
        };
        if let Some(answer) = answer {
            let _the_console_asks_again = self.listener.send(tunnel, &answer);
        }
        Ok(())
    }

    fn follow_interfaces(&mut self) -> io::Result<()> {
        // It fails when descriptors have run out, and then the last reading stands.
        let latest = Interfaces::read(self.options).ok();
        if let Some(latest) = latest.filter(|it| Some(it) != self.interfaces.as_ref()) {
            let Options { upstream, serve, port, .. } = self.options;
            if serve.is_empty() {
                self.relay.policy.gateways = latest.subnets.iter().map(|it| it.1).collect();
            }
            let served = Vec::from_iter(self.relay.policy.gateways.iter().map(ToString::to_string));
            let state = if latest.upstream.is_some() { "" } else { ", which has gone," };
            log(format_args!(
                "repeating from {upstream}{state} on UDP port {port} to {}",
                if served.is_empty() { "nobody: see --serve".into() } else { served.join(", ") }
            ));
            self.interfaces = Some(latest);
        }
        let upstream = self.interfaces.as_ref().and_then(|it| it.upstream);
        self.workers.iter().try_for_each(|worker| worker.order(Order::Follow(upstream)))
    }
}
