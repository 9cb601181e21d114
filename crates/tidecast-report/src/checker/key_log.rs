//! Follows the edges' key logs as they grow.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::Plan;
use tidecast_wire::ids::{ChannelIndex, LayerIndex};
use tidecast_wire::layout::Layout;
use tidecast_wire::schedule::Schedule;
use tidecast_wire::tesla::{ChainKey, DISCLOSURE_LAG, INTERVALS};
use twox_hash::XxHash3_64;

const CHAIN_BYTES: usize = (DISCLOSURE_LAG + INTERVALS) as usize * size_of::<ChainKey>();

/// A row of `keys.jsonl`.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are the file's columns")]
pub struct KeyRow {
    #[serde(with = "hex")]
    pub channel_id: [u8; 8],
    #[serde(with = "hex")]
    pub header_secret: [u8; 32],
    #[serde(with = "hex")]
    pub secret: [u8; 32],
    pub cipher_suite: u16,
    pub key_sequence: u64,
    pub from_packet_number: u64,
}

/// A row of an edge's key log: one layer's key for one epoch, and what it is to seal.
#[derive(Deserialize)]
pub struct LoggedKey {
    /// The key.
    #[serde(flatten)]
    pub row: KeyRow,
    /// The object.
    pub layout: Layout,
    plan: Plan,
    channel: ChannelIndex,
    pub(super) layer: LayerIndex,
    /// The keys that the epoch discloses from the one before, then its own, end to end.
    #[serde(with = "hex")]
    pub(super) chain: Vec<u8>,
    /// A digest of the whole row, and so of all that decides its packets' bytes.
    #[serde(skip)]
    pub(super) digest: u64,
}

impl LoggedKey {
    /// The layer's schedule.
    pub fn schedule(&self) -> Schedule {
        Schedule::new(&self.layout, &self.plan, self.channel, self.layer)
    }

    /// The number of a packet under this key, from the last bytes of it that its header has.
    pub(super) fn number_of(&self, truncated: &[u8]) -> Option<u64> {
        let (truncated, from) =
            (u32::from_be_bytes(truncated.try_into().ok()?), self.row.from_packet_number);
        from.checked_add_signed(truncated.wrapping_sub(from as u32).cast_signed().into())
    }

    pub(super) fn parse_all(text: &[u8]) -> impl Iterator<Item = Self> {
        // A killed edge may leave half a row, which its next row then follows.
        text.split(|&byte| byte == b'\n').filter_map(|line| {
            let mut starts = (0..line.len()).filter(|&start| line[start] == b'{');
            starts.find_map(|start| Self::parse(&line[start..]))
        })
    }

    fn parse(text: &[u8]) -> Option<Self> {
        let key = Self { digest: XxHash3_64::oneshot(text), ..serde_json::from_slice(text).ok()? };
        let is_whole = key.plan.check(&key.layout).is_ok()
            && usize::from(key.channel) < key.plan.channels.len()
            && usize::from(key.layer) < key.plan.layers.len()
            && key.chain.len() == CHAIN_BYTES;
        is_whole.then_some(key)
    }
}

/// The keys that some edges have sealed with.
pub struct KeyLogs {
    /// Each log, and how far its whole lines have been read.
    logs: Vec<(PathBuf, u64)>,
    keys: Vec<Arc<LoggedKey>>,
    known: HashSet<u64>,
}

impl KeyLogs {
    /// The files need not exist yet.
    pub fn new(paths: Vec<PathBuf>) -> Self {
        let logs = paths.into_iter().map(|path| (path, 0)).collect();
        Self { logs, keys: Vec::new(), known: HashSet::new() }
    }

    /// Every distinct row so far. New ones go at the end.
    pub fn keys(&self) -> &[Arc<LoggedKey>] {
        &self.keys
    }

    /// A missing log or a torn row is no error here: if its key was used, those packets won't open.
    pub fn read_new_rows(&mut self) {
        let text = self.new_text();
        let new = LoggedKey::parse_all(&text).filter(|key| self.known.insert(key.digest));
        self.keys.extend(new.map(Arc::new));
    }

    /// The whole lines that have been logged since they were last read.
    pub(super) fn new_text(&mut self) -> Vec<u8> {
        let read = |(path, read_to): &mut (PathBuf, u64)| new_lines(File::open(path)?, read_to);
        self.logs.iter_mut().flat_map(read).flatten().collect()
    }
}

fn new_lines(mut file: File, read_to: &mut u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(*read_to))?;
    file.read_to_end(&mut bytes)?;
    bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1));
    *read_to += bytes.len() as u64;
    Ok(bytes)
}
