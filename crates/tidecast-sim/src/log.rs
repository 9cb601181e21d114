//! The fleet's real nodes, kept in step with the simulated edges, and the operator who sends them edits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::edge_address;
use tidecast_fleet::node::{Call, Timing};
use tidecast_fleet::{Edit, Error, Genesis, Members, Stamp};
use tidecast_fleet_sim::{Cluster, Contents};
use tidecast_trust::Peer;
use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::time::{FleetTime, Time};

use crate::lost_tail::{PUBLISHED, RESTORE};
use crate::object::title_name;
use crate::world::{START, Surroundings};
use crate::{Disk, Sabotage, Scenario};

/// How far behind the fleet's clock an edge's reading may be, as on paths that are slower one way.
const CLOCK_ERROR: Duration = Duration::from_millis(30);
/// When the fleet's first epoch begins, less the scenario's phase. A change to cold starts thus shifts no run.
const FIRST_EPOCH: Time = Time(START.0.saturating_add(Duration::from_millis(610)));

pub(crate) struct Log {
    cluster: Cluster,
    /// How far the cluster's clock is behind the world's.
    offset: Duration,
    /// The edges that have had a process.
    started: BTreeSet<usize>,
    /// Consoles that the operator has asked to revoke.
    pub revoking: Vec<usize>,
    /// Those of them whose revocation has been sent, and shows on no edge yet.
    unlisted: Vec<usize>,
    /// The factor on the backbone of a map that the operator has asked to set.
    pub remapping: Option<f64>,
    /// Titles that the operator is to publish, and when.
    publishing: Vec<(Time, Name, Arc<Title>)>,
    /// What the archive is to be rolled back to, if a publish is to be lost.
    backup: Option<Contents>,
    commands: Vec<Command>,
    rng: SmallRng,
}

/// An edit that the operator sends to every edge until one has an outcome.
struct Command {
    call: Call,
    /// The number of its open call on each edge.
    open: BTreeMap<usize, u64>,
}

/// What one running edge has been shown by its node.
#[derive(Default)]
pub(crate) struct Replica {
    pub catalogue: Arc<Catalogue>,
    /// Later catalogues that a lagging edge has yet to see, and when its node had each.
    unseen: VecDeque<(Time, Arc<Catalogue>)>,
    latest: Arc<Catalogue>,
    timing: Timing,
    offset: Duration,
    clock_error: Duration,
}

impl Replica {
    pub fn fleet_time(&self, now: Time, skew: Duration) -> Option<FleetTime> {
        self.timing.fleet_time(now - self.offset).map(|time| time - (self.clock_error + skew))
    }
}

impl Log {
    pub fn new(scenario: &Scenario, titles: &[Arc<Title>]) -> Self {
        let late = scenario.release.filter(|release| release.is_unannounced);
        let published = |nth| match scenario.lost_tail {
            Some(lost) => Some(if scenario.is_lost(nth) { PUBLISHED } else { lost.at + RESTORE }),
            None => late.map(|it| Duration::from_secs(it.at)),
        };
        let publishing = Vec::from_iter(titles.iter().enumerate().filter_map(|(nth, title)| {
            Some((START + published(nth)?, scenario.name_of(nth), title.clone()))
        }));
        let titles = if publishing.is_empty() { titles } else { &[] };
        let edge = |index| Peer {
            console_address: edge_address(index),
            ipv6_address: scenario.ipv6_address_of(index),
            ..tidecast_fleet_sim::edge(index).peer
        };
        let genesis = Genesis {
            members: Members::first((0..scenario.edges).map(|index| edge(index).into())),
            titles: (0..).map(title_name).zip(titles.iter().cloned()).collect(),
            network: Some(scenario.network_map(1.0).into()),
            token_keys: Some(crate::token::keys().into()),
            ..Genesis::default()
        };
        let mut cluster =
            Cluster::new(scenario.generator("fleet").random(), genesis, Time::default());
        cluster.network.is_steady = true;
        let founded = cluster.store.contents().clone();
        cluster.start_all();
        // The run has to catch up with it, so it stops as soon as it can.
        let all_serve = |it: &Cluster| it.running().all(|index| it.serves(index));
        cluster.run_until(Duration::from_secs(10), all_serve);
        let time = cluster.node(0).timing().fleet_time(cluster.now).expect("the fleet has formed");
        cluster.run_for(scenario.phase);
        let offset = FIRST_EPOCH + time.0 - cluster.now;
        let formed = || cluster.store.contents().clone();
        let backup = scenario.lost_tail.map(|it| if it.has_start { founded } else { formed() });
        let (started, revoking, unlisted, remapping, commands) = Default::default();
        Self {
            cluster,
            offset,
            started,
            revoking,
            unlisted,
            remapping,
            publishing,
            backup,
            commands,
            rng: scenario.generator("log"),
        }
    }

