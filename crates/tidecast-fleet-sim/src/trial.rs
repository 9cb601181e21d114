//! One seed's run: faults under load, then healing, after which the fleet must serve.

use std::ops::AddAssign;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidecast_fleet::node::{Rule, TICK};
use tidecast_fleet::{Edge, Edit, Format, Genesis, Members, Standing, feed};
use tidecast_wire::time::Time;

use crate::access::{first_titles, first_token_keys};
use crate::checkpoints::Checkpoints;
use crate::checks::{Breach, Checks};
use crate::cluster::{Cluster, edge};
use crate::faults::{Backup, Episode, Fault, draw_victims};
use crate::feed::Feeds;
use crate::limits::Limits;
use crate::map_file::MapFile;
use crate::mix::{Kind, Mix};
use crate::operator::Operators;
use crate::rivals::{self, Rivals};
use crate::studio::Studio;
use crate::studio::titles::first_names;
use crate::upgrade::{self, Upgrade};

/// The chance of a backup in each tick.
const BACKUP_RATE: f64 = 0.005;
const TROUBLED_FOR: Duration = Duration::from_secs(70);
/// How soon a healed fleet must serve. An edge that has failed to found several groups waits up to 16 s more.
const HEALS_WITHIN: Duration = Duration::from_secs(10 + 16);

/// What happened in runs that broke no promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Faults that were played.
    pub faults: u64,
    /// Commands that were told that their change is confirmed.
    pub confirmed: u64,
    /// Commands that were told that the archive lacks it.
    pub unconfirmed: u64,
    /// A studio's commands that were checked against the model.
    pub modelled: u64,
    /// Disks that were read from their checkpoints on, and compared with a replay.
    pub resumed: u64,
    /// Runs that confirmed a studio.
    pub studios: u64,
    /// Runs that confirmed the gift of a product.
    pub products: u64,
    /// Updates of the feed that were confirmed.
    pub fed: u64,
    /// Reads of the feed that were checked against those.
    pub feed_reads: u64,
    /// Epochs that came into use.
    pub epochs: u64,
    /// Runs whose archive was harmed, and had to be seeded again at the end.
    pub seeded: u64,
    /// Runs whose format rose while faults were being played.
    pub raised: u64,
    /// Runs in which the healed fleet took over 10 s to serve on every edge.
    pub slow: u64,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.faults += other.faults;
        self.confirmed += other.confirmed;
        self.unconfirmed += other.unconfirmed;
        self.modelled += other.modelled;
        self.resumed += other.resumed;
        self.studios += other.studios;
        self.products += other.products;
        self.fed += other.fed;
        self.feed_reads += other.feed_reads;
        self.epochs += other.epochs;
        self.seeded += other.seeded;
        self.raised += other.raised;
        self.slow += other.slow;
    }
}

struct Trial {
    kind: Kind,
    cluster: Cluster,
    operators: Operators,
    studio: Studio,
    rivals: Rivals,
    feeds: Feeds,
    checkpoints: Checkpoints,
    checks: Checks,
    limits: Limits,
    upgrade: Option<Upgrade>,
    tally: Tally,
    /// Whether the whole fleet has been copied with its memory, unnoticed.
    has_copies: bool,
}

/// Plays a seed on nodes that keep every rule but `broken`.
pub fn run(seed: u64, mix: &Mix, broken: Option<Rule>) -> Result<Tally, Breach> {
    let mut trial = Trial::new(seed, mix);
    trial.cluster.broken = broken;
    play(trial, mix)
}

/// The same, on replicas of the feed that keep every rule but `broken`.
pub fn run_breaking_feed(seed: u64, mix: &Mix, broken: feed::Rule) -> Result<Tally, Breach> {
    let mut trial = Trial::new(seed, mix);
    trial.feeds.broken = Some(broken);
    play(trial, mix)
}

