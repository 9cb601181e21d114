//! The faults that a seed can draw, and what each does to a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidecast_fleet::node::{Call, Input};
use tidecast_fleet::{Chain, Edit, Format};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::cluster::{Cluster, edge};
use crate::machine::{Disk, Machine};
use crate::upgrade;

/// No machine is saved and restored in less.
const YOUNGEST_IMAGE: Duration = Duration::from_secs(10);
/// Each of the calls of `continue-without` has ended by then.
const LONGEST_GOING_ON: Duration = Duration::from_secs(9);

/// Something that goes wrong for a while, mostly on some machines that are drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "most names say it all")]
pub enum Fault {
    Partition,
    OneWayCut,
    /// Every machine is cut off from every other.
    Shatter,
    /// Messages are lost and held up.
    BadNetwork,
    LargeMessagesLost,
    Pause,
    /// The boot clocks stand still, and the hardware clocks show it.
    Suspend,
    /// All of one machine's clocks stand still.
    StoppedClocks,
    ClockStep,
    Crash,
    PowerCut,
    SlowDisks,
    FailingDisks,
    ArchiveDown,
    /// One machine crashes, and the archive is down for all.
    ArchivesSiteDown,
    ReadOnlyArchive,
    /// Late puts and lost replies.
    FlakyArchive,
    /// Each round trip to it takes up to a second.
    FarArchive,
    AddEdge,
    RemoveEdge,
    /// An operator turns machines off, has the rest go on without them, and later turns them on again.
    ContinueWithout,
    /// Machines are cut off from the rest and from the archive, and then the rest go on without them.
    LostSite,
    EmptyDisks,
    OldDisks,
    DamagedDisks,
    /// Machines go back to images of their memory, and their hardware clocks show it.
    Rollback,
    /// They all do, and no clock shows it.
    HiddenRollback,
    CloneFleet,
    OldArchive,
    LostArchive,
    /// An operator seeds another archive, and only some edges' configs get to name it.
    MoveArchive,
    /// Machines crash, and come back with the new build.
    Upgrade,
    /// They come back with the old one, if that can read their disks.
    Downgrade,
}

impl Fault {
    pub(crate) fn harms_disks(self) -> bool {
        use Fault::*;
        matches!(
            self,
            EmptyDisks
                | OldDisks
                | DamagedDisks
                | Rollback
                | HiddenRollback
                | CloneFleet
                | ContinueWithout
        )
    }

    pub(crate) fn harms_archive(self) -> bool {
        matches!(self, Self::OldArchive | Self::LostArchive)
    }
}

/// Some machines, and the rest.
type Victims = (Vec<usize>, Vec<usize>);

/// A fault that has begun.
pub struct Episode {
    pub fault: Fault,
    pub until: Time,
    victims: Vec<usize>,
}

pub struct Backup {
    at: Time,
    machines: Vec<Machine>,
    archive: BTreeMap<String, Bytes>,
}

impl Backup {
    pub fn of(cluster: &Cluster) -> Self {
        let machines = (0..cluster.machines.len()).map(|index| cluster.image(index)).collect();
        Self { at: cluster.now, machines, archive: cluster.store.contents().objects.clone() }
    }

    /// The one that a fault would draw if it began now.
    pub fn next<'a>(backups: &'a [Self], cluster: &Cluster) -> Option<&'a Self> {
        draw_course(backups, &mut cluster.rng.clone()).1
    }

    /// The history that each machine would start from after a fault, by its own copy and the archive.
    pub fn histories_after(
        backup: Option<&Self>,
        (fault, victims): (Fault, &[usize]),
        cluster: &Cluster,
    ) -> Vec<Chain> {
        let archive = match fault.harms_archive() {
            true => cluster.archived_in(Self::archive_after(backup, fault)),
            false => cluster.archived(),
        };
        let of = |(index, machine): (usize, &Machine)| {
            let image = backup.and_then(|it| it.machines.get(index));
            let disk = match fault {
                _ if !victims.contains(&index) => Some(machine),
                Fault::EmptyDisks => None,
                Fault::OldDisks => image,
                Fault::Rollback if backup.is_some_and(|it| it.is_old(cluster)) => {
                    image.or(Some(machine))
                }
                _ => Some(machine),
            };
            let copy = disk.map(|it| cluster.node_of(it).chain().clone());
            copy.filter(|it| it.head().slot > archive.head().slot).unwrap_or(archive.clone())
        };
        cluster.machines.iter().enumerate().map(of).collect()
    }

    fn archive_after(backup: Option<&Self>, fault: Fault) -> BTreeMap<String, Bytes> {
        let old = backup.filter(|_| fault == Fault::OldArchive);
        old.map(|it| it.archive.clone()).unwrap_or_default()
    }

    fn is_old(&self, cluster: &Cluster) -> bool {
        cluster.now - self.at >= YOUNGEST_IMAGE
    }
}