    /// The replica of a new process. An edge's first process takes over the node that formed the fleet.
    pub fn replica(&mut self, index: usize, disk: Disk) -> Replica {
        if !self.started.insert(index) {
            self.restart(index, disk);
        }
        let clock_error = CLOCK_ERROR.mul_f64(self.rng.random());
        Replica { offset: self.offset, clock_error, ..Replica::default() }
    }

    fn restart(&mut self, index: usize, disk: Disk) {
        self.cluster.stop(index);
        let history = &mut self.cluster.machines[index].disk.history;
        match disk {
            Disk::Kept => {}
            Disk::Old => history.truncate(history.len() / 2),
            Disk::Empty => history.clear(),
        }
        self.cluster.start(index);
        self.commands.iter_mut().for_each(|command| _ = command.open.remove(&index));
    }

    /// `running` has each edge's replica and lag, unless it is dead or frozen.
    pub fn step(
        &mut self,
        running: &mut [Option<(&mut Replica, Duration)>],
        around: &mut Surroundings<'_>,
    ) {
        let now = around.now;
        if now < FIRST_EPOCH {
            return;
        }
        self.cluster.network.cuts = around.network.severed.iter().copied().collect();
        for (index, edge) in running.iter().enumerate() {
            match edge {
                None => self.cluster.pause(index),
                Some(_) if self.cluster.machines[index].running().is_none() => {
                    self.cluster.resume(index)
                }
                Some(_) => {}
            }
        }
        if let Some(lost) = around.scenario.lost_tail.filter(|it| now >= START + it.at)
            && let Some(backup) = self.backup.take()
        {
            // It would fill the archive again.
            self.cluster.machines[lost.survivor].writes_archive = false;
            self.cluster.store.contents().objects = backup.objects;
        }
        self.begin_commands(around);
        self.repeat_commands();
        self.cluster.run_for(now - self.offset - self.cluster.now);
        for (index, edge) in running.iter_mut().enumerate() {
            let Some((replica, lag)) = edge else { continue };
            replica.timing = self.cluster.node(index).timing();
            if !Arc::ptr_eq(&replica.latest, self.cluster.node(index).catalogue()) {
                replica.latest = self.cluster.node(index).catalogue().clone();
                replica.unseen.push_back((now, self.inspect(replica.latest.clone(), around)));
            }
            while let Some((_, next)) = replica.unseen.pop_front_if(|(at, _)| *at + *lag <= now) {
                replica.catalogue = next;
            }
        }
    }

    fn begin_commands(&mut self, around: &Surroundings<'_>) {
        // A command begins by reading the log's head, so it waits for an edge that runs.
        let is_asked = |it: &usize| {
            around
                .scenario
                .lost_tail
                .is_none_or(|lost| lost.survivor != *it && self.cluster.serves(*it))
        };
        let heads =
            self.cluster.running().filter(is_asked).map(|it| self.cluster.node(it).chain().head());
        let Some(seen) = heads.max() else { return };
        let titles = self.publishing.extract_if(.., |(at, ..)| around.now >= *at);
        let map = self.remapping.take().map(|factor| around.scenario.network_map(factor).into());
        self.unlisted.extend(&self.revoking);
        for edit in (titles.map(|(_, name, title)| Edit::Publish(name, Title::clone(&title))))
            .chain(map.map(Edit::SetNetwork))
            .chain(self.revoking.drain(..).map(|console| Edit::Revoke(vec![identity(console)])))
        {
            let stamp = Stamp { seen, id: self.rng.random(), began: None };
            self.commands
                .push(Command { call: Call::Edit(stamp, edit.into()), open: BTreeMap::new() });
        }
    }

    fn repeat_commands(&mut self) {
        let cluster = &mut self.cluster;
        self.commands.retain_mut(|Command { call, open }| {
            for index in Vec::from_iter(cluster.running()) {
                let number =
                    *open.entry(index).or_insert_with(|| cluster.begin(index, call.clone()));
                match cluster.answers.remove(&number) {
                    Some(Err(Error::NoQuorum)) => _ = open.remove(&index),
                    Some(_) => return false,
                    None => {}
                }
            }
            true
        });
    }

    /// Tells the checks of the revocations in a new catalogue, and returns it as the edge is to see it.
    fn inspect(
        &mut self,
        mut catalogue: Arc<Catalogue>,
        around: &mut Surroundings<'_>,
    ) -> Arc<Catalogue> {
        let next_epoch = catalogue.epochs.last().map_or(1, |last| last.sequence + 1);
        for console in self.unlisted.extract_if(.., |it| catalogue.revoked.contains(&identity(*it)))
        {
            around.checks.lockout.committed(console, next_epoch);
        }
        if around.scenario.sabotage == Some(Sabotage::ForgetRevocations) {
            Arc::make_mut(&mut catalogue).revoked = Default::default();
        }
        catalogue
    }
}

fn identity(console: usize) -> ConsoleId {
    console.to_string().parse().expect("a number is a valid name")
}