fn play(mut trial: Trial, mix: &Mix) -> Result<Tally, Breach> {
    trial.cluster.start_all();
    if !matches!(trial.kind, Kind::Crashes | Kind::HarmedDisks) {
        trial.wait_until(Cluster::is_settled)?;
    }
    let first_group = trial.cluster.status(0).group;
    trial.play_faults(&mix.faults)?;
    trial.heal()?;
    if trial.upgrade.is_some() {
        trial.wait_until(is_in_newest_format)?;
    }
    if trial.kind == Kind::Gentle && trial.cluster.status(0).group != first_group {
        return Err(Breach::NeedlessStart);
    }
    trial.feeds.finish(&mut trial.cluster)?;
    let outcomes = &mut trial.operators.outcomes;
    let confirmed = outcomes.remove(&Standing::Confirmed).unwrap_or(0);
    let (unconfirmed, epochs) = (outcomes.values().sum(), trial.checks.epochs_used());
    let (modelled, resumed) = (trial.studio.checked, trial.checkpoints.used);
    let [studios, products] = trial.rivals.has_seen.map(u64::from);
    Ok(Tally {
        confirmed,
        unconfirmed,
        epochs,
        modelled,
        resumed,
        studios,
        products,
        fed: trial.feeds.confirmed(),
        feed_reads: trial.feeds.reads(),
        ..trial.tally
    })
}

fn is_in_newest_format(cluster: &Cluster) -> bool {
    cluster.leader().is_some_and(|leader| cluster.status(leader).format == Format::NEWEST)
}

impl Trial {
    fn new(seed: u64, mix: &Mix) -> Self {
        tracing::info!(?mix);
        let (mut rng, kind) = (SmallRng::seed_from_u64(seed), mix.kind);
        let in_site = |id| Edge { site: format!("site-{}", id % 3).parse().ok(), ..edge(id) };
        let is_old = mix.faults.contains(&Fault::Upgrade);
        let genesis = Genesis {
            format: if is_old { upgrade::OLD } else { Format::NEWEST },
            members: Members::first((0..mix.edges).map(in_site)),
            titles: first_titles(first_names().chain(rivals::first_names())),
            network: Some(MapFile::default().map()),
            token_keys: Some(first_token_keys().into()),
            ..Genesis::default()
        };
        let mut cluster = Cluster::new(rng.random(), genesis, Time(Duration::from_secs(1000)));
        let distance = Duration::from_millis(if rng.random() { 15 } else { 0 });
        cluster.machines.iter_mut().for_each(|machine| machine.distance = distance);
        cluster.wall_clock = rng.random_bool(0.7).then_some(Duration::from_secs(1_800_000_000));
        Self {
            kind,
            upgrade: is_old.then(|| Upgrade::begin(&mut cluster)),
            cluster,
            operators: Operators::default(),
            studio: Studio::new(seed),
            rivals: Rivals::new(seed),
            feeds: Feeds::new(seed),
            checkpoints: Checkpoints::new(seed),
            checks: Checks::default(),
            limits: Limits::default(),
            tally: Tally::default(),
            has_copies: false,
        }
    }

    fn play_faults(&mut self, faults: &[Fault]) -> Result<(), Breach> {
        let end = self.cluster.now + TROUBLED_FOR;
        // Some breaches need faults to pile up, and others need half a minute of calm after one.
        let fault_rate = 0.06 / 2f64.powf(self.cluster.rng.random_range(0.0..5.0));
        // An idle fleet is a case of its own, as its clones never contend for a slot.
        let command_rate = if self.cluster.rng.random_bool(0.1) { 0.0 } else { 0.06 };
        let (mut episodes, mut backups) = (Vec::<Episode>::new(), Vec::<Backup>::new());
        while self.cluster.now < end {
            self.step()?;
            let (now, cluster) = (self.cluster.now, &mut self.cluster);
            let mut sequel = None;
            for episode in episodes.extract_if(.., |episode| episode.until <= now) {
                sequel = sequel.or(episode.sequel());
                episode.end(cluster);
            }
            if cluster.rng.random_bool(command_rate) {
                self.operators.begin_command(cluster);
            }
            self.studio.maybe_begin_command(command_rate, cluster);
            self.rivals.maybe_begin_command(command_rate / 3.0, cluster);
            self.feeds.maybe_begin_command(cluster);
            if cluster.rng.random_bool(BACKUP_RATE) {
                backups.push(Backup::of(cluster));
            }
            if sequel.is_none() && !cluster.rng.random_bool(fault_rate) {
                continue;
            }
            let (fault, victims) = sequel.unwrap_or_else(|| {
                let fault = *faults.choose(&mut cluster.rng).expect("each kind has some");
                (fault, draw_victims(fault, cluster))
            });
            if self.kind == Kind::HarmedBoth
                && !self.limits.allow(
                    (fault, &victims.0),
                    &backups,
                    self.checks.last_confirmed(),
                    &episodes,
                    cluster,
                )
            {
                continue;
            }
            let (first, struck) = (victims.0[0], victims.0.clone());
            episodes.push(Episode::begin(fault, victims, cluster, &backups));
            self.feeds.note_fault(fault, &struck, cluster);
            if fault.harms_disks() {
                self.checkpoints.check(first, cluster, &self.checks)?;
            }
            self.tally.faults += 1;
            self.has_copies |= matches!(fault, Fault::CloneFleet | Fault::HiddenRollback);
            if fault.harms_disks() {
                self.operators.harmed_at = Some(now);
            }
            // The folder must make up for the disks that are given up, and a clone harms none.
            let loses_copies = !matches!(fault, Fault::ContinueWithout | Fault::CloneFleet);
            if fault.harms_disks() && loses_copies
                || fault.harms_archive() && self.operators.harmed_at.is_some()
            {
                self.checks.excuse_bans_that_a_quorum_lacks(cluster);
            }
        }
        while self.cluster.machines.iter().any(|machine| self.cluster.now < machine.off_until) {
            self.step()?;
        }
        episodes.into_iter().for_each(|episode| episode.end(&mut self.cluster));
        Ok(())
    }

