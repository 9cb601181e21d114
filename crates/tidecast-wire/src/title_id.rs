//! What tells one published title from every other.

use std::fmt;
use std::net::IpAddr;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::catalogue::Title;
use crate::relay::ListedTitle;

/// A title's place in the order of publishing. The next title takes it if a recovery loses the publish.
///
/// So it can't be compared, and can't be a key. Use [`TitleId`] for both.
///
/// ```compile_fail,E0369
/// fn is_same(a: &tidecast_wire::catalogue::Title, b: &tidecast_wire::catalogue::Title) -> bool {
///     a.number == b.number
/// }
/// ```
#[derive(Clone, Copy, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
#[serde(transparent)]
pub struct TitleNumber(u32);

/// The key for anything that is derived from a title and outlives one look at the catalogue.
///
/// A number will not do, nor will a name: when a recovery loses a publish, the next title takes its number, and
/// may take its name. A title keeps its ID when it is withdrawn or rescheduled. IDs sort by number. They have part
/// of a secret, so they can't be encoded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TitleId {
    number: u32,
    /// The starts of its incarnation, of its object's hash, and of the digest of its plan.
    marks: [u64; 3],
    first_group: Option<IpAddr>,
}

impl Title {
    /// Its identity.
    pub fn id(&self) -> TitleId {
        let parts = [self.incarnation.expose(), &self.layout.object().0, &self.reference];
        TitleId { number: self.number.0, marks: parts.map(mark), first_group: self.first_group }
    }
}

impl ListedTitle {
    /// Its identity at a relay, which knows only its number and its copy.
    pub fn id(&self) -> TitleId {
        TitleId { number: self.number.0, marks: [0, self.copy().mark(), 0], first_group: None }
    }
}

impl TitleId {
    /// Its title's number.
    pub fn number(self) -> TitleNumber {
        TitleNumber(self.number)
    }
}

impl TitleNumber {
    /// What messages call the title, and what its groups and senders are chosen by. Keep nothing under it.
    pub fn on_the_wire(self) -> u32 {
        self.0
    }
}

impl From<u32> for TitleNumber {
    fn from(number: u32) -> Self {
        Self(number)
    }
}

impl fmt::Debug for TitleNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for TitleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "TitleId({})", self.number)
    }
}

/// The start of a hash or a secret.
pub(crate) fn mark(bytes: &[u8; 32]) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[0])
}
