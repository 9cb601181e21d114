//! How long a console's drive takes over each request.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

/// A seek over this many bytes or more is a far one.
const FAR: f64 = 32e9;
/// Flash takes this many runs of writes side by side at its full rate.
const WRITE_STREAMS: usize = 4;

/// A kind of drive that consoles have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DriveKind {
    /// A 2.5-inch hard disk.
    HardDisk,
    /// The soldered flash of a handheld or a cheap console.
    Emmc,
    /// A solid-state drive on SATA.
    Sata,
    /// One on NVMe.
    Nvme,
}

/// A drive's speeds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DriveSpec {
    /// What it is.
    pub kind: DriveKind,
    /// Bytes a second.
    pub read_rate: f64,
    /// Bytes a second.
    pub write_rate: f64,
    /// What every request costs besides its bytes.
    pub request: Duration,
    /// What flash adds for a write that continues none of its last few runs.
    pub random_write: Duration,
    /// A hard disk's nearest and furthest seek, with the wait for the sector to come round.
    pub seek: Option<(Duration, Duration)>,
    /// A write is acknowledged early while the unfinished ones fit in this many bytes.
    pub cache_bytes: u64,
}

/// The drive of a console whose title and line are smaller than real ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScaledDrive {
    /// The real drive.
    pub spec: DriveSpec,
    /// How many real bytes each of the console's stands for.
    pub scale: f64,
    /// What the console unpacks its title to, unless it keeps it as one file.
    pub folder: Option<FolderKind>,
}

/// A kind of game's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FolderKind {
    /// Nearly all of it is in a few long files, which can't be compressed.
    Packs,
    /// It has 16,000 files for each GB of its title, and is a fifth longer than that.
    LooseFiles,
}

/// One request to a drive. Offsets and lengths are in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are as their names say")]
pub enum Access {
    Read {
        at: u64,
        len: u64,
    },
    Write {
        at: u64,
        len: u64,
    },
    /// It is served only after every earlier request.
    Flush,
}

/// What a drive has served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveCounters {
    /// Bytes read.
    pub read: u64,
    /// Bytes written.
    pub written: u64,
    /// Reads and writes.
    pub requests: u64,
    /// Seeks, or on flash random writes.
    pub seeks: u64,
    /// Flushes.
    pub flushes: u64,
    /// The time that all of that took.
    pub busy: Duration,
}

/// A drive, which serves one request at a time.
#[derive(Clone, Debug)]
pub struct Drive {
    spec: DriveSpec,
    head: u64,
    /// Where each run of writes has got to, the oldest first.
    streams: [u64; WRITE_STREAMS],
    counters: DriveCounters,
}

impl FolderKind {
    /// Both of them.
    pub const ALL: [Self; 2] = [Self::Packs, Self::LooseFiles];

    /// As a scenario spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Packs => "packs",
            Self::LooseFiles => "loose-files",
        }
    }

    /// Its length over its title's.
    pub fn growth(self) -> f64 {
        match self {
            Self::Packs => 1.0,
            Self::LooseFiles => 1.21,
        }
    }
}

impl DriveKind {
    /// Slowest first.
    pub const ALL: [Self; 4] = [Self::HardDisk, Self::Emmc, Self::Sata, Self::Nvme];

    /// As a scenario spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::HardDisk => "hard-disk",
            Self::Emmc => "emmc",
            Self::Sata => "sata",
            Self::Nvme => "nvme",
        }
    }

    /// A typical drive of this kind.
    pub fn typical(self) -> DriveSpec {
        let micros = Duration::from_micros;
        let (read_mb, write_mb, request, random_write, seek, cache_mib) = match self {
            Self::HardDisk => (100.0, 100.0, 50, 0, Some((micros(7000), micros(12_000))), 16),
            Self::Emmc => (90.0, 45.0, 200, 4000, None, 0),
            Self::Sata => (520.0, 480.0, 30, 20, None, 16),
            Self::Nvme => (3000.0, 2000.0, 5, 0, None, 64),
        };
        DriveSpec {
            kind: self,
            read_rate: read_mb * 1e6,
            write_rate: write_mb * 1e6,
            request: micros(request),
            random_write: micros(random_write),
            seek,
            cache_bytes: cache_mib << 20,
        }
    }

    /// One whose rates and seeks are each between 0.8 and 1.25 times the typical ones.
    pub fn drawn(self, seed: u64) -> DriveSpec {
        let (typical, mut random) = (self.typical(), SmallRng::seed_from_u64(seed));
        let [rate, seek] = [(); 2].map(|()| 1.25_f64.powf(random.random_range(-1.0..1.0)));
        DriveSpec {
            read_rate: typical.read_rate * rate,
            write_rate: typical.write_rate * rate,
            random_write: typical.random_write.mul_f64(seek),
            seek: typical.seek.map(|(near, far)| (near.mul_f64(seek), far.mul_f64(seek))),
            ..typical
        }
    }
}

