//! What an edge tells consoles of a link's room.

use super::congestion::LinkPart;

/// What a link's consoles are advised by.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Outlook {
    pub is_short: bool,
    pub is_crowded: bool,
    pub lower_effort: bool,
    pub part: LinkPart,
    /// Its consoles on channels, rounded down to a power of two.
    pub members: u32,
    /// Whether those are enough to show what it drops.
    pub can_be_read: bool,
    /// While it is watched, the slots between its witnesses' samples.
    pub beat: Option<u8>,
}
