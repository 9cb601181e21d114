//! What a console stores about a build: in the record once it is installed, and in the journal
//! while the folder is between two builds.

use minicbor::{Decode, Encode};
use tidecast_wire::product::Product;
use zstd::zstd_safe::{MAGIC_SKIPPABLE_START, find_frame_compressed_size};

use super::identity::Identity;
use crate::compression::{compress, inflate_within};
use crate::disk::{FileStat, Marks, RECORD_MAGIC as MAGIC};
use crate::index::{Part, Patch};
use crate::manifest::{MAX_MANIFEST_BYTES, Manifest};

/// A skippable frame starts with its kind and its length.
const SKIPPABLE_HEADER: usize = 8;

/// A file as it was when its bytes were last read. Stamps can lie, so one may only excuse a file that stays.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Stamp {
    /// Its length.
    #[n(0)]
    pub size: u64,
    /// Its identity and its times.
    #[n(1)]
    pub marks: Marks,
    /// Whether those bytes were not the build's, and a quick update left them.
    #[cbor(n(2), default)]
    pub differs: bool,
}

impl Stamp {
    pub(super) fn fits(self, found: FileStat) -> bool {
        (self.size, self.marks) == (found.size, found.marks)
    }
}

/// A record or a journal.
#[derive(Default)]
pub struct Record {
    /// The installed build's, or the target's.
    pub manifest: Manifest,
    /// Those of the last index that was seen. An older build's index can't list the way back to it.
    pub patches: Vec<Patch>,
    /// In a record, the build's full title. In a journal of 0.5, the title that was being applied.
    pub title: Option<Part>,
    /// A record's identity and then its stamps, or a journal's notes, in a zstd frame of the kind that 0.5 skips.
    pub extra: Vec<u8>,
}

impl Record {
    pub(super) fn encode(
        manifest: &Manifest,
        (patches, title): (&[Patch], Option<&Part>),
        extra: &[u8],
    ) -> Vec<u8> {
        let mut body = minicbor::to_vec((patches, title)).expect("a vector takes anything");
        body.extend(pack(manifest));
        if !extra.is_empty() {
            let header = [MAGIC_SKIPPABLE_START, extra.len() as u32].map(u32::to_le_bytes);
            body.extend(header.as_flattened().iter().chain(extra));
        }
        [MAGIC, blake3::hash(&body).as_bytes(), &body].concat()
    }

    /// The `extra` of a record.
    pub(super) fn extra(identity: &Identity, stamps: &[Option<Stamp>]) -> Vec<u8> {
        let parts = [minicbor::to_vec(identity), minicbor::to_vec(stamps)];
        parts.map(|bytes| bytes.expect("a vector takes anything")).concat()
    }

    pub(super) fn identity(&self) -> Identity {
        minicbor::decode(&self.extra).unwrap_or_default()
    }

    /// The installed build's.
    pub fn product(&self) -> Option<Product> {
        self.identity().product
    }

    /// For each of the manifest's files, its stamp if it was read. A record from before 0.7 has none.
    pub fn stamps(&self) -> Vec<Option<Stamp>> {
        let mut decoder = minicbor::Decoder::new(&self.extra);
        decoder.skip().and_then(|()| decoder.decode()).unwrap_or_default()
    }

    /// One that is torn or damaged counts as none.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (hash, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk::<32>()?;
        let mut decoder = (blake3::hash(body) == *hash).then(|| minicbor::Decoder::new(body))?;
        let (patches, title) = decoder.decode().ok()?;
        let frames = &body[decoder.position()..];
        let (manifest, rest) = frames.split_at(find_frame_compressed_size(frames).ok()?);
        let extra = rest.get(SKIPPABLE_HEADER..).unwrap_or_default().into();
        Some(Self { manifest: unpack(manifest)?, patches, title, extra })
    }
}

pub fn pack(manifest: &Manifest) -> Vec<u8> {
    compress(&manifest.encode(), &[], 1)
}

pub fn unpack(packed: &[u8]) -> Option<Manifest> {
    Manifest::decode(&inflate_within(packed, &[], MAX_MANIFEST_BYTES).ok()?).ok()
}
