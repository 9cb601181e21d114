//! Which fleet and which faults a seed plays.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::faults::Fault::{self, *};

const SIZES: [usize; 14] = [1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 11];

/// What a run draws from.
#[derive(Clone, Debug)]
pub struct Mix {
    /// Which promises must hold.
    pub kind: Kind,
    /// How many edges the fleet starts with.
    pub edges: usize,
    /// The faults. One that is listed twice is drawn twice as often. With [`Upgrade`], the fleet begins at the last release.
    pub faults: Vec<Fault>,
}

impl Mix {
    /// That of a sweep, in which one seed in five upgrades a fleet of the last release.
    pub fn of(seed: u64) -> Self {
        let mut mix = Self::of_one_release(seed);
        if seed.is_multiple_of(5) && mix.kind != Kind::Gentle {
            let times = 2 + mix.faults.len() / 4;
            mix.faults.extend(std::iter::repeat_n(Upgrade, times).chain([Downgrade]));
        }
        mix
    }

    /// Most seeds leave most faults out, since a rare breach needs a few of them to meet undisturbed.
    pub fn of_one_release(seed: u64) -> Self {
        use Kind::*;
        let mut rng = SmallRng::seed_from_u64(!seed);
        let kinds = [
            Gentle,
            Crashes,
            Crashes,
            HarmedDisks,
            HarmedDisks,
            HarmedArchive,
            HarmedArchive,
            HarmedBoth,
            HarmedBoth,
            Clones,
        ];
        let kind = *kinds.choose(&mut rng).expect("there are some");
        let (all, most) = (kind.faults(), [4, 8, 16, usize::MAX][rng.random_range(0..4)]);
        let always: &[Fault] =
            if kind == HarmedBoth { &[OldArchive, EmptyDisks, OldDisks] } else { &[] };
        let faults = all.choose_multiple(&mut rng, most).chain(always).copied().collect();
        Self { kind, edges: *SIZES.choose(&mut rng).expect("there are some"), faults }
    }
}

/// Each kind of run keeps within one of the limits that the manual states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// No process ever stops, so the first group must last, even if the archive never comes back.
    Gentle,
    /// No disk loses what it has synced, so even bans that are only in force must hold.
    Crashes,
    /// Any disk may lose anything, and the archive nothing.
    HarmedDisks,
    /// The other way round. The fleet may need `seed-archive`.
    HarmedArchive,
    /// Both are harmed, but each change stays in the archive or in most voters' copies.
    HarmedBoth,
    /// Whole fleets are copied with their memory, and can reach the archive.
    Clones,
}

impl Kind {
    fn faults(self) -> Vec<Fault> {
        let gentle = [
            Partition,
            Partition,
            OneWayCut,
            Shatter,
            Pause,
            Pause,
            SlowDisks,
            ArchiveDown,
            FlakyArchive,
        ];
        let rough = [
            BadNetwork,
            LargeMessagesLost,
            Suspend,
            StoppedClocks,
            ClockStep,
            Crash,
            Crash,
            Crash,
            PowerCut,
            FailingDisks,
            ArchiveDown,
            ArchivesSiteDown,
            ReadOnlyArchive,
            FarArchive,
            AddEdge,
            RemoveEdge,
        ];
        let own: &[Fault] = match self {
            Self::Gentle => return gentle.into(),
            Self::Clones => {
                return vec![
                    HiddenRollback,
                    HiddenRollback,
                    HiddenRollback,
                    CloneFleet,
                    CloneFleet,
                    SlowDisks,
                    Crash,
                    Pause,
                    Partition,
                ];
            }
            Self::Crashes => &[PowerCut, AddEdge, RemoveEdge],
            Self::HarmedDisks => &[
                EmptyDisks,
                OldDisks,
                DamagedDisks,
                Rollback,
                Rollback,
                ContinueWithout,
                ContinueWithout,
                LostSite,
            ],
            Self::HarmedArchive => {
                &[OldArchive, OldArchive, OldArchive, LostArchive, MoveArchive, MoveArchive]
            }
            Self::HarmedBoth => &[DamagedDisks, Rollback, LostArchive],
        };
        [&gentle[..], &rough, own].concat()
    }
}
