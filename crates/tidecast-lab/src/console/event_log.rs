//! A console's event log: what happened to it, in order, kept where SIGKILL can't lose it.
//!
//! Each entry is one append, framed with COBS between zero bytes. An append that a kill cuts short
//! therefore spoils only itself.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_console::{Event, TimeSpent};
use tidecast_fabric::{ScaledDrive, edge_of};
use tidecast_trust::ConsoleProfile;
use tidecast_wire::ids::{BlockIndex, Name};
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::time::Time;

use super::decode_slots::DecodeSlots;
use crate::precoded::PrecodedCopy;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum LogEntry {
    /// The lab's first entry.
    ConsoleSetup(Box<ConsoleSetup>),
    /// The lab is starting a process.
    Started,
    /// The lab killed the process.
    Killed,
    /// The operator asked for the console's removal.
    Revoked,
    Block {
        index: BlockIndex,
        bytes: u32,
    },
    WrongBytes(u64),
    /// It got something that it needed, and has now received this many bytes in all.
    Received(u64),
    /// So many rows that the library took as authentic were not the format's.
    BadRows(u64),
    /// The lab kept a decode waiting this long, as its host had no memory for another.
    WaitedToDecode(Duration),
    /// Its modelled disk has got further with a decode or the read-back.
    DiskProgress,
    /// Only its read-back is left.
    HasEveryBlock,
    /// A packet has come from its mirror.
    FromMirror,
    Refused {
        retry_after: Option<Duration>,
    },
    /// It connected to the edge with this number.
    Connected(u16),
    Joined(Join),
    Left {
        channel: [u8; 8],
        for_want_of_key: bool,
    },
    Key {
        key: ChannelKey,
        starts: Time,
        ends: Time,
    },
    PrivateBytes(u64),
    /// The download returned, with its account of the time if it completed.
    Ended(Option<Box<TimeSpent>>),
    /// After its removal, it opened packets with this epoch's key.
    Opened {
        sequence: u64,
        packets: u64,
    },
    /// After its removal, a packet opened under none of its keys.
    LockedOut,
}

impl LogEntry {
    /// The entry for an event that tells of a connection, a join or a key.
    pub fn of_membership(event: Event) -> Option<Self> {
        Some(match event {
            Event::Connected(SocketAddr::V4(edge)) => Self::Connected(edge_of(*edge.ip()) as u16),
            Event::Joined { channel, group, sources } => {
                Self::Joined(Join { channel: channel.0, group, sources })
            }
            Event::Left { channel, for_want_of_key } => {
                Self::Left { channel: channel.0, for_want_of_key }
            }
            Event::Key { key, starts, ends } => Self::Key { key, starts, ends },
            _ => return None,
        })
    }
}

/// All that a console is told.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ConsoleSetup {
    #[serde(with = "crate::as_json")]
    pub profile: ConsoleProfile,
    pub token: String,
    pub object: Name,
    /// The last bytes of the object, which it does not start with.
    pub lacks: u64,
    pub multicast: bool,
    pub is_behind_repeater: bool,
    pub niceness: i32,
    pub decoding_threads: NonZero<usize>,
    pub decode_slots: DecodeSlots,
    pub expected: ExpectedBytes,
    pub precoded: PrecodedCopy,
    pub drive: Option<ScaledDrive>,
    pub copy: Option<PathBuf>,
    /// The application takes no bytes while this file exists.
    pub stall_file: Option<PathBuf>,
}

/// What the application compares its bytes with.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum ExpectedBytes {
    Seeded { seed: u64, size: u64, filled: f64 },
    File(PathBuf),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Join {
    pub channel: [u8; 8],
    pub group: SocketAddr,
    pub sources: Vec<IpAddr>,
}

pub(super) struct EventLog(File);

impl EventLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::OpenOptions::new().append(true).create(true).mode(0o600).open(path).map(Self)
    }

    pub fn write(&self, note: &LogEntry) -> io::Result<()> {
        self.write_at(tidecast_net::now(), note)
    }

    pub fn write_at(&self, at: Time, note: &LogEntry) -> io::Result<()> {
        self.write_all(at, std::slice::from_ref(note))
    }

    pub fn write_all(&self, at: Time, notes: &[LogEntry]) -> io::Result<()> {
        let mut bytes = vec![0];
        for note in notes {
            bytes.extend(postcard::to_stdvec_cobs(&(at, note)).map_err(io::Error::other)?);
        }
        (&self.0).write_all(&bytes)
    }
}

/// Hands over each whole entry from the offset `from`, and returns the offset to go on from.
pub(super) fn read(
    path: &Path,
    from: u64,
    mut each: impl FnMut(Time, LogEntry),
) -> io::Result<u64> {
    let mut file = BufReader::new(File::open(path)?);
    let mut offset = file.seek(SeekFrom::Start(from))?;
    let mut frame = Vec::new();
    while file.read_until(0, &mut frame)? > 0 && frame.ends_with(&[0]) {
        offset += frame.len() as u64;
        if let Ok((at, note)) = postcard::from_bytes_cobs(&mut frame) {
            each(at, note);
        }
        frame.clear();
    }
    Ok(offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_cut_short_spoils_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("event_log");
        let event_log = EventLog::open(&path).unwrap();
        event_log.write(&LogEntry::WrongBytes(1)).unwrap();
        event_log.write(&LogEntry::WrongBytes(u64::MAX)).unwrap();
        event_log.0.set_len(event_log.0.metadata().unwrap().len() - 4).unwrap();

        let mut seen = Vec::new();
        let offset = read(&path, 0, |_, note| seen.push(note)).unwrap();
        event_log.write(&LogEntry::WrongBytes(3)).unwrap();
        read(&path, offset, |_, note| seen.push(note)).unwrap();
        assert!(matches!(seen[..], [LogEntry::WrongBytes(1), LogEntry::WrongBytes(3)]), "{seen:?}");
    }
}
