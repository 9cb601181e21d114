//! Who a studio is, which names it owns, and how edges keep its objects apart from others'.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::ids::Name;
use crate::layout::Layout;
use crate::title_id::mark;

pub(crate) const HOLDER_PREFIX: &str = "studio-";

/// A publisher that owns every name which starts with its own and a hyphen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Studio {
    /// What follows `studio-` in its certificates.
    pub name: String,
    /// It is the same in all of them.
    pub id: StudioId,
}

impl Studio {
    /// The one with this name whose certificates have no ID, as those from before version 0.7 don't.
    pub fn without_id(name: &str) -> Self {
        let hash = blake3::derive_key("tidecast studio 1", name.as_bytes());
        Self { name: name.into(), id: StudioId(*hash.first_chunk().expect("a hash is longer")) }
    }

    /// The common name of its certificates.
    pub fn holder(&self) -> String {
        format!("{HOLDER_PREFIX}{}", self.name)
    }

    /// What its titles' and branches' names start with.
    pub fn prefix(&self) -> String {
        format!("{}-", self.name)
    }

    /// Whether a title or a branch with this name is its own.
    pub fn owns(&self, name: &Name) -> bool {
        name.as_str().strip_prefix(&self.name).is_some_and(|rest| rest.starts_with('-'))
    }

    /// Whether it is another studio, and both would own some name, as `hawk` and `hawk-forge` would.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (own, theirs) = (self.prefix(), other.prefix());
        self != other && (own.starts_with(&theirs) || theirs.starts_with(&own))
    }
}

/// Tells apart two studios that were given one name, as by two copies of the fleet's folder. It is random.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
#[serde(transparent)]
pub struct StudioId(
    #[cbor(with = "minicbor::bytes")]
    #[serde(with = "hex")]
    pub [u8; 8],
);

impl fmt::Display for StudioId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for StudioId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// Names one stored copy of an object. Edges, relays and caches keep one for each studio that has sent the object, so
/// that nothing which a studio sees depends on what others have sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CopyId {
    /// The studio that sent it. Without one, it is a [common](Self::common) copy.
    pub studio: Option<StudioId>,
    /// The object.
    pub layout: Layout,
}

impl CopyId {
    /// The copy of an admin's title, or of one from before version 0.7.
    pub fn common(layout: Layout) -> Self {
        Self { studio: None, layout }
    }

    /// The same with the [stored](Layout::stored) layout.
    pub fn stored(self) -> Self {
        Self { layout: self.layout.stored(), ..self }
    }

    /// A number that tells it from copies of other objects, and from other studios' copies of this one.
    pub fn mark(&self) -> u64 {
        mark(&self.layout.object().0) ^ self.studio.map_or(0, |it| u64::from_le_bytes(it.0))
    }
}

/// The object's hash, and then any studio's ID after a hyphen.
impl fmt::Display for CopyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.layout.object())?;
        self.studio.iter().try_for_each(|studio| write!(f, "-{studio}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn studios_overlap_exactly_if_they_differ_and_would_share_a_name() {
        let [hawk, forge, hawks] = ["hawk", "hawk-forge", "hawks"].map(Studio::without_id);
        let namesake = Studio { id: StudioId([1; 8]), ..hawk.clone() };
        assert!(hawk.overlaps(&forge) && forge.overlaps(&hawk) && hawk.overlaps(&namesake));
        assert!(!hawk.overlaps(&hawk) && !hawk.overlaps(&hawks));
        let owned = ["hawk-1", "hawks-1", "hawk"].map(|name| hawk.owns(&name.parse().unwrap()));
        assert_eq!(owned, [true, false, false]);
    }
}
