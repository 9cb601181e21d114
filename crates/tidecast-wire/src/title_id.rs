//! What tells one published title from every other.

use std::fmt;
use std::net::IpAddr;

use crate::catalogue::Title;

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
        let marks = parts.map(|bytes| u64::from_le_bytes(bytes.as_chunks().0[0]));
        TitleId { number: self.number, marks, first_group: self.first_group }
    }
}

impl TitleId {
    /// What edges and relays call the title in their messages.
    pub fn number(self) -> u32 {
        self.number
    }
}

impl fmt::Debug for TitleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "TitleId({})", self.number)
    }
}
