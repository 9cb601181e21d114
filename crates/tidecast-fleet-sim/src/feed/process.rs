//! Each machine's replica of the feed, with the streams, disk and quorum reads that a real edge gives it.
//!
//! It only looks at the cluster's nodes, and draws from a generator of its own, so it changes no seed's other events.

use std::time::Duration;

use rand::Rng;
use tidecast_fleet::feed::{FeedError, Have, Input, Kept, Output, Replica, View};
use tidecast_fleet::node::{CALL_TIMEOUT, CURRENT_FOR};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::state::Feeds;
use crate::cluster::Cluster;
use crate::feed_process::{FeedProcess, Pending};
use crate::machine::Machine;

/// How long a real edge waits for an answer.
const ANSWER_WAIT: Duration = Duration::from_secs(2);

/// Whether a machine has applied a quorum read that it asked for after this time by its boot clock.
pub fn has_read_since(machine: &Machine, asked: Time) -> bool {
    machine.running().is_some_and(|node| node.timing().is_current(asked + CURRENT_FOR))
}

pub fn view_of(machine: &Machine, now: Time) -> Option<View> {
    let (node, now) = (machine.running()?, machine.clock(now));
    Some(View::of(&node.status(now), node.chain().state(), now))
}

/// It may be paused.
pub fn process_of(machine: &mut Machine) -> Option<&mut FeedProcess> {
    machine.process.as_mut()?.feed.as_deref_mut()
}

/// The machine of an edge, if it can answer another just now.
pub fn reach(from: usize, edge: EdgeId, cluster: &Cluster) -> Option<usize> {
    let asker = &cluster.machines[from];
    let to = cluster.machines.iter().position(|it| (it.edge, it.fleet) == (edge, asker.fleet))?;
    let is_cut = [(from, to), (to, from)].iter().any(|it| cluster.network.cuts.contains(it));
    let knows_asker =
        cluster.machines[to].running()?.chain().state().members.edges.contains_key(&asker.edge);
    (from == to || knows_asker && !is_cut).then_some(to)
}

impl Feeds {
    /// Has a machine's replica take all that is due.
    pub(super) fn run_replica(&mut self, index: usize, cluster: &mut Cluster) {
        let (now, machine) = (cluster.now, &mut cluster.machines[index]);
        let Some(process) = machine.process.as_mut().filter(|_| machine.paused_at.is_none()) else {
            return;
        };
        let own = process.feed.get_or_insert_with(|| {
            let (kept, (ticks_at, pending)) = (machine.disk.feed.clone(), Default::default());
            let served = kept.held.feed.clone();
            FeedProcess { replica: Replica::new(machine.edge, kept), served, ticks_at, pending }
                .into()
        });
        let due = Vec::from_iter(own.pending.extract_if(.., |(at, _)| *at <= now).map(|it| it.1));
        let is_tick_due = own.ticks_at <= now;
        let mut inputs =
            Vec::from_iter(due.into_iter().filter_map(|it| self.advance(it, index, cluster)));
        inputs.extend((inputs.is_empty() && is_tick_due).then_some(Input::Tick));
        if inputs.is_empty() {
            return;
        }
        let _span = tracing::info_span!("feed", index, at = ?now.0).entered();
        let view = view_of(&cluster.machines[index], now).expect("it runs");
        let view = View { broken: self.broken, ..view };
        for input in inputs {
            let machine = &mut cluster.machines[index];
            // No operator is connected to a clone.
            let is_original = machine.fleet == 0;
            let (disk_delay, own) = (machine.disk_delay, process_of(machine).expect("it has one"));
            let outputs = own.replica.handle(input, &view, &mut self.rng);
            own.ticks_at = now + own.replica.tick_within();
            let question =
                |edge, fetch| Pending::Question { edge, fetch, until: now + ANSWER_WAIT };
            for output in outputs {
                match output {
                    Output::Ask(edge) => {
                        own.pending.push((now + self.delay(), question(edge, None)))
                    }
                    Output::Fetch { number, edge, have } => {
                        own.pending.push((now + self.delay(), question(edge, Some((number, have)))))
                    }
                    Output::Store(kept) => {
                        own.pending.push((now + disk_delay + self.delay(), Pending::Store(kept)))
                    }
                    Output::Read(number) => {
                        own.pending.push((now, Pending::Read(number, view.now)))
                    }
                    Output::Serve(feed) => own.served = feed,
                    Output::Answer(call, answer) => {
                        self.answers.extend(is_original.then_some((call, answer)))
                    }
                }
            }
        }
    }

