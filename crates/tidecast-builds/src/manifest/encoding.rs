//! A manifest as bytes: its entries one after another, in postcard.
//!
//! A build's identity is the hash of these bytes, so the encoding must never change.

use serde::{Deserialize, Serialize, Serializer};

use super::entries::{BuildId, Kind, Manifest};
use super::rules::Draft;
use crate::error::{Result, malformed, require};

/// The longest encoding. It is more than any manifest within the other limits takes.
pub const MAX_MANIFEST_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
struct Encoded<'a> {
    /// How many bytes the path shares with the one before.
    shared: usize,
    #[serde(serialize_with = "in_one_go")]
    rest: &'a [u8],
    #[serde(borrow)]
    kind: Kind<'a>,
    #[serde(serialize_with = "in_one_go")]
    hashes: &'a [u8],
}

/// It gives what a byte at a time would.
fn in_one_go<S: Serializer>(bytes: &[u8], serializer: S) -> std::result::Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        let (mut bytes, mut previous) = (Vec::new(), &b""[..]);
        for entry in self.entries() {
            let path = entry.path.as_bytes();
            let shared = path.iter().zip(previous).take_while(|(a, b)| a == b).count();
            let hashes = self.hashes()[entry.piece_numbers()].as_flattened();
            let encoded = Encoded { shared, rest: &path[shared..], kind: entry.kind, hashes };
            bytes = postcard::to_extend(&encoded, bytes).expect("a vector takes anything");
            previous = path;
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self> {
        let (mut draft, mut path) = (Draft::default(), Vec::new());
        while !bytes.is_empty() {
            let entry: Encoded;
            (entry, bytes) = postcard::take_from_bytes(bytes).map_err(malformed)?;
            let (hashes, odd) = entry.hashes.as_chunks();
            require(entry.shared <= path.len() && odd.is_empty(), "an entry is garbled")?;
            path.truncate(entry.shared);
            path.extend(entry.rest);
            draft.push(str::from_utf8(&path).map_err(malformed)?, entry.kind, hashes)?;
        }
        draft.finish()
    }

    pub fn id(&self) -> BuildId {
        *self.id.get_or_init(|| BuildId(blake3::hash(&self.encode()).into()))
    }
}
