//! The `[channels]` table of a config.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::groups::GroupRange;
use tidecast_wire::mtu::Mtu;

/// What channel packets look like to the provider's network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChannelSettings {
    /// The largest IP packet of titles that are published from now on.
    pub mtu: Mtu,
    /// Where those titles get their groups. Without it, anywhere in the source-specific range.
    pub groups: Option<GroupRange>,
    /// The Differentiated Services code point on every channel packet (RFC 2474).
    pub dscp: u8,
}

impl ChannelSettings {
    /// The groups for a fleet whose edges have addresses like `source`.
    pub fn group_range(&self, source: IpAddr) -> GroupRange {
        self.groups.unwrap_or_else(|| GroupRange::of_family(source))
    }

    pub(crate) fn check(&self, source: IpAddr) -> Result<(), String> {
        if self.dscp > 63 {
            return Err(format!("the DSCP must be from 0 to 63, and is {}", self.dscp));
        }
        let range = self.group_range(source);
        if !range.suits(source) {
            return Err(format!("an edge at {source} can't send to the groups {range}"));
        }
        Ok(())
    }
}
