//! What edges tell each other of a link.

use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::crowding::Sample;
use tidecast_wire::network_map::LinkIndex;

use super::claims::Claims;
use super::room::Estimate;
use super::usage::{LinkUsage, TitleUsage};

/// What an edge tells the others of its consoles below a link.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct LinkItem {
    /// The digest of the map that the link is in.
    #[n(0)]
    pub(super) map: u32,
    #[n(1)]
    pub(super) link: LinkIndex,
    /// What they all ask of it.
    #[n(2)]
    pub(super) usage: Option<LinkUsage>,
    /// What those of one title ask. Bit 31 of its number is set for the added IPv6 stack.
    #[n(3)]
    pub(super) title: Option<(u32, TitleUsage)>,
    // Version 0.6 sends a field 4.
    /// With `usage`, the estimate that it goes by, with its age.
    #[n(5)]
    pub(super) room: Option<(Estimate, Duration)>,
    /// With `title`, how much those consoles need more.
    #[n(6)]
    pub(super) claims: Option<Claims>,
    /// A witness's bit, its title's number, and its sample.
    #[n(7)]
    pub(super) sample: Option<Box<(u8, u32, Sample)>>,
    /// With `usage` or `title`, how many milliseconds it may be until its next word, if that is more than usual.
    #[n(8)]
    pub(super) gap_ms: Option<u16>,
}

impl LinkItem {
    /// The link that it is about.
    pub fn link(&self) -> LinkIndex {
        self.link
    }

    /// Whether it counts any console or demand.
    pub fn is_in_use(&self) -> bool {
        self.usage.is_some_and(|usage| usage != LinkUsage::default())
            || self.title.is_some_and(|(_, usage)| usage != TitleUsage::default())
    }
}
