//! The small title that has a build's name, and says which other titles carry its bytes.

use std::collections::HashMap;

use minicbor::{Decode, Encode};
use tidecast_console::index_mark::{self, LENGTH_UNIT, MAGIC};
use tidecast_wire::ids::{Name, ObjectId};
use tidecast_wire::layout::MAX_OBJECT_BYTES;
use tidecast_wire::product::{INDEX_VERSION as VERSION, Product};

use crate::cipher::PartKey;
use crate::error::{Error, Result, malformed, require};
use crate::manifest::{BuildId, MAX_MANIFEST_BYTES};
use crate::pack::MAX_TABLE_BYTES;

/// What a console needs to choose its downloads.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Index {
    /// The build.
    #[n(0)]
    pub build: BuildId,
    /// The bytes in its files.
    #[n(1)]
    pub size: u64,
    /// One more than that of any build that it follows, so that they can be put in order.
    #[n(2)]
    pub serial: u64,
    /// The whole build.
    #[n(3)]
    pub full: Part,
    /// The patches to it and back from it, and then those of the builds that it follows.
    #[n(4)]
    pub patches: Vec<Patch>,
    /// The builds that it follows, with their full titles. From their manifests a console can tell
    /// which of them is in a folder that it has no record of.
    #[n(5)]
    pub earlier: Vec<(BuildId, Part)>,
    /// Builds that its studio has said are versions of the same game. They matter for a folder that states no
    /// product. Patches show no such thing, since versions up to 0.6 guessed their bases from names.
    #[n(6)]
    pub kin: Option<Vec<BuildId>>,
    /// What it is a version of, unless it is from before 0.7. Edges read this field too, by its number.
    #[n(7)]
    pub product: Option<Product>,
}

/// A title that turns one build into another.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Patch {
    /// The build that a console must have.
    #[n(0)]
    pub from: BuildId,
    /// The build that it then has.
    #[n(1)]
    pub to: BuildId,
    /// The title.
    #[n(2)]
    pub part: Part,
}

/// A full title or a patch: a manifest, a table of frames, and the frames.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Part {
    /// The name of the build that it gives. It shares that build's tokens and release time.
    #[n(0)]
    pub owner: Name,
    /// Its hash.
    #[n(1)]
    pub object: ObjectId,
    /// Its length.
    #[n(2)]
    pub length: u64,
    /// Where the table starts.
    #[n(3)]
    pub table_at: u64,
    /// Where the frames start.
    #[n(4)]
    pub frames_at: u64,
    /// What opens it, if it is a preload's. A preview leaves this out.
    #[n(5)]
    pub key: Option<PartKey>,
}

impl Index {
    /// The most patches that an index lists.
    pub const MAX_PATCHES: usize = 48;
    /// The most earlier builds that an index lists.
    pub const MAX_EARLIER: usize = 8;
    /// The most [kin](Self::kin) that an index lists.
    pub const MAX_KIN: usize = 16;
    /// The longest index.
    pub const MAX_BYTES: u64 = index_mark::MAX_BYTES;

    /// Whether a title of this length could be an index.
    pub fn may_be(length: u64) -> bool {
        index_mark::may_be(length)
    }

    /// The title's bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut title = [MAGIC, &[VERSION]].concat();
        minicbor::encode(self, &mut title).expect("a vector takes anything");
        title.resize(title.len().next_multiple_of(LENGTH_UNIT as usize), 0);
        title
    }

    /// The same without its keys, from which a console learns what to preload.
    pub fn preview(&self) -> Self {
        let mut preview = self.clone();
        preview.patches.iter_mut().for_each(|patch| patch.part.key = None);
        preview.full.key = None;
        preview
    }

    /// Reads a title's bytes.
    pub fn decode(title: &[u8]) -> Result<Self> {
        if !Self::may_be(title.len() as u64) || !title.starts_with(MAGIC) {
            return Err(Error::NotABuild);
        }
        let [VERSION, body @ ..] = &title[MAGIC.len()..] else {
            return Err(malformed("its format is newer than this program"));
        };
        let index: Self = minicbor::decode(body).map_err(malformed)?;
        require(index.patches.len() <= Self::MAX_PATCHES, "it lists too many patches")?;
        index.patches.iter().try_for_each(|patch| patch.part.check())?;
        require(index.earlier.len() <= Self::MAX_EARLIER, "it lists too many earlier builds")?;
        index.earlier.iter().try_for_each(|(_, full)| full.check())?;
        index.full.check().map(|()| index)
    }
}

impl Part {
    /// The longest name of a build, which leaves room for those of its parts.
    pub const MAX_OWNER_BYTES: usize = Name::MAX_BYTES - Name::PART_SUFFIX_BYTES;

    /// The title's name.
    pub fn name(&self) -> Name {
        self.owner.part(self.object).expect("the owner's length was checked")
    }

    /// The plain form of the title's bytes at `offset`.
    pub(crate) fn open(&self, offset: u64, mut bytes: Vec<u8>) -> Vec<u8> {
        self.key.iter().for_each(|key| key.apply(offset, &mut bytes));
        bytes
    }

    pub(crate) fn check(&self) -> Result<()> {
        let fits = self.owner.as_str().len() <= Self::MAX_OWNER_BYTES
            && [self.table_at, self.frames_at, self.length, MAX_OBJECT_BYTES].is_sorted()
            && self.table_at <= MAX_MANIFEST_BYTES as u64
            && self.frames_at - self.table_at <= MAX_TABLE_BYTES as u64;
        require(fits, "one of its titles is described wrongly")
    }
}

/// The patches, in order, that lead from one build to another at the least cost.
pub(crate) fn cheapest_route(
    patches: &[Patch],
    (from, to): (BuildId, BuildId),
    cost_of: impl Fn(&Patch) -> u64,
) -> Option<Vec<Patch>> {
    // Bellman-Ford, as there are under a hundred patches.
    let mut best = HashMap::from([(from, (0, Vec::new()))]);
    for patch in patches.iter().cycle().take(patches.len().pow(2)) {
        let Some((cost, route)) = best.get(&patch.from) else { continue };
        let cost = cost + cost_of(patch);
        if best.get(&patch.to).is_none_or(|(known, _)| cost < *known) {
            best.insert(patch.to, (cost, [&route[..], &[patch]].concat()));
        }
    }
    Some(best.remove(&to)?.1.into_iter().cloned().collect())
}
