//! What an edge tells consoles and other edges of a link's room.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::room::{Estimate, Judged};
use super::witnesses::Evidence;

/// What one edge's witnesses say, and the estimate that it goes by, with its age.
pub(super) type Crowding = (Evidence, Option<(Estimate, Duration)>);

/// What a link's consoles are advised by.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Outlook {
    pub is_short: bool,
    pub is_crowded: bool,
    pub lower_effort: bool,
    /// When its last cut has taken effect, and until when it is full for any reason.
    pub cut_until: Time,
    pub full_until: Time,
    pub judged: Judged,
    /// Its consoles on channels, rounded down to a power of two.
    pub members: u32,
    /// While it is cut, the mean time between one console's trials, if its leaves are quick and if they are slow.
    pub trial_gaps: Option<[Duration; 2]>,
}