impl Episode {
    pub fn begin(
        fault: Fault,
        (victims, others): Victims,
        cluster: &mut Cluster,
        backups: &[Backup],
    ) -> Self {
        let (mut lasts, backup) = draw_course(backups, &mut cluster.rng);
        tracing::info!(at = ?cluster.now.0, ?fault, ?victims, ?lasts);
        match fault {
            Fault::Partition => cluster.network.cut(&victims, &others),
            Fault::LostSite => {
                cluster.network.cut(&victims, &others);
                victims.iter().for_each(|it| cluster.machines[*it].reaches_archive = false);
            }
            Fault::ArchivesSiteDown => {
                cluster.set_archive_up(false);
                cluster.stop(victims[0]);
            }
            Fault::OneWayCut => cluster.network.cut_one_way(&victims, &others),
            Fault::Shatter => cluster.network.cut(&victims, &victims),
            Fault::BadNetwork => {
                cluster.network.loss = cluster.rng.random_range(0.0..0.4);
                cluster.network.stragglers = cluster.rng.random_range(0.0..0.3);
            }
            Fault::FlakyArchive => cluster.mishaps = cluster.rng.random_range(0.1..0.7),
            Fault::FarArchive => {
                cluster.archive_latency = Duration::from_secs_f64(cluster.rng.random())
            }
            Fault::ContinueWithout => {
                lasts += LONGEST_GOING_ON * (1 + u32::from(cluster.folder.is_some()));
                continue_without(&victims, cluster.now + lasts, cluster);
            }
            Fault::AddEdge | Fault::RemoveEdge => change_edges(fault, victims[0], cluster),
            Fault::CloneFleet if cluster.machines.iter().all(|machine| machine.fleet == 0) => {
                cluster.clone_fleet();
            }
            Fault::OldArchive | Fault::LostArchive => {
                cluster.store.contents().objects = Backup::archive_after(backup, fault);
            }
            Fault::MoveArchive => {
                let running = cluster.running().filter(|it| others.first() != Some(it));
                let from = Vec::from_iter(running);
                let is_seeded = match cluster.rng.random() {
                    true => cluster.move_archive(&from),
                    false => cluster.seed_archive(&from, None),
                };
                if is_seeded {
                    victims
                        .iter()
                        .for_each(|it| cluster.machines[*it].store = cluster.store.clone());
                }
            }
            _ => victims.iter().for_each(|victim| afflict(fault, *victim, cluster, backup)),
        }
        if matches!(fault, Fault::Suspend | Fault::StoppedClocks) {
            // The hardware clock shows only whole seconds.
            lasts += Duration::from_secs(2);
        }
        Self { fault, until: cluster.now + lasts, victims }
    }

    /// The fault that follows at once, with its victims.
    pub fn sequel(&self) -> Option<(Fault, Victims)> {
        let victims = (self.victims.clone(), Vec::new());
        (self.fault == Fault::LostSite).then_some((Fault::ContinueWithout, victims))
    }

    pub fn end(self, cluster: &mut Cluster) {
        tracing::info!(at = ?cluster.now.0, "{:?} ends", self.fault);
        for victim in self.victims {
            let machine = &mut cluster.machines[victim];
            match self.fault {
                Fault::Partition | Fault::OneWayCut | Fault::Shatter | Fault::LostSite => {
                    machine.reaches_archive |= self.fault == Fault::LostSite;
                    cluster.network.cuts.retain(|(from, to)| ![from, to].contains(&&victim));
                }
                Fault::BadNetwork => {
                    (cluster.network.loss, cluster.network.stragglers) = (0.0, 0.0)
                }
                Fault::LargeMessagesLost => machine.loses_large_messages = false,
                Fault::Pause => cluster.resume(victim),
                Fault::Suspend => cluster.resume_with_stopped_clock(victim, true),
                Fault::StoppedClocks => {
                    let is_shown = is_within_stated_limit(victim, cluster);
                    cluster.resume_with_stopped_clock(victim, is_shown);
                }
                Fault::SlowDisks => machine.disk_delay = Duration::from_millis(3),
                Fault::FailingDisks => machine.disk_fails = false,
                Fault::ArchiveDown => machine.reaches_archive = true,
                Fault::ArchivesSiteDown => {
                    cluster.set_archive_up(true);
                    cluster.start(victim);
                }
                Fault::ReadOnlyArchive => machine.writes_archive = true,
                Fault::FlakyArchive => cluster.mishaps = 0.0,
                Fault::FarArchive => cluster.archive_latency = Duration::ZERO,
                Fault::Crash
                | Fault::Upgrade
                | Fault::Downgrade
                | Fault::ContinueWithout
                | Fault::PowerCut
                | Fault::EmptyDisks
                | Fault::OldDisks
                | Fault::DamagedDisks => {
                    cluster.start(victim);
                }
                _ => {}
            }
        }
    }
}

/// How long a fault lasts, and the backup that it may bring back.
fn draw_course<'a>(backups: &'a [Backup], rng: &mut impl Rng) -> (Duration, Option<&'a Backup>) {
    let longest = *[300, 3000, 8000, 30_000].choose(rng).expect("there are four");
    (Duration::from_millis(rng.random_range(0..longest)), backups.choose(rng))
}