    /// Returns the input that something has become, or else keeps it.
    fn advance(&mut self, pending: Pending, index: usize, cluster: &mut Cluster) -> Option<Input> {
        let (now, machine) = (cluster.now, &mut cluster.machines[index]);
        let later = match pending {
            Pending::Input(input) => return Some(input),
            Pending::Store(_) if machine.disk_fails => {
                return Some(Input::Stored(Err("the disk is full".into())));
            }
            Pending::Store(kept) => {
                let Kept { held, vouches } = *kept;
                tracing::info!(index, at = ?now.0, vouches, ?held.version, ?held.label, "stores a feed");
                // A disk keeps none of the recent steps.
                let stored =
                    tidecast_fleet::feed::Held::stored(held.feed, held.base_version, held.version);
                machine.disk.feed = Kept { held: stored.labelled(held.label, held.redo), vouches };
                return Some(Input::Stored(Ok(())));
            }
            Pending::Read(number, asked) if has_read_since(machine, asked) => {
                return Some(Input::Read(number, true));
            }
            Pending::Read(number, asked) if machine.clock(now) - asked > CALL_TIMEOUT => {
                return Some(Input::Read(number, false));
            }
            Pending::Read(..) => (now, pending),
            Pending::Question { edge, fetch, until } => {
                match self.answer(index, edge, fetch, cluster) {
                    Some(answer) => (
                        now + self.delay() + self.transfer_time(fetch.is_some()),
                        Pending::Input(answer),
                    ),
                    None if now < until && self.rng.random_bool(0.9) => (now, pending),
                    None => {
                        let cut_short = |(number, _)| {
                            Input::Fetched(number, Err(FeedError::Transfer("silence".into())))
                        };
                        return Some(fetch.map_or(Input::Answered(edge, None), cut_short));
                    }
                }
            }
        };
        process_of(&mut cluster.machines[index]).expect("it has one").pending.push(later);
        None
    }

    fn answer(
        &mut self,
        asker: usize,
        edge: EdgeId,
        fetch: Option<(u64, Have)>,
        cluster: &mut Cluster,
    ) -> Option<Input> {
        let to =
            reach(asker, edge, cluster).filter(|_| !self.rng.random_bool(cluster.network.loss))?;
        let (now, from) = (cluster.now, cluster.machines[asker].edge);
        let theirs = process_of(&mut cluster.machines[asker])?.offer().held;
        let (clock, process) =
            (cluster.machines[to].clock(now), process_of(&mut cluster.machines[to])?);
        process.give(
            Input::Asked { edge: from, version: theirs.version, confirmed: theirs.label.confirmed },
            now,
        );
        let offer = process.offer();
        match fetch {
            None => Some(Input::Answered(edge, Some(offer.standing(clock).into()))),
            Some((number, have)) => (have.version < offer.held.version)
                .then(|| Input::Fetched(number, Ok(offer.held.delivery(have).into()))),
        }
    }

    fn delay(&mut self) -> Duration {
        self.lateness(self.late_share, 300)
    }

    /// Some tables are large, so that faults find them on their way.
    fn transfer_time(&mut self, has_tables: bool) -> Duration {
        self.lateness(if has_tables { self.large_share } else { 0.0 }, 4000)
    }

    pub(super) fn lateness(&mut self, chance: f64, most_millis: u64) -> Duration {
        let is_late = self.rng.random_bool(chance);
        Duration::from_millis(if is_late { self.rng.random_range(0..most_millis) } else { 0 })
    }
}
