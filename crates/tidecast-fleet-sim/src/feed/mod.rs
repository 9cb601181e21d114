//! The feed of addresses: the real replicas on every machine, and operators who change and read it through faults.

mod model;
mod process;
mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tidecast_fleet::feed::{FeedError, FeedKind, Input, Kept, Lead, Update};
use tidecast_fleet::node::{CALL_TIMEOUT, TICK};
use tidecast_wire::time::Time;

use self::model::{HOMES, Model, commands_in};
use self::process::{has_read_since, process_of, reach, view_of};
pub use self::state::Feeds;
use self::state::{Command, State};
use crate::checks::Breach;
use crate::cluster::Cluster;
use crate::faults::Fault;

/// A command gives a silent leader up after this long, and tries the next.
const PATIENCE: Duration = Duration::from_secs(8);
/// How soon a healed fleet must have taken an update, and every edge must serve by it.
const LEVEL_WITHIN: Duration = Duration::from_secs(60);

impl Feeds {
    /// It draws nothing from the cluster's generator.
    pub fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed ^ 0xfeed);
        Self {
            broken: None,
            update_rate: *[0.005, 0.02, 0.06].choose(&mut rng).expect("there are three"),
            large_share: *[0.0, 0.1, 0.5].choose(&mut rng).expect("there are three"),
            late_share: 0.1,
            rng,
            model: Model::default(),
            commands: Vec::new(),
            calls: 0,
            answers: BTreeMap::new(),
            last_read: None,
            has_harmed_disks: false,
        }
    }

    /// One in which nothing is late but by the cluster's faults.
    pub fn steady() -> Self {
        Self { late_share: 0.0, large_share: 0.0, ..Self::new(0) }
    }

    /// How many updates have been confirmed.
    pub fn confirmed(&self) -> u64 {
        self.model.confirmed()
    }

    /// How many reads have been checked.
    pub fn reads(&self) -> u64 {
        self.model.reads
    }

    /// Does all that is due, after a tick of the cluster.
    pub fn step(&mut self, cluster: &mut Cluster) -> Result<(), Breach> {
        (0..cluster.machines.len()).for_each(|index| self.run_replica(index, cluster));
        for mut command in std::mem::take(&mut self.commands) {
            if self.go_on(&mut command, cluster)? && cluster.now < command.until {
                self.commands.push(command);
            }
        }
        Ok(())
    }

    /// Lets time pass until a condition holds, and returns whether it did within the limit.
    pub fn run_until(
        &mut self,
        cluster: &mut Cluster,
        limit: Duration,
        holds: impl Fn(&Self, &Cluster) -> bool,
    ) -> Result<bool, Breach> {
        let deadline = cluster.now + limit;
        while !holds(self, cluster) && cluster.now < deadline {
            cluster.run_for(TICK);
            self.step(cluster)?;
        }
        Ok(holds(self, cluster))
    }

    /// Begins a command that moves some homes, or replaces the feed by all six. Returns the link that it puts them on.
    pub fn begin_update(&mut self, homes: Option<Vec<usize>>, cluster: &Cluster) -> usize {
        let kind = if homes.is_some() { FeedKind::Changes } else { FeedKind::Whole };
        let (number, table) =
            self.model.begin(homes.unwrap_or(Vec::from_iter(0..HOMES)), cluster.now);
        tracing::info!(at = ?cluster.now.0, number, ?kind, "a command of the feed begins");
        self.begin(Some((number, Update { kind, table, ticket: None })), cluster.now);
        number
    }

    /// Whether no command is under way.
    pub fn is_idle(&self) -> bool {
        self.commands.is_empty()
    }

    /// Whether every command has sent its update, and waits for the answer.
    pub fn has_sent_all(&self) -> bool {
        self.commands.iter().all(|it| matches!(it.state, State::Sent { .. }))
    }

    /// Ends every command, as if its machine had lost power.
    pub fn kill_commands(&mut self) {
        self.commands.clear();
    }

    /// Reads each home's link as `network find` does, and checks that.
    pub fn find(
        &mut self,
        cluster: &mut Cluster,
    ) -> Result<Result<[Option<usize>; HOMES], FeedError>, Breach> {
        self.last_read = None;
        self.begin(None, cluster.now);
        self.run_until(cluster, LEVEL_WITHIN, |it, _| {
            it.commands.iter().all(|it| it.update.is_some())
        })?;
        Ok(self.last_read.take().unwrap_or(Err(FeedError::NotLevel)))
    }

    /// The link on which a running machine counts each home.
    pub fn served(cluster: &Cluster, index: usize) -> Option<[Option<usize>; HOMES]> {
        Some(commands_in(&cluster.machines[index].process.as_ref()?.feed.as_ref()?.served))
    }

    /// The same by its disk.
    pub fn stored(cluster: &Cluster, index: usize) -> [Option<usize>; HOMES] {
        commands_in(&cluster.machines[index].disk.feed.held.feed)
    }

    pub(crate) fn maybe_begin_command(&mut self, cluster: &Cluster) {
        if self.rng.random_bool(self.update_rate) {
            let count = self.rng.random_range(1..=2);
            let homes =
                self.rng.random_bool(0.8).then(|| (0..HOMES).choose_multiple(&mut self.rng, count));
            self.begin_update(homes, cluster);
            if self.rng.random_bool(0.3) {
                let lasts = Duration::from_millis(self.rng.random_range(0..5000));
                self.commands.last_mut().expect("it has just begun").until = cluster.now + lasts;
            }
        } else if self.rng.random_bool(0.03) {
            self.begin(None, cluster.now);
        }
    }

    /// Gives up the updates that a fault has put beyond the promise.
    ///
    /// An update outlasts lost disks while one voter still has it, unless more are lost before the rest have been
    /// heard. Nothing shows a disk that has gone back, or brings back an edge that is given up, so then most must have it.
    pub(crate) fn note_fault(&mut self, fault: Fault, victims: &[usize], cluster: &mut Cluster) {
        if fault == Fault::DamagedDisks && self.rng.random() {
            victims.iter().for_each(|it| cluster.machines[*it].disk.feed = Kept::default());
        }
        // Every copy has gone back unseen, and so has the clock that gave out the tickets.
        if fault == Fault::HiddenRollback {
            self.model.forget_order();
            return self.model.excuse(&[], |_| false);
        }
        let leaves = matches!(fault, Fault::RemoveEdge | Fault::ContinueWithout);
        if !(leaves || fault.harms_disks() && fault != Fault::CloneFleet) {
            return;
        }
        let originals = Vec::from_iter(cluster.machines.iter().filter(|it| it.fleet == 0));
        let is_blank = matches!(fault, Fault::EmptyDisks | Fault::DamagedDisks);
        let needs_one = is_blank && !std::mem::replace(&mut self.has_harmed_disks, true);
        self.has_harmed_disks |= fault != Fault::RemoveEdge;
        let voters = cluster.archived().state().members.voters.clone();
        let feeds = Vec::from_iter(originals.iter().map(|it| &it.disk.feed.held.feed));
        self.model.excuse(&feeds, |has| {
            let keeps = |index: usize| {
                has.get(index) == Some(&true) && !(leaves && victims.contains(&index))
            };
            match needs_one {
                true => voters.new.iter().any(|edge| keeps(edge.0.into())),
                false if leaves => (0..has.len()).all(|index| has[index]),
                false => voters.is_quorum(|edge| keeps(edge.0.into())),
            }
        });
    }

    /// A healed fleet must take an update, show all that it has confirmed, and serve by that on every edge.
    pub(crate) fn finish(&mut self, cluster: &mut Cluster) -> Result<(), Breach> {
        self.kill_commands();
        self.large_share = 0.0;
        let last = self.begin_update(Some(vec![0]), cluster);
        self.run_until(cluster, LEVEL_WITHIN, |it, _| it.is_idle())?;
        let is_level = |cluster: &Cluster| {
            let leader = cluster.leader()?;
            let links = Self::served(cluster, leader).filter(|it| it[0] == Some(last))?;
            let mut all =
                cluster.node(leader).chain().state().members.edges.keys().map(|it| it.0.into());
            Some(all.all(|it| {
                Self::served(cluster, it) == Some(links) && Self::stored(cluster, it) == links
            }))
        };
        let is_level = self.run_until(cluster, LEVEL_WITHIN, |_, it| is_level(it) == Some(true))?;
        match self.find(cluster)? {
            Ok(_) if is_level => Ok(()),
            found => {
                Err(Breach::Stuck(format!("after command {last}, not all have the feed {found:?}")))
            }
        }
    }

    fn begin(&mut self, update: Option<(usize, Update)>, now: Time) {
        let until = now + Duration::from_secs(if update.is_some() { 40 } else { 15 });
        self.commands.push(Command { update, began: now, until, state: State::Idle(now) });
    }

    /// Returns whether the command has more to do.
    fn go_on(&mut self, command: &mut Command, cluster: &mut Cluster) -> Result<bool, Breach> {
        let now = cluster.now;
        let again = State::Idle(now + 4 * TICK);
        command.state = match command.state {
            State::Idle(from) if now >= from => self.approach(command, cluster).unwrap_or(again),
            State::Reading { machine, asked, .. }
                if has_read_since(&cluster.machines[machine], asked) =>
            {
                match (lead_of(machine, cluster), &mut command.update) {
                    (None, _) => again,
                    (Some(lead), Some((number, update))) => {
                        update.ticket = lead.ticket;
                        self.model.note_ticket(*number, now);
                        // Some take long to read their lines.
                        State::Idle(now + self.lateness(2.0 * self.late_share, 8000))
                    }
                    (Some(lead), None) => {
                        let offer = process_of(&mut cluster.machines[machine]).map(|it| it.offer());
                        let feed = offer.unwrap_or_default().confirmed_by(&lead);
                        self.last_read = Some(feed.as_ref().map(commands_in).map_err(Clone::clone));
                        match feed {
                            Ok(feed) => {
                                return self.model.check(&feed, command.began).map(|()| false);
                            }
                            Err(_) => again,
                        }
                    }
                }
            }
            State::Sent { call, .. } if self.answers.contains_key(&call) => {
                let (number, answer) =
                    (command.update.as_ref().expect("it sent one").0, self.answers.remove(&call));
                tracing::info!(at = ?now.0, number, ?answer, "a command of the feed is answered");
                match answer {
                    Some(Ok(_)) => {
                        self.model.note_confirmed(number, now);
                        return Ok(false);
                    }
                    Some(Err(FeedError::Overtaken)) => return Ok(false),
                    _ => again,
                }
            }
            State::Reading { until, .. } if now >= until => again,
            State::Sent { machine, call, until } if now >= until => {
                if let Some(process) = process_of(&mut cluster.machines[machine]) {
                    process.give(Input::Abandoned(call), now + TICK);
                }
                again
            }
            _ => return Ok(true),
        };
        Ok(true)
    }

    /// Asks any edge for a ticket or a read, or sends an update to any that takes itself for the leader.
    fn approach(&mut self, command: &Command, cluster: &mut Cluster) -> Option<State> {
        let (now, running) =
            (cluster.now, cluster.running().filter(|it| cluster.machines[*it].fleet == 0));
        let Some((_, update)) = command.update.as_ref().filter(|(_, it)| it.ticket.is_some())
        else {
            let machine =
                running.filter(|it| cluster.machines[*it].is_current(now)).choose(&mut self.rng)?;
            return Some(State::Reading {
                machine,
                asked: cluster.machines[machine].clock(now),
                until: now + CALL_TIMEOUT,
            });
        };
        let leads = |index: &usize| {
            let machine = &cluster.machines[*index];
            view_of(machine, now).and_then(|it| it.leader).is_some_and(|it| it.0 == machine.edge)
        };
        let leader = running.filter(leads).choose(&mut self.rng)?;
        let upload = self.lateness(2.0 * self.late_share, 3000);
        self.calls += 1;
        process_of(&mut cluster.machines[leader])?
            .give(Input::Update(self.calls, update.clone()), now + upload);
        Some(State::Sent { machine: leader, call: self.calls, until: now + PATIENCE })
    }
}

/// What a machine hears when it asks its leader.
fn lead_of(index: usize, cluster: &mut Cluster) -> Option<Lead> {
    let (leader, term) = view_of(&cluster.machines[index], cluster.now)?.leader?;
    let (now, leader) = (cluster.now, reach(index, leader, cluster)?);
    let clock = cluster.machines[leader].clock(now);
    process_of(&mut cluster.machines[leader])?.offer().standing(clock).lead_of(term).ok().cloned()
}