/// Faults pick on the leader, since that is where they do most.
pub fn draw_victims(fault: Fault, cluster: &mut Cluster) -> Victims {
    let mut all = Vec::from_iter(0..cluster.machines.len());
    all.shuffle(&mut cluster.rng);
    let leader = cluster.leader().filter(|_| cluster.rng.random());
    all.sort_by_key(|index| Some(*index) != leader);
    let count = match (fault, cluster.rng.random_range(0..5)) {
        (Fault::PowerCut | Fault::Shatter | Fault::HiddenRollback, _) => all.len(),
        (Fault::StoppedClocks | Fault::LargeMessagesLost | Fault::ArchivesSiteDown, _)
        | (_, 0 | 1) => 1,
        (_, 2) => all.len(),
        _ => cluster.rng.random_range(1..=all.len()),
    };
    let others = all.split_off(count);
    (all, others)
}

fn afflict(fault: Fault, victim: usize, cluster: &mut Cluster, backup: Option<&Backup>) {
    let image = backup.and_then(|backup| backup.machines.get(victim));
    let machine = &mut cluster.machines[victim];
    match fault {
        Fault::LargeMessagesLost => machine.loses_large_messages = true,
        Fault::Pause | Fault::Suspend | Fault::StoppedClocks => {
            machine.may_lose_time |= fault != Fault::Pause;
            cluster.pause(victim);
        }
        Fault::ClockStep => {
            let step = Duration::from_secs(cluster.rng.random_range(2..20));
            cluster.deliver(victim, Duration::ZERO, Input::ClockSet(step));
        }
        Fault::SlowDisks => {
            machine.disk_delay = Duration::from_millis(cluster.rng.random_range(50..3000))
        }
        Fault::FailingDisks => machine.disk_fails = true,
        Fault::ArchiveDown => machine.reaches_archive = false,
        Fault::ReadOnlyArchive => machine.writes_archive = false,
        Fault::Crash | Fault::PowerCut => cluster.stop(victim),
        Fault::Upgrade | Fault::Downgrade => {
            machine.reads = if fault == Fault::Upgrade { Format::NEWEST } else { upgrade::OLD };
            cluster.stop(victim);
        }
        Fault::EmptyDisks | Fault::OldDisks => {
            cluster.stop(victim);
            let old = image.filter(|_| fault == Fault::OldDisks);
            cluster.machines[victim].disk = old.map_or_else(Disk::default, |old| old.disk.clone());
            // Its config goes back too.
            cluster.machines[victim].configured =
                old.zip(backup).map(|(old, all)| old.configured.unwrap_or(all.machines.len()));
        }
        Fault::DamagedDisks => {
            cluster.stop(victim);
            let history = &mut cluster.machines[victim].disk.history;
            let at = cluster.rng.random_range(0..=history.len());
            history.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1);
        }
        Fault::Rollback | Fault::HiddenRollback => {
            if let Some(image) = image.filter(|_| backup.is_some_and(|it| it.is_old(cluster))) {
                cluster.restore(victim, image, fault == Fault::Rollback);
                cluster.start(victim);
            }
        }
        _ => {}
    }
}

fn change_edges(fault: Fault, victim: usize, cluster: &mut Cluster) {
    let stays = |index: usize| fault == Fault::AddEdge || index != victim;
    let Some(asked) = cluster.running().find(|it| stays(*it) && cluster.serves(*it)) else {
        return;
    };
    let edit = if fault == Fault::AddEdge {
        let new = cluster.add_machine();
        // The manual has only the new edge's config installed.
        if cluster.rng.random_bool(0.8) {
            cluster.machines[..new].iter_mut().for_each(|it| _ = it.configured.get_or_insert(new));
        }
        cluster.start(new);
        Edit::AddEdge(edge(new))
    } else {
        Edit::RemoveEdge(cluster.machines[victim].edge)
    };
    let stamp = cluster.stamp(asked);
    cluster.begin(asked, Call::Edit(stamp, edit.into()));
}

fn continue_without(victims: &[usize], until: Time, cluster: &mut Cluster) {
    for victim in victims {
        cluster.stop(*victim);
        cluster.machines[*victim].off_until = cluster.machines[*victim].off_until.max(until);
    }
    let edges = BTreeSet::from_iter(victims.iter().map(|it| cluster.machines[*it].edge));
    for index in Vec::from_iter(cluster.running()) {
        cluster.continue_without(index, edges.clone());
    }
}

/// Nothing can show a machine that all its clocks stopped if it makes a quorum with edges whose boot clocks stopped too.
/// The manual states that limit, so such a machine's hardware clock is made to show it.
fn is_within_stated_limit(victim: usize, cluster: &Cluster) -> bool {
    let is_misled = |edge: EdgeId| {
        let machine = &cluster.machines[usize::from(edge.0)];
        machine.paused_at.is_some() && machine.may_lose_time
            || edge == cluster.machines[victim].edge
            || machine.woke_at.is_some_and(|at| cluster.now - at < Duration::from_secs(25))
    };
    let process = cluster.machines[victim].process.as_ref();
    // A voter that is being added has no say in reads until it is seated.
    process.is_some_and(|it| {
        it.node.chain().state().members.voters.is_quorum(is_misled)
            || it.node.is_seated_quorum(is_misled)
    })
}
