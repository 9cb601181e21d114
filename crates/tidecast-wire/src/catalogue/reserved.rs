//! Names that a fleet of 0.3 or 0.4 kept after a restore had lost their titles, or whose titles have returned to a
//! full range of groups.

use crate::catalogue::{Plan, Title};
use crate::ids::ObjectId;
use crate::layout::{BLOCK_LOG2, Layout};
use crate::secret::Secret;

/// No hash has this value.
const UNKNOWN: [u8; 32] = [0; 32];
/// What such a title has in place of its digest.
const MARK: [u8; 32] = *b"a name that a migration reserved";

impl Title {
    /// A withdrawn title of which only the release time is known, and perhaps the object.
    pub fn reserved(number: u32, object: Option<ObjectId>, release_at: Option<u64>) -> Self {
        let layout = Layout::new(object.unwrap_or(ObjectId(UNKNOWN)), 1, *BLOCK_LOG2.start());
        Self {
            number: number.into(),
            layout: layout.expect("any block holds one byte"),
            plan: Plan::default(),
            incarnation: Secret::new(UNKNOWN),
            reference: MARK,
            first_group: None,
            release_at,
            withdrawn: true,
            studio: None,
        }
    }

    /// Whether it is such a title, which the next publish under its name replaces.
    pub fn is_reserved(&self) -> bool {
        self.reference == MARK
    }

    /// What a reserved name becomes when `new` is published, unless it is bound to another object.
    pub fn filled_with(&self, new: &Self) -> Option<Self> {
        let fits = [new.layout.object(), ObjectId(UNKNOWN)].contains(&self.layout.object());
        (self.is_reserved() && fits).then(|| Self {
            number: self.number,
            release_at: new.release_at.or(self.release_at),
            withdrawn: false,
            ..new.clone()
        })
    }
}
