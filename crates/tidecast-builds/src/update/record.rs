//! What a console stores about a build: in the record once it is installed, and in the journal
//! while the folder is between two builds.

use crate::compression::{compress, inflate_within};
use crate::index::{Part, Patch};
use crate::manifest::{MAX_MANIFEST_BYTES, Manifest};

const MAGIC: &[u8] = b"tidecast install 1\n";

pub struct Record {
    pub manifest: Manifest,
    /// Those of the last index that was seen. An older build's index can't list the way back to it.
    pub patches: Vec<Patch>,
    /// In a journal, the downloaded title that is being applied.
    pub applying: Option<Part>,
}

impl Record {
    pub fn encode(manifest: &Manifest, patches: &[Patch], applying: Option<&Part>) -> Vec<u8> {
        let mut body = minicbor::to_vec((patches, applying)).expect("a vector takes anything");
        body.extend(compress(&manifest.encode(), &[], 1));
        [MAGIC, blake3::hash(&body).as_bytes(), &body].concat()
    }

    /// One that is torn or damaged counts as none.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (hash, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk::<32>()?;
        let mut decoder = (blake3::hash(body) == *hash).then(|| minicbor::Decoder::new(body))?;
        let (patches, applying) = decoder.decode().ok()?;
        let manifest = inflate_within(&body[decoder.position()..], &[], MAX_MANIFEST_BYTES).ok()?;
        Some(Self { manifest: Manifest::decode(&manifest).ok()?, patches, applying })
    }
}
