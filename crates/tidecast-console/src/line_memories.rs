//! Keeps what downloads have found out about the line of each network that this machine has been on.
//!
//! Each network has a small file in the [scratch folder](crate::scratch_folder). One that is lost or
//! can't be read costs the next download only a climb.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;

use tidecast_net::NetworkId;
use tidecast_receiver::LineMemory;
use twox_hash::XxHash3_64;

use crate::scratch::temporary::{make_private, scratch_folder};

/// Far more than a memory takes.
const MAX_BYTES: u64 = 4096;

pub(crate) struct LineMemories {
    folder: PathBuf,
}

impl Default for LineMemories {
    fn default() -> Self {
        Self { folder: scratch_folder() }
    }
}

impl LineMemories {
    pub fn load(&self, network: &NetworkId) -> Option<LineMemory> {
        make_private(&self.folder).ok()?;
        serde_json::from_reader(io::BufReader::new(
            File::open(self.path(network)).ok()?.take(MAX_BYTES),
        ))
        .ok()
    }

    pub fn save(&self, network: &NetworkId, memory: &LineMemory) -> io::Result<()> {
        make_private(&self.folder)?;
        // Another download may be reading or saving the same one.
        let draft = self.path(network).with_extension(format!("{:08x}", rand::random::<u32>()));
        let saved = fs::write(&draft, serde_json::to_vec(memory)?)
            .and_then(|()| fs::rename(&draft, self.path(network)));
        saved.inspect_err(|_| _ = fs::remove_file(&draft))
    }

    fn path(&self, network: &NetworkId) -> PathBuf {
        self.folder.join(format!("line-{:016x}", XxHash3_64::oneshot(network.0.as_bytes())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_network_has_its_own_memory_and_a_damaged_one_is_none() {
        let parent = tempfile::tempdir().unwrap();
        let memories = LineMemories { folder: parent.path().join("scratch") };
        let [home, away] = ["home", "away"].map(|it| NetworkId(it.into()));
        let mut memory = LineMemory::default();
        memory.rate_bps = 50_000_000;
        memories.save(&home, &memory).unwrap();
        assert_eq!([memories.load(&home), memories.load(&away)], [Some(memory), None]);

        for damaged in [&b""[..], b"{\"rate_bps\":-1}", b"\0\0\0", &[b'['; 100_000]] {
            fs::write(memories.path(&home), damaged).unwrap();
            assert_eq!(memories.load(&home), None);
        }
        memories.save(&home, &memory).unwrap();
        assert_eq!(fs::read_dir(&memories.folder).unwrap().count(), 1);
    }
}