impl Drive {
    /// An idle drive.
    pub fn new(spec: DriveSpec) -> Self {
        Self { spec, head: 0, streams: [0; WRITE_STREAMS], counters: DriveCounters::default() }
    }

    /// Its speeds.
    pub fn spec(&self) -> &DriveSpec {
        &self.spec
    }

    /// What it has served.
    pub fn counters(&self) -> DriveCounters {
        self.counters
    }

    /// The place in `waiting`, which is in order of arrival, of the request to serve next. A hard
    /// disk sweeps one way across those before the first flush, and flash takes the oldest.
    pub fn choose(&self, waiting: impl IntoIterator<Item = Access>) -> usize {
        let ahead = waiting.into_iter().map_while(|access| match access {
            Access::Read { at, .. } | Access::Write { at, .. } => {
                self.spec.seek.map(|_| at.wrapping_sub(self.head))
            }
            Access::Flush => None,
        });
        ahead.enumerate().min_by_key(|(_, ahead)| *ahead).map_or(0, |(place, _)| place)
    }

    /// Serves a request, and returns how long that takes.
    pub fn serve(&mut self, access: Access) -> Duration {
        let seconds = match access {
            Access::Read { at, len } => {
                self.counters.read += len;
                self.move_head(at, len) + len as f64 / self.spec.read_rate
            }
            Access::Write { at, len } => {
                self.counters.written += len;
                self.move_head(at, len)
                    + self.find_stream(at, len)
                    + len as f64 / self.spec.write_rate
            }
            Access::Flush => {
                self.counters.flushes += 1;
                0.0
            }
        };
        let time = self.spec.request + Duration::from_nanos((seconds * 1e9) as u64);
        self.counters.busy += time;
        time
    }

    fn move_head(&mut self, at: u64, len: u64) -> f64 {
        let from = std::mem::replace(&mut self.head, at + len);
        self.counters.requests += 1;
        let Some((near, far)) = self.spec.seek.filter(|_| at != from) else { return 0.0 };
        self.counters.seeks += 1;
        let distance = at.abs_diff(from) as f64;
        // The arm speeds up for half of the way, so its time grows as the root of the distance.
        let seek =
            near.as_secs_f64() + (far - near).as_secs_f64() * (distance / FAR).min(1.0).sqrt();
        // A short way ahead, it is quicker to let the bytes between pass under the head.
        if at > from { seek.min(distance / self.spec.read_rate) } else { seek }
    }

    fn find_stream(&mut self, at: u64, len: u64) -> f64 {
        if let Some(stream) = self.streams.iter_mut().find(|stream| **stream == at) {
            *stream += len;
            return 0.0;
        }
        self.streams.rotate_left(1);
        self.streams[WRITE_STREAMS - 1] = at + len;
        self.counters.seeks += u64::from(self.spec.seek.is_none());
        self.spec.random_write.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// MB a second, when writes of 64 KiB are dealt in turn to so many places, 1 GB apart.
    fn write_rate(kind: DriveKind, places: u64) -> u64 {
        let (mut drive, len) = (Drive::new(kind.typical()), 64 << 10);
        for nth in 0..1000 {
            drive.serve(Access::Write {
                at: nth % places * 1_000_000_000 + nth / places * len,
                len,
            });
        }
        (1000.0 * len as f64 / 1e6 / drive.counters().busy.as_secs_f64()) as u64
    }

    #[test]
    fn scattered_writes_slow_a_hard_disk_at_once_and_emmc_past_four_places() {
        assert_eq!([1, 2].map(|places| write_rate(DriveKind::HardDisk, places)), [92, 7]);
        assert_eq!([1, 4, 5].map(|places| write_rate(DriveKind::Emmc, places)), [39, 39, 11]);
        assert_eq!(write_rate(DriveKind::Nvme, 1), write_rate(DriveKind::Nvme, 100));
    }

    #[test]
    fn only_a_hard_disk_sorts_its_queue_and_never_past_a_flush() {
        let read = |at| Access::Read { at, len: 1 };
        let waiting = [read(10), read(90), read(70), Access::Flush, read(60)];
        let chosen = [DriveKind::HardDisk, DriveKind::Sata].map(|kind| {
            let mut drive = Drive::new(kind.typical());
            drive.serve(read(50));
            drive.choose(waiting)
        });
        assert_eq!(chosen, [2, 0]);
    }
}