    fn heal(&mut self) -> Result<(), Breach> {
        let cluster = &mut self.cluster;
        for index in 0..cluster.machines.len() {
            cluster.machines[index].store = cluster.store.clone();
            if cluster.machines[index].fleet > 0 {
                cluster.stop(index);
            }
        }
        if self.upgrade.is_some() {
            self.tally.raised = u64::from(cluster.archived().state().format == Format::NEWEST);
            upgrade::finish(cluster);
        }
        if self.kind == Kind::Gentle {
            cluster.set_archive_up(false);
            // A change of the voters can end only once the archive is back.
            self.wait_until(Cluster::is_ready)?;
            self.cluster.set_archive_up(true);
        }
        match self.confirm_a_change() {
            Err(Breach::Stuck(_))
                if matches!(self.kind, Kind::HarmedArchive | Kind::HarmedBoth)
                    && self.cluster.needs_seeding() =>
            {
                let cluster = &mut self.cluster;
                // If copies conflict, the operator must know which fleet has been taking the commands.
                let is_true = |it: &usize| self.checks.is_true_history(cluster.node(*it).chain());
                let (all, pick) =
                    (Vec::from_iter(cluster.running()), cluster.running().find(is_true));
                _ = cluster.seed_archive(&all, None)
                    || cluster.seed_archive(&all, pick)
                    || self.limits.rests_on_a_minority(cluster)
                        && cluster.seed_archive_from_any(&all);
                cluster.machines.iter_mut().for_each(|it| it.store = cluster.store.clone());
                self.tally.seeded = 1;
                self.confirm_a_change()
            }
            other => other,
        }
    }

    /// A late put or a clone's last entry can still end a group that has settled, so this may take several tries.
    fn confirm_a_change(&mut self) -> Result<(), Breach> {
        let deadline = self.cluster.now + HEALS_WITHIN;
        loop {
            self.wait_until(Cluster::is_settled)?;
            let leader = self.cluster.leader().expect("a settled fleet has one");
            match self.cluster.edit(leader, Edit::Revoke(Vec::new())) {
                Ok(outcome) if outcome.standing == Standing::Confirmed => return self.step(),
                other if self.cluster.now > deadline => {
                    return Err(Breach::Stuck(format!("{other:?}")));
                }
                _ => {}
            }
        }
    }

    fn wait_until(&mut self, works: fn(&Cluster) -> bool) -> Result<(), Breach> {
        let began = self.cluster.now;
        self.step()?;
        while !works(&self.cluster) {
            self.step()?;
            if self.cluster.now - began > HEALS_WITHIN {
                let waits = self.cluster.running().map(|it| self.cluster.status(it).waiting_for);
                return Err(Breach::Stuck(format!("{:?}", Vec::from_iter(waits))));
            }
        }
        self.tally.slow |= u64::from(self.cluster.now - began > Duration::from_secs(10));
        Ok(())
    }

    fn step(&mut self) -> Result<(), Breach> {
        if self.has_copies {
            self.studio.allow_for_clones(&self.cluster);
        }
        self.cluster.run_for(TICK);
        self.operators.step(&mut self.cluster, &mut self.checks);
        self.checks.look(&self.cluster)?;
        self.checkpoints.step(&mut self.cluster, &self.checks)?;
        self.feeds.step(&mut self.cluster)?;
        self.rivals.look(&self.cluster)?;
        self.upgrade.iter_mut().try_for_each(|upgrade| upgrade.look(&self.cluster))?;
        self.studio.look(&self.cluster, &mut self.checks)
    }
}
