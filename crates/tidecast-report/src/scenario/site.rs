//! Sites: groups of edges that are some way from each other and from the backbone.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::ids::Name;

/// Edges in one place.
#[derive(Clone, Debug, PartialEq)]
pub struct Site {
    /// Its name.
    pub name: Name,
    /// Its edges.
    pub edges: Range<u16>,
    /// From them to the top of the backbone, one way.
    pub delay: Duration,
    /// Whether the fleet's archive is there, and so is lost whenever all of them are.
    pub has_archive: bool,
}
