//! The hypervisor's word that this machine was loaded from a snapshot.
//!
//! An edge that wakes from one holds keys, a vote and a time that the fleet may have left behind, and may have a twin.
//! If it exits, it comes back as an edge with an old disk, which the fleet is built for.
//!
//! The layout is `struct vmclock_abi` in Linux's `include/uapi/linux/vmclock-abi.h`, and is little-endian.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

pub const DEVICE: &str = "/dev/vmclock0";
const LOOK_EVERY: Duration = Duration::from_millis(50);

const MAGIC: &[u8] = b"VCLK";
const FLAGS_AT: usize = 24;
const HAS_GENERATION: u64 = 1 << 8;
/// `vm_generation_counter` changes when a snapshot is loaded, and not in a live migration.
const GENERATION_AT: usize = 104;

/// A VMClock device that counts snapshots, with its count from when the edge started.
pub struct Generation {
    device: File,
    first: u64,
}

impl Generation {
    /// It is `None` on a machine that has no such device, or whose hypervisor does not count.
    pub fn of(device: &Path) -> io::Result<Option<Self>> {
        let device = match File::open(device) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        Ok(count(&device)?.map(|first| Self { device, first }))
    }

    /// Resolves once the machine has been loaded from a snapshot. Not every hypervisor can wake a `poll`.
    pub async fn changed(self) {
        // A read fails only while the hypervisor is writing.
        while count(&self.device).ok().is_none_or(|count| count == Some(self.first)) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

/// The kernel gives each read a consistent copy of the structure.
fn count(device: &File) -> io::Result<Option<u64>> {
    let mut clock = [0; GENERATION_AT + 8];
    device.read_exact_at(&mut clock, 0)?;
    if !clock.starts_with(MAGIC) {
        return Err(io::Error::new(ErrorKind::InvalidData, "it is not a VMClock device"));
    }
    let field = |at: usize| u64::from_le_bytes(*clock[at..].first_chunk().expect("it was read"));
    Ok((field(FLAGS_AT) & HAS_GENERATION != 0).then(|| field(GENERATION_AT)))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tempfile::NamedTempFile;
    use tokio::time::timeout;

    use super::*;

    /// A page with the header's magic number and these flags.
    fn device(flags: u64) -> NamedTempFile {
        let file = NamedTempFile::new().unwrap();
        file.as_file().set_len(4096).unwrap();
        put(&file, 0, 0x4b4c_4356);
        put(&file, 0x18, flags);
        file
    }

    fn put(device: &NamedTempFile, at: u64, value: u64) {
        device.as_file().write_all_at(&value.to_le_bytes(), at).unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_snapshot_is_noticed_and_a_live_migration_is_not() {
        let (device, second) = (device(0x300), Duration::from_secs(1));
        put(&device, 0x68, 7);
        let mut changed = pin!(Generation::of(device.path()).unwrap().unwrap().changed());
        // A migration changes the marker of disruption, and every field of the time.
        for at in [0x10].into_iter().chain((0x20..0x68).step_by(8)) {
            put(&device, at, 1);
        }
        assert!(timeout(second, &mut changed).await.is_err());
        put(&device, 0x68, 8);
        timeout(second, changed).await.unwrap();
    }

    #[test]
    fn a_machine_may_have_no_device_or_one_that_does_not_count() {
        let device = device(0xff);
        assert!(Generation::of(device.path()).unwrap().is_none());
        assert!(Generation::of(&device.path().with_extension("absent")).unwrap().is_none());
        put(&device, 0, 0);
        assert!(Generation::of(device.path()).is_err());
    }
}
