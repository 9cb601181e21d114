//! A real ext4 file system on a modelled drive: a loop device over a file that this process serves.

mod device;
mod pages;
mod queue;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, thread};

use anyhow::{Context, Result};
use fuser::{BackgroundSession, Config};
use tidecast_fabric::{Drive as Model, DriveCounters, DriveKind};
use xshell::{Shell, cmd};

use self::device::Device;
use self::queue::Queue;

/// As a real drive has them. The last two bound dirty pages as a small machine does.
const SETTINGS: [(&str, &str); 4] = [
    ("queue/scheduler", "mq-deadline"),
    ("queue/max_sectors_kb", "1024"),
    ("bdi/strict_limit", "1"),
    ("bdi/max_bytes", "134217728"),
];
/// A loop device keeps its settings for its next user.
const DEFAULTS: [(&str, &str); 3] =
    [("queue/scheduler", "none"), ("bdi/strict_limit", "0"), ("bdi/max_ratio", "100")];

pub struct Drive {
    pub path: PathBuf,
    settings: PathBuf,
    queue: Arc<Queue>,
    image: PathBuf,
    _session: BackgroundSession,
}

impl Drive {
    /// It starts out as fast as it can be.
    pub fn mount(path: &Path) -> Result<Self> {
        let (sh, image, queue) =
            (Shell::new()?, path.with_extension("image"), Arc::<Queue>::default());
        sh.create_dir(path)?;
        sh.write_file(&image, "")?;
        let session = fuser::spawn_mount(Device(Arc::clone(&queue)), &image, &Config::default());
        let session = session.context("cannot mount a FUSE file")?;
        let served = Arc::clone(&queue);
        thread::spawn(move || served.serve());

        let device =
            cmd!(sh, "losetup --find --show --direct-io=on --sector-size 4096 {image}").read()?;
        let settings = Path::new("/sys/block").join(device.trim_start_matches("/dev/"));
        let drive = Self { path: path.into(), settings, queue, image, _session: session };
        let mounted =
            cmd!(sh, "mkfs.ext4 -q -m 0 -J size=128 -E nodiscard,lazy_journal_init=1 {device}")
                .read()
                .and_then(|_| cmd!(sh, "mount -o noinit_itable,noatime {device} {path}").read());
        // The kernel puts this off until the file system is unmounted, however this process ends.
        cmd!(sh, "losetup --detach {device}").read()?;
        mounted?;
        for (name, value) in SETTINGS {
            sh.write_file(drive.settings.join(name), value)?;
        }
        Ok(drive)
    }

    pub fn slow_to(&self, kind: DriveKind) {
        self.queue.replace_model(Some(Model::new(kind.typical())));
    }

    /// Makes it fast again, and returns what it served while it was slow.
    pub fn stop_timing(&self) -> DriveCounters {
        self.queue.replace_model(None).map(|model| model.counters()).unwrap_or_default()
    }
}

impl Drop for Drive {
    fn drop(&mut self) {
        for (name, value) in DEFAULTS {
            let _ = fs::write(self.settings.join(name), value);
        }
        let _ = std::process::Command::new("umount")
            .arg("--lazy")
            .args([&self.path, &self.image])
            .status();
    }
}
